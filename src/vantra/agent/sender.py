"""Runs a hold's experiments in order, and releases each lease once neutral is proven."""

import math
from collections import deque

from msgspec.structs import replace

from vantra.agent.actuator import Actuator
from vantra.agent.context import Context
from vantra.agent.limits import SECONDS_PER_DAY, Values
from vantra.agent.marker import PushMarker
from vantra.agent.outbox import Outbox
from vantra.agent.pulse_history import PulseHistory
from vantra.agent.push import ACQUIRE_LEAD_TRIALS, MAX_EDGE_DELAY_TRIALS, Push
from vantra.fleet.model import Loop
from vantra.protocol.messages import (
    APPLIED_FRACTION_DIGITS,
    GuardrailViolation,
    HoldProgress,
    LeaseDenied,
    LeaseGranted,
    ReleaseLease,
)
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment

# For these reasons, the return to neutral does not wait for `min_dwell_seconds`.
URGENT_REASONS = frozenset(
    {VoidReason.GUARDRAIL, VoidReason.GUARDRAIL_STALE, VoidReason.EMERGENCY_STOP, VoidReason.OWNER_VETO}
)
# A timer may fire slightly early, and a clock request before the end of a phase would not verify it.
_VERIFICATION_DELAY_SECONDS = 1e-3


