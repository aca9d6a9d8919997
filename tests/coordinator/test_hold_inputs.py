"""The detector gives the same result on a receiver's neighborhood as on the whole fleet and round."""

import pytest
from msgspec.structs import replace

from tests.coordinator.test_batching import encode_trial_logs
from vantra.coordinator.analysis.hold_inputs import decode_inputs, encode_inputs
from vantra.coordinator.analysis.packed_observation import pack_observation
from vantra.detection.analysis import analyze_hold
from vantra.experiment.demand import compute_held_limit
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import Scenario

LOOP_COUNT = 24


def build_sweep(max_held_fraction):
    scenario = generate_scenario(GeneratorOptions(LOOP_COUNT, 1, resource_multiplier=8))
    loops = tuple(replace(loop, fenced_actuator=False) for loop in scenario.fleet.loops)
    settings = replace(scenario.fleet.settings, max_held_fraction=max_held_fraction)
    return IdealSweep(Scenario(replace(scenario.fleet, loops=loops, settings=settings), scenario.plant), 0)


@pytest.mark.parametrize("max_held_fraction", [1.0, 0.7])
def test_neighborhood_gives_the_result_of_the_whole_fleet(max_held_fraction):
    sweep, verdict_count, neighborhood_sizes = build_sweep(max_held_fraction), 0, []
    while (plan := sweep.plan_round()) and plan.id <= 8:
        results = sweep.execute_round(plan)
        for observation, context in results:
            state, context = sweep.states[observation.loop], encode_trial_logs(context, sweep.topology)
            decoded, selected = decode_inputs(encode_inputs(pack_observation(observation), context))
            assert selected.current_topology.settings.max_held_fraction == max_held_fraction
            assert compute_held_limit(selected.current_topology) == compute_held_limit(sweep.topology)
            analysis = analyze_hold(state, decoded, selected)
            assert analysis == analyze_hold(state, observation, context)
            verdict_count += len(analysis.new_verdicts)
            neighborhood_sizes.append(len(selected.round_index.topology.loops))
        sweep.analyze_holds(results)
    assert verdict_count >= 20
    assert min(neighborhood_sizes) < LOOP_COUNT / 2
