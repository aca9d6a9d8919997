"""Update a channel's tests from its stored readings.

`fitting` fits the readings, `measurement` estimates the tests, the rules decide them and `sizing` sizes
their responses.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.arrays import BoolArray, IndexArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import ChannelModel, Neighbor, ObservedResponse, PairEvidence, Table
from vantra.detection.model.coincidences import measure_coincidences
from vantra.detection.model.design import compute_median
from vantra.detection.model.events import SIGNIFICANT_SCORE
from vantra.detection.model.exclusions import UNEXPLAINED_SCORE, UNIT_VARIANCE, measure_exclusions
from vantra.detection.model.fitting import ChannelFit, fit_channel
from vantra.detection.model.look_assessment import MAX_REFERENCE_COUNT
from vantra.detection.model.looks import History
from vantra.detection.model.measurement import (
    EXPECTED_SUSPECT_SCORE,
    LAG_PENALTY,
    SUSPECT_SCORE,
    Measurement,
    isolate_probes,
    measure_tests,
    select_member,
)
from vantra.detection.model.neighbors import predict_effects
from vantra.detection.model.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.detection.model.responses import LagRange
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.model.sizing import SLOW_TRIALS, size_response
from vantra.detection.rules import raw_readings
from vantra.detection.rules.interface import MeasuredTests
from vantra.detection.updates.combination import apply_model_rules, write_results
from vantra.detection.updates.irregular_tests import (
    describe_terms,
    list_changed_senders,
    write_irregularities,
)
from vantra.detection.updates.reversals import discard_reversed_looks
from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Loop
from vantra.protocol.verdicts import TimeSpan, Verdict

SLOWER_RATIO = 1.25  # A neighbor is slower from this multiple of the own lag.
MAX_PASS_COUNT = 4  # A pass that finds a shape or a spread is repeated with it in the model.


class PairContext(NamedTuple):
    """The receiver's pairs, by sender index."""

    pairs: Sequence[PairEvidence]
    verdicts: Mapping[str, Verdict]  # The saved ones, by sender id.
    measured_senders: Collection[int]  # With a valid look in the newest hold.
    train_senders: Collection[int]  # With a train in it.
    loops: Mapping[str, Loop]  # By id.
    is_open: BoolArray | None = None  # By sender; None if all are.
    # The remaining fields are of one channel, by sender and probe.
    released_tests: Collection[tuple[int, int]] = ()  # See `washout.list_released_tests`.
    former_times: Mapping[tuple[int, int], Sequence[float]] = {}  # See `former_responses.list_former_times`.


def update_tests(channel: ChannelState, senders: set[int] | None, context: PairContext) -> SegmentFit | None:
    """Update the tests of `senders` after a new segment, or all tests if `senders` is None.

    Returns the fit of the newest segment, if it has a look at one of them.
    """
    previous, searched_senders = channel.tests.copy(), {*context.measured_senders, *(senders or ())}
    for _ in range(MAX_PASS_COUNT):
        terms, had_coincidence = describe_terms(channel), channel.model.noise.has_coincidence
        fits = _update_tests_once(channel, senders, context, previous, searched_senders)
        searched_senders = list_changed_senders(terms, describe_terms(channel))
        if not searched_senders and channel.model.noise.has_coincidence <= had_coincidence:
            break
        senders = None
    return fits[-1] if fits and fits[-1].segment is channel.model.segments[-1] else None


def update_fit(channel: ChannelState, senders: Collection[int] | None) -> ChannelFit:
    """Store what the newest segment shows. `senders` is None if a new own lag outdates the noise model."""
    if senders is None:
        channel.model.noise.fitted_count = 0
    fit = fit_channel(channel.model.segments, channel, senders)
    for name in ChannelModel.__struct_fields__:
        setattr(channel.model, name, getattr(fit.model, name))
    return fit


