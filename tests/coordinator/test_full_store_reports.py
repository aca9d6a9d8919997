"""A full store carries neither presence nor quarantines, but every worker still reports them."""

import asyncio

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_leases import start_push
from tests.coordinator.test_violation_attribution import set_store_full


@run_on_cluster
async def test_every_worker_names_a_second_process_until_it_exits(cluster):
    cluster.storages[3] = cluster.storages[
        2
    ]  # A second worker of that node, which gets no request of a peer.
    await cluster.start_fleet()
    cluster.start_node(3)
    await cluster.connect_agent(0, "a")
    await asyncio.sleep(3)
    set_store_full(cluster, True)
    second = await cluster.connect_agent(1, "a", "second")
    await asyncio.sleep(10)
    assert [list(node.faults.list_faults()) for node in cluster.nodes.values()] == [["a"]] * 4
    second.connection.close()
    await asyncio.sleep(15)
    assert not any(node.faults.list_faults() for node in cluster.nodes.values())
    assert not any(storage.load_values() for storage in cluster.storages.values())


@run_on_cluster
async def test_expired_lease_raises_its_alert(cluster):
    await cluster.start_fleet()
    sender = await cluster.connect_agent(0, "a")
    experiment, grant = await start_push(cluster, sender, "a")
    set_store_full(cluster, True)
    await asyncio.sleep(200)
    assert [x.loop for x in await cluster.nodes[1].quarantines.list_quarantines()] == ["a"]
    set_store_full(cluster, False)
    await sender.release_lease(experiment, grant.token)
    await asyncio.sleep(5)
    assert await cluster.nodes[1].quarantines.list_quarantines() == []
