"""The agent's top-level state machine. It performs no I/O; time is passed in.

The runtime sets `context.now`, reports an event, calls `advance`, and then carries out the
outputs in `context`. It calls `advance` again at `context.wakeup_time`.
"""

import math

from msgspec.structs import replace

from vantra.agent.actuator import Actuator
from vantra.agent.alignment import Alignment
from vantra.agent.clock_sync import ClockSync
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.controller import Controller
from vantra.agent.guardrail_reports import GuardrailReports
from vantra.agent.hold import HoldPhase, LocalHold
from vantra.agent.late_samples import LateSamples
from vantra.agent.limits import LoopConfiguration, OwnerLimits
from vantra.agent.lock_identity import LockIdentity, LockRelation, compare_locks
from vantra.agent.marker import Marker
from vantra.agent.marker_writer import MarkerWriter
from vantra.agent.move import Move
from vantra.agent.neighbors import NeighborPushes
from vantra.agent.ordinary_readings import OrdinaryReadings
from vantra.agent.outbox import Outbox
from vantra.agent.pulse_history import PulseHistory
from vantra.agent.reading import DatedReading
from vantra.agent.recovery import Recovery
from vantra.agent.sampling import Sample, Sampler, list_violations
from vantra.agent.sender import Sender
from vantra.agent.trial_reporter import TrialReporter
from vantra.agent.tuner_state import TunerState
from vantra.fleet.compatibility import is_harmless_edit
from vantra.fleet.model import Loop, Settings
from vantra.protocol import messages
from vantra.protocol.diagnoses import OPERATION_ROUND_ID
from vantra.protocol.records import VoidReason

MAX_INCARNATION_COUNT = 64
MAX_KNOWN_ROUND_COUNT = 64
# A hold ends if a guardrail stays violated for this many trials beyond the settling time.
MAX_VIOLATION_TRIALS = 4
# After a veto, `can_participate` is called at this interval until it allows holds again.
VETO_POLL_TRIALS = 20
# A node repeats `RevokeLease` until the lease is closed, at shorter intervals than these event-loop seconds.
REVOCATION_TIMEOUT_SECONDS = 60.0
# A node that has announced a `Recommendation` needs a few reads of the store for it. Event-loop seconds.
RECOMMENDATION_TIMEOUT_SECONDS = 10.0


