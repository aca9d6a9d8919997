"""Sweeps of fleets that are cut into tiny partitions, with the scripted detector."""

import asyncio
from itertools import count, pairwise

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, build_fleet, build_loop
from tests.simulation.schedules import list_failed_checks
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.detection import requests
from vantra.detection.evidence import decode_evidence
from vantra.experiment.demand import LagPolicy
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.planning.sweeps import reservations
from vantra.planning.sweeps.graph_cut import assign_resources
from vantra.planning.sweeps.partitions import split_partitions
from vantra.protocol.rounds import Hold, RoundPlan
from vantra.protocol.sweeps import Blackout
from vantra.protocol.views import MAX_PAGE_SIZE
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import (
    Fault,
    FaultSchedule,
    Kind,
    Target,
    generate_partitioned_schedule,
)
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.timeline import Timeline, compute_peak_concurrency
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.runner import run_simulation, run_strictly
from vantra.store.partitions import PARTITIONS_KEY, load_partitions
from vantra.store.sweeps import StaleStateError

FAILOVERS = tuple(
    Fault(kind, Target.LEADER, trigger, 300, earliest_time=900 * index)
    for index, (kind, trigger) in enumerate(
        [(Kind.CRASH, "Assignment"), (Kind.PAUSE, "SubmitObservation"), (Kind.PARTITION, "AcquireLease")] * 2
    )
)


def build_bridge(loop_id, *resources):
    return replace(
        build_loop(loop_id), resources=resources, channels=tuple(Channel(x, (x,)) for x in resources)
    )


def build_chain(feed_count, prefix="", is_ring=False):
    """Each feed has a loop of its own, and shares one with the next feed."""
    feeds = [f"{prefix}feed-{index:02}" for index in range(feed_count)]
    links = pairwise([*feeds, *feeds[:is_ring]])
    return [
        *(build_bridge(f"own-{x}", x) for x in feeds),
        *(build_bridge(f"link-{x}", x, y) for x, y in links),
    ]


RING = build_chain(9, is_ring=True)
# One loop is on a feed of each of three chains.
STAR = [
    *(x for arm in "abc" for x in build_chain(5, arm)),
    build_bridge("hub", *(f"{x}feed-00" for x in "abc")),
]


def build_scenario(loops, **settings):
    """Each loop on several feeds disturbs their own loops."""
    channels = {loop.id: {x.id: ChannelModel(sigma=1.0) for x in loop.channels} for loop in loops}
    couplings = tuple(
        Coupling(loop.id, "cap", feed, f"own-{feed}", feed, "linear", 8.0)
        for loop in loops
        if len(loop.resources) > 1
        for feed in loop.resources
    )
    return Scenario(build_fleet(loops, **settings), PlantModel(channels, couplings))


def run_sweep(loops, faults=(), **settings):
    schedule = FaultSchedule(
        1, build_scenario(loops, **settings), faults, partition_loop_count=len(loops) // 3
    )
    return run_schedule(schedule, uses_scripted_detector=True)


def run_script(loops, script, **settings):
    deployment = Deployment(build_scenario(loops, **settings), 1, node_count=1, uses_scripted_detector=True)

    async def run_main():
        await deployment.start_hosts()
        await deployment.force_partitions(6)
        await script(deployment)

    run_strictly(deployment.event_loop, run_main())


