"""Ten tuners react to "a", and each moves "b" by less than `min_effect`. "a" has no direct effect on "b"."""

from tests.detection.response_plant import Response, ResponseSweep
from vantra.fleet.model import Settings

RELAYS = "cdefghijkl"


def run_retest(seed, **scenario):
    responses = [
        Response(x + "b", 0.7 * side, side=side, knee=0, saturation=1) for x in RELAYS for side in (1, -1)
    ]
    sweep = ResponseSweep("ab" + RELAYS, responses, seed, **scenario)
    plant = sweep.plant
    plant.choose_values = lambda x, now: {
        "x": -0.78 * plant.read_parameters("a", now + 1)["x"] if x in RELAYS else 0.0
    }
    assert not sweep.run_to_deadline()["ab"].coupled
    sweep.start_retest("b", ["a"])
    return sweep.run_to_deadline()


def test_cleared_loops_hold_for_a_confirmation():
    for seed in range(4):
        assert not run_retest(seed)["ab"].coupled


def test_verdict_names_the_loops_that_exceed_the_held_limit():
    sweep = ResponseSweep("ab" + RELAYS, [Response("ab", 10)], 0, settings=Settings(max_held_fraction=0.5))
    verdict = sweep.run_to_deadline()["ab"]
    assert verdict.coupled
    assert len(verdict.unheld_loops) >= 6
    assert set(verdict.unheld_loops) <= set(RELAYS)
