"""Sweeps and the operator's policy for them. Times are service time."""

from enum import StrEnum
from typing import Annotated, Literal

import msgspec

from vantra.fleet.model import Fleet
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.fleets import PendingChanges
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import HeldTime
from vantra.protocol.verdicts import UndecidedReason

Weekday = Literal["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"]

DEFAULT_DEADLINE_SECONDS = 7 * 24 * 3600.0
# `Sweep.started_by` of a retest that the service starts for loops that are available again.
RETURN_ACTOR = "returned loops"
NEW_LOOPS_ACTOR = "new loops"  # Likewise, for loops that have joined or moved.
SCHEDULE_ACTOR = "schedule"
SERVICE_ACTORS = (RETURN_ACTOR, NEW_LOOPS_ACTOR, SCHEDULE_ACTOR)


class ConflictError(Exception):
    """A valid request that the current state does not allow, such as a second sweep."""


class _Input(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class WeeklySchedule(_Input, frozen=True):
    weekday: Weekday
    time: str = "00:00"  # HH:MM in `SweepPolicy.timezone`.


class DailyInterval(_Input, frozen=True):
    """From `start` to `end` of each day, as HH:MM in `SweepPolicy.timezone`. It may span midnight."""

    start: str
    end: str


class Blackout(_Input, frozen=True):
    """An interval without holds or pushes, in `SweepPolicy.timezone`.

    With `start` and `end` as HH:MM, it starts on each of `weekdays` (default: every day), and ends on the
    next day unless `end` is after `start`. With ISO 8601 dates and times, it occurs once.
    """

    start: str
    end: str
    weekdays: tuple[Weekday, ...] = ()


class SweepPolicy(_Input, frozen=True):
    schedule: WeeklySchedule | None = None
    timezone: str = "UTC"  # An IANA name.
    blackouts: tuple[Blackout, ...] = ()
    excluded_loops: tuple[str, ...] = ()
    # Limit on each loop's hold time in any 7 days; `loop_hold_budget_seconds` overrides it by loop id.
    weekly_hold_budget_seconds: float | None = None
    loop_hold_budget_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    # For later sweeps; a week if unset.
    deadline_seconds: float | msgspec.UnsetType = msgspec.UNSET
    # Later sweeps that no operator starts measure only in these hours.
    measurement_hours: tuple[DailyInterval, ...] | msgspec.UnsetType = msgspec.UNSET
    # Of each hold budget. Only the retests and diagnoses that an operator starts may use it.
    incident_reserve_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    # A larger fleet is cut into partitions of about this many loops, which are planned separately.
    partition_loop_count: Annotated[int, msgspec.Meta(ge=1, le=2**31)] | msgspec.UnsetType = msgspec.UNSET
    # A partition stays larger where more of its pairs would have a loop in another partition.
    max_cut_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] | msgspec.UnsetType = msgspec.UNSET
    measure_new_loops: bool = True  # Between sweeps, in batches.
    screen_receivers: bool = True  # After a full sweep, for interference that no pair explains.


class PairScope(_Input, frozen=True):
    """The union of: both directions of `loops`, the pairs on `resources`, and (sender, receiver) `pairs`."""

    loops: tuple[str, ...] = ()
    resources: tuple[str, ...] = ()
    pairs: tuple[tuple[str, str], ...] = ()


class LoopPlan(_Input, frozen=True):
    loop: str
    owner: str
    neutral_values: dict[str, float]
    push_values: tuple[dict[str, float], ...]
    expected_hold_seconds: float
    max_hold_seconds: float  # In the whole sweep.
    max_pulse_count: int


class SweepPlan(_Input, frozen=True):
    """The export of `vantra plan`. A sweep started from it stays within the bounds of `loops`."""

    format_version: Literal[1]
    fleet_digest: str
    pair_count: int
    held_loop_hours: float
    sweep_hours: float
    peak_held_fraction: float
    problems: tuple[str, ...]
    resources_without_guardrail: tuple[str, ...]
    loops: tuple[LoopPlan, ...]


class LoopCost(msgspec.Struct, frozen=True, gc=False):
    held_seconds: float = 0.0
    pulse_count: float = 0.0


class SweepCost(msgspec.Struct, frozen=True):
    """What a full sweep took, or is expected to take."""

    active_seconds: float
    loops: dict[str, LoopCost]


class SweepEstimate(msgspec.Struct, frozen=True):
    """The expected cost of a sweep or retest that has not started."""

    pair_count: int
    held_loop_hours: float
    sweep_hours: float  # Without blackouts.
    deadline_hours: float
    # The last full sweep. Without one, an extrapolation is a lower bound, and a dry run assumes the plant.
    based_on_sweep_id: int | None
    # With the blackouts and measurement hours. None if the end is over 400 of their windows away.
    calendar_hours: float | None = None
    has_full_window: bool = True  # Some window between them fits `max_hold_seconds`.
    round_count: int | None = None  # Of a dry run. None if the cost is extrapolated.
    unfinished_count: int | None = None  # Of a dry run, the pairs that the limits leave without a verdict.
    limiting_reasons: tuple[UndecidedReason, ...] = ()  # The cost covers only what these limits allow.
    delay: str | None = None  # What a retest would wait for, which its duration lacks. For an operator.


class HoldBudgets(msgspec.Struct, frozen=True):
    """What a sweep may use of each loop's weekly hold budget, which is all but the incident reserve."""

    default_seconds: float | None = None  # None for no limit.
    loop_seconds: dict[str, float] = {}
    used_seconds: dict[str, float] = {}  # By the holds whose expiry a sweep would not wait for.


class MeasuredSweep(msgspec.Struct, frozen=True):
    sweep_id: int
    fleet: Fleet
    cost: SweepCost