class AgentMachine:
    def __init__(
        self,
        loop_id: str,
        incarnation: str,
        owner_limits: OwnerLimits,
        callbacks: frozenset[CallKind],
        speed: float = 1.0,
    ) -> None:
        placeholder = LoopConfiguration(Loop(loop_id, ()), Settings(), owner_limits)
        self.context = context = Context(placeholder, callbacks, speed)
        self.incarnation = incarnation
        self.tuner = TunerState()
        self.actuator = Actuator(context)
        self.controller = Controller(context)
        self.outbox = Outbox(context)
        self.sender = Sender(context, self.actuator, self.outbox)
        self.recovery = Recovery(context, self.actuator, self.tuner)
        self.neighbors = NeighborPushes(context)
        self.ordinary_readings = OrdinaryReadings(context, self.neighbors)
        self.trial_reporter = TrialReporter(context, self.actuator, self.tuner)
        self.alignment = Alignment(context)
        self.reports_trials = True
        self.recommendation = messages.Recommendation(0, {})
        self.ranges_awaited_until = -math.inf
        self._node_accepts_trials = self._node_accepts_alignment = False
        self.marker_writer = MarkerWriter(context)
        self.holds: list[LocalHold] = []  # Only the first can be past SCHEDULED.
        self.is_configured = False
        self.is_connected = False
        self.stop_ids: tuple[str, ...] = ()
        self.blocks_trials = False
        self.written_at = -math.inf  # When the agent last controlled the actuator.
        self.has_changed = False  # An event other than a periodic read occurred since `advance`.
        self._sampler = Sampler(context)
        self._late_samples = LateSamples(context, self.outbox)
        self._guardrail_reports = GuardrailReports(context)
        self._incarnations: tuple[str, ...] = (incarnation,)
        self._last_known_tokens: dict[str, int] = {}  # As in `Marker`.
        self._lock: LockIdentity | None = None
        self._known_rounds: dict[int, bool] = {}  # By round id: whether it is cancelled.
        self._epoch = 0
        self._welcome_version = -1
        self._stop_version = 0
        self.control_time = math.inf  # Until then, a wake-up only samples the channels.
        self._controlled_at = -math.inf  # An earlier time reveals a backward clock step.
        self._monitor_origin: float | None = None
        self._veto_call: Call | None = None
        self._veto_called_at = -math.inf
        self._reported_veto: bool | None = None
        self.reported_can_align = False
        self._has_had_session = False
        self._disconnected_at = math.inf
        self._violated_since = math.inf
        self._clock_sync = ClockSync(context)
        self._is_closing = False
        self._must_confirm_stop = False
        self._must_report_availability = False
        self._proof_epoch = 0
        self._must_prove_neutral = False
        # When the service last asked for a proof that a live process without this agent's lock could break.
        self._unprovable_at: float | None = None
        self._unprovable_epoch = 0
        self._foreign_revocations: set[tuple[int, VoidReason]] = set()

    @property
    def is_idle(self) -> bool:
        """Whether the tuner controls the actuator."""
        is_resuming = self.controller.needs_resume or self.controller.is_calling
        return not self.blocks_trials and self.actuator.move is None and not is_resuming

    @property
    def can_align(self) -> bool:
        return self.alignment.is_supported and self.tuner.has_recorded_values(self.context)

    @property
    def reacts_to_samples(self) -> bool:
        """Whether a sample can cause a message or a write."""
        return self.context.has_veto or bool(self.context.configuration.guardrails)

    @property
    def is_flushed(self) -> bool:
        """Whether the process can exit without losing a write, a marker or a deliverable message."""
        return self.is_idle and self.marker_writer.is_current and not (self.is_connected and self.outbox)

    def start(self, marker: Marker | None, lock: LockIdentity | None) -> None:
        self.has_changed, self._lock = True, lock
        self.recovery.process_started_at = self.context.now
        if marker is None:
            self.controller.needs_resume = self.context.has_controller  # A marker may have been lost (P7).
            return
        self._configure_loop(marker.loop, marker.settings)
        relation = compare_locks(marker.lock, lock)
        if relation is LockRelation.OTHER:
            if marker.push:
                self.context.warnings.append(
                    "state_directory is a copy or of an earlier boot, so its last process may be running"
                )
            marker = replace(marker, incarnations=(), is_state_unknown=True)
        self._incarnations = (*marker.incarnations, self.incarnation)[-MAX_INCARNATION_COUNT:]
        tokens = marker.last_known_tokens
        if relation is LockRelation.UNVERIFIED:
            last_token = max(marker.highest_token, marker.push.token if marker.push else 0)
            tokens = dict.fromkeys(marker.incarnations, last_token) | tokens
        self._last_known_tokens = {x: tokens[x] for x in self._incarnations if x in tokens}
        self._epoch, self.stop_ids = marker.epoch, marker.stop_ids
        self.tuner.has_veto = (marker.has_veto and self.context.has_veto) or None
        self.sender.pulse_history = PulseHistory.from_marker(marker, self.context.now)
        self.sender.highest_token = marker.highest_token
        if marker.foreign_lease_epoch is not None:
            self._unprovable_at, self._unprovable_epoch = self.context.now, marker.foreign_lease_epoch
        self.recovery.adopt_marker(marker)
        self.marker_writer.adopt_marker(marker)
        if marker.resume_deadline is not None:
            self.controller.adopt_pause(marker.resume_deadline)
        if marker.push and relation is LockRelation.OTHER and not marker.loop.fenced_actuator:
            self._unprovable_at, self._unprovable_epoch = self.context.now, marker.epoch
        elif push := marker.push:
            self.sender.release_lease(
                messages.ReleaseLease(
                    push.experiment_id, push.token, (), VoidReason.AGENT_RESTARTED, push.incarnation
                )
            )

    def close(self) -> None:
        self._is_closing = True
        self.end_holds(VoidReason.AGENT_RESTARTED)

    def build_hello(self) -> messages.Hello:
        round_ids = {*(hold.round_id for hold in self.holds), *self.neighbors.list_unfinished_rounds()}
        round_ids.update(self.alignment.list_round_ids())
        return messages.Hello(
            self.context.configuration.loop.id,
            self.incarnation,
            round_ids=tuple(sorted(round_ids)),
            stop_ids=self.stop_ids,
            reports_trials=self.reports_trials,
            supports_diagnosis=True,
            accepts_preemption=True,
            keeps_stop_session=True,
            feature_level=messages.FEATURE_LEVEL,
            max_hold_seconds=self.context.configuration.owner_limits.max_hold_seconds,
            offline_seconds=max(0.0, self.context.now - self._disconnected_at)
            if self.tuner.running_trial_count or self.tuner.trial_started_at > self._disconnected_at
            else 0.0,
            unseen_seconds=0.0
            if self._has_had_session
            else max(0.0, self.context.now - self.tuner.first_trial_started_at),
        )

    def handle_disconnect(self) -> None:
        timeout = REVOCATION_TIMEOUT_SECONDS * self.context.speed
        if self.is_connected and self._unprovable_at and self.context.now > self._unprovable_at + timeout:
            self._unprovable_at, self.has_changed = None, True
        if self.is_connected:
            self._disconnected_at = self.context.now
        self.is_connected = False
        self._welcome_version = -1
        self._stop_version = 0

    def end_holds(self, reason: VoidReason) -> None:
        """End the current hold and refuse the scheduled ones."""
        self.has_changed = True
        self._late_samples.finish_observation()
        self.alignment.cancel_trains()
        for hold in self.holds:
            hold.end_hold(reason)

    def end_current_hold(self, reason: VoidReason) -> None:
        self.has_changed = True
        self.alignment.cancel_trains(before=self.context.service_time)
        if self.holds and self.holds[0].blocks_trials:
            self.holds[0].end_hold(reason)
        elif (
            reason is VoidReason.OWNER_VETO
        ):  # An earlier incarnation's push may be waiting for its dwell time.
            self.sender.abort_experiments(reason)

    def handle_message(self, message: messages.CoordinatorMessage) -> None:
        self.has_changed = True
        match message:
            case messages.ClockReply():
                self._handle_clock_reply(message)
            case messages.LeaseGranted() | messages.LeaseDenied():
                if isinstance(message, messages.LeaseGranted) and message.token > self.sender.highest_token:
                    self._unprovable_at = None  # The loop had no other open lease.
                self.sender.handle_reply(message)
            case messages.LeaseClosed():
                self.outbox.acknowledge_message(message.experiment_id)
            case messages.ObservationProcessed():
                self.outbox.acknowledge_message(message.round_id)
            case messages.Welcome():
                self._handle_welcome(message)
            case messages.StopState() if message.version < self._stop_version:
                pass  # A newer state has overtaken it.
            case messages.StopState():
                self._stop_version = message.version
                self.stop_ids, self._must_confirm_stop = message.stop_ids, True
                if message.stop_ids:
                    self.end_holds(VoidReason.EMERGENCY_STOP)
            case _ if not self.is_connected:
                pass  # The remaining messages depend on the epoch. The coordinator repeats them.
            case messages.Assignment():
                self._handle_assignment(message)
            case messages.CancelRound():
                self._cancel_round(message.round_id)
            case messages.Recommendation() if message.sweep_id >= self.recommendation.sweep_id:
                self.recommendation, self.ranges_awaited_until = message, -math.inf
                if message.report_window and self.reports_trials and not self.blocks_trials:
                    self.trial_reporter.add_window(OPERATION_ROUND_ID, message.report_window)
            case messages.RevokeLease():
                self._handle_revocation(message)
            case messages.ProveNeutral():
                self._handle_proof_request(message.epoch)

    def advance(self) -> None:
        """Run every transition that is due. A trial with only periodic reads skips most of them."""
        context = self.context
        if (sample := self._sampler.collect_sample()) is not None:
            self._handle_sample(sample)
        if (sample := self.ordinary_readings.sampler.collect_sample()) is not None:
            self.ordinary_readings.add_sample(sample)
        context.wakeup_time = math.inf
        if self.has_changed or context.now < self._controlled_at or context.poll_deadline(self.control_time):
            self._advance_control()
            self._controlled_at, self.control_time = context.now, context.wakeup_time
            self.has_changed = False
        if context.has_readback and self.holds and self.holds[0].monitor_position():
            self.has_changed = True
            self.advance()
            return
        self._sampler.start_due_read()
        self.ordinary_readings.sampler.start_due_read()
        if (guardrails := context.configuration.guardrails) and self._sampler.detect_overdue_read():
            self._guardrail_reports.send_reading(
                list_violations(guardrails, Sample(context.service_time, 0.0, {})), context.service_time
            )

    def _configure_loop(self, loop: Loop, settings: Settings) -> None:
        context = self.context
        context.configuration = LoopConfiguration(loop, settings, context.configuration.owner_limits)
        if not self.is_configured:
            self.is_configured = True
            self.tuner.start_rest(context)

    def _handle_welcome(self, welcome: messages.Welcome) -> None:
        context = self.context
        context.messages.append(messages.WelcomeReceived(welcome.version))
        if welcome.version <= self._welcome_version:
            return
        if welcome.has_recommendation and not (self.is_connected or self.recommendation.sweep_id):
            self.ranges_awaited_until = context.now + RECOMMENDATION_TIMEOUT_SECONDS * context.speed
        self._welcome_version, self._has_had_session = welcome.version, True
        self.sender.acquire_delay_seconds = welcome.acquire_delay_seconds
        self._node_accepts_trials = welcome.accepts_trials
        self._node_accepts_alignment = welcome.accepts_alignment
        if welcome.epoch != self._epoch:
            self._epoch = welcome.epoch
            self.end_holds(VoidReason.RESTORED)
            self.outbox.clear()
            self.trial_reporter.clear_windows()
            self.alignment.clear_rounds()
            self.recommendation = replace(self.recommendation, sweep_id=0)
            self._known_rounds.clear()
        previous = context.configuration
        if (
            not is_harmless_edit(previous.loop, welcome.loop)
            or welcome.settings.trial_seconds != previous.settings.trial_seconds
        ):
            self.end_holds(VoidReason.CANCELLED)
            self._sampler.set_origin(None)
        self._configure_loop(welcome.loop, welcome.settings)
        if not self.is_connected:
            if (
                self._unprovable_at is not None
            ):  # The timeout counts only while a node can repeat its request.
                self._unprovable_at = context.now
            self.is_connected = self._must_report_availability = context.needs_clock_sync = True
            self._clock_sync.reset_backoff()
            self.outbox.reset_backoff()
            if welcome.accepts_repeated_reports:
                self._guardrail_reports.repeat_reports()

    def _handle_clock_reply(self, reply: messages.ClockReply) -> None:
        context = self.context
        discrepancy = self._clock_sync.handle_reply(reply, needs_accuracy=bool(self.holds))
        if discrepancy is None:
            return
        self.outbox.verify_observations(discrepancy)
        self.neighbors.add_clock_error(discrepancy)
        self.alignment.add_clock_error(discrepancy)
        if self.sender.push:
            self.sender.push.add_clock_error(discrepancy)
        if self.holds:
            self.holds[0].add_clock_error(discrepancy)
        if discrepancy > context.configuration.settings.trial_seconds / 2:
            self.end_current_hold(VoidReason.CLOCK_ERROR)
            self.trial_reporter.history.clear()

    def _register_round(self, round_id: int) -> bool:
        """Return whether the round is new."""
        if round_id in self._known_rounds:
            return False
        self._known_rounds[round_id] = False
        if len(self._known_rounds) > MAX_KNOWN_ROUND_COUNT:
            del self._known_rounds[next(iter(self._known_rounds))]
        return True

    def _handle_assignment(self, assignment: messages.Assignment) -> None:
        context, round_id = self.context, assignment.round_id
        context.messages.append(messages.RoundReceived(round_id))
        is_new = self._register_round(round_id)
        if self._known_rounds[round_id]:
            return
        if not messages.is_valid_assignment(assignment):
            context.warnings.append(f"ignored the invalid assignment of round {round_id}")
            return
        # After a change of the loop's resources or guardrails, a repeated assignment has other values.
        self.neighbors.add_round(round_id, assignment.neighbor_pushes, assignment.return_seconds)
        if seconds := assignment.reaction_seconds:
            # The rounds of two partitions may push on different resources of this loop at once.
            has_other_round = any(x != round_id for x in self.neighbors.list_unfinished_rounds())
            self._sampler.reaction_seconds = (
                min(seconds, self._sampler.reaction_seconds) if has_other_round else seconds
            )
        if assignment.is_preempted:
            self._leave_round(round_id)
        if not is_new:
            return
        if assignment.report_window and self.reports_trials:
            self.trial_reporter.add_window(round_id, assignment.report_window)
        if assignment.aligned_trains:
            is_accepted = self.can_align and not (self.stop_ids or self._is_closing)
            self.alignment.add_round(round_id, assignment.aligned_trains if is_accepted else ())
        if context.clock.compute_error(context.now) > context.configuration.settings.trial_seconds / 10:
            context.needs_clock_sync = True
        if assignment.hold is None:
            return
        hold = LocalHold(
            context,
            self.actuator,
            self.controller,
            self.sender,
            self.outbox,
            self._late_samples,
            self.ordinary_readings,
            self.tuner,
            self.alignment,
            round_id,
            assignment.hold,
            assignment.experiments,
        )
        self.holds.append(hold)
        self.holds.sort(key=lambda hold: (hold.phase is HoldPhase.SCHEDULED, hold.plan.start))
        if self.stop_ids or self._is_closing:
            hold.end_hold(VoidReason.EMERGENCY_STOP if self.stop_ids else VoidReason.AGENT_RESTARTED)

    def _cancel_round(self, round_id: int) -> None:
        self.context.messages.append(messages.RoundReceived(round_id, is_cancelled=True))
        self._register_round(round_id)
        self._known_rounds[round_id] = True
        self.neighbors.cancel_round(round_id)
        self.trial_reporter.cancel_round(round_id)
        self._leave_round(round_id)

    def _leave_round(self, round_id: int) -> None:
        self.alignment.cancel_trains(round_id)
        for hold in self.holds:
            if hold.round_id == round_id:
                hold.end_hold(VoidReason.CANCELLED)

    def _handle_proof_request(self, epoch: int) -> None:
        if epoch != self._proof_epoch:
            self.end_current_hold(VoidReason.RESTORED)
            if self.recovery.is_state_unknown:
                self.recovery.adopt_foreign_push(epoch)
        is_quarantine_lost = self._unprovable_at is not None and self._unprovable_epoch != self._epoch
        self._proof_epoch, self._must_prove_neutral = epoch, not is_quarantine_lost
        if is_quarantine_lost:
            self.context.warnings.append("another process held a lease before the restore; no proof is sent")
            self._unprovable_at = self.context.now

    def _handle_revocation(self, revocation: messages.RevokeLease) -> None:
        holder, key = revocation.incarnation, (revocation.token, revocation.reason)
        if holder not in self._incarnations or revocation.token > self._last_known_tokens.get(
            holder, math.inf
        ):
            if revocation.token < self.sender.highest_token:
                return  # It was delayed: the later grant shows that the lease is closed.
            # A holder that is alive may push again, so the write is repeated when its lease has expired.
            if key not in self._foreign_revocations:
                self._foreign_revocations.add(key)
                self.end_current_hold(VoidReason.AGENT_RESTARTED)
                self.recovery.adopt_foreign_push(revocation.token, revocation.seconds_to_cap)
            # The holder never had this agent's lock, so only a fence stops it from writing again.
            if not self.context.configuration.loop.fenced_actuator:
                self._unprovable_at, self._unprovable_epoch = self.context.now, self._epoch
                self.context.warnings.append(
                    f"cannot prove that incarnation {holder!r}, which holds token {revocation.token}, has "
                    "stopped; unless it releases its lease, an operator must release the quarantine"
                )
                return
        other_holder = None if holder == self.incarnation else holder
        self.sender.release_lease(
            messages.ReleaseLease(
                revocation.experiment_id, revocation.token, (), revocation.reason, other_holder
            )
        )

    def _handle_sample(self, sample: Sample) -> None:
        context = self.context
        self._late_samples.add_sample(sample)
        self.ordinary_readings.add_sample(sample)
        if self.holds and self.holds[0].phase is HoldPhase.HELD:
            self.holds[0].add_sample(sample)
            if context.has_veto and self._veto_call is None:
                self._start_veto_call()
                self.has_changed = True
        if context.configuration.guardrails:
            self._check_guardrails(sample)

    def _check_guardrails(self, sample: Sample) -> None:
        context, configuration = self.context, self.context.configuration
        violations = list_violations(configuration.guardrails, sample)
        for channel in configuration.guardrails if self._monitor_origin is not None else ():
            if type(reading := sample.values.get(channel.id)) is DatedReading:
                self.neighbors.record_reading_age(reading.age_seconds)
        violation = violations[0] if violations else None
        self.sender.handle_guardrail_result(violation)
        self.has_changed |= violation is not None
        if violation or self._monitor_origin is not None:
            self._guardrail_reports.send_reading(violations, sample.time)
        if self.holds and not (violation and math.isnan(violation.value)):
            self.holds[0].record_guardrail_reading(is_violated=violation is not None)
        if violation is None or (self.holds and self.holds[0].tolerates_violation):
            self._violated_since = math.inf
        elif not math.isnan(violation.value):
            self._violated_since = min(self._violated_since, context.now)
            limit = configuration.settling_seconds + MAX_VIOLATION_TRIALS * configuration.trial_seconds
            if context.now - self._violated_since > limit:
                self.end_current_hold(VoidReason.GUARDRAIL_PREEXISTING)

    def _advance_control(self) -> None:
        context, actuator, writer = self.context, self.actuator, self.marker_writer
        actuator.collect_results()
        self.trial_reporter.record_agent_write()
        writer.collect_result()
        if context.has_controller:
            self.controller.collect_results()
        if self._veto_call and not context.poll_pending_call(self._veto_call):
            self.tuner.record_participation(bool(self._veto_call.result))
            if not self._veto_call.result:
                self.end_current_hold(VoidReason.OWNER_VETO)
            self._veto_call = None
        had_control = actuator.move is not None and not actuator.move.awaits_source
        hold = self._advance_holds()
        if self.is_configured and not (hold and hold.marker):
            was_recovering = self.recovery.is_active
            self.recovery.advance(has_emergency_stop=bool(self.stop_ids))
            self._must_report_availability |= was_recovering and not self.recovery.is_active
            if was_recovering or self.recovery.is_active:  # It writes at any time.
                self.alignment.cancel_trains(before=context.service_time)
        elif hold and hold.phase is HoldPhase.HELD:
            self.recovery.is_state_unknown = False
        if had_control:
            self.written_at = context.now
        was_blocking = self.blocks_trials
        self.blocks_trials = hold is not None or self.recovery.blocks_trials
        actuator.position.is_exclusive = self.blocks_trials and not writer.is_overdue
        if not self.blocks_trials:
            actuator.journal.invalidate_records()
        if self.blocks_trials and not was_blocking:
            self._veto_called_at = context.now
        if context.has_veto and (self.blocks_trials or self.tuner.has_veto):
            self._poll_veto(hold)
        self.sender.send_proven_releases()
        self._update_sampler(hold)
        if self.is_configured:
            writer.save_marker(self._build_marker(hold))
        # A watchdog repeats its write until the marker changes, and would overwrite the next trial.
        self.blocks_trials |= (
            was_blocking and writer.is_overdue and not (writer.is_current or writer.is_failing)
        )
        if context.has_controller:
            self.controller.start_next_call(self.blocks_trials, writer.is_current)
        if (move := actuator.move) and move.finished_at is None:
            actuator.start_next_call(self._is_marker_sufficient(move))
        actuator.collect_results()
        if self.blocks_trials:  # A hold is not ordinary operation.
            self.trial_reporter.cancel_round(OPERATION_ROUND_ID)
        self.trial_reporter.advance(can_send=self.is_connected and self._node_accepts_trials)
        if hold:
            self.alignment.hold_deadline = hold.deadline
        is_held = hold is not None and hold.phase > HoldPhase.DRAINING
        self.alignment.advance(is_held, can_send=self.is_connected and self._node_accepts_alignment)
        self._send_reports()

    def _is_marker_sufficient(self, move: Move) -> bool:
        """A slow or failing disk stops new holds and pushes, but never a ramp back to neutral."""
        writer = self.marker_writer
        if writer.is_current or move.token is not None or move.is_entry:
            return writer.is_current
        return writer.is_failing or writer.covers_writes(self.actuator.push.token)

    def _start_veto_call(self) -> None:
        self._veto_call, self._veto_called_at = (
            self.context.start_call(CallKind.CAN_PARTICIPATE),
            self.context.now,
        )
        self.context.poll_pending_call(self._veto_call)

    def _poll_veto(self, hold: LocalHold | None) -> None:
        """Call `can_participate` without a sample: while it can end something, or until a veto is lifted."""
        phase, context = hold.phase if hold else HoldPhase.EXITING, self.context
        has_effect = phase < HoldPhase.HELD or (
            phase > HoldPhase.HELD and self.actuator.push.token is not None
        )
        trial_count = 1 if has_effect and self.blocks_trials else VETO_POLL_TRIALS
        due_time = self._veto_called_at + trial_count * context.configuration.trial_seconds
        if (
            (has_effect or self.tuner.has_veto)
            and self._veto_call is None
            and context.poll_deadline(due_time)
        ):
            self._start_veto_call()

    def _advance_holds(self) -> LocalHold | None:
        """Return the hold that blocks trials, if there is one."""
        while self.holds and self.context.clock.is_known:
            hold = self.holds[0]
            hold.advance(self.marker_writer)
            if hold.phase is not HoldPhase.FINISHED:
                return hold if hold.blocks_trials else None
            del self.holds[0]
            self._violated_since = math.inf
            configuration = self.context.configuration
            planned_end = hold.plan.end + configuration.transition_seconds + configuration.trial_seconds / 2
            self._must_report_availability |= not hold.samples or self.context.service_time > planned_end
        return None

    def _update_sampler(self, hold: LocalHold | None) -> None:
        context = self.context
        can_monitor = context.configuration.guardrails and context.clock.is_known
        # From the assignment on, because the sender's node may disagree on when a push starts.
        is_awaited = bool(self.holds) and self.holds[0].awaits_guardrail_readings
        if not (can_monitor and (self.neighbors.poll_unfinished_push() or is_awaited)):
            self._monitor_origin = None
        elif self._monitor_origin is None:
            self._monitor_origin = context.service_time
        is_sampled = hold and (hold.phase is HoldPhase.HELD or self.actuator.push.token is not None)
        origin = self._late_samples.poll_origin()
        origin = self._monitor_origin if origin is None else origin
        self._sampler.set_origin(hold.plan.start if hold and is_sampled else origin)
        hold_start = self.holds[0].plan.start if self.holds and not self.blocks_trials else None
        self.ordinary_readings.update_window(hold_start, self.written_at, is_sampled=origin is not None)

    def _build_marker(self, hold: LocalHold | None) -> Marker:
        configuration = self.context.configuration
        hold_marker = hold.marker if hold else self.recovery.build_hold_marker()
        push_marker = self.sender.build_push_marker(self.incarnation)
        if hold and push_marker and push_marker.deadline is not None:
            push_marker = replace(
                push_marker, deadline=min(push_marker.deadline, hold.compute_fall_deadline())
            )
        move = self.actuator.move
        if hold_marker and push_marker and move and move.token is None:
            is_restoring = move.target == hold_marker.restore_values != hold_marker.neutral_values
            hold_marker = replace(hold_marker, is_restoring=is_restoring)
        has_tuner_values = not hold_marker and (push_marker or self.recovery.has_pending_restore)
        return Marker(
            loop=configuration.loop,
            settings=configuration.settings,
            incarnations=self._incarnations,
            hold=hold_marker,
            push=push_marker,
            tuner_values=self.tuner.compute_values(self.context) if has_tuner_values else None,
            pulse_times=self.sender.pulse_history.service_times,
            local_pulse_times=self.sender.pulse_history.local_times,
            pulses_updated_at=self.sender.pulse_history.updated_at,
            highest_token=self.sender.highest_token,
            is_state_unknown=self.recovery.is_state_unknown,
            resume_deadline=self.controller.resume_deadline,
            epoch=self._epoch,
            stop_ids=self.stop_ids,
            lock=self._lock,
            has_veto=bool(self.tuner.has_veto),
            last_known_tokens=self._last_known_tokens,
            foreign_lease_epoch=None if self._unprovable_at is None else self._unprovable_epoch,
        )

    def _send_reports(self) -> None:
        context = self.context
        if self._must_confirm_stop or self._must_prove_neutral:
            is_neutral = self.actuator.has_neutral_proof
            if self._must_confirm_stop and (not self.stop_ids or (is_neutral and self.is_idle)):
                self._must_confirm_stop = False
                context.messages.append(messages.StopConfirmed(self.stop_ids, self._stop_version))
            if self._must_prove_neutral and is_neutral:
                self._must_prove_neutral = False
                context.messages.append(
                    messages.NeutralProven(self._proof_epoch, self.sender.highest_token, self._incarnations)
                )
        if not self.is_connected:
            return
        self._must_report_availability |= self.tuner.has_veto != self._reported_veto
        self._must_report_availability |= self.can_align != self.reported_can_align
        if self._must_report_availability and not self.recovery.blocks_trials:
            self._must_report_availability, self._reported_veto = False, self.tuner.has_veto
            rest_seconds, self.reported_can_align = (
                max(0.0, self.tuner.rest_until - context.now),
                self.can_align,
            )
            context.messages.append(messages.Availability(rest_seconds, self.tuner.has_veto, self.can_align))
        self.outbox.send_due_messages()
        self._clock_sync.send_due_request(self.blocks_trials or self._monitor_origin is not None)
