"""Fit neighbors' curves and lags to all readings during which their trials are known.

Exploration is random, so it is nearly orthogonal to the pulses and to other neighbors. Each curve is
therefore searched by itself, with the other curves and each segment's own terms projected out.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import solve_triangular

from vantra.detection.evidence import LogKey
from vantra.detection.model.curves import (
    HIGH,
    KNEE,
    LOW,
    RAMP,
    SATURATION,
    SHAPE,
    SQUARE,
    STEP,
    Curve,
    evaluate_terms,
)
from vantra.detection.model.stacking import StackedReadings, Trials
from vantra.detection.model.stepwise import select_columns
from vantra.experiment.lag import FloatArray, Lag

# Log-likelihood that a further term must gain: the log of the number of candidates, and of its precision.
TERM_PENALTY = 4.0
KNEE_PENALTY = 1.5
# The same for a lag other than the expected one.
LAG_PENALTY = 4.0
MAX_TERM_COUNT = 12
# With more terms than this, the search starts again without steps, of which several can imitate a ramp.
MAX_SIMPLE_TERM_COUNT = 4
MIN_READINGS_PER_TERM = 6
# Trials beyond a knee. A term for fewer could describe a spike.
MIN_TRIALS_PER_TERM = 3
MAX_ITERATION_COUNT = 6

_SIDES = ((1.0, 0.0), (0.0, 1.0))
_SMOOTH_TERMS = np.array(
    [(RAMP, 0, 1, -1), (SQUARE, 0, 1, 1), *((x, 0, *side) for x in (STEP, RAMP, SQUARE) for side in _SIDES)],
    float,
)
_KNEE_QUANTILES = np.arange(1, 6) / 6
_KNEE_OFFSETS = np.outer([-1, 1], 3.0 ** np.arange(-5.3, -2)).ravel()  # Of the explored range.
_LAG_OFFSETS = np.array([(x, y) for x in (0, -1, 1) for y in (0, -0.5, 0.5, -1, 1)], float)
_TIME_CONSTANT_TRIALS = (0.0, 0.5, 1.2, 3.0, 7.0, 17.0, 40.0)


class CurveStart(NamedTuple):
    """Where the search for a curve begins."""

    terms: FloatArray
    lag: Lag
    expected_lag: Lag
    penalty: float  # The log-likelihood that the curve must gain.
    is_lag_known: bool  # Otherwise only the delay is, to within a trial.


def _list_candidate_terms(terms: FloatArray, sides: Sequence[FloatArray]) -> FloatArray:
    """Return `terms`, their variations and a coarse grid. `sides` are the sorted distances from neutral."""
    rows = [(shape, knee, high, low) for shape, knee, high, low in terms.tolist()]
    for distances, side in zip(sides, _SIDES, strict=True):
        if len(distances) < 2 * MIN_TRIALS_PER_TERM:
            continue
        limit, span = distances[-1 - MIN_TRIALS_PER_TERM], distances[-1] - distances[0]
        knees = distances[(_KNEE_QUANTILES * len(distances)).astype(int)].tolist()
        knees += [row[KNEE] for row in rows[: len(terms)] if row[KNEE]]
        rows += [
            (shape, knee, *side) for knee in knees if knee <= limit for shape in (STEP, RAMP, SATURATION)
        ]
        for shape, center, high, low in rows[: len(terms)]:
            if center and (high, low) == side:
                rows += [
                    (shape, x, *side) for x in (center + span * _KNEE_OFFSETS).tolist() if 0 < x <= limit
                ]
    return np.array(list(dict.fromkeys([*rows, *map(tuple, _SMOOTH_TERMS.tolist())])))


def _normalize_terms(terms: FloatArray) -> FloatArray:
    """Return `terms` with a coefficient of 1."""
    result = terms.copy()
    result[:, HIGH:] /= np.where(terms[:, HIGH], terms[:, HIGH], terms[:, LOW])[:, None]
    return result + 0.0


def _stack_lags(*lags: Lag) -> FloatArray:
    return np.array([(lag.time_constant, lag.delay) for lag in lags], float)


def _bound_gain(values: FloatArray, residuals: FloatArray, term_count: int) -> float:
    """Return the most that a curve can prove if few events make up `values`, such as an unmodelled pulse.

    However large they are, random trials coincide with k of n readings about once in n choose k.
    """
    count = math.inf
    for order in (0, 1):  # Spikes are few readings, and pulses are few changes.
        parts = np.maximum(np.diff(values, order) ** 2 - np.diff(residuals, order) ** 2, 0.0)
        count = min(count, float(parts.sum() ** 2 / (parts @ parts + 1e-300)))
    count = max(count - (term_count - 1) / 2, 1.0)
    return count * (1 + math.log(len(values) / count))


class _Search:
    """The search for one curve. `others` are the transformed terms of the other curves."""

    def __init__(self, readings: StackedReadings, trials: Trials, others: FloatArray) -> None:
        self.readings, self.trials, self.basis = readings, trials, others
        if others.shape[1]:
            products = others.T @ others
            factor = np.linalg.cholesky(products + np.diag(1e-10 * products.diagonal() + 1e-30))
            self.basis = solve_triangular(factor, others.T, lower=True, check_finite=False).T
        self.values = self._project_series(readings.values)
        self.null_sum: float = float(self.values**2 @ trials.is_logged) + 1e-30
        logged_basis = self.basis[trials.is_logged]
        self.freedoms = readings.count_freedoms(trials.is_logged) - float((logged_basis**2).sum())
        self.sides = [np.sort(x[x > 0]) for x in (trials.positions, -trials.positions)]

    def _project_series(self, series: FloatArray) -> FloatArray:
        return series - self.basis @ (self.basis.T @ series) if self.basis.shape[1] else series

    def compute_gains(self, explained: FloatArray) -> FloatArray:
        """Return the log-likelihood of each `explained` sum of squares, relative to no response."""
        return np.asarray(-self.freedoms / 2 * np.log(np.maximum(1 - explained / self.null_sum, 1e-9)))

    def compute_columns(self, terms: FloatArray, lags: FloatArray) -> FloatArray:
        targets = evaluate_terms(self.trials.positions, terms).sum(axis=1, keepdims=True)
        return self._project_series(self.readings.compute_columns(self.trials, targets, lags))

    def score_lags(self, terms: FloatArray, lags: FloatArray) -> FloatArray:
        columns = self.compute_columns(terms, lags)
        return self.compute_gains(
            (self.values @ columns) ** 2 / (np.einsum("ij,ij->j", columns, columns) + 1e-30)
        )

    def search_lag(self, terms: FloatArray, start: Lag, expected: Lag, step: float) -> Lag:
        """Return the best lag on a grid around `start` that narrows from `step`, or else `expected`.

        The delay is negative if the tuner reports its trials late.
        """
        trial_seconds, floor = self.readings.trial_seconds, self.readings.trial_seconds / 3
        best, limits = _stack_lags(start)[0], 4 * _TIME_CONSTANT_TRIALS[-1] * trial_seconds
        for _ in range(4 * MAX_ITERATION_COUNT):
            lags = best + step * _LAG_OFFSETS * [best[0] + floor, trial_seconds]
            lags = np.vstack([lags.clip((0.0, -trial_seconds), limits), _stack_lags(expected)])
            gains = self.score_lags(terms, lags)
            index = int((gains[:-1] > gains[:-1].max() - 0.05).argmax())
            best = lags[index]
            if gains[:-1].min() > gains[index] - 2 or step < 1e-3:
                break
            if gains[index] < gains[0] + 0.5 or np.abs(_LAG_OFFSETS[index]).max() < 1:
                step /= 2.5
        return Lag(*best.tolist()) if gains[index] > gains[-1] + LAG_PENALTY else expected

    def search_wide_lags(self, start: CurveStart) -> Lag:
        trial_seconds = self.readings.trial_seconds
        delays = np.unique(
            np.maximum(start.lag.delay + trial_seconds * np.arange(-1.5, 1.0, 1 / 3), -trial_seconds)
        )
        grid = [
            (trials * trial_seconds, delay) for trials in _TIME_CONSTANT_TRIALS for delay in delays.tolist()
        ]
        lags = np.vstack([_stack_lags(start.expected_lag, start.lag), grid])
        return Lag(*lags[self.score_lags(start.terms, lags).argmax()].tolist())

    def select_terms(self, terms: FloatArray, lag: Lag) -> tuple[FloatArray, float]:
        """Return the best terms near `terms` with their coefficients, and the sum of squares explained."""
        candidates = _list_candidate_terms(_normalize_terms(terms), self.sides)
        targets = evaluate_terms(self.trials.positions, candidates)
        columns = self._project_series(self.readings.compute_columns(self.trials, targets, _stack_lags(lag)))
        products = np.empty((len(candidates) + 1,) * 2)
        products[:-1, :-1], products[-1, -1] = columns.T @ columns, self.null_sum
        products[-1, :-1] = products[:-1, -1] = self.values @ columns
        count = min(self.freedoms, int(self.mark_active_readings(lag).sum()))
        max_count = min(max(int(count / MIN_READINGS_PER_TERM), 1), MAX_TERM_COUNT)
        penalties = TERM_PENALTY + KNEE_PENALTY * (candidates[:, KNEE] > 0)
        results = [self._select_columns(products, penalties, np.arange(len(terms)), max_count)]
        if len(results[0][1]) > MAX_SIMPLE_TERM_COUNT:
            continuous = np.where(candidates[:, SHAPE] == STEP, np.inf, penalties)
            start = self._select_columns(products, continuous, np.arange(0), max_count)[1]
            results.append(self._select_columns(products, penalties, start, max_count))
        _, indexes, coefficients, explained = max(results, key=lambda result: result[0])
        candidates[indexes, HIGH:] *= coefficients[:, None]
        return candidates[indexes], explained

    def _select_columns(
        self, products: FloatArray, penalties: FloatArray, start: NDArray[np.int64], max_count: int
    ) -> tuple[float, NDArray[np.int64], FloatArray, float]:
        """Return the net gain, the selected columns, their coefficients and the sum of squares explained."""
        products, is_selected = products.copy(), np.zeros(len(penalties), bool)
        is_selected[start] = True
        indexes = select_columns(products, penalties, is_selected, self.freedoms, max_count).nonzero()[0]
        explained = self.null_sum - float(products[-1, -1])
        gain = float(self.compute_gains(np.array(explained)) - penalties[indexes].sum())
        return gain, indexes, products[indexes, -1], explained

    def fit_curve(self, start: CurveStart) -> Curve | None:
        """Alternate between the terms and the lag. Return None if the curve does not gain its penalty."""
        if min(self.freedoms, int(self.mark_active_readings(start.lag).sum())) < MIN_READINGS_PER_TERM:
            return None
        terms, lag, step, gain = start.terms, start.lag, 0.15, -math.inf
        if not start.is_lag_known:
            lag, step = self.search_wide_lags(start), 0.4
        for iteration in range(MAX_ITERATION_COUNT):
            lag = self.search_lag(terms, lag, start.expected_lag, step)
            terms, explained = self.select_terms(terms, lag)
            if not explained > 0:
                return None
            previous, gain, step = gain, float(self.compute_gains(np.array(explained))), max(step / 2, 0.05)
            # A response below the noise has no detail to resolve.
            if gain < previous + 1 or (not iteration and 2 * explained < self.null_sum):
                break
        # A few trials can match a large residual by chance, however calm the other readings are.
        is_active = self.mark_active_readings(lag)
        values = self.values[is_active]
        residuals = values - self.compute_columns(terms, _stack_lags(lag))[is_active, 0]
        freedoms = len(values) * self.freedoms / self.trials.is_logged.sum() - len(terms)
        total = float(values @ values)
        ratio = total / max(float(residuals @ residuals), 1e-9 * total, 1e-300)
        gain = min(gain, freedoms / 2 * math.log(max(ratio, 1.0)))
        penalty = start.penalty + LAG_PENALTY * (lag != start.expected_lag)
        if freedoms < MIN_READINGS_PER_TERM or _bound_gain(values, residuals, len(terms)) < penalty:
            return None
        if gain < penalty + TERM_PENALTY * (len(terms) - 1) + KNEE_PENALTY * np.count_nonzero(terms[:, KNEE]):
            return None
        targets = evaluate_terms(self.trials.positions, terms).sum(axis=1)[self.trials.positions != 0]
        variance = float(targets.var()) / (1 + 2 * lag.time_constant / self.readings.trial_seconds)
        score = math.sqrt(freedoms * math.expm1(2 * gain / freedoms))
        model = self.readings.fits[0].model
        shape = model.own_shape if lag == model.own_lag else None
        return Curve(lag, terms.tobytes(), float(np.abs(targets).max()), variance, score, len(values), shape)

    def mark_active_readings(self, lag: Lag) -> NDArray[np.bool_]:
        """Mark the readings at which a trial away from neutral has arrived after the delay of `lag`."""
        indexes = self.trials.starts.searchsorted(self.readings.times - lag.delay) - 1
        return np.asarray(self.trials.positions[indexes] != 0)

    def is_better(self, new: Curve | None, old: Curve) -> bool:
        """Return whether these readings refute `old`, which rests on more of them, in favor of `new`."""
        explained = []
        for curve in (new, old):
            column = (
                self.compute_columns(curve.get_terms(), _stack_lags(curve.lag))[:, 0]
                if curve
                else 0 * self.values
            )
            explained.append(column @ (2 * self.values - column))
        new_gain, old_gain = self.compute_gains(np.array(explained)).tolist()
        return bool(new_gain - old_gain > LAG_PENALTY + TERM_PENALTY * len(new.get_terms() if new else ()))


def fit_curves(
    readings: StackedReadings, known: Mapping[LogKey, Curve], starts: Mapping[LogKey, CurveStart]
) -> tuple[dict[LogKey, Curve], float]:
    """Search from each of `starts` in turn, and add, replace or drop that curve among the `known` ones.

    Returns the curves, and the factor by which they have lowered the residual variance.
    """
    curves, logged = dict(known), {log.key for fit in readings.fits for log in fit.segment.logs}
    trials = {key: readings.list_trials(key) for key in logged & {*known, *starts}}

    def compute_columns(key: LogKey) -> FloatArray:
        targets = evaluate_terms(trials[key].positions, curves[key].get_terms())
        return readings.compute_columns(trials[key], targets, _stack_lags(curves[key].lag))

    columns = {key: compute_columns(key) for key in known if key in logged}
    for key, start in starts.items():
        columns.pop(key, None)
        others = np.column_stack([np.empty((len(readings.times), 0)), *columns.values()])
        search, old = _Search(readings, trials[key], others), curves.pop(key, None)
        curve = search.fit_curve(start)
        if old and old.reading_count > trials[key].is_logged.sum() and not search.is_better(curve, old):
            curve = old
        if curve:
            curves[key] = curve
            columns[key] = compute_columns(key)
    residuals = readings.values - sum(column.sum(axis=1) for column in columns.values())
    return curves, float(readings.residuals @ readings.residuals / (residuals @ residuals + 1e-30))
