"""Measures whether, and how fast, a channel's level keeps moving during a sustained push.

The fit of the mean takes a steady slope for drift, or for a slow part that is about to settle.
"""

import math
import statistics
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.cases import Target, compute_harm
from vantra.diagnosis.directions import Direction
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.regression import (
    NOISE_UNIT_WEIGHT,
    RIDGE,
    Estimates,
    Segment,
    build_segments,
    compute_weights,
)
from vantra.diagnosis.slow_parts import thin_segment
from vantra.experiment.lag import FloatArray, Lag

# Time constants as fractions of the hold cap, of which a sustained push takes two thirds or more.
_SETTLING_FRACTIONS = np.array([1 / 32, 1 / 16, 1 / 10, 1 / 6, 1 / 4, 1 / 3, 1 / 2])
_UNSETTLED_FRACTIONS = np.array([1.5, 1e3])  # The last is a straight line.
# The prior probabilities of no slow part, of one that settles, and of a ramp, once a slope has shown.
_PROBABILITIES = (0.3, 0.5, 0.2)
MIN_PRIOR_NOISE_UNITS = 6.0  # The prior standard deviation of a slow part at the end of the hold cap.
MIN_READING_COUNT = 8
# Of the drift between holds, relative to that of one slope. The largest that fits about as well counts.
_DRIFT_VARIANCES, MAX_DRIFT_DEVIANCE = np.array([0, 0.1, 0.3, 1, 3, 10, 1e3]), 1.0
MIN_SLOPE_SCORE = 3.0  # Standard errors.
# Of the hold cap. The short pulse before a sustained check lasts three such time constants.
MAX_SETTLED_FRACTION = 1 / 20


class Slope(NamedTuple):
    """In the channel's unit per second."""

    rate: float
    error: float


class _Evidence(NamedTuple):
    """For the size of each candidate shape, in noise units. It adds up over recordings."""

    scores: FloatArray
    information: FloatArray


def find_harmful_slopes(target: Target, recordings: Sequence[Recording], lag: Lag) -> dict[Direction, float]:
    """Return the rate of each sustained push that ends with a harmful slope, the clearest first.

    The slopes under the other pushes show how far the channel drifts.
    """
    slopes = {
        push: slope
        for push in dict.fromkeys(x.pushes[-1] for x in recordings)
        if (slope := _measure_final_slope(target, (x for x in recordings if x.pushes[-1] == push), lag))
    }
    scores = {}
    for push, (rate, error) in slopes.items():
        others = [x.rate**2 - x.error**2 for other, x in slopes.items() if other != push]
        # The lower median, because the other pushes may have ramps too.
        drift_variance = max(statistics.median_low(others or [0.0]), 0.0)
        scores[push] = float(compute_harm(target.goal, np.array(rate))) / math.sqrt(error**2 + drift_variance)
    return {
        x: slopes[x].rate for x in sorted(scores, key=lambda x: -scores[x]) if scores[x] > MIN_SLOPE_SCORE
    }


def _measure_final_slope(target: Target, recordings: Iterable[Recording], lag: Lag) -> Slope | None:
    """Return the slope in the second half of the last pushes of `recordings`, including any drift."""
    parts, settled = [], target._replace(summary=target.summary._replace(own_lag=Lag(0.0)))
    for segment in _build_segments(target, recordings, lag):
        start, end = segment.edges[-1] + lag.delay
        is_used = (segment.times > (start + end) / 2) & (segment.times < end)
        if is_used.sum() >= MIN_READING_COUNT:
            segment = segment._replace(times=segment.times[is_used], values=segment.values[is_used])
            shapes = segment.times[None]
            parts.append(_fit_shapes(settled, segment, Lag(0.0), shapes[:0], shapes, removes_drift=False))
    return _combine_slopes(target, parts)


def measure_ramp(target: Target, recordings: Iterable[Recording], lag: Lag) -> Slope | None:
    """Return by how much the push changes the slope. It is the first of each of `recordings`."""
    parts = [
        _fit_pulse(target, x, lag, (x.times - x.edges[0, 0] - lag.delay).clip(0)[None])
        for x in _build_leading_segments(target, recordings, lag)
    ]
    return _combine_slopes(target, parts)


def estimate_rates(target: Target, recordings: Iterable[Recording], lag: Lag) -> Estimates:
    """Return `measure_ramp` for each push. A drift that the holds share is estimated from all of them."""
    pushes, slopes = [], []
    for recording in recordings:
        for segment in _build_leading_segments(target, [recording], lag):
            elapsed = segment.times - segment.edges[0, 0] - lag.delay
            shapes = np.array([elapsed.clip(max=0), elapsed.clip(0)])
            pushes.append(recording.pushes[0])
            slopes += [_fit_pulse(target, segment, lag, shapes[[x]], shapes[[1 - x]]) for x in (0, 1)]
    if not (levels := sorted(set(pushes))):
        return Estimates([], np.zeros(0), np.zeros((0, 0)), lag)
    scores, information = np.array(slopes)[:, :, 0].T
    rates, assignment = scores / information, np.eye(len(levels))[[*map(levels.index, pushes)]]
    design = np.column_stack([np.ones(len(rates)), np.kron(assignment, [[0], [1]])])
    fits = []
    for variance in _DRIFT_VARIANCES / np.median(information):
        covariance = np.diag(1 / information) + variance * np.kron(np.eye(len(pushes)), np.ones((2, 2)))
        weights = np.linalg.inv(covariance)
        errors = np.linalg.inv(design.T @ weights @ design)
        effects = errors @ design.T @ weights @ rates
        squares = (rates - design @ effects) @ weights @ (rates - design @ effects)
        deviance = squares + np.linalg.slogdet(covariance)[1] - np.linalg.slogdet(errors)[1]
        # Holds that disagree, as they do once a tank is empty, widen the errors.
        fits.append((deviance, effects, errors * max((squares + 1) / (len(rates) - len(effects) + 1), 1.0)))
    max_deviance = min(x for x, _, _ in fits) + MAX_DRIFT_DEVIANCE
    _, effects, errors = next(x for x in reversed(fits) if x[0] <= max_deviance)
    unit = target.summary.noise_unit
    return Estimates(levels, unit * effects[1:], unit**2 * errors[1:, 1:], lag)


