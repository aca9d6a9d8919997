"""Estimate each sender's effects from all of its looks, under each of several lags.

A sender's probes are fitted together at the same lag, because their responses can cancel. So is the mean
effect of its tuner's own parameters, which shifts the readings outside its hold.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.model import kalman
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import compute_responses
from vantra.detection.model.step_response import StepResponse
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# Prior deviation of a tuner's mean effect, relative to that of its probes.
TUNER_MEAN_FRACTION = 0.5
# The source of a column that may also be any other sender's response, at another lag than the own one.
ANY_LOOK = -2
IndexArray = NDArray[np.int64]


class Estimates(NamedTuple):
    """In the channel's unit, by sender, lag and probe."""

    effects: FloatArray
    errors: FloatArray
    log_likelihoods: FloatArray  # By sender and lag, relative to no response.


@compile_kernel
def _add_equations(
    equations: FloatArray,
    inputs: IndexArray,
    weights: FloatArray,
    whitened: FloatArray,
    products: FloatArray,
    fitted: FloatArray,
    covariance: FloatArray,
    coefficients: FloatArray,
    owners: IndexArray,
    sources: IndexArray,
    is_own_lag: NDArray[np.bool_],
) -> None:
    """Add one segment to each sender's normal `equations`, with all other terms integrated out.

    Each row of `inputs` is (sender, its index in `equations`, unknown), sorted by sender. `whitened` are the
    responses, `products` their products with the design and the readings, and `fitted` their regression
    on the design. `weights` scale the information and the scores. `is_own_lag` is indexed like `equations`.
    """
    lag_count, first = equations.shape[1], 0
    while first < len(inputs):
        sender, row, end = inputs[first, 0], inputs[first, 1], first
        while end < len(inputs) and inputs[end, 0] == sender:
            end += 1
        # The design has columns for this sender too. Sweeping them out again restores what they absorbed.
        own = np.flatnonzero(owners == sender)
        certain_count, own = (
            len(own),
            np.append(own, np.flatnonzero((sources == ANY_LOOK) & (owners != sender))),
        )
        offset, width = first * lag_count, (end - first) * lag_count
        restored = np.empty((len(own), width + 1 + len(own)))
        for index in range(len(own)):
            for column in range(width):
                restored[index, column] = fitted[own[index], offset + column]
            restored[index, width] = coefficients[own[index]]
            for other in range(len(own)):
                restored[index, width + 1 + other] = covariance[own[index], own[other]]
            for earlier in range(index):
                factor = restored[earlier, width + 1 + index]
                for column in range(restored.shape[1]):
                    restored[index, column] -= factor * restored[earlier, column]
            pivot = restored[index, width + 1 + index]
            factor = pivot**-0.5 if pivot > 0 else 0.0
            for column in range(restored.shape[1]):
                restored[index, column] *= factor
        for index in range(certain_count, len(own)):
            for column in range(width):
                restored[index, column] *= not is_own_lag[row, column % lag_count]
        sums = np.empty(lag_count)
        for one in range(first, end):
            left = one * lag_count
            for lag in range(lag_count):
                score = products[-1, left + lag]
                for term in range(len(coefficients)):
                    score -= products[term, left + lag] * coefficients[term]
                for term in range(len(own)):
                    score += restored[term, left - offset + lag] * restored[term, width]
                equations[row, lag, inputs[one, 2], -1] += weights[1] * score
            for two in range(first, one + 1):
                right = two * lag_count
                sums.fill(0.0)
                _add_products(sums, whitened, left, whitened, right, 1.0)
                _add_products(sums, fitted, left, products, right, -1.0)
                _add_products(sums, restored, left - offset, restored, right - offset, 1.0)
                for lag in range(lag_count):
                    equations[row, lag, inputs[one, 2], inputs[two, 2]] += weights[0] * sums[lag]
                    equations[row, lag, inputs[two, 2], inputs[one, 2]] += (
                        weights[0] * sums[lag] * (two < one)
                    )
        first = end


