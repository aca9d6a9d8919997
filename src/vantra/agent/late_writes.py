"""Notices a write of an agent or a watchdog that may have taken effect after the tuner has resumed.

Pushes are not its concern: `Actuator` assumes that a late one is in force, and withholds proof of neutral.
"""

import math

from vantra.agent.actuator import Actuator
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.failed_writes import LateWrite
from vantra.agent.limits import Values
from vantra.agent.tuner_state import TunerState


class LateWriteMonitor:
    def __init__(self, context: Context, actuator: Actuator, tuner: TunerState) -> None:
        self._context = context
        self._actuator = actuator
        self._tuner = tuner
        self.resumed_at = -math.inf  # When the tuner last regained the actuator from `Recovery`.
        self._watchdog_time = -math.inf
        self._call: Call | None = None
        self._min_sample_time = -math.inf  # An earlier sample says nothing new about `_suspects`.
        self._awaits_sample = False
        self._previous_matches: list[Values] = []
        self._suspects: list[Values] = []  # What `_call` looks for.

    def expect_write(self, values: Values) -> None:
        """Allow for a write of `values` that a process has started before now."""
        context = self._context
        seconds = context.call_timeout_seconds + context.configuration.assumed_apply_seconds
        self._actuator.failures.late_writes.append(LateWrite(values, context.now + seconds))

    def poll_overwrite(self) -> bool:
        """Return True once if the tuner's values must be written again. Call only while no move is active."""
        context, actuator = self._context, self._actuator
        if context.watchdog_active_until > self._watchdog_time:
            self._watchdog_time = context.watchdog_active_until
            if actuator.push.levels and self._watchdog_time > actuator.confirmed_at:
                actuator.failures.late_writes.append(LateWrite(actuator.push.levels[0], self._watchdog_time))
        if not actuator.has_neutral_proof:
            return False  # The write that ends the push also replaces the late one.
        if self._call and self._call.started_at < actuator.confirmed_at:
            self._call = None
        if self._call:
            if context.poll_pending_call(self._call):
                return False
            call, self._call = self._call, None
            if call.measured_at < min(
                max(self._min_sample_time, actuator.position.succeeded_at), call.started_at
            ):
                self._awaits_sample = True
                actuator.failures.late_writes += [LateWrite(values, context.now) for values in self._suspects]
                return self.poll_overwrite()
            reading, self._awaits_sample = call.result, False
            # The tuner or a controller may have written newer values, so a match must last for a trial.
            matches = [
                x for x in self._suspects if not (reading and actuator.readback.list_mismatches(reading, x))
            ]
            has_lasted = reading and any(values in self._previous_matches for values in matches)
            self._previous_matches = matches if reading and not has_lasted else []
            if has_lasted:
                return True
            actuator.failures.late_writes += [LateWrite(values, context.now) for values in matches]
        writes = actuator.failures.list_late_writes(self._tuner.values_changed_at)
        # An active tuner replaces them with its next trial, which the agent must not race with.
        delay = context.configuration.trial_seconds
        due_writes = [x for x in writes if context.poll_deadline(max(x.time, self.resumed_at) + delay)]
        actuator.failures.late_writes = [write for write in writes if write not in due_writes]
        if not (due_writes and self._tuner.values and context.can_apply):
            return False
        self._suspects = [x.values for x in due_writes if x.values != self._tuner.compute_values(context)]
        if self._suspects and context.has_readback:
            if not self._awaits_sample:
                self._min_sample_time = max(write.time for write in due_writes)
            self._call = context.start_call(CallKind.READ_PARAMETERS)
            context.poll_pending_call(self._call)
            return False
        return bool(self._suspects)
