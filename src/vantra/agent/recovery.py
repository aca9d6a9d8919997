"""Writes outside a hold: at start-up, and while a push may be in force after a hold has ended."""

import math

from msgspec.structs import replace

from vantra.agent.actuator import Actuator
from vantra.agent.context import Context
from vantra.agent.hold import TunerState
from vantra.agent.limits import Values
from vantra.agent.marker import HoldMarker, Marker


class Recovery:
    def __init__(self, context: Context, actuator: Actuator, tuner: TunerState) -> None:
        self._context = context
        self._actuator = actuator
        self._tuner = tuner
        self.blocks_trials = False
        # No marker proves that an earlier incarnation left no push in force.
        self.is_state_unknown = False
        self.hold_marker: HoldMarker | None = None  # Of an earlier incarnation, until it is restored.
        self._targets: list[Values] = []
        self._configured_at = math.inf
        self._started_at = math.inf
        self._cap_time = math.inf  # Trials resume by then, even if the restore keeps failing.

    @property
    def is_active(self) -> bool:
        return self._started_at < math.inf

    def adopt_marker(self, marker: Marker) -> None:
        """Plan the writes that end the hold and the push of the incarnation that saved `marker`."""
        hold = marker.hold
        if hold:  # A watchdog waits for this deadline, so that two ramps do not add up.
            self.hold_marker = replace(hold, deadline=self._context.now + self._compute_timeout())
            context = self._context
            one_move_end = context.now + context.call_timeout_seconds + context.configuration.ramp_seconds
            self._cap_time = max(hold.deadline - context.configuration.trial_seconds / 4, one_move_end)
        restore_values = hold.restore_values if hold else marker.tuner_values
        self._tuner.values = self._tuner.values or restore_values
        if marker.push:
            self._actuator.adopt_push(marker.push.token, marker.push.is_write_pending)
            # With a dwell time or a ramp, a stop at neutral would prolong the hold.
            has_slow_restore = restore_values and self._context.configuration.transition_seconds
            if hold and not (hold.is_restoring or has_slow_restore):
                self._targets.append(hold.neutral_values)
        if restore_values:
            # The time of the last write is unknown. The dwell time starts now, but ends before the cap.
            configuration = self._context.configuration
            latest_time = hold.deadline - configuration.trial_seconds / 2 if hold else math.inf
            self._actuator.changed_at = min(self._context.now, latest_time - marker.loop.min_dwell_seconds)
            self._targets.append(restore_values)

    def advance(self, has_emergency_stop: bool) -> None:
        """Call only while the loop is configured and no hold controls the actuator."""
        context, actuator, tuner = self._context, self._actuator, self._tuner
        configuration = context.configuration
        parameters, dwell_seconds = configuration.loop.parameters, configuration.loop.min_dwell_seconds
        self._configured_at = min(self._configured_at, context.now)
        if self.is_state_unknown and parameters.keys() <= (tuner.values or {}).keys():
            self.is_state_unknown = False  # The tuner has overwritten every parameter.
        if actuator.move and actuator.move.finished_at is not None:
            self.is_state_unknown = False
            timeout_time = self._started_at + self._compute_timeout()
            dwell_end = min(actuator.changed_at + dwell_seconds, self._cap_time, timeout_time)
            if self._targets or not (self.blocks_trials and dwell_seconds) or context.is_due(dwell_end):
                actuator.release_control()
        has_push = actuator.push_token is not None or actuator.revoked_token is not None
        if max(tuner.trial_started_at, tuner.values_changed_at) >= self._started_at:
            # The tuner has resumed, so its pre-hold parameters are outdated.
            self._targets.clear()
            if actuator.move and not has_push and not self.is_state_unknown:
                actuator.release_control()
            elif actuator.move:
                actuator.move.target = tuner.compute_values(context)
        if actuator.move is None and context.can_apply:
            if self._targets:
                actuator.start_move(self._targets.pop(0))
            elif has_push:
                actuator.start_move(tuner.compute_values(context), ignores_dwell=True)
            elif (
                self.is_state_unknown
                and not tuner.running_trial_count
                # An earlier process may just have written. Trials meanwhile can make this write unnecessary.
                and (has_emergency_stop or context.is_due(self._configured_at + dwell_seconds))
            ):
                actuator.changed_at = tuner.get_last_write_time(context.now)
                actuator.start_move(tuner.compute_values(context))
                self._cap_time = context.now + configuration.max_hold_seconds - configuration.trial_seconds
        if actuator.move:
            actuator.move.ignores_dwell |= self.is_state_unknown and has_emergency_stop
            self._started_at = min(self._started_at, context.now)
            if context.is_due(self._started_at + self._compute_timeout()) or (
                self.hold_marker and actuator.move.failure_count and context.is_due(self._cap_time)
            ):
                self.blocks_trials = False
            elif self.hold_marker or self.is_state_unknown:
                self.blocks_trials = True
        elif self.is_active or self.hold_marker:
            if self.hold_marker or not parameters.keys() <= (tuner.values or {}).keys():
                tuner.start_rest(context)  # The loop was at neutral until now.
            self._started_at, self.blocks_trials, self.hold_marker = math.inf, False, None

    def _compute_timeout(self) -> float:
        return self._context.call_timeout_seconds + 2 * self._context.configuration.transition_seconds
