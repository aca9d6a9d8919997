"""Sweeps of couplings that raise only the standard deviation."""

from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from vantra.simulation.scoring import exceeds_rate


def test_smallest_rise_of_the_spread_is_found_where_its_pulses_are_a_large_part_of_the_readings():
    """They must not raise the noise unit, and a mean that they imitate must not use up the trains."""
    pairs = ["ab", "bc", "cd", "da"]
    scenario = build_scenario("abcd", [build_coupling(x, 10, side="low", moment="variance") for x in pairs])
    sweeps = [StrictSweep(scenario, seed).run_rounds() for seed in range(80, 120)]
    assert all(len(verdicts) == 12 for verdicts in sweeps)
    miss_count = sum(not verdicts[tuple(x)].coupled for verdicts in sweeps for x in pairs)
    assert not exceeds_rate(miss_count, len(sweeps) * len(pairs), 0.03)
