"""Writes outside a hold, while a push, a hold or a late write of one of them may be in force."""

import math

from msgspec.structs import replace

from vantra.agent.actuator import Actuator
from vantra.agent.context import Context
from vantra.agent.late_writes import LateWriteMonitor
from vantra.agent.limits import Values
from vantra.agent.marker import RESTORE_LEAD_TRIALS, HoldMarker, Marker
from vantra.agent.move import Move
from vantra.agent.tuner_state import TunerState


class Recovery:
    def __init__(self, context: Context, actuator: Actuator, tuner: TunerState) -> None:
        self._context = context
        self._actuator = actuator
        self._tuner = tuner
        self.blocks_trials = False
        # Nothing known has overwritten what was in force before the marker was created.
        self.is_state_unknown = True
        self._hold: HoldMarker | None = None  # Of an earlier incarnation, until it is restored.
        self._restore_time = math.inf  # When the first write that ends `_hold` is due.
        self._restore_deadline = math.inf
        self._late_writes = LateWriteMonitor(context, actuator, tuner)
        self.process_started_at = -math.inf
        self._has_foreign_push = False
        self._has_timed_out = False  # The tuner or the controller runs, although the move is unconfirmed.
        self._targets: list[Values] = []
        self._started_at = math.inf
        self._cap_time = math.inf  # Trials resume by then, even if the restore keeps failing.
        self.closed_at = math.inf  # When the agent began to close.
        self.blocks_close = False

    @property
    def is_active(self) -> bool:
        return self._started_at < math.inf

    @property
    def _has_tuner_resumed(self) -> bool:
        return max(self._tuner.trial_started_at, self._tuner.values_changed_at) >= self._started_at

    @property
    def has_pending_restore(self) -> bool:
        """Whether the tuner's parameters are still to be written, also if this process dies."""
        move = self._actuator.move
        return (
            self.is_active
            and bool(self._tuner.values)
            and move is not None
            and move.written_values != move.target
        )

    def build_hold_marker(self) -> HoldMarker | None:
        """Return what a watchdog must know of an earlier incarnation's hold."""
        # An overdue marker would make a watchdog fight the controller, and hide its writes from the agent.
        has_controller_resumed = self._context.has_controller and self._has_timed_out
        if self._hold is None or self._has_tuner_resumed or has_controller_resumed:
            return None
        # A watchdog waits for a restore in progress, so that two ramps do not add up. Until then the cap
        # stays as it was, or each restart would extend it.
        if self._context.poll_deadline(self._restore_time):
            is_ramping = bool(self._hold.restore_values and self._context.configuration.ramp_seconds)
            is_restoring = self._hold.is_restoring or is_ramping
            return replace(
                self._hold, deadline=self._restore_deadline, is_restoring=is_restoring, restore_seconds=0.0
            )
        return self._hold

    def adopt_marker(self, marker: Marker) -> None:
        """Plan the writes that end the hold and the push of the incarnation that saved `marker`."""
        context, configuration, hold = self._context, self._context.configuration, marker.hold
        self.is_state_unknown = marker.is_state_unknown
        self._actuator.adopt_levels(marker)
        if hold:
            self._restore_time, self._restore_deadline = context.now, context.now + self._compute_timeout()
            # After a reboot, `hold.deadline` refers to another origin of the clock.
            self._hold = replace(hold, deadline=min(hold.deadline, self._restore_deadline))
            one_call_end = context.now + context.call_timeout_seconds
            self._cap_time = max(
                hold.deadline - RESTORE_LEAD_TRIALS * configuration.trial_seconds, one_call_end
            )
            # After an unfenced push, the last move is repeated until its writes are resolved.
            if marker.loop.fenced_actuator or not (marker.push and marker.push.is_write_pending):
                self._late_writes.expect_write(hold.neutral_values)
        restore_values = hold.restore_values if hold else marker.tuner_values
        self._tuner.values = self._tuner.values or restore_values
        if marker.push:
            self._actuator.adopt_push(marker.push.token, marker.push.is_write_pending)
            # With a dwell time or a ramp, a stop at neutral would prolong the hold.
            has_slow_restore = restore_values and configuration.transition_seconds
            if hold and not (hold.is_restoring or has_slow_restore):
                self._targets.append(hold.neutral_values)
        if restore_values:
            # The time of the last write is unknown. The dwell time starts now, but ends before the cap.
            fall_seconds = configuration.ramp_seconds if marker.push else 0.0
            exit_seconds = (
                configuration.trial_seconds / 2 + fall_seconds + (hold.restore_seconds if hold else 0.0)
            )
            latest_time = hold.deadline - exit_seconds if hold else math.inf
            if (
                marker.loop.fenced_actuator
                and fall_seconds
                and marker.push
                and marker.push.deadline is not None
            ):
                # The ramp starts by the pulse's planned end, or the fence would end the push with one write.
                latest_time = min(
                    latest_time, marker.push.deadline - fall_seconds - marker.settings.trial_seconds
                )
            self._actuator.position.changed_at = min(context.now, latest_time - marker.loop.min_dwell_seconds)
            self._restore_time = self._actuator.position.changed_at + marker.loop.min_dwell_seconds
            self._targets.append(restore_values)

    def adopt_foreign_push(self, token: int, seconds_to_cap: float | None = None) -> None:
        """Plan the write that ends a push which the service reports and the marker does not."""
        context = self._context
        if context.configuration.loop.parameters:
            self._has_foreign_push = True
            if self._actuator.push.token is None:
                self._actuator.push.levels = ()
            self._actuator.adopt_push(token, is_write_pending=False)
            if not self._hold:
                configuration = context.configuration
                self._cap_time = context.now + configuration.max_hold_seconds - configuration.trial_seconds
                if self._tuner.trial_started_at == -math.inf:
                    # The dwell time counts from this process's start, but ends by the other's cap.
                    changed_at = self.process_started_at
                    if seconds_to_cap is not None:
                        exit_seconds = configuration.trial_seconds + configuration.transition_seconds
                        changed_at = min(changed_at, context.now + seconds_to_cap - exit_seconds)
                    self._cap_time, self._actuator.position.changed_at = context.now, changed_at

    def advance(self, has_emergency_stop: bool) -> None:
        """Call only while the loop is configured and no hold controls the actuator."""
        self._advance_move(has_emergency_stop)
        self.blocks_close = self.closed_at < math.inf and self._poll_final_move()

    def _poll_final_move(self) -> bool:
        """Return whether a closing agent has to wait for a move, which it does while its writes succeed."""
        context, configuration, move = self._context, self._context.configuration, self._actuator.move
        if move is None or move.finished_at is not None or move.awaits_source:
            return False
        if move.written_values == move.target:  # Only a sample can still release the lease.
            sample_time = min(self.closed_at, move.written_at) + context.sample_wait_seconds
            return self._actuator.push.token is not None and not context.poll_deadline(sample_time)
        # Time alone is no sign of an outage, since the process may have been paused.
        timeout_time = (
            max(self.closed_at, self._actuator.position.succeeded_at) + context.call_timeout_seconds
        )
        is_offline = self._actuator.failures.last_started_at >= timeout_time and move.failure_count > 1
        return not (is_offline or context.poll_deadline(self.closed_at + configuration.max_hold_seconds))

    def _advance_move(self, has_emergency_stop: bool) -> None:
        context, actuator, tuner = self._context, self._actuator, self._tuner
        loop = context.configuration.loop
        knows_tuner_values = loop.parameters.keys() <= (tuner.values or {}).keys()
        self.is_state_unknown &= not knows_tuner_values
        if actuator.move and actuator.move.finished_at is not None:
            self.is_state_unknown = False
            if actuator.move.adopted_values:  # A repetition of the move must not start its ramp again.
                tuner.values = actuator.move.target
            timeout_time = self._started_at + self._compute_timeout()
            dwell_end = min(
                actuator.position.changed_at + loop.min_dwell_seconds, self._cap_time, timeout_time
            )
            if (
                self._targets
                or not (self.blocks_trials and loop.min_dwell_seconds)
                or context.poll_deadline(dwell_end)
            ):
                actuator.release_control()
        has_push = actuator.push.token is not None or actuator.push.revoked_token is not None
        if self._has_tuner_resumed:
            self._targets.clear()
            if actuator.move and not has_push and self._is_superseded(actuator.move):
                actuator.release_control()
            elif actuator.move:
                actuator.move.follows_tuner = tuner.values_changed_at >= self._started_at
                if actuator.move.follows_tuner:
                    actuator.move.adopted_values.clear()
                    actuator.position.record_tuner_write(tuner.values_changed_at)
                actuator.move.replace_target(tuner.compute_values(context))
        elif actuator.move and actuator.move.has_other_writer:
            if context.has_controller and not (has_push or self.blocks_trials):
                actuator.release_control()
            else:
                actuator.move.has_other_writer = False  # It was a watchdog or a late write.
        elif (move := actuator.move) and move.written_values == move.target and move.mismatch_count:
            is_resumed = context.has_controller and not (has_push or self.blocks_trials or self._targets)
            if is_resumed and context.has_slow_readback:
                actuator.release_control()  # Each later sample shows the controller's values.
        if actuator.move is None and context.can_apply:
            if self._targets:
                actuator.start_move(self._targets.pop(0))
            elif has_push:
                actuator.start_move(tuner.compute_values(context), ignores_dwell=not self._has_foreign_push)
        if actuator.move:
            actuator.move.ignores_dwell |= has_emergency_stop
            actuator.move.is_optional = not has_push
            self._started_at = min(self._started_at, context.now)
            lacks_only_sample = actuator.move.mismatch_count and not (has_push or self._targets)
            timeout_time = self._started_at + self._compute_timeout()
            if self._hold and has_push and context.has_controller and context.has_slow_readback:
                # Once the controller runs, the samples show its values, and none confirms the move.
                sample_time = timeout_time + context.sample_wait_seconds
                timeout_time = max(timeout_time, min(sample_time, self._cap_time))
                self._restore_deadline = max(self._restore_deadline, timeout_time)
            if context.poll_deadline(timeout_time) or (
                self._hold
                and (actuator.move.failure_count or lacks_only_sample)
                and context.poll_deadline(self._cap_time)
            ):
                self.blocks_trials, self._has_timed_out = False, True
                if self._targets and (actuator.move.mismatch_count or actuator.move.awaits_source):
                    actuator.start_move(self._targets.pop(), ignores_dwell=True)
                actuator.move.yields_to_writer = True
                actuator.move.expects_writer = context.has_controller or (
                    self._has_tuner_resumed and not tuner.has_recorded_values(context)
                )
            elif self._hold or self._has_foreign_push:
                self.blocks_trials = True
            self._update_step_gate(actuator.move)
            return
        if self._hold or self._has_foreign_push or (self.is_active and not knows_tuner_values):
            tuner.start_rest(context)  # The loop was at neutral until now.
        if self.is_active:
            self._late_writes.resumed_at = context.now
        self._started_at, self._hold = math.inf, None
        self.blocks_trials = self._has_foreign_push = self._has_timed_out = False
        if self._late_writes.poll_overwrite():
            actuator.start_move(tuner.compute_values(context), ignores_dwell=True)
            self._started_at = context.now

    def _update_step_gate(self, move: Move) -> None:
        context, tuner, gate = self._context, self._tuner, self._actuator.position.step_gate
        # A fence would end a delayed ramp with one write.
        has_deadline = context.configuration.loop.fenced_actuator or self._actuator.journal.is_ramp_due
        if self.blocks_trials or move.follows_tuner or has_deadline:
            gate.clear_tuner_activity()
        elif tuner.running_trial_count or context.has_controller:
            gate.record_tuner_activity(context.now)
        elif tuner.trial_ended_at >= self._started_at:
            gate.record_tuner_activity(tuner.trial_ended_at)

    def _is_superseded(self, move: Move) -> bool:
        """A trial need not write, so its start alone does not replace a pending restore."""
        has_recorded = self._tuner.values_changed_at >= self._started_at
        return has_recorded or move.has_other_writer or not self.has_pending_restore

    def _compute_timeout(self) -> float:
        return self._context.call_timeout_seconds + 2 * self._context.configuration.transition_seconds
