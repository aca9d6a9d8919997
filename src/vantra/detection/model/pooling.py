"""Estimate each sender's effects from all of its looks, under each of several lags.

A sender's probes are fitted together at the same lag, because their responses can cancel. So is the mean
effect of its tuner's own parameters, which shifts the readings outside its hold.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.evidence import Table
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
    lag_count, first, columns = equations.shape[1], 0, np.empty(len(owners) + 1, np.int64)
    while first < len(inputs):
        sender, row, end = inputs[first, 0], inputs[first, 1], first
        while end < len(inputs) and inputs[end, 0] == sender:
            end += 1
        # The design has columns for this sender too. Sweeping them out again restores what they absorbed.
        count = 0
        for column in range(len(owners)):
            columns[count], count = column, count + (owners[column] == sender)
        certain_count = count
        for column in range(len(owners)):
            columns[count], count = column, count + (sources[column] == ANY_LOOK and owners[column] != sender)
        own = columns[:count]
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
                sums[lag] = products[-1, left + lag]
            _add_rows(sums, products, left, coefficients, -1.0)
            _add_rows(sums, restored, left - offset, restored[:, width].copy(), 1.0)
            for lag in range(lag_count):
                equations[row, lag, inputs[one, 2], -1] += weights[1] * sums[lag]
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
def _add_rows(sums: FloatArray, table: FloatArray, left: int, factors: FloatArray, sign: float) -> None:
    for index in range(len(factors)):
        factor = sign * factors[index]
        for lag in range(len(sums)):
            sums[lag] += factor * table[index, np.uint64(left + lag)]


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
    equations: FloatArray, deviations: FloatArray, scale: float
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the fields of `Estimates`. Each effect is free, while the others have prior `deviations`."""
    effects, errors = np.zeros(deviations.shape), np.full(deviations.shape, np.inf)
    sender_count, lag_count, size, _ = equations.shape
    gains, matrix, precisions = (
        np.zeros((sender_count, lag_count)),
        np.empty((size, size + 1)),
        np.empty(size),
    )
    slots = np.empty(size, np.int64)
    for sender in range(sender_count):
        for lag in range(lag_count):
            count = 0
            for slot in range(size):
                if equations[sender, lag, slot, slot] > 0:
                    deviation = deviations[sender, lag, slot % (size - 1)] / scale
                    deviation *= TUNER_MEAN_FRACTION if slot == size - 1 else 1.0
                    slots[count], precisions[count] = slot, 1 / deviation**2
                    count += 1
            for iteration in range(3):
                for row in range(count):
                    for column in range(count):
                        matrix[row, column] = equations[sender, lag, slots[row], slots[column]]
                    matrix[row, row] += precisions[row]
                    matrix[row, count] = equations[sender, lag, slots[row], size]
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
                        precisions[row], is_final = 1 / (4 * matrix[row, count]) ** 2, False
                if is_final:
                    break
            for row in range(count):
                information = 1 / matrix[row, row] - precisions[row]
                gains[sender, lag] += matrix[row, count] * equations[sender, lag, slots[row], size] / 2
                if information > 1e-6 * precisions[row] and slots[row] < size - 1:
                    effect = matrix[row, count] / matrix[row, row] / information
                    effects[sender, lag, slots[row]] = scale * effect
                    errors[sender, lag, slots[row]] = scale / np.sqrt(information)
    return effects, errors, gains


@compile_kernel
def _mark_own_lags(lags: FloatArray, time_constant: float, delay: float) -> NDArray[np.bool_]:
    """Mark, by sender and group, where every component of `lags` has `time_constant` and `delay`."""
    is_own = np.ones(lags.shape[:2], np.bool_)
    for row, group, component in np.ndindex(lags.shape[:3]):
        is_own[row, group] &= lags[row, group, component, 0] == time_constant
        is_own[row, group] &= lags[row, group, component, 1] == delay
    return is_own


