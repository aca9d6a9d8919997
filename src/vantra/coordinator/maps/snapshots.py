"""The live map at one revision, or an archived map, behind one interface."""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial

from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.maps.grouped_index import GroupedCouplingView
from vantra.coordinator.maps.head_relay import HeadRelay
from vantra.coordinator.maps.heads import HeadReader
from vantra.coordinator.maps.index import CouplingIndex
from vantra.coordinator.maps.live_couplings import LiveCouplings
from vantra.coordinator.membership.epochs import EpochCache
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import Verdict
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleets import FLEET_HEAD_KEY, decode_fleet_head
from vantra.store.groups import Revisions, find_data_index, gather_results, list_data_stores, list_stores
from vantra.store.history import (
    ARCHIVE_CODEC,
    ArchivedMap,
    HistoryRecord,
    HistoryRepository,
    compute_shard_count,
    find_shard_index,
    list_shard_receivers,
)
from vantra.store.interface import CompactedError, Entry, Store
from vantra.store.pair_codes import NOT_MEASURED_CODE
from vantra.store.receivers import (
    COUPLING_HEAD_KEY,
    ReceiverRepository,
)
from vantra.store.screening import load_withdrawal_revision
from vantra.store.sweeps import SweepRepository
from vantra.store.undo_log import SnapshotReader, UndoLog

MAX_CACHED_ARCHIVES = 2
RECEIVERS_PER_READ = 128
STATES_PER_READ = 32

Pair = tuple[str, str]  # The sender and the receiver.


@dataclass(frozen=True)
class MapSnapshot:
    revisions: Revisions  # Of `list_stores`. An archive has only that of the control store.
    fleet: FleetVersion
    indexes: Sequence[CouplingIndex]  # By data group. An archive has one.
    receivers: ReceiverRepository
    archived_codes: dict[str, bytes] | None = None  # None for the live map.
    archived_clearances: dict[Pair, Verdict] = field(default_factory=dict)
    has_bounds: bool = True  # False for an archive of format 1.
    archive_id: int | None = None
    has_all_groups: bool = True

    @property
    def revision(self) -> int:
        """The number that responses show. Sums of different groups would decrease between two reads."""
        return sum(self.revisions) if self.has_all_groups else self.revisions[0]

    @property
    def data_revisions(self) -> Revisions:
        return self.revisions[-len(self.indexes) :]

    @property
    def cache_key(self) -> tuple[int | None, Revisions]:
        """A restore gives all archives one revision, so the revision alone does not identify a map."""
        return self.archive_id, self.revisions

    @property
    def is_live(self) -> bool:
        return self.archived_codes is None

    def view_couplings(self) -> GroupedCouplingView:
        return GroupedCouplingView(self.indexes, self.data_revisions)

    async def iterate_pair_codes(
        self, receiver_ids: Sequence[str]
    ) -> AsyncIterator[tuple[str, dict[str, int]]]:
        """Yield each receiver with its codes by sender. A pair without a code is not measured."""
        for start in range(0, len(receiver_ids), RECEIVERS_PER_READ):
            batch = receiver_ids[start : start + RECEIVERS_PER_READ]
            if self.archived_codes is None:
                rows = await self.receivers.load_pair_codes(batch, revision=self.data_revisions)
            else:
                await asyncio.sleep(0)
                list_senders = self.fleet.topology.list_senders
                rows = [dict(zip(list_senders(x), self.archived_codes[x], strict=True)) for x in batch]
            for item in zip(batch, rows, strict=True):
                yield item

    async def load_clearances(self, pairs: Collection[Pair]) -> dict[Pair, Verdict]:
        """Return the uncoupled verdicts of `pairs`. An archive has those of formerly coupled pairs only."""
        if not self.is_live:
            return {
                pair: self.archived_clearances[pair] for pair in pairs if pair in self.archived_clearances
            }
        selected_pairs, receivers, clearances = set(pairs), sorted({receiver for _, receiver in pairs}), {}
        for start in range(0, len(receivers), STATES_PER_READ):
            batch = receivers[start : start + STATES_PER_READ]
            for state in await self.receivers.load_map_states(batch, revision=self.data_revisions):
                for verdict in state.verdicts:
                    if not verdict.coupled and (verdict.sender, verdict.receiver) in selected_pairs:
                        clearances[verdict.sender, verdict.receiver] = verdict
        return clearances


