"""On a channel whose noise varies over hours, the stated bounds hold."""

import numpy as np

from tests.detection.sweeps import StrictSweep
from vantra.fleet.model import Settings
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario


def test_noise_above_its_average_for_a_quarter_of_the_time_leaves_the_bounds_true():
    """The couplings are at `min_effect` for the average noise, and so below it for some receivers."""
    deviations = np.repeat([0.6, 0.6, 0.6, 1.7], 1000)
    kind, missed_count, wrong_count, count = (
        SignalKind(trace=np.random.default_rng(0).normal(0, deviations).tolist()),
        0,
        0,
        0,
    )
    for seed in range(3):
        scenario = build_uniform_scenario(kind, Settings(), 10, 0.2, Settings().min_effect, seed)
        verdicts = StrictSweep(scenario, seed).run_rounds()
        for coupling in scenario.plant.couplings:
            verdict, count = verdicts[coupling.sender, coupling.receiver], count + 1
            missed_count += not verdict.coupled
            wrong_count += not verdict.coupled and verdict.ruled_out_effect < abs(coupling.gain)
    assert not exceeds_rate(missed_count, count, 0.1)
    assert not exceeds_rate(wrong_count, count, 0.025)
