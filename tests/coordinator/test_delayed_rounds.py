"""A round that the spacing delays keeps the limits for which it was planned."""

import asyncio

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness
from tests.coordinator.test_sweep_time_of_day import start_retest_at_noon
from vantra.coordinator.sweeps import round_writer
from vantra.protocol.sweeps import Blackout, SweepPolicy

DELAY_SECONDS = 2.25 * HOUR  # Three cycles of a hold and its rest.


def delay_all_rounds(monkeypatch):
    monkeypatch.setattr(round_writer, "find_start_delay", lambda *_: DELAY_SECONDS)


def list_holds(harness):
    return [interval for loop_id in "abc" for interval in harness.list_intervals(loop_id)]


def test_delayed_rounds_avoid_blackouts_and_keep_the_budget(monkeypatch):
    harness = SweepHarness()
    delay_all_rounds(monkeypatch)

    @harness.run_script
    async def run_test():
        policy = SweepPolicy(blackouts=(Blackout("02:00", "20:00"),), weekly_hold_budget_seconds=HOUR)
        await harness.call_service("sweeps.set_policy", policy)
        await harness.start_sweep()
        await asyncio.sleep(3 * DAY)
        assert (holds := list_holds(harness)) and min(holds)[0] > HOUR
        assert all((start + 4 * HOUR) % DAY + end - start <= 6 * HOUR for start, end in holds)
        assert all(harness.sum_held_seconds(x) <= HOUR for x in "abc")


def test_delayed_rounds_end_by_the_deadline(monkeypatch):
    harness = SweepHarness()
    delay_all_rounds(monkeypatch)

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=4 * HOUR)
        sweep = await harness.finish_sweep(sweep)
        assert min(list_holds(harness))[0] > DELAY_SECONDS
        assert sweep.finished_at <= sweep.started_at + 4 * HOUR


def test_delayed_rounds_find_a_daily_coupling_again(monkeypatch):
    harness = SweepHarness(active_hours=(0.0, 8.0))

    @harness.run_script
    async def run_test():
        retest = await start_retest_at_noon(harness)
        await asyncio.sleep(8 * HOUR)
        delay_all_rounds(monkeypatch)
        retest = await harness.finish_sweep(retest)
        verdict = (await harness.read_verdicts())["ab"]
        assert (verdict.coupled, verdict.sweep_id) == (True, retest.id)
