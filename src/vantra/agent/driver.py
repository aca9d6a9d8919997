"""Runs a state machine on an asyncio event loop, with at most one timer."""

import asyncio
import logging
import math
from collections.abc import Callable, Mapping
from typing import Any, Protocol

from vantra.agent.callbacks import CallExecutor
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.transport import Connection
from vantra.clock import Clock

logger = logging.getLogger("vantra.agent")

# uvloop rounds timers to milliseconds; without this margin, half of them would fire early.
TIMER_MARGIN_SECONDS = 0.001
WARNING_INTERVAL_SECONDS = 60.0


class StateMachine(Protocol):
    context: Context
    has_changed: bool  # An event other than a periodic read occurred since the last `advance`.

    def advance(self) -> None: ...


class Driver:
    def __init__(
        self,
        machine: StateMachine,
        callbacks: Mapping[CallKind, Callable[..., Any]],
        clock: Clock,
    ) -> None:
        self._machine = machine
        self._clock = clock
        self._executor = CallExecutor(machine.context, callbacks, clock, self._handle_finished_call)
        self.event_loop = asyncio.get_running_loop()
        self.connection: Connection | None = None
        self.is_stopped = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf
        self._is_advancing = False
        self._must_advance = False
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}
        self._warning_times: dict[str, float] = {}

    def advance_machine(self) -> None:
        """Advance the machine and carry out its outputs until it waits for an event. Reentrant."""
        self._must_advance = True
        if self._is_advancing:
            return
        context = self._machine.context
        self._is_advancing = True
        try:
            while self._must_advance and not self.is_stopped:
                self._must_advance = False
                context.now = self._clock.get_time()
                self._machine.advance()
                if context.calls or context.abandoned_calls:
                    self._executor.execute_calls()
        finally:
            self._is_advancing = False
        if self.is_stopped:
            return
        if context.messages:
            messages, context.messages = context.messages, []
            for message in messages:
                if self.connection:
                    self.connection.send(message)
        while context.warnings:
            self.log_warning(context.warnings.pop(0))
        if context.wakeup_time != self._timer_time:
            self._set_timer(context.wakeup_time)
        for future, predicate in self._waiters.items():
            if predicate() and not future.done():
                future.set_result(None)

    async def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Wait until `predicate`, a condition on the machine, holds or the driver is stopped."""
        while not self.is_stopped and not predicate():
            future = self.event_loop.create_future()
            self._waiters[future] = predicate
            try:
                await future
            finally:
                del self._waiters[future]

    def stop(self) -> None:
        self.is_stopped = True
        self._set_timer(math.inf)
        self._executor.close()
        for future in self._waiters:
            if not future.done():
                future.set_result(None)

    def log_warning(self, text: str) -> None:
        """Log `text`, unless it was logged in the last `WARNING_INTERVAL_SECONDS`."""
        now = self.event_loop.time()
        self._warning_times = {
            t: at for t, at in self._warning_times.items() if at > now - WARNING_INTERVAL_SECONDS
        }
        if text not in self._warning_times:
            self._warning_times[text] = now
            logger.warning("loop %s: %s", self._machine.context.configuration.loop.id, text)

    def _handle_finished_call(self, call: Call) -> None:
        if not call.is_periodic:
            self._machine.has_changed = True
        self.advance_machine()

    def _set_timer(self, time: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_time = None, time
        if time < math.inf:
            delay = max((time - self._clock.get_time()) / self._clock.speed, 0.0)
            self._timer = self._schedule_timer(delay + TIMER_MARGIN_SECONDS)

    def _schedule_timer(self, delay: float) -> asyncio.TimerHandle:
        return self.event_loop.call_later(delay, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_time = None, math.inf
        self.advance_machine()
