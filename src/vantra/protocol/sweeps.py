"""Sweeps and the operator's policy for them. Times are service time."""

from enum import StrEnum
from typing import Literal

import msgspec

from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason

Weekday = Literal["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"]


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


class SweepState(StrEnum):
    RUNNING = "running"
    PAUSED = "paused"
    CANCELLING = "cancelling"  # Holds are ending.
    CANCELLED = "cancelled"
    COMPLETED = "completed"

    @property
    def is_finished(self) -> bool:
        return self in (SweepState.CANCELLED, SweepState.COMPLETED)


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


class SweepStatus(msgspec.Struct, frozen=True):
    time: float
    loop_count: int
    held_loop_count: int  # According to the current rounds' plans.
    sweep: Sweep | None  # The active sweep, or else the last.
    next_scheduled_at: float | None
    blackout_until: float | None
