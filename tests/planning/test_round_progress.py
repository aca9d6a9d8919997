"""Rounds make progress on hard channels."""

from vantra.fleet.model import Settings
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.signal_kinds import SIGNAL_KINDS, build_uniform_scenario


def test_request_that_needs_most_of_a_hold_is_not_deferred_with_the_shortest_pulse():
    scenario = build_uniform_scenario(SIGNAL_KINDS["white"], Settings(min_effect=0.5), 2, 0, 1, 0)
    sweep = IdealSweep(scenario, 0)
    assert len(sweep.run_rounds(max_round_count=60)) == 2
