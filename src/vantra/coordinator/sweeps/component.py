"""One independent part of the fleet."""

import asyncio
import copy

from vantra.coordinator.sweeps.work import Planner, SenderPlanner, Workloads
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundPlanner
from vantra.planning.sweeps.effort import compute_round_limit
from vantra.planning.sweeps.ledger import compute_takeover_seconds
from vantra.planning.sweeps.projections import ProjectionHistory
from vantra.planning.sweeps.workload import WorkloadModel


def get_component_id(topology: Topology) -> str:
    """Return an id that stays when loops join and leave."""
    return min(topology.resource_kinds)


class Component:
    """A sub-fleet and its planner. The constructor is CPU-bound."""

    def __init__(self, topology: Topology) -> None:
        loops, settings = topology.loops.values(), topology.settings
        self.id = get_component_id(topology)
        self.topology = topology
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
