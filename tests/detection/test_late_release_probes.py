"""The release of one probe's response is no effect of the other probe, and hides none."""

import itertools

import pytest

from tests.detection.response_plant import Response, ResponseSweep, find_effect

WITHIN_TRIALS = {"knee": 0.3, "saturation": 0.3}


def test_late_release_adds_no_effect_to_the_other_probe():
    for seed in range(20, 40):
        sweep = ResponseSweep("ab", [Response("ab", 50, release=8, **WITHIN_TRIALS)], seed)
        verdict = sweep.run_to_deadline().get("ab")
        assert not (verdict and any(x.probe_index for x in verdict.effects)), seed


def test_both_probes_are_listed_if_both_have_a_late_release():
    responses = [Response("ab", x, side=y, release=8, **WITHIN_TRIALS) for x, y in ((50, 1), (20, -1))]
    for seed in range(5):
        verdict = ResponseSweep("ab", responses, seed).run_to_deadline()["ab"]
        assert [find_effect(verdict, x).effect for x in (0, 1)] == pytest.approx([50, 20], abs=2), seed


def test_confirmed_late_release_is_no_recurring_load():
    """One spike starts the search for a load. The other probe's pulses would never meet this one."""
    for seed in range(4):
        sweep, counter = ResponseSweep("ab", [Response("ab", 50, release=8)], seed), itertools.count()
        sweep.plant.convert_reading = lambda loop_id, value, counter=counter: (
            value + 50 * (loop_id == "b" and next(counter) % 150 == 40)
        )
        sweep.run_rounds(14)
        assert sweep.states["b"].verdicts[0].coupled and not sweep.states["b"].open_senders, seed
