"""One partition of the fleet, with its planner."""

import asyncio
import copy

from vantra.coordinator.sweeps.work import Planner, SenderPlanner, Workloads
from vantra.planning.rounds.planner import RoundPlanner
from vantra.planning.sweeps.effort import compute_round_limit
from vantra.planning.sweeps.ledger import compute_takeover_seconds
from vantra.planning.sweeps.partitions import Partition
from vantra.planning.sweeps.projections import ProjectionHistory
from vantra.planning.sweeps.workload import WorkloadModel


class Component:
    """The constructor is CPU-bound."""

    def __init__(self, partition_id: str, partition: Partition) -> None:
        topology = partition.topology
        loops, settings = topology.loops.values(), topology.settings
        self.id = partition_id
        self.partition = partition
        self.topology = topology
        self.receiver_topology = partition.receiver_topology  # Of the loops whose pairs it decides.
        self.planner: Planner = RoundPlanner(topology)
        self.workloads: Workloads = WorkloadModel(topology)
        self.projections = ProjectionHistory()
        self.guardrail_loops = [loop for loop in loops if any(x.has_guardrail for x in loop.channels)]
        self.round_limit = compute_round_limit(topology)
        self.takeover_seconds = max(compute_takeover_seconds(loop, settings) for loop in loops)
        self.max_hold_seconds = max(loop.get_max_hold_seconds(settings) for loop in loops)
        self.has_new_conditions = asyncio.Event()

    def replace_planner(self, planner: SenderPlanner) -> "Component":
        """Return a copy that shares `has_new_conditions`."""
        component = copy.copy(self)
        component.planner = component.workloads = planner
        return component
