"""The changes of a fleet that may permit more than before, which an operator must confirm.

A changed field is risky unless a rule here says that it is not.
"""

import math
from collections.abc import Collection, Iterator

import msgspec

from vantra.fleet.model import Fleet, Loop, Parameter, Settings

# They are labels, or determine only what is reported and how much evidence that needs.
_HARMLESS_FIELDS = frozenset(
    {"kind", "owner", "labels", "replaces", "goal", "unit", "lag_seconds", "max_lag_seconds"}
    | {"min_effect", "min_effect_absolute", "false_alarm_rate", "detection_probability"}
    | {"max_release_seconds"}
)
# Only a lower or a higher value, respectively, is risky. None is no bound.
_LOWER_BOUNDS = frozenset({"low", "min", "min_rest_seconds", "min_dwell_seconds"})
_UPPER_BOUNDS = frozenset(
    {"high", "max", "max_slew_rate", "max_pushes_per_day"}
    | {"max_hold_seconds", "max_held_fraction", "max_concurrent_pushes"}
    # These delay the end of a push after a partition, and after a guardrail violation.
    | {"lease_seconds", "trial_seconds"}
    # It frees the resources at a push's deadline, without a proof of neutral.
    | {"fenced_actuator"}
)
_INHERITED_FIELDS = "trial_seconds", "max_hold_seconds"  # A loop without a value has that of the settings.


def list_risky_changes(old: Fleet, new: Fleet) -> list[str]:
    """Describe the risky changes of the settings, and of the loops in both fleets."""
    risks = [
        *_compare_fields("settings.", old.settings, new.settings, ["exclusion_groups"]),
        *_compare_exclusion_groups(old.settings, new),
    ]
    old_loops = {loop.id: loop for loop in old.loops}
    for loop in new.loops:
        old_loop = old_loops.get(loop.id, loop)
        if old_loop != loop:
            changes = _compare_loops(old_loop, old.settings, loop, new.settings)
            risks += (f"{change} in loop {loop.id}" for change in changes)
    return risks


def _compare_fields(
    prefix: str, old: msgspec.Struct, new: msgspec.Struct, skipped_fields: Collection[str] = ()
) -> Iterator[str]:
    """The caller compares `skipped_fields`."""
    for field in old.__struct_fields__:
        if field not in skipped_fields:
            yield from _compare_values(prefix, field, getattr(old, field), getattr(new, field))


def _compare_values(prefix: str, field: str, old: float | None, new: float | None) -> Iterator[str]:
    if old == new or field in _HARMLESS_FIELDS:
        return
    if field not in _LOWER_BOUNDS and field not in _UPPER_BOUNDS:
        yield f"changes {prefix}{field}"
    elif old is not None and new is None:
        yield f"removes {prefix}{field} ({_format_value(old)})"
    elif old is not None and new is not None and (new < old) == (field in _LOWER_BOUNDS):
        verb = "lowers" if new < old else "raises"
        yield f"{verb} {prefix}{field} from {_format_value(old)} to {_format_value(new)}"


def _format_value(value: float | None) -> str:
    return (
        "unbounded" if value is None else str(value).lower() if isinstance(value, bool) else f"{value:.10g}"
    )


def _compare_exclusion_groups(old: Settings, new: Fleet) -> Iterator[str]:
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


def _compare_loops(old: Loop, old_settings: Settings, new: Loop, settings: Settings) -> Iterator[str]:
    yield from _compare_parameters(old, new)
    yield from _compare_probes(old, new)
    yield from _compare_channels(old, new)
    # A resource has a lock and other loops' guardrails, and its loops hold for the pushes on it.
    yield from (f"removes the resource {x}" for x in old.resources if x not in new.resources)
    yield from (f"adds the resource {x}" for x in new.resources if x not in old.resources)
    for field in _INHERITED_FIELDS:
        if getattr(old, field) != getattr(new, field):
            before, after = (
                getattr(x, field) or getattr(y, field) for x, y in ((old, old_settings), (new, settings))
            )
            yield from _compare_values("", field, before, after)
    # A shorter time frees the resources sooner after a failed write. None never frees them.
    before, after = (math.inf if x.max_apply_seconds is None else x.max_apply_seconds for x in (old, new))
    if after < before:
        yield f"lowers max_apply_seconds from {_format_value(old.max_apply_seconds)} to {after:g}"
    compared_fields = "parameters", "probes", "channels", "resources", "max_apply_seconds"
    yield from _compare_fields("", old, new, compared_fields + _INHERITED_FIELDS)


def _compare_parameters(old: Loop, new: Loop) -> Iterator[str]:
    pushes = {item for probe in _list_pushes(new) for item in probe}
    for name, parameter in new.parameters.items():
        if (before := old.parameters.get(name)) is None:
            yield f"adds parameters.{name}"
            continue
        yield from _compare_fields(f"parameters.{name}.", before, parameter, ["neutral"])
        if _is_neutral_risky(before.neutral, parameter, {level for x, level in pushes if x == name}):
            yield f"moves parameters.{name}.neutral from {before.neutral:.10g} to {parameter.neutral:.10g}"


def _is_neutral_risky(old_neutral: float, parameter: Parameter, pushed_levels: Collection[str]) -> bool:
    """Return whether a push gets longer, or holds move to an extreme."""
    return parameter.neutral != old_neutral and (
        ("high" if parameter.neutral < old_neutral else "low") in pushed_levels
        or parameter.neutral in (parameter.low, parameter.high)
    )


def _list_pushes(loop: Loop) -> list[frozenset[tuple[str, str]]]:
    """Return, for each probe, the parameters that it moves and their levels."""
    return [
        frozenset(
            (x, level)
            for x, level in probe.items()
            if getattr(loop.parameters[x], level) != loop.parameters[x].neutral
        )
        for probe in loop.list_probes()
    ]


def _compare_probes(old: Loop, new: Loop) -> Iterator[str]:
    """A part of an earlier push is not new, because a diagnosis may push any part."""
    old_pushes, new_pushes = _list_pushes(old), _list_pushes(new)
    for push in dict.fromkeys(new_pushes):
        if push and not any(map(push.issubset, old_pushes)) and not any(push < x for x in new_pushes):
            values = (
                f"{name} to {getattr(new.parameters[name], level):.10g}" for name, level in sorted(push)
            )
            yield f"adds a push of {' and '.join(values)}"


def _compare_channels(old: Loop, new: Loop) -> Iterator[str]:
    """A channel that a resource no longer reaches loses its guardrail, its alerts and its senders' limits."""
    new_channels = {channel.id: channel for channel in new.channels}
    for channel in old.channels:
        name = f"channels.{channel.id}"
        if (after := new_channels.get(channel.id)) is None:
            for field in ("min", "max"):
                yield from _compare_values(f"{name}.", field, getattr(channel, field), None)
            yield f"removes {name}"
            continue
        yield from _compare_fields(f"{name}.", channel, after, ["resources"])
        if channel.has_guardrail:
            name = f"the guardrail of {name}"
            if after.unit != channel.unit:
                yield f"changes the unit of {name}"
        resources = new.get_channel_resources(after)
        yield from (
            f"removes {x} from {name}" for x in old.get_channel_resources(channel) if x not in resources
        )
