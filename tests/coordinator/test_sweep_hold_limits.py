"""The limits on holds also count the holds that nobody has reported."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop


def list_held_loops(harness):
    return [x for x in harness.loops if harness.plant.get_mode(x) != "optimize"]


@pytest.mark.parametrize("action", ["pause", "cancel"])
def test_partitioned_loops_count_toward_the_held_fraction(action):
    loops = [build_loop(x, "feed" if x in "abcd" else "spine") for x in "abcdefgh"]
    harness = SweepHarness(loops, max_held_fraction=0.5)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: len(list_held_loops(harness)) == 4, "four holds", DAY)
        for loop_id in list_held_loops(harness):
            await harness.start_fault("partition", "receiver", loop_id)
        await harness.call_service(f"sweeps.{action}_sweep")
        if action == "cancel":
            await harness.finish_sweep(sweep)
        else:
            await asyncio.sleep(30)
        await harness.call_service("sweeps.start_sweep" if action == "cancel" else "sweeps.resume_sweep")
        held_loops = set()
        for _ in range(int(HOUR / 5)):
            await asyncio.sleep(5)
            assert len(list_held_loops(harness)) <= 4
            held_loops.update(list_held_loops(harness))
        assert len(held_loops) == 8


def test_hold_that_a_restart_interrupts_is_charged():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("c") == "hold", "a hold", DAY)
        await asyncio.sleep(400)
        assert harness.plant.get_mode("c") != "optimize"
        await harness.start_fault("crash", "receiver", "c")
        await asyncio.sleep(5)
        await harness.end_fault("crash", "receiver", "c")
        await harness.finish_sweep(sweep)
        record = await harness.retry_request(lambda node: node.sweeps.repository.load_cost())
        assert record.cost.loops["c"].held_seconds == pytest.approx(harness.sum_held_seconds("c"), abs=150)
