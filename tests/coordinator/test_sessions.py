"""The handshake, delivery despite lost messages, and presence."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import ScriptedAgent, build_fleet, build_loop, run_on_cluster
from vantra.protocol.messages import (
    AcquireLease,
    Assignment,
    Availability,
    CancelRound,
    Hello,
    LeaseDenied,
    NotReady,
    Rebalance,
    Rejected,
    Welcome,
)


@pytest.mark.parametrize(
    ("authorized_loop", "hello", "expected_text"),
    [
        ("a", Hello("b", "first"), "credential of loop 'a'"),
        (None, Hello("unknown", "first"), "loop='unknown' is not in the fleet"),
        (None, Hello("a/../b", "first"), "not a valid loop id"),
        ("a", Hello("a", "first", protocol_version=99), "got 99"),
        ("a", Hello("a", ""), "incarnation"),
        ("a", Hello("a", "first", round_ids=tuple(range(100))), "round_ids"),
    ],
)
@run_on_cluster
async def test_invalid_hello_is_rejected(cluster, authorized_loop, hello, expected_text):
    await cluster.start_fleet()
    agent = ScriptedAgent(cluster.nodes[0], authorized_loop)
    agent.send_message(hello)
    (reply,) = agent.received
    assert expected_text in reply.reason
    assert agent.is_closed and cluster.nodes[0].presence.online_count == 0


@pytest.mark.parametrize("message", [Hello("b", "first"), Hello("a", "second")])
@run_on_cluster
async def test_invalid_message_ends_the_session(cluster, message):
    await cluster.start_fleet()
    agent = await cluster.connect_agent(0, "a")
    agent.send_message(message)
    assert agent.list_messages(Rejected) and agent.is_closed


@pytest.mark.parametrize("experiment_id", ["", "0-a", "1-0/x", "9" * 5000 + "-1"], ids=lambda text: text[:8])
@run_on_cluster
async def test_malformed_experiment_id_is_denied(cluster, experiment_id):
    await cluster.start_fleet()
    agent = await cluster.connect_agent(0, "a")
    assert await agent.send_request(AcquireLease(experiment_id)) == LeaseDenied(experiment_id, False)


@run_on_cluster
async def test_starting_node_reports_that_it_is_not_ready_and_welcomes_later(cluster):
    await cluster.start_fleet()
    await cluster.crash_nodes(*cluster.list_leaders())
    cluster.start_node(3)
    agent = await cluster.connect_agent(3, "a")
    assert agent.received == [NotReady()]
    await cluster.nodes[3].wait_until_ready()
    assert agent.list_messages(Welcome) and not agent.is_closed


@run_on_cluster
async def test_assignment_is_repeated_until_acknowledged_and_after_reconnection(cluster):
    await cluster.start_fleet()
    agent = await cluster.connect_agent(0, "a")
    agent.is_acknowledging = False
    experiments = await cluster.save_round("a")
    agent.is_acknowledging = True
    await asyncio.sleep(60)
    assert [message.experiments for message in agent.list_messages(Assignment)] == [experiments] * 2
    assert (await cluster.connect_agent(1, "a")).list_messages(Assignment)[0].experiments == experiments


@run_on_cluster
async def test_reconnecting_agent_learns_which_rounds_ended(cluster):
    await cluster.start_fleet()
    await cluster.save_round("a")
    await cluster.cancel_round()
    cluster.links[0].watch_delays["round/"] = 5
    await cluster.save_round("a")
    agent = await cluster.connect_agent(0, "a", round_ids=(1, 2, 77))
    await asyncio.sleep(20)
    assert {message.round_id for message in agent.list_messages(CancelRound)} == {1, 77}


@run_on_cluster
async def test_presence_follows_an_agent_and_ends_with_its_node(cluster):
    await cluster.start_fleet()
    presence = cluster.nodes[2].presence
    old, new = await cluster.connect_agent(0, "a"), await cluster.connect_agent(1, "a")
    new.send_message(Availability(900))
    old.connection.close()
    await asyncio.sleep(1)
    assert presence.is_online("a")
    assert round(presence.get_available_at("a") - cluster.get_clock().get_time()) == 899
    await cluster.crash_nodes(1)
    await asyncio.sleep(7)
    assert not presence.is_online("a")


@run_on_cluster
async def test_overloaded_worker_moves_its_newest_agents_once_they_rest(cluster):
    fleet = build_fleet(*(build_loop(f"loop-{index}", "r1") for index in range(296)))
    await cluster.start_fleet(fleet)
    agents = [await cluster.connect_agent(0, loop.id) for loop in fleet.loops]
    await cluster.save_round("a", delay=2)
    await cluster.sleep_until(cluster.nodes[0].rounds.rounds[1].index.plan.end)
    assert not any(agent.is_closed for agent in agents)
    await asyncio.sleep(5)
    assert agents[-1].is_closed and cluster.nodes[1].presence.online_count == len(agents)
    await asyncio.sleep(1)
    for index, (loop, agent) in enumerate(zip(fleet.loops, agents, strict=True)):
        assert (Rebalance() in agent.received) == agent.is_closed
        if agent.is_closed:
            await cluster.connect_agent(1 + index % 2, loop.id)
    await asyncio.sleep(10)
    assert not any(agent.is_closed for agent in agents[:50]) and all(x.is_closed for x in agents[102:])
    assert not cluster.nodes[1].presence.is_online(fleet.loops[102].id)


@run_on_cluster
async def test_watchdog_gets_no_assignment_and_is_not_presence(cluster):
    await cluster.start_fleet()
    watchdog = await cluster.connect_agent(0, "a", "watchdog", is_watchdog=True)
    (experiment,) = await cluster.save_round("a")
    assert not watchdog.list_messages(Assignment) and not cluster.nodes[0].presence.is_online("a")
    assert await watchdog.acquire_lease(experiment) is None
