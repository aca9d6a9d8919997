"""One loop's connections and messages are bounded."""

import asyncio
from contextlib import suppress

import aiohttp
import pytest

from tests.api.harness import create_headers, wait_until
from vantra.api.credentials import Role
from vantra.protocol.messages import AGENT_PATH, GuardrailHeartbeat, Hello, encode_message


@pytest.fixture
def loop_id(server):
    return server.coordinator.fleets.topology.loop_ids[0]


@pytest.fixture
async def session(server, loop_id):
    async with aiohttp.ClientSession(server.url, headers=create_headers(Role.LOOP, loop_id)) as session:
        yield session


async def test_loop_that_repeats_heartbeats_is_disconnected_and_named(server, session, loop_id):
    async with session.ws_connect(AGENT_PATH) as socket:
        await socket.send_bytes(encode_message(Hello(loop_id, "first")))
        await wait_until(lambda: server.coordinator.presence.is_online(loop_id))
        with suppress(ConnectionError):
            for _ in range(50_000):
                await socket.send_bytes(encode_message(GuardrailHeartbeat()))
        await wait_until(lambda: not server.coordinator.presence.is_online(loop_id))
    assert "messages per second" in (await wait_until(server.coordinator.faults.list_faults))[loop_id]


async def test_only_the_newest_connections_without_a_hello_stay_open(server, session):
    sockets = [await session.ws_connect(AGENT_PATH) for _ in range(20)]
    await wait_until(lambda: server.services.metrics.agent_connection_count == 8)
    await asyncio.gather(*(socket.close() for socket in sockets))


async def test_ping_is_answered(session):
    async with session.ws_connect(AGENT_PATH, autoping=False) as socket:
        await socket.ping(b"request")
        assert await anext(frame.data async for frame in socket if len(frame.data) > 1) == b"request"
