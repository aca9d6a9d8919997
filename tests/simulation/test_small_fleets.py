"""Few loops with short pulses and strong couplings, whose responses make up most changes of a channel."""

import pytest

from tests.simulation.schedules import (
    create_coupling,
    create_loops,
    create_scenario,
    get_final_map,
    run_faults,
)
from vantra.simulation.scenario import ChannelModel


def count_misses(loop_ids, model, max_lag_seconds, gains, seeds):
    pairs = [(sender, receiver) for sender in loop_ids for receiver in loop_ids if sender != receiver]
    couplings = [create_coupling(*pair, gains[index % len(gains)]) for index, pair in enumerate(pairs)]
    loops = create_loops(loop_ids, max_lag_seconds)
    scenario = create_scenario(loops, couplings, model, min_effect=20, min_rest_seconds=30)
    maps = (get_final_map(run_faults(scenario=scenario, seed=seed)) for seed in seeds)
    return sum(not verdicts.get(pair) for verdicts in maps for pair in pairs)


@pytest.mark.parametrize("loop_ids", ["ab", "abcd"])
def test_immediate_responses_do_not_enter_the_noise_unit(loop_ids):
    assert count_misses(loop_ids, ChannelModel(1.0, own_gain=0), 0, [100, -600], range(20)) == 0


def test_lagged_responses_do_not_enter_the_noise_unit():
    model = ChannelModel(1.0, own_gain=10, time_constant_seconds=20)
    assert count_misses("abcd", model, None, [100, -40], range(8)) <= 9  # A tenth of 96.
