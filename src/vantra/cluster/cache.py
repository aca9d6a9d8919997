"""The directory for the downloaded etcd, and for numba's kernels if the installation is read-only."""

import os
from pathlib import Path


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")).absolute()


def configure_cache_directory(data_directory: Path) -> None:
    """Make this process and its children cache in `data_directory`, unless the user's cache is writable."""
    directory = get_cache_directory()
    if not os.access(
        next(x for x in (directory, *directory.parents) if os.path.exists(x)), os.W_OK | os.X_OK
    ):
        os.environ["XDG_CACHE_HOME"] = str(data_directory / "cache")
