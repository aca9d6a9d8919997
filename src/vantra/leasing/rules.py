"""All transitions of a lease.

    (no record) --grant--> ACTIVE --release in time, pulses as planned--> COMPLETED
         |                   |  \\--any other proof of neutral-----------> VOIDED
         |                   \\--expiry--> QUARANTINED --proof of neutral--> VOIDED
         \\--never granted--> CANCELLED

Invariants:
- An open lease (ACTIVE or QUARANTINED) owns its locks. Only proof of neutral closes it.
- From `expires_at` on, a lease is neither renewed nor completed, whether or not it is marked.
- COMPLETED, VOIDED and CANCELLED are final. The locks are freed at the last edge, before the closing neutral
  phase, so a COMPLETED lease is evidence only once `sender_hold` has been added, which happens at most once.

`now` is service time, and `error` is the bound on its error. Doubt counts against the lease.
"""

import math
from collections.abc import Collection, Container, Iterator
from itertools import islice

from msgspec.structs import replace

from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.protocol.messages import ReleaseLease
from vantra.protocol.records import AppliedPulse, Lease, LeaseState, VoidReason
from vantra.protocol.rounds import Experiment

# In units of the fleet-wide `trial_seconds`.
EARLY_GRANT_TRIALS = 2.0
GUARD_TRIALS = 0.5
# A lease that is not renewed expires within one `lease_seconds`, and a scan finds it within another.
QUARANTINE_DELAY_LEASES = 2
MAX_LATE_WRITE_COUNT = 10_000  # Bounds what a faulty agent can add to the ledger.
# Not `GUARDRAIL_PREEXISTING`: a delayed sample or report ends a push that is in force with that reason.
_REASONS_WITHOUT_PUSH = frozenset({VoidReason.LATE_GRANT, VoidReason.LEASE_DENIED, VoidReason.NOT_STARTED})


def compute_push_end(lease: Lease) -> float:
    """Return when the lease's last pulse ended at the latest: -inf without a push, inf while it is open."""
    if lease.state is LeaseState.CANCELLED or lease.void_reason in _REASONS_WITHOUT_PUSH:
        return -math.inf
    end = lease.pulses[-1].fall_latest if lease.pulses else lease.closed_at
    return math.inf if end is None else end


def is_open(lease: Lease) -> bool:
    return lease.state in (LeaseState.ACTIVE, LeaseState.QUARANTINED)


def is_valid(lease: Lease, now: float, error: float) -> bool:
    return lease.state is LeaseState.ACTIVE and now + error < lease.expires_at


def compute_grant_window(experiment: Experiment, settings: Settings) -> tuple[float, float]:
    """Return the earliest and the latest time at which the experiment's lease may be granted."""
    return (
        experiment.lease_start - EARLY_GRANT_TRIALS * settings.trial_seconds,
        experiment.start + GUARD_TRIALS * settings.trial_seconds,
    )


def format_concurrency_lock(index: int) -> str:
    return f"concurrency:{index}"


def iterate_free_indexes(settings: Settings, blocked_locks: Container[str]) -> Iterator[int]:
    """Yield the concurrency indexes that an experiment may have; none without `max_concurrent_pushes`."""
    indexes = range(settings.max_concurrent_pushes or 0)
    return (index for index in indexes if format_concurrency_lock(index) not in blocked_locks)


def list_blocked_concurrency_locks(settings: Settings, quarantined_leases: Collection[Lease]) -> set[str]:
    """Each quarantined lease counts as a push. One without a lock below the limit takes the highest free one.

    That is a lease of a restore, or one that was granted under another limit. The highest lock stays blocked
    while other quarantines start and end, so no active lease has it.
    """
    limit = settings.max_concurrent_pushes or 0
    prefix = format_concurrency_lock(0).removesuffix("0")
    locks = (x for lease in quarantined_leases for x in lease.locks if x.startswith(prefix))
    owned_locks = {lock for lock in locks if int(lock.removeprefix(prefix)) < limit}
    free_locks = (x for x in map(format_concurrency_lock, reversed(range(limit))) if x not in owned_locks)
    return owned_locks.union(islice(free_locks, len(quarantined_leases) - len(owned_locks)))


def grant_lease(experiment: Experiment, topology: Topology, incarnation: str, now: float) -> Lease:
    """Return a new lease. The transaction that takes its locks determines its token."""
    locks = topology.list_locks(experiment.sender)
    if experiment.concurrency_index is not None:
        locks.append(format_concurrency_lock(experiment.concurrency_index))
    return Lease(
        experiment.id,
        experiment.sender,
        LeaseState.ACTIVE,
        incarnation=incarnation,
        locks=tuple(dict.fromkeys(locks)),
        granted_at=now,
        expires_at=now + topology.settings.lease_seconds,
    )


