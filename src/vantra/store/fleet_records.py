"""A fleet version with the history of its loops, and the deltas that lead from one version to the next."""

import math
from collections.abc import Container, Iterable, MutableMapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from vantra.fleet.compatibility import is_harmless_edit
from vantra.fleet.edits import list_replaced_digests
from vantra.fleet.layered_dict import convert_to_dict, copy_mapping
from vantra.fleet.model import Fleet, Loop
from vantra.fleet.patch import FleetPatch, update_entries
from vantra.fleet.topology import ProbeChange, Topology, UnitChange
from vantra.protocol.fleets import MAX_RESTART_COUNT
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import VerdictRow, build_verdict_row

MAX_PREDECESSOR_COUNT = 16
MAX_DIGEST_COUNT = 16  # By loop. A stale value is not recognized after changes of this many others.
# A day of changes in a fleet of 40,000 loops. Their history takes about 5 MB in every process.
MAX_DEPARTED_LOOP_COUNT = 10_000


class FleetHistory(msgspec.Struct, frozen=True, kw_only=True):
    """After `advance_history`, a large field is a `LayeredDict`, which cannot be encoded."""

    # By loop id, the service time of the last change that invalidated its verdicts in that role.
    sender_change_times: MutableMapping[str, float] = {}
    receiver_change_times: MutableMapping[str, float] = {}
    # By loop id, the last fleet version that changed a channel's goal.
    goal_change_versions: MutableMapping[str, int] = {}
    unit_changes: MutableMapping[str, tuple[UnitChange, ...]] = {}  # By loop id, the oldest first.
    probe_changes: MutableMapping[str, tuple[ProbeChange, ...]] = {}  # Likewise.
    # By loop id, the version of the last request that added or changed it, unless that is the first.
    loop_versions: MutableMapping[str, int] = {}
    # By resource id, the last fleet version after which the states of its receivers had to be reconciled.
    resource_versions: MutableMapping[str, int] = {}
    join_times: MutableMapping[str, float] = {}  # By loop id, unless the loop was in the first version.
    # By loop id, the times of the last `MAX_RESTART_COUNT + 1` changes that invalidated any of its verdicts.
    restart_times: MutableMapping[str, tuple[float, ...]] = {}
    # By loop id, the last `list_replaced_digests` of its changes.
    earlier_digests: MutableMapping[str, tuple[bytes, ...]] = {}
    # The removed loops that still have entries above, in the order of their removal.
    departure_times: MutableMapping[str, float] = {}
    placement_times: MutableMapping[
        str, float
    ] = {}  # By loop id: when it last joined a resource as sender or receiver.
    predecessors: MutableMapping[
        str, tuple[str, ...]
    ] = {}  # By loop id: the loops that it has replaced, the last first.

    def get_loop_version(self, loop_id: str) -> int:
        return self.loop_versions.get(loop_id, 1)

    def get_neighborhood_version(self, loop: Loop) -> int:
        """Return the last fleet version that changed the loop's pairs or their measurement, or else 0."""
        return max(self.resource_versions.get(resource, 0) for resource in loop.resources)

    def get_change_time(self, sender: str, receiver: str) -> float:
        return max(
            self.sender_change_times.get(sender, -math.inf),
            self.receiver_change_times.get(receiver, -math.inf),
        )

    def is_verdict_outdated(self, verdict: Verdict) -> bool:
        """Return whether the verdict was measured under another configuration of one of its loops."""
        return verdict.decided_at <= self.get_change_time(verdict.sender, verdict.receiver)

    def build_rows(self, verdicts: Iterable[Verdict], loop_ids: Container[str]) -> list[VerdictRow]:
        """`loop_ids` are the fleet's. A removed loop's verdicts are stored until their reconciliation."""
        return [
            build_verdict_row(x, self.is_verdict_outdated(x))
            for x in verdicts
            if x.sender in loop_ids and x.receiver in loop_ids
        ]

    def is_sender_outdated(self, verdict: Verdict) -> bool:
        """Return whether the verdict's probes may stand for other pushes than the sender's current ones."""
        return verdict.decided_at <= self.sender_change_times.get(verdict.sender, -math.inf)

    def is_receiver_outdated(self, verdict: Verdict) -> bool:
        return verdict.decided_at <= self.receiver_change_times.get(verdict.receiver, -math.inf)


