"""Estimates the steady-state effect of sustained pushes, which may exceed that of short pulses.

A response is the part that short pulses measured, plus a slow part. That is absent, nearly proportional to
the first, or unrelated to it, and it has one of several lags. Each hypothesis is a Gaussian linear model, and
the result is their average by posterior probability.
"""

import itertools
import math
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag
from scipy.special import ndtr

from vantra.diagnosis.cases import Target, compute_harm
from vantra.diagnosis.curves import SAMPLE_COUNT
from vantra.diagnosis.directions import Direction
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.regression import (
    MIN_INFORMATION,
    NOISE_UNIT_WEIGHT,
    RIDGE,
    Estimates,
    Segment,
    build_segments,
    compute_weights,
    estimate_effects,
)
from vantra.experiment.lag import FloatArray, Lag

PROPORTIONAL_PROBABILITY = 0.15
UNRELATED_PROBABILITY = 0.05
# Of a proportional slow part, when a limit is bounded. A small one must be ruled out, not merely unproven.
BOUNDING_PROBABILITY = 0.8
# The prior standard deviation of the slow part relative to the first, and the deviation from
# proportionality relative to that. The latter keeps a check at a small effect a measurement.
RATIO_DEVIATION = 2.0
RATIO_SPREAD = 0.1
# The prior relative error of the first part. Short pulses attribute some of a slow part to it.
FAST_DEVIATION = 0.25
# The slow part of the trials before a hold decays during it. This is its size relative to the largest push's.
TRANSIENT_FRACTION = 0.25
# As fractions of the longest push, with their probabilities. A slower response cannot be told from drift.
_SLOW_LAGS = {Lag(x): 0.2 for x in (1 / 32, 1 / 12, 1 / 5, 1 / 2)}
_SLOW_LAGS |= {Lag(x, index / 8): 0.025 for x in (1 / 32, 1 / 6) for index in range(1, 5)}
# While a slow part is within this deviance of none, lags near the best one join, each with this probability.
MAX_SEARCH_DEVIANCE = 10.0
NEARBY_LAG_PROBABILITY = 0.01
# Once a delayed part is better than none by that deviance, the search follows this many lags. It has local
# optima: the transient of a longer delay can end just when the response to a push begins.
SEARCH_START_COUNT = 4
# A smaller slow part is within the margin of 1.25 tolerances that a limit has anyway.
MIN_SLOW_FRACTION = 0.2
# The fit takes cubic time in a series' length, and more readings do not resolve a slow part better.
MAX_READING_COUNT = 200
# Of a slow part under a push on weak sides, of which short pulses say nothing.
WEAK_SLOW_PROBABILITY = 0.5


class SustainedEstimates(NamedTuple):
    totals: Estimates
    slow_probability: float = 0.0  # Of a slow part that makes an effect larger, or reverses it.
    risk: float = 0.0  # The probability that such a part takes one of `corners` beyond the margin of a limit.
    slow_lag: Lag | None = None  # The most probable one.
    # Samples of the steady-state response as a multiple of that of short pulses.
    gains: FloatArray = np.ones(SAMPLE_COUNT)
    slow_gains: FloatArray = np.ones(SAMPLE_COUNT)  # The same, given that there is a slow part.


class _Posterior(NamedTuple):
    deviance: float
    effects: FloatArray
    covariance: FloatArray
    slow_effects: FloatArray
    slow_lag: Lag | None


