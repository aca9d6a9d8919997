"""Links between simulated hosts, and the connections of agents to coordinators."""

import asyncio
import random
from collections import deque
from collections.abc import Callable, Sequence
from typing import Protocol

import msgspec

from vantra.agent.routes import RouteTracker
from vantra.protocol.messages import (
    AgentMessage,
    CoordinatorMessage,
    Hello,
    decode_agent_message,
    decode_coordinator_message,
    encode_message,
)
from vantra.simulation.virtual.event_loop import Process, VirtualEventLoop

ANY_HOST = "*"
MIN_LATENCY_SECONDS = 0.0005
MAX_LATENCY_SECONDS = 0.003
PING_TIMEOUT_SECONDS = 4.0
CONNECT_TIMEOUT_SECONDS = 2.0


class MessageFaults(msgspec.Struct, frozen=True):
    """Probabilities per message to or from one host. A delayed message is overtaken by later ones."""

    loss: float = 0.0
    duplication: float = 0.0
    delay: float = 0.0
    max_delay_seconds: float = 0.0


class Network:
    def __init__(self, event_loop: VirtualEventLoop, seed: int) -> None:
        self.event_loop = event_loop
        self.blocked_links: list[tuple[str, str]] = []  # Source and destination; either may be ANY_HOST.
        self.message_faults: dict[str, MessageFaults] = {}
        self.connections: dict[SimulatedConnection, None] = {}
        # Each is called with the loop's id whenever an agent or a coordinator sends a message.
        self.message_listeners: list[Callable[[str, AgentMessage | CoordinatorMessage], object]] = []
        self._rng = random.Random(f"{seed}/network")

    def is_blocked(self, source: str, destination: str) -> bool:
        return bool(self.blocked_links) and any(
            link in self.blocked_links
            for link in ((source, destination), (source, ANY_HOST), (ANY_HOST, destination))
        )

    def is_partitioned(self, first: str, second: str) -> bool:
        return self.is_blocked(first, second) or self.is_blocked(second, first)

    def draw_latency(self) -> float:
        return self._rng.uniform(MIN_LATENCY_SECONDS, MAX_LATENCY_SECONDS)

    def draw_extra_delays(self, source: str, destination: str) -> Sequence[float]:
        """Return the delay beyond the latency of each delivered copy of one message."""
        if self.is_blocked(source, destination):
            return ()
        faults, rng = self.message_faults.get(source) or self.message_faults.get(destination), self._rng
        if faults is None:
            return (0.0,)
        return [
            faults.max_delay_seconds * rng.random() ** 2 if rng.random() < faults.delay else 0.0
            for _ in range(1 + (rng.random() < faults.duplication))
            if rng.random() >= faults.loss
        ]

    def detect_failures(self) -> None:
        """Call when a fault starts. A crash resets its connections; other faults time out their pings."""
        for connection in list(self.connections):
            if not (connection.client.is_alive and connection.server.is_alive):
                connection.close()
        self.event_loop.root.schedule_call(PING_TIMEOUT_SECONDS, self._close_unresponsive_connections)

    def _close_unresponsive_connections(self) -> None:
        for connection in list(self.connections):
            client, server = connection.client, connection.server
            if client.pause_count or server.pause_count or self.is_partitioned(client.name, server.name):
                connection.close()


class ServerSession(Protocol):
    def handle_message(self, message: AgentMessage, /) -> None: ...

    def close(self) -> None: ...


class Server(Protocol):
    process: Process

    def open_session(
        self, send: Callable[[CoordinatorMessage], None], close: Callable[[], None], loop_id: str
    ) -> ServerSession: ...


class SimulatedConnection:
    """Implements `Connection`. Its latency is constant, so only message faults reorder it."""

    def __init__(
        self, network: Network, client: Process, server: Server, connector: "SimulatedConnector"
    ) -> None:
        self._connector = connector
        self.is_urgent: Callable[[], bool] = lambda: True
        self.client = client
        self.server = server.process
        self._network = network
        self._latency = network.draw_latency()
        self._session: ServerSession | None = None
        self._inbox: deque[bytes | None] = deque()  # None marks the end.
        self._reader: asyncio.Future[None] | None = None
        network.connections[self] = None
        self.server.schedule_call(0.0, self._open_session, server)

    def send(self, message: AgentMessage) -> None:
        if isinstance(message, Hello):
            message = self._connector.routes.complete_hello(message, self.server.name)
        self._transmit_message(message, self.client, self.server, self._deliver_to_server)

    async def receive(self) -> CoordinatorMessage:
        if not self._inbox:
            self._reader = self._network.event_loop.create_future()
            await self._reader
        if (data := self._inbox[0]) is None:
            raise ConnectionResetError(f"the connection to {self.server.name} is closed")
        self._inbox.popleft()
        message: CoordinatorMessage = decode_coordinator_message(data)
        self._connector.apply_route(message)
        return message

    def close(self) -> None:
        if self in self._network.connections:
            del self._network.connections[self]
            self.client.schedule_call(self._latency, self._deliver_to_client, None)
            self.server.schedule_call(self._latency, self._close_session)

    def _open_session(self, server: Server) -> None:
        if self.server.is_alive:
            self._session = server.open_session(self._send_to_client, self.close, self.client.name)

    def _close_session(self) -> None:
        session, self._session = self._session, None
        if session:
            session.close()

    def _send_to_client(self, message: CoordinatorMessage) -> None:
        self._transmit_message(message, self.server, self.client, self._deliver_to_client)

    def _transmit_message(
        self,
        message: AgentMessage | CoordinatorMessage,
        source: Process,
        destination: Process,
        deliver: Callable[[bytes], None],
    ) -> None:
        if source.is_alive and self in self._network.connections:
            for listener in self._network.message_listeners:
                listener(self.client.name, message)
            for delay in self._network.draw_extra_delays(source.name, destination.name):
                destination.schedule_call(self._latency + delay, deliver, encode_message(message))

    def _deliver_to_server(self, data: bytes) -> None:
        if self._session and self.server.is_alive:
            self._session.handle_message(decode_agent_message(data))

    def _deliver_to_client(self, data: bytes | None) -> None:
        self._inbox.append(data)
        if self._reader and not self._reader.done():
            self._reader.set_result(None)


class SimulatedConnector:
    """Implements `Connector` for the process `client`, whose name is its loop's id."""

    def __init__(
        self, network: Network, client: Process, servers: Sequence[Server], rng: random.Random
    ) -> None:
        self._network = network
        self._client = client
        self._servers = deque(rng.sample(servers, len(servers)))
        self.routes = RouteTracker(server.process.name for server in servers)

    def apply_route(self, message: CoordinatorMessage) -> None:
        """The next server is the last."""
        if route := self.routes.read_route(message):
            ranks = {name: len(route) - index for index, name in enumerate(route)}
            self._servers = deque(sorted(self._servers, key=lambda x: ranks.get(x.process.name, 0)))

    async def connect(self) -> SimulatedConnection:
        self._servers.rotate()
        server = self._servers[0]
        name = server.process.name
        await asyncio.sleep(2 * self._network.draw_latency())
        if server.process.pause_count or self._network.is_partitioned(self._client.name, name):
            await asyncio.sleep(CONNECT_TIMEOUT_SECONDS)
            raise TimeoutError(f"connecting to {name} timed out")
        if not (server.process.is_alive and self._client.is_alive):
            raise ConnectionRefusedError(f"{name} refused the connection")
        return SimulatedConnection(self._network, self._client, server, self)

    async def close(self) -> None:
        """The connector holds no resources."""
