"""Learn a channel's lag from the loop's own transients, which far exceed the noise.

An own pulse shows the delay and proves that a transient is the loop's. The decay at the start of a
hold only refines a time constant that is already plausible, because a burst of noise looks the same.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.evidence import INITIAL_LAG_ERROR, MIN_DEFAULT_BOUND_SECONDS, ChannelModel
from vantra.detection.lag_fit import (
    MAX_PRIOR_PENALTY,
    MIN_QUALITY,
    LagFit,
    compute_lag_error,
    evaluate_lag,
    score_lags,
    search_lag,
)
from vantra.detection.lag_model import (
    PLAUSIBLE_LAG_RATIO,
    get_lag_bound,
    get_own_lag,
)
from vantra.experiment.lag import FloatArray, Lag

MIN_SAMPLE_COUNT = 8
FINAL_LAG_ERROR = 0.005
MAX_FINAL_DELAY_TRIALS = 0.6  # The width of `delay_range` up to which further pulses are not fitted.
MIN_LAG_ERROR = 0.001
MAX_LAG_ERROR = 0.5
DECLARED_LAG_ERROR = 0.4
MAX_ERROR_RATIO = 3.0
# Fit quality that proves an own response with an unexpected lag, and one after a pulse that showed none.
UNEXPECTED_QUALITY = 2 * MIN_QUALITY
STRONG_QUALITY = 4 * MIN_QUALITY
ABSENT_QUALITY = MIN_QUALITY / 2
# A hold with more than this many squared noise units cannot show that a response is absent.
QUIET_VARIANCE = 2.0
# Log-likelihood by which a time constant below a trial must beat a pure delay.
MIN_PARTIAL_RESPONSE_GAIN = 3.0
_NO_PULSES = np.empty((0, 2))


def is_lag_final(model: ChannelModel) -> bool:
    return model.is_lag_verified and model.is_delay_known and model.lag_error <= FINAL_LAG_ERROR


def _get_prior(model: ChannelModel) -> tuple[float, float]:
    if time_constant := get_own_lag(model).time_constant:
        return float(time_constant), model.lag_error if model.measured_lag else DECLARED_LAG_ERROR
    return 1.0, math.inf


def _is_negligible(model: ChannelModel, error: float) -> bool:
    """Return whether a fit with `error` is too disturbed to revise this sweep's measurement of the lag."""
    return model.is_delay_known and error > max(MAX_ERROR_RATIO * model.lag_error, 1 / STRONG_QUALITY)


def _set_lag(model: ChannelModel, lag: Lag, error: float) -> None:
    """`lag` was fitted with the prior, and `error` is that of the hold alone."""
    time_constant, prior_error = _get_prior(model)
    if (
        lag.time_constant
        and (math.log(lag.time_constant / time_constant) / prior_error) ** 2 < 2 * MAX_PRIOR_PENALTY
    ):
        error = (max(error, MIN_LAG_ERROR) ** -2 + prior_error**-2) ** -0.5
    if model.measured_lag is None:
        model.is_bound_infeasible, model.observed_lag_bound = False, None
    model.delay_range = None
    model.measured_lag, model.lag_error = lag, min(max(error, MIN_LAG_ERROR), MAX_LAG_ERROR)


