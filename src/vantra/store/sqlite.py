"""A SQLite file that all workers of a node share, and whose content can be lost."""

import logging
import os
import sqlite3
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal

import msgspec

from vantra.store.interface import StoreUnavailableError

logger = logging.getLogger(__name__)

LOCK_TIMEOUT_SECONDS = 2.0

_PRAGMAS = """
PRAGMA auto_vacuum = {auto_vacuum};
PRAGMA journal_mode = WAL;
PRAGMA secure_delete = FAST;
PRAGMA journal_size_limit = 16777216;
"""
# Damage also shows as a missing column, a violated constraint, a wrong type or invalid text.
_CORRUPTION_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_MISMATCH,
    sqlite3.SQLITE_TOOBIG,
)
_DECODING_ERRORS = (UnicodeDecodeError, msgspec.DecodeError)


class Database:
    """Calls block, are thread-safe, and raise `StoreUnavailableError`. A corrupt file is replaced."""

    def __init__(
        self,
        path: Path | None,
        schema: str,
        *,
        auto_vacuum: Literal["FULL", "INCREMENTAL"],
        synchronizes: bool = False,
    ) -> None:
        """Without `path`, the data is in memory. Unless it `synchronizes`, a power loss undoes writes."""
        self._path = path
        self._schema = _PRAGMAS.format(auto_vacuum=auto_vacuum) + schema
        self._synchronizes = synchronizes
        self._lock = threading.Lock()
        self._connection: sqlite3.Connection | None = None
        self._inode: int | None = None

    def close(self) -> None:
        with self._lock:
            self._disconnect()

    @contextmanager
    def _open_transaction(self, begin_statement: str) -> Iterator[sqlite3.Connection]:
        with self._lock:
            try:
                with self._connect() as connection:
                    connection.execute(begin_statement)
                    yield connection
            except (sqlite3.DatabaseError, OSError, *_DECODING_ERRORS) as error:
                logger.warning("The database %s failed: %r", self._path, error)
                if self._path and _is_corruption(error, self._path):
                    self._disconnect()
                    for suffix in ("-wal", "-shm", ""):
                        with suppress(OSError):
                            Path(f"{self._path}{suffix}").unlink()
                raise StoreUnavailableError(f"a local database failed: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        if self._inode != self._read_inode():  # Another worker or an operator has replaced the file.
            self._disconnect()
        if self._connection is None:
            if self._path:
                self._path.parent.mkdir(mode=0o700, exist_ok=True)
            connection = sqlite3.connect(
                self._path or ":memory:", LOCK_TIMEOUT_SECONDS, isolation_level=None, check_same_thread=False
            )
            connection.executescript(self._schema)
            connection.execute(f"PRAGMA synchronous = {'FULL' if self._synchronizes else 'NORMAL'}")
            self._connection, self._inode = connection, self._read_inode()
        return self._connection

    def _disconnect(self) -> None:
        connection, self._connection = self._connection, None
        if connection:
            connection.close()

    def _read_inode(self) -> int | None:
        try:
            return self._path.stat().st_ino if self._path else None
        except FileNotFoundError:
            return None


def _is_corruption(error: Exception, path: Path) -> bool:
    code = getattr(error, "sqlite_errorcode", None)
    if code is None:  # The module raises `OperationalError` without a code for a column of invalid text.
        return isinstance(error, (sqlite3.OperationalError, *_DECODING_ERRORS))
    if code == sqlite3.SQLITE_READONLY:  # The header has an unknown write version.
        return os.access(path, os.W_OK)
    return code & 0xFF in _CORRUPTION_CODES
