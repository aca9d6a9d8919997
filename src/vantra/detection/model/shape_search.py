"""Search the shape of one probe's response, by the likelihood of its mean or of its spread."""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.model import amplitudes, kalman
from vantra.detection.model.events import list_edges, mark_exploration, mark_pulses
from vantra.detection.model.probe_shape import compute_shape_responses
from vantra.detection.model.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.detection.model.responses import MAX_LONG_DELAY_TRIALS
from vantra.detection.model.spread import NEUTRAL_FRACTION
from vantra.detection.model.step_response import StepResponse
from vantra.experiment.lag import FloatArray

# In trials. A hold of the default length shows the end of no longer release.
MAX_RELEASE_TRIALS = 60
MAX_LONG_RELEASE_TRIALS = 240  # Under a longer cap. It bounds the cost of a washout.
_LONG_DELAY_TRIALS = np.geomspace(MAX_RELEASE_TRIALS, MAX_LONG_RELEASE_TRIALS, 17)[1:]
_TIME_CONSTANT_TRIALS = (0, 1, 3, 9, 27, 81)
_DELAY_TRIALS = (0, 1, 2, 3, 4, 6, 8, 10, 13, 16, 20, 24, 29, 35, 42, 50, MAX_RELEASE_TRIALS)
_FALLS = np.array([(x, y) for y in _DELAY_TRIALS for x in _TIME_CONSTANT_TRIALS], float)
_RISES = _FALLS[_FALLS[:, 1] <= MAX_LONG_DELAY_TRIALS]
_LIMIT_TRIALS = np.array([160, 2 * MAX_LONG_DELAY_TRIALS, 1000, 2 * MAX_LONG_RELEASE_TRIALS])
_OFFSETS = np.array([x for x in itertools.product((0, -1, 1), repeat=4) if np.count_nonzero(x) <= 2], float)
_SYMMETRIC_OFFSETS = np.tile(list(itertools.product((0.0, -1.0, 1.0), repeat=2)), 2)
MAX_STEP_COUNT = 30
MAX_RANGE_MULTIPLE = 100  # The prior deviation of an effect, relative to the range of the readings.
# Their hyperbolic sines are standard errors. Unknown initial levels can leave a long tail.
_EFFECT_OFFSETS = np.linspace(-5, 5, 41)
TIE_COST = 0.05  # Shapes within this are equal, and the earlier one is selected.

ComputeCosts = Callable[[FloatArray], FloatArray]  # The negative log-likelihood of each row of shapes.


def compute_longest_release(max_hold_seconds: float, trial_seconds: float) -> float:
    """Return the latest release to look for: half of a hold, which then also shows a pulse's release."""
    return min(
        max(max_hold_seconds / 2, MAX_RELEASE_TRIALS * trial_seconds), MAX_LONG_RELEASE_TRIALS * trial_seconds
    )


class Amplitudes(NamedTuple):
    """By shape. Sizes are in the channel's unit."""

    costs: FloatArray
    effects: FloatArray
    errors: FloatArray  # Of the effects, if the initial levels were known.
    # By segment and shape: the level that earlier pushes and trials have left, as a fraction of the effect,
    initial_fractions: FloatArray
    # and the log-likelihood that the response gains, and would gain from a level of 0.
    gains: FloatArray
    expected_gains: FloatArray


class _Projection:
    """One segment, with every term but those of the probe integrated out."""

    def __init__(self, fit: SegmentFit, sender: int, probe: int, has_disturbances: bool) -> None:
        design, extras = fit.design, fit.extras.copy()
        if not has_disturbances:  # They may be the response. Each then counts like one more noisy reading.
            extras[kalman.SPIKES] = np.minimum(extras[kalman.SPIKES], design.added_variances + 1)
            extras[kalman.SHIFTS] = np.minimum(extras[kalman.SHIFTS], 1.0)
        is_kept = ~design.mark_probe_columns(sender, probe)
        self.times, self.edges, self._scale = (
            design.times,
            list_edges(fit.segment, sender, probe),
            design.scale,
        )
        self._rows = kalman.build_filter(fit.trials, fit.model.spectrum, extras)
        columns = kalman.whiten_series(self._rows, np.ascontiguousarray(design.columns[:, is_kept]))
        vectors, singular_values, _ = np.linalg.svd(columns * np.sqrt(fit.prior_variances[is_kept]), False)
        shrinkages = 1 - 1 / np.hypot(1, singular_values)
        self._vectors, self._shrunk_vectors = vectors, vectors * shrinkages
        self.freedoms = max(len(self.times) - 1 - float(np.count_nonzero(shrinkages > 0.5)), 2.0)
        self.values = self.transform_series(design.values[:, None] * design.scale).ravel()

    def transform_series(self, series: FloatArray) -> FloatArray:
        """Return columns whose products are those of the generalized least squares."""
        whitened = kalman.whiten_series(self._rows, np.divide(series, self._scale, order="C"))
        whitened -= self._shrunk_vectors.dot(self._vectors.T.dot(whitened))
        return whitened


