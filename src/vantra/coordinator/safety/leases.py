"""Serves lease requests with the rules of `vantra.leasing.rules`.

A grant, a renewal and a release each take one store transaction. A grant is decided on this node's
mirrors, which may lag; its transaction compares the revisions of the round, the stops, the sender's
amplitude, the epoch and the timeline, so a decision on outdated state never commits. A fleet change
first cancels the experiments that it forbids, in their round's record.
"""

import asyncio
import math
from collections.abc import Callable, Iterable, Set
from contextlib import suppress
from dataclasses import dataclass
from weakref import WeakValueDictionary

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.presence import Presence, compute_process_id
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.plans import Plans
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.safety.guardrails import Guardrails
from vantra.coordinator.safety.lease_batches import LeaseBatches
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stops import Stops
from vantra.coordinator.safety.violations import follows_other_suspect
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.statistics import LEASE_GRANT, Statistics
from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.leasing import rules
from vantra.planning.sweeps.ledger import compute_takeover_seconds
from vantra.protocol.messages import (
    AcquireLease,
    LeaseClosed,
    LeaseDenied,
    LeaseGranted,
    ProveNeutral,
    ReleaseLease,
    RenewLease,
    RevokeLease,
)
from vantra.protocol.records import Lease, LeaseState, VoidReason
from vantra.protocol.rounds import Experiment
from vantra.store.batching import BatchingStore
from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Store,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)
from vantra.store.leases import LeaseRecord, LeaseRepository, is_restore_lease, parse_round_id

# In a large fleet, a taken lock usually means that its release is in flight. So the worker repeats a failed
# grant at this interval, which saves a read and the agent's round trip.
GRANT_ATTEMPT_COUNT = 3
GRANT_RETRY_TRIALS = 0.15
# A release that waits for another request keeps its locks, and voids the next experiments on them.
MAX_CONCURRENT_BATCHES = 8
# A stop makes every sender release all of its remaining experiments. Those hold no locks, so they wait in
# large batches of their own, and delay no release that the stop's confirmation needs.
UNSTARTED_BATCH_COUNT = 2
# An agent repeats an unanswered release only after seconds, so the node repeats a failed write itself.
RELEASE_ATTEMPT_COUNT = 3
# An all-clear lasts a trial, and at least this long, so that two thirds of it outlast a failover.
ALL_CLEAR_QUORUM_TIMEOUTS = 4
# An all-clear, or a large fleet's renewal, causes no write while this fraction of the lease remains.
UNRENEWED_LEASE_FRACTION = 0.75
CRITICAL_GRANT_TRIALS = 0.15 * rules.EARLY_GRANT_TRIALS
POLL_TRIALS = 0.5  # Leaves half a trial for the report, its write and the revocation.


@dataclass(slots=True)
class _LocalLease:
    """An active lease of a loop that is connected to this node."""

    record: LeaseRecord
    revocation_reason: VoidReason | None = None  # Once set, the lease is revoked.


