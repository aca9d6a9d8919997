"""Quarantined and recently voided leases: alerts, proofs from outside the lease, contamination."""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from enum import StrEnum
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.coordinator.membership.presence import compute_process_id
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.tasks import Observable, retry_store_errors
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.leasing import rules
from vantra.leasing.tokens import raise_token_offset
from vantra.protocol.records import Lease, LeaseState, VoidReason
from vantra.protocol.sweeps import ConflictError
from vantra.store.codec import StoredFormatError
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.leases import (
    INCIDENT_PREFIX,
    INCIDENT_VERSION_KEY,
    RECORD_CODEC,
    UNCONFIRMED_RESTORE_KEY,
    LeaseRecord,
    LeaseRepository,
    format_restore_id,
    is_restore_lease,
)
from vantra.store.mirror import RETRY_SECONDS, Mirror

logger = logging.getLogger(__name__)

MAX_PROVEN_PROCESS_COUNT = 16  # Twice the connections that a worker accepts for one loop.
_UNCONFIRMED_RESTORE_NAME = UNCONFIRMED_RESTORE_KEY.removeprefix(INCIDENT_PREFIX)


class RestoreProof(StrEnum):
    """Which processes of a loop have proven neutral since a restore."""

    MISSING = "missing"
    SAME_PROCESS = "same_process"  # Exactly those that were connected at the backup.
    OTHER_PROCESS = "other_process"


def classify_restore_proof(lease: Lease) -> RestoreProof:
    if not lease.proven_process_ids:
        return RestoreProof.MISSING
    is_same = set(lease.proven_process_ids) == set(lease.backup_process_ids)
    return RestoreProof.SAME_PROCESS if is_same else RestoreProof.OTHER_PROCESS


class Quarantine(msgspec.Struct, frozen=True):
    loop: str
    experiment_id: str
    token: int
    resources: tuple[str, ...]
    # The parameter values that may still be in force: one mapping per probe of the experiment.
    values: tuple[dict[str, float], ...]
    reason: VoidReason
    since: float
    age_seconds: float
    restore_proof: RestoreProof | None  # Only in the quarantine of a restore.


def validate_reason(reason: str) -> None:
    if not reason.strip():
        raise ValueError(f"reason must say how neutral was verified, got {reason!r}")


def _add_exclusion_groups(locks: set[str], settings: Settings) -> set[str]:
    """A group may be newer than a quarantine, which then lacks the group's own lock."""
    return locks.union(*(group for group in settings.exclusion_groups if locks.intersection(group)))


