"""The agent's WebSocket transport. Durations are real seconds."""

import asyncio
import random
import ssl
from collections import deque
from collections.abc import Coroutine, Sequence
from typing import Any

import aiohttp
import msgspec

from vantra.agent.endpoints import parse_endpoints
from vantra.protocol.messages import (
    AGENT_PATH,
    AgentMessage,
    CoordinatorMessage,
    decode_coordinator_message,
    encode_message,
)

# aiohttp pings after this much silence and waits half as long for the pong: 3.75 s in total.
HEARTBEAT_SECONDS = 2.5
MIN_CONNECT_TIMEOUT_SECONDS = 2.0
MAX_CONNECT_TIMEOUT_SECONDS = 16.0
CLOSE_TIMEOUT_SECONDS = 1.0


class WebSocketConnection:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse, endpoint: str) -> None:
        self._socket = socket
        self._endpoint = endpoint
        self._frames: deque[bytes] = deque()
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def send(self, message: AgentMessage) -> None:
        if not self._is_closed:
            self._frames.append(encode_message(message))
            if len(self._frames) == 1:
                self._start_task(self._write_frames())

    async def receive(self) -> CoordinatorMessage:
        frame = await self._socket.receive()
        if frame.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionError(f"{self._endpoint}: {self._socket.exception() or 'the connection closed'}")
        try:
            message: CoordinatorMessage = decode_coordinator_message(frame.data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ConnectionError(f"{self._endpoint}: invalid message: {error}") from error
        return message

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._start_task(self._close_socket())

    async def wait_closed(self) -> None:
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _write_frames(self) -> None:
        try:
            while self._frames:
                await self._socket.send_bytes(self._frames[0])
                self._frames.popleft()
        except (OSError, aiohttp.ClientError):
            self.close()

    async def _close_socket(self) -> None:
        try:
            await asyncio.wait_for(self._socket.close(), CLOSE_TIMEOUT_SECONDS)
        except (OSError, aiohttp.ClientError):
            for task in self._tasks - {asyncio.current_task()}:
                task.cancel()


class WebSocketConnector:
    """Connects one agent to its endpoints in random order."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        credential: str,
        ssl_context: ssl.SSLContext | None = None,
        *,
        session: aiohttp.ClientSession | None = None,
        heartbeat_seconds: float = HEARTBEAT_SECONDS,
    ) -> None:
        """A `session` that many agents share needs `TCPConnector(limit=0)`. Its owner closes it."""
        self._endpoints = deque(parse_endpoints(endpoints))
        # A shuffle, unlike a random rotation, spreads a failed node's agents over all other nodes.
        random.SystemRandom().shuffle(self._endpoints)
        self._headers = {"Authorization": f"Bearer {credential}"}
        self._ssl_context = ssl_context
        self._session = session
        self._owns_session = session is None
        self._heartbeat_seconds = heartbeat_seconds
        self._timeout_count = 0
        self._connection: WebSocketConnection | None = None

    @property
    def endpoint_count(self) -> int:
        return len(self._endpoints)

    async def connect(self) -> WebSocketConnection:
        self._endpoints.rotate()
        endpoint = self._endpoints[0]
        self._session = self._session or aiohttp.ClientSession()
        # If every node timed out, they may be overloaded, and abandoned handshakes add to the load.
        cycle_count = self._timeout_count // len(self._endpoints)
        timeout = min(MIN_CONNECT_TIMEOUT_SECONDS * (1 + cycle_count), MAX_CONNECT_TIMEOUT_SECONDS)
        try:
            async with asyncio.timeout(timeout):
                socket = await self._session.ws_connect(
                    endpoint + AGENT_PATH,
                    headers=self._headers,
                    ssl=self._ssl_context or True,
                    heartbeat=self._heartbeat_seconds,
                )
        except TimeoutError as error:
            self._timeout_count += 1
            raise ConnectionError(f"{endpoint}: no handshake within {timeout:g} s") from error
        except aiohttp.WSServerHandshakeError as error:
            cause = "the credential was refused" if error.status in (401, 403) else "the handshake failed"
            raise ConnectionError(f"{endpoint}: {cause} (HTTP {error.status})") from error
        except aiohttp.ClientError as error:
            raise ConnectionError(f"{endpoint}: {error}") from error
        self._timeout_count = 0
        self._connection = WebSocketConnection(socket, endpoint)
        return self._connection

    async def close(self) -> None:
        if self._connection:
            self._connection.close()
            await self._connection.wait_closed()
        if self._session and self._owns_session:
            await self._session.close()
            self._session = None
