"""One experiment at its sender: acquire the lease, apply the pulses, renew the lease.

Invariants:
- A pulse starts only under a lease that is valid until after the write, allowing for clock error.
- With read-back, an edge starts only after a current reading, since it would hide another writer's values.
- Completion is claimed only after a clock measurement that follows the last edge.
- Once `release` is set, the experiment never pushes again. The caller returns the actuator to
  neutral, and sends `release` only with proof of neutral.
"""

import math

from vantra.agent.actuator import Actuator
from vantra.agent.context import Context
from vantra.agent.limits import Values
from vantra.agent.move import Move
from vantra.protocol.messages import AcquireLease, LeaseDenied, LeaseGranted, ReleaseLease, RenewLease
from vantra.protocol.records import AppliedPulse, VoidReason
from vantra.protocol.rounds import Experiment

# In fleet-wide trials. The previous sender may end only one trial before the first pulse.
ACQUIRE_LEAD_TRIALS = 0.7
DENIED_RETRY_TRIALS = 0.15
UNANSWERED_RETRY_TRIALS = 0.25
MAX_EDGE_DELAY_TRIALS = 0.5
MAX_UNVERIFIED_TRIALS = 1.5  # From the last read-back of a pulse to its end.
RENEWALS_PER_LEASE = 2.5
RENEWALS_PER_ALL_CLEAR = 3  # Leaves two thirds of it for a failover.
MIN_RETRY_SECONDS = 0.25  # Event-loop seconds.


