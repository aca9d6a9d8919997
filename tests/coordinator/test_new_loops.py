"""Loops that join or move are measured without a command."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_fleet, build_loop
from vantra.protocol.sweeps import NEW_LOOPS_ACTOR, PairScope, SweepPolicy, SweepState, WeeklySchedule
from vantra.protocol.views import PairStatus

A, B, C, D = map(build_loop, "abcd")


async def apply_loops(harness, *loops):
    await harness.call_service("fleets.apply_fleet", build_fleet(loops))


async def list_batches(harness):
    sweeps = await harness.call_service("sweeps.list_sweeps")
    return [sweep for sweep in reversed(sweeps) if sweep.started_by == NEW_LOOPS_ACTOR]


def test_new_and_moved_loops_are_measured_in_daily_batches():
    harness = SweepHarness([A, B, C, D])

    @harness.run_script
    async def run_test():
        await apply_loops(harness, B, C, build_loop("d", "water"))
        sweep = await harness.start_sweep()
        await harness.wait_for_push("b")
        await apply_loops(harness, A, B, C, build_loop("d", "water"))
        await harness.finish_sweep(sweep)
        await asyncio.sleep(HOUR)
        await apply_loops(harness, A, B, C, D)
        await harness.restart_coordinators(10)
        await asyncio.sleep(12 * HOUR)
        (first,) = await list_batches(harness)
        assert (first.state, first.progress.pair_count) == (SweepState.COMPLETED, 4)
        assert (await harness.read_pairs())["ab"].status is PairStatus.COUPLED
        await asyncio.sleep(DAY)
        _, second = await list_batches(harness)
        assert second.scope.loops == ("d",) and second.started_at >= first.started_at + DAY - 60
        await harness.assert_complete_map()


@pytest.mark.parametrize(
    "cause", ["no sweep", "cancelled sweep", "policy", "short life", "retest", "schedule"]
)
def test_no_batch_starts(cause):
    harness = SweepHarness([A, B, C])

    @harness.run_script
    async def run_test():
        await apply_loops(harness, B, C)
        if cause != "no sweep":
            sweep = await harness.start_sweep()
            if cause == "cancelled sweep":
                await harness.call_service("sweeps.cancel_sweep")
            await harness.finish_sweep(sweep)
        schedule = WeeklySchedule("monday", "20:00") if cause == "schedule" else None
        await harness.call_service(
            "sweeps.set_policy", SweepPolicy(schedule, measure_new_loops=cause != "policy")
        )
        await apply_loops(harness, A, B, C)
        await asyncio.sleep(300)
        if cause == "short life":
            await apply_loops(harness, B, C)
        elif cause == "retest":
            await harness.finish_sweep(await harness.call_service("sweeps.retest_pairs", PairScope(("a",))))
        await asyncio.sleep(3 * HOUR)
        assert await list_batches(harness) == []


@pytest.mark.parametrize("is_rolling", [False, True])
@pytest.mark.parametrize(("old_id", "new_id", "pair"), [("a", "c", "cb"), ("b", "c", "ac")])
def test_loop_inherits_the_couplings_of_the_one_that_it_replaces(is_rolling, old_id, new_id, pair):
    harness = SweepHarness([A, B, C])
    successor = build_loop(new_id, replaces=old_id, labels={"zone": "a"}, probes=({"cap": "low"},))

    @harness.run_script
    async def run_test():
        await apply_loops(harness, A, B)
        await harness.finish_sweep()
        original = (await harness.call_service("maps.get_pair", "a", "b")).verdict
        if is_rolling:
            await apply_loops(harness, A, B, successor)
        await apply_loops(harness, A if old_id == "b" else B, successor)
        await asyncio.sleep(60)
        assert list(await harness.read_verdicts()) == [pair]
        inherited = (await harness.call_service("maps.get_pair", *pair)).verdict
        assert (inherited.is_outdated, inherited.effect) == (True, original.effect)
        await asyncio.sleep(HOUR)
        (batch,) = await list_batches(harness)
        await harness.finish_sweep(batch)  # Only evidence from the coupling's time of day resolves it.
        measured = (await harness.call_service("maps.get_pair", *pair)).verdict
        assert (measured.coupled, measured.is_outdated) == (False, False)
