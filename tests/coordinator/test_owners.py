"""Partitions that other processes than the leader plan, with the scripted detector."""

import asyncio
import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR
from tests.coordinator.test_partitions import RING, STAR, build_bridge, build_chain, build_scenario, run_sweep
from tests.planning.test_partitions import build_halls, build_topology, cut_fleet, list_sizes
from tests.simulation.schedules import list_failed_checks
from vantra.coordinator.sweeps import owner, receivers
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.planning.sweeps.ownership import bundle_components, distribute_partitions
from vantra.planning.sweeps.partitions import find_partition_number
from vantra.simulation.faults.round_overlaps import RoundOverlaps
from vantra.simulation.faults.schedule import PLAN_TRIGGER, Fault, Kind, Target
from vantra.simulation.timeline import Timeline
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly
from vantra.store.interface import Compare, Put
from vantra.store.owners import OwnerRepository
from vantra.store.rounds import ROUND_COUNTER_KEY, RoundRepository
from vantra.store.sweeps import OWNER_PREFIX

FEEDS = [f"feed-{index:02}" for index in range(8)]
# Each link is on two random feeds, so every cut crosses many of the pairs.
MESH = [
    *(build_bridge(f"own-{x}", x) for x in FEEDS),
    *(
        build_bridge(f"link-{x}-{y}", x, y)
        for x, y in random.Random(1).sample([*itertools.combinations(FEEDS, 2)], 13)
    ),
]
OWNER_FAILURES = tuple(
    Fault(kind, Target.OWNER, PLAN_TRIGGER, 600, earliest_time=700 * index, delay_seconds=0.002 * index)
    for index, kind in enumerate([Kind.CRASH, Kind.PAUSE, Kind.PARTITION] * 2)
)


def run_script(loops, script, partition_loop_count=6, node_count=3, group_count=0):
    deployment = Deployment(
        build_scenario(loops), 1, node_count=node_count, group_count=group_count, uses_scripted_detector=True
    )

    async def run_main():
        await deployment.start_hosts()
        await deployment.force_partitions(partition_loop_count)
        await asyncio.sleep(HOUR)  # An agent rests after its start.
        await script(deployment)

    run_strictly(deployment.event_loop, run_main())


async def load_owners(deployment):
    """Return each owner's record and its revision by host id."""
    records = await OwnerRepository(deployment.store.data).load_records()
    return {process_id.partition("@")[0]: record for process_id, record in records.items()}


def find_leader(deployment):
    return next(x for x in deployment.nodes if x.is_running and x.coordinator.is_leader)


@pytest.fixture
def saving_hosts(monkeypatch):
    host_ids, save_round = [], RoundWriter.save_round

    async def record_save(rounds, *arguments, **options):
        active_round = await save_round(rounds, *arguments, **options)
        host_ids.append(rounds._cluster.node_id)
        return active_round

    monkeypatch.setattr(RoundWriter, "save_round", record_save)
    return host_ids


def test_partitions_are_balanced_and_move_only_as_needed():
    shares = distribute_partitions(range(7), "abc", {})
    assert shares == {"a": (-1, 0, 1, 2), "b": (3, 4), "c": (5, 6)}
    assert distribute_partitions(range(7), "cab", shares) == shares
    assert distribute_partitions(range(7), "bc", shares) == {"b": (-1, 0, 1, 3, 4), "c": (2, 5, 6)}
    assert distribute_partitions(range(7), "abcd", shares) == shares | {"a": (-1, 0, 1), "d": (2,)}
    assert distribute_partitions((), "ab", {"b": (-1,)}) == {"b": (-1,)}