def _update_tests_once(
    channel: ChannelState,
    senders: set[int] | None,
    context: PairContext,
    previous: Table,
    searched_senders: set[int],
) -> list[SegmentFit]:
    """The decisions start from the `previous` tests, because an earlier pass had a wrong model."""
    fit = update_fit(channel, senders)
    if fit.senders and fit.segment_fits:
        indexes = mark_members(channel.tests["sender"], fit.senders).nonzero()[0]
        history = _load_history(context, channel, indexes)
        for name in ("cleared", "first_deflection", "error", "rule_id", "deficit", "raw_bound"):
            history.tests[name] = previous[name][indexes]
        measurement = measure_tests(channel, fit, indexes, history)
        if discard_reversed_looks(
            channel, fit.segment_fits, history.tests, measurement.assessments, context.pairs
        ):
            return _update_tests_once(channel, set(fit.senders), context, previous, searched_senders)
        channel.model.noise.placebo_factor = measurement.placebo_factor
        if (newest := fit.segment_fits[-1]).segment is channel.model.segments[-1]:
            design = newest.design
            ramp = design.columns[:, design.ramp_index] * newest.coefficients[design.ramp_index]
            level = design.scale * (design.level + compute_median(newest.residuals + ramp))
            channel.model.baseline = newest.segment.baseline + level
        isolated = isolate_probes(channel, measurement, history)
        coincidences = measure_coincidences(channel, fit.segment_fits, history.tests)
        exclusions, tests = measure_exclusions(channel, isolated, history), history.tests.copy()
        measured = MeasuredTests(
            isolated, exclusions, coincidences, channel.planned_ranges, channel.is_calibrated
        )
        required_windows = apply_model_rules(channel, measured, history, tests)
        _write_responses(context, channel, fit.senders, tests, measurement)
        noise = channel.model.noise
        noise.has_coincidence &= not fit.is_refit  # Only a refit measures all tests.
        noise.has_coincidence |= bool((coincidences.residual_scores > SIGNIFICANT_SCORE).any())
        write_irregularities(
            channel, fit.segment_fits, tests, isolated, coincidences, history, searched_senders
        )
        logged_effects = predict_effects(channel, tests, lambda x: context.loops[context.pairs[x].sender])
        expected_effects = np.where(history.previous_effects, history.previous_effects, logged_effects)
        _write_suspects(channel, tests, measurement, expected_effects)
        _write_response_times(context, channel, fit.senders, tests, measurement, history)
        required_windows |= _await_earlier_responses(channel, tests, isolated, history)
        for test, windows in required_windows.items():
            pair = context.pairs[tests["sender"][test]]
            by_channel = pair.required_windows
            by_channel[channel.model.id] = sorted({*by_channel.get(channel.model.id, ()), *windows})
            expiries = pair.window_expiries.setdefault(channel.model.id, {})
            expiries[int(tests["probe"][test])] = float(measurement.assessments[test].window_expiry)
        channel.tests[indexes] = tests
        _apply_rules(context, channel, fit.segment_fits, indexes, history)
    return fit.segment_fits


def _count_looks(channel: ChannelState, fits: Sequence[SegmentFit]) -> IndexArray:
    """Return the number of valid looks at each of the channel's tests."""
    parts = ((*channel.find_tests(x.design.looks), x.design.looks["is_valid"]) for x in fits)
    indexes = np.concatenate([x[is_found & is_valid] for x, is_found, is_valid in parts])
    return np.bincount(indexes, minlength=len(channel.tests))


def _apply_rules(
    context: PairContext,
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    indexes: IndexArray,
    history: History,
) -> None:
    """Apply the independent rules to the tests at `indexes`, except those that a closed pair has cleared."""
    senders = history.tests["sender"]
    is_selected = np.isfinite(channel.tests["error"][indexes])
    if context.is_open is not None:
        is_selected &= context.is_open[senders] | (history.tests["cleared"] == 0)
    raw_history = raw_readings.RawHistory(
        indexes,
        history.tests,
        _count_looks(channel, fits)[indexes],
        np.array([pair.is_confirmed for pair in context.pairs])[senders],
        np.array([pair.is_washed_out for pair in context.pairs])[senders],
        np.array([len(pair.attempt.traces) if pair.attempt else 0 for pair in context.pairs])[senders],
    )
    results = raw_readings.evaluate_rule(
        raw_readings.RawFit(channel, fits), raw_history.select_tests(is_selected)
    )
    write_results(channel, results, context.pairs)


def _await_earlier_responses(
    channel: ChannelState, tests: Table, fit: Measurement, history: History
) -> dict[int, tuple[TimeSpan, ...]]:
    """Keep a coupled sender's other probes open until their times of day, and return those windows.

    Such a test can end without a clearance, for which the recurrence rule waits before it requires them.
    """
    windows = {
        test: x.required_windows
        for test, x in fit.assessments.items()
        if x.required_windows and test in history.response_times and not tests["deficit"][test]
    }
    tests["deficit"][list(windows)] = compute_first_deficit(1 - channel.settings.detection_probability)
    return windows


