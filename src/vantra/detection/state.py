"""Apply one hold's observation to its receiver's evidence."""

import functools
import math
from collections.abc import Collection

import numpy as np

from vantra.detection.arrays import mark_members
from vantra.detection.channel import REFUTING_FAILURE_COUNT, ChannelState
from vantra.detection.confirmation import budget
from vantra.detection.confirmation.aligned import AlignedTrains
from vantra.detection.confirmation.relayed_sizes import (
    discard_relayed_sizes,
    is_sizing_exposed,
    record_unsized_effects,
)
from vantra.detection.confirmation.slots import SlotStatus, classify_slot
from vantra.detection.confirmation.trains import confirm_suspect
from vantra.detection.evidence import LOOK_DTYPE, MIN_READING_COUNT, Neighbor, Segment
from vantra.detection.former_responses import list_former_times
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.membership import expose_earlier_segments
from vantra.detection.model.raw_scale import has_gain_changed
from vantra.detection.plan_changes import compare_neighborhoods, list_members, list_unplanned_senders
from vantra.detection.push_amplitudes import record_amplitudes
from vantra.detection.readings import phases
from vantra.detection.readings.phases import CompletedPush, HoldContext, Push
from vantra.detection.readings.sensor import assume_dead_band, compute_visible_fraction
from vantra.detection.rules.effort import MAX_EMPTY_COUNT
from vantra.detection.updates.decisions import Decisions, merge_spans
from vantra.detection.updates.estimation import update_tests
from vantra.detection.updates.exact_values import restore_caused_values
from vantra.detection.updates.further_probes import drop_released_readings
from vantra.detection.updates.response_times import PairContext
from vantra.detection.updates.segments import SegmentBuilder, ValidatedSegment
from vantra.detection.updates.washouts import (
    count_interrupted_hold,
    count_missed_washout,
    list_released_tests,
    record_washouts,
    restore_withdrawn_tests,
)
from vantra.detection.washout_lengths import compute_train_washout, is_release_too_late
from vantra.protocol.records import LeaseState, Observation, VoidReason
from vantra.protocol.rounds import SlotDesign, TrainDesign
from vantra.protocol.verdicts import ReceiverState, UndecidedReason

# These voids can depend on the channel's noise or on the number of drawn edges, so the trains that escape
# them are not a random sample.
SELECTIVE_VOID_REASONS = frozenset(
    {
        VoidReason.ACTUATOR_ERROR,
        VoidReason.LATE_PUSH,
        VoidReason.GUARDRAIL,
        VoidReason.GUARDRAIL_STALE,
        VoidReason.GUARDRAIL_PREEXISTING,
        VoidReason.OWNER_VETO,
    }
)
MAX_GAIN_CHANGE_COUNT = 2  # In one sweep. With more, the changes are a part of the channel's noise.
MIN_LAG_CHANGE = 1 / 12  # A larger relative change of the own lag outdates every test.
# An experiment on a coarse sensor that can show less of an effect than this counts as empty.
MIN_VISIBLE_FRACTION = 0.1