@pytest.mark.parametrize(
    ("loops", "expected_count"),
    [
        (build_halls(8, is_connected=False), 4),
        (build_halls(2, is_connected=False), 1),
        ([*build_halls(4), *build_halls(5, first_hall=10)[1:]], 4),
    ],
    ids=["many sites", "small", "two sites that are cut"],
)
def test_disconnected_sites_get_numbers_for_several_owners(loops, expected_count):
    topology = build_topology(loops)
    cut = cut_fleet(topology, 200)
    assignment = bundle_components(topology, cut, 200)
    sizes = sorted(Counter(find_partition_number(x, assignment) for x in loops).values())
    assert len(sizes) == expected_count and 150 <= sizes[0] <= sizes[-1] < 300
    # A loop with one resource on each side of a cut may change sides.
    assert list_sizes(topology, assignment) == pytest.approx(list_sizes(topology, cut), abs=1)
    assert bundle_components(topology, cut_fleet(topology, 200, assignment), 200) == assignment


@pytest.mark.parametrize(
    "loops",
    [RING, STAR, MESH, build_chain(36, is_ring=True)],
    ids=["ring", "three partitions meet", "dual feeds", "moving borders"],
)
def test_owners_map_a_connected_fleet_through_their_failures(loops):
    result = run_sweep(loops, OWNER_FAILURES)
    assert list_failed_checks(result) == []
    assert result.history.round_overlaps.owners.failover_count >= 3
    assert (result.score.misses, result.score.false_detections) == (0, 0)


@pytest.mark.parametrize(("partition_loop_count", "is_delegated"), [(6, True), (100, False)])
def test_leader_plans_only_a_small_fleet(saving_hosts, partition_loop_count, is_delegated):
    async def script(deployment):
        sweep = await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)
        assert (sweep.outcome, sweep.progress.undecided_count) == ("completed", 0)
        leader_id = find_leader(deployment).id
        assert set(saving_hosts) == (
            {x.id for x in deployment.nodes} - {leader_id} if is_delegated else {leader_id}
        )
        assert not (await deployment.store.data.get_range("sweep/owner")).entries

    run_script(RING, script, partition_loop_count)


def test_leader_keeps_no_payload_of_a_large_fleet_until_it_plans_by_itself(monkeypatch, saving_hosts):
    monkeypatch.setattr(receivers, "MIN_SUMMARIZED_LOOP_COUNT", 1)
    leader_demands, run_receivers = [], receivers.SweepReceivers.run

    async def record_demands(sweep_receivers):
        if sweep_receivers.may_omit_payloads:
            leader_demands.append(sweep_receivers.demands)
        await run_receivers(sweep_receivers)

    monkeypatch.setattr(receivers.SweepReceivers, "run", record_demands)

    async def end_delegation(deployment):
        sweep = await deployment.retry_request(lambda node: node.sweeps.start_sweep())
        await deployment.wait_until(lambda: saving_hosts, "a round")
        assert {x.payload for x in leader_demands[-1].values()} == {b""}
        await deployment.force_partitions(5000)
        await asyncio.sleep(DAY)
        sweep = await deployment.retry_request(lambda node: node.sweeps.get_sweep(sweep.id))
        assert sweep.outcome == "completed" and sweep.progress.undecided_count == 0
        assert find_leader(deployment).coordinator.node_id in saving_hosts

    run_script(RING, end_delegation)


def test_owner_loads_only_the_demands_of_its_partitions(monkeypatch):
    loops, views, create_receivers = build_chain(40), [], owner.SweepReceivers

    def record_view(*arguments, **options):
        views.append(create_receivers(*arguments, **options))
        return views[-1]

    async def script(deployment):
        await deployment.start_sweep()
        await asyncio.sleep(HOUR)
        # An owner loads half of the chain, the 3 rings that it may hold and one more. A ring has 2 loops.
        max_demand_count = (len(loops) + 1) // 2 + 4 * 2
        assert len(views) == 2 and all(len(x.demands) <= max_demand_count for x in views)
        assert sum(len(x.demands) for x in views) < 2 * 0.6 * len(loops)
        assert {x for view in views for x in view.demands} >= {loop.id for loop in loops}

    monkeypatch.setattr(owner, "SweepReceivers", record_view)
    run_script(loops, script, 40)


