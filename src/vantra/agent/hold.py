"""One hold: take over from the tuner, stay at neutral, report the readings, restore the parameters.

    SCHEDULED -> DRAINING -> ENTERING -> HELD -> EXITING -> FINISHED

Invariants:
- New trials wait from DRAINING until FINISHED. That interval ends by `deadline`, which is set on
  the local clock when DRAINING starts and which no message changes.
- The agent writes nothing while a trial or another controller is running.
- Exactly one observation is submitted, also for a hold that is refused.
"""

import math
from dataclasses import dataclass
from enum import IntEnum, auto

from msgspec.structs import replace

from vantra.agent.actuator import Actuator, Move
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.controller import Controller
from vantra.agent.limits import Values
from vantra.agent.marker import RESTORE_LEAD_TRIALS, HoldMarker
from vantra.agent.outbox import Outbox
from vantra.agent.position_monitor import PositionMonitor
from vantra.agent.sampling import Sample, SampleLog
from vantra.agent.sender import Sender
from vantra.protocol.records import Observation, VoidReason
from vantra.protocol.rounds import Experiment, Hold

# Caps and rests keep this relative margin for the rate error of the local clock.
CLOCK_RATE_MARGIN = 0.002
MAX_ENTRY_FAILURE_COUNT = 4
# If the actuator keeps failing, the tuner resumes after this many call timeouts.
EXIT_TIMEOUT_CALLS = 4
# A hold outlasts its planned end by at most this many trials, for the clock's error or the final read-back.
MAX_END_DELAY_TRIALS = 0.25


class HoldPhase(IntEnum):
    SCHEDULED = auto()
    DRAINING = auto()  # Waiting for the running trials to end.
    ENTERING = auto()
    HELD = auto()
    EXITING = auto()
    FINISHED = auto()


@dataclass(slots=True)
class TunerState:
    running_trial_count: int = 0
    trial_started_at: float = -math.inf
    values: Values | None = None  # The tuner's latest parameters, if known.
    values_changed_at: float = -math.inf
    hold_values: Values | None = None  # Replaces neutral in later holds.
    rest_until: float = -math.inf

    def compute_values(self, context: Context) -> Values:
        """Return the tuner's parameters where they are known, else neutral, within the owner's limits."""
        configuration = context.configuration
        neutral = configuration.loop.get_neutral_values()
        values = {name: (self.values or neutral).get(name, value) for name, value in neutral.items()}
        return configuration.owner_limits.clamp_values(values)

    def get_last_write_time(self, now: float) -> float:
        """Unless the tuner records its writes, one may have occurred at the end of its trial."""
        return self.values_changed_at if self.values_changed_at >= self.trial_started_at else now

    def start_rest(self, context: Context) -> None:
        configuration = context.configuration
        rest_seconds = configuration.settings.min_rest_seconds * (1 + CLOCK_RATE_MARGIN)
        self.rest_until = context.now + rest_seconds + configuration.trial_seconds / 2