def cancel_experiment(experiment: Experiment, reason: VoidReason, now: float) -> Lease:
    """Return the tombstone that makes every later acquire fail."""
    return Lease(experiment.id, experiment.sender, LeaseState.CANCELLED, closed_at=now, void_reason=reason)


def expire_lease(lease: Lease) -> Lease:
    if lease.state is not LeaseState.ACTIVE:
        return lease
    return replace(lease, state=LeaseState.QUARANTINED, void_reason=VoidReason.LEASE_EXPIRED)


def renew_lease(lease: Lease, experiment: Experiment, topology: Topology, now: float, error: float) -> Lease:
    """Extend a valid lease. One that outlasts its experiment is left to expire."""
    if not is_valid(lease, now, error):
        return expire_lease(lease)
    latest_end = experiment.lease_end + topology.loops[lease.sender].compute_ramp_seconds()
    expires_at = min(now, latest_end) + topology.settings.lease_seconds
    return replace(lease, expires_at=max(lease.expires_at, expires_at))


def void_lease(lease: Lease, reason: VoidReason, closed_at: float) -> Lease:
    """Close an open lease on proof of neutral. An earlier reason takes precedence over `reason`."""
    if not is_open(lease):
        return lease
    return replace(
        lease, state=LeaseState.VOIDED, closed_at=closed_at, void_reason=lease.void_reason or reason
    )


def release_lease(
    lease: Lease,
    request: ReleaseLease,
    incarnation: str,
    revocation_reason: VoidReason | None,
    now: float,
    error: float,
) -> Lease:
    """Apply a release sent by `incarnation`. `revocation_reason` is the service's own reason to void."""
    is_proof = (request.incarnation or incarnation) == lease.incarnation
    if not is_open(lease) or not is_proof or request.token not in (None, lease.token):
        return lease
    if not is_valid(lease, now, error):
        reason: VoidReason | None = VoidReason.LEASE_EXPIRED
    elif incarnation != lease.incarnation:
        reason = request.void_reason or VoidReason.AGENT_RESTARTED
    elif request.token is None:
        reason = request.void_reason or VoidReason.LATE_GRANT
    else:
        reason = request.void_reason or revocation_reason
    if not (reason or _has_valid_values(request)):
        reason = VoidReason.ACTUATOR_ERROR
    if reason:
        late_write_count = min(max(request.late_write_count, 0), MAX_LATE_WRITE_COUNT)
        return replace(void_lease(lease, reason, now + error), late_write_count=late_write_count)
    return replace(
        lease,
        state=LeaseState.COMPLETED,
        closed_at=now + error,
        pulses=request.pulses,
        applied_fraction=request.applied_fraction,
        applied_values=request.applied_values,
    )


def _has_valid_values(request: ReleaseLease) -> bool:
    return (
        0 < request.applied_fraction <= 1
        and len(request.applied_values) in (0, len(request.pulses))
        and all(math.isfinite(value) for values in request.applied_values for value in values.values())
    )


def has_restore_proof(lease: Lease, process_id: int | None) -> bool:
    """Return whether that process, or with None any process, has proven neutral since the restore."""
    return bool(lease.proven_process_ids) if process_id is None else process_id in lease.proven_process_ids


def lacks_sender_hold(lease: Lease) -> bool:
    return lease.state is LeaseState.COMPLETED and lease.sender_hold is None


def matches_plan(
    pulses: tuple[AppliedPulse, ...], experiment: Experiment, topology: Topology, now: float
) -> bool:
    """Return whether every planned edge was applied within the guard time, and is not in the future."""
    guard_seconds = GUARD_TRIALS * topology.settings.trial_seconds
    late_seconds = guard_seconds + topology.loops[experiment.sender].compute_ramp_seconds()
    if len(pulses) != len(experiment.pulses) or now < experiment.end - guard_seconds:
        return False
    return all(
        planned_time - guard_seconds <= earliest <= latest <= planned_time + late_seconds
        for applied, planned in zip(pulses, experiment.pulses, strict=True)
        for planned_time, earliest, latest in (
            (planned.start, applied.rise_earliest, applied.rise_latest),
            (planned.end, applied.fall_earliest, applied.fall_latest),
        )
    )
