"""A connection pool that grows by a few handshakes at a time.

A mutual TLS handshake costs several times as much as a request. If each request of a burst opened its own
connection, all would wait for all of the handshakes, while the open connections became idle.
"""

import asyncio
import ssl
from collections import defaultdict

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.connector import Connection
from aiohttp.tracing import Trace

MAX_CONCURRENT_HANDSHAKES = 2  # With each member.


class _HandshakeLimitError(Exception):
    pass


class _MemberPool:
    def __init__(self) -> None:
        self.handshake_count = 0
        self._waiting_count = 0
        self._wake_ups = asyncio.Semaphore(0)

    async def wait_for_wake_up(self) -> None:
        self._waiting_count += 1
        try:
            await self._wake_ups.acquire()
        finally:
            self._waiting_count -= 1

    def wake_first_waiter(self) -> None:
        if self._waiting_count:
            self._wake_ups.release()


class PacedConnector(aiohttp.TCPConnector):
    """A request above `MAX_CONCURRENT_HANDSHAKES` takes the next free connection or handshake."""

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        super().__init__(ssl=ssl_context or True, limit=0, keepalive_timeout=60)
        self._pools: dict[object, _MemberPool] = defaultdict(_MemberPool)

    async def connect(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> Connection:
        pool = self._pools[req.connection_key]
        while True:
            try:
                connection = await super().connect(req, traces, timeout)
            except _HandshakeLimitError:
                await pool.wait_for_wake_up()
            else:
                connection.add_callback(pool.wake_first_waiter)
                return connection

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        """aiohttp's documented hook for subclasses. `connect` calls it if no connection is idle."""
        pool = self._pools[req.connection_key]
        if pool.handshake_count >= MAX_CONCURRENT_HANDSHAKES:
            raise _HandshakeLimitError
        pool.handshake_count += 1
        try:
            return await super()._create_connection(req, traces, timeout)
        finally:
            pool.handshake_count -= 1
            pool.wake_first_waiter()
