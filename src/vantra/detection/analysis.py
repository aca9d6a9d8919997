"""Apply one hold's observation to its receiver's state."""

import copy
import itertools
import math
import zlib

import msgspec
import numpy as np

from vantra.detection import budget, cfar, noise, phases, quantization, screening, sensor
from vantra.detection.decisions import Decisions
from vantra.detection.design import Design
from vantra.detection.evidence import encode_evidence
from vantra.detection.exposure import Exposure, assess_exposure
from vantra.detection.lag_estimation import is_lag_final
from vantra.detection.lag_fit import score_lags
from vantra.detection.lag_revision import LagRevision
from vantra.detection.ledger import Ledger
from vantra.detection.measurement import Estimate, Measurement, measure_channel
from vantra.detection.phases import CompletedPush, HoldContext, Push
from vantra.detection.readings import Readings, select_readings
from vantra.detection.receiver import summarize_demand
from vantra.detection.regression import fit_regression
from vantra.detection.strong_neighbors import find_quiet_interval, restart_exposed_tests
from vantra.experiment.lag import Lag
from vantra.experiment.trains import recover_schedule
from vantra.protocol.records import LeaseState, Observation, VoidReason
from vantra.protocol.rounds import TrainDesign
from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, UndecidedReason, Verdict

__all__ = ["HoldAnalysis", "HoldContext", "analyze_hold", "compile_detector"]


# An attempt fails when its level falls to this fraction of the initial one.
MIN_LEVEL_FRACTION = 0.3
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
# Relative to `min_effect`: an experiment with a larger error on a coarse sensor counts as empty.
MAX_COARSE_ERROR = 1.0


class HoldAnalysis(msgspec.Struct, frozen=True):
    state: ReceiverState
    demand: ReceiverDemand
    new_verdicts: list[Verdict]
    traces: list[EvidenceTrace]
    voids: dict[str, VoidReason]  # By experiment id, for this receiver.


