"""Sends the loop's `TrialLog` at the end of each window for which a neighbor's detector needs it."""

import math

from vantra.agent.actuator import Actuator
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.neighbors import Window
from vantra.agent.trial_history import TrialHistory
from vantra.agent.tuner_state import TunerState
from vantra.protocol.diagnoses import OPERATION_ROUND_ID
from vantra.protocol.messages import ReportTrials

READS_PER_TRIAL = 3


class TrialReporter:
    def __init__(self, context: Context, actuator: Actuator, tuner: TunerState) -> None:
        self._context = context
        self._actuator = actuator
        self._tuner = tuner
        self.history = TrialHistory(context)
        self._windows: dict[int, Window] = {}  # By round id, in service time.
        self._call: Call | None = None
        self._read_at = -math.inf
        self._read_values: Values | None = None
        self._changed_at = -math.inf

    def add_window(self, round_id: int, window: Window) -> None:
        self._windows[round_id] = window

    def cancel_round(self, round_id: int) -> None:
        """End the round's window now: its holds have ended too, and their analysis waits for the log."""
        if window := self._windows.get(round_id):
            end = min(window[1], self._context.service_time)
            self._windows[round_id] = (min(window[0], end), end)

    def clear_windows(self) -> None:
        self._windows.clear()
        self.history.needed_since = math.inf

    def record_agent_write(self) -> None:
        """Call after the actuator has collected its results."""
        actuator, move = self._actuator, self._actuator.move
        if move is None or move.started_at is None or actuator.push.token is not None:
            return
        if actuator.position.values is not self._read_values:
            if actuator.position.values is None:
                self.history.append_unknown_entry(self._context.now)
            else:
                self.history.append_entry(self._context.now, actuator.position.values)
        self._read_at = self._changed_at = self._context.now
        self._read_values = actuator.position.values

    def advance(self, can_send: bool) -> None:
        context = self._context
        if not self._windows or not context.clock.is_known:
            return
        is_in_window = False
        for round_id, (start, end) in list(self._windows.items()):
            if not context.poll_deadline(end - context.clock.offset):
                first_read_time = start - context.clock.offset - context.configuration.trial_seconds
                is_in_window |= self._needs_readback() and context.poll_deadline(first_read_time)
            elif can_send:
                if self._needs_readback() and self._actuator.move is None:
                    self._expire_reading(context.now)
                # A harm is not linear in the parameters, so it does not follow from their mean.
                log = self.history.build_log(start, end, is_sampled=round_id == OPERATION_ROUND_ID)
                context.messages.append(ReportTrials(round_id, log))
                del self._windows[round_id]
            elif context.poll_deadline(end - context.clock.offset + context.configuration.max_hold_seconds):
                del self._windows[round_id]
        starts = [start for start, _ in self._windows.values()]
        self.history.needed_since = min(starts, default=math.inf) - context.clock.offset
        if is_in_window:
            self._poll_parameters()

    def _needs_readback(self) -> bool:
        context = self._context
        return context.has_readback and not self.history.reported_names.issuperset(
            context.configuration.loop.parameters
        )

    def _poll_parameters(self) -> None:
        context, call = self._context, self._call
        interval = context.configuration.trial_seconds / READS_PER_TRIAL
        if call:
            if context.poll_pending_call(call):
                return
            self._call = None
            if call.started_at > self._read_at:  # Otherwise the agent has written since.
                is_stale = call.measured_at < min(self._actuator.position.succeeded_at, call.started_at)
                self._record_reading(call.started_at, None if is_stale else call.result)
        if self._actuator.move is None and context.poll_deadline(self._read_at + interval):
            self._call = context.start_call(CallKind.READ_PARAMETERS)
            context.poll_pending_call(self._call)

    def _expire_reading(self, time: float) -> None:
        """The tuner may have run whole trials since a reading that is older than one."""
        if self._read_values is not None and time - self._read_at > self._context.configuration.trial_seconds:
            self.history.append_unknown_entry(self._read_at)
            self._read_values = None

    def _record_reading(self, time: float, values: Values | None) -> None:
        self._expire_reading(math.inf if values is None else time)
        if self._read_values is None:
            self._read_at = time
        if values is not None and values != self._read_values:
            # A tuner writes at the start of its trial. Any other change is dated between the two reads.
            trial_start = self._tuner.trial_started_at
            is_new_trial = self._changed_at <= trial_start <= time
            changed_at = max(trial_start, self._read_at) if is_new_trial else (self._read_at + time) / 2
            self.history.append_entry(changed_at, values)
            self._changed_at = time
        self._read_at, self._read_values = time, values
