"""Drives the actuator to a target and decides whether a push can still be in force.

`Actuator` is the one state machine. It alone starts calls, one at a time, and passes their results to four
parts that each own one subject: `PushState`, `PositionTracker`, `ReadbackModel` and `FailedWrites`.

Invariants:
- Every write is within the owner's limits, and within the slew limits if the position is known.
  Only a return may start from an unknown position. A ramp waits while another process ramps to its target.
- A sample confirms only a write that precedes it. With a slow read-back, the planned moves of a hold count
  once `apply` returns, and `SampleChecker` checks them afterwards. Any other move waits for a sample.
"""

import math
from dataclasses import dataclass
from enum import Enum, auto

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.context import MAX_SAMPLE_WAIT_TRIALS, Call, CallKind, Context
from vantra.agent.failed_writes import FailedWrites, UnresolvedWrite, is_resolved
from vantra.agent.limits import Values
from vantra.agent.marker import Marker
from vantra.agent.move import Move
from vantra.agent.position_tracker import PositionTracker
from vantra.agent.push_state import PushState
from vantra.agent.ramp_path import is_between
from vantra.agent.readback_model import ReadbackModel
from vantra.agent.write_journal import WriteJournal

# A restore without a position is direct after this many failed calls. The end of a push does not wait.
MAX_POSITION_FAILURE_COUNT = 3
MAX_BACKOFF_EXPONENT = 4
# So that rounding errors leave no remainder after a ramp's last step.
_STEP_MARGIN_SECONDS = 1e-5


class _State(Enum):
    """The states in which no call is in progress, and then one for each kind of call."""

    IDLE = auto()  # The tuner controls the actuator, or the move is confirmed.
    WAITING = auto()  # For the next call of the move.
    AWAITING_SOURCE = auto()  # See `Move.awaits_source`.
    WRITING = auto()
    READING_BASELINE = auto()  # After a write, for `WriterDetector`.
    READING_POSITION = auto()  # Before a write.
    VERIFYING = auto()
    RECHECKING = auto()  # See `Move.unexpected_reading`.
    PROBING_SOURCE = auto()  # From `AWAITING_SOURCE`.


@dataclass(slots=True)
class _Operation:
    """The call in progress. `move` may have been replaced since it started."""

    state: _State
    call: Call
    move: Move
    token: int | None = None  # Set if the values of a write may be part of a push.


