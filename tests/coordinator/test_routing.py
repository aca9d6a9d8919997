"""Agents that are routed to their partitions' nodes, workers that load only their rounds, and drains."""

import asyncio
import dataclasses
from collections import Counter
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.coordinator.test_partitions import build_chain, build_scenario
from tests.simulation.schedules import list_failed_checks
from vantra.agent import routes
from vantra.coordinator.membership import presence_writer
from vantra.coordinator.membership.election import HEARTBEAT_CODEC, NODE_PREFIX, CoordinatorRole, Heartbeat
from vantra.coordinator.sessions import moves as session_moves
from vantra.planning.sweeps.placement import place_partitions
from vantra.protocol.messages import Rebalance
from vantra.protocol.nodes import NodeState
from vantra.protocol.sweeps import ConflictError
from vantra.simulation.faults.history import History
from vantra.simulation.faults.runner import _run_sweep, check_history
from vantra.simulation.faults.schedule import FaultSchedule, generate_partitioned_schedule
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly
from vantra.store.interface import Put

PLANNING_NODE_COUNT = 3


def build_guarded_ring(feed_count):
    return [
        replace(loop, channels=tuple(replace(x, max=1e9) for x in loop.channels))
        for loop in build_chain(feed_count, is_ring=True)
    ]


def run_routed_schedule(schedule, script=None, planning_count=PLANNING_NODE_COUNT):
    """The nodes after the first `planning_count` never plan, like the workers beside a planner process."""
    deployment = Deployment(
        schedule.scenario, schedule.seed, node_count=schedule.node_count, uses_scripted_detector=True
    )
    for node in deployment.nodes[planning_count:]:
        node.role = CoordinatorRole.SERVER
    history = History(deployment)

    async def run_main():
        async with asyncio.TaskGroup() as group:
            if script:
                group.create_task(script(deployment))
            return await _run_sweep(schedule, deployment, history)

    return check_history(schedule, history, run_strictly(deployment.event_loop, run_main()))


def run_ring(script, node_count=7, planning_count=PLANNING_NODE_COUNT):
    scenario = build_scenario(build_guarded_ring(36))
    result = run_routed_schedule(
        FaultSchedule(1, scenario, (), node_count, partition_loop_count=6), script, planning_count
    )
    assert list_failed_checks(result) == []
    assert (result.score.misses, result.score.false_detections) == (0, 0)
    return result


def get_agent_nodes(deployment):
    return {x.client.name: x.server.name for x in deployment.network.connections}


def list_misrouted_loops(deployment):
    return [
        session.hello.loop
        for node in deployment.nodes
        if node.is_running
        for session in node.coordinator.connections._connections
        if node.coordinator.router.is_misrouted(session.loop, session.hello)
    ]


async def wait_for_routes(deployment):
    await deployment.wait_until(
        lambda: all(x.is_ready and x.coordinator.router.has_routes for x in deployment.nodes), "a placement"
    )
    await deployment.wait_until(
        lambda: (
            len(get_agent_nodes(deployment)) == len(deployment.loops) and not list_misrouted_loops(deployment)
        ),
        "the routes",
        2 * 3600,
    )
    await asyncio.sleep(1)  # The last agent that moved gets its session and its route.


def count_moves(deployment):
    counts = Counter()
    deployment.network.message_listeners.append(
        lambda loop_id, message: counts.update([loop_id] * isinstance(message, Rebalance))
    )
    return counts


@pytest.mark.parametrize(("partition_count", "node_count"), [(8, 5), (30, 8), (100, 25)])
def test_placement_is_even_and_spreads_a_failed_node_over_many(partition_count, node_count):
    names = [f"node-{x}" for x in range(node_count)]
    sizes = {x: 730 + x % 40 for x in range(partition_count)}
    placement = place_partitions(sizes, names, {})
    assert {len(set(row)) for row in placement.values()} == {3} and len(placement) == partition_count
    counts = Counter(name for row in placement.values() for name in row)
    assert len(counts) == node_count and max(counts.values()) - min(counts.values()) <= 1
    for name in names:
        shared_counts = Counter(x for row in placement.values() if name in row for x in row if x != name)
        assert len(shared_counts) >= min(node_count - 1, 10)
        assert max(shared_counts.values()) / shared_counts.total() <= 0.4
    assert place_partitions(sizes, names, placement) == placement
    for new_names in (names[1:], [*names, "new"]):
        new = place_partitions(sizes, new_names, placement)
        assert {name for row in new.values() for name in row} == set(new_names)
        assert sum(len(set(new[x]) - set(placement[x])) for x in sizes) <= 1.5 * max(counts.values())


