"""An agent gets its session although its `Welcome` takes longer than its timeouts."""

import asyncio
from contextlib import asynccontextmanager, suppress

import aiohttp
import msgspec
import pytest

from tests.api.harness import create_credential, create_headers
from vantra import AsyncAgent
from vantra.agent import session
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.websocket import WebSocketConnector
from vantra.api.credentials import Role
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.protocol import messages

LOOP = Loop("a", ("r",), (Channel("load"),), {f"parameter-{x}": Parameter(-1, 0, 1) for x in range(64)})
BYTES_PER_SECOND = 6000  # The `Welcome` takes 4 s.
SEGMENT_BYTES = 600


@pytest.fixture
async def fleet_server(empty_server):
    await empty_server.operator.put("/v1/fleet", msgspec.to_builtins(Fleet((Resource("r"),), (LOOP,))))
    return empty_server


@asynccontextmanager
async def open_slow_link(port):
    """Yield the URL of a proxy with a limited bandwidth, and the list of its connections' tasks."""
    tasks = []

    async def forward_stream(reader, writer):
        with suppress(OSError):
            while data := await reader.read(SEGMENT_BYTES):
                await asyncio.sleep(len(data) / BYTES_PER_SECOND)
                writer.write(data)

    async def handle_connection(reader, writer):
        tasks.append(asyncio.current_task())
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(forward_stream(reader, node_writer), forward_stream(node_reader, writer))
        writer.close()
        node_writer.close()

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as proxy:
        try:
            yield f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}", tasks
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks)


async def test_agent_on_a_slow_link_needs_one_connection(fleet_server, monkeypatch):
    monkeypatch.setattr(session, "WELCOME_TIMEOUT_SECONDS", 2.0)
    async with open_slow_link(fleet_server.settings.port) as (url, connections):
        connector = WebSocketConnector([url], create_credential(Role.LOOP, "a"), heartbeat_seconds=0.8)
        agent = AsyncAgent(
            "a", apply=lambda _: None, read=dict, connector=connector, marker_storage=MemoryMarkerStorage()
        )
        await agent.start()
        try:
            while not agent.is_connected and len(connections) < 2:
                await asyncio.sleep(0.05)
            assert agent.is_connected and len(connections) == 1
        finally:
            await agent.close()


async def test_agent_without_fragments_gets_one_whole_welcome_for_repeated_hellos(fleet_server):
    async with (
        aiohttp.ClientSession(fleet_server.url, headers=create_headers(Role.LOOP, "a")) as http,
        http.ws_connect(messages.AGENT_PATH) as socket,
    ):
        for message in (*[messages.Hello("a", "first")] * 3, messages.ClockRequest(0.0)):
            await socket.send_bytes(messages.encode_message(message))
        received = []
        while messages.ClockReply not in received:
            received.append(type(messages.decode_coordinator_message(await socket.receive_bytes())))
    assert received.count(messages.Welcome) == 1 and messages.Fragment not in received
