"""Where the actuator is, from the agent's own writes and from readings that may show another writer."""

import math

from vantra.agent.actuation import WriteRejectedError
from vantra.agent.context import MAX_SAMPLE_WAIT_TRIALS, Call, Context
from vantra.agent.failed_writes import FailedWrites
from vantra.agent.limits import Values
from vantra.agent.move import Move
from vantra.agent.ramp import RampSchedule, StepReader, WriterDetector
from vantra.agent.ramp_path import RampPath
from vantra.agent.readback import compute_tolerance
from vantra.agent.readback_model import ReadbackModel
from vantra.agent.step_gate import StepGate

# One reversal of a ramp may be a fence or a restart of the actuator. A controller repeats it.
MIN_REVERSAL_COUNT = 2


class PositionTracker:
    """A ramp continues from its own unrounded position until a reading contradicts that."""

    def __init__(self, context: Context, readback: ReadbackModel, failures: FailedWrites) -> None:
        self._context = context
        self._readback = readback
        self._failures = failures
        self.values: Values | None = None  # Unrounded. None while it is unknown.
        self.is_exclusive = False  # Whether neither the tuner nor another process of the loop can write.
        self.is_mid_ramp = False  # The last write was short of its target, so no dwell time applies.
        self.changed_at = -math.inf
        self.read_at = -math.inf  # Of a reading that the next write may start from.
        self.succeeded_at = -math.inf  # When a write last succeeded.
        self.adopted_at = -math.inf  # Until then, another process may have been writing.
        self.skipped_at = -math.inf  # When another process was last seen, or first looked for.
        self.attempted_position: Values = {}  # Of the last write, before rounding.
        self.attempted_values: Values | None = None  # Of every write since `attempted_since`.
        self.attempted_since = math.inf
        self.schedule = RampSchedule(context)
        self.detector = WriterDetector(context)
        self.step_gate = StepGate(context)
        self._path = RampPath(context)
        self._step_reader = StepReader(context)
        self._written_position: Values = {}  # Of the last write that succeeded, before rounding.
        self._written_reading: Values | None = None  # Taken directly after that write.
        self._tuner_written_at = -math.inf
        self._is_step_rejected = False  # No write has had an effect since the last step of a ramp.

    def release_control(self) -> None:
        self.values, self.is_mid_ramp, self._is_step_rejected = None, False, False
        self.detector, self._path = WriterDetector(self._context), RampPath(self._context)
        self._written_position, self._written_reading = {}, None
        self._step_reader.cancel_read()
        self.step_gate.clear_tuner_activity()

    def clamp_times(self) -> None:
        """After a backward clock step, a wait restarts instead of growing by the step."""
        now = self._context.now
        self.changed_at, self.skipped_at = min(self.changed_at, now), min(self.skipped_at, now)
        self.adopted_at = min(self.adopted_at, now)

    def expire_reading(self) -> None:
        self.read_at = -math.inf

    def record_attempt(self, position: Values, values: Values) -> None:
        """Call at the start of a write of `values`, which are `position` after rounding."""
        if self._context.configuration.ramp_seconds:
            self._path.record_attempt(self.values, values)
        if values != self.attempted_values:
            self.attempted_values, self.attempted_since = values, self._context.now
        self.read_at, self.attempted_position = -math.inf, position

    def record_write(self, call: Call, move: Move, position: Values) -> None:
        """Call when the write of `position` has returned or timed out."""
        self.schedule.record_write(call.started_at, call.has_succeeded)
        self.step_gate.record_write(call.has_succeeded)
        if not isinstance(call.error, WriteRejectedError):
            self.is_mid_ramp = call.arguments[0] != move.target
            if position != self.values:
                self.changed_at = self._context.now
        if not call.has_succeeded:
            # After a rejection it stays at the ramp's last step, unless a fence has moved the actuator.
            is_unchanged = (
                isinstance(call.error, WriteRejectedError)
                and not self._context.configuration.loop.fenced_actuator
            )
            is_own_step = self.is_mid_ramp and self.values is self._written_position
            self._is_step_rejected = is_unchanged and is_own_step and self._context.has_dated_readback
            self.values = self.values if self._is_step_rejected else None
            return
        self._is_step_rejected = False
        self.values = self._written_position = move.written_values = dict(position)
        self._path.record_success(dict(call.arguments[0]))
        self.succeeded_at, self._written_reading = self._context.now, None
        self.detector.reset_baseline()

    def record_verification(self, reading: Values) -> None:
        self.detector.record_reading(reading)
        self.values = self._correct_reading(reading)

    def record_attained_values(self, reading: Values) -> None:
        self._path.record_attained_values(reading)

    def record_confirmation(self, target: Values) -> None:
        self.values, self.read_at = target, -math.inf
        self._path.clear_path()
        self._step_reader.cancel_read()

    def record_other_write(self, time: float) -> None:
        """Call with the time of another process's last write, which a stale sample does not show."""
        if self._is_step_rejected and time > self.succeeded_at:
            self.values, self._is_step_rejected = None, False

    def is_sample_stale(self, move: Move, call: Call) -> bool:
        """Return whether the read-back `call` was measured before a known change."""
        changed_at = self.changed_at if self.values is not None else min(self.succeeded_at, move.written_at)
        changed_at = max(changed_at, self.adopted_at, self._tuner_written_at)
        return call.measured_at < min(changed_at, call.started_at)

    def handle_missing_reading(self, move: Move) -> None:
        """Forget the position, unless nobody else can have changed it."""
        sample_time = self.succeeded_at + self._context.sample_wait_seconds
        awaits_step_sample = self._is_step_rejected and self._context.now <= sample_time
        is_undisturbed = self.is_exclusive and self._context.watchdog_active_until <= self.schedule.written_at
        if not (
            is_undisturbed or self.is_continuing(move) or self.step_gate.is_waiting or awaits_step_sample
        ):
            self.values = None
        if move.token is not None and move.started_at is not None:
            self.values = None  # Another writer may have ended the push during a pause.

    def record_tuner_write(self, time: float) -> None:
        """A scraped sample would show too late that the tuner has moved the actuator."""
        if self._context.has_dated_readback and time != self._tuner_written_at:
            self._tuner_written_at, self.values = time, None

    def is_continuing(self, move: Move) -> bool:
        """Return whether the last write was a step of `move`, and no pause has followed it."""
        return move.started_at is not None and self.schedule.is_recent(self.schedule.written_at)

    def awaits_first_sample(self) -> bool:
        """Return whether a ramp must wait to learn where another process has left the actuator."""
        configuration = self._context.configuration
        timeout_time = self.adopted_at + MAX_SAMPLE_WAIT_TRIALS * configuration.trial_seconds
        is_first_write = self.values is None and self.succeeded_at <= self.adopted_at
        return is_first_write and configuration.ramp_seconds > 0 and self._context.now < timeout_time

    def poll_step_reading(self, move: Move, next_step_time: float) -> None:
        call = self._step_reader.poll_reading(self.schedule.written_at, next_step_time)
        if call and call.measured_at >= self._path.started_at and move.target.keys() <= call.result.keys():
            is_current = call.measured_at >= self.schedule.written_at
            if self._check_step_reading(move, call.result) and is_current:
                self.values = self._correct_reading(call.result)

    def adopt_baseline(self, move: Move, reading: Values | None) -> None:
        self.detector.record_reading(reading)
        if reading and self._check_first_reading(move, reading):
            self.values = self._correct_reading(reading)
            self._skip_step()
        elif self.is_continuing(move):
            self._written_reading = reading if self.values is self._written_position else None
        elif not self.is_exclusive:
            if reading and not self._is_reading_of(reading, self.values):
                self.values = self._correct_reading(reading)
            self._skip_step()  # Another process's ramp shows within one step.

    def adopt_position(self, move: Move, reading: Values) -> None:
        detector, last_step = self.detector, self.values
        if move.token is not None and move.started_at is not None and last_step:
            expected = self.attempted_values or last_step
            # Another writer has ended the push; a further step repeats it.
            move.failure_count += bool(self._readback.list_mismatches(reading, expected))
        if self.is_exclusive or detector.baseline is None:
            is_moved = not self._is_reading_of(reading, last_step) and (
                self.is_exclusive or not self.is_continuing(move)
            )
            if not self.is_exclusive:
                is_moved |= self._check_first_reading(move, reading)
        else:
            is_moved = detector.has_changed(reading, detector.baseline)
            # A write that failed may have taken effect.
            move.has_other_writer |= is_moved and detector.has_changed(
                reading, self.attempted_values or detector.baseline
            )
            self._yield_to_writer(move, reading, detector.baseline)
            is_ramping = last_step and self._context.configuration.ramp_seconds and reading != move.target
            if is_ramping and detector.detect_other_ramp(reading, move.target):
                is_moved = True
                self._skip_step()
        if is_moved or last_step is None:
            self.values = self._find_own_step(reading) or self._correct_reading(reading)
        detector.record_reading(reading)

    def _check_step_reading(self, move: Move, reading: Values) -> bool:
        """Return whether `reading`, which follows a step of `move`, shows the actuator off its ramp."""
        if not self.is_mid_ramp:
            return False
        if not self._path.check_reading(reading):
            return move.token is None and self._path.has_jumped(reading)
        move.has_other_writer = True
        if self.is_exclusive and move.is_fall and not self._readback.list_mismatches(reading, move.target):
            move.failure_count += 1  # A fence or a watchdog has ended the push, which leaves the hold intact.
        elif self.is_exclusive and (move.token is not None or move.is_fall):
            move.unexpected_reading = reading
        return True

    def _check_first_reading(self, move: Move, reading: Values) -> bool:
        """Like `_check_step_reading`, for the first reading after a write, which has no baseline."""
        if self.schedule.is_recent(self.succeeded_at):
            return self._check_step_reading(move, reading)
        has_other_writer = not self.is_exclusive and self._path.check_settled_reading(reading)
        move.has_other_writer |= has_other_writer
        return has_other_writer

    def _yield_to_writer(self, move: Move, reading: Values, baseline: Values) -> None:
        """Adopt the values that a controller or the tuner keeps moving away from the target.

        A ramp would never reach its target against that writer. A slow or stuck actuator does not move away.
        """
        context = self._context
        if not move.expects_writer or move.follows_tuner or context.now < context.watchdog_active_until:
            return
        # An unresolved write takes effect at most once, but may never be resolved.
        min_reversal_count = MIN_REVERSAL_COUNT + len(self._failures.unresolved_writes)
        values = context.configuration.owner_limits.clamp_values(self._correct_reading(reading))
        for name in values.keys() & baseline.keys() & move.target.keys():
            target = move.target[name]
            error_growth = abs(reading[name] - target) - abs(baseline[name] - target)
            if error_growth > 2 * compute_tolerance(context.configuration.loop.parameters[name], target):
                move.reversal_times.add(self.succeeded_at)
                if len(move.reversal_times) >= min_reversal_count:
                    move.adopted_values[name] = values[name]
        move.replace_target(move.target)

    def _is_reading_of(self, reading: Values, position: Values | None) -> bool:
        loop = self._context.configuration.loop
        return position is not None and self._context.resolution.is_reading_of(loop, reading, position)

    def _find_own_step(self, reading: Values) -> Values | None:
        """Return the unrounded position that `reading` stands for, from which the ramp continues."""
        if not self.is_mid_ramp:
            return None
        if reading == self._written_reading:
            return self._written_position
        loop, resolution = self._context.configuration.loop, self._context.resolution
        values = self._correct_reading(reading)
        steps = (self._written_position, self.attempted_position)
        return next((x for x in steps if resolution.round_values(loop, x, {}) == values), None)

    def _correct_reading(self, reading: Values) -> Values:
        loop, resolution = self._context.configuration.loop, self._context.resolution
        return {n: resolution.correct_reading(loop, n, reading[n]) for n in loop.parameters if n in reading}

    def _skip_step(self) -> None:
        self.skipped_at, self.read_at = self._context.now, -math.inf
