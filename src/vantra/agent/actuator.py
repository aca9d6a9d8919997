"""Drives the actuator to a target and decides whether a push can still be in force.

Invariants:
- Every write is within the owner's limits, and within the slew limits if the position is known.
  A ramp relies on a written or read position for at most `MAX_POSITION_AGE_STEPS` steps.
- `push_token` is set from before the first write under a token until a write without a token is
  confirmed. It is set again if an earlier write under that token may have taken effect since.
- A write that failed or timed out is unresolved until it returns or `max_apply_seconds` elapses.
- While a push may be in force, a reading confirms a move only if it tells the push from neutral.
"""

import math
from dataclasses import dataclass

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.marker import Marker
from vantra.agent.readback import compute_tolerance, is_clamped, is_plausible_rounding

RAMP_STEPS_PER_TRIAL = 5
MAX_POSITION_AGE_STEPS = 2
MAX_BACKOFF_EXPONENT = 4
FLOAT32_TOLERANCE = 2**-23


@dataclass(slots=True)
class Move:
    """A transition to `target`: one write or a ramp, repeated until it is confirmed."""

    target: Values
    token: int | None = None  # Set if `target` is a push.
    ignores_dwell: bool = False
    is_fall: bool = False  # From a push to neutral; the steps of its ramp carry the push's token.
    waits_for_failed_writes: bool = False  # So that a delayed step cannot reverse the ramp.
    started_at: float | None = None
    finished_at: float | None = None
    failure_count: int = 0  # Calls that raised or timed out.
    mismatch_count: int = 0  # Read-backs that differed from `target`.
    last_reading: Values | None = None  # Of the last read-back after a write.
    may_round_to_neutral: bool = False  # For a push that measures a level, and clears no amplitude.
    follows_tuner: bool = False  # `target` is from a trial after the hold, and was never read back.
    yields_to_writer: bool = False  # The hold is over, so another writer's values are as good as `target`.
    verified_at: float = -math.inf  # Of the last read-back that matched.
    verified_until: float = -math.inf  # When that read-back is too old to end a phase.
    planned_end: float = math.inf  # When the next move is due.


@dataclass(frozen=True, slots=True)
class LateWrite:
    """`values` may have taken effect at any time until `time`."""

    values: Values
    time: float


@dataclass(slots=True)
class _UnresolvedWrite:
    call: Call | None  # None if an earlier incarnation made it.
    token: int | None
    failed_at: float
    expires_at: float
    is_counted: bool = False  # In `Actuator.late_write_count`.


def _is_resolved(call: Call) -> bool:
    if call.finished_at is None:
        return False
    return call.error is None or isinstance(call.error, WriteRejectedError)


