"""A worker closes the connection of an agent whose process does not answer."""

import asyncio
import sys

import aiohttp
import pytest

from tests.api.harness import create_headers, serve_api
from vantra.api import silent_agents
from vantra.api.credentials import Role
from vantra.protocol.messages import AGENT_PATH

SCAN_SECONDS = 0.2


@pytest.fixture
async def socket(tmp_path, monkeypatch):
    monkeypatch.setattr(silent_agents, "SCAN_SECONDS", SCAN_SECONDS)
    monkeypatch.setattr(silent_agents, "GROUP_COUNT", 2)
    async with (
        serve_api(tmp_path) as server,
        aiohttp.ClientSession(server.url) as session,
        session.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "a"), autoping=False) as socket,
    ):
        yield socket


async def receive_frame_type(socket):
    while (frame := await socket.receive(10)).type is aiohttp.WSMsgType.PONG:
        pass
    return frame.type


async def test_connection_is_closed_once_its_pings_are_unanswered(socket):
    for _ in range(4):
        assert await receive_frame_type(socket) is aiohttp.WSMsgType.PING
        await socket.pong()
    frame_types = [await receive_frame_type(socket) for _ in range(3)]
    assert frame_types == [aiohttp.WSMsgType.PING] * 2 + [aiohttp.WSMsgType.CLOSED]


@pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's tcp_info")
async def test_connection_stays_open_while_a_frame_arrives_slowly(socket):
    transport, payload = socket._writer.transport, bytes(100)
    transport.write(bytes([0x89, 0x80 | len(payload), 0, 0, 0, 0]))  # The header of a masked ping.
    for index in range(len(payload)):
        transport.write(payload[index : index + 1])
        await asyncio.sleep(SCAN_SECONDS / 10)
    while (frame := await socket.receive(10)).data != payload:
        assert frame.type in (aiohttp.WSMsgType.PING, aiohttp.WSMsgType.PONG)
