"""A store that is slow for every node slows the service. One that is slow for one node moves its agents."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import build_fleet, get_loop_time, run_on_cluster
from tests.coordinator.sweep_harness import HOUR, SweepHarness, build_loop
from tests.coordinator.test_guardrails import MONITOR, get_reasons, start_pushes
from vantra.coordinator.membership.quorum import QuorumMonitor
from vantra.fleet.model import Channel
from vantra.protocol.messages import AcquireLease, LeaseDenied, LeaseGranted, NotReady
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual.node_host import SIMULATED_TIMING

# Writes on three etcd members whose flushes take 0.5 s: on the leader's node, and on the others.
LEADER_LATENCIES, FOLLOWER_LATENCIES = (1.0, 2.7), (2.0, 3.7)
QUORUM_TIMEOUT_SECONDS = 2.7


def slow_down_store(cluster):
    for index, link in cluster.links.items():
        link.latency_range = FOLLOWER_LATENCIES if index else LEADER_LATENCIES


async def connect_agents(cluster):
    return [await cluster.connect_agent(index, x, keeps_stop_session=True) for index, x in enumerate("abc")]


async def measure_session_end(agent):
    start = get_loop_time()
    while not agent.list_messages(NotReady):
        await asyncio.sleep(0.01)
    return get_loop_time() - start


@pytest.mark.parametrize("onset_seconds", [0.0, 0.2, 0.4])
@run_on_cluster
async def test_slow_store_ends_no_session_and_no_term_and_still_grants(cluster, onset_seconds):
    await cluster.start_fleet()
    agents, leaders = await connect_agents(cluster), cluster.list_leaders()
    await asyncio.sleep(onset_seconds)
    slow_down_store(cluster)
    for _ in range(1200):
        await asyncio.sleep(0.1)
        assert all(node.is_ready and node.presence.online_count == 3 for node in cluster.nodes.values())
    assert cluster.list_leaders() == leaders and not any(x.list_messages(NotReady) for x in agents)
    (experiment,) = await cluster.save_round("b", delay=15)
    await cluster.sleep_until(experiment.start - 5)
    agents[1].send_message(AcquireLease(experiment.id))
    await asyncio.sleep(5)
    assert agents[1].list_messages(LeaseGranted)


@run_on_cluster
async def test_failed_leader_is_replaced_on_a_slow_store(cluster):
    await cluster.start_fleet()
    slow_down_store(cluster)
    await asyncio.sleep(10)
    await cluster.crash_nodes(*cluster.list_leaders())
    await asyncio.sleep(40)
    assert len(cluster.list_leaders()) == 1


@run_on_cluster
async def test_slow_store_ends_guarded_pushes_within_the_quorum_timeout(cluster):
    _, sender, unguarded = await start_pushes(cluster)
    slow_down_store(cluster)
    await asyncio.sleep(QUORUM_TIMEOUT_SECONDS + 0.1)
    assert (get_reasons(sender), get_reasons(unguarded)) == ({VoidReason.GUARDRAIL_STALE}, set())


# With an answer within 1.13 s, the leader is responsive and twice as fast, so the sessions may end instead.
@pytest.mark.parametrize(("min_leader_seconds", "may_close"), [(1.4, False), (LEADER_LATENCIES[0], True)])
@run_on_cluster
async def test_slow_store_grants_no_guarded_push(cluster, min_leader_seconds, may_close):
    await cluster.start_fleet(build_fleet(MONITOR))
    await cluster.connect_agent(1, "monitor")
    sender = await cluster.connect_agent(1, "a")
    slow_down_store(cluster)
    cluster.links[0].latency_range = (min_leader_seconds, LEADER_LATENCIES[1])
    (experiment,) = await cluster.save_round("a", delay=15)
    await cluster.sleep_until(experiment.start - 5)
    sender.send_message(AcquireLease(experiment.id))
    await asyncio.sleep(5)
    assert sender.list_messages(LeaseDenied) or (may_close and sender.is_closed)
    assert not sender.list_messages(LeaseGranted)


@run_on_cluster
async def test_slow_period_ends_only_when_all_recent_answers_are_timely(cluster):
    await cluster.start_fleet()
    slow_down_store(cluster)
    await asyncio.sleep(10)
    cluster.links[0].latency_range = (0.8, 2.7)
    for _ in range(600):
        await asyncio.sleep(0.1)
        assert cluster.nodes[0].is_ready and not cluster.nodes[0].election.can_publish
    for link in cluster.links.values():
        link.latency_range = (0.001, 0.01)
    await asyncio.sleep(8)
    assert all(node.election.can_publish for node in cluster.nodes.values())


@pytest.mark.parametrize("reaches_peers", [True, False])
@run_on_cluster
async def test_node_that_is_slow_alone_ends_its_sessions_once(cluster, reaches_peers):
    await cluster.start_fleet()
    agent = (await connect_agents(cluster))[1]
    cluster.links[1].latency_range, cluster.links[1].reaches_peers = FOLLOWER_LATENCIES, reaches_peers
    assert await measure_session_end(agent) < QUORUM_TIMEOUT_SECONDS + 0.1
    for _ in range(300):
        await asyncio.sleep(0.1)
        assert not cluster.nodes[1].is_ready


@run_on_cluster
async def test_slow_node_of_a_large_fleet_ends_only_the_sessions_with_a_guardrail(cluster, monkeypatch):
    monkeypatch.setattr("vantra.coordinator.node.DOUBLED_TIMEOUT_LOOP_COUNT", 1)
    await cluster.start_fleet(build_fleet(MONITOR))
    agent, monitor = [await cluster.connect_agent(1, x, keeps_stop_session=True) for x in ("d", "monitor")]
    cluster.links[1].latency_range = (2.5, 4.0)
    assert await measure_session_end(monitor) < 2 * QUORUM_TIMEOUT_SECONDS + 1.2
    await asyncio.sleep(60)
    assert (await cluster.connect_agent(1, "monitor")).list_messages(NotReady)
    assert not cluster.nodes[0].presence.is_online("monitor") and not cluster.nodes[1].election.can_publish
    assert not agent.list_messages(NotReady)
    cluster.links[1].connected.clear()
    assert await measure_session_end(agent) < 4 * QUORUM_TIMEOUT_SECONDS


@run_on_cluster
async def test_store_that_never_answers_ends_the_sessions_of_all_nodes(cluster):
    await cluster.start_fleet()
    agents = await connect_agents(cluster)
    for link in cluster.links.values():
        link.latency_range = (1000, 1000)
    assert max(await asyncio.gather(*map(measure_session_end, agents))) < 3 * QUORUM_TIMEOUT_SECONDS + 0.6


@pytest.mark.parametrize("limit", [None, 1e6])
def test_sweep_on_a_slow_store_waits_only_if_it_has_guardrails(monkeypatch, limit):
    harness = SweepHarness([build_loop(x, channels=(Channel("draw", max=limit),)) for x in "abc"])
    track_request = QuorumMonitor.track_request

    async def delay_answer(request):
        revision = await request
        await asyncio.sleep(SIMULATED_TIMING.quorum_timeout_seconds / 2)
        return revision

    @harness.run_script
    async def run_test():
        with monkeypatch.context() as patches:
            patches.setattr(QuorumMonitor, "track_request", lambda x, y: track_request(x, delay_answer(y)))
            await asyncio.sleep(HOUR)
            sweep = await harness.start_sweep()
            await asyncio.sleep(HOUR)
            assert bool(harness.sum_held_seconds("a")) == (limit is None)
        assert not (await harness.finish_sweep(sweep)).progress.voids
        await harness.assert_complete_map()
