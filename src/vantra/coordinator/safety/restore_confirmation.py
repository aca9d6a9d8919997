"""The operator's step that ends a restore.

A loop or a process that the backup lacks may hold a lease, and may be paused. No node and no other agent can
know of it. So no lease is granted until an operator states that the fleet is complete, and that the processes
which have proven neutral are the only ones.
"""

import asyncio

from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.quarantines import (
    Quarantine,
    Quarantines,
    RestoreProof,
    classify_restore_proof,
    validate_reason,
)
from vantra.coordinator.safety.restore import build_restore_lease, quarantine_senders
from vantra.coordinator.tasks import retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.leasing import rules
from vantra.protocol.records import Lease, VoidReason
from vantra.protocol.sweeps import ConflictError
from vantra.store.interface import Delete, Put, Store, StoreFullError, StoreUnavailableError
from vantra.store.leases import (
    INCIDENT_VERSION_KEY,
    MAX_INCIDENT_BATCH_SIZE,
    UNCONFIRMED_RESTORE_KEY,
    LeaseRepository,
    is_restore_lease,
)

# Lets a confirmation be repeated after its last quarantine has ended, as when its answer was lost.
_CONFIRMED_KEY = "restore-confirmed"


class Restores:
    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        election: Election,
        presence: Presence,
        quarantines: Quarantines,
        audit: AuditLog,
        clock: ServiceClock,
        timing: CoordinatorTiming,
    ) -> None:
        self._store = store
        self._repository = LeaseRepository(store)
        self._fleets = fleets
        self._election = election
        self._presence = presence
        self._quarantines = quarantines
        self._audit = audit
        self._clock = clock
        self._timing = timing
        self._has_new_fleet = asyncio.Event()
        fleets.add_listener(self._has_new_fleet.set)

    async def follow_fleet(self) -> None:
        """Add the senders and the resources of each new fleet version to a restore's quarantines."""
        while True:
            self._has_new_fleet.clear()
            if self._is_restore_open():
                await retry_store_errors(self._extend_quarantines, self._timing.retry_seconds)
            await self._has_new_fleet.wait()

    async def confirm_restore(
        self, fleet_version: int, actor: str, reason: str, *, include_restarted: bool = False
    ) -> list[Quarantine]:
        """Return the quarantines that remain. A repetition releases the loops with a later proof."""
        validate_reason(reason)
        await self._quarantines.list_quarantines()
        if not (self._is_restore_open() or await self._store.get(_CONFIRMED_KEY)):
            raise LookupError("no restore awaits a confirmation")
        operations: list[Put | Delete] = [
            Delete(UNCONFIRMED_RESTORE_KEY),
            Put(_CONFIRMED_KEY, b""),
            Put(INCIDENT_VERSION_KEY, b""),
            self._audit.build_put(
                actor, "confirm_restore", f"fleet_version={fleet_version} {include_restarted=}", reason
            ),
        ]
        while True:
            queue = await self._fleets.queue.load_queue()
            is_pending = not queue.merge_patches().is_empty
            if queue.head.version != fleet_version or is_pending:
                raise ConflictError(
                    f"fleet_version is {fleet_version}, but version {queue.head.version} is in force"
                    + (
                        f", and version {queue.counter.version} waits for a lease to close"
                        if is_pending
                        else ""
                    )
                )
            await self._extend_quarantines()
            if await self._store.commit([queue.head_guard, queue.counter_guard], operations):
                break
        try:
            await self._release_proven_loops(include_restarted)
        except StoreFullError as error:
            raise StoreUnavailableError(f"only some loops were released: {error}") from error
        return await self._quarantines.list_quarantines()

    def _is_restore_open(self) -> bool:
        return self._quarantines.is_restore_unconfirmed or bool(self._list_leases())

    def _list_leases(self) -> list[Lease]:
        return list(filter(is_restore_lease, self._quarantines.list_leases()))

    async def _extend_quarantines(self) -> None:
        topology, epoch, template = (await self._fleets.load_current()).topology, self._election.epoch, None
        if epoch and await self._store.get(UNCONFIRMED_RESTORE_KEY):
            template = build_restore_lease(epoch.id, self._clock.get_time(), epoch.id)
        await quarantine_senders(self._store, topology, template, {})

    def _is_releasable(self, lease: Lease, include_restarted: bool) -> bool:
        proof = classify_restore_proof(lease)
        return (
            rules.is_open(lease)
            and (
                proof is RestoreProof.SAME_PROCESS
                or (include_restarted and proof is RestoreProof.OTHER_PROCESS)
            )
            and self._presence.list_process_ids(lease.sender) <= set(lease.proven_process_ids)
        )

    async def _release_proven_loops(self, include_restarted: bool) -> None:
        await self._quarantines.list_quarantines()
        names = [x.experiment_id for x in self._list_leases() if self._is_releasable(x, include_restarted)]
        for start in range(0, len(names), MAX_INCIDENT_BATCH_SIZE):
            is_saved = False
            while not is_saved:
                records = await self._repository.read_records(names[start : start + MAX_INCIDENT_BATCH_SIZE])
                closed_at = sum(self._clock.get_synchronized_time())
                is_saved = await self._repository.save_restore_records(
                    [
                        replace(record, lease=rules.void_lease(record.lease, VoidReason.RESTORED, closed_at))
                        for record in records
                        if self._is_releasable(record.lease, include_restarted)
                    ]
                )
