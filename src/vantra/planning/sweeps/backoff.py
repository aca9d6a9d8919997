"""When a loop whose rounds keep failing is tried again."""

import math

from vantra.planning.sweeps.ledger import Failures, SweepAccount
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason

# Retries without backoff. A veto or a violation tends to last; a crash says little about the next round.
DEFAULT_IMMEDIATE_RETRIES = 8
IMMEDIATE_RETRIES = {
    VoidReason.OWNER_VETO: 1,
    VoidReason.GUARDRAIL_PREEXISTING: 1,
    VoidReason.MISSING_PHASE: 1,  # A connected agent sent no usable observation.
    VoidReason.EMERGENCY_STOP: 2,  # Repeats only while agents know a stop that the leader does not.
    VoidReason.LEASE_EXPIRED: 80,
    VoidReason.AGENT_RESTARTED: 80,
    VoidReason.NOT_STARTED: 80,
}
# Each retry of a sender also holds its receivers.
_SENDER_FAULT_RETRIES = {
    VoidReason.LOCAL_LIMIT: 2,  # A push beyond the owner's limits. A hold also has this reason after a pause.
    VoidReason.ACTUATOR_ERROR: 3,
    VoidReason.LATE_PUSH: 3,
}
IMMEDIATE_SEND_RETRIES = IMMEDIATE_RETRIES | _SENDER_FAULT_RETRIES
# An owner who ends a hold, instead of refusing it, may allow a shorter one or one at another time. Each
# `MIN_USEFUL_TRIALS` of the vetoed holds, about the shortest experiment, add a retry without backoff.
MIN_USEFUL_TRIALS = 8
MAX_ADDED_VETO_RETRIES = 16
FIRST_BACKOFF_TRIALS = 120
BACKOFF_FACTOR = 4.0
MAX_BACKOFF_SECONDS = 4 * 3600.0
# One last retry of a faulty sender fits into the day for which a sweep waits.
MAX_SENDER_FAULT_BACKOFF_SECONDS = 12 * 3600.0

_UNDECIDED_REASONS = {
    VoidReason.OWNER_VETO: UndecidedReason.OWNER_VETO,
    VoidReason.EMERGENCY_STOP: UndecidedReason.EMERGENCY_STOP,
    VoidReason.GUARDRAIL_STALE: UndecidedReason.GUARDRAIL,
    VoidReason.GUARDRAIL_PREEXISTING: UndecidedReason.GUARDRAIL,
}


def compute_retry_time(failures: Failures, is_hold: bool, has_alarm: bool, trial_seconds: float) -> float:
    """`has_alarm`: the last reading of a guardrail on one of the loop's resources was not within its limits.

    Without one, a stale guardrail was a pause or a reconnection of the guardrail's loop, which has ended.
    """
    if (reason := failures.last_reason) is None:
        return -math.inf
    if reason is VoidReason.GUARDRAIL_STALE and has_alarm:
        reason = VoidReason.GUARDRAIL_PREEXISTING
    retries = IMMEDIATE_RETRIES if is_hold else IMMEDIATE_SEND_RETRIES
    exponent = failures.count - 1 - retries.get(reason, DEFAULT_IMMEDIATE_RETRIES)
    if reason is VoidReason.OWNER_VETO:
        exponent -= int(
            min(failures.held_seconds / (MIN_USEFUL_TRIALS * trial_seconds), MAX_ADDED_VETO_RETRIES)
        )
    if exponent < 0:
        return -math.inf
    seconds = FIRST_BACKOFF_TRIALS * trial_seconds * BACKOFF_FACTOR ** min(exponent, 16)
    is_sender_fault = not is_hold and reason in _SENDER_FAULT_RETRIES
    max_seconds = MAX_SENDER_FAULT_BACKOFF_SECONDS if is_sender_fault else MAX_BACKOFF_SECONDS
    return failures.last_time + min(seconds, max_seconds)


def is_push_infeasible(account: SweepAccount, has_daily_limit: bool) -> bool:
    """Return whether the actuator holds but refuses or ignores the push, also after a backoff."""
    failures = account.send_failures
    if has_daily_limit and failures.last_reason is VoidReason.LOCAL_LIMIT:
        return False  # After failed writes, the agent may count more pushes than the planner, for a day.
    return (
        not account.hold_failures.count
        and failures.last_reason in (VoidReason.LOCAL_LIMIT, VoidReason.ACTUATOR_ERROR)
        and failures.count > IMMEDIATE_SEND_RETRIES[failures.last_reason] + 1
    )


def classify_failure(reason: VoidReason) -> UndecidedReason:
    return _UNDECIDED_REASONS.get(reason, UndecidedReason.REPEATED_VOIDS)
