"""Estimates the steady-state effect of each push, and the lag, from all recordings of one target."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.model import kalman
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.diagnosis.cases import Target
from vantra.diagnosis.directions import Direction
from vantra.diagnosis.recordings import Recording
from vantra.experiment.lag import FloatArray, Lag

# A noise model is the sweep's spectrum or a generic one, plus one of these variances from unheld neighbors.
_EXPOSURE_VARIANCES = (0.0, 1.0, 8.0)
# A lag replaces the expected one if it lowers the chi-square by this much: the 99% point for 2 parameters.
LAG_CHANGE_CHI_SQUARE = 9.2
MAX_LAG_STEPS = 6
# The weight of the sweep's noise unit in the estimate of the noise level, in degrees of freedom.
NOISE_UNIT_WEIGHT = 4
# A sensor that repeats this fraction of its readings is coarse, so a constant series is not a stuck sensor.
COARSE_REPEAT_FRACTION = 0.3
# A push with less information, in readings, has no estimate.
MIN_INFORMATION = 0.01
RIDGE = 1e-9


class Estimates(NamedTuple):
    """Effects in the channel's unit."""

    pushes: list[Direction]
    effects: FloatArray
    covariance: FloatArray
    lag: Lag
    has_readings: bool = True  # Pulses that are too short for `lag` have readings, but no estimate.

    def get_results(self) -> dict[Direction, tuple[float, float]]:
        """Return each push's effect and its standard error."""
        results = zip(self.effects.tolist(), np.sqrt(np.diag(self.covariance)).tolist(), strict=True)
        return dict(zip(self.pushes, results, strict=True))


class Segment(NamedTuple):
    """One series, with times from its start and values in noise units."""

    times: FloatArray
    values: FloatArray
    edges: FloatArray
    assignment: FloatArray  # For each pulse, 1 in the column of its push.
    spreads: FloatArray  # The standard deviation that each push adds.

    def compute_responses(self, lag: Lag) -> FloatArray:
        """Return, for each push, the response to its pulses if its steady-state effect is 1."""
        steps = lag.compute_step_responses(self.times, self.edges.ravel())
        return self.assignment.T @ (steps[::2] - steps[1::2])


class _Fit(NamedTuple):
    """One row per candidate."""

    effects: FloatArray
    information: FloatArray
    residual_squares: FloatArray


def estimate_effects(target: Target, recordings: Sequence[Recording], lag: Lag) -> Estimates:
    """`recordings` must have the target's channel. `lag` is the expected one, and final for a level."""
    pushes = sorted({push for recording in recordings for push in recording.get_measured_pushes()})
    segments = build_segments(target, recordings, pushes, lag)
    if not segments:
        return Estimates([], np.zeros(0), np.zeros((0, 0)), lag, has_readings=False)
    if target.moment == "variance":
        effects, covariance = _estimate_deviations(segments, lag)
        is_estimated = np.isfinite(effects)
    else:
        effects, covariance, variance, lag = _estimate_means(target, segments, lag)
        is_estimated = np.diag(covariance) < 1 / MIN_INFORMATION
        covariance = variance * covariance
    unit = target.summary.noise_unit
    return Estimates(
        list(itertools.compress(pushes, is_estimated)),
        unit * effects[is_estimated],
        unit**2 * covariance[np.ix_(is_estimated, is_estimated)],
        lag,
    )


