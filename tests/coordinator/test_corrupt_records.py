"""A corrupt mirrored record ends no worker, and lifts no restriction."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.protocol.messages import LeaseDenied, LeaseGranted, StopState
from vantra.store.interface import Put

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
