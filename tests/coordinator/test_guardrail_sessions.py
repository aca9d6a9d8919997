"""A new session of a guardrail loop neither erases a violation nor counts as a reading."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from tests.coordinator.sweep_harness import DAY, SweepHarness, build_loop
from tests.coordinator.test_amplitudes import read_amplitudes
from tests.coordinator.test_guardrails import MONITOR, TRIAL_SECONDS, get_reasons, start_pushes
from tests.coordinator.test_leases import start_push
from vantra.fleet.model import Channel
from vantra.protocol.messages import GuardrailHeartbeat, GuardrailViolation, LeaseDenied, LeaseGranted
from vantra.protocol.records import VoidReason
from vantra.store.interface import Delete
from vantra.store.rounds import get_header_key


async def run_crash_loop(cluster, monitor, node_indexes):
    for count, index in enumerate(node_indexes):
        monitor.connection.close()
        await asyncio.sleep(0.1 * TRIAL_SECONDS)
        monitor = await cluster.connect_agent(index, "monitor", f"restart-{count}")
        await asyncio.sleep(0.3 * TRIAL_SECONDS)
    return monitor


@pytest.mark.parametrize("node_indexes", [[0] * 7, [2, 0, 1, 2, 0, 1, 2]], ids=["one_node", "all_nodes"])
@run_on_cluster
async def test_crash_loop_without_readings_ends_the_push(cluster, node_indexes):
    monitor, sender, unrelated = await start_pushes(cluster)
    await run_crash_loop(cluster, monitor, node_indexes)
    assert (get_reasons(sender), get_reasons(unrelated)) == ({VoidReason.GUARDRAIL_STALE}, set())


@run_on_cluster
async def test_no_lease_is_granted_until_a_new_session_has_reported(cluster):
    await cluster.start_fleet(build_fleet(MONITOR))
    monitor, sender = await cluster.connect_agent(0, "monitor"), await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a")
    monitor = await run_crash_loop(cluster, monitor, [2])
    assert isinstance(await sender.acquire_lease(experiment), LeaseDenied)
    monitor.send_message(GuardrailHeartbeat())
    await asyncio.sleep(0.2)
    assert isinstance(await sender.acquire_lease(experiment), LeaseGranted)


@pytest.mark.parametrize("node_index", [0, 2])
@run_on_cluster
async def test_standing_violation_outlasts_a_reconnection(cluster, node_index):
    await cluster.start_fleet(build_fleet(MONITOR))
    monitor, sender = await cluster.connect_agent(0, "monitor"), await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a")
    monitor.send_message(GuardrailViolation("temperature", 51, 0))
    await asyncio.sleep(1)
    monitor.connection.close()
    await asyncio.sleep(1)
    monitor = await cluster.connect_agent(node_index, "monitor")
    assert isinstance(await sender.acquire_lease(experiment), LeaseDenied)
    alarm_time = cluster.get_clock().get_time()
    monitor.send_message(GuardrailViolation("temperature", 51, 0))
    await asyncio.sleep(1)
    assert [alarm.start < alarm_time - 2 for alarm in cluster.nodes[1].presence.list_alarms("monitor")] == [
        True
    ]


@pytest.mark.parametrize("history", ["expired", "round_finished", "released_by_operator"])
@run_on_cluster
async def test_late_release_for_a_guardrail_halves_the_amplitude(cluster, history):
    await cluster.start_fleet()
    sender = await cluster.connect_agent(0, "a")
    experiment, grant = await start_push(cluster, sender, "a")
    await asyncio.sleep(200)
    if history == "round_finished":
        await cluster.store.commit([], [Delete(get_header_key(cluster.plan.id))])
    elif history == "released_by_operator":
        await cluster.nodes[1].quarantines.release_quarantine("a", "operator", "read back as neutral")
    await asyncio.sleep(1)
    await sender.release_lease(experiment, grant.token, void_reason=VoidReason.GUARDRAIL)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}


@pytest.mark.parametrize("outage_seconds", [0.0, 100.0])
def test_violation_that_a_failing_connection_loses_still_counts(outage_seconds):
    guarded = build_loop("b", channels=(Channel("draw", max=130.0),), parameters={})
    harness = SweepHarness([build_loop("a"), guarded], node_count=3, gain=0.0)
    plant_client = harness.loops["b"].plant_client

    def lose_report(_, readings):
        plant_client.read_listeners.remove(lose_report)
        readings["draw"] = 131.0
        harness.network.blocked_links += [("b", node.id) for node in harness.nodes]

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("a")
        plant_client.read_listeners.append(lose_report)
        await harness.wait_until(lambda: harness.network.blocked_links, "the violating reading", DAY)
        await asyncio.sleep(outage_seconds)
        harness.network.blocked_links.clear()
        for connection in [x for x in harness.network.connections if x.client.name == "b"]:
            connection.close()
        await asyncio.sleep(TRIAL_SECONDS / 2 if not outage_seconds else 60)
        assert harness.plant.get_mode("a") != "push"
        assert await harness.retry_request(read_amplitudes) == {"a": 0.5}
