"""The directory for the downloaded etcd, and for numba's kernels if the installation is read-only."""

import os
from pathlib import Path

_NODE_CACHE_DIRECTORY = "cache"


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")).absolute()


def select_etcd_path(data_directory: Path | None) -> Path:
    """Return the cached executable, or where to unpack it: preferably in the user's cache."""
    paths = [get_cache_directory() / "vantra/etcd"]
    if data_directory:
        paths.append(data_directory / _NODE_CACHE_DIRECTORY / "vantra/etcd")
    return max(paths, key=lambda path: (os.path.exists(path), _is_writable(path.parent)))


def configure_cache_directory(data_directory: Path) -> None:
    """Make this process and its children cache in `data_directory`, unless the user's cache is writable."""
    if not _is_writable(get_cache_directory()):
        os.environ["XDG_CACHE_HOME"] = str(data_directory / _NODE_CACHE_DIRECTORY)


def _is_writable(directory: Path) -> bool:
    existing = next(path for path in (directory, *directory.parents) if os.path.exists(path))
    return os.access(existing, os.W_OK | os.X_OK)
