"""Coordinator-only nodes, as real processes."""

import asyncio
import re
import shutil
from contextlib import AsyncExitStack, closing, suppress

import aiohttp
import pytest

from tests.cluster.harness import create_node_cluster, run_vantra, wait_until
from tests.coordinator.sweep_harness import build_fleet
from tests.coordinator.test_partitions import build_chain
from vantra.agent.websocket import WebSocketConnector
from vantra.api.client import ApiClient
from vantra.api.credentials import Role, issue_credential
from vantra.api.errors import ApiError
from vantra.cluster.certificates import list_certificate_hosts
from vantra.cluster.config import load_node_config
from vantra.cluster.local import allocate_addresses
from vantra.cluster.node_addition import add_nodes
from vantra.coordinator.membership.node_registry import PLACEMENT_CODEC, PLACEMENT_KEY
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.graph_cut import assign_resources
from vantra.planning.sweeps.partitions import find_partition_number
from vantra.planning.sweeps.placement import rank_nodes
from vantra.protocol.messages import AGENT_PATH, FEATURE_LEVEL, Hello, Welcome
from vantra.store.format import FORMAT_KEY
from vantra.store.partitions import CutOptions, PartitionRecord, save_partitions


def add_node(cluster, directory=None):
    (address,) = allocate_addresses(1, cluster.resources)
    directory = directory or cluster.configs[0].directory.parent
    cluster.configs += add_nodes(directory, [f"127.0.0.1:{address.api_port}"], 7400)
    return get_url(cluster, -1)


def get_url(cluster, index):
    config = cluster.configs[index]
    return config.cluster.format_api_url(config.address)


def open_client(cluster, index):
    credential = issue_credential(cluster.configs[0].read_signing_key(), Role.OPERATOR, "operator")
    client = ApiClient(get_url(cluster, index), credential)
    cluster.resources.push_async_callback(client.close)
    return client


async def wait_for_response(client, path, is_expected=lambda _: True):
    async def has_expected_response():
        with suppress(ApiError):
            return is_expected(await client.get(path))

    await wait_until(has_expected_response)


async def test_added_node_has_the_next_name_the_aliases_and_an_endpoint(tmp_path):
    assert (await run_vantra("init", tmp_path, "--host", "a.test", "--alias", "lb.test"))[0] == 0
    for host in ("b.test", "a.test"):
        assert (await run_vantra("nodes", "add", tmp_path, "--host", host))[0] == 0
    endpoints = "https://a.test:7400,https://b.test:7400,https://a.test:7404"
    assert f"VANTRA_ENDPOINTS={endpoints}\n" in (tmp_path / "client/reader.env").read_text()
    assert list_certificate_hosts((tmp_path / "node-1/node.pem").read_bytes())[:2] == ["b.test", "lb.test"]
    assert load_node_config(tmp_path / "node-2").etcd_endpoints == ("https://a.test:7401",)


@pytest.mark.parametrize(
    ("host", "message"), [("127.0.0.1", "must not be a loopback address"), ("a.test:7401", "needs ports")]
)
async def test_invalid_host_adds_no_node(tmp_path, host, message):
    await run_vantra("init", tmp_path, "--host", "a.test")
    exit_code, output = await run_vantra("nodes", "add", tmp_path, "--host", "b.test", "--host", host)
    assert exit_code == 1 and message in output
    assert not (tmp_path / "node-1").exists()


async def test_joined_node_gets_stops_from_a_node_that_restarts_without_a_quorum(cluster):
    await cluster.kill_nodes(0)
    cluster.start_nodes(0, worker_count=1)
    client = open_client(cluster, 0)
    await wait_for_response(client, "/readyz")
    url = add_node(cluster)
    cluster.start_nodes(3, worker_count=1)
    joined_client = open_client(cluster, 3)
    await wait_for_response(joined_client, "/readyz")
    await wait_for_response(client, "/v1/peers", lambda urls: url in urls)
    assert len(await cluster.clients[0].list_members()) == 3

    await cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, worker_count=1)
    await cluster.wait_for_message(0, "Listening")
    result = await client.post("/v1/stops", {"id": "leak"})
    assert result["is_partial"] and url not in result["unreached_nodes"]
    assert [item["stop"]["id"] for item in await joined_client.get("/v1/stops")] == ["leak"]


