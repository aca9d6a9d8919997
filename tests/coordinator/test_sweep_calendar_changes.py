"""Automatic sweeps keep their hours and their start, and a new calendar does not apply to the past."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness
from vantra.protocol.diagnoses import DiagnosisPolicy
from vantra.protocol.sweeps import Blackout, DailyInterval, PairScope, SweepPolicy, WeeklySchedule
from vantra.simulation.virtual.deployment import FIRST_UNIX_TIME

SCHEDULE = WeeklySchedule("monday", "02:00")


async def sleep_until(harness, time):
    await asyncio.sleep(time - harness.event_loop.now)


def test_scheduled_diagnosis_keeps_to_the_measurement_hours():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        hours = (DailyInterval("14:00", "18:00"),)
        await harness.call_service("sweeps.set_policy", SweepPolicy(measurement_hours=hours))
        await harness.call_service("diagnoses.set_policy", DiagnosisPolicy(True))
        manual_end = (await harness.finish_sweep()).finished_at - FIRST_UNIX_TIME
        await asyncio.sleep(120)
        diagnosis = await harness.finish_sweep(await harness.read_last_sweep())
        assert diagnosis.diagnosis and diagnosis.outcome == "completed"
        intervals = [x for x in harness.list_intervals("a") if x[0] > manual_end]
        assert intervals and all(14 <= time % DAY / HOUR <= 18 for x in intervals for time in x)


@pytest.mark.parametrize("outage_seconds", [0, 60])
def test_time_in_a_lifted_blackout_does_not_count(outage_seconds):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=(Blackout("00:00", "23:00"),)))
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=12 * HOUR)
        await sleep_until(harness, 15 * HOUR)
        await harness.call_service("sweeps.set_policy", SweepPolicy())
        if outage_seconds:
            await harness.restart_coordinators(outage_seconds)
        sweep = await harness.finish_sweep(sweep)
        assert sweep.outcome == "completed"
        expected_seconds = sweep.finished_at - FIRST_UNIX_TIME - 15 * HOUR
        assert sweep.progress.active_seconds == pytest.approx(expected_seconds, abs=30)


@pytest.mark.parametrize("event", ["cancelled_sweep", "completed_sweep", "blackout"])
def test_delayed_scheduled_start_survives(event):
    """The second start of a schedule for 02:00 is at 14:00."""
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE))
        await sleep_until(harness, 7 * DAY + 3 * HOUR)
        expected_hour = 14
        if (
            event == "blackout"
        ):  # Of the remaining hours, 05:00 is the farthest from 02:00, but it has passed.
            await sleep_until(harness, 7 * DAY + 13.5 * HOUR)
            policy, expected_hour = SweepPolicy(SCHEDULE, blackouts=(Blackout("06:00", "00:00"),)), 24
            await harness.call_service("sweeps.set_policy", policy)
        else:
            sweep = await harness.start_sweep()
            if event == "cancelled_sweep":
                await harness.call_service("sweeps.cancel_sweep")
            await harness.finish_sweep(sweep)
        expected_start = pytest.approx(FIRST_UNIX_TIME + 7 * DAY + expected_hour * HOUR, abs=30)
        assert (await harness.call_service("sweeps.get_status")).next_scheduled_at == expected_start
        await sleep_until(harness, 7 * DAY + expected_hour * HOUR + 60)
        sweep = await harness.read_last_sweep()
        assert (sweep.started_by, sweep.started_at) == ("schedule", expected_start)


def test_scheduled_sweep_starts_after_consecutive_retests():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE, excluded_loops=("c",)))
        retest = await harness.call_service("sweeps.retest_pairs", PairScope(loops=("a",)))
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.pause_sweep")
        await sleep_until(harness, 12 * HOUR)
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE))
        await harness.call_service("sweeps.resume_sweep")
        await harness.finish_sweep(retest)
        await sleep_until(harness, 2 * DAY)
        sweeps = await harness.call_service("sweeps.list_sweeps")
        assert [x.started_by for x in sweeps] == ["schedule", "returned loops", ""]


def test_replaced_retest_is_archived_as_cancelled():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(excluded_loops=("c",)))
        await harness.finish_sweep()
        await harness.call_service("sweeps.set_policy", SweepPolicy())
        await harness.wait_for_push("c")
        sweep = await harness.start_sweep()
        assert (await harness.call_service("sweeps.get_sweep", 2)).outcome == "cancelled"
        await harness.finish_sweep(sweep)
        sweeps = await harness.call_service("sweeps.list_sweeps")
        assert [(x.id, x.outcome) for x in sweeps] == [(3, "completed"), (2, "cancelled"), (1, "completed")]
        assert (await harness.read_pairs(sweep_id=2))["ab"].status == "coupled"


def test_lifted_blackout_does_not_move_the_start_into_the_past():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE))
        await sleep_until(harness, 6 * DAY)
        policy = SweepPolicy(SCHEDULE, blackouts=(Blackout("01:00", "23:00"),))
        await harness.call_service("sweeps.set_policy", policy)
        await sleep_until(harness, 7 * DAY + 21.5 * HOUR)
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE))
        await sleep_until(harness, 7 * DAY + 22.1 * HOUR)
        assert (await harness.read_last_sweep()).id == 2


@pytest.mark.parametrize("skew_seconds", [-10, -HOUR])
def test_leader_with_a_late_wall_clock_does_not_repeat_a_scheduled_sweep(skew_seconds):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(SCHEDULE))
        await sleep_until(harness, 2 * HOUR + 60)
        await harness.finish_sweep(await harness.read_last_sweep())
        harness.nodes[0].unix_offset += skew_seconds
        await sleep_until(harness, 7 * DAY)
        assert len(await harness.call_service("sweeps.list_sweeps")) == 1
        await sleep_until(harness, 8 * DAY + 2 * HOUR)
        assert len(await harness.call_service("sweeps.list_sweeps")) == 2