def test_all_nodes_serve_a_small_cluster_and_a_very_large_partition():
    assert place_partitions(dict.fromkeys(range(30), 700), "abc", {}) == {}
    assert place_partitions({0: 9000, 1: 700, 2: 700}, "abcdefgh", {}).keys() == {1, 2}


def test_agents_move_once_without_a_void_and_workers_skip_other_rounds():
    counts = Counter()

    async def observe_routes(deployment):
        moves = count_moves(deployment)
        await wait_for_routes(deployment)
        for node in deployment.nodes[PLANNING_NODE_COUNT:]:
            node.coordinator.rounds.add_listener(lambda x: x.is_finished and counts.update([x.is_loaded]))
        await asyncio.sleep(3 * 3600)
        assert len(moves) > len(deployment.loops) / 2 and set(moves.values()) == {1}

    progress = run_ring(observe_routes).sweep.progress
    assert progress.voids == progress.receiver_voids == {}
    assert counts[False] > 0 and counts[True] > 0


def test_worker_above_the_mean_of_its_node_sends_routed_agents_back_to_that_node(monkeypatch):
    monkeypatch.setattr(session_moves, "MIN_EXCESS_SESSIONS", 0)

    async def add_empty_worker(deployment):
        await wait_for_routes(deployment)
        node, before, counts = deployment.nodes[-1], get_agent_nodes(deployment), count_moves(deployment)
        for name in (node.id, f"{node.id}0"):  # The second is another node, whose name has the same prefix.
            heartbeat = Heartbeat(0, 0.0, 0.0, CoordinatorRole.SERVER, name, 1000 * (name != node.id))
            put = Put(f"{NODE_PREFIX}{name}.9", HEARTBEAT_CODEC.encode(heartbeat))
            await node.coordinator.store.commit([], [put])
        router = node.coordinator.router
        mean = await router.load_mean_worker_load()
        assert mean == node.coordinator.connections.session_count / 2
        with monkeypatch.context() as patch:  # The leader soon deletes a heartbeat that is not renewed.
            patch.setattr(router, "load_mean_worker_load", AsyncMock(return_value=mean))
            await deployment.wait_until(lambda: counts, "a move", 3600)
        await asyncio.sleep(60)
        assert {before[x] for x in counts} == {node.id} and get_agent_nodes(deployment) == before

    progress = run_ring(add_empty_worker).sweep.progress
    assert progress.voids == progress.receiver_voids == {}


def test_agents_without_routes_stay_and_get_every_round(monkeypatch):
    monkeypatch.setattr(routes.RouteTracker, "complete_hello", lambda _, hello, endpoint: hello)

    async def observe_moves(deployment):
        moves = count_moves(deployment)
        await wait_for_routes(deployment)
        await asyncio.sleep(3 * 3600)
        assert not moves

    progress = run_ring(observe_moves).sweep.progress
    assert progress.voids == progress.receiver_voids == {}


def test_agents_of_a_lost_node_go_to_the_other_nodes_of_their_partitions_and_return():
    async def crash_node(deployment):
        await wait_for_routes(deployment)
        node, before = deployment.nodes[-1], get_agent_nodes(deployment)
        expected = {
            x.hello.loop: node.coordinator.router.list_nodes(x.loop, x.hello)[1]
            for x in node.coordinator.connections._connections
        }
        node.kill_process()
        deployment.network.detect_failures()
        await asyncio.sleep(2)
        assert get_agent_nodes(deployment) == before | expected
        assert len(set(expected.values())) > 2
        await asyncio.sleep(600)
        node.start_process()
        await deployment.wait_until(lambda: get_agent_nodes(deployment) == before, "the return", 2 * 3600)

    run_ring(crash_node)


