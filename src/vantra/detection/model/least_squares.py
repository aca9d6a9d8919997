"""The kernels of `SegmentFit`. Its matrices are so small that numpy would spend most time between calls."""

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.evidence import Table
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray


@compile_kernel
def profile_exploration(
    times: FloatArray, explorers: Table, variances: FloatArray
) -> tuple[BoolArray, FloatArray, float]:
    """Mark who explores at each reading. Also return their variance relative to its maximum, and that."""
    is_exploring, profile = np.empty((len(times), len(explorers)), np.bool_), np.zeros(len(times))
    largest = 0.0
    for index, time in enumerate(times):
        for column, explorer in enumerate(explorers):
            is_exploring[index, column] = time <= explorer.start or time > explorer.end
            profile[index] += is_exploring[index, column] * variances[column]
        largest = max(largest, profile[index])
    for index in range(len(times) if largest else 0):
        profile[index] /= largest
    return is_exploring, profile, largest


@compile_kernel
def add_priors(
    products: FloatArray, deviations: FloatArray, estimates: FloatArray, default_variance: float
) -> tuple[BoolArray, FloatArray]:
    """Add each column's prior precision to `products`. Mark the selected columns, and return the variances.

    A column with neither a prior deviation nor an estimate has `default_variance`.
    """
    is_selected, variances = np.empty(len(deviations), np.bool_), np.empty(len(deviations))
    for column in range(len(deviations)):
        variance = max(deviations[column] ** 2, 4 * estimates[column] ** 2)
        is_selected[column], variances[column] = variance > 0, variance if variance > 0 else default_variance
        products[column, column] += 1 / variances[column] + 1e-13 * products[column, column]
    return is_selected, variances


@compile_kernel
def invert_information(equations: FloatArray, covariance: FloatArray) -> bool:
    """Set `covariance` by a Cholesky factor. Return False if `equations` are not positive definite."""
    size = len(covariance)
    factor, inverse = np.empty((size, size)), np.zeros((size, size))
    for row in range(size):
        for column in range(row + 1):
            value = equations[column, row]
            for index in range(column):
                value -= factor[row, index] * factor[column, index]
            if column == row and not value > 0:
                return False
            factor[row, column] = np.sqrt(value) if column == row else value / factor[column, column]
    covariance.fill(0.0)
    for row in range(size):
        inverse[row, row] = 1.0
        for index in range(row):
            for column in range(index + 1):
                inverse[row, column] -= factor[row, index] * inverse[index, column]
        for column in range(row + 1):
            inverse[row, column] /= factor[row, row]
        for index in range(row + 1):
            for column in range(row + 1):
                covariance[index, column] += inverse[row, index] * inverse[row, column]
    return True


@compile_kernel
def solve_coefficients(equations: FloatArray, covariance: FloatArray) -> tuple[FloatArray, float]:
    """Return the solution after one step of iterative refinement, and the trace of `covariance`."""
    size, trace = len(covariance), 0.0
    coefficients, errors = np.zeros(size), np.empty(size)
    for _ in range(2):
        for row in range(size):
            errors[row] = equations[row, size]
            for column in range(size):
                errors[row] -= equations[row, column] * coefficients[column]
        for row in range(size):
            for column in range(size):
                coefficients[row] += covariance[row, column] * errors[column]
    for row in range(size):
        trace += covariance[row, row]
    return coefficients, trace


@compile_kernel
def compute_residuals(
    series: FloatArray,
    whitened: FloatArray,
    coefficients: FloatArray,
    covariance: FloatArray,
    is_selected: BoolArray,
    variances: FloatArray,
) -> tuple[FloatArray, float, float]:
    """Return the residuals of the selected columns, the penalized sum of squares, and the freedoms used.

    The last column of `series` and of `whitened` has the readings.
    """
    size, residuals, total, freedoms = len(coefficients), np.empty(len(series)), 0.0, 0.0
    for index in range(len(series)):
        fitted = whitened_fitted = 0.0
        for column in range(size):
            fitted += series[index, column] * (coefficients[column] * is_selected[column])
            whitened_fitted += whitened[index, column] * coefficients[column]
        residuals[index] = series[index, size] - fitted
        total += (whitened[index, size] - whitened_fitted) ** 2
    for column in range(size):
        total += coefficients[column] ** 2 / variances[column]
        freedoms += (1 - covariance[column, column] / variances[column]) * is_selected[column]
    return residuals, total, freedoms


@compile_kernel
def multiply_remainders(
    series: FloatArray, whitened: FloatArray, fitted: FloatArray, coefficients: FloatArray
) -> FloatArray:
    """Return three rows: each column's product with the remainder of the readings, itself and the last one.

    A remainder is what the `whitened` design leaves. `fitted` and `coefficients` are the regressions of the
    whitened `series` and of the readings on it.
    """
    size, width = fitted.shape
    products, remainders = np.zeros((3, width)), np.empty(width)
    for index in range(len(series)):
        residual = whitened[index, size]
        for column in range(width):
            remainders[column] = series[index, column]
        for term in range(size):
            value = whitened[index, term]
            residual -= value * coefficients[term]
            for column in range(width):
                remainders[column] -= value * fitted[term, column]
        for column in range(width):
            products[0, column] += series[index, column] * residual
            products[1, column] += series[index, column] * remainders[column]
            products[2, column] += series[index, width - 1] * remainders[column]
    return products
