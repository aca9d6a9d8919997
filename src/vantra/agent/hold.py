"""One hold: take over from the tuner, stay at neutral, report the readings, restore the parameters.

    SCHEDULED -> DRAINING -> ENTERING -> HELD -> EXITING -> FINISHED

Invariants:
- New trials wait from DRAINING until FINISHED. That interval ends by `deadline`, which is set on
  the local clock when DRAINING starts and which no message changes.
- The agent writes nothing while a trial or another controller is running, nor before its marker is saved.
- A loop that pushes holds at the fleet's neutral, from which the service describes every push.
- Exactly one observation is submitted, also for a hold that is refused.
"""

import math
from enum import IntEnum, auto

from msgspec.structs import replace

from vantra.agent.actuator import Actuator
from vantra.agent.alignment import Alignment
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.controller import Controller
from vantra.agent.late_samples import LateSamples
from vantra.agent.limits import Values
from vantra.agent.marker import HoldMarker
from vantra.agent.marker_writer import MarkerWriter
from vantra.agent.move import Move
from vantra.agent.ordinary_readings import OrdinaryReadings
from vantra.agent.outbox import Outbox
from vantra.agent.position_monitor import PositionMonitor
from vantra.agent.ramp import RAMP_STEPS_PER_TRIAL
from vantra.agent.sampling import Sample, SampleLog
from vantra.agent.sender import Sender
from vantra.agent.tuner_state import CLOCK_RATE_MARGIN, TunerState
from vantra.protocol.records import Observation, VoidReason
from vantra.protocol.rounds import Experiment, Hold, HoldPosition

MAX_ENTRY_FAILURE_COUNT = 4
# If the actuator keeps failing, the tuner resumes after this many call timeouts.
EXIT_TIMEOUT_CALLS = 4
# A hold outlasts its planned end by at most this many trials, for the clock's error or the final read-back.
MAX_END_DELAY_TRIALS = 0.25
STALE_READ_RETRY_TRIALS = 0.1
# From this long before a watchdog would take over a restore, the marker follows the restore's progress.
RESTORE_PROGRESS_TRIALS = 2


class HoldPhase(IntEnum):
    SCHEDULED = auto()
    DRAINING = auto()  # Waiting for the running trials to end.
    ENTERING = auto()
    HELD = auto()
    EXITING = auto()
    FINISHED = auto()