def estimate_sustained_effects(
    target: Target,
    recordings: Sequence[Recording],
    short_recordings: Sequence[Recording],
    lag: Lag,
    sample_effects: Callable[[Direction], FloatArray],
    corners: Collection[Direction],
) -> SustainedEstimates:
    """Estimate the last push of each of `recordings`. `lag` and `sample_effects` are of short pulses."""
    unit, all_recordings = target.summary.noise_unit, [*recordings, *short_recordings]
    pushes = sorted({push for recording in all_recordings for push in recording.get_measured_pushes()})
    sustained_pushes = {x.pushes[-1] for x in recordings if build_segments(target, [x], pushes, lag)}
    if target.moment == "variance" or not sustained_pushes:
        return SustainedEstimates(estimate_effects(target, recordings, lag))
    segments = [thin_segment(x) for x in build_segments(target, all_recordings, pushes, lag)]
    tolerance = target.tolerance / unit
    model = _Model(target, segments, lag, np.array([*map(sample_effects, pushes)]) / unit)
    posteriors = model.fit_hypotheses()
    deviances = np.array([x.deviance for x in posteriors])
    weights = np.exp((deviances.min() - deviances) / 2)
    weights /= weights.sum()
    effects = np.array([x.effects for x in posteriors])
    means = weights @ effects
    covariance = np.tensordot(weights, [x.covariance for x in posteriors], 1)
    covariance += (weights * (effects - means).T) @ (effects - means)

    fast_effects = effects - [x.slow_effects for x in posteriors]
    growths = np.abs(effects) - np.maximum(fast_effects * np.sign(effects), 0)
    is_estimated = np.diag(posteriors[0].covariance) < 1 / MIN_INFORMATION
    rows = np.flatnonzero(is_estimated & [push in sustained_pushes for push in pushes])
    is_slow = (growths > MIN_SLOW_FRACTION * np.maximum(np.abs(fast_effects), tolerance))[:, rows].any(axis=1)
    totals = Estimates(
        [pushes[x] for x in rows], unit * means[rows], unit**2 * covariance[rows][:, rows], lag
    )
    errors = np.sqrt([np.diag(x.covariance) for x in posteriors])
    exceedances = ndtr((compute_harm(target.goal, effects) - (1 + MIN_SLOW_FRACTION) * tolerance) / errors)
    risks = is_slow * (exceedances * [push in corners for push in pushes]).max(axis=1)
    slow_lag = min(posteriors, key=lambda x: (x.slow_lag is None, x.deviance)).slow_lag
    gains = model.sample_gains()
    return SustainedEstimates(totals, float(weights @ is_slow), float(weights @ risks), slow_lag, *gains)


def sample_weak_effects(target: Target, recordings: Sequence[Recording], lag: Lag) -> FloatArray | None:
    """Sample the steady-state effect, in tolerances, of the push that each of `recordings` sustains.

    The prior of its slow part is on the scale of the tolerance. Return None if the readings give no estimate.
    """
    pushes = sorted({push for recording in recordings for push in recording.get_measured_pushes()})
    segments = [thin_segment(x) for x in build_segments(target, recordings, pushes, lag)]
    if not segments:
        return None
    model = _Model(target._replace(effects=()), segments, lag, np.zeros((len(pushes), 1)))
    indexes = [pushes.index(recording.get_measured_pushes()[-1]) for recording in recordings]
    weights = np.bincount(indexes, minlength=len(pushes)) / len(indexes)
    fits = [
        (x.deviance, float(weights @ x.effects), float(weights @ x.covariance @ weights))
        for x in model.fit_unrelated()
    ]
    if fits[0][2] > 1 / MIN_INFORMATION:
        return None
    return _sample_mixture(fits) * target.summary.noise_unit / target.tolerance


def _sample_mixture(fits: Sequence[tuple[float, float, float]]) -> FloatArray:
    """Each fit has its deviance, and the mean and variance of the sampled variable."""
    deviances, means, variances = np.array(fits).T
    weights, rng = np.exp((deviances.min() - deviances) / 2), np.random.default_rng(0)
    indexes = rng.choice(len(fits), SAMPLE_COUNT, p=weights / weights.sum())
    return np.asarray(rng.normal(means[indexes], np.sqrt(variances[indexes])))


def thin_segment(segment: Segment) -> Segment:
    step = math.ceil(len(segment.times) / MAX_READING_COUNT)
    return segment._replace(times=segment.times[::step], values=segment.values[::step])


