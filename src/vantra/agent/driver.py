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
# After an unexpected exception, the machine runs again within one step of a ramp.
ERROR_RETRY_TRIALS = 0.2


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
                try:
                    self._machine.advance()
                finally:  # A requested write that never starts would wait for its timeout.
                    if context.calls or context.abandoned_calls:
                        self._executor.execute_calls()
        except Exception as error:
            self._schedule_retry()
            self.report_error(error)
        except BaseException:  # Such as a KeyboardInterrupt, after which `close` still needs the timer.
            self._schedule_retry()
            raise
        finally:
            self._is_advancing = False
            if not self.is_stopped:
                self._publish_outputs()

    def report_error(self, error: Exception) -> None:
        """Pass an unexpected exception, after which the agent continues, to the event loop's handler."""
        if self.log_warning(f"continuing after an unexpected {type(error).__name__}: {error}"):
            self.event_loop.call_exception_handler({"message": "Exception in an agent", "exception": error})

    def _schedule_retry(self) -> None:
        context = self._machine.context
        self._machine.has_changed = True
        retry_time = context.now + ERROR_RETRY_TRIALS * context.configuration.settings.trial_seconds
        context.wakeup_time = (
            min(context.wakeup_time, retry_time) if context.wakeup_time > context.now else retry_time
        )

    def _publish_outputs(self) -> None:
        context = self._machine.context
        if context.messages:
            messages, context.messages = context.messages, []
            for message in messages:
                try:
                    if self.connection:
                        self.connection.send(message)
                except Exception as error:
                    context.warnings.append(f"cannot send {type(message).__name__}: {error!r}")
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

    def log_warning(self, text: str) -> bool:
        """Log `text` and return True, unless it was logged in the last `WARNING_INTERVAL_SECONDS`."""
        now = self.event_loop.time()
        self._warning_times = {
            t: at for t, at in self._warning_times.items() if at > now - WARNING_INTERVAL_SECONDS
        }
        if text in self._warning_times:
            return False
        self._warning_times[text] = now
        logger.warning("loop %s: %s", self._machine.context.configuration.loop.id, text)
        return True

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
