"""An agent's choice of node while nodes are silent or not ready."""

import asyncio
import itertools
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext
from unittest.mock import Mock

import pytest
from aiohttp import WSMessage, WSMsgType, web
from aiohttp.test_utils import RawTestServer

from tests.agent.harness import LOOP, Harness, ScriptedService, use_virtual_time
from vantra.agent.handshake_slots import TOTAL_SLOT_COUNT
from vantra.agent.session import open_passive_session
from vantra.agent.websocket import (
    FREQUENT_PONG_PAYLOAD,
    HEDGE_SECONDS,
    EndpointQueue,
    WebSocketConnection,
    WebSocketConnector,
)
from vantra.protocol.messages import (
    Hello,
    NotReady,
    Rebalance,
    StopConfirmed,
    StopState,
    WelcomeReceived,
    encode_message,
)


class StartingService(ScriptedService):
    """The first `unready_count` connections get `first_reply` and no `Welcome`."""

    def __init__(self, unready_count, first_reply=NotReady(), reconnect_seconds=0.0):  # noqa: B008
        super().__init__()
        self.unready_count = unready_count
        self.first_reply = first_reply
        self.reconnect_seconds = reconnect_seconds
        self.connections = []

    async def connect(self):
        await asyncio.sleep(self.reconnect_seconds if self.connections else 0)
        connection = await super().connect()
        self.connections.append(connection)
        if len(self.connections) <= self.unready_count and self.first_reply:
            connection.deliver_message(self.first_reply)
        return connection

    def handle_message(self, connection, message):
        if not (isinstance(message, Hello) and connection in self.connections[: self.unready_count]):
            super().handle_message(connection, message)


async def start_agent(service):
    harness = Harness()
    harness.service = service
    harness.start_task = asyncio.create_task(harness.start_agent())
    await asyncio.sleep(0.1)
    return harness


@use_virtual_time
async def test_agent_leaves_a_node_that_is_not_ready_at_once():
    harness = await start_agent(StartingService(1))
    assert harness.service.list_messages(WelcomeReceived)


@use_virtual_time
async def test_agent_leaves_a_node_that_does_not_answer_hello():
    harness = await start_agent(StartingService(1, first_reply=None))
    await asyncio.sleep(4.5)
    assert len(harness.service.connections) == 1
    await asyncio.sleep(1)
    assert harness.service.list_messages(WelcomeReceived)


@use_virtual_time
async def test_handshakes_back_off_while_no_node_is_ready():
    harness = await start_agent(StartingService(1000))
    await asyncio.sleep(6)
    assert len(harness.service.connections) == 4
    await asyncio.sleep(100)
    assert 14 <= len(harness.service.connections) <= 24


@use_virtual_time
async def test_unready_node_delivers_stops_while_the_next_node_is_unreachable():
    harness = await start_agent(ScriptedService())
    starting = StartingService(1, reconnect_seconds=15)
    harness.service.connect = starting.connect
    harness.service.disconnect_agent()
    await asyncio.sleep(10)
    starting.connections[0].deliver_message(StopState(("leak",)))
    await asyncio.sleep(0.1)
    assert starting.list_messages(StopConfirmed) == [StopConfirmed(("leak",))]


@use_virtual_time
async def test_agent_stays_on_a_node_that_becomes_ready_first():
    harness = await start_agent(StartingService(1, reconnect_seconds=15))
    service = harness.service
    service.connections[0].deliver_message(service.welcome)
    await asyncio.sleep(100)
    assert len(service.list_messages(WelcomeReceived)) == 1 and len(service.connections) == 2
    with pytest.raises(ConnectionResetError):
        await service.connections[1].receive()


@use_virtual_time
async def test_passive_session_does_not_wait_for_a_node_that_is_not_ready():
    with pytest.raises(ConnectionError, match="starting or has no quorum"):
        async with open_passive_session(StartingService(1), LOOP.id):
            pass


@asynccontextmanager
async def connect_to_silent_nodes(hanging_handshake_index):
    """Yield a connector to three nodes that send `Rebalance` and then answer no ping."""
    handshake_indices = itertools.count()
    is_finished = asyncio.Event()

    async def handle_request(request):
        socket = web.WebSocketResponse()
        if next(handshake_indices) != hanging_handshake_index:
            await socket.prepare(request)
            await socket.send_bytes(encode_message(Rebalance()))
        await is_finished.wait()
        return socket

    async with AsyncExitStack() as resources:
        servers = [await resources.enter_async_context(RawTestServer(handle_request)) for _ in range(3)]
        connector = WebSocketConnector([str(server.make_url("")) for server in servers], "credential")
        resources.push_async_callback(connector.close)
        resources.callback(is_finished.set)
        yield connector


