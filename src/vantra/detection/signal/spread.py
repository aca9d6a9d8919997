"""Test whether a push raises a channel's standard deviation, from the changes between its readings."""

import numpy as np

from vantra.detection.signal.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# The multiple of `min_effect` from which a rise of the standard deviation must be found.
VARIANCE_FACTOR = 5.0
_LOWER_QUARTILE = 0.1015  # Of a squared standard normal variable.


@compile_kernel
def _score_changes(
    squares: FloatArray, responses: FloatArray, ratio: float, outlier_rate: float
) -> FloatArray:
    sums = np.zeros((responses.shape[1], 3))
    for index in range(len(squares)):
        for look in range(responses.shape[1]):
            weight = responses[index, look] ** 2 + responses[index + 1, look] ** 2
            if weight > 0.01:
                variance = 1 + ratio * weight
                odds = np.sqrt(variance) * np.exp(squares[index] / 2 * (1 / variance - 1))
                sums[look, 0] -= np.log((1 - outlier_rate) * odds + outlier_rate)
                sums[look, 1] += squares[index] - 1
                sums[look, 2] += weight
    return sums


def measure_spreads(fit: SegmentFit, unit: float) -> FloatArray:
    """Return, by look: the log-likelihood ratio of a rise, the excess squared changes, and their weight."""
    design = fit.design
    squares = ((fit.residuals[1:] - fit.residuals[:-1]) * design.scale) ** 2
    variance = max(2 * unit**2, float(np.sort(squares)[len(squares) // 4]) / _LOWER_QUARTILE / 2)
    ratio = (VARIANCE_FACTOR * fit.model.min_effect) ** 2 / variance
    outlier_rate = min(MIN_RESPONSE_RATE + 2 * fit.model.disturbance_rate, 0.5)
    sums = _score_changes(squares / variance, design.own_lag_responses, ratio, outlier_rate)
    sums[:, 1] *= variance
    return sums
