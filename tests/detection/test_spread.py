"""Sweeps of couplings that raise only the standard deviation."""

from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.simulation.scoring import exceeds_rate


def test_smallest_rise_of_the_spread_is_found_where_its_pulses_are_a_large_part_of_the_readings():
    """They must not raise the noise unit, and a mean that they imitate must not use up the trains."""
    pairs = ["ab", "bc", "cd", "da"]
    scenario = build_scenario("abcd", [build_coupling(x, 10, side="low", moment="variance") for x in pairs])
    sweeps = [StrictSweep(scenario, seed).run_rounds() for seed in range(80, 120)]
    assert all(len(verdicts) == 12 for verdicts in sweeps)
    miss_count = sum(not verdicts[tuple(x)].coupled for verdicts in sweeps for x in pairs)
    assert not exceeds_rate(miss_count, len(sweeps) * len(pairs), 0.03)


def test_constant_effect_on_the_mean_replaces_a_spread_that_an_earlier_fit_assumed():
    """A fit that expects a spread leaves the mean in its residuals, whose edges resemble that spread."""
    channel, hold = build_channel(), Hold(width=2, reference=10)
    for seed in range(3):
        if seed == 2:  # As after a hold in which another sender's exploration was taken for noise.
            channel.tests[["effect", "error", "score", "is_variance"]][0] = 25.0, 6.0, 4.0, True
        hold.is_cleared(channel, 30 * hold.compute_response() + hold.draw_noise(seed))
    effect, error, is_variance = channel.tests[["effect", "error", "is_variance"]][0].item()
    assert not is_variance
    assert abs(effect - 30) < 3 * error < 3
