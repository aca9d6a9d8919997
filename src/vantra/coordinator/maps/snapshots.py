"""The live map at one revision, or an archived map, behind one interface."""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncIterator, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial

from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.maps.heads import HeadReader
from vantra.coordinator.maps.index import CouplingIndex, CouplingView
from vantra.coordinator.membership.epochs import EpochCache
from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import Verdict
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleets import FLEET_HEAD_KEY, decode_fleet_head
from vantra.store.history import (
    ARCHIVE_CODEC,
    ArchivedMap,
    HistoryRecord,
    HistoryRepository,
    compute_shard_count,
    find_shard_index,
    list_shard_receivers,
)
from vantra.store.interface import Entry, Store, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS, iterate_pages
from vantra.store.pair_codes import NOT_MEASURED_CODE
from vantra.store.receivers import (
    COUPLING_HEAD_KEY,
    COUPLING_PREFIX,
    ReceiverRepository,
)
from vantra.store.sweeps import SweepRepository
from vantra.store.undo_log import SnapshotReader, UndoLog

MAX_CACHED_ARCHIVES = 2
RECEIVERS_PER_READ = 128
SYNCHRONIZATION_TIMEOUT_SECONDS = 3.0
STATES_PER_READ = 32

Pair = tuple[str, str]  # The sender and the receiver.


@dataclass(frozen=True)
class MapSnapshot:
    revision: int
    fleet: FleetVersion
    index: CouplingIndex
    receivers: ReceiverRepository
    archived_codes: dict[str, bytes] | None = None  # None for the live map.
    archived_clearances: dict[Pair, Verdict] = field(default_factory=dict)
    has_bounds: bool = True  # False for an archive of format 1.
    archive_id: int | None = None

    @property
    def cache_key(self) -> tuple[int | None, int]:
        """A restore gives all archives one revision, so the revision alone does not identify a map."""
        return self.archive_id, self.revision

    @property
    def is_live(self) -> bool:
        return self.archived_codes is None

    def view_couplings(self) -> CouplingView:
        return CouplingView(self.index, self.revision)

    async def iterate_pair_codes(
        self, receiver_ids: Sequence[str]
    ) -> AsyncIterator[tuple[str, dict[str, int]]]:
        """Yield each receiver with its codes by sender. A pair without a code is not measured."""
        for start in range(0, len(receiver_ids), RECEIVERS_PER_READ):
            batch = receiver_ids[start : start + RECEIVERS_PER_READ]
            if self.archived_codes is None:
                rows = await self.receivers.load_pair_codes(batch, revision=self.revision)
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
            for state in await self.receivers.load_map_states(batch, revision=self.revision):
                for verdict in state.verdicts:
                    if not verdict.coupled and (verdict.sender, verdict.receiver) in selected_pairs:
                        clearances[verdict.sender, verdict.receiver] = verdict
        return clearances


