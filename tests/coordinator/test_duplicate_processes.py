"""A push or a hold is void if a second process of its loop may have written to the actuator."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_leases import confirm_restore, restore_backup
from tests.coordinator.test_observations import build_observation, read_outcome, start_receiver
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.protocol.messages import (
    HoldProgress,
    LeaseDenied,
    LeaseGranted,
    NeutralProven,
    ProveNeutral,
    RevokeLease,
    SubmitObservation,
)
from vantra.protocol.records import LeaseState, VoidReason


async def start_push(cluster):
    await cluster.start_fleet()
    sender = await cluster.connect_agent(0, "a")
    (experiment,) = await cluster.save_round("a")
    grant = await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.start + 1)
    return sender, experiment, grant.token


@pytest.mark.parametrize("node_index", [0, 1])
@run_on_cluster
async def test_second_process_voids_the_push_of_the_first(cluster, node_index):
    sender, experiment, token = await start_push(cluster)
    (await cluster.connect_agent(node_index, "a", "second")).connection.close()
    await cluster.sleep_until(experiment.end)
    await sender.release_lease(experiment, token)
    lease = await cluster.read_lease(experiment)
    assert (lease.state, lease.void_reason) == (LeaseState.VOIDED, VoidReason.AGENT_RESTARTED)
    assert sender.list_messages(RevokeLease)


@run_on_cluster
async def test_process_that_came_and_went_while_the_sender_was_offline_leaves_no_evidence(cluster):
    _, experiment, token = await start_push(cluster)
    await cluster.crash_nodes(0)
    (await cluster.connect_agent(1, "a", "second")).connection.close()
    await asyncio.sleep(10)
    cluster.start_node(0)
    await cluster.sleep_until(experiment.end)
    sender = await cluster.connect_agent(0, "a")
    await sender.release_lease(experiment, token)
    sender.send_message(HoldProgress(experiment.id, cluster.plan.start, experiment.end + 15))
    await asyncio.sleep(1)
    assert (await cluster.read_lease(experiment)).sender_hold[1] < experiment.start


@pytest.mark.parametrize("exiting_index", [0, 1])
@run_on_cluster
async def test_hold_that_overlaps_another_process_is_void_and_the_next_one_counts(cluster, exiting_index):
    first, _ = await start_receiver(cluster)
    processes = [first, await cluster.connect_agent(0, "b", "second")]
    for expected_aborts in ({"b": VoidReason.AGENT_RESTARTED}, {}):
        await cluster.save_round()
        await asyncio.sleep(30)
        processes[exiting_index].connection.close()
        await cluster.sleep_until(cluster.plan.end)
        processes[1 - exiting_index].send_message(SubmitObservation(build_observation(cluster.plan)))
        await asyncio.sleep(1)
        outcome = await read_outcome(cluster)
        assert (outcome.hold_aborts, outcome.held_seconds) == (expected_aborts, {"b": pytest.approx(160)})


@run_on_cluster
async def test_loop_with_two_processes_is_named_and_gets_no_lease_until_one_exits(cluster):
    await cluster.start_fleet()
    first, second = await cluster.connect_agent(0, "a"), await cluster.connect_agent(1, "a", "second")
    await cluster.connect_agent(2, "a", "watchdog", is_watchdog=True)
    (experiment,) = await cluster.save_round("a")
    assert isinstance(await second.acquire_lease(experiment), LeaseDenied)
    assert list(cluster.nodes[2].faults.list_faults()) == ["a"]
    first.connection.close()
    await asyncio.sleep(1)
    assert isinstance(await second.acquire_lease(experiment), LeaseGranted)
    assert not cluster.nodes[2].faults.list_faults()


@run_on_cluster
async def test_replacement_without_state_hears_of_the_open_lease_of_a_cancelled_round(cluster):
    sender, _, token = await start_push(cluster)
    sender.connection.close()
    await cluster.cancel_round()
    await asyncio.sleep(1)
    revocations = (await cluster.connect_agent(1, "a", "second")).list_messages(RevokeLease)
    assert {(message.token, message.incarnation) for message in revocations} == {(token, "first")}


@pytest.mark.parametrize("pause_seconds", [1, 200])
@pytest.mark.parametrize("prover", ["operator", "holder"])
@run_on_cluster
async def test_restore_keeps_a_quarantine_that_a_replacement_cannot_prove(cluster, pause_seconds, prover):
    _, paused_experiment, token = await start_push(cluster)
    for loop_id in "bc":
        await cluster.connect_agent(1, loop_id, "second")
    await asyncio.sleep(pause_seconds)
    await cluster.crash_nodes()
    await asyncio.sleep(1)
    await start_new_epoch(cluster.store, cluster.get_unix_time())
    await cluster.start_nodes()
    agents = {loop_id: await cluster.connect_agent(1, loop_id, "second") for loop_id in "abc"}
    for agent in agents.values():
        agent.send_message(NeutralProven(agent.list_messages(ProveNeutral)[0].epoch))
    (experiment,) = await cluster.save_round("b")
    assert await confirm_restore(cluster, include_restarted=True) == ["a", "d"]
    assert isinstance(await agents["b"].acquire_lease(experiment), LeaseDenied)
    if prover == "operator":
        await cluster.nodes[2].quarantines.release_quarantine("a", "operator", "the process has exited")
    else:
        holder = await cluster.connect_agent(0, "a")
        revocation = holder.list_messages(RevokeLease)[0]
        assert revocation.token >= token
        await holder.release_lease(paused_experiment, revocation.token)
    await asyncio.sleep(1)
    assert isinstance(await agents["b"].acquire_lease(experiment), LeaseGranted)


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize("marker", ["empty", "older", "continued", "later"])
@run_on_cluster
async def test_restore_keeps_a_restarted_loop_until_the_operator_includes_it(cluster, restore_count, marker):
    await cluster.start_fleet()
    sender = await cluster.connect_agent(0, "a")
    await asyncio.sleep(1)
    backup = (await cluster.store.get_range("")).entries
    (experiment,) = await cluster.save_round("a")
    token = (await sender.acquire_lease(experiment)).token
    for _ in range(restore_count):
        await restore_backup(cluster, backup)
        agent = await cluster.connect_agent(1, "a", "second")
        await asyncio.sleep(1)
        backup = (await cluster.store.get_range("")).entries
    highest_token = {"older": 1, "later": token}.get(marker, 0)
    incarnations = ("first", "second") if marker == "continued" else ("second",)
    agent.send_message(NeutralProven(agent.list_messages(ProveNeutral)[0].epoch, highest_token, incarnations))
    await asyncio.sleep(1)
    assert "a" in await confirm_restore(cluster)
    assert "a" not in await confirm_restore(cluster, include_restarted=True)


@pytest.mark.parametrize(
    ("incarnations", "is_quarantined"), [(("first", "second"), False), (("second",), True)]
)
@run_on_cluster
async def test_backup_with_two_connected_processes_needs_proof_for_both(
    cluster, incarnations, is_quarantined
):
    await cluster.start_fleet()
    await cluster.connect_agent(0, "a")
    await cluster.connect_agent(1, "a", "second")
    await asyncio.sleep(1)
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    for incarnation in incarnations:
        agent = await cluster.connect_agent(1, "a", incarnation)
        agent.send_message(NeutralProven(agent.list_messages(ProveNeutral)[0].epoch))
        await asyncio.sleep(1)
    assert ("a" in await confirm_restore(cluster)) == is_quarantined
