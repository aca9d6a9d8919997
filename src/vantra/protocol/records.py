"""What happened in a round: leases and observations. Times are service time."""

from enum import StrEnum

import msgspec


class VoidReason(StrEnum):
    """Why an experiment yields no evidence, for all receivers or for one."""

    NOT_STARTED = "not_started"
    LEASE_DENIED = "lease_denied"
    LATE_GRANT = "late_grant"
    LEASE_EXPIRED = "lease_expired"
    LATE_PUSH = "late_push"
    ACTUATOR_ERROR = "actuator_error"
    GUARDRAIL = "guardrail"
    GUARDRAIL_STALE = "guardrail_stale"  # A guardrail reading is missing, or its loop is offline.
    GUARDRAIL_PREEXISTING = "guardrail_preexisting"  # A guardrail was violated before the push.
    STORE_FULL = "store_full"
    RESTORED = "restored"
    OWNER_VETO = "owner_veto"
    LOCAL_LIMIT = "local_limit"
    EMERGENCY_STOP = "emergency_stop"
    CANCELLED = "cancelled"
    AGENT_RESTARTED = "agent_restarted"
    CLOCK_ERROR = "clock_error"
    MISSING_PHASE = "missing_phase"
    CONTAMINATED = "contaminated"
    REQUIRED_LOOP_NOT_HELD = "required_loop_not_held"


class LeaseState(StrEnum):
    ACTIVE = "active"
    QUARANTINED = "quarantined"  # Expired without proof of neutral; the token is stale.
    COMPLETED = "completed"  # Released in time with every pulse applied; the only usable state.
    VOIDED = "voided"  # Closed with proof of neutral, but not completed.
    CANCELLED = "cancelled"  # Tombstone: never granted, and never will be.


class AppliedPulse(msgspec.Struct, frozen=True, array_like=True):
    """Bounds on a pulse's actual edges. They include the write, any ramp and the clock error."""

    rise_earliest: float
    rise_latest: float
    fall_earliest: float
    fall_latest: float


class Lease(msgspec.Struct, frozen=True, omit_defaults=True):
    experiment_id: str
    sender: str
    state: LeaseState
    token: int = 0  # Below 2**53, so that JSON clients read it exactly.
    incarnation: str = ""
    locks: tuple[str, ...] = ()
    granted_at: float = 0.0
    expires_at: float = 0.0
    closed_at: float | None = None  # When neutral was proven.
    pulses: tuple[AppliedPulse, ...] = ()  # If COMPLETED, one per planned pulse.
    void_reason: VoidReason | None = None
    # If COMPLETED, the (start, end) of the sender's hold as far as it has reported it; None until it does.
    sender_hold: tuple[float, float] | None = None
    applied_fraction: float = 1.0  # This and the next two are as in `ReleaseLease`.
    applied_values: tuple[dict[str, float], ...] = ()
    late_write_count: int = 0
    # In the quarantine of a restore, what the backup knows: the loop's last processes, and the last token.
    backup_process_ids: tuple[int, ...] = ()
    backup_token: int = 0
    proven_process_ids: tuple[int, ...] = ()  # Those that have proven neutral since the restore.


class ObjectiveMeans(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A channel's mean in the ordinary trials just before a hold, and in the hold."""

    ordinary_mean: float
    held_mean: float
    interval_seconds: float  # From the middle of those trials to that of the hold.


class Observation(msgspec.Struct, frozen=True):
    """One loop's readings in one hold.

    The loop was at neutral from `start` to `end`, apart from pushes under its own leases.
    A refused hold has `start == end` and no readings.
    """

    loop: str
    round_id: int
    start: float
    end: float
    times: list[float]
    # Bound on the error of each time: the clock error plus half the duration of the read.
    time_errors: list[float]
    readings: dict[str, list[float]]  # By channel id, one per time; NaN if missing.
    abort_reason: VoidReason | None = None  # Why the hold was refused or ended early.
    objective_means: dict[str, ObjectiveMeans] = {}  # By the id of a channel with a goal.


class TrialLog(msgspec.Struct, frozen=True):
    """The parameters that were in force on one loop from `times[0]` to `end`, apart from its pushes.

    Each entry lasts until the next, and a hold is an entry at neutral.
    """

    loop: str
    end: float
    times: list[float]
    # By parameter, one per time: -1 at `low`, 0 at `neutral` and 1 at `high`; NaN if unknown.
    positions: dict[str, list[float]]
