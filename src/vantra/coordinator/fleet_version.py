"""One immutable version of the fleet, in memory."""

import functools

from vantra.fleet.topology import Topology
from vantra.store.fleet_records import FleetDelta, FleetHistory, FleetRecord, advance_history, build_record


class FleetVersion:
    def __init__(self, version: int, record: FleetHistory, topology: Topology | None = None) -> None:
        """Without its `topology`, `record` must be a `FleetRecord`, and this is CPU-bound."""
        if topology is None:
            assert isinstance(record, FleetRecord)
            topology = Topology(record.fleet, record.unit_changes, record.probe_changes)
        self.version = version
        self.record: FleetHistory = record
        self.topology = topology

    @functools.cached_property
    def owners(self) -> frozenset[str]:
        return frozenset(loop.owner for loop in self.topology.loops.values())

    def build_record(self) -> FleetRecord:
        """It takes a time in proportion to the fleet."""
        return build_record(self.topology.fleet, self.record)

    def has_same_receiver(self, earlier: "FleetVersion", loop_id: str) -> bool:
        """Return whether the loop's readings mean the same in this version and in `earlier`."""
        times, earlier_times = self.record.receiver_change_times, earlier.record.receiver_change_times
        return loop_id in self.topology.loops and times.get(loop_id) == earlier_times.get(loop_id)

    def has_same_sender(self, earlier: "FleetVersion", loop_id: str) -> bool:
        times, earlier_times = self.record.sender_change_times, earlier.record.sender_change_times
        return loop_id in self.topology.loops and times.get(loop_id) == earlier_times.get(loop_id)

    def apply_deltas(self, deltas: list[FleetDelta]) -> "FleetVersion":
        if not deltas:
            return self
        return FleetVersion(deltas[-1].version, *advance_history(self.record, self.topology, deltas))
