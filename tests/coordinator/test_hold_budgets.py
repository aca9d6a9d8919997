"""Under a hold budget, couplings come first, sweeps rotate the pairs, and incidents have a reserve."""

import asyncio
import itertools
import random

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_fleet, build_loop
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import PairScope, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.virtual.deployment import Deployment


class LaggedHarness(SweepHarness):
    """24 loops with a lag of 30 s on one feed, and 17 couplings of three times `min_effect`."""

    def __init__(self):
        loops = [
            build_loop(x, channels=(Channel("draw", lag_seconds=30.0),)) for x in "abcdefghijklmnopqrstuvwx"
        ]
        model = ChannelModel(sigma=1.0, own_gain=20.0, time_constant_seconds=30.0)
        pairs = random.Random(1).sample(list(itertools.permutations([x.id for x in loops], 2)), 17)
        couplings = tuple(Coupling(x, "cap", "feed", y, "draw", "linear", 6.0) for x, y in pairs)
        plant = PlantModel({x.id: {"draw": model} for x in loops}, couplings)
        Deployment.__init__(self, Scenario(build_fleet(loops), plant), seed=1, node_count=1)
        self.coupled_pairs = {x + y for x, y in pairs}


async def set_budget(harness, seconds, **fields):
    await harness.call_service("sweeps.set_policy", SweepPolicy(weekly_hold_budget_seconds=seconds, **fields))


def test_budget_goes_to_the_couplings_and_then_to_the_oldest_pairs():
    harness, budget_seconds = LaggedHarness(), 0.02 * 7 * DAY

    @harness.run_script
    async def run_test():
        await set_budget(harness, budget_seconds)
        await harness.finish_sweep()
        verdicts = await harness.read_verdicts()
        assert len({name for name, x in verdicts.items() if x.coupled} & harness.coupled_pairs) >= 9
        assert max(map(harness.sum_held_seconds, harness.loops)) <= budget_seconds
        # One budget decides under half of the pairs, and each larger one stands for another week.
        for week in range(2, 6):
            await set_budget(harness, week * budget_seconds)
            await harness.finish_sweep()
        verdicts = await harness.read_verdicts()
        assert len(verdicts) == 24 * 23
        pairs = await harness.read_pairs()
        assert all(pairs[name].decided_at == verdict.decided_at for name, verdict in verdicts.items())
        assert {name for name, x in verdicts.items() if x.coupled} >= harness.coupled_pairs


@pytest.mark.parametrize("is_joining", [False, True], ids=["after_the_sweep", "within_the_sweep"])
def test_only_a_retest_uses_the_reserve(is_joining):
    harness = SweepHarness([*map(build_loop, "abcd")], own_gain=20.0)

    @harness.run_script
    async def run_test():
        await set_budget(harness, 4 * HOUR, incident_reserve_fraction=0.98)
        sweep = await harness.start_sweep()
        await (asyncio.sleep(HOUR / 2) if is_joining else harness.finish_sweep(sweep))
        assert 0 < max(map(harness.sum_held_seconds, "abcd")) <= 0.08 * HOUR
        retest = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("a", "b"),)))
        assert (retest.id == sweep.id) == is_joining
        await harness.finish_sweep(retest)
        assert (await harness.read_verdicts())["ab"].coupled
        assert (await harness.read_reasons())["cd"] is UndecidedReason.HOLD_BUDGET
        assert 0.08 * HOUR < harness.sum_held_seconds("b") <= 4 * HOUR
