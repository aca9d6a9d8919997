"""A corrupt mirrored record ends no worker, and lifts no restriction."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.cluster.backup import load_backup, write_backup
from vantra.cluster.errors import ClusterError
from vantra.coordinator.membership.election import EPOCH_KEY, NODE_PREFIX, TIME_KEY
from vantra.protocol.messages import LeaseDenied, LeaseGranted, StopState
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore
from vantra.store.rounds import get_header_key, get_plan_key

CORRUPT_VALUE = b"\x01\xc1"


async def corrupt_record(cluster, key, has_restarted=False):
    if has_restarted:
        await cluster.crash_nodes()
    await cluster.store.commit([], [Put(key, CORRUPT_VALUE)])
    if has_restarted:
        await cluster.start_nodes()
    await asyncio.sleep(10)


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(
    "key", ["loop-fault/a", "presence/node/0", "incident/9-9", "incident/version", "stop/.version"]
)
@run_on_cluster
async def test_dispensable_record_prevents_no_grant(cluster, key, has_restarted):
    await cluster.start_fleet()
    await corrupt_record(cluster, key, has_restarted)
    agent = await cluster.connect_agent(0, "a")
    assert isinstance(await agent.acquire_lease(*await cluster.save_round("a")), LeaseGranted)


@pytest.mark.parametrize("is_local", [False, True])
@run_on_cluster
async def test_corrupt_stop_binds_the_fleet_until_it_is_cleared(cluster, is_local):
    await cluster.start_fleet()
    agent, stops = await cluster.connect_agent(0, "d"), cluster.nodes[1].stops
    if is_local:
        await cluster.storages[2].save_value("s1.stop", CORRUPT_VALUE)
        await asyncio.sleep(10)
    else:
        await stops.create_stop(["r1"], "", "operator", "s1")
        await corrupt_record(cluster, "stop/s1")
    assert agent.list_messages(StopState)[-1].stop_ids == ("s1",)
    assert [status.stop.id for status in await stops.list_statuses()] == ["s1"]
    await stops.clear_stop("s1", "operator")
    await asyncio.sleep(10)
    assert agent.list_messages(StopState)[-1].stop_ids == ()


@pytest.mark.parametrize("has_restarted", [False, True])
@run_on_cluster
async def test_corrupt_quarantine_is_repaired_from_its_lease(cluster, has_restarted):
    await cluster.start_fleet()
    [experiment] = await cluster.save_round("a")
    await (await cluster.connect_agent(0, "a")).acquire_lease(experiment)
    await asyncio.sleep(200)
    await corrupt_record(cluster, f"incident/{experiment.id}", has_restarted)
    assert [x.loop for x in await cluster.nodes[1].quarantines.list_quarantines()] == ["a"]
    neighbor = await cluster.connect_agent(1, "b")
    assert isinstance(await neighbor.acquire_lease(*await cluster.save_round("b")), LeaseDenied)


@run_on_cluster
async def test_corrupt_amplitude_is_zero_until_it_is_reset(cluster):
    await cluster.start_fleet()
    await corrupt_record(cluster, "amplitude/a")
    amplitudes, topology = cluster.nodes[0].amplitudes, cluster.nodes[0].fleets.topology
    assert [(x.loop, x.amplitude) for x in await amplitudes.list_amplitudes(topology)] == [("a", 0)]
    await amplitudes.reset_amplitude("a", "operator", "checked")
    assert await amplitudes.list_amplitudes(topology) == []


@pytest.mark.parametrize(
    "key",
    [EPOCH_KEY, TIME_KEY, "fleet/head", "fleet/version/0000000001", get_header_key(1), get_plan_key(1)],
)
@run_on_cluster
async def test_stop_works_while_a_record_needs_a_restore(cluster, key):
    await cluster.start_fleet()
    await cluster.save_round("a")
    await cluster.crash_nodes()
    await cluster.store.commit([], [Put(key, CORRUPT_VALUE)])
    for index in range(3):
        cluster.start_node(index)
    await asyncio.sleep(30)
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(10)
    assert not any(task.done() for task in cluster.tasks.values())
    assert not any(node.is_ready for node in cluster.nodes.values())
    assert await cluster.store.get("stop/s1")
    assert (await cluster.store.get(key)).value == CORRUPT_VALUE


@run_on_cluster
async def test_corrupt_heartbeat_of_a_failed_node_is_removed(cluster):
    await cluster.start_fleet()
    await corrupt_record(cluster, NODE_PREFIX + "failed")
    await asyncio.sleep(30)
    assert await cluster.store.get(NODE_PREFIX + "failed") is None


async def start_cluster_with_lease(cluster):
    await cluster.start_fleet()
    await (await cluster.connect_agent(0, "a")).acquire_lease(*await cluster.save_round("a"))
    await cluster.crash_nodes()


@pytest.mark.parametrize("key", ["incarnation/a", "lease/1-0", "lease/0-a", EPOCH_KEY, TIME_KEY])
@run_on_cluster
async def test_backup_with_a_corrupt_record_is_restored(cluster, key, tmp_path):
    await start_cluster_with_lease(cluster)
    await cluster.store.commit([], [Put(key, CORRUPT_VALUE)])
    await write_backup(cluster.store, tmp_path / "backup")
    cluster.store = MemoryStore()
    await load_backup(cluster.store, tmp_path / "backup", cluster.get_unix_time() + 1)
    await cluster.start_nodes()
    quarantines = cluster.nodes[0].quarantines
    assert "0-a" in [x.experiment_id for x in await quarantines.list_quarantines()]
    await quarantines.release_quarantine("a", "operator", "checked")
    assert (await cluster.store.get_range("lock/")).entries == []


@pytest.mark.parametrize(
    "key",
    [
        "fleet/head",
        "fleet/version/0000000001",
        "sweep/control",
        "round/counter",
        get_header_key(1),
        get_plan_key(1),
    ],
)
@run_on_cluster
async def test_backup_that_no_node_could_use_is_refused(cluster, key, tmp_path):
    await start_cluster_with_lease(cluster)
    await cluster.store.commit([], [Put(key, CORRUPT_VALUE)])
    with pytest.raises(ClusterError, match="is corrupt"):
        await write_backup(cluster.store, tmp_path / "backup")
    assert list(tmp_path.iterdir()) == []