class LocalHold:
    def __init__(
        self,
        context: Context,
        actuator: Actuator,
        controller: Controller,
        sender: Sender,
        outbox: Outbox,
        tuner: TunerState,
        round_id: int,
        plan: Hold,
        experiments: tuple[Experiment, ...],
    ) -> None:
        self._context = context
        self._actuator = actuator
        self._controller = controller
        self._sender = sender
        self._outbox = outbox
        self._tuner = tuner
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
        self._restore: Move | None = None
        self._held_at = math.inf
        self._observation_start = math.inf  # Service time.
        self._valid_until = math.inf  # Another writer may have moved the actuator since.
        self._exit_started_at = math.inf
        self._has_emergency_stop = False

    @property
    def blocks_trials(self) -> bool:
        return HoldPhase.SCHEDULED < self.phase < HoldPhase.FINISHED

    def advance(self, is_incarnation_saved: bool) -> None:
        """A lease is acquired only if `is_incarnation_saved`, so that a replacement can release it."""
        if self.phase is HoldPhase.SCHEDULED:
            self._advance_scheduled()
        if self.blocks_trials and self.phase < HoldPhase.EXITING:
            self._enforce_end()
        if self.phase is HoldPhase.DRAINING:
            self._advance_draining()
        if self.phase is HoldPhase.ENTERING:
            self._advance_entering()
        if self.phase is HoldPhase.HELD and is_incarnation_saved:
            self._sender.advance(self._held_at)
            verified_at = self._monitor.verified_at if self._monitor else math.inf
            self._sender.send_hold_progress(self._observation_start, verified_at)
            if (move := self._actuator.move) and not self._sender.push:
                move.planned_end = self.plan.end - self._context.clock.offset
        if self.phase is HoldPhase.EXITING:
            self._advance_exiting()

    def end_hold(self, reason: VoidReason | None) -> None:
        """Refuse or end the hold. `reason` is None at the planned end."""
        self._has_emergency_stop |= reason is VoidReason.EMERGENCY_STOP
        if self.phase is HoldPhase.EXITING and reason:  # A push may still be waiting for its dwell time.
            self._sender.abort_experiments(reason)
        if self.phase >= HoldPhase.EXITING:
            return
        skip_reason = reason or VoidReason.NOT_STARTED
        if self.phase is HoldPhase.HELD:
            if self._monitor and (reason or not self._is_verified_to_end()):
                self._valid_until, reason = self._monitor.verified_at, reason or VoidReason.ACTUATOR_ERROR
            self._sender.abort_experiments(reason or VoidReason.LATE_PUSH)
            self._outbox.add_observation(self._build_observation(reason))
        else:
            for experiment in self.experiments:
                self._sender.skip_experiment(experiment, skip_reason)
            time = min(self._context.service_time, self.plan.end)
            self._outbox.add_observation(
                Observation(self.plan.loop, self.round_id, time, time, [], [], {}, skip_reason)
            )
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
        self._actuator.position = None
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
        return self._context.now + self._context.configuration.max_hold_seconds * (1 - CLOCK_RATE_MARGIN)

    def _advance_scheduled(self) -> None:
        context, configuration = self._context, self._context.configuration
        start = self.plan.start - context.clock.offset
        if self._tuner.rest_until > start + configuration.trial_seconds:
            # A restarted process gets the assignment of the round that its predecessor began.
            self.end_hold(VoidReason.NOT_STARTED if context.poll_deadline(start) else VoidReason.LOCAL_LIMIT)
            return
        takeover_time = start - configuration.trial_seconds - configuration.transition_seconds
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
        # A response curve is measured from the configured neutral.
        hold_values = None if any(x.push_values for x in self.experiments) else self._tuner.hold_values
        hold_values = context.resolution.round_values(configuration.loop, hold_values or {}, {})
        self._loop = configuration.center_loop(hold_values, is_sender=bool(self.experiments))
        if reason := self._find_refusal():
            self.end_hold(reason)
            return
        self._call = None
        self.deadline = self.compute_deadline()
        self.phase = HoldPhase.DRAINING

    def _poll_entry_deadline(self) -> bool:
        """A hold that would miss half of its plan is not worth its cost."""
        return self._context.poll_deadline((self.plan.start + self.plan.end) / 2 - self._context.clock.offset)

    def _find_refusal(self) -> VoidReason | None:
        context = self._context
        if self._call and not self._call.result:
            return VoidReason.OWNER_VETO
        if self._actuator.move is not None or self._controller.needs_resume:
            return VoidReason.ACTUATOR_ERROR
        if self._actuator.list_late_writes(self._tuner.values_changed_at):
            return VoidReason.ACTUATOR_ERROR  # The loop may have been at neutral for an unknown time (P7).
        if context.now < self._actuator.resolution_time < math.inf:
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
        transition_count = 1 if self._actuator.push_token is None else 2
        exit_seconds = configuration.trial_seconds / 2 + transition_count * configuration.transition_seconds
        return self.deadline - exit_seconds

    def _advance_draining(self) -> None:
        context, tuner, actuator = self._context, self._tuner, self._actuator
        if self._loop.parameters:
            if tuner.running_trial_count:
                return
            if context.has_controller and not self._controller.is_paused:
                self._controller.request_pause(self.deadline)
                if self._controller.has_pause_failed:
                    context.warnings.append("refused a hold: pause_controller failed or timed out")
                    self.end_hold(VoidReason.ACTUATOR_ERROR)
                return
            if context.has_readback:
                self._call = self._call or context.start_call(CallKind.READ_PARAMETERS)
                if context.poll_pending_call(self._call):
                    return
                if self._call.result is None or not self._loop.parameters.keys() <= self._call.result.keys():
                    self.end_hold(VoidReason.ACTUATOR_ERROR)
                    return
                self._first_read_seconds = context.now - self._call.started_at
                if actuator.has_neutral_proof:  # Otherwise the reading may be a delayed push.
                    tuner.values = self._call.result
                    actuator.record_settled_reading(self._call.result)
            actuator.changed_at = max(actuator.changed_at, tuner.get_last_write_time(context.now))
            neutral = self._loop.get_neutral_values()
            restore_values = tuner.compute_values(context) if tuner.values else None
            self.marker = HoldMarker(neutral, restore_values, self.deadline)
            move = actuator.start_move(neutral)
            move.waits_for_failed_writes = context.configuration.ramp_seconds > 0
        self.phase = HoldPhase.ENTERING

    def _advance_entering(self) -> None:
        context, move = self._context, self._actuator.move
        if move is None or move.finished_at is not None:
            if context.configuration.ramp_seconds and not context.poll_deadline(
                self._actuator.resolution_time
            ):
                return  # A delayed step of the ramp would move the loop off neutral.
            self.phase = HoldPhase.HELD
            self._held_at = context.now
            if self.marker and context.has_readback:
                self._monitor = PositionMonitor(context, self._actuator, self._first_read_seconds)
                readings = {name: value for (name, _), value in self._actuator.rounded_readings.items()}
                self.marker = replace(self.marker, neutral_readings=readings or None)
            self._observation_start = context.service_time + context.clock.compute_error(context.now)
            self._sender.schedule_experiments(self._loop, self.experiments)
        elif move.failure_count + move.mismatch_count >= MAX_ENTRY_FAILURE_COUNT:
            self.end_hold(VoidReason.ACTUATOR_ERROR)

    def _advance_exiting(self) -> None:
        context, actuator = self._context, self._actuator
        configuration = context.configuration
        timeout = EXIT_TIMEOUT_CALLS * context.call_timeout_seconds + 3 * configuration.transition_seconds
        # A delayed write must not replace the tuner's parameters, if the cap leaves time to wait.
        resolution_time = actuator.resolution_time
        is_stopped = self._has_emergency_stop and actuator.has_neutral_proof
        if is_stopped or resolution_time > self._get_latest_exit_time():
            resolution_time = -math.inf
        deadline = min(self.deadline, max(self._exit_started_at, resolution_time) + timeout)
        # A process that resumes after its cap still needs time for its last move.
        deadline = max(
            deadline, self._exit_started_at + configuration.trial_seconds / 2 + configuration.ramp_seconds
        )
        if self.marker and actuator.move and not context.poll_deadline(deadline):
            is_at_cap = context.poll_deadline(
                self.deadline - RESTORE_LEAD_TRIALS * configuration.trial_seconds
            )
            if is_at_cap and self._restore is None and self.marker.restore_values is not None:
                # A watchdog may have restored the loop already, so it must not return to neutral.
                self._restore = actuator.start_move(self.marker.restore_values, ignores_dwell=True)
            if actuator.move.finished_at is None and (self._restore or actuator.push_token is not None):
                if self._has_emergency_stop or context.poll_deadline(
                    deadline - configuration.ramp_seconds - configuration.trial_seconds / 2
                ):
                    actuator.move.ignores_dwell = True
                return
            if not context.poll_deadline(resolution_time):
                return
            if self._restore is None and self.marker.restore_values is not None:
                self._restore = actuator.start_move(self.marker.restore_values)
                self._advance_exiting()
                return
            if not context.poll_deadline(actuator.changed_at + configuration.loop.min_dwell_seconds):
                return
        if actuator.move and actuator.move.finished_at is None and self.marker:
            # Recovery continues this move while the tuner runs.
            actuator.start_move(self.marker.restore_values or self.marker.neutral_values, ignores_dwell=True)
        else:
            actuator.release_control()
        self._tuner.start_rest(context)
        self.phase = HoldPhase.FINISHED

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
        )


def find_hold_problem(context: Context, neutral: Values) -> str | None:
    """Describe why the agent's local set-up allows no hold at `neutral`, if it does not."""
    if neutral and not context.can_apply:
        return f"the loop has the parameters {sorted(neutral)}, but apply is not set"
    if context.configuration.ramp_seconds and not context.has_readback:
        return "a parameter has max_slew_rate, which requires read_parameters"
    return context.configuration.owner_limits.find_violation(neutral)
