"""Which changes an owner may make to its own loops, and which of those need an operator's approval."""

import math
from collections.abc import Iterator, Sequence

from vantra.documents.errors import MAX_REPORTED_PROBLEMS, format_value
from vantra.fleet.model import Channel, Loop, Settings
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.fleet.validation import MAX_LOOPS, MAX_RESOURCES
from vantra.fleet.visibility import AccessDeniedError

# The duration of a resource's sweep grows with its members, and reaches days at this size.
MAX_UNAPPROVED_MEMBERS = 100
# Of the fleet's limits on loops and resources. The rest is left for other owners.
MAX_UNAPPROVED_FRACTION = 0.9

_Demands = dict[str, float]  # By the name of a field. A larger value costs the loop's neighbors more.


def check_ownership(topology: Topology, patch: FleetPatch, owner: str) -> None:
    """Raise `AccessDeniedError` unless `patch` names only loops of `owner`, before and after."""
    if problems := list(_find_ownership_problems(topology, patch, owner)):
        raise AccessDeniedError("\n".join(problems[:MAX_REPORTED_PROBLEMS]))


def _find_ownership_problems(topology: Topology, patch: FleetPatch, owner: str) -> Iterator[str]:
    name = format_value(owner)
    for loop_id, loop in patch.loops.items():
        prefix, old = f"loop {format_value(loop_id)}: ", topology.loops.get(loop_id)
        if old and old.owner != owner:
            yield f"{prefix}id is that of another owner's loop, and this credential is restricted to {name}"
        elif loop and loop.owner != owner:
            yield f"{prefix}owner is {format_value(loop.owner)}: must be {name}, the owner of this credential"
        elif loop and (other := topology.loops.get(loop.replaces or "")) and other.owner != owner:
            yield f"{prefix}replaces is {format_value(other.id)}: must be a loop of owner {name}"


def list_approval_reasons(topology: Topology, patch: FleetPatch, owner: str) -> list[str]:
    """Describe the parts of the valid `patch` that can block the experiments of other owners."""
    new = topology.apply_patch(patch, sorts_loops=False)
    reasons = list(_check_shared_entries(topology, new, patch))
    loops = [loop for loop in patch.loops.values() if loop]
    # A loop without a role on a resource still takes its lock.
    members: dict[str, list[Loop]] = {lock: [] for loop in loops for lock in new.list_locks(loop.id)}
    resources = {x for loop in loops for x in loop.resources}
    resources.update(*[x for x in topology.settings.exclusion_groups if not resources.isdisjoint(x)])
    for other in map(topology.loops.__getitem__, {x for y in resources for x in topology.list_members(y)}):
        for lock in members.keys() & topology.list_locks(other.id):
            members[lock].append(other)
    for loop in loops:
        for resource in loop.resources:
            locks = new.list_resource_locks([resource])
            if any(x.owner != owner for lock in locks for x in members[lock]):
                own_loops = [x for x in members[resource] if x.owner == owner]
                suffix = f"resource {format_value(resource)}, which other owners use"
                changes = _compare_membership(loop, resource, own_loops, new)
                reasons += (f"loop {format_value(loop.id)}: {change} {suffix}" for change in changes)
    return reasons


def _check_shared_entries(old: Topology, new: Topology, patch: FleetPatch) -> Iterator[str]:
    for resource_id, resource in patch.resources.items():
        if resource_id in old.resource_kinds:
            yield f"resource {format_value(resource_id)}: is {'changed' if resource else 'removed'}"
    for name, before, after, limit in (
        ("loops", len(old.loops), len(new.loops), MAX_LOOPS),
        ("resources", len(old.resource_kinds), len(new.resource_kinds), MAX_RESOURCES),
    ):
        if after > max(before, MAX_UNAPPROVED_FRACTION * limit):
            yield f"the fleet grows to {after:,} {name}, which is near its limit of {limit:,}"
    for resource_id in sorted({x for loop in patch.loops.values() if loop for x in loop.resources}):
        before, after = (_count_members(x, resource_id) for x in (old, new))
        if after > max(before, MAX_UNAPPROVED_MEMBERS):
            yield f"resource {format_value(resource_id)}: grows to {after:,} loops"


def _count_members(topology: Topology, resource: str) -> int:
    indexes = topology.senders_by_resource, topology.receivers_by_resource
    return len({loop_id for index in indexes for loop_id in index.get(resource, ())})


def _compare_membership(loop: Loop, resource: str, own_loops: Sequence[Loop], new: Topology) -> Iterator[str]:
    """`own_loops` are the owner's present members of `resource`, which an operator has accepted."""
    if not own_loops:
        yield "joins"
        return
    # While the replaced loop stays, a copy of its guardrail is a further guardrail.
    predecessors = [
        x for x in own_loops if x.id == loop.id or (x.id == loop.replaces and x.id not in new.loops)
    ]
    for channel in loop.channels:
        if resource in loop.get_channel_resources(channel):
            earlier = [y for x in predecessors for y in x.channels if resource in x.get_channel_resources(y)]
            if channel.has_guardrail and not any(_is_guardrail_within(channel, x) for x in earlier):
                yield f"adds or tightens the guardrail of channels.{channel.id} on"
    accepted = [_list_demands(x, new.settings) for x in (Loop("", ()), *own_loops)]
    for field, demand in _list_demands(loop, new.settings).items():
        if demand > max(x.get(field, 0.0) for x in accepted):
            yield f"its {field} can delay the experiments on"


def _is_guardrail_within(channel: Channel, earlier: Channel) -> bool:
    """Return whether every reading that violates `channel` also violates `earlier`."""
    return (
        (channel.id, channel.unit) == (earlier.id, earlier.unit)
        and (channel.min is None or (earlier.min is not None and channel.min <= earlier.min))
        and (channel.max is None or (earlier.max is not None and channel.max >= earlier.max))
    )


def _list_demands(loop: Loop, settings: Settings) -> _Demands:
    demands = {
        "trial_seconds": loop.get_trial_seconds(settings),
        "max_hold_seconds": -loop.get_max_hold_seconds(settings),
        "min_dwell_seconds": loop.min_dwell_seconds,
        "max_slew_rate": loop.compute_ramp_seconds(),
        "max_pushes_per_day": -(loop.max_pushes_per_day or math.inf),
        # These two free the resources without a report of neutral.
        "fenced_actuator": loop.fenced_actuator,
        "max_apply_seconds": -(math.inf if loop.max_apply_seconds is None else loop.max_apply_seconds),
        "kind": any(x.kind in ("counter", "level") for x in loop.channels),
        "lag_seconds": max((x.lag_seconds for x in loop.channels), default=0.0),
        "max_lag_seconds": max((x.max_lag_seconds or 0.0 for x in loop.channels), default=0.0),
    }
    for channel in loop.channels:
        if channel.min_effect_absolute:
            demands[f"channels.{channel.id}.min_effect_absolute"] = 1 / channel.min_effect_absolute
    return demands
