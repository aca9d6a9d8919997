"""Noise models of a held channel: a level, a drift, colored noise and the decay of its own last trials."""

import itertools
from typing import NamedTuple

import numpy as np
from scipy.linalg import solve_triangular

from vantra.experiment.lag import FloatArray

# Variances are relative to the white noise, and durations are trials.
SETTLING_VARIANCE = 1e4
_COLORS = ((0.0, 1.0), (0.5, 8.0), (5.0, 10.0), (100.0, 10.0))  # A variance and a correlation time.
_SETTLINGS: tuple[tuple[tuple[float, ...], tuple[float, ...]], ...] = (  # Time constants and delays.
    ((), ()),
    ((0.3, 0.6, 1.2), (0.0, 1.0)),
    ((0.5, 1.0, 2.0, 4.0, 8.0), (0.0, 2.0)),
    ((0.5, 1.0, 2.0, 4.0, 8.0, 16.0, 32.0), (0.0, 1.0, 2.0, 3.0, 4.0)),
)
_MODELS = tuple(itertools.product(_COLORS, _SETTLINGS))
NOISE_MODEL_COUNT = len(_MODELS)
# They span the others, and select the columns that all models evaluate.
REFERENCE_MODELS = (0, 2, 13)


class Whitener(NamedTuple):
    matrix: FloatArray  # Its rows are independent under the model, and have no level or drift.
    log_determinant: float


def build_whitener(elapsed_trials: FloatArray, model: int) -> Whitener:
    """`elapsed_trials` are the times of at least 3 readings since the start of their hold."""
    (variance, correlation_trials), (time_constants, delays) = _MODELS[model]
    distances = np.abs(elapsed_trials - elapsed_trials[:, None])
    covariance = np.eye(len(elapsed_trials)) + variance * np.exp(-distances / correlation_trials)
    for time_constant, delay in itertools.product(time_constants, delays):
        decay = np.exp(-np.maximum(elapsed_trials - delay, 0.0) / time_constant)
        covariance += SETTLING_VARIANCE * np.outer(decay, decay)
    contrasts = np.linalg.qr(np.vander(elapsed_trials, 2), "complete")[0][:, 2:]
    factor = np.linalg.cholesky(contrasts.T @ covariance @ contrasts)
    matrix = solve_triangular(factor, contrasts.T, lower=True)
    return Whitener(matrix, 2 * float(np.log(factor.diagonal()).sum()))


def compute_log_bayes_factors(explained_fractions: FloatArray, degrees_of_freedom: int) -> FloatArray:
    """Return the evidence for one regressor under Zellner's g-prior, with the best g of at least 10."""
    fractions = np.clip(explained_fractions, 0.0, 1 - 1e-9)
    scales = np.maximum(fractions * (degrees_of_freedom - 1) / (1 - fractions) - 1, 10.0)
    return np.asarray(
        -np.log1p(scales) / 2 - degrees_of_freedom / 2 * np.log1p(-fractions * scales / (1 + scales))
    )


def compute_spread_evidence(residuals: FloatArray, is_held: FloatArray) -> FloatArray:
    """Return, for each row of `is_held`, the log Bayes factor for less spread in its readings than outside.

    The residuals are taken to have a Laplace distribution, so that a single outlier has little weight.
    """
    deviations = np.abs(residuals - np.median(residuals))
    deviations = deviations + 1e-3 * deviations.mean() + 1e-300
    count, held_counts = len(deviations), is_held.sum(axis=-1)
    held_sums, mean = is_held @ deviations, deviations.mean()
    held_means = (held_sums + 1e-3 * mean) / (held_counts + 1e-3)
    other_means = (deviations.sum() - held_sums + 1e-3 * mean) / (count - held_counts + 1e-3)
    gains = held_counts * np.log(mean / held_means) + (count - held_counts) * np.log(mean / other_means)
    penalties = np.log1p(held_counts * (count - held_counts) / count)
    return np.asarray(np.where(held_means < other_means, gains, 0.0) - penalties)