class FleetRecord(FleetHistory, frozen=True):
    fleet: Fleet


def build_record(fleet: Fleet, history: FleetHistory) -> FleetRecord:
    return FleetRecord(fleet, **{name: convert_to_dict(x) for name, x in _get_fields(history).items()})


def _get_fields(history: FleetHistory) -> dict[str, Any]:
    return {name: getattr(history, name) for name in FleetHistory.__struct_fields__}


class FleetDelta(msgspec.Struct, frozen=True, omit_defaults=True):
    """What turns `previous_version` into `version`, which may be higher by more than 1."""

    version: int
    previous_version: int
    time: float
    patch: FleetPatch
    invalidated_senders: tuple[str, ...] = ()  # These two are as in `FleetDifference`.
    invalidated_receivers: tuple[str, ...] = ()
    # By loop and channel id, for the remaining loops that lose a channel or its unit.
    noise_units: dict[str, dict[str, float]] = {}
    successors: dict[str, str] = {}  # By removed loop: the one that replaces it.


def advance_history(
    history: FleetHistory, topology: Topology, deltas: Sequence[FleetDelta]
) -> tuple[FleetHistory, Topology]:
    """Return the version after `deltas`. It shares every unchanged entry with `history` and `topology`."""
    builder = _RecordBuilder(history, topology)
    for delta in deltas:
        builder.add_delta(delta)
    history = builder.record
    return history, topology.apply_patch(builder.patch, history.unit_changes, history.probe_changes)


def apply_deltas(
    record: FleetRecord, topology: Topology, deltas: Sequence[FleetDelta]
) -> tuple[FleetRecord, Topology]:
    """Like `advance_history`, for a complete record. It takes a time in proportion to the fleet."""
    history, topology = advance_history(record, topology, deltas)
    return build_record(topology.fleet, history), topology


def _list_roles(loop: Loop | None) -> set[tuple[str, str]]:
    if loop is None:
        return set()
    observed = {("receiver", x) for channel in loop.channels for x in loop.get_channel_resources(channel)}
    return observed | {("sender", x) for x in loop.resources if loop.parameters}


def _list_unit_changes(
    old: Loop, new: Loop | None, time: float, noise_units: dict[str, float]
) -> list[UnitChange]:
    units = {channel.id: channel.unit for channel in new.channels} if new else {}
    added_ids = tuple(sorted(units.keys() - {channel.id for channel in old.channels}))
    return [
        UnitChange(x.id, x.unit, time, (x.id,) if x.id in units else added_ids, noise_units.get(x.id))
        for x in old.channels
        if units.get(x.id) != x.unit
    ]


