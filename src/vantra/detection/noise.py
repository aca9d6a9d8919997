"""A channel's noise: its shape, its scale and its noise unit."""

import numpy as np

from vantra.detection.evidence import NoiseModel
from vantra.detection.regression import SHAPE_UNIT_VARIANCES, Fit
from vantra.experiment.lag import FloatArray

BLOCK_TRIALS = 6
MIN_BLOCK_COUNT = 3
MAX_BLOCK_COUNT = 96
# Keeps the arithmetic finite on a noiseless channel.
MIN_VARIANCE = 1e-30
# Mostly white noise is the more common kind; one hold of data outweighs this preference.
_DEFAULT_LOG_PRIOR = -np.minimum(8 * np.log(SHAPE_UNIT_VARIANCES), 3.0)


def add_fit(noise: NoiseModel, fit: Fit) -> None:
    noise.log_determinants = (fit.log_determinants + (noise.log_determinants or 0.0)).tolist()
    noise.residual_sums = (fit.residual_sums + (noise.residual_sums or MIN_VARIANCE)).tolist()
    noise.degrees_of_freedom += fit.degrees_of_freedom


def add_differences(noise: NoiseModel, differences: FloatArray) -> None:
    """Record changes between consecutive trials, measured while all noisy neighbors held."""
    block_count = round(len(differences) / BLOCK_TRIALS)
    if block_count:
        blocks = np.arange(len(differences)) * block_count // len(differences)
        variances = np.bincount(blocks, differences**2 / 2) / np.bincount(blocks)
        combined = noise.block_variances + variances.astype("<f4").tobytes()
        noise.block_variances = combined[-4 * MAX_BLOCK_COUNT :]


def count_blocks(noise: NoiseModel) -> int:
    return len(noise.block_variances) // 4


def is_calibrated(noise: NoiseModel) -> bool:
    return count_blocks(noise) >= MIN_BLOCK_COUNT


def estimate_noise_unit(noise: NoiseModel) -> float:
    """Return the noise unit, biased low where a few bursts dominate it.

    An overestimate would enlarge the smallest effect of interest and so cause misses.
    """
    variances = np.sort(np.frombuffer(noise.block_variances, "<f4")).astype(float) + MIN_VARIANCE
    count = len(variances)
    variances[-1] = min(variances[-1], max(variances[-2], 4 * variances[count // 2]))
    mean = variances.sum() / count
    # Gaussian noise gives a squared coefficient of variation of 3 / BLOCK_TRIALS.
    excess = max(0.0, variances @ variances / count / mean**2 - 1 - 4 / BLOCK_TRIALS)
    return float(np.sqrt(mean * np.exp(-1.5 * np.sqrt(excess / count))))


def compute_shape_weights(noise: NoiseModel) -> FloatArray:
    """Return the posterior probability of each noise shape, by restricted likelihood."""
    log_weights = np.array(noise.log_prior or _DEFAULT_LOG_PRIOR)
    if noise.degrees_of_freedom:
        log_weights -= (noise.degrees_of_freedom * np.log(noise.residual_sums) + noise.log_determinants) / 2
    weights: FloatArray = np.exp(log_weights - log_weights.max())
    return weights / float(weights.sum())


def carry_over_noise(noise: NoiseModel) -> NoiseModel:
    """Start a new sweep: the shape becomes a prior that fresh data can overrule; the scale is dropped."""
    return NoiseModel(log_prior=np.log(compute_shape_weights(noise) + 1e-3).tolist())


def estimate_coefficients(noise: NoiseModel, fit: Fit) -> tuple[FloatArray, FloatArray]:
    """Return the coefficients and their variances, averaged over the noise shapes.

    The pooled scale applies unless this fit's residuals contradict it.
    """
    weights = compute_shape_weights(noise)
    freedom = max(fit.degrees_of_freedom, 1e-3)
    scales = (fit.residual_sums + MIN_VARIANCE) / max(freedom - 2, 1e-3)
    if noise.degrees_of_freedom > 4:
        pooled = np.array(noise.residual_sums) / (noise.degrees_of_freedom - 2)
        ratio = float(weights @ (fit.residual_sums / pooled)) / max(freedom, 1.0)
        spread = np.sqrt(2 / max(freedom, 1.0))
        if ratio < 1 + 1.5 * spread:
            ratio = min(1.0, ratio * np.exp(3 * spread) + spread**2)
        scales = pooled * ratio
    coefficients = weights @ fit.coefficients
    return coefficients, weights @ (fit.variances * scales[:, None] + (fit.coefficients - coefficients) ** 2)
