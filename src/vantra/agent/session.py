"""Keeps an agent connected to one of the coordinators. Durations are event-loop seconds."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from typing import TypeVar

from vantra.agent.driver import Driver
from vantra.agent.machine import AgentMachine
from vantra.agent.transport import Connection, Connector
from vantra.clock import Clock
from vantra.protocol.messages import AgentMessage, Hello, Rejected, Welcome

HELLO_INTERVAL_SECONDS = 1.0
WELCOME_TIMEOUT_SECONDS = 5.0
# An agent that needs the service within the horizon fails over at once. The other agents of a
# failed node wait briefly, so that its handshake is not queued behind theirs.
URGENCY_HORIZON_SECONDS = 10.0
URGENT_WELCOME_TIMEOUT_SECONDS = 2.5
FAILOVER_SPREAD_SECONDS = 0.4
MIN_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 3.2

_Reply = TypeVar("_Reply")


@contextlib.asynccontextmanager
async def open_passive_session(
    connector: Connector, loop_id: str
) -> AsyncIterator[tuple[Connection, Welcome]]:
    """Open a short session that gets no assignments and does not displace the loop's agent."""
    connection = await connector.connect()
    try:
        hello = Hello(loop_id, "watchdog", is_watchdog=True)
        yield connection, await send_request(connection, hello, Welcome)
    finally:
        connection.close()


async def send_request(connection: Connection, request: AgentMessage, reply_type: type[_Reply]) -> _Reply:
    """Send `request` once and return the next message of `reply_type`. Raises `OSError` on failure."""
    connection.send(request)
    async with asyncio.timeout(WELCOME_TIMEOUT_SECONDS):
        while not isinstance(message := await connection.receive(), reply_type):
            if isinstance(message, Rejected):
                raise ConnectionError(message.reason)
    return message


class SessionRunner:
    def __init__(
        self, machine: AgentMachine, driver: Driver, connector: Connector, clock: Clock, rng: random.Random
    ) -> None:
        self._machine = machine
        self._driver = driver
        self._connector = connector
        self._clock = clock
        self._rng = rng
        self._hello_timer: asyncio.TimerHandle | None = None

    async def run_sessions(self) -> None:
        backoff_seconds = MIN_BACKOFF_SECONDS
        event_loop = asyncio.get_running_loop()
        while True:
            started_at = event_loop.time()
            try:
                connection = await self._connector.connect()
                timeout = URGENT_WELCOME_TIMEOUT_SECONDS if self._is_urgent() else WELCOME_TIMEOUT_SECONDS
                await self._run_session(connection, timeout + backoff_seconds)
            except OSError as error:
                self._driver.log_warning(f"no session with a coordinator: {str(error) or 'timed out'}")
            # Two agents of one loop displace each other, and must not do so in a tight cycle.
            if self._machine.is_connected and event_loop.time() - started_at > MAX_BACKOFF_SECONDS:
                backoff_seconds = MIN_BACKOFF_SECONDS
            delay_seconds = backoff_seconds * self._rng.uniform(0.25, 1.0)
            if self._machine.is_connected and not self._is_urgent():
                delay_seconds = self._rng.uniform(MIN_BACKOFF_SECONDS, FAILOVER_SPREAD_SECONDS)
            self._machine.handle_disconnect()
            await asyncio.sleep(delay_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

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

    async def _run_session(self, connection: Connection, welcome_timeout: float) -> None:
        machine = self._machine
        self._driver.connection = connection
        try:
            self._send_hello(connection)
            async with asyncio.timeout(welcome_timeout) as timeout:
                while True:
                    message = await connection.receive()
                    if isinstance(message, Rejected):
                        raise ConnectionError(message.reason)
                    machine.context.now = self._clock.get_time()
                    machine.handle_message(message)
                    self._driver.advance_machine()
                    if self._hello_timer and machine.is_connected:
                        timeout.reschedule(None)
                        self._cancel_hello_timer()
        finally:
            self._cancel_hello_timer()
            self._driver.connection = None
            connection.close()

    def _send_hello(self, connection: Connection) -> None:
        self._machine.context.now = self._clock.get_time()
        connection.send(self._machine.build_hello())
        self._hello_timer = asyncio.get_running_loop().call_later(
            HELLO_INTERVAL_SECONDS, self._send_hello, connection
        )

    def _cancel_hello_timer(self) -> None:
        if self._hello_timer:
            self._hello_timer.cancel()
            self._hello_timer = None
