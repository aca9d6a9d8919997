"""The pace of a slew-limited move, and the detection of other writers between its steps."""

import math
from collections import deque

from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.readback import compute_tolerance

RAMP_STEPS_PER_TRIAL = 5
MAX_POSITION_AGE_STEPS = 2
# `apply` may take this long. Any longer duration is a fault or a pause, with which no step catches up.
MAX_WRITE_TRIALS = 0.5
# A write and its read-back that take longer leave no margin in an edge's tolerance of half a trial.
MAX_SPLIT_CALL_TRIALS = 0.45
WRITE_DURATION_COUNT = 4
# A read beside a ramp is planned to return this long before the next step.
STEP_READ_LEAD_TRIALS = 0.05


class RampSchedule:
    """Steps are timed from the start of the previous write, so a slow `apply` makes fewer and larger ones."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.written_at = -math.inf  # When the last write returned, failed or timed out.
        self.read_seconds = 0.0  # The duration of the last read.
        self._started_at = -math.inf
        self._write_durations: deque[float] = deque([0.0], maxlen=WRITE_DURATION_COUNT)

    @property
    def step_seconds(self) -> float:
        return self._context.configuration.settings.trial_seconds / RAMP_STEPS_PER_TRIAL

    @property
    def write_seconds(self) -> float:
        return self._write_durations[-1]

    @property
    def has_slow_reads(self) -> bool:
        """Whether a write and the two reads of `WriterDetector` take longer than a late step catches up."""
        write_seconds, step_seconds = self._write_durations[-1], self.step_seconds
        return write_seconds + 2 * self.read_seconds > step_seconds + max(step_seconds, write_seconds)

    def is_recent(self, time: float) -> bool:
        """Return whether a position that was written or read at `time` is still reliable."""
        return 0 <= self._context.now - time <= MAX_POSITION_AGE_STEPS * self.step_seconds

    def record_write(self, started_at: float, has_succeeded: bool) -> None:
        context = self._context
        self.written_at = context.now
        self._started_at = started_at if has_succeeded else context.now
        max_seconds = MAX_WRITE_TRIALS * context.configuration.settings.trial_seconds
        self._write_durations.append(min(max(context.now - self._started_at, 0.0), max_seconds))

    def compute_next_step_time(self, remaining_seconds: float) -> float:
        """With slow calls, the last step is timed so that no short remainder costs another write.

        Otherwise all steps are evenly spaced, which keeps the edge closer to a straight line.
        """
        write_seconds = self._write_durations[-1]
        is_slow = write_seconds + self.read_seconds > self.step_seconds / 2
        max_seconds = write_seconds + self.step_seconds
        trial_seconds = self._context.configuration.settings.trial_seconds
        if write_seconds + self.read_seconds <= MAX_SPLIT_CALL_TRIALS * trial_seconds:
            # The edge has time to spare for another write, unless that delays its end by over a step.
            max_seconds = min(max_seconds, max(2 * self.step_seconds, 2 * write_seconds - self.step_seconds))
        is_last = is_slow and remaining_seconds <= max_seconds
        return self._started_at + (remaining_seconds if is_last else self.step_seconds)

    def compute_step_seconds(self, is_continuing: bool) -> float:
        """Return the time whose change the next write may apply."""
        step_seconds = self.step_seconds
        if is_continuing:  # A late step catches up.
            max_seconds = step_seconds + max(step_seconds, self._write_durations[-1])
        else:
            call_seconds = max(self._write_durations) + self.read_seconds
            max_seconds = min(max(call_seconds, step_seconds), 2 * step_seconds)
        # After a backward clock step, a negative duration would move away from the target.
        return min(max(self._context.now - self._started_at, 0.0), max_seconds)


class StepReader:
    """Reads the parameters just before each step of a ramp. No step waits for it."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._call: Call | None = None
        self._started_at = -math.inf
        self._read_seconds = 0.0

    def poll_reading(self, written_at: float, next_step_time: float) -> Call | None:
        """Start a read if one is due, and return one that has succeeded."""
        context, call = self._context, self._call
        if call is None:
            lead_seconds = STEP_READ_LEAD_TRIALS * context.configuration.settings.trial_seconds
            time = next_step_time - self._read_seconds - lead_seconds
            if self._started_at < written_at and context.now < next_step_time and context.poll_deadline(time):
                self._call, self._started_at = context.start_call(CallKind.READ_PARAMETERS), context.now
            return None
        if context.poll_pending_call(call):
            return None
        self._call, self._read_seconds = None, context.now - call.started_at
        return call if call.has_succeeded else None

    def cancel_read(self) -> None:
        if self._call:
            self._context.abandoned_calls.append(self._call)
            self._call = None


class WriterDetector:
    """Compares a reading with one that followed the last own write, so that rounding and offsets cancel."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.baseline: Values | None = None
        self.needs_baseline = True
        self._is_noisy = False

    def reset_baseline(self) -> None:
        self.baseline, self.needs_baseline = None, True

    def record_reading(self, reading: Values | None) -> None:
        self.baseline, self.needs_baseline = reading or self.baseline, False

    def has_changed(self, reading: Values, expected: Values) -> bool:
        """Return whether `reading` differs from `expected` by more than the noise of two readings."""
        return any(
            abs(reading[name] - expected[name]) > 2 * compute_tolerance(parameter, expected[name])
            for name, parameter in self._context.configuration.loop.parameters.items()
            if name in reading and name in expected
        )

    def detect_other_ramp(self, reading: Values, target: Values) -> bool:
        """Return whether another process has moved the actuator toward `target` since the baseline."""
        if (baseline := self.baseline) is None:
            return False
        gains = [
            abs(baseline[name] - value) - abs(reading[name] - value)
            for name, value in target.items()
            if name in baseline
        ]
        is_large = self.has_changed(reading, baseline)
        self._is_noisy |= not is_large and min(gains, default=0.0) < 0
        return any(gains) and min(gains) >= 0 and (is_large or not self._is_noisy)
