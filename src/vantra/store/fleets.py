"""Immutable fleet versions, and the head record that says which is in force.

fleet/head               the versions in force and in the receivers' states
fleet/version/<version>  a snapshot: the first version, those of archived maps, and occasional others
fleet/delta/<version>    the difference to the version before

Any node writes the first version. After that, only the leader writes these keys.
"""

from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import replace

from vantra.fleet.topology import Topology
from vantra.store.chunks import (
    list_chunked_deletes,
    load_chunked,
    resolve_chunked,
    save_chunked,
    save_compressed,
)
from vantra.store.codec import Codec
from vantra.store.fleet_records import FleetDelta, FleetRecord, apply_deltas
from vantra.store.fleet_snapshots import FLEET_CODEC as FLEET_CODEC
from vantra.store.fleet_snapshots import compress_snapshot, decode_snapshot
from vantra.store.interface import CompactedError, Compare, Delete, Entry, Put, Store
from vantra.store.mirror import load_prefix

__all__ = ["FLEET_HEAD_KEY", "HEAD_CODEC", "FleetHead", "FleetRecord", "FleetRepository", "decode_fleet_head"]

FLEET_HEAD_KEY = "fleet/head"

_SNAPSHOT_PREFIX = "fleet/version/"
_DELTA_PREFIX = "fleet/delta/"
_DELTA_PAGE_SIZE = 256
_MAX_DELETED_VERSIONS = 32  # Per transaction.


class FleetHead(msgspec.Struct, frozen=True):
    """Version 0 stands for no fleet."""

    version: int = 0
    pending_version: int = 0  # Only in formats 1 and 2, which had one pending version of the whole fleet.
    reconciled_version: int = 0  # The version whose pairs the receivers' states hold.
    stored_versions: tuple[int, ...] = ()  # Those with a snapshot.
    reconciling_version: int = 0  # If not 0, some states may already hold the pairs of this version.
    delta_bytes: int = 0  # The size of the deltas since the last snapshot.


HEAD_CODEC = Codec(FleetHead)
_DELTA_CODEC = Codec(FleetDelta)


def decode_fleet_head(entry: Entry | None) -> tuple[FleetHead, Compare]:
    """Return the head, and a compare that is true until it changes."""
    if entry is None:
        return FleetHead(), Compare(FLEET_HEAD_KEY, 0)
    return HEAD_CODEC.decode(entry.value), Compare(FLEET_HEAD_KEY, entry.revision)


class FleetRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_head(self) -> tuple[FleetHead, Compare]:
        return decode_fleet_head(await self._store.get(FLEET_HEAD_KEY))

    async def save_head(self, head: FleetHead, compares: Sequence[Compare]) -> int | None:
        return await self._store.commit(compares, [_put_head(head)])

    async def load_version(self, version: int) -> FleetRecord:
        record, deltas = await self.load_snapshot(version)
        return apply_deltas(record, Topology(record.fleet), deltas)[0] if deltas else record

    async def load_snapshot(self, version: int) -> tuple[FleetRecord, list[FleetDelta]]:
        """Return the last snapshot up to `version`, and the deltas that lead from it to `version`."""
        head, _ = await self.load_head()
        base_version = max((x for x in head.stored_versions if x <= version), default=version)
        entry = await load_chunked(self._store, _get_key(_SNAPSHOT_PREFIX, base_version))
        if entry is None or (deltas := await self.load_deltas(base_version, version)) is None:
            raise CompactedError(f"fleet version {version} is no longer retained")
        return await decode_snapshot(entry.value), deltas

    async def load_deltas(self, base_version: int, version: int) -> list[FleetDelta] | None:
        """Return the deltas that lead from `base_version` to `version`, or None if one is not stored."""
        deltas: list[FleetDelta] = []
        while base_version < version:
            page = await self._store.get_range(
                _DELTA_PREFIX,
                start_after=_get_key(_DELTA_PREFIX, base_version),
                limit=min(version - base_version, _DELTA_PAGE_SIZE),
            )
            if not page.entries:
                return None
            for entry in page.entries:
                if base_version < version:
                    data = await resolve_chunked(self._store, entry.key, entry.value, page.revision)
                    deltas.append(delta := _DELTA_CODEC.decode(data))
                    if delta.previous_version != base_version or delta.version > version:
                        return None
                    base_version = delta.version
        return deltas

    async def activate_version(
        self,
        head: FleetHead,
        version: int,
        record: FleetRecord,
        compares: Sequence[Compare],
        operations: Sequence[Put] = (),
    ) -> int | None:
        """Put a version in force as a snapshot."""
        put = _put_head(
            FleetHead(version, 0, head.reconciled_version or version, (*head.stored_versions, version))
        )
        key, data = _get_key(_SNAPSHOT_PREFIX, version), await compress_snapshot(record)
        return await save_compressed(self._store, key, data, compares, [put, *operations])

    async def save_record(self, version: int, record: FleetRecord, compares: Sequence[Compare]) -> int | None:
        """Like `save_snapshot`, without blocking the event loop."""
        key = _get_key(_SNAPSHOT_PREFIX, version)
        return await save_compressed(self._store, key, await compress_snapshot(record), compares, ())

    async def activate_delta(
        self, head: FleetHead, delta: FleetDelta, compares: Sequence[Compare], operations: Sequence[Put] = ()
    ) -> int | None:
        key, value = _get_key(_DELTA_PREFIX, delta.version), _DELTA_CODEC.encode(delta)
        put = _put_head(replace(head, version=delta.version, delta_bytes=head.delta_bytes + len(value)))
        return await save_chunked(self._store, key, value, compares, [put, *operations])

    async def save_snapshot(
        self, version: int, encoded_record: bytes, compares: Sequence[Compare]
    ) -> int | None:
        """Readers use it once `FleetHead.stored_versions` lists it."""
        return await save_chunked(self._store, _get_key(_SNAPSHOT_PREFIX, version), encoded_record, compares)

    async def delete_unused_versions(
        self, snapshot_versions: Collection[int], base_version: int, fence: Compare
    ) -> None:
        """Delete the snapshots but those of `snapshot_versions`, and the deltas up to `base_version`."""
        keys = [
            entry.key
            for entry in (await load_prefix(self._store, _SNAPSHOT_PREFIX)).entries
            if int(entry.key.removeprefix(_SNAPSHOT_PREFIX)) not in snapshot_versions
        ]
        deltas = (await load_prefix(self._store, _DELTA_PREFIX, page_size=_DELTA_PAGE_SIZE)).entries
        keys += (entry.key for entry in deltas if entry.key <= _get_key(_DELTA_PREFIX, base_version))
        for start in range(0, len(keys), _MAX_DELETED_VERSIONS):
            batch = keys[start : start + _MAX_DELETED_VERSIONS]
            deletes: list[Delete] = [delete for key in batch for delete in list_chunked_deletes(key)]
            await self._store.commit([fence], deletes)


def _put_head(head: FleetHead) -> Put:
    return Put(FLEET_HEAD_KEY, HEAD_CODEC.encode(head))


def _get_key(prefix: str, version: int) -> str:
    return f"{prefix}{version:010d}"