class MapSnapshots:
    """Mirrors the live couplings. A read asks the store for their last revision, and waits for the mirror."""

    def __init__(
        self, store: Store, fleets: FleetRegistry, run_blocking: RunBlocking, undo_log: UndoLog | None = None
    ) -> None:
        self.heads = HeadReader(store)
        self._store = store
        self._fleets = fleets
        self._run_blocking = run_blocking
        self.epochs = EpochCache(store)
        self._reader = SnapshotReader(store, partial(self._read_versions, undo_log) if undo_log else None)
        self._receivers = ReceiverRepository(store, reader=self._reader)
        self._history = HistoryRepository(store)
        self._index = CouplingIndex([], 0)
        self._next_update = asyncio.Event()
        self._archives: OrderedDict[int, MapSnapshot] = OrderedDict()
        self._archive_lock = asyncio.Lock()
        # Keeps the version in the registry's weak cache, because consecutive maps often share it.
        self._archived_fleet: FleetVersion | None = None

    async def run(self) -> None:
        while True:
            try:
                async for changes in self._store.watch(COUPLING_PREFIX, await self._load_index()):
                    for change in changes:
                        if change.key != COUPLING_HEAD_KEY:
                            receiver = change.key.removeprefix(COUPLING_PREFIX)
                            couplings = (
                                await self._receivers.resolve_couplings(receiver, change.value)
                                if change.value
                                else []
                            )
                            self._index.replace_row(receiver, couplings, change.revision)
                    # The head also changes if a repair deletes a row that does not exist.
                    self._index.revision = max([self._index.revision, *(x.revision for x in changes)])
                    self._notify_readers()
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def open_couplings(self, sweep_id: int | None, revision: int = 0) -> MapSnapshot:
        """Return a snapshot for reading couplings only, which takes one request to the store.

        Its revision is that of the last change to the couplings or the fleet, which may be compacted.
        """
        if sweep_id is not None and (archive := await self._open_archive(sweep_id, revision)):
            return archive
        fleet_entry, coupling_entry = await self.heads.read_heads()
        if revision and fleet_entry and fleet_entry.revision > revision:
            fleet_entry = (await self._reader.read_groups([[FLEET_HEAD_KEY]], revision)).get(FLEET_HEAD_KEY)
        head, guard = decode_fleet_head(fleet_entry)
        fleet = await self._fleets.resolve_head(head, guard)
        coupling_revision = coupling_entry.revision if coupling_entry else 0
        if self._index.revision < coupling_revision:
            await self._wait_for_index(coupling_revision)
        return MapSnapshot(
            revision or max(guard.revision, coupling_revision), fleet, self._index, self._receivers
        )

    async def open_map(
        self, sweep_id: int | None, revision: int = 0, *, receiver: str | None = None
    ) -> MapSnapshot:
        """Return the map of a finished sweep, or else the live map at `revision` (default: now).

        With `receiver`, the snapshot may lack the pairs of other receivers.
        """
        if sweep_id is not None and (archive := await self._open_archive(sweep_id, revision, receiver)):
            return archive
        return await self.open_couplings(
            None, revision or (await self._store.get_range(COUPLING_HEAD_KEY)).revision
        )

    async def load_last_sweep(self) -> Sweep | None:
        """Return the active sweep, or else the last."""
        return (await SweepRepository(self._store).load_control())[0].sweep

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
                await self._open_archive(sweep.id, 0)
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
        current = MapSnapshot(0, fleet, snapshot.index, self._receivers)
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

    async def _load_index(self) -> int:
        """Return the revision after which to watch."""
        couplings: list[Verdict] = []
        revision = head_revision = 0
        async for page in iterate_pages(self._store, COUPLING_PREFIX):
            revision = page.revision
            for entry in page.entries:
                if entry.key == COUPLING_HEAD_KEY:
                    head_revision = entry.revision
                else:
                    receiver = entry.key.removeprefix(COUPLING_PREFIX)
                    couplings += await self._receivers.resolve_couplings(receiver, entry.value)
        self._index = await self._run_blocking(CouplingIndex, couplings, head_revision)
        self._notify_readers()
        return revision

    def _notify_readers(self) -> None:
        self._next_update.set()
        self._next_update = asyncio.Event()

    async def _wait_for_index(self, revision: int) -> None:
        try:
            async with asyncio.timeout(SYNCHRONIZATION_TIMEOUT_SECONDS):
                while self._index.revision < revision:
                    await self._next_update.wait()
        except TimeoutError:
            raise StoreUnavailableError(
                f"this node's map is at revision {self._index.revision}, behind revision {revision}"
            ) from None

    async def _open_archive(
        self, sweep_id: int, cursor_revision: int, receiver: str | None = None
    ) -> MapSnapshot | None:
        """Return None for the active sweep, and for a cursor from the time when it was active."""
        control, _ = await SweepRepository(self._store).load_control()
        if control.active_sweep and control.active_sweep.id == sweep_id:
            return None
        record, revision = await self._history.load_record(sweep_id)
        if cursor_revision not in (0, revision):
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
            revision, fleet, coupling_index, self._receivers, codes, clearances, has_bounds, record.sweep.id
        )