class _RecordBuilder:
    """Copies the record's dictionaries once for any number of deltas."""

    def __init__(self, history: FleetHistory, topology: Topology) -> None:
        self.record = FleetHistory(**{name: copy_mapping(x) for name, x in _get_fields(history).items()})
        self.patch = FleetPatch()
        self._topology = topology

    def add_delta(self, delta: FleetDelta) -> None:
        record = self.record
        for loop_id in delta.invalidated_senders:
            self._record_probes(self._get_loop(loop_id), delta.time)
            record.sender_change_times[loop_id] = delta.time
        record.receiver_change_times.update(dict.fromkeys(delta.invalidated_receivers, delta.time))
        for loop_id in dict.fromkeys(delta.invalidated_senders + delta.invalidated_receivers):
            earlier_times = record.restart_times.get(loop_id, ())[-MAX_RESTART_COUNT:]
            record.restart_times[loop_id] = (*earlier_times, delta.time)
        replaced_loops = [(self._get_loop(x), record.predecessors.get(x, ())) for x in delta.successors]
        for loop_id, loop in delta.patch.loops.items():
            self._replace_loop(loop_id, loop, delta)
        for old, predecessors in replaced_loops:
            if old and (new := self._get_loop(delta.successors[old.id])):
                record.predecessors[new.id] = (old.id, *predecessors)[:MAX_PREDECESSOR_COUNT]
                self._inherit_history(old, new, delta)
        self.patch.resources.update(delta.patch.resources)
        if delta.patch.settings:
            self.patch = replace(self.patch, settings=delta.patch.settings)
            old_resources = {resource.id: resource for resource in self._topology.fleet.resources}
            resources = update_entries(old_resources, self.patch.resources)
            record.resource_versions.update(dict.fromkeys(resources, delta.version))
        for resource_id, resource in delta.patch.resources.items():
            if resource is None:
                record.resource_versions.pop(resource_id, None)

    def _get_loop(self, loop_id: str) -> Loop | None:
        return self.patch.loops.get(loop_id, self._topology.loops.get(loop_id))

    def _replace_loop(self, loop_id: str, loop: Loop | None, delta: FleetDelta) -> None:
        record, old = self.record, self._get_loop(loop_id)
        self.patch.loops[loop_id] = loop
        record.loop_versions[loop_id] = delta.patch.loop_versions.get(loop_id, delta.version)
        record.departure_times.pop(loop_id, None)
        if not (old and loop and is_harmless_edit(old, loop)):
            resources = (resource for x in (old, loop) if x for resource in x.resources)
            record.resource_versions.update(dict.fromkeys(resources, delta.version))
        if loop and not _list_roles(loop) <= _list_roles(old):
            record.placement_times[loop_id] = delta.time
        if old:
            self._record_channels(old, loop, delta)
            digests = (*record.earlier_digests.get(loop_id, ()), *list_replaced_digests(old, loop).values())
            record.earlier_digests[loop_id] = digests[-MAX_DIGEST_COUNT:]
        else:
            for times in (record.sender_change_times, record.receiver_change_times, record.join_times):
                times[loop_id] = delta.time
        if loop is None:
            self._record_probes(old, delta.time)
            self._record_departure(loop_id, delta.time)

    def _inherit_history(self, old: Loop, new: Loop, delta: FleetDelta) -> None:
        """Inherited verdicts have the probes and units of `old`, as if it had become `new` at its join."""
        record = self.record
        record.resource_versions.update(dict.fromkeys(new.resources, delta.version))
        if (time := record.join_times.get(new.id)) is None:
            return
        probes = [replace(x, time=min(x.time, time)) for x in record.probe_changes.get(old.id, ())]
        units = [x for x in record.unit_changes.get(old.id, ()) if x.time < time]
        units += _list_unit_changes(old, new, time, {})
        record.probe_changes[new.id] = (
            *probes[-MAX_PREDECESSOR_COUNT:],
            *record.probe_changes.get(new.id, ()),
        )
        record.unit_changes[new.id] = (*units, *record.unit_changes.get(new.id, ()))

    def _record_departure(self, loop_id: str, time: float) -> None:
        """Its units and probes stay: it may return with other ones, and its diagnosis is retained."""
        record = self.record
        for values in (
            record.sender_change_times,
            record.receiver_change_times,
            record.goal_change_versions,
            record.loop_versions,
            record.join_times,
            record.predecessors,
            record.placement_times,
            record.restart_times,
        ):
            values.pop(loop_id, None)
        record.departure_times[loop_id] = time
        if len(record.departure_times) > MAX_DEPARTED_LOOP_COUNT:
            oldest_id = next(iter(record.departure_times))
            for history in (
                record.departure_times,
                record.earlier_digests,
                record.unit_changes,
                record.probe_changes,
            ):
                history.pop(oldest_id, None)

    def _record_probes(self, old: Loop | None, time: float) -> None:
        if old and old.parameters:
            changes = self.record.probe_changes
            changes[old.id] = (*changes.get(old.id, ()), ProbeChange(old.parameters, old.probes, time))

    def _record_channels(self, old: Loop, new: Loop | None, delta: FleetDelta) -> None:
        record, goals = self.record, {x.id: x.goal for x in new.channels} if new else {}
        if any(goals.get(x.id, x.goal) != x.goal for x in old.channels):
            record.goal_change_versions[old.id] = delta.version
        if changes := _list_unit_changes(old, new, delta.time, delta.noise_units.get(old.id, {})):
            record.unit_changes[old.id] = (*record.unit_changes.get(old.id, ()), *changes)
