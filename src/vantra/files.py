"""Private files that survive a power loss."""

import errno
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

_EUCLEAN = 117  # Linux's error for a corrupt file system; `errno` lacks it elsewhere.
# These errors of a read concern the file's data, and not the process or its permissions.
DAMAGE_ERRNOS = frozenset({errno.EIO, errno.EBADMSG, errno.EISDIR, _EUCLEAN})


def read_replaceable_file(path: Path) -> bytes:
    """Return no bytes if `path` is missing, or if the disk cannot return its data."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno == errno.ENOENT or error.errno in DAMAGE_ERRNOS:
            return b""
        raise


@contextmanager
def open_atomically(path: Path) -> Iterator[BinaryIO]:
    """Write a file of mode 0600 that replaces `path` only if the block completes."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


def write_atomically(path: Path, data: bytes) -> None:
    with open_atomically(path) as file:
        file.write(data)