class MapSnapshots:
    """Mirrors the live couplings. A read asks the store for their last revision, and waits for the mirror."""

    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        run_blocking: RunBlocking,
        undo_log: UndoLog | None = None,
        peers: Peers | None = None,
        statistics: Statistics | None = None,
    ) -> None:
        control, *groups = list_stores(store)
        self.heads = HeadReader(control)
        self._group_heads = list(map(HeadReader, groups))
        readers = [self.heads, *self._group_heads]
        self._relay = HeadRelay(peers, readers, statistics) if peers and statistics and groups else None
        self._store = store
        self._fleets = fleets
        self._run_blocking = run_blocking
        self.epochs = EpochCache(store)
        self._reader = SnapshotReader(store, partial(self._read_versions, undo_log) if undo_log else None)
        self._receivers = ReceiverRepository(store, reader=self._reader)
        self._history = HistoryRepository(store)
        self._couplings = [LiveCouplings(x, self._receivers, run_blocking) for x in list_data_stores(store)]
        self._archives: OrderedDict[int, MapSnapshot] = OrderedDict()
        self._archive_lock = asyncio.Lock()
        # Keeps the version in the registry's weak cache, because consecutive maps often share it.
        self._archived_fleet: FleetVersion | None = None

    async def run(self) -> None:
        await gather_results(mirror.run() for mirror in self._couplings)

    async def serve_heads(self, has_backlog: Callable[[], bool]) -> None:
        jobs = [reader.run(has_backlog) for reader in (self.heads, *self._group_heads)]
        await gather_results([*jobs, self._relay.run()] if self._relay else jobs)

    async def open_couplings(self, sweep_id: int | None, revisions: Revisions = ()) -> MapSnapshot:
        """Return a snapshot for reading couplings only, which takes one request to each store.

        Its revisions are those of the last changes to the couplings or the fleet, which may be compacted.
        """
        if sweep_id is not None and (archive := await self._open_archive(sweep_id, revisions)):
            return archive
        return await self._open_live_map(revisions, range(len(self._couplings)))

    async def open_fleet(self, revisions: Revisions = ()) -> MapSnapshot:
        """Return a snapshot for reading the fleet only, which needs no data group."""
        return await self._open_live_map(revisions, () if self._group_heads else [0])

    async def open_map(
        self, sweep_id: int | None, revisions: Revisions = (), *, receiver: str | None = None
    ) -> MapSnapshot:
        """Return the map of a finished sweep, or else the live map at `revisions` (default: now).

        With `receiver`, the snapshot may lack the pairs of other receivers.
        """
        if sweep_id is not None and (archive := await self._open_archive(sweep_id, revisions, receiver)):
            return archive
        stores = list_data_stores(self._store)
        indexes = range(len(stores)) if receiver is None else [find_data_index(self._store, receiver)]
        if not revisions:
            pages = await gather_results(stores[index].get_range(COUPLING_HEAD_KEY) for index in indexes)
            current = {index: page.revision for index, page in zip(indexes, pages, strict=True)}
            revisions = tuple(current.get(index, 0) for index in range(len(stores)))
            if self._group_heads:  # The fleet is read next, so it is not older than any state.
                is_complete = len(indexes) == len(stores)
                revisions = (
                    0 if is_complete else (await self._store.get_range(FLEET_HEAD_KEY)).revision,
                    *revisions,
                )
        return await self._open_live_map(revisions, indexes)

    async def _open_live_map(self, revisions: Revisions, indexes: Sequence[int]) -> MapSnapshot:
        """Ask the control store and the data groups with `indexes`. A revision of 0 is the last change."""
        store_count = 1 + len(self._group_heads)
        if len(revisions := revisions or (0,) * store_count) != store_count:
            raise CompactedError(f"the cursor has {len(revisions)} revisions, for {store_count} stores")
        if self._relay and self._relay.is_needed and len(indexes) == len(self._group_heads):
            heads = await self._relay.read_heads()
        else:
            readers = [self.heads, *(self._group_heads[index] for index in indexes if self._group_heads)]
            heads = await gather_results(reader.read_heads() for reader in readers)
        fleet_entry, revision = heads[0][0], revisions[0]
        if revision and fleet_entry and fleet_entry.revision > revision:
            fleet_entry = (await self._reader.read_groups([[FLEET_HEAD_KEY]], revision)).get(FLEET_HEAD_KEY)
        head, guard = decode_fleet_head(fleet_entry)
        fleet = await self._fleets.resolve_head(head, guard)
        last_changes = [guard.revision] + [1] * len(self._group_heads)  # An empty store has revision 1.
        for index, (_, entry) in zip(indexes, heads[bool(self._group_heads) :], strict=True):
            if entry:
                if self._couplings[index].index.revision < entry.revision:
                    await self._couplings[index].wait_for_revision(entry.revision)
                store_index = index + bool(self._group_heads)
                last_changes[store_index] = max(last_changes[store_index], entry.revision)
        revisions = tuple(x or y for x, y in zip(revisions, last_changes, strict=True))
        couplings = [x.index for x in self._couplings]
        return MapSnapshot(
            revisions, fleet, couplings, self._receivers, has_all_groups=len(indexes) == len(couplings)
        )

    async def load_last_sweep(self) -> Sweep | None:
        """Return the active sweep, or else the last."""
        return (await SweepRepository(self._store).load_control())[0].sweep

    async def load_withdrawal_revision(self) -> int:
        return await load_withdrawal_revision(self._store)

    async def list_sweeps(self) -> list[Sweep]:
        last_sweep = await self.load_last_sweep()
        sweeps = [record.sweep for record in await self._history.list_records()]
        return [*sweeps, last_sweep] if last_sweep and not last_sweep.state.is_finished else sweeps

    async def find_current_archive(self) -> int | None:
        """Return the id of the finished sweep whose archive equals the live map, if it is readable."""
        fleet = await self._fleets.load_current()
        sweep = await self.load_last_sweep()
        if sweep and sweep.state.is_finished and sweep.fleet_version == fleet.version:
            with SkipCorruptRecord(f"the map of sweep {sweep.id}"):
                archive = await self._open_archive(sweep.id, ())
                if archive and archive.revision > await self.load_withdrawal_revision():
                    return sweep.id
        return None

    async def encode_archive(self, fleet: FleetVersion | None = None) -> list[bytes]:
        """Return the live map as encoded `ArchivedMap` shards. No receiver may change meanwhile.

        `fleet` is the version whose pairs the receivers' states hold, by default the one in force.
        """
        snapshot = await self.open_couplings(None)
        fleet = fleet or snapshot.fleet
        topology, rows = fleet.topology, snapshot.view_couplings().copy_rows()
        # Revision 0 reads the current values, which a compaction cannot interrupt.
        current = MapSnapshot((0,) * len(snapshot.revisions), fleet, snapshot.indexes, self._receivers)
        pairs = await self._history.load_formerly_coupled_pairs()
        missing_pairs = [x for x in pairs if x[0] not in rows.get(x[1], ())]
        clearances = await current.load_clearances(missing_pairs)
        unmeasured_pairs = [(*x, pairs[x]) for x in missing_pairs if x not in clearances]
        shards, shard_count = list[bytes](), compute_shard_count(topology)
        for shard_index in range(shard_count):
            receivers = list_shard_receivers(topology, shard_index, shard_count)
            pair_codes = [
                bytes([codes.get(sender, NOT_MEASURED_CODE) for sender in topology.list_senders(receiver)])
                async for receiver, codes in current.iterate_pair_codes(receivers)
            ]
            couplings = [verdict for receiver in receivers for verdict in rows.get(receiver, {}).values()]
            receiver_set = set(receivers)
            shard_clearances = [
                verdict for verdict in clearances.values() if verdict.receiver in receiver_set
            ]
            sweep_ids = tuple(pairs[x.sender, x.receiver] for x in shard_clearances)
            shard = ArchivedMap(
                pair_codes, couplings, shard_clearances, sweep_ids, [] if shards else unmeasured_pairs
            )
            shards.append(ARCHIVE_CODEC.encode(shard))
        return shards

    async def _read_versions(self, log: UndoLog, keys: list[str], revision: int) -> dict[str, list[Entry]]:
        return await self._run_blocking(log.read_versions, keys, revision, await self.epochs.load_id())

    async def _open_archive(
        self, sweep_id: int, cursor_revisions: Revisions, receiver: str | None = None
    ) -> MapSnapshot | None:
        """Return None for the active sweep, and for a cursor from the time when it was active."""
        control, _ = await SweepRepository(self._store).load_control()
        if control.active_sweep and control.active_sweep.id == sweep_id:
            return None
        record, revision = await self._history.load_record(sweep_id)
        if cursor_revisions not in ((), (revision,)):
            return None
        if sweep_id not in self._archives:
            if receiver is not None:
                return await self._load_archive(record, revision, receiver)
            async with self._archive_lock:
                if sweep_id not in self._archives:
                    self._archives[sweep_id] = await self._load_archive(record, revision)
                    if len(self._archives) > MAX_CACHED_ARCHIVES:
                        self._archives.popitem(last=False)
        self._archives.move_to_end(sweep_id)
        return self._archives[sweep_id]

    async def _load_archive(
        self, record: HistoryRecord, revision: int, receiver: str | None = None
    ) -> MapSnapshot:
        """Load the shard of `receiver`, or with None all shards."""
        fleet = self._archived_fleet = await self._fleets.load_version(record.sweep.fleet_version)
        topology, count = fleet.topology, record.shard_count
        codes: dict[str, bytes] = {}
        couplings: list[Verdict] = []
        clearances: dict[Pair, Verdict] = {}
        for index in range(count) if receiver is None else [find_shard_index(topology, receiver, count)]:
            shard = await self._history.load_shard(record.sweep.id, index)
            codes.update(zip(list_shard_receivers(topology, index, count), shard.pair_codes, strict=True))
            couplings += shard.couplings
            clearances |= {(x.sender, x.receiver): x for x in shard.clearances or ()}
        coupling_index = await self._run_blocking(CouplingIndex, couplings, revision)
        has_bounds = shard.clearances is not None
        return MapSnapshot(
            (revision,),
            fleet,
            [coupling_index],
            self._receivers,
            codes,
            clearances,
            has_bounds,
            record.sweep.id,
        )
