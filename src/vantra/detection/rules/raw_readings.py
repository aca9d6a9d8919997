"""The rule on raw readings: a push must change neither the frequency nor the size of what the model drops.

The model explains away level shifts, outliers, error codes and drift, and tests what is left. This rule puts
them back, and removes only what belongs to other loops. If no reading then lies far from the usual level, the
model has hidden nothing that matters. Otherwise the mean of the readings is tested too, at each scale of
their excursions, and the result can name a response that the model cannot describe.
"""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import ndtri

from vantra.detection.arrays import BoolArray, IndexArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, STRONG_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, RawResponse, Table
from vantra.detection.model.measurement import SUSPECT_SCORE
from vantra.detection.model.raw_views import HORIZON_TRIALS, RAMP_TRIALS, RawRegression, RawSize, RawView
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import MIN_GROWTH
from vantra.detection.rules.excursion_sizes import request_load_sizes
from vantra.detection.rules.interface import Bound, MeasurementRequest, RuleResult
from vantra.detection.rules.paired_trains import pair_response, request_latch_train
from vantra.detection.rules.raw_series import EXCURSION_MULTIPLE, RawReadings
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId

# Of excursions far above the noise, a clearance excludes that the push adds or removes this fraction of the
# readings. A smaller one would take days on a channel that switches every few minutes.
OCCUPANCY_FRACTION = 0.2
# A push would have to triple the frequency of rarer shifts or bursts to add that much. Instead, it must not
# move the level by this multiple of its usual change, which takes about one look, or by most of an excursion.
RARE_SCORE, MAX_RARE_FRACTION = 4.0, 0.75
# A jump in a strong response is a misfit from these fractions of the smallest excursion and of the response.
JUMP_FRACTION, MIN_MISFIT_FRACTION = 0.7, 0.25
MISS_SHARE = 0.25  # Of the miss rate, at each look. Repeated looks spend the rest.
PASS_MARGIN = 1.0  # Standard errors by which an uncoupled test should pass its next look.
WIDTH_TIME_CONSTANTS = 3.0  # A pulse lets the excursions' frequency settle for this many of their memories.
MAX_WIDTH_HORIZONS = 3  # A default hold then has room for two pulses.
BOUND_DELAY_TRIALS = (0, 3)
RESPONSE_DELAY_TRIALS = (0, 2, 4, 7)
MIN_SCORE_FRACTION = (
    0.85  # Of the best view's score. A train in another view then has 70% of the information.
)
MIN_LOOK_COUNT = 3  # With fewer, the scatter of the looks does not tell a response from one disturbance.
# The model decides a test that it describes within this many looks, and confirms it within this many trains.
MAX_LOOK_COUNT, MAX_TRAIN_COUNT = 8, 4


class RawFit(NamedTuple):
    channel: ChannelState  # Its tests have the model's estimates.
    segment_fits: Sequence[SegmentFit]


class RawHistory(NamedTuple):
    """The tests to evaluate. Arrays are by test."""

    indexes: IndexArray  # In the channel's tests.
    previous: Table  # Their rows before the newest hold.
    look_counts: IndexArray
    is_confirmed: BoolArray  # This and the next are those of the pair.
    is_washed_out: BoolArray
    train_counts: IndexArray  # Of the pair's unfinished confirmation.

    def select_tests(self, selection: BoolArray) -> "RawHistory":
        return RawHistory._make(column[selection] for column in self)


class _Scale(NamedTuple):
    """One way in which the readings depart from their usual level, and the views that bound a push's part."""

    size: float  # The effect to exclude.
    variance: float  # That such an effect adds to a reading, because it consists of outliers.
    width_seconds: float  # Of the pulses that show it.
    views: list[RawView]


