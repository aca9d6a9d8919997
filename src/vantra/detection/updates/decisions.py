"""Turn tests into verdicts, reopen pairs whose clearance was withdrawn, and bound the effort per pair."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.confirmation.budget import transfer_unused_budget
from vantra.detection.confirmation.cfar import EdgeResult
from vantra.detection.effect_review import (
    MAX_STEP_EXPERIMENT_COUNT,
    are_effects_different,
    is_weaker_repetition,
    review_effects,
    select_step_tests,
)
from vantra.detection.evidence import Neighbor, ObservedResponse
from vantra.detection.former_responses import drop_tested_responses, keep_untested_responses
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.pulse_review import list_hidden_harms, review_pulses
from vantra.detection.push_amplitudes import list_parameter_amplitudes
from vantra.detection.request_causes import list_open_rules
from vantra.detection.requests import (
    MAX_AWAITED_COUNT,
    estimate_hold_count,
    select_unsized_tests,
    update_gains,
)
from vantra.detection.rules import effort
from vantra.detection.rules.effort import MAX_EMPTY_COUNT
from vantra.detection.updates.combination import open_deferred_tests
from vantra.detection.updates.final_rules import check_saturation, request_long_pushes
from vantra.detection.updates.further_probes import list_doubtful_tests, remeasure_next_test
from vantra.detection.updates.response_times import is_earlier_response, list_dated_tests, list_response_times
from vantra.detection.updates.washouts import find_release_bound, request_coupled_washouts, request_washouts
from vantra.detection.washout_lengths import is_release_too_late
from vantra.experiment.demand import compute_held_limit
from vantra.protocol.diagnoses import Moment
from vantra.protocol.verdicts import (
    DAY_SECONDS,
    MAX_AMPLITUDE_VARIATION,
    TIME_OF_DAY_TOLERANCE_SECONDS,
    ChannelBound,
    Effect,
    EvidenceTrace,
    PairEstimate,
    ReceiverState,
    TimeSpan,
    UndecidedReason,
    Verdict,
)

# A coarse sensor hides an effect of over half a quantum only at some levels, until its level drifts.
# Equipment that is off half of the time likewise voids most experiments.
MAX_COARSE_EMPTY_COUNT = 30
MIN_DRIFTING_DITHER = 0.05  # In quanta. With less noise, the readings have shown no drift to wait for.


def _join_traces(traces: Sequence[EvidenceTrace]) -> EvidenceTrace:
    names = ("times", "readings", "push_windows", "adjusted_readings", "fitted_readings")
    fields = {name: [item for trace in traces for item in getattr(trace, name)] for name in names}
    starts = itertools.accumulate((len(trace.times) for trace in traces[:-1]), initial=0)
    return replace(traces[-1], train_start_indexes=list(starts), **fields)


def _build_effect(channel: ChannelState, row: int, baseline: float) -> Effect:
    sender, probe, effect, error = channel.tests[row].item()[:4]
    model = channel.build_signal_model()
    lag_seconds = (model.get_shape(sender, probe) or model.get_lag(sender)).total_seconds
    if raw := channel.model.neighbors.get(sender, Neighbor()).raw_responses.get(probe):
        effect, error, seconds = astuple(raw.size)
        lag_seconds = raw.view.delay + min(raw.view.time_constant, seconds)
        return Effect(
            channel.model.id,
            probe,
            effect,
            error,
            baseline,
            lag_seconds,
            "mean",
            seconds,
            channel.min_effect,
            channel.counter_horizon_seconds,
        )
    moment: Moment = "variance" if channel.tests["is_variance"][row] else "mean"
    return Effect(
        channel.model.id,
        probe,
        effect,
        error,
        baseline,
        lag_seconds,
        moment,
        None,
        channel.min_effect,
        channel.counter_horizon_seconds,
    )


def _list_test_effects(channel: ChannelState, row: int, baseline: float) -> list[Effect]:
    """Return a visible test's effect, and that on the other moment if it is visible too."""
    first = _build_effect(channel, row, baseline)
    other = channel.get_other_moment(
        int(channel.tests["sender"][row]), first.probe_index, first.moment == "variance"
    )
    if other is None:
        return [first]
    moment = "mean" if first.moment == "variance" else "variance"
    return [first, replace(first, effect=other.effect, effect_error=other.error, moment=moment)]


