"""Drives the actuator to a target and decides whether a push can still be in force.

Invariants:
- Every write is within the owner's limits, and within the slew limits if the position is known.
  Only a return may start from an unknown position. A ramp continues from its own unrounded position
  until a reading contradicts that, and waits while another process ramps to the same target.
- `push_token` is set from before the first write under a token until a write without a token is
  confirmed. It is set again if an earlier write under that token may have taken effect since.
- A write that failed or timed out is unresolved until it returns or `max_apply_seconds` elapses.
- A sample confirms only a write that precedes it. With a slow read-back, the planned moves of a hold count
  once `apply` returns, and `SampleChecker` checks them afterwards. Any other move waits for a sample.
- While a push may be in force, a reading confirms a move only if it tells the push from neutral.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from enum import Enum, auto

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.context import MAX_SAMPLE_WAIT_TRIALS, Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.marker import Marker
from vantra.agent.ramp import RampSchedule, StepReader, WriterDetector
from vantra.agent.ramp_path import RampPath, is_between
from vantra.agent.readback import compute_tolerance, is_clamped, is_plausible_rounding
from vantra.agent.step_gate import StepGate
from vantra.agent.write_journal import WriteJournal

# A restore without a position is direct after this many failed calls. The end of a push does not wait.
MAX_POSITION_FAILURE_COUNT = 3
MAX_BACKOFF_EXPONENT = 4
# The tuner may run several trials in each one for which a sample is awaited.
MAX_EARLIER_TARGET_COUNT = 4 * MAX_SAMPLE_WAIT_TRIALS
# One reversal of a ramp may be a fence or a restart of the actuator. A controller repeats it.
MIN_REVERSAL_COUNT = 2
FLOAT32_TOLERANCE = 2**-23
# So that rounding errors leave no remainder after a ramp's last step.
_STEP_MARGIN_SECONDS = 1e-5


@dataclass(slots=True)
class Move:
    """A transition to `target`: one write or a ramp, repeated until it is confirmed."""

    target: Values
    token: int | None = None  # Set if `target` is a push.
    ignores_dwell: bool = False
    is_fall: bool = False  # From a push to neutral; the steps of its ramp carry the push's token.
    is_planned: bool = False  # A fall at its pulse's planned end.
    is_entry: bool = False  # From the tuner's parameters into a hold.
    is_optional: bool = False  # It ends no push, so a write of the tuner or a controller supersedes it.
    has_other_writer: bool = False  # Between two of its writes, a reading has shown another writer.
    # Of an edge: a read-back that showed neither its origin nor its target, unless it was still changing.
    unexpected_reading: Values | None = None
    recheck_time: float = math.inf  # When to read again, before the write is repeated.
    written_values: Values | None = None  # Of its last successful write.
    started_at: float | None = None
    written_at: float = math.inf  # When a write of `target` first succeeded.
    finished_at: float | None = None
    is_deferred: bool = False  # It has finished without a sample.
    failure_count: int = 0  # Calls that raised or timed out.
    mismatch_count: int = 0  # Read-backs that differed from `target`.
    last_reading: Values | None = None  # Of the last read-back after a write.
    compared_sample_time: float = -math.inf  # When that was measured.
    may_round_to_neutral: bool = False  # For a push that measures a level, and clears no amplitude.
    follows_tuner: bool = False  # `target` is from a trial after the hold, and was never read back.
    yields_to_writer: bool = False  # The hold is over, so another writer's values are as good as `target`.
    expects_writer: bool = False  # A controller, or a tuner that keeps no records, may be running.
    reversal_times: set[float] = field(default_factory=set)  # Of the steps undone since a failed write.
    adopted_values: Values = field(default_factory=dict)  # Its values, which replace the tuner's.
    awaits_source: bool = False  # After the hold, it was written, but the read-back is unavailable.
    seen_sample_time: float = -math.inf  # Of the last read-back that `awaits_source` followed from.
    verified_at: float = -math.inf  # Of the last read-back that matched.
    verified_until: float = -math.inf  # When that read-back is too old to end a phase.
    earliest_start: float = -math.inf  # Until then, only the reads that its first write needs are made.
    planned_end: float = math.inf  # When the next move is due.
    earlier_targets: deque[Values] = field(default_factory=lambda: deque(maxlen=MAX_EARLIER_TARGET_COUNT))
    earlier_written_at: float = math.inf  # When one of those was first written, unless a push may follow it.

    def replace_target(self, target: Values) -> None:
        """Follow the tuner to `target`. A sample of its earlier values still shows that a push has ended."""
        target = target | self.adopted_values
        if target != self.target:
            self.earlier_targets.append(self.target)
            self.earlier_written_at = min(self.earlier_written_at, self.written_at)
            self.target, self.written_at = target, math.inf
            self.awaits_source &= self.follows_tuner  # Otherwise nobody has written `target`.


class _ReadPurpose(Enum):
    BASELINE = auto()  # After a write, for `WriterDetector`.
    POSITION = auto()  # Before a write.
    VERIFICATION = auto()
    RECHECK = auto()  # Of `Move.unexpected_reading`.
    AVAILABILITY = auto()  # While `Move.awaits_source`.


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
    is_assumed: bool = False  # A watchdog may have made it.
    is_counted: bool = False  # In `Actuator.late_write_count`.


def _is_resolved(call: Call) -> bool:
    if call.finished_at is None:
        return False
    return call.error is None or isinstance(call.error, WriteRejectedError)


class Actuator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.move: Move | None = None  # None while the tuner controls the actuator.
        self.is_exclusive = False  # Whether neither the tuner nor another process of the loop can write.
        self.position: Values | None = None  # Unrounded.
        self.confirmed_move: Move | None = None  # The last one.
        self.changed_at = -math.inf
        self.confirmed_at = -math.inf
        self.succeeded_at = -math.inf  # When a write last succeeded.
        self.failed_write_started_at = -math.inf  # Of the last one that failed or timed out.
        self.late_writes: list[LateWrite] = []  # Those without a token that no confirmed move has replaced.
        self.late_write_count = 0  # Writes that may have added a push by overtaking one another.
        self.push_token: int | None = None
        self.push_deadline = 0.0
        self.push_levels: tuple[Values, ...] = ()  # The latest experiment's neutral, and then its targets.
        self.rounded_readings: dict[tuple[str, float], float] = {}  # By parameter and target.
        self._confirming_readings: dict[tuple[str, float], float] = {}  # Likewise, also within the tolerance.
        # Each parameter and direction in which a read-back has confirmed a write, also in earlier holds.
        self._confirmed_directions: set[tuple[str, bool]] = set()
        self.hold_moves: list[Move] = []  # Those that have started in this hold, unless a sample refutes one.
        self.unchecked_call: Call | None = None  # A read-back whose sample predates the last write.
        self.has_long_scrapes = False  # A sample has shown a write of over a trial after its timestamp.
        self.noisy_names: set[str] = set()  # Parameters whose read-back varies between two writes.
        self._settled_readings: dict[str, set[float]] = {}  # By parameter, since the agent took control.
        self.revoked_token: int | None = None  # Sent with writes until one is confirmed.
        self.journal = WriteJournal(context)
        self.step_gate = StepGate(context)
        self._call: Call | None = None
        self._call_move: Move | None = None
        self._call_token: int | None = None  # Set if the write's values may be part of a push.
        self._call_position: Values = {}  # Of the write, before rounding.
        self._written_position: Values = {}  # Likewise, of the last write that succeeded.
        self._written_reading: Values | None = None  # Taken directly after that write.
        self._read_purpose = _ReadPurpose.POSITION
        self._schedule = RampSchedule(context)
        self._detector = WriterDetector(context)
        self._path = RampPath(context)
        self._step_reader = StepReader(context)
        self._attempted_values: Values | None = None  # Of every write since `_attempted_since`.
        self._attempted_since = math.inf
        self._is_mid_ramp = False  # The last write was short of its target, so no dwell time applies.
        self._is_displaced = False  # From a write under a token until the next confirmed move without one.
        self._has_missed_deadline = False
        self._adopted_at = -math.inf  # Until then, another process may have been writing.
        self._tuner_written_at = -math.inf
        self._position_read_at = -math.inf
        self._next_call_time = -math.inf
        self._skipped_at = -math.inf  # When another process was last seen, or first looked for.
        self._unresolved_writes: list[_UnresolvedWrite] = []

    @property
    def has_neutral_proof(self) -> bool:
        """Whether no push is in force and none can take effect later."""
        if self.push_token is not None or self.revoked_token is not None:
            return False
        return self._context.configuration.loop.fenced_actuator or not self.is_push_write_pending

    @property
    def awaits_only_watchdog(self) -> bool:
        """Whether the push has ended, and only a step that a watchdog may have sent withholds the proof."""
        return self.push_token is None and all(write.is_assumed for write in self._unresolved_writes)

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
    def next_position(self) -> Values | None:
        """`position` after the write that is in progress, if any."""
        return self._call_position if self._call and self._call.kind is CallKind.APPLY else self.position

    @property
    def resolution_time(self) -> float:
        """The time by which every write that failed or timed out is resolved."""
        return max((write.expires_at for write in self._unresolved_writes), default=-math.inf)

    def start_move(
        self, target: Values, token: int | None = None, ignores_dwell: bool = False, is_fall: bool = False
    ) -> Move:
        if self.move is None:
            self._position_read_at = -math.inf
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
                error = abs(value - self.get_expected_reading(name, target[name]))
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
            return self.get_expected_reading(name, target)
        reading = self._confirming_readings.get((name, target), target)
        parameter = self._context.configuration.loop.parameters[name]
        offset = self._confirming_readings.get((name, parameter.neutral), math.inf) - parameter.neutral
        if abs(offset) <= compute_tolerance(parameter, parameter.neutral):  # The read-back's own error.
            reading = min(reading, reading - offset, key=lambda value: abs(value - target))
        return target if math.isclose(reading, target, rel_tol=FLOAT32_TOLERANCE, abs_tol=1e-12) else reading

    def release_control(self) -> None:
        """Return the actuator to the tuner."""
        self.move = self.position = None
        self._detector, self._is_mid_ramp = WriterDetector(self._context), False
        self._written_position, self._written_reading = {}, None
        self._path = RampPath(self._context)
        self._step_reader.cancel_read()
        self.step_gate.clear_tuner_activity()
        self.rounded_readings.clear()
        self._confirming_readings.clear()
        self._settled_readings.clear()
        self.hold_moves, self.unchecked_call = [], None

    def record_settled_reading(self, reading: Values) -> None:
        """Record values at which the actuator has come to rest. They bound its step."""
        for name, value in reading.items():
            if math.isfinite(value):
                self._settled_readings.setdefault(name, set()).add(value)

    def record_confirming_reading(self, move: Move, reading: Values) -> None:
        move.last_reading = reading
        self._detector.record_reading(reading)
        for name in move.target.keys() & reading.keys():
            self.record_confirming_value(name, move.target[name], reading[name])

    def record_confirming_value(self, name: str, target: float, value: float) -> None:
        self._confirming_readings[name, target] = value
        parameter = self._context.configuration.loop.parameters.get(name)
        is_push = any(level.get(name) == target for level in self.push_levels[1:])
        if (
            parameter
            and is_push
            and target != parameter.neutral
            and (name, target) not in self.rounded_readings
        ):
            self._confirmed_directions.add((name, target > parameter.neutral))

    def has_confirming_reading(self, name: str, target: float) -> bool:
        return (name, target) in self._confirming_readings

    def has_confirmed_push(self, target: Values) -> bool:
        """Return whether a reading has shown `target`, or an earlier push in its direction."""
        return all(
            target[name] == parameter.neutral
            or self.has_confirming_reading(name, target[name])
            or (name, target[name] > parameter.neutral) in self._confirmed_directions
            for name, parameter in self._context.configuration.loop.parameters.items()
            if name in target
        )

    def distrust_writes(self) -> None:
        """Call if a sample contradicts a write. The remaining moves of the hold then wait for one."""
        self.hold_moves = []
        self._confirmed_directions.clear()

    def record_tuner_write(self, time: float) -> None:
        """A scraped sample would show too late that the tuner has moved the actuator."""
        if self._context.has_dated_readback and time != self._tuner_written_at:
            self._tuner_written_at, self.position = time, None

    def revoke_token(self, token: int) -> None:
        self.revoked_token = max(token, self.revoked_token or 0)

    def adopt_levels(self, marker: Marker) -> None:
        """Judge read-backs as the incarnation that saved `marker` did."""
        self.push_levels = marker.push.levels if marker.push else ()
        if marker.hold or marker.tuner_values:
            self._adopted_at = self._context.now
        if marker.hold:
            self.journal.adopt_hold(marker.hold, has_push=marker.push is not None)
            for name, reading in (marker.hold.neutral_readings or {}).items():
                self.rounded_readings[name, marker.hold.neutral_values[name]] = reading

    def adopt_push(self, token: int, is_write_pending: bool) -> None:
        """Take responsibility for a push of an earlier incarnation."""
        context = self._context
        self._assume_push(token)
        self.changed_at, self._adopted_at, self.position = context.now, context.now, None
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
        max_delay = max(configuration.trial_seconds, self._schedule.step_seconds)
        self.changed_at, self._skipped_at = min(self.changed_at, now), min(self._skipped_at, now)
        self._next_call_time = min(self._next_call_time, now + max_delay)
        self._adopted_at = min(self._adopted_at, now)
        self._has_missed_deadline |= self._is_displaced and now >= self.push_deadline
        call, move = self._call, self._call_move
        if call and move and (call.finished_at is not None or self._poll_timeout(call, move)):
            self._call = None
            if call.kind is CallKind.APPLY:
                self._finish_write(call, move, self._call_position)
            else:
                self._finish_readback(call, move)
        self.journal.save_record()
        if self._unresolved_writes:
            self._unresolved_writes = [w for w in self._unresolved_writes if not self._resolve_write(w)]

    def start_next_call(self, is_marker_saved: bool) -> None:
        """Start the next write or read-back of `move`, if one is due."""
        context, move = self._context, self.move
        configuration = context.configuration
        if move is None or move.finished_at is not None or self._call is not None:
            return
        if move.awaits_source:  # Repetitions could not be confirmed, and would only disturb the tuner.
            if context.poll_deadline(self._next_call_time):
                self._start_readback(move, _ReadPurpose.AVAILABILITY)
            return
        has_ramp = configuration.ramp_seconds > 0
        detects_writers = context.has_readback and not self.is_exclusive and (has_ramp or move.is_optional)
        is_stepping = self._is_mid_ramp and self._is_continuing(move) and self.position is not None
        if is_stepping and not (move.is_optional or move.has_other_writer) and self._schedule.has_slow_reads:
            detects_writers = False  # The move has a deadline, and a process that resumes waits for it.
        if is_stepping and context.has_readback and not detects_writers:
            self._poll_step_reading(move)
        may_lose_position = self._is_mid_ramp and bool(self._unresolved_writes or move.failure_count)
        if (
            detects_writers or (may_lose_position and context.has_readback)
        ) and self._detector.needs_baseline:
            self._start_readback(move, _ReadPurpose.BASELINE)
            return
        if move.recheck_time < math.inf and context.poll_deadline(
            min(move.recheck_time, self._next_call_time)
        ):
            move.recheck_time = math.inf
            self._start_readback(move, _ReadPurpose.RECHECK)
            return
        # A delayed step must not reverse the ramp into a hold.
        if not context.poll_deadline(self._next_call_time) or (
            move.is_entry and has_ramp and self._unresolved_writes
        ):
            return
        skip_end = self._skipped_at + self._schedule.step_seconds
        if detects_writers and has_ramp and not context.poll_deadline(skip_end):
            return
        is_first_write = move.started_at is None and move.target != self.position
        ignores_dwell = move.ignores_dwell or self._is_mid_ramp
        dwell_end = self.changed_at + configuration.loop.min_dwell_seconds
        if is_first_write and not ignores_dwell and not context.poll_deadline(dwell_end):
            return
        if not context.poll_deadline(move.earliest_start - self._schedule.read_seconds):
            return
        # After a pause, a watchdog or the fence may have moved the actuator.
        is_outdated = self.position is None or not self._schedule.is_recent(self._schedule.written_at)
        needs_reading = detects_writers or (has_ramp and context.has_readback and is_outdated)
        # A reading expires too: a dwell time, a marker's save or a pause may follow it.
        if needs_reading and not self._schedule.is_recent(self._position_read_at):
            self._start_readback(move, _ReadPurpose.POSITION)
            return
        if not context.poll_deadline(move.earliest_start):
            return
        position = move.target
        if has_ramp and self.position is not None:
            seconds = self._schedule.compute_step_seconds(self._is_continuing(move))
            position = configuration.compute_ramp_step(self.position, position, seconds)
            position = configuration.owner_limits.clamp_values(position)
        if position != move.target and not self.step_gate.check_step():
            # The agent is working, so a watchdog must not take over.
            self.push_deadline = max(self.push_deadline, context.now + configuration.trial_seconds)
            self._position_read_at = -math.inf
            self._next_call_time = context.now + self._schedule.step_seconds
            context.poll_deadline(self._next_call_time)
            return
        self._start_write(move, position, is_marker_saved)

    def _poll_step_reading(self, move: Move) -> None:
        call = self._step_reader.poll_reading(self._schedule.written_at, self._next_call_time)
        if call and call.measured_at >= self._path.started_at and move.target.keys() <= call.result.keys():
            is_current = call.measured_at >= self._schedule.written_at
            if self._check_step_reading(move, call.result) and is_current:
                self.position = self._correct_reading(call.result)

    def _check_step_reading(self, move: Move, reading: Values) -> bool:
        """Return whether `reading`, which follows a step of `move`, shows the actuator off its ramp."""
        if not self._is_mid_ramp:
            return False
        if not self._path.check_reading(reading):
            return move.token is None and self._path.has_jumped(reading)
        move.has_other_writer = True
        if self.is_exclusive and move.is_fall and not self.list_mismatches(reading, move.target):
            move.failure_count += 1  # A fence or a watchdog has ended the push, which leaves the hold intact.
        elif self.is_exclusive and (move.token is not None or move.is_fall):
            move.unexpected_reading = reading
        return True

    def _is_continuing(self, move: Move) -> bool:
        """Return whether the last write was a step of `move`, and no pause has followed it."""
        return move.started_at is not None and self._schedule.is_recent(self._schedule.written_at)

    def _start_write(self, move: Move, position: Values, is_marker_saved: bool) -> None:
        context, configuration = self._context, self._context.configuration
        token = move.token if position == move.target or move.token is not None else self.push_token
        if (token is not None or (move.is_entry and move.started_at is None)) and not is_marker_saved:
            return
        values = context.resolution.round_ramp_step(configuration.loop, position, move.target)
        self._call_token = token
        if token is not None:
            move.earlier_written_at = math.inf
        for write in self._unresolved_writes:
            if (write.token is None) != (token is None) and not write.is_counted:
                write.is_counted = True
                self.late_write_count += 1
        if token is not None and move.token is None:
            self.push_deadline = max(self.push_deadline, context.now + configuration.trial_seconds)
        if token is None or (move.token is None and not move.is_fall):
            # Between neutral and the tuner's values, no part of the push is left for a fence to end.
            is_fenced_step = (
                token is not None
                and configuration.loop.fenced_actuator
                and not is_between(values, configuration.loop.get_neutral_values(), move.target)
            )
            seconds = self.push_deadline - context.now if is_fenced_step else None
            actuation = Actuation(values, None, seconds, self.revoked_token)
        else:
            self.push_token, self._is_displaced = token, True
            actuation = Actuation(values, token, self.push_deadline - context.now)
        if move.started_at is None:
            move.started_at = context.now
            if move.is_entry or (self.hold_moves and self.is_exclusive):
                self.hold_moves.append(move)
        if configuration.ramp_seconds:
            self._path.record_attempt(self.position, values)
        if values != self._attempted_values:
            self._attempted_values, self._attempted_since = values, context.now
        self._position_read_at, self._call_position = -math.inf, position
        self.journal.record_write(actuation)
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
        if call.kind is CallKind.APPLY:  # It is repeated, and still counts if it succeeds later.
            return call.started_at + context.call_timeout_seconds
        backoff = 1 << min(move.failure_count, MAX_BACKOFF_EXPONENT)
        # A longer wait would only delay the retry after the actuator has recovered.
        max_seconds = max(context.call_timeout_seconds, context.configuration.max_apply_seconds)
        return call.started_at + min(context.call_timeout_seconds * backoff, max_seconds)

    def _start_readback(self, move: Move, purpose: _ReadPurpose) -> None:
        self._read_purpose = purpose
        self._call, self._call_move = self._context.start_call(CallKind.READ_PARAMETERS), move

    def _finish_write(self, call: Call, move: Move, position: Values) -> None:
        context, configuration = self._context, self._context.configuration
        actuation: Actuation = call.arguments[0]
        self._schedule.record_write(call.started_at, call.has_succeeded)
        self.step_gate.record_write(call.has_succeeded)
        if not isinstance(call.error, WriteRejectedError):
            self._is_mid_ramp = actuation != move.target
            if position != self.position:
                self.changed_at = context.now
        elif configuration.loop.fenced_actuator:
            move.is_fall = False  # The fence may have revoked the token, which the other steps then omit.
        if not call.has_succeeded:
            if call.finished_at is None:
                context.warnings.append(f"apply({dict(actuation)!r}) timed out")
            if not _is_resolved(call):
                self._add_unresolved_write(call, self._call_token)
            self.failed_write_started_at = call.started_at
            move.reversal_times.clear()
            self.journal.record_write(None)
            self.position = None  # Even after a rejection, since a fence may have moved the actuator.
            move.failure_count += 1
            self._delay_retry(move)
            self._next_call_time = min(self._next_call_time, call.started_at + configuration.trial_seconds)
            return
        self.position = self._written_position = move.written_values = dict(position)
        self._path.record_success(dict(actuation))
        self.succeeded_at = context.now
        self._detector.reset_baseline()
        self._written_reading = None
        if actuation.revoked_token == self.revoked_token:
            self.revoked_token = None
        move.written_at = min(move.written_at, context.now) if position == move.target else math.inf
        if move is not self.move:
            return
        if position != move.target:
            remaining_seconds = configuration.compute_travel_seconds(position, move.target)
            self._next_call_time = self._schedule.compute_next_step_time(
                remaining_seconds + _STEP_MARGIN_SECONDS
            )
        elif context.has_readback:
            self._start_readback(move, _ReadPurpose.VERIFICATION)
        else:
            self._confirm_move(move)

    def _finish_readback(self, call: Call, move: Move) -> None:
        if call.finished_at is None:
            self._context.abandoned_calls.append(call)
        # A call is collected after its deadline only if the process was paused, so its result is that old.
        read_at = min(self._context.now, self._compute_call_deadline(call, move))
        is_complete = call.result is not None and move.target.keys() <= call.result.keys()
        changed_at = self.changed_at if self.position is not None else min(self.succeeded_at, move.written_at)
        changed_at = max(changed_at, self._adopted_at, self._tuner_written_at)
        is_stale = call.measured_at < min(changed_at, call.started_at)
        reading = call.result if is_complete and not is_stale else None
        if is_complete:
            self.step_gate.record_sample(call.measured_at)
        if is_complete and call.sample_times:
            is_return = move.token is None and not move.is_entry
            needs_position = is_stale and (self.position is None or not self._is_continuing(move))
            includes_own_write = is_return and needs_position
            reading = self.journal.infer_reading(call, self._adopted_at, includes_own_write) or reading
        max_age_seconds = MAX_SAMPLE_WAIT_TRIALS * self._context.configuration.trial_seconds
        is_available = is_complete and (
            call.started_at - call.measured_at <= max_age_seconds
            or self._context.is_later_sample(call.measured_at, move.seen_sample_time)
        )
        if self._read_purpose is _ReadPurpose.AVAILABILITY:
            move.awaits_source &= not is_available
            self._delay_retry(move)
            return
        if self._read_purpose is _ReadPurpose.VERIFICATION and move.yields_to_writer:
            is_written = move is self.move and (move.follows_tuner or move.written_values == move.target)
            move.awaits_source = is_written and not (is_available or self._unresolved_writes)
            move.seen_sample_time = call.measured_at if is_complete else move.seen_sample_time
        precedes_write = self._read_purpose is _ReadPurpose.POSITION
        if is_complete and self._is_awaited_sample(move, call):
            self._read_purpose = _ReadPurpose.VERIFICATION
        if move is not self.move:
            pass  # The next move starts its own read.
        elif self._read_purpose is _ReadPurpose.VERIFICATION and (
            call.measured_at < min(move.written_at, call.started_at)
        ):
            self._handle_early_sample(move, call)
        elif self._read_purpose is _ReadPurpose.VERIFICATION:
            self._position_read_at = read_at if is_complete else -math.inf
            move.compared_sample_time = call.measured_at
            self._verify_move(move, call.result)
            if precedes_write:  # A delay would let the position expire, and each new sample would repeat it.
                self._next_call_time = -math.inf
            if is_complete and move.finished_at is None:
                self._plan_recheck(move, call.result, read_at - call.started_at)
        elif self._read_purpose is _ReadPurpose.RECHECK:
            if is_complete and self._detector.has_changed(call.result, move.unexpected_reading or {}):
                move.unexpected_reading = None  # The actuator is settling; another writer's value would last.
        elif self._read_purpose is _ReadPurpose.BASELINE:
            self._schedule.read_seconds = read_at - call.started_at
            self._adopt_baseline(move, reading)
        else:
            self._position_read_at, self._schedule.read_seconds = read_at, read_at - call.started_at
            if is_complete and reading is None and self._awaits_first_sample():
                self._position_read_at = -math.inf
                self._delay_retry(move)
            elif reading is None:
                self._handle_missing_position(move)
            else:
                self._adopt_position(move, reading)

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

    def _awaits_first_sample(self) -> bool:
        """Return whether a ramp must wait to learn where another process has left the actuator."""
        configuration = self._context.configuration
        timeout_time = self._adopted_at + MAX_SAMPLE_WAIT_TRIALS * configuration.trial_seconds
        is_first_write = self.position is None and self.succeeded_at <= self._adopted_at
        return is_first_write and configuration.ramp_seconds > 0 and self._context.now < timeout_time

    def _handle_early_sample(self, move: Move, call: Call) -> None:
        """The sample predates the write. It may even predate a push, and so proves nothing."""
        context = self._context
        if not context.has_slow_readback:  # A later sample costs another write and read, which may be slow.
            call_seconds = self._schedule.write_seconds + context.now - call.started_at
            context.record_sample_age(call.started_at - call.measured_at + 2 * call_seconds)
        is_planned = move.token is not None or move.is_planned or self.push_token is None
        if context.has_slow_readback and self.is_exclusive and self.hold_moves and is_planned:
            move.is_deferred, self.unchecked_call = True, call
            self._confirm_move(move)
        elif call.measured_at >= move.earlier_written_at and any(
            target not in self.push_levels[1:] and not self.list_mismatches(call.result or {}, target)
            for target in move.earlier_targets
        ):
            self._confirm_move(move)
        else:
            move.mismatch_count += 1
            self._delay_retry(move)

    def _adopt_baseline(self, move: Move, reading: Values | None) -> None:
        self._detector.record_reading(reading)
        if reading and self._check_first_reading(move, reading):
            self.position = self._correct_reading(reading)
            self._skip_step()
        elif self._is_continuing(move):
            self._written_reading = reading if self.position is self._written_position else None
        elif not self.is_exclusive:
            if reading and not self._is_reading_of(reading, self.position):
                self.position = self._correct_reading(reading)
            self._skip_step()  # Another process's ramp shows within one step.

    def _check_first_reading(self, move: Move, reading: Values) -> bool:
        """Like `_check_step_reading`, for the first reading after a write, which has no baseline."""
        if self._schedule.is_recent(self.succeeded_at):
            return self._check_step_reading(move, reading)
        has_other_writer = not self.is_exclusive and self._path.check_settled_reading(reading)
        move.has_other_writer |= has_other_writer
        return has_other_writer

    def _adopt_position(self, move: Move, reading: Values) -> None:
        detector, last_step = self._detector, self.position
        if move.token is not None and move.started_at is not None and last_step:
            expected = self._attempted_values or last_step
            # Another writer has ended the push; a further step repeats it.
            move.failure_count += bool(self.list_mismatches(reading, expected))
        if self.is_exclusive or detector.baseline is None:
            is_moved = not self._is_reading_of(reading, last_step) and (
                self.is_exclusive or not self._is_continuing(move)
            )
            if not self.is_exclusive:
                is_moved |= self._check_first_reading(move, reading)
        else:
            is_moved = detector.has_changed(reading, detector.baseline)
            # A write that failed may have taken effect.
            move.has_other_writer |= is_moved and detector.has_changed(
                reading, self._attempted_values or detector.baseline
            )
            self._yield_to_writer(move, reading, detector.baseline)
            is_ramping = last_step and self._context.configuration.ramp_seconds and reading != move.target
            if is_ramping and detector.detect_other_ramp(reading, move.target):
                is_moved = True
                self._skip_step()
        if is_moved or last_step is None:
            self.position = self._find_own_step(reading) or self._correct_reading(reading)
        detector.record_reading(reading)

    def _yield_to_writer(self, move: Move, reading: Values, baseline: Values) -> None:
        """Adopt the values that a controller or the tuner keeps moving away from the target.

        A ramp would never reach its target against that writer. A slow or stuck actuator does not move away.
        """
        context = self._context
        may_be_own_write = self._unresolved_writes or context.now < context.watchdog_active_until
        if not move.expects_writer or move.follows_tuner or may_be_own_write:
            return
        values = context.configuration.owner_limits.clamp_values(self._correct_reading(reading))
        for name in values.keys() & baseline.keys() & move.target.keys():
            target = move.target[name]
            error_growth = abs(reading[name] - target) - abs(baseline[name] - target)
            if error_growth > 2 * compute_tolerance(context.configuration.loop.parameters[name], target):
                move.reversal_times.add(self.succeeded_at)
                if len(move.reversal_times) >= MIN_REVERSAL_COUNT:
                    move.adopted_values[name] = values[name]
        move.replace_target(move.target)

    def _handle_missing_position(self, move: Move) -> None:
        is_undisturbed = (
            self.is_exclusive and self._context.watchdog_active_until <= self._schedule.written_at
        )
        if not (is_undisturbed or self._is_continuing(move) or self.step_gate.is_waiting):
            self.position = None
        if move.token is not None and move.started_at is not None:
            self.position = None  # Another writer may have ended the push during a pause.
        is_outbound = move.token is not None or move.is_entry
        can_wait = self.push_token is None and move.failure_count < MAX_POSITION_FAILURE_COUNT
        if self.position is None and self._context.configuration.ramp_seconds and (is_outbound or can_wait):
            move.failure_count += 1
            self._position_read_at = -math.inf
            self._delay_retry(move)

    def _is_reading_of(self, reading: Values, position: Values | None) -> bool:
        loop = self._context.configuration.loop
        return position is not None and self._context.resolution.is_reading_of(loop, reading, position)

    def _find_own_step(self, reading: Values) -> Values | None:
        """Return the unrounded position that `reading` stands for, from which the ramp continues."""
        if not self._is_mid_ramp:
            return None
        if reading == self._written_reading:
            return self._written_position
        loop, resolution = self._context.configuration.loop, self._context.resolution
        values = self._correct_reading(reading)
        steps = (self._written_position, self._call_position)
        return next((x for x in steps if resolution.round_values(loop, x, {}) == values), None)

    def _correct_reading(self, reading: Values) -> Values:
        loop, resolution = self._context.configuration.loop, self._context.resolution
        return {n: resolution.correct_reading(loop, n, reading[n]) for n in loop.parameters if n in reading}

    def _skip_step(self) -> None:
        self._skipped_at, self._position_read_at = self._context.now, -math.inf

    def _verify_move(self, move: Move, reading: Values | None) -> None:
        if reading is not None and move.target.keys() <= reading.keys():
            self._detector.record_reading(reading)
            self.position = self._correct_reading(reading)
        if reading is None:
            move.failure_count += 1
        elif self._accept_reading(reading, move):
            # Rounding would have given the same reading after the repeated write.
            move.has_other_writer |= self._detector.has_changed(reading, move.unexpected_reading or {})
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
        is_edge = self.is_exclusive and (move.token is not None or move.is_fall)
        if is_edge and origin and not move.unexpected_reading and self._detector.has_changed(reading, origin):
            move.unexpected_reading, move.recheck_time = reading, self._next_call_time - read_seconds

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
        self._path.record_attained_values(reading)
        return True

    def _may_be_rounded(self, name: str, value: float, move: Move) -> bool:
        """The readings at neutral and at the pre-hold parameters are known from before the push."""
        target = move.target[name]
        if self.push_token is not None and self.push_levels:
            is_known = target == self.push_levels[0].get(name) if move.token else not move.follows_tuner
            if is_known or (name, target) in self.rounded_readings:
                return False
        return self.is_rounding(name, value, move)

    def is_rounding(self, name: str, value: float, move: Move) -> bool:
        """Return whether an actuator that shows `value` may have rounded the target of `move`."""
        parameter, target = self._context.configuration.loop.parameters[name], move.target[name]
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

    def get_expected_reading(self, name: str, target: float) -> float:
        return self.rounded_readings.get((name, target), target)

    def _is_ambiguous(self, name: str, value: float, target: float) -> bool:
        """Return whether `value` is at least as near to the level that the move leaves as to `target`."""
        if self.push_token is None:
            return False
        expected = self.get_expected_reading(name, target)
        p = self._context.configuration.loop.parameters[name]
        neutral, *targets = self.push_levels or ({name: level} for level in (p.neutral, p.low, p.high))
        is_rise = self.move is not None and self.move.token is not None
        levels = [neutral] if is_rise else [x for x in targets if x.get(name) != neutral.get(name)]
        others = {self.get_expected_reading(name, x[name]) for x in levels if name in x} - {expected}
        return any(abs(value - other) <= abs(value - expected) for other in others)

    def _confirm_move(self, move: Move) -> None:
        if move.token is None:
            if self._has_missed_deadline:
                self._assume_watchdog_ramp()
            self._is_displaced = self._has_missed_deadline = False
        move.finished_at = move.verified_at = self.confirmed_at = self._context.now
        self.late_writes = [write for write in self.late_writes if write.time > self.confirmed_at]
        self.position, self.confirmed_move = move.target, move
        self.push_token = move.token
        self._position_read_at = -math.inf
        self._path.clear_path()
        self._step_reader.cancel_read()

    def _assume_watchdog_ramp(self) -> None:
        """Past the deadline a watchdog may have been ramping too, and its last step may still land."""
        configuration, now = self._context.configuration, self._context.now
        if configuration.ramp_seconds and not configuration.loop.fenced_actuator:
            seconds = configuration.assumed_apply_seconds
            self._unresolved_writes.append(
                _UnresolvedWrite(None, self.push_token, now, now + seconds, is_assumed=True)
            )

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
        elif move and call and call.has_succeeded and move.finished_at is None:
            self._accept_late_write(call, move)
        return True

    def _accept_late_write(self, call: Call, move: Move) -> None:
        """An actuator whose every write outlasts the timeout would otherwise never confirm a move."""
        is_latest = self._attempted_values == move.target and call.started_at >= self._attempted_since
        if not is_latest or move.token is not None or (self._call and self._call.kind is not CallKind.APPLY):
            return
        if self._call:
            self._add_unresolved_write(self._call, self._call_token)
            self._call = None
        self._finish_write(call, move, move.target)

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
        time = self._schedule.written_at + configuration.trial_seconds
        return time < write.failed_at + seconds and self._context.poll_deadline(time)

    def _repeat_move(self) -> None:
        if self.move:
            # No sample of a slow read-back would be as recent as the ramp's last step.
            if not (self._context.has_slow_readback and self._is_mid_ramp and self._is_continuing(self.move)):
                self.position = None
            self.move.finished_at = self._attempted_values = None
            self.move.awaits_source = False
            self.move.written_at = self.move.earlier_written_at = math.inf
            self._position_read_at = -math.inf
            if self._call:  # It started earlier, so its success must not confirm `move`.
                self._call_move = Move(self.move.target)
