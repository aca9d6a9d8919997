"""Learn a channel's step response from the loop's own pulses, where no first-order lag fits them.

Times are in trials, except in the argument and the result of `learn_own_shape`.
"""

import copy
import itertools
import math
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.optimize import least_squares

from vantra.detection.model.own_lag import (
    MAX_PULSE_COUNT,
    MAX_QUANTUM_RATIO,
    MIN_QUALITY,
    NEIGHBOR_PENALTY,
    NEIGHBOR_TIME_CONSTANT_TRIALS,
    PREWHITENING,
    OwnLag,
    compute_weights,
)
from vantra.detection.model.responses import compute_responses, list_unit_pulses, repeat_lags
from vantra.detection.model.step_response import StepResponse
from vantra.detection.model.stepwise import select_columns
from vantra.experiment.lag import FloatArray, Lag

# Log-likelihood by which a shape must beat the best first-order lag, or lose to it to be discarded.
SHAPE_PENALTY = 15.0
TIE_LOG_LIKELIHOOD = 2.0  # Within two standard errors, the earlier of `_FAMILIES` is selected.
MAX_CORRELATION = 0.95  # At 1, whitening would remove the level's column.
MAX_GAIN_ERROR = 0.5  # Beyond this, the steady-state gain is within two errors of zero.
MIN_READ_TIME_CONSTANTS = 2.0  # After the first own edge. A decay then has a seventh of its size left.
# A hold with a ninth of the information of the earlier ones, which showed no shape, has met a disturbance.
MAX_ERROR_RATIO = 3.0
REFERENCE_COUNT = 8  # Readings before the first own pulse.
MIN_READING_COUNT, MAX_READING_COUNT = 24, 160
MIN_RELATIVE_DEVIATION = 1e-3  # Of the readings' range. A smaller misfit changes no result.
# By field of `StepResponse`: its lower bound, its starting values, and its upper bound. Every shape has
# a further start at the delay of the previous fit.
_Family = dict[str, tuple[float, ...]]
_FIRST_ORDER: _Family = {"time_constant": (0.01, 0.1, 1, 3, 9, 27, 80), "delay": (0, 0.1, 2.1, 80)}
_AVERAGE: _Family = {
    "time_constant": (0.01, 0.1, 2, 40),
    "delay": (0, 0.1, 80),
    "window_seconds": (0, 2, 4, 8, 12, 20, 40, 80),
}
_LEAD_LAG: _Family = {
    "time_constant": (0.5, 2, 6, 18, 40),
    "lagged_fraction": (-20, -3, -0.7, 0.4, 0.75, 1.4, 2.5, 20),
}
_OSCILLATION: _Family = {
    "time_constant": (0.5, 2, 6, 40),
    "delay": (0, 0.1, 80),
    "angular_frequency": (0, 0.1, 0.2, 0.33, 0.5, 0.75, 1.1, 1.5, 2),
}
_DELAYED_LEAD_LAG: _Family = _LEAD_LAG | {"delay": (0, 80)}
# The residuals have a kink wherever a delay or a window ends at a reading, and a search can stall there.
# So each family is also fitted without the fields that it may not need.
_FAMILIES = (
    _AVERAGE,
    _LEAD_LAG,
    _OSCILLATION,
    _DELAYED_LEAD_LAG,
    _DELAYED_LEAD_LAG | {"window_seconds": (0, 1, 3, 80)},
)
_SEARCH_LIMITS: dict[str, Any] = {"ftol": 2e-3, "gtol": 1e-14, "max_nfev": 12}
# Combinations of these lags approximate every shape.
_BASIS_LAGS = np.array([(0, 0), (1, 0), (3, 0), (9, 0), (27, 0), *((2, x) for x in (2, 4, 8, 12, 20))], float)
MIN_BASIS_GAIN = len(_BASIS_LAGS)  # Akaike's criterion. Below it, no shape is searched.