class SweepState(StrEnum):
    RUNNING = "running"
    PAUSED = "paused"
    CANCELLING = "cancelling"  # Holds are ending.
    CANCELLED = "cancelled"
    COMPLETED = "completed"

    @property
    def is_finished(self) -> bool:
        return self in (SweepState.CANCELLED, SweepState.COMPLETED)


class BlockingLoop(msgspec.Struct, frozen=True):
    """A loop whose own state or behavior prevents measurements."""

    loop: str
    reason: UndecidedReason
    detail: str


class DeadlineWarning(msgspec.Struct, frozen=True):
    """The sweep is expected to miss its deadline, or has already given up pairs that would not fit."""

    required_deadline_seconds: float  # With unchanged settings.
    setting: str  # Changing it to `value` would fit the current deadline.
    value: float | None  # None if no value fits.
    loop: str | None  # The loop and channel that drive the cost; None for a fleet-wide limit.
    channel: str | None
    message: str  # All of the above, for an operator.


class IdleReason(StrEnum):
    """Why an active sweep holds no loop."""

    PAUSED = "paused"
    EMERGENCY_STOP = "emergency_stop"
    BLACKOUT = "blackout"
    MEASUREMENT_HOURS = "measurement_hours"  # It is outside of `Sweep.measurement_hours`.
    TIME_OF_DAY = "time_of_day"  # The open pairs must be measured at another time of day.
    BLOCKED = "blocked"  # See `SweepProgress.waiting_for`.
    REST = "rest"  # The loops rest until the next round, which is planned.
    PLANNING = "planning"  # Observations are analyzed, or the next round is planned.


class SweepProgress(msgspec.Struct, frozen=True):
    """Counts for one sweep. Costs and voids cover its finished rounds."""

    pair_count: int = 0
    open_count: int = 0
    coupled_count: int = 0
    uncoupled_count: int = 0
    undecided_count: int = 0
    round_count: int = 0
    experiment_count: int = 0
    pulse_count: int = 0
    held_loop_hours: float = 0.0
    voids: dict[VoidReason, int] = msgspec.field(default_factory=dict)  # Experiments.
    receiver_voids: dict[VoidReason, int] = msgspec.field(default_factory=dict)  # (Experiment, receiver).
    # While no round can be planned for some open pairs: the count of constrained loops, by reason.
    waiting_for: dict[UndecidedReason, int] = msgspec.field(default_factory=dict)
    not_measured_count: int = 0  # Pairs that were open when the sweep was cancelled.
    blocking_loops: tuple[BlockingLoop, ...] = ()  # The first of `blocking_loop_count`.
    blocking_loop_count: int = 0
    is_stopped: bool = False  # An emergency stop is in force.
    # The time that counts toward the deadline, up to `counted_at`. That is None during a pause or a stop.
    active_seconds: float = 0.0
    counted_at: float | None = None
    # Estimates for deciding every open pair, so the end may be after `deadline_at`. The end is None during
    # a pause or a stop, and both are None before the first round.
    expected_end_at: float | None = None
    remaining_held_loop_hours: float | None = None
    deadline_at: float | None = None  # None during a pause or a stop.
    deadline_warning: DeadlineWarning | None = None
    overdue_count: int = 0  # Pairs of `undecided_count` that did not fit the deadline.
    awaited_time: float | None = None  # The earliest time of day for which a component waits.
    stopped_resources: tuple[str, ...] = ()  # If `is_stopped`: the first few, or none for the whole fleet.
    held_hours_by_rule: HeldTime = msgspec.field(default_factory=dict)  # It adds up to `held_loop_hours`.
    incomplete_reasons: tuple[str, ...] = ()  # Of a diagnosis, as in `Diagnosis.incomplete_receivers`.


class Sweep(msgspec.Struct, frozen=True):
    id: int
    kind: Literal["full", "retest"]
    state: SweepState
    started_at: float
    started_by: str
    fleet_version: int  # Once finished, the version that its map describes.
    scope: PairScope | None = None  # Of a retest.
    has_plan: bool = False
    finished_at: float | None = None
    progress: SweepProgress = msgspec.field(default_factory=SweepProgress)
    deadline_seconds: float | None = (
        None  # Limit on `progress.active_seconds`; None in those of release 0.1.0.
    )
    # If set, the sweep changes no verdict. Its `kind` is "retest", because released nodes reject a new kind.
    diagnosis: DiagnosisRequest | None = None
    measurement_hours: tuple[DailyInterval, ...] = ()  # If any, it holds loops only in these.
    # Once finished. "unfinished" is a completed sweep with `progress.overdue_count`. None in older records.
    outcome: Literal["completed", "unfinished", "cancelled"] | None = None
    is_side_diagnosis: bool = False  # A diagnosis that started during another sweep. It archives no map.

    @property
    def is_for_incident(self) -> bool:
        """Whether an operator started it as a retest or a diagnosis."""
        return self.kind == "retest" and self.started_by not in SERVICE_ACTORS

    @property
    def is_for_returned_loops(self) -> bool:
        return self.kind == "retest" and self.started_by in (RETURN_ACTOR, NEW_LOOPS_ACTOR)


class SweepStatus(msgspec.Struct, frozen=True):
    time: float
    loop_count: int
    held_loop_count: int  # According to the current rounds' plans and the stops.
    sweep: Sweep | None  # The active sweep, or else the last.
    next_scheduled_at: float | None
    blackout_until: float | None
    # The earliest start of a planned round that has not begun, or else the end of a wait for the calendar.
    next_round_at: float | None
    idle_reason: IdleReason | None  # Set while a sweep is active and no round is running.
    pending_changes: PendingChanges  # Of the fleet.
    side_diagnosis: Sweep | None = None  # An unfinished diagnosis that was started during a sweep.