def _is_variation(verdict: Verdict, amplitude: float) -> bool:
    return (1 - MAX_AMPLITUDE_VARIATION) * verdict.amplitude <= amplitude < verdict.amplitude


def merge_spans(spans: Iterable[tuple[float, float]]) -> list[TimeSpan]:
    """Return `spans` in the form of `Verdict.evidence_spans`."""
    merged: list[TimeSpan] = []
    for start, end in sorted(spans):
        if merged and start - merged[-1][1] < TIME_OF_DAY_TOLERANCE_SECONDS:
            merged[-1] = merged[-1][0], max(merged[-1][1], math.ceil(end))
        else:
            merged.append((math.floor(start), math.ceil(end)))
    return merged


def _list_undated_responses(responses: list[ObservedResponse], verdict: Verdict) -> list[ObservedResponse]:
    """Return those of the further effects of `verdict` that did not show near each of its `evidence_spans`.

    The next sweep drops an effect that is absent at any one of its times.
    """
    undated = set()
    for test in {*list_dated_tests(verdict)} - {(verdict.channel, verdict.probe_index)}:
        times = [x.time for x in responses if (x.channel, x.probe) == test]
        for start in list_response_times(verdict, *test):
            if all(
                abs(math.remainder(x - start, DAY_SECONDS)) > TIME_OF_DAY_TOLERANCE_SECONDS for x in times
            ):
                undated.add(test)
    return [x for x in responses if (x.channel, x.probe) in undated]


def list_required_windows(ledger: Ledger) -> dict[str, tuple[TimeSpan, ...]]:
    """Return `ReceiverDemand.required_windows`."""
    return {
        pair.sender: tuple(sorted({x for windows in pair.required_windows.values() for x in windows}))
        for pair, is_open in zip(ledger.pairs, ledger.is_open.tolist(), strict=True)
        if is_open and pair.required_windows
    }


def list_window_expiries(ledger: Ledger) -> tuple[tuple[int, int, int, float], ...]:
    """Return `ReceiverDemand.window_expiries`."""
    senders = [index for index, x in enumerate(ledger.pairs) if x.required_windows and ledger.is_open[index]]
    rows = []
    for index, channel in enumerate(ledger.channels if senders else ()):
        is_selected = np.isin(channel.tests["sender"], senders)
        is_selected &= channel.mark_uncleared(channel.planned_ranges)
        for sender, probe in channel.tests[["sender", "probe"]][is_selected].tolist():
            pair, channel_id = ledger.pairs[sender], channel.model.id
            # Evidence that an older node saved has no `window_expiries`, so all of its tests wait.
            if pair.required_windows.keys() <= pair.window_expiries.keys():
                rows.append((sender, index, probe, pair.window_expiries.get(channel_id, {}).get(probe, 0.0)))
    return tuple(row for row in rows if row[-1] < math.inf)