def compute_ramp_probability(target: Target, recordings: Iterable[Recording], lag: Lag) -> float:
    """Return the probability that the response to the push, as in `measure_ramp`, does not settle."""
    cap, parts = target.max_hold_seconds, []
    time_constants = cap * np.concatenate([_SETTLING_FRACTIONS, _UNSETTLED_FRACTIONS])[:, None]
    for segment in _build_leading_segments(target, recordings, lag):
        elapsed = (segment.times - segment.edges[0, 0] - lag.delay).clip(0)
        shapes = np.expm1(-elapsed / time_constants) / np.expm1(-cap / time_constants)
        parts.append(_fit_pulse(target, segment, lag, shapes))
    if not parts:
        return _PROBABILITIES[-1]
    scores, information = np.sum(parts, axis=0)
    variance = (
        max(MIN_PRIOR_NOISE_UNITS, abs(scores[-1]) / (information[-1] + MIN_PRIOR_NOISE_UNITS**-2)) ** 2
    )
    gains = np.append(0.0, scores**2 / (information + 1 / variance) - np.log1p(variance * information))
    counts = [1, len(_SETTLING_FRACTIONS), len(_UNSETTLED_FRACTIONS)]
    weights = np.exp((gains - gains.max()) / 2) * np.repeat(np.divide(_PROBABILITIES, counts), counts)
    return float(weights[-counts[-1] :].sum() / weights.sum())


def _build_segments(target: Target, recordings: Iterable[Recording], lag: Lag) -> list[Segment]:
    segments = (build_segments(target, [x], sorted(set(x.get_measured_pushes())), lag) for x in recordings)
    return [thin_segment(segment) for group in segments for segment in group]


def _build_leading_segments(target: Target, recordings: Iterable[Recording], lag: Lag) -> list[Segment]:
    """After the push a level may stay, return or recover at its own rate, so those readings are left out."""
    return [
        x._replace(times=x.times[is_used], values=x.values[is_used])
        for x in _build_segments(target, recordings, lag)
        if (is_used := x.times < x.edges[0, 1] + lag.delay).sum() >= MIN_READING_COUNT
    ]


def _fit_pulse(
    target: Target, segment: Segment, lag: Lag, shapes: FloatArray, drift: FloatArray | None = None
) -> _Evidence:
    """The fast part is free, and so is `drift`, which defaults to a straight line.

    A `lag` that is too slow to settle is the short pulses' view of the ramp.
    """
    if lag.time_constant > MAX_SETTLED_FRACTION * target.max_hold_seconds:
        lag = Lag(0.0, lag.delay)
    responses = np.vstack([segment.compute_responses(x) for x in {lag, Lag(0.0, lag.delay)}])
    nuisances = responses if drift is None else np.vstack([responses, drift])
    return _fit_shapes(target, segment, lag, nuisances, shapes, removes_drift=drift is None)


def _fit_shapes(
    target: Target,
    segment: Segment,
    lag: Lag,
    nuisances: FloatArray,
    shapes: FloatArray,
    removes_drift: bool,
) -> _Evidence:
    """Fit each row of `shapes` with all rows of `nuisances`, under the most likely noise model."""
    weights, log_determinants, count = compute_weights(target, segment, lag, removes_drift)
    rows, first = np.vstack([nuisances, shapes, segment.values]), len(nuisances)
    products = rows @ weights @ rows.T
    nuisance_information = products[:, :first, :first] + 1e-6 * np.eye(first)
    products = products[:, first:, first:] - products[:, first:, :first] @ np.linalg.solve(
        nuisance_information, products[:, :first, first:]
    )
    scores, information = products[:, :-1, -1], products.diagonal(0, 1, 2)[:, :-1].clip(RIDGE)
    squares = (products[:, -1, -1] - (scores**2 / information).max(axis=1)).clip(0)
    weight_sum = max(count - first - 1, 0) + NOISE_UNIT_WEIGHT
    variances = (squares + NOISE_UNIT_WEIGHT) / weight_sum
    deviances = log_determinants + np.linalg.slogdet(nuisance_information)[1] + weight_sum * np.log(variances)
    model = int((deviances + np.log(information[:, -1])).argmin())
    variance = max(float(variances[model]), 1.0)
    return _Evidence(scores[model] / variance, information[model] / variance)


def _combine_slopes(target: Target, parts: Sequence[_Evidence]) -> Slope | None:
    """Holds that disagree, as they do once a tank is empty, widen the error."""
    if not parts:
        return None
    scores, information = np.array(parts)[:, :, 0].T
    rate = float(scores.sum() / information.sum())
    dispersion = float(information @ (scores / information - rate) ** 2 + 1) / len(parts)
    error = math.sqrt(max(dispersion, 1.0) / information.sum())
    return Slope(target.summary.noise_unit * rate, target.summary.noise_unit * error)
