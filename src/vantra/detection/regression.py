"""Generalized least squares under each of a fixed set of noise shapes."""

from typing import NamedTuple

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# Relative to white noise of variance 1: the random walk's variance per trial, and the
# Ornstein-Uhlenbeck term's variance and correlation time in trials.
NOISE_SHAPES = np.array(
    [
        (0.0003, 0.0, 1.0),
        (0.004, 0.0, 1.0),
        (0.002, 0.1, 5.0),
        (0.02, 0.0, 1.0),
        (0.01, 0.3, 5.0),
        (0.08, 0.0, 1.0),
        (0.01, 1.0, 2.0),
        (0.3, 0.0, 1.0),
        (0.03, 3.0, 3.0),
        (0.02, 3.0, 7.0),
        (1.5, 0.0, 1.0),
        (0.1, 20.0, 3.0),
        (20.0, 0.0, 1.0),
    ]
)
# Squared noise unit of each shape.
SHAPE_UNIT_VARIANCES = 1 + NOISE_SHAPES[:, 0] / 2 - NOISE_SHAPES[:, 1] * np.expm1(-1 / NOISE_SHAPES[:, 2])
# Factor on the variance of an estimate. Correlated noise lies between two shapes whose variances differ by
# up to a factor of 2, and the better-fitting shape may be the one that understates it.
# A periodic job selects a shape with a short correlation time, but has more power at a pulse's width.
SHAPE_MARGINS = np.array([1.0, 1.0, 1.0, 1.0, 1.2, 1.2, 1.7, 1.2, 1.6, 1.2, 1.2, 1.2, 1.2])
# Prior precision of an unconstrained coefficient; it keeps collinear designs solvable.
FREE_PRECISION = 1e-10
# Variance of an unknown level. A larger one would cancel to a negative value in the filter.
FREE_VARIANCE = 1e8


class Fit(NamedTuple):
    """Results with one row per noise shape. Variances are relative to the white noise's."""

    coefficients: FloatArray
    variances: FloatArray
    residual_sums: FloatArray
    log_determinants: FloatArray
    degrees_of_freedom: float


@compile_kernel
def whiten_series(
    trials: FloatArray, series: FloatArray, extra_variances: FloatArray, shapes: FloatArray, units: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the standardized Kalman innovations of each column of `series`, and log determinants."""
    sample_count, column_count = series.shape
    innovations = np.empty((len(shapes), sample_count, column_count))
    log_determinants = np.zeros(len(shapes))
    for shape in range(len(shapes)):
        walk_rate, stationary_variance, correlation_trials = shapes[shape]
        walk, process = np.zeros(column_count), np.zeros(column_count)
        walk_variance, covariance, process_variance = FREE_VARIANCE, 0.0, stationary_variance
        for sample in range(sample_count):
            step = trials[sample] - trials[max(sample - 1, 0)]
            decay = np.exp(-step / correlation_trials)
            walk_variance += walk_rate * step + min(extra_variances[1, sample] * units[shape], FREE_VARIANCE)
            covariance *= decay
            process_variance = stationary_variance + decay**2 * (process_variance - stationary_variance)
            walk_gain, process_gain = walk_variance + covariance, process_variance + covariance
            variance = walk_gain + process_gain + 1.0 + extra_variances[0, sample] * units[shape]
            walk_variance -= walk_gain**2 / variance
            covariance -= walk_gain * process_gain / variance
            process_variance -= process_gain**2 / variance
            log_determinants[shape] += np.log(variance)
            walk_gain, process_gain, scale = walk_gain / variance, process_gain / variance, variance**-0.5
            for column in range(column_count):
                innovation = series[sample, column] - walk[column] - decay * process[column]
                walk[column] += walk_gain * innovation
                process[column] = decay * process[column] + process_gain * innovation
                innovations[shape, sample, column] = innovation * scale
    return innovations, log_determinants


@compile_kernel
def solve_regressions(
    whitened: FloatArray, precisions: FloatArray, log_determinants: FloatArray
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Regress each shape's last column on the others with the sweep operator.

    Returns coefficients, their variances and residual sums, and adds to `log_determinants`.
    """
    shape_count, sample_count, size = whitened.shape
    coefficients, variances = np.empty((shape_count, size - 1)), np.empty((shape_count, size - 1))
    residual_sums = np.zeros(shape_count)
    for shape in range(shape_count):
        products = np.zeros((size, size))
        for sample in range(sample_count):
            for row in range(size):
                factor = whitened[shape, sample, row]
                if factor:
                    for column in range(size):
                        products[row, column] += factor * whitened[shape, sample, column]
        for pivot in range(size - 1):
            information = max(products[pivot, pivot], 0.0) + precisions[pivot]
            log_determinants[shape] += np.log(information)
            products[pivot, pivot] = 1.0
            for column in range(size):
                products[pivot, column] /= information
            for row in range(size):
                if row != pivot:
                    factor, products[row, pivot] = products[row, pivot], 0.0
                    for column in range(size):
                        products[row, column] -= factor * products[pivot, column]
        for row in range(size - 1):
            coefficients[shape, row], variances[shape, row] = products[row, -1], abs(products[row, row])
        for sample in range(sample_count):
            residual = whitened[shape, sample, -1]
            for column in range(size - 1):
                residual -= whitened[shape, sample, column] * coefficients[shape, column]
            residual_sums[shape] += residual**2
    return coefficients, variances, residual_sums


def fit_regression(
    trials: FloatArray,
    values: FloatArray,
    regressors: FloatArray,
    precisions: FloatArray,
    extra_variances: FloatArray,
) -> Fit:
    """Regress `values` on the rows of `regressors` and an unknown level.

    `trials` are the sample times in trials, and `precisions` the coefficients' prior precisions.
    `extra_variances` has two rows, in squared noise units: each sample's additional white variance,
    and the variance of a level shift before it.
    """
    series = np.empty((len(values), len(regressors) + 1))
    series[:, :-1], series[:, -1] = regressors.T, values - values[-1]
    whitened, log_determinants = whiten_series(
        trials, series, extra_variances, NOISE_SHAPES, SHAPE_UNIT_VARIANCES
    )
    coefficients, variances, residual_sums = solve_regressions(whitened, precisions, log_determinants)
    freedom = len(values) - 1 - len(regressors) + float(variances[0] @ precisions)
    return Fit(coefficients, variances, residual_sums, log_determinants, max(0.0, freedom))