def _list_estimates(ledger: Ledger, is_selected: NDArray[np.bool_]) -> dict[str, PairEstimate]:
    """Return, by selected sender with evidence, its strongest harm or response, or else its weakest bound."""
    ranked: dict[int, tuple[tuple[bool, bool, float, float], ChannelState, int]] = {}
    suspects = set[int]()
    for channel in ledger.channels:
        tests, min_effect = channel.tests, channel.min_effect
        rows = (is_selected[tests["sender"]] & np.isfinite(tests["bound"] + tests["error"])).nonzero()[0]
        suspects.update(tests["sender"][tests["is_suspect"] | (tests["score"] > CERTAIN_SCORE)].tolist())
        columns = (tests[x][rows].tolist() for x in ("sender", "probe", "is_suspect", "score", "bound"))
        for row, sender, probe, is_suspect, score, bound in zip(rows.tolist(), *columns, strict=True):
            size = min_effect * channel.get_probe_factor(sender, probe)
            is_harmful = score > VISIBLE_SCORE and channel.is_harmful(row)
            rank = is_harmful, is_suspect, score * (score > VISIBLE_SCORE), bound / size if size else 0.0
            if sender not in ranked or rank > ranked[sender][0]:
                ranked[sender] = rank, channel, row
    if not ranked:
        return {}
    estimates, open_rules = {}, list_open_rules(ledger, mark_members(np.arange(len(ledger.pairs)), ranked))
    for sender, (_, channel, row) in sorted(ranked.items()):
        _, probe, effect, error, _, bound = channel.tests.item(row)[:6]
        estimates[ledger.pairs[sender].sender] = PairEstimate(
            channel.model.id,
            probe,
            effect,
            error,
            bound,
            channel.model.baseline,
            sender in suspects,
            "variance" if channel.tests["is_variance"][row] else "mean",
            tuple(x.label for x in sorted(open_rules[sender])),
            channel.counter_horizon_seconds,
        )
    return estimates


def list_bounds(
    ledger: Ledger, is_selected: NDArray[np.bool_]
) -> dict[int, list[tuple[ChannelBound, Suspect]]]:
    """Return, by selected sender, the bound on each channel that has one, and the test that sets it."""
    bounds = defaultdict(list)
    for index, channel in enumerate(ledger.channels if is_selected.any() else ()):
        rows = is_selected[channel.tests["sender"]].nonzero()[0]
        if not len(rows):
            continue
        lag_seconds = channel.compute_lag_bound(channel.planned_ranges)
        horizon = channel.horizon_seconds if channel.is_level else channel.counter_horizon_seconds
        weakest: dict[int, tuple[float, int]] = {}
        raw_bounds: dict[int, float] = defaultdict(float)
        columns = (channel.tests[x][rows].tolist() for x in ("sender", "probe", "bound", "raw_bound"))
        for row, sender, probe, bound, raw_bound in zip(rows.tolist(), *columns, strict=True):
            factor = channel.get_probe_factor(sender, probe)
            bound, raw_bounds[sender] = bound / factor, max(raw_bounds[sender], raw_bound / factor)
            weakest[sender] = max(weakest.get(sender, (0.0, row)), (bound, row))
        for sender, (bound, row) in weakest.items():
            if bound < math.inf:
                washout = find_release_bound(ledger, index, sender)
                release_seconds, effect = washout.release_seconds, max(washout.effect, bound)
                release = release_seconds, effect if release_seconds and effect < math.inf else None
                raw_effect = raw_bounds[sender] if raw_bounds[sender] > bound else None
                bounds[sender].append(
                    (
                        ChannelBound(
                            channel.model.id,
                            bound,
                            lag_seconds,
                            *release,
                            raw_effect,
                            horizon,
                        ),
                        Suspect(index, row),
                    )
                )
    return bounds


