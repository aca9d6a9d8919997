"""A worker whose event loop has long turns keeps the rates on which the failover of agents depends."""

import asyncio
import socket
from contextlib import ExitStack
from functools import partial
from itertools import pairwise
from unittest.mock import Mock

import pytest

from vantra.agent.websocket import HEARTBEAT_SECONDS
from vantra.api import keepalives, listener

TURN_SECONDS = 0.03  # As measured with 400 loops at speed 100.


class BusyEventLoop(asyncio.SelectorEventLoop):
    """Its time advances by `TURN_SECONDS` in each turn."""

    def __init__(self):
        super().__init__()
        self.now = 1.0
        self.call_soon(self.advance_time)

    def time(self):
        return self.now

    def advance_time(self):
        self.now += TURN_SECONDS
        self.call_soon(self.advance_time)


def run_on_busy_loop(coroutine):
    with asyncio.Runner(loop_factory=BusyEventLoop) as runner:
        return runner.run(asyncio.wait_for(coroutine, 60))


async def measure_pong_intervals():
    times = []

    async def record_pong(_):
        times.append(asyncio.get_running_loop().time())

    sender = keepalives.KeepaliveSender()
    transport = Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 0)
    with sender.register_socket(Mock(pong=record_pong), transport):
        task = asyncio.create_task(sender.run())
        await asyncio.sleep(30)
        task.cancel()
    return [later - earlier for earlier, later in pairwise(times)]


def test_pongs_keep_their_interval(monkeypatch):
    monkeypatch.setattr(keepalives, "reset_if_unacknowledged", lambda _: None)
    assert max(run_on_busy_loop(measure_pong_intervals())) < HEARTBEAT_SECONDS + TURN_SECONDS


async def count_late_connections(stall_seconds):
    """Return how many of `GROUP_COUNT` connections wait so long for a pong that their agents would ping."""
    event_loop, sender = asyncio.get_running_loop(), keepalives.KeepaliveSender()
    transport = Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 0)
    pong_times = [[] for _ in range(keepalives.GROUP_COUNT)]

    async def record_pong(times, _):
        times.append(event_loop.time())

    with ExitStack() as registrations:
        for times in pong_times:
            socket = Mock(pong=partial(record_pong, times))
            registrations.enter_context(sender.register_socket(socket, transport))
        task = asyncio.create_task(sender.run())
        await asyncio.sleep(10)
        event_loop.now += stall_seconds
        await asyncio.sleep(10)
        task.cancel()
    return sum(max(y - x for x, y in pairwise(times)) > 2 * HEARTBEAT_SECONDS for times in pong_times)


def test_stall_delays_only_the_pongs_that_were_due_in_it(monkeypatch):
    monkeypatch.setattr(keepalives, "reset_if_unacknowledged", lambda _: None)
    monkeypatch.setattr(keepalives, "MAX_FREQUENT_CONNECTION_COUNT", 1)
    assert 0 < run_on_busy_loop(count_late_connections(0.75)) < keepalives.GROUP_COUNT / 3


async def measure_accept_rate(has_few_connections, connection_count=150, node_count=1):
    event_loop, times = asyncio.get_running_loop(), []

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            times.append(event_loop.time())
            transport.close()

    with ExitStack() as resources:
        server = resources.enter_context(*listener.open_listeners("127.0.0.1", 0))
        for _ in range(connection_count):
            resources.enter_context(socket.create_connection(server.getsockname()))
        task = asyncio.create_task(
            listener.accept_connections(
                server, RecordingProtocol, None, lambda: has_few_connections, lambda: node_count
            )
        )
        while len(times) < connection_count:
            await asyncio.sleep(TURN_SECONDS)
        task.cancel()
        await asyncio.wait([task])
    return connection_count / (times[-1] - times[0])


def test_worker_with_few_connections_keeps_its_handshake_rate():
    rate = run_on_busy_loop(measure_accept_rate(has_few_connections=True))
    assert rate == pytest.approx(listener.HANDSHAKES_PER_SECOND, rel=0.1)


def test_worker_with_many_connections_keeps_its_bursts_small():
    rate = run_on_busy_loop(measure_accept_rate(has_few_connections=False))
    assert rate < listener.BURST_HANDSHAKE_COUNT / TURN_SECONDS


def test_worker_of_a_large_cluster_takes_a_failed_node_at_the_full_rate():
    rate = run_on_busy_loop(measure_accept_rate(has_few_connections=True, node_count=25))
    assert rate == pytest.approx(listener.HANDSHAKES_PER_SECOND, rel=0.1)
