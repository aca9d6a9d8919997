"""The fleet in force, as every node sees it, and requests to change it."""

import asyncio
import functools
from contextlib import aclosing, suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.tasks import Observable, RunBlocking, run_inline
from vantra.fleet.difference import FleetDifference, build_patch, compute_difference
from vantra.fleet.model import Fleet
from vantra.fleet.patch import FleetPatch
from vantra.fleet.sharing import share_equal_values
from vantra.fleet.topology import Topology
from vantra.protocol.fleets import PendingChange, PendingChanges, PendingReason
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleet_queue import QUEUE_STATUS_KEY, FleetQueue, QueueRepository
from vantra.store.fleet_records import FleetDelta, FleetRecord, apply_deltas
from vantra.store.fleets import FLEET_HEAD_KEY, FleetHead, FleetRepository
from vantra.store.interface import Compare, Store, StoreError
from vantra.store.mirror import CORRUPT_RETRY_SECONDS, RETRY_SECONDS, follow_prefix

ACTIVATION_TIMEOUT_SECONDS = 5.0
# A change that waits for one of these may take effect within that timeout.
_BRIEF_REASONS = (PendingReason.LEASE, PendingReason.SETTINGS)


class FleetVersion:
    def __init__(self, version: int, record: FleetRecord, topology: Topology | None = None) -> None:
        """Without the `topology` of `record`, this is CPU-bound."""
        if topology is None:
            record = replace(record, fleet=share_equal_values(record.fleet))
            topology = Topology(record.fleet, record.unit_changes, record.probe_changes)
        self.version = version
        self.record = record
        self.topology = topology

    @functools.cached_property
    def owners(self) -> frozenset[str]:
        return frozenset(loop.owner for loop in self.record.fleet.loops)

    def has_same_receiver(self, earlier: "FleetVersion", loop_id: str) -> bool:
        """Return whether the loop's readings mean the same in this version and in `earlier`."""
        times, earlier_times = self.record.receiver_change_times, earlier.record.receiver_change_times
        return loop_id in self.topology.loops and times.get(loop_id) == earlier_times.get(loop_id)

    def has_same_sender(self, earlier: "FleetVersion", loop_id: str) -> bool:
        times, earlier_times = self.record.sender_change_times, earlier.record.sender_change_times
        return loop_id in self.topology.loops and times.get(loop_id) == earlier_times.get(loop_id)

    def apply_deltas(self, deltas: list[FleetDelta]) -> "FleetVersion":
        if not deltas:
            return self
        return FleetVersion(deltas[-1].version, *apply_deltas(self.record, self.topology, deltas))