def test_worker_with_many_sessions_delays_the_moves_to_a_returned_node(monkeypatch):
    async def restart_node(deployment):
        await wait_for_routes(deployment)
        node, moves = deployment.nodes[-1], count_moves(deployment)
        interval_count = session_moves.SESSIONS_PER_SETTLING_INTERVAL
        monkeypatch.setattr(session_moves, "SESSIONS_PER_SETTLING_INTERVAL", 0.1)
        node.kill_process()
        deployment.network.detect_failures()
        await asyncio.sleep(60)
        node.start_process()
        await asyncio.sleep(3600)
        assert list_misrouted_loops(deployment) and not moves
        monkeypatch.setattr(session_moves, "SESSIONS_PER_SETTLING_INTERVAL", interval_count)
        await wait_for_routes(deployment)

    run_ring(restart_node)


def test_agent_that_cannot_reach_its_node_is_sent_there_once():
    async def block_links(deployment):
        moves, name = count_moves(deployment), deployment.nodes[-1].id
        deployment.network.blocked_links += [(loop_id, name) for loop_id in deployment.loops]
        await wait_for_routes(deployment)
        await asyncio.sleep(3600)
        assert name not in get_agent_nodes(deployment).values()
        assert max(moves.values()) <= 2

    run_ring(block_links)


async def get_node_state(deployment, name):
    nodes = await deployment.retry_request(lambda node: node.drains.list_nodes())
    return next(node.state for node in nodes if node.name == name)


async def drain_node(deployment, name):
    await deployment.retry_request(lambda node: node.drains.drain_node(name))
    async with asyncio.timeout(3 * 3600):
        while await get_node_state(deployment, name) is not NodeState.DRAINED:
            await asyncio.sleep(20)


@pytest.mark.parametrize(("node_count", "indexes"), [(3, [0, 1]), (7, [6, 0])])
def test_drained_nodes_lose_their_disks_without_a_void_or_a_loss_of_evidence(node_count, indexes):
    async def drain_nodes(deployment):
        await asyncio.sleep(900)
        for node in (deployment.nodes[x] for x in indexes):
            await drain_node(deployment, node.id)
            assert node.id not in get_agent_nodes(deployment).values()
            node.kill_process()
            deployment.network.detect_failures()
            node.erase_disk()
        assert (await deployment.retry_request(lambda x: x.sweeps.get_status())).sweep.progress.open_count
        await asyncio.sleep(3 * 3600)
        running = (x.coordinator for x in deployment.nodes if x.is_running)
        assert not any(x.statistics.counters["evidence_not_found"] for x in running)

    progress = run_ring(drain_nodes, node_count, planning_count=node_count).sweep.progress
    assert progress.voids == progress.receiver_voids == {}


def test_last_serving_node_is_not_drained_and_serves_when_the_others_fail():
    deployment = Deployment(build_scenario(build_chain(3)), 1, node_count=3, uses_scripted_detector=True)

    async def run_main():
        await deployment.start_hosts()
        first, second, third = deployment.nodes
        for node in (first, second):
            await drain_node(deployment, node.id)
        with pytest.raises(ConflictError, match="no other node"):
            await deployment.retry_request(lambda node: node.drains.drain_node(third.id))
        with pytest.raises(LookupError, match="is not one of coordinator-0"):
            await deployment.retry_request(lambda node: node.drains.drain_node("typo"))
        third.kill_process()
        deployment.network.detect_failures()
        await asyncio.sleep(600)
        assert all(host.agent.is_connected for host in deployment.loops.values())
        await deployment.retry_request(lambda node: node.drains.resume_node(first.id))
        await asyncio.sleep(600)
        assert set(get_agent_nodes(deployment).values()) == {first.id}

    run_strictly(deployment.event_loop, run_main())


def run_random_schedule(seed):
    """One node drains and resumes during the faults."""

    async def drain_and_resume(deployment):
        name = deployment.nodes[seed % len(deployment.nodes)].id
        await asyncio.sleep(1800 * (1 + seed % 5))
        await deployment.retry_request(lambda node: node.drains.drain_node(name))
        await asyncio.sleep(3600)
        await deployment.retry_request(lambda node: node.drains.resume_node(name))

    schedule = dataclasses.replace(generate_partitioned_schedule(seed), node_count=7)
    return run_routed_schedule(schedule, drain_and_resume)


@pytest.mark.parametrize("seed", range(3))
def test_random_schedule_with_routes_and_a_drain_keeps_every_promise(seed, monkeypatch):
    monkeypatch.setattr(presence_writer, "MIN_LOGGED_SESSION_COUNT", 2)
    assert run_random_schedule(seed).violations == []
