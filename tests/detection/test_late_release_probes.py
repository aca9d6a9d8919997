"""The release of one probe's response is no effect of the other probe."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="late_release_lists_false_probe")
def test_late_release_adds_no_effect_to_the_other_probe():
    for seed in range(20, 40):
        sweep = ResponseSweep("ab", [Response("ab", 50, release=8, knee=0.3, saturation=0.3)], seed)
        verdict = sweep.run_to_deadline().get("ab")
        assert not (verdict and any(x.probe_index for x in verdict.effects)), seed
