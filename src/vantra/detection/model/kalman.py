"""A state-space model of noise, and the kernels that use it. Numba requires them to share a file.

A reading is white noise plus four states: a random walk, an autoregressive term, the lagged exploration of
neighbors, and a damped oscillator, which has a second, unobserved component. Times are in trials.

A spectrum is an array indexed by the constants below. `extras` has one column per reading, and the rows
are its additional white variance, the variance of a level shift before it, and that of the exploration.
"""

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

WHITE, WALK, CORRELATED, CORRELATION_TRIALS, PEAK, PEAK_FREQUENCY, PEAK_TRIALS, EXPOSURE_TRIALS = range(8)
SPIKES, SHIFTS, EXPOSURE = range(3)
# Variance of an unknown level. A larger one would cancel to a negative value in the filter.
FREE_VARIANCE = 1e9
MEDIAN_DEVIATION = 0.6745  # Of a standard normal variable.


@compile_kernel
def _transform_covariance(matrix: FloatArray, row: FloatArray, size: int, sine: float) -> None:
    for state in range(size):
        matrix[1, state] *= row[0]
        matrix[2, state] *= row[1]
        if size > 3:
            first, second = matrix[3, state], matrix[4, state]
            matrix[3, state], matrix[4, state] = (
                row[2] * first + sine * second,
                row[2] * second - sine * first,
            )
    for state in range(size):
        matrix[state, 1] *= row[0]
        matrix[state, 2] *= row[1]
        if size > 3:
            first, second = matrix[state, 3], matrix[state, 4]
            matrix[state, 3], matrix[state, 4] = (
                row[2] * first + sine * second,
                row[2] * second - sine * first,
            )


@compile_kernel
def build_filter(trials: FloatArray, spectrum: FloatArray, extras: FloatArray) -> FloatArray:
    """Return, per reading: 4 transition coefficients, 5 gains, and 1 / the innovation's deviation."""
    rows, covariance = np.zeros((len(trials), 10)), np.zeros((5, 5))
    size, last_step = 5 if spectrum[PEAK] else 3, -1.0
    for index in range(len(trials)):
        row, step = rows[index], trials[index] - trials[index - 1] if index else 0.0
        if abs(step - last_step) < 0.01:
            for column in range(4):
                row[column] = rows[index - 1, column]
        elif index:
            last_step, angle = step, 2 * np.pi * spectrum[PEAK_FREQUENCY] * step
            row[0] = np.exp(-step / spectrum[CORRELATION_TRIALS])
            row[1] = np.exp(-step / spectrum[EXPOSURE_TRIALS])
            if size > 3:
                decay = np.exp(-step / spectrum[PEAK_TRIALS])
                row[2], row[3] = decay * np.cos(angle), decay * np.sin(angle)
        _transform_covariance(covariance, row, size, row[3])
        shift = spectrum[WALK] * step + extras[SHIFTS, index] if index else FREE_VARIANCE
        covariance[0, 0] += min(shift, FREE_VARIANCE)
        covariance[1, 1] += spectrum[CORRELATED] * (1 - row[0] ** 2)
        covariance[2, 2] += min(extras[EXPOSURE, index] + 1e-12, FREE_VARIANCE) * (1 - row[1] ** 2)
        for state in range(3, size):
            covariance[state, state] += spectrum[PEAK] * (1 - row[2] ** 2 - row[3] ** 2)
        variance = spectrum[WHITE] + extras[SPIKES, index]
        for state in range(size):
            for other in range(min(size, 4)):
                row[4 + state] += covariance[state, other]
        precision = 1 / (variance + max(row[4] + row[5] + row[6] + row[7], 0.0))
        for state in range(size):
            for other in range(size):
                covariance[state, other] -= row[4 + state] * row[4 + other] * precision
        for state in range(size):
            row[4 + state] *= precision
        row[9] = np.sqrt(precision)
    return rows


