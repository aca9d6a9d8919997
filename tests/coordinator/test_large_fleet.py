"""How a large fleet limits its load on the store."""

import asyncio

from msgspec.structs import replace

from tests.coordinator.scripted_cluster import build_fleet, build_loop, run_on_cluster
from vantra.agent.push import ACQUIRE_LEAD_TRIALS
from vantra.coordinator.analysis.outcomes import REPORT_PREFIX
from vantra.coordinator.safety.lease_batches import RELEASE_DELAY_SECONDS
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.fleet.model import Resource
from vantra.protocol.messages import (
    AcquireLease,
    HoldProgress,
    LeaseGranted,
    ReleaseLease,
    RenewLease,
    Welcome,
)
from vantra.protocol.records import LeaseState
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Put

_LOOPS = [build_loop(f"x{index}", f"s{index}") for index in range(LARGE_LOOP_COUNT)]
LARGE_FLEET = replace(
    build_fleet(*_LOOPS), resources=(*build_fleet().resources, *(Resource(x.resources[0]) for x in _LOOPS))
)
SENDERS = [loop.id for loop in _LOOPS[:8]]


@run_on_cluster
async def test_merged_renewals_and_releases_change_only_current_leases(cluster):
    await cluster.start_fleet(LARGE_FLEET)
    agents = [await cluster.connect_agent(0, sender) for sender in SENDERS]
    experiments = await cluster.save_round(*SENDERS)
    pushes = [(a, x, await a.acquire_lease(x)) for a, x in zip(agents, experiments, strict=True)]
    await asyncio.sleep(36)  # An agent renews after 0.4 `lease_seconds`.
    cluster.links[0].requests.clear()
    for agent, experiment, grant in pushes:
        agent.send_message(RenewLease(experiment.id, grant.token))
        await asyncio.sleep(0.02)
    await asyncio.sleep(0.3)
    assert count_lease_requests(cluster) <= 2
    assert all(a.list_messages(LeaseGranted)[-1].expires_at > grant.expires_at for a, _, grant in pushes)

    # Node 0 does not learn of this release, so its merged transaction has one outdated compare.
    await (await cluster.connect_agent(1, SENDERS[3])).release_lease(experiments[3], None)
    await cluster.sleep_until(experiments[0].end)
    await asyncio.gather(*(agent.release_lease(x, grant.token) for agent, x, grant in pushes))
    await asyncio.sleep(RELEASE_DELAY_SECONDS)
    states = [(await cluster.read_lease(experiment)).state for experiment in experiments]
    assert states == [LeaseState.COMPLETED] * 3 + [LeaseState.VOIDED] + [LeaseState.COMPLETED] * 4
    assert not await cluster.nodes[0].leases.list_open_leases()


@run_on_cluster
async def test_lease_requests_are_spread_and_precede_the_first_pulse(cluster):
    await cluster.start_fleet(replace(LARGE_FLEET, settings=replace(LARGE_FLEET.settings, trial_seconds=0.1)))
    agents = [await cluster.connect_agent(0, sender) for sender in SENDERS]
    delays = {agent.list_messages(Welcome)[0].acquire_delay_seconds for agent in agents}
    assert len(delays) == len(SENDERS) and max(delays) < 0.25 * ACQUIRE_LEAD_TRIALS * 0.1


@run_on_cluster
async def test_finished_round_is_deleted_in_small_transactions(cluster):
    for index in range(300):
        revision = await cluster.store.commit([], [Put(f"{REPORT_PREFIX}7-x{index}", b"")])
    await cluster.start_fleet()
    revisions = []
    async for changes in cluster.store.watch(REPORT_PREFIX, revision):
        revisions += [change.revision for change in changes]
        if len(revisions) == 300:
            break
    assert max(map(revisions.count, revisions)) <= MAX_TRANSACTION_OPERATIONS


@run_on_cluster
async def test_releases_behind_a_slow_member_take_few_round_trips(cluster):
    await cluster.start_fleet(LARGE_FLEET)
    senders = [loop.id for loop in _LOOPS[:64]]
    agents = [await cluster.connect_agent(0, sender) for sender in senders]
    experiments = await cluster.save_round(*senders)
    grants = await asyncio.gather(*(a.acquire_lease(x) for a, x in zip(agents, experiments, strict=True)))
    # Node 0 does not learn of these releases, so each of its merged transactions fails.
    for sender, experiment in zip(senders[::8], experiments[::8], strict=True):
        await (await cluster.connect_agent(1, sender)).release_lease(experiment, None)
    cluster.links[0].transmit_request = lambda _: asyncio.sleep(0.15)
    for agent, experiment, grant in zip(agents, experiments, grants, strict=True):
        agent.send_message(ReleaseLease(experiment.id, grant.token))
    await asyncio.sleep(2.5 * 0.15)
    assert not await cluster.nodes[1].leases.list_open_leases()