class Sender:
    def __init__(self, context: Context, actuator: Actuator, outbox: Outbox) -> None:
        self._context = context
        self._actuator = actuator
        self._outbox = outbox
        self._loop = context.configuration.loop
        self._experiments: deque[Experiment] = deque()
        self.push: Push | None = None
        self._targets: list[Values] = []  # Of the pulses of `push`.
        self.pulse_history = PulseHistory()  # With all pulses of `push`, which a crash must not forget.
        self.highest_token = 0
        self.acquire_delay_seconds = 0.0
        self._closing_ends: dict[str, float] = {}  # By completed experiment: the end of its neutral phase.
        self._violation: GuardrailViolation | None = None
        self._unproven_releases: dict[str, ReleaseLease] = {}
        self._unreported_write_count = 0

    @property
    def has_lease(self) -> bool:
        return bool(self.push or self._unproven_releases) or self._outbox.has_lease_release

    def schedule_experiments(self, loop: Loop, experiments: tuple[Experiment, ...]) -> None:
        """`loop` has the hold's parameters as its neutral."""
        self._loop = loop
        self._experiments = deque(sorted(experiments, key=lambda experiment: experiment.start))
        self._violation = None
        self._closing_ends.clear()

    def skip_experiment(self, experiment: Experiment, reason: VoidReason) -> None:
        if experiment.id not in self._unproven_releases:
            self._outbox.add_release(ReleaseLease(experiment.id, None, void_reason=reason))

    def abort_experiments(self, reason: VoidReason) -> None:
        self._skip_scheduled_experiments(reason)
        self._abort_push(reason)

    def release_lease(self, release: ReleaseLease) -> None:
        """End the experiment that `release` voids, and send `release` once neutral is proven."""
        experiment_id = release.experiment_id
        self._experiments = deque(e for e in self._experiments if e.id != experiment_id)
        if experiment_id in ((self.push.experiment.id,) if self.push else self._unproven_releases):
            self._abort_push(release.void_reason or VoidReason.CANCELLED)
        self._unproven_releases.setdefault(experiment_id, release)

    def handle_reply(self, reply: LeaseGranted | LeaseDenied) -> None:
        push = self.push
        if isinstance(reply, LeaseGranted):
            self.highest_token = max(self.highest_token, reply.token)
        if push is None or push.experiment.id != reply.experiment_id:
            return
        if isinstance(reply, LeaseDenied):
            push.handle_denial(reply)
            return
        if push.token is None:
            # The locks were free, so an operator has released any lease for which this agent sent no proof.
            self._actuator.failures.forget_unbounded_writes()
        push.handle_grant(reply)

    def handle_guardrail_result(self, violation: GuardrailViolation | None) -> None:
        self._violation = violation
        if violation:
            self._abort_push(self._classify_violation(violation))

    def advance(self, held_at: float) -> None:
        """`held_at` is when the loop was confirmed at neutral."""
        context = self._context
        lead_seconds = ACQUIRE_LEAD_TRIALS * context.configuration.settings.trial_seconds
        lead_seconds -= self.acquire_delay_seconds
        while True:
            if self.push:
                self.push.advance()
                if self.push.release is None:
                    return
                self._finish_push(self.push)
            if not self._experiments:
                return
            if not context.poll_deadline(
                self._experiments[0].lease_start - context.clock.offset - lead_seconds
            ):
                return
            experiment = self._experiments.popleft()
            targets = self._compute_targets(experiment)
            if reason := self._find_refusal(experiment, targets, held_at):
                self.skip_experiment(experiment, reason)
            elif not self._reserve_pulses(experiment):
                self.skip_experiment(experiment, VoidReason.LOCAL_LIMIT)
            else:
                self._targets = targets
                self.push = Push(
                    context, self._actuator, experiment, self._loop.get_neutral_values(), targets
                )

    def send_hold_progress(self, hold_start: float, verified_at: float) -> None:
        """Report each closing neutral phase once a clock measurement has verified its duration.

        Call only while the loop is held. `hold_start` is service time. Until `verified_at`, no other writer
        has moved the actuator.
        """
        context, clock = self._context, self._context.clock
        for experiment_id, end in list(self._closing_ends.items()):
            if not context.poll_deadline(end + _VERIFICATION_DELAY_SECONDS):
                continue
            if context.clock_verified_at < end:
                context.needs_clock_sync = True
            elif verified_at < end:
                context.poll_deadline(context.now + context.configuration.settings.trial_seconds / 2)
            else:
                del self._closing_ends[experiment_id]
                held_until = min(context.clock_verified_at, verified_at) + clock.offset
                held_until -= clock.compute_error(context.now)
                context.messages.append(HoldProgress(experiment_id, min(hold_start, held_until), held_until))

    def send_proven_releases(self) -> None:
        self._count_late_writes()
        if self._unproven_releases and self._actuator.has_neutral_proof:
            for release in self._unproven_releases.values():
                self._outbox.add_release(replace(release, late_write_count=self._unreported_write_count))
                self._unreported_write_count = 0
            self._unproven_releases.clear()

    def build_push_marker(self, incarnation: str) -> PushMarker | None:
        if self.push and self.push.token is not None:
            release = ReleaseLease(self.push.experiment.id, self.push.token)
        elif self._unproven_releases:
            release = max(self._unproven_releases.values(), key=lambda release: release.token or 0)
        else:
            return None
        configuration = self._context.configuration
        # Where a replacement can resolve a pending write by itself, the flag stays set, so that no
        # edge waits for a disk write.
        is_resolvable = configuration.loop.fenced_actuator or configuration.max_apply_seconds < math.inf
        has_pulses_left = self.push and self.push.token is not None and self.push.finished_at is None
        # A watchdog could add nothing to a return that is written, and whose read-back is unavailable.
        is_written = self._actuator.move is not None and self._actuator.move.awaits_source
        may_push = has_pulses_left or (self._actuator.push.token is not None and not is_written)
        return PushMarker(
            release.experiment_id,
            release.token or 0,
            release.incarnation or incarnation,
            self._actuator.push.deadline if may_push else None,
            is_resolvable or self._actuator.is_push_write_pending,
            self._actuator.push.levels,
        )

    def _compute_targets(self, experiment: Experiment) -> list[Values]:
        """Return each pulse's values, or nothing if the loop cannot apply `experiment`."""
        context, neutral = self._context, self._loop.get_neutral_values()
        exact_targets = experiment.compute_pulse_values(self._loop)
        targets = [
            context.resolution.round_values(context.configuration.loop, x, neutral) for x in exact_targets
        ]
        if not experiment.push_values and targets.count(neutral) > exact_targets.count(neutral):
            context.warnings.append(f"refused a push: amplitude={experiment.amplitude:g} is below one step")
            return []
        return targets

    def _find_refusal(
        self, experiment: Experiment, targets: list[Values], held_at: float
    ) -> VoidReason | None:
        context = self._context
        tolerance = MAX_EDGE_DELAY_TRIALS * context.configuration.settings.trial_seconds
        start = experiment.lease_start - context.clock.offset
        if held_at > start - tolerance or context.now > start + tolerance:
            return VoidReason.NOT_STARTED
        # After the grant, this would void only the trains drawn to start early, and spend their level (P6).
        if context.watchdog_active_until > start:
            return VoidReason.NOT_STARTED
        if not targets or self._loop.parameters != context.configuration.loop.parameters:
            return VoidReason.LOCAL_LIMIT  # The service describes every push from the fleet's neutral.
        for target in targets:
            if violation := context.configuration.owner_limits.find_violation(target):
                context.warnings.append(f"refused experiment {experiment.id}: {violation}")
                return VoidReason.LOCAL_LIMIT
        if self._actuator.move is None or self._actuator.move.finished_at is None:
            return VoidReason.ACTUATOR_ERROR
        return self._classify_violation(self._violation) if self._violation else None

    def _reserve_pulses(self, experiment: Experiment) -> bool:
        """Count the pulses of `experiment`, or return False if they exceed `max_pushes_per_day`."""
        if (limit := self._loop.max_pushes_per_day) is None:
            return True
        context = self._context
        tolerance = MAX_EDGE_DELAY_TRIALS * context.configuration.settings.trial_seconds
        window_start = experiment.start - SECONDS_PER_DAY - 2 * tolerance
        history = self.pulse_history.remove_expired(window_start, context.clock.offset)
        if len(history.service_times) + len(experiment.pulses) > limit:
            return False
        start_times = [pulse.start for pulse in experiment.pulses]
        self.pulse_history = history.add_pulses(start_times, context.now, context.clock.offset)
        return True

    def _count_late_writes(self) -> None:
        """A write of a push that takes effect after the return to neutral moves the equipment once more."""
        context = self._context
        count, self._actuator.failures.late_write_count = self._actuator.failures.late_write_count, 0
        if count and context.configuration.loop.max_pushes_per_day is not None:
            times = [context.service_time + context.configuration.assumed_apply_seconds] * count
            self.pulse_history = self.pulse_history.add_pulses(times, context.now, context.clock.offset)
            self._unreported_write_count += count

    def _classify_violation(self, violation: GuardrailViolation) -> VoidReason:
        if math.isnan(violation.value):
            return VoidReason.GUARDRAIL_STALE
        has_pushed = (self.push and self.push.started_pulse_count) or self._actuator.push.token is not None
        if self.push and violation.time + (violation.time_error or 0.0) < self.push.experiment.start:
            has_pushed = False  # A dated sample precedes the push.
        return VoidReason.GUARDRAIL if has_pushed else VoidReason.GUARDRAIL_PREEXISTING

    def _skip_scheduled_experiments(self, reason: VoidReason) -> None:
        while self._experiments:
            self.skip_experiment(self._experiments.popleft(), reason)

    def _abort_push(self, reason: VoidReason) -> None:
        if reason is VoidReason.GUARDRAIL:  # Only the next round has a smaller amplitude.
            self._skip_scheduled_experiments(VoidReason.CANCELLED)
        if self.push:
            self.push.abort(reason)
            self._finish_push(self.push)
        move, token = self._actuator.move, self._actuator.push.token
        if reason in URGENT_REASONS and move and token is not None and not move.ignores_dwell:
            move.ignores_dwell = True
            for experiment_id, release in self._unproven_releases.items():
                if release.token == token and move.started_at is None:  # It is `reason` that ends the push.
                    self._unproven_releases[experiment_id] = replace(release, void_reason=reason)

    def _add_applied_values(self, release: ReleaseLease, experiment: Experiment) -> ReleaseLease:
        """Report where the actuator, or another controller, has put other values in force than planned."""
        planned_values = experiment.compute_pulse_values(self._loop)
        applied_values = [
            {name: self._actuator.readback.get_applied_value(name, value) for name, value in target.items()}
            for target in self._targets
        ]
        if applied_values == planned_values:
            return release
        if experiment.push_values:
            return replace(release, applied_values=tuple(applied_values))
        neutral, steps = self._loop.get_neutral_values(), self._context.configuration.owner_limits.steps
        # Between a declared step and the planned value, the actuator has no other value.
        fractions = [
            (applied[name] - neutral[name]) / (value - neutral[name])
            for planned, target, applied in zip(planned_values, self._targets, applied_values, strict=True)
            for name, value in planned.items()
            if value != neutral[name] and not (name in steps and applied[name] == target[name])
        ]
        if (fraction := round(min([1.0, *fractions]), APPLIED_FRACTION_DIGITS)) <= 0:
            return replace(release, pulses=(), void_reason=VoidReason.ACTUATOR_ERROR)
        reported_values = tuple(applied_values) if fraction < 1 else ()
        return replace(release, applied_fraction=fraction, applied_values=reported_values)

    def _finish_push(self, push: Push) -> None:
        release = push.release
        assert release is not None
        self.push = None
        unused_count = len(push.experiment.pulses) - push.started_pulse_count
        if unused_count and self._loop.max_pushes_per_day is not None:
            self.pulse_history = self.pulse_history.remove_last(unused_count)
        if not push.started_pulse_count:
            self._outbox.add_release(release)
            return
        if release.void_reason is None:
            release = self._add_applied_values(release, push.experiment)
        self._unproven_releases[release.experiment_id] = release
        if release.void_reason is None:
            self._closing_ends[release.experiment_id] = self._context.now + push.closing_seconds
        else:
            self._actuator.start_move(self._loop.get_neutral_values(), is_fall=True)