def test_three_partitions_need_the_hub():
    topology = Topology(build_fleet(STAR))
    partitions = split_partitions(topology, assign_resources(topology, {}, len(STAR) // 3, 1.0)).values()
    assert [
        any("hub" in topology.list_senders(x) for x in part.receiver_topology.loops) for part in partitions
    ] == [True] * 3


@pytest.mark.parametrize("faults", [(), FAILOVERS], ids=["no faults", "failovers"])
@pytest.mark.parametrize("loops", [RING, STAR], ids=["ring", "three partitions meet"])
def test_concurrent_rounds_map_a_connected_fleet(loops, faults):
    result = run_sweep(loops, faults)
    assert list_failed_checks(result) == []
    assert len(result.history.faults) == len(faults)
    assert result.history.round_overlaps.concurrent_count >= 3
    assert (result.score.misses, result.score.false_detections) == (0, 0)
    # A train waits until every loop on its resources can hold.
    assert not any(row.unheld_loops for row in result.history.map_reads[-1])
    if not faults:
        assert result.sweep.progress.voids == result.sweep.progress.receiver_voids == {}


def find_conflicts(monkeypatch, faults):
    monkeypatch.setattr("vantra.simulation.faults.runner.MAX_SWEEP_HOURS", 3)  # It may never finish.
    return "rounds_share_resource" in list_failed_checks(run_sweep(RING, faults))


def test_without_reservations_two_rounds_share_a_resource(monkeypatch):
    monkeypatch.setattr(reservations.Reservations, "add_reservation", lambda *_: None)
    assert find_conflicts(monkeypatch, ())


def test_without_the_reservations_of_an_earlier_leader_two_rounds_share_a_resource(monkeypatch):
    async def reserve_nothing(*_):
        pass

    monkeypatch.setattr("vantra.coordinator.sweeps.claims.SharedReservations.reserve_rounds", reserve_nothing)
    assert find_conflicts(monkeypatch, FAILOVERS)


@pytest.mark.parametrize("seed", range(3))
def test_random_schedule_keeps_every_promise(seed):
    result = run_schedule(generate_partitioned_schedule(seed), uses_scripted_detector=True)
    assert result.violations == []


def test_partitions_share_the_limit_on_held_loops():
    result = run_sweep(build_chain(31), FAILOVERS, max_held_fraction=0.4)
    assert list_failed_checks(result) == []
    assert 0.2 < result.score.peak_held_fraction <= 0.4  # Each of two partitions has half.


def test_partitions_share_the_limit_on_pushes():
    result = run_sweep(build_chain(15), FAILOVERS, max_concurrent_pushes=2)
    assert list_failed_checks(result) == []
    assert result.history.round_overlaps.concurrent_count >= 3
    pushes = Timeline(result.history.actuations, []).pushes.values()
    assert compute_peak_concurrency([push for row in pushes for push in row]) == 2
    assert "lease_denied" not in result.sweep.progress.voids


def test_store_refuses_the_overlapping_round_of_a_second_planner():
    """Both pass the leader's fence, as the owners of two partitions on different nodes would."""

    async def save_rounds(node):
        fence, fleet = node.election.leadership.fence, node.fleets.current
        now = node.service_clock.get_time()
        first, second = SweepRounds(node, fence), SweepRounds(node, fence)

        async def save_round(rounds, round_id, loop_id):
            plan = RoundPlan(round_id, 1, now + 600, now + 900, (Hold(loop_id, now + 600, now + 900),), ())
            await rounds.save_round([fence], plan, fleet, f"partition-{round_id}", None)

        await asyncio.sleep(60)  # The idle driver claims the counter too, after each change of the policy.
        await save_round(first, 1, "link-feed-00")
        with pytest.raises(StaleStateError, match="lock 'feed-01' is reserved by 1"):
            await save_round(second, 2, "own-feed-01")
        await save_round(second, 3, "own-feed-05")
        # Even a planner whose copy of the rounds lacks the last one cannot save a conflict.
        del node.rounds.rounds[3]
        with pytest.raises(StaleStateError, match="has changed"):
            await save_round(first, 4, "own-feed-05")

    run_script(RING, lambda deployment: deployment.send_request(deployment.nodes[0], save_rounds))


def test_first_rounds_are_spread_over_one_round_and_its_rest():
    async def script(deployment):
        starts = {}  # By arm.

        def record_start(active_round):
            plan = active_round.index.plan
            starts.setdefault(plan.holds[0].loop.partition("-")[2][0], plan.start)

        deployment.nodes[0].coordinator.rounds.add_listener(record_start)
        await asyncio.sleep(HOUR)  # An agent rests after its start.
        await deployment.start_sweep()
        await asyncio.sleep(300)
        await update_policy(deployment, deadline_seconds=DAY)  # It restarts the driver's step.
        await asyncio.sleep(HOUR)
        assert [y - x for x, y in pairwise(starts.values())] == pytest.approx([900, 900], abs=15)

    run_script([x for arm in "abc" for x in build_chain(3, arm)], script)


def test_stopped_partition_keeps_no_border_from_its_neighbors():
    async def script(deployment):
        stop = await deployment.retry_request(
            lambda node: node.stops.create_stop(["feed-00"], "test", "test")
        )
        sweep = await deployment.start_sweep()
        await asyncio.sleep(DAY)
        decided = {(x.sender, x.receiver) for x in await deployment.retry_request(export_verdicts)}
        assert {(f"own-feed-{x:02}", f"link-feed-{x:02}") for x in range(2, 8)} <= decided
        await deployment.retry_request(lambda node: node.stops.clear_stop(stop.stop.id, "test"))
        progress = (await deployment.wait_for_sweep(sweep, 3 * DAY)).progress
        assert (progress.open_count, progress.undecided_count) == (0, 0)

    run_script(RING, script)


def test_assignment_outlasts_fleet_changes_failovers_and_sweeps():
    async def script(deployment):
        data, sweep = deployment.store.data, await deployment.start_sweep()
        await asyncio.sleep(HOUR)
        entry, record = await data.get(PARTITIONS_KEY), await load_partitions(data)
        assert len(set(record.assignment.values())) == 3
        fleet = deployment.scenario.fleet
        smaller = replace(
            fleet, loops=tuple(x for x in fleet.loops if x.id not in ("own-feed-02", "own-feed-06"))
        )
        await deployment.retry_request(lambda node: node.fleets.apply_fleet(smaller))
        await deployment.start_fault("crash", "coordinator", "coordinator-0")
        await deployment.end_fault("crash", "coordinator", "coordinator-0")
        progress = (await deployment.wait_for_sweep(sweep, 3 * DAY)).progress
        assert (progress.open_count, progress.undecided_count) == (0, 0)
        assert await data.get(PARTITIONS_KEY) == entry
        await deployment.wait_for_retests(4 * DAY)
        sweep = await deployment.start_sweep()
        await asyncio.sleep(HOUR)
        assert await load_partitions(data) == replace(record, sweep_id=sweep.id)

    run_script(RING, script)


def test_finished_partition_gets_the_lag_policy_of_a_later_one(monkeypatch):
    """A long delay on one resource makes every resource of its kind screen for long delays."""
    report_lags, delayed_receiver = requests._report_lags, "own-feed-04"

    def report_long_delay(ledger, suspects):
        reports = report_lags(ledger, suspects)
        reports[""].delayed_count = int(ledger.loop.id == delayed_receiver and not ledger.is_open.any())
        return reports

    async def read_policies(node):
        states = [(await node.receivers.load_receiver(loop.id)).state for loop in RING]
        return [decode_evidence(state).lag_policies.get("", LagPolicy()) for state in states]

    async def script(deployment):
        stop = await deployment.retry_request(
            lambda node: node.stops.create_stop(["feed-04"], "test", "test")
        )
        sweep = await deployment.start_sweep()
        await asyncio.sleep(DAY / 2)
        await deployment.retry_request(lambda node: node.stops.clear_stop(stop.stop.id, "test"))
        assert (await deployment.wait_for_sweep(sweep, 3 * DAY)).state.is_finished
        assert all(policy.has_long_delays for policy in await deployment.retry_request(read_policies))

    monkeypatch.setattr(requests, "_report_lags", report_long_delay)
    run_script(RING, script)


async def update_policy(deployment, **fields):
    async def save_policy(node):
        await node.sweeps.set_policy(replace(await node.sweeps.get_policy(), **fields), "test")

    await deployment.retry_request(save_policy)


async def read_reasons(deployment):
    page = await deployment.retry_request(lambda node: node.maps.list_pairs(limit=MAX_PAGE_SIZE))
    return {(pair.sender, pair.receiver): pair.reason for pair in page.items if pair.reason}


def test_every_partition_gets_its_borders_in_an_hour_a_day():
    async def script(deployment):
        await update_policy(deployment, blackouts=(Blackout("03:00", "02:00"),))
        progress = (await deployment.wait_for_sweep(await deployment.start_sweep(), 20 * DAY)).progress
        assert (progress.open_count, progress.undecided_count) == (0, 0)
        assert all(2 * HOUR <= row.time % DAY <= 3 * HOUR for row in deployment.actuations if row.time > HOUR)

    run_script(RING, script)


def test_excluded_loops_cost_only_their_own_pairs_and_are_reported_once():
    excluded_ids = tuple(f"own-feed-{index:02}" for index in range(0, 9, 2))

    async def script(deployment):
        await update_policy(deployment, excluded_loops=excluded_ids)
        progress = (await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)).progress
        assert (progress.open_count, progress.blocking_loop_count) == (0, len(excluded_ids))
        reasons = await read_reasons(deployment)
        assert len(reasons) == 4 * len(excluded_ids) and set(reasons.values()) == {"loop_excluded"}

    run_script(RING, script)


def test_rounds_of_all_partitions_count_toward_a_loop_s_budget():
    async def script(deployment):
        await update_policy(deployment, weekly_hold_budget_seconds=400.0)
        assert (await deployment.wait_for_sweep(await deployment.start_sweep(), 3 * DAY)).state.is_finished
        assert set((await read_reasons(deployment)).values()) == {"hold_budget"}
        holds = Timeline(deployment.actuations, []).holds.values()
        assert 300 < max(sum(end - start for start, end in row if start > 60) for row in holds) <= 400

    run_script(RING, script)


def test_deadline_ends_the_partitions_that_wait_for_a_border():
    async def script(deployment):
        await update_policy(deployment, deadline_seconds=1.2 * HOUR)
        sweep = await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)
        assert sweep.outcome == "unfinished" and sweep.finished_at - sweep.started_at <= 1.2 * HOUR
        assert set((await read_reasons(deployment)).values()) == {"deadline"}

    run_script(RING, script)