def test_owners_start_in_turn():
    run_script(build_chain(31, "a"), check_first_starts, 30)


async def check_first_starts(deployment):
    starts = {}  # By round id.
    deployment.nodes[0].coordinator.rounds.add_listener(
        lambda x: starts.setdefault(x.index.plan.id, (x.index.plan.start, "own-afeed-00" in x.index.holds))
    )
    await deployment.start_sweep()
    await asyncio.sleep(HOUR)
    first_starts = [min(time for time, side in starts.values() if side is x) for x in (False, True)]
    assert abs(first_starts[0] - first_starts[1]) == pytest.approx(
        1350, abs=100
    )  # About half of a round and its rest.


def test_replaced_owner_writes_to_no_data_group_once_its_successor_acts():
    async def script(deployment):
        await deployment.start_sweep()
        await deployment.wait_until(lambda: deployment.nodes[0].coordinator.rounds.rounds, "a round", HOUR)
        host_id, (_, revision) = min((await load_owners(deployment)).items())
        old = deployment.hosts[host_id]
        fence = Compare(OWNER_PREFIX + old.coordinator.election.node, revision)

        def write_key(node):
            return node.store.commit([fence], [Put("trace/a/b", b"")])

        assert await deployment.send_request(old, write_key)
        await deployment.start_fault("pause", "coordinator", host_id)
        while host_id in await load_owners(deployment):
            await asyncio.sleep(1)
        await asyncio.sleep(5)
        await deployment.end_fault("pause", "coordinator", host_id)
        assert await deployment.send_request(old, write_key) is None

    run_script(build_chain(31, "a"), script, 30, group_count=2)


def test_new_leader_keeps_the_owners_that_do_not_lead():
    async def script(deployment):
        sweep = await deployment.start_sweep()
        await asyncio.sleep(300)
        before = await load_owners(deployment)
        await deployment.start_fault("crash", "coordinator", find_leader(deployment).id)
        await asyncio.sleep(300)
        after = await load_owners(deployment)
        assert len(before) == len(after) == 3 and find_leader(deployment).id not in after
        assert sum(before.get(x) == record for x, record in after.items()) >= 2
        assert (await deployment.wait_for_sweep(sweep, DAY)).outcome == "completed"

    run_script(RING, script, node_count=5)


def test_reservation_of_a_stalled_owner_ends_with_its_round(monkeypatch):
    """Its heartbeat continues, so its partitions do not move."""

    async def wait_forever(*_):
        await asyncio.Event().wait()

    async def script(deployment):
        await deployment.start_sweep()
        await asyncio.sleep(4 * HOUR)
        leader = find_leader(deployment).coordinator
        assert not leader.rounds.rounds
        assert (await leader.sweeps.get_status()).sweep.progress.round_count == 3

    monkeypatch.setattr(RoundWriter, "finish_round", wait_forever)
    run_script(RING, script)


def test_owner_that_ignores_its_record_is_replaced(monkeypatch, saving_hosts):
    run_owner, stalled_ids = owner.PartitionOwner.run, []

    async def stall_first_owner(partition_owner):
        if not stalled_ids:
            stalled_ids.append(partition_owner._cluster.node_id)
            await asyncio.Event().wait()
        await run_owner(partition_owner)

    async def script(deployment):
        assert (await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)).outcome == "completed"
        assert stalled_ids[0] not in saving_hosts

    monkeypatch.setattr(owner.PartitionOwner, "run", stall_first_owner)
    run_script(RING, script)


