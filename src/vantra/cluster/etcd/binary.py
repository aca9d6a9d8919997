"""Locate an etcd executable, unpacking the distribution's package if none is installed."""

import functools
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from vantra.cluster.cache import select_etcd_path
from vantra.cluster.errors import ClusterError

DOWNLOAD_TIMEOUT_SECONDS = 240

_INSTALLATION_HINT = (
    "Install etcd 3.4.23 or newer, except 3.5.0 to 3.5.6, and add it to PATH or set VANTRA_ETCD to it. "
    "Debian and Ubuntu: apt-get install etcd-server. Fedora: dnf install etcd. macOS: brew install etcd. "
    "Other systems: https://github.com/etcd-io/etcd/releases"
)


class EtcdNotFoundError(ClusterError):
    def __init__(self, reason: str) -> None:
        super().__init__(f"{reason}. {_INSTALLATION_HINT}")


def locate_etcd(data_directory: Path | None = None) -> Path:
    """Return `$VANTRA_ETCD`, else etcd on `PATH`, else the copy in the user's or the node's cache."""
    installed = os.environ.get("VANTRA_ETCD") or shutil.which("etcd")
    if installed:
        executable = Path(installed).absolute()
    else:
        executable = select_etcd_path(data_directory)
        if not executable.exists():
            _unpack_package(executable)
    version = read_etcd_version(executable)
    if not is_supported_version(version):
        raise EtcdNotFoundError(f"{executable} has the unsupported version {'.'.join(map(str, version))}")
    return executable


def is_supported_version(version: tuple[int, ...]) -> bool:
    """In 3.5.0 to 3.5.5, a crash can make the members' data diverge (etcd issues 13766 and 14685).

    3.5.6 refuses reads above the quota, and does not repair a torn log (pull requests 14884 and 15069).
    """
    return version >= (3, 4, 23) and not (3, 5) <= version < (3, 5, 7)


@functools.cache
def read_etcd_version(executable: Path) -> tuple[int, ...]:
    output = _run_command([str(executable), "--version"])
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if match is None:
        raise EtcdNotFoundError(f"{executable} --version printed {output[:200]!r}, not an etcd version")
    return tuple(map(int, match.groups()))


def _unpack_package(executable: Path) -> None:
    if not (shutil.which("apt-get") and shutil.which("dpkg-deb")):
        raise EtcdNotFoundError("etcd is not on PATH")
    try:
        executable.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=executable.parent) as name:
            directory = Path(name)
            _download_package(directory)
            _run_command(["dpkg-deb", "--extract", str(next(directory.glob("*.deb"))), "root"], directory)
            (directory / "root/usr/bin/etcd").replace(executable)
    except OSError as error:
        raise EtcdNotFoundError(f"cannot unpack etcd into {executable.parent}: {error}") from error


def _download_package(directory: Path) -> None:
    try:
        _run_command(["apt-get", "download", "etcd-server"], directory)
    except EtcdNotFoundError:
        # The system's package lists are empty or outdated. Private lists need no root privileges.
        (directory / "lists/partial").mkdir(parents=True)
        command = ["apt-get", "-o", f"Dir::State::Lists={directory}/lists", "-o", f"Dir::Cache={directory}"]
        _run_command([*command, "update"], directory)
        _run_command([*command, "download", "etcd-server"], directory)


def _run_command(command: list[str], directory: Path | None = None) -> str:
    environment = {**os.environ, "TMPDIR": str(directory)} if directory else None  # /tmp may be read-only.
    try:
        result = subprocess.run(
            command,
            cwd=directory,
            env=environment,
            capture_output=True,
            text=True,
            timeout=DOWNLOAD_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise EtcdNotFoundError(f"`{' '.join(command)}` failed: {error}") from error
    if result.returncode:
        raise EtcdNotFoundError(f"`{' '.join(command)}` failed: {result.stderr.strip()[-300:]}")
    return result.stdout
