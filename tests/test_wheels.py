"""The wheels that `make dist` builds."""

import importlib.metadata
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

from packaging.requirements import Requirement

ROOT = Path(__file__).parents[1]
AGENT_PROJECT = ROOT / "packaging" / "agent"
MAX_AGENT_BYTES = 40e6

IMPORT_ALL_MODULES = """
import importlib, pkgutil, vantra
for module in pkgutil.walk_packages(vantra.__path__, "vantra."):
    if ".integrations." not in module.name:
        importlib.import_module(module.name)
print(vantra.Agent.__name__)
"""


def read_requirements(project):
    return tomllib.loads((project / "pyproject.toml").read_text())["project"]["dependencies"]


def list_installed_files(requirements):
    files = set()
    for requirement in map(Requirement, requirements):
        if not requirement.marker or requirement.marker.evaluate({"extra": ""}):
            distribution = importlib.metadata.distribution(requirement.name)
            files |= {*distribution.files, *list_installed_files(distribution.requires or ())}
    return files


def install_wheel(project, directory):
    """Build and unpack the wheel, and return the names of its files."""
    output_directory = directory / "dist" / project.relative_to(ROOT)
    command = [
        sys.executable,
        "-m",
        "hatchling",
        "build",
        "--target",
        "wheel",
        "--directory",
        output_directory,
    ]
    subprocess.check_call(command, cwd=project)
    with zipfile.ZipFile(*output_directory.glob("*.whl")) as wheel:
        wheel.extractall(directory)
        return set(wheel.namelist())


def test_agent_wheel_is_small_and_works_alone_or_beside_the_full_wheel(tmp_path):
    def run_python(*arguments):
        return subprocess.check_output([sys.executable, "-S", "-E", *arguments], cwd=tmp_path, text=True)

    agent_names = install_wheel(AGENT_PROJECT, tmp_path)
    dependency_files = list_installed_files(read_requirements(AGENT_PROJECT))
    paths = [*(tmp_path / name for name in agent_names), *(file.locate() for file in dependency_files)]
    assert sum(path.stat().st_size for path in paths if path.exists()) < MAX_AGENT_BYTES
    for name, file in {file.parts[0]: file for file in dependency_files if file.parts[0] != ".."}.items():
        (tmp_path / name).symlink_to(file.dist.locate_file(name))
    assert run_python("-c", IMPORT_ALL_MODULES) == "Agent\n"
    assert "--json" in run_python("-m", "vantra", "agent", "check", "--help")

    assert agent_names & install_wheel(ROOT, tmp_path) == set()
    assert run_python("-c", "import vantra; print(*vantra.__path__)") == f"{tmp_path / 'vantra'}\n"


def test_both_wheels_require_the_same_versions():
    assert set(read_requirements(AGENT_PROJECT)) <= set(read_requirements(ROOT))