@run_on_cluster
async def test_release_frees_its_locks_although_its_first_write_is_lost(cluster):
    await cluster.start_fleet()
    agent = await cluster.connect_agent(0, "a")
    (experiment,) = await cluster.save_round("a")
    grant = await agent.acquire_lease(experiment)
    cluster.links[0].timed_out_prefix = "lease/"
    await agent.release_lease(experiment, grant.token)
    assert cluster.links[0].timed_out_write and not await cluster.nodes[1].leases.list_open_leases()


def count_lease_requests(cluster):
    return sum("lease/" in keys for keys in cluster.links[0].requests)


async def start_pushes(cluster):
    await cluster.start_fleet(LARGE_FLEET)
    agents = [await cluster.connect_agent(0, sender) for sender in SENDERS]
    experiments = await cluster.save_round(*SENDERS)
    return [(a, x, await a.acquire_lease(x)) for a, x in zip(agents, experiments, strict=True)]


@run_on_cluster
async def test_releases_and_waiting_renewals_share_one_transaction(cluster):
    pushes = await start_pushes(cluster)
    await cluster.sleep_until(pushes[0][1].end + 0.01)
    cluster.links[0].requests.clear()
    for agent, experiment, grant in pushes[:4]:
        agent.send_message(RenewLease(experiment.id, grant.token))
    releases = []
    for agent, experiment, grant in pushes[4:]:
        releases.append(asyncio.create_task(agent.release_lease(experiment, grant.token)))
        await asyncio.sleep(0.015)
    await asyncio.gather(*releases)
    assert count_lease_requests(cluster) == 1
    assert all(a.list_messages(LeaseGranted)[-1].expires_at > x.expires_at for a, _, x in pushes[:4])
    assert {(await cluster.read_lease(x)).state for _, x, _ in pushes[4:]} == {LeaseState.COMPLETED}


@run_on_cluster
async def test_repeated_renewal_is_answered_without_a_write(cluster):
    (agent, experiment, grant), *_ = await start_pushes(cluster)
    await asyncio.sleep(36)
    agent.send_message(RenewLease(experiment.id, grant.token))
    await asyncio.sleep(1)
    renewal = agent.list_messages(LeaseGranted)[-1]
    cluster.links[0].requests.clear()
    assert await agent.send_request(RenewLease(experiment.id, grant.token)) == renewal != grant
    assert count_lease_requests(cluster) == 0


@run_on_cluster
async def test_sender_holds_need_no_read_and_keep_the_first_report(cluster):
    pushes = await start_pushes(cluster)
    await cluster.sleep_until(pushes[0][1].end)
    await asyncio.gather(*(agent.release_lease(x, grant.token) for agent, x, grant in pushes))
    await asyncio.sleep(15)
    start, end = cluster.plan.start, cluster.plan.end
    cluster.links[0].requests.clear()
    for agent, experiment, _ in pushes[1:]:
        agent.send_message(HoldProgress(experiment.id, start, end))
    await asyncio.sleep(2)
    assert count_lease_requests(cluster) == 1
    # Node 0 does not learn of the first report, so its own write must fail.
    agent, experiment, _ = pushes[0]
    (await cluster.connect_agent(1, SENDERS[0])).send_message(HoldProgress(experiment.id, start, end - 1))
    await asyncio.sleep(2)
    agent.send_message(HoldProgress(experiment.id, start, end))
    await asyncio.sleep(2)
    holds = [(await cluster.read_lease(x)).sender_hold for _, x, _ in pushes]
    assert holds == [(start, end - 1)] + [(start, end)] * 7


@run_on_cluster
async def test_worker_repeats_a_grant_until_the_previous_lease_is_released(cluster):
    await cluster.start_fleet(LARGE_FLEET)
    first, second = await cluster.connect_agent(1, "a"), await cluster.connect_agent(0, "b")
    experiments = await cluster.save_round("a", "b")
    grant = await first.acquire_lease(experiments[0])
    cluster.links[0].requests.clear()
    second.send_message(AcquireLease(experiments[1].id))
    await asyncio.sleep(1)
    assert not second.list_messages(LeaseGranted)
    await first.release_lease(experiments[0], grant.token)
    await asyncio.sleep(2)
    assert second.list_messages(LeaseGranted)[0].token > grant.token
    assert count_lease_requests(cluster) == 2
