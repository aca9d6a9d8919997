"""Indexes over a validated fleet: which loop can reach which."""

import copy
import itertools
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from vantra.fleet.layered_dict import list_changed_keys
from vantra.fleet.model import Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.patch import FleetPatch, update_entries
from vantra.fleet.probes import Level

# Two topologies that are more patches apart are compared by their entries.
MAX_LINEAGE_LENGTH = 64


class UnitChange(msgspec.Struct, frozen=True, array_like=True):
    """A channel had `old_unit` until `time`, when it got another or left the fleet."""

    channel: str
    old_unit: str
    time: float
    # Its own id if it stayed. Otherwise the channels that the same change added, which may be its new name.
    successors: tuple[str, ...] = ()
    noise_unit: float | None = None  # In `old_unit`. None if it was not measured.


class ProbeChange(msgspec.Struct, frozen=True, array_like=True):
    """A loop had these `parameters` and `probes` until `time`, when it changed or left the fleet."""

    parameters: dict[str, Parameter]
    probes: tuple[dict[str, Level], ...]
    time: float


class _Step:
    """Identifies a topology without keeping it in memory, and has the loops that its patch named."""

    def __init__(self, loop_ids: tuple[str, ...]) -> None:
        self.loop_ids = loop_ids


def _index_exclusion_groups(settings: Settings) -> dict[str, list[str]]:
    """Return the locks of each resource's groups."""
    groups: dict[str, list[str]] = {}
    for group in settings.exclusion_groups:
        for resource in group:
            groups.setdefault(resource, []).append("group:" + "+".join(sorted(group)))
    return groups


def _list_roleless_resources(loop: Loop) -> Collection[str]:
    """Return the loop's resources on which it neither sends nor receives."""
    if loop.parameters:
        return ()
    return set(loop.resources).difference(*map(loop.get_channel_resources, loop.channels))


def _list_replaced_ids(loop: Loop) -> Collection[str]:
    return (loop.replaces,) if loop.replaces else ()


def _update_sparse_index(
    index: Mapping[str, list[str]],
    old_loops: Mapping[str, Loop],
    patch: FleetPatch,
    list_keys: Callable[[Loop], Collection[str]],
) -> Mapping[str, list[str]]:
    """`index` has the ids of `old_loops` under each of their keys, and no empty entry."""
    updates: dict[str, list[str]] = {}
    for loop_id, loop in patch.loops.items():
        for key in (key for x in (old_loops.get(loop_id), loop) if x for key in list_keys(x)):
            if key not in updates:
                updates[key] = [x for x in index.get(key, ()) if x not in patch.loops]
        for key in list_keys(loop) if loop else ():
            updates[key].append(loop_id)
    return update_entries(index, {key: sorted(loop_ids) or None for key, loop_ids in updates.items()})