async def test_joined_node_never_initializes_the_store(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        add_node(cluster)
        cluster.start_member(0)
        cluster.start_nodes(1, worker_count=1)
        await cluster.wait_for_message(1, "accepts only emergency stops")
        await wait_until(cluster.clients[0].has_quorum)
        await asyncio.sleep(1)
        assert await cluster.store.get(FORMAT_KEY) is None


async def test_later_node_with_the_same_name_ends_the_workers_of_the_earlier_one(tmp_path):
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster:
        copy = shutil.copytree(tmp_path / "cluster", tmp_path / "copy")
        add_node(cluster)
        cluster.start_nodes(0, 1)
        await cluster.wait_for_message(1, "joined the cluster")
        await asyncio.sleep(1)  # A certificate's expiry has whole seconds.
        add_node(cluster, copy)
        cluster.start_nodes(2)
        await cluster.wait_for_message(1, "runs no worker")
        assert "runs no worker" not in cluster.read_log(2)


async def test_agents_are_routed_and_a_drain_moves_those_with_and_without_routes(tmp_path, monkeypatch):
    """An agent with one endpoint stands for one behind a load balancer, or of an earlier release."""
    async with create_node_cluster(tmp_path / "cluster", node_count=1) as cluster, AsyncExitStack() as stack:
        urls = [get_url(cluster, 0), *(add_node(cluster) for _ in range(4))]
        cluster.start_nodes(*range(5), worker_count=1)
        client, key = open_client(cluster, 0), cluster.configs[0].read_signing_key()
        await wait_for_response(client, "/v1/nodes", lambda x: [y["state"] for y in x] == ["serving"] * 5)
        loops = build_chain(30, is_ring=True)
        await client.put("/v1/fleet", build_fleet(loops))
        topology = Topology(build_fleet(loops))
        assignment = assign_resources(topology, {}, 6, 1.0)
        await save_partitions(
            cluster.store, PartitionRecord(CutOptions(6, 1.0, 1.0, None, ()), 1, assignment), []
        )
        session = await stack.enter_async_context(aiohttp.ClientSession())
        endpoints = {}  # By loop id, of its session.

        async def run_agent(loop_id, agent_urls):
            connector = WebSocketConnector(
                agent_urls, issue_credential(key, Role.LOOP, loop_id), session=session
            )
            while True:
                with suppress(OSError):
                    connection = await connector.connect()
                    connection.send(Hello(loop_id, "agent", feature_level=FEATURE_LEVEL))
                    with closing(connection):
                        while True:
                            if isinstance(await connection.receive(), Welcome):
                                endpoints[loop_id] = connection.endpoint
                await asyncio.sleep(0.1)

        for index, loop in enumerate(loops):
            stack.callback(asyncio.create_task(run_agent(loop.id, urls if index else urls[3:])).cancel)

        async def has_expected_endpoints(name_count):
            entry = await cluster.store.get(PLACEMENT_KEY)
            nodes = PLACEMENT_CODEC.decode(entry.value).nodes if entry else {}
            return len({name for names in nodes.values() for name in names}) == name_count and all(
                endpoints.get(x.id)
                == urls[int(rank_nodes(x.id, nodes[find_partition_number(x, assignment)])[0][-1])]
                for x in loops[1:]
            )

        await wait_until(lambda: has_expected_endpoints(5))
        index = urls.index(await wait_until(lambda: endpoints.get(loops[0].id)))
        monkeypatch.setenv("VANTRA_ENDPOINTS", ",".join(urls))
        monkeypatch.setenv("VANTRA_CREDENTIAL", issue_credential(key, Role.OPERATOR, "operator"))
        assert await run_vantra("nodes", "drain", f"node-{index}") == (
            0,
            f"node-{index} is drained, and can be stopped.\n",
        )
        await wait_until(lambda: urls[index] not in endpoints.values())
        await wait_until(lambda: has_expected_endpoints(4))
        with pytest.raises(ApiError, match="is draining"):
            await open_client(cluster, index).get("/readyz")
        headers = {"Authorization": f"Bearer {issue_credential(key, Role.LOOP, loops[0].id)}"}
        async with session.get(urls[index] + AGENT_PATH, headers=headers) as response:
            assert (response.status, response.headers["Connection"]) == (503, "close")
        assert re.search(rf"node-{index} +drained +1 +0 +0", (await run_vantra("nodes", "list"))[1])
        assert (await run_vantra("nodes", "resume", f"node-{index}"))[0] == 0
        await wait_until(lambda: has_expected_endpoints(5))
