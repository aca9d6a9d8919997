"""The plan of a sweep, as a change review needs it."""

import math

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.estimate import estimate_sweep
from vantra.planning.sweeps.scope import compute_fleet_digest, list_guarded_resources
from vantra.protocol.sweeps import LoopPlan, SweepPlan


def build_sweep_plan(topology: Topology) -> SweepPlan:
    estimate = estimate_sweep(topology)
    guarded_resources = list_guarded_resources(topology.loops.values())
    return SweepPlan(
        format_version=1,
        fleet_digest=compute_fleet_digest(topology),
        pair_count=sum(len(topology.list_senders(loop_id)) for loop_id in topology.loops),
        held_loop_hours=round(estimate.held_loop_hours, 4),
        sweep_hours=round(estimate.sweep_hours, 4),
        peak_held_fraction=topology.settings.max_held_fraction,
        problems=tuple(estimate.problems),
        resources_without_guardrail=tuple(sorted(topology.senders_by_resource.keys() - guarded_resources)),
        loops=tuple(
            LoopPlan(
                loop.id,
                loop.owner,
                loop.get_neutral_values(),
                tuple(map(loop.compute_push_values, range(loop.probe_count))),
                round(estimate.loops[loop.id].hold_seconds),
                math.ceil(estimate.loops[loop.id].max_hold_seconds),
                estimate.loops[loop.id].max_pulse_count,
            )
            for loop in topology.loops.values()
        ),
    )