class Decisions:
    """The changes to a receiver's pairs from one hold, or from a new lag policy."""

    def __init__(self, ledger: Ledger, state: ReceiverState, time: float) -> None:
        self._ledger = ledger
        self._state = state
        self._time = time
        self._known = {verdict.sender: verdict for verdict in state.verdicts}
        self.verdicts: dict[str, Verdict] = {}
        self.traces: list[EvidenceTrace] = []
        self.undecided: dict[str, UndecidedReason] = {}
        self._is_restated = np.zeros(len(ledger.pairs), bool)

    def _add_verdict(self, suspect: Suspect, tokens: Sequence[int], **fields: object) -> None:
        channel = self._ledger.channels[suspect.channel]
        sender, probe, effect, error = channel.tests[["sender", "probe", "effect", "error"]][
            suspect.test
        ].item()
        pair, factors = self._ledger.pairs[sender], channel.list_probe_factors(sender)
        widths = [x for index, x in pair.push_seconds.items() if factors[index : index + 1] == (1.0,)]
        verdict = Verdict(
            pair.sender,
            self._ledger.loop.id,
            coupled=False,
            channel=channel.model.id,
            probe_index=probe,
            rise=effect,
            fall=-effect,
            threshold=abs(effect),
            effect=effect,
            effect_error=error,
            ruled_out_effect=0.0,
            baseline=channel.model.baseline,
            amplitude=pair.amplitude,
            p_value=None,
            tokens=tuple(tokens),
            version=self._state.version + 1,
            sweep_id=self._state.sweep_id,
            decided_at=self._time,
            probe_count=int(np.count_nonzero(channel.tests["sender"] == sender)),
            unheld_loops=tuple(pair.unheld_loops),
            evidence_spans=tuple(pair.spans),
            longest_push_seconds=min(widths, default=None),
            parameter_amplitudes=list_parameter_amplitudes(pair),
        )
        if replaced := self._known.get(pair.sender):
            keep_untested_responses(self._ledger, pair, replaced)
        self.verdicts[pair.sender] = replace(verdict, **fields)

    def add_coupling(self, suspect: Suspect, edges: EdgeResult, traces: Sequence[EvidenceTrace]) -> None:
        """Record a confirmation. The pair stays open until all of its effects are known."""
        trace = _join_traces(traces)
        self.traces.append(trace)
        pair = self._ledger.pairs[self._ledger.sender_indexes[trace.sender]]
        pair.is_confirmed, earlier = True, self._known.get(pair.sender)
        # An earlier train of the attempt may have missed the response, so only the last one dates it.
        test = trace.channel, self._ledger.channels[suspect.channel].tests["probe"][suspect.test]
        responses = [x for x in pair.observed_responses if not (earlier and is_earlier_response(x, earlier))]
        spans = [(x.time, x.time) for x in responses if (x.channel, x.probe) == test]
        # The new verdict replaces the one that dates the other effects, which may be absent at this hour.
        dated_tests = {test, *((x.channel, x.probe) for x in pair.observed_responses)}
        pair.observed_responses = pair.observed_responses + [
            ObservedResponse(*other, int(time))
            for verdict in ([earlier] if earlier else [])
            for other in list_dated_tests(verdict)
            if other not in dated_tests
            for time in list_response_times(verdict, *other)
        ]
        self._add_verdict(
            suspect,
            [x.token for x in traces],
            coupled=True,
            rise=edges.rise,
            fall=edges.fall,
            threshold=edges.threshold,
            p_value=edges.p_value,
            effects=(
                _build_effect(
                    self._ledger.channels[suspect.channel], suspect.test, traces[-1].fitted_readings[0]
                ),
            ),
            baseline=traces[-1].fitted_readings[0],
            evidence_spans=tuple(merge_spans([*spans, *traces[-1].push_windows])),
            earlier_bounds=self._list_earlier_bounds(earlier) if earlier else (),
        )

    def _list_earlier_bounds(self, earlier: Verdict) -> tuple[ChannelBound, ...]:
        """Return the bounds of an earlier sweep's verdict that have their channels' current units."""
        old_units = self._ledger.topology.find_old_units(earlier.receiver, earlier.decided_at)
        bounds = earlier.bounds if earlier.sweep_id != self._state.sweep_id else ()
        return tuple(bound for bound in bounds if bound.channel not in old_units)

    def _list_effects(self, sender: int, verdict: Verdict) -> list[Effect]:
        """Return the confirmed effect, and then the pair's other visible effects."""
        push_seconds, confirmed = self._ledger.pairs[sender].push_seconds, verdict.list_effects()[0]
        effects: dict[tuple[str, int], list[Effect]] = {(verdict.channel, verdict.probe_index): [confirmed]}
        doubtful = list_doubtful_tests(self._ledger, sender, verdict)
        for index, channel in enumerate(self._ledger.channels):
            model, tests = channel.model, channel.tests
            baseline = verdict.baseline if model.id == verdict.channel else model.baseline
            for row in ((tests["sender"] == sender) & (tests["score"] > VISIBLE_SCORE)).nonzero()[0].tolist():
                if Suspect(index, row) in doubtful or is_weaker_repetition(channel, row, confirmed):
                    continue
                moments = _list_test_effects(channel, row, baseline)
                effects[model.id, moments[0].probe_index] = sorted(
                    moments, key=lambda x: x.moment != confirmed.moment
                )
        min_effects = {channel.model.id: channel.min_effect for channel in self._ledger.channels}
        listed = [
            replace(x, longest_push_seconds=x.longest_push_seconds or push_seconds.get(x.probe_index))
            for x in itertools.chain(*effects.values())
        ]
        for channel in self._ledger.channels:
            listed = review_effects(channel, sender, listed, (verdict.rise - verdict.fall) / 2)
            listed = review_pulses(channel, sender, listed)
        for harm in self._ledger.pairs[sender].reversed_harms:  # No later look refutes one.
            key = harm.channel, harm.probe_index, "mean"
            if not any(
                (x.channel, x.probe_index, x.moment) == key and x.effect * harm.effect > 0 for x in listed
            ):
                seconds = harm.longest_push_seconds or push_seconds.get(harm.probe_index)
                listed.append(replace(harm, longest_push_seconds=seconds))
        for channel in self._ledger.channels:  # The last step test may have removed the only harm.
            listed += list_hidden_harms(channel, sender, listed)
        return [replace(x, min_effect=min_effects.get(x.channel)) for x in listed]

    def _list_revised_senders(self, is_selected: NDArray[np.bool_]) -> list[int]:
        """Return the selected couplings whose step tests have changed their listed effects."""
        ledger, senders = self._ledger, []
        for sender in is_selected.nonzero()[0].tolist():
            if any(x.is_misdescribed(sender) for x in ledger.channels):
                verdict = (
                    self.verdicts.get(ledger.pairs[sender].sender) or self._known[ledger.pairs[sender].sender]
                )
                senders += [sender] * are_effects_different(
                    verdict.effects, self._list_effects(sender, verdict)
                )
        return senders

    def _complete_couplings(self, is_selected: NDArray[np.bool_]) -> None:
        """Give the selected confirmed pairs' verdicts their current effects and bounds."""
        bounds = list_bounds(self._ledger, is_selected)
        for sender in is_selected.nonzero()[0].tolist():
            sender_id = self._ledger.pairs[sender].sender
            verdict = self.verdicts.get(sender_id) or self._known[sender_id]
            effects = self._list_effects(sender, verdict)
            pair = self._ledger.pairs[sender]
            if _is_variation(verdict, pair.amplitude):
                verdict = replace(verdict, amplitude=pair.amplitude, parameter_amplitudes=())
            if pair.parameter_amplitudes and pair.amplitude == verdict.amplitude:
                verdict = replace(verdict, parameter_amplitudes=list_parameter_amplitudes(pair))
            self.verdicts[sender_id] = replace(
                verdict,
                effect=effects[0].effect,
                effect_error=effects[0].effect_error,
                effects=tuple(effects),
                bounds=tuple(x for x, _ in bounds[sender] if all(x.channel != y.channel for y in effects)),
                version=self._state.version + 1,
                is_provisional=bool(self._ledger.is_open[sender]),
                revised_at=self._time,
            )

    def is_amplitude_variation(self, sender: int, amplitude: float) -> bool:
        """Return whether an open coupling's verdict exceeds `amplitude` only as an actuator's reach varies.

        The pair pools such a push, as it does if the shorter push comes first, and states its amplitude.
        """
        pair = self._ledger.pairs[sender]
        verdict = self.verdicts.get(pair.sender) or self._known.get(pair.sender)
        is_open_coupling = pair.is_confirmed and self._ledger.is_open[sender]
        return bool(is_open_coupling and verdict and _is_variation(verdict, amplitude))

    def reopen_couplings(self, channel: ChannelState) -> None:
        """Reopen this sweep's couplings on `channel`, so that `update_pairs` restates their effects."""
        ledger = self._ledger
        emptied = [x.configuration for x in ledger.channels if not x.model.segments]
        for sender, neighbor in channel.model.neighbors.items():
            pair, verdict = ledger.pairs[sender], self._known.get(ledger.pairs[sender].sender)
            if neighbor.size and pair.is_confirmed and verdict and verdict.sweep_id == self._state.sweep_id:
                # A channel without readings no longer has the bounds that the verdict states.
                ledger.is_open[sender] |= not any(ledger.list_resource_kinds(x, sender) for x in emptied)

    def restate_clearances(self, channel: ChannelState) -> None:
        """Make `update_pairs` repeat this sweep's clearances that state a shorter lag than `channel` has."""
        seconds = channel.compute_lag_bound(channel.planned_ranges)
        for sender in set(channel.tests["sender"].tolist()):
            bounds = verdict.bounds if (verdict := self.find_clearance(sender)) else ()
            self._is_restated[sender] |= any(
                x.channel == channel.model.id and x.lag_seconds < seconds for x in bounds
            )

    def update_pairs(self) -> None:
        """Close the pairs whose tests are all decided, and reopen those with a test that no longer is."""
        ledger = self._ledger
        is_confirmed = np.array([pair.is_confirmed for pair in ledger.pairs], bool)
        for sender in (is_confirmed & ledger.is_open).nonzero()[0].tolist():
            pair = ledger.pairs[sender]
            coupling = self.verdicts.get(pair.sender) or self._known[pair.sender]
            for channel in ledger.channels:  # A new measurement discards the pulses that show them.
                harms = list_hidden_harms(channel, sender, [*coupling.effects, *pair.reversed_harms])
                pair.reversed_harms = [*pair.reversed_harms, *harms]
            remeasure_next_test(ledger, sender, coupling)
        is_pending, is_waiting = np.zeros((2, len(ledger.pairs)), bool)
        for channel in ledger.channels:
            # A verdict states the bounds of the planned ranges, which may differ from the required ones.
            senders, ranges = channel.tests["sender"], channel.required_ranges | channel.planned_ranges
            is_pending[senders[channel.mark_unresolved(ranges, is_confirmed)]] = True
            is_waiting[senders[channel.mark_waiting(is_confirmed)]] = True
        step_senders = list(steps := select_step_tests(ledger))
        for sender, step in steps.items():
            neighbor = ledger.channels[step.channel].model.neighbors[sender]
            limit = ledger.pairs[sender].experiment_count + MAX_STEP_EXPERIMENT_COUNT
            neighbor.step_experiment_limit = neighbor.step_experiment_limit or limit
        is_waiting[[*select_unsized_tests(ledger), *step_senders]] = True
        for sender in (
            ((is_pending | self._is_restated) & ~ledger.is_open & ~is_confirmed).nonzero()[0].tolist()
        ):
            if (verdict := self.find_clearance(sender)) and verdict.sender not in self._state.undecided:
                pair, ledger.is_open[sender] = ledger.pairs[sender], True
                pair.tokens = sorted({*verdict.tokens, *pair.tokens})
                pair.spans = merge_spans([*verdict.evidence_spans, *pair.spans])
        for channel in ledger.channels:
            is_suspect = ledger.mark_senders(
                channel, channel.tests["is_suspect"] | (channel.tests["score"] > CERTAIN_SCORE)
            )
            for sender in (is_suspect & is_pending & ledger.is_open & ~is_confirmed).nonzero()[0].tolist():
                if (verdict := self.find_clearance(sender)) and verdict.token in ledger.pairs[sender].tokens:
                    self._withdraw_clearance(verdict)
        is_closed = ledger.is_open & ~is_pending & ~is_waiting
        is_closed &= ~request_washouts(ledger, is_closed & ~is_confirmed)
        is_closed &= ~request_coupled_washouts(ledger, is_closed & is_confirmed)
        is_closed &= ~open_deferred_tests(ledger.channels, is_closed)
        is_closed &= ~request_long_pushes(ledger, is_closed & ~is_confirmed)
        is_saturated, reasons = check_saturation(ledger, is_closed & ~is_confirmed)
        is_closed &= ~is_saturated
        for sender, reason in reasons.items():
            self.abandon_pair(sender, reason)
        for sender, bounds in list_bounds(ledger, is_closed & ~is_confirmed).items():
            self._add_clearance(sender, bounds)
        for sender in is_closed.nonzero()[0].tolist():
            drop_tested_responses(ledger, ledger.pairs[sender])
        ledger.is_open &= ~is_closed
        closed_pairs = [ledger.pairs[sender] for sender in is_closed.nonzero()[0].tolist()]
        is_closed[[ledger.sender_indexes[trace.sender] for trace in self.traces]] = True
        # The rest of such a pair's tests may never end.
        is_reviewed = ledger.is_open & is_confirmed
        is_reviewed[step_senders] = False
        is_closed[self._list_revised_senders(is_reviewed)] = True
        self._complete_couplings(is_closed & is_confirmed)
        for pair in closed_pairs:
            responses = pair.observed_responses if pair.is_confirmed else []
            pair.observed_responses = responses and _list_undated_responses(
                responses, self.verdicts[pair.sender]
            )

    def _add_clearance(self, sender: int, bounds: list[tuple[ChannelBound, Suspect]]) -> None:
        ledger, pair = self._ledger, self._ledger.pairs[sender]
        by_channel = {bound.channel: bound for bound, _ in bounds}
        if (earlier := self._known.get(pair.sender)) and earlier.token in pair.tokens:
            # The pair was reopened, and only its earlier verdict still has the other tests' bounds.
            for old in earlier.bounds:
                new = by_channel.get(old.channel, old)
                by_channel[old.channel] = replace(
                    new, ruled_out_effect=max(old.ruled_out_effect, new.ruled_out_effect)
                )
        weakest, suspect = max(
            bounds, key=lambda x: x[0].ruled_out_effect / ledger.channels[x[1].channel].min_effect
        )
        channel, weakest = ledger.channels[suspect.channel], by_channel[weakest.channel]
        effect = abs(float(channel.tests["effect"][suspect.test]))
        self._add_verdict(
            suspect,
            pair.tokens,
            threshold=effect + max(channel.min_effect - weakest.ruled_out_effect, 0.0),
            ruled_out_effect=weakest.ruled_out_effect,
            ruled_out_lag_seconds=weakest.lag_seconds,
            bounds=tuple(by_channel.values()),
        )
        pair.tokens, pair.spans = [], []
        transfer_unused_budget(ledger.evidence, pair)

    def abandon_pair(self, sender: int, reason: UndecidedReason) -> None:
        ledger, pair = self._ledger, self._ledger.pairs[sender]
        was_open, ledger.is_open[sender] = ledger.is_open[sender], False
        if not was_open or pair.is_confirmed:
            return
        if (clearance := self.find_clearance(sender)) and clearance.token in pair.tokens:
            scores = (x.tests["score"][x.tests["sender"] == sender] for x in ledger.channels)
            if any((x > VISIBLE_SCORE).any() for x in scores):
                self._withdraw_clearance(clearance)
            elif reason is UndecidedReason.COARSE_SENSOR and not clearance.is_withdrawn:
                # It was within the miss budget, and the sensor's level yields no evidence to repeat it.
                return
        # The limit on rounds ends a pair as `REPEATED_VOIDS`, even if its experiments were valid.
        is_exhausted = reason is UndecidedReason.INCONCLUSIVE or (
            reason is UndecidedReason.REPEATED_VOIDS and pair.experiment_count > MAX_AWAITED_COUNT
        )
        channels = (x for x in ledger.channels if is_exhausted and sender in x.tests["sender"])
        is_irregular = any(x.is_misdescribed(other) for x in channels for other in x.model.neighbors)
        self.undecided[pair.sender] = UndecidedReason.IRREGULAR_RESPONSE if is_irregular else reason

    def _withdraw_clearance(self, clearance: Verdict) -> None:
        """A saved verdict is never deleted (P3), so a newer version withdraws it."""
        if not clearance.is_withdrawn:
            self.verdicts[clearance.sender] = replace(
                clearance, version=self._state.version + 1, is_provisional=True
            )

    def find_clearance(self, sender: int) -> Verdict | None:
        """Return the pair's saved uncoupled verdict, if it is from this sweep."""
        verdict = self._known.get(self._ledger.pairs[sender].sender)
        is_cleared = verdict and not verdict.coupled and verdict.sweep_id == self._state.sweep_id
        return verdict if is_cleared else None

    def abandon_exhausted_pairs(self, empty_reason: UndecidedReason) -> None:
        """Bound the effort per pair. `empty_reason` explains experiments without usable readings."""
        ledger = self._ledger
        experiment_counts = np.array([pair.experiment_count for pair in ledger.pairs], np.intp)
        may_drift = any(
            x.model.sensor.is_coarse
            and x.model.sensor.dither >= MIN_DRIFTING_DITHER
            and 2 * x.min_effect > x.model.sensor.quantum
            for x in ledger.channels
        )
        has_codes = any(x.model.sensor.list_error_codes() for x in ledger.channels)
        for sender, pair in enumerate(ledger.pairs):
            if pair.empty_count >= (MAX_COARSE_EMPTY_COUNT if may_drift or has_codes else MAX_EMPTY_COUNT):
                self.abandon_pair(sender, empty_reason)
        for channel in ledger.channels:
            is_unmeasured = channel.model.own_lag.is_absent and channel.is_calibrated
            history = effort.Effort(experiment_counts, estimate_hold_count(channel) if is_unmeasured else 0.0)
            for row, result in effort.evaluate_rule(channel.copy_state(), history).items():
                self.abandon_pair(int(channel.tests["sender"][row]), result.reason)
        self._abandon_unconfirmable_pairs()
        self._abandon_unreleased_pairs()

    def _abandon_unreleased_pairs(self) -> None:
        """Give up the suspects whose release is so late that no hold shows a train's rise and its fall."""
        ledger = self._ledger
        for sender, suspect in ledger.select_suspects().items():
            if (
                is_release_too_late(ledger, suspect)
                and ledger.pairs[sender].experiment_count > MAX_AWAITED_COUNT
            ):
                self.abandon_pair(sender, UndecidedReason.TOO_SLOW_FOR_CAP)

    def _abandon_unconfirmable_pairs(self) -> None:
        """Give up the suspects whose confirmation needs more loops than may hold at once."""
        ledger, held_limit = self._ledger, compute_held_limit(self._ledger.topology)
        if held_limit > ledger.sender_count or not (suspects := ledger.select_suspects()):
            return
        if all(x in suspects or ledger.pairs[x].is_confirmed for x in ledger.is_open.nonzero()[0].tolist()):
            for sender, suspect in suspects.items():
                channel = ledger.channels[suspect.channel]
                if ledger.mark_required_senders(channel)[: ledger.sender_count].sum() >= held_limit:
                    self.abandon_pair(sender, UndecidedReason.HELD_FRACTION)

    def build_state(self) -> ReceiverState:
        ledger, state = self._ledger, self._state
        for channel in ledger.channels if ledger.is_open.any() else ():
            update_gains(channel)
        verdicts, bounds = self._known | self.verdicts, dict(state.undecided_bounds)
        if self.undecided:
            reached = list_bounds(ledger, np.array([pair.sender in self.undecided for pair in ledger.pairs]))
            bounds |= {
                ledger.pairs[sender].sender: tuple(x for x, _ in rows) for sender, rows in reached.items()
            }
        undecided = state.undecided | self.undecided
        is_unfinished = [
            x.sender in undecided or (y and not x.is_confirmed)
            for x, y in zip(ledger.pairs, ledger.is_open, strict=True)
        ]
        state = replace(
            state,
            version=state.version + 1,
            verdicts=tuple(verdicts[sender] for sender in sorted(verdicts)),
            open_senders=ledger.list_open_senders(),
            undecided=undecided,
            undecided_bounds=bounds,
            estimates=_list_estimates(ledger, np.array(is_unfinished, bool)),
        )
        return ledger.store_evidence(state)