class Push:
    def __init__(
        self,
        context: Context,
        actuator: Actuator,
        experiment: Experiment,
        neutral: Values,
        targets: list[Values],
    ) -> None:
        """`targets` holds the values of each pulse of `experiment`."""
        self._context = context
        self._actuator = actuator
        self.experiment = experiment
        self._neutral = neutral
        self._targets = targets
        distinct_targets = {tuple(target.items()): target for target in targets}
        actuator.push.levels = (neutral, *distinct_targets.values())
        self._trial_seconds = context.configuration.settings.trial_seconds
        self._tolerance = MAX_EDGE_DELAY_TRIALS * self._trial_seconds
        self.token: int | None = None
        self.release: ReleaseLease | None = None
        self.started_pulse_count = 0
        self.closing_seconds = 0.0
        self._expires_at = -math.inf  # Service time.
        self._all_clear_until: float | None = None  # Service time.
        self._next_request_time = -math.inf
        self._was_denied = False
        self._awaits_readback = False
        self._rise: Move | None = None
        self._fall: Move | None = None
        self._applied_pulses: list[AppliedPulse] = []
        self._deferred_targets: list[Values] = []
        self._extra_error = 0.0
        self.finished_at: float | None = None  # Of the last edge.
        # After a step of service time, the neighbors would not be watching their guardrails.
        context.needs_clock_sync = True

    def abort(self, reason: VoidReason) -> None:
        if self.release is None:
            self.release = ReleaseLease(self.experiment.id, self.token, void_reason=reason)
            if self.token is not None and self.started_pulse_count:
                self._actuator.push.revoke_token(self.token)

    def add_clock_error(self, seconds: float) -> None:
        if self.started_pulse_count:
            self._extra_error = max(self._extra_error, seconds)

    def handle_grant(self, grant: LeaseGranted) -> None:
        if self.token is None:
            self.token, self.closing_seconds = grant.token, grant.closing_seconds
            self._set_pulse_deadline()
        context = self._context
        lease_seconds = context.configuration.settings.lease_seconds
        # The granting node's clock may have stepped forward since this agent measured it.
        expires_at = min(grant.expires_at, context.service_time + lease_seconds)
        if grant.token == self.token and expires_at > self._expires_at:
            self._expires_at = expires_at
            renewal_time = expires_at - lease_seconds + lease_seconds / RENEWALS_PER_LEASE
            # A node whose clock is behind grants so little that the next renewal would be due at once.
            renewal_time = max(renewal_time, context.service_time + MIN_RETRY_SECONDS * context.speed)
            release_time = self.experiment.lease_end + context.configuration.ramp_seconds
            needs_renewal = expires_at < release_time + max(lease_seconds / 4, self._trial_seconds)
            self._next_request_time = renewal_time - context.clock.offset if needs_renewal else math.inf
        if grant.token == self.token and grant.all_clear_until is not None:
            self._all_clear_until = grant.all_clear_until
            seconds = (
                min(grant.all_clear_until - context.service_time, lease_seconds) / RENEWALS_PER_ALL_CLEAR
            )
            self._next_request_time = context.now + max(seconds, MIN_RETRY_SECONDS * context.speed)
        elif grant.token == self.token:
            self._all_clear_until = None

    def handle_denial(self, denial: LeaseDenied) -> None:
        if not denial.is_retryable:
            self.abort(VoidReason.LEASE_DENIED if self.token is None else VoidReason.LEASE_EXPIRED)
        elif self.token is None:
            self._was_denied = True
            retry_time = self._context.now + DENIED_RETRY_TRIALS * self._trial_seconds
            self._next_request_time = min(self._next_request_time, retry_time)

    def advance(self) -> None:
        if self.release is not None:
            return
        context = self._context
        if self.token is None:
            if context.poll_deadline(self.experiment.lease_start - context.clock.offset + self._tolerance):
                self.abort(VoidReason.LEASE_DENIED if self._was_denied else VoidReason.LATE_GRANT)
            elif context.poll_deadline(self._next_request_time):
                self._send_request(AcquireLease(self.experiment.id))
            return
        error = context.clock.compute_error(context.now)
        if error > self._tolerance:
            self.abort(VoidReason.CLOCK_ERROR)
        elif context.poll_deadline(self._expires_at - context.clock.offset - self._tolerance):
            self.abort(VoidReason.LEASE_EXPIRED)
        elif (
            self.finished_at is None
            and self._all_clear_until is not None
            and context.poll_deadline(self._all_clear_until - context.clock.offset)
        ):
            self.abort(VoidReason.GUARDRAIL_STALE)
        elif self.finished_at is None:
            self._advance_pulse()
        if self.release is None and self.finished_at is not None:
            if context.clock_verified_at < self.finished_at:
                context.needs_clock_sync = True
            elif not self.experiment.train or context.poll_deadline(
                self.experiment.lease_end - context.clock.offset
            ):
                self._complete_experiment()
        if self.release is None and context.poll_deadline(self._next_request_time):
            self._send_request(RenewLease(self.experiment.id, self.token))

    def _send_request(self, request: AcquireLease | RenewLease) -> None:
        context = self._context
        context.messages.append(request)
        interval = max(UNANSWERED_RETRY_TRIALS * self._trial_seconds, MIN_RETRY_SECONDS * context.speed)
        self._next_request_time = context.now + interval
        context.poll_deadline(self._next_request_time)

    def _set_pulse_deadline(self) -> None:
        """Set the time at which a fence or a watchdog ends the next pulse; the agent voids earlier."""
        context = self._context
        end = self.experiment.pulses[len(self._applied_pulses)].end - context.clock.offset
        self._actuator.push.deadline = end + context.configuration.ramp_seconds + 2 * self._tolerance

    def _advance_pulse(self) -> None:
        context, index = self._context, len(self._applied_pulses)
        pulse = self.experiment.pulses[index]
        start, end = pulse.start - context.clock.offset, pulse.end - context.clock.offset
        is_last = index == len(self._targets) - 1
        if self._rise is None:
            if not self._poll_edge_start(start):
                return
            self._rise = self._actuator.start_move(self._targets[index], self.token)
            self._rise.may_round_to_neutral = bool(self.experiment.push_values)
            self.started_pulse_count += 1
        if self._fall is None:
            if not self._poll_edge_end(self._rise, start) or not self._poll_edge_start(end):
                unverified_trials = (end - self._rise.verified_at) / self._trial_seconds
                if self._awaits_readback and unverified_trials > MAX_UNVERIFIED_TRIALS:
                    self.abort(VoidReason.ACTUATOR_ERROR)
                return
            if is_last and self.token is not None:
                self._actuator.push.revoke_token(self.token)
            self._fall = self._actuator.start_move(self._neutral, is_fall=True)
            self._fall.is_planned = True
        if not self._poll_edge_end(self._fall, end):
            return
        self._applied_pulses.append(
            AppliedPulse(*self._bound_edge(self._rise), *self._bound_edge(self._fall))
        )
        if self._rise.is_deferred:
            self._deferred_targets.append(self._rise.target)
        self._rise = self._fall = None
        if is_last:
            self.finished_at = context.now
        else:
            self._set_pulse_deadline()
            self._advance_pulse()

    def _poll_edge_start(self, planned_time: float) -> bool:
        context, move = self._context, self._actuator.move
        if move:
            move.planned_end = planned_time
        if max(context.now - self._tolerance, context.watchdog_active_until) > planned_time:
            self.abort(VoidReason.ACTUATOR_ERROR if self._awaits_readback else VoidReason.LATE_PUSH)
        elif self._actuator.failures.resolution_time > -math.inf:
            self.abort(VoidReason.ACTUATOR_ERROR)
        if self.release is not None or not context.poll_deadline(planned_time):
            return False
        self._awaits_readback = bool(context.has_readback and move and move.verified_until < context.now)
        if self._awaits_readback and context.poll_deadline(planned_time + self._tolerance):
            self.abort(VoidReason.ACTUATOR_ERROR)
        return not self._awaits_readback

    def _poll_edge_end(self, move: Move, planned_time: float) -> bool:
        deadline = planned_time + self._context.configuration.ramp_seconds + self._tolerance
        if move.failure_count:
            self.abort(VoidReason.ACTUATOR_ERROR)
        elif move.finished_at is not None and move.finished_at <= deadline:
            return True
        elif self._context.poll_deadline(deadline):
            self.abort(VoidReason.ACTUATOR_ERROR if move.mismatch_count else VoidReason.LATE_PUSH)
        return False

    def _bound_edge(self, move: Move) -> tuple[float, float]:
        assert move.started_at is not None and move.finished_at is not None
        clock = self._context.clock
        return (
            move.started_at + clock.offset - clock.compute_error(move.started_at),
            move.finished_at + clock.offset + clock.compute_error(move.finished_at),
        )

    def _complete_experiment(self) -> None:
        if not all(map(self._actuator.readback.has_confirmed_push, self._deferred_targets)):
            self._context.warnings.append("voided a push: read_parameters has no sample from its pulses")
            self.abort(VoidReason.ACTUATOR_ERROR)
            return
        error = self._extra_error
        pulses = tuple(
            AppliedPulse(
                p.rise_earliest - error, p.rise_latest + error, p.fall_earliest - error, p.fall_latest + error
            )
            for p in self._applied_pulses
        )
        self.release = ReleaseLease(self.experiment.id, self.token, pulses)
