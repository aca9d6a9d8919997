"""Archived maps: for each finished sweep, every pair's status and every coupling.

A map is saved in shards, so that one pair is read without the others and no decoding blocks for long.
"""

from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress
from itertools import repeat

import msgspec

from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import Verdict
from vantra.store.chunks import list_chunked_deletes, load_chunked, save_chunked
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.groups import list_stores
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import decode_readable, load_prefix, load_readable

RETAINED_FULL_SWEEPS = 52
RETAINED_OTHER_SWEEPS = 8
# Before compression. It fits 52 maps of 40,000 loops, each with the clearances of a year's false alarms.
MAX_HISTORY_BYTES = 3 * 2**30
LOOPS_PER_SHARD = 1000
MAX_SHARD_COUNT = 48  # One transaction deletes all shards of a map.

_RECORD_PREFIX = "history/sweep/"
_EXPIRED_PREFIX = "history/expired/"  # Sweeps without a record whose shards may remain in the data groups.
_WEEK_SECONDS = 7 * 24 * 3600


class ArchivedMap(msgspec.Struct, frozen=True):
    """One shard: the receivers that `list_shard_receivers` returns."""

    # For each receiver, a pair code for each of `Topology.list_senders`.
    pair_codes: list[bytes]
    couplings: list[Verdict]
    # The uncoupled verdicts of pairs that an earlier map has as coupled. None in format 1.
    clearances: list[Verdict] | None = None
    # For each clearance, the last sweep whose map has its pair as coupled. Empty if not recorded.
    coupled_sweep_ids: tuple[int, ...] = ()
    # In the first shard: the sender, receiver and such a sweep of each formerly coupled pair that has no
    # verdict, for example while a loop is out of the fleet. None if not recorded.
    unmeasured_pairs: list[tuple[str, str, int]] | None = None


class HistoryRecord(msgspec.Struct, frozen=True):
    sweep: Sweep
    byte_count: int
    shard_count: int = 1


ARCHIVE_CODEC = Codec(ArchivedMap)
_RECORD_CODEC = Codec(HistoryRecord)