def _is_stored(channel: ChannelState, sender: int, time: float) -> bool:
    return any(
        0 <= time + 1 - x.start <= x.get_readings()[0][-1] and sender in x.list_measured_senders()
        for x in channel.model.segments
    )


def _load_history(context: PairContext, channel: ChannelState, indexes: IndexArray) -> History:
    tests = channel.tests[indexes]
    keys = zip(tests["sender"].tolist(), tests["probe"].tolist(), strict=True)
    positions = {key: position for position, key in enumerate(keys)}
    effects, times = np.zeros(len(tests)), dict[int, list[float]]()
    for sender, neighbor in channel.model.neighbors.items():
        for probe, effect in neighbor.previous_effects.items():
            if (test := positions.get((sender, probe))) is not None:
                effects[test] = effect
                earlier = _list_confirmed_times(context, sender, channel.model.id, probe)
                if earlier and not _has_own_times(context, sender, channel.model.id, probe):
                    times[test] = earlier
    former = {positions[x]: list(y) for x, y in context.former_times.items() if x in positions}
    times, former_tests = times | former, set(former)
    for sender, pair in enumerate(context.pairs):
        for response in pair.observed_responses:
            test = positions.get((sender, response.probe))
            if (
                test is not None
                and response.channel == channel.model.id
                and response.time not in map(int, former.get(test, ()))
                and not _is_stored(channel, sender, response.time)
            ):
                times.setdefault(test, []).append(response.time)
                if _list_confirmed_times(context, sender, response.channel, response.probe):
                    former_tests.add(test)
    is_measured = np.array([x.experiment_count > 0 or x.is_confirmed for x in context.pairs])
    is_measured[list(context.measured_senders)] = True
    confirmed = [
        x for x, y in channel.model.neighbors.items() if y.is_confirmed and context.pairs[x].is_confirmed
    ]
    is_confirmed = mark_members(tests["sender"], confirmed)
    released = [positions[x] for x in context.released_tests if x in positions]
    return History(tests, effects, times, is_confirmed, is_measured[tests["sender"]], former_tests, released)


def _list_confirmed_times(context: PairContext, sender: int, channel_id: str, probe: int) -> list[float]:
    """Return when an earlier sweep saw a test's response, unless this one has confirmed the pair again."""
    verdict = context.verdicts.get(context.pairs[sender].sender)
    if verdict is None or context.pairs[sender].is_confirmed:
        return []
    return list_response_times(verdict, channel_id, probe)


def _has_own_times(context: PairContext, sender: int, channel_id: str, probe: int) -> bool:
    """Return whether the sweep of the pair's verdict has dated the test apart from the confirmed one."""
    pair = context.pairs[sender]
    return any(
        (x.channel, x.probe) == (channel_id, probe) and is_earlier_response(x, context.verdicts[pair.sender])
        for x in pair.observed_responses
    )


def is_earlier_response(response: ObservedResponse, verdict: Verdict) -> bool:
    return verdict.coupled and response.time <= (verdict.revised_at or verdict.decided_at)


def list_dated_tests(verdict: Verdict) -> list[tuple[str, int]]:
    """Return the channel and the probe of each certain effect from `min_effect` on."""
    effects = (x for x in verdict.list_effects() if abs(x.effect) >= (x.min_effect or 0.0))
    tests = dict.fromkeys((x.channel, x.probe_index) for x in effects)
    return [x for x in tests if list_response_times(verdict, *x)]


def list_response_times(verdict: Verdict, channel_id: str, probe: int) -> list[float]:
    """Return when the sweep of `verdict` saw a test's response, or nothing if that response is uncertain."""
    for index, effect in enumerate(verdict.list_effects()):
        is_certain = not index or abs(effect.effect) > CERTAIN_SCORE * effect.effect_error
        if is_certain and (effect.channel, effect.probe_index) == (channel_id, probe):
            return [start for start, _ in verdict.evidence_spans] or [verdict.decided_at]
    return []


