"""Whether a marker was saved under the lock that a process now holds, or came with a copy of the directory.

Only the same lock in the same boot shows that the processes named in the marker have stopped (P1). A reboot
does not, because a snapshot of the disk on an identical machine looks like one.
"""

import contextlib
from enum import Enum, auto
from pathlib import Path

import msgspec

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class LockIdentity(msgspec.Struct, frozen=True):
    boot_id: str  # Empty if the system provides none.
    device: int
    inode: int


class LockRelation(Enum):
    SAME = auto()
    UNVERIFIED = auto()  # The marker is of a release that did not record its lock.
    OTHER = auto()


def read_lock_identity(lock_path: Path) -> LockIdentity | None:
    try:
        status = lock_path.stat()
    except FileNotFoundError:
        return None
    boot_id = ""
    with contextlib.suppress(OSError):
        boot_id = BOOT_ID_PATH.read_text().strip()
    return LockIdentity(boot_id, status.st_dev, status.st_ino)


def compare_locks(saved: LockIdentity | None, current: LockIdentity | None) -> LockRelation:
    """`current` is None without a lock file."""
    if saved is None:
        return LockRelation.UNVERIFIED
    return LockRelation.SAME if saved.boot_id and saved == current else LockRelation.OTHER
