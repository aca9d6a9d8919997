"""Measure a channel's lag from the loop's own transients, which far exceed the noise."""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.evidence import MAX_LAG_ERROR, ChannelModel
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# Quality is the transient's norm over the residual's standard deviation.
MIN_QUALITY = 8.0
# A lag far above the declared one needs this quality.
MIN_SURPRISE_QUALITY = 25.0
# Near-differencing keeps drift and level shifts from resembling a slow transient.
PREWHITENING = 0.9
# At `MAX_LAG_ERROR`; a lag that is known better needs fewer.
SETTLING_TIME_CONSTANTS = 3.0
# The start of a hold shows the delay only to within a trial, so it never ends the estimation.
MAX_SETTLING_QUALITY = 40.0
FINAL_QUALITY = 100.0
# Log-likelihood that excluding one more reading at the start of the hold must gain.
EXCLUSION_PENALTY = 8.0


def get_own_lag(model: ChannelModel) -> Lag:
    """Return the lag of the channel's response to its own loop."""
    return model.measured_lag or Lag(model.configuration.lag_seconds)


def get_coupling_lag(model: ChannelModel) -> Lag:
    """Return the lag assumed for neighbors, whose path may be slower than the loop's own."""
    declared = model.configuration.lag_seconds
    if model.measured_lag is None:
        return Lag(1.25 * declared)
    lag = model.measured_lag
    return Lag(max(lag.time_constant, declared / 2 - lag.delay), lag.delay)


def compute_settling_seconds(model: ChannelModel) -> float:
    """Return the wait after which the rest of the loop's own transient can be fitted instead."""
    lag = get_own_lag(model)
    time_constants = max(1.0, SETTLING_TIME_CONSTANTS + math.log(model.lag_error / MAX_LAG_ERROR) / 2)
    return lag.delay + time_constants * lag.time_constant


@compile_kernel
def score_lags(
    times: FloatArray, values: FloatArray, pulses: FloatArray, time_constants: FloatArray, delays: FloatArray
) -> tuple[float, float, float]:
    """Return the best time constant and delay of a grid, and the fit's quality.

    The model is a line, a decay from time 0, and a response to each (start, end) row of `pulses`.
    """
    best = (np.inf, 0.0, 0.0, 0.0)
    sample_count, row_count = len(times), len(pulses) + 4
    rows = np.empty((row_count, sample_count))
    for delay in delays:
        first = 0
        while first < sample_count and times[first] < min(delay, pulses[0, 0] if len(pulses) else delay):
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
            if score < best[0] - 1e-3:
                best = (score, time_constant, delay, np.sqrt(explained * freedom / norm))
    return best[1], best[2], best[3]


def _starts_with_transient(values: FloatArray) -> bool:
    changes = np.sort(np.abs(values[1:] - values[:-1]))
    return bool(abs(values[1] - values[-1]) > MIN_QUALITY * changes[len(changes) // 4])


def _search_lag(
    times: FloatArray, values: FloatArray, own_pulses: FloatArray, declared: float, trial_seconds: float
) -> tuple[Lag, float]:
    """Return the best lag on a grid that is refined step by step, and its quality."""
    if len(times) < 8 or not (len(own_pulses) or _starts_with_transient(values)):
        return Lag(0.0), 0.0
    duration = float(times[-1])
    max_delay = min(duration / 3, 2 * declared + (12 if len(own_pulses) else 2) * trial_seconds)
    delay_step = max(trial_seconds / 2, max_delay / 24)
    delays = np.arange(0.0, max_delay, delay_step)
    ratio = (25 * duration / trial_seconds) ** (1 / 13)
    time_constants = trial_seconds / 50 * ratio ** np.arange(14.0)
    offsets = np.linspace(-1, 1, 5)
    for _ in range(7):
        time_constant, delay, quality = score_lags(times, values, own_pulses, time_constants, delays)
        if quality < MIN_QUALITY / 2:
            break
        time_constants = time_constant * ratio**offsets
        delays = np.maximum(delay + delay_step * offsets, 0.0) if len(own_pulses) else delays[delays <= delay]
        ratio, delay_step = ratio**0.5, delay_step * 0.6
    if 8 * time_constant < trial_seconds:
        # Without an own pulse, this is a single outlier and not a transient.
        return Lag(0.0, trial_seconds * round(delay / trial_seconds + 0.01)), quality * bool(len(own_pulses))
    return Lag(time_constant, delay), quality


def update_lag(
    model: ChannelModel,
    times: FloatArray,
    values: FloatArray,
    is_undisturbed: NDArray[np.bool_],
    own_pulses: FloatArray,
    trial_seconds: float,
) -> None:
    """Keep the best lag estimate so far. `times` and `own_pulses` count from the start of the hold."""
    limit = FINAL_QUALITY if len(own_pulses) else MAX_SETTLING_QUALITY
    if model.lag_quality >= limit:
        return
    declared, min_quality = model.configuration.lag_seconds, MIN_QUALITY
    lag, quality = _search_lag(times, values, own_pulses, declared, trial_seconds)
    is_surprise = lag.time_constant + lag.delay > 2.5 * declared
    if quality > min_quality and (is_surprise or lag.delay > trial_seconds):
        # A neighbor's coupling can resemble a delayed own response, so it must show without them too.
        min_quality = MIN_SURPRISE_QUALITY if is_surprise else MIN_QUALITY
        selection = times[is_undisturbed], values[is_undisturbed], own_pulses
        quality = min(
            quality, score_lags(*selection, np.array([lag.time_constant or 1e-3]), np.array([lag.delay]))[2]
        )
    if quality > max(min_quality, model.lag_quality):
        model.measured_lag = lag
        # An unexpected delay stays open to replacement by the next own pulse.
        model.lag_quality = min(
            quality, MAX_SETTLING_QUALITY if is_surprise and lag.delay > trial_seconds else limit
        )
        model.lag_error = min(MAX_LAG_ERROR, 1 / quality)
