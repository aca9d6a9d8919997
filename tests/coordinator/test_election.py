"""Leadership, failure detection and service time."""

import asyncio
import itertools

import pytest

from tests.coordinator.scripted_cluster import SkewedClock, run_on_cluster
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.coordinator.membership.wall_clock_vote import MAX_UNCONFIRMED_OUTAGE_SECONDS, WallClockVote
from vantra.protocol.messages import CancelRound, LeaseDenied
from vantra.store.interface import Put


async def check_clocks(cluster, seconds):
    """Check that each node's time is monotonic, and agrees with the others within small bounds."""
    previous = dict.fromkeys(cluster.nodes, 0.0)
    for _ in range(int(seconds / 0.07)):
        readings = {i: n.service_clock.get_time_and_error() for i, n in cluster.nodes.items() if n.is_ready}
        for (time, error), (other_time, other_error) in itertools.combinations(readings.values(), 2):
            assert abs(time - other_time) <= error + other_error + 1e-6
        for index, (time, error) in readings.items():
            assert time >= previous[index] and error < 0.05
            previous[index] = time
        await asyncio.sleep(0.07)


@run_on_cluster
async def test_partitioned_leader_is_replaced_and_fenced(cluster):
    await cluster.start_fleet()
    (old,) = cluster.list_leaders()
    fence = cluster.nodes[old].election.leadership.fence
    cluster.links[old].connected.clear()
    await asyncio.sleep(3.5)
    (new,) = set(cluster.list_leaders()) - {old}
    assert await cluster.store.commit([fence], [Put("key", b"")]) is None
    cluster.links[old].connected.set()
    await asyncio.sleep(10)
    assert cluster.list_leaders() == [new]


@run_on_cluster
async def test_store_outage_closes_sessions_and_keeps_the_leader(cluster):
    await cluster.start_fleet()
    leaders, agent = cluster.list_leaders(), await cluster.connect_agent(0, "a")
    for link in cluster.links.values():
        link.connected.clear()
    await asyncio.sleep(60)
    assert agent.is_closed and not any(node.is_ready for node in cluster.nodes.values())
    for link in cluster.links.values():
        link.connected.set()
    await asyncio.sleep(10)
    assert cluster.list_leaders() == leaders
    await check_clocks(cluster, 2)


@run_on_cluster
async def test_service_time_survives_leader_changes_and_wall_clock_steps(cluster):
    await cluster.start_fleet()
    timeline = cluster.get_clock().timeline
    for wall_clock_error in (1e6, -1e6, 3600, 0):
        cluster.wall_clock_error = wall_clock_error
        (leader,) = cluster.list_leaders()
        await cluster.crash_nodes(leader)
        cluster.start_node(leader)
        await check_clocks(cluster, 20)
    assert {node.service_clock.timeline for node in cluster.nodes.values()} == {timeline}
    assert cluster.get_clock().get_time() == pytest.approx(cluster.get_unix_time(), abs=0.1, rel=0)


@run_on_cluster
async def test_nodes_that_share_a_clock_have_no_error(cluster):
    await cluster.start_nodes(clock=SkewedClock(5, 1), clock_domain="boot")
    await asyncio.sleep(2)
    assert len({node.service_clock.get_time_and_error() for node in cluster.nodes.values()}) == 1
    assert cluster.get_clock().get_time_and_error()[1] == 0


@run_on_cluster
async def test_cloned_machines_with_equal_clock_domains_still_measure_their_offsets(cluster):
    await cluster.start_nodes(clock_domain="boot")
    await check_clocks(cluster, 5)


@pytest.mark.parametrize("wall_clock_error", [0, -1e6])
@run_on_cluster
async def test_loss_of_all_nodes_keeps_time_monotonic_and_cancels_rounds(cluster, wall_clock_error):
    await cluster.start_fleet()
    (experiment,) = await cluster.save_round("a", delay=30)
    before = cluster.get_clock().get_time()
    await cluster.crash_nodes()
    cluster.wall_clock_error = wall_clock_error
    await asyncio.sleep(10)
    await cluster.start_nodes()
    assert before + (0 if wall_clock_error else 10) < cluster.get_clock().get_time() < before + 20
    agent = await cluster.connect_agent(0, "a", round_ids=(1,))
    assert CancelRound(1) in agent.received
    assert await agent.acquire_lease(experiment) == LeaseDenied(experiment.id, False)


@run_on_cluster
async def test_one_wrong_wall_clock_does_not_set_a_new_timeline(cluster):
    await cluster.start_fleet()
    await cluster.crash_nodes()
    cluster.start_node(0, wall_clock_error=86_400)
    await asyncio.sleep(1)
    cluster.start_node(1)
    await asyncio.sleep(10)
    assert cluster.list_leaders() == [0]
    assert abs(cluster.get_clock().get_time() - cluster.get_unix_time()) < 1


def start_workers(cluster, node_name, indices, wall_clock_error=0.0):
    for index in indices:
        vote = WallClockVote(node_name, has_peers=True)
        cluster.start_node(index, wall_clock_error=wall_clock_error, wall_clock_vote=vote)


@pytest.mark.parametrize("second_node_delay", [0, 30])
@run_on_cluster
async def test_workers_of_one_node_do_not_outvote_another_node(cluster, second_node_delay):
    await cluster.start_fleet()
    await cluster.crash_nodes()
    await asyncio.sleep(3600)
    start_workers(cluster, "ahead", range(4), wall_clock_error=86_400)
    await asyncio.sleep(second_node_delay)
    start_workers(cluster, "correct", [4])
    await asyncio.sleep(10)
    assert all(node.is_ready for node in cluster.nodes.values())
    assert abs(cluster.get_clock().get_time() - cluster.get_unix_time()) < 1


@pytest.mark.parametrize(("wall_clock_error", "start_seconds"), [(0, 5), (86_400, 70)])
@run_on_cluster
async def test_node_that_stays_alone_starts_with_a_bounded_jump(cluster, wall_clock_error, start_seconds):
    await cluster.start_fleet()
    await cluster.crash_nodes()
    start_workers(cluster, "alone", range(2), wall_clock_error)
    await asyncio.sleep(start_seconds)
    assert all(node.is_ready for node in cluster.nodes.values())
    jump_seconds = cluster.get_clock().get_time() - cluster.get_unix_time()
    assert -1 < jump_seconds < 1 + min(wall_clock_error, MAX_UNCONFIRMED_OUTAGE_SECONDS)


@run_on_cluster
async def test_only_planners_lead_and_only_servers_count_for_load_balancing(cluster):
    for index in range(5):
        cluster.start_node(index, role=CoordinatorRole.SERVER if index < 3 else CoordinatorRole.PLANNER)
    leaders = []
    for _ in range(2):
        await asyncio.sleep(5)
        leaders += cluster.list_leaders()
        assert cluster.nodes[0].is_ready and cluster.nodes[0].election.record.server_count == 3
        await cluster.crash_nodes(leaders[-1])
    await asyncio.sleep(10)
    assert sorted(leaders) == [3, 4] and not cluster.list_leaders()