def build_segments(
    target: Target, recordings: Sequence[Recording], pushes: list[Direction], lag: Lag
) -> list[Segment]:
    own_lag, segments, push_spreads = target.summary.own_lag, [], dict(target.spreads)
    spreads = np.array([push_spreads.get(push, 0.0) for push in pushes]) / target.summary.noise_unit
    # The transient from the time before the series is a sum of exponentials only after every delay.
    first_time = 1.5 * max(own_lag.delay, lag.delay) + own_lag.time_constant / 2
    for recording in recordings:
        series = recording.series[target.channel.id]
        times = np.array(series.times) - series.start
        values = np.array(series.values)[times > first_time] / target.summary.noise_unit
        if len(values) > 2:
            assignment = np.eye(len(pushes))[[pushes.index(push) for push in recording.get_measured_pushes()]]
            edges = np.array(recording.edges) - series.start
            segments.append(
                Segment(times[times > first_time], values - values[-1], edges, assignment, spreads)
            )
    varying = [segment for segment in segments if segment.values.any()]
    repeats = [np.mean(np.diff(segment.values) == 0) for segment in varying]
    return segments if varying and np.median(repeats) > COARSE_REPEAT_FRACTION else varying


def _estimate_means(
    target: Target, segments: list[Segment], lag: Lag
) -> tuple[FloatArray, FloatArray, float, Lag]:
    """Return the effects, their covariance for noise of unit variance, that variance, and the lag."""
    weights, log_determinants, counts = zip(
        *(compute_weights(target, segment, lag) for segment in segments), strict=True
    )
    fit = _fit_candidates(segments, weights, [lag])
    degrees_of_freedom = max(sum(counts) - np.linalg.matrix_rank(fit.information[0], 1e-6, True), 0)

    def estimate_variance(residual_squares: FloatArray) -> FloatArray:
        return (residual_squares + NOISE_UNIT_WEIGHT) / (degrees_of_freedom + NOISE_UNIT_WEIGHT)

    def select_noise_model(fit: _Fit) -> int:
        """Maximize the restricted likelihood."""
        deviances = sum(log_determinants) + np.linalg.slogdet(fit.information)[1]
        deviances += (degrees_of_freedom + NOISE_UNIT_WEIGHT) * np.log(
            estimate_variance(fit.residual_squares)
        )
        return int(np.argmin(deviances))

    model = select_noise_model(fit)
    for step in range(0 if target.horizon_seconds else MAX_LAG_STEPS):
        lags = _list_nearby_lags(lag, target)
        squares = _fit_candidates(segments, [x[model] for x in weights], lags).residual_squares
        gain = (squares[0] - squares.min()) / max(estimate_variance(squares.min()), 1.0)
        if gain < (1.0 if step else LAG_CHANGE_CHI_SQUARE + np.sqrt(8 * fit.effects.shape[1])):
            break
        lag = lags[int(squares.argmin())]
        fit = _fit_candidates(segments, weights, [lag])
        model = select_noise_model(fit)
    variance = max(float(estimate_variance(fit.residual_squares[model])), 1.0)
    return fit.effects[model], np.linalg.inv(fit.information[model]), variance, lag


def _list_nearby_lags(lag: Lag, target: Target) -> list[Lag]:
    """Return `lag` first. The steps are small, large, and along a constant sum of its two parts."""
    time_constant, delay, trial = lag.time_constant, lag.delay, target.trial_seconds
    step = max(time_constant, trial)
    changes = [(factor * step, 0.0) for factor in (0, -1, -0.4, -0.1, -0.025, 0.025, 0.1, 0.4, 1, 3)]
    changes += [(0.0, -trial), (0.0, trial), (0.0, 2 * trial), (0.0, 3 * trial)]
    changes += [(-shift, shift) for shift in (-step / 8, step / 8, time_constant / 2, time_constant)]
    lags = (Lag(max(time_constant + a, 0.0), max(delay + b, 0.0)) for a, b in changes)
    return list(dict.fromkeys((*lags, target.summary.own_lag)))