def _describe_excursions(
    channel: ChannelState, regression: RawRegression, limit: float, min_size: float
) -> _Scale:
    """Their frequency follows a push no faster than they come and go."""
    memory, horizon = regression.measure_memory(limit), HORIZON_TRIALS * channel.trial_seconds
    # A cycle cancels in the change over its period, so two intervals are tried.
    switching = max(
        regression.measure_switching(limit, math.ceil(horizon / x / channel.period_seconds)) for x in (1, 2)
    )
    rare_fraction = min(RARE_SCORE * math.sqrt(switching), MAX_RARE_FRACTION) if memory > 1 / 2 else 0.0
    fraction = np.interp(switching / OCCUPANCY_FRACTION, (1 / 2, 1), (rare_fraction, 0.0))
    size = max(min_size, max(OCCUPANCY_FRACTION, float(fraction)) * limit)
    time_constant = channel.period_seconds / max(-math.log(memory or 1e-300), 1 / RAMP_TRIALS)
    # The plain mean is the more precise for cycles and for independent outliers.
    views = [RawView(limit, x, time_constant, 0.0) for x in sorted({0.0, memory})]
    # A level that wanders settles in no pulse.
    width = horizon if time_constant > MAX_WIDTH_HORIZONS * horizon else WIDTH_TIME_CONSTANTS * time_constant
    return _Scale(size, (1 - memory) * size * (limit - size), width, views)


def _list_delays(channel: ChannelState, trial_counts: Sequence[int]) -> list[float]:
    """What the model drops need not share the own delay, which it may also have misfitted."""
    own_count = round(channel.own_lag.delay / channel.trial_seconds)
    return [x * channel.trial_seconds for x in sorted({*trial_counts, own_count})]


def _estimate_effects(
    regression: RawRegression, views: Sequence[RawView], delay: float
) -> tuple[list[RawView], FloatArray]:
    """Return the `views` with `delay`, and their `RawEstimates` by field, view and test."""
    views = [replace(x, delay=delay) for x in views]
    return views, np.array([regression.estimate_effects(x) for x in views]).swapaxes(0, 1)


def _bound_effects(
    channel: ChannelState,
    regression: RawRegression,
    scales: Sequence[_Scale],
    factors: FloatArray,
    margins: FloatArray,
    known_sizes: FloatArray,
) -> FloatArray:
    """Return rows by test: the bound, the pushed readings to add (0 if it suffices), and their width.

    `known_sizes` are those of the senders' confirmed raw responses. An opposite effect under another probe is
    likely, and may be the pair's only harm, so half of that size is excluded where the excursions allow it.
    """
    counts, tests = np.maximum(regression.pushed_counts, 1.0), np.arange(len(factors))
    results = np.zeros((3, len(tests)))
    for scale, delay in itertools.product(scales, _list_delays(channel, BOUND_DELAY_TRIALS)):
        estimates = _estimate_effects(regression, scale.views, delay)[1]
        effects, null_errors, _ = np.abs(estimates[:, estimates[1].argmin(axis=0), tests])
        errors = np.sqrt(null_errors**2 + scale.variance / counts * (factors == 1))
        is_known = known_sizes > OCCUPANCY_FRACTION / 2 * scale.views[0].limit
        sizes = factors * np.where(is_known, np.minimum(scale.size, known_sizes / 2), scale.size)
        # A hold that ends before a delayed response says nothing of it, and the model awaits those.
        bounds = np.where(np.isfinite(errors) | (not delay), effects + margins * errors, 0.0)
        growth = np.maximum(
            ((margins * errors + PASS_MARGIN * null_errors) / sizes) ** 2, 2 * effects / sizes
        )
        added_counts, is_open = counts * (growth - 1).clip(MIN_GROWTH - 1, 1e3), bounds >= sizes
        results = np.maximum(results, [bounds, is_open * added_counts, is_open * scale.width_seconds])
    return np.asarray(results)


def _find_responses(
    channel: ChannelState, regression: RawRegression, views: Sequence[RawView]
) -> list[RawResponse]:
    """Return each test's estimate in the view and at the delay that show it most clearly."""
    parts = [_estimate_effects(regression, views, x) for x in _list_delays(channel, RESPONSE_DELAY_TRIALS)]
    views, (effects, _, errors) = [y for x, _ in parts for y in x], np.hstack([x for _, x in parts])
    scores, responses = np.abs(effects) / errors, []
    by_delay = scores.reshape(len(parts), -1, scores.shape[1])
    by_delay *= by_delay == by_delay.max(axis=0)  # Each view keeps only its best delay.
    # Clipping or a wrong shape shrinks an estimate, so the largest of about equally clear ones is the best.
    best = (np.abs(effects) * (scores >= MIN_SCORE_FRACTION * scores.max(axis=0))).argmax(axis=0).tolist()
    for test, index in enumerate(best):
        view, effect, error = views[index], float(effects[index, test]), float(errors[index, test])
        size = regression.measure_rise(test)
        if not (size and size.effect * np.sign(effect) > CERTAIN_SCORE * size.error):
            # The shape is unknown, so two errors reach the estimate of every view that shows the response.
            others = effects[scores[:, test] > min(VISIBLE_SCORE, scores[index, test] / 2), test]
            size_error = math.hypot(error, np.abs(others - effect).max(initial=0.0) / 2)
            size = RawSize(effect, size_error, HORIZON_TRIALS * channel.trial_seconds + view.delay)
        responses.append(RawResponse(view, effect, error, size))
    return responses


