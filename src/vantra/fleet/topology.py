"""Indexes over a validated fleet: which loop can reach which."""

import copy
import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.patch import FleetPatch, update_entries
from vantra.fleet.probes import Level

# Two topologies that are more patches apart are compared loop by loop.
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
        self.fleet = fleet
        self.settings = fleet.settings
        self.loops: dict[str, Loop] = {loop.id: loop for loop in sorted(fleet.loops, key=lambda x: x.id)}
        self.loop_ids = list(self.loops)
        self.resource_kinds = {resource.id: resource.kind for resource in fleet.resources}
        self.senders_by_resource: dict[str, list[str]] = {r.id: [] for r in fleet.resources}
        self.receivers_by_resource: dict[str, list[str]] = {r.id: [] for r in fleet.resources}
        self._groups_by_resource = _index_exclusion_groups(fleet.settings)
        for loop in self.loops.values():
            for resource in loop.resources if loop.parameters else ():
                self.senders_by_resource[resource].append(loop.id)
            for resource in self.list_observed_resources(loop.id):
                self.receivers_by_resource[resource].append(loop.id)

    def apply_patch(
        self,
        patch: FleetPatch,
        unit_changes: Mapping[str, Sequence[UnitChange]] | None = None,
        probe_changes: Mapping[str, Sequence[ProbeChange]] | None = None,
        *,
        sorts_loops: bool = True,
    ) -> "Topology":
        """Return the topology of the patched fleet. Only the changed resources are indexed again.

        Without `sorts_loops`, new loops come last. That takes a fifth of the time, and suffices for lookups.
        """
        result = copy.copy(self)
        result.unit_changes, result.probe_changes = unit_changes or {}, probe_changes or {}
        result._lineage = (*self._lineage[-MAX_LINEAGE_LENGTH:], _Step(tuple(patch.loops)))
        result.loops = update_entries(self.loops, patch.loops)
        result.loop_ids = list(result.loops)
        if sorts_loops and any(x not in self.loops for x in patch.loops):
            result.loop_ids.sort()
            result.loops = dict(
                zip(result.loop_ids, map(result.loops.__getitem__, result.loop_ids), strict=True)
            )
        resources = self.fleet.resources
        if patch.resources:
            resources = tuple(update_entries({x.id: x for x in resources}, patch.resources).values())
            result.resource_kinds = {resource.id: resource.kind for resource in resources}
        if patch.settings:
            result.settings = patch.settings
            result._groups_by_resource = _index_exclusion_groups(patch.settings)
        result.fleet = Fleet(resources, tuple(result.loops.values()), result.settings)
        result._index_members(self, patch)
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
            members: dict[str, list[str]], added: dict[str, list[str]]
        ) -> dict[str, list[str]]:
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
        loop_ids: Iterable[str] = itertools.chain(self.loops, old.loops)
        if common := next((step for step in reversed(old._lineage) if step in self._lineage), None):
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

    def list_locks(self, loop_id: str) -> list[str]:
        """Return what a lease of the loop covers: its resources and their exclusion groups."""
        return self.list_resource_locks(self.loops[loop_id].resources)

    def list_resource_locks(self, resources: Collection[str]) -> list[str]:
        return sorted({*resources, *(g for r in resources for g in self._groups_by_resource.get(r, ()))})