@compile_kernel
def whiten_series(rows: FloatArray, series: FloatArray) -> FloatArray:
    """Return the standardized innovations of each column of `series` under the filter `rows`."""
    count = series.shape[1]
    result, states = np.empty((len(series), count)), np.zeros((5, count))
    level, correlated, exposure, peak, hidden = states[0], states[1], states[2], states[3], states[4]
    has_peak = False
    for index in range(len(series)):
        decay, exposure_decay, cosine, sine, gain_0, gain_1, gain_2, gain_3, gain_4, scale = rows[index]
        has_peak |= gain_3 != 0 or gain_4 != 0
        for column in range(0 if has_peak else count):  # Most spectra have none, which halves the work.
            second, third = decay * correlated[column], exposure_decay * exposure[column]
            innovation = series[index, column] - level[column] - second - third
            level[column] += gain_0 * innovation
            correlated[column] = second + gain_1 * innovation
            exposure[column] = third + gain_2 * innovation
            result[index, column] = scale * innovation
        for column in range(count if has_peak else 0):
            second, third = decay * correlated[column], exposure_decay * exposure[column]
            fourth = cosine * peak[column] + sine * hidden[column]
            innovation = series[index, column] - level[column] - second - third - fourth
            hidden[column] = cosine * hidden[column] - sine * peak[column] + gain_4 * innovation
            level[column] += gain_0 * innovation
            correlated[column] = second + gain_1 * innovation
            exposure[column] = third + gain_2 * innovation
            peak[column] = fourth + gain_3 * innovation
            result[index, column] = scale * innovation
    return result


@compile_kernel
def score_noise(
    trials: FloatArray, values: FloatArray, spectra: FloatArray, extras: FloatArray, exposures: FloatArray
) -> FloatArray:
    """Return the sum of squared innovations and the log determinant for each spectrum and exposure factor.

    They are those of the restricted likelihood, in which the level and a ramp are unknown.
    """
    scores, scaled, series = np.zeros((2, len(spectra))), extras.copy(), np.empty((len(trials), 2))
    for index in range(len(trials)):
        series[index, 0], series[index, 1] = values[index] - values[0], trials[index] - trials[0]
    for candidate in range(len(spectra)):
        for index in range(len(trials)):
            scaled[EXPOSURE, index] = extras[EXPOSURE, index] * exposures[candidate]
        rows = build_filter(trials, spectra[candidate], scaled)
        innovations, product, norm = whiten_series(rows, series), 0.0, 1e-30
        determinant = 1.0
        for index in range(1, len(trials)):
            product += innovations[index, 0] * innovations[index, 1]
            norm += innovations[index, 1] ** 2
            scores[0, candidate] += innovations[index, 0] ** 2
            determinant *= rows[index, 9]
            if not index % 4:  # One logarithm serves as many factors as cannot underflow.
                scores[1, candidate], determinant = scores[1, candidate] - 2 * np.log(determinant), 1.0
        scores[0, candidate] = max(scores[0, candidate] - product**2 / norm, 0.0)
        scores[1, candidate] += np.log(norm) - 2 * np.log(determinant)
    return scores


@compile_kernel
def _correlate_terms(rows: FloatArray, columns: FloatArray, vector: FloatArray, result: FloatArray) -> None:
    """Set `result` to the products of `vector` with each whitened spike, level shift and column."""
    count = len(vector)
    level = correlated = exposure = peak = hidden = 0.0
    products = result[2 * count :]
    products.fill(0.0)
    for index in range(count - 1, -1, -1):
        decay, exposure_decay, cosine, sine, gain_0, gain_1, gain_2, gain_3, gain_4, scale = rows[index]
        spike = scale * vector[index] + gain_0 * level + gain_1 * correlated + gain_2 * exposure
        spike += gain_3 * peak + gain_4 * hidden
        level -= spike
        correlated, exposure = decay * (correlated - spike), exposure_decay * (exposure - spike)
        peak, hidden = cosine * (peak - spike) - sine * hidden, sine * (peak - spike) + cosine * hidden
        result[index], result[count + index] = spike, -level
        for column in range(len(products)):
            products[column] += vector[index] * columns[index, column]


