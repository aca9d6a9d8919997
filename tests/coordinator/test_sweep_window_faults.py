"""A pair that needs a time of day, while a fault hits the first push of every hold."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop


@pytest.fixture(scope="module")
def second_sweep():
    """The sweep after a coupling was removed, the reasons of its undecided pairs, and an early forecast."""
    loops, snapshots, results = [build_loop("a", channels=()), build_loop("b", parameters={})], [], []
    first = SweepHarness(loops)

    @first.run_script
    async def run_first_sweep():
        await first.finish_sweep()
        snapshots.append(await first.take_snapshot())

    harness = SweepHarness(loops, gain=0.0, previous=snapshots[0])

    async def crash_first_pushes():
        while True:
            await harness.wait_until(lambda: harness.plant.get_mode("a") == "push", "a push", 7 * DAY)
            await harness.start_fault("crash", "sender", "a")
            await asyncio.sleep(30)
            await harness.end_fault("crash", "sender", "a")
            await harness.wait_until(lambda: harness.plant.get_mode("b") == "optimize", "a rest", DAY)

    @harness.run_script
    async def run_second_sweep():
        await asyncio.sleep(14 * HOUR - harness.event_loop.now)
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=5 * DAY)
        await asyncio.sleep(3 * HOUR)
        faults = asyncio.create_task(crash_first_pushes())
        await asyncio.sleep(DAY)
        forecast = (await harness.read_last_sweep()).progress
        results.extend([await harness.finish_sweep(sweep), await harness.read_reasons(), forecast])
        faults.cancel()

    return results


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N3")
def test_pair_is_decided_although_its_sender_crashes_at_the_first_push_of_each_hold(second_sweep):
    _, reasons, _ = second_sweep
    assert reasons == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W13")
def test_expected_end_allows_for_windows_that_faults_void(second_sweep):
    sweep, _, forecast = second_sweep
    assert sweep.finished_at - forecast.counted_at < 2 * (forecast.expected_end_at - forecast.counted_at)
