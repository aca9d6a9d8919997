"""The changes of a fleet that permit more than before, which an operator must confirm."""

import math
from collections.abc import Iterator, Sequence

from vantra.fleet.model import Fleet, Loop, Settings


def list_risky_changes(old: Fleet, new: Fleet) -> list[str]:
    """Describe each widened push, and each loosened guardrail or limit, of the loops in both fleets."""
    risks = list(_compare_settings(old.settings, new))
    old_loops = {loop.id: loop for loop in old.loops}
    for loop in new.loops:
        old_loop = old_loops.get(loop.id, loop)
        if old_loop != loop:
            changes = [
                *_compare_pushes(old_loop, loop),
                *_compare_guardrails(old_loop, loop),
                *_compare_loop_limits(old_loop, old.settings, loop, new.settings),
            ]
            risks += (f"{change} in loop {loop.id}" for change in changes)
    return risks


def _compare_bounds(
    prefix: str, old: object, new: object, lower: Sequence[str], upper: Sequence[str]
) -> Iterator[str]:
    """Compare the attributes `lower` and `upper`, of which None means unbounded."""
    for field in (*lower, *upper):
        old_bound, new_bound = getattr(old, field), getattr(new, field, None)
        if old_bound is None:
            continue
        if new_bound is None:
            yield f"removes {prefix}{field} ({old_bound:.10g})"
        elif new_bound < old_bound if field in lower else new_bound > old_bound:
            verb = "lowers" if field in lower else "raises"
            yield f"{verb} {prefix}{field} from {old_bound:.10g} to {new_bound:.10g}"


def _compare_settings(old: Settings, new: Fleet) -> Iterator[str]:
    upper = ("max_hold_seconds", "max_held_fraction", "max_concurrent_pushes")
    yield from _compare_bounds("settings.", old, new.settings, ["min_rest_seconds"], upper)
    resource_ids = {resource.id for resource in new.resources}
    new_groups = set(map(frozenset, new.settings.exclusion_groups))
    for group in old.exclusion_groups:
        remaining = frozenset(group) & resource_ids
        if (
            len(remaining) > 1
            and remaining not in new_groups
            and not any(map(remaining.issubset, new_groups))
        ):
            yield f"removes the exclusion group of {', '.join(group)}"


def _compare_pushes(old: Loop, new: Loop) -> Iterator[str]:
    for name, parameter in new.parameters.items():
        if name in old.parameters:
            yield from _compare_bounds(
                f"parameters.{name}.", old.parameters[name], parameter, ["low"], ["high", "max_slew_rate"]
            )
    old_extremes, new_extremes = (
        {(name, level) for probe in loop.list_probes() for name, level in probe.items() if level != "neutral"}
        for loop in (old, new)
    )
    for name, level in sorted(new_extremes - old_extremes):
        yield f"adds a push of {name} to {getattr(new.parameters[name], level):.10g}"


def _compare_guardrails(old: Loop, new: Loop) -> Iterator[str]:
    new_channels = {channel.id: channel for channel in new.channels}
    for channel in old.channels:
        new_channel = new_channels.get(channel.id)
        yield from _compare_bounds(f"channels.{channel.id}.", channel, new_channel, ["min"], ["max"])
        if channel.has_guardrail and new_channel:
            for resource in old.get_channel_resources(channel):
                if resource not in new.get_channel_resources(new_channel):
                    yield f"removes {resource} from the guardrail of channels.{channel.id}"


def _compare_loop_limits(old: Loop, old_settings: Settings, new: Loop, settings: Settings) -> Iterator[str]:
    yield from _compare_bounds("", old, new, ["min_dwell_seconds"], ["max_pushes_per_day"])
    old_cap, new_cap = old.get_max_hold_seconds(old_settings), new.get_max_hold_seconds(settings)
    if new_cap > old_cap and new.max_hold_seconds != old.max_hold_seconds:
        yield f"raises max_hold_seconds from {old_cap:g} to {new_cap:g}"
    # A shorter time frees the resources sooner after a failed write. None never frees them.
    seconds = math.inf if new.max_apply_seconds is None else new.max_apply_seconds
    if seconds < (old.max_apply_seconds or 0):
        yield f"lowers max_apply_seconds from {old.max_apply_seconds:g} to {seconds:g}"
