"""Test whether a push raises a channel's standard deviation, from the changes between its readings."""

from collections.abc import Sequence

import numpy as np

from vantra.detection.arrays import IndexArray
from vantra.detection.model.events import mark_exploration
from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.model.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# The multiple of `min_effect` from which a rise of the standard deviation must be found.
VARIANCE_FACTOR = 5.0
# The smaller rise is this fraction of that, but adds at least this multiple of the variance of a change.
SMALLER_FRACTION = 0.4
MIN_VARIANCE_RATIO = 4.0
NEUTRAL_FRACTION = 0.1  # Of a response, below which a reading is a reference.
REFERENCE_COUNT = 10
MIN_CONSTANT_READING_COUNT = 3  # Fewer pushed readings of a spread can be equal by chance.
_LOWER_QUARTILE = 0.1015  # Of a squared standard normal variable.


@compile_kernel
def _score_changes(
    squares: FloatArray,
    responses: FloatArray,
    looks: IndexArray,
    null_variance: float,
    min_effect: float,
    outlier_rate: float,
) -> FloatArray:
    """Return the sums of `measure_spreads` for the columns `looks` of `responses`."""
    sums, larger = np.zeros((len(looks), 4)), (VARIANCE_FACTOR * min_effect) ** 2 / null_variance
    # The rise to find may be small beside `null_variance`, and then no look shows much either way.
    smaller = min(max(larger * SMALLER_FRACTION**2, MIN_VARIANCE_RATIO), larger)
    for row, look in enumerate(looks):
        for index in range(len(squares)):
            weight = responses[index, look] ** 2 + responses[index + 1, look] ** 2
            if weight > 0.01:
                square = squares[index] / null_variance
                for column, ratio in ((0, larger), (3, smaller)):
                    variance = 1 + ratio * weight
                    odds = np.sqrt(variance) * np.exp(square / 2 * (1 / variance - 1))
                    sums[row, column] -= np.log((1 - outlier_rate) * odds + outlier_rate)
                sums[row, 1] += square - 1
                sums[row, 2] += weight
        sums[row, 1] *= null_variance
    return sums


def _measure_reference(fit: SegmentFit, squares: FloatArray, look: int) -> float:
    """Return the variance of the changes near a look while its sender is at neutral, or 0 if there are few.

    A neighbor that no probe shows may explore during a part of the hold.
    """
    design, sender = fit.design, fit.design.looks["sender"][look]
    is_active = design.own_lag_responses[:, design.looks["sender"] == sender].sum(axis=1) > NEUTRAL_FRACTION
    is_active |= mark_exploration(fit.segment, design.times, int(sender))
    pushed = (design.own_lag_responses[:, look] > NEUTRAL_FRACTION).nonzero()[0]
    indexes = (~is_active[1:] & ~is_active[:-1]).nonzero()[0]
    if len(indexes) < REFERENCE_COUNT // 2 or not len(pushed):
        return 0.0
    nearest = indexes[np.abs(indexes[:, None] - pushed).min(axis=1).argsort()[:REFERENCE_COUNT]]
    return float(np.sort(squares[nearest])[(len(nearest) - 1) // 2]) / MEDIAN_DEVIATION**2


def measure_spreads(
    fit: SegmentFit, unit: float, looks: IndexArray, residuals: FloatArray | None = None
) -> FloatArray:
    """Return four sums for each of `looks`. `residuals` replace those of `fit`.

    They are the log-likelihood ratio of the rise that must be found, the excess squared changes, their
    weight, and the log-likelihood ratio of a smaller rise, which a noise unit that is too large would hide.
    """
    design, residuals = fit.design, fit.residuals if residuals is None else residuals
    squares = ((residuals[1:] - residuals[:-1]) * design.scale) ** 2
    (ordered := squares.copy()).sort()
    variance = max(2 * unit**2, ordered.item(len(squares) // 4) / _LOWER_QUARTILE / 2)
    responses = design.own_lag_responses
    if design.added_variances.max() > 1:
        responses = np.ascontiguousarray(responses * ~design.mark_other_spreads(responses.T).T)
    constants = float(fit.model.min_effect), min(MIN_RESPONSE_RATE + 2 * fit.model.disturbance_rate, 0.5)
    sums = _score_changes(squares, responses, looks, variance, *constants)
    for row in [index for index, x in enumerate(sums.tolist()) if x[0] > 0 or x[3] > 0]:
        if (reference := _measure_reference(fit, squares, looks[row])) > MIN_VARIANCE_RATIO * variance:
            sums[row] = _score_changes(squares, responses, looks[row : row + 1], reference, *constants)
    return sums


def is_explained_by_mean(looks: Sequence[tuple[SegmentFit, int]], unit: float) -> bool:
    """Return whether one effect on the mean, common to all `looks` at a test, leaves no evidence of a spread.

    A fit that expects a spread does not fit the mean, whose edges would then sustain that spread.
    """
    responses = [fit.design.own_lag_responses[:, look] for fit, look in looks]
    if sum(np.count_nonzero(x > x.max() / 2) for x in responses) < MIN_CONSTANT_READING_COUNT:
        return False
    series = [
        (fit.residuals + fit.compute_probe_response(*fit.design.looks[look].item()[:2])) * fit.design.scale
        for fit, look in looks
    ]
    steps, changes = (np.concatenate([np.diff(x) for x in parts]) for parts in (responses, series))
    effect = float(steps @ changes) / (float(steps @ steps) + 1e-12)
    sums = sum(
        measure_spreads(fit, unit, np.array([look]), (values - effect * response) / fit.design.scale)[0]
        for (fit, look), values, response in zip(looks, series, responses, strict=True)
    )
    return bool(np.asarray(sums)[[0, -1]].max() < 0)
