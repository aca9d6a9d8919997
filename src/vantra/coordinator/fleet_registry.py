"""The fleet in force, as every node sees it, and requests to change it."""

import asyncio
from contextlib import aclosing, suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.tasks import Observable, RunBlocking, run_inline
from vantra.fleet.difference import compute_difference
from vantra.fleet.model import Fleet
from vantra.fleet.sharing import share_equal_values
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleets import FLEET_HEAD_KEY, HEAD_CODEC, FleetHead, FleetRecord, FleetRepository
from vantra.store.interface import CompactedError, Compare, Store, StoreError
from vantra.store.mirror import CORRUPT_RETRY_SECONDS, RETRY_SECONDS, follow_prefix

ACTIVATION_TIMEOUT_SECONDS = 5.0


class FleetVersion:
    def __init__(self, version: int, record: FleetRecord) -> None:
        self.version = version
        self.record = replace(record, fleet=share_equal_values(record.fleet))
        self.topology = Topology(self.record.fleet, record.unit_changes, record.probe_changes)
        self.owners = frozenset(loop.owner for loop in self.record.fleet.loops)


class FleetRegistry(Observable[[]]):
    """Listeners are called when `topology` changes. Version 0 is the empty fleet of a new cluster."""

    def __init__(self, store: Store, audit: AuditLog, run_blocking: RunBlocking = run_inline) -> None:
        super().__init__()
        self.repository = FleetRepository(store)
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
                    record = await self.repository.load_version(version)
                    fleet = self._versions[version] = await self._run_blocking(FleetVersion, version, record)
        return fleet

    async def load_newest_fleet(self) -> Fleet:
        """Return the pending fleet, or else the one in force."""
        return (await self._load_newest())[2]

    async def _load_newest(self) -> tuple[FleetHead, Compare, Fleet]:
        while True:
            head, guard = await self.repository.load_head()
            current = await self.resolve_head(head, guard)
            if not head.pending_version:
                return head, guard, current.record.fleet
            try:
                fleet = await self.repository.load_pending()
            except CompactedError:
                if (await self.repository.load_head())[1] == guard:
                    raise
            else:
                if (await self.repository.load_head())[1] == guard:
                    return head, guard, fleet

    async def apply_fleet(
        self, fleet: Fleet, dry_run: bool = False, expected_version: int | None = None, actor: str = ""
    ) -> FleetUpdate:
        """Save the validated `fleet` as the next version, which replaces any pending one.

        The difference and `expected_version` refer to the newest saved version, pending or not.
        The first version takes effect at once. The leader activates a later one when the affected leases
        have closed; the result has `is_pending` if that takes more than `ACTIVATION_TIMEOUT_SECONDS`.
        """
        while True:
            head, guard, old_fleet = await self._load_newest()
            version = max(head.version, head.pending_version)
            if expected_version not in (None, version):
                state = ", which is pending" if head.pending_version else ""
                raise ConflictError(
                    f"expected_version is {expected_version}, but the fleet is at version {version}{state}"
                )
            difference = await self._run_blocking(compute_difference, old_fleet, fleet)
            if dry_run or difference.is_empty:
                return FleetUpdate(version, difference, bool(head.pending_version))
            version += 1
            detail = (
                f"{len(difference.added_loops)} loops added, {len(difference.removed_loops)} removed, "
                f"{len(difference.changes)} fields changed"
            )
            audit_puts = [self._audit.build_put(actor, "apply_fleet", f"version {version}", detail)]
            if head.version:
                revision = await self.repository.save_pending(head, version, fleet, guard, audit_puts)
            else:
                revision = await self.repository.activate_version(
                    head, version, FleetRecord(fleet), [guard], audit_puts
                )
            if revision is not None:
                await self._wait_for_activation(version)
                return FleetUpdate(version, difference, (await self.load_current()).version < version)

    async def _wait_for_activation(self, version: int) -> None:
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(ACTIVATION_TIMEOUT_SECONDS),
                aclosing(follow_prefix(self._store, FLEET_HEAD_KEY)) as updates,
            ):
                async for update in updates:
                    if any(c.value and HEAD_CODEC.decode(c.value).version >= version for c in update.changes):
                        return
