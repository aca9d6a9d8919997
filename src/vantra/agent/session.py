"""Keeps an agent connected to one of the coordinators. Durations are event-loop seconds."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from typing import TypeVar

from msgspec.structs import replace

from vantra.agent.driver import Driver
from vantra.agent.machine import AgentMachine
from vantra.agent.transport import Connection, Connector
from vantra.clock import Clock
from vantra.protocol.messages import (
    FEATURE_LEVEL,
    AgentMessage,
    CoordinatorMessage,
    Fragment,
    Hello,
    NotReady,
    Rejected,
    Welcome,
)

HELLO_INTERVAL_SECONDS = 1.0
WELCOME_TIMEOUT_SECONDS = 5.0
# An agent that needs the service within the horizon fails over at once. The other agents of a
# failed node wait briefly, so that its handshake is not queued behind theirs.
URGENCY_HORIZON_SECONDS = 10.0
URGENT_WELCOME_TIMEOUT_SECONDS = 2.5
FAILOVER_SPREAD_SECONDS = 0.4
MIN_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 3.2
MAX_NOT_READY_SECONDS = 10.0
# While the fleet lacks its loop, an agent repeats `Hello` rarely, and leaves only a silent node.
UNKNOWN_LOOP_HELLO_SECONDS = 10.0
UNKNOWN_LOOP_TIMEOUT_SECONDS = 3.5 * UNKNOWN_LOOP_HELLO_SECONDS
NOT_READY_REASON = "the node is starting or has no quorum"

_Reply = TypeVar("_Reply")


@contextlib.asynccontextmanager
async def open_passive_session(
    connector: Connector, loop_id: str
) -> AsyncIterator[tuple[Connection, Welcome]]:
    """Open a short session that gets no assignments and does not displace the loop's agent."""
    connection = await connector.connect()
    try:
        hello = Hello(
            loop_id, "watchdog", is_watchdog=True, feature_level=FEATURE_LEVEL, accepts_fragments=True
        )
        yield connection, await send_request(connection, hello, Welcome)
    finally:
        connection.close()


async def send_request(connection: Connection, request: AgentMessage, reply_type: type[_Reply]) -> _Reply:
    """Send `request` once and return the next message of `reply_type`. Raises `OSError` on failure."""
    connection.send(request)
    async with asyncio.timeout(WELCOME_TIMEOUT_SECONDS) as timeout:
        while not isinstance(message := await connection.receive(), reply_type):
            if isinstance(message, Fragment):
                timeout.reschedule(asyncio.get_running_loop().time() + WELCOME_TIMEOUT_SECONDS)
            if isinstance(message, Rejected):
                raise ConnectionError(message.reason)
            if isinstance(message, NotReady):
                raise ConnectionError(NOT_READY_REASON)
    return message


