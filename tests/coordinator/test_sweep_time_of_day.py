"""Scheduled sweeps vary their time of day, and an operator can name the hours that matter."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness
from vantra.protocol.sweeps import Blackout, DailyInterval, IdleReason, PairScope, SweepPolicy, WeeklySchedule
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.virtual.deployment import FIRST_UNIX_TIME

PEAK_HOURS = (DailyInterval("14:00", "18:00"),)


def list_held_hours(harness):
    return [time % DAY / HOUR for interval in harness.list_intervals("a") for time in interval]


def test_four_scheduled_sweeps_start_six_hours_apart():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(WeeklySchedule("monday", "02:00")))
        hours = []
        for _ in range(4):
            start = (await harness.call_service("sweeps.get_status")).next_scheduled_at
            await asyncio.sleep(start - FIRST_UNIX_TIME - harness.event_loop.now + 60)
            sweep = await harness.finish_sweep(await harness.read_last_sweep())
            assert sweep.started_at == pytest.approx(start, abs=30)
            hours.append((start - FIRST_UNIX_TIME) / HOUR - 7 * 24 * len(hours))
        assert hours == pytest.approx([2, 14, 8, 20], abs=0.01)


def test_scheduled_sweep_keeps_to_the_measurement_hours_and_a_manual_one_starts_at_once():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        policy = SweepPolicy(WeeklySchedule("monday", "02:00"), measurement_hours=PEAK_HOURS)
        await harness.call_service("sweeps.set_policy", policy)
        await asyncio.sleep(3 * HOUR)
        status = await harness.call_service("sweeps.get_status")
        assert status.idle_reason is IdleReason.MEASUREMENT_HOURS
        assert status.next_round_at == pytest.approx(FIRST_UNIX_TIME + 14 * HOUR, abs=60)
        await harness.finish_sweep(status.sweep)
        await harness.assert_complete_map()
        assert all(14 <= hour <= 18 for hour in list_held_hours(harness))
        await asyncio.sleep(DAY - harness.event_loop.now % DAY)
        await harness.start_sweep()
        await harness.wait_for_push("a")
        assert harness.event_loop.now % DAY < HOUR


def test_manual_sweep_keeps_to_its_own_measurement_hours():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep(
            await harness.call_service("sweeps.start_sweep", measurement_hours=PEAK_HOURS)
        )
        await harness.assert_complete_map()
        assert all(14 <= hour <= 18 for hour in list_held_hours(harness))
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=(Blackout("12:00", "20:00"),)))
        with pytest.raises(
            ValueError, match="measurement_hours are 14:00 to 18:00: the blackouts cover them"
        ):
            await harness.call_service("sweeps.start_sweep", measurement_hours=PEAK_HOURS)


async def start_retest_at_noon(harness, **options):
    """Find a coupling that is active from midnight to 08:00, and retest it when it is not."""
    await harness.finish_sweep()
    await harness.assert_complete_map()
    await asyncio.sleep(1.5 * DAY - harness.event_loop.now)
    return await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("a", "b"),)), **options)


def test_former_coupling_is_measured_again_at_the_time_of_day_when_it_showed():
    harness = SweepHarness(active_hours=(0.0, 8.0))

    @harness.run_script
    async def run_test():
        retest = await start_retest_at_noon(harness)
        await asyncio.sleep(8 * HOUR)
        status = await harness.call_service("sweeps.get_status")
        assert status.idle_reason is IdleReason.TIME_OF_DAY
        assert status.sweep.progress.expected_end_at >= status.next_round_at > FIRST_UNIX_TIME + 47 * HOUR
        await harness.assert_no_holds(status.next_round_at - status.time - 60)
        await harness.finish_sweep(retest)
        verdict = (await harness.read_verdicts())["ab"]
        assert (verdict.coupled, verdict.sweep_id) == (True, retest.id)


@pytest.mark.parametrize(
    ("blackouts", "deadline_hours", "expected_reason"),
    [((Blackout("22:00", "10:00"),), 100, UndecidedReason.BLACKOUT), ((), 10, UndecidedReason.DEADLINE)],
)
def test_former_coupling_keeps_its_verdict_if_its_time_of_day_is_unreachable(
    blackouts, deadline_hours, expected_reason
):
    harness = SweepHarness(active_hours=(0.0, 8.0))

    @harness.run_script
    async def run_test():
        retest = await start_retest_at_noon(harness, deadline_seconds=deadline_hours * HOUR)
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=blackouts))
        await harness.finish_sweep(retest, timeout=6 * HOUR)
        assert await harness.read_reasons() == {"ab": expected_reason}
        assert (await harness.read_verdicts())["ab"].coupled
