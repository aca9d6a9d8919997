"""Sizes of responses whose slow part the first pushes barely show."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep


def count_wrong_sizes(responses, seed_count):
    verdicts = [ResponseSweep("abc", responses, seed).run_to_deadline()["ab"] for seed in range(seed_count)]
    expected = sum(x.mean for x in responses)
    return sum(abs(x.effect - expected) > 2 * x.effect_error for x in verdicts)


def test_response_that_is_half_slow_is_sized_within_two_errors():
    assert count_wrong_sizes([Response("ab", 8), Response("ab", 8, rise=20, fall=20)], 20) <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W4")
@pytest.mark.parametrize(
    "responses",
    [[Response("ab", 40), Response("ab", 10, rise=30, fall=30)], [Response("ab", 20, rise=8, fall=2)]],
    ids=["small_slow_part", "backlog"],
)
def test_response_that_short_pushes_understate_is_sized_within_two_errors(responses):
    assert count_wrong_sizes(responses, 16) <= 1
