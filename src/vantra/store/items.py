"""One node's copies of bulk data, in SQLite. All workers of the node open the same file.

An item is immutable and named by its digest. A bundle is a sequence of items under a key, and is named by
the digest of their digests, its root. Bundles with the same key share their common items, so a new bundle
adds only what has changed. An item is deleted with the last bundle that contains it.
"""

import hashlib
import json
import logging
import sqlite3
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec

from vantra.store.interface import Compare, StoreError
from vantra.store.sqlite import Database

logger = logging.getLogger(__name__)

DIGEST_BYTES = 16

_SCHEMA = """
CREATE TABLE IF NOT EXISTS bundles (
    key TEXT, root BLOB, guard_revision INTEGER, guard_key TEXT, digests BLOB,
    PRIMARY KEY (key, root, guard_revision)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS items (key TEXT, digest BLOB, data BLOB, UNIQUE (key, digest));
"""
_decode_records = msgspec.json.Decoder(list[tuple[str, str, int, str]]).decode


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:DIGEST_BYTES]


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[start : start + DIGEST_BYTES] for start in range(0, len(digests), DIGEST_BYTES)]


class Bundle(msgspec.Struct, frozen=True, array_like=True):
    key: str
    digests: bytes  # Of the items, concatenated in their order.
    items: dict[bytes, bytes]  # By digest.

    @property
    def root(self) -> bytes:
        return compute_digest(self.digests)

    def list_items(self) -> list[bytes]:
        return [self.items[digest] for digest in split_digests(self.digests)]

    def is_intact(self) -> bool:
        return all(compute_digest(data) == digest for digest, data in self.items.items())


def build_bundle(key: str, items: Sequence[bytes]) -> Bundle:
    digests = [compute_digest(item) for item in items]
    return Bundle(key, b"".join(digests), dict(zip(digests, items, strict=True)))


class BundleWrite(msgspec.Struct, frozen=True, array_like=True):
    bundle: Bundle  # It may omit the items that another bundle of its key has.
    # While this is true, the bundle is retained although nothing refers to it.
    guard: Compare
    # The root that is referenced at `guard.revision`. Other bundles of the key with an earlier guard are
    # deleted, because the compare-and-swap that would publish one of them can no longer succeed.
    base_root: bytes = b""


class BundleName(NamedTuple):
    key: str
    root: bytes | None = None  # None for any bundle of the key.


class BundleRecord(NamedTuple):
    key: str
    root: bytes
    guard_revision: int
    guard_key: str


class BundleStore(Protocol):
    """The cluster's bundles."""

    async def save_bundle(self, write: BundleWrite, base: Bundle | None = None) -> None:
        """`base` has the items that `write` omits. Raises `StoreError` if no copy is written."""

    async def load_bundle(self, name: BundleName) -> Bundle | None:
        """Return None if no node that answers has an intact copy."""


