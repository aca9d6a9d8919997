"""A sweep of one pair ends promptly, although its few readings may not calibrate the channel."""

import pytest

from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.fleet.model import Channel

WASHOUT_HOLD_SECONDS = 150  # One before the final verdict: half of the cap, its reference, pulses and a rest.
MAX_IDLE_SECONDS = 60  # In which the two loops do not hold.


@pytest.mark.parametrize("shape", ["linear", "quadratic", "threshold"])
@pytest.mark.parametrize("gain", [4.0, 8.0, 30.0])
def test_confirmed_pair_does_not_wait_for_a_hold_that_nothing_requests(gain, shape):
    receiver = build_loop("b", channels=(Channel("draw", max_lag_seconds=0.0),), parameters={})
    harness = SweepHarness(
        [build_loop("a", channels=()), receiver],
        gain=gain,
        shape=shape,
        trial_seconds=1.0,
        max_hold_seconds=240.0,
        min_rest_seconds=4.0,
    )

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep(timeout=300 + WASHOUT_HOLD_SECONDS)
        assert sweep.progress.coupled_count == 1
        idle_seconds = sweep.finished_at - sweep.started_at - 3600 * sweep.progress.held_loop_hours / 2
        assert idle_seconds < MAX_IDLE_SECONDS
