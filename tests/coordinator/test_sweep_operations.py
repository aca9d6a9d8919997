"""An operator's commands, checked at the simulated plant."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_fleet, build_loop
from vantra.fleet.model import Parameter
from vantra.protocol.sweeps import Blackout, ConflictError, PairScope, SweepPolicy, SweepState, WeeklySchedule
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus

PAIRS_OF_C = {"ac", "bc", "ca", "cb"}


def test_nothing_moves_before_a_start_and_every_hold_has_ended_at_completion():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.assert_no_holds(2 * HOUR)
        sweep = await harness.start_sweep()
        with pytest.raises(ConflictError, match="sweep 1 is running"):
            await harness.call_service("sweeps.start_sweep")
        await harness.wait_for_push("a")
        assert (await harness.call_service("sweeps.get_status")).held_loop_count == 3
        sweep = await harness.call_service("sweeps.wait_until_finished", sweep.id)
        await harness.assert_no_holds(HOUR)
        await harness.assert_complete_map()
        progress = sweep.progress
        assert (progress.pair_count, progress.coupled_count, progress.uncoupled_count) == (6, 1, 5)
        held_hours = sum(map(harness.sum_held_seconds, "abc")) / HOUR
        assert progress.held_loop_hours == pytest.approx(held_hours, rel=0.03)


def test_pause_ends_holds_and_resume_completes_the_map():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(45)
        await harness.assert_no_holds(1.1 * DAY)
        await harness.call_service("sweeps.resume_sweep")
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_cancel_explains_open_pairs_and_a_retest_covers_only_its_scope():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", DAY)
        await harness.call_service("sweeps.cancel_sweep")
        assert (await harness.finish_sweep(sweep, timeout=600)).state is SweepState.CANCELLED
        await harness.assert_no_holds(HOUR)
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.SWEEP_CANCELLED] * 6
        with pytest.raises(ConflictError, match="no sweep is active"):
            await harness.call_service("sweeps.resume_sweep")

        retest = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("a", "b"),)))
        progress = (await harness.finish_sweep(retest)).progress
        assert (progress.pair_count, progress.coupled_count, progress.undecided_count) == (1, 1, 0)
        assert list(await harness.read_verdicts()) == ["ab"]
        assert harness.list_intervals("c", ["push"]) == []


def test_retest_during_a_sweep_joins_it():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        before = await harness.read_verdicts()
        retest = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("a", "b"),)))
        await harness.wait_for_push("a")
        assert (await harness.call_service("sweeps.retest_pairs", PairScope(loops=("c",)))).id == retest.id
        await harness.finish_sweep(retest)
        after = await harness.read_verdicts()
        assert {name for name in after if after[name].token > before[name].token} == {"ab", *PAIRS_OF_C}
        await harness.assert_complete_map()


def test_schedule_starts_one_sweep_a_week_outside_blackouts():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        blackouts = (Blackout("02:00", "04:00"), Blackout("04:40", "09:00", ("monday",)))
        policy = SweepPolicy(WeeklySchedule("monday", "03:00"), "Europe/Berlin", blackouts)
        await harness.call_service("sweeps.set_policy", policy)
        # The first sweep can measure from 03:00 UTC, so the second starts 12 hours later in the day.
        for week, start in enumerate((2 * HOUR, 7 * DAY + 15 * HOUR)):
            for seconds, expected_count in ((-5, week), (5, week + 1)):
                await asyncio.sleep(start + seconds - harness.event_loop.now)
                assert len(await harness.call_service("sweeps.list_sweeps")) == expected_count
        await asyncio.sleep(8 * DAY - harness.event_loop.now)
        second, _ = await harness.call_service("sweeps.list_sweeps")
        assert (second.state, second.started_by) == (SweepState.COMPLETED, "schedule")
        intervals = [interval for loop_id in "abc" for interval in harness.list_intervals(loop_id)]
        assert {start % DAY > 8 * HOUR for start, _ in intervals} == {False, True}
        for start, end in intervals:
            assert 3 * HOUR < start % DAY <= end % DAY < 3 * HOUR + 2400 or start % DAY > 8 * HOUR


def test_new_blackout_ends_the_current_round():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service(
            "sweeps.set_policy", SweepPolicy(blackouts=(Blackout("2026-01-05", "2026-01-07"),))
        )
        await asyncio.sleep(45)
        await harness.assert_no_holds(2 * DAY - harness.event_loop.now)
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_sweep_ends_if_blackouts_leave_no_room_for_a_round():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=(Blackout("01:01", "01:00"),)))
        await harness.finish_sweep()
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.BLACKOUT] * 6


def test_excluded_loop_is_never_held():
    harness = SweepHarness(gain=0.0)

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(excluded_loops=("c",)))
        await harness.finish_sweep(timeout=12 * HOUR)
        assert harness.list_intervals("c") == []
        assert await harness.read_reasons() == dict.fromkeys(PAIRS_OF_C, UndecidedReason.LOOP_EXCLUDED)


def test_weekly_hold_budget_spans_sweeps():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        budget = harness.sum_held_seconds("c") + 500
        await harness.call_service("sweeps.set_policy", SweepPolicy(loop_hold_budget_seconds={"c": budget}))
        waits = []
        sweep = await harness.wait_for_sweep(
            await harness.start_sweep(),
            harness.event_loop.now + 12 * HOUR,
            lambda _, sweep: waits.append(sweep.progress.waiting_for),
        )
        assert {UndecidedReason.HOLD_BUDGET: 1} in waits
        assert (sweep.state, sweep.progress.waiting_for) == (SweepState.COMPLETED, {})
        assert harness.sum_held_seconds("c") <= budget
        assert set((await harness.read_reasons()).values()) == {UndecidedReason.HOLD_BUDGET}
        assert len(await harness.read_verdicts()) == 6
        assert (await harness.read_pairs(status=PairStatus.UNDECIDED)).keys() == (
            await harness.read_reasons()
        ).keys()


def test_daily_push_limit_delays_the_sweep_without_losing_pairs():
    harness = SweepHarness([build_loop("a", max_pushes_per_day=8), build_loop("b"), build_loop("c")])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        sweep = await harness.finish_sweep()
        starts = [start for start, _ in harness.list_intervals("a", ["push"])]
        assert min(later - earlier for earlier, later in zip(starts, starts[8:], strict=False)) > DAY
        assert sweep.progress.voids == {}
        await harness.assert_complete_map()


def test_loops_join_leave_and_change_during_a_sweep():
    a, b, c, d = map(build_loop, "abcd")
    harness = SweepHarness([a, b, c, d])

    @harness.run_script
    async def run_test():
        await harness.call_service("fleets.apply_fleet", build_fleet([a, b, c]))
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        changed = replace(a, parameters={"cap": Parameter(0.1, 1.0, 1.9)})
        update = await harness.call_service("fleets.apply_fleet", build_fleet([changed, b, d]))
        assert (update.difference.added_loops, update.difference.removed_loops) == (("d",), ("c",))
        sweep = await harness.finish_sweep(sweep)
        mapped = await harness.call_service("fleets.load_version", sweep.fleet_version)
        assert (mapped.topology.fleet, sweep.progress.pair_count) == (build_fleet([changed, b, d]), 2)
        assert set(await harness.read_verdicts()) == {"ab", "ba"}  # The pairs that existed at its start.
        assert (await harness.finish_sweep()).progress.pair_count == 6
        await harness.assert_complete_map()
        verdict = (await harness.call_service("maps.get_pair", "a", "b")).verdict
        assert verdict.push_values["cap"] in (0.1, 1.9)


def test_fleet_change_waits_for_the_lease_of_a_paused_sender():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("c")
        await harness.start_fault("pause", "sender", "c")
        update = await harness.call_service(
            "fleets.apply_fleet", build_fleet([build_loop("a"), build_loop("b")])
        )
        await asyncio.sleep(2 * HOUR)
        assert update.is_pending
        assert (await harness.call_service("fleets.load_current")).version == 1
        await harness.end_fault("pause", "sender", "c")
        assert (await harness.finish_sweep(sweep)).fleet_version == 2
        await harness.assert_complete_map()


def test_change_between_sweeps_marks_verdicts_outdated_and_keeps_the_archived_configuration():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep()
        for high in (1.8, 1.5):
            changed = build_loop(
                "a", parameters={"cap": Parameter(0.5, 1.0, high)}, probes=({"cap": "high"},)
            )
            await harness.call_service("fleets.apply_fleet", build_fleet([changed, build_loop("b")]))
        await harness.assert_no_holds(HOUR)
        live = await harness.call_service("maps.get_pair", "a", "b")
        assert (live.verdict.is_outdated, live.verdict.push_values) == (True, {})
        assert set(await harness.read_verdicts()) == {"ab", "ba"}
        archived = await harness.call_service("maps.get_pair", "a", "b", sweep_id=sweep.id)
        assert archived.verdict.push_values["cap"] in (0.0, 2.0)
        assert (await harness.read_pairs(sweep_id=sweep.id))["ca"].status is PairStatus.UNCOUPLED
        assert len((await harness.store.data.get_range("fleet/version/")).entries) == 1
        assert len((await harness.store.data.get_range("fleet/delta/")).entries) == 2


def test_lowered_budget_ends_the_current_round():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", DAY)
        await harness.call_service("sweeps.set_policy", SweepPolicy(weekly_hold_budget_seconds=0.0))
        await asyncio.sleep(45)
        await harness.assert_no_holds(2 * HOUR)


def test_cancelled_rounds_do_not_use_up_the_retries():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        sweep = await harness.start_sweep()
        for _ in range(120):
            for method in ("sweeps.pause_sweep", "sweeps.resume_sweep"):
                await asyncio.sleep(1)
                await harness.call_service(method)
        assert (await harness.finish_sweep(sweep)).progress.round_count > 120
        await harness.assert_complete_map()


def test_changes_commit_with_their_audit_records_and_a_stale_policy_is_refused():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        store, policy = harness.store.data, SweepPolicy(excluded_loops=("c",))
        for method, *arguments in [("set_policy", policy), ("start_sweep",), ("pause_sweep",)]:
            await harness.call_service(f"sweeps.{method}", *arguments, actor="operator")
            revision = (await store.get_range("audit/")).entries[0].revision
            assert (await store.get("sweep/control", revision=revision)).revision == revision
        with pytest.raises(ConflictError, match="has changed"):
            await harness.call_service(
                "sweeps.set_policy", SweepPolicy(timezone="Asia/Tokyo"), expected=SweepPolicy()
            )
        assert await harness.call_service("sweeps.get_policy") == policy


def test_blackout_follows_a_corrected_wall_clock():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.call_service("sweeps.set_policy", SweepPolicy(blackouts=(Blackout("11:00", "15:00"),)))
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", DAY)
        harness.nodes[0].unix_offset -= 12 * HOUR
        await asyncio.sleep(120)
        await harness.assert_no_holds(3 * HOUR - harness.event_loop.now)
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
