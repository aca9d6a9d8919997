"""Wrong clearances and sizes that remain. Each has a journal entry named after its reason."""

import itertools
import random

import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from vantra.detection.receiver import summarize_channels
from vantra.fleet.model import Settings
from vantra.simulation.scenario import ChannelModel


@pytest.mark.xfail(strict=True, reason="W1")
def test_delayed_channel_that_never_settles_has_its_true_noise_unit():
    model = ChannelModel(1, own_gain=300, time_constant_seconds=30, delay_seconds=20)
    rng, pairs = random.Random(0), itertools.permutations("abcd", 2)
    couplings = [build_coupling(x, rng.choice((-800, 800)) * 25 ** rng.random()) for x in pairs]
    sweep = StrictSweep(build_scenario("abcd", couplings, model=model, settings=Settings(min_effect=200)), 0)
    sweep.run_rounds()
    summaries = [summarize_channels(sweep.states[x.id], x, Settings()) for x in sweep.topology.loops.values()]
    assert max(x["load"].noise_unit for x in summaries) < 2


@pytest.mark.xfail(strict=True, reason="W4")
def test_response_that_is_half_slow_is_sized_within_two_errors():
    responses = [Response("ab", 8), Response("ab", 8, rise=20, fall=20)]
    verdicts = [ResponseSweep("abc", responses, seed).run_to_deadline()["ab"] for seed in range(20)]
    assert sum(abs(x.effect - 16) > 2 * x.effect_error for x in verdicts) <= 3


@pytest.mark.xfail(strict=True, reason="W5")
def test_large_coupling_that_is_inactive_in_the_first_round_is_not_cleared():
    pairs, cleared_count = ["ab", "bc", "cd", "de", "ef", "fa"], 0
    for seed in range(2):
        sweep = ResponseSweep("abcdef", [], seed)
        sweep.run_rounds(1)
        sweep.plant.responses = [Response(x, 20) for x in pairs]
        verdicts = sweep.run_to_deadline()
        cleared_count += sum(not verdicts[x].coupled for x in pairs)
    assert cleared_count == 0


@pytest.mark.xfail(strict=True, reason="W9")
def test_response_that_needs_two_minutes_of_load_is_not_cleared():
    sweeps = (ResponseSweep("abcdef", [Response("ab", 50, onset=8)], seed) for seed in range(3))
    assert all(sweep.run_to_deadline()["ab"].coupled for sweep in sweeps)


@pytest.mark.xfail(strict=True, reason="late_spread_cleared")
def test_spread_that_the_own_trials_of_its_sender_keep_on_is_not_cleared():
    response = Response("ab", spread=12, knee=0, saturation=1, release=15)
    verdicts = (ResponseSweep("abc", [response], seed).run_rounds(12).get(("a", "b")) for seed in range(10))
    cleared = [x for x in verdicts if x and not x.coupled]
    assert not cleared, len(cleared)


@pytest.mark.xfail(strict=True, reason="slow_release_below_trials_cleared")
def test_late_release_that_the_own_trials_of_its_sender_keep_on_is_not_cleared():
    response = Response("ab", 50, knee=0.3, saturation=0.3, release=20)
    verdicts = (ResponseSweep("ab", [response], seed).run_rounds(12).get(("a", "b")) for seed in range(4))
    cleared = [x for x in verdicts if x and not x.coupled]
    assert not cleared, len(cleared)
