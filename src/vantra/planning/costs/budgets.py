"""What the hold budgets leave of a full sweep's expected cost."""

import math
from typing import NamedTuple

from vantra.planning.costs.hold_table import HoldTable
from vantra.planning.sweeps.ledger import WEEK_SECONDS
from vantra.planning.sweeps.rules import MAX_RENEWAL_SECONDS
from vantra.protocol.sweeps import HoldBudgets, LoopCost, SweepCost, SweepPolicy


class LimitedCost(NamedTuple):
    cost: SweepCost
    limited_loops: list[str]  # Those that need more than their budget, the most limited first.
    fraction: float  # Of the held time, what the budgets allow.


def has_budgets(policy: SweepPolicy) -> bool:
    return policy.weekly_hold_budget_seconds is not None or bool(policy.loop_hold_budget_seconds)


def list_sweep_budgets(policy: SweepPolicy, table: HoldTable, now: float) -> HoldBudgets:
    """A sweep waits for the holds that leave the week soon, so those do not count."""
    share, default = 1 - policy.incident_reserve_fraction, policy.weekly_hold_budget_seconds
    return HoldBudgets(
        None if default is None else share * default,
        {x: share * seconds for x, seconds in policy.loop_hold_budget_seconds.items()},
        table.sum_held_seconds(now + MAX_RENEWAL_SECONDS - WEEK_SECONDS),
    )


def limit_cost(cost: SweepCost, budgets: HoldBudgets, counts_used_seconds: bool) -> LimitedCost:
    """Without `counts_used_seconds`, the sweep starts with whole budgets."""
    default, fractions = math.inf if budgets.default_seconds is None else budgets.default_seconds, {}
    for loop_id, loop_cost in cost.loops.items():
        seconds = budgets.loop_seconds.get(loop_id, default)
        seconds = max(seconds - counts_used_seconds * budgets.used_seconds.get(loop_id, 0.0), 0.0)
        if loop_cost.held_seconds > seconds:
            fractions[loop_id] = seconds / loop_cost.held_seconds
    if not fractions:
        return LimitedCost(cost, [], 1.0)
    loops = cost.loops | {
        x: LoopCost(fraction * cost.loops[x].held_seconds, fraction * cost.loops[x].pulse_count)
        for x, fraction in fractions.items()
    }
    before, after = ([x.held_seconds for x in costs.values()] for costs in (cost.loops, loops))
    return LimitedCost(
        SweepCost(cost.active_seconds * max(after) / max(before), loops),
        sorted(fractions, key=fractions.__getitem__),
        sum(after) / sum(before),
    )
