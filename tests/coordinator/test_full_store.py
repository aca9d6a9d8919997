"""A store that accepts only deletions."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness
from vantra.coordinator.analysis import detector_service
from vantra.protocol.sweeps import SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.receiver_states import ROOT_PREFIX
from vantra.store.receivers import DEMAND_PREFIX


@pytest.fixture
def harness():
    return SweepHarness(node_count=3)


async def fill_store_during_sweep(harness):
    sweep = await harness.start_sweep()
    await harness.wait_for_push("a")
    harness.store.is_full = True
    return sweep


async def count_demands(harness):
    return sum("~" not in x.key for x in (await harness.store.data.get_range(DEMAND_PREFIX)).entries)


def test_pause_on_a_full_store_outlasts_it_and_a_restart(harness):
    @harness.run_script
    async def run_test():
        await fill_store_during_sweep(harness)
        assert (await harness.call_service("sweeps.pause_sweep")).state is SweepState.PAUSED
        await asyncio.sleep(HOUR)
        assert await count_demands(harness) == 3
        harness.store.is_full = False
        await harness.assert_no_holds(HOUR)
        await harness.restart_coordinators(60)
        await harness.assert_no_holds(HOUR)
        assert (await harness.read_last_sweep()).state is SweepState.PAUSED
        await harness.finish_sweep(await harness.call_service("sweeps.resume_sweep"))
        await harness.assert_complete_map()


@pytest.mark.parametrize("commands", [["cancel"], ["pause", "cancel"]])
def test_cancellation_on_a_full_store_frees_space_and_closes_every_pair(harness, commands):
    @harness.run_script
    async def run_test():
        await fill_store_during_sweep(harness)
        for command in commands:
            sweep = await harness.call_service(f"sweeps.{command}_sweep")
        assert sweep.state is (await harness.read_last_sweep()).state is SweepState.CANCELLING
        await asyncio.sleep(HOUR)
        assert await count_demands(harness) == 0
        assert not (await harness.store.data.get_range(ROOT_PREFIX)).entries
        harness.store.is_full = False
        sweep = await harness.finish_sweep(sweep)
        assert sweep.state is SweepState.CANCELLED
        assert (sweep.progress.pair_count, sweep.progress.not_measured_count) == (6, 6)
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.SWEEP_CANCELLED] * 6
        await harness.finish_sweep()
        await harness.assert_complete_map()


def test_refused_save_is_repeated_without_its_analysis(harness, monkeypatch):
    analyzed, analyze_stored_hold = [], detector_service.analyze_stored_hold

    def analyze_and_fill_store(state, observation, context, detector):
        harness.store.is_full |= not analyzed
        analyzed.append((observation.round_id, observation.loop))
        return analyze_stored_hold(state, observation, context, detector)

    monkeypatch.setattr(detector_service, "analyze_stored_hold", analyze_and_fill_store)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: analyzed, "an analysis", DAY)
        await asyncio.sleep(3 * HOUR)
        assert len(analyzed) == len(set(analyzed))
        harness.store.is_full = False
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
