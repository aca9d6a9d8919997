"""An offline or excluded loop blocks only its own pairs, and its return completes the map."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import SweepPolicy, SweepState
from vantra.protocol.verdicts import UndecidedReason

PAIRS_OF_C = ("ac", "bc", "ca", "cb")
REASONS = {"offline": UndecidedReason.LOOP_OFFLINE, "excluded": UndecidedReason.LOOP_EXCLUDED}


async def remove_loop(harness, kinds):
    if "excluded" in kinds:
        await harness.call_service("sweeps.set_policy", SweepPolicy(excluded_loops=("c",)))
    if "offline" in kinds:
        await harness.start_fault("crash", "receiver", "c")
    await asyncio.sleep(60)


async def restore_loop(harness, kinds):
    if "excluded" in kinds:
        await harness.call_service("sweeps.set_policy", SweepPolicy())
    if "offline" in kinds:
        await harness.end_fault("crash", "receiver", "c")
    await asyncio.sleep(120)


@pytest.mark.parametrize("kinds", [["offline"], ["excluded"], ["excluded", "offline"]])
def test_coupling_is_confirmed_without_a_neighbor_and_measured_again_on_its_return(kinds):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await remove_loop(harness, kinds)
        sweep = await harness.finish_sweep(timeout=8 * HOUR)
        verdict = (await harness.read_verdicts())["ab"]
        assert (verdict.coupled, verdict.unheld_loops) == (True, ("c",))
        assert await harness.read_reasons() == dict.fromkeys(PAIRS_OF_C, REASONS[kinds[0]])
        assert [(x.loop, x.reason) for x in sweep.progress.blocking_loops] == [("c", REASONS[kinds[0]])]

        await harness.restart_coordinators(10)
        await restore_loop(harness, kinds)
        retest = await harness.finish_sweep(await harness.read_last_sweep())
        assert (retest.id, retest.progress.undecided_count) == (2, 0)
        await harness.assert_complete_map()
        assert not any(verdict.unheld_loops for verdict in (await harness.read_verdicts()).values())
        await harness.assert_no_holds(2 * HOUR)


def test_loop_that_returns_during_the_sweep_is_measured_in_it():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await remove_loop(harness, ["offline"])
        await asyncio.sleep(HOUR)
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        assert (await harness.read_reasons()).keys() == set(PAIRS_OF_C)
        await restore_loop(harness, ["offline"])
        assert (await harness.finish_sweep(sweep)).progress.undecided_count == 0
        assert len(await harness.read_verdicts()) == 6


def test_guardrail_of_an_offline_loop_forbids_pushes_until_it_returns():
    harness = SweepHarness([*map(build_loop, "ab"), build_loop("c", channels=(Channel("draw", max=200.0),))])

    @harness.run_script
    async def run_test():
        await remove_loop(harness, ["offline"])
        await harness.finish_sweep(timeout=HOUR)
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.LOOP_OFFLINE] * 6
        assert harness.list_intervals("a") == []
        await restore_loop(harness, ["offline"])
        await harness.finish_sweep(await harness.read_last_sweep())
        await harness.assert_complete_map()


def test_return_after_a_cancelled_sweep_moves_nothing():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await remove_loop(harness, ["excluded"])
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.cancel_sweep")
        await harness.finish_sweep(sweep)
        await restore_loop(harness, ["excluded"])
        await harness.assert_no_holds(2 * HOUR)


def test_full_sweep_replaces_the_retest_of_a_returned_loop():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await remove_loop(harness, ["excluded"])
        await harness.finish_sweep(timeout=DAY)
        await restore_loop(harness, ["excluded"])
        await harness.wait_for_push("c")
        sweep = await harness.finish_sweep()
        assert (sweep.id, sweep.kind, sweep.state) == (3, "full", SweepState.COMPLETED)
        assert {verdict.sweep_id for verdict in (await harness.read_verdicts()).values()} == {3}
        await harness.assert_complete_map()


def test_loop_that_keeps_leaving_starts_few_retests():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await remove_loop(harness, ["offline"])
        await harness.finish_sweep()
        for _ in range(6):
            await restore_loop(harness, ["offline"])
            await remove_loop(harness, ["offline"])
            await asyncio.sleep(3 * HOUR)
        assert (await harness.read_last_sweep()).id == 2


def test_sweep_waits_while_no_agent_is_connected():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        for loop_id in "abc":
            await harness.start_fault("crash", "receiver", loop_id)
        await asyncio.sleep(HOUR)
        await harness.start_sweep()
        await asyncio.sleep(2 * HOUR)
        assert (await harness.read_last_sweep()).progress.open_count == 6
