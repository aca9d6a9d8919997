"""The kernels of `shape_search.MeanModel`, which fit one amplitude to a response in several segments.

`products` are by segment, kind and shape. The kinds multiply the response x, the decay h of the level that
earlier pushes and trials have left, and the readings y.
"""

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

XX, XH, HH, XY, HY, YY = range(6)
PASS_COUNT = 4  # Between the amplitude and the initial levels.


@compile_kernel
def multiply_series(series: FloatArray, values: FloatArray) -> FloatArray:
    """Return one segment's products. The columns of `series` are x for each shape, and then h."""
    count = series.shape[1] // 2
    products = np.zeros((6, count))
    for index, y in enumerate(values):
        for shape in range(count):
            x, h = series[index, shape], series[index, count + shape]
            products[XX, shape] += x * x
            products[XH, shape] += x * h
            products[HH, shape] += h * h
            products[XY, shape] += x * y
            products[HY, shape] += h * y
            products[YY, shape] += y * y
    return products


@compile_kernel
def _fit_level(products: FloatArray, segment: int, shape: int, effect: float) -> tuple[float, float]:
    """Return the initial level as a fraction of `effect`, and the sum of squares that remains."""
    xx, xh, hh, xy, hy, yy = products[segment, :, shape]
    fraction = min(max((hy - effect * xh) * effect / (hh * effect**2 + 1e-9), 0.0), 1.0)
    level = effect * fraction
    return fraction, yy - effect * (2 * xy - effect * xx - 2 * level * xh) - level * (2 * hy - level * hh)


@compile_kernel
def profile_scale(total: float, freedoms: float) -> tuple[float, float]:
    """Return the cost of a segment's sum of squares, and its variance factor, which is at least 1."""
    factor = max(total / freedoms, 1.0)
    return (max(total, 0.0) / factor + freedoms * np.log(factor)) / 2, factor


@compile_kernel
def compute_costs(products: FloatArray, freedoms: FloatArray, effects: FloatArray) -> FloatArray:
    """Return the negative log-likelihood of each of `effects`, which have a column for each shape."""
    costs = np.zeros(effects.shape)
    for row in range(len(effects)):
        for shape, effect in enumerate(effects[row]):
            for segment in range(len(products)):
                total = _fit_level(products, segment, shape, effect)[1]
                costs[row, shape] += profile_scale(total, freedoms[segment])[0]
    return costs


@compile_kernel
def fit_amplitudes(
    products: FloatArray, freedoms: FloatArray, prior_precision: float
) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray, FloatArray, FloatArray]:
    """Return the fields of `shape_search.Amplitudes`."""
    segment_count, _, count = products.shape
    by_shape, by_segment = np.zeros((3, count)), np.zeros((3, segment_count, count))
    costs, effects, errors = by_shape[0], by_shape[1], by_shape[2]
    fractions, gains, expected_gains = by_segment[0], by_segment[1], by_segment[2]
    factors, norms = np.empty(segment_count), np.empty(segment_count)
    for shape in range(count):
        factors.fill(1.0)
        for _ in range(PASS_COUNT):
            score = information = cost = precision = 0.0
            for segment in range(segment_count):
                xx, xh, hh, xy, hy, _ = products[segment, :, shape]
                fraction, factor = fractions[segment, shape], factors[segment]
                norms[segment], is_free = xx + fraction * (2 * xh + fraction * hh), 0 < fraction < 1
                information += (xx - xh**2 / (hh + 1e-300) if is_free else norms[segment]) / factor
                score += (xy - xh * hy / (hh + 1e-300) if is_free else xy + fraction * hy) / factor
            effect = score / (information + prior_precision)
            for segment in range(segment_count):
                fractions[segment, shape], total = _fit_level(products, segment, shape, effect)
                part, factor = profile_scale(total, freedoms[segment])
                gains[segment, shape] = (products[segment, YY, shape] - total) / factor / 2
                expected_gains[segment, shape] = effect**2 * products[segment, XX, shape] / factor / 2
                factors[segment], cost, precision = factor, cost + part, precision + norms[segment] / factor
            costs[shape], effects[shape] = cost, effect
            errors[shape] = 1 / np.sqrt(precision + prior_precision)
    return costs, effects, errors, fractions, gains, expected_gains