class Actuator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.move: Move | None = None  # None while the tuner controls the actuator.
        self.is_exclusive = False  # Whether the tuner is certain not to write.
        self.position: Values | None = None
        self.changed_at = -math.inf
        self.confirmed_at = -math.inf
        self.late_writes: list[LateWrite] = []  # Those without a token that no confirmed move has replaced.
        self.late_write_count = 0  # Writes that may have added a push by overtaking one another.
        self.push_token: int | None = None
        self.push_deadline = 0.0
        self.push_levels: tuple[Values, ...] = ()  # The latest experiment's neutral, and then its targets.
        self.rounded_readings: dict[tuple[str, float], float] = {}  # By parameter and target.
        self._confirming_readings: dict[tuple[str, float], float] = {}  # Likewise, also within the tolerance.
        self.noisy_names: set[str] = set()  # Parameters whose read-back varies between two writes.
        self._settled_readings: dict[str, set[float]] = {}  # By parameter, since the agent took control.
        self.revoked_token: int | None = None  # Sent with writes until one is confirmed.
        self._call: Call | None = None
        self._call_move: Move | None = None
        self._call_token: int | None = None  # Set if the write's values may be part of a push.
        self._is_verifying = False
        self._is_displaced = False  # From a write under a token until the next confirmed move without one.
        self._has_missed_deadline = False
        self._position_read_at = -math.inf
        self._written_at = -math.inf
        self._next_call_time = -math.inf
        self._unresolved_writes: list[_UnresolvedWrite] = []

    @property
    def has_neutral_proof(self) -> bool:
        """Whether no push is in force and none can take effect later."""
        if self.push_token is not None or self.revoked_token is not None:
            return False
        return self._context.configuration.loop.fenced_actuator or not self.is_push_write_pending

    @property
    def is_push_write_pending(self) -> bool:
        """Whether a write under a token is unresolved, in progress or about to start."""
        move, call = self.move, self._call
        if move and move.finished_at is None:
            is_ramping = self.push_token is not None and self._context.configuration.ramp_seconds > 0
            if is_ramping or move.token is not None:
                return True
        if call and call.kind is CallKind.APPLY and self._call_token is not None:
            return True
        return any(write.token is not None for write in self._unresolved_writes)

    @property
    def resolution_time(self) -> float:
        """The time by which every write that failed or timed out is resolved."""
        return max((write.expires_at for write in self._unresolved_writes), default=-math.inf)

    def start_move(
        self, target: Values, token: int | None = None, ignores_dwell: bool = False, is_fall: bool = False
    ) -> Move:
        if self.move is None:
            self._position_read_at = -math.inf
        elif self.move.started_at is not None and self.move.finished_at is None:
            ignores_dwell = True  # The dwell time applies at a target, not in the middle of a ramp.
        self.move = Move(
            self._context.configuration.owner_limits.clamp_values(target), token, ignores_dwell, is_fall
        )
        self._next_call_time = -math.inf
        return self.move

    def list_mismatches(self, reading: Values, target: Values, tolerance_factor: float = 1) -> list[str]:
        """Return the parameters whose `reading` does not confirm `target`."""
        names = []
        for name, parameter in (
            self._context.configuration.loop.parameters.items() if reading != target else ()
        ):
            if name in target:
                value = reading.get(name, math.nan)
                error = abs(value - self._get_expected_reading(name, target[name]))
                is_close = error <= tolerance_factor * compute_tolerance(parameter, target[name])
                if not is_close or self._is_ambiguous(name, value, target[name]):
                    names.append(name)
        return names

    def list_late_writes(self, since: float) -> list[LateWrite]:
        """Return the late writes that may have replaced the values written at `since`."""
        return [write for write in self.late_writes if write.time >= since]

    def get_applied_value(self, name: str, target: float) -> float:
        """Return the value that was in force after the last confirmed write of `target`."""
        if name in self.noisy_names:
            return self._get_expected_reading(name, target)
        reading = self._confirming_readings.get((name, target), target)
        return target if math.isclose(reading, target, rel_tol=FLOAT32_TOLERANCE) else reading

    def release_control(self) -> None:
        """Return the actuator to the tuner."""
        self.move = self.position = None
        self.rounded_readings.clear()
        self._confirming_readings.clear()
        self._settled_readings.clear()

    def record_settled_reading(self, reading: Values) -> None:
        """Record values at which the actuator has come to rest. They bound its step."""
        for name, value in reading.items():
            if math.isfinite(value):
                self._settled_readings.setdefault(name, set()).add(value)

    def record_confirming_reading(self, move: Move, reading: Values) -> None:
        move.last_reading = reading
        self._confirming_readings |= {(n, v): reading[n] for n, v in move.target.items() if n in reading}

    def revoke_token(self, token: int) -> None:
        self.revoked_token = max(token, self.revoked_token or 0)

    def adopt_levels(self, marker: Marker) -> None:
        """Judge read-backs as the incarnation that saved `marker` did."""
        self.push_levels = marker.push.levels if marker.push else ()
        if marker.hold:
            for name, reading in (marker.hold.neutral_readings or {}).items():
                self.rounded_readings[name, marker.hold.neutral_values[name]] = reading

    def adopt_push(self, token: int, is_write_pending: bool) -> None:
        """Take responsibility for a push of an earlier incarnation."""
        context = self._context
        self._assume_push(token)
        self.changed_at = context.now
        self.revoke_token(token)
        if is_write_pending:
            self._add_unresolved_write(None, token)

    def forget_unbounded_writes(self) -> None:
        """Drop the failed writes of a lease that an operator has released."""
        self._unresolved_writes = [
            write
            for write in self._unresolved_writes
            if write.expires_at < math.inf or (write.call and write.call.finished_at is None)
        ]

    def collect_results(self) -> None:
        """Process the calls that have finished or timed out."""
        now, configuration = self._context.now, self._context.configuration
        # After a backward clock step, a wait restarts instead of growing by the step.
        max_delay = max(
            configuration.trial_seconds, configuration.settings.trial_seconds / RAMP_STEPS_PER_TRIAL
        )
        self.changed_at = min(self.changed_at, now)
        self._next_call_time = min(self._next_call_time, now + max_delay)
        self._has_missed_deadline |= self._is_displaced and now >= self.push_deadline
        call, move = self._call, self._call_move
        if call and move and (call.finished_at is not None or self._poll_timeout(call, move)):
            self._call = None
            if call.kind is CallKind.APPLY:
                self._finish_write(call, move)
            else:
                self._finish_readback(call, move)
        if self._unresolved_writes:
            self._unresolved_writes = [w for w in self._unresolved_writes if not self._resolve_write(w)]

    def start_next_call(self, is_marker_saved: bool) -> None:
        """Start the next write or read-back of `move`, if one is due."""
        context, move = self._context, self.move
        configuration = context.configuration
        if move is None or move.finished_at is not None or self._call is not None:
            return
        if not context.poll_deadline(self._next_call_time) or (
            move.waits_for_failed_writes and self._unresolved_writes
        ):
            return
        is_first_write = move.started_at is None and move.target != self.position
        dwell_end = self.changed_at + configuration.loop.min_dwell_seconds
        if is_first_write and not move.ignores_dwell and not context.poll_deadline(dwell_end):
            return
        values = move.target
        if configuration.ramp_seconds:
            step_seconds = configuration.settings.trial_seconds / RAMP_STEPS_PER_TRIAL
            idle_seconds = context.now - self._written_at
            # After a pause, a watchdog or the fence may have moved the actuator.
            max_age = MAX_POSITION_AGE_STEPS * step_seconds
            is_outdated = self.position is None or not 0 <= idle_seconds <= max_age or not self.is_exclusive
            # A reading expires too: a dwell time, a marker's save or a pause may follow it.
            has_current_reading = 0 <= context.now - self._position_read_at <= max_age
            if is_outdated and context.has_readback and not has_current_reading:
                self._start_readback(move, is_verifying=False)
                return
            if self.position is not None:
                # A late step catches up, but not after a pause, in which a watchdog may have stepped.
                step_count = 1 if move.started_at is None or idle_seconds > max_age else 2
                # After a backward clock step, a negative duration would move away from the target.
                seconds = min(max(idle_seconds, 0.0), step_count * step_seconds)
                values = configuration.compute_ramp_step(self.position, values, seconds)
                values = configuration.owner_limits.clamp_values(values)
        token = move.token if values == move.target or move.token is not None else self.push_token
        if token is not None and not is_marker_saved:
            return
        self._call_token = token
        for write in self._unresolved_writes:
            if (write.token is None) != (token is None) and not write.is_counted:
                write.is_counted = True
                self.late_write_count += 1
        if token is not None and move.token is None:
            self.push_deadline = max(self.push_deadline, context.now + configuration.trial_seconds)
        if token is None or (move.token is None and not move.is_fall):
            actuation = Actuation(values, revoked_token=self.revoked_token)
        else:
            self.push_token, self._is_displaced = token, True
            actuation = Actuation(values, token, self.push_deadline - context.now)
        if move.started_at is None:
            move.started_at = context.now
        self._position_read_at = -math.inf
        self._call, self._call_move = context.start_call(CallKind.APPLY, actuation), move

    def _assume_push(self, token: int) -> None:
        configuration = self._context.configuration
        self.push_token = token
        self.push_deadline = (
            self._context.now + configuration.trial_seconds + configuration.transition_seconds
        )

    def _poll_timeout(self, call: Call, move: Move) -> bool:
        return self._context.poll_deadline(self._compute_call_deadline(call, move))

    def _compute_call_deadline(self, call: Call, move: Move) -> float:
        context = self._context
        if move is not self.move:  # A hung call must not delay the return to neutral.
            return call.started_at + context.call_timeout_seconds / 2
        backoff = 1 << min(move.failure_count, MAX_BACKOFF_EXPONENT)
        # A longer wait would only delay the retry after the actuator has recovered.
        max_seconds = max(context.call_timeout_seconds, context.configuration.max_apply_seconds)
        return call.started_at + min(context.call_timeout_seconds * backoff, max_seconds)

    def _start_readback(self, move: Move, is_verifying: bool) -> None:
        self._is_verifying = is_verifying
        self._call, self._call_move = self._context.start_call(CallKind.READ_PARAMETERS), move

    def _finish_write(self, call: Call, move: Move) -> None:
        context = self._context
        actuation: Actuation = call.arguments[0]
        self._written_at = context.now
        if actuation != self.position:
            self.changed_at = context.now
        if call.finished_at is None or call.error is not None:
            if call.finished_at is None:
                context.warnings.append(f"apply({dict(actuation)!r}) timed out")
            if not _is_resolved(call):
                self._add_unresolved_write(call, self._call_token)
            self.position = None
            move.failure_count += 1
            self._delay_retry(move)
            return
        self.position = dict(actuation)
        if actuation.revoked_token == self.revoked_token:
            self.revoked_token = None
        if move is not self.move:
            return
        if actuation != move.target:
            step_seconds = context.configuration.settings.trial_seconds / RAMP_STEPS_PER_TRIAL
            self._next_call_time = context.now + step_seconds
        elif context.has_readback:
            self._start_readback(move, is_verifying=True)
        else:
            self._confirm_move(move)

    def _finish_readback(self, call: Call, move: Move) -> None:
        if call.finished_at is None:
            self._context.abandoned_calls.append(call)
        last_step, self.position = self.position, call.result
        # A call is collected after its deadline only if the process was paused, so its result is that old.
        self._position_read_at = min(self._context.now, self._compute_call_deadline(call, move))
        if not self._is_verifying or move is not self.move:
            is_rising = move.token is not None and move.started_at is not None
            if is_rising and last_step and self.position and self.list_mismatches(self.position, last_step):
                move.failure_count += 1  # Another writer has ended the push; a further step repeats it.
            return
        if self.position is None:
            move.failure_count += 1
        elif self._accept_reading(self.position, move):
            self._confirm_move(move)
            return
        else:
            move.mismatch_count += 1
            if move.mismatch_count == MAX_BACKOFF_EXPONENT:
                self._context.warnings.append(
                    f"read_parameters returned {self.position!r} after apply({move.target!r})"
                )
        self._delay_retry(move)

    def _accept_reading(self, reading: Values, move: Move) -> bool:
        """Return whether `reading` confirms `move`, and remember how the actuator rounds its target."""
        previous, move.last_reading = move.last_reading or {}, reading
        parameters = self._context.configuration.loop.parameters
        rounded_readings = {}
        for name in self.list_mismatches(reading, move.target):
            value, target = reading.get(name, math.nan), move.target[name]
            if self._is_ambiguous(name, value, target) and not move.may_round_to_neutral:
                return False
            if value == previous.get(name) and self._may_be_rounded(name, value, move):
                rounded_readings[name, target] = value
                continue
            # A slow or stuck actuator never moves away from its target.
            error_growth = abs(value - target) - abs(previous.get(name, math.nan) - target)
            if not (move.yields_to_writer and error_growth > compute_tolerance(parameters[name], target)):
                return False
        self.rounded_readings |= rounded_readings
        self.record_confirming_reading(move, reading)
        self.record_settled_reading(reading)
        return True

    def _may_be_rounded(self, name: str, value: float, move: Move) -> bool:
        """The readings at neutral and at the pre-hold parameters are known from before the push."""
        target = move.target[name]
        if self.push_token is not None and self.push_levels:
            is_known = target == self.push_levels[0].get(name) if move.token else not move.follows_tuner
            if is_known or (name, target) in self.rounded_readings:
                return False
        parameter = self._context.configuration.loop.parameters[name]
        if not is_plausible_rounding(parameter, target, value):
            return False
        step = self._context.configuration.owner_limits.steps.get(name)
        if move.token and (
            round(abs(value - target) / step, 9) >= 1
            if step
            else is_clamped(parameter, target, value, self._settled_readings.get(name, ()))
        ):
            self._context.warnings.append(
                f"the actuator stops at {name}={value!r} instead of {target!r}; "
                "set the parameter's low and high to values that it reaches, or pause what limits it"
            )
            return False
        return True

    def _get_expected_reading(self, name: str, target: float) -> float:
        return self.rounded_readings.get((name, target), target)

    def _is_ambiguous(self, name: str, value: float, target: float) -> bool:
        """Return whether `value` is at least as near to the level that the move leaves as to `target`."""
        if self.push_token is None:
            return False
        expected = self._get_expected_reading(name, target)
        p = self._context.configuration.loop.parameters[name]
        neutral, *targets = self.push_levels or ({name: level} for level in (p.neutral, p.low, p.high))
        is_rise = self.move is not None and self.move.token is not None
        levels = [neutral] if is_rise else [x for x in targets if x.get(name) != neutral.get(name)]
        others = {self._get_expected_reading(name, x[name]) for x in levels if name in x} - {expected}
        return any(abs(value - other) <= abs(value - expected) for other in others)

    def _confirm_move(self, move: Move) -> None:
        if move.token is None:
            if self._has_missed_deadline:
                self._assume_watchdog_ramp()
            self._is_displaced = self._has_missed_deadline = False
        move.finished_at = move.verified_at = self.confirmed_at = self._context.now
        self.late_writes = [write for write in self.late_writes if write.time > self.confirmed_at]
        self.position = move.target
        self.push_token = move.token
        self._position_read_at = -math.inf

    def _assume_watchdog_ramp(self) -> None:
        """Past the deadline a watchdog may have been ramping too, and its last step may still land."""
        configuration, now = self._context.configuration, self._context.now
        if configuration.ramp_seconds and not configuration.loop.fenced_actuator:
            seconds = configuration.assumed_apply_seconds
            self._unresolved_writes.append(_UnresolvedWrite(None, self.push_token, now, now + seconds))

    def _delay_retry(self, move: Move) -> None:
        if move is self.move:
            backoff = 1 << min(move.failure_count + move.mismatch_count, MAX_BACKOFF_EXPONENT)
            fraction = backoff / (1 << MAX_BACKOFF_EXPONENT)
            self._next_call_time = self._context.now + self._context.configuration.trial_seconds * fraction

    def _add_unresolved_write(self, call: Call | None, token: int | None) -> None:
        configuration, now = self._context.configuration, self._context.now
        can_start_push = token is not None and not configuration.loop.fenced_actuator
        seconds = configuration.max_apply_seconds if can_start_push else configuration.assumed_apply_seconds
        self._unresolved_writes.append(_UnresolvedWrite(call, token, now, now + seconds))

    def _resolve_write(self, write: _UnresolvedWrite) -> bool:
        """Return whether `write` is resolved. It may have replaced `move`, which is then repeated."""
        context, call, move = self._context, write.call, self.move
        if not (call and _is_resolved(call)) and not context.poll_deadline(write.expires_at):
            if write.token is not None and self._poll_repetition(write):
                self._assume_push(write.token)
                self._repeat_move()
            return False
        if call and call.finished_at is None:
            context.abandoned_calls.append(call)
        if call and isinstance(call.error, WriteRejectedError):
            return True
        if write.token is not None:
            if context.configuration.loop.fenced_actuator:
                return True  # The write that revokes the token replaces or excludes this one.
            self._assume_push(write.token)
        elif call and not (move and move.finished_at is not None and call.arguments[0] == move.target):
            self.late_writes = [x for x in self.late_writes if x.values != call.arguments[0]]
            self.late_writes.append(LateWrite(dict(call.arguments[0]), context.now))
        if move and not (call and call.arguments[0] == move.target and write.token is None):
            self._repeat_move()
        return True

    def _poll_repetition(self, write: _UnresolvedWrite) -> bool:
        """While a push may still take effect, it is overwritten once a trial, for a bounded time."""
        configuration, move = self._context.configuration, self.move
        if (
            configuration.loop.fenced_actuator
            or self.push_token is not None
            or (move and move.finished_at is None)
        ):
            return False
        # Without a move the tuner is running, and its own writes soon take over this job.
        seconds = configuration.max_hold_seconds if move else configuration.settings.lease_seconds
        time = self._written_at + configuration.trial_seconds
        return time < write.failed_at + seconds and self._context.poll_deadline(time)

    def _repeat_move(self) -> None:
        if self.move:
            self.move.finished_at = self.position = None
            self._position_read_at = -math.inf
            if self._call:  # It started earlier, so its success must not confirm `move`.
                self._call_move = Move(self.move.target)
