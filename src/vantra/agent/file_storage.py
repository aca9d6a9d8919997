"""The marker as a JSON file, guarded by an exclusive `flock`."""

import asyncio
import fcntl
import logging
import os
import time
import weakref
from collections.abc import Awaitable
from concurrent.futures import Future
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

import msgspec

from vantra.agent.lock_identity import LockIdentity, LockRelation, compare_locks, read_lock_identity
from vantra.agent.marker import AgentRunningError, Marker, WriteRecord
from vantra.agent.write_queue import get_write_queue

logger = logging.getLogger("vantra.agent")

# A watchdog takes the lock for a few microseconds to test it.
LOCK_ATTEMPT_COUNT = 10
LOCK_RETRY_SECONDS = 0.02


class _StoredWrite(msgspec.Struct, frozen=True):
    record: WriteRecord
    lock: LockIdentity | None


_lock_files: "weakref.WeakSet[BinaryIO]" = weakref.WeakSet()


def _close_inherited_lock_files() -> None:
    """A forked child would keep each `flock` after the agent's death. Closing its copy unlocks nothing."""
    for lock_file in _lock_files:
        lock_file.close()


os.register_at_fork(after_in_child=_close_inherited_lock_files)


def _open_lock_file(path: Path, flags: int) -> BinaryIO:
    lock_file = os.fdopen(os.open(path, flags, 0o600), "rb", buffering=0)
    _lock_files.add(lock_file)
    return lock_file


def _try_lock(lock_file: BinaryIO, operation: int) -> bool:
    try:
        fcntl.flock(lock_file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _is_locked(path: Path) -> bool:
    try:
        with path.open("rb") as lock_file:
            return not _try_lock(lock_file, fcntl.LOCK_SH)
    except FileNotFoundError:
        return False


def get_default_state_directory() -> Path:
    """Return a per-user directory that survives a reboot and is independent of the working directory."""
    if directory := os.environ.get("VANTRA_STATE_DIRECTORY"):
        return Path(directory)
    try:
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "vantra/agents"
    except RuntimeError:
        raise ValueError(
            "state_directory is not set, nor is VANTRA_STATE_DIRECTORY, and the user has no home directory"
        ) from None


class FileMarkerStorage:
    def __init__(self, loop_id: str, state_directory: str | os.PathLike[str] | None = None) -> None:
        self.directory = Path(state_directory or get_default_state_directory()).absolute()
        name = quote(loop_id, safe="")
        self.marker_path = self.directory / f"{name}.json"
        self._lock_path = self.directory / f"{name}.lock"
        self._restored_path = self.directory / f"{name}.restored"
        self._journal_path = self.directory / f"{name}.write"
        self._lock_file: BinaryIO | None = None
        self._last_write: Future[None] | None = None
        self._flagged_file: BinaryIO | None = None
        self._has_push = self._has_hold = False  # In the marker of `_last_write`.

    @cached_property
    def _device_id(self) -> int:
        return self.directory.stat().st_dev

    def acquire_lock(self) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = _open_lock_file(self._lock_path, os.O_RDWR | os.O_CREAT)
        for _ in range(LOCK_ATTEMPT_COUNT):
            if _try_lock(lock_file, fcntl.LOCK_EX):
                self._lock_file = lock_file
                return
            time.sleep(LOCK_RETRY_SECONDS)
        lock_file.close()
        raise AgentRunningError(f"another agent of this loop holds the lock {self._lock_path}")

    def release_lock(self) -> None:
        if self._last_write:
            self._last_write.cancel()  # A queued write must not replace the marker of the lock's next holder.
        self.flag_marker(is_obsolete=False)
        if self._lock_file and not self._lock_file.closed:
            fcntl.flock(self._lock_file, fcntl.LOCK_UN)  # A child that C code has forked may share the file.
            self._lock_file.close()

    def is_locked(self) -> bool:
        return _is_locked(self._lock_path)

    def identify_lock(self) -> LockIdentity | None:
        return read_lock_identity(self._lock_path)

    def flag_marker(self, is_obsolete: bool) -> None:
        """The flag is an `flock` on the marker's file, so it does not pass to a marker that replaces it."""
        if self._flagged_file:
            self._flagged_file.close()
        if is_obsolete and self.marker_path.exists():
            self._flagged_file = _open_lock_file(self.marker_path, os.O_RDWR)
            fcntl.flock(self._flagged_file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def is_marker_obsolete(self) -> bool:
        return _is_locked(self.marker_path)

    def record_restore(self, marker: Marker) -> None:
        self._restored_path.write_bytes(msgspec.json.encode(marker))

    def is_restored(self, marker: Marker) -> bool:
        try:
            return self._restored_path.read_bytes() == msgspec.json.encode(marker)
        except OSError:
            return False  # The restore is then repeated.

    def save_last_write(self, record: WriteRecord) -> Awaitable[None]:
        def delete_outdated_record(future: Future[None]) -> None:
            if not future.cancelled() and future.exception():
                with suppress(OSError):
                    self._journal_path.unlink()

        data = msgspec.json.encode(_StoredWrite(record, self.identify_lock()))
        future = get_write_queue(self._device_id).submit_write(self._journal_path, data, is_urgent=True)
        future.add_done_callback(delete_outdated_record)
        return asyncio.wrap_future(future)

    def load_last_write(self) -> WriteRecord | None:
        try:
            stored = msgspec.json.decode(self._journal_path.read_bytes(), type=_StoredWrite)
            is_same_lock = compare_locks(stored.lock, self.identify_lock()) is LockRelation.SAME
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return None  # A ramp then waits for a sample.
        return stored.record if is_same_lock else None

    def load_marker(self) -> Marker | None:
        try:
            return msgspec.json.decode(self.marker_path.read_bytes(), type=Marker)
        except FileNotFoundError:
            return None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("the marker %s is invalid and is treated as missing: %s", self.marker_path, error)
            return None

    def save_marker(self, marker: Marker) -> Awaitable[None]:
        # The writes of a push wait for its marker, and a watchdog enforces its deadline until it is removed.
        had_push, self._has_push = self._has_push, marker.push is not None
        had_hold, self._has_hold = self._has_hold, marker.hold is not None  # A hold's first write waits too.
        is_urgent = had_push or self._has_push or (self._has_hold and not had_hold)
        queue = get_write_queue(self._device_id)
        self._last_write = queue.submit_write(self.marker_path, msgspec.json.encode(marker), is_urgent)
        return asyncio.wrap_future(self._last_write)
