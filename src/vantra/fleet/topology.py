"""Indexes over a validated fleet: which loop can reach which."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Parameter
from vantra.fleet.probes import Level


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


class Topology:
    """An immutable view of one fleet version. Sequences of loop ids are sorted."""

    def __init__(
        self,
        fleet: Fleet,
        unit_changes: Mapping[str, Sequence[UnitChange]] | None = None,
        probe_changes: Mapping[str, Sequence[ProbeChange]] | None = None,
    ) -> None:
        """The changes are those of earlier fleet versions, by loop id and the oldest first."""
        self.unit_changes = unit_changes or {}
        self.probe_changes = probe_changes or {}
        self.fleet = fleet
        self.settings = fleet.settings
        self.loops: dict[str, Loop] = {loop.id: loop for loop in sorted(fleet.loops, key=lambda x: x.id)}
        self.loop_ids = list(self.loops)
        self.resource_kinds = {resource.id: resource.kind for resource in fleet.resources}
        self.senders_by_resource: dict[str, list[str]] = {r.id: [] for r in fleet.resources}
        self.receivers_by_resource: dict[str, list[str]] = {r.id: [] for r in fleet.resources}
        self._groups_by_resource: dict[str, list[str]] = {}
        for loop in self.loops.values():
            for resource in loop.resources if loop.parameters else ():
                self.senders_by_resource[resource].append(loop.id)
            for resource in self.list_observed_resources(loop.id):
                self.receivers_by_resource[resource].append(loop.id)
        for group in fleet.settings.exclusion_groups:
            for resource in group:
                self._groups_by_resource.setdefault(resource, []).append("group:" + "+".join(sorted(group)))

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
        resources = self.loops[loop_id].resources
        return sorted({*resources, *(g for r in resources for g in self._groups_by_resource.get(r, ()))})
