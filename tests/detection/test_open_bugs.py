"""Wrong clearances and sizes that remain. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep


@pytest.mark.parametrize(
    "loop_ids", ["abcdef", pytest.param("abcdefgh", marks=pytest.mark.xfail(strict=True, reason="W5"))]
)
def test_large_coupling_that_is_inactive_in_the_first_round_is_not_cleared(loop_ids):
    pairs, cleared_count = ["ab", "bc", "cd", "de", "ef", "fa"], 0
    for seed in range(8):
        sweep = ResponseSweep(loop_ids, [], seed)
        sweep.run_rounds(1)
        sweep.plant.responses = [Response(x, 20) for x in pairs]
        verdicts = sweep.run_to_deadline()
        cleared_count += sum(not verdicts[x].coupled for x in pairs)
    assert cleared_count == 0


@pytest.mark.parametrize(
    "loop_ids", ["abcdef", pytest.param("abcdefgh", marks=pytest.mark.xfail(strict=True, reason="W9"))]
)
def test_response_that_needs_two_minutes_of_load_is_not_cleared(loop_ids):
    sweeps = (ResponseSweep(loop_ids, [Response("ab", 50, onset=8)], seed) for seed in range(3))
    assert all(sweep.run_to_deadline()["ab"].coupled for sweep in sweeps)
