"""The agent's WebSocket transport. Durations are real seconds."""

import asyncio
import random
import ssl
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from typing import Any
from weakref import WeakSet

import aiohttp
import msgspec

from vantra.agent.endpoints import parse_endpoints
from vantra.agent.handshake_slots import get_handshake_slots
from vantra.agent.routes import RouteTracker
from vantra.protocol.messages import (
    AGENT_PATH,
    AgentMessage,
    CoordinatorMessage,
    Fragment,
    Hello,
    Rebalance,
    decode_coordinator_message,
    encode_message,
)

# An agent that needs the service pings after this much silence and waits half as long for the pong: 2.4 s.
HEARTBEAT_SECONDS = 1.6
PONG_TIMEOUT_HEARTBEATS = 0.5
# Any other takes 4.4 s, so that it still fails over within 5 s. A worker that stalls briefly then keeps most
# of its agents, and the senders of a silent node reconnect first.
IDLE_HEARTBEAT_COUNT = 2
IDLE_PONG_TIMEOUT_HEARTBEATS = 0.75
# A pong with this payload announces another within one heartbeat. An idle agent then takes 2.8 s.
FREQUENT_PONG_PAYLOAD = b"\x01"
# Any other payload of one byte announces it within this many hundredths of a heartbeat.
PONG_UNITS_PER_HEARTBEAT = 100
# The answer to a ping repeats its payload, and announces nothing.
PING_PAYLOAD = b"ping"
# The ping of an agent that does not need the service, and so needs no further pongs.
IDLE_PING_PAYLOAD = b"idle"
# If the agent's own process stalled, its timer fires before the pong is read.
BUFFERED_FRAME_SECONDS = 0.02
# A failed node's agents reconnect at once, so a slow handshake then means overload. After a `Rebalance`,
# it more likely means a failed node.
HEDGE_SECONDS = 3.0
REBALANCE_HEDGE_SECONDS = 1.0
CONNECT_TIMEOUT_SECONDS = 15.0
# An overloaded node closes a connection after it has waited in its queue. After the second such failure, the
# agent pauses before each further node, for up to the first time, which doubles up to the second.
SLOW_FAILURE_SECONDS = 1.0
MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 2.0, 16.0
CLOSE_TIMEOUT_SECONDS = 1.0


class EndpointQueue:
    """The order in which an agent tries the nodes, and the hedge delay of its next attempt."""

    def __init__(self, endpoints: Sequence[str]) -> None:
        # A shuffle, unlike a random rotation, spreads a failed node's agents over all other nodes.
        self.endpoints = random.SystemRandom().sample(endpoints, len(endpoints))
        self.hedge_seconds = HEDGE_SECONDS
        self.routes = RouteTracker(endpoints)
        self._home_endpoint = self.endpoints[0]

    def prepare_rebalance(self) -> None:
        """Try the first choice again, since those are evenly spread, and its node may have recovered."""
        self.hedge_seconds = REBALANCE_HEDGE_SECONDS
        self.endpoints.sort(key=lambda endpoint: endpoint != self._home_endpoint)

    def apply_route(self, message: CoordinatorMessage) -> None:
        if route := self.routes.read_route(message):
            self.endpoints[:] = dict.fromkeys([*route, *self.endpoints])

    def move_to_end(self, endpoint: str) -> None:
        self.endpoints.remove(endpoint)
        self.endpoints.append(endpoint)