class _HoldAnalyzer:
    def __init__(
        self, ledger: Ledger, state: ReceiverState, observation: Observation, context: HoldContext
    ) -> None:
        self.ledger = ledger
        self.observation = observation
        self.context = context
        self.hold = context.round_index.holds[observation.loop]
        self.decisions = Decisions(ledger, state, observation.end)
        self.lags = LagRevision(ledger, self.decisions)
        self.traces: list[EvidenceTrace] = []
        self.pushes, self.voids = phases.list_pushes(observation, context)
        # These are fixed before this hold's readings are used, so they are independent of its draws.
        self.suspects = ledger.select_suspects()
        self.expected_effects = ledger.tests["effect"].copy()
        models = ledger.evidence.channels if self.hold.confirmations else []
        self.noise_shapes = [int(noise.compute_shape_weights(model.noise).argmax()) for model in models]
        self.neighbor_effects = ledger.compute_neighbor_effects()
        self.is_unscreened = ledger.mark_senders(np.isinf(ledger.tests["error"]))
        self.is_required = ledger.mark_senders(~ledger.tests["is_cleared"])
        pending = np.flatnonzero(~ledger.tests["is_cleared"])
        keys = ledger.tests[["sender", "channel", "probe"]][pending].tolist()
        self.test_indexes = dict(zip(keys, pending.tolist(), strict=True))
        self.aborted_senders = self._list_aborted_senders()
        self.empty_senders: set[int] = set()
        self.measured_senders: set[int] = set()
        self.empty_reason = UndecidedReason.MISSING_READINGS

    def _list_aborted_senders(self) -> list[int]:
        """Return the suspects with a train that was granted, and then voided for a selective reason."""
        senders = {
            self.ledger.sender_indexes.get(lease.sender)
            for lease in self.context.leases
            if lease.void_reason in SELECTIVE_VOID_REASONS
            and lease.state is not LeaseState.CANCELLED
            and lease.experiment_id in self.hold.confirmations
        }
        return [sender for sender in self.suspects if sender in senders]

    def analyze_channels(self) -> None:
        ledger = self.ledger
        for sender in self.aborted_senders:
            budget.forfeit_attempt(
                ledger.evidence, ledger.evidence.pairs[sender], ledger.settings.false_alarm_rate
            )
        for push in self.pushes:
            is_planned = self.hold.start < push.start and push.end < self.hold.end - ledger.trial_seconds / 2
            is_covered = phases.is_covered(push, self.observation, ledger.trial_seconds)
            if (
                isinstance(push, CompletedPush)
                and is_planned
                and not is_covered
                and self.observation.abort_reason
            ):
                self.voids[push.experiment.id] = VoidReason.MISSING_PHASE
        senders = [ledger.sender_indexes[p.sender] for p in self.pushes if p.sender in ledger.sender_indexes]
        has_open_pairs = ledger.is_open.any()
        has_own_push = any(push.sender == ledger.loop.id for push in self.pushes)
        for channel, model in enumerate(ledger.evidence.channels):
            is_needed = self.is_required[channel, senders].any() or not noise.is_calibrated(model.noise)
            is_measured = has_open_pairs and is_needed
            if is_measured or (has_own_push and not is_lag_final(model)):
                resources = ledger.loop.get_channel_resources(ledger.loop.channels[channel])
                pushes = [push for push in self.pushes if not push.resources.isdisjoint(resources)]
                readings = self._select_readings(channel, pushes)
                if not self.lags.discard_outdated_evidence(channel) and is_measured:
                    self._analyze_channel(channel, pushes, readings)
                    is_unknown = self.is_unscreened[channel] & (self.neighbor_effects[channel] == 0)
                    self.decisions.reopen_pairs(
                        restart_exposed_tests(ledger, channel, is_unknown, self.context.round_index.holds)
                    )
        # A suspect that waits for its confirmation is not charged for the experiments of other pairs.
        experiments = self.context.round_index.experiments
        waiting = self.suspects.keys() - {
            ledger.sender_indexes.get(experiments[x].sender) for x in self.hold.confirmations
        }
        for sender in (self.measured_senders | self.empty_senders) - waiting:
            pair = ledger.evidence.pairs[sender]
            pair.experiment_count += 1
            pair.empty_count = pair.empty_count + 1 if sender in self.empty_senders else 0
        screening.update_unheld_variances(ledger.evidence, ledger.tests, ledger.min_effects)
        ledger.update_min_effects()
        self.decisions.reopen_pairs(
            screening.revoke_clearances(ledger.evidence, ledger.tests, ledger.settings)
        )
        screening.clear_tests(ledger.evidence, ledger.tests, ledger.min_effects, ledger.settings)
        self.lags.retry_bounds(self.context.round_index)
        self.decisions.close_cleared_pairs()
        self.decisions.abandon_exhausted_pairs(self.empty_reason)
        if ledger.is_open.any() and ledger.tests["is_cleared"][ledger.is_open[ledger.tests["sender"]]].all():
            self.lags.bound_provisional_lags()

    def _select_readings(self, channel: int, pushes: list[Push]) -> Readings:
        ledger, holds = self.ledger, self.context.round_index.holds
        interval = find_quiet_interval(ledger, channel, self.neighbor_effects[channel], holds)
        model = ledger.evidence.channels[channel]
        return select_readings(model, self.observation, pushes, ledger.trial_seconds, interval)

    def _build_exposure(self, channel: int) -> Exposure:
        ledger, effects = self.ledger, self.neighbor_effects[channel]
        senders = np.flatnonzero(self.is_unscreened[channel] | (effects > 0))
        holds = [
            self.context.round_index.holds.get(ledger.evidence.pairs[sender].sender)
            for sender in senders.tolist()
        ]
        return assess_exposure(
            ledger.evidence.channels[channel],
            holds,
            effects[senders],
            self.hold,
            ledger.trial_seconds,
            ledger.settings,
        )

    def _measure_channel(self, channel: int, pushes: list[Push], readings: Readings) -> Measurement:
        model, trial_seconds = self.ledger.evidence.channels[channel], self.ledger.trial_seconds
        exposure = self._build_exposure(channel)
        if not (model.observed_lag_bound or self.neighbor_effects[channel].any()):
            model.neighbor_lag = None  # It was fitted to noise, and its term would widen every error.
        previous = copy.deepcopy(model) if model.quantum else None
        arguments = exposure, trial_seconds, self.ledger.settings
        measurement = measure_channel(model, self.observation, pushes, readings, *arguments)
        # A quantized sensor's stuck runs are recognized only once its noise is known.
        if previous and sensor.find_stuck_readings(model, readings.values).any():
            model.neighbor_lag, model.lag_mismatch_counts = (
                previous.neighbor_lag,
                previous.lag_mismatch_counts,
            )
            readings = self._select_readings(channel, pushes)
            model.noise, model.quantizer = previous.noise, previous.quantizer
            measurement = measure_channel(model, self.observation, pushes, readings, *arguments)
        if readings.is_stuck:
            self.empty_reason = UndecidedReason.STUCK_SENSOR
        self.lags.record_measurement(channel)
        return measurement

    def _analyze_channel(self, channel: int, pushes: list[Push], readings: Readings) -> None:
        ledger, model = self.ledger, self.ledger.evidence.channels[channel]
        measurement = self._measure_channel(channel, pushes, readings)
        # At some levels, a coarse sensor's estimates never add up to a decision.
        max_error = math.inf
        if quantization.is_coarse(model):
            max_error = MAX_COARSE_ERROR * sensor.compute_min_effect(model, ledger.settings)
        for push, reason in measurement.voids:
            sender = ledger.sender_indexes.get(push.sender)
            if sender is not None and self.is_required[channel, sender]:
                self.voids[push.experiment.id] = reason
                if reason is VoidReason.MISSING_PHASE:
                    self.empty_senders.add(sender)
        model.stalled_hold_count += bool(measurement.estimates)
        for estimate in measurement.estimates:
            push, sender = estimate.push, ledger.sender_indexes.get(estimate.push.sender)
            index = self.test_indexes.get((sender, channel, estimate.probe))
            if sender is None or index is None or measurement.design is None:
                continue
            if self.is_unscreened[channel, sender]:
                model.stalled_hold_count = 0
            is_suspect = self.suspects.get(sender) == index and ledger.is_open[sender]
            if estimate.variance > max_error**2 and not is_suspect:
                self.empty_senders.add(sender)
                self.empty_reason = UndecidedReason.COARSE_SENSOR
            self._pool_estimate(sender, index, estimate)
            if is_suspect and push.experiment.train and push.experiment.id in self.hold.confirmations:
                self._confirm_suspect(
                    index, push, push.experiment.train, measurement.design, measurement.likely_lag
                )
                if ledger.is_open[sender]:
                    screening.discard_contradicted_evidence(
                        ledger.tests, index, estimate.effect, estimate.variance
                    )

    def _pool_estimate(self, sender: int, index: int, estimate: Estimate) -> None:
        tests, pair = self.ledger.tests, self.ledger.evidence.pairs[sender]
        amplitude = estimate.push.experiment.amplitude
        if amplitude < pair.amplitude:
            if not self.ledger.is_open[sender]:
                return
            # A response need not be linear, so estimates at a larger amplitude no longer apply.
            is_outdated = (tests["sender"] == sender) & ~tests["is_cleared"]
            tests["error"][is_outdated] = tests["look_error"][is_outdated] = math.inf
            pair.amplitude = amplitude
        screening.pool_estimate(tests, index, estimate.effect, estimate.variance)
        self.measured_senders.add(sender)
        if self.ledger.is_open[sender] and estimate.push.token not in pair.tokens:
            pair.tokens.append(estimate.push.token)

    def _are_required_loops_held(self, channel: int, push: CompletedPush, train: TrainDesign) -> bool:
        """Return whether every loop that could relay the push to the channel held throughout."""
        train_end = train.end + self.ledger.settings.trial_seconds / 2
        for sender in np.flatnonzero(self.is_required[channel]).tolist():
            loop_id = self.ledger.evidence.pairs[sender].sender
            start, end = self.context.reported_holds.get(loop_id, (math.inf, -math.inf))
            is_exempt = loop_id == push.sender or loop_id in self.hold.unavailable_loops
            if not is_exempt and (start > train.start or end < train_end):
                return False
        return True

    def _confirm_suspect(
        self, index: int, push: CompletedPush, train: TrainDesign, design: Design, lag: Lag
    ) -> None:
        ledger, evidence = self.ledger, self.ledger.evidence
        sender, channel, probe = ledger.tests[index].item()[:3]
        pair, model = evidence.pairs[sender], evidence.channels[channel]
        if sender in self.aborted_senders:
            return
        if not self._are_required_loops_held(channel, push, train):
            self.voids[push.experiment.id] = VoidReason.REQUIRED_LOOP_NOT_HELD
            return
        effect = float(self.expected_effects[index])
        attempt, pair.attempt = pair.attempt, None
        if attempt is None or (attempt.channel, attempt.probe) != (channel, probe):
            attempt = budget.start_attempt(
                evidence, pair, channel, probe, math.copysign(1.0, effect), ledger.settings.false_alarm_rate
            )
        attempt.tokens.append(push.token)
        # The level of a later train must not depend on its own draw, so its readings are left out.
        experiments = map(self.context.round_index.experiments.__getitem__, self.hold.confirmations)
        starts = (x.train.start for x in experiments if x.train and x.sender == push.sender)
        end_time = min((start for start in starts if start > train.start), default=math.inf)
        steps = cfar.measure_steps(design, push, lag, self.noise_shapes[channel], end_time)
        rng = np.random.default_rng([push.token, zlib.crc32(ledger.loop.id.encode())])
        schedule = recover_schedule(train, push.experiment.pulses)
        edges = cfar.evaluate_edges(schedule, steps, attempt.sign * abs(effect), attempt.level, rng)
        if edges.is_detection:
            budget.refund_attempt(evidence, attempt)
            if len(attempt.tokens) > 1:  # The last train's own p-value ignores the earlier trains.
                edges = edges._replace(p_value=attempt.initial_level)
            self.decisions.add_verdict(index, attempt.tokens, edges)
            self.traces.append(_build_trace(ledger.loop.id, model.configuration.id, push, design))
        elif edges.next_level > MIN_LEVEL_FRACTION * attempt.initial_level:
            attempt.level = edges.next_level
            pair.attempt = attempt
        else:
            ledger.tests["failure_count"][index] += 1
            del self.suspects[sender]  # Further trains of this hold would only repeat the failure.
            if model.neighbor_lag == lag:
                model.neighbor_lag = None  # It may have been fitted to a disturbance.


