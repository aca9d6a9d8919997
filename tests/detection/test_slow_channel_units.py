"""Lagged responses to strong neighbors pass neither for noise nor for a change of the gain."""

import itertools
import random

import pytest

from tests.detection.sweeps import build_coupling, build_scenario
from vantra.detection.evidence import decode_evidence
from vantra.detection.receiver import summarize_channels
from vantra.fleet.model import Settings
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import ChannelModel


def run_sweep(seed, max_loop_count, max_hold_seconds):
    """Return the sweep, and the largest noise unit of its channels, whose true unit is 1."""
    rng = random.Random(seed)
    loop_ids, min_effect = "abcdef"[: rng.randint(2, max_loop_count)], 10 * 20 ** rng.random()
    model = ChannelModel(1, own_gain=300, time_constant_seconds=rng.uniform(10, 90), delay_seconds=20)
    pairs = itertools.permutations(loop_ids, 2)
    couplings = [build_coupling(x, rng.choice((-4, 4)) * min_effect * 25 ** rng.random()) for x in pairs]
    settings = Settings(min_effect=min_effect, max_hold_seconds=max_hold_seconds)
    sweep = IdealSweep(build_scenario(loop_ids, couplings, model=model, settings=settings), seed)
    sweep.run_rounds(120)
    summaries = [summarize_channels(sweep.states[x.id], x, Settings()) for x in sweep.topology.loops.values()]
    return sweep, max(x["load"].noise_unit for x in summaries)


def test_every_slow_channel_among_strong_neighbors_has_its_true_noise_unit():
    sweep, noise_unit = run_sweep(12, 6, Settings().max_hold_seconds)
    assert noise_unit < 2
    assert not any(decode_evidence(x).channels[0].sensor.gain_change_count for x in sweep.states.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W1")
def test_slow_channel_has_its_true_noise_unit_under_a_short_cap():
    for seed in range(24):  # About one in six fails.
        assert run_sweep(seed, 4, 600)[1] < 2, seed
