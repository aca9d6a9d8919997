"""Emergency stops, with and without a quorum."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import ScriptedCluster, run_on_cluster
from vantra.coordinator.safety.stop_storage import DirectoryStopStorage
from vantra.protocol.messages import (
    LeaseDenied,
    LeaseGranted,
    NotReady,
    RevokeLease,
    StopConfirmed,
    StopState,
)
from vantra.protocol.records import VoidReason
from vantra.store.interface import StoreError


def get_stop_ids(agent):
    return agent.list_messages(StopState)[-1].stop_ids


@run_on_cluster
async def test_resource_stop_reaches_its_loops_and_lists_the_unconfirmed(cluster):
    await cluster.start_fleet()
    a, d = await cluster.connect_agent(0, "a"), await cluster.connect_agent(0, "d")
    stopped, unaffected = await cluster.save_round("a", "d")
    grant, stops = await a.acquire_lease(stopped), cluster.nodes[1].stops
    status = await stops.create_stop(["r1"], "leak", "operator")
    await asyncio.sleep(0.1)
    assert not status.is_partial and (get_stop_ids(a), get_stop_ids(d)) == ((status.stop.id,), ())
    assert a.list_messages(RevokeLease)[0].reason is VoidReason.EMERGENCY_STOP
    assert (await stops.list_statuses())[0].unconfirmed_loops == ["a", "b"]
    await a.release_lease(stopped, grant.token)
    assert (await stops.list_statuses())[0].unconfirmed_loops == ["b"]
    assert isinstance(await d.acquire_lease(unaffected), LeaseGranted)


@run_on_cluster
async def test_stop_of_a_resource_that_the_fleet_lacks_binds_every_loop(cluster):
    await cluster.start_nodes()
    await cluster.nodes[0].stops.create_stop(["misspelled"], "", "operator", "s1")
    await cluster.crash_nodes()
    await cluster.start_fleet()
    assert get_stop_ids(await cluster.connect_agent(1, "a")) == ("s1",)
    [status] = await cluster.nodes[2].stops.list_statuses()
    assert status.unknown_resources == ["misspelled"] and "d" in status.unconfirmed_loops


@run_on_cluster
async def test_stop_reaches_a_node_whose_watch_is_stalled(cluster):
    await cluster.start_fleet()
    agent = await cluster.connect_agent(1, "a")
    cluster.links[1].watch_delays["stop/"] = 100
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(2)
    assert get_stop_ids(agent) == ("s1",)


@run_on_cluster
async def test_stop_survives_the_restart_of_all_nodes_until_cleared(cluster):
    await cluster.start_fleet()
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(1)
    await cluster.crash_nodes()
    await cluster.start_nodes()
    agent = await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a")
    assert isinstance(await agent.acquire_lease(experiment), LeaseDenied)
    await cluster.nodes[2].stops.clear_stop("s1", "operator")
    await asyncio.sleep(1)
    assert get_stop_ids(agent) == ()
    assert isinstance(await agent.acquire_lease(experiment), LeaseGranted)
    assert [x.action for x in await cluster.nodes[0].audit.list_records()] == [
        "clear_stop",
        "create_stop",
        "apply_fleet",
    ]


@run_on_cluster
async def test_stop_without_quorum_is_partial_durable_and_forwarded(cluster):
    await cluster.start_fleet()
    local, remote = await cluster.connect_agent(0, "a"), await cluster.connect_agent(1, "b")
    cluster.links[0].connected.clear()
    status = await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    assert status.is_partial and status.unconfirmed_loops == ["b", "c", "d"]
    assert (get_stop_ids(local), get_stop_ids(remote)) == (("s1",), ())
    with pytest.raises(StoreError):
        await cluster.nodes[0].stops.clear_stop("s1", "operator")

    await cluster.crash_nodes(0)
    cluster.start_node(0)
    cluster.links[0].connected.clear()
    assert (await cluster.connect_agent(0, "c")).received == [StopState(("s1",)), NotReady()]
    cluster.links[0].connected.set()
    await asyncio.sleep(3)
    assert get_stop_ids(remote) == ("s1",)
    assert not (await cluster.nodes[0].stops.list_statuses())[0].is_partial
    assert not cluster.storages[0].load_values()


@run_on_cluster
async def test_partial_stop_binds_a_loop_on_another_node_until_it_is_cleared(cluster):
    await cluster.start_fleet()
    cluster.links[0].connected.clear()
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    moved, other = await cluster.connect_agent(1, "a", stop_ids=("s1",)), await cluster.connect_agent(1, "b")
    await asyncio.sleep(30)
    assert (set(moved.list_messages(StopState)), get_stop_ids(other)) == ({StopState(("s1",))}, ())

    await cluster.nodes[2].stops.create_stop(None, "", "operator", "s1")
    await cluster.nodes[2].stops.clear_stop("s1", "operator")
    late = await cluster.connect_agent(1, "c", stop_ids=("s1", "invalid/id"))
    assert get_stop_ids(moved) == get_stop_ids(late) == ()


@run_on_cluster
async def test_late_copy_does_not_bring_back_a_cleared_stop(cluster):
    await cluster.start_fleet()
    cluster.links[0].connected.clear()
    status = await cluster.nodes[0].stops.create_stop(None, "", "operator")
    await cluster.nodes[1].stops.apply_stop(status.stop)
    await cluster.nodes[1].stops.clear_stop(status.stop.id, "operator")
    cluster.links[0].connected.set()
    await asyncio.sleep(3)
    assert [node.stops.list_stops() for node in cluster.nodes.values()] == [[], [], []]


@run_on_cluster
async def test_stop_is_repeated_after_an_outdated_confirmation(cluster):
    await cluster.start_fleet()
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    agent = await cluster.connect_agent(0, "a")
    await asyncio.sleep(10)
    agent.received.clear()
    agent.send_message(StopConfirmed(()))
    await asyncio.sleep(1)
    assert agent.received == [StopState(("s1",))]


@run_on_cluster
async def test_invalid_requests_change_nothing(cluster):
    await cluster.start_fleet()
    stops = cluster.nodes[0].stops
    with pytest.raises(ValueError, match="'r9'"):
        await stops.create_stop(["r9"], "", "operator")
    with pytest.raises(ValueError, match="stop_id"):
        await stops.create_stop(None, "", "operator", "../s1")
    with pytest.raises(ValueError, match="reason"):
        await stops.create_stop(None, "x" * 10_000, "operator")
    with pytest.raises(LookupError, match="'s1'"):
        await stops.clear_stop("s1", "operator")
    assert await stops.list_statuses() == []


async def test_workers_share_stops_and_confirmations_through_a_directory(tmp_path):
    cluster = ScriptedCluster()
    cluster.storages.update({index: DirectoryStopStorage(tmp_path) for index in (0, 1)})
    try:
        await cluster.start_fleet()
        cluster.links[0].connected.clear()
        cluster.links[1].connected.clear()
        await cluster.nodes[0].stops.create_stop(["r1"], "", "operator", "s1")
        agent = await cluster.connect_agent(1, "a")
        async with asyncio.timeout(60):
            while (await cluster.nodes[0].stops.list_statuses())[0].unconfirmed_loops != ["b"]:
                await asyncio.sleep(0.1)
        assert get_stop_ids(agent) == ("s1",)
    finally:
        await cluster.crash_nodes()


@run_on_cluster
async def test_loop_that_confirmed_before_its_node_had_the_stop_counts_as_confirmed(cluster):
    await cluster.start_fleet()
    cluster.links[0].connected.clear()
    stop = (await cluster.nodes[0].stops.create_stop(["r3"], "leak", "operator")).stop
    await cluster.crash_nodes(0)
    await cluster.connect_agent(1, "d", stop_ids=(stop.id,))
    await asyncio.sleep(10)
    cluster.start_node(0)
    await asyncio.sleep(5)
    (status,) = await cluster.nodes[2].stops.list_statuses()
    assert status.unconfirmed_loops == []


@pytest.mark.parametrize("node_index", [0, 1])
@run_on_cluster
async def test_each_process_of_a_duplicated_loop_must_confirm(cluster, node_index):
    await cluster.start_fleet()
    silent, second = (
        await cluster.connect_agent(0, "d"),
        await cluster.connect_agent(node_index, "d", "second"),
    )
    silent.is_acknowledging, stops = False, cluster.nodes[2].stops
    await stops.create_stop(["r3"], "", "operator")
    await asyncio.sleep(1)
    assert (await stops.list_statuses())[0].unconfirmed_loops == ["d"]
    second.connection.close()
    await asyncio.sleep(1)
    assert (await stops.list_statuses())[0].unconfirmed_loops == ["d"]
    silent.is_acknowledging = True
    await asyncio.sleep(60)
    assert (await stops.list_statuses())[0].unconfirmed_loops == []