def test_sweep_finishes_while_the_fleet_changes():
    options = GeneratorOptions(24, 2, resource_multiplier=12, coupled_fraction=0.1, churn_fraction=0.1)
    scenario = generate_scenario(options)
    result = run_simulation(scenario, 1, uses_scripted_detector=True, partition_loop_count=6)
    assert len(result.changes) > 10
    assert score_run(scenario, result.build_record()).violations == []


def test_large_fleet_without_a_cut_starts_as_soon_as_a_stop_ends():
    async def script(deployment):
        await asyncio.sleep(HOUR)
        stop = await deployment.retry_request(lambda node: node.stops.create_stop(None, "test", "test"))
        await deployment.start_sweep()
        await asyncio.sleep(60)
        await deployment.retry_request(lambda node: node.stops.clear_stop(stop.stop.id, "test"))
        await asyncio.sleep(300)
        assert deployment.nodes[0].coordinator.rounds.rounds

    run_script([build_bridge(f"loop-{index}", "feed") for index in range(10)], script)


def test_partitions_plan_although_the_fleet_changes_faster_than_they_compute():
    loops, step_seconds = build_chain(60), 10.0

    async def run_slowly(function, *arguments):
        await asyncio.sleep(step_seconds)
        return function(*arguments)

    async def replace_loops(deployment):
        for index in count():
            fleet = build_fleet([*loops, build_bridge(f"new-{index}", f"feed-{7 * index % 60:02}")])
            await deployment.retry_request(lambda node, fleet=fleet: node.fleets.apply_fleet(fleet))
            await asyncio.sleep(step_seconds)

    async def script(deployment):
        node, planning_times = deployment.nodes[0].coordinator, []
        await deployment.force_partitions(60)
        await asyncio.sleep(HOUR)
        node.run_blocking = run_slowly
        node.rounds.add_listener(lambda _: planning_times.append(deployment.event_loop.now))
        await deployment.start_sweep()
        started_at, changes = deployment.event_loop.now, asyncio.create_task(replace_loops(deployment))
        await deployment.wait_until(lambda: len(node.rounds.rounds) == 2, "a round of each partition", HOUR)
        changes.cancel()
        assert planning_times[0] - started_at < 27 * step_seconds
        assert planning_times[-1] - planning_times[0] < 2700  # One round and its rest.

    run_script(loops, script)
