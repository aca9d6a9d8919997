"""A channel's noise: its shape, its scale and its noise unit."""

import math

import numpy as np

from vantra.detection.evidence import NoiseModel
from vantra.detection.regression import SHAPE_MARGINS, SHAPE_UNIT_VARIANCES, Fit
from vantra.experiment.lag import FloatArray

BLOCK_TRIALS = 6
MIN_BLOCK_COUNT = 3
# One hold with a glitch must not settle the noise shape.
MAX_HOLD_LOG_LIKELIHOOD = 8.0
# Standard errors by which the unit of bursty noise is lowered.
BURST_SCORE = 2.5
ALTERNATION_SCORE = 2.5  # The same for the alternating part, times its standard deviation per pair.
MAX_MEDIAN_RATIO = 1.5  # Of the mean block variance to the median, without bursts.
MAX_BLOCK_COUNT = 96
# Keeps the arithmetic finite on a noiseless channel.
MIN_VARIANCE = 1e-30
# Standard deviations by which a hold's residual variance must exceed the pooled one to replace it.
EXCESS_SCORE = 2.3
MAX_TAIL_FACTOR = 2.0  # On the variance of an estimate, for an uncertain noise shape.
# Mostly white noise is the more common kind; one hold of data outweighs this preference.
_DEFAULT_LOG_PRIOR = -np.minimum(8 * np.log(SHAPE_UNIT_VARIANCES), 3.0)


def add_fit(noise: NoiseModel, fit: Fit) -> None:
    """Update the shapes' restricted likelihoods. The hold's own scale is profiled out."""
    scores = -(fit.degrees_of_freedom * np.log(fit.residual_sums + MIN_VARIANCE) + fit.log_determinants) / 2
    scores = np.maximum(scores - scores.max(), -MAX_HOLD_LOG_LIKELIHOOD) + (
        noise.log_likelihoods or _DEFAULT_LOG_PRIOR
    )
    noise.log_likelihoods = (scores - scores.max()).tolist()


def add_differences(noise: NoiseModel, differences: FloatArray) -> None:
    """Record changes between consecutive trials, measured while all noisy neighbors held."""
    block_count = round(len(differences) / BLOCK_TRIALS)
    if block_count:
        blocks = np.arange(len(differences)) * block_count // len(differences)
        variances = np.bincount(blocks, differences**2 / 2) / np.bincount(blocks)
        earlier, later = differences[:-1], differences[1:]
        noise.change_pair_count += len(later)
        noise.change_correlation_sum += float(
            2 * len(later) * (earlier @ later) / (earlier @ earlier + later @ later + MIN_VARIANCE)
        )
        combined = noise.block_variances + variances.astype("<f4").tobytes()
        noise.block_variances = combined[: 4 * MAX_BLOCK_COUNT]
        if count_blocks(noise) >= MIN_BLOCK_COUNT:
            _update_unit(noise)


def count_blocks(noise: NoiseModel) -> int:
    return len(noise.block_variances) // 4


def compute_typical_variance(noise: NoiseModel) -> float:
    """Return the squared noise unit between bursts."""
    if not is_calibrated(noise):
        return 0.0
    variances = np.sort(np.frombuffer(noise.block_variances, "<f4"))
    return min(noise.unit_variance, MAX_MEDIAN_RATIO * float(variances[len(variances) // 2]))


def is_calibrated(noise: NoiseModel) -> bool:
    return noise.unit_variance > 0


def _compute_steady_fraction(noise: NoiseModel) -> float:
    """Return an upper bound on the variance of changes over two trials, relative to one trial, up to 1.

    The rest alternates from trial to trial. It stems from a periodic job, which may not last.
    """
    count = noise.change_pair_count
    return min(1.0, 2 + 2 * noise.change_correlation_sum / count + ALTERNATION_SCORE / math.sqrt(count))


def _update_unit(noise: NoiseModel) -> None:
    """Estimate the noise unit, and a lower bound that discounts a few dominant bursts.

    An overestimate would enlarge the smallest effect of interest and so cause misses.
    """
    variances = np.sort(np.frombuffer(noise.block_variances, "<f4")).astype(float) + MIN_VARIANCE
    count = len(variances)
    # One outlier can span two blocks.
    variances = np.minimum(variances, max(variances[-3], 5 * variances[count // 2]))
    noise.unit_variance = float(variances.sum() / count)
    # Gaussian noise gives a squared coefficient of variation of 3 / BLOCK_TRIALS.
    excess = max(0.0, variances @ variances / count / noise.unit_variance**2 - 1 - 5 / BLOCK_TRIALS)
    noise.unit_lower_bound = math.sqrt(
        noise.unit_variance
        * _compute_steady_fraction(noise)
        * math.exp(-BURST_SCORE * math.sqrt(excess / count))
    )


def compute_shape_weights(noise: NoiseModel) -> FloatArray:
    """Return the posterior probability of each noise shape."""
    weights: FloatArray = np.exp(noise.log_likelihoods or _DEFAULT_LOG_PRIOR)
    return weights / float(weights.sum())


def carry_over_noise(noise: NoiseModel) -> NoiseModel:
    """Start a new sweep: the shape becomes a prior that fresh data can overrule; the scale is dropped."""
    return NoiseModel(np.log(compute_shape_weights(noise) + 1e-3).tolist())


def estimate_coefficients(noise: NoiseModel, fit: Fit) -> tuple[FloatArray, FloatArray]:
    """Return the coefficients and their variances, averaged over the noise shapes.

    The pooled scale applies unless this fit's residuals contradict it.
    """
    weights, freedom = compute_shape_weights(noise), fit.degrees_of_freedom
    scales = (fit.residual_sums + MIN_VARIANCE) / max(freedom - 4, 1e-9)
    if is_calibrated(noise):
        pooled = noise.unit_variance / SHAPE_UNIT_VARIANCES
        ratio = float(weights @ (fit.residual_sums / pooled)) / max(freedom, 1.0)
        spread = math.sqrt(2 / max(freedom, 1.0))
        if ratio < 1 + EXCESS_SCORE * spread:
            ratio = min(1.0, ratio * math.exp(2 * spread) + spread**2)
        scales = pooled * ratio
    coefficients, scales = weights @ fit.coefficients, scales * SHAPE_MARGINS
    variances = fit.variances * scales[:, None]
    means = weights @ variances
    # While the shape is uncertain, the error has heavier tails than a normal one of the mean variance.
    tail_variances = np.minimum(weights @ variances**2 / means, MAX_TAIL_FACTOR * means)
    return coefficients, tail_variances + weights @ (fit.coefficients - coefficients) ** 2