class _HoldAnalyzer:
    def __init__(
        self,
        ledger: Ledger,
        state: ReceiverState,
        observation: Observation,
        context: HoldContext,
        reconfigured_senders: Collection[str],
    ) -> None:
        self.ledger = ledger
        self.observation = observation
        self.context = context
        self.hold = context.round_index.holds[observation.loop]
        self.decisions = Decisions(ledger, state, observation.end)
        self.reconfigured_senders = set(reconfigured_senders)
        pushes, self.voids = phases.list_pushes(observation, context)
        # A push of an earlier configuration is no evidence for the pair, and its response has no model.
        self.pushes = [
            Push(x.sender, x.resources, x.start, x.end) if x.sender in reconfigured_senders else x
            for x in pushes
        ]
        # They are fixed before this hold's readings are used, so they are independent of its draws.
        self.suspects = ledger.select_suspects()
        self.aligned = AlignedTrains(ledger, observation, context, self.pushes, self.suspects)
        self.grants = dict(self.hold.false_alarm_grants)  # By sender id. Each is spent at most once.
        ledger.evidence.false_alarm_account.granted += math.fsum(self.grants.values())
        self.untested_slots: list[str] = []  # The ids of the experiments that may still be tested.
        self.empty_senders: set[int] = set()
        self.measured_senders: set[int] = set()
        self.stuck_senders: dict[int, set[int]] = {}  # By channel index, those without a usable phase.
        self.empty_reason = UndecidedReason.MISSING_READINGS
        train_ids = (context.round_index.experiments[x].sender for x in self.hold.confirmations)
        self.train_senders = {
            ledger.sender_indexes[x]
            for x in train_ids
            if x in ledger.sender_indexes and x not in reconfigured_senders
        }
        self.exposed_sizing_senders = [x for x in sorted(self.train_senders) if is_sizing_exposed(ledger, x)]
        verdicts = {verdict.sender: verdict for verdict in state.verdicts}
        self.cleared_senders = {
            x for x in (~ledger.is_open).nonzero()[0].tolist() if self.decisions.find_clearance(x)
        }
        self.pair_context = PairContext(
            ledger.pairs,
            verdicts,
            self.measured_senders,
            self.train_senders,
            ledger.topology.loops,
            ledger.is_open,
        )

    def analyze_channels(self) -> None:
        ledger = self.ledger
        # A suspect that waits for its confirmation is not charged for the experiments of other pairs.
        waiting = self.suspects.keys() - self.train_senders
        for sender in self.train_senders:
            ledger.pairs[sender].sizing_count += ledger.pairs[sender].is_confirmed
        for sender in self.exposed_sizing_senders:
            record_unsized_effects(ledger, sender)
        self._charge_aborted_trains()
        self._classify_slots()
        self._void_interrupted_experiments()
        self._close_attenuated_couplings()
        builder = SegmentBuilder(ledger, self.observation, self.context)
        for index, channel in enumerate(ledger.channels):
            if ledger.is_open[channel.tests["sender"]].any():
                resources = ledger.loop.get_channel_resources(channel.configuration)
                self._analyze_channel(
                    index, builder, [x for x in self.pushes if not x.resources.isdisjoint(resources)]
                )
        for experiment in self.aligned.untested:  # Relays can make any reason for that depend on the draw.
            self._charge_train(experiment.sender)
        for experiment_id in self.untested_slots:
            self._charge_train(self.context.round_index.experiments[experiment_id].sender)
        for sender in (self.measured_senders | self.empty_senders) - waiting:
            pair = ledger.pairs[sender]
            pair.experiment_count += 1
            pair.empty_count = pair.empty_count + 1 if sender in self.empty_senders else 0
        for sender in self.empty_senders & waiting:
            ledger.pairs[sender].empty_count = max(ledger.pairs[sender].empty_count, 1)
        self._assume_dead_bands()
        self._count_interrupted_washouts()
        self.decisions.update_pairs()
        self.decisions.abandon_exhausted_pairs(self.empty_reason)

    def _assume_dead_bands(self) -> None:
        """Before a pair ends on a sensor that does move, look for a response in its repeated readings too."""
        for index, senders in self.stuck_senders.items():
            channel, pairs = self.ledger.channels[index], self.ledger.pairs
            sensor = channel.model.sensor
            is_exhausted = any(pairs[sender].empty_count >= MAX_EMPTY_COUNT for sender in senders)
            if is_exhausted and sensor.min_change and not sensor.is_coarse:
                channel.discard_segments()
                assume_dead_band(sensor)
                sensor.period_seconds, sensor.reading_count, sensor.sampled_seconds = 0.0, 0, 0.0
                for sender in set(channel.tests["sender"].tolist()):
                    pairs[sender].empty_count = 0

    def _count_interrupted_washouts(self) -> None:
        """An owner who vetoes more often than a washout lasts must not keep a pair open."""
        if not (self.observation.abort_reason or self.voids):
            return
        ledger, is_vetoed, interrupted = self.ledger, dict[int, bool](), set[int]()
        for experiment in self.context.round_index.list_reaching_experiments(ledger.loop.id):
            sender = ledger.sender_indexes.get(experiment.sender)
            reasons = {self.observation.abort_reason, self.voids.get(experiment.id)} - {None}
            if sender is not None and sender not in self.measured_senders and reasons:
                interrupted.add(sender)
            is_planned = self.hold.start < experiment.start < self.hold.end and not experiment.design
            is_planned &= experiment.sender in self.hold.retested_senders
            if sender is not None and sender not in self.measured_senders and is_planned and reasons:
                # A receiver's hold is cancelled once its sender has left, and it is not told why.
                has_left = not reasons.isdisjoint({VoidReason.OWNER_VETO, VoidReason.CANCELLED})
                is_vetoed[sender] = has_left or is_vetoed.get(sender, False)
        for sender in is_vetoed:
            count_missed_washout(ledger.pairs[sender], is_vetoed[sender])
        for sender in interrupted:
            count_interrupted_hold(ledger.pairs[sender])

    def _charge_aborted_trains(self) -> None:
        """Spend the level of each train that was granted, and then voided for a selective reason."""
        for lease in self.context.leases:
            is_aborted = (
                lease.void_reason in SELECTIVE_VOID_REASONS and lease.state is not LeaseState.CANCELLED
            )
            if is_aborted and lease.experiment_id in self.hold.confirmations:
                self._charge_train(lease.sender)
        for experiment in self.aligned.list_unproven_trains():
            self.voids.setdefault(experiment.id, VoidReason.REQUIRED_LOOP_NOT_HELD)
            self._charge_train(experiment.sender)

    def _classify_slots(self) -> None:
        for experiment in map(self.context.round_index.experiments.__getitem__, self.hold.confirmations):
            if experiment.slots:
                status = classify_slot(experiment, experiment.slots, self.observation, self.context)
                if status is SlotStatus.TESTABLE:
                    self.untested_slots.append(experiment.id)
                elif status is SlotStatus.FORFEITED:
                    self._charge_train(experiment.sender)
                else:
                    self.voids.setdefault(experiment.id, VoidReason.REQUIRED_LOOP_NOT_HELD)

    def _charge_train(self, sender_id: str) -> None:
        ledger, sender = self.ledger, self.ledger.sender_indexes.get(sender_id, -1)
        if self.suspects.pop(sender, None):
            rate, grant = ledger.settings.false_alarm_rate, self.grants.pop(sender_id, 0.0)
            budget.charge_aborted_train(ledger.evidence, ledger.pairs[sender], rate, grant)

    def _close_attenuated_couplings(self) -> None:
        """A push at a smaller amplitude cannot refute a confirmed coupling, or complete its effects."""
        for push in self.pushes:
            sender = self.ledger.sender_indexes.get(push.sender)
            if sender is not None and isinstance(push, CompletedPush):
                pair, amplitude = self.ledger.pairs[sender], push.experiment.amplitude
                if (
                    pair.is_confirmed
                    and amplitude < pair.amplitude
                    and not self.decisions.is_amplitude_variation(sender, amplitude)
                ):
                    self.decisions.abandon_pair(sender, UndecidedReason.GUARDRAIL)

    def _void_interrupted_experiments(self) -> None:
        trial_seconds = self.ledger.loop.get_trial_seconds(self.ledger.settings)
        for push in self.pushes if self.observation.abort_reason else ():
            is_planned = self.hold.start < push.start and push.end < self.hold.end - trial_seconds / 2
            is_covered = phases.is_covered(push, self.observation, trial_seconds)
            if isinstance(push, CompletedPush) and is_planned and not is_covered:
                self.voids[push.experiment.id] = VoidReason.MISSING_PHASE

    def _analyze_channel(self, index: int, builder: SegmentBuilder, pushes: list[Push]) -> None:
        ledger, channel = self.ledger, self.ledger.channels[index]
        model, has_own_push = channel.model, any(push.sender == ledger.loop.id for push in pushes)
        is_pending = (
            ledger.mark_senders(
                channel, channel.mark_uncleared(channel.planned_ranges) | (not channel.is_calibrated)
            )
            & ledger.is_open
        )
        senders = {
            x
            for push in pushes
            if (x := ledger.sender_indexes.get(push.sender)) is not None and is_pending[x]
        }
        if not senders and channel.is_calibrated and (model.own_lag.is_final or not has_own_push):
            return
        isolated_values = dict(model.sensor.isolated_values)
        readings = drop_released_readings(ledger, channel, pushes, builder.ingest_readings(channel, pushes))
        validated = builder.build_segment(channel, pushes, readings, self.cleared_senders)
        # The pulses of a cleared pair, which serve other receivers, may show that it is not always inactive.
        shown = validated.segment.list_measured_senders() & self.cleared_senders
        for push, reason in validated.voids:
            if (sender := ledger.sender_indexes[push.sender]) in senders:
                self.voids[push.experiment.id] = reason
                if reason is VoidReason.MISSING_PHASE:
                    self.empty_senders.add(sender)
                    if readings.is_stuck:
                        self.stuck_senders.setdefault(index, set()).add(sender)
                        self.empty_reason = UndecidedReason.STUCK_SENSOR
        self._confirm_suspects(index, validated)
        lag, bound = channel.own_lag, channel.compute_lag_bound(channel.planned_ranges)
        shape = model.own_lag.shape
        builder.update_own_lag(channel, pushes, readings)
        changes = channel.own_lag.delay - lag.delay, channel.compute_lag_bound(channel.planned_ranges) - bound
        has_new_lag = max(map(abs, changes)) > MIN_LAG_CHANGE * (bound + channel.trial_seconds)
        if model.own_lag.shape != shape:
            has_new_lag = True
            self.decisions.reopen_couplings(channel)
            if not model.own_lag.shape and model.segments:  # It was refuted.
                self.decisions.restate_clearances(channel)
        is_stored = validated.segment.reading_count >= MIN_READING_COUNT and (
            bool(senders) or not channel.is_calibrated
        )
        if is_stored:
            channel.tests["cleared"][mark_members(channel.tests["sender"], list(shown))] = 0
            self._record_looks(channel, validated, senders)
            model.segments.append(validated.segment)
            model.baseline = validated.segment.baseline
        is_outdated = (
            restore_caused_values(channel) or has_new_lag or model.sensor.isolated_values != isolated_values
        )
        fit = None
        if model.segments and (is_stored or is_outdated):
            context = self.pair_context._replace(
                released_tests=list_released_tests(ledger, index),
                former_times=list_former_times(ledger, model.id),
            )
            restore_withdrawn_tests(ledger, index, senders)
            fit = update_tests(channel, None if is_outdated else senders | shown, context)
            if expose_earlier_segments(model, ledger.pairs):
                fit = update_tests(channel, None, context)
            if is_stored and discard_relayed_sizes(ledger, index, self.exposed_sizing_senders):
                fit = update_tests(channel, None, context)
            retested = self.hold.retested_senders
            if is_stored and fit and record_washouts(ledger, index, fit, self._list_sender_holds(), retested):
                update_tests(channel, None, context)
        may_restart = is_stored and model.sensor.gain_change_count < MAX_GAIN_CHANGE_COUNT
        if may_restart and has_gain_changed(channel, fit):
            channel.restart_measurement()

    def _list_sender_holds(self) -> dict[int, tuple[float, float]]:
        """Return the planned holds with their reported starts. After a failure, only a report counts.

        The segment has no pulse that ended before the observation, so a hold counts from the last of those.
        """
        index, holds = self.context.round_index, {}
        failed = {index.experiments[x].sender for x in self.voids}
        for sender_id, sender in self.ledger.sender_indexes.items():
            planned = None if sender_id in failed else index.holds.get(sender_id)
            if reported := self._reported_holds.get(sender_id):
                start, end = reported[0], planned.end if planned else reported[1]
            elif planned:
                start, end = planned.start, planned.end
            else:
                continue
            holds[sender] = max(start, self._earlier_push_ends.get(sender_id, start)), end
        return holds

    @functools.cached_property
    def _reported_holds(self) -> dict[str, tuple[float, float]]:
        pushes = (x for x in self.pushes if isinstance(x, CompletedPush))
        return {x.sender: x.sender_hold for x in pushes if x.sender_hold[0] < x.start}

    @functools.cached_property
    def _earlier_push_ends(self) -> dict[str, float]:
        reaching = self.context.round_index.list_reaching_experiments(self.observation.loop)
        return {x.sender: x.end for x in reaching if x.end <= self.observation.start}

    def _record_looks(self, channel: ChannelState, validated: ValidatedSegment, pending: set[int]) -> None:
        ledger, segment = self.ledger, validated.segment
        values = segment.get_readings()[1]
        is_hidden = channel.is_calibrated and (
            compute_visible_fraction(channel.model.sensor, values, channel.min_effect) < MIN_VISIBLE_FRACTION
        )
        unavailable = self._list_unavailable_loops(channel)
        looks = np.frombuffer(segment.looks, LOOK_DTYPE).tolist()
        for (sender, probe, is_valid), push in zip(looks, validated.pushes, strict=True):
            pair = ledger.pairs[sender]
            if not is_valid:
                continue
            record_amplitudes(pair, ledger.topology.loops[pair.sender], push, probe)
            if self.decisions.is_amplitude_variation(sender, push.experiment.amplitude):
                pair.amplitude = min(pair.amplitude, push.experiment.amplitude)
            elif push.experiment.amplitude < pair.amplitude:
                # A response need not be linear, so estimates at a larger amplitude no longer apply.
                for other in ledger.channels:
                    other.reset_tests(
                        (other.tests["sender"] == sender) & other.mark_uncleared(other.planned_ranges)
                    )
                pair.amplitude, pair.attempt, pair.push_seconds = push.experiment.amplitude, None, {}
            if push.token not in pair.tokens:
                pair.tokens.append(push.token)
                pair.spans = merge_spans([*pair.spans, (push.start, push.end)])
            width = max(x.end - x.start for x in push.experiment.pulses if x.probe_index == probe)
            pair.push_seconds[probe] = max(pair.push_seconds.get(probe, 0.0), round(width, 3))
            if unavailable:
                pair.unheld_loops = sorted({*pair.unheld_loops, *unavailable})
            if sender in pending:
                self.measured_senders.add(sender)
                if channel.model.sensor.has_dead_band:  # No look clears, so only a suspect makes progress.
                    if sender not in self.suspects:
                        self.empty_senders.add(sender)
                        self.empty_reason = UndecidedReason.STUCK_SENSOR
                elif is_hidden and sender not in channel.model.neighbors:
                    self.empty_senders.add(sender)
                    self.empty_reason = UndecidedReason.COARSE_SENSOR

    def _list_unavailable_loops(self, channel: ChannelState) -> list[str]:
        resources, loops = (
            set(self.ledger.loop.get_channel_resources(channel.configuration)),
            self.context.round_index.topology.loops,
        )
        return [x for x in self.hold.unavailable_loops if not resources.isdisjoint(loops[x].resources)]

    def _confirm_suspects(self, index: int, validated: ValidatedSegment) -> None:
        ledger, channel, segment = self.ledger, self.ledger.channels[index], validated.segment
        confirmed, ended = list[int](), list[Suspect]()
        for look, push in enumerate(validated.pushes if self.hold.confirmations else ()):
            sender, probe, is_valid = np.frombuffer(segment.looks, LOOK_DTYPE)[look].item()
            suspect, train, pair = self.suspects.get(sender), push.experiment.design, ledger.pairs[sender]
            if not (is_valid and suspect and train and push.experiment.id in self.hold.confirmations):
                continue
            if push.experiment.slots and push.experiment.id not in self.untested_slots:
                continue
            if suspect.channel != index or channel.tests["probe"][suspect.test] != probe:
                continue
            if push.experiment.amplitude < pair.amplitude or not channel.tests["score"][suspect.test]:
                continue
            if self.aligned.has_untested_predecessor(push.experiment):
                continue
            unheld = self._list_unheld_loops(channel, push, train)
            unheld -= self.aligned.bystanders.get(push.experiment.id, set())
            is_required = ledger.mark_required_senders(channel)
            # A change of the fleet has ended the holds of the others, which the verdict names.
            required = (ledger.sender_indexes[x] for x in unheld - self.reconfigured_senders)
            if any(is_required[x] and x < ledger.sender_count for x in required):
                self.voids[push.experiment.id] = VoidReason.REQUIRED_LOOP_NOT_HELD
                continue
            unheld |= list_unplanned_senders(self.context.round_index.topology, ledger, channel)
            if pair.attempt and (pair.attempt.channel, pair.attempt.probe) == (index, probe):
                unheld.update(pair.attempt.unheld_loops)
            readings, grant = self._cut_later_trains(validated, train), self.grants.pop(pair.sender, 0.0)
            self.untested_slots = [x for x in self.untested_slots if x != push.experiment.id]
            log_ratios = self.aligned.take_log_ratios(push.experiment.id)
            if result := confirm_suspect(ledger, suspect, readings, look, push, train, grant, log_ratios):
                earlier = pair.unheld_loops if len(result[1]) > 1 else ()  # Of the attempt's other trains.
                pair.unheld_loops = sorted({*earlier, *unheld, *self._list_unavailable_loops(channel)})
                confirmed.append(sender)
                self.decisions.add_coupling(suspect, *result)
            if log_ratios is not None and pair.needs_held_relays:
                channel.discard_exposed_looks(sender, [segment])
            if pair.attempt:
                pair.attempt.unheld_loops = sorted(unheld)
            else:
                del self.suspects[sender]
                ended.append(suspect)
        # One result may depend on the slots of the other suspects, so the model changes only after all tests.
        for sender in confirmed:
            channel.model.neighbors.setdefault(sender, Neighbor()).is_confirmed = True
        for suspect in ended:
            self._discard_refuted_looks(channel, suspect)

    def _discard_refuted_looks(self, channel: ChannelState, suspect: Suspect) -> None:
        """Measure a sender again if trains keep failing, as its looks then show something else.

        If their response may be one that is not always active, its times stay, and so do the looks that no
        other loop can have relayed.
        """
        sender, failure_count = channel.tests[["sender", "failure_count"]][suspect.test].item()
        pair, neighbor = self.ledger.pairs[sender], channel.model.neighbors.get(sender, Neighbor())
        if pair.is_confirmed or not failure_count:
            return
        if sender in channel.list_refuted_senders():
            channel.discard_exposed_looks(sender, channel.model.segments)
        if pair.observed_responses or failure_count % REFUTING_FAILURE_COUNT:
            return
        if compute_train_washout(self.ledger, suspect) and is_release_too_late(self.ledger, suspect):
            return  # The trains had no room to show the response.
        is_selected = (channel.tests["sender"] == sender) & channel.mark_uncleared(channel.planned_ranges)
        spent = channel.tests[["failure_count", "first_deflection"]][is_selected]
        channel.reset_tests(is_selected)
        channel.tests[["failure_count", "first_deflection"]][is_selected] = spent
        neighbor.lag, neighbor.size = None, 0.0
        neighbor.shapes, neighbor.spreads, neighbor.means = {}, {}, {}
        # The refuted response may have hidden slow noise from the spectrum.
        noise = channel.model.noise
        noise.spectrum_count, noise.fitted_count = 0, 0

    def _cut_later_trains(self, validated: ValidatedSegment, train: TrainDesign | SlotDesign) -> Segment:
        """The level of a later train must not depend on its own draw, so its readings are left out."""
        experiments = map(self.context.round_index.experiments.__getitem__, self.hold.confirmations)
        reaching_ids = {push.experiment.id for push in validated.pushes}
        starts = (x.design.start for x in experiments if x.design and x.id in reaching_ids)
        end = min((start for start in starts if start > train.start), default=math.inf)
        segment = validated.segment
        return segment.select_readings(segment.get_readings()[0] < end - segment.start)

    def _list_unheld_loops(
        self, channel: ChannelState, push: CompletedPush, train: TrainDesign | SlotDesign
    ) -> set[str]:
        """Return the plan's available loops that reach `channel` and did not hold throughout `train`."""
        ledger, holds = self.ledger, self.context.reported_holds
        train_end = train.end + ledger.settings.trial_seconds / 2
        loop_ids = list_members(self.context.round_index.topology, ledger, channel)
        loop_ids -= {push.sender, *self.hold.unavailable_loops}
        return {
            x
            for x in loop_ids & ledger.sender_indexes.keys()
            if x not in holds or holds[x][0] > train.start or holds[x][1] < train_end
        }


def apply_hold(
    ledger: Ledger, state: ReceiverState, observation: Observation, context: HoldContext
) -> tuple[Decisions, dict[str, VoidReason]]:
    """Update `ledger`, the working copy of `state`. Return the decisions, and the voids by experiment id."""
    difference = compare_neighborhoods(context.round_index.topology, ledger.topology, state.receiver)
    analyzer = _HoldAnalyzer(ledger, state, observation, context, difference.invalidated_senders)
    if observation.times and ledger.is_current and state.receiver not in difference.invalidated_receivers:
        analyzer.analyze_channels()
    return analyzer.decisions, analyzer.voids