def _examine_tests(
    channel: ChannelState, readings: RawReadings, history: RawHistory, is_due: BoolArray
) -> list[RuleResult]:
    """`is_due` marks the tests that no longer wait for the model."""
    tests, horizon = channel.tests[history.indexes], HORIZON_TRIALS * channel.trial_seconds
    keys = tests[["sender", "probe"]].tolist()
    holds = readings.list_holds(keys) if readings.limits else []
    if not any(len(x.tests) for x in holds):
        return [Bound()] * len(tests)
    regression = RawRegression(holds, len(tests), channel.trial_seconds)
    ramp = RawView(math.inf, 1.0, RAMP_TRIALS * channel.trial_seconds, 0.0)
    scales = [_describe_excursions(channel, regression, x, readings.min_size) for x in readings.limits]
    margin = -float(ndtri(MISS_SHARE * (1 - channel.settings.detection_probability)))
    # A test that has passed is not reopened by every new reading of other senders' holds.
    margins = np.where(history.previous["raw_bound"] > 0, margin / 2, margin)
    factors = np.array([channel.get_probe_factor(*key) for key in keys])
    neighbors = [channel.model.neighbors.get(sender, Neighbor()) for sender, _ in keys]
    known_sizes = np.array(
        [max((abs(y.effect) for y in x.raw_responses.values()), default=0.0) for x in neighbors]
    )
    known_sizes *= history.is_confirmed
    bounds, added_counts, widths = _bound_effects(channel, regression, scales, factors, margins, known_sizes)
    is_searched, responses = is_due & (regression.look_counts >= MIN_LOOK_COUNT), []
    if is_searched.any():
        views = [view for scale in scales for view in scale.views]
        # An immediate response, and one whose level need not return.
        views += [replace(views[0], whitening=0.0, time_constant=0.0), ramp]
        responses = _find_responses(channel, regression, views)
    widths = np.maximum(widths, horizon * (is_searched | (tests["failure_count"] > 0)))
    is_refuted = is_searched & (tests["failure_count"] > 0) & ~tests["is_variance"]
    results: list[RuleResult] = []
    for test, key in enumerate(keys):
        response = responses[test] if is_searched[test] else None
        neighbor = neighbors[test]
        is_refuted[test] &= key[1] not in neighbor.shapes  # Its trains may have lacked room for a washout.
        is_tested = key[1] in neighbor.raw_responses and (
            history.is_confirmed[test] or history.train_counts[test]
        )
        is_clear = response and response.score > (VISIBLE_SCORE if is_tested else SUSPECT_SCORE)
        if not (response and is_clear and EXCURSION_MULTIPLE * abs(response.effect) > readings.min_size):
            response = None
        request = MeasurementRequest(
            RuleId.RAW_READINGS,
            min(float(added_counts[test]) * channel.period_seconds, channel.max_hold_seconds / 4),
            min(float(widths[test]), MAX_WIDTH_HORIZONS * horizon),
            is_deferred=not is_due[test],
            overrides_model=bool(response or is_refuted[test]),
            response=response and pair_response(channel, int(history.indexes[test]), response),
        )
        results.append(request if response or added_counts[test] else Bound(float(bounds[test])))
    return results


def _add_opposite_probes(channel: ChannelState, results: dict[int, RuleResult]) -> None:
    """A level that does not return after a pulse can only move again after the sender's other full probe."""
    keys = dict(zip(results, channel.tests[["sender", "probe"]][list(results)].tolist(), strict=True))
    requests = {
        keys[index][0]: MeasurementRequest(x.rule_id, 0.0, x.width_seconds, x.is_deferred)
        for index, x in results.items()
        if isinstance(x, MeasurementRequest) and x.width_seconds > channel.period_seconds and not x.response
    }
    for index, key in keys.items() if requests else ():
        is_cleared = isinstance(results[index], Bound) and not channel.tests["deficit"][index]
        if key[0] in requests and is_cleared and channel.get_probe_factor(*key) == 1:
            results[index] = requests[key[0]]