def test_owner_whose_plan_never_ends_is_replaced(saving_hosts):
    stalled_hosts = []

    def stall_first_planner(host):
        run_blocking = host.coordinator.run_blocking

        async def run_or_stall(function, *arguments):
            if getattr(function, "__name__", "") == "plan_round" and stalled_hosts in ([], [host.id]):
                stalled_hosts[:] = [host.id]
                await asyncio.Event().wait()
            return await run_blocking(function, *arguments)

        host.coordinator.run_blocking = run_or_stall

    async def script(deployment):
        for host in deployment.nodes:
            stall_first_planner(host)
        sweep = await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)
        assert (sweep.outcome, sweep.progress.undecided_count) == ("completed", 0)
        assert stalled_hosts[0] not in saving_hosts

    run_script(RING, script)


def test_pause_and_cancellation_stop_the_owners():
    async def script(deployment):
        sweep = await deployment.start_sweep()
        await asyncio.sleep(HOUR / 2)
        for command in ("pause_sweep", "resume_sweep", "cancel_sweep"):
            await deployment.retry_request(lambda node, x=command: getattr(node.sweeps, x)("test"))
            started_at = deployment.event_loop.now
            await asyncio.sleep(HOUR / 3 if command == "resume_sweep" else 3 * HOUR)
            holds = Timeline(deployment.actuations, []).holds.values()
            assert any(end > started_at + 60 for row in holds for _, end in row) == (
                command == "resume_sweep"
            )
        assert (await deployment.wait_for_sweep(sweep, DAY)).outcome == "cancelled"

    run_script(RING, script)


@pytest.mark.parametrize(
    ("removed_keys", "has_conflict"),
    [
        ((), False),
        ((OWNER_PREFIX,), False),
        ((ROUND_COUNTER_KEY,), False),
        ((OWNER_PREFIX, ROUND_COUNTER_KEY), True),
    ],
    ids=["both compares", "no fence", "no counter", "neither"],
)
def test_delayed_save_of_a_replaced_owner(monkeypatch, removed_keys, has_conflict):
    """Its request reaches the store after the next owner has saved a round for the same partition."""
    delayed_saves, save_round, overlaps = [], RoundRepository.save_round, RoundOverlaps()

    async def delay_first_save(repository, *arguments):
        if not delayed_saves:
            delayed_saves.append(arguments)
            await asyncio.Event().wait()
        return await save_round(repository, *arguments)

    async def script(deployment):
        checker = asyncio.create_task(overlaps.follow_rounds(deployment.store))
        await deployment.start_sweep()
        await deployment.wait_until(lambda: delayed_saves, "the first save")
        plan, version, compares, *arguments = delayed_saves[0]
        host_id = compares[0].key.removeprefix(OWNER_PREFIX).partition("@")[0]
        await deployment.start_fault("pause", "coordinator", host_id)
        rounds, loop_id = find_leader(deployment).coordinator.rounds.rounds, plan.holds[0].loop
        await deployment.wait_until(
            lambda: any(loop_id in x.index.holds for x in rounds.values()), "a round", 2 * HOUR
        )
        compares = [x for x in compares if not x.key.startswith(removed_keys)]
        revision = await save_round(
            RoundRepository(deployment.store.data), plan, version, compares, *arguments
        )
        await asyncio.sleep(1)
        checker.cancel()
        assert (revision is not None, bool(overlaps.conflicts)) == (has_conflict, has_conflict)

    monkeypatch.setattr(RoundRepository, "save_round", delay_first_save)
    run_script(RING, script)


def test_sweep_ends_although_each_finished_status_is_overwritten_by_a_delayed_one(monkeypatch):
    save_status, overwritten = OwnerRepository.save_status, set()

    async def overwrite_once(repository, process_id, status, compares):
        revision = await save_status(repository, process_id, status, compares)
        if status.is_finished and (key := (process_id, status.record_revision)) not in overwritten:
            overwritten.add(key)
            await save_status(repository, process_id, replace(status, is_finished=False), compares)
        return revision

    async def script(deployment):
        assert (await deployment.wait_for_sweep(await deployment.start_sweep(), DAY)).outcome == "completed"

    monkeypatch.setattr(OwnerRepository, "save_status", overwrite_once)
    run_script(RING, script)
