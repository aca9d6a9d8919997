"""Wrong verdicts that remain. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import Response, ResponsePlant, ResponseSweep


class CalmIntervalPlant(ResponsePlant):
    """The noise of "b" is 0.02 instead of 1 in its readings 6 to 25. Responses must be immediate."""

    reading_count = 0

    def read_channels(self, loop_id, now):
        value = super().read_channels(loop_id, now)["load"]
        self.reading_count += loop_id == "b"
        if loop_id != "b" or not 6 <= self.reading_count <= 25:
            return {"load": value}
        mean = 100 + self.own_gain * self.read_parameters("b", now)["x"]
        mean += sum(x.mean * x.compute_target(self.read_parameters("a", now)["x"]) for x in self.responses)
        return {"load": mean + 0.02 * (value - mean)}


@pytest.mark.xfail(strict=True, reason="calm_interval_lists_false_spread")
def test_temporary_low_noise_adds_no_spread_to_a_mean_effect():
    responses, spreads = [Response("ab", -6)], []
    for seed in range(7):
        sweep = ResponseSweep("ab", responses, seed)
        sweep.plant = CalmIntervalPlant("ab", responses, seed)
        verdict = sweep.run_rounds(20)["a", "b"]
        assert verdict.coupled, seed
        spreads += [(seed, x.effect) for x in verdict.effects if x.moment == "variance"]
    assert not spreads


@pytest.mark.xfail(strict=True, reason="lasting_spread_cleared")
def test_spread_that_follows_the_largest_recent_setpoint_is_not_cleared():
    response = Response("ab", spread=15, knee=0, saturation=1, release=8)
    verdicts = (ResponseSweep("ab", [response], seed).run_rounds(20).get(("a", "b")) for seed in range(10))
    bounds = [x.bounds[0].ruled_out_effect for x in verdicts if x and not x.coupled]
    assert not bounds
