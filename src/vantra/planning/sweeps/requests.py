"""Validation of an operator's policy and plan against the fleet."""

import math
from collections.abc import Sequence

from vantra.documents.errors import format_value
from vantra.fleet.topology import Topology
from vantra.planning.sweep_calendar import SweepCalendar
from vantra.planning.sweeps.rules import LoopLimit
from vantra.planning.sweeps.scope import compute_fleet_digest, compute_loop_digest
from vantra.protocol.sweeps import ConflictError, DailyInterval, SweepPlan, SweepPolicy


def validate_policy(topology: Topology, policy: SweepPolicy, previous: SweepPolicy, now: float) -> None:
    """Raise `ValueError`. A loop that `previous` names may have left the fleet since."""
    if SweepCalendar(policy).find_window(now) is None:
        raise ValueError("blackouts cover the whole week: pause the sweep or remove the schedule instead")
    known_loops = {*topology.loops, *previous.excluded_loops, *previous.loop_hold_budget_seconds}
    for field in ("excluded_loops", "loop_hold_budget_seconds"):
        for loop_id in getattr(policy, field):
            if loop_id not in known_loops:
                raise ValueError(f"{field} has {format_value(loop_id)}: must be a loop of the fleet")
    budgets = {
        f"loop_hold_budget_seconds[{x!r}]": value for x, value in policy.loop_hold_budget_seconds.items()
    }
    budgets["weekly_hold_budget_seconds"] = policy.weekly_hold_budget_seconds or 0.0
    for field, seconds in budgets.items():
        if not 0 <= seconds < math.inf:
            raise ValueError(f"{field} is {seconds}: must be finite and at least 0")


def validate_measurement_hours(policy: SweepPolicy, hours: Sequence[DailyInterval], now: float) -> None:
    if hours and SweepCalendar(policy, 0.0, hours).find_window(now) is None:
        text = ", ".join(f"{x.start} to {x.end}" for x in hours)
        raise ValueError(f"measurement_hours are {text}: the blackouts cover them on every day")


def convert_plan(topology: Topology, plan: SweepPlan) -> dict[str, LoopLimit]:
    """Return the limits that keep a sweep within `plan`. Loops that it omits are neither held nor pushed."""
    if plan.fleet_digest != compute_fleet_digest(topology):
        raise ConflictError(
            f"the plan's fleet_digest {format_value(plan.fleet_digest)} is not that of the fleet in force: "
            "apply the fleet that was planned, or run 'vantra plan' again"
        )
    if not plan.peak_held_fraction >= topology.settings.max_held_fraction:
        raise ValueError(
            f"the plan's peak_held_fraction is {plan.peak_held_fraction}: to lower it from "
            f"{topology.settings.max_held_fraction}, set the fleet's max_held_fraction and plan again"
        )
    limits: dict[str, LoopLimit] = {}
    for entry in plan.loops:
        loop, location = topology.loops.get(entry.loop), f"the plan's loop {format_value(entry.loop)}"
        if loop is None or loop.id in limits:
            raise ValueError(f"{location} must be in the fleet, and listed once")
        push_values = tuple(map(loop.compute_push_values, range(loop.probe_count)))
        if (entry.neutral_values, entry.push_values) != (loop.get_neutral_values(), push_values):
            raise ValueError(
                f"{location}: neutral_values {format_value(entry.neutral_values)} and push_values "
                f"{format_value(entry.push_values)} must be the fleet's; change them there and plan again"
            )
        for field in ("max_hold_seconds", "max_pulse_count"):
            if not 0 <= getattr(entry, field) < 2**31:
                raise ValueError(f"{location}: {field} is {getattr(entry, field)}: must be from 0 to 2**31")
        digest = compute_loop_digest(loop, topology.settings)
        limits[loop.id] = LoopLimit(digest, entry.max_hold_seconds, entry.max_pulse_count)
    return limits
