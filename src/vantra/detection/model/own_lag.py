"""Learn a channel's lag from the loop's own transients, which far exceed the noise.

An own pulse proves that a transient is the loop's. The decay at the start of a hold only gives a
provisional lag, because a burst of noise looks the same.
"""

import copy
import math
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.ndimage import uniform_filter1d

from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.model.responses import compute_responses, list_unit_pulses, repeat_lags
from vantra.detection.model.step_response import StepResponse
from vantra.detection.model.stepwise import select_columns
from vantra.experiment.lag import FloatArray, Lag

# Near-differencing keeps drift and level shifts from resembling a slow transient.
PREWHITENING = 0.75
# The norm of a transient, in standard deviations of the residuals, from which it is not noise.
MIN_QUALITY = 10.0
# Log-likelihood that a delay must gain for each reading that it excludes at the start of the hold.
EXCLUSION_PENALTY = 4.0
FINAL_ERROR = 0.02
MAX_PULSE_COUNT = 6  # More add little precision.
# Log-likelihood that a response to a neighbor's pulse must gain.
NEIGHBOR_PENALTY = 5.0
NEIGHBOR_TIME_CONSTANT_TRIALS = (0.0, 1.0, 3.0, 9.0)
# The variance of the residuals is estimated over this many readings, because neighbors explore for a time.
VARIANCE_WINDOW = 7
MAX_PASS_COUNT = 3
MIN_SPARE_READING_COUNT = 10  # Beyond one for each pulse.
MAX_QUANTUM_RATIO = 1e6  # To the range of the readings. No lag shows below it, and its square stays finite.
INTEGRATING_TRIALS = 120  # A response with a longer time constant is a ramp throughout a default hold.
MIN_RAMP_TRIALS = 1 / 6  # A shorter ramp is a step. It equals the shortest time constant of the search grid.


class OwnLag(msgspec.Struct, array_like=True, frozen=True):
    lag: Lag | None = None
    error: float = 1.0  # Relative, of the time constant.
    is_verified: bool = False  # An own pulse has shown `lag`.
    is_absent: bool = False  # Own pulses showed no response, or the loop does not push.
    was_missed: bool = False  # An experiment showed none.
    is_outdated: bool = False  # It is from an earlier sweep.
    shape: StepResponse | None = None  # If it is not of first order. `lag` then approximates it.
    is_assumed: bool = False  # It is outdated, and applies because its loop does not push in this sweep.
    assumed_since: float | None = None  # The service time at which a sweep first assumed it.
    # The verified `lag` and `error` that `shape` has replaced. They apply again if it is refuted.
    replaced_estimate: tuple[Lag, float] | None = None
    is_integrating: bool = False  # The channel ramps during own pulses, and keeps its level after them.

    @property
    def is_final(self) -> bool:
        return self.is_verified and not self.is_outdated and self.error < FINAL_ERROR


class _Fit(NamedTuple):
    lag: Lag
    residual_sum: float
    quality: float
    residuals: FloatArray


def _prewhiten(series: FloatArray) -> FloatArray:
    return np.asarray(series[1:] - PREWHITENING * series[:-1])


