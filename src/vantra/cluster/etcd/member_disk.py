"""A node's copies of the etcd data, and the evidence that its current copy was not rolled back."""

import fcntl
import hashlib
import logging
import os
import re
import secrets
import shutil
import sys
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.history import History, read_history
from vantra.cluster.etcd.raft_log import LogState
from vantra.files import read_replaceable_file, write_atomically

# A memory file system: it is cleared at boot, and is in no disk snapshot or backup.
_VOLATILE_DIRECTORY = Path("/dev/shm")
_RESERVE_BYTES = 4 * 1024**2
# etcd preallocates the next 64 MB of its log, and needs as much again at the end of a segment.
_MIN_RESTART_BYTES = 128 * 1024**2
_RESTART_RESERVE_FACTOR = 1.5  # Other writers may take some of the freed space first.
_CHUNK_BYTES = 4 * 1024**2
_COPY_NAME = re.compile(rb"etcd-\d+")

logger = logging.getLogger(__name__)


@contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (directory / "lock").open("a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ClusterError(f"data directory {directory} is in use; stop its node first") from None
        yield


class MemberDisk:
    """Copies are the directories `etcd-N`. The file `member` names the current one."""

    def __init__(self, config: NodeConfig) -> None:
        self._directory = config.data_directory
        self._min_free_bytes = config.settings.min_free_bytes
        self._restart_bytes = min(self._min_free_bytes, _MIN_RESTART_BYTES)
        self._restart_reserve_path = self._directory / "restart-reserve"
        self._pointer_path = self._directory / "member"
        self._token_path = self._directory / "bootstrap-token"
        digest = hashlib.sha256(os.fsencode(f"{config.cluster.id}:{self._directory.resolve()}")).hexdigest()
        self.shutdown_record_path = _VOLATILE_DIRECTORY / f"vantra-{digest[:32]}"

    def get_current_copy(self) -> Path:
        """If the pointer is damaged, take the oldest copy: a later one may be an interrupted transfer."""
        if not self._pointer_path.exists():
            return self._directory / "etcd-0"
        if _COPY_NAME.fullmatch(name := read_replaceable_file(self._pointer_path)):
            return self._directory / name.decode()
        return self._directory / f"etcd-{min(self._list_copies(), default=0)}"

    def has_free_space(self, additional_bytes: int = 0) -> bool:
        return shutil.disk_usage(self._directory).free >= self._min_free_bytes + additional_bytes

    def has_space_for_copy(self, database_bytes: int, copy: Path | None = None) -> bool:
        """`copy` is the directory of a transfer in progress."""
        used_bytes = sum(path.stat().st_size for path in copy.rglob("*")) if copy else 0
        return shutil.disk_usage(self._directory).free + used_bytes >= _MIN_RESTART_BYTES + database_bytes

    def update_reserve(self) -> None:
        """Keep a file that is deleted when the disk fills, so that emergency stops can still be saved."""
        path = self._directory / "reserve"
        with suppress(OSError):
            if shutil.disk_usage(self._directory).free < _RESERVE_BYTES:
                path.unlink(missing_ok=True)
            elif not path.exists() and self.has_free_space(2 * _RESERVE_BYTES):
                write_atomically(path, os.urandom(_RESERVE_BYTES))  # Incompressible.

    def release_restart_reserve(self) -> bool:
        """Return whether etcd then has the space to serve reads."""
        self._restart_reserve_path.unlink(missing_ok=True)
        return shutil.disk_usage(self._directory).free >= self._restart_bytes

    def allocate_restart_reserve(self) -> None:
        path, byte_count = self._restart_reserve_path, int(_RESTART_RESERVE_FACTOR * self._restart_bytes)
        with suppress(OSError):
            if sys.platform == "linux" and not path.exists() and self.has_free_space(2 * byte_count):
                with path.open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, byte_count)

    def get_unused_copy(self) -> Path:
        return self._directory / f"etcd-{max(self._list_copies(), default=0) + 1}"

    def set_current_copy(self, copy: Path) -> None:
        write_atomically(self._pointer_path, copy.name.encode())

    def discard_other_copies(self, history: History) -> None:
        """Delete the other copies of the cluster's `history`, and rename those of another or unknown one."""
        for path in self._list_copies().values():
            if path == self.get_current_copy():
                continue
            try:
                other = read_history(path)
            except OSError as error:
                description = f"unreadable data ({error.strerror})"
            else:
                if not other.conflicts_with(history) and other.epoch_id <= history.epoch_id:
                    shutil.rmtree(path)
                    continue
                description = "data of another history of the cluster, as from before a restore"
            target = path.rename(self._directory / f"retained-{secrets.token_hex(4)}")
            logger.warning(
                "%s has %s; it is not in use, so delete it unless you need that data", target, description
            )

    def read_bootstrap_token(self) -> str | None:
        """Return None if the file is missing or damaged. The token becomes an argument of etcd."""
        try:
            token = self._token_path.read_text(errors="replace")
        except OSError:
            return None
        return token if token.isprintable() else None

    def save_bootstrap_token(self, token: str) -> None:
        write_atomically(self._token_path, token.encode())

    def save_shutdown_record(self, log_state: LogState) -> None:
        """Record the log of an up-to-date member that has exited. Without a record, it is rebuilt."""
        with suppress(OSError):
            record = msgspec.json.encode(log_state) + b"\n" + self._compute_database_checksum()
            write_atomically(self.shutdown_record_path, record)

    def consume_shutdown_record(self, log_state: LogState | None) -> bool:
        """Delete the record, and return whether the log and the database are as the member left them."""
        try:
            is_owned = self.shutdown_record_path.lstat().st_uid == os.geteuid()
            record = self.shutdown_record_path.read_bytes() if is_owned else b""
            self.shutdown_record_path.unlink()
            saved_state, _, checksum = record.partition(b"\n")  # Release 0.3.0 saves no checksum.
            if saved_state != msgspec.json.encode(log_state):
                return False
            if checksum and checksum != self._compute_database_checksum():
                logger.error("the database in %s changed while etcd was stopped", self.get_current_copy())
                return False
        except OSError:
            return False
        return True

    def _compute_database_checksum(self) -> bytes:
        checksum = 0
        with (self.get_current_copy() / "member/snap/db").open("rb") as file:
            while chunk := file.read(_CHUNK_BYTES):
                checksum = zlib.crc32(chunk, checksum)
        return b"%08x" % checksum

    def _list_copies(self) -> dict[int, Path]:
        suffixes = {path.name.removeprefix("etcd-"): path for path in self._directory.glob("etcd-*")}
        return {int(suffix): path for suffix, path in suffixes.items() if suffix.isdigit()}