def compute_shard_count(topology: Topology) -> int:
    return min(1 + len(topology.loops) // LOOPS_PER_SHARD, MAX_SHARD_COUNT)


def list_shard_receivers(topology: Topology, shard_index: int, shard_count: int) -> list[str]:
    return topology.loop_ids[shard_index::shard_count]


def find_shard_index(topology: Topology, receiver: str, shard_count: int) -> int:
    return bisect_left(topology.loop_ids, receiver) % shard_count


def select_expired_sweeps(records: Sequence[HistoryRecord]) -> list[int]:
    """Return the ids of the sweeps to delete.

    In order of priority, retention keeps the last completed full sweep of each of the newest 52 weeks that
    have one, the newest 52 completed full sweeps, and the newest 8 retests and cancelled sweeps.
    """
    full: list[HistoryRecord] = []
    others: list[HistoryRecord] = []
    by_week: dict[float, HistoryRecord] = {}
    for record in sorted(records, key=lambda record: -record.sweep.id):
        if record.sweep.kind == "full" and record.sweep.state is SweepState.COMPLETED:
            full.append(record)
            by_week.setdefault(record.sweep.started_at // _WEEK_SECONDS, record)
        else:
            others.append(record)
    weekly = list(by_week.values())[:RETAINED_FULL_SWEEPS]
    retained: dict[int, int] = {}
    for record in (*weekly, *full[:RETAINED_FULL_SWEEPS], *others[:RETAINED_OTHER_SWEEPS]):
        if not retained or sum(retained.values()) + record.byte_count <= MAX_HISTORY_BYTES:
            retained[record.sweep.id] = record.byte_count
    return [record.sweep.id for record in records if record.sweep.id not in retained]


def build_history_put(record: HistoryRecord) -> Put:
    """Return the write that publishes a saved archive."""
    return Put(_get_record_key(record.sweep.id), _RECORD_CODEC.encode(record))


class HistoryRepository:
    """Reads raise `LookupError` for a sweep that is not archived."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def list_records(self) -> list[HistoryRecord]:
        """A sweep whose record is corrupt is left out."""
        return list((await load_readable(self._store, _RECORD_PREFIX, _RECORD_CODEC.decode)).values())

    async def load_record(self, sweep_id: int) -> tuple[HistoryRecord, int]:
        """Return the sweep's record, and the revision at which it finished."""
        entry = await self._store.get(_get_record_key(sweep_id))
        if entry is None:
            raise _build_missing_error(sweep_id)
        return _RECORD_CODEC.decode(entry.value), entry.revision

    async def load_shard(self, sweep_id: int, shard_index: int) -> ArchivedMap:
        entry = await load_chunked(self._store, _get_shard_key(sweep_id, shard_index))
        if entry is None:
            raise _build_missing_error(sweep_id)
        return ARCHIVE_CODEC.decode(entry.value)

    async def load_formerly_coupled_pairs(self) -> dict[tuple[str, str], int]:
        """Return, for each pair that may be coupled in a retained map, the last sweep in which it was."""
        pairs: dict[tuple[str, str], int] = {}
        records = await self.list_records()
        for record in reversed(records):
            own_ids, covers_earlier_maps = repeat(record.sweep.id), True
            for shard_index in range(record.shard_count):
                # The earlier maps stand in for a corrupt shard, and for one that an offline backup lacks.
                shard = ArchivedMap([], [])
                with suppress(LookupError), SkipCorruptRecord(_get_shard_key(record.sweep.id, shard_index)):
                    shard = await self.load_shard(record.sweep.id, shard_index)
                covers_earlier_maps &= shard.unmeasured_pairs is not None
                entries = [
                    (verdict.sender, verdict.receiver, sweep_id)
                    for verdict, sweep_id in (
                        *zip(shard.couplings, own_ids, strict=False),
                        *zip(shard.clearances or (), shard.coupled_sweep_ids or own_ids, strict=False),
                    )
                ]
                for sender, receiver, sweep_id in (*entries, *(shard.unmeasured_pairs or ())):
                    if sweep_id >= records[0].sweep.id:
                        pairs[sender, receiver] = max(sweep_id, pairs.get((sender, receiver), 0))
            if covers_earlier_maps:
                break
        return pairs

    async def save_archive(
        self, sweep_id: int, shards: Sequence[bytes], compares: Sequence[Compare]
    ) -> int | None:
        revision = None
        for index, shard in enumerate(shards):
            revision = await save_chunked(self._store, _get_shard_key(sweep_id, index), shard, compares)
            if revision is None:
                break
        return revision

    async def delete_expired_sweeps(self, fence: Compare) -> list[HistoryRecord]:
        """Apply retention, and return the remaining records."""
        entries = (await load_prefix(self._store, _RECORD_PREFIX)).entries
        records = list(decode_readable(entries, _RECORD_CODEC.decode).values())
        expired = select_expired_sweeps(records)
        # A corrupt record goes with the first later one, because another member's copy may be intact.
        stored_ids = {int(entry.key.removeprefix(_RECORD_PREFIX)) for entry in entries}
        last_expired_id = max(expired, default=0)
        expired += sorted(x for x in stored_ids - {r.sweep.id for r in records} if x < last_expired_id)
        control, *groups = list_stores(self._store)
        for sweep_id in expired:
            record_delete = Delete(_get_record_key(sweep_id))
            if groups:
                await control.commit([fence], [record_delete, Put(f"{_EXPIRED_PREFIX}{sweep_id}", b"")])
            else:
                await control.commit([fence], [record_delete, *_list_shard_deletes(sweep_id)])
        for marker in (await control.get_range(_EXPIRED_PREFIX)).entries if groups else ():
            for group in groups:
                await group.commit([], _list_shard_deletes(int(marker.key.removeprefix(_EXPIRED_PREFIX))))
            await control.commit([], [Delete(marker.key)])
        return [record for record in records if record.sweep.id not in expired]


def _list_shard_deletes(sweep_id: int) -> list[Delete]:
    """An interrupted save for a larger fleet may have left more shards than the record counts."""
    keys = (_get_shard_key(sweep_id, index) for index in range(MAX_SHARD_COUNT))
    return [delete for key in keys for delete in list_chunked_deletes(key)]


def _build_missing_error(sweep_id: int) -> LookupError:
    return LookupError(f"sweep {sweep_id} does not exist, or its map is no longer retained")


def _get_record_key(sweep_id: int) -> str:
    return f"{_RECORD_PREFIX}{sweep_id:010d}"


def _get_shard_key(sweep_id: int, shard_index: int) -> str:
    return f"history/map/{sweep_id:010d}" + (f"/{shard_index}" if shard_index else "")
