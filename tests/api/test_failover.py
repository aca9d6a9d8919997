"""Nodes without quorum, emergency stops and the client's choice of node."""

import asyncio
import ctypes
import math
import struct
import sys
from socket import SOL_SOCKET, create_server

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.api.harness import PartitionableStore, create_credential, create_headers, serve_api, wait_until
from tests.api.sample_map import EFFECTS
from vantra.agent.websocket import FREQUENT_PONG_PAYLOAD
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import API_VERSION_HEADER, ApiError
from vantra.cluster.process import reserve_port
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.protocol.messages import AGENT_PATH, Hello, StopState, decode_coordinator_message, encode_message

SO_ATTACH_FILTER = 26
BPF_RET = 6


def create_partitioned_store(store):
    partitioned = PartitionableStore(store)
    partitioned.is_connected.clear()
    return partitioned


def format_url(bound_socket):
    return f"http://127.0.0.1:{bound_socket.getsockname()[1]}"


async def test_node_without_quorum_refuses_reads_at_once(server, http):
    server.services.store.is_connected.clear()
    paths = ["couplings", "verdicts", "loop/couplings?id=a", "pair?sender=a&receiver=b", "export", "status"]
    for path in ["/readyz", *(f"/v1/{path}" for path in paths)]:
        async with http.get(path) as response:
            assert response.status == 503, path
    async with http.get("/healthz") as response:
        assert response.status == 200


async def test_starting_node_serves_the_map_without_a_leader(server, store, tmp_path):
    server.services.store.is_connected.clear()
    async with serve_api(tmp_path, store, wait_for_ready=False, role=CoordinatorRole.SERVER) as server:
        await wait_until(lambda: server.services.is_readable)
        assert (await server.operator.get("/v1/couplings"))["total_count"] == len(EFFECTS)
        assert (await server.operator.get("/v1/pair", sender="a", receiver="b"))["verdict"]
        with pytest.raises(ApiError, match="starting"):
            await server.operator.get("/v1/status")


async def test_stop_without_quorum_reaches_peers_and_later_the_store(server, store, tmp_path):
    server.services.store.is_connected.clear()
    with reserve_port() as closed_port:
        peer_urls = (server.url, format_url(closed_port))
        async with serve_api(
            tmp_path,
            create_partitioned_store(store),
            wait_for_ready=False,
            node_name="b",
            peer_urls=peer_urls,
        ) as other:
            result = await other.operator.post("/v1/stops", {"resources": ["chw"], "reason": "leak"})
    assert (result["is_partial"], result["unreached_nodes"]) == (True, [peer_urls[1]])
    [status] = await server.operator.get("/v1/stops")
    assert (status["stop"]["id"], status["stop"]["actor"]) == (result["stop"]["id"], "operator")
    assert status["unconfirmed_loops"] == ["a", "b", "c"]

    async def is_saved():
        return [status["is_partial"] for status in await server.operator.get("/v1/stops")] == [False]

    server.services.store.is_connected.set()
    await wait_until(is_saved)


async def test_partial_stop_survives_a_restart_and_reaches_agents(store, tmp_path):
    partitioned = create_partitioned_store(store)
    async with serve_api(tmp_path, partitioned, wait_for_ready=False) as server:
        await server.operator.post("/v1/stops", {"id": "leak"})
    async with (
        serve_api(tmp_path, partitioned, wait_for_ready=False) as server,
        aiohttp.ClientSession(headers=create_headers(Role.LOOP, "a")) as session,
        session.ws_connect(server.url + AGENT_PATH) as socket,
    ):
        await socket.send_bytes(encode_message(Hello("a", "incarnation")))
        assert decode_coordinator_message(await socket.receive_bytes()) == StopState(("leak",))


async def test_revocation_outlasts_a_restart_without_quorum(store, tmp_path):
    async with serve_api(tmp_path, store) as server:
        [issued] = await server.operator.post("/v1/credentials", {"role": "operator", "subjects": ["former"]})
        await server.operator.post("/v1/credentials/revoke", {"role": "operator", "subject": "former"})
        await wait_until(lambda: list((tmp_path / "revocations").glob("[!.]*")))
    async with (
        serve_api(tmp_path, create_partitioned_store(store), wait_for_ready=False) as server,
        ApiClient([server.url], issued["credential"]) as revoked,
    ):
        with pytest.raises(ApiError, match="is revoked"):
            await revoked.post("/v1/stops", {})
        assert (await server.operator.post("/v1/stops", {}))["is_partial"]


async def test_client_skips_dead_frozen_and_partitioned_nodes(server, store, tmp_path):
    with reserve_port() as dead, reserve_port() as frozen:
        frozen.listen()
        async with serve_api(tmp_path, create_partitioned_store(store), wait_for_ready=False) as partitioned:
            endpoints = [format_url(dead), format_url(frozen), partitioned.url, server.url]
            async with ApiClient(endpoints, create_credential(Role.OPERATOR)) as client:
                assert (await client.post("/v1/sweeps"))["id"] == 1


