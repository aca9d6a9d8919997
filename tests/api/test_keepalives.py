"""How soon the idle agents of a silent worker leave it."""

import asyncio
from contextlib import ExitStack
from unittest.mock import Mock

import pytest
from aiohttp import WSMessage, WSMsgType

from tests.agent.harness import get_time, use_virtual_time
from vantra.agent.websocket import (
    FREQUENT_PONG_PAYLOAD,
    HEARTBEAT_SECONDS,
    EndpointQueue,
    WebSocketConnection,
)
from vantra.api import keepalives
from vantra.api.listener import HANDSHAKES_PER_SECOND


class LoopbackSocket:
    """The node's end sends pongs, and the agent's end receives them."""

    def __init__(self):
        self.frames, self.ping_count = asyncio.Queue(), 0

    async def pong(self, payload):
        self.frames.put_nowait(WSMessage(WSMsgType.PONG, payload, None))

    async def ping(self, payload=b""):
        self.ping_count += 1

    async def receive(self, timeout_seconds=None):
        return await asyncio.wait_for(self.frames.get(), timeout_seconds)


async def wait_for_timeout(socket):
    connection = WebSocketConnection(socket, "a", EndpointQueue(["a"]), HEARTBEAT_SECONDS)
    connection.is_urgent = lambda: False
    with pytest.raises(TimeoutError):
        await connection.receive()
    return get_time()


async def measure_departures(monkeypatch, connection_count):
    """Return how long after its worker's pause each idle agent leaves."""
    monkeypatch.setattr(keepalives, "reset_if_unacknowledged", lambda _: None)
    transport = Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 0)
    sender, sockets = keepalives.KeepaliveSender(), [LoopbackSocket() for _ in range(connection_count)]
    with ExitStack() as registrations:
        for socket in sockets:
            registrations.enter_context(sender.register_socket(socket, transport))
        task, timeouts = asyncio.create_task(sender.run()), asyncio.gather(*map(wait_for_timeout, sockets))
        await asyncio.sleep(10)
        task.cancel()
    assert not any(socket.ping_count for socket in sockets)
    paused_at = get_time()
    return [time - paused_at for time in await timeouts]


@pytest.mark.parametrize(
    ("connection_count", "expected_seconds"), [(128, 2.8), (192, 3.6), (256, 4.4), (384, 4.4)]
)
@use_virtual_time
async def test_idle_agents_leave_a_worker_with_few_connections_sooner(
    monkeypatch, connection_count, expected_seconds
):
    monkeypatch.setattr(keepalives, "MAX_FREQUENT_CONNECTION_COUNT", 128)
    delays = await measure_departures(monkeypatch, connection_count)
    assert min(delays) > 1.25 and max(delays) == pytest.approx(expected_seconds, abs=0.05)


@use_virtual_time
async def test_idle_agents_leave_a_worker_with_many_connections_in_time(monkeypatch):
    connection_count = 1200
    delays = await measure_departures(monkeypatch, connection_count)
    assert max(delays) + connection_count / (4 * HANDSHAKES_PER_SECOND) < 5  # With four other workers.


@pytest.mark.parametrize("connection_count", [750, 1000, 1400])
@use_virtual_time
async def test_departures_stay_within_the_handshake_rate_of_two_workers(monkeypatch, connection_count):
    delays = await measure_departures(monkeypatch, connection_count)
    assert connection_count / (max(delays) - min(delays)) <= 2 * HANDSHAKES_PER_SECOND


@use_virtual_time
async def test_answer_to_a_ping_keeps_the_announced_interval():
    socket = LoopbackSocket()

    async def answer_once(payload=b""):
        del socket.ping
        await socket.pong(payload)

    socket.ping = answer_once
    await socket.pong(FREQUENT_PONG_PAYLOAD)
    assert await wait_for_timeout(socket) - HEARTBEAT_SECONDS == pytest.approx(2.8, abs=0.05)


@pytest.mark.parametrize(("is_urgent", "has_extra_pongs"), [(False, False), (True, True)])
@use_virtual_time
async def test_only_an_urgent_agent_gets_more_pongs_after_its_ping(is_urgent, has_extra_pongs):
    socket, keepalive = LoopbackSocket(), keepalives.Keepalive(Mock())

    async def record_ping(payload):
        keepalive.record_ping(payload)

    socket.ping = record_ping
    connection = WebSocketConnection(socket, "a", EndpointQueue(["a"]), HEARTBEAT_SECONDS)
    connection.is_urgent = lambda: is_urgent
    with pytest.raises(TimeoutError):
        await connection.receive()
    assert bool(keepalive.urgent_count) == has_extra_pongs


@pytest.mark.xfail(strict=True, reason="K2")
@use_virtual_time
async def test_idle_agents_leave_a_worker_with_1500_connections_in_time(monkeypatch):
    delays = await measure_departures(monkeypatch, 1500)
    assert max(delays) + 1500 / (4 * HANDSHAKES_PER_SECOND) < 5