def _is_misfit(channel: ChannelState, history: RawHistory, test: int, has_excursions: bool) -> bool:
    """Return whether the model misdescribes the response that it shows in one test of `history`.

    `has_excursions` is of the readings without the visible responses.
    """
    row, is_confirmed = channel.tests[history.indexes[test]], history.is_confirmed[test]
    sender, probe, failure_count = row[["sender", "probe", "failure_count"]].item()
    neighbor = channel.model.neighbors.get(sender, Neighbor())
    if probe in neighbor.raw_responses and history.train_counts[test]:
        return True
    if history.train_counts[test] >= MAX_TRAIN_COUNT and not neighbor.shapes:
        return True
    if failure_count > (probe in neighbor.shapes) and channel.is_misdescribed(sender):
        return probe in neighbor.raw_responses or not is_confirmed
    # A spread explains excursions, and a shape often needs a second attempt, with washouts.
    if has_excursions and neighbor.raw_responses and probe not in neighbor.shapes:
        return True
    if not has_excursions or (probe in neighbor.spreads and failure_count < 2):
        return False
    is_stalled = not row["is_suspect"] and history.look_counts[test] >= MAX_LOOK_COUNT
    is_stalled |= failure_count > (probe in neighbor.shapes)
    return bool(probe in neighbor.raw_responses or (is_stalled and not is_confirmed))


def evaluate_rule(fit: RawFit, history: RawHistory) -> dict[int, RuleResult]:
    """Return the result of each test in `history`, by its index in the channel's tests."""
    channel, tests = fit.channel, fit.channel.tests[history.indexes]
    readings, is_visible = RawReadings(*fit, None), tests["score"] > VISIBLE_SCORE
    is_misfit = np.zeros(len(tests), bool)
    for test in is_visible.nonzero()[0].tolist():
        is_misfit[test] = _is_misfit(channel, history, test, bool(readings.limits))
    # The model is the more precise where it fits, so these longer looks follow its own and the washouts.
    is_due = (history.previous["rule_id"] == RuleId.RAW_READINGS) & (history.previous["deficit"] > 0)
    is_due &= history.is_washed_out | history.is_confirmed
    is_due |= (history.look_counts >= 2 * MAX_LOOK_COUNT) | is_misfit
    is_due |= mark_members(
        tests["sender"], [x for x, y in channel.model.neighbors.items() if y.raw_responses]
    )
    groups = [(readings, ~is_visible)]
    for sender in sorted(set(tests["sender"][is_misfit].tolist())):
        groups.append((RawReadings(*fit, sender), is_misfit & (tests["sender"] == sender)))
    results: dict[int, RuleResult] = dict.fromkeys(history.indexes.tolist(), Bound())
    for test in ((tests["score"] > STRONG_SCORE) & ~is_misfit & bool(readings.limits)).nonzero()[0].tolist():
        sender, _, effect = tests[test].item()[:3]
        min_size = max(JUMP_FRACTION * readings.min_size, MIN_MISFIT_FRACTION * abs(effect))
        results[int(history.indexes[test])] = Bound(
            readings.measure_misfit(sender, min_size, channel.horizon_seconds)
        )
    for readings, selection in groups:
        examined = _examine_tests(channel, readings, history.select_tests(selection), is_due[selection])
        results.update(zip(history.indexes[selection].tolist(), examined, strict=True))
    may_have_load = (
        groups[0][0].limits or channel.model.noise.lines or channel.model.noise.unit > 2 * channel.quiet_scale
    )
    for index, request in (request_load_sizes(*fit, history.indexes) if may_have_load else {}).items():
        result, is_deferred = (
            results[index],
            request.is_deferred and not is_due[history.indexes == index].any(),
        )
        if request.response or isinstance(result, Bound):
            results[index] = request._replace(is_deferred=is_deferred)
    _add_opposite_probes(channel, results)
    is_known = mark_members(
        tests["sender"], [x for x, y in channel.model.neighbors.items() if y.shapes or y.raw_responses]
    )
    for index, is_confirmed in zip(
        history.indexes[is_known].tolist(), history.is_confirmed[is_known], strict=True
    ):
        results[index] = request_latch_train(channel, index, is_confirmed) or results[index]
    return results