async def test_silent_node_times_out_and_is_tried_last():
    async with connect_to_silent_nodes(None) as connector:
        connections = [await connector.connect() for _ in range(3)]
        assert await connections[0].receive() == Rebalance()
        with pytest.raises(TimeoutError):
            await connections[0].receive()
        assert (await connector.connect()).endpoint == connections[1].endpoint


async def test_rebalanced_agent_passes_a_paused_node():
    async with connect_to_silent_nodes(1) as connector:
        first = await connector.connect()
        assert await first.receive() == Rebalance()
        assert (await connector.connect()).endpoint != first.endpoint


async def test_rebalanced_agent_returns_to_its_first_node():
    async with connect_to_silent_nodes(None) as connector:
        first, second = await connector.connect(), await connector.connect()
        assert await second.receive() == Rebalance()
        assert (await connector.connect()).endpoint == first.endpoint


class StalledSocket:
    """Answers a ping with a `Rebalance`, but no earlier than `stall_seconds` after its creation."""

    def __init__(self, stall_seconds):
        self.recovery_time = asyncio.get_running_loop().time() + stall_seconds
        self.frames = asyncio.Queue()

    async def ping(self, payload):
        frame = WSMessage(WSMsgType.BINARY, encode_message(Rebalance()), None)
        asyncio.get_running_loop().call_at(self.recovery_time, self.frames.put_nowait, frame)

    async def receive(self, timeout_seconds=None):
        return await asyncio.wait_for(self.frames.get(), timeout_seconds)


@use_virtual_time
async def test_only_an_agent_that_needs_the_service_leaves_a_briefly_stalled_node():
    for is_urgent, stall_seconds, leaves in (
        (True, 2.3, False),
        (True, 2.5, True),
        (False, 4.3, False),
        (False, 4.5, True),
    ):
        connection = WebSocketConnection(StalledSocket(stall_seconds), "a", EndpointQueue(["a"]), 1.6)
        connection.is_urgent = lambda result=is_urgent: result
        with pytest.raises(TimeoutError) if leaves else nullcontext():
            assert await connection.receive() == Rebalance()


@pytest.mark.parametrize(("payload", "hedge_seconds"), [(b"", 3.0), (FREQUENT_PONG_PAYLOAD, 1.0)])
@use_virtual_time
async def test_only_the_agents_of_a_small_silent_worker_hedge_early(payload, hedge_seconds):
    socket, queue = StalledSocket(100), EndpointQueue(["a"])
    socket.frames.put_nowait(WSMessage(WSMsgType.PONG, payload, None))
    with pytest.raises(TimeoutError):
        await WebSocketConnection(socket, "a", queue, 1.6).receive()
    assert queue.hedge_seconds == hedge_seconds


@use_virtual_time
async def test_agents_of_one_process_bound_their_handshakes_and_pass_a_silent_node():
    pending_counts, peak_counts = Counter(), Counter()

    async def connect_socket(url, **_):
        pending_counts[url] += 1
        peak_counts[url] = max(peak_counts[url], pending_counts[url])
        try:
            await asyncio.sleep(100 if "silent" in url else 0.1)
        finally:
            pending_counts[url] -= 1

    endpoints, session = ["https://silent", "https://healthy"], Mock(ws_connect=connect_socket)
    connectors = [WebSocketConnector(endpoints, "credential", session=session) for _ in range(1000)]
    async with asyncio.timeout(2 * HEDGE_SECONDS + 1):
        connections = await asyncio.gather(*(connector.connect() for connector in connectors))
    assert all("healthy" in connection.endpoint for connection in connections)
    assert list(peak_counts.values()) == [TOTAL_SLOT_COUNT // 2] * 2


@pytest.mark.parametrize(("failure_seconds", "has_pauses"), [(0.01, False), (2.0, True)])
@use_virtual_time
async def test_agent_pauses_between_overloaded_nodes_but_not_between_stopped_ones(
    failure_seconds, has_pauses
):
    async def connect_socket(*_, **__):
        await asyncio.sleep(failure_seconds)
        raise ConnectionResetError

    endpoints, started_at = [f"https://node-{x}" for x in range(25)], asyncio.get_running_loop().time()
    with pytest.raises(ConnectionError):
        await WebSocketConnector(endpoints, "credential", session=Mock(ws_connect=connect_socket)).connect()
    pause_seconds = asyncio.get_running_loop().time() - started_at - len(endpoints) * failure_seconds
    assert pause_seconds > 50 if has_pauses else pause_seconds == pytest.approx(0, abs=0.1)