class _Fit(NamedTuple):
    shape: StepResponse
    log_likelihood: float  # Less the penalties of the nuisance terms.
    error: float  # Relative, of the steady-state gain.


def _regress(columns: FloatArray, series: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the coefficients and the residuals."""
    coefficients = np.linalg.solve(columns.T @ columns + 1e-9 * np.eye(columns.shape[1]), columns.T @ series)
    return np.asarray(coefficients, float), series - columns @ coefficients


class _Regression:
    """Own pulses beside a line, autoregressive noise, and selected spikes, shifts and neighbors' pulses."""

    def __init__(
        self,
        times: FloatArray,
        values: FloatArray,
        pulses: FloatArray,
        neighbor_pulses: FloatArray,
        min_variance: float,
    ) -> None:
        self.times, self.values, self.min_variance = times, values, min_variance
        self.pulses = list_unit_pulses(np.vstack([[-np.inf, 0.0], pulses]))
        self.neighbor_pulses = list_unit_pulses(np.vstack([[-np.inf, 0.0], neighbor_pulses]))
        self.neighbor_shape: StepResponse | None = None  # None for that of the own pulses.
        self.penalty = 0.0  # Of the selected nuisance terms.
        # Whitening, the correlation, the line and a lag take the other 6.
        self.degrees_of_freedom = len(times) - len(self.pulses) - 6
        self.correlation, self.weights = PREWHITENING, np.ones(len(times) - 1)
        self.line = self.nuisance = np.column_stack([np.ones(len(times)), times / times[-1]])

    def whiten_series(self, series: FloatArray) -> FloatArray:
        return np.asarray((series[1:] - self.correlation * series[:-1]) * self.weights[:, None])

    def compute_columns(self, shape: StepResponse) -> FloatArray:
        return shape.compute_responses(self.times, self.pulses, len(self.pulses))

    def solve_columns(self, own: FloatArray) -> tuple[FloatArray, FloatArray]:
        series = self.whiten_series(np.column_stack([own, self.nuisance, self.values]))
        return _regress(series[:, :-1], series[:, -1])

    def select_nuisance(self, shape: StepResponse, own: FloatArray) -> float:
        """Select the other terms and the correlation beside `own`, and return `_Fit.log_likelihood`."""
        count, pulses = len(self.times), self.neighbor_pulses
        lags = repeat_lags(np.array([(x, 0.0) for x in NEIGHBOR_TIME_CONSTANT_TRIALS]), len(pulses))
        shape = self.neighbor_shape or shape
        responses = (
            shape.compute_responses(self.times, pulses, len(pulses)),
            compute_responses(self.times, pulses, lags),
        )
        candidates = np.column_stack([*responses, np.eye(count), np.tri(count), self.values])
        series = _regress(
            self.whiten_series(np.column_stack([own, self.line])), self.whiten_series(candidates)
        )[1]
        penalties = np.full(candidates.shape[1] - 1, NEIGHBOR_PENALTY)
        penalties[-2 * count :] += math.log(count) / 2
        is_selected = select_columns(
            series.T @ series, penalties, penalties < 0, float(count - own.shape[1] - 3), count // 5
        )
        self.nuisance = np.column_stack([self.line, candidates[:, :-1][:, is_selected]])
        errors = self.values - np.column_stack([own, self.nuisance]) @ self.solve_columns(own)[0]
        earlier, later = errors[:-1] * self.weights, errors[1:] * self.weights
        self.correlation = float(np.clip(later @ earlier / (earlier @ earlier + 1e-30), 0.0, MAX_CORRELATION))
        self.penalty = float(penalties @ is_selected)
        return self.compute_log_likelihood(self.solve_columns(own)[1])

    def compute_log_likelihood(self, residuals: FloatArray) -> float:
        return -self.degrees_of_freedom / 2 * math.log(self.estimate_variance(residuals)) - self.penalty

    def score_first_order(self, start: Lag) -> float:
        """Return the log-likelihood of the best lag near `start`, with the nuisance terms unchanged."""
        result = least_squares(
            lambda x: self.solve_columns(self.compute_columns(StepResponse(*x)))[1],
            (start.time_constant + 1e-3, start.delay),
            bounds=(0, np.inf),
            **_SEARCH_LIMITS,
        )
        return self.compute_log_likelihood(result.fun)

    def estimate_variance(self, residuals: FloatArray) -> float:
        return max(float(residuals @ residuals) / len(residuals), self.min_variance)

    def compute_quality(self, shape: StepResponse) -> float:
        """Return the norm of the responses to the own pulses, in standard deviations of the residuals."""
        own = self.compute_columns(shape)
        residuals, without = self.solve_columns(own)[1], self.solve_columns(own[:, :1])[1]
        explained = max(float(without @ without - residuals @ residuals), 0.0)
        return math.sqrt(explained / self.estimate_variance(residuals))

    def compute_min_quality(self, shape: StepResponse) -> float:
        """Return the least quality beside responses to all of the neighbors' pulses, under each lag.

        The selection of nuisance terms is greedy, so a series of those can pass for an own oscillation.
        """
        other, pulses, qualities = copy.copy(self), self.neighbor_pulses, []
        for time_constant in NEIGHBOR_TIME_CONSTANT_TRIALS:
            lags = repeat_lags(np.array([(time_constant, 0.0)]), len(pulses))
            other.nuisance = np.column_stack([self.nuisance, compute_responses(self.times, pulses, lags)])
            qualities.append(other.compute_quality(shape))
        return min(qualities)

    def add_basis(self, own: FloatArray) -> FloatArray:
        """Return `own` and columns that give its pulses a free common shape."""
        pulses = self.pulses[1:].copy()
        pulses[:, 0], pulses[:, 3] = 0.0, self.solve_columns(own)[0][1 : len(self.pulses)]
        return np.column_stack([own, compute_responses(self.times, pulses, repeat_lags(_BASIS_LAGS, 1))])

    def weigh_readings(self, shape: StepResponse) -> None:
        """Neighbors explore during parts of a hold. The weights follow a free shape, so they favor none."""
        columns = self.add_basis(self.compute_columns(shape))
        self.select_nuisance(shape, columns)
        self.weights = compute_weights(self.solve_columns(columns)[1], self.min_variance)

    def compute_basis_gain(self, shape: StepResponse) -> float:
        """Return the log-likelihood that a free shape gains over `shape`. It costs far less than a search."""
        own = self.compute_columns(shape)
        score = self.select_nuisance(shape, own)
        # The correlation and the nuisance terms have absorbed the misfit, so they start anew.
        self.correlation, self.nuisance = self.correlation / 2, self.line
        return self.select_nuisance(shape, self.add_basis(own)) - score

    def compute_asymmetry_gain(self, shape: StepResponse) -> float:
        """Return the log-likelihood that `shape` gains if rises and falls have separate transients."""
        own = self.compute_columns(shape)
        self.select_nuisance(shape, own)
        heights = np.outer(self.solve_columns(own)[0][1 : len(self.pulses)], [1, -1]).ravel()
        elapsed = self.times[:, None] - self.pulses[1:, 1:3].ravel() - shape.delay
        decays = np.exp(-np.abs(elapsed) / np.array(NEIGHBOR_TIME_CONSTANT_TRIALS[1:])[:, None, None])
        common, differential = (((decays * (elapsed > 0)) @ x).T for x in (heights, np.abs(heights)))
        score = self.select_nuisance(shape, np.column_stack([own, common]))
        return self.select_nuisance(shape, np.column_stack([own, common, differential])) - score

    def fit_family(self, family: _Family, known: StepResponse) -> _Fit:
        def build_shape(point: FloatArray) -> StepResponse:
            return StepResponse(**dict(zip(family, point.tolist(), strict=True)))

        def solve_point(point: FloatArray) -> tuple[FloatArray, FloatArray]:
            coefficients, residuals = self.solve_columns(self.compute_columns(build_shape(point)))
            return coefficients[1 : len(self.pulses)], residuals

        self.nuisance, self.correlation = self.line, PREWHITENING
        low, high = np.array([(x[0], x[-1]) for x in family.values()], float).T
        axes = (x[1:-1] + (known.delay,) * (name == "delay") for name, x in family.items())
        starts = [*itertools.product(*axes), [getattr(known, x) for x in family]]
        point = min(np.clip(starts, low, high), key=lambda x: self.estimate_variance(solve_point(x)[1]))
        for _ in range(3):
            scales = 1 + np.abs(point)
            result = least_squares(
                lambda x: solve_point(x)[1],
                point,
                bounds=(low, high),
                x_scale=scales,
                **_SEARCH_LIMITS,
            )
            point, shape = result.x, build_shape(result.x)
            score = self.select_nuisance(shape, self.compute_columns(shape))
        gains, residuals = solve_point(point)
        variance, norm = self.estimate_variance(residuals), gains @ gains + 1e-30
        # A parameter that the readings leave open is uncertain by about its own size.
        information = result.jac.T @ result.jac / variance + np.diag(scales**-2)
        slopes = (
            np.array([(solve_point(point + x)[0] - gains) @ gains / norm for x in 1e-4 * np.eye(len(point))])
            / 1e-4
        )
        # The error is that of a linearized fit, which does not hold for a decay whose end is not read.
        is_unbounded = MIN_READ_TIME_CONSTANTS * shape.time_constant > self.times[-1] - self.pulses[1, 1]
        if (quality := self.compute_quality(shape)) < MIN_QUALITY or is_unbounded:
            return _Fit(shape, score, math.inf)
        error = math.sqrt(abs(slopes @ np.linalg.solve(information, slopes)))
        return _Fit(shape, score, math.hypot(error, 3 / quality))  # The second is that of a first-order lag.


def _scale_time(shape: StepResponse, factor: float) -> StepResponse:
    durations = factor * shape.time_constant, factor * shape.delay, factor * shape.window_seconds
    return StepResponse(*durations, shape.lagged_fraction, shape.angular_frequency / factor)


def _select_readings(known: OwnLag, times: FloatArray, pulses: FloatArray) -> slice:
    """Select the readings around the first own `pulses` that no trial before the hold reaches directly."""
    memory_seconds = known.shape.memory_seconds if known.shape else (known.lag or Lag(0.0)).delay
    first = int(max(times.searchsorted(pulses[0, 0]) - REFERENCE_COUNT, times.searchsorted(memory_seconds)))
    last = int(times.searchsorted(pulses[MAX_PULSE_COUNT:, 0].min(initial=np.inf)))
    return slice(first, min(first + MAX_READING_COUNT, last))


def _search_shapes(
    regression: _Regression, lag: Lag, known: StepResponse | None
) -> tuple[_Fit, float] | None:
    """Return the best shape and the best first-order log-likelihood, or None if no shape can fit better."""
    lags = [lag, *map(Lag, NEIGHBOR_TIME_CONSTANT_TRIALS)]  # A misfit can have left `lag` unknown.
    start = min(
        (StepResponse(x.time_constant + 1e-3, x.delay) for x in lags),
        key=lambda x: regression.estimate_variance(
            regression.solve_columns(regression.compute_columns(x))[1]
        ),
    )
    regression.weigh_readings(known or start)
    if not known and regression.compute_basis_gain(start) < MIN_BASIS_GAIN:
        return None
    first_order = regression.fit_family(_FIRST_ORDER, start)
    if not known and regression.compute_basis_gain(first_order.shape) < MIN_BASIS_GAIN:
        return None
    fits = [regression.fit_family(family, known or first_order.shape) for family in _FAMILIES]
    threshold = max(fit.log_likelihood for fit in fits) - TIE_LOG_LIKELIHOOD
    best = next(fit for fit in fits if fit.log_likelihood >= threshold)
    if regression.compute_asymmetry_gain(best.shape) > SHAPE_PENALTY:
        return None
    # The own pulses must show the shape, so the neighbors' responses may have it under either hypothesis.
    regression.neighbor_shape, lag = best.shape, best.shape.approximate_lag()
    refit = regression.fit_family(_FIRST_ORDER, StepResponse(lag.time_constant, lag.delay))
    # The selection of nuisance terms is greedy, so the shape must also gain with the same terms in both fits.
    gain = regression.select_nuisance(best.shape, regression.compute_columns(best.shape))
    gain -= regression.score_first_order(lag)
    if regression.compute_min_quality(best.shape) < MIN_QUALITY:
        best = best._replace(error=math.inf)
    return best, max(first_order.log_likelihood, refit.log_likelihood, best.log_likelihood - gain)


def _discard_shape(known: OwnLag) -> OwnLag:
    """A single hold may have suggested the shape, so the first-order lag of the earlier ones is not lost."""
    if known.replaced_estimate and not known.is_outdated:
        return OwnLag(*known.replaced_estimate, is_verified=True)
    return replace(known, shape=None, is_outdated=True, replaced_estimate=None)


def is_shape_outweighed(earlier: OwnLag, estimate: OwnLag) -> bool:
    """Return whether `estimate` has a shape, against a far more precise lag from `earlier` holds."""
    is_current = earlier.is_verified and not (earlier.is_outdated or earlier.shape)
    return bool(is_current and estimate.shape and estimate.error > MAX_ERROR_RATIO * earlier.error)


def learn_own_shape(
    known: OwnLag,
    times: FloatArray,
    values: FloatArray,
    pulses: FloatArray,
    neighbor_pulses: FloatArray,
    trial_seconds: float,
    quantum: float,
) -> OwnLag:
    """Return `known`, unless a hold refutes it or shows a more precise shape. The hold starts at 0."""
    if known.is_final or not len(pulses):
        return known
    selection = _select_readings(known, times, pulses)
    times, values = times[selection], values[selection]
    if len(times) < MIN_READING_COUNT or pulses[0, 0] >= times[-1] or not (size := np.ptp(values)):
        return known
    own, others = (x[x[:, 0] < times[-1]] / trial_seconds for x in (pulses, neighbor_pulses))
    min_variance = (min(quantum, MAX_QUANTUM_RATIO * size) / size) ** 2 / 12 + MIN_RELATIVE_DEVIATION**2
    regression = _Regression(times / trial_seconds, (values - values[0]) / size, own, others, min_variance)
    lag, previous = known.lag or Lag(0.0), known.shape and _scale_time(known.shape, 1 / trial_seconds)
    result = _search_shapes(
        regression, Lag(lag.time_constant / trial_seconds, lag.delay / trial_seconds), previous
    )
    if result is None:
        return known
    best, first_order_score = result
    previous_score = (
        regression.select_nuisance(previous, regression.compute_columns(previous)) if previous else -math.inf
    )
    if best.log_likelihood < first_order_score + SHAPE_PENALTY:
        is_refuted = previous and previous_score < first_order_score - SHAPE_PENALTY
        return _discard_shape(known) if is_refuted else known
    is_current = not known.is_outdated and previous_score > best.log_likelihood - SHAPE_PENALTY
    if not best.error < (known.error if is_current else MAX_GAIN_ERROR):
        return known
    shape = _scale_time(best.shape, trial_seconds)
    estimate = (known.lag, known.error) if known.lag and not known.shape else known.replaced_estimate
    return OwnLag(
        shape.approximate_lag(),
        best.error,
        is_verified=True,
        shape=shape,
        replaced_estimate=estimate if known.is_verified and not known.is_outdated else None,
    )