class ItemStore(Database):
    def __init__(self, path: Path | None = None, *, synchronizes: bool = False) -> None:
        super().__init__(path, _SCHEMA, auto_vacuum="INCREMENTAL", synchronizes=synchronizes)

    def write_bundles(self, writes: Sequence[BundleWrite]) -> list[bool]:
        """Return, for each write, False if it omits an item that this store lacks."""
        results = []
        with self._open_transaction("BEGIN IMMEDIATE") as connection:
            manifests = _read_manifests(connection, {x.bundle.key for x in writes})
            for bundle, guard, base_root in map(msgspec.structs.astuple, writes):
                existing = manifests[bundle.key]
                missing = set(split_digests(bundle.digests)) - _collect_digests(existing.values())
                results.append(missing <= bundle.items.keys())
                if not results[-1]:
                    continue
                record = BundleRecord(bundle.key, bundle.root, guard.revision, guard.key)
                rows = [(bundle.key, digest, bundle.items[digest]) for digest in sorted(missing)]
                connection.executemany("INSERT OR REPLACE INTO items VALUES (?, ?, ?)", rows)
                connection.execute("REPLACE INTO bundles VALUES (?, ?, ?, ?, ?)", (*record, bundle.digests))
                existing[record] = bundle.digests
                earlier = [x for x in existing if x.guard_revision < guard.revision]
                obsolete = [x for x in earlier if x.root != base_root or x.root == record.root]
                _delete_records(connection, existing, obsolete)
        return results

    def read_bundles(self, names: Sequence[BundleName]) -> list[Bundle | None]:
        """A damaged bundle is deleted, so that reconciliation fetches it again."""
        with self._open_transaction("BEGIN") as connection:
            manifests = _read_manifests(connection, {name.key for name in names})
            items: dict[str, dict[bytes, bytes]] = defaultdict(dict)
            for key, digest, data in _select_rows(connection, "items", manifests, tuple[str, bytes, bytes]):
                items[key][digest] = data
        bundles: list[Bundle | None] = []
        damaged: list[BundleRecord] = []
        for key, root in names:
            intact = {digest: data for digest, data in items[key].items() if compute_digest(data) == digest}
            bundle = None
            for record, digests in manifests[key].items():
                item_digests = split_digests(digests)
                if compute_digest(digests) != record.root or not intact.keys() >= set(item_digests):
                    damaged.append(record)
                elif digests and not bundle and root in (None, record.root):
                    bundle = Bundle(key, digests, {digest: intact[digest] for digest in item_digests})
            bundles.append(bundle)
        if damaged:
            logger.warning("Deleting %d damaged bundles, the first with key=%r", len(damaged), damaged[0].key)
            with suppress(StoreError):
                self.delete_bundles(damaged)
        return bundles

    def list_records(self) -> list[BundleRecord]:
        with self._open_transaction("BEGIN") as connection:
            # One row, because each row releases and reacquires the interpreter lock.
            query = (
                "SELECT json_group_array(json_array(key, hex(root), guard_revision, guard_key)) FROM bundles"
            )
            rows = _decode_records(connection.execute(query).fetchone()[0])
        return [BundleRecord(key, bytes.fromhex(root), revision, name) for key, root, revision, name in rows]

    def delete_bundles(self, records: Sequence[BundleRecord]) -> None:
        with self._open_transaction("BEGIN IMMEDIATE") as connection:
            manifests = _read_manifests(connection, {record.key for record in records})
            for record in records:
                if record in manifests[record.key]:
                    _delete_records(connection, manifests[record.key], [record])

    def release_free_pages(self, max_page_count: int) -> bool:
        """Give up to `max_page_count` unused pages to the file system. Return whether more remain."""
        with self._open_transaction("BEGIN") as connection:
            connection.executescript(f"PRAGMA incremental_vacuum({max_page_count:d})")
            return bool(connection.execute("PRAGMA freelist_count").fetchone()[0])

    def export_bundles(self) -> list[BundleWrite]:
        """Return writes that reproduce the content, newest first so that none deletes another."""
        records = sorted(self.list_records(), key=lambda record: -record.guard_revision)
        bundles = self.read_bundles([BundleName(record.key, record.root) for record in records])
        return [
            BundleWrite(bundle, Compare(record.guard_key, record.guard_revision))
            for record, bundle in zip(records, bundles, strict=True)
            if bundle
        ]


def _select_rows(
    connection: sqlite3.Connection, table: str, keys: Collection[str], row_type: Any
) -> list[Any]:
    """Return the rows of `table` with one of `keys`. `IN` builds a temporary table, which one key avoids."""
    if len(keys) <= 1:
        rows = connection.execute(f"SELECT * FROM {table} WHERE key = ?", list(keys)) if keys else ()
    else:
        query = f"SELECT * FROM {table} WHERE key IN (SELECT value FROM json_each(?))"
        rows = connection.execute(query, [json.dumps(sorted(keys))])
    # SQLite returns whichever type a damaged record states.
    return [msgspec.convert(row, row_type, builtin_types=(bytes,)) for row in rows]


def _read_manifests(connection: sqlite3.Connection, keys: set[str]) -> dict[str, dict[BundleRecord, bytes]]:
    """Return the `digests` of each bundle, by key."""
    manifests: dict[str, dict[BundleRecord, bytes]] = defaultdict(dict)
    for *record, digests in _select_rows(connection, "bundles", keys, tuple[str, bytes, int, str, bytes]):
        manifests[record[0]][BundleRecord(*record)] = digests
    return manifests


def _collect_digests(manifests: Iterable[bytes]) -> set[bytes]:
    return {digest for digests in manifests for digest in split_digests(digests)}


def _delete_records(
    connection: sqlite3.Connection, manifests: dict[BundleRecord, bytes], records: list[BundleRecord]
) -> None:
    """Delete `records` of one key from the database and from `manifests`, which has all of that key."""
    if records:
        digests = _collect_digests(map(manifests.pop, records)) - _collect_digests(manifests.values())
        connection.executemany(
            "DELETE FROM bundles WHERE key = ? AND root = ? AND guard_revision = ? AND guard_key = ?", records
        )
        rows = [(records[0].key, digest) for digest in sorted(digests)]
        connection.executemany("DELETE FROM items WHERE key = ? AND digest = ?", rows)