def _write_response_times(
    context: PairContext,
    channel: ChannelState,
    senders: Sequence[int],
    tests: Table,
    fit: Measurement,
    history: History,
) -> None:
    channel_id, observed = channel.model.id, {x: context.pairs[x].observed_responses for x in senders}
    for sender in senders:
        pair = context.pairs[sender]
        pair.required_windows.pop(channel_id, None)
        pair.window_expiries.pop(channel_id, None)
        pair.observed_responses = [x for x in pair.observed_responses if x.channel != channel_id]
    for test, assessment in fit.assessments.items():
        if assessment.is_recurrent:
            sender, probe = tests[["sender", "probe"]][test].item()
            earlier = [  # The saved verdict has the other times.
                x
                for x in history.response_times.get(test, ())
                if not history.previous_effects[test]
                or ObservedResponse(channel_id, probe, int(x)) in observed[sender]
            ]
            context.pairs[sender].observed_responses += [
                ObservedResponse(channel_id, probe, int(time))
                for time in [*earlier, *assessment.response_times][-MAX_REFERENCE_COUNT:]
            ]


def _score_absorbed_responses(channel: ChannelState, fit: Measurement) -> FloatArray:
    """Return the score of each sharp response that several looks fit as disturbances, and 0 for the others.

    It gets its lag, so that the next fit offers it as a response before it raises the noise unit.
    """
    scores = np.abs(fit.effects) / fit.errors
    is_absorbed = (
        fit.is_far_above_noise & (2 * fit.errors > channel.min_effect) & (fit.look_counts > 1)[:, None]
    )
    return np.asarray(scores * (is_absorbed & (scores > UNEXPLAINED_SCORE)))


def _write_responses(
    context: PairContext, channel: ChannelState, senders: Sequence[int], tests: Table, fit: Measurement
) -> None:
    """Set each test's effect, error and score, and each sender's lag and size."""
    tests["effect"], tests["error"] = fit.effects[:, 0], fit.errors[:, 0]
    tests["score"] = np.abs(fit.effects[:, 0]) / fit.errors[:, 0]
    is_uncleared, neighbors = tests["deficit"] > 0, channel.model.neighbors
    # Looks with different references can favor a spread although their pooled excess is not positive.
    has_spread = (fit.spreads.log_likelihoods > CERTAIN_SCORE) & (fit.spreads.effects > 0)
    members = select_member(fit.log_likelihoods)[fit.rows]
    selection = np.arange(len(tests)), members
    scores = np.abs(fit.effects[selection]) / fit.errors[selection] * is_uncleared
    absorbed = _score_absorbed_responses(channel, fit) * is_uncleared[:, None]
    rows = {*fit.rows[(scores > VISIBLE_SCORE) | (has_spread & is_uncleared) | absorbed.any(axis=1)].tolist()}
    for row in rows.union(row for row, sender in enumerate(senders) if sender in neighbors):
        neighbor = neighbors.pop(senders[row], None) or Neighbor()
        was_noisy, is_selected = bool(neighbor.largest_size), (fit.rows == row) & is_uncleared
        neighbor.lag, neighbor.size, neighbor.is_slower, neighbor.sizing_seconds = None, 0.0, None, 0.0
        neighbor.has_long_delay = False
        if (score := scores[is_selected].max(initial=0.0)) > VISIBLE_SCORE:
            _write_visible_response(context, channel, neighbor, tests, is_selected, fit)
        elif absorbed[is_selected].any() and not has_spread[is_selected].any():
            neighbor.lag = Lag(*fit.family.lags[absorbed[is_selected].max(axis=0).argmax()].tolist())
        neighbor.size = neighbor.size or float(fit.spreads.effects[is_selected & has_spread].max(initial=0.0))
        if neighbor != Neighbor():
            neighbors[senders[row]] = neighbor
        if neighbor.size and not was_noisy and score > CERTAIN_SCORE:
            channel.model.noise.is_stale |= channel.model.noise.is_exposed or bool(neighbor.lag)
    # A larger spread can imitate a response of the mean, so failed trains alternate between the two.
    is_refuted = tests["failure_count"] % 2 == 1
    is_refuted &= ~np.array([context.pairs[sender].is_confirmed for sender in senders])[fit.rows]
    tests["is_variance"] = is_variance = has_spread & (is_refuted | (tests["score"] < SUSPECT_SCORE))
    tests["effect"][is_variance] = fit.spreads.effects[is_variance]
    tests["error"][is_variance] = fit.spreads.errors[is_variance] * math.sqrt(2 * UNIT_VARIANCE)
    tests["score"][is_variance] = np.sqrt(fit.spreads.log_likelihoods[is_variance])
    tests["score"] *= is_uncleared


