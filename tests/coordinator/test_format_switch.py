"""The store keeps format 1 while a node of an earlier release may run."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_observations import start_receiver
from tests.coordinator.test_trial_logs import build_log, count_log_copies
from vantra.cluster.store_format import announce_upgrade
from vantra.coordinator.analysis.trial_logs import TRIAL_LOG_PREFIX
from vantra.coordinator.membership import election
from vantra.coordinator.membership.election import may_run_earlier_release
from vantra.protocol.messages import ReportTrials
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, UPGRADED_NODE_PREFIX, has_current_format
from vantra.store.interface import Put


async def announce_for(cluster, seconds):
    with suppress(TimeoutError):
        await asyncio.wait_for(announce_upgrade(cluster.store, "node-2"), seconds)


@pytest.mark.parametrize("has_workers", [True, False])
@run_on_cluster
async def test_format_is_switched_only_when_every_configured_node_is_upgraded(cluster, has_workers):
    cluster.start_node(0)
    cluster.start_node(1)
    await asyncio.sleep(60)
    assert cluster.list_leaders()
    assert not await has_current_format(cluster.store)
    if has_workers:
        cluster.start_node(2)
    else:
        await announce_for(cluster, 5)
    await asyncio.sleep(5 * has_workers)
    assert await has_current_format(cluster.store)


@run_on_cluster
async def test_node_without_workers_counts_for_the_extended_format(cluster):
    """A restore, or an upgrade from 0.3.0, leaves format 2 without its extension."""
    await cluster.store.commit([], [Put(FORMAT_KEY, FORMAT_VALUE)])
    await announce_for(cluster, 10)  # This marker is stale.
    cluster.start_node(0)
    cluster.start_node(1)
    await asyncio.sleep(60)
    assert await may_run_earlier_release(cluster.store)
    await announce_for(cluster, 5)
    assert not await may_run_earlier_release(cluster.store)
    marker = await cluster.store.get(UPGRADED_NODE_PREFIX + "node-2")
    await announce_for(cluster, 5)
    assert await cluster.store.get(marker.key) == marker


@run_on_cluster
async def test_round_that_began_beside_an_old_node_keeps_its_trial_logs_in_etcd(cluster, monkeypatch):
    old_names, create_heartbeat = {"node-2"}, election.Heartbeat

    def create_old_heartbeat(*arguments, **fields):
        heartbeat = create_heartbeat(*arguments, **fields)
        return replace(heartbeat, format_version=1) if heartbeat.node_name in old_names else heartbeat

    monkeypatch.setattr(election, "Heartbeat", create_old_heartbeat)
    await start_receiver(cluster)
    covariate = await cluster.connect_agent(0, "a", reports_trials=True)
    await cluster.save_round(covariate_loops=("a",))
    await asyncio.sleep(60)
    assert not await has_current_format(cluster.store)
    old_names.clear()
    await cluster.sleep_until(cluster.plan.end)
    assert await has_current_format(cluster.store)
    covariate.send_message(ReportTrials(cluster.plan.id, build_log(cluster.plan)))
    await asyncio.sleep(5)
    assert len((await cluster.store.get_range(TRIAL_LOG_PREFIX)).entries) == 1
    assert count_log_copies(cluster) == 0


@run_on_cluster
async def test_format_stays_after_a_node_without_workers_was_rolled_back(cluster):
    await announce_for(cluster, 10)
    cluster.start_node(0)
    cluster.start_node(1)
    await asyncio.sleep(60)
    assert cluster.list_leaders()
    assert not await has_current_format(cluster.store)
