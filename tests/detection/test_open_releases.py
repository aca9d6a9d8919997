"""Late releases that remain wrong. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep


@pytest.mark.xfail(strict=True, reason="release_beyond_washout_cleared")
def test_release_that_outlasts_a_washout_is_not_cleared():
    for seed in range(3):
        sweep = ResponseSweep("ab", [Response("ab", 50, release=120, knee=0.3, saturation=0.3)], seed)
        verdict = sweep.run_rounds(12).get(("a", "b"))
        assert not verdict or verdict.coupled
