"""The plan of a sweep, as a change review needs it."""

import math

from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.estimate import find_problems
from vantra.planning.sweeps.scope import compute_fleet_digest, count_pairs, list_guarded_resources
from vantra.protocol.sweeps import LoopCost, LoopPlan, SweepCost, SweepPlan

# A plan's bounds are enforced, so they leave room for retries and for a more difficult plant.
HOLD_BOUND_FACTOR = 4.0
HOLD_BOUND_EXTRA_TRIALS = 1000
PULSE_BOUND_FACTOR = 10
PULSE_BOUND_EXTRA_COUNT = 200


def build_sweep_plan(
    topology: Topology, estimate: SweepCost, unlimited: SweepCost | None = None
) -> SweepPlan:
    """If budgets limit `estimate`, the bounds follow the `unlimited` cost, because a budget may be raised."""
    held_seconds = sum(estimate.loops[x.id].held_seconds for x in topology.loops.values() if x.parameters)
    guarded_resources = list_guarded_resources(topology.loops.values())
    return SweepPlan(
        format_version=1,
        fleet_digest=compute_fleet_digest(topology),
        pair_count=count_pairs(topology),
        held_loop_hours=round(held_seconds / 3600, 4),
        sweep_hours=round(estimate.active_seconds / 3600, 4),
        peak_held_fraction=topology.settings.max_held_fraction,
        problems=tuple(find_problems(topology)),
        resources_without_guardrail=tuple(sorted(topology.senders_by_resource.keys() - guarded_resources)),
        loops=tuple(
            _build_loop_plan(x, topology.settings, estimate.loops[x.id], (unlimited or estimate).loops[x.id])
            for x in topology.loops.values()
        ),
    )


def _build_loop_plan(loop: Loop, settings: Settings, expected: LoopCost, cost: LoopCost) -> LoopPlan:
    extra_seconds = HOLD_BOUND_EXTRA_TRIALS * loop.get_trial_seconds(settings)
    return LoopPlan(
        loop.id,
        loop.owner,
        loop.get_neutral_values(),
        tuple(map(loop.compute_push_values, range(loop.probe_count))),
        round(expected.held_seconds),
        math.ceil(cost.held_seconds and HOLD_BOUND_FACTOR * cost.held_seconds + extra_seconds),
        math.ceil(loop.probe_count and PULSE_BOUND_FACTOR * cost.pulse_count + PULSE_BOUND_EXTRA_COUNT),
    )
