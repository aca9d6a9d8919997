"""Late releases and onsets that remain wrong. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep, assert_coupled_or_kept_open, find_effect

WITHIN_TRIALS = {"knee": 0.3, "saturation": 0.3}


@pytest.mark.xfail(strict=True, reason="release_beyond_washout_cleared")
def test_release_that_outlasts_a_washout_is_not_cleared():
    for seed in range(3):
        sweep = ResponseSweep("ab", [Response("ab", 50, release=120, knee=0.3, saturation=0.3)], seed)
        assert_coupled_or_kept_open(sweep, 12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small_late_release_cleared")
def test_late_release_just_above_min_effect_is_rarely_cleared():
    response = Response("ab", 2.2, release=30, **WITHIN_TRIALS)
    verdicts = [ResponseSweep("ab", [response], seed).run_rounds(5).get(("a", "b")) for seed in range(20)]
    assert sum(not x.coupled for x in verdicts if x) <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two_part_release_missized")
def test_immediate_part_and_late_release_of_one_probe_are_sized_together():
    responses = [Response("ab", 50, release=30, **WITHIN_TRIALS), Response("ab", -8)]
    for seed in range(10):
        effect = find_effect(ResponseSweep("ab", responses, seed).run_to_deadline()["ab"], 0)
        assert effect.effect == pytest.approx(42, abs=3 * effect.effect_error), seed


def test_delayed_timeouts_are_not_cleared_on_a_channel_without_timeouts_at_neutral():
    response = Response("ab", outlier_rate=0.6, delay=16)
    for seed in range(10):
        assert_coupled_or_kept_open(ResponseSweep("ab", [response], seed), 12)
