"""A detector that reads the ground truth, for tests and measurements of coordination.

It replaces the statistics and nothing else. A look counts only if the production rules accept its lease, its
phases and its neighbours' holds, and the production code derives the next requests from the results. So its
sweeps have screening, retests and confirmation trains, but no misses, false suspects, washouts or sizing
trains. They say nothing about detection, and their held time is lower than that of the real detector.
"""

import math
import zlib
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from vantra.detection.analysis import HoldAnalysis, HoldContext
from vantra.detection.channel import CERTAIN_SCORE, ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.ledger import Ledger
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.responses import LagRange
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.plan_changes import compare_neighborhoods, list_members, list_unplanned_senders
from vantra.detection.readings import phases
from vantra.detection.readings.phases import CompletedPush, Push
from vantra.detection.receiver import summarize_demand
from vantra.detection.updates.decisions import merge_spans
from vantra.experiment.lag import Lag
from vantra.protocol.records import Observation, VoidReason
from vantra.protocol.verdicts import ChannelBound, Effect, EvidenceTrace, ReceiverState, Verdict
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.plant import compute_position
from vantra.simulation.scenario import Coupling, PlantModel
from vantra.simulation.sensor import compute_response

# Looks are sized so that an uncoupled test passes by `screening.PASS_MARGIN`, which this fraction does not.
RETEST_PROBABILITY = 0.07
RETEST_DEFICIT_FRACTION = 0.5  # Of a first look's.
# A response of this fraction of `min_effect` is reported, so the scorer's noise unit need not be matched.
MIN_VISIBLE_FRACTION = 0.5
RELATIVE_ERROR = 1 / (2 * CERTAIN_SCORE)  # Of every estimate.
MIN_NOISE_UNIT = 1e-9  # For a channel without noise.
_ALL_RANGES = int(~LagRange(0))


class ScriptedDetector:
    def __init__(self, plant: PlantModel) -> None:
        self.channels = plant.channels
        self.couplings: dict[tuple[str, str, str], list[Coupling]] = defaultdict(list)
        for coupling in plant.couplings:
            self.couplings[coupling.sender, coupling.receiver, coupling.channel].append(coupling)

    def analyze_hold(
        self, state: ReceiverState, observation: Observation, context: HoldContext
    ) -> HoldAnalysis:
        """Implements `Detector`."""
        index = context.round_index
        is_current = observation.round_id > state.last_round_id and index.plan.sweep_id == state.sweep_id
        if not is_current or observation.loop not in index.holds:
            return HoldAnalysis(state, summarize_demand(context.current_topology, state), [], [], {})
        return _ScriptedHold(self, state, observation, context).analyze_channels()