@compile_kernel
def _add_products(
    sums: FloatArray, first: FloatArray, left: int, second: FloatArray, right: int, sign: float
) -> None:
    for index in range(len(first)):
        for lag in range(len(sums)):
            # Unsigned indexes need no check for wraparound, and no slice of each row.
            sums[lag] += sign * first[index, np.uint64(left + lag)] * second[index, np.uint64(right + lag)]


@compile_kernel
def _add_weighted(total: FloatArray, rows: IndexArray, equations: FloatArray, weights: FloatArray) -> None:
    """Compute `total[rows] += weights[rows] * equations` without temporary arrays."""
    for index, row in enumerate(rows):
        source, target, weight = equations[index].ravel(), total[row].ravel(), weights[row]
        for element in range(len(source)):
            target[element] += weight * source[element]


@compile_kernel
def _solve_equations(
    equations: FloatArray, deviations: FloatArray
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the fields of `Estimates`. Each effect is free, while the others have prior `deviations`."""
    effects, errors = np.zeros(deviations.shape), np.full(deviations.shape, np.inf)
    sender_count, lag_count, size = deviations.shape
    gains, matrix, precisions = (
        np.zeros((sender_count, lag_count)),
        np.empty((size, size + 1)),
        np.empty(size),
    )
    slots = np.empty(size, np.int64)
    for sender in range(sender_count):
        for lag in range(lag_count):
            source, count = equations[sender, lag], 0
            for slot in range(size):
                if source[slot, slot] > 0:
                    slots[count], precisions[count] = slot, deviations[sender, lag, slot] ** -2
                    count += 1
            for iteration in range(3):
                for row in range(count):
                    for column in range(count):
                        matrix[row, column] = source[slots[row], slots[column]]
                    matrix[row, row] += precisions[row]
                    matrix[row, count] = source[slots[row], -1]
                for pivot in range(count):  # Gauss-Jordan inversion in place.
                    factor, matrix[pivot, pivot] = 1 / max(matrix[pivot, pivot], precisions[pivot]), 1.0
                    for column in range(count + 1):
                        matrix[pivot, column] *= factor
                    for row in range(count):
                        if row != pivot:
                            factor, matrix[row, pivot] = matrix[row, pivot], 0.0
                            for column in range(count + 1):
                                matrix[row, column] -= factor * matrix[pivot, column]
                is_final = True
                for row in range(count if iteration < 2 else 0):
                    if matrix[row, count] ** 2 * precisions[row] > 0.5:  # Its prior would bias the others.
                        precisions[row], is_final = (4 * matrix[row, count]) ** -2, False
                if is_final:
                    break
            for row in range(count):
                information = 1 / matrix[row, row] - precisions[row]
                gains[sender, lag] += matrix[row, count] * source[slots[row], -1] / 2
                if information > 1e-6 * precisions[row]:
                    effects[sender, lag, slots[row]] = matrix[row, count] / matrix[row, row] / information
                    errors[sender, lag, slots[row]] = information**-0.5
    return effects, errors, gains


@compile_kernel
def _index_inputs(inputs: IndexArray, lags: FloatArray, probe_count: int) -> tuple[IndexArray, FloatArray]:
    """Return the distinct rows of `lags` that `inputs` name, and their lags by group and input.

    Each row in `inputs` is replaced by its index among the distinct ones.
    """
    rows, count = np.empty(len(inputs), np.int64), 0
    input_lags = np.empty((lags.shape[1], len(inputs), 2))
    for index in range(len(inputs)):
        row, component = inputs[index, 1], inputs[index, 2] // (probe_count + 1)
        for group in range(lags.shape[1]):
            for field in range(2):
                input_lags[group, index, field] = lags[row, group, component, field]
        if not count or rows[count - 1] != row:
            rows[count], count = row, count + 1
        inputs[index, 1] = count - 1
    return rows[:count], input_lags


class LookEquations:
    """Each segment's normal equations for the valid looks at the sorted `senders`, in units of `scale`.

    `lags` are by sender, group and component. A response is the sum of its group's components, and each has
    one unknown per probe, and a last one for the tuner's mean effect.
    A `shape` replaces the first group of `lags`.
    """

    def __init__(
        self,
        fits: Sequence[SegmentFit],
        senders: Sequence[int],
        lags: FloatArray,
        probe_count: int,
        shape: StepResponse | None = None,
    ) -> None:
        self.scale, rows = fits[0].model.scale, {sender: row for row, sender in enumerate(senders)}
        size = lags.shape[2] * (probe_count + 1)
        self._shape = (len(senders), lags.shape[1], size, size + 1)
        is_own_lag = np.asarray(fits[0].model.mark_own_lags(lags).all(axis=2))
        # By fit: the rows of its senders, and their equations by group.
        self.parts: list[tuple[IndexArray, FloatArray]] = []
        for fit in fits:
            inputs, pulses = _list_inputs(fit, rows, lags.shape[2], probe_count)
            present, input_lags = _index_inputs(inputs, lags, probe_count)
            equations = np.zeros((len(present), *self._shape[1:]))
            self.parts.append((present, equations))
            if not len(present):
                continue
            responses = compute_responses(fit.design.times, pulses, input_lags)
            if shape:
                responses[:, :: lags.shape[1]] = shape.compute_responses(
                    fit.design.times, pulses, len(inputs)
                )
            whitened = kalman.whiten_series(fit.rows, responses)
            products = fit.whitened.T @ whitened
            height = self.scale / fit.design.scale
            _add_equations(
                equations,
                inputs,
                np.array([height**2, height]) / fit.variance_factor,
                whitened,
                products,
                fit.regress_products(products[:-1]),
                fit.covariance,
                fit.coefficients,
                fit.design.owners,
                fit.design.sources,
                is_own_lag[present],
            )

    def sum_equations(self, weights: FloatArray) -> FloatArray:
        """Return the equations by sender and group. `weights` are by fit and sender."""
        total = np.zeros(self._shape)
        for (rows, equations), fit_weights in zip(self.parts, weights, strict=True):
            _add_weighted(total, rows, equations, fit_weights)
        return total

    def estimate_effects(self, equations: FloatArray, deviations: FloatArray) -> Estimates:
        """Solve `equations` of one component. The prior `deviations` are by sender, group and probe."""
        deviations = np.concatenate([deviations, deviations[..., :1] * TUNER_MEAN_FRACTION], axis=2)
        effects, errors, gains = _solve_equations(equations, deviations / self.scale)
        return Estimates(effects[..., :-1] * self.scale, errors[..., :-1] * self.scale, gains)


def _list_inputs(
    fit: SegmentFit, rows: dict[int, int], component_count: int, probe_count: int
) -> tuple[IndexArray, FloatArray]:
    """Return the `inputs` of `_add_equations` for the senders in `rows`, and their pulses."""
    edges, offsets = defaultdict(list), range(0, component_count * (probe_count + 1), probe_count + 1)
    looks, owners = fit.design.looks.tolist(), fit.design.owners.tolist()
    for look, start, end, _ in fit.design.pulses.tolist():
        sender, probe, _ = looks[int(look)]
        if sender in rows and owners[int(look)] == sender and probe < probe_count:
            for offset in offsets:
                edges[sender, rows[sender], offset + probe].append((start, end))
    senders = {sender for sender, _, _ in edges}
    explorers = fit.design.explorers.tolist() if edges else ()
    holds = {x[0]: [(-np.inf, x[1]), (x[2], np.inf)] for x in explorers if x[0] in senders}
    for sender in senders:
        for offset in offsets:
            edges[sender, rows[sender], offset + probe_count] = holds.get(sender, [(-np.inf, 0.0)])
    keys = sorted(edges)
    pulses = [(index, start, end, 1.0) for index, key in enumerate(keys) for start, end in edges[key]]
    return np.array(keys, np.int64).reshape(-1, 3), np.array(pulses)