def _build_trace(receiver: str, channel: str, push: CompletedPush, design: Design) -> EvidenceTrace:
    margin = (push.end - push.start) / 4
    is_near = (design.times > push.start - margin) & (design.times < push.end + margin)
    is_shown = is_near & ((design.extra_variances[0] < 1e-4) | (design.times > push.start))
    times, readings = design.times[is_shown].tolist(), design.values[is_shown].tolist()
    windows = [(start, end) for start, end in push.edges.tolist()]
    return EvidenceTrace(push.sender, receiver, channel, push.token, times, readings, windows)


def analyze_hold(state: ReceiverState, observation: Observation, context: HoldContext) -> HoldAnalysis:
    """Return the state after `observation`. One that is already counted or outdated changes nothing."""
    index = context.round_index
    topology = index.topology
    is_current = observation.round_id > state.last_round_id and index.plan.sweep_id == state.sweep_id
    if not is_current or observation.loop not in index.holds:
        return HoldAnalysis(state, summarize_demand(topology, state), [], [], {})
    ledger = Ledger(topology, state)
    analyzer = _HoldAnalyzer(ledger, state, observation, context)
    channel_ids = [model.configuration.id for model in ledger.evidence.channels]
    if observation.times and channel_ids == [c.id for c in ledger.loop.channels]:
        analyzer.analyze_channels()
    decisions = analyzer.decisions
    if unheld_loops := analyzer.hold.unavailable_loops:
        decisions.verdicts = [
            msgspec.structs.replace(x, unheld_loops=unheld_loops) for x in decisions.verdicts
        ]
    verdicts = {verdict.sender: verdict for verdict in (*state.verdicts, *decisions.verdicts)}
    state = msgspec.structs.replace(
        state,
        version=state.version + 1,
        last_round_id=observation.round_id,
        verdicts=tuple(verdicts[sender] for sender in sorted(verdicts)),
        open_senders=tuple(itertools.compress(ledger.sender_indexes, ledger.is_open.tolist())),
        undecided=state.undecided | decisions.undecided,
        evidence=encode_evidence(ledger.evidence, ledger.tests),
    )
    demand = summarize_demand(topology, state, ledger)
    return HoldAnalysis(state, demand, decisions.verdicts, analyzer.traces, analyzer.voids)


def compile_detector() -> None:
    """Compile or load the detector's kernels, so that the first observation does not wait for them."""
    values = np.arange(1.0, 9.0)
    fit_regression(values, values, values[None], np.ones(1), np.zeros((2, len(values))))
    score_lags(values, values, np.empty((0, 2)), values, values, 1.0, 1.0)