class Leases(Observable[[str]]):
    """Listeners get the id of each sender whose lease has to be revoked."""

    def __init__(
        self,
        store: Store,
        plans: Plans,
        election: Election,
        stops: Stops,
        quarantines: Quarantines,
        guardrails: Guardrails,
        amplitudes: Amplitudes,
        presence: Presence,
        clock: ServiceClock,
        statistics: Statistics,
        timing: CoordinatorTiming,
    ) -> None:
        super().__init__()
        self.repository = LeaseRepository(store)
        self._merging_store = BatchingStore(store, MAX_CONCURRENT_BATCHES)
        self._unstarted_store = BatchingStore(store, UNSTARTED_BATCH_COUNT, MAX_TRANSACTION_OPERATIONS)
        self._batches = LeaseBatches(clock)
        self._plans = plans
        self._election = election
        self._stops = stops
        self._quarantines = quarantines
        self._guardrails = guardrails
        self._amplitudes = amplitudes
        self._presence = presence
        self._clock = clock
        self._statistics = statistics
        self._timing = timing
        self._local_leases: dict[str, _LocalLease] = {}  # By sender.
        # By sender, in a large fleet: the last lease that this node has completed.
        self._completed_records: dict[str, LeaseRecord] = {}
        self._hold_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()  # By experiment id.
        self._denials: dict[str, tuple[str, VoidReason]] = {}  # By sender: experiment id and reason.
        # By sender: an experiment that had no record at its last denial, and no later write of this node.
        self._ungranted_ids: dict[str, str] = {}
        self._granted_version = 0  # The fleet version of this node's last grant.
        self._has_guarded_lease = asyncio.Event()
        # By experiment whose sender was just told of an alarm: whether there was a further report since.
        self._urged_ids: dict[str, bool] = {}
        presence.add_listener(self._revoke_if_unsafe)
        amplitudes.add_listener(self._revoke_if_unsafe)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._merging_store.run())
            group.create_task(self._unstarted_store.run())
            group.create_task(self._poll_amplitudes())

    async def _poll_amplitudes(self) -> None:
        """Watches can stall while requests succeed, and a violation must not wait for them."""
        while True:
            await self._has_guarded_lease.wait()
            await sleep_for(self._clock, POLL_TRIALS * self._plans.fleets.topology.settings.trial_seconds)
            pushes = [
                (local, index.topology.loops[sender])
                for sender, local in self._local_leases.items()
                if not local.revocation_reason
                and (index := self._plans.get_round(parse_round_id(local.record.lease.experiment_id)))
                and self._guardrails.is_guarded(index.topology.loops[sender].resources)
            ]
            if not pushes:
                self._has_guarded_lease.clear()
                continue
            with suppress(StoreError):
                amplitudes = await self._amplitudes.read_amplitudes([loop for _, loop in pushes])
                for (local, _), amplitude in zip(pushes, amplitudes, strict=True):
                    if local.record.amplitude > amplitude and not local.revocation_reason:
                        self._revoke_lease(local, VoidReason.GUARDRAIL)

    async def acquire_lease(
        self, sender: str, incarnation: str, request: AcquireLease
    ) -> LeaseGranted | LeaseDenied:
        experiment = self._find_experiment(sender, request.experiment_id)
        if experiment is None:  # This node may not have received the round yet.
            return LeaseDenied(request.experiment_id, is_retryable=True)
        record = self._get_local_record(sender, experiment.id)
        reason: VoidReason | None = None
        if record is None:
            is_ungranted = self._ungranted_ids.pop(sender, None) == experiment.id
            result = await self._attempt_grants(experiment, incarnation)
            if isinstance(result, LeaseRecord):
                record = result
            elif is_ungranted and result is VoidReason.LEASE_DENIED:
                reason = result  # A read for each retry would double the load that a late release causes.
            else:  # An earlier copy of the request may have been granted.
                record, reason = await self._select_repository().read_record(experiment.id), result
            self._remember_record(record)
        if reason and record is None:
            self._statistics.counters["leases_denied"] += 1
            self._ungranted_ids[sender] = experiment.id
            if reason is not VoidReason.LATE_GRANT:
                self._denials[sender] = (experiment.id, reason)
            is_final = reason in (VoidReason.LATE_GRANT, VoidReason.CANCELLED, VoidReason.STORE_FULL)
            return LeaseDenied(experiment.id, is_retryable=not is_final)
        return self._build_reply(experiment.id, record, incarnation)

    async def renew_lease(
        self, sender: str, incarnation: str, request: RenewLease
    ) -> LeaseGranted | LeaseDenied:
        experiment = self._find_experiment(sender, request.experiment_id)
        # A copy that crossed the reply would otherwise cause a write that can collide with the release.
        record = self._get_local_record(sender, request.experiment_id)
        is_repeated = self._merges_updates() and record is not None and self._is_fresh(record.lease)

        def apply_renewal(lease: Lease) -> Lease:
            index = self._plans.get_round(parse_round_id(lease.experiment_id))
            is_holder = (lease.incarnation, lease.token) == (incarnation, request.token)
            if not (is_holder and index and experiment) or self._find_revocation_reason(lease):
                return lease
            if (is_repeated or self._compute_all_clear(lease)) and self._is_fresh(lease):
                return lease
            return rules.renew_lease(lease, experiment, index.topology, *self._clock.get_synchronized_time())

        if self._merges_updates() and not is_repeated:
            await self._batches.wait_for_update_batch(self._plans.fleets.topology.settings)
        record = await self._update_lease(sender, request.experiment_id, apply_renewal, self.repository)
        if record and record.lease.token != request.token:
            record = None
        return self._build_reply(request.experiment_id, record, incarnation)

    async def release_lease(self, sender: str, incarnation: str, request: ReleaseLease) -> LeaseClosed:
        self._ungranted_ids.pop(sender, None)
        experiment = self._find_experiment(sender, request.experiment_id)
        if experiment and request.pulses and self._merges_updates():
            settings = self._plans.fleets.topology.settings
            await self._batches.wait_for_release_batch(experiment.lease_end, settings)
        for _ in range(RELEASE_ATTEMPT_COUNT - 1):
            with suppress(StoreUnavailableError):
                return await self._close_lease(sender, incarnation, request)
        return await self._close_lease(sender, incarnation, request)

    async def _close_lease(self, sender: str, incarnation: str, request: ReleaseLease) -> LeaseClosed:
        experiment = self._find_experiment(sender, request.experiment_id)

        def apply_release(lease: Lease) -> Lease:
            now, error = self._clock.get_synchronized_time()
            revocation_reason = self._find_revocation_reason(lease)
            index = self._plans.get_round(parse_round_id(lease.experiment_id))
            if not (
                experiment and index and rules.matches_plan(request.pulses, experiment, index.topology, now)
            ):
                revocation_reason = revocation_reason or VoidReason.LATE_PUSH
            return rules.release_lease(lease, request, incarnation, revocation_reason, now, error)

        is_unstarted = request.token is None and not self._get_local_record(sender, request.experiment_id)
        reader = LeaseRepository(self._unstarted_store) if is_unstarted else self._select_repository()
        while (
            not (record := await self._update_lease(sender, request.experiment_id, apply_release, reader))
            and experiment
        ):
            denied_id, reason = self._denials.get(sender, ("", VoidReason.NOT_STARTED))
            if denied_id != experiment.id:
                reason = request.void_reason or VoidReason.NOT_STARTED
            tombstone = rules.cancel_experiment(experiment, reason, self._clock.get_time())
            if await reader.create_tombstones([tombstone]):
                break
        if record and rules.lacks_sender_hold(record.lease) and self._merges_updates():
            self._completed_records[sender] = record
        if record and request.void_reason is VoidReason.GUARDRAIL:
            await self._record_late_violation(record)
        return LeaseClosed(request.experiment_id)

    def get_completed_record(self, experiment: Experiment) -> LeaseRecord | None:
        """Return the record as this node wrote it last. Another node may have added `sender_hold` since."""
        record = self._completed_records.get(experiment.sender)
        return record if record and record.lease.experiment_id == experiment.id else None

    async def add_sender_hold(self, experiment: Experiment, interval: tuple[float, float]) -> Lease | None:
        """Write `interval` with the next batch. Return None without a current `get_completed_record`."""
        # A second write of the same record would fail, and with it the releases of its batch.
        async with self._hold_locks.setdefault(experiment.id, asyncio.Lock()):
            record = self.get_completed_record(experiment)
            if record and rules.lacks_sender_hold(record.lease):
                await self._batches.wait_for_update_batch(self._plans.fleets.topology.settings)
                lease = replace(record.lease, sender_hold=interval)
                record = await self._select_repository().replace_lease(record, lease)
                if self.get_completed_record(experiment):
                    del self._completed_records[experiment.sender]
                    if record:
                        self._completed_records[experiment.sender] = record
            return record.lease if record else None

    async def _record_late_violation(self, record: LeaseRecord) -> None:
        """A round's end reduces an amplitude only by a lease's own reason, which an expiry replaces."""
        lease, sender = record.lease, self._plans.fleets.topology.loops.get(record.lease.sender)
        if sender and lease.state is LeaseState.VOIDED and lease.void_reason is not VoidReason.GUARDRAIL:
            await self._amplitudes.record_violation(sender, record.amplitude)

    async def expire_if_due(self, record: LeaseRecord) -> LeaseRecord:
        """Quarantine an expired lease. If another write wins the race, `record` is returned."""
        if record.lease.state is not LeaseState.ACTIVE or self._clock.get_time() < record.lease.expires_at:
            return record
        expired_record = await self.repository.replace_lease(record, rules.expire_lease(record.lease))
        if expired_record:
            self._count_transition(expired_record)
        return expired_record or record

    async def list_open_leases(self) -> list[Lease]:
        """Return every granted lease without proof of neutral."""
        records = await self.repository.read_records(await self.repository.list_open_experiment_ids())
        return [record.lease for record in records if rules.is_open(record.lease)]

    async def adopt_lease(self, sender: str) -> None:
        """Supervise the lease that a newly connected loop may have acquired elsewhere."""
        if record := await self.repository.read_open_record(sender):
            self._remember_record(record)
            self.revoke_unsafe_leases()
            self._notify_listeners(sender)

    def forget_sender(self, sender: str) -> None:
        self._local_leases.pop(sender, None)
        self._completed_records.pop(sender, None)
        self._denials.pop(sender, None)
        self._ungranted_ids.pop(sender, None)

    def revoke_unsafe_leases(self) -> None:
        self._review_leases(list(self._local_leases.values()), self._quarantines.list_leases())

    def revoke_guarded_leases(self, resources: Set[str]) -> None:
        """Like `revoke_unsafe_leases` for the leases on `resources`. It runs for each guardrail report."""
        self._review_leases(
            [x for x in self._local_leases.values() if not resources.isdisjoint(x.record.lease.locks)],
            (x for x in self._quarantines.list_incidents(resources) if x.state is LeaseState.QUARANTINED),
        )

    def _review_leases(self, local_leases: list[_LocalLease], quarantined_leases: Iterable[Lease]) -> None:
        for local in local_leases:
            self._revoke_if_unsafe(local.record.lease.sender)
        revoked = [local.record.lease for local in local_leases if local.revocation_reason]
        for lease in sorted((*revoked, *quarantined_leases), key=lambda lease: lease.sender):
            if lease.experiment_id in self._urged_ids:
                self._urged_ids[lease.experiment_id] = True
            else:
                self._urge_sender(lease)

    def _urge_sender(self, lease: Lease) -> None:
        """Report an alarm at most once in `retry_seconds`. More could overflow the sender's connection."""

        def end_interval() -> None:
            if self._urged_ids.pop(lease.experiment_id):
                self._urge_sender(lease)

        if self._find_urgent_reason(lease):
            self._urged_ids[lease.experiment_id] = False
            asyncio.get_running_loop().call_later(self._timing.retry_seconds, end_interval)
            self._notify_listeners(lease.sender)

    def list_proof_requests(self, sender: str, incarnation: str | None) -> list[RevokeLease | ProveNeutral]:
        """Return what a session of `sender` is asked to prove; `incarnation` is None for a watchdog."""
        reasons = [
            (lease, VoidReason.LEASE_EXPIRED)
            for lease in self._quarantines.list_sender_leases(sender)
            if not rules.has_restore_proof(
                lease, None if incarnation is None else compute_process_id(incarnation)
            )
        ]
        local = self._local_leases.get(sender)
        if local and self._clock.get_time() < local.record.lease.expires_at:
            if incarnation not in (None, local.record.lease.incarnation):
                reasons.append((local.record.lease, VoidReason.AGENT_RESTARTED))
            elif local.revocation_reason:
                reasons.append((local.record.lease, local.revocation_reason))
        return [
            ProveNeutral(lease.token)
            if is_restore_lease(lease)
            else RevokeLease(
                lease.experiment_id,
                lease.token,
                lease.incarnation,
                self._find_urgent_reason(lease) or reason,
                self._compute_seconds_to_cap(lease) if incarnation not in (None, lease.incarnation) else None,
            )
            for lease, reason in reasons
        ]

    def _compute_seconds_to_cap(self, lease: Lease) -> float:
        """A finished round no longer tells when the hold began, so its cap may have passed."""
        index = self._plans.get_round(parse_round_id(lease.experiment_id))
        if index is None or (hold := index.holds.get(lease.sender)) is None:
            return 0.0
        loop, settings = index.topology.loops[lease.sender], index.topology.settings
        start = hold.start - compute_takeover_seconds(loop, settings)
        return max(start + loop.get_max_hold_seconds(settings) - self._clock.get_time(), 0.0)

    def _revoke_if_unsafe(self, sender: str) -> None:
        local = self._local_leases.get(sender)
        if (
            local
            and not local.revocation_reason
            and (reason := self._find_revocation_reason(local.record.lease))
        ):
            self._revoke_lease(local, reason)

    def _revoke_lease(self, local: _LocalLease, reason: VoidReason) -> None:
        local.revocation_reason = reason
        self._statistics.counters["leases_revoked"] += 1
        self._notify_listeners(local.record.lease.sender)

    async def _attempt_grants(self, experiment: Experiment, incarnation: str) -> LeaseRecord | VoidReason:
        event_loop, retry_time = asyncio.get_running_loop(), -math.inf
        for _ in range(GRANT_ATTEMPT_COUNT if self._merges_updates() else 1):
            if (delay_seconds := retry_time - self._clock.get_time()) > 0:
                await sleep_for(self._clock, delay_seconds)
            started_at, settings = event_loop.time(), self._plans.fleets.topology.settings
            retry_time = self._clock.get_time() + GRANT_RETRY_TRIALS * settings.trial_seconds
            if result := await self._create_lease(experiment, incarnation):
                if isinstance(result, LeaseRecord):
                    self._record_grant(event_loop.time() - started_at)
                return result
        return VoidReason.LEASE_DENIED

    async def _create_lease(
        self, experiment: Experiment, incarnation: str
    ) -> LeaseRecord | VoidReason | None:
        """Return None if a compare of the transaction is false."""
        round_id, now = parse_round_id(experiment.id), self._clock.get_time()
        index, epoch = self._plans.get_round(round_id), self._election.epoch
        if not (index and epoch and self._plans.is_active(round_id)):
            return VoidReason.CANCELLED
        topology = index.topology
        lease = rules.grant_lease(experiment, topology, incarnation, now)
        earliest_time, latest_time = rules.compute_grant_window(experiment, topology.settings)
        if now > latest_time:
            return VoidReason.LATE_GRANT
        if experiment.amplitude > self._amplitudes.get_amplitude(topology.loops[lease.sender]):
            return VoidReason.CANCELLED  # The next round has the reduced amplitude.
        if follows_other_suspect(index, experiment, self._amplitudes):
            return VoidReason.CANCELLED
        if revocation_reason := self._find_revocation_reason(lease, is_granted=False):
            return revocation_reason
        if now < earliest_time or self._quarantines.is_blocked(lease.locks, topology.settings):
            return VoidReason.LEASE_DENIED
        fences = [
            *self._plans.list_fences(round_id),
            self._stops.fence,
            self._amplitudes.get_fence(lease.sender),
        ]
        # The locks exclude every quarantine but one that preceded a new limit, and so this fleet version.
        fleet_version = self._plans.feed.rounds[round_id].fleet.version
        if topology.settings.max_concurrent_pushes and fleet_version > self._granted_version:
            fences.append(self._quarantines.fence)
        try:
            record = await self.repository.create_lease(lease, experiment, epoch.token_offset, fences)
        except StoreFullError:
            return VoidReason.STORE_FULL
        if record is None:
            self._amplitudes.start_mirror()
            return None
        self._granted_version = max(self._granted_version, fleet_version)
        return record

    def _record_grant(self, seconds: float) -> None:
        trial_seconds = self._plans.fleets.topology.settings.trial_seconds / self._clock.speed
        self._statistics.record_latency(LEASE_GRANT, seconds)
        self._statistics.counters["leases_granted"] += 1
        if seconds > CRITICAL_GRANT_TRIALS * trial_seconds:
            self._statistics.critical_grant_count += 1
            self._statistics.critical_grant_time = asyncio.get_running_loop().time()

    def _is_fresh(self, lease: Lease) -> bool:
        index = self._plans.get_round(parse_round_id(lease.experiment_id))
        lease_seconds = index.topology.settings.lease_seconds if index else math.inf
        return lease.expires_at - self._clock.get_time() > UNRENEWED_LEASE_FRACTION * lease_seconds

    def _merges_updates(self) -> bool:
        return len(self._plans.fleets.topology.loops) >= LARGE_LOOP_COUNT

    def _select_repository(self) -> LeaseRepository:
        return LeaseRepository(self._merging_store) if self._merges_updates() else self.repository

    async def _update_lease(
        self, sender: str, experiment_id: str, transition: Callable[[Lease], Lease], reader: LeaseRepository
    ) -> LeaseRecord | None:
        parse_round_id(experiment_id)
        repository = self._select_repository()
        record = self._get_local_record(sender, experiment_id)
        while record := record or await reader.read_record(experiment_id):
            if record.lease.sender != sender:
                raise InvalidMessageError(
                    f"experiment_id={experiment_id!r} does not belong to loop {sender!r}"
                )
            lease = transition(record.lease)
            if lease != record.lease and (record := await repository.replace_lease(record, lease)):
                self._count_transition(record)
            if record:
                self._remember_record(record)
                return record
        return None

    def _find_revocation_reason(self, lease: Lease, *, is_granted: bool = True) -> VoidReason | None:
        """Return why the lease's push must not start or go on, if it must not."""
        local = self._local_leases.get(lease.sender)
        if local and local.revocation_reason and local.record.lease.experiment_id == lease.experiment_id:
            return local.revocation_reason
        index = self._plans.get_round(parse_round_id(lease.experiment_id))
        loop = index.topology.loops[lease.sender] if index else None
        if self._stops.list_stop_ids(loop):
            return VoidReason.EMERGENCY_STOP
        if not (index and loop and self._plans.may_push(index.plan.id, lease.experiment_id)):
            return VoidReason.CANCELLED
        if self._presence.list_process_ids(lease.sender) - {compute_process_id(lease.incarnation)}:
            return VoidReason.AGENT_RESTARTED
        # A grant on a full store fails by itself. Otherwise the space has returned, and alarms travel again.
        needs_writes = is_granted and self._guardrails.has_remote_guardrail(loop.resources)
        can_get_alarms = self._election.can_publish if needs_writes else self._election.quorum.is_responsive
        if not can_get_alarms and self._guardrails.is_guarded(loop.resources):
            return VoidReason.GUARDRAIL_STALE
        experiment = index.experiments[lease.experiment_id]
        reason = self._guardrails.find_revocation_reason(
            loop.resources, lease.granted_at, experiment.start, is_granted=is_granted
        )
        is_reduced = experiment.amplitude > self._amplitudes.get_amplitude(loop)
        return reason or (VoidReason.GUARDRAIL if is_reduced else None)

    def _find_urgent_reason(self, lease: Lease) -> VoidReason | None:
        """Return the alarm for which a revoked or expired push must stop waiting for its dwell time."""
        topology = self._plans.topology
        loop = topology.loops.get(lease.sender) if topology else None
        if not (loop and loop.min_dwell_seconds) or is_restore_lease(lease):
            return None
        return self._guardrails.find_revocation_reason(
            (*loop.resources, *lease.locks), lease.granted_at, lease.granted_at, is_granted=True
        )

    def _find_experiment(self, sender: str, experiment_id: str) -> Experiment | None:
        index = self._plans.get_round(parse_round_id(experiment_id))
        experiment = index.experiments.get(experiment_id) if index else None
        if experiment and experiment.sender != sender:
            raise InvalidMessageError(f"experiment_id={experiment_id!r} does not belong to loop {sender!r}")
        return experiment

    def _build_reply(
        self, experiment_id: str, record: LeaseRecord | None, incarnation: str
    ) -> LeaseGranted | LeaseDenied:
        if (
            record
            and record.lease.incarnation == incarnation
            and rules.is_valid(record.lease, *self._clock.get_synchronized_time())
        ):
            if not (revocation_reason := self._find_revocation_reason(record.lease)):
                lease, index = record.lease, self._plans.get_round(parse_round_id(experiment_id))
                closing_seconds = index.get_closing_seconds(lease.sender) if index else 0.0
                return LeaseGranted(
                    experiment_id,
                    lease.token,
                    lease.expires_at,
                    closing_seconds,
                    self._compute_all_clear(lease),
                )
            if local := self._local_leases.get(record.lease.sender):
                local.revocation_reason = revocation_reason
                self._notify_listeners(record.lease.sender)
        return LeaseDenied(experiment_id, is_retryable=False)

    def _compute_all_clear(self, lease: Lease) -> float | None:
        """Return when a push needs its next reply. None without a guardrail, or if the lease is as short."""
        topology = self._plans.fleets.topology
        timeout_seconds = self._election.quorum.timeout_seconds
        seconds = max(
            topology.settings.trial_seconds, ALL_CLEAR_QUORUM_TIMEOUTS * timeout_seconds * self._clock.speed
        )
        loop = topology.loops.get(lease.sender)
        is_guarded = loop and self._guardrails.is_guarded((*loop.resources, *lease.locks))
        if is_guarded and seconds < topology.settings.lease_seconds:
            return self._clock.get_time() + seconds
        return None

    def _get_local_record(self, sender: str, experiment_id: str) -> LeaseRecord | None:
        local = self._local_leases.get(sender)
        return local.record if local and local.record.lease.experiment_id == experiment_id else None

    def _remember_record(self, record: LeaseRecord | None) -> None:
        if record is None:
            return
        sender = record.lease.sender
        local = self._local_leases.get(sender)
        if local and local.record.revision > record.revision:
            return
        if local and local.record.lease.experiment_id == record.lease.experiment_id:
            local.record = record
            if record.lease.state is not LeaseState.ACTIVE:
                del self._local_leases[sender]
        elif record.lease.state is LeaseState.ACTIVE:
            self._local_leases[sender] = _LocalLease(record)
            loop = self._plans.fleets.topology.loops.get(sender)
            if loop and self._guardrails.is_guarded((*loop.resources, *record.lease.locks)):
                self._has_guarded_lease.set()

    def _count_transition(self, record: LeaseRecord) -> None:
        state = record.lease.state
        self._statistics.counters["leases_renewed" if state is LeaseState.ACTIVE else f"leases_{state}"] += 1
        if state is LeaseState.QUARANTINED:
            self._quarantines.log_alert(record)