class Quarantines(Observable[[str]]):
    """Listeners get the id of each sender whose lease was quarantined or voided."""

    def __init__(
        self,
        store: Store,
        get_topology: Callable[[], Topology | None],
        audit: AuditLog,
        clock: ServiceClock,
    ) -> None:
        super().__init__()
        self.mirror: Mirror[LeaseRecord | None] = Mirror(
            store,
            INCIDENT_PREFIX,
            lambda value: RECORD_CODEC.decode(value) if value else None,
            self._apply_change,
        )
        # Open leases past their expiry, while a full store cannot record their quarantine. Only for alerts.
        self.expired_records: list[LeaseRecord] = []
        self._store = store
        self._repository = LeaseRepository(store)
        self._get_topology = get_topology
        self._audit = audit
        self._clock = clock
        # The inner dictionaries are indexed by experiment id.
        self._incidents_by_lock: dict[str, dict[str, Lease]] = {}
        self._quarantined_by_sender: dict[str, dict[str, LeaseRecord]] = {}

    @property
    def is_restore_unconfirmed(self) -> bool:
        """While it is, a loop that the backup lacks may be pushing on any resource."""
        return _UNCONFIRMED_RESTORE_NAME in self.mirror.revisions

    @property
    def fence(self) -> Compare:
        """True while the store has no incident that this node has not seen."""
        name = INCIDENT_VERSION_KEY.removeprefix(INCIDENT_PREFIX)
        return Compare(INCIDENT_VERSION_KEY, self.mirror.revisions.get(name, 0))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.mirror.run())
            while True:
                revision = self.mirror.revision
                for name in sorted(self.mirror.corrupt_names):
                    await retry_store_errors(partial(self._repair_incident, name), RETRY_SECONDS)
                await self.mirror.wait_for_revision(revision + 1)

    def list_sender_leases(self, sender: str) -> list[Lease]:
        """Return the quarantined leases of `sender`."""
        return [record.lease for record in self._quarantined_by_sender.get(sender, {}).values()]

    def list_leases(self) -> list[Lease]:
        """Return all quarantined leases."""
        return [record.lease for record in self._list_records()]

    def list_incidents(self, locks: Iterable[str]) -> list[Lease]:
        """Return the quarantined and recently voided leases that cover one of `locks`."""
        leases: dict[str, Lease] = {}
        for lock in locks:
            leases.update(self._incidents_by_lock.get(lock, {}))
        return list(leases.values())

    def is_blocked(self, locks: Collection[str], settings: Settings) -> bool:
        # A corrupt record may be a quarantine of any lock.
        if self.mirror.corrupt_names or self.is_restore_unconfirmed:
            return True
        if not self._quarantined_by_sender:
            return False
        if settings.max_concurrent_pushes:
            blocked_locks = rules.list_blocked_concurrency_locks(settings, self.list_leases())
            if not blocked_locks.isdisjoint(locks):
                return True
        incidents = self.list_incidents(_add_exclusion_groups(set(locks), settings))
        return any(lease.state is LeaseState.QUARANTINED for lease in incidents)

    def list_blocked_resources(self) -> frozenset[str]:
        """Return the resources and the other locks on which no lease can be granted."""
        leases, topology = self.list_leases(), self._get_topology()
        locks = {lock for lease in leases for lock in lease.locks}
        if topology is None:
            return frozenset(locks)
        concurrency_locks = rules.list_blocked_concurrency_locks(topology.settings, leases)
        if self.is_restore_unconfirmed or len(concurrency_locks) == topology.settings.max_concurrent_pushes:
            locks.update(topology.senders_by_resource)
        return frozenset(_add_exclusion_groups(locks, topology.settings) | concurrency_locks)

    def count_alerts(self) -> int:
        """A restore quarantines every loop, and building 500,000 alerts blocks a worker for 15 s."""
        return sum(map(len, self._quarantined_by_sender.values())) + len(self._list_unsaved_records())

    def list_alerts(self, max_count: int | None = None) -> list[Quarantine]:
        """Return the quarantines that this node knows, oldest first; this needs no quorum."""
        records = sorted(
            [*self._list_records(), *self._list_unsaved_records()], key=lambda x: x.lease.expires_at
        )
        return list(map(self._build_alert, records[:max_count]))

    async def list_quarantines(self) -> list[Quarantine]:
        """Return all quarantines, oldest first."""
        if version := await self._store.get(INCIDENT_VERSION_KEY):
            await self.mirror.wait_for_revision(version.revision)
        return self.list_alerts()

    async def release_quarantine(
        self, loop: str, actor: str, reason: str, token: int | None = None, max_age_seconds: float = 0.0
    ) -> None:
        """Free a loop's resources if an operator asserts that it is neutral and its process has exited.

        That says nothing about a lease after `token`, which defaults to the loop's present one.
        Without `token`, a request that may be `max_age_seconds` old frees no lease that was granted since.
        """
        validate_reason(reason)
        now, error = self._clock.get_synchronized_time()  # After a suspension, it may jump during the read.
        sent_at = now - error - max_age_seconds * self._clock.speed
        records = await self._read_quarantined_records(loop)
        if not records:
            raise LookupError(f"loop={loop!r} is not quarantined")
        last_token = max(record.lease.token for record in records)
        if token is not None and token < last_token:
            raise ConflictError(f"loop={loop!r} has a later quarantine than {token=}: token={last_token}")
        if token is None and any(record.lease.granted_at > sent_at for record in records):
            raise ConflictError(
                f"this node was paused, so the request may precede the lease of loop={loop!r}; "
                f"repeat it on another node, or with token={last_token}"
            )
        while records:
            for record in records:
                target = f"{loop} token={record.lease.token}"
                await self._close_lease(
                    record, self._audit.build_put(actor, "release_quarantine", target, reason)
                )
            records = [x for x in await self._read_quarantined_records(loop) if x.lease.token <= last_token]

    async def accept_restore_proof(
        self, loop: str, epoch_id: int, highest_token: int, incarnation: str
    ) -> None:
        """Record that a process is neutral after a restore; later tokens exceed `highest_token`.

        A paused process with another marker may hold a lease that the backup lacks (lease invariant 7).
        So the proof ends the quarantine only behind a fence. Otherwise an operator confirms it.
        """
        record = await self._repository.read_record(format_restore_id(loop))
        if record is None or not rules.is_open(record.lease) or record.lease.token != epoch_id:
            return
        while highest_token > epoch_id:
            page = await self._store.get_range(EPOCH_KEY)
            entry = page.entries[0]
            epoch = EPOCH_CODEC.decode(entry.value)
            try:
                raised_epoch = raise_token_offset(epoch, highest_token, page.revision)
            except ValueError as error:
                raise InvalidMessageError(str(error)) from None
            put = Put(EPOCH_KEY, EPOCH_CODEC.encode(raised_epoch))
            if raised_epoch == epoch or await self._store.commit([Compare(EPOCH_KEY, entry.revision)], [put]):
                break
        topology, process_id = self._get_topology(), compute_process_id(incarnation)
        if topology and loop in topology.loops and topology.loops[loop].fenced_actuator:
            await self._close_lease(record)
        elif process_id not in record.lease.proven_process_ids:
            process_ids = (*record.lease.proven_process_ids, process_id)[-MAX_PROVEN_PROCESS_COUNT:]
            await self._repository.replace_lease(
                record, replace(record.lease, proven_process_ids=process_ids)
            )

    async def _repair_incident(self, name: str) -> None:
        """Copy the lease record again. It exists as long as its lease is open or its round is unfinished."""
        if name not in self.mirror.corrupt_names:
            return
        key = INCIDENT_PREFIX + name
        compare = Compare(key, self.mirror.revisions[name])
        try:
            record = await self._repository.read_record(name)
        except StoredFormatError as error:
            logger.error(
                "No lease is granted while the lease of experiment_id=%r is unreadable: %s", name, error
            )
            return
        operations: dict[str, Put | Delete] = {
            key: Put(key, RECORD_CODEC.encode(record)) if record else Delete(key),
            INCIDENT_VERSION_KEY: Put(INCIDENT_VERSION_KEY, b""),
        }
        if key == UNCONFIRMED_RESTORE_KEY:
            operations[key] = Put(key, b"")
        await self._store.commit([compare], list(operations.values()))

    async def _close_lease(self, record: LeaseRecord, *extra_puts: Put) -> None:
        lease = rules.void_lease(
            record.lease, VoidReason.LEASE_EXPIRED, sum(self._clock.get_synchronized_time())
        )
        await self._repository.replace_lease(record, lease, extra_puts)

    async def _read_quarantined_records(self, loop: str) -> list[LeaseRecord]:
        records = [
            await self._repository.read_open_record(loop),
            await self._repository.read_record(format_restore_id(loop)),
        ]
        now, _ = self._clock.get_synchronized_time()
        return [r for r in records if r and rules.is_open(r.lease) and not rules.is_valid(r.lease, now, 0.0)]

    def _list_unsaved_records(self) -> list[LeaseRecord]:
        return [x for x in self.expired_records if x.lease.experiment_id not in self.mirror.values]

    def _list_records(self) -> list[LeaseRecord]:
        return [record for records in self._quarantined_by_sender.values() for record in records.values()]

    def _build_alert(self, record: LeaseRecord) -> Quarantine:
        lease, topology = record.lease, self._get_topology()
        loop = topology.loops.get(lease.sender) if topology else None
        values = record.push_values or tuple(
            loop.compute_push_values(index, record.amplitude)
            for index in record.probe_indices
            if loop and index < loop.probe_count
        )
        return Quarantine(
            lease.sender,
            lease.experiment_id,
            lease.token,
            loop.resources if loop else lease.locks,
            values,
            lease.void_reason or VoidReason.LEASE_EXPIRED,
            lease.expires_at,
            max(0.0, self._clock.get_time() - lease.expires_at),
            classify_restore_proof(lease) if is_restore_lease(lease) else None,
        )

    def log_alert(self, record: LeaseRecord) -> None:
        alert = self._build_alert(record)
        logger.warning(
            "Quarantine: loop=%s token=%d resources=%s values=%s age_seconds=%.0f",
            alert.loop,
            alert.token,
            alert.resources,
            alert.values,
            alert.age_seconds,
        )

    def _apply_change(self, name: str, old_record: LeaseRecord | None, record: LeaseRecord | None) -> None:
        if old_record:
            for lock in old_record.lease.locks:
                del self._incidents_by_lock[lock][name]
            records = self._quarantined_by_sender.get(old_record.lease.sender, {})
            if records.pop(name, None) and not records:
                del self._quarantined_by_sender[old_record.lease.sender]
        if record:
            for lock in record.lease.locks:
                self._incidents_by_lock.setdefault(lock, {})[name] = record.lease
            if record.lease.state is LeaseState.QUARANTINED:
                self._quarantined_by_sender.setdefault(record.lease.sender, {})[name] = record
        if changed_record := record or old_record:
            self._notify_listeners(changed_record.lease.sender)
        elif name == _UNCONFIRMED_RESTORE_NAME and (topology := self._get_topology()):
            for loop_id in topology.loops:
                self._notify_listeners(loop_id)