@compile_kernel
def _measure_terms(rows: FloatArray, columns: FloatArray) -> FloatArray:
    """Return the squared norm of each whitened spike, level shift and column."""
    count, size = len(rows), 5 if rows[-1, 7] else 3
    norms, matrix, weighted = np.zeros(2 * count + columns.shape[1]), np.zeros((5, 5)), np.zeros(5)
    for index in range(count - 1, -1, -1):
        row = rows[index]
        norm = row[9] ** 2
        for state in range(size):
            weighted[state] = 0.0
            for other in range(size):
                weighted[state] += matrix[state, other] * row[4 + other]
            norm += weighted[state] * row[4 + state]
        for state in range(size):
            for other in range(size):
                matrix[state, other] += (state < 4) * ((other < 4) * norm - weighted[other])
                matrix[state, other] -= (other < 4) * weighted[state]
        norms[index], norms[count + index] = norm, matrix[0, 0]
        _transform_covariance(matrix, row, size, -row[3])
        for column in range(columns.shape[1]):
            norms[2 * count + column] += columns[index, column] ** 2
    return norms


@compile_kernel
def _estimate_variance(residuals: FloatArray) -> float:
    """Return the variance that the median of `residuals` implies, rounded down to a power of 2 from 1."""
    variance = 1.0
    while variance < 1e30:
        larger_count = 0
        for residual in residuals:
            larger_count += residual**2 > 2 * variance * MEDIAN_DEVIATION**2
        if 2 * larger_count <= len(residuals):
            break
        variance *= 2
    return variance


@compile_kernel
def select_terms(
    rows: FloatArray, columns: FloatArray, values: FloatArray, precisions: FloatArray, penalties: FloatArray
) -> FloatArray:
    """Explain whitened `values` by a few spikes, level shifts and whitened `columns`, in this order.

    Columns with a positive prior precision are always included. Each further term is the one whose gain in
    log-likelihood most exceeds its penalty. Returns every term's coefficient.
    """
    count, term_count = len(values), len(penalties)
    limit = len(precisions) + count // 3
    norms, scores, residuals = _measure_terms(rows, columns), np.empty(term_count), values.copy()
    floors = 1e-6 * norms + 1e-9
    _correlate_terms(rows, columns, values, scores)
    basis, products = np.empty((limit, count)), np.empty((limit, term_count))
    terms, lengths, projections = np.empty(limit, np.int64), np.empty(limit), np.empty(limit)
    size = next_column = 0
    while size < limit:
        while next_column < len(precisions) and not precisions[next_column]:
            next_column += 1
        if next_column < len(precisions):
            term, precision = 2 * count + next_column, precisions[next_column]
            next_column += 1
        else:
            term, precision, best_gain, variance = -1, 0.0, 0.0, _estimate_variance(residuals)
            for other in range(term_count):
                gain = scores[other] ** 2 / (2 * variance * norms[other]) - penalties[other]
                if gain > best_gain and norms[other] > floors[other]:
                    term, best_gain = other, gain
            if term < 0:
                break
        source, column = columns, term - 2 * count
        if column < 0:
            shape = np.zeros((count, 1))
            shape[term % count : term + 1].fill(1.0)
            source, column = whiten_series(rows, shape), 0
        length, vector = np.sqrt(max(norms[term], floors[term]) + precision), basis[size]
        for index in range(count):
            vector[index] = source[index, column] / length
        for earlier in range(size):
            for index in range(count):
                vector[index] -= products[earlier, term] / length * basis[earlier, index]
        _correlate_terms(rows, columns, vector, products[size])
        terms[size], lengths[size], projections[size] = term, length, scores[term] / length
        for other in range(term_count):
            norms[other] -= products[size, other] ** 2
            scores[other] -= products[size, other] * projections[size]
        for index in range(count):
            residuals[index] -= vector[index] * projections[size]
        size += 1
    coefficients = np.zeros(term_count)
    for index in range(size - 1, -1, -1):
        for later in terms[index + 1 : size]:
            projections[index] -= products[index, later] * coefficients[later]
        coefficients[terms[index]] = projections[index] / lengths[index]
    return coefficients
