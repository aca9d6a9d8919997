"""Late releases and onsets that remain wrong. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep, find_effect

WITHIN_TRIALS = {"knee": 0.3, "saturation": 0.3}


@pytest.mark.xfail(strict=True, reason="release_beyond_washout_cleared")
def test_release_that_outlasts_a_washout_is_not_cleared():
    for seed in range(3):
        sweep = ResponseSweep("ab", [Response("ab", 50, release=120, knee=0.3, saturation=0.3)], seed)
        verdict = sweep.run_rounds(12).get(("a", "b"))
        assert not verdict or verdict.coupled


@pytest.mark.xfail(strict=True, reason="confirmed_probe_hides_late_release")
def test_late_release_is_listed_beside_an_immediate_effect_of_the_other_probe():
    responses = [Response("ab", 50, release=30, **WITHIN_TRIALS), Response("ab", -8, side=-1)]
    for seed in range(3):
        verdict = ResponseSweep("ab", responses, seed).run_to_deadline()["ab"]
        assert verdict.is_provisional or find_effect(verdict, 0), (seed, verdict)


@pytest.mark.xfail(strict=True, reason="delayed_first_timeouts_cleared")
def test_delayed_timeouts_are_not_cleared_on_a_channel_without_timeouts_at_neutral():
    response = Response("ab", outlier_rate=0.6, delay=16)
    for seed in range(10):
        verdict = ResponseSweep("ab", [response], seed).run_rounds(12).get(("a", "b"))
        assert not verdict or verdict.coupled, (seed, verdict)