class LocalHold:
    def __init__(
        self,
        context: Context,
        actuator: Actuator,
        controller: Controller,
        sender: Sender,
        outbox: Outbox,
        late_samples: LateSamples,
        ordinary_readings: OrdinaryReadings,
        tuner: TunerState,
        alignment: Alignment,
        round_id: int,
        plan: Hold,
        experiments: tuple[Experiment, ...],
    ) -> None:
        self._context = context
        self._actuator = actuator
        self._controller = controller
        self._sender = sender
        self._outbox = outbox
        self._late_samples = late_samples
        self._ordinary_readings = ordinary_readings
        self._tuner = tuner
        self._alignment = alignment
        self.round_id = round_id
        self.plan = plan
        self.experiments = experiments
        self.phase = HoldPhase.SCHEDULED
        self.deadline = math.inf
        self.marker: HoldMarker | None = None  # Set when the agent first writes.
        self.samples = SampleLog(context.configuration.loop.channels)
        self._verified_sample_count = 0
        self._loop = context.configuration.loop
        self._call: Call | None = None
        self._monitor: PositionMonitor | None = None
        self._first_read_seconds = 0.0
        self._drained_at = math.inf  # When the last other writer stopped.
        self._hold_values: Values = {}
        self._max_ramp_seconds = context.configuration.ramp_seconds  # More if the tuner is beyond an extreme.
        self._restore: Move | None = None
        self._held_at = math.inf
        self._observation_start = math.inf  # Service time.
        self._valid_until = math.inf  # Another writer may have moved the actuator since.
        self._exit_started_at = math.inf
        self._has_emergency_stop = False
        self._is_cancelled = False
        # Of the guardrail readings before the takeover, the violations less the others. None without any.
        self._violation_balance: int | None = None

    @property
    def awaits_guardrail_readings(self) -> bool:
        return self.plan.position is HoldPosition.CURRENT and self.phase is HoldPhase.SCHEDULED

    @property
    def tolerates_violation(self) -> bool:
        """Whether the loop stays where it is, and was mostly beyond a guardrail while its tuner ran."""
        return self._violation_balance is not None and self._violation_balance >= 0

    def record_guardrail_reading(self, *, is_violated: bool) -> None:
        if self.awaits_guardrail_readings:
            self._violation_balance = (self._violation_balance or 0) + (1 if is_violated else -1)

    @property
    def blocks_trials(self) -> bool:
        return HoldPhase.SCHEDULED < self.phase < HoldPhase.FINISHED

    def advance(self, marker_writer: MarkerWriter) -> None:
        if self.phase is HoldPhase.SCHEDULED:
            self._advance_scheduled()
        if self.blocks_trials and self.phase < HoldPhase.EXITING:
            self._enforce_end()
        is_taking_over = self.phase in (HoldPhase.DRAINING, HoldPhase.ENTERING) and not self._has_written()
        if is_taking_over and marker_writer.has_error and self._loop.parameters:
            self._context.warnings.append("refused a hold: its marker cannot be saved in state_directory")
            self.end_hold(VoidReason.LOCAL_LIMIT)
        if self.phase is HoldPhase.DRAINING:
            self._advance_draining()
        if self.phase is HoldPhase.ENTERING:
            self._advance_entering()
        # A lease is acquired only once the incarnation is saved, so that a replacement can release it.
        if self.phase is HoldPhase.HELD and marker_writer.saved_marker is not None:
            self._sender.advance(self._held_at)
            verified_at = self._monitor.verified_at if self._monitor else math.inf
            self._sender.send_hold_progress(self._observation_start, verified_at)
            if (move := self._actuator.move) and not self._sender.push:
                move.planned_end = self.plan.end - self._context.clock.offset
        if self.phase is HoldPhase.EXITING:
            self._advance_exiting()
            self._record_restore_progress()

    def end_hold(self, reason: VoidReason | None) -> None:
        """Refuse or end the hold. `reason` is None at the planned end."""
        self._has_emergency_stop |= reason is VoidReason.EMERGENCY_STOP
        self._is_cancelled |= reason is VoidReason.CANCELLED
        if self.phase is HoldPhase.EXITING and reason:  # A push may still be waiting for its dwell time.
            self._sender.abort_experiments(reason)
        if self.phase >= HoldPhase.EXITING:
            return
        skip_reason = reason or VoidReason.NOT_STARTED
        if reason and self.marker:  # Unlike the planned end, this time may depend on a train's draw (P6).
            self._alignment.record_write(self._context.now, self._context.now)
        if self.phase is HoldPhase.HELD:
            if self._monitor and (reason or not self._is_verified_to_end()):
                self._valid_until, reason = self._monitor.verified_at, reason or VoidReason.ACTUATOR_ERROR
            self._sender.abort_experiments(reason or VoidReason.LATE_PUSH)
            self._late_samples.add_observation(self._build_observation(reason), self.samples, self.plan.start)
            if reason is None:
                self._context.expire_sample_ages()
        else:
            for experiment in self.experiments:
                self._sender.skip_experiment(experiment, skip_reason)
            time = min(self._context.service_time, self.plan.end)
            self._outbox.add_observation(
                Observation(self.plan.loop, self.round_id, time, time, [], [], {}, skip_reason)
            )
        if self.phase is HoldPhase.ENTERING and self.marker and not self._has_written():
            self.marker = None
            self._actuator.release_control()
        self._exit_started_at = self._context.now
        self.phase = HoldPhase.EXITING if self.phase >= HoldPhase.ENTERING else HoldPhase.FINISHED

    def monitor_position(self) -> bool:
        """End the hold if the parameters are no longer the agent's. Return whether a transition is due."""
        move = self._actuator.move
        if self._monitor is None or move is None or self.phase is not HoldPhase.HELD:
            return False
        verified_until = move.verified_until
        if not (problem := self._monitor.advance()):
            return move.verified_until != verified_until and self._context.poll_deadline(move.planned_end)
        self._context.warnings.append(f"ended a hold: {problem}")
        # Unless a reading has contradicted the last write, the ramp back starts from it.
        if not self._monitor.is_unreadable or self._monitor.has_deviation:
            self._actuator.position.values = None
        self.end_hold(VoidReason.ACTUATOR_ERROR)
        return True

    def add_sample(self, sample: Sample) -> None:
        if sample.origin == self.plan.start < sample.time:
            self.samples.append_sample(sample)

    def add_clock_error(self, seconds: float) -> None:
        """Add `seconds` to the error of each time converted since the previous clock measurement."""
        if seconds:
            if not self._verified_sample_count:
                self._observation_start += seconds
            if seconds >= self._context.configuration.trial_seconds:
                self.samples.truncate_samples(self._verified_sample_count)
            self.samples.add_time_error(self._verified_sample_count, seconds)
        verified_until = self._context.clock_verified_at + self._context.clock.offset
        self._verified_sample_count = self.samples.count_samples(verified_until)

    def compute_deadline(self) -> float:
        """Return the time by which a hold that starts now must have ended (P7)."""
        start = min(self._context.now, self._alignment.wait_started_at)
        return start + self._context.configuration.max_hold_seconds * (1 - CLOCK_RATE_MARGIN)

    def compute_fall_deadline(self) -> float:
        """Return when a watchdog must take over a push, so that both of its ramps end by the cap."""
        configuration, actuator, marker = self._context.configuration, self._actuator, self.marker
        if not (marker and marker.restore_values and configuration.ramp_seconds) or self._restore:
            return math.inf
        move, position, fall_seconds = actuator.move, actuator.next_position, configuration.ramp_seconds
        if move and move.token is None and move.started_at is not None and position:
            fall_seconds = configuration.compute_travel_seconds(position, marker.neutral_values)
        return marker.compute_restore_time(configuration.trial_seconds) - fall_seconds

    def _has_written(self) -> bool:
        move = self._actuator.move
        return self.marker is not None and move is not None and move.started_at is not None

    def _advance_scheduled(self) -> None:
        context, configuration = self._context, self._context.configuration
        start = self.plan.start - context.clock.offset
        if self._tuner.rest_until > start + configuration.trial_seconds:
            # A restarted process gets the assignment of the round that its predecessor began.
            self.end_hold(VoidReason.NOT_STARTED if context.poll_deadline(start) else VoidReason.LOCAL_LIMIT)
            return
        takeover_time = start - configuration.trial_seconds - configuration.transition_seconds
        if context.has_slow_readback and not self._tuner.has_recorded_values(context):
            # The values to restore are known only from the first sample after the last trial.
            hold_seconds = self.plan.end - self.plan.start + 2 * (start - takeover_time)
            spare_seconds = max(0.0, configuration.max_hold_seconds - hold_seconds)
            takeover_time -= min(context.max_sample_age_seconds + configuration.trial_seconds, spare_seconds)
        sync_time = takeover_time - 2 * configuration.trial_seconds
        if context.clock.measured_at < sync_time - configuration.trial_seconds and context.poll_deadline(
            sync_time
        ):
            context.needs_clock_sync = True
        if not context.poll_deadline(max(takeover_time, self._tuner.rest_until)):
            return
        if self._poll_entry_deadline():
            self.end_hold(VoidReason.NOT_STARTED)
            return
        if context.has_veto:
            self._call = self._call or context.start_call(CallKind.CAN_PARTICIPATE)
            if context.poll_pending_call(self._call):
                return
        # With the fleet's neutral outside its owner's limits, a sender skips its pushes and only receives.
        requires_neutral = self.experiments or self.plan.position is HoldPosition.NEUTRAL
        if not requires_neutral or configuration.owner_limits.find_violation(
            configuration.loop.get_neutral_values()
        ):
            self._hold_values = context.resolution.round_values(
                configuration.loop, self._tuner.hold_values or {}, {}
            )
        self._loop = configuration.center_loop(self._hold_values)
        if self._call:
            self._tuner.record_participation(bool(self._call.result))
        if reason := self._find_refusal():
            self.end_hold(reason)
            return
        self._call = None
        self.deadline = self.compute_deadline()
        self.phase = HoldPhase.DRAINING

    def _get_entry_deadline(self) -> float:
        """A hold that would miss half of its plan is not worth its cost."""
        return (self.plan.start + self.plan.end) / 2 - self._context.clock.offset

    def _poll_entry_deadline(self) -> bool:
        return self._context.poll_deadline(self._get_entry_deadline())

    def _find_refusal(self) -> VoidReason | None:
        context = self._context
        if self._call and not self._call.result:
            return VoidReason.OWNER_VETO
        if self._actuator.move is not None or self._controller.needs_resume:
            return VoidReason.ACTUATOR_ERROR
        if self._controller.has_unresolved_resume:
            return VoidReason.ACTUATOR_ERROR  # It could restart the controller during the hold.
        if self._actuator.failures.list_late_writes(self._tuner.values_changed_at):
            return VoidReason.ACTUATOR_ERROR  # The loop may have been at neutral for an unknown time (P7).
        if context.now < self._actuator.failures.resolution_time < math.inf:
            return VoidReason.ACTUATOR_ERROR  # That write could split the hold in two, without a rest (P7).
        if problem := find_hold_problem(context, self._loop.get_neutral_values()):
            context.warnings.append(f"refused the hold of round {self.round_id}: {problem}")
            return VoidReason.LOCAL_LIMIT
        return None

    def _enforce_end(self) -> None:
        context = self._context
        delay = MAX_END_DELAY_TRIALS * context.configuration.trial_seconds
        if self._is_verified_to_end():
            delay = min(delay, context.clock.compute_error(context.now))
        planned_end = self.plan.end - context.clock.offset
        if context.poll_deadline(self._get_latest_exit_time()):
            self.end_hold(None if planned_end <= self._get_latest_exit_time() else VoidReason.LOCAL_LIMIT)
        elif context.poll_deadline(planned_end) and context.poll_deadline(planned_end + delay):
            self.end_hold(None)
        elif self.phase < HoldPhase.HELD and self._poll_entry_deadline():
            self.end_hold(VoidReason.NOT_STARTED)

    def _is_verified_to_end(self) -> bool:
        """Return whether the read-back, if the loop has one, excludes other writers until the planned end."""
        if self._monitor is None:
            return True
        move, planned_end = self._actuator.move, self.plan.end - self._context.clock.offset
        return not self._monitor.has_deviation and move is not None and move.verified_until >= planned_end

    def _get_latest_exit_time(self) -> float:
        configuration = self._context.configuration
        actuator, move = self._actuator, self._actuator.move
        fall_seconds = 0.0 if actuator.push.token is None else configuration.transition_seconds
        if (
            fall_seconds
            and move
            and move.token is None
            and move.started_at is not None
            and actuator.position.values
        ):
            fall_seconds = configuration.compute_travel_seconds(actuator.position.values, move.target)
        restore_seconds = configuration.loop.min_dwell_seconds + self._max_ramp_seconds
        return self.deadline - configuration.trial_seconds / 2 - fall_seconds - restore_seconds

    def _advance_draining(self) -> None:
        context, tuner, actuator = self._context, self._tuner, self._actuator
        configuration = context.configuration
        if self._loop.parameters:
            if tuner.running_trial_count:
                return
            if not context.poll_deadline(
                tuner.unresolved_until
            ):  # That write could replace one of the hold's.
                if tuner.unresolved_until >= self._get_entry_deadline():
                    self.end_hold(VoidReason.ACTUATOR_ERROR)
                return
            if context.has_controller and not self._controller.is_paused:
                self._controller.request_pause(self.deadline)
                if self._controller.has_pause_failed:
                    context.warnings.append("refused a hold: pause_controller failed or timed out")
                    self.end_hold(VoidReason.ACTUATOR_ERROR)
                return
            if self._drained_at == math.inf:  # The end of the last trial may depend on a train's draw (P6).
                if not context.poll_deadline(self._alignment.find_write_time(context.now)):
                    return
                self._drained_at = context.now
                self._alignment.record_write(context.now, context.now)
            if context.has_readback and not self._poll_tuner_values():
                return
            actuator.position.changed_at = max(
                actuator.position.changed_at, tuner.get_last_write_time(context)
            )
            restore_values = tuner.compute_values(context) if tuner.values else None
            if restore_values and not self._hold_values and self.plan.position is HoldPosition.CURRENT:
                self._loop = configuration.center_loop(restore_values)
            if restore_values and self._hold_values and configuration.ramp_seconds:
                self._shorten_ramp(restore_values)
            neutral = self._loop.get_neutral_values()
            restore_seconds = configuration.compute_travel_seconds(neutral, restore_values or neutral)
            self._max_ramp_seconds = max(configuration.ramp_seconds, restore_seconds)
            self.marker = HoldMarker(neutral, restore_values, self.deadline, restore_seconds=restore_seconds)
            actuator.start_move(neutral).is_entry = True
        self.phase = HoldPhase.ENTERING

    def _poll_tuner_values(self) -> bool:
        """Read the parameters to restore. Return whether they are known."""
        context, tuner, actuator = self._context, self._tuner, self._actuator
        self._call = call = self._call or context.start_call(CallKind.READ_PARAMETERS)
        if context.poll_pending_call(call):
            return False
        if call.result is None or not self._loop.parameters.keys() <= call.result.keys():
            self.end_hold(VoidReason.ACTUATOR_ERROR)
            return False
        is_recorded = tuner.has_recorded_values(context)
        written_at = max(tuner.values_changed_at, tuner.unresolved_until) if is_recorded else self._drained_at
        is_stale = call.measured_at < min(written_at, call.started_at)
        if is_stale and not (is_recorded and written_at == tuner.values_changed_at):
            if context.poll_deadline(
                call.started_at + STALE_READ_RETRY_TRIALS * context.configuration.trial_seconds
            ):
                self._call = context.start_call(CallKind.READ_PARAMETERS)
                context.poll_pending_call(self._call)
            return False
        self._first_read_seconds = context.now - call.started_at
        if actuator.has_neutral_proof:  # Otherwise the reading may be a delayed push.
            if not is_stale:
                tuner.adopt_reading(context, actuator, call.result)
                actuator.readback.record_settled_reading(call.result)
            if context.configuration.ramp_seconds:
                actuator.position.values = tuner.values
        return True

    def _shorten_ramp(self, tuner_values: Values) -> None:
        """Move the hold's values to within `ramp_seconds` of `tuner_values`, as the plan assumes."""
        context, configuration = self._context, self._context.configuration
        neutral = self._loop.get_neutral_values()
        values = configuration.compute_ramp_step(tuner_values, neutral, configuration.ramp_seconds)
        self._loop = configuration.center_loop(
            context.resolution.round_values(configuration.loop, values, tuner_values)
        )

    def _advance_entering(self) -> None:
        context, move = self._context, self._actuator.move
        if move is None or move.finished_at is not None:
            if context.configuration.ramp_seconds and not context.poll_deadline(
                self._actuator.failures.resolution_time
            ):
                return  # A delayed step of the ramp would move the loop off neutral.
            self.phase = HoldPhase.HELD
            self._held_at = context.now
            if self.marker and context.has_readback:
                self._monitor = PositionMonitor(context, self._actuator, self._first_read_seconds)
                readings = {
                    name: value for (name, _), value in self._actuator.readback.rounded_readings.items()
                }
                self.marker = replace(self.marker, neutral_readings=readings or None)
            self._observation_start = context.service_time + context.clock.compute_error(context.now)
            self._sender.schedule_experiments(self._loop, self.experiments)
        elif move.failure_count + move.mismatch_count >= MAX_ENTRY_FAILURE_COUNT:
            self.end_hold(VoidReason.ACTUATOR_ERROR)

    def _advance_exiting(self) -> None:
        context, actuator = self._context, self._actuator
        configuration = context.configuration
        transition_seconds = configuration.loop.min_dwell_seconds + self._max_ramp_seconds
        timeout = EXIT_TIMEOUT_CALLS * context.call_timeout_seconds + 3 * transition_seconds
        # A delayed write must not replace the tuner's parameters, if the cap leaves time to wait.
        resolution_time = actuator.failures.resolution_time
        is_stopped = self._has_emergency_stop and (
            actuator.has_neutral_proof or actuator.awaits_only_watchdog
        )
        if is_stopped or resolution_time > self._get_latest_exit_time():
            resolution_time = -math.inf
        timeout_origin = max(self._exit_started_at, resolution_time)
        if actuator.move and actuator.move.written_values != actuator.move.target:
            # Each repetition that fails would postpone the timeout.
            timeout_origin = min(timeout_origin, self._exit_started_at + configuration.assumed_apply_seconds)
        if (
            actuator.move
            and not actuator.move.failure_count
            and actuator.position.succeeded_at >= self._exit_started_at
        ):
            timeout = max(timeout, context.sample_wait_seconds + 3 * transition_seconds)
        deadline = min(self.deadline, timeout_origin + timeout)
        # A process that resumes after its cap still needs time for its last move.
        deadline = max(
            deadline, self._exit_started_at + configuration.trial_seconds / 2 + configuration.ramp_seconds
        )
        skips_sample = resolution_time == -math.inf and self._poll_sample_skip()
        if (
            self.marker
            and actuator.move
            and not (context.poll_deadline(deadline) or (skips_sample and self._restore))
        ):
            is_at_cap = context.poll_deadline(self.marker.compute_restore_time(configuration.trial_seconds))
            if (
                (is_at_cap or skips_sample)
                and self._restore is None
                and self.marker.restore_values is not None
            ):
                # At the cap, a watchdog may have restored the loop already, so it must not return to neutral.
                self._restore = actuator.start_move(self.marker.restore_values, ignores_dwell=True)
            if actuator.move.finished_at is None and (self._restore or actuator.push.token is not None):
                if self._has_emergency_stop or context.poll_deadline(
                    deadline - self._max_ramp_seconds - configuration.trial_seconds / 2
                ):
                    actuator.move.ignores_dwell = True
                return
            if not context.poll_deadline(resolution_time):
                return
            if self._restore is None and self.marker.restore_values is not None:
                self._restore = actuator.start_move(self.marker.restore_values)
                self._advance_exiting()
                return
            if not context.poll_deadline(actuator.position.changed_at + configuration.loop.min_dwell_seconds):
                return
        if actuator.move and actuator.move.finished_at is None and self.marker:
            # Recovery continues this move while the tuner runs.
            actuator.start_move(self.marker.restore_values or self.marker.neutral_values, ignores_dwell=True)
        else:
            actuator.release_control()
        self._tuner.start_rest(context)
        self.phase = HoldPhase.FINISHED

    def _poll_sample_skip(self) -> bool:
        """Return whether the exit goes on without a sample of its last write. `Recovery` then awaits one.

        That requires the tuner's records, since a later sample shows the tuner's values.
        """
        context, actuator, move = self._context, self._actuator, self._actuator.move
        if not (context.has_slow_readback and self._tuner.has_recorded_values(context)):
            return False
        if move is None or move.finished_at is not None or move.written_values != move.target:
            return False
        if self._has_emergency_stop and self._restore is None:
            return True
        dwell_end = actuator.position.changed_at + context.configuration.loop.min_dwell_seconds
        return (self._has_emergency_stop or self._is_cancelled) and context.poll_deadline(dwell_end)

    def _record_restore_progress(self) -> None:
        """Let a watchdog finish the ramp by the cap, but only if the agent dies or hangs."""
        context, configuration, marker = self._context, self._context.configuration, self.marker
        restore, position = self._restore, self._actuator.next_position
        if not (marker and restore and configuration.ramp_seconds):
            return
        seconds, trial_seconds = marker.restore_seconds, configuration.trial_seconds
        # A slow write would return only after a watchdog has joined the ramp.
        context.poll_deadline(
            marker.compute_restore_time(trial_seconds) - trial_seconds / RAMP_STEPS_PER_TRIAL
        )
        if restore.started_at is None:
            return
        if (
            position
            and context.now
            >= marker.compute_restore_time(trial_seconds) - RESTORE_PROGRESS_TRIALS * trial_seconds
        ):
            seconds = configuration.compute_travel_seconds(position, restore.target)
        self.marker = replace(marker, is_restoring=True, restore_seconds=seconds)

    def _build_observation(self, reason: VoidReason | None) -> Observation:
        clock = self._context.clock
        # Past its latest exit time, a watchdog may have restored a paused loop.
        local_end = min(self._context.now, self._get_latest_exit_time(), self._valid_until)
        end = min(self.plan.end, local_end + clock.offset - clock.compute_error(local_end))
        if reason is None and end > self.plan.end - 1e-3:
            end = self.plan.end
        if reason is VoidReason.CLOCK_ERROR:
            end = min(end, self.samples.get_last_time() if self.samples else self.plan.start)
        times, time_errors, readings = self.samples.list_columns(end)
        return Observation(
            loop=self.plan.loop,
            round_id=self.round_id,
            start=min(self._observation_start, end),
            end=end,
            times=times,
            time_errors=time_errors,
            readings=readings,
            abort_reason=reason,
            objective_means=self._ordinary_readings.compare_readings(times, readings),
        )


def find_hold_problem(context: Context, neutral: Values) -> str | None:
    """Describe why the agent's local set-up allows no hold at `neutral`, if it does not."""
    if neutral and not context.can_apply:
        return f"the loop has the parameters {sorted(neutral)}, but apply is not set"
    if context.configuration.ramp_seconds and not context.has_readback:
        return "a parameter has max_slew_rate, which requires read_parameters"
    return context.configuration.owner_limits.find_violation(neutral)