async def test_reader_moves_on_when_its_node_loses_quorum(server, store, tmp_path):
    async with (
        serve_api(tmp_path, store, node_name="other") as other,
        ApiClient([server.url, other.url], create_credential(Role.READER)) as client,
    ):
        await client.get("/v1/status")
        server.services.store.is_connected.clear()
        pages = await asyncio.gather(*(client.get("/v1/couplings") for _ in range(5)))
    assert [page["total_count"] for page in pages] == [len(EFFECTS)] * 5


@pytest.mark.parametrize("is_stream", [False, True])
async def test_read_does_not_wait_for_the_timeout_of_a_silent_node(is_stream):
    silent_ports = set()

    async def handle_request(request):
        if request.url.port in silent_ports:
            await asyncio.Event().wait()
        return web.json_response(request.url.port, headers={API_VERSION_HEADER: "1"})

    async def read_port():
        return (
            int(b"".join([x async for x in client.stream_body("/")])) if is_stream else await client.get("/")
        )

    async with RawTestServer(handle_request) as first, RawTestServer(handle_request) as second:
        endpoints = [str(node.make_url("")) for node in (first, second)]
        async with ApiClient(endpoints, "credential", timeout_seconds=3600) as client, asyncio.timeout(30):
            silent_ports.add(await read_port())
            assert {await read_port(), *silent_ports} == {first.port, second.port}


@pytest.mark.parametrize("method", ["POST", "PUT"])
async def test_change_of_unknown_outcome_is_sent_once(method):
    delivered_paths = []

    async def drop_changes(request):
        if request.method == method:
            delivered_paths.append(request.path)
            request.transport.close()
        return web.json_response({})

    async with RawTestServer(drop_changes) as first, RawTestServer(drop_changes) as second:
        endpoints = [str(node.make_url("")) for node in (first, second)]
        async with ApiClient(endpoints, "credential") as client:
            with pytest.raises(ApiError) as error:
                await client.send_request(method, "/change", body={})
    assert (error.value.code, delivered_paths) == ("unknown_outcome", ["/change"])


async def test_json_of_another_server_is_refused():
    async def handle_request(request):
        return web.json_response({"status": "ok"})

    async with (
        RawTestServer(handle_request) as other,
        ApiClient(str(other.make_url("")), "credential") as client,
    ):
        with pytest.raises(ApiError, match="not a Vantra node"):
            await client.get("/v1/status")


async def test_idle_agent_connection_gets_keepalives(http):
    headers = create_headers(Role.LOOP, "a")
    async with http.ws_connect(AGENT_PATH, headers=headers, autoping=False) as socket:
        for _ in range(2):  # The first is part of the handshake.
            assert (await socket.receive()).type is aiohttp.WSMsgType.PONG


async def test_new_connection_learns_the_interval_of_pongs_before_any_other_frame(server, http):
    server.services.keepalives._next_groups = iter([{}])  # It gets no periodic pong.
    async with http.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "a"), autoping=False) as socket:
        await socket.ping(b"payload")
        assert (await socket.receive()).data == FREQUENT_PONG_PAYLOAD


def drop_inbound_packets(transport):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    option = struct.pack("HP", 1, ctypes.addressof(program))
    transport.get_extra_info("socket").setsockopt(SOL_SOCKET, SO_ATTACH_FILTER, option)


@pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's socket filters")
async def test_node_resets_only_the_connection_on_which_it_receives_nothing(server, http):
    async with (
        http.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "a"), autoping=False) as healthy,
        http.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "b"), autoping=False) as partitioned,
    ):
        assert (await partitioned.receive(10)).type is aiohttp.WSMsgType.PONG  # Of the handshake.
        transports = {
            keepalive.transport.get_extra_info("peername"): keepalive.transport
            for group in server.services.keepalives._groups
            for keepalive in group.values()
        }
        drop_inbound_packets(transports[partitioned.get_extra_info("sockname")])
        assert (await partitioned.receive(10)).type is aiohttp.WSMsgType.PONG
        assert (await partitioned.receive(10)).type is aiohttp.WSMsgType.CLOSED
        await healthy.ping(b"payload")
        while (frame := await healthy.receive(10)).data != b"payload":
            assert frame.type is aiohttp.WSMsgType.PONG


async def test_upload_to_a_paused_node_has_an_unknown_outcome():
    with create_server(("127.0.0.1", 0)) as listener:  # Only the kernel accepts the connection.
        async with (
            asyncio.timeout(30),
            ApiClient(format_url(listener), "credential", timeout_seconds=0.5) as client,
        ):
            with pytest.raises(ApiError) as failure:
                await client.put("/v1/fleet", bytes(64 * 1024**2))
    assert failure.value.code == "unknown_outcome"


@pytest.mark.parametrize("value", [math.nan, math.inf])
async def test_number_that_is_not_finite_removes_no_limit(server, value):
    fleet = await server.operator.get("/v1/fleet")
    fleet["loops"][0]["max_hold_seconds"] = value
    with pytest.raises(ApiError, match="max_hold_seconds"):
        await server.operator.put("/v1/fleet", fleet)
