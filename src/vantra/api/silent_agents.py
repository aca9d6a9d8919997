"""Pings agents that send nothing, and closes the connections of those that do not answer.

An agent's kernel acknowledges pongs even while its process is stopped. aiohttp's own heartbeat would restart
a timer for every frame, and keep a closed socket in memory until that timer has fired.
"""

import asyncio
import itertools
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from aiohttp import web

from vantra.api.tcp_reset import has_recent_data

SCAN_SECONDS = 5.0  # Event-loop time. Silence counts in scans, so a stall of the worker is no silence.
GROUP_COUNT = 64
PING_SCAN_COUNT = 3
# A ping and its answer cost as much as three pongs, so a worker with many connections pings less often.
LARGE_CONNECTION_COUNT = 1500
LARGE_PING_SCAN_COUNT = 10
ANSWER_SCAN_COUNT = 2


@dataclass(slots=True)
class Silence:
    transport: asyncio.Transport
    scan_count: int = 0  # Since the last frame.
    unanswered_count: int = 0  # The scans at which a ping was due.

    def record_frame(self) -> None:
        self.scan_count = self.unanswered_count = 0


class SilenceMonitor:
    def __init__(self) -> None:
        self._groups: list[dict[web.WebSocketResponse, Silence]] = [{} for _ in range(GROUP_COUNT)]
        self._next_groups = itertools.cycle(self._groups)

    @contextmanager
    def register_socket(
        self, socket: web.WebSocketResponse, transport: asyncio.Transport
    ) -> Iterator[Silence]:
        group = next(self._next_groups)
        group[socket] = Silence(transport)
        try:
            yield group[socket]
        finally:
            del group[socket]

    async def run(self) -> None:
        for group in itertools.cycle(self._groups):
            await asyncio.sleep(SCAN_SECONDS / GROUP_COUNT)
            is_large = sum(map(len, self._groups)) > LARGE_CONNECTION_COUNT
            for socket, silence in list(group.items()):
                silence.scan_count += 1
                if silence.scan_count >= (LARGE_PING_SCAN_COUNT if is_large else PING_SCAN_COUNT):
                    await _ping_or_close(socket, silence)


async def _ping_or_close(socket: web.WebSocketResponse, silence: Silence) -> None:
    transport = silence.transport
    silence.unanswered_count += 1
    if silence.unanswered_count > ANSWER_SCAN_COUNT:
        # On a slow link, the answer waits behind a large frame.
        if not has_recent_data(transport, ANSWER_SCAN_COUNT * SCAN_SECONDS):
            transport.abort()
    elif (
        not transport.is_closing() and not transport.get_write_buffer_size()
    ):  # A write would wait otherwise.
        with suppress(OSError):
            await socket.ping()