@compile_kernel
def _list_inputs(
    pulses: FloatArray,
    looks: Table,
    owners: IndexArray,
    explorers: Table,
    senders: IndexArray,
    lags: FloatArray,
    probe_count: int,
) -> tuple[IndexArray, IndexArray, FloatArray, FloatArray]:
    """Return the indexes of the `senders` with a valid look, and the `inputs` of `_add_equations`.

    The pulses and the lags of those inputs follow, as arguments of `compute_responses`.
    """
    _, group_count, component_count, _ = lags.shape
    size = 3 * len(pulses) * component_count  # A sender's tuner adds one input and two pulses.
    rows, inputs = np.empty(len(senders), np.int64), np.empty((size, 3), np.int64)
    edges, probes = np.ones((size, 4)), np.empty(len(pulses), np.int64)
    row_count = input_count = edge_count = 0
    for row, sender in enumerate(senders):
        is_present, start, end = False, 0.0, np.inf
        for pulse in range(len(pulses)):
            look = int(pulses[pulse, 0])
            is_valid = looks[look].sender == sender == owners[look] and looks[look].probe < probe_count
            probes[pulse], is_present = looks[look].probe if is_valid else -1, is_present or is_valid
        if not is_present:
            continue
        for explorer in explorers:
            if explorer.sender == sender:
                start, end = explorer.start, explorer.end
        for unknown in range(component_count * (probe_count + 1)):
            probe, first = unknown % (probe_count + 1), edge_count
            for pulse in range(len(pulses)):
                if probes[pulse] == probe:
                    edges[edge_count, 1], edges[edge_count, 2] = pulses[pulse, 1], pulses[pulse, 2]
                    edge_count += 1
            if probe == probe_count:
                edges[edge_count, 1], edges[edge_count, 2] = -np.inf, start
                edges[edge_count + 1, 1], edges[edge_count + 1, 2] = end, np.inf
                edge_count += 2
            for edge in range(first, edge_count):
                edges[edge, 0] = input_count
            if edge_count > first:
                inputs[input_count, 0], inputs[input_count, 1] = sender, row_count
                inputs[input_count, 2], input_count = unknown, input_count + 1
        rows[row_count], row_count = row, row_count + 1
    input_lags = np.empty((group_count, input_count, 2))
    for index in range(input_count):
        row, component = rows[inputs[index, 1]], inputs[index, 2] // (probe_count + 1)
        for group in range(group_count):
            for field in range(2):
                input_lags[group, index, field] = lags[row, group, component, field]
    return rows[:row_count], inputs[:input_count], edges[:edge_count], input_lags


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
        self.scale, sender_array = fits[0].model.scale, np.array(senders, np.int64)
        size = lags.shape[2] * (probe_count + 1)
        self._shape = (len(senders), lags.shape[1], size, size + 1)
        lags, own_lag = np.ascontiguousarray(lags, float), fits[0].model.own_lag
        is_own_lag = _mark_own_lags(lags, float(own_lag.time_constant), float(own_lag.delay))
        # By fit: the rows of its senders, and their equations by group.
        self.parts: list[tuple[IndexArray, FloatArray]] = []
        for fit in fits:
            design = fit.design
            present, inputs, pulses, input_lags = _list_inputs(
                design.pulses, design.looks, design.owners, design.explorers, sender_array, lags, probe_count
            )
            equations = np.zeros((len(present), *self._shape[1:]))
            self.parts.append((present, equations))
            if not len(present):
                continue
            responses = compute_responses(design.times, pulses, input_lags)
            if shape:
                responses[:, :: lags.shape[1]] = shape.compute_responses(design.times, pulses, len(inputs))
            whitened = kalman.whiten_series(fit.rows, responses)
            products = fit.whitened.T.dot(whitened)
            height = self.scale / design.scale
            _add_equations(
                equations,
                inputs,
                np.array([height**2, height]) / fit.variance_factor,
                whitened,
                products,
                fit.regress_products(products[:-1]),
                fit.covariance,
                fit.coefficients,
                design.owners,
                design.sources,
                is_own_lag[present],
            )

    def sum_equations(self, weights: FloatArray) -> FloatArray:
        """Return the equations by sender and group. `weights` are by fit and sender."""
        total = np.zeros(self._shape)
        for (rows, equations), fit_weights in zip(self.parts, np.ascontiguousarray(weights), strict=True):
            _add_weighted(total, rows, equations, fit_weights)
        return total

    def estimate_effects(self, equations: FloatArray, deviations: FloatArray) -> Estimates:
        """Solve `equations` of one component. The prior `deviations` are by sender, group and probe."""
        return Estimates(*_solve_equations(equations, np.ascontiguousarray(deviations), self.scale))
