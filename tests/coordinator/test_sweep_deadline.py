"""A sweep ends within its deadline, and its counts say what it did not measure."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.coordinator.sweeps import component_forecast
from vantra.fleet.model import Channel
from vantra.planning.sweeps.forecast import forecast_completion
from vantra.protocol.sweeps import Blackout, ConflictError, PairScope, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.virtual.deployment import FIRST_UNIX_TIME
from vantra.store.interface import Put
from vantra.store.receivers import DEMAND_PREFIX, decode_demand, encode_demand


@pytest.mark.parametrize("deadline_seconds", [1800.0, 3000.0])
def test_sweep_ends_within_its_deadline_despite_a_failover(deadline_seconds):
    harness = SweepHarness([*map(build_loop, "abcdefghijkl")])

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=deadline_seconds)
        await asyncio.sleep(500)
        await harness.restart_coordinators(60)
        sweep = await harness.finish_sweep(sweep)
        assert sweep.finished_at - sweep.started_at <= deadline_seconds
        assert set((await harness.read_reasons()).values()) == {UndecidedReason.DEADLINE}


def test_pauses_and_blackouts_do_not_count_toward_the_deadline():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        policy = SweepPolicy(blackouts=(Blackout("00:00", "10:00", ("monday",)),), deadline_seconds=8 * HOUR)
        await harness.call_service("sweeps.set_policy", policy)
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(9 * HOUR)
        await harness.call_service("sweeps.resume_sweep")
        sweep = await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
        expected_seconds = sweep.finished_at - sweep.started_at - 19 * HOUR
        assert sweep.progress.active_seconds == pytest.approx(expected_seconds, abs=60)
        assert sweep.deadline_seconds == 8 * HOUR


def test_forecast_starts_from_the_last_sweep_and_skips_blackouts():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        first = (await harness.finish_sweep()).progress
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=(Blackout("00:00", "10:00"),)))
        await asyncio.sleep(DAY - harness.event_loop.now)
        sweep = await harness.start_sweep()
        await asyncio.sleep(HOUR)
        progress = (await harness.read_last_sweep()).progress
        expected_seconds = 10 * HOUR + first.active_seconds
        assert progress.expected_end_at - sweep.started_at == pytest.approx(expected_seconds, abs=60)
        assert progress.remaining_held_loop_hours == pytest.approx(first.held_loop_hours)


def test_channel_that_cannot_fit_is_given_up_before_it_is_measured():
    slow = build_loop(
        "c", parameters={}, channels=(Channel("draw", lag_seconds=6 * HOUR),), max_hold_seconds=DAY
    )
    harness = SweepHarness([*map(build_loop, "ab"), slow])

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=8 * HOUR)
        await asyncio.sleep(60)
        expected = dict.fromkeys(["ac", "bc"], UndecidedReason.DEADLINE)
        assert await harness.read_reasons() == expected
        await harness.finish_sweep(sweep)
        assert await harness.read_reasons() == expected


@pytest.mark.parametrize("deadline_seconds", [0.0, 168.0, math.inf, math.nan])
def test_invalid_deadline_is_refused(deadline_seconds):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        with pytest.raises(ValueError, match="deadline_seconds is"):
            await harness.call_service("sweeps.start_sweep", deadline_seconds=deadline_seconds)
        with pytest.raises(ValueError, match="deadline_seconds is"):
            await harness.call_service("sweeps.set_policy", SweepPolicy(deadline_seconds=deadline_seconds))


@pytest.mark.parametrize("round_count", [0, 1])
def test_cancelled_sweep_counts_its_open_pairs_as_not_measured(round_count):
    harness = SweepHarness([*map(build_loop, "abcde")])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        while round_count and not (await harness.read_last_sweep()).progress.round_count:
            await asyncio.sleep(60)
        await harness.call_service("sweeps.cancel_sweep")
        progress = (await harness.finish_sweep(sweep)).progress
        assert (progress.pair_count, progress.open_count, progress.undecided_count) == (20, 0, 0)
        assert progress.not_measured_count == 20 - len(await harness.read_verdicts()) > 0


@pytest.mark.parametrize("method", ["pause_sweep", "resume_sweep", "cancel_sweep"])
def test_command_for_another_sweep_changes_nothing(method):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.call_service("sweeps.cancel_sweep", sweep_id=sweep.id)
        await harness.finish_sweep(sweep)
        await harness.start_sweep()
        with pytest.raises(ConflictError, match="the active sweep is 2"):
            await harness.call_service(f"sweeps.{method}", sweep_id=sweep.id)
        assert (await harness.read_last_sweep()).state == "running"


def test_demand_with_an_unusable_payload_is_rebuilt():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(HOUR)
        for entry in (await harness.store.data.get_range(DEMAND_PREFIX)).entries:
            value = encode_demand(replace(decode_demand(entry.value), payload=b"\x90"))
            await harness.call_service("store.commit", [], [Put(entry.key, value)])
        await harness.call_service("sweeps.resume_sweep")
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_sweep_that_will_miss_its_deadline_warns_early_and_names_the_channel():
    channels = (Channel("draw", min_effect_absolute=0.4),)
    loops = [*map(build_loop, "abc"), build_loop("d", channels=channels)]
    harness, unlimited = SweepHarness(loops), SweepHarness(loops)
    unlimited.run_script(unlimited.finish_sweep)

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=6 * HOUR)
        await asyncio.sleep(2 * HOUR)
        progress = (await harness.read_last_sweep()).progress
        warning = progress.deadline_warning
        assert progress.expected_end_at > progress.deadline_at == pytest.approx(sweep.started_at + 6 * HOUR)
        assert (warning.loop, warning.channel, warning.setting) == ("d", "draw", "min_effect_absolute")
        assert 1 / 2 < warning.required_deadline_seconds / unlimited.event_loop.now < 2
        sweep = await harness.finish_sweep(sweep)
        assert (sweep.outcome, sweep.progress.deadline_warning.loop) == ("unfinished", "d")


def test_only_consecutive_forecasts_beyond_the_deadline_raise_a_warning(monkeypatch):
    harness = SweepHarness([*map(build_loop, "abcdefghijklmnop")], max_hold_seconds=600.0)
    round_keys, late_rounds, warned_rounds = set(), set(), set()

    def overestimate_duration(workload, effort, *arguments):
        round_keys.add(effort.push_seconds)
        forecast = forecast_completion(workload, effort, *arguments)
        return forecast._replace(active_seconds=14 * DAY) if len(round_keys) in (3, 5, 6) else forecast

    def record_progress(now, sweep):
        if sweep.progress.deadline_warning:
            warned_rounds.add(len(round_keys))
        if (sweep.progress.expected_end_at or 0) > (sweep.progress.deadline_at or math.inf):
            late_rounds.add(len(round_keys))

    monkeypatch.setattr(component_forecast, "forecast_completion", overestimate_duration)

    @harness.run_script
    async def run_test():
        await harness.wait_for_sweep(await harness.start_sweep(), 4 * HOUR, record_progress)

    assert warned_rounds == late_rounds == {6}


def test_expected_remaining_time_is_within_a_factor_of_two_after_a_quarter_of_the_sweep():
    channels = (Channel("draw", min_effect_absolute=1.5),)
    harness, forecasts = SweepHarness([build_loop(x, channels=channels) for x in "abcdefghijklmnop"]), {}

    def record_forecast(now, sweep):
        forecasts[FIRST_UNIX_TIME + now] = sweep.progress.expected_end_at

    @harness.run_script
    async def run_test():
        sweep = await harness.wait_for_sweep(await harness.start_sweep(), 7 * DAY, record_forecast)
        duration = sweep.finished_at - sweep.started_at
        assert duration > 8 * HOUR
        for fraction in (0.25, 0.5):
            now = min(time for time in forecasts if time > sweep.started_at + fraction * duration)
            assert 1 / 2 < (forecasts[now] - now) / (sweep.finished_at - now) < 2


def test_estimate_of_a_retest_is_a_part_of_the_last_sweep():
    harness = SweepHarness([*map(build_loop, "abcde")])

    @harness.run_script
    async def run_test():
        bound = await harness.call_service("estimates.estimate_sweep", None, None)
        sweep = await harness.finish_sweep()
        assert bound.based_on_sweep_id is None and 0 < bound.held_loop_hours < sweep.progress.held_loop_hours
        full = await harness.call_service("estimates.estimate_sweep", None, DAY)
        assert (full.pair_count, full.based_on_sweep_id, full.deadline_hours) == (20, sweep.id, 24)
        assert full.held_loop_hours == pytest.approx(sweep.progress.held_loop_hours)
        scope = PairScope(loops=("c",))
        estimate = await harness.call_service("estimates.estimate_sweep", scope, None)
        retest = await harness.finish_sweep(await harness.call_service("sweeps.retest_pairs", scope))
        assert estimate.pair_count == 8
        assert 1 / 2 < estimate.held_loop_hours / retest.progress.held_loop_hours < 2