class _ScriptedHold:
    def __init__(
        self, truth: ScriptedDetector, state: ReceiverState, observation: Observation, context: HoldContext
    ) -> None:
        self._truth, self._state, self._observation, self._context = truth, state, observation, context
        self._ledger = Ledger(context.current_topology, state)
        self._planned = context.round_index.topology
        self._changes = compare_neighborhoods(self._planned, context.current_topology, state.receiver)
        self._hold = context.round_index.holds[observation.loop]
        pushes, self._voids = phases.list_pushes(observation, context)
        self._pushes = [
            Push(x.sender, x.resources, x.start, x.end)
            if x.sender in self._changes.invalidated_senders
            else x
            for x in pushes
        ]
        self._verdicts = {verdict.sender: verdict for verdict in state.verdicts}
        self._traces: list[EvidenceTrace] = []

    def analyze_channels(self) -> HoldAnalysis:
        ledger, version = self._ledger, self._state.version + 1
        is_current = ledger.is_current and ledger.loop.id not in self._changes.invalidated_receivers
        if self._observation.times and is_current and ledger.is_open.any():
            for channel in ledger.channels:
                self._calibrate_channel(channel)
                self._analyze_channel(channel)
            self._close_pairs()
        state = replace(
            self._state,
            version=version,
            last_round_id=self._observation.round_id,
            verdicts=tuple(self._verdicts[sender] for sender in sorted(self._verdicts)),
            open_senders=ledger.list_open_senders(),
        )
        state = ledger.store_evidence(state)
        demand = summarize_demand(ledger.topology, state, ledger)
        verdicts = [verdict for verdict in state.verdicts if verdict.version == version]
        return HoldAnalysis(state, demand, verdicts, self._traces, self._voids)

    def _calibrate_channel(self, channel: ChannelState) -> None:
        model, truth = channel.model, self._truth.channels[self._observation.loop][channel.model.id]
        unit = max(compute_noise_unit(truth, (), channel.trial_seconds), MIN_NOISE_UNIT)
        model.noise.unit = model.noise.scale = unit
        model.noise.difference_count = len(self._observation.times)
        model.baseline = truth.offset
        if not (model.own_lag.is_absent or model.own_lag.is_final):
            # Few distinct lags keep the cache of `compute_pulse_gains` effective.
            step = channel.trial_seconds / 2
            lag = Lag(*(step * round(x / step) for x in (truth.time_constant_seconds, truth.delay_seconds)))
            model.own_lag, model.gains = OwnLag(lag, error=0.0, is_verified=True), b""

    def _analyze_channel(self, channel: ChannelState) -> None:
        ledger, tests = self._ledger, channel.tests
        resources = ledger.loop.get_channel_resources(channel.configuration)
        pushes = [push for push in self._pushes if not push.resources.isdisjoint(resources)]
        is_pending = ledger.is_open[tests["sender"]] & channel.mark_uncleared(_ALL_RANGES)
        rows = dict(
            zip(
                tests[["sender", "probe"]][is_pending].tolist(), is_pending.nonzero()[0].tolist(), strict=True
            )
        )
        times = np.array(self._observation.times)
        readings = np.array(self._observation.readings.get(channel.model.id) or times * math.nan, float)
        times, readings = times[np.isfinite(readings)], readings[np.isfinite(readings)]
        for push in pushes if rows else ():
            sender = ledger.sender_indexes.get(push.sender)
            if sender is None or not isinstance(push, CompletedPush):
                continue
            probes = sorted(
                {x.probe_index for x in push.experiment.pulses if (sender, x.probe_index) in rows}
            )
            if not (probes and self._validate_push(channel, push, pushes)):
                continue
            if not (probes := [x for x in probes if phases.has_complete_phases(push, x, times, times)]):
                self._voids[push.experiment.id] = VoidReason.MISSING_PHASE
            for probe in probes:
                row = rows[sender, probe]
                if not tests["is_suspect"][row]:
                    self._record_look(channel, row, push)
                elif self._is_confirmation(channel, push) and not ledger.pairs[sender].is_confirmed:
                    windows = [(start, end) for start, end in push.edges.tolist()]
                    names = push.sender, ledger.loop.id, channel.model.id
                    trace = EvidenceTrace(*names, push.token, times.tolist(), readings.tolist(), windows)
                    self._add_coupling(channel, row, push, trace)

    def _validate_push(self, channel: ChannelState, push: CompletedPush, pushes: list[Push]) -> bool:
        """Return whether `push` may supply evidence. `pushes` are all that reach `channel`."""
        trial_seconds, indexes = channel.trial_seconds, self._ledger.sender_indexes
        if not phases.is_covered(push, self._observation, trial_seconds):
            if self._observation.abort_reason and self._hold.start < push.start < push.end < self._hold.end:
                self._voids[push.experiment.id] = VoidReason.MISSING_PHASE
            return False
        unmodelled = [x for x in pushes if not isinstance(x, CompletedPush) or x.sender not in indexes]
        margin = phases.MIN_PHASE_TRIALS * trial_seconds
        if phases.is_contaminated(push, pushes) or phases.is_contaminated(push, unmodelled, margin):
            self._voids[push.experiment.id] = VoidReason.CONTAMINATED
            return False
        return phases.is_long_enough(push, trial_seconds)

    def _is_confirmation(self, channel: ChannelState, push: CompletedPush) -> bool:
        """Return whether `push` is a train for this receiver, throughout which every possible relay held."""
        train, holds = push.experiment.design, self._context.reported_holds
        if not (train and push.experiment.id in self._hold.confirmations):
            return False
        pairs, exempt = self._ledger.pairs, {push.sender, *self._hold.unavailable_loops}
        required = {
            pairs[x].sender for x in self._ledger.mark_required_senders(channel).nonzero()[0]
        } - exempt
        required &= list_members(self._planned, self._ledger, channel) & self._ledger.topology.loops.keys()
        required.difference_update(self._changes.invalidated_senders)
        if all(x in holds and holds[x][0] <= train.start and train.end <= holds[x][1] for x in required):
            return True
        self._voids[push.experiment.id] = VoidReason.REQUIRED_LOOP_NOT_HELD
        return False

    def _record_look(self, channel: ChannelState, row: int, push: CompletedPush) -> None:
        ledger, test = self._ledger, channel.tests[row]
        sender, probe = int(test["sender"]), int(test["probe"])
        pair, loop = ledger.pairs[sender], ledger.topology.loops[push.sender]
        if push.token not in pair.tokens:
            pair.tokens.append(push.token)
            pair.spans = merge_spans([*pair.spans, (push.start, push.end)])
            pair.amplitude = min(pair.amplitude, push.experiment.amplitude)
        effect = 0.0
        if couplings := self._truth.couplings.get((push.sender, ledger.loop.id, channel.model.id)):
            values = loop.compute_push_values(probe, push.experiment.amplitude)
            positions = {name: compute_position(loop.parameters[name], x) for name, x in values.items()}
            effect = sum(compute_response(x, positions.get(x.parameter, 0.0)) for x in couplings)
        size = channel.min_effect * channel.get_probe_factor(sender, probe)
        key = f"{push.sender}/{ledger.loop.id}/{channel.model.id}/{probe}/{push.token}"
        test["error"], test["deficit"] = RELATIVE_ERROR * max(abs(effect), size), 0.0
        if couplings and abs(effect) >= MIN_VISIBLE_FRACTION * size:
            test["effect"], test["score"], test["is_suspect"] = effect, 1 / RELATIVE_ERROR, True
            test["is_variance"] = couplings[0].moment == "variance"
            truth = self._truth.channels[ledger.loop.id][channel.model.id]
            neighbor = channel.model.neighbors.setdefault(sender, Neighbor())
            neighbor.size = max(neighbor.size, abs(effect))
            neighbor.is_slower = sum(couplings[0].get_lag(truth)) > (
                truth.time_constant_seconds + truth.delay_seconds
            )
        elif zlib.crc32(key.encode()) < RETEST_PROBABILITY * 2**32:
            miss_rate = 1 - ledger.settings.detection_probability
            test["deficit"] = RETEST_DEFICIT_FRACTION * compute_first_deficit(miss_rate)
        else:
            test["cleared"], test["bound"] = _ALL_RANGES, size

    def _add_coupling(
        self, channel: ChannelState, row: int, push: CompletedPush, trace: EvidenceTrace
    ) -> None:
        sender = self._ledger.sender_indexes[push.sender]
        self._ledger.pairs[sender].is_confirmed = channel.model.neighbors[sender].is_confirmed = True
        self._traces.append(trace)
        self._verdicts[push.sender] = replace(
            self._build_verdict(channel, row),
            coupled=True,
            p_value=self._ledger.settings.false_alarm_rate,
            tokens=(push.token,),
            effects=(_build_effect(channel, row),),
            is_provisional=True,
        )

    def _close_pairs(self) -> None:
        """Close each pair whose tests are all cleared, or else visible and confirmed through one of them."""
        ledger = self._ledger
        is_confirmed, is_closed = np.array([x.is_confirmed for x in ledger.pairs]), ledger.is_open.copy()
        rows: dict[int, list[tuple[ChannelState, int]]] = defaultdict(list)
        for channel in ledger.channels:
            is_known = channel.tests["is_suspect"] & is_confirmed[channel.tests["sender"]]
            is_closed &= ~ledger.mark_senders(channel, channel.mark_uncleared(_ALL_RANGES) & ~is_known)
        for channel in ledger.channels:
            senders = channel.tests["sender"]
            for row in is_closed[senders].nonzero()[0].tolist():
                rows[int(senders[row])].append((channel, row))
        for sender, tests in rows.items():
            pair = ledger.pairs[sender]
            if pair.is_confirmed:
                verdict = self._verdicts[pair.sender]
                visible = [_build_effect(x, row) for x, row in tests if x.tests["is_suspect"][row]]
                effects = tuple(dict.fromkeys([*verdict.effects, *visible]))
                verdict = replace(verdict, effects=effects, is_provisional=False)
            elif pair.tokens:
                bounds = tuple(
                    ChannelBound(x.model.id, x.min_effect, x.compute_lag_bound(_ALL_RANGES))
                    for x in dict.fromkeys(channel for channel, _ in tests)
                )
                verdict = replace(
                    self._build_verdict(*tests[0]),
                    ruled_out_effect=bounds[0].ruled_out_effect,
                    ruled_out_lag_seconds=bounds[0].lag_seconds,
                    bounds=bounds,
                )
                pair.tokens, pair.spans = [], []
            else:
                continue
            self._verdicts[pair.sender] = replace(verdict, version=self._state.version + 1)
            ledger.is_open[sender] = False

    def _build_verdict(self, channel: ChannelState, row: int) -> Verdict:
        sender, probe, effect, error = channel.tests[row].item()[:4]
        ledger, pair = self._ledger, self._ledger.pairs[sender]
        resources = set(ledger.loop.get_channel_resources(channel.configuration))
        loops = self._planned.loops
        unheld = {x for x in self._hold.unavailable_loops if not resources.isdisjoint(loops[x].resources)}
        return Verdict(
            pair.sender,
            ledger.loop.id,
            coupled=False,
            channel=channel.model.id,
            probe_index=probe,
            rise=effect,
            fall=-effect,
            threshold=MIN_VISIBLE_FRACTION * channel.min_effect / 2,
            effect=effect,
            effect_error=error,
            ruled_out_effect=0.0,
            baseline=channel.model.baseline,
            amplitude=pair.amplitude,
            p_value=None,
            tokens=tuple(pair.tokens),
            version=self._state.version + 1,
            sweep_id=self._state.sweep_id,
            decided_at=self._observation.end,
            probe_count=ledger.topology.loops[pair.sender].probe_count,
            unheld_loops=tuple(sorted(unheld | list_unplanned_senders(self._planned, ledger, channel))),
            evidence_spans=tuple(pair.spans),
        )


def _build_effect(channel: ChannelState, row: int) -> Effect:
    _, probe, effect, error = channel.tests[row].item()[:4]
    return Effect(
        channel.model.id,
        probe,
        effect,
        error,
        channel.model.baseline,
        channel.own_lag.total_seconds,
        "variance" if channel.tests["is_variance"][row] else "mean",
        min_effect=channel.min_effect,
    )
