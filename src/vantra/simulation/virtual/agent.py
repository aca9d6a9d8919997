"""The public agent with the shortcuts that only virtual time allows. None changes what it does."""

import asyncio
import math
import operator
from collections.abc import Callable, Mapping

from vantra import AsyncAgent
from vantra.agent.alignment import SYNC_LEAD_CELLS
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

    def append_entries(self, times: list[float], series: Mapping[str, list[float]]) -> None:
        """Like `append_entry` for each of `times`, which are one trial apart."""
        is_changing = any(all(map(operator.ne, values, values[1:])) for values in series.values())
        for index, time in enumerate(times):
            # After two entries of this call, none is merged with its predecessor any more.
            if is_changing and index > 1 and self._times[-2:].tolist() == times[index - 2 : index]:
                self._extend_columns(times[index:], {name: x[index:] for name, x in series.items()})
                return
            self.append_entry(time, {name: values[index] for name, values in series.items()})

    def _extend_columns(self, times: list[float], series: Mapping[str, list[float]]) -> None:
        self._times.fromlist(times[:-1])
        for name, column in (*self._columns.items(), *self._samples.items()):
            column.fromlist(series[name][:-1] if name in series else [column[-1]] * (len(times) - 1))
        self.append_entry(times[-1], {name: x[-1] for name, x in series.items()})  # Drops old entries.

    def build_log(self, start: float, end: float, *, is_sampled: bool = False) -> TrialLog:
        self._record_trials(min(start - self._context.clock.offset, self.needed_since))
        return super().build_log(start, end, is_sampled=is_sampled)


class _BatchingDriver(Driver):
    """Batches the timers that only record a reading."""

    process: Process
    _machine: AgentMachine

    def _schedule_timer(self, delay: float) -> asyncio.TimerHandle:
        machine = self._machine
        silent_seconds = machine.control_time - machine.context.now - TIMER_MARGIN_SECONDS
        # After a pause, a hold can outlast its plan until a read-back has verified its position.
        move = machine.actuator.move
        may_end_hold = move is not None and move.planned_end <= machine.context.now + delay
        if delay >= silent_seconds or may_end_hold or machine.reacts_to_samples:
            return self.event_loop.call_later(delay, self._handle_timer)
        timer: asyncio.TimerHandle = self.process.schedule_silent_call(
            delay, self._handle_timer, silent_seconds
        )
        return timer


class VirtualAgent(AsyncAgent):
    batching_process: Process | None = None

    @property
    def is_near_train(self) -> bool:
        """Whether an aligned train runs or is about to start, so that each trial needs its own `trial()`."""
        lead_seconds = (SYNC_LEAD_CELLS + 0.5) * self._machine.context.configuration.settings.trial_seconds
        alignment = self._machine.alignment
        return alignment.has_rounds and alignment.find_next_start() - lead_seconds <= self._clock.get_time()

    def record_merged_trials(self, values: Mapping[str, float], last_started_at: float) -> None:
        """Like `record_parameters` at the start of the last of several trials that ran as one."""
        self._record_values(values)
        self._machine.alignment.record_write(-math.inf, last_started_at)

    def install_lazy_history(self, record_trials: Callable[[float], None]) -> LazyTrialHistory:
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
