"""The public agent with two shortcuts that only virtual time allows. Neither changes what it does."""

import asyncio
from collections.abc import Callable

from vantra import AsyncAgent
from vantra.agent.context import Context
from vantra.agent.driver import TIMER_MARGIN_SECONDS, Driver
from vantra.agent.machine import AgentMachine
from vantra.agent.trial_history import TrialHistory
from vantra.protocol.records import TrialLog
from vantra.simulation.virtual.event_loop import Process


class LazyTrialHistory(TrialHistory):
    """Calls `record_trials` with the local time from which it needs the trials that caused no events."""

    def __init__(self, context: Context, record_trials: Callable[[float], None]) -> None:
        super().__init__(context)
        self._record_trials = record_trials

    def build_log(self, start: float, end: float) -> TrialLog:
        self._record_trials(min(start - self._context.clock.offset, self.needed_since))
        return super().build_log(start, end)


class _BatchingDriver(Driver):
    """Batches the timers that only record a reading."""

    process: Process
    _machine: AgentMachine

    def _schedule_timer(self, delay: float) -> asyncio.TimerHandle:
        machine = self._machine
        silent_seconds = machine.control_time - machine.context.now - TIMER_MARGIN_SECONDS
        if delay >= silent_seconds or machine.reacts_to_samples:
            return self.event_loop.call_later(delay, self._handle_timer)
        timer: asyncio.TimerHandle = self.process.schedule_silent_call(
            delay, self._handle_timer, silent_seconds
        )
        return timer


class VirtualAgent(AsyncAgent):
    batching_process: Process | None = None

    def install_lazy_history(self, record_trials: Callable[[float], None]) -> TrialHistory:
        history = self._machine.trial_reporter.history = LazyTrialHistory(
            self._machine.context, record_trials
        )
        return history

    def _create_driver(self) -> Driver:
        if self.batching_process is None:
            return super()._create_driver()
        driver = _BatchingDriver(self._machine, self._callbacks, self._clock)
        driver.process = self.batching_process
        return driver