class _Model:
    """The readings of `segments`, in noise units. `samples` has those of each push's short-pulse effect."""

    def __init__(self, target: Target, segments: list[Segment], lag: Lag, samples: FloatArray) -> None:
        self._segments, self._lag, self._push_count = segments, lag, len(samples)
        self._push_seconds = max(float(np.diff(x.edges).max()) for x in segments)
        self._weights, log_determinants, counts = zip(
            *(compute_weights(target, segment, lag) for segment in segments), strict=True
        )
        self._log_determinants = sum(log_determinants)
        self._weight_sum = max(sum(counts) - len(samples), 0) + NOISE_UNIT_WEIGHT
        expected, tolerance = np.median(samples, axis=1), target.tolerance / target.summary.noise_unit
        size = target.compute_size() * tolerance
        spreads = np.hypot(RATIO_SPREAD * (np.abs(expected) + tolerance), samples.std(axis=1))
        transients = TRANSIENT_FRACTION * size * np.eye(len(segments))
        self._priors = [
            (self._build_transform(RATIO_DEVIATION * block_diag(factors, transients)), probability)
            for factors, probability in (
                (np.column_stack([expected, np.diag(spreads)]), PROPORTIONAL_PROBABILITY),
                (size * np.eye(len(samples)), UNRELATED_PROBABILITY),
            )
        ]
        # The variables are the errors of the first part's size and shape, the slow part's relative size
        # and the transients. The last column subtracts the expected response from the readings.
        self._gain_transform = block_diag(
            np.column_stack([FAST_DEVIATION * expected, np.diag(samples.std(axis=1))]),
            RATIO_DEVIATION * expected[:, None],
            RATIO_DEVIATION * transients,
            1.0,
        )
        self._gain_transform[: len(samples), -1] = -expected
        self._slow_lags: list[tuple[FloatArray, float]] = []  # The products and the probability of each.

    def fit_hypotheses(self) -> list[_Posterior]:
        """Return the hypothesis without a slow part first."""
        seconds, pending = self._push_seconds, self._scale_slow_lags()
        posteriors = [self._fit_fast_part(1 - PROPORTIONAL_PROBABILITY - UNRELATED_PROBABILITY)]
        deviances: dict[Lag, float] = {}  # Without the lag's own probability.
        for step in (seconds / 16, seconds / 32, seconds / 32, seconds / 64, 0.0):
            for slow_lag, share in pending.items():
                if slow_lag not in deviances and self._is_slow(slow_lag):
                    products = self._compute_products(slow_lag)
                    fits = [self._fit_hypothesis(slow_lag, products, x, share * p) for x, p in self._priors]
                    deviances[slow_lag] = min(fit.deviance for fit in fits) + 2 * math.log(share)
                    posteriors += fits
                    self._slow_lags.append((products, share))
            excess = min((x.deviance for x in posteriors[1:]), default=math.inf) - posteriors[0].deviance
            if excess > MAX_SEARCH_DEVIANCE:
                break
            ranked = sorted(deviances, key=deviances.__getitem__)
            is_delayed = excess < -MAX_SEARCH_DEVIANCE and ranked[0].delay > ranked[0].time_constant
            pending = {
                Lag(
                    max(best.time_constant + a * step, 0.0), max(best.delay + b * step, 0.0)
                ): NEARBY_LAG_PROBABILITY
                for best in ranked[: SEARCH_START_COUNT if is_delayed else 1]
                for a, b in itertools.product((-1, 0, 1), repeat=2)
            }
        return posteriors

    def fit_unrelated(self) -> list[_Posterior]:
        """Return the hypothesis without a slow part, and then those with an unrelated one."""
        transform, _ = self._priors[-1]
        return [self._fit_fast_part(1 - WEAK_SLOW_PROBABILITY)] + [
            self._fit_hypothesis(x, self._compute_products(x), transform, WEAK_SLOW_PROBABILITY * share)
            for x, share in self._scale_slow_lags().items()
            if self._is_slow(x)
        ]

    def _fit_fast_part(self, probability: float) -> _Posterior:
        transform = self._build_transform(np.zeros((self._push_count + len(self._segments), 0)))
        return self._fit_hypothesis(None, self._compute_products(self._lag), transform, probability)

    def _scale_slow_lags(self) -> dict[Lag, float]:
        return {
            Lag(x.time_constant * self._push_seconds, self._lag.delay + x.delay * self._push_seconds): share
            for x, share in _SLOW_LAGS.items()
        }

    def _is_slow(self, slow_lag: Lag) -> bool:
        return slow_lag.total_seconds > self._lag.total_seconds + self._lag.time_constant

    def sample_gains(self) -> tuple[FloatArray, FloatArray]:
        """Return `gains` and `slow_gains`, over the lags that `fit_hypotheses` has tried."""
        transform, ratio_index = self._gain_transform, self._push_count + 1
        row = np.zeros((1, len(transform.T) - 1))
        row[0, [0, ratio_index]] = FAST_DEVIATION, RATIO_DEVIATION
        fast_transform = np.delete(transform, np.s_[ratio_index:-1], axis=1)
        products = self._compute_products(self._lag)
        deviance, _, _ = self._solve_model(products, fast_transform, 0, row[:, :ratio_index])
        fits = [(deviance - 2 * math.log(1 - BOUNDING_PROBABILITY), 0.0, 0.0)]
        share_sum = sum(share for _, share in self._slow_lags)
        for products, share in self._slow_lags:
            deviance, solution, covariance = self._solve_model(products, transform, 0, row)
            deviance -= 2 * math.log(BOUNDING_PROBABILITY * share / share_sum)
            fits.append((deviance, (row @ solution).item(), covariance.item()))
        return 1 + _sample_mixture(fits), 1 + _sample_mixture(fits[1:] or fits)

    def _build_transform(self, factors: FloatArray) -> FloatArray:
        """The slow parts and the transients are `factors` times independent standard normal variables."""
        return np.asarray(block_diag(np.eye(self._push_count), factors, 1.0))

    def _compute_products(self, slow_lag: Lag) -> FloatArray:
        """Return, per noise model, the weighted products of both parts, the transients and the readings."""
        products: FloatArray = np.zeros((1, 1, 1))
        selectors = np.eye(len(self._segments))
        for selector, segment, weight in zip(selectors, self._segments, self._weights, strict=True):
            transient = 1 - slow_lag.compute_step_responses(segment.times, np.zeros(1))
            parts = (segment.compute_responses(x) for x in (self._lag, slow_lag))
            rows = np.vstack([*parts, selector[:, None] * transient, segment.values])
            products = products + rows @ weight @ rows.T
        return products

    def _fit_hypothesis(
        self, slow_lag: Lag | None, products: FloatArray, transform: FloatArray, probability: float
    ) -> _Posterior:
        count = self._push_count
        slow_rows = transform[count : 2 * count, :-1]
        rows = transform[:count, :-1] + slow_rows
        deviance, solution, covariance = self._solve_model(products, transform, count, rows)
        deviance -= 2 * math.log(probability)
        return _Posterior(deviance, rows @ solution, covariance, slow_rows @ solution, slow_lag)

    def _solve_model(
        self, products: FloatArray, transform: FloatArray, free_count: int, rows: FloatArray
    ) -> tuple[float, FloatArray, FloatArray]:
        """Return the deviance, the variables' means, and the covariance of `rows` times the variables.

        The first `free_count` variables have no prior, and the others a standard normal one.
        """
        products = transform.T @ products @ transform
        precisions = np.where(np.arange(len(transform.T) - 1) < free_count, RIDGE, 1.0)
        information, scores = products[:, :-1, :-1] + np.diag(precisions), products[:, :-1, -1]
        solutions = np.linalg.solve(information, scores[:, :, None])[:, :, 0]
        squares = np.maximum(products[:, -1, -1] - (solutions * scores).sum(axis=1), 0.0)
        variances = (squares + NOISE_UNIT_WEIGHT) / self._weight_sum
        deviances = self._log_determinants + np.linalg.slogdet(information)[1]
        deviances += self._weight_sum * np.log(variances)
        model = int(deviances.argmin())  # The noise model.
        covariance = max(variances[model], 1.0) * rows @ np.linalg.solve(information[model], rows.T)
        return deviances[model], solutions[model], covariance
