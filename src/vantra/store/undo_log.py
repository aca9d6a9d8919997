"""A node's copies of recently replaced values. With them, a paged read continues after a compaction.

The unit is a group of keys whose first key is never deleted, and is written with every change of the group.
So that key's revision tells whether the group's values are still those of an earlier revision.
"""

import json
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from vantra.store.interface import CompactedError, Entry, FutureRevisionError, Store
from vantra.store.items import DIGEST_BYTES, compute_digest
from vantra.store.snapshot_reads import CURSOR_PIN_KEY, CURSOR_SECONDS
from vantra.store.sqlite import Database

MAX_LOG_BYTES = 512 * 1024**2

KeyGroup = Sequence[str]
ReadVersions = Callable[[list[str], int], Awaitable[dict[str, list[Entry]]]]

_SCHEMA = """
CREATE TABLE IF NOT EXISTS versions (
    key TEXT, start_revision INTEGER, end_revision INTEGER, written_at REAL, entries BLOB,
    UNIQUE (key, start_revision)
);
CREATE INDEX IF NOT EXISTS versions_by_time ON versions (written_at);
"""
_SIZE_QUERY = """
SELECT (page_count - freelist_count) * page_size
FROM pragma_page_count, pragma_freelist_count, pragma_page_size
"""
_DELETE_OLDEST = "DELETE FROM versions WHERE written_at = (SELECT min(written_at) FROM versions)"
_VERSIONS_QUERY = """
SELECT key, start_revision, end_revision, entries FROM versions
WHERE key IN (SELECT value FROM json_each(:keys))
AND start_revision <= :revision AND :revision < end_revision
"""
_decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode


class Version(NamedTuple):
    """The existing entries of the group with the first key `key`. `end_revision` is exclusive."""

    key: str
    start_revision: int
    end_revision: int
    entries: list[Entry]
    epoch_id: int = 0  # Revisions repeat after a restore, which starts a new epoch.


def _compute_checksum(epoch_id: int, columns: Sequence[object], data: bytes) -> bytes:
    return compute_digest(msgspec.msgpack.encode([epoch_id, *columns]) + data)


class UndoLog(Database):
    def __init__(
        self,
        path: Path | None = None,
        get_unix_time: Callable[[], float] = time.time,
        max_bytes: int = MAX_LOG_BYTES,
    ) -> None:
        super().__init__(path, _SCHEMA, auto_vacuum="FULL")
        self._get_unix_time = get_unix_time
        self._max_bytes = max_bytes

    def write_versions(self, versions: Sequence[Version]) -> None:
        now = self._get_unix_time()
        rows = []
        for version in versions:
            data = msgspec.msgpack.encode(version.entries)
            rows.append((*version[:3], now, _compute_checksum(version.epoch_id, version[:3], data) + data))
        with self._open_transaction("BEGIN IMMEDIATE") as connection:
            connection.executemany("REPLACE INTO versions VALUES (?, ?, ?, ?, ?)", rows)

    def read_versions(self, keys: list[str], revision: int, epoch_id: int = 0) -> dict[str, list[Entry]]:
        """Return the entries at `revision` by the first key of their group, if the log has them intact."""
        with self._open_transaction("BEGIN") as connection:
            rows = connection.execute(
                _VERSIONS_QUERY, {"keys": json.dumps(keys), "revision": revision}
            ).fetchall()
        return {
            columns[0]: _decode_entries(value[DIGEST_BYTES:])
            for *columns, value in rows
            if isinstance(value, bytes)
            and value[:DIGEST_BYTES] == _compute_checksum(epoch_id, columns, value[DIGEST_BYTES:])
        }

    def delete_versions(self, min_age_seconds: float = CURSOR_SECONDS) -> None:
        """Also delete the oldest of the other versions, while the log exceeds `max_bytes`."""
        with self._open_transaction("BEGIN IMMEDIATE") as connection:
            deadline = self._get_unix_time() - min_age_seconds
            connection.execute("DELETE FROM versions WHERE written_at < ?", [deadline])
            while connection.execute(_SIZE_QUERY).fetchone()[0] > self._max_bytes:
                if not connection.execute(_DELETE_OLDEST).rowcount:
                    break


class SnapshotReader:
    def __init__(self, store: Store, read_versions: ReadVersions | None = None) -> None:
        """`read_versions` calls that method of the node's `UndoLog`."""
        self._store = store
        self._read_versions = read_versions

    def replace_store(self, store: Store) -> "SnapshotReader":
        return SnapshotReader(store, self._read_versions)

    async def read_groups(self, groups: Sequence[KeyGroup], revision: int = 0) -> dict[str, Entry]:
        """Return the entries that exist at `revision`. Raises `CompactedError` if any group is unknown."""
        try:
            return await self._read_store(groups, revision)
        except FutureRevisionError:
            raise
        except CompactedError:
            if self._read_versions is None:
                raise
        entries: dict[str, Entry] = {}
        later_revision = 0
        while groups:
            versions = await self._read_versions([group[0] for group in groups], revision)
            groups = [group for group in groups if group[0] not in versions]
            later = await self._read_store([*groups, [CURSOR_PIN_KEY]], later_revision)
            if not later_revision and CURSOR_PIN_KEY not in later:
                raise CompactedError(f"revision {revision} is compacted, and every cursor has expired")
            for group in groups:
                if group[0] not in later or later[group[0]].revision <= revision:
                    versions[group[0]] = [later[key] for key in group if key in later]
            entries |= {entry.key: entry for version in versions.values() for entry in version}
            # The log lags behind the store, which still has the values that the latest changes replaced.
            if groups := [group for group in groups if group[0] not in versions]:
                later_revision = min(later[group[0]].revision for group in groups) - 1
        return entries

    async def _read_store(self, groups: Sequence[KeyGroup], revision: int) -> dict[str, Entry]:
        keys = [key for group in groups for key in group]
        return {entry.key: entry for entry in await self._store.get_many(keys, revision=revision) if entry}
