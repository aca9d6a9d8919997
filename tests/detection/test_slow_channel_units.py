"""Lagged responses to strong neighbors pass neither for noise nor for a change of the gain."""

import itertools
import random

from tests.detection.sweeps import build_coupling, build_scenario
from vantra.detection.evidence import decode_evidence
from vantra.detection.receiver import summarize_channels
from vantra.fleet.model import Settings
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import ChannelModel


def test_every_slow_channel_among_strong_neighbors_has_its_true_noise_unit():
    rng = random.Random(12)
    loop_ids, min_effect = "abcdef"[: rng.randint(2, 6)], 10 * 20 ** rng.random()
    model = ChannelModel(1, own_gain=300, time_constant_seconds=rng.uniform(10, 90), delay_seconds=20)
    pairs = itertools.permutations(loop_ids, 2)
    couplings = [build_coupling(x, rng.choice((-4, 4)) * min_effect * 25 ** rng.random()) for x in pairs]
    sweep = IdealSweep(
        build_scenario(loop_ids, couplings, model=model, settings=Settings(min_effect=min_effect)), 12
    )
    sweep.run_rounds(120)
    summaries = [summarize_channels(sweep.states[x.id], x, Settings()) for x in sweep.topology.loops.values()]
    assert max(x["load"].noise_unit for x in summaries) < 2
    assert not any(decode_evidence(x).channels[0].sensor.gain_change_count for x in sweep.states.values())