class WebSocketConnection:
    def __init__(
        self,
        socket: aiohttp.ClientWebSocketResponse,
        endpoint: str,
        queue: EndpointQueue,
        heartbeat_seconds: float,
    ) -> None:
        self.is_urgent: Callable[[], bool] = lambda: True
        self._heartbeat_seconds = heartbeat_seconds
        self._has_frequent_pongs = False
        self._idle_heartbeat_count: float = IDLE_HEARTBEAT_COUNT
        self._socket = socket
        self.endpoint = endpoint
        self._queue = queue
        self._frames: deque[bytes] = deque()
        self._fragments: list[bytes] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def send(self, message: AgentMessage) -> None:
        if isinstance(message, Hello):
            message = self._queue.routes.complete_hello(message, self.endpoint)
        if not self._is_closed:
            self._frames.append(encode_message(message))
            if len(self._frames) == 1:
                self._start_task(self._write_frames())

    async def receive(self) -> CoordinatorMessage:
        """Return each `Fragment` of a message but the last, and then the message."""
        try:
            while (frame := await self._receive_frame()).type is not aiohttp.WSMsgType.BINARY:
                if frame.type is aiohttp.WSMsgType.PING:
                    await asyncio.wait_for(self._socket.pong(frame.data), self._heartbeat_seconds)
                elif frame.type is not aiohttp.WSMsgType.PONG:
                    raise ConnectionError(self._socket.exception() or "the connection closed")
                elif frame.data not in (PING_PAYLOAD, IDLE_PING_PAYLOAD):
                    self._has_frequent_pongs = frame.data == FREQUENT_PONG_PAYLOAD
                    self._idle_heartbeat_count = (
                        frame.data[0] / PONG_UNITS_PER_HEARTBEAT
                        if len(frame.data) == 1
                        else IDLE_HEARTBEAT_COUNT
                    )
        except (OSError, aiohttp.ClientError) as error:
            self._queue.move_to_end(self.endpoint)
            # A worker with frequent pongs has too few agents to overload another, which may be silent too.
            if isinstance(error, TimeoutError) and self._has_frequent_pongs:
                self._queue.hedge_seconds = REBALANCE_HEDGE_SECONDS
            error_type = TimeoutError if isinstance(error, TimeoutError) else ConnectionError
            raise error_type(f"{self.endpoint}: {str(error) or 'the node is silent'}") from error
        try:
            message: CoordinatorMessage = decode_coordinator_message(frame.data)
            if isinstance(message, Fragment):
                self._fragments.append(message.data)
                if message.is_last:
                    data, self._fragments = b"".join(self._fragments), []
                    message = decode_coordinator_message(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ConnectionError(f"{self.endpoint}: invalid message: {error}") from error
        if isinstance(message, Rebalance):
            self._queue.prepare_rebalance()
        self._queue.apply_route(message)
        return message

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._start_task(self._close_socket())

    async def wait_closed(self) -> None:
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _receive_frame(self) -> aiohttp.WSMessage:
        """Raise `TimeoutError` if the node is silent and answers no ping."""
        for wait_count in (1, self._idle_heartbeat_count - 1):
            with suppress(TimeoutError):
                return await self._socket.receive(wait_count * self._heartbeat_seconds)
            if (is_urgent := self.is_urgent()) or self._idle_heartbeat_count <= 1:
                break
        heartbeat_count = PONG_TIMEOUT_HEARTBEATS if is_urgent else IDLE_PONG_TIMEOUT_HEARTBEATS
        with suppress(TimeoutError):
            async with asyncio.timeout(heartbeat_count * self._heartbeat_seconds):
                await self._socket.ping(PING_PAYLOAD if is_urgent else IDLE_PING_PAYLOAD)
                return await self._socket.receive()
        return await self._socket.receive(BUFFERED_FRAME_SECONDS)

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
        self._queue = EndpointQueue(parse_endpoints(endpoints))
        self._credential = credential
        self._ssl_context = ssl_context
        self._session = session
        self._owns_session = session is None
        self._heartbeat_seconds = heartbeat_seconds
        self._connections: WeakSet[WebSocketConnection] = WeakSet()

    def split_by_endpoint(self) -> list["WebSocketConnector"]:
        return [
            WebSocketConnector([url], self._credential, self._ssl_context) for url in self._queue.endpoints
        ]

    async def connect(self) -> WebSocketConnection:
        """Return the first handshake that succeeds.

        An overloaded node pays for a handshake even if it is abandoned. So a slow one continues,
        and is hedged with another node after a random delay that grows with each pending one.
        """
        untried = deque(self._queue.endpoints)
        hedge_seconds, self._queue.hedge_seconds = self._queue.hedge_seconds, HEDGE_SECONDS
        handshakes: list[asyncio.Task[WebSocketConnection]] = []
        pending: set[asyncio.Task[WebSocketConnection]] = set()
        get_time, slow_count = asyncio.get_running_loop().time, 0
        try:
            while pending or untried:
                timeout = None
                if slow_count >= 2 and not pending:
                    pause_seconds = min(MIN_PAUSE_SECONDS * 2 ** (slow_count - 2), MAX_PAUSE_SECONDS)
                    await asyncio.sleep(pause_seconds * random.SystemRandom().random())
                if untried:
                    self._queue.move_to_end(endpoint := untried.popleft())
                    handshakes.append(asyncio.create_task(self._connect_endpoint(endpoint)))
                    pending.add(handshakes[-1])
                    timeout = hedge_seconds * len(pending) * random.SystemRandom().uniform(1, 2)
                started_at = get_time()
                done, pending = await asyncio.wait(
                    pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                for handshake in done:
                    if handshake.exception() is None:
                        handshakes.remove(handshake)
                        return handshake.result()
                slow_count += bool(done) and get_time() - started_at > SLOW_FAILURE_SECONDS
            raise ConnectionError("; ".join(sorted(str(task.exception()) for task in handshakes)))
        finally:
            for handshake in handshakes:
                if not handshake.cancel() and not handshake.cancelled() and handshake.exception() is None:
                    handshake.result().close()

    async def _connect_endpoint(self, endpoint: str) -> WebSocketConnection:
        slots = get_handshake_slots(endpoint, len(self._queue.endpoints))
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await slots.acquire()
        except TimeoutError as error:
            raise ConnectionError(
                f"{endpoint}: other agents' handshakes took over {CONNECT_TIMEOUT_SECONDS:g} s"
            ) from error
        try:
            return await self._open_connection(endpoint)
        finally:
            slots.release()

    async def _open_connection(self, endpoint: str) -> WebSocketConnection:
        self._session = self._session or aiohttp.ClientSession()
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                socket = await self._session.ws_connect(
                    endpoint + AGENT_PATH,
                    headers={"Authorization": f"Bearer {self._credential}"},
                    ssl=self._ssl_context or True,
                    autoping=False,
                )
        except TimeoutError as error:
            raise ConnectionError(f"{endpoint}: no handshake within {CONNECT_TIMEOUT_SECONDS:g} s") from error
        except aiohttp.WSServerHandshakeError as error:
            cause = "the credential was refused" if error.status in (401, 403) else "the handshake failed"
            hint = "; use one from `vantra credentials issue loop ID`" if error.status == 403 else ""
            raise ConnectionError(f"{endpoint}: {cause} (HTTP {error.status}){hint}") from error
        except (aiohttp.ClientError, OSError) as error:
            raise ConnectionError(f"{endpoint}: {error}") from error
        connection = WebSocketConnection(socket, endpoint, self._queue, self._heartbeat_seconds)
        self._connections.add(connection)
        return connection

    async def close(self) -> None:
        for connection in list(self._connections):
            connection.close()
            await connection.wait_closed()
        if self._session and self._owns_session:
            await self._session.close()
            self._session = None
