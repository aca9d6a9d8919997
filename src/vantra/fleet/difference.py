"""The difference between two fleets, and the pairs whose evidence it invalidates."""

from collections.abc import Iterator
from typing import Any, Literal

import msgspec

from vantra.fleet.model import Fleet, Loop, Resource, Settings
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology


class FieldChange(msgspec.Struct, frozen=True):
    """One changed field. None stands for a field, parameter or channel that is absent."""

    scope: Literal["settings", "resource", "loop"]
    id: str  # Of the resource or loop; empty for the settings.
    field: str  # Such as "parameters.setpoint.high".
    old: Any
    new: Any


class FleetDifference(msgspec.Struct, frozen=True):
    """Sequences of ids are sorted.

    A pair's evidence and verdict no longer describe the fleet if its sender is in
    `invalidated_senders` or its receiver in `invalidated_receivers`. Both list only loops that
    are in both fleets; a changed setting can invalidate a loop that is not in `changed_loops`.
    """

    added_loops: tuple[str, ...] = ()
    removed_loops: tuple[str, ...] = ()
    changed_loops: tuple[str, ...] = ()
    added_resources: tuple[str, ...] = ()
    removed_resources: tuple[str, ...] = ()
    changes: tuple[FieldChange, ...] = ()
    invalidated_senders: tuple[str, ...] = ()
    invalidated_receivers: tuple[str, ...] = ()

    @property
    def is_empty(self) -> bool:
        return self == FleetDifference()


def compute_difference(old: Fleet | None, new: Fleet) -> FleetDifference:
    """Compare two validated fleets; `old` is None before the first fleet is applied.

    The order of loops and resources is insignificant. The order of channels and probes is
    significant, because evidence refers to them by index.
    """
    old = old or Fleet(resources=(), loops=())
    old_loops, new_loops = ({loop.id: loop for loop in fleet.loops} for fleet in (old, new))
    old_resources, new_resources = ({entry.id: entry for entry in fleet.resources} for fleet in (old, new))
    changes = [
        FieldChange("settings", "", *change) for change in _compare_values("", old.settings, new.settings)
    ]
    for resource_id in sorted(old_resources.keys() & new_resources.keys()):
        for change in _compare_values("", old_resources[resource_id], new_resources[resource_id]):
            changes.append(FieldChange("resource", resource_id, *change))
    has_equal_settings = old.settings == new.settings
    senders, receivers = [], []
    for loop_id in sorted(old_loops.keys() & new_loops.keys()):
        old_loop, new_loop = old_loops[loop_id], new_loops[loop_id]
        if old_loop == new_loop and has_equal_settings:
            continue
        changes += list_loop_changes(old_loop, new_loop)
        if _describe_sender(old_loop) != _describe_sender(new_loop):
            senders.append(loop_id)
        if _describe_receiver(old_loop, old.settings) != _describe_receiver(new_loop, new.settings):
            receivers.append(loop_id)
    return FleetDifference(
        added_loops=tuple(sorted(new_loops.keys() - old_loops.keys())),
        removed_loops=tuple(sorted(old_loops.keys() - new_loops.keys())),
        changed_loops=tuple(sorted({change.id for change in changes if change.scope == "loop"})),
        added_resources=tuple(sorted(new_resources.keys() - old_resources.keys())),
        removed_resources=tuple(sorted(old_resources.keys() - new_resources.keys())),
        changes=tuple(changes),
        invalidated_senders=tuple(senders),
        invalidated_receivers=tuple(receivers),
    )


def build_patch(difference: FleetDifference, new: Fleet) -> FleetPatch:
    """Return the patch that makes `difference`, which leads to `new`."""
    loop_ids = {*difference.added_loops, *difference.changed_loops}
    resource_ids = {*difference.added_resources, *(x.id for x in difference.changes if x.scope == "resource")}
    return FleetPatch(
        dict.fromkeys(difference.removed_loops) | {x.id: x for x in new.loops if x.id in loop_ids},
        dict.fromkeys(difference.removed_resources)
        | {x.id: x for x in new.resources if x.id in resource_ids},
        new.settings if any(x.scope == "settings" for x in difference.changes) else None,
    )


