"""A removed coupling, while faults void every look in one of its two windows."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop


@pytest.mark.parametrize(("outage_hours", "is_cleared"), [(1.5, True), (6, False)])
def test_coupling_is_cleared_unless_its_active_hours_could_fit_the_daily_outage(outage_hours, is_cleared):
    loops, snapshots = [build_loop(x) for x in "ab"], []
    first = SweepHarness(loops)

    @first.run_script
    async def run_first_sweep():
        await first.finish_sweep()
        await first.assert_complete_map()
        snapshots.append(await first.take_snapshot())

    harness = SweepHarness(loops, gain=0.0, previous=snapshots[0])

    @harness.run_script
    async def run_second_sweep():
        await harness.restart_coordinators(HOUR)
        await asyncio.sleep(14 * HOUR - harness.event_loop.now)
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=3 * DAY)
        [(start, _), *_] = (await harness.read_verdicts())["ab"].evidence_spans
        for day in range(1, 4):
            await asyncio.sleep(day * DAY + start % DAY - harness.event_loop.now)
            await harness.restart_coordinators(outage_hours * HOUR)
        await harness.finish_sweep(sweep)
        assert await harness.read_reasons() == ({} if is_cleared else {"ab": "deadline"})
        assert (await harness.read_verdicts())["ab"].coupled != is_cleared
