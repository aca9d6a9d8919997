"""The fleet in force, as every node sees it."""

import asyncio
from contextlib import aclosing
from weakref import WeakValueDictionary

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_requests import FleetRequests
from vantra.coordinator.fleet_version import FleetVersion
from vantra.coordinator.tasks import Observable, RunBlocking, run_inline
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.fleets import PendingChanges
from vantra.protocol.views import FleetUpdate
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleet_queue import QueueRepository
from vantra.store.fleet_records import FleetRecord
from vantra.store.fleets import FLEET_HEAD_KEY, FleetHead, FleetRepository
from vantra.store.interface import Compare, Store, StoreError
from vantra.store.mirror import CORRUPT_RETRY_SECONDS, RETRY_SECONDS, follow_prefix

__all__ = ["FleetRegistry", "FleetVersion"]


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
        fleet = await self._load_version(head.version)
        if guard.revision > self.guard.revision:
            previous, self.current, self.guard = self.current, fleet, guard
            if previous is not fleet:
                self._notify_listeners()
        return fleet

    async def load_version(self, version: int) -> FleetVersion:
        # It stays in memory, because the next round is often planned for a version between it and `current`.
        self._older = await self._load_version(version)
        return self._older

    async def _load_version(self, version: int) -> FleetVersion:
        if (fleet := self._versions.get(version)) is None:
            async with self._load_lock:
                if (fleet := self._versions.get(version)) is None:
                    fleet = self._versions[version] = await self._build_version(version)
        return fleet

    async def _build_version(self, version: int) -> FleetVersion:
        """Start from an earlier version in memory, if its deltas are still stored."""
        base = self.current if self.current.version < version else self._older
        deltas = (
            await self.repository.load_deltas(base.version, version) if 0 < base.version < version else None
        )
        if deltas is None:
            record, deltas = await self.repository.load_snapshot(version)
            base_version = deltas[0].previous_version if deltas else version
            base = await self._run_blocking(FleetVersion, base_version, record)
        return await self._run_blocking(base.apply_deltas, deltas)

    async def load_pending_changes(self) -> PendingChanges:
        return await self.requests.load_pending_changes()

    async def apply_fleet(
        self, fleet: Fleet, dry_run: bool = False, expected_version: int | None = None, actor: str = ""
    ) -> FleetUpdate:
        return await self.requests.apply_fleet(fleet, dry_run, expected_version, actor)