def compute_weights(
    target: Target, segment: Segment, lag: Lag, removes_drift: bool = True
) -> tuple[FloatArray, FloatArray, int]:
    """Return each noise model's precision matrix and log determinant, and the degrees of freedom.

    The level and the transient of the hold's start are projected out, and by default a linear drift.
    """
    own_seconds, trial, times = target.summary.own_lag.time_constant, target.trial_seconds, segment.times
    # A spread need not have the lag of the mean.
    spreads = np.maximum(*(segment.spreads @ segment.compute_responses(x) for x in (Lag(0.0), lag)))
    extras = np.outer(np.arange(3) == kalman.SPIKES, spreads**2)
    time_constants = [factor * own_seconds for factor in (0.75, 1, 1.33)]
    if not 0.7 * own_seconds < lag.time_constant < 1.5 * own_seconds:
        time_constants.append(lag.time_constant)
    elapsed = times - times[0]
    columns = [np.exp(-elapsed / x) for x in time_constants if x > trial / 12] + [elapsed] * removes_drift
    columns = columns[: len(times) - 2]
    filters = [
        kalman.build_filter(
            times / trial,
            np.array([*spectrum, max(lag.time_constant / trial, 0.01)]),
            extras + np.outer(np.arange(3) == kalman.EXPOSURE, np.full(len(times), variance)),
        )
        for spectrum in (target.summary.spectrum, INITIAL_SPECTRUM)
        for variance in _EXPOSURE_VARIANCES
    ]
    # The first innovation only determines the level.
    whiteners = np.array([kalman.whiten_series(rows, np.eye(len(times)))[1:] for rows in filters])
    bases, triangles = np.linalg.qr(whiteners @ np.reshape(columns, (-1, len(times))).T)
    log_determinants = 2 * np.log(np.abs(triangles.diagonal(0, 1, 2)) + RIDGE).sum(axis=1)
    log_determinants -= 2 * np.log(whiteners.diagonal(1, 1, 2)).sum(axis=1)
    whiteners -= bases @ (bases.mT @ whiteners)
    return whiteners.mT @ whiteners, log_determinants, len(times) - 1 - len(columns)


def _fit_candidates(segments: list[Segment], weights: Sequence[FloatArray], lags: list[Lag]) -> _Fit:
    """Solve by generalized least squares, for several `lags` or for several `weights` of each segment."""
    products: FloatArray = np.zeros((1, 1, 1))
    for segment, weight in zip(segments, weights, strict=True):
        design = np.array([segment.compute_responses(lag) for lag in lags])
        rows = np.concatenate([design, np.broadcast_to(segment.values, design[:, :1].shape)], axis=1)
        products = products + rows @ weight @ rows.mT
    information = products[:, :-1, :-1] + RIDGE * np.eye(segments[0].assignment.shape[1])
    effects = np.linalg.solve(information, products[:, :-1, -1:])[:, :, 0].astype(float)
    residual_squares = products[:, -1, -1] - (effects * products[:, -1, :-1]).sum(axis=1)
    return _Fit(effects, information, np.maximum(residual_squares, 0.0))


def _estimate_deviations(segments: list[Segment], lag: Lag) -> tuple[FloatArray, FloatArray]:
    """Return each push's change of the standard deviation, or NaN, from differences within its pulses."""
    sums = np.zeros((2, segments[0].assignment.shape[1] + 1))  # The last column is neutral.
    for segment in segments:
        phases = np.searchsorted(segment.edges.ravel() + lag.delay, segment.times)
        is_within = (phases[1:] == phases[:-1]) & (phases[1:] > 0)
        for row, terms in enumerate((is_within, is_within * np.diff(segment.values) ** 2 / 2)):
            totals = np.bincount(phases[1:], terms, segment.edges.size + 1)
            sums[row] += np.append(totals[1::2] @ segment.assignment, totals[::2].sum())
    counts = np.where(sums[0] > 1, sums[0], np.nan)
    variances = np.maximum(sums[1] / counts, 1.0)
    errors = 0.75 * variances / counts  # Successive differences overlap.
    neutral_variance, neutral_error = np.nan_to_num([variances[-1], errors[-1]], nan=1.0)
    return np.sqrt(variances[:-1]) - np.sqrt(neutral_variance), np.diag(errors[:-1]) + neutral_error