class Actuator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.push = PushState(context)
        self.readback = ReadbackModel(context, self.push)
        self.failures = FailedWrites(context)
        self.position = PositionTracker(context, self.readback, self.failures)
        self.journal = WriteJournal(context)
        self.move: Move | None = None  # None while the tuner controls the actuator.
        self.confirmed_move: Move | None = None  # The last one.
        self.confirmed_at = -math.inf
        self.hold_moves: list[Move] = []  # Those that have started in this hold, unless a sample refutes one.
        self.unchecked_call: Call | None = None  # A read-back whose sample predates the last write.
        self._operation: _Operation | None = None
        self._next_call_time = -math.inf

    @property
    def _state(self) -> _State:
        if self._operation:
            return self._operation.state
        if self.move is None or self.move.finished_at is not None:
            return _State.IDLE
        return _State.AWAITING_SOURCE if self.move.awaits_source else _State.WAITING

    @property
    def has_neutral_proof(self) -> bool:
        """Whether no push is in force and none can take effect later."""
        if self.push.token is not None or self.push.revoked_token is not None:
            return False
        return self._context.configuration.loop.fenced_actuator or not self.is_push_write_pending

    @property
    def awaits_only_watchdog(self) -> bool:
        """Whether the push has ended, and only a step that a watchdog may have sent withholds the proof."""
        return self.push.token is None and all(write.is_assumed for write in self.failures.unresolved_writes)

    @property
    def is_push_write_pending(self) -> bool:
        """Whether a write under a token is unresolved, in progress or about to start."""
        move = self.move
        if move and move.finished_at is None:
            is_ramping = self.push.token is not None and self._context.configuration.ramp_seconds > 0
            if is_ramping or move.token is not None:
                return True
        if self._operation and self._operation.token is not None:
            return True
        return any(write.token is not None for write in self.failures.unresolved_writes)

    @property
    def next_position(self) -> Values | None:
        """The position after the write that is in progress, if any."""
        return self.position.attempted_position if self._state is _State.WRITING else self.position.values

    def start_move(
        self, target: Values, token: int | None = None, ignores_dwell: bool = False, is_fall: bool = False
    ) -> Move:
        if self.move is None:
            self.position.expire_reading()
        self.move = Move(
            self._context.configuration.owner_limits.clamp_values(target), token, ignores_dwell, is_fall
        )
        self._next_call_time, self.push.is_rising = -math.inf, token is not None
        return self.move

    def release_control(self) -> None:
        """Return the actuator to the tuner."""
        self.move, self.push.is_rising = None, False
        self.position.release_control()
        self.readback.clear_readings()
        self.hold_moves, self.unchecked_call = [], None

    def record_confirming_reading(self, move: Move, reading: Values) -> None:
        move.last_reading = reading
        self.position.detector.record_reading(reading)
        for name in move.target.keys() & reading.keys():
            self.readback.record_confirming_value(name, move.target[name], reading[name])

    def distrust_writes(self) -> None:
        """Call if a sample contradicts a write. The remaining moves of the hold then wait for one."""
        self.hold_moves = []
        self.readback.clear_directions()

    def adopt_levels(self, marker: Marker) -> None:
        """Judge read-backs as the incarnation that saved `marker` did."""
        self.push.levels = marker.push.levels if marker.push else ()
        if marker.hold or marker.tuner_values:
            self.position.adopted_at = self._context.now
        if marker.hold:
            self.journal.adopt_hold(marker.hold, has_push=marker.push is not None)
            for name, reading in (marker.hold.neutral_readings or {}).items():
                self.readback.rounded_readings[name, marker.hold.neutral_values[name]] = reading

    def adopt_push(self, token: int, is_write_pending: bool) -> None:
        """Take responsibility for a push of an earlier incarnation."""
        context = self._context
        self.push.assume_push(token)
        self.position.changed_at = self.position.adopted_at = context.now
        self.position.values = None
        self.push.revoke_token(token)
        if is_write_pending:
            self.failures.add_unresolved_write(None, token)

    def collect_results(self) -> None:
        """Process the calls that have finished or timed out."""
        context, operation, failures = self._context, self._operation, self.failures
        self.position.clamp_times()
        max_delay = max(context.configuration.trial_seconds, self.position.schedule.step_seconds)
        self._next_call_time = min(self._next_call_time, context.now + max_delay)
        self.push.check_deadline()
        if operation and (
            operation.call.finished_at is not None or context.poll_deadline(self._compute_deadline(operation))
        ):
            self._operation = None
            if operation.state is _State.WRITING:
                self._finish_write(operation, self.position.attempted_position)
            else:
                self._finish_readback(operation)
        self.journal.save_record()
        if failures.unresolved_writes:
            failures.unresolved_writes = [x for x in failures.unresolved_writes if not self._resolve_write(x)]

    def start_next_call(self, is_marker_saved: bool) -> None:
        """Start the next write or read-back of `move`, if one is due."""
        if (move := self.move) is None:
            return
        match self._state:
            case _State.AWAITING_SOURCE:  # Repetitions could not be confirmed, and would disturb the tuner.
                if self._context.poll_deadline(self._next_call_time):
                    self._start_readback(move, _State.PROBING_SOURCE)
            case _State.WAITING:
                state = self._poll_next_state(move)
                if state is _State.WRITING:
                    self._start_step(move, is_marker_saved)
                elif state is not _State.WAITING:
                    self._start_readback(move, state)

    def _poll_next_state(self, move: Move) -> _State:
        """Return the call that is due, or `WAITING`."""
        context, position, schedule = self._context, self.position, self.position.schedule
        has_ramp, unresolved_writes = context.configuration.ramp_seconds > 0, self.failures.unresolved_writes
        detects_writers = (
            context.has_readback and not position.is_exclusive and (has_ramp or move.is_optional)
        )
        is_stepping = position.is_mid_ramp and position.is_continuing(move) and position.values is not None
        if is_stepping and not (move.is_optional or move.has_other_writer) and schedule.has_slow_reads:
            detects_writers = False  # The move has a deadline, and a process that resumes waits for it.
        if is_stepping and context.has_readback and not detects_writers:
            position.poll_step_reading(move, self._next_call_time)
        may_lose_position = position.is_mid_ramp and bool(unresolved_writes or move.failure_count)
        if (
            detects_writers or (may_lose_position and context.has_readback)
        ) and position.detector.needs_baseline:
            return _State.READING_BASELINE
        if move.recheck_time < math.inf and context.poll_deadline(
            min(move.recheck_time, self._next_call_time)
        ):
            move.recheck_time = math.inf
            return _State.RECHECKING
        # A delayed step must not reverse the ramp into a hold.
        if not context.poll_deadline(self._next_call_time) or (
            move.is_entry and has_ramp and unresolved_writes
        ):
            return _State.WAITING
        if (
            detects_writers
            and has_ramp
            and not context.poll_deadline(position.skipped_at + schedule.step_seconds)
        ):
            return _State.WAITING
        is_first_write = move.started_at is None and move.target != position.values
        ignores_dwell = move.ignores_dwell or position.is_mid_ramp
        dwell_end = position.changed_at + context.configuration.loop.min_dwell_seconds
        if is_first_write and not ignores_dwell and not context.poll_deadline(dwell_end):
            return _State.WAITING
        if not context.poll_deadline(move.earliest_start - schedule.read_seconds):
            return _State.WAITING
        # After a pause, a watchdog or the fence may have moved the actuator.
        is_outdated = position.values is None or not schedule.is_recent(schedule.written_at)
        needs_reading = detects_writers or (has_ramp and context.has_readback and is_outdated)
        # A reading expires too: a dwell time, a marker's save or a pause may follow it.
        if needs_reading and not schedule.is_recent(position.read_at):
            return _State.READING_POSITION
        return _State.WRITING if context.poll_deadline(move.earliest_start) else _State.WAITING

    def _start_step(self, move: Move, is_marker_saved: bool) -> None:
        context, configuration, schedule = self._context, self._context.configuration, self.position.schedule
        step = move.target
        if configuration.ramp_seconds > 0 and self.position.values is not None:
            seconds = schedule.compute_step_seconds(self.position.is_continuing(move))
            step = configuration.compute_ramp_step(self.position.values, step, seconds)
            step = configuration.owner_limits.clamp_values(step)
        if step == move.target or self.position.step_gate.check_step():
            self._start_write(move, step, is_marker_saved)
            return
        self.push.extend_deadline()
        self.position.expire_reading()
        self._next_call_time = context.now + schedule.step_seconds
        context.poll_deadline(self._next_call_time)

    def _start_write(self, move: Move, position: Values, is_marker_saved: bool) -> None:
        context, configuration = self._context, self._context.configuration
        token = move.token if position == move.target or move.token is not None else self.push.token
        if (token is not None or (move.is_entry and move.started_at is None)) and not is_marker_saved:
            return
        values = context.resolution.round_ramp_step(configuration.loop, position, move.target)
        if token is not None:
            move.earlier_written_at = math.inf
        self.failures.count_overtaken_writes(token)
        if token is not None and move.token is None:
            self.push.extend_deadline()
        if token is None or (move.token is None and not move.is_fall):
            # Between neutral and the tuner's values, no part of the push is left for a fence to end.
            is_fenced_step = (
                token is not None
                and configuration.loop.fenced_actuator
                and not is_between(values, configuration.loop.get_neutral_values(), move.target)
            )
            seconds = self.push.deadline - context.now if is_fenced_step else None
            actuation = Actuation(values, None, seconds, self.push.revoked_token)
        else:
            self.push.record_push_write(token)
            actuation = Actuation(values, token, self.push.deadline - context.now)
        if move.started_at is None:
            move.started_at = context.now
            if move.is_entry or (self.hold_moves and self.position.is_exclusive):
                self.hold_moves.append(move)
        self.position.record_attempt(position, values)
        self.journal.record_write(actuation)
        self._operation = _Operation(
            _State.WRITING, context.start_call(CallKind.APPLY, actuation), move, token
        )

    def _start_readback(self, move: Move, state: _State) -> None:
        self._operation = _Operation(state, self._context.start_call(CallKind.READ_PARAMETERS), move)

    def _compute_deadline(self, operation: _Operation) -> float:
        context, started_at = self._context, operation.call.started_at
        if operation.move is not self.move:  # A hung call must not delay the return to neutral.
            return started_at + context.call_timeout_seconds / 2
        if operation.state is _State.WRITING:  # It is repeated, and still counts if it succeeds later.
            return started_at + context.call_timeout_seconds
        backoff = 1 << min(operation.move.failure_count, MAX_BACKOFF_EXPONENT)
        # A longer wait would only delay the retry after the actuator has recovered.
        max_seconds = max(context.call_timeout_seconds, context.configuration.max_apply_seconds)
        return started_at + min(context.call_timeout_seconds * backoff, max_seconds)

    def _finish_write(self, operation: _Operation, position: Values) -> None:
        context, call, move = self._context, operation.call, operation.move
        self.position.record_write(call, move, position)
        if not call.has_succeeded:
            self._handle_failed_write(operation)
            return
        if call.arguments[0].revoked_token == self.push.revoked_token:
            self.push.revoked_token = None
        move.written_at = min(move.written_at, context.now) if position == move.target else math.inf
        if move is not self.move:
            return
        if position != move.target:
            seconds = context.configuration.compute_travel_seconds(position, move.target)
            self._next_call_time = self.position.schedule.compute_next_step_time(
                seconds + _STEP_MARGIN_SECONDS
            )
        elif context.has_readback:
            self._start_readback(move, _State.VERIFYING)
        else:
            self._confirm_move(move)

    def _handle_failed_write(self, operation: _Operation) -> None:
        configuration, call, move = self._context.configuration, operation.call, operation.move
        if isinstance(call.error, WriteRejectedError) and configuration.loop.fenced_actuator:
            move.is_fall = False  # The fence may have revoked the token, which the other steps then omit.
        if call.finished_at is None:
            self._context.warnings.append(f"apply({dict(call.arguments[0])!r}) timed out")
        if not is_resolved(call):
            self.failures.add_unresolved_write(call, operation.token)
        self.failures.last_started_at = call.started_at
        self.journal.record_write(None)
        move.reversal_times.clear()
        move.failure_count += 1
        self._delay_retry(move)
        self._next_call_time = min(self._next_call_time, call.started_at + configuration.trial_seconds)

    def _finish_readback(self, operation: _Operation) -> None:
        context, state, call, move = self._context, operation.state, operation.call, operation.move
        if call.finished_at is None:
            context.abandoned_calls.append(call)
        # A call is collected after its deadline only if the process was paused, so its result is that old.
        read_at = min(context.now, self._compute_deadline(operation))
        is_complete = call.result is not None and move.target.keys() <= call.result.keys()
        reading = self._infer_position(move, call) if is_complete else None
        max_age_seconds = MAX_SAMPLE_WAIT_TRIALS * context.configuration.trial_seconds
        is_available = is_complete and (
            call.started_at - call.measured_at <= max_age_seconds
            or context.is_later_sample(call.measured_at, move.seen_sample_time)
        )
        if state is _State.PROBING_SOURCE:
            move.awaits_source &= not is_available
            self._delay_retry(move)
            return
        if state is _State.VERIFYING and move.yields_to_writer:
            is_written = move is self.move and (move.follows_tuner or move.written_values == move.target)
            move.awaits_source = is_written and not (is_available or self.failures.unresolved_writes)
            move.seen_sample_time = call.measured_at if is_complete else move.seen_sample_time
        if move is not self.move:
            return  # The next move starts its own read.
        if state is _State.VERIFYING or (is_complete and self._is_awaited_sample(move, call)):
            self._finish_verification(operation, read_at, is_complete)
        elif state is _State.RECHECKING:
            if is_complete and self.position.detector.has_changed(call.result, move.unexpected_reading or {}):
                move.unexpected_reading = None  # The actuator is settling; another writer's value would last.
        else:
            self.position.schedule.read_seconds = read_at - call.started_at
            if state is _State.READING_BASELINE:
                self.position.adopt_baseline(move, reading)
            else:
                self.position.read_at = read_at
                self._finish_position_read(move, reading, is_complete)

    def _infer_position(self, move: Move, call: Call) -> Values | None:
        """Return the values in force after the complete read-back `call`, or None if they are unknown."""
        position = self.position
        position.record_other_write(self.journal.find_other_write_time(call))
        is_stale = position.is_sample_stale(move, call)
        position.step_gate.record_sample(call.measured_at)
        reading: Values | None = None if is_stale else call.result
        if not call.sample_times:
            return reading
        is_return = move.token is None and not move.is_entry
        needs_position = is_stale and (position.values is None or not position.is_continuing(move))
        return self.journal.infer_reading(call, position.adopted_at, is_return and needs_position) or reading

    def _finish_position_read(self, move: Move, reading: Values | None, is_complete: bool) -> None:
        position = self.position
        if reading is not None:
            position.adopt_position(move, reading)
            return
        if not (is_complete and position.awaits_first_sample()):
            position.handle_missing_reading(move)
            is_outbound = move.token is not None or move.is_entry
            can_wait = self.push.token is None and move.failure_count < MAX_POSITION_FAILURE_COUNT
            has_ramp = self._context.configuration.ramp_seconds > 0
            if not (position.values is None and has_ramp and (is_outbound or can_wait)):
                return
            move.failure_count += 1
        position.expire_reading()
        self._delay_retry(move)

    def _finish_verification(self, operation: _Operation, read_at: float, is_complete: bool) -> None:
        call, move = operation.call, operation.move
        if call.measured_at < min(move.written_at, call.started_at):
            self._handle_early_sample(move, call)
            return
        self.position.read_at = read_at if is_complete else -math.inf
        move.compared_sample_time = call.measured_at
        self._verify_move(move, call.result)
        # A delay would let the position expire, and each new sample would repeat it.
        if operation.state is _State.READING_POSITION:
            self._next_call_time = -math.inf
        if is_complete and move.finished_at is None:
            self._plan_recheck(move, call.result, read_at - call.started_at)

    def _is_awaited_sample(self, move: Move, call: Call) -> bool:
        """Return whether `call` has a new sample of the time after the write of `move.target`.

        Taken only for a position, a running tuner's values would restart the ramp, and never confirm it.
        """
        context = self._context
        return (
            move.yields_to_writer
            and context.has_slow_readback
            and call.measured_at >= move.written_at
            and context.is_later_sample(call.measured_at, move.compared_sample_time)
        )

    def _handle_early_sample(self, move: Move, call: Call) -> None:
        """The sample predates the write. It may even predate a push, and so proves nothing."""
        context = self._context
        if not context.has_slow_readback:  # A later sample costs another write and read, which may be slow.
            call_seconds = self.position.schedule.write_seconds + context.now - call.started_at
            context.record_sample_age(call.started_at - call.measured_at + 2 * call_seconds)
        is_planned = move.token is not None or move.is_planned or self.push.token is None
        if context.has_slow_readback and self.position.is_exclusive and self.hold_moves and is_planned:
            move.is_deferred, self.unchecked_call = True, call
            self._confirm_move(move)
        elif call.measured_at >= move.earlier_written_at and any(
            target not in self.push.levels[1:]
            and not self.readback.list_mismatches(call.result or {}, target)
            for target in move.earlier_targets
        ):
            self._confirm_move(move)
        else:
            move.mismatch_count += 1
            self._delay_retry(move)

    def _verify_move(self, move: Move, reading: Values | None) -> None:
        if reading is not None and move.target.keys() <= reading.keys():
            self.position.record_verification(reading)
        if reading is None:
            move.failure_count += 1
        elif self.readback.accept_reading(reading, move):
            self.record_confirming_reading(move, reading)
            self.readback.record_settled_reading(reading)
            self.position.record_attained_values(reading)
            # Rounding would have given the same reading after the repeated write.
            move.has_other_writer |= self.position.detector.has_changed(
                reading, move.unexpected_reading or {}
            )
            self._confirm_move(move)
            return
        else:
            move.mismatch_count += 1
            if move.mismatch_count == MAX_BACKOFF_EXPONENT:
                self._context.warnings.append(
                    f"read_parameters returned {reading!r} after apply({move.target!r})"
                )
        self._delay_retry(move)

    def _plan_recheck(self, move: Move, reading: Values, read_seconds: float) -> None:
        """The repeated write of an edge would hide a writer that came between the first and its read-back."""
        origin = self.confirmed_move.last_reading if self.confirmed_move else None
        is_edge = self.position.is_exclusive and (move.token is not None or move.is_fall)
        if (
            is_edge
            and origin
            and not move.unexpected_reading
            and self.position.detector.has_changed(reading, origin)
        ):
            move.unexpected_reading, move.recheck_time = reading, self._next_call_time - read_seconds

    def _confirm_move(self, move: Move) -> None:
        if move.token is None and self.push.record_return():
            self.failures.assume_watchdog_ramp(self.push.token)
        move.finished_at = move.verified_at = self.confirmed_at = self._context.now
        self.confirmed_move, self.push.token = move, move.token
        self.failures.discard_replaced_writes()
        self.position.record_confirmation(move.target)

    def _delay_retry(self, move: Move) -> None:
        if move is self.move:
            backoff = 1 << min(move.failure_count + move.mismatch_count, MAX_BACKOFF_EXPONENT)
            fraction = backoff / (1 << MAX_BACKOFF_EXPONENT)
            self._next_call_time = self._context.now + self._context.configuration.trial_seconds * fraction

    def _resolve_write(self, write: UnresolvedWrite) -> bool:
        """Return whether `write` is resolved. It may have replaced `move`, which is then repeated."""
        context, call, move = self._context, write.call, self.move
        if not (call and is_resolved(call)) and not context.poll_deadline(write.expires_at):
            if write.token is not None and self._poll_repetition(write):
                self.push.assume_push(write.token)
                self._repeat_move()
            return False
        if call and call.finished_at is None:
            context.abandoned_calls.append(call)
        if call and isinstance(call.error, WriteRejectedError):
            return True
        if write.token is not None:
            if context.configuration.loop.fenced_actuator:
                return True  # The write that revokes the token replaces or excludes this one.
            self.push.assume_push(write.token)
        elif call and not (move and move.finished_at is not None and call.arguments[0] == move.target):
            self.failures.record_late_write(call.arguments[0])
        if move and not (call and call.arguments[0] == move.target and write.token is None):
            self._repeat_move()
        elif move and call and call.has_succeeded and move.finished_at is None:
            self._accept_late_write(call, move)
        return True

    def _accept_late_write(self, call: Call, move: Move) -> None:
        """An actuator whose every write outlasts the timeout would otherwise never confirm a move."""
        is_latest = (
            self.position.attempted_values == move.target and call.started_at >= self.position.attempted_since
        )
        if not is_latest or move.token is not None or (self._operation and self._state is not _State.WRITING):
            return
        if self._operation:
            self.failures.add_unresolved_write(self._operation.call, self._operation.token)
            self._operation = None
        self._finish_write(_Operation(_State.WRITING, call, move), move.target)

    def _poll_repetition(self, write: UnresolvedWrite) -> bool:
        """While a push may still take effect, it is overwritten once a trial, for a bounded time."""
        configuration, move = self._context.configuration, self.move
        if (
            configuration.loop.fenced_actuator
            or self.push.token is not None
            or (move and move.finished_at is None)
        ):
            return False
        # Without a move the tuner is running, and its own writes soon take over this job.
        seconds = configuration.max_hold_seconds if move else configuration.settings.lease_seconds
        time = self.position.schedule.written_at + configuration.trial_seconds
        return time < write.failed_at + seconds and self._context.poll_deadline(time)

    def _repeat_move(self) -> None:
        if self.move:
            # No sample of a slow read-back would be as recent as the ramp's last step.
            if not (
                self._context.has_slow_readback
                and self.position.is_mid_ramp
                and self.position.is_continuing(self.move)
            ):
                self.position.values = None
            self.move.finished_at = self.position.attempted_values = None
            self.move.awaits_source = False
            self.move.written_at = self.move.earlier_written_at = math.inf
            self.position.expire_reading()
            if self._operation:  # It started earlier, so its success must not confirm `move`.
                self._operation.move = Move(self.move.target)
