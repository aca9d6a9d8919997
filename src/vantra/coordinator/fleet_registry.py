"""The fleet in force, as every node sees it."""

import asyncio
from collections import deque
from contextlib import aclosing
from weakref import WeakValueDictionary

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_requests import FleetRequests
from vantra.coordinator.fleet_version import FleetVersion
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.tasks import Observable, RunBlocking, run_inline
from vantra.fleet.layered_dict import MIN_LAYERED_SIZE
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.fleets import PendingChanges
from vantra.protocol.views import FleetUpdate
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleet_queue import QueueRepository
from vantra.store.fleet_records import FleetRecord
from vantra.store.fleets import FLEET_HEAD_KEY, FleetHead, FleetRepository, decode_fleet_head
from vantra.store.interface import Change, Compare, Entry, Store, StoreError
from vantra.store.mirror import CORRUPT_RETRY_SECONDS, RETRY_SECONDS, follow_prefix

__all__ = ["FleetRegistry", "FleetVersion"]

CHECKPOINT_INTERVAL = 256  # Versions.
CHECKPOINT_COUNT = 8
# Applying this many changed loops takes about a millisecond, which is less than the handover to a thread.
MAX_INLINE_LOOP_COUNT = 16


class FleetRegistry(Observable[[]]):
    """Listeners are called when `topology` changes. Version 0 is the empty fleet of a new cluster."""

    def __init__(self, store: Store, audit: AuditLog, run_blocking: RunBlocking = run_inline) -> None:
        super().__init__()
        self.repository = FleetRepository(store)
        self.queue = QueueRepository(store)
        self.requests = FleetRequests(store, self.resolve_head, audit, run_blocking)
        self.current = self._older = self._empty = FleetVersion(0, FleetRecord(Fleet(resources=(), loops=())))
        self.guard = Compare(FLEET_HEAD_KEY, 0)  # True until the fleet's head record changes.
        self._store = store
        self._run_blocking = run_blocking
        self._versions = WeakValueDictionary({0: self._empty})
        self._checkpoints = deque[FleetVersion](maxlen=CHECKPOINT_COUNT)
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
                        async for update in updates:
                            await self._apply_head(update.changes)
                            self._is_loaded.set()
                await asyncio.sleep(CORRUPT_RETRY_SECONDS)
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def _apply_head(self, changes: list[Change]) -> None:
        """Two of a change's three writes only record its reconciliation. A large fleet skips their reads."""
        if len(self.topology.loops) >= LARGE_LOOP_COUNT and changes and (last := changes[-1]).value:
            head, guard = decode_fleet_head(Entry(last.key, last.value, last.revision))
            if head.version == self.version:
                await self.resolve_head(head, guard)
                return
        await self.load_current()

    async def prepare_requests(self) -> None:
        """Return once the first change of a large fleet on this worker is as fast as the later ones."""
        has_changed = asyncio.Event()
        self.add_listener(has_changed.set)
        try:
            while len(self.topology.loops) < MIN_LAYERED_SIZE:
                await has_changed.wait()
                has_changed.clear()
        finally:
            self.remove_listener(has_changed.set)
        await self.requests.prepare_validation(self.topology)

    async def wait_until_loaded(self) -> None:
        await self._is_loaded.wait()

    async def load_current(self) -> FleetVersion:
        """Return the version in force; unlike `current`, this is linearizable."""
        return await self.resolve_head(*await self.repository.load_head())

    async def resolve_head(self, head: FleetHead, guard: Compare) -> FleetVersion:
        """Return the version that `head` names, and make it `current` unless that is newer."""
        fleet = await self._load_version(head.version)
        if guard.revision > self.guard.revision:
            previous, self.current, self.guard = self.current, fleet, guard
            if previous is not fleet:
                self._retain_checkpoint(fleet)
                self._notify_listeners()
        return fleet

    async def load_version(self, version: int) -> FleetVersion:
        # It stays in memory, because the next round is often planned for a version between it and `current`.
        self._older = await self._load_version(version)
        return self._older

    def _retain_checkpoint(self, fleet: FleetVersion) -> None:
        """Rounds arrive with older versions. Without an earlier one, each would load a whole snapshot."""
        is_due = not self._checkpoints or fleet.version >= self._checkpoints[-1].version + CHECKPOINT_INTERVAL
        if is_due and len(fleet.topology.loops) >= MIN_LAYERED_SIZE:
            self._checkpoints.append(fleet)

    async def _load_version(self, version: int) -> FleetVersion:
        if (fleet := self._versions.get(version)) is None:
            async with self._load_lock:
                if (fleet := self._versions.get(version)) is None:
                    fleet = self._versions[version] = await self._build_version(version)
        return fleet

    async def _build_version(self, version: int) -> FleetVersion:
        """Start from the last earlier version in memory, if its deltas are still stored."""
        base = self.current
        if base.version > version:
            earlier_versions = (x for x in self._versions.values() if x.version < version)
            base = max(earlier_versions, key=lambda x: x.version, default=self._empty)
        deltas = await self.repository.load_deltas(base.version, version) if base.version else None
        if deltas is None:
            record, deltas = await self.repository.load_snapshot(version)
            base_version = deltas[0].previous_version if deltas else version
            base = await self._run_blocking(FleetVersion, base_version, record)
        if sum(len(x.patch.loops) for x in deltas) > MAX_INLINE_LOOP_COUNT or any(
            x.patch.settings for x in deltas
        ):
            return await self._run_blocking(base.apply_deltas, deltas)
        return base.apply_deltas(deltas)

    async def load_pending_changes(self) -> PendingChanges:
        return await self.requests.load_pending_changes()

    async def apply_fleet(
        self, fleet: Fleet, dry_run: bool = False, expected_version: int | None = None, actor: str = ""
    ) -> FleetUpdate:
        return await self.requests.apply_fleet(fleet, dry_run, expected_version, actor)
