"""Whether a marker was saved under the lock that a process now holds, or came with a copy of the directory.

Only the same lock shows that the processes named in the marker have stopped (P1).
"""

import contextlib
import hashlib
from enum import Enum, auto
from pathlib import Path

import msgspec

MACHINE_ID_PATH = Path("/etc/machine-id")
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_DIGEST_LENGTH = 32  # That of the ids themselves.


class LockIdentity(msgspec.Struct, frozen=True):
    """An id that the system does not provide is empty."""

    machine_id: str
    boot_id: str
    device: int
    inode: int


class LockRelation(Enum):
    SAME = auto()
    UNVERIFIED = auto()  # As after a reboot, which looks like a snapshot of the disk on an identical machine.
    OTHER = auto()


def _read_id(path: Path) -> str:
    with contextlib.suppress(OSError):
        if text := path.read_bytes().strip():
            return hashlib.sha256(text).hexdigest()[:_DIGEST_LENGTH]  # A machine id is confidential.
    return ""


def read_lock_identity(lock_path: Path) -> LockIdentity | None:
    try:
        status = lock_path.stat()
    except FileNotFoundError:
        return None
    return LockIdentity(_read_id(MACHINE_ID_PATH), _read_id(BOOT_ID_PATH), status.st_dev, status.st_ino)


def compare_locks(saved: LockIdentity | None, current: LockIdentity | None) -> LockRelation:
    """`saved` is None in a marker of a release that did not record it, and `current` without a lock file."""
    if saved is None:
        return LockRelation.UNVERIFIED
    if current is None or saved.inode != current.inode:
        return LockRelation.OTHER
    if saved.boot_id and saved.boot_id == current.boot_id:  # Containers of one host may differ in machine id.
        return LockRelation.SAME if saved.device == current.device else LockRelation.UNVERIFIED
    is_other_machine = saved.machine_id and current.machine_id and saved.machine_id != current.machine_id
    return LockRelation.OTHER if is_other_machine else LockRelation.UNVERIFIED
