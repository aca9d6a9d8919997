"""Reads the parameters back throughout a hold, to detect another writer (lease invariant 6).

A change within the tolerance is noise only if the reading changes again, since another writer's value lasts.
Until then it is a deviation, which ends the hold at the agent's next write.

A phase is evidence only up to its last matching read. So an edge and the hold's planned end wait for a
current one (`Move.verified_until`), and any other end truncates the observation to `verified_at`.
A slow read-back is current if it has its latest sample, but `verified_at` is that sample's time.
"""

from collections import deque

from vantra.agent.actuator import Actuator
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.move import Move
from vantra.agent.sample_checker import SampleChecker

# In trials since the previous read. From the first on, a read shares any wake-up, usually a channel read's.
EARLIEST_READ_TRIALS = 0.4
LATEST_READ_TRIALS = 1.1
# A write of someone else lasts until the agent's next one, so the read just before an edge sees them all.
FINAL_READ_LEAD_TRIALS = 0.05
# The lead covers a timer's delay, which does not grow with the trial. Event-loop seconds.
MAX_FINAL_READ_LEAD_SECONDS = 0.05
# The hold ends after this long without a successful read.
MAX_UNVERIFIED_TRIALS = 4
# A write is confirmed after any number of attempts, but a single outlier would end a hold.
TOLERANCE_FACTOR = 2
# A read is expected to take as long as the second slowest of this many. The slowest may include a pause.
READ_DURATION_COUNT = 8


def _describe_other_writer(reading: Values, move: Move | None) -> str:
    return (
        f"read_parameters returned {reading!r} instead of {move and move.target!r}; if another "
        "controller writes the parameters, set pause_controller and resume_controller"
    )


class PositionMonitor:
    def __init__(self, context: Context, actuator: Actuator, read_seconds: float) -> None:
        """`read_seconds` is the duration of an earlier read."""
        self._context = context
        self._actuator = actuator
        self.verified_at = context.now  # No reading has contradicted the agent's writes until then.
        configuration = context.configuration
        self._trial_seconds = min(configuration.trial_seconds, configuration.settings.trial_seconds)
        self._min_interval = EARLIEST_READ_TRIALS * self._trial_seconds
        self._retry_seconds = FINAL_READ_LEAD_TRIALS * self._trial_seconds
        self._lead_seconds = min(self._retry_seconds, MAX_FINAL_READ_LEAD_SECONDS * context.speed)
        self._call: Call | None = None
        self._call_move: Move | None = None
        self._started_at = context.now
        self._read_durations: deque[float] = deque(maxlen=READ_DURATION_COUNT)
        self._read_seconds = 0.0  # The expected duration.
        self._record_duration(read_seconds)
        self._deviations: Values = {}
        self._sample_checker = SampleChecker(context, actuator, TOLERANCE_FACTOR)
        self.is_unreadable = False  # Reads have failed for `MAX_UNVERIFIED_TRIALS`.

    @property
    def has_deviation(self) -> bool:
        return bool(self._deviations)

    def advance(self) -> str | None:
        """Describe why the hold must end, if it must."""
        context, move, call = self._context, self._actuator.move, self._call
        unchecked_call, self._actuator.unchecked_call = self._actuator.unchecked_call, None
        if unchecked_call and (problem := self._check_samples(unchecked_call)):
            return problem
        if self._deviations and move is not self._call_move:
            return _describe_other_writer(self._deviations, self._call_move)
        if move and move.has_other_writer and move.unexpected_reading:
            return _describe_other_writer(move.unexpected_reading, move)
        if call and call.finished_at is None and context.poll_pending_call(call):
            return None
        self._call = None
        if call and context.has_slow_readback and (problem := self._check_samples(call)):
            return problem
        if move is None or move.finished_at is None:
            return None
        previous_time = self._started_at
        if move is not self._call_move or previous_time < move.finished_at:
            previous_time = move.finished_at
        elif call:
            self._record_duration(context.now - previous_time)
            if context.has_slow_readback and move.target.keys() <= (call.result or {}).keys():
                self._record_current_read(move)
            elif call.result == move.last_reading and not self._deviations:
                self._record_verification(move)
            elif problem := self._check_reading(call.result or {}, move):
                return problem
        if context.now >= previous_time + self._min_interval or self._poll_schedule(move, previous_time):
            self._call, self._call_move = context.start_call(CallKind.READ_PARAMETERS), move
            self._call.is_periodic, self._started_at = True, context.now
            context.poll_deadline(context.now + self._trial_seconds)
        return None

    def _check_samples(self, call: Call) -> str | None:
        if move := self._sample_checker.find_contradiction(call):
            self._actuator.distrust_writes()
            return _describe_other_writer(call.result, move)
        self.verified_at = max(self.verified_at, self._sample_checker.verified_at)
        return None

    def _check_reading(self, reading: Values, move: Move) -> str | None:
        if not move.target.keys() <= reading.keys():
            if self._context.now <= move.verified_at + MAX_UNVERIFIED_TRIALS * self._trial_seconds:
                return None
            self.is_unreadable = True
            return f"read_parameters has failed for {MAX_UNVERIFIED_TRIALS} trials"
        if self._actuator.readback.list_mismatches(reading, move.target, TOLERANCE_FACTOR):
            return _describe_other_writer(reading, move)
        actuator, confirming_reading = self._actuator, move.last_reading or move.target
        actuator.readback.noisy_names |= {
            name for name, value in self._deviations.items() if reading[name] != value
        }
        self._deviations = {
            name: reading[name]
            for name, target in move.target.items()
            # An actuator may still be settling toward its target.
            if name not in actuator.readback.noisy_names
            and abs(reading[name] - target) > abs(confirming_reading.get(name, target) - target)
        }
        if not self._deviations:
            self._record_verification(move)
            actuator.record_confirming_reading(move, reading)
        return None

    def _record_duration(self, seconds: float) -> None:
        self._read_durations.append(min(seconds, self._trial_seconds / 2))
        self._read_seconds = min(sorted(self._read_durations)[-2:])

    def _record_verification(self, move: Move) -> None:
        self.verified_at = self._started_at
        self._record_current_read(move)

    def _record_current_read(self, move: Move) -> None:
        move.verified_at = self._started_at
        # The final read is skipped if another has just started, and delayed if another is in progress.
        move.verified_until = self._started_at + 2 * (self._read_seconds + self._lead_seconds)

    def _poll_schedule(self, move: Move, previous_time: float) -> bool:
        time = previous_time + LATEST_READ_TRIALS * self._trial_seconds
        if move.planned_end < time + self._trial_seconds:
            final_time = move.planned_end - self._read_seconds - self._lead_seconds
            if previous_time < final_time - self._lead_seconds:
                time = min(time, final_time)
            elif move.verified_until < max(move.planned_end, self._context.now):
                time = previous_time + self._retry_seconds  # The final read has failed or expired.
        return self._context.poll_deadline(time)
