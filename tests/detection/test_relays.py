"""Loop "x" is excluded, and its tuner relays the pushes of "a" to "b". Real agents run in virtual time."""

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, build_coupling, build_scenario
from vantra.simulation.scenario import ReactiveTuner
from vantra.simulation.virtual.runner import run_simulation


def find_verdict(seed, tuner_gain=0.1, direct_gain=0, **plant):
    couplings = [build_coupling("ax", 6), build_coupling("xb", 20), build_coupling("ab", direct_gain)]
    scenario = build_scenario(
        "abcx",
        couplings,
        unavailable_loops={"x": "excluded"},
        reactive_tuners={"x": ReactiveTuner("load", tuner_gain)},
        **plant,
    )
    scenario.plant.channels["x"]["load"] = replace(MODEL, own_gain=0.0)
    verdicts = run_simulation(scenario, seed).verdicts
    return next((row for row in verdicts if (row.sender, row.receiver) == ("a", "b")), None)


def test_coupling_through_a_non_reporting_loop_is_not_claimed_to_be_direct():
    verdict = find_verdict(0, non_reporting_loops=("x",))
    assert (verdict.coupled, tuple(verdict.unheld_loops)) == (True, ("x",))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("tuner_gain", [0.04, 0.1])
def test_response_that_the_reported_parameters_explain_is_no_coupling(tuner_gain, seed):
    verdict = find_verdict(seed, tuner_gain)
    assert verdict is None or (verdict.coupled, tuple(verdict.unheld_loops)) == (False, ("x",))


def test_direct_coupling_beside_a_relay_is_found():
    verdict = find_verdict(0, direct_gain=10)
    assert (verdict.coupled, tuple(verdict.unheld_loops)) == (True, ("x",))
