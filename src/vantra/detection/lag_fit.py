"""Fit a delay and a time constant to the loop's own transients in one hold."""

import math
from typing import NamedTuple

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# Near-differencing keeps drift and level shifts from resembling a slow transient.
PREWHITENING = 0.9
# Log-likelihood that excluding one more reading at the start of the hold must gain.
EXCLUSION_PENALTY = 8.0
# Log-likelihood with which one hold overrules all earlier ones.
MAX_PRIOR_PENALTY = 8.0
# Quality is the transient's norm over the residual's standard deviation.
MIN_QUALITY = 8.0


class LagFit(NamedTuple):
    lag: Lag
    quality: float
    score: float  # The penalized negative log-likelihood.


@compile_kernel
def score_lags(
    times: FloatArray,
    values: FloatArray,
    pulses: FloatArray,
    time_constants: FloatArray,
    delays: FloatArray,
    prior_time_constant: float,
    prior_error: float,
) -> tuple[float, float, float, float]:
    """Return the best time constant and delay of a grid, and the fit's quality and score.

    The model is a line, a decay after the delay, and a response to each (start, end) row of `pulses`.
    """
    best = (np.inf, 0.0, 0.0, 0.0)
    sample_count, row_count = len(times), len(pulses) + 4
    rows = np.empty((row_count, sample_count))
    for delay in delays:
        first = 0
        while first < sample_count and times[first] < delay:
            first += 1
        freedom = sample_count - first - row_count
        if freedom < 3:
            continue
        for time_constant in time_constants:
            for sample in range(first, sample_count):
                time = times[sample]
                rows[0, sample], rows[1, sample], rows[-1, sample] = 1.0, time, values[sample]
                rows[2, sample] = np.exp(max((times[first] - time) / time_constant, -40.0))
                for pulse in range(len(pulses)):
                    rise = min(max(time - delay - pulses[pulse, 0], 0.0) / time_constant, 40.0)
                    fall = min(max(time - delay - pulses[pulse, 1], 0.0) / time_constant, 40.0)
                    rows[3 + pulse, sample] = 0.0 if rise == fall else np.exp(-fall) - np.exp(-rise)
            for row in range(row_count):
                for sample in range(sample_count - 1, first, -1):
                    rows[row, sample] -= PREWHITENING * rows[row, sample - 1]
                rows[row, first] *= 1 - PREWHITENING
            explained = norm = 0.0
            for row in range(row_count):  # Modified Gram-Schmidt; the last row becomes the residual.
                norm = 1e-30
                for sample in range(first, sample_count):
                    norm += rows[row, sample] ** 2
                for other in range(row + 1, row_count):
                    product = 0.0
                    for sample in range(first, sample_count):
                        product += rows[row, sample] * rows[other, sample]
                    for sample in range(first, sample_count):
                        rows[other, sample] -= product / norm * rows[row, sample]
                    if row >= min(3, row_count - 2) and other == row_count - 1:
                        explained += product**2 / norm
            score = sample_count / 2 * np.log(norm / freedom) + EXCLUSION_PENALTY * first
            score += min(
                (np.log(time_constant / prior_time_constant) / prior_error) ** 2 / 2, MAX_PRIOR_PENALTY
            )
            if score < best[0] - 1e-3:
                best = (score, time_constant, delay, np.sqrt(explained * freedom / norm))
    return best[1], best[2], best[3], best[0]


def evaluate_lag(times: FloatArray, values: FloatArray, pulses: FloatArray, lag: Lag) -> LagFit:
    grids = np.array([lag.time_constant or 1e-3]), np.array([float(lag.delay)])
    return LagFit(lag, *score_lags(times, values, pulses, *grids, 1.0, math.inf)[2:])


def search_lag(
    times: FloatArray,
    values: FloatArray,
    pulses: FloatArray,
    time_constants: FloatArray,
    delays: FloatArray,
    prior: tuple[float, float],
) -> LagFit:
    """Refine a geometric grid of `time_constants` and a linear grid of `delays` step by step."""
    ratio, delay_step = time_constants[1] / time_constants[0], delays[:2][-1] - delays[0]
    offsets = np.array([-1.0, -0.5, 0.0, 0.5, 1.0])
    for _ in range(9):
        time_constant, delay, quality, score = score_lags(
            times, values, pulses, time_constants, delays, *prior
        )
        if quality < MIN_QUALITY / 2:
            break
        time_constants = time_constant * ratio**offsets
        delays = np.maximum(delay + delay_step * offsets, 0.0) if len(pulses) else delays[delays <= delay]
        ratio, delay_step = ratio**0.55, delay_step * 0.6
    return LagFit(Lag(time_constant, delay), quality, score)


def compute_lag_error(times: FloatArray, values: FloatArray, pulses: FloatArray, lag: Lag) -> float:
    """Return the standard error of the logarithm of the fitted time constant."""
    times, values = times[times >= lag.delay], values[times >= lag.delay]
    step_times = np.append(times[0], pulses + lag.delay)[:, None]
    elapsed = np.clip((times - step_times) / lag.time_constant, 0.0, 40.0)
    decays = np.exp(-elapsed)
    # The responses, and their derivatives by the logarithm of the time constant and by the delay.
    steps = np.array([decays, elapsed * decays, decays * (times >= step_times)])
    responses = np.concatenate([steps[:, :1], steps[:, 2::2] - steps[:, 1::2]], axis=1)

    def whiten(rows: FloatArray) -> FloatArray:
        return np.asarray(rows - PREWHITENING * np.concatenate([rows[..., :1], rows[..., :-1]], axis=-1))

    design, target = (
        whiten(np.vstack([np.ones(len(times)), times / times[-1], responses[0]])),
        whiten(values - values[-1]),
    )
    coefficients = np.linalg.lstsq(design.T, target)[0]
    residuals = target - coefficients @ design
    by_time_constant, by_delay = whiten(coefficients[2:] @ responses[1:])
    others = np.vstack([design, by_delay / (np.abs(by_delay).max() or 1.0)])
    unexplained = by_time_constant - np.linalg.lstsq(others.T, by_time_constant, rcond=1e-9)[0] @ others
    variance = residuals @ residuals / max(len(times) - len(others) - 3, 0.5)
    return math.sqrt(variance / max(unexplained @ unexplained, 1e-12 * variance, 1e-300))