def learn_from_settling(
    model: ChannelModel, times: FloatArray, values: FloatArray, trial_seconds: float
) -> None:
    """`times` count from the start of the hold."""
    known = get_own_lag(model)
    if len(times) < MIN_SAMPLE_COUNT or not (known.time_constant and model.has_own_response):
        return
    if not model.is_lag_verified and get_lag_bound(model) is not None:
        return
    changes = np.sort(np.abs(values[1:] - values[:-1]))
    if abs(values[1] - values[-1]) <= MIN_QUALITY * changes[len(changes) // 4]:
        return
    delays = np.array([known.delay + trial_seconds / 4])
    if not model.is_delay_known:
        max_delay = min(times[-1] / 3, 2 * (known.time_constant + known.delay + trial_seconds))
        delays = np.arange(0.0, max_delay, max(trial_seconds / 2, max_delay / 24))
    shortest = longest = known.time_constant
    if model.measured_lag and model.lag_error > INITIAL_LAG_ERROR:  # The estimate may be far off.
        declared = model.configuration.lag_seconds or trial_seconds
        shortest, longest = min(shortest, declared), max(longest, declared)
    step_count = 4 + math.ceil(2 * math.log(longest / shortest, PLAUSIBLE_LAG_RATIO))
    time_constants = shortest * PLAUSIBLE_LAG_RATIO ** (np.arange(step_count + 1.0) / 2 - 1)
    lag, quality, _ = search_lag(times, values, _NO_PULSES, time_constants, delays, _get_prior(model))
    if quality > MIN_QUALITY and time_constants[0] <= lag.time_constant <= min(time_constants[-1], times[-1]):
        error = compute_lag_error(times, values, _NO_PULSES, lag)
        if error < MAX_LAG_ERROR and not _is_negligible(model, error):
            _set_lag(
                model,
                Lag(lag.time_constant, known.delay if model.is_delay_known else max(lag.delay, known.delay)),
                error,
            )


def round_to_delay(lag: Lag, trial_seconds: float) -> Lag:
    """Return a delay of whole trials for a `lag` whose time constant the readings cannot resolve."""
    return Lag(0.0, trial_seconds * round(lag.delay / trial_seconds + 0.01))


def _resolve_short_lag(
    times: FloatArray, values: FloatArray, pulses: FloatArray, lag: Lag, trial_seconds: float
) -> Lag:
    """Return a pure delay, unless the first reading after an edge shows a partial response.

    The search can fit such a reading with a tiny time constant and a delay that ends just before it.
    """
    rounded = round_to_delay(lag, trial_seconds)
    delays = np.unique(np.maximum(rounded.delay - trial_seconds * np.arange(5.0) / 4, 0.0))
    time_constants = np.geomspace(trial_seconds / 6, trial_seconds, 12)
    time_constant, delay, _, score = score_lags(times, values, pulses, time_constants, delays, 1.0, math.inf)
    # A tie goes to the first. Other delays matter if the readings have several offsets from the edges.
    delays = np.maximum(rounded.delay + trial_seconds * np.array([0, -1, 1, -3, 3, -5, 5]) / 8, 0.0)
    best = min(
        (evaluate_lag(times, values, pulses, Lag(0.0, x)) for x in delays.tolist()), key=lambda x: x.score
    )
    if score > best.score - MIN_PARTIAL_RESPONSE_GAIN:
        return best.lag
    grids = time_constant * np.array([1.0, 1.2]), delay + np.array([0.0, trial_seconds / 8])
    return search_lag(times, values, pulses, *grids, (1.0, math.inf)).lag


def _search_pulse_lag(
    times: FloatArray,
    values: FloatArray,
    pulses: FloatArray,
    max_delay: float,
    trial_seconds: float,
    prior: tuple[float, float] = (1.0, math.inf),
) -> list[LagFit]:
    """Return the best fit and, before it if its delay exceeds a trial, the best with a shorter delay.

    A delay of one pulse period matches each pulse to the next, and can win on the coarse grid.
    """
    max_delay = min(times[-1] / 3, max_delay)
    delays = np.arange(0.0, max_delay, max(trial_seconds / 2, max_delay / 24))
    time_constants = trial_seconds / 50 * (50 * times[-1] / trial_seconds) ** (np.arange(15.0) / 14)
    fit = search_lag(times, values, pulses, time_constants, delays, prior)
    if fit.lag.delay <= trial_seconds:
        return [fit]
    return [
        search_lag(times, values, pulses, time_constants, delays[delays < 0.7 * fit.lag.delay], prior),
        fit,
    ]


class OwnPulses(NamedTuple):
    """The readings of a hold in which the loop pushed. Times count from the start of the hold."""

    times: FloatArray
    values: FloatArray
    pulses: FloatArray
    neighbor_pulses: FloatArray
    is_undisturbed: NDArray[np.bool_]  # No neighbor pushed during the reading.

    def evaluate_undisturbed(self, lag: Lag) -> LagFit:
        return evaluate_lag(
            self.times[self.is_undisturbed], self.values[self.is_undisturbed], self.pulses, lag
        )

    def evaluate_jointly(self, lag: Lag) -> LagFit:
        return evaluate_lag(self.times, self.values, np.concatenate([self.pulses, self.neighbor_pulses]), lag)

    def rejects_lag(self, lag: Lag, alternative: Lag) -> bool:
        """Return whether `alternative` fits all pulses so much better that it overrules earlier holds."""
        return self.evaluate_jointly(alternative).score < self.evaluate_jointly(lag).score - MAX_PRIOR_PENALTY

    def has_two_edges(self, lag: Lag) -> bool:
        """Return whether the response shows on both sides of a pulse's middle, unlike a level shift."""
        for middle in self.times.searchsorted(self.pulses.mean(axis=1) + lag.delay).tolist():
            parts = slice(middle), slice(middle, None)
            fits = (evaluate_lag(self.times[part], self.values[part], self.pulses, lag) for part in parts)
            if all(fit.quality > ABSENT_QUALITY for fit in fits):
                return True
        return False

    def has_dominant_neighbors(self, lag: Lag) -> bool:
        """Return whether the neighbors' effects exceed all other residuals, and so distort the fit."""
        gain = (
            evaluate_lag(self.times, self.values, self.pulses, lag).score - self.evaluate_jointly(lag).score
        )
        return gain > len(self.times) / 2

    def compute_joint_quality(self, lag: Lag) -> float:
        """Return the quality that the own pulses add to a fit of the neighbors' pulses."""
        gain = (
            evaluate_lag(self.times, self.values, self.neighbor_pulses, lag).score
            - self.evaluate_jointly(lag).score
        )
        freedom = len(self.times) - len(self.pulses) - len(self.neighbor_pulses) - 4
        return math.sqrt(freedom * math.expm1(2 * gain / len(self.times))) if gain > 0 else 0.0


def _is_unexpected(lag: Lag, known: Lag, trial_seconds: float) -> bool:
    return (
        lag.time_constant + lag.delay
        > PLAUSIBLE_LAG_RATIO * (known.time_constant + known.delay) + trial_seconds / 2
    )


def _is_explained_by_neighbors(hold: OwnPulses, own_lag: Lag, trial_seconds: float) -> bool:
    if not len(hold.neighbor_pulses):
        return False
    fits = _search_pulse_lag(
        hold.times, hold.values, hold.neighbor_pulses, MIN_DEFAULT_BOUND_SECONDS, trial_seconds
    )
    return (
        min(x.score for x in fits) - 2 * MAX_PRIOR_PENALTY < hold.evaluate_jointly(own_lag).score < math.inf
    )


def _is_own_response(model: ChannelModel, hold: OwnPulses, fit: LagFit, trial_seconds: float) -> bool:
    """A burst or a neighbor's effect can resemble a weak or delayed own response."""
    if fit.quality <= MIN_QUALITY:
        return False
    if _is_unexpected(fit.lag, get_own_lag(model), trial_seconds):
        min_quality = UNEXPECTED_QUALITY if model.has_own_response else STRONG_QUALITY
        if min(fit.quality, hold.evaluate_undisturbed(fit.lag).quality) < min_quality:
            return False
    elif model.is_lag_verified or (fit.quality > STRONG_QUALITY and fit.lag.delay < trial_seconds):
        return True
    return hold.has_two_edges(fit.lag) and not _is_explained_by_neighbors(hold, fit.lag, trial_seconds)


def _fit_own_response(model: ChannelModel, hold: OwnPulses, trial_seconds: float) -> tuple[Lag, float]:
    """Return the lag of the response to the own pulses, and its quality as far as no neighbor explains it."""
    times, values, pulses = hold[:3]
    known = get_own_lag(model)
    if (
        known == Lag(0.0)
        and (quality := evaluate_lag(times, values, pulses, known).quality) >= 1 / FINAL_LAG_ERROR
    ):
        return known, quality
    max_delay = 2 * (known.time_constant + known.delay) + 12 * trial_seconds
    *others, fit = _search_pulse_lag(times, values, pulses, max_delay, trial_seconds, _get_prior(model))
    for shorter in others:
        scores = [hold.evaluate_undisturbed(candidate.lag).score for candidate in (shorter, fit)]
        if shorter.score < fit.score or scores[0] < scores[1] < math.inf:
            fit = shorter
    if _is_own_response(model, hold, fit, trial_seconds):
        return fit.lag, fit.quality
    if hold.rejects_lag(known, fit.lag):
        return known, 0.0
    quality = hold.compute_joint_quality(known)  # Strong neighbors may have masked it.
    if quality > MIN_QUALITY and _is_explained_by_neighbors(hold, known, trial_seconds):
        return known, 0.0
    return known, quality


def _record_missing_response(
    model: ChannelModel, hold: OwnPulses, quality: float, trial_seconds: float
) -> None:
    """Conclude that the loop does not move the channel, unless exploring neighbors hid the response."""
    changes = np.diff(hold.values[hold.is_undisturbed])
    is_absent = (
        quality < ABSENT_QUALITY
        and changes @ changes < QUIET_VARIANCE * 2 * len(changes) * model.noise.unit_variance
    )
    is_uncertain = not model.is_delay_known or model.lag_error > 1 / STRONG_QUALITY
    is_unexpected = _is_unexpected(get_own_lag(model), Lag(model.configuration.lag_seconds), trial_seconds)
    is_doubtful = not model.is_lag_verified or (is_uncertain and is_unexpected)
    if (is_absent and is_doubtful) or model.lag_error >= MAX_LAG_ERROR:
        discard_own_lag(model)


def discard_own_lag(model: ChannelModel) -> None:
    """Treat the channel as one that its loop does not move, until an own pulse shows otherwise."""
    if model.measured_lag:  # It may have been fitted to a disturbance.
        model.measured_lag, model.lag_error = None, INITIAL_LAG_ERROR
        model.invalidate_evidence()
    model.has_own_response = model.is_delay_known = model.is_lag_verified = False


def _set_delay(
    model: ChannelModel, hold: OwnPulses, delay: float, error: float, trial_seconds: float
) -> None:
    """Record a pure `delay`, and narrow the range of delays that the readings cannot tell from it."""
    offsets = hold.times - hold.pulses.reshape(-1, 1)
    low = float(offsets[offsets <= delay].max(initial=0.0))
    high = float(offsets[offsets > delay].min(initial=delay + trial_seconds))
    if (known := model.delay_range) and max(low, known[0]) < min(high, known[1]):
        low, high = max(low, known[0]), min(high, known[1])
    if high - low > MAX_FINAL_DELAY_TRIALS * trial_seconds:
        error = max(error, 2 * FINAL_LAG_ERROR)
    _set_lag(model, Lag(0.0, (low + high) / 2 if low else 0.0), error)
    model.delay_range = low, high


def learn_from_pulses(model: ChannelModel, hold: OwnPulses, trial_seconds: float) -> None:
    times, values, pulses = hold[:3]
    if len(times) < MIN_SAMPLE_COUNT + len(pulses) or not np.diff(times.searchsorted(pulses)).any():
        return
    known = get_own_lag(model)
    lag, quality = _fit_own_response(model, hold, trial_seconds)
    if quality <= MIN_QUALITY:
        _record_missing_response(model, hold, quality, trial_seconds)
        return
    was_resolved = model.is_lag_verified and 3 * known.time_constant > 2 * trial_seconds
    model.has_own_response = model.is_lag_verified = True
    if 3 * max(lag.time_constant, known.time_constant) > trial_seconds and hold.has_dominant_neighbors(lag):
        pulses = np.concatenate([pulses, hold.neighbor_pulses])
        lag = _search_pulse_lag(
            times, values, pulses, lag.delay + trial_seconds, trial_seconds, _get_prior(model)
        )[-1].lag
    if 3 * lag.time_constant < trial_seconds:
        lag = _resolve_short_lag(times, values, pulses, lag, trial_seconds)
    # Each pulse has a free amplitude, so a pure delay can fit a train of short pulses too.
    if was_resolved and not lag.time_constant and not hold.rejects_lag(known, lag):
        return
    error = compute_lag_error(times, values, pulses, lag) if lag.time_constant else 1 / quality
    if lag.time_constant < trial_seconds:  # It trades against the delay, with little change of the response.
        error = min(error, DECLARED_LAG_ERROR)
    if not lag.time_constant:
        _set_delay(model, hold, lag.delay, error, trial_seconds)
    elif lag.time_constant > 2 * times[-1] or error >= MAX_LAG_ERROR:  # The hold shows only a ramp.
        if model.measured_lag is None:
            limit = max(2 * float(times[-1]), known.time_constant)
            _set_lag(model, Lag(min(lag.time_constant, limit), lag.delay), max(error, MAX_LAG_ERROR))
        return
    elif _is_negligible(model, error):
        return
    else:
        _set_lag(model, lag, error)
    # An unexpected delay stays open to replacement by the next own pulse.
    model.is_delay_known = not (_is_unexpected(lag, known, trial_seconds) and lag.delay > trial_seconds)
