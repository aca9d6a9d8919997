"""P1 and P2 at the coordinator, with the agents on different nodes."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.protocol.messages import (
    LeaseClosed,
    LeaseDenied,
    LeaseGranted,
    NeutralProven,
    ProveNeutral,
    ReleaseLease,
    RenewLease,
    RevokeLease,
)
from vantra.protocol.records import LeaseState, VoidReason
from vantra.store.interface import Delete, Put
from vantra.store.memory import MemoryStore
from vantra.store.rounds import ROUND_PREFIX, get_header_key


async def connect_senders(cluster):
    await cluster.start_fleet()
    return await cluster.connect_agent(0, "a"), await cluster.connect_agent(1, "b")


async def start_push(cluster, agent, sender, **options):
    (experiment,) = await cluster.save_round(sender, **options)
    grant = await agent.acquire_lease(experiment)
    assert isinstance(grant, LeaseGranted)
    return experiment, grant


async def is_denied(cluster, agent, sender):
    (experiment,) = await cluster.save_round(sender)
    return isinstance(await agent.acquire_lease(experiment), LeaseDenied)


@pytest.mark.parametrize(
    ("senders", "settings", "fields", "expected_count"),
    [
        ("ab", {}, {}, 1),
        ("ac", {}, {}, 2),
        ("ad", {"exclusion_groups": (("r1", "r3"),)}, {}, 1),
        ("ad", {"max_concurrent_pushes": 1}, {"concurrency_index": 0}, 1),
    ],
)
@run_on_cluster
async def test_simultaneous_acquires_admit_one_sender_per_lock(
    cluster, senders, settings, fields, expected_count
):
    await cluster.start_fleet(build_fleet(**settings))
    agents = [await cluster.connect_agent(index, sender) for index, sender in enumerate(senders)]
    experiments = await cluster.save_round(*senders, **fields)
    replies = await asyncio.gather(*(a.acquire_lease(x) for a, x in zip(agents, experiments, strict=True)))
    assert len({reply.token for reply in replies if isinstance(reply, LeaseGranted)}) == expected_count


@run_on_cluster
async def test_denied_lease_takes_none_of_its_locks(cluster):
    a, b = await connect_senders(cluster)
    await start_push(cluster, a, "a")
    assert await is_denied(cluster, b, "b")
    await start_push(cluster, await cluster.connect_agent(2, "c"), "c")


@run_on_cluster
async def test_grant_renewal_and_release_take_one_store_request_each(cluster):
    await cluster.start_fleet()
    follower = (cluster.list_leaders()[0] + 1) % 3
    a, b = await cluster.connect_agent(follower, "a"), await cluster.connect_agent(0, "b")
    experiment, grant = await start_push(cluster, a, "a")
    await a.send_request(RenewLease(experiment.id, grant.token))
    await cluster.sleep_until(experiment.end)
    assert await a.release_lease(experiment, grant.token) == LeaseClosed(experiment.id)
    assert sum("lease/" in keys or "lock/" in keys for keys in cluster.links[follower].requests) == 3
    assert (await cluster.read_lease(experiment)).state is LeaseState.COMPLETED
    assert (await start_push(cluster, b, "b"))[1].token > grant.token


@run_on_cluster
async def test_renewals_on_another_node_let_a_push_outlast_its_lease(cluster):
    a, _ = await connect_senders(cluster)
    experiment, grant = await start_push(cluster, a, "a", duration=220)
    await cluster.crash_nodes(0)
    a = await cluster.connect_agent(2, "a")
    for _ in range(4):
        await asyncio.sleep(60)
        assert (await a.send_request(RenewLease(experiment.id, grant.token))).token == grant.token
    await a.release_lease(experiment, grant.token)
    assert (await cluster.read_lease(experiment)).state is LeaseState.COMPLETED


@run_on_cluster
async def test_neither_disconnection_nor_expiry_frees_a_resource(cluster):
    a, b = await connect_senders(cluster)
    experiment, grant = await start_push(cluster, a, "a", amplitude=0.5)
    a.connection.close()
    assert await is_denied(cluster, b, "b")
    await cluster.sleep_until(grant.expires_at + 100)
    assert await is_denied(cluster, b, "b")
    (alert,) = await cluster.nodes[2].quarantines.list_quarantines()
    assert (alert.loop, alert.values, round(alert.age_seconds)) == ("a", ({"setpoint": 25},), 100)

    a = await cluster.connect_agent(2, "a")
    assert a.list_messages(RevokeLease)[0].token == grant.token
    await a.release_lease(experiment, grant.token)
    lease = await cluster.read_lease(experiment)
    assert (lease.state, lease.void_reason) == (LeaseState.VOIDED, VoidReason.LEASE_EXPIRED)
    await start_push(cluster, b, "b")


@run_on_cluster
async def test_operator_releases_only_an_expired_lease_and_is_audited(cluster):
    a, b = await connect_senders(cluster)
    _, grant = await start_push(cluster, a, "a")
    node = cluster.nodes[2]
    with pytest.raises(LookupError, match="loop='a'"):
        await node.quarantines.release_quarantine("a", "operator", "host is powered off")
    await cluster.sleep_until(grant.expires_at + 1)
    await node.quarantines.release_quarantine("a", "operator", "host is powered off")
    record, _ = await node.audit.list_records()
    assert (record.actor, record.action, record.detail) == (
        "operator",
        "release_quarantine",
        "host is powered off",
    )
    await start_push(cluster, b, "b")


@run_on_cluster
async def test_another_incarnation_must_name_the_holder_and_cannot_complete(cluster):
    a, _ = await connect_senders(cluster)
    experiment, grant = await start_push(cluster, a, "a")
    replacement = await cluster.connect_agent(2, "a", "second")
    assert replacement.list_messages(RevokeLease)[0].incarnation == "first"
    assert await replacement.acquire_lease(experiment) == LeaseDenied(experiment.id, False)
    assert isinstance(await replacement.send_request(RenewLease(experiment.id, grant.token)), LeaseDenied)
    await cluster.sleep_until(experiment.end)
    await replacement.release_lease(experiment, grant.token)
    assert (await cluster.read_lease(experiment)).state is LeaseState.ACTIVE
    await replacement.release_lease(experiment, grant.token, incarnation="first")
    assert (await cluster.read_lease(experiment)).void_reason is VoidReason.AGENT_RESTARTED


@run_on_cluster
async def test_loop_cannot_use_the_experiment_of_another_loop(cluster):
    a, b = await connect_senders(cluster)
    (experiment,) = await cluster.save_round("a")
    assert await b.acquire_lease(experiment) == LeaseDenied(experiment.id, False)
    await b.release_lease(experiment, None)
    grant = await a.acquire_lease(experiment)
    await b.release_lease(experiment, grant.token)
    assert (await cluster.read_lease(experiment)).state is LeaseState.ACTIVE


@run_on_cluster
async def test_lease_is_granted_only_near_the_planned_start(cluster):
    a, _ = await connect_senders(cluster)
    (experiment,) = await cluster.save_round("a", delay=60)
    assert await a.acquire_lease(experiment) == LeaseDenied(experiment.id, True)
    await cluster.sleep_until(experiment.start + 8)
    assert await a.acquire_lease(experiment) == LeaseDenied(experiment.id, False)


@run_on_cluster
async def test_grant_with_unknown_outcome_is_found_by_the_retry(cluster):
    a, _ = await connect_senders(cluster)
    (experiment,) = await cluster.save_round("a")
    cluster.links[0].timed_out_prefix = "lease/"
    assert await a.acquire_lease(experiment) is None
    assert await cluster.store.commit(*cluster.links[0].timed_out_write)
    assert (await a.acquire_lease(experiment)).token == (await cluster.read_lease(experiment)).token


@run_on_cluster
async def test_delayed_grant_fails_after_the_release(cluster):
    a, _ = await connect_senders(cluster)
    (experiment,) = await cluster.save_round("a")
    cluster.links[0].timed_out_prefix = "lease/"
    await a.acquire_lease(experiment)
    await a.release_lease(experiment, None, void_reason=VoidReason.LATE_GRANT)
    assert await cluster.store.commit(*cluster.links[0].timed_out_write) is None
    assert await a.acquire_lease(experiment) == LeaseDenied(experiment.id, False)


@pytest.mark.parametrize("prefix", [ROUND_PREFIX, "stop/"])
@run_on_cluster
async def test_node_with_a_lagging_mirror_cannot_grant(cluster, prefix):
    a, _ = await connect_senders(cluster)
    (experiment,) = await cluster.save_round("a")
    cluster.links[0].watch_delays[prefix] = 100
    if prefix == ROUND_PREFIX:
        await cluster.cancel_round()
    else:
        await cluster.nodes[1].stops.create_stop(None, "", "operator")
    assert isinstance(await a.acquire_lease(experiment), LeaseDenied)


@run_on_cluster
async def test_cancelled_round_revokes_its_leases(cluster):
    a, _ = await connect_senders(cluster)
    experiment, grant = await start_push(cluster, a, "a")
    await cluster.cancel_round()
    await cluster.sleep_until(experiment.end)
    assert len(a.list_messages(RevokeLease)) > 1
    await a.release_lease(experiment, grant.token)
    assert (await cluster.read_lease(experiment)).void_reason is VoidReason.CANCELLED


@run_on_cluster
async def test_full_store_denies_leases_until_there_is_space(cluster):
    a, _ = await connect_senders(cluster)
    for link in cluster.links.values():
        link.is_full = True
    await asyncio.sleep(30)
    assert await is_denied(cluster, a, "a")
    assert cluster.nodes[0].election.is_store_full and not a.is_closed
    for link in cluster.links.values():
        link.is_full = False
    await start_push(cluster, a, "a")


@run_on_cluster
async def test_records_of_finished_rounds_are_deleted_unless_a_lease_is_open(cluster):
    a, _ = await connect_senders(cluster)
    closed, grant = await start_push(cluster, a, "a")
    await a.release_lease(closed, grant.token)
    still_open, _ = await start_push(cluster, a, "a")
    await cluster.store.commit([], [Delete(get_header_key(round_id)) for round_id in (1, 2)])
    await asyncio.sleep(1500)
    assert await cluster.read_lease(closed) is None
    assert (await cluster.read_lease(still_open)).state is LeaseState.QUARANTINED


async def restore_backup(cluster, entries):
    await cluster.crash_nodes()
    cluster.store = MemoryStore()
    await cluster.store.commit([], [Put(entry.key, entry.value) for entry in entries])
    await start_new_epoch(cluster.store, cluster.get_unix_time())
    await cluster.start_nodes()


async def confirm_restore(cluster, **options):
    """Return the loops that stay quarantined."""
    node = cluster.nodes[2]
    quarantines = await node.restores.confirm_restore(node.fleets.version, "operator", "checked", **options)
    await asyncio.sleep(0.1)
    return sorted({quarantine.loop for quarantine in quarantines})


async def prove_neutral(cluster, loop_id, highest_token):
    agent = await cluster.connect_agent(0, loop_id)
    agent.send_message(NeutralProven(agent.list_messages(ProveNeutral)[0].epoch, highest_token))
    await asyncio.sleep(0.2)
    await confirm_restore(cluster)
    return agent


@pytest.mark.parametrize("is_clock_wrong", [False, True])
@run_on_cluster
async def test_restoring_one_backup_twice_repeats_no_token(cluster, is_clock_wrong):
    a, _ = await connect_senders(cluster)
    backup = (await cluster.store.get_range("")).entries
    tokens = [(await start_push(cluster, a, "a"))[1].token]
    for wall_clock_error in (1e6 * is_clock_wrong, 0):
        cluster.wall_clock_error = wall_clock_error
        await restore_backup(cluster, backup)
        assert cluster.nodes[1].quarantines.list_blocked_resources() == {"r1", "r2", "r3"}
        a = await prove_neutral(cluster, "a", tokens[-1] if is_clock_wrong else 0)
        assert await is_denied(cluster, a, "a")
        await prove_neutral(cluster, "b", 0)
        tokens.append((await start_push(cluster, a, "a"))[1].token)
    assert tokens[0] < tokens[1] < tokens[2] < 10**15


@run_on_cluster
async def test_sender_unproven_since_a_restore_counts_as_a_concurrent_push(cluster):
    await cluster.start_fleet(build_fleet(max_concurrent_pushes=1))
    for loop_id in "abcd":
        await cluster.connect_agent(0, loop_id)
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    agents = [await prove_neutral(cluster, loop_id, 0) for loop_id in "abc"]
    (experiment,) = await cluster.save_round("a", concurrency_index=0)
    assert isinstance(await agents[0].acquire_lease(experiment), LeaseDenied)
    await prove_neutral(cluster, "d", 0)
    assert isinstance(await agents[0].acquire_lease(experiment), LeaseGranted)


@run_on_cluster
async def test_restore_refuses_a_wall_clock_earlier_than_the_backup(cluster):
    await cluster.start_fleet()
    await cluster.crash_nodes()
    with pytest.raises(ValueError, match="unix_time=1000 "):
        await start_new_epoch(cluster.store, 1000)


@run_on_cluster
async def test_release_in_progress_during_a_timeline_change_stores_no_unbounded_time(cluster):
    a, _ = await connect_senders(cluster)
    experiment, grant = await start_push(cluster, a, "a")
    node = cluster.nodes[0]
    a.send_message(ReleaseLease(experiment.id, grant.token))
    record = replace(node.election.record, leader="other", timeline=-1, receipts={})
    node.service_clock.apply_record(record, node.election.node)
    await asyncio.sleep(2)
    await (await cluster.connect_agent(2, "a")).release_lease(experiment, grant.token)
    assert (await cluster.read_lease(experiment)).closed_at < experiment.end
