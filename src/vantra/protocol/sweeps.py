"""Sweeps and the operator's policy for them. Times are service time."""

from enum import StrEnum
from typing import Literal

import msgspec

from vantra.fleet.model import Fleet
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason

Weekday = Literal["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"]

DEFAULT_DEADLINE_SECONDS = 7 * 24 * 3600.0
# `Sweep.started_by` of a retest that the service starts for loops that are available again.
RETURN_ACTOR = "returned loops"


class ConflictError(Exception):
    """A valid request that the current state does not allow, such as a second sweep."""


class _Input(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class WeeklySchedule(_Input, frozen=True):
    weekday: Weekday
    time: str = "00:00"  # HH:MM in `SweepPolicy.timezone`.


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
    # For later sweeps; a week if unset. It is encoded only if set, because nodes of f012e28 reject it.
    deadline_seconds: float | msgspec.UnsetType = msgspec.UNSET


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
    # Estimates. The end is None during a pause or a stop, and both are None before the first round.
    expected_end_at: float | None = None
    remaining_held_loop_hours: float | None = None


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
    deadline_seconds: float | None = None  # Limit on `progress.active_seconds`; None in sweeps of f012e28.
    # If set, the sweep changes no verdict. Its `kind` is "retest", because released nodes reject a new kind.
    diagnosis: DiagnosisRequest | None = None

    @property
    def is_for_returned_loops(self) -> bool:
        return self.kind == "retest" and self.started_by == RETURN_ACTOR


class SweepStatus(msgspec.Struct, frozen=True):
    time: float
    loop_count: int
    held_loop_count: int  # According to the current rounds' plans.
    sweep: Sweep | None  # The active sweep, or else the last.
    next_scheduled_at: float | None
    blackout_until: float | None
    next_round_at: float | None  # The earliest start of a planned round that has not begun.
