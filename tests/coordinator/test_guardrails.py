"""A guardrail of a monitor-only loop on one node ends a push on another."""

import asyncio
import math

import pytest

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from vantra.coordinator.sweeps.fleet_change import FleetActivator
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.fleet.model import Channel, Loop
from vantra.protocol.messages import (
    ClockRequest,
    GuardrailHeartbeat,
    GuardrailViolation,
    LeaseDenied,
    LeaseGranted,
    RevokeLease,
)
from vantra.protocol.records import VoidReason

MONITOR = Loop("monitor", ("r1", "r3"), (Channel("temperature", ("r1",), max=50),))
TRIAL_SECONDS = 15


async def start_pushes(cluster, *extra_loops):
    """Return the monitor, a sender on its guarded resource and a sender on its other resource."""
    await cluster.start_fleet(build_fleet(MONITOR, *extra_loops))
    agents = [await cluster.connect_agent(index, name) for index, name in enumerate(("monitor", "a", "d"))]
    experiments = await cluster.save_round("a", "d", delay=5, duration=80)
    for agent, experiment in zip(agents[1:], experiments, strict=True):
        assert isinstance(await agent.acquire_lease(experiment), LeaseGranted)
    await cluster.sleep_until(experiments[0].start + 1)
    return agents


def get_reasons(agent):
    return {message.reason for message in agent.list_messages(RevokeLease)}


@pytest.mark.parametrize(
    ("value", "reason"), [(51, VoidReason.GUARDRAIL), (math.nan, VoidReason.GUARDRAIL_STALE)]
)
@run_on_cluster
async def test_brief_violation_revokes_only_the_pushes_that_reach_the_channel(cluster, value, reason):
    monitor, sender, unrelated = await start_pushes(cluster)
    monitor.send_message(GuardrailViolation("temperature", value, 0))
    monitor.send_message(GuardrailHeartbeat())
    await asyncio.sleep(0.1)
    assert (get_reasons(sender), get_reasons(unrelated)) == ({reason}, set())


@run_on_cluster
async def test_push_continues_while_heartbeats_arrive_and_ends_when_they_stop(cluster):
    monitor, sender, _ = await start_pushes(cluster)
    for _ in range(3):
        monitor.send_message(GuardrailHeartbeat())
        await asyncio.sleep(TRIAL_SECONDS)
    assert not get_reasons(sender)
    await asyncio.sleep(TRIAL_SECONDS + 1)
    assert get_reasons(sender) == {VoidReason.GUARDRAIL_STALE}


@pytest.mark.parametrize("fault", ["disconnection", "node_crash", "sender_node_partition"])
@run_on_cluster
async def test_unobservable_guardrail_ends_the_push_within_one_trial(cluster, fault):
    monitor, sender, unrelated = await start_pushes(cluster)
    if fault == "disconnection":
        monitor.connection.close()
    elif fault == "node_crash":
        await cluster.crash_nodes(0)
    else:
        cluster.links[1].connected.clear()
    await asyncio.sleep(TRIAL_SECONDS)
    assert (get_reasons(sender), get_reasons(unrelated)) == ({VoidReason.GUARDRAIL_STALE}, set())


@run_on_cluster
async def test_monitor_may_move_to_another_node(cluster):
    monitor, sender, _ = await start_pushes(cluster)
    monitor.connection.close()
    await asyncio.sleep(1)
    await cluster.connect_agent(2, "monitor")
    await asyncio.sleep(TRIAL_SECONDS)
    assert not get_reasons(sender)


@pytest.mark.parametrize("node_index", [0, 2])
@run_on_cluster
async def test_abandoned_connection_of_a_reporting_monitor_is_not_silence(cluster, node_index):
    _, sender, _ = await start_pushes(cluster)
    monitor = await cluster.connect_agent(node_index, "monitor")
    for _ in range(5):
        monitor.send_message(GuardrailHeartbeat())
        await asyncio.sleep(TRIAL_SECONDS)
    assert not get_reasons(sender)


@run_on_cluster
async def test_violation_reaches_a_sender_that_moved_to_another_node(cluster):
    monitor, sender, _ = await start_pushes(cluster)
    sender.connection.close()
    monitor.send_message(GuardrailViolation("temperature", 51, 0))
    await asyncio.sleep(1)
    assert get_reasons(await cluster.connect_agent(2, "a")) == {VoidReason.GUARDRAIL}


@run_on_cluster
async def test_no_push_starts_while_the_monitor_is_offline_or_in_violation(cluster):
    await cluster.start_fleet(build_fleet(MONITOR))
    sender = await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a")
    assert isinstance(await sender.acquire_lease(experiment), LeaseDenied)
    (await cluster.connect_agent(0, "monitor")).send_message(GuardrailViolation("temperature", 51, 0))
    await asyncio.sleep(0.1)
    assert isinstance(await sender.acquire_lease(experiment), LeaseDenied)
    await sender.release_lease(experiment, None, void_reason=VoidReason.LEASE_DENIED)
    assert (await cluster.read_lease(experiment)).void_reason is VoidReason.GUARDRAIL_PREEXISTING


@run_on_cluster
async def test_reconnect_timeout_of_a_slow_loop_does_not_extend_that_of_another(cluster):
    slow_monitor = Loop("slow", ("r2",), (Channel("temperature", max=50),), trial_seconds=120)
    monitor, sender, _ = await start_pushes(cluster, slow_monitor)
    (await cluster.connect_agent(1, "slow")).connection.close()
    await asyncio.sleep(1)
    monitor.connection.close()
    await asyncio.sleep(TRIAL_SECONDS)
    assert get_reasons(sender) == {VoidReason.GUARDRAIL_STALE}


@run_on_cluster
async def test_watchdog_does_not_end_the_silence_of_its_loop(cluster):
    await start_pushes(cluster)
    await asyncio.sleep(3 * TRIAL_SECONDS)
    watchdog = await cluster.connect_agent(0, "monitor", "watchdog", is_watchdog=True)
    watchdog.send_message(ClockRequest(0))
    await asyncio.sleep(1)
    assert [alarm.is_silence for alarm in cluster.nodes[1].presence.list_alarms("monitor")] == [True]


@pytest.mark.parametrize("watch_delay", [0, 1000])
@run_on_cluster
async def test_new_guardrail_binds_a_saved_round_also_on_a_node_whose_watch_stalls(cluster, watch_delay):
    await cluster.start_fleet()
    (leader,) = (node for node in cluster.nodes.values() if node.is_leader)
    index = next(index for index, node in cluster.nodes.items() if node is not leader)
    fence = leader.election.leadership.fence
    leader.tasks.start_task(FleetActivator(leader, SweepRounds(leader, fence), fence).run())
    sender = await cluster.connect_agent(index, "a")
    (experiment,) = await cluster.save_round("a", delay=5, duration=80)
    cluster.links[index].watch_delays["fleet/head"] = watch_delay
    assert not (await leader.fleets.apply_fleet(build_fleet(MONITOR))).is_pending
    assert isinstance(await sender.acquire_lease(experiment), LeaseDenied)  # Nobody watches the guardrail.
    monitor = await cluster.connect_agent(index, "monitor")
    monitor.send_message(GuardrailHeartbeat())
    await asyncio.sleep(0.5)
    assert isinstance(await sender.acquire_lease(experiment), LeaseGranted)