class FleetRegistry(Observable[[]]):
    """Listeners are called when `topology` changes. Version 0 is the empty fleet of a new cluster."""

    def __init__(self, store: Store, audit: AuditLog, run_blocking: RunBlocking = run_inline) -> None:
        super().__init__()
        self.repository = FleetRepository(store)
        self.queue = QueueRepository(store)
        self.current = self._empty = FleetVersion(0, FleetRecord(Fleet(resources=(), loops=())))
        self.guard = Compare(FLEET_HEAD_KEY, 0)  # True until the fleet's head record changes.
        self._store = store
        self._audit = audit
        self._run_blocking = run_blocking
        self._versions = WeakValueDictionary({0: self._empty})
        self._load_lock = asyncio.Lock()
        self._is_loaded = asyncio.Event()

    @property
    def topology(self) -> Topology:
        return self.current.topology

    @property
    def version(self) -> int:
        return self.current.version

    async def run(self) -> None:
        while True:
            try:
                with SkipCorruptRecord(FLEET_HEAD_KEY):
                    async with aclosing(follow_prefix(self._store, FLEET_HEAD_KEY)) as updates:
                        async for _ in updates:
                            await self.load_current()
                            self._is_loaded.set()
                await asyncio.sleep(CORRUPT_RETRY_SECONDS)
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def wait_until_loaded(self) -> None:
        await self._is_loaded.wait()

    async def load_current(self) -> FleetVersion:
        """Return the version in force; unlike `current`, this is linearizable."""
        return await self.resolve_head(*await self.repository.load_head())

    async def resolve_head(self, head: FleetHead, guard: Compare) -> FleetVersion:
        """Return the version that `head` names, and make it `current` unless that is newer."""
        fleet = await self.load_version(head.version)
        if guard.revision > self.guard.revision:
            previous, self.current, self.guard = self.current, fleet, guard
            if previous is not fleet:
                self._notify_listeners()
        return fleet

    async def load_version(self, version: int) -> FleetVersion:
        if (fleet := self._versions.get(version)) is None:
            async with self._load_lock:
                if (fleet := self._versions.get(version)) is None:
                    fleet = self._versions[version] = await self._build_version(version)
        return fleet

    async def _build_version(self, version: int) -> FleetVersion:
        """Start from the last earlier version in memory, if its deltas are still stored."""
        base = max((x for x in self._versions.values() if x.version < version), key=lambda x: x.version)
        deltas = await self.repository.load_deltas(base.version, version) if base.version else None
        if deltas is None:
            record, deltas = await self.repository.load_snapshot(version)
            base_version = deltas[0].previous_version if deltas else version
            base = await self._run_blocking(FleetVersion, base_version, record)
        return await self._run_blocking(base.apply_deltas, deltas)

    async def load_newest_fleet(self) -> Fleet:
        """Return the fleet in force with all pending changes."""
        return (await self._load_newest())[1].fleet

    async def _load_newest(self) -> tuple[FleetQueue, Topology]:
        queue = await self.queue.load_queue()
        topology = (await self.resolve_head(queue.head, queue.head_guard)).topology
        if not (patch := queue.merge_patches()).is_empty:
            topology = await self._run_blocking(topology.apply_patch, patch)
        return queue, topology

    async def load_pending_changes(self) -> PendingChanges:
        status, counter = await self.queue.load_status()
        if not counter or counter.requested_version <= status.examined_version:
            return status.changes
        detail = f"no leader has examined version {counter.requested_version} yet"
        change = PendingChange(None, PendingReason.LEADER, detail)
        return PendingChanges(status.changes.count + 1, (*status.changes.items, change))

    async def apply_fleet(
        self, fleet: Fleet, dry_run: bool = False, expected_version: int | None = None, actor: str = ""
    ) -> FleetUpdate:
        """Save the validated `fleet` as the next version.

        The difference and `expected_version` refer to the newest saved version, pending or not. The first
        version takes effect at once. The leader activates a later one loop by loop; the result has
        `is_pending` if a part of it must wait, or is not in force within `ACTIVATION_TIMEOUT_SECONDS`.
        """
        while True:
            queue, newest = await self._load_newest()
            version, is_pending = queue.counter.version, not queue.merge_patches().is_empty
            if expected_version is not None and not (
                queue.counter.requested_version <= expected_version <= version
            ):
                state = ", which is pending" if is_pending else ""
                raise ConflictError(
                    f"expected_version is {expected_version}, but the fleet is at version {version}{state}"
                )
            difference = await self._run_blocking(compute_difference, newest.fleet, fleet)
            if dry_run or difference.is_empty:
                return FleetUpdate(version, difference, is_pending)
            if not queue.head.version:
                operations = [
                    self._audit.build_put(
                        actor, "apply_fleet", "version 1", _summarize_difference(difference)
                    )
                ]
                if await self.repository.activate_version(
                    queue.head, 1, FleetRecord(fleet), [queue.head_guard], operations
                ):
                    await self.load_current()
                    return FleetUpdate(1, difference)
            elif update := await self._request_patch(
                queue, build_patch(difference, fleet), difference, actor
            ):
                return update

    async def _request_patch(
        self, queue: FleetQueue, patch: FleetPatch, difference: FleetDifference, actor: str
    ) -> FleetUpdate | None:
        """Return None if another request has been saved since `queue` was read."""
        version = queue.counter.version + 1
        put = self._audit.build_put(
            actor, "apply_fleet", f"version {version}", _summarize_difference(difference)
        )
        if not await self.queue.save_request(version, patch, [queue.counter_guard], [put]):
            return None
        changes: tuple[PendingChange, ...] = ()
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(ACTIVATION_TIMEOUT_SECONDS),
                aclosing(follow_prefix(self._store, QUEUE_STATUS_KEY)) as updates,
            ):
                async for _ in updates:
                    queue = await self.queue.load_queue()
                    if version in queue.requests:
                        continue
                    if not queue.pending.overlaps_patch(patch):
                        await self.resolve_head(queue.head, queue.head_guard)
                        return FleetUpdate(version, difference)
                    changes = tuple(
                        x for x in queue.status.changes.items if not x.loop or x.loop in patch.loops
                    )
                    if not any(change.reason in _BRIEF_REASONS for change in changes):
                        break
        return FleetUpdate(version, difference, True, changes)


def _summarize_difference(difference: FleetDifference) -> str:
    return (
        f"{len(difference.added_loops)} loops added, {len(difference.removed_loops)} removed, "
        f"{len(difference.changes)} fields changed"
    )
