"""Size a sender's effects on a channel, with errors that include the uncertainty of the response's shape.

The posterior is a mixture over the channel's own lag, a grid of other lags, and a grid of responses with a
fast and a slow part. An effect is its median, and is within two errors as often as a normal estimate is.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import logsumexp, ndtr, ndtri, softmax

from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.model.events import list_edges
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.pooling import TUNER_MEAN_FRACTION, LookEquations
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.step_response import StepResponse
from vantra.experiment.lag import FloatArray, Lag
from vantra.protocol.verdicts import EXCESS_TRIALS

# The prior. Half of the other lags are within a factor of 2 of the own one.
OWN_LAG_PROBABILITY = 0.5
SLOW_PART_ODDS = 0.02
# An error must hold at any lag, so the own lag keeps only this part of its weight there.
OWN_LAG_ERROR_WEIGHT = 0.05
# The prior deviation of an effect, as a multiple of `min_effect` at its lag or of its estimate.
PRIOR_MULTIPLE = 3.0
# The noise model is uncertain too, most of all at long periods. Errors grow by a factor from the first of
# these, without a lag, to the second. It is halfway at a time constant of `SLOW_TRIALS`.
NOISE_ERROR_FACTORS = (1.15, 1.7)
SLOW_TRIALS = 20
# A slow part is suspected from this probability. Short pushes cannot make even a large one probable, so also
# if a push of `SLOW_TRIALS` is expected to add this fraction of twice `min_effect`. Errors do not grow with
# the effect, so neither does this limit. See journal/bugs/detection/W4.md.
MIN_SLOW_PART_PROBABILITY = 0.1
MIN_EXPECTED_INCREASE = 0.001
# The least error of the part of a slow response that no push has reached. It rests on the shape alone, and
# a controller that rejects a push looks like the start of a large opposite part.
EXTRAPOLATION_ERROR_FRACTION = 0.25
# A grid is narrowed by `ZOOM_FACTOR` while one time constant has this share of its posterior.
MAX_CELL_SHARE = 0.6
ZOOM_FACTOR = 2.5
MAX_GRID_COUNT = 6
MAX_SCORE = 1e4  # No plant fits a lag more precisely, and rounding errors would dominate.
NEGLIGIBLE_PROBABILITY = 1e-4
# Beyond this error of the own shape's gain, a train with pulses of this many time constants measures the
# steady state itself. Three errors then stay within the eighth to which trains size an effect.
MAX_SHAPE_ERROR = 0.04
STEADY_TIME_CONSTANTS = 3.0
_GAIN_SCORES = np.array([0, -0.7, 0.7, -1.4, 1.4, -2.1, 2.1, -2.8, 2.8])  # Of the variants of an own shape.
_QUANTILES = ndtri((np.arange(60) + 0.5) / 60)  # Equally likely values of a standard normal variable.


class SizedResponse(NamedTuple):
    lag: Lag  # The most probable single lag.
    lag_gain: float  # Its log-likelihood, relative to the own lag.
    slow_seconds: float  # The time constant of a further, slow part if there may be one; else 0.
    effects: FloatArray  # By probe, as are the next two.
    errors: FloatArray
    scores: FloatArray  # At `lag`.


class _Shapes(NamedTuple):
    """One row per response shape."""

    lags: FloatArray  # By shape and component.
    log_likelihoods: FloatArray  # With the effects integrated out.
    log_priors: FloatArray
    effects: FloatArray  # By shape and probe, as are the variances.
    variances: FloatArray


class _Axis(NamedTuple):
    points: FloatArray  # Evenly spaced.
    low: float
    high: float
    compute_cdf: Callable[[FloatArray], FloatArray]  # Of the prior. What lies below `low` counts as `low`.


def _compute_cell_priors(axis: _Axis, points: FloatArray, step: float) -> FloatArray:
    edges = np.concatenate([points[:1] - step / 2, (points[1:] + points[:-1]) / 2, points[-1:] + step / 2])
    return np.diff(axis.compute_cdf(edges) * (edges > axis.low))


def _search_grid(
    solve_grid: Callable[[FloatArray], _Shapes], axes: Sequence[_Axis], min_log_posterior: float = -math.inf
) -> _Shapes:
    """Move and narrow a grid over two `axes` until it resolves the posterior or is below the minimum."""
    grid, steps = [x.points for x in axes], [float(x.points[1] - x.points[0]) for x in axes]
    for _ in range(MAX_GRID_COUNT):
        grid = [np.unique(x.clip(axis.low, axis.high)) for x, axis in zip(grid, axes, strict=True)]
        priors = np.outer(*map(_compute_cell_priors, axes, grid, steps))
        shapes = solve_grid(np.stack(np.meshgrid(*grid, indexing="ij"), axis=-1).reshape(-1, 2))
        shapes = shapes._replace(log_priors=shapes.log_priors + np.log(priors.ravel() + 1e-300))
        posterior = (shapes.log_likelihoods + shapes.log_priors).reshape(priors.shape)
        shares, is_resolved = softmax(posterior), True
        for dimension, index in enumerate(np.unravel_index(posterior.argmax(), posterior.shape)):
            axis, center = axes[dimension], grid[dimension][index]
            is_edge = index in (0, len(grid[dimension]) - 1) and axis.low < center < axis.high
            is_coarse = shares.take(index, dimension).sum() > MAX_CELL_SHARE and center > axis.low
            if is_edge or is_coarse:
                steps[dimension] /= 1.0 if is_edge else ZOOM_FACTOR
                grid[dimension], is_resolved = center + steps[dimension] * np.arange(-3, 4), False
        if is_resolved or posterior.max() < min_log_posterior:
            break
    return shapes


def _build_cauchy_cdf(center: float, width: float) -> Callable[[FloatArray], FloatArray]:
    return lambda x: 1 / 2 + np.arctan((x - center) / width) / math.pi


class _Sizer:
    def __init__(
        self,
        channel: ChannelState,
        fits: Sequence[SegmentFit],
        weights: FloatArray,
        sender: int,
        probe_count: int,
    ) -> None:
        self.channel, self.fits, self.weights, self.sender = channel, fits, weights[:, None], sender
        self.probe_count = probe_count
        # Time constants are spaced evenly in the logarithm of their sum with this.
        self.offset = channel.trial_seconds / 3
        self.max_time_constant, self.max_delay = channel.build_lag_family().lags.max(axis=0) * (4, 1.25)

    def solve_shapes(
        self, lags: FloatArray, deviations: FloatArray, log_prior: float, shape: StepResponse | None = None
    ) -> _Shapes:
        """The prior `deviations` are by shape, component and probe."""
        equations = LookEquations(self.fits, [self.sender], lags[None], self.probe_count, shape)
        total = equations.sum_equations(self.weights)[0] / self.channel.model.noise.placebo_factor
        deviations = np.dstack([deviations, TUNER_MEAN_FRACTION * deviations.max(axis=2)])
        scales = deviations.reshape(len(lags), -1) / equations.scale
        # In units of the prior deviations. Rounding can leave an eigenvalue below 0.
        values, vectors = np.linalg.eigh(total[..., :-1] * scales[:, None] * scales[..., None])
        values = 1 + np.maximum(values, 0.0)
        scores = ((total[..., -1] * scales)[:, None] @ vectors)[:, 0]
        loadings = (vectors * scales[..., None]).reshape(*deviations.shape, -1).sum(axis=1)[:, :-1]
        loadings *= equations.scale
        return _Shapes(
            lags,
            (scores**2 / values - np.log(values)).sum(axis=1) / 2,
            np.full(len(lags), log_prior),
            (loadings * (scores / values)[:, None]).sum(axis=2),
            (loadings**2 / values[:, None]).sum(axis=2),
        )

    def compute_deviations(self, time_constants: FloatArray, sizes: FloatArray) -> FloatArray:
        """Return the prior deviations by lag and probe. `sizes` are rough estimates of the effects."""
        excess = np.maximum(time_constants - self.channel.own_lag.time_constant, 0.0)
        factors = 1 + excess[:, None] / self.channel.trial_seconds / EXCESS_TRIALS
        return np.asarray(PRIOR_MULTIPLE * np.maximum(self.channel.min_effect * factors, sizes))

    def solve_single_lags(
        self, lags: FloatArray, sizes: FloatArray, probability: float, shape: StepResponse | None = None
    ) -> _Shapes:
        deviations = self.compute_deviations(lags[:, 0], sizes)
        return self.solve_shapes(lags[:, None], deviations[:, None], math.log(probability), shape)

    def fit_single_lags(self, start: Lag, sizes: FloatArray) -> _Shapes:
        """The axes are the logarithm of the time constant, and the delay."""
        own, offset, trial_seconds = self.channel.own_lag, self.offset, self.channel.trial_seconds

        def solve_grid(points: FloatArray) -> _Shapes:
            lags = np.column_stack([offset * np.expm1(points[:, 0]), points[:, 1]])
            return self.solve_single_lags(lags, sizes, 1 - OWN_LAG_PROBABILITY)

        low, high = 0.0, math.log1p(self.max_time_constant / offset)
        step = max(trial_seconds, min(start.total_seconds / 10, own.total_seconds))
        cdfs = (
            _build_cauchy_cdf(math.log1p(own.time_constant / offset), math.log(2)),
            _build_cauchy_cdf(own.delay, trial_seconds + own.total_seconds / 4),
        )
        axes = (
            _Axis(np.linspace(low, high, 13), low, high, cdfs[0]),
            _Axis(start.delay + step * np.arange(-2, 3), 0.0, self.max_delay, cdfs[1]),
        )
        return _search_grid(solve_grid, axes)

    def fit_slow_parts(
        self, lag: Lag, sizes: FloatArray, log_prior: float, min_log_posterior: float
    ) -> _Shapes:
        """The axes are the logarithm of the slow time constant, and the fast one relative to `lag`."""
        low = math.log(lag.time_constant + 2 * self.channel.trial_seconds)
        high = max(math.log(self.max_time_constant / 2), low + 1)
        deviations = np.vstack([self.compute_deviations(np.array([lag.time_constant]), sizes), 2 * sizes])

        def solve_grid(points: FloatArray) -> _Shapes:
            lags = np.full((len(points), 2, 2), lag.delay)
            lags[:, 0, 0], lags[:, 1, 0] = points[:, 1] * lag.time_constant, np.exp(points[:, 0])
            return self.solve_shapes(lags, np.tile(deviations, (len(points), 1, 1)), log_prior)

        axes = (
            _Axis(np.linspace(low, high, 4), low, high, lambda x: ((x - low) / (high - low)).clip(0, 1)),
            _Axis(
                np.linspace(0, 1, 4),
                0.0,
                float(lag.time_constant > 0),
                lambda x: x.clip(0, 1) ** bool(lag.time_constant),
            ),
        )
        return _search_grid(solve_grid, axes, min_log_posterior)


def _compute_quantile(values: FloatArray, weights: FloatArray, level: float) -> float:
    order = values.argsort()
    return float(
        np.interp(level * weights.sum(), weights[order].cumsum() - weights[order] / 2, values[order])
    )


def summarize_mixture(
    probabilities: FloatArray,
    error_probabilities: FloatArray,
    effects: FloatArray,
    variances: FloatArray,
    sign: float,
) -> tuple[float, float]:
    """Return the median of a mixture of normal distributions, and its error.

    Drift imitates an opposite slow part, so the median keeps a nonzero `sign` unless the mixture excludes it.
    """
    values = (effects[:, None] + np.sqrt(variances)[:, None] * _QUANTILES).ravel()
    weights, has_sign = np.repeat(probabilities, len(_QUANTILES)), values * sign >= 0
    is_used = has_sign | (weights @ has_sign < ndtr(-VISIBLE_SCORE) * weights.sum())
    median = _compute_quantile(values[is_used], weights[is_used], 0.5)
    weights = np.repeat(error_probabilities, len(_QUANTILES))
    return median, _compute_quantile(np.abs(values - median), weights, 2 * ndtr(2) - 1) / 2


def compute_error_factor(time_constant: float, trial_seconds: float) -> float:
    slowness = time_constant / (time_constant + SLOW_TRIALS * trial_seconds)
    return float(np.interp(slowness, (0, 1), NOISE_ERROR_FACTORS))


def has_imprecise_shape(own: OwnLag) -> bool:
    """Return whether the own pulses have shown an immediate part, but only roughly the level after it."""
    return bool(own.shape and own.shape.lagged_fraction != 1 and own.error > MAX_SHAPE_ERROR)


def _list_own_shapes(own: OwnLag) -> list[tuple[StepResponse | None, float]]:
    """Return the own shape, then variants with the same immediate part, each with its probability."""
    if not (own.shape and has_imprecise_shape(own)):
        return [(own.shape, 1.0)]
    fractions = 1 - (1 - own.shape.lagged_fraction) * np.exp(own.error * _GAIN_SCORES)
    shapes = (replace(own.shape, lagged_fraction=x) for x in fractions.tolist())
    return list(zip(shapes, softmax(-(_GAIN_SCORES**2) / 2).tolist(), strict=True))


def _list_longest_pushes(fits: Sequence[SegmentFit], sender: int, probe_count: int) -> FloatArray:
    """Return the width in seconds of each probe's longest pulse."""
    edges = (np.vstack([list_edges(x.segment, sender, probe) for x in fits]) for probe in range(probe_count))
    return np.array([np.diff(x).max(initial=0.0) for x in edges])