class MeanModel:
    """A response of the mean, with one amplitude in all of `fits`."""

    def __init__(self, fits: Sequence[SegmentFit], sender: int, probe: int, has_disturbances: bool) -> None:
        self.parts = [_Projection(fit, sender, probe, has_disturbances) for fit in fits]
        self._freedoms = np.array([part.freedoms for part in self.parts])
        ranges = (float(x.design.values.max() - x.design.values.min()) * x.design.scale for x in fits)
        self._range = max(ranges) + 1e-30
        self._prior_precision = (MAX_RANGE_MULTIPLE * self._range) ** -2

    def _compute_products(self, shapes: FloatArray) -> FloatArray:
        return self._multiply_responses(compute_shape_responses(x.times, x.edges, shapes) for x in self.parts)

    def _multiply_responses(self, responses: Iterable[tuple[FloatArray, FloatArray]]) -> FloatArray:
        """`responses` has a result of `compute_shape_responses` for each segment."""
        return np.array(
            [
                amplitudes.multiply_series(part.transform_series(np.concatenate(x, axis=1)), part.values)
                for part, x in zip(self.parts, responses, strict=True)
            ]
        )

    def _solve_products(self, products: FloatArray) -> Amplitudes:
        return Amplitudes(*amplitudes.fit_amplitudes(products, self._freedoms, self._prior_precision))

    def fit_amplitudes(self, shapes: FloatArray) -> Amplitudes:
        return self._solve_products(self._compute_products(shapes))

    def sample_effects(self, shapes: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return a grid of effects for each of `shapes`, and the logarithm of each one's likelihood mass."""
        products = self._compute_products(shapes)
        _, centers, errors, *_ = self._solve_products(products)
        effects = centers + errors * np.sinh(_EFFECT_OFFSETS)[:, None]
        # The prior of the effect is uniform in its logarithm, from its error on.
        widths = errors * np.cosh(_EFFECT_OFFSETS)[:, None] / np.hypot(effects, errors)
        return effects, np.log(widths) - amplitudes.compute_costs(products, self._freedoms, effects)

    def compute_costs(self, shapes: FloatArray) -> FloatArray:
        return self.fit_amplitudes(shapes).costs

    def compute_step_cost(self, step: StepResponse) -> float:
        """Return the cost of a linear response with the shape of `step`."""
        responses = (
            (
                step.compute_values(x.times[:, None, None] - x.edges).sum(axis=1) @ np.array([[1.0], [-1.0]]),
                1 - step.compute_values(x.times[:, None]),
            )
            for x in self.parts
        )
        return float(self._solve_products(self._multiply_responses(responses)).costs[0])

    def compute_intermittent_cost(self, shape: FloatArray) -> float:
        """Return the cost of `shape` with a free amplitude in each segment, by Akaike's criterion."""
        products, cost = self._compute_products(shape), len(self.parts) - 1.0
        effects = products[:, amplitudes.XY] / (products[:, amplitudes.XX] + self._prior_precision)
        for index in range(len(products)):
            part = slice(index, index + 1)
            cost += amplitudes.compute_costs(products[part], self._freedoms[part], effects[part]).item()
        return cost

    def compute_linear_cost(self, shape: FloatArray, trial_seconds: float) -> float:
        """Return the cost of any sum of the symmetric `shape` and other lags with its delay."""
        lags = [(trials * trial_seconds, shape[1]) * 2 for trials in _TIME_CONSTANT_TRIALS]
        shapes, blocks = np.array([shape, *lags]), []
        for part in self.parts:
            responses, remainders = map(
                part.transform_series, compute_shape_responses(part.times, part.edges, shapes)
            )
            remainder = remainders[:, :1] / math.sqrt((remainders[:, 0] ** 2).sum() + self._range**-2)
            block = np.column_stack([responses, part.values])
            blocks.append(block.T @ block - (block.T @ remainder) @ (remainder.T @ block))
        products, factors = np.array(blocks), [1.0] * len(blocks)
        for _ in range(3):
            total = (products.T / factors).sum(axis=2)
            vector = np.append(np.linalg.lstsq(total[:-1, :-1], total[:-1, -1], rcond=1e-12)[0], -1.0)
            results = list(map(amplitudes.profile_scale, products @ vector @ vector, self._freedoms))
            factors = [factor for _, factor in results]
        return sum(cost for cost, _ in results)


class SpreadModel:
    """A rise of the standard deviation by `spread`, above noise of `scale`."""

    def __init__(
        self, fits: Sequence[SegmentFit], sender: int, probe: int, spread: float, scale: float
    ) -> None:
        self._parts = [(x.design.times, list_edges(x.segment, sender, probe)) for x in fits]
        self._squares = np.concatenate([(np.diff(x.residuals) * x.design.scale) ** 2 for x in fits])[:, None]
        self._spread, self._scale, marks = spread, scale, []
        for fit, (times, edges) in zip(fits, self._parts, strict=True):
            # The sender's trials and its other probes may raise the spread too.
            is_other = mark_pulses(times, list_edges(fit.segment, sender)) | mark_exploration(
                fit.segment, times, sender
            )
            for key in {x for x in fit.design.looks[["sender", "probe"]].tolist() if x != (sender, probe)}:
                if shape := fit.model.get_shape(*key):
                    is_other |= (
                        compute_shape_responses(times, list_edges(fit.segment, *key), shape.build_row())[0][
                            :, 0
                        ]
                        > NEUTRAL_FRACTION
                    )
            is_other &= ~mark_pulses(times, edges)
            marks.append(~is_other[1:] & ~is_other[:-1])
        self._is_used = np.concatenate(marks)

    def compute_costs(self, shapes: FloatArray) -> FloatArray:
        responses = [compute_shape_responses(times, edges, shapes)[0] for times, edges in self._parts]
        weights = np.vstack([x[1:] ** 2 + x[:-1] ** 2 for x in responses])

        def compute_densities(variances: FloatArray | float) -> FloatArray:
            return np.asarray(np.exp(-self._squares / variances / 2) / np.sqrt(variances))

        # Outliers leave some pushed readings calm, and some others may be disturbed.
        calm, disturbed = (compute_densities(2 * x**2) for x in (self._scale, 4 * self._spread))
        pushed = compute_densities(2 * self._scale**2 + weights * self._spread**2)
        return np.asarray(self._is_used @ -np.log(pushed + calm / 4 + MIN_RESPONSE_RATE * disturbed + 1e-300))


def _join_lags(rises: FloatArray, falls: FloatArray) -> FloatArray:
    """Return a table of shapes. One argument is a table of lags, and the other is one lag."""
    return np.hstack(np.broadcast_arrays(rises, falls))


class ShapeSearch:
    def __init__(self, compute_costs: ComputeCosts, trial_seconds: float) -> None:
        self._compute_costs, self._trial_seconds = compute_costs, trial_seconds

    def select_shape(
        self, shapes: Sequence[Sequence[float] | FloatArray] | FloatArray
    ) -> tuple[FloatArray, float]:
        """Return the best of `shapes` and its cost."""
        table = np.array(shapes, float).clip(0, _LIMIT_TRIALS * self._trial_seconds)
        costs = self._compute_costs(table)
        best = int((costs < costs.min() + TIE_COST).argmax())
        return table[best], float(costs[best])

    def list_nearby_shapes(self, shape: FloatArray, offsets: FloatArray) -> FloatArray:
        """`offsets` are logarithms for the time constants, and trials for the delays."""
        floor, shapes = self._trial_seconds / 3, shape + offsets * self._trial_seconds
        shapes[:, ::2] = (shape[::2] + floor) * np.exp(offsets[:, ::2]) - floor
        return np.asarray(shapes.clip(0, _LIMIT_TRIALS * self._trial_seconds))

    def refine_shape(self, shape: FloatArray, is_symmetric: bool = False) -> tuple[FloatArray, float]:
        offsets, step = (_SYMMETRIC_OFFSETS if is_symmetric else _OFFSETS) * (0.5, 1, 0.5, 1), 1.0
        for _ in range(MAX_STEP_COUNT):
            shapes = self.list_nearby_shapes(shape, step * offsets)
            costs = self._compute_costs(shapes)
            best = int((costs < costs.min() + TIE_COST).argmax())
            shape = shapes[best]
            if not best:
                if costs.max() < costs[0] + 1 or step < 1e-3:
                    break
                step /= 3
        return shape, float(costs[best])

    def search_symmetric(self, start: FloatArray) -> tuple[FloatArray, float]:
        shape = self.select_shape(np.vstack([start, np.tile(_RISES * self._trial_seconds, 2)]))[0]
        return self.refine_shape(shape, is_symmetric=True)

    def search_asymmetric(
        self, start: FloatArray, symmetric: FloatArray, max_hold_seconds: float
    ) -> tuple[FloatArray, float]:
        """Search the fall after the rises of `start` and `symmetric`, then the rise, and the fall again."""
        falls, rises = _FALLS * self._trial_seconds, _RISES * self._trial_seconds
        delays = _LONG_DELAY_TRIALS * self._trial_seconds
        delays = delays[delays <= compute_longest_release(max_hold_seconds, self._trial_seconds)]
        falls = np.vstack([falls, np.column_stack([np.zeros(len(delays)), delays])])
        starts = sorted({tuple(start[:2]), tuple(symmetric[:2])})
        shapes = [*(_join_lags(np.array(x), falls) for x in starts), _join_lags(rises, start[2:])]
        shape = self.select_shape(np.vstack([start, symmetric, *shapes]))[0]
        shape = self.select_shape(np.vstack([shape, _join_lags(rises, shape[2:])]))[0]
        return self.refine_shape(self.select_shape(np.vstack([shape, _join_lags(shape[:2], falls)]))[0])