class SessionRunner:
    """A session without a `Welcome` still delivers stops, so it stays open until the next connection is."""

    def __init__(
        self, machine: AgentMachine, driver: Driver, connector: Connector, clock: Clock, rng: random.Random
    ) -> None:
        self._machine = machine
        self._driver = driver
        self._connector = connector
        self._clock = clock
        self._rng = rng
        self._hello_timer: asyncio.TimerHandle | None = None
        self._connect_timer: asyncio.TimerHandle | None = None
        self._should_connect = asyncio.Event()
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._not_ready_count = 0  # Since the last `Welcome`.

    async def run_sessions(self) -> None:
        session: asyncio.Task[None] | None = None
        async with asyncio.TaskGroup() as group:
            while True:
                if connection := await self._open_connection():
                    if session:
                        session.cancel()
                        await asyncio.wait([session])
                    self._cancel_connect()
                    session = group.create_task(self._run_session(connection))
                await self._should_connect.wait()

    async def _open_connection(self) -> Connection | None:
        """Return None on failure, or if the current session has received its `Welcome` meanwhile."""
        try:
            connection = await self._connector.connect()
        except Exception as error:
            if not self._machine.is_connected:
                self._handle_failure(error)
            return None
        if self._machine.is_connected:
            connection.close()
            return None
        return connection

    async def _run_session(self, connection: Connection) -> None:
        machine, event_loop = self._machine, asyncio.get_running_loop()
        started_at = event_loop.time()
        self._driver.connection = connection
        connection.is_urgent = self._is_urgent
        timeout = URGENT_WELCOME_TIMEOUT_SECONDS if self._is_urgent() else WELCOME_TIMEOUT_SECONDS
        self._schedule_connect(timeout + self._backoff_seconds)
        try:
            self._send_hello(connection)
            while True:
                self._handle_message(connection, await connection.receive())
        except Exception as error:
            # Two agents of one loop displace each other, and must not do so in a tight cycle.
            if machine.is_connected and event_loop.time() - started_at > MAX_BACKOFF_SECONDS:
                self._backoff_seconds = MIN_BACKOFF_SECONDS
            self._handle_failure(error)
        except asyncio.CancelledError:
            self._cancel_connect()
            self._increase_backoff()
            raise
        finally:
            self._cancel_hello_timer()
            self._driver.connection = None
            connection.close()
            machine.context.now = self._clock.get_time()
            machine.handle_disconnect()

    def _handle_message(self, connection: Connection, message: CoordinatorMessage) -> None:
        if isinstance(message, Rejected):
            raise ConnectionError(message.reason)
        if isinstance(message, Fragment):
            if not self._machine.is_connected:  # The `Welcome` is arriving, and no node would send it faster.
                self._schedule_connect(WELCOME_TIMEOUT_SECONDS)
            return
        if isinstance(message, Welcome):
            self._not_ready_count = 0
            self._cancel_connect()
            self._cancel_hello_timer()
        elif isinstance(message, NotReady) and message.ends_session:
            if self._machine.is_connected:
                self._backoff_seconds = MIN_BACKOFF_SECONDS
                self._handle_failure(ConnectionError(NOT_READY_REASON))
                self._machine.context.now = self._clock.get_time()
                self._machine.handle_disconnect()
        elif isinstance(message, NotReady) and message.rejection_reason and not self._machine.is_connected:
            self._driver.log_warning(f"no session with a coordinator: {message.rejection_reason}")
            self._schedule_connect(UNKNOWN_LOOP_TIMEOUT_SECONDS)
            self._schedule_hello(connection, UNKNOWN_LOOP_HELLO_SECONDS)
        elif isinstance(message, NotReady) and not self._machine.is_connected:
            self._driver.log_warning(f"no session with a coordinator: {NOT_READY_REASON}")
            # The first retry is immediate. If no node is ready, further handshakes only delay their recovery.
            delay_seconds = min(self._not_ready_count**2, MAX_NOT_READY_SECONDS)
            self._not_ready_count += 1
            self._schedule_connect(delay_seconds * self._rng.uniform(0.5, 1.0))
        self._machine.context.now = self._clock.get_time()
        self._machine.handle_message(message)
        self._driver.advance_machine()

    def _handle_failure(self, error: Exception) -> None:
        if not isinstance(error, OSError):
            self._driver.report_error(error)
        self._driver.log_warning(f"no session with a coordinator: {str(error) or 'timed out'}")
        delay_seconds = self._backoff_seconds * self._rng.uniform(0.25, 1.0)
        # The timeouts of a silent node's agents are already spread, as its keepalives were.
        if self._machine.is_connected and not isinstance(error, TimeoutError) and not self._is_urgent():
            delay_seconds = self._rng.uniform(MIN_BACKOFF_SECONDS, FAILOVER_SPREAD_SECONDS)
        self._schedule_connect(delay_seconds)
        self._increase_backoff()

    def _increase_backoff(self) -> None:
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)

    def _schedule_connect(self, delay_seconds: float) -> None:
        self._cancel_connect()
        self._connect_timer = asyncio.get_running_loop().call_later(delay_seconds, self._should_connect.set)

    def _cancel_connect(self) -> None:
        self._should_connect.clear()
        if self._connect_timer:
            self._connect_timer.cancel()

    def _is_urgent(self) -> bool:
        """Return whether the agent has a lease, or an experiment or guardrail check within the horizon."""
        machine, context = self._machine, self._machine.context
        now = self._clock.get_time() + context.clock.offset
        horizon = now + URGENCY_HORIZON_SECONDS * context.speed + context.configuration.settings.trial_seconds
        window = machine.neighbors.find_window(now) if context.configuration.guardrails else None
        return (
            machine.sender.has_lease
            or (window is not None and window[0] < horizon)
            or any(e.start < horizon and e.end > now for hold in machine.holds for e in hold.experiments)
        )

    def _send_hello(self, connection: Connection) -> None:
        self._machine.context.now = self._clock.get_time()
        connection.send(replace(self._machine.build_hello(), accepts_fragments=True))
        self._schedule_hello(connection, HELLO_INTERVAL_SECONDS)

    def _schedule_hello(self, connection: Connection, delay_seconds: float) -> None:
        self._cancel_hello_timer()
        self._hello_timer = asyncio.get_running_loop().call_later(delay_seconds, self._send_hello, connection)

    def _cancel_hello_timer(self) -> None:
        if self._hello_timer:
            self._hello_timer.cancel()
            self._hello_timer = None
