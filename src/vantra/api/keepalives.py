"""Sends unsolicited WebSocket pongs, so that agents have no need to ping.

An agent pings only a silent connection. Answering a ping takes a wake-up of the worker, a read and a write;
a pong in a batch takes only the write. It does not prove that the node hears the agent, but its TCP
acknowledgement does. Without that, the node resets the connection.
"""

import asyncio
import itertools
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from aiohttp import web

from vantra.agent.websocket import (
    FREQUENT_PONG_PAYLOAD,
    HEARTBEAT_SECONDS,
    IDLE_HEARTBEAT_COUNT,
    IDLE_PING_PAYLOAD,
    PONG_UNITS_PER_HEARTBEAT,
)
from vantra.api.silent_agents import SilenceMonitor
from vantra.api.tcp_reset import ACKNOWLEDGEMENT_TIMEOUT_SECONDS, reset_if_unacknowledged

INTERVAL_SECONDS = 0.95 * HEARTBEAT_SECONDS
GROUP_COUNT = 128
# A turn of a busy event loop outlasts several groups' steps, so it serves the groups of up to this time.
MAX_CATCH_UP_SECONDS = 0.15
# An agent that has pinged needs the service, so it gets a pong in each of this many intervals.
URGENT_INTERVAL_COUNT = 8
# Up to this many connections of a worker get one in every interval, which leaves their agents 2.2 s instead
# of 0.6 s for a failover. More would exceed the handshake rate of two workers, and so delay the senders.
# So with more connections, the time between pongs grows in proportion, to `IDLE_HEARTBEAT_COUNT` intervals.
MAX_FREQUENT_CONNECTION_COUNT = 750


@dataclass(slots=True)
class Keepalive:
    transport: asyncio.Transport
    urgent_count: int = 0  # Remaining intervals.

    def record_ping(self, payload: bytes) -> None:
        """An idle agent pings only if a pong is late. More pongs would then add to the worker's overload."""
        if payload != IDLE_PING_PAYLOAD:
            self.urgent_count = URGENT_INTERVAL_COUNT


def _reset_unacknowledged_connections(transports: list[asyncio.Transport]) -> None:
    for transport in transports:
        reset_if_unacknowledged(transport)


class KeepaliveSender:
    """Serves `GROUP_COUNT` groups in turn. Urgent connections get further pongs if idle ones get few."""

    def __init__(self, interval_seconds: float = INTERVAL_SECONDS) -> None:
        self.silence_monitor = SilenceMonitor()
        self._step_seconds = interval_seconds / GROUP_COUNT
        self._groups: list[dict[web.WebSocketResponse, Keepalive]] = [{} for _ in range(GROUP_COUNT)]
        self._next_groups = itertools.cycle(self._groups)

    @contextmanager
    def register_socket(
        self, socket: web.WebSocketResponse, transport: asyncio.Transport
    ) -> Iterator[Keepalive]:
        group = next(self._next_groups)
        group[socket] = Keepalive(transport)
        try:
            yield group[socket]
        finally:
            del group[socket]

    def has_few_connections(self) -> bool:
        return self._select_idle_interval()[0] == 1

    async def announce_interval(self, socket: web.WebSocketResponse) -> None:
        """Until its first pong, an agent assumes the longest interval."""
        _, payload = self._select_idle_interval()
        if payload:
            with suppress(OSError):
                await socket.pong(payload)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.silence_monitor.run())
            for is_urgent in (False, True):
                group.create_task(self._send_pongs(is_urgent))

    async def _send_pongs(self, is_urgent: bool) -> None:
        event_loop = asyncio.get_running_loop()
        due_time = served_until = event_loop.time()
        for group in itertools.cycle(self._groups):
            interval_count, payload = self._select_idle_interval()
            step_seconds = self._step_seconds * (1 if is_urgent else interval_count)
            # The schedule outlasts a stall. Otherwise every later pong of the cycle would be late too.
            due_time = max(due_time + step_seconds, event_loop.time() - GROUP_COUNT * step_seconds)
            if due_time > served_until:
                await asyncio.sleep(due_time - event_loop.time())
                served_until = min(max(due_time, event_loop.time()), due_time + MAX_CATCH_UP_SECONDS)
            transports = []
            for socket, keepalive in list(group.items()):
                if is_urgent:
                    if not keepalive.urgent_count:
                        continue
                    keepalive.urgent_count -= 1
                    if interval_count == 1:
                        continue
                transports.append(keepalive.transport)
                # A write to a full buffer would wait for that agent.
                if not keepalive.transport.is_closing() and not keepalive.transport.get_write_buffer_size():
                    with suppress(OSError):
                        await socket.pong(payload)
            if transports:
                event_loop.call_later(
                    ACKNOWLEDGEMENT_TIMEOUT_SECONDS, _reset_unacknowledged_connections, transports
                )

    def _select_idle_interval(self) -> tuple[float, bytes]:
        """Return the number of intervals between a connection's pongs, and the payload that announces it."""
        interval_count = sum(map(len, self._groups)) / MAX_FREQUENT_CONNECTION_COUNT
        if interval_count <= 1:
            return 1, FREQUENT_PONG_PAYLOAD
        if interval_count >= IDLE_HEARTBEAT_COUNT:
            return IDLE_HEARTBEAT_COUNT, b""
        return interval_count, bytes([math.ceil(interval_count * PONG_UNITS_PER_HEARTBEAT)])
