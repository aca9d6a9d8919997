"""A change of the fleet costs only the experiments and pairs that it concerns."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_fleet, build_loop
from vantra.coordinator.analysis import detector_service
from vantra.coordinator.sweeps import batch_sharing, receiver_changes
from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.fleet.model import Channel, Parameter
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.fleets import MAX_RESTART_COUNT, PendingReason
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import ConflictError, PairScope, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus
from vantra.simulation.virtual.runner import start_diagnosis
from vantra.store.sweeps import CONTROL_KEY


def guard_loop(loop, limit):
    return replace(loop, channels=(Channel("draw", goal="minimize", max=limit),))


def set_range(loop, low, high):
    return replace(loop, parameters={"cap": Parameter(low, 1.0, high)})


async def apply_loops(harness, loops, **options):
    return await harness.call_service("fleets.apply_fleet", build_fleet(loops), **options)


async def read_loops(harness):
    return (await harness.call_service("fleets.load_current")).topology.loops


async def read_pending_reasons(harness):
    changes = (await harness.call_service("sweeps.get_status")).pending_changes
    return {change.loop: change.reason for change in changes.items}


def get_round(harness):
    (active_round,) = harness.nodes[0].coordinator.rounds.rounds.values()
    return active_round


async def quarantine_loop(harness, loop_id):
    await harness.wait_for_push(loop_id)
    await harness.start_fault("pause", "sender", loop_id)
    await asyncio.sleep(300)


def list_push_starts(harness, loop_ids, since):
    return [start for x in loop_ids for start, _ in harness.list_intervals(x, ["push"]) if start > since]


def test_harmless_edits_void_nothing():
    a, b, c = map(build_loop, "abc")
    harness = SweepHarness([a, b, c])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        for limit in range(1000, 960, -1):
            await asyncio.sleep(100)
            update = await apply_loops(harness, [guard_loop(a, limit), replace(b, owner=str(limit)), c])
            assert not update.is_pending
        sweep = await harness.finish_sweep(sweep)
        assert (sweep.progress.voids, sweep.progress.receiver_voids) == ({}, {})
        await harness.assert_complete_map()


def test_restriction_cancels_only_the_experiments_of_its_loop():
    loops = [build_loop(x) for x in "abcd"]
    harness = SweepHarness(loops)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(
            lambda: any(harness.plant.get_mode(x) == "push" for x in "abcd"), "a push", DAY
        )
        sender, active_round = (
            next(x for x in "abcd" if harness.plant.get_mode(x) == "push"),
            get_round(harness),
        )
        changed_at = harness.event_loop.now
        update = await apply_loops(harness, [set_range(x, 0.2, 1.8) if x.id == sender else x for x in loops])
        assert not update.is_pending
        assert harness.plant.get_mode(sender) != "push"
        own_ids = {x.id for x in active_round.index.list_own_experiments(sender)}
        assert active_round.cancelled_experiments.keys() == own_ids
        await harness.wait_until(lambda: active_round.is_finished, "the round's end", DAY)
        assert list_push_starts(harness, [sender], changed_at) == []
        assert list_push_starts(harness, set("abcd") - {sender}, changed_at)
        sweep = await harness.finish_sweep(sweep)
        assert sweep.progress.voids == {VoidReason.CANCELLED: len(own_ids)}
        await harness.assert_complete_map()


def test_wider_range_takes_effect_between_the_rounds_of_its_loop():
    a, b, c = set_range(build_loop("a"), 0.2, 1.8), build_loop("b"), build_loop("c")
    harness = SweepHarness([a, b, c])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        active_round, wider = get_round(harness), set_range(a, 0.0, 2.0)
        update = await apply_loops(harness, [wider, guard_loop(b, 1000), c])
        assert [(x.loop, x.reason) for x in update.pending_changes] == [("a", PendingReason.ROUND)]
        assert await read_loops(harness) == {"a": a, "b": guard_loop(b, 1000), "c": c}
        await harness.wait_until(lambda: active_round.is_finished, "the round's end", DAY)
        await asyncio.sleep(60)
        assert get_round(harness).index.topology.loops["a"] == wider
        assert await read_pending_reasons(harness) == {}
        # The leader's own version number is no change by someone else.
        await apply_loops(harness, [wider, b, c], expected_version=update.version)
        with pytest.raises(ConflictError):
            await apply_loops(harness, [a, b, c], expected_version=update.version)
        assert (await harness.finish_sweep(sweep)).progress.voids == {}
        await harness.assert_complete_map()


@pytest.mark.parametrize("restarts", [False, True])
def test_quarantine_of_a_removed_loop_blocks_no_other_change(restarts):
    a, b, c, d = build_loop("a"), build_loop("b"), build_loop("c", "water"), build_loop("d", "water")
    harness = SweepHarness([a, b, c, d])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await quarantine_loop(harness, "c")
        quarantined_at = harness.event_loop.now
        assert (await apply_loops(harness, [a, b, d])).is_pending
        if restarts:
            await harness.restart_coordinators(10)
        update = await apply_loops(harness, [a, guard_loop(b, 500), guard_loop(d, 500)])
        assert not update.is_pending
        assert await read_loops(harness) == {"a": a, "b": guard_loop(b, 500), "c": c, "d": guard_loop(d, 500)}
        assert await read_pending_reasons(harness) == {"c": PendingReason.QUARANTINE}
        await asyncio.sleep(5 * HOUR)
        assert (await harness.read_pairs())["ab"].status is PairStatus.COUPLED
        assert list_push_starts(harness, "d", quarantined_at) == []
        await harness.end_fault("pause", "sender", "c")
        await harness.finish_sweep(sweep)
        assert ((await read_loops(harness)).keys(), await read_pending_reasons(harness)) == (set("abd"), {})


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 300])
def test_push_of_a_paused_loop_locks_the_resource_that_it_may_act_on(is_renamed, delay_seconds):
    """P1. Either the loop moves to "feed", or it leaves while its own resource gets a new name."""
    a, b, c, d, e = build_loop("a"), build_loop("b"), *(build_loop(x, "water") for x in "cde")
    harness = SweepHarness([a, b, c, d, e])
    renamed = [a, b, build_loop("d", "coolant"), build_loop("e", "coolant")]

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("c")
        await harness.start_fault("pause", "sender", "c")
        await asyncio.sleep(delay_seconds)
        await apply_loops(harness, renamed if is_renamed else [a, b, build_loop("c"), d, e])
        changed_at, neighbors = harness.event_loop.now, "de" if is_renamed else "ab"
        await harness.call_service("sweeps.retest_pairs", PairScope(tuple(neighbors)))
        await asyncio.sleep(15)
        assert "push" not in map(harness.plant.get_mode, neighbors)
        await asyncio.sleep(2 * HOUR)
        assert list_push_starts(harness, neighbors, changed_at) == []
        await harness.end_fault("pause", "sender", "c")
        await harness.wait_for_push(neighbors[0])


def test_guardrail_of_a_new_loop_binds_the_round_that_is_running():
    a, b, c = map(build_loop, "abc")
    harness = SweepHarness([a, guard_loop(b, 105), c], gain=50.0)

    @harness.run_script
    async def run_test():
        await apply_loops(harness, [a, c])
        await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", DAY)
        active_round = get_round(harness)
        await apply_loops(harness, [a, guard_loop(b, 105), c])
        await harness.wait_until(lambda: active_round.is_finished, "the round's end", DAY)
        await asyncio.sleep(60)
        assert not active_round.is_cancelled or active_round.is_futile
        assert (await harness.read_last_sweep()).progress.voids.get(VoidReason.GUARDRAIL)
        assert max(end - start for start, end in harness.list_intervals("a", ["push"])) <= 45


def test_sweep_ends_although_loops_keep_joining_and_one_keeps_changing():
    a, b, c, *others = map(build_loop, "abcde")
    harness = SweepHarness([a, b, c, *others])

    @harness.run_script
    async def run_test():
        await apply_loops(harness, [a, b, c])
        await harness.start_sweep()
        for count, other in enumerate(itertools.cycle([[x] for x in others for _ in range(12)]), 1):
            await asyncio.sleep(300)
            if (sweep := await harness.read_last_sweep()).state is SweepState.COMPLETED:
                break
            assert harness.event_loop.now < 8 * HOUR
            assert (sweep.progress.expected_end_at or DAY**2) >= harness.nodes[
                0
            ].coordinator.service_clock.get_time() - 1
            await apply_loops(harness, [a, b, set_range(c, count / 1000, 2.0), *other])
        assert count > MAX_RESTART_COUNT + 1
        pairs = await harness.read_pairs()
        assert (pairs["ab"].status, pairs["ba"].status) == (PairStatus.COUPLED, PairStatus.UNCOUPLED)
        assert await harness.read_reasons() == dict.fromkeys(
            ["ac", "bc", "ca", "cb"], UndecidedReason.FLEET_CHANGED
        )


def test_stricter_settings_cancel_the_round_and_looser_ones_do_not():
    loops = [build_loop(x) for x in "abc"]
    harness = SweepHarness(loops)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        active_round = get_round(harness)
        await harness.call_service("fleets.apply_fleet", build_fleet(loops, false_alarm_rate=1e-4))
        assert not active_round.is_cancelled
        update = await harness.call_service("fleets.apply_fleet", build_fleet(loops, max_hold_seconds=1200))
        assert active_round.is_cancelled and not update.is_pending
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_diagnosis_goes_on_while_loops_join_and_leave():
    a, b, c, d = build_loop("a"), build_loop("b"), build_loop("c"), build_loop("d", "water")
    harness = SweepHarness([a, b, c, d])

    @harness.run_script
    async def run_test():
        await apply_loops(harness, [a, b, d])
        await harness.finish_sweep()
        await start_diagnosis(harness, DiagnosisRequest())
        for count in itertools.count():
            await asyncio.sleep(300)
            if (sweep := await harness.read_last_sweep()).state is SweepState.COMPLETED:
                break
            assert count < 100
            await apply_loops(harness, [a, b, guard_loop(d, 1000 + count), *[c] * (count % 2)])
        assert (sweep.progress.coupled_count, sweep.progress.voids, sweep.progress.receiver_voids) == (
            1,
            {},
            {},
        )


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_all_nodes_open_a_sweep_while_the_fleet_changes(monkeypatch, restarts_leader):
    a, b, c, d = map(build_loop, "abcd")
    harness = SweepHarness([a, b, c, d], node_count=2)
    open_shards, opened_loop_ids = ReceiverUpdater.open_unclaimed_shards, []

    async def open_shards_slowly(updater, topology, sweep):
        is_leader = updater.compares[0].key != CONTROL_KEY
        await asyncio.sleep(200 if is_leader else 100)
        await open_shards(updater, topology, sweep)
        opened_loop_ids.append((is_leader, topology.loop_ids))

    monkeypatch.setattr(ReceiverUpdater, "open_unclaimed_shards", open_shards_slowly)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await asyncio.sleep(10)
        assert not (await apply_loops(harness, [set_range(a, 0.5, 2.0), b, c])).is_pending
        if restarts_leader:
            await harness.restart_coordinators(10)
        await harness.finish_sweep(sweep)
        assert sorted(opened_loop_ids) == [(is_leader, list("abcd")) for is_leader in (False, False, True)]
        await harness.assert_complete_map()


def test_all_nodes_reconcile_and_a_delayed_request_changes_nothing(monkeypatch):
    loops = [build_loop(x) for x in "abcdef"]
    monkeypatch.setattr(batch_sharing, "MIN_SHARED_COUNT", 1)
    monkeypatch.setattr(batch_sharing, "BATCH_SIZE", 1)
    monkeypatch.setattr(batch_sharing, "REQUESTS_PER_NODE", 1)
    handle_request, requests = receiver_changes.ReceiverChanges._handle_request, []

    async def fail_first_request(changes, request):
        requests.append((changes, request))
        return len(requests) > 1 and await handle_request(changes, request)

    monkeypatch.setattr(receiver_changes.ReceiverChanges, "_handle_request", fail_first_request)
    harness = SweepHarness(loops, node_count=3)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await apply_loops(harness, [set_range(loops[0], 0.5, 2.0), *loops[1:-1]])
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
        assert len({changes for changes, _ in requests}) == 3
        states = await harness.call_service("receivers.load_map_states", list("abcdef"))
        assert not any("f" in (x.sender, x.receiver) for state in states for x in state.verdicts)
        for changes, request in requests:
            delayed = replace(request, compares=[])  # As if the leader and the sweep were still the same.
            assert not await harness.retry_request(lambda _, x=changes, y=delayed: handle_request(x, y))
        assert await harness.call_service("receivers.load_map_states", list("abcdef")) == states


def test_analysis_awaits_a_slow_reconciliation_without_a_timeout(monkeypatch, caplog):
    loops = [build_loop(x) for x in "abcdef"]
    harness = SweepHarness(loops, node_count=3)
    reconcile_fleet = SweepReceivers.reconcile_fleet

    async def reconcile_after_round(*arguments):
        await harness.nodes[0].coordinator.service_clock.sleep_until(get_round(harness).index.plan.end + 100)
        await reconcile_fleet(*arguments)

    monkeypatch.setattr(SweepReceivers, "reconcile_fleet", reconcile_after_round)
    monkeypatch.setattr(detector_service._RUN_JOBS, "timeout_factor", 1)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await apply_loops(harness, loops[:-1])
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
        assert "run_detector" not in caplog.text
        assert not any(x.coordinator.statistics.counters["observations_discarded"] for x in harness.nodes)