def compute_patch_difference(old: Topology, patch: FleetPatch) -> FleetDifference:
    """Like `compute_difference`. Unless the settings change, only the entries of `patch` are compared."""
    if patch.settings:
        return compute_difference(old.fleet, old.apply_patch(patch).fleet)
    kinds = old.resource_kinds
    return compute_difference(
        Fleet(
            tuple(Resource(x, kinds[x]) for x in patch.resources if x in kinds),
            tuple(old.loops[x] for x in patch.loops if x in old.loops),
            old.settings,
        ),
        Fleet(
            tuple(filter(None, patch.resources.values())),
            tuple(filter(None, patch.loops.values())),
            old.settings,
        ),
    )


def format_difference(difference: FleetDifference) -> list[str]:
    """Return one line of plain text per addition (+), removal (-) and changed field (~)."""
    lines = [
        f"{prefix} {identifier}"
        for prefix, identifiers in (
            ("- resource", difference.removed_resources),
            ("- loop", difference.removed_loops),
            ("+ resource", difference.added_resources),
            ("+ loop", difference.added_loops),
        )
        for identifier in identifiers
    ]
    for change in difference.changes:
        location = f"{change.scope} {change.id}".rstrip()
        lines.append(
            f"~ {location}: {change.field}: {_format_json(change.old)} -> {_format_json(change.new)}"
        )
    return lines


def _format_json(value: object) -> str:
    return "(absent)" if value is None else msgspec.json.encode(value).decode()


def list_loop_changes(old: Loop, new: Loop) -> list[FieldChange]:
    return [FieldChange("loop", new.id, *change) for change in _compare_values("", old, new)]


def _compare_values(path: str, old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    """Yield the path, old value and new value of each innermost field that differs."""
    if old == new:
        return
    if isinstance(old, msgspec.Struct) and isinstance(new, msgspec.Struct):
        old, new = msgspec.structs.asdict(old), msgspec.structs.asdict(new)
    elif path == "channels":
        old, new = ({channel.id: channel for channel in channels} for channels in (old, new))
        if [key for key in old if key in new] != [key for key in new if key in old]:
            yield path, list(old), list(new)
    if isinstance(old, dict) and isinstance(new, dict):
        for key in old | new:
            yield from _compare_values(f"{path}.{key}" if path else key, old.get(key), new.get(key))
    elif not (path.endswith("resources") and type(old) is type(new) is tuple and set(old) == set(new)):
        yield path, msgspec.to_builtins(old), msgspec.to_builtins(new)


def _describe_sender(loop: Loop) -> tuple[object, ...]:
    """Return what determines the effect of the loop's pushes."""
    push_values = [loop.compute_push_values(index) for index in range(loop.probe_count)]
    return set(loop.resources), loop.get_neutral_values(), push_values


def _describe_receiver(loop: Loop, settings: Settings) -> list[tuple[str, object]]:
    """Return, by channel, what determines the meaning of its readings and of its uncoupled verdicts."""
    return [
        (
            channel.id,
            (
                channel.unit,
                channel.kind,
                set(loop.get_channel_resources(channel)),
                channel.lag_seconds,
                channel.max_lag_seconds,
                channel.min_effect_absolute,
                settings.min_effect if channel.min_effect_absolute is None else None,
                loop.get_neutral_values(),
                loop.get_trial_seconds(settings),
            ),
        )
        for channel in loop.channels
    ]


def list_unchanged_channels(old: Topology, new: Topology, loop_id: str) -> set[str]:
    """Return the channels whose readings mean the same in both fleets."""
    if loop_id not in old.loops:
        return set()
    before, after = (_describe_receiver(x.loops[loop_id], x.settings) for x in (old, new))
    return {entry[0] for entry in after if entry in before}