def size_response(
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    weights: FloatArray,
    sender: int,
    start: Lag,
    sizes: FloatArray,
    score: float,
    is_confirmed: bool,
) -> SizedResponse:
    """`weights` are by fit. `sizes` are the effects by probe under `start`, and `score` is their largest.

    Until the pair `is_confirmed`, a slow part only widens the errors, because a train expects a single lag.
    """
    is_used = [sender in fit.design.looks["sender"] for fit in fits]
    fits = [fit for fit, x in zip(fits, is_used, strict=True) if x]
    weights = weights[is_used] * min(MAX_SCORE / score, 1.0) ** 2
    sizer, own_lag = _Sizer(channel, fits, weights, sender, len(sizes)), channel.own_lag
    own = [
        sizer.solve_single_lags(
            np.array([(own_lag.time_constant, own_lag.delay)]), sizes, OWN_LAG_PROBABILITY * weight, shape
        )
        for shape, weight in _list_own_shapes(channel.model.own_lag)
    ]
    single = _Shapes(*map(np.concatenate, zip(*own, sizer.fit_single_lags(start, sizes), strict=True)))
    posterior = single.log_likelihoods + single.log_priors
    own_best = int(posterior[: len(own)].argmax())
    best = int(posterior.argmax())
    best = own_best if logsumexp(posterior[: len(own)]) >= posterior[best] else best
    lag = Lag(*single.lags[best, 0].tolist())
    # The best lag stands for all of them, so a slow part has the odds of its prior times what it gains there.
    total = float(logsumexp(posterior))
    log_prior = math.log(SLOW_PART_ODDS) + total - single.log_likelihoods[best]
    # The rebound of a response that a controller rejects can fit a single, delayed lag best.
    fast_lags = [lag, own_lag] if lag.delay > own_lag.delay + 2 * channel.trial_seconds else [lag]
    parts = (sizer.fit_slow_parts(x, np.abs(single.effects[best]), log_prior, total) for x in fast_lags)
    slow = _Shapes(*map(np.concatenate, zip(*parts, strict=True)))
    probabilities = softmax(np.append(posterior, slow.log_likelihoods + slow.log_priors))
    slow_probabilities = probabilities[len(single.lags) :]
    if not is_confirmed:
        probabilities = np.append(softmax(posterior), np.zeros(len(slow.lags)))
    error_probabilities = np.append(
        OWN_LAG_ERROR_WEIGHT * probabilities[: len(own)], probabilities[len(own) :]
    )
    is_kept = probabilities > NEGLIGIBLE_PROBABILITY
    means, variances = (np.concatenate(x)[is_kept].T for x in zip(single[3:], slow[3:], strict=True))
    scores = np.abs(single.effects[best]) / np.sqrt(single.variances[best])
    signs = np.sign(single.effects[best]) * (scores > CERTAIN_SCORE)
    summaries = [
        summarize_mixture(probabilities[is_kept], error_probabilities[is_kept], *x)
        for x in zip(means, variances, signs, strict=True)
    ]
    effects, errors = np.transpose(summaries)
    slow_seconds, push_seconds, probe = 0.0, SLOW_TRIALS * channel.trial_seconds, scores.argmax()
    effect = single.effects[best, probe]
    increases = np.maximum(slow.effects[:, probe] * np.sign(effect), 0.0) - abs(effect)
    increases /= 2 * channel.min_effect
    increase = slow_probabilities @ (increases * -np.expm1(-push_seconds / slow.lags[:, 1, 0]))
    if slow_probabilities.sum() > MIN_SLOW_PART_PROBABILITY or increase > MIN_EXPECTED_INCREASE:
        # Two errors reach the effect with a slow part, until longer pushes have measured or excluded it.
        totals = np.average(slow.effects, axis=0, weights=slow_probabilities)
        errors = np.maximum(errors, np.abs(totals - effects) / 2)
        slow_seconds = float(slow.lags[slow_probabilities.argmax(), 1, 0])
        widths = _list_longest_pushes(fits, sender, len(sizes))
        remainders = np.abs(slow.effects - single.effects[best]) * np.exp(-widths / slow.lags[:, 1, :1])
        errors = np.maximum(errors, EXTRAPOLATION_ERROR_FRACTION * slow_probabilities @ remainders)
    # Averaging leaves this part of a rounding error: the first harmonic of its sawtooth, damped by the noise.
    sensor = channel.model.sensor
    errors = np.hypot(errors, sensor.quantum / math.pi * math.exp(-2 * (math.pi * sensor.dither) ** 2))
    if (shape := channel.model.own_lag.shape) and len(own) > 1:
        slow_seconds = max(slow_seconds, shape.window_seconds + STEADY_TIME_CONSTANTS * shape.time_constant)
    elif shape:  # The mixture has no variants that represent its error.
        errors = np.hypot(errors, probabilities[0] * channel.model.own_lag.error * effects)
        slow_seconds = slow_seconds or shape.window_seconds + shape.time_constant
    return SizedResponse(
        lag,
        float(single.log_likelihoods[best] - single.log_likelihoods[own_best]),
        slow_seconds,
        effects,
        errors * compute_error_factor(lag.time_constant, channel.trial_seconds),
        scores,
    )
