"""A verdict that does not repeat the push of a daily effect keeps its time of day."""

import dataclasses

from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.simulation.plant import Plant

HOUR = 3600
SCENARIO = build_scenario("ab", [build_coupling("ab", 40, shape="threshold", active_hours=(0, 8))])


def is_coupled_in_next_sweep(sweep, hour, amplitude):
    sweep.constraints["a"] = LoopConstraint(amplitude=amplitude)
    sweep.time = (sweep.time // (7 * DAY_SECONDS) + 1) * 7 * DAY_SECONDS + hour * HOUR
    sweep.start_sweep()
    return sweep.run_rounds()["a", "b"].coupled


def test_daily_coupling_is_found_again_after_clearances_at_a_reduced_amplitude():
    sweep = ChangingSweep(SCENARIO, 0)
    assert is_coupled_in_next_sweep(sweep, 1, 1.0)
    assert not is_coupled_in_next_sweep(sweep, 1, 0.25)
    assert not is_coupled_in_next_sweep(sweep, 11, 0.25)
    assert sweep.time % (7 * DAY_SECONDS) < 20 * HOUR, "the reduced push has waited for the time of day"
    assert is_coupled_in_next_sweep(sweep, 11, 1.0)


def test_time_of_day_is_forgotten_once_the_full_push_rules_the_coupling_out():
    sweep = ChangingSweep(SCENARIO, 0)
    assert is_coupled_in_next_sweep(sweep, 1, 1.0)
    assert not is_coupled_in_next_sweep(sweep, 1, 0.25)
    sweep.plant = Plant(dataclasses.replace(SCENARIO, plant=replace(SCENARIO.plant, couplings=())), 1)
    assert not is_coupled_in_next_sweep(sweep, 11, 1.0)
    assert not sweep.get_pair("a", "b").former_responses