def compute_weights(residuals: FloatArray, min_variance: float) -> FloatArray:
    """Give less weight to stretches whose `residuals` are several times those of the calmest quarter."""
    variances = uniform_filter1d(residuals**2, VARIANCE_WINDOW, mode="mirror")
    limit = 4 * max(float(np.sort(variances)[len(variances) // 4]), min_variance) + 1e-20
    return np.asarray(np.sqrt(limit / np.maximum(variances, limit)))


class _Transients:
    """A line, a decay from the start of the hold, own `pulses` and `others`, fitted to `values`."""

    def __init__(
        self, times: FloatArray, values: FloatArray, pulses: FloatArray, min_variance: float
    ) -> None:
        self.times, self.min_variance = times, min_variance
        self.pulses = list_unit_pulses(np.vstack([[-np.inf, 0.0], pulses]))
        self.fixed = _prewhiten(np.column_stack([np.ones(len(times)), times / times[-1], values])).T
        self.weights = np.ones(len(times) - 1)
        self.is_delay_fitted = True

    def _compute_columns(self, pulses: FloatArray, lags: FloatArray) -> FloatArray:
        return _prewhiten(compute_responses(self.times, pulses, repeat_lags(lags, len(pulses))))

    def select_neighbors(self, pulses: FloatArray, lags: FloatArray, own_lags: FloatArray) -> None:
        """Include the responses to the neighbors' `pulses` under `lags` that no own response explains."""
        own = np.column_stack([self._compute_columns(self.pulses, own_lags), self.fixed[-3:-1].T])
        columns = self._compute_columns(list_unit_pulses(pulses), lags)
        weights = self.weights * (self.times[:-1] > own_lags[:, 1].max())
        series, own = np.column_stack([columns, self.fixed[-1]]) * weights[:, None], own * weights[:, None]
        series -= own @ np.linalg.solve(own.T @ own + 1e-9 * np.eye(own.shape[1]), own.T @ series)
        freedoms = float(np.count_nonzero(weights) - own.shape[1])
        if freedoms >= 8:
            penalties = np.full(columns.shape[1], NEIGHBOR_PENALTY)
            is_selected = select_columns(
                series.T @ series, penalties, penalties < 0, freedoms, int(freedoms / 3)
            )
            self.fixed = np.vstack([columns[:, is_selected].T, self.fixed[-3:]])

    def include_imitations(self, neighbor_pulses: FloatArray, lag: Lag) -> None:
        """Include what could pass for an own response under `lag`.

        That is the undelayed response to a neighbor's pulse at that time, and a rise whose fall is not read.
        """
        edges = self.pulses[1:, 1:3] + lag.delay
        is_overlapping = (neighbor_pulses[:, 0] < edges[:, 1:]) & (neighbor_pulses[:, 1] > edges[:, :1])
        pulses = np.vstack(
            [neighbor_pulses[is_overlapping.any(axis=0)], edges[edges[:, 1] >= self.times[-1]]]
        )
        if len(pulses):
            columns = self._compute_columns(list_unit_pulses(pulses), np.array([(lag.time_constant, 0.0)]))
            self.fixed = np.vstack([columns.T, self.fixed])

    def weigh_readings(self, fit: _Fit) -> None:
        self.weights = compute_weights(fit.residuals / self.weights, self.min_variance)

    def fit_grid(self, time_constants: FloatArray, delays: FloatArray) -> _Fit:
        delays = delays if self.is_delay_fitted else np.zeros(1)
        lags = np.array([(x, y) for y in delays.tolist() for x in time_constants.tolist()])
        count, size = len(self.pulses), len(self.times) - 1
        responses = self._compute_columns(self.pulses, lags)
        series = np.empty((len(lags), count + len(self.fixed), size))
        series[:, :count], series[:, count:] = responses.reshape(size, count, -1).T, self.fixed
        # Until the delay has passed, the readings show the tuner's last trials.
        excluded_counts = self.times.searchsorted(lags[:, 1], "right")
        series *= ((np.arange(size) >= excluded_counts[:, None]) * self.weights)[:, None]
        products = series @ series.transpose(0, 2, 1) + 1e-12 * np.eye(series.shape[1])
        coefficients = np.linalg.solve(products[:, :-1, :-1], products[:, :-1, -1:])
        residuals = series[:, -1] - (coefficients.transpose(0, 2, 1) @ series[:, :-1])[:, 0]
        sums = (residuals**2).sum(axis=1) + 1e-14 * products[:, -1, -1]
        variances = sums / np.maximum(size - excluded_counts - series.shape[1] - 1, 1e-9)
        scores = size / 2 * np.log(variances) + EXCLUSION_PENALTY * excluded_counts
        best = int((scores < scores.min() + 0.1).argmax())  # A tie goes to the shorter lag.
        tested = slice(min(1, count - 1), count)
        covariance, sizes = (
            np.linalg.inv(products[best, :-1, :-1])[tested, tested],
            coefficients[best, tested, 0],
        )
        quality = math.sqrt(
            abs(sizes @ np.linalg.solve(covariance, sizes)) / max(variances[best], self.min_variance)
        )
        return _Fit(Lag(*lags[best].tolist()), float(sums[best]), quality, residuals[best])

    def refine_fit(self, fit: _Fit, trial_seconds: float, delay_step: float) -> _Fit:
        offsets, ratio, floor = np.arange(-1.0, 2.0), 1.6, trial_seconds / 8
        for _ in range(40):
            if fit.quality < MIN_QUALITY / 2 or (ratio - 1) * fit.quality < 2:
                break
            time_constants = np.maximum((fit.lag.time_constant + floor) * ratio**offsets - floor, 0.0)
            delays = np.maximum(fit.lag.delay + delay_step * offsets, 0.0)
            previous, fit = fit, self.fit_grid(time_constants, delays)
            if fit.residual_sum > 0.9 * previous.residual_sum:
                ratio, delay_step = math.sqrt(ratio), delay_step / 2
        return fit

    def compute_error(self, fit: _Fit, trial_seconds: float) -> float:
        """Return the relative standard error of the time constant."""
        # The derivative of a decay by its log time constant has at most a third of its norm.
        error, (time_constant, delay) = 3 / fit.quality, (fit.lag.time_constant, fit.lag.delay)
        if time_constant < trial_seconds:
            return error
        delays = np.maximum(delay + np.linspace(-0.1, 0.1, 9) * time_constant, 0.0)
        other = self.fit_grid(time_constant * np.array([0.8, 1.25]), delays)
        variance = fit.residual_sum / max(len(self.times) - len(self.pulses) - len(self.fixed) - 4, 0.5)
        return max(
            error, 0.22 * math.sqrt(variance / max(other.residual_sum - fit.residual_sum, variance / 100))
        )

    def search_lag(self, trial_seconds: float, max_delay: float) -> _Fit:
        """Return the fit without a delay, unless a delay explains the readings clearly better."""
        longest = math.ceil(math.log(2 * self.times[-1] / trial_seconds, 2.5))
        time_constants = np.append(0.0, trial_seconds / 6 * 2.5 ** np.arange(max(longest, 1)))
        fit = self.fit_grid(time_constants, np.zeros(1))
        if fit.lag.time_constant or _has_misfit(fit):
            immediate = self.fit_grid(np.zeros(1), np.zeros(1))
            fit = self.refine_fit(fit, trial_seconds, trial_seconds / 2 + fit.lag.time_constant / 8)
            fit = (
                fit
                if len(self.times) * math.log(immediate.residual_sum / fit.residual_sum) > MIN_QUALITY
                else immediate
            )
        if _has_misfit(fit) or fit.quality < 3 * MIN_QUALITY:
            step = max(trial_seconds, max_delay / 16)
            delayed = self.fit_grid(time_constants, np.arange(step, max_delay + step, step))
            delayed = self.refine_fit(delayed, trial_seconds, step / 2)
            explains_more = delayed.quality**2 * delayed.residual_sum > fit.quality**2 * fit.residual_sum
            if delayed.residual_sum < 0.7 * fit.residual_sum and (explains_more or len(self.pulses) == 1):
                return delayed
        return fit


def _has_misfit(fit: _Fit) -> bool:
    deviation = np.sort(np.abs(fit.residuals))[len(fit.residuals) // 2] / MEDIAN_DEVIATION
    return bool(fit.residual_sum > 3 * len(fit.residuals) * deviation**2)


def _fit_beside_neighbors(transients: _Transients, pulses: FloatArray, trial_seconds: float) -> _Fit:
    """Alternate between the own lag, the responses to the neighbors' `pulses`, and the readings' weights."""
    lags = np.array([(trials * trial_seconds, 0.0) for trials in NEIGHBOR_TIME_CONSTANT_TRIALS])
    own_lags, neighbor_lags, previous = lags[::2], lags, 0.0
    for _ in range(MAX_PASS_COUNT):
        if len(pulses):
            transients.select_neighbors(pulses, neighbor_lags, own_lags)
        fit = transients.search_lag(trial_seconds, transients.times[-1] / 3)
        if fit.quality > 3 / FINAL_ERROR or (fit.quality < 1.2 * previous and not _has_misfit(fit)):
            break
        transients.weigh_readings(fit)
        own_lags, previous = np.array([(fit.lag.time_constant, fit.lag.delay)]), fit.quality
        neighbor_lags = np.vstack([own_lags, own_lags * (1.5, 1) + (0, trial_seconds / 4), lags[::2]])
    return transients.fit_grid(*np.array([[fit.lag.time_constant], [fit.lag.delay]]))


def _fit_lag(transients: _Transients, neighbor_pulses: FloatArray, trial_seconds: float) -> _Fit:
    """Include the responses to `neighbor_pulses` only if the own transients fit poorly without them."""
    fit = transients.search_lag(trial_seconds, transients.times[-1] / 3)
    if fit.lag.delay > trial_seconds / 2 or (
        fit.quality < 3 / FINAL_ERROR and (len(transients.pulses) > 1 or _has_misfit(fit))
    ):
        return _fit_beside_neighbors(transients, neighbor_pulses, trial_seconds)
    return fit


def _fit_decay(
    times: FloatArray,
    values: FloatArray,
    ramps: FloatArray,
    neighbor_pulses: FloatArray,
    trial_seconds: float,
    min_variance: float,
) -> OwnLag:
    """Fit the readings outside `ramps`, with a free amplitude for each rise, plateau and fall."""
    is_kept = ((times < ramps[:, :1]) | (times > ramps[:, 1:])).all(axis=0)
    pulses = ramps.reshape(-1, 4)[:, [0, 1, 1, 2, 2, 3]].reshape(-1, 2)
    if is_kept.sum() < MIN_SPARE_READING_COUNT + len(pulses):
        return OwnLag()
    transients = _Transients(times[is_kept], values[is_kept], pulses, min_variance)
    transients.is_delay_fitted = False
    fit = _fit_lag(transients, neighbor_pulses, trial_seconds)
    if not fit.quality >= MIN_QUALITY:
        return OwnLag()
    return OwnLag(fit.lag, transients.compute_error(fit, trial_seconds))


def _is_imitated(transients: _Transients, fit: _Fit, neighbor_pulses: FloatArray) -> bool:
    """Return whether the delayed own response of `fit` may have another cause."""
    other = copy.copy(transients)
    other.include_imitations(neighbor_pulses, fit.lag)
    if len(other.fixed) == len(transients.fixed):
        return False
    refit = other.fit_grid(np.array([fit.lag.time_constant]), np.array([fit.lag.delay]))
    return not refit.quality >= MIN_QUALITY


def _pool_lags(one: OwnLag, two: OwnLag, trial_seconds: float) -> OwnLag | None:
    """Return the weighted mean of two independent estimates, if they agree."""
    if not (one.lag and two.lag) or min(one.lag.time_constant, two.lag.time_constant) < trial_seconds:
        return None
    error, weight = math.hypot(one.error, two.error), one.error**2 / (one.error**2 + two.error**2)
    ratio, offset = two.lag.time_constant / one.lag.time_constant, two.lag.delay - one.lag.delay
    if max(abs(math.log(ratio)), abs(offset) / one.lag.time_constant) > 3 * error:
        return None
    lag = Lag(one.lag.time_constant * ratio**weight, one.lag.delay + weight * offset)
    return OwnLag(lag, one.error * two.error / error, is_verified=True)


def learn_own_lag(
    known: OwnLag,
    times: FloatArray,
    values: FloatArray,
    pulses: FloatArray,
    neighbor_pulses: FloatArray,
    trial_seconds: float,
    noise_unit: float,
    quantum: float,
    ramp_seconds: FloatArray | float = 0.0,
) -> OwnLag:
    """Return the better of `known` and one hold's fit. Times count from the start of the hold.

    Each edge of `pulses` is the midpoint of a ramp. `ramp_seconds` has their durations, by edge.
    """
    is_current = known.is_verified and not known.is_outdated
    ramps = (pulses.reshape(-1, 1) + np.outer(ramp_seconds, [-0.5, 0.5]))[: 2 * MAX_PULSE_COUNT]
    if len(pulses) > MAX_PULSE_COUNT:
        count = times.searchsorted(pulses[MAX_PULSE_COUNT, 0])
        times, values, pulses = times[:count], values[:count], pulses[:MAX_PULSE_COUNT]
    if len(times) < MIN_SPARE_READING_COUNT + len(pulses):
        return known
    size = np.abs(values - values[-1]).max() or 1.0
    values = (values - values[-1]) / size
    if not len(pulses):
        is_visible = abs(values[1]) > MIN_QUALITY * np.sort(np.abs(np.diff(values)))[len(values) // 2]
        if known.is_verified or known.is_absent or known.error < FINAL_ERROR or not is_visible:
            return known
    # Rounding is noise too, even if the readings do not flicker.
    min_variance = (1 + PREWHITENING**2) * (min(quantum, MAX_QUANTUM_RATIO * size) / size) ** 2 / 12
    transients = _Transients(times, values, pulses, min_variance)
    fit = _fit_lag(transients, neighbor_pulses, trial_seconds)
    if fit.lag.delay > trial_seconds / 2 and _is_imitated(transients, fit, neighbor_pulses):
        fit = fit._replace(quality=0.0)
    if not fit.quality >= MIN_QUALITY:
        is_conclusive = fit.residuals.std() * size <= 2 * noise_unit
        if known.is_verified and known.is_outdated and len(pulses):  # The plant may have changed.
            return OwnLag(known.lag, known.error, was_missed=bool(is_conclusive))
        if known.is_verified or not len(pulses) or not is_conclusive:
            return known
        # One experiment may have met a stuck sensor.
        return OwnLag(is_absent=known.is_absent or known.was_missed, was_missed=True)
    if len(pulses) and not is_current and fit.lag.time_constant > INTEGRATING_TRIALS * trial_seconds:
        return OwnLag(is_absent=True, was_missed=True, is_integrating=True)  # It bounds no neighbor's lag.
    error = transients.compute_error(fit, trial_seconds)
    if (np.diff(ramps) > MIN_RAMP_TRIALS * trial_seconds).any():
        # A nonlinear response may switch anywhere in a ramp, so only the decay after it shows the time
        # constant. A free amplitude for each ramp would also absorb a delay, which the first fit supplies.
        first, ramps = times.searchsorted(fit.lag.delay), ramps + np.array([0.0, fit.lag.delay])
        decay = _fit_decay(times[first:], values[first:], ramps, neighbor_pulses, trial_seconds, min_variance)
        if decay.lag:
            delay = fit.lag.delay and max(fit.lag.delay, fit.lag.total_seconds - decay.lag.time_constant)
            fit, error = fit._replace(lag=Lag(decay.lag.time_constant, delay)), decay.error
    if error > 3 / MIN_QUALITY or (not len(pulses) and error > 1 / MIN_QUALITY):
        return known  # The hold is too short for this lag, or it shows drift.
    is_shorter = known.lag is not None and 2 * fit.lag.total_seconds < known.lag.total_seconds
    if is_current and is_shorter and 2 * error > known.error:
        return known  # Of two poor fits that disagree, the longer lag clears less.
    result = OwnLag(fit.lag, error, is_verified=len(pulses) > 0)
    if is_current and result.is_verified and (pooled := _pool_lags(known, result, trial_seconds)):
        return pooled
    return result if (result.is_verified, known.error) > (is_current, result.error) else known
