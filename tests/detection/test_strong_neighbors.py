"""The exploration of strong neighbors on a lagged channel must not distort the channel's model."""

import itertools
import random

import pytest

from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from vantra.detection.receiver import summarize_channels
from vantra.fleet.model import Settings
from vantra.simulation.scenario import ChannelModel
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario


@pytest.mark.parametrize(
    "model",
    [
        pytest.param(ChannelModel(1, own_gain=300, time_constant_seconds=30), id="declared_lag"),
        pytest.param(ChannelModel(1, own_gain=60, time_constant_seconds=40), id="weak_own_response"),
        pytest.param(ChannelModel(1, own_gain=300, time_constant_seconds=60, delay_seconds=20), id="delay"),
    ],
)
def test_strong_neighbors_distort_neither_the_noise_unit_nor_the_lag(model):
    kind = SignalKind(model, declared_lag_seconds=30, strong_fraction=0.3)
    scenario = build_uniform_scenario(kind, Settings(), 18, 0, 0, 0)
    sweep = StrictSweep(scenario, 0)
    verdicts = sweep.run_rounds()
    assert len(verdicts) == 18 * 17
    assert all(verdicts[coupling.sender, coupling.receiver].coupled for coupling in scenario.plant.couplings)
    cleared = [verdict for verdict in verdicts.values() if not verdict.coupled]
    assert max(verdict.ruled_out_effect for verdict in cleared) < 1.25 * Settings().min_effect
    lag_seconds = model.time_constant_seconds + model.delay_seconds
    assert min(verdict.ruled_out_lag_seconds for verdict in cleared) > 0.8 * lag_seconds
    for loop in scenario.fleet.loops:
        lag = summarize_channels(sweep.states[loop.id], loop, Settings())["load"].own_lag
        assert lag.time_constant == pytest.approx(model.time_constant_seconds, rel=0.2)
        assert lag.delay == pytest.approx(model.delay_seconds, abs=7.5)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("delay_seconds", [0, 20])
def test_channel_that_never_settles_between_short_pulses_clears_no_coupling(delay_seconds, seed):
    rng, pairs = random.Random(seed), list(itertools.permutations("abcd", 2))
    couplings = [build_coupling(pair, rng.choice((-800, 800)) * 25 ** rng.random()) for pair in pairs]
    model = ChannelModel(1, own_gain=300, time_constant_seconds=30, delay_seconds=delay_seconds)
    scenario = build_scenario("abcd", couplings, model=model, settings=Settings(min_effect=200))
    verdicts = StrictSweep(scenario, seed).run_rounds()
    assert all(verdicts[pair].coupled for pair in pairs)
