"""A node on a host with one writable directory, and on a Python without `os.pidfd_open`."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import vantra
from tests.cluster.harness import create_node_cluster, wait_until
from tests.cluster.test_commands import fetch_status
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.process import ManagedProcess


@pytest.fixture
def environment(tmp_path):
    """Permissions do not restrict root, so regular files block the cache directories."""
    package = shutil.copytree(
        Path(vantra.__file__).parent, tmp_path / "site/vantra", ignore=shutil.ignore_patterns("__pycache__")
    )
    for module in package.rglob("__init__.py"):
        module.with_name("__pycache__").touch()
    (tmp_path / "home").touch()
    return {
        "PATH": os.environ["PATH"],
        "PYTHONPATH": str(package.parent),
        "HOME": str(tmp_path / "home"),
        "VANTRA_ETCD": str(locate_etcd()),
        "NUMBA_OPT": "0",  # Shortens the compilation.
    }


def test_kernels_are_importable_without_any_cache_directory(environment):
    command = [sys.executable, "-c", "import vantra.planning.rounds.schedule"]
    assert subprocess.run(command, env=environment).returncode == 0


@pytest.fixture
def kernel_cache(tmp_path, environment):
    """A cache of every kernel. Compiling them takes CPU time that no timeout for readiness can bound."""
    command = [sys.executable, "-m", "vantra.cluster.compilation"]
    subprocess.run(command, env=environment | {"XDG_CACHE_HOME": str(tmp_path / "cache")}, check=True)
    return tmp_path / "cache"


async def test_node_becomes_ready_and_caches_in_its_data_directory(tmp_path, environment, kernel_cache):
    smallest = min(kernel_cache.glob("numba/*/*.1.nbc"), key=lambda path: path.stat().st_size)
    index_path = smallest.with_name(smallest.name.replace(".1.nbc", ".nbi"))
    index_path.unlink()
    program = "import os; vars(os).pop('pidfd_open', None); from vantra.cli.main import main; main()"
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        config = cluster.configs[0]
        shutil.copytree(kernel_cache, config.data_directory / "cache")
        command = [sys.executable, "-c", program, "node", config.directory, "--workers=1"]
        node = ManagedProcess("node", command, environment=environment, log_path=tmp_path / "node.log")
        cluster.processes[0] = node
        node.start()

        async def is_ready():
            assert "Traceback" not in cluster.read_log(0)
            return await fetch_status(f"{config.cluster.format_api_url(config.address)}/readyz") == 200

        await wait_until(is_ready)
        assert (config.data_directory / "cache" / index_path.relative_to(kernel_cache)).exists()
