"""What holds have cost in each loop's own objective, and what an investigation would cost."""

from typing import Literal

import msgspec

from vantra.protocol.verdicts import UndecidedReason

COST_WINDOW_HOURS = 7 * 24  # As for hold budgets.


class ObjectiveCost(msgspec.Struct, frozen=True):
    """One channel with a goal, of one loop or of all of an owner's loops that have its id, unit and goal.

    A positive cost or harm is against the goal, and in the channel's unit. A total is a mean times its hours,
    summed over the loops.
    """

    channel: str
    unit: str
    goal: Literal["minimize", "maximize"]
    loop_count: int  # Those with a compared hold. For an owner, only those with two.
    hold_count: int  # The holds that were compared with the ordinary trials before them.
    held_hours: float  # Of those loops. The holds that were not compared count with the mean of the others.
    ordinary_mean: float | None  # This and the next two are None without a compared hold.
    mean_cost: float | None  # While held.
    total_cost: float | None
    # Half of the width of the 95% confidence intervals. None with fewer than two compared holds.
    mean_cost_error: float | None
    total_cost_error: float | None
    # What the diagnosed senders' recent trials would no longer do within their recommended limits, summed
    # over the loops, and its total over `COST_WINDOW_HOURS`. None if no harm has been measured.
    removable_harm: float | None
    total_removable_harm: float | None


class LoopCosts(msgspec.Struct, frozen=True):
    """Of the finished rounds of the last `COST_WINDOW_HOURS`."""

    loop: str
    owner: str
    held_hours: float
    channels: tuple[ObjectiveCost, ...]
    unmeasured_harm_count: int  # Harmful couplings to it that `removable_harm` lacks, or understates.


class OwnerCosts(msgspec.Struct, frozen=True):
    """As `LoopCosts`, for the loops of `owner`."""

    owner: str
    loop_count: int
    held_hours: float
    channels: tuple[ObjectiveCost, ...]
    unmeasured_harm_count: int


class InvestigationPlan(msgspec.Struct, frozen=True):
    """The expected cost of an investigation. Durations include the rests, and no blackouts."""

    neighbor_count: int
    first_ranking_hours: float | None  # None if the limits allow no round.
    # If the first search shows the map's largest harms, or else one of 10 noise units, and tests pass.
    cause_held_loop_hours: float
    cause_hours: float
    # If no search shows any.
    no_cause_held_loop_hours: float
    no_cause_hours: float
    limiting_reasons: tuple[UndecidedReason, ...]  # They keep some neighbor, or the loop, from being held.
    # If no search shows any, and the channels' noise needs all further searches to rule a harm out.
    noisy_held_loop_hours: float
    noisy_hours: float