class Topology:
    """An immutable view of one fleet version. Sequences of loop ids are sorted."""

    def __init__(
        self,
        fleet: Fleet,
        unit_changes: Mapping[str, Sequence[UnitChange]] | None = None,
        probe_changes: Mapping[str, Sequence[ProbeChange]] | None = None,
        omitted_loop_count: int = 0,
    ) -> None:
        """The changes are those of earlier fleet versions, by loop id and the oldest first.

        If `fleet` is a part of the whole fleet, that has `omitted_loop_count` more loops.
        """
        self.omitted_loop_count = omitted_loop_count
        self.unit_changes = unit_changes or {}
        self.probe_changes = probe_changes or {}
        self._lineage: tuple[_Step, ...] = (_Step(()),)  # The last is this topology's own.
        self._fleet: Fleet | None = fleet
        self._loop_ids: list[str] | None = None
        self.settings = fleet.settings
        self.loops: Mapping[str, Loop] = {loop.id: loop for loop in sorted(fleet.loops, key=lambda x: x.id)}
        self.resource_kinds: Mapping[str, str] = {resource.id: resource.kind for resource in fleet.resources}
        senders: dict[str, list[str]] = {resource.id: [] for resource in fleet.resources}
        receivers: dict[str, list[str]] = {resource.id: [] for resource in fleet.resources}
        replacing_ids: dict[str, list[str]] = {}
        roleless_ids: dict[str, list[str]] = {}
        for loop in self.loops.values():
            for resource in loop.resources if loop.parameters else ():
                senders[resource].append(loop.id)
            for resource in self.list_observed_resources(loop.id):
                receivers[resource].append(loop.id)
            for resource in _list_roleless_resources(loop):
                roleless_ids.setdefault(resource, []).append(loop.id)
            if loop.replaces:
                replacing_ids.setdefault(loop.replaces, []).append(loop.id)
        self.senders_by_resource: Mapping[str, list[str]] = senders
        self.receivers_by_resource: Mapping[str, list[str]] = receivers
        self.replacing_ids: Mapping[str, list[str]] = replacing_ids  # By the id in their `replaces`.
        self._roleless_ids: Mapping[str, list[str]] = roleless_ids  # By resource.
        self._groups_by_resource = _index_exclusion_groups(fleet.settings)

    @property
    def fleet(self) -> Fleet:
        """After a patch, the first use takes a time in proportion to the fleet, like that of `loop_ids`."""
        if self._fleet is None:
            resources = tuple(itertools.starmap(Resource, self.resource_kinds.items()))
            self._fleet = Fleet(resources, tuple(self.loops.values()), self.settings)
        return self._fleet

    @property
    def loop_ids(self) -> list[str]:
        if self._loop_ids is None:
            self._loop_ids = list(self.loops)
        return self._loop_ids

    def apply_patch(
        self,
        patch: FleetPatch,
        unit_changes: Mapping[str, Sequence[UnitChange]] | None = None,
        probe_changes: Mapping[str, Sequence[ProbeChange]] | None = None,
        *,
        sorts_loops: bool = True,
    ) -> "Topology":
        """Return the topology of the patched fleet. It shares the unchanged entries of large indexes.

        Without `sorts_loops`, the new loops of a small fleet come last, which suffices for lookups.
        """
        result = copy.copy(self)
        result._fleet = result._loop_ids = None
        result.unit_changes, result.probe_changes = unit_changes or {}, probe_changes or {}
        result._lineage = (*self._lineage[-MAX_LINEAGE_LENGTH:], _Step(tuple(patch.loops)))
        result.loops = update_entries(self.loops, patch.loops, is_sorted=sorts_loops)
        kinds = {x: resource.kind if resource else None for x, resource in patch.resources.items()}
        result.resource_kinds = update_entries(self.resource_kinds, kinds)
        if patch.settings:
            result.settings = patch.settings
            result._groups_by_resource = _index_exclusion_groups(patch.settings)
        result._index_members(self, patch)
        result.replacing_ids = _update_sparse_index(self.replacing_ids, self.loops, patch, _list_replaced_ids)
        result._roleless_ids = _update_sparse_index(
            self._roleless_ids, self.loops, patch, _list_roleless_resources
        )
        return result

    def _index_members(self, old: "Topology", patch: FleetPatch) -> None:
        senders: dict[str, list[str]] = {resource: [] for resource in patch.resources}
        receivers: dict[str, list[str]] = {resource: [] for resource in patch.resources}
        for loop_id, loop in patch.loops.items():
            for resource in (r for x in (old.loops.get(loop_id), loop) if x for r in x.resources):
                senders.setdefault(resource, [])
                receivers.setdefault(resource, [])
            for resource in loop.resources if loop and loop.parameters else ():
                senders[resource].append(loop_id)
            for resource in self.list_observed_resources(loop_id) if loop else ():
                receivers[resource].append(loop_id)

        def update_members(
            members: Mapping[str, list[str]], added: dict[str, list[str]]
        ) -> Mapping[str, list[str]]:
            updates = {
                resource: sorted([*(x for x in members.get(resource, ()) if x not in patch.loops), *loop_ids])
                if resource in self.resource_kinds
                else None
                for resource, loop_ids in added.items()
            }
            return update_entries(members, updates)

        self.senders_by_resource = update_members(old.senders_by_resource, senders)
        self.receivers_by_resource = update_members(old.receivers_by_resource, receivers)

    def list_changed_loops(self, old: "Topology") -> list[str]:
        """Return the loops that are not the same object in both, which includes every changed one."""
        if not (common := next((step for step in reversed(old._lineage) if step in self._lineage), None)):
            return list_changed_keys(old.loops, self.loops)
        steps = (step for x in (self, old) for step in x._lineage[x._lineage.index(common) + 1 :])
        loop_ids = (loop_id for step in steps for loop_id in step.loop_ids)
        return [x for x in dict.fromkeys(loop_ids) if self.loops.get(x) is not old.loops.get(x)]

    def select_neighborhood(self, *loop_ids: str) -> "Topology":
        """Return the sub-fleet of the loops and their senders, with the same limit on held loops."""
        observed = {resource for x in loop_ids for resource in self.list_observed_resources(x)}
        selected_ids = set(loop_ids).union(*(self.senders_by_resource[x] for x in observed))
        loops = tuple(self.loops[x] for x in sorted(selected_ids))
        resources = tuple(
            Resource(x, self.resource_kinds[x]) for x in sorted({r for loop in loops for r in loop.resources})
        )
        return Topology(
            Fleet(resources, loops, replace(self.settings, exclusion_groups=())),
            {x.id: self.unit_changes[x.id] for x in loops if x.id in self.unit_changes},
            {x.id: self.probe_changes[x.id] for x in loops if x.id in self.probe_changes},
            self.omitted_loop_count + len(self.loops) - len(loops),
        )

    def find_old_units(self, loop_id: str, time: float) -> dict[str, str]:
        """Return the unit at `time` of each channel that has another one in this fleet, or is absent."""
        if not (changes := self.unit_changes.get(loop_id)):
            return {}
        units = {x.channel: x.old_unit for x in reversed(changes) if time <= x.time}
        current = {channel.id: channel.unit for channel in self.loops[loop_id].channels}
        return {channel: unit for channel, unit in units.items() if current.get(channel) != unit}

    def find_old_noise_unit(self, loop_id: str, channel_id: str, time: float) -> float | None:
        """Return the channel's last noise unit in the unit that it had at `time`, if that has changed."""
        changes = self.unit_changes.get(loop_id, ())
        return next((x.noise_unit for x in changes if x.channel == channel_id and time <= x.time), None)

    def find_successor_channels(self, loop_id: str, channel_id: str, time: float) -> set[str]:
        """Return the ids that the channel, which had `channel_id` at `time`, may have in this fleet."""
        successors = {channel_id}
        for change in self.unit_changes.get(loop_id, ()):
            if time <= change.time and change.channel in (channel_id, *successors):
                others = set() if change.channel == channel_id else successors - {change.channel}
                successors = others.union(change.successors)
        return successors

    def find_sender(self, loop_id: str, time: float) -> Loop:
        """Return the loop with the parameters and probes that it had at `time`, if that is recorded."""
        loop = self.loops[loop_id]
        change = next((x for x in self.probe_changes.get(loop_id, ()) if time <= x.time), None)
        return replace(loop, parameters=change.parameters, probes=change.probes) if change else loop

    def list_observed_resources(self, loop_id: str) -> list[str]:
        """Return the resources that reach at least one channel of the loop."""
        loop = self.loops[loop_id]
        return sorted({r for channel in loop.channels for r in loop.get_channel_resources(channel)})

    def list_senders(self, receiver_id: str) -> list[str]:
        """Return the sender of each candidate pair of `receiver_id`."""
        resources = self.list_observed_resources(receiver_id)
        return sorted({s for r in resources for s in self.senders_by_resource[r]} - {receiver_id})

    def list_receivers(self, sender_id: str) -> list[str]:
        """Return the receiver of each candidate pair of `sender_id`."""
        loop = self.loops[sender_id]
        resources = loop.resources if loop.parameters else ()
        return sorted({x for r in resources for x in self.receivers_by_resource[r]} - {sender_id})

    def list_members(self, resource: str) -> list[str]:
        """Return every loop that names `resource`, with or without a role on it."""
        indexes = self.senders_by_resource, self.receivers_by_resource, self._roleless_ids
        return sorted({loop_id for index in indexes for loop_id in index.get(resource, ())})

    def list_locks(self, loop_id: str) -> list[str]:
        """Return what a lease of the loop covers: its resources and their exclusion groups."""
        return self.list_resource_locks(self.loops[loop_id].resources)

    def list_resource_locks(self, resources: Collection[str]) -> list[str]:
        return sorted({*resources, *(g for r in resources for g in self._groups_by_resource.get(r, ()))})
