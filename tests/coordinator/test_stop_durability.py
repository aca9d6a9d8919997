"""Only a release ends an acknowledged stop, and a stop's status claims nothing that its node cannot know."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.sweep_harness import SweepHarness
from tests.coordinator.test_leases import restore_backup, start_push
from vantra.coordinator.safety.stop_records import Stop
from vantra.coordinator.safety.stop_storage import MemoryStopStorage
from vantra.protocol.sweeps import ConflictError
from vantra.simulation.virtual.network import SimulatedConnector
from vantra.store.codec import Codec
from vantra.store.interface import StoreUnavailableError

OVERSIZED_RESOURCES = tuple(f"{index:0200d}" for index in range(8000))


class FailingStorage(MemoryStopStorage):
    failing_methods = ()

    def raise_if_failing(self, method):
        if method in self.failing_methods:
            raise OSError(f"{method} failed")

    def load_values(self):
        self.raise_if_failing("load")
        return super().load_values()

    async def save_value(self, name, value):
        self.raise_if_failing("save")
        await super().save_value(name, value)

    def delete_value(self, name):
        self.raise_if_failing("delete")
        super().delete_value(name)


async def restart_without_quorum(cluster, index):
    await cluster.crash_nodes(index)
    cluster.start_node(index)
    cluster.links[index].connected.clear()
    await asyncio.sleep(0.1)


async def read_scopes_after_recovery(cluster):
    """Return the resources of each stop, on which all nodes must agree."""
    for link in cluster.links.values():
        link.connected.set()
    await asyncio.sleep(10)
    scopes = [{x.id: x.resources for x in node.stops.list_stops()} for node in cluster.nodes.values()]
    assert scopes == scopes[:1] * 3
    assert not any(status.is_partial for status in await cluster.nodes[2].stops.list_statuses())
    return scopes[0]


@pytest.mark.parametrize(("resources", "expected"), [(["r3"], ("r1", "r3")), ([], ())])
@pytest.mark.parametrize("isolated_count", [1, 2])
@run_on_cluster
async def test_stops_with_one_id_bind_the_union_of_their_scopes(cluster, isolated_count, resources, expected):
    await cluster.start_fleet()
    for index in range(isolated_count):
        cluster.links[index].connected.clear()
    await cluster.nodes[0].stops.create_stop(resources, "", "operator", "s1")
    await cluster.nodes[1].stops.create_stop(["r1"], "", "operator", "s1")
    await asyncio.sleep(2)
    cluster.links[1].connected.set()
    await asyncio.sleep(5)
    assert await read_scopes_after_recovery(cluster) == {"s1": expected}
    await cluster.nodes[2].stops.clear_stop("s1", "operator")
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_release_does_not_end_a_scope_that_the_store_never_had(cluster):
    await cluster.start_fleet()
    cluster.links[0].connected.clear()
    await cluster.nodes[0].stops.create_stop(["r3"], "", "operator", "s1")
    await cluster.nodes[1].stops.create_stop(["r1"], "", "operator", "s1")
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    assert await read_scopes_after_recovery(cluster) == {"s1": ("r3",)}


@pytest.mark.parametrize(
    "history", ["saw_release", "missed_release", "restarted", "restarted_with_slow_clock"]
)
@run_on_cluster
async def test_stop_with_a_released_id_is_refused_or_stays_in_force(cluster, history):
    await cluster.start_fleet()
    await cluster.nodes[1].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(2)
    if history == "missed_release":
        cluster.links[0].connected.clear()
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    await asyncio.sleep(2)
    cluster.links[0].connected.clear()
    if history.startswith("restarted"):
        cluster.wall_clock_error = -3600 if history == "restarted_with_slow_clock" else 0
        await restart_without_quorum(cluster, 0)
    if history == "saw_release":
        with pytest.raises(ConflictError, match="new id"):
            await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
        assert await read_scopes_after_recovery(cluster) == {}
        return
    assert (await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")).is_partial
    await restart_without_quorum(cluster, 0)
    assert await read_scopes_after_recovery(cluster) == {"s1": ()}
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_stop_that_no_disk_has_says_so_and_is_saved_once_there_is_space(cluster):
    storage = cluster.storages[0] = FailingStorage()
    await cluster.start_fleet()
    cluster.links[0].connected.clear()
    storage.failing_methods = ("save",)
    stops = cluster.nodes[0].stops
    assert not (await stops.create_stop(["r1"], "", "operator", "s1")).is_durable
    assert stops.list_stop_ids(None) == ("s1",)
    storage.failing_methods = ()
    await asyncio.sleep(3)
    assert (await stops.list_statuses())[0].is_durable
    await restart_without_quorum(cluster, 0)
    assert await read_scopes_after_recovery(cluster) == {"s1": ("r1",)}


@pytest.mark.parametrize("method", ["load", "delete"])
@run_on_cluster
async def test_failing_disk_ends_no_worker_and_brings_back_no_released_stop(cluster, method):
    storage = cluster.storages[0] = FailingStorage()
    await cluster.start_fleet()
    storage.failing_methods = (method,)
    await restart_without_quorum(cluster, 0)
    await cluster.nodes[0].stops.create_stop(["r1"], "", "operator", "s1")
    assert await read_scopes_after_recovery(cluster) == {"s1": ("r1",)}
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    storage.failing_methods = ()
    await restart_without_quorum(cluster, 0)
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_oversized_stop_is_refused_and_changes_nothing(cluster):
    await cluster.start_fleet()
    await restart_without_quorum(cluster, 0)
    with pytest.raises(ValueError, match="resources"):
        await cluster.nodes[0].stops.create_stop(OVERSIZED_RESOURCES, "", "operator")
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_oversized_stop_on_a_disk_binds_the_whole_fleet(cluster):
    await cluster.start_fleet()
    stop = Stop("s1", OVERSIZED_RESOURCES, "", "operator", 0.0)
    await cluster.storages[0].save_value("s1.stop", Codec(Stop).encode(stop))
    assert await read_scopes_after_recovery(cluster) == {"s1": ()}


@pytest.mark.parametrize("history", ["quarantined", "active", "active_before_restart"])
@run_on_cluster
async def test_replacement_does_not_confirm_for_an_open_lease_without_a_quorum(cluster, history):
    await cluster.start_fleet()
    sender = await cluster.connect_agent(1, "a")
    await start_push(cluster, sender, "a")
    sender.connection.close()
    await asyncio.sleep(600 if history == "quarantined" else 1)
    if history == "active_before_restart":
        await cluster.crash_nodes(0)
        cluster.start_node(0)
        await cluster.nodes[0].wait_until_ready()
    cluster.links[0].connected.clear()
    await asyncio.sleep(600)
    await cluster.connect_agent(0, "a", "second")
    await cluster.connect_agent(0, "b")
    assert (await cluster.nodes[0].stops.create_stop(["r1"], "", "operator")).unconfirmed_loops == ["a"]


@run_on_cluster
async def test_loop_that_a_restore_quarantined_has_not_confirmed(cluster):
    await cluster.start_fleet()
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    await cluster.connect_agent(0, "d")
    await cluster.nodes[0].stops.create_stop(["r3"], "", "operator")
    await asyncio.sleep(1)
    assert (await cluster.nodes[0].stops.list_statuses())[0].unconfirmed_loops == ["d"]


@run_on_cluster
async def test_refused_stop_with_a_released_id_does_not_come_into_force(cluster):
    cluster.storages[1] = cluster.storages[0]  # Two workers of one node.
    await cluster.start_fleet()
    for index in (0, 1):
        cluster.links[index].watch_delays["stop/"] = 3
    await cluster.nodes[2].stops.create_stop(["r1"], "", "operator", "s1")
    await cluster.nodes[2].stops.clear_stop("s1", "operator")
    with pytest.raises(ConflictError):
        await cluster.nodes[0].stops.create_stop(["r3"], "", "operator", "s1")
    assert await read_scopes_after_recovery(cluster) == {}


def test_node_that_lost_its_quorum_delivers_a_stop_while_its_agents_look_for_another(monkeypatch):
    harness = SweepHarness(node_count=1)

    async def wait_for_silent_node(_):
        await asyncio.sleep(3600)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("a")
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedConnector, "connect", wait_for_silent_node)
            await harness.start_fault("pause", "store", "store-0")
            await harness.wait_until(lambda: not harness.nodes[0].is_ready, "the loss of the quorum")
            await asyncio.sleep(5)
            assert not any(host.agent.is_connected for host in harness.loops.values())
            assert any(harness.plant.get_mode(loop_id) != "optimize" for loop_id in harness.loops)
            await harness.send_request(
                harness.nodes[0], lambda node: node.stops.create_stop(None, "", "operator")
            )
            await asyncio.sleep(30)
            await harness.assert_no_holds(60)


@pytest.mark.parametrize("wall_clock_error", [0, 3600])
@run_on_cluster
async def test_release_ends_an_earlier_copy_from_a_node_without_service_time(cluster, wall_clock_error):
    await cluster.start_fleet()
    cluster.wall_clock_error = wall_clock_error
    await restart_without_quorum(cluster, 0)
    for index in (0, 1):
        await cluster.nodes[index].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(10)
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    await asyncio.sleep(60)
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_release_does_not_end_a_later_copy_from_a_node_without_service_time(cluster):
    await cluster.start_fleet()
    await restart_without_quorum(cluster, 0)
    await cluster.nodes[1].stops.create_stop(None, "", "operator", "s1")
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    await asyncio.sleep(600)
    assert await read_scopes_after_recovery(cluster) == {"s1": ()}


@run_on_cluster
async def test_release_ends_the_copy_that_a_reachable_node_cannot_date(cluster):
    await cluster.start_fleet()
    await cluster.nodes[1].stops.create_stop(None, "", "operator", "s1")
    await restart_without_quorum(cluster, 0)
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "s1")
    await restart_without_quorum(cluster, 0)
    cluster.links[0].connected.set()
    await cluster.nodes[1].stops.clear_stop("s1", "operator")
    assert await read_scopes_after_recovery(cluster) == {}


@run_on_cluster
async def test_request_is_refused_if_its_node_sees_the_release_before_its_write_fails(cluster):
    await cluster.start_fleet()
    stops = cluster.nodes[0].stops

    async def fail_write(_):
        await cluster.nodes[1].stops.create_stop(None, "", "operator", "s1")
        await asyncio.sleep(0.1)
        await cluster.nodes[1].stops.clear_stop("s1", "operator")
        await asyncio.sleep(0.1)
        raise StoreUnavailableError("the write timed out")

    stops._repository.create_stop = fail_write
    with pytest.raises(ConflictError, match="new id"):
        await stops.create_stop(None, "", "operator", "s1")
    assert await read_scopes_after_recovery(cluster) == {}
