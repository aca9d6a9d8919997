"""Sends unsolicited WebSocket pongs, so that agents have no need to ping.

An agent pings only a silent connection. Answering a ping takes a wake-up of the worker, a read and a write;
a pong in a batch takes only the write.
"""

import asyncio
import itertools
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from aiohttp import web

from vantra.agent.websocket import HEARTBEAT_SECONDS

INTERVAL_SECONDS = 0.95 * HEARTBEAT_SECONDS
GROUP_COUNT = 128


class KeepaliveSender:
    """Serves `GROUP_COUNT` groups of connections in turn, each once in `interval_seconds`."""

    def __init__(self, interval_seconds: float = INTERVAL_SECONDS) -> None:
        self._step_seconds = interval_seconds / GROUP_COUNT
        self._groups: list[dict[web.WebSocketResponse, asyncio.Transport]] = [{} for _ in range(GROUP_COUNT)]
        self._next_groups = itertools.cycle(self._groups)

    @contextmanager
    def register_socket(self, socket: web.WebSocketResponse, transport: asyncio.Transport) -> Iterator[None]:
        group = next(self._next_groups)
        group[socket] = transport
        try:
            yield
        finally:
            del group[socket]

    async def run(self) -> None:
        event_loop = asyncio.get_running_loop()
        due_time = event_loop.time()
        for group in itertools.cycle(self._groups):
            # After a stall the schedule restarts, because catching up would extend the stall.
            due_time = max(due_time + self._step_seconds, event_loop.time())
            await asyncio.sleep(due_time - event_loop.time())
            for socket, transport in list(group.items()):
                # A write to a full buffer would wait for that agent.
                if not transport.is_closing() and not transport.get_write_buffer_size():
                    with suppress(OSError):
                        await socket.pong()