def _write_visible_response(
    context: PairContext,
    channel: ChannelState,
    neighbor: Neighbor,
    tests: Table,
    is_selected: BoolArray,
    fit: Measurement,
) -> None:
    """Size one sender's uncleared tests, which `is_selected` marks."""
    first = int(is_selected.argmax())
    sender, row, probes = int(tests["sender"][first]), fit.rows[first], tests["probe"]
    gains, own_lag = fit.log_likelihoods[row], channel.own_lag
    member, is_sender = int(select_member(gains)), fit.rows == row
    is_strong = channel.is_lagged and tests["score"][is_selected].max() > 2 * CERTAIN_SCORE
    is_confirmed = context.pairs[sender].is_confirmed
    is_reported = is_confirmed or sender in context.train_senders
    if member or is_strong or is_reported or channel.model.sensor.is_coarse:
        sizes = np.zeros(max(len(channel.list_probe_factors(sender)), 1 + int(probes[is_sender].max())))
        is_finite = is_sender & np.isfinite(fit.errors[:, member])
        sizes[probes[is_finite]] = np.abs(fit.effects[is_finite, member])
        start = Lag(*fit.family.lags[member].tolist())
        score = float((np.abs(fit.effects) / fit.errors)[is_sender, member].max())
        response = size_response(
            channel, fit.fits, fit.weights[:, row], sender, start, sizes, score, is_confirmed
        )
        # Drift imitates a slow part, and the spectrum may be from too few readings to have shown it.
        channel.model.noise.is_stale |= is_confirmed and bool(response.slow_seconds)
        if response.lag != own_lag and (member or response.lag_gain > LAG_PENALTY):
            neighbor.lag = response.lag
        is_slow = response.lag.time_constant > 2 * own_lag.total_seconds + channel.trial_seconds
        neighbor.sizing_seconds = max(
            response.lag.time_constant * (is_slow or channel.model.sensor.is_coarse),
            min(response.slow_seconds, SLOW_TRIALS * channel.trial_seconds),
        )
        is_sized = is_selected & is_finite
        tests["effect"][is_sized], tests["error"][is_sized] = (
            response.effects[probes[is_sized]],
            response.errors[probes[is_sized]],
        )
        if neighbor.lag or channel.model.sensor.is_coarse:
            tests["score"][is_sized] = response.scores[probes[is_sized]]
    is_visible = is_selected & (tests["score"] > VISIBLE_SCORE)
    neighbor.size = float(np.abs(tests["effect"][is_visible]).max(initial=0.0))
    is_delayed, selected = fit.family.ranges == LagRange.DELAYED, is_visible.nonzero()[0].tolist()
    is_repeated = any(fit.assessments[x].support > VISIBLE_SCORE for x in selected if x in fit.assessments)
    neighbor.has_long_delay = is_repeated and bool(
        gains[is_delayed].max() > gains[~is_delayed].max() + 2 * LAG_PENALTY
    )
    if neighbor.lag:
        neighbor.is_slower = neighbor.lag.total_seconds > SLOWER_RATIO * own_lag.total_seconds
    elif abs(gains[1] - gains[0]) > LAG_PENALTY / 2:
        neighbor.is_slower = bool(gains[1] > gains[0])


def _write_suspects(
    channel: ChannelState, tests: Table, fit: Measurement, expected_effects: FloatArray
) -> None:
    is_expected = (expected_effects * tests["effect"] > 0) & (tests["failure_count"] == 0)
    tests["is_suspect"] = tests["score"] > np.where(is_expected, EXPECTED_SUSPECT_SCORE, SUSPECT_SCORE)
    are_disturbances_rare = channel.model.noise.disturbance_rate < MIN_RESPONSE_RATE / 2
    for test in (tests["is_suspect"] & ~is_expected).nonzero()[0].tolist():
        assessment = fit.assessments.get(test)
        # A disturbance, or another sender's late response, can imitate a response in one look.
        needs_second_look = (
            not are_disturbances_rare
            or fit.is_partial[test]
            or tests["is_variance"][test]
            or channel.model.neighbors.get(int(tests["sender"][test]), Neighbor()).lag
        )
        neighbor = channel.model.neighbors.get(int(tests["sender"][test]), Neighbor())
        if tests["probe"][test] in (*neighbor.shapes, *neighbor.spreads):  # Several pulses have shown it.
            continue
        if assessment and assessment.is_contradicted:
            tests["is_suspect"][test] = assessment.is_repeated
        elif needs_second_look:
            tests["is_suspect"][test] = fit.look_counts[test] > 1 and (
                tests["is_variance"][test] or not assessment or assessment.support > EXPECTED_SUSPECT_SCORE
            )
