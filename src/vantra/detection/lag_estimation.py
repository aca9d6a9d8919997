"""Learn a channel's lag from the loop's own transients, which far exceed the noise.

An own pulse shows the delay and proves that a transient is the loop's. The decay at the start of a
hold only refines a time constant that is already plausible, because a burst of noise looks the same.
"""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.evidence import INITIAL_LAG_ERROR, ChannelModel
from vantra.detection.lag_fit import (
    MAX_PRIOR_PENALTY,
    MIN_QUALITY,
    compute_lag_error,
    evaluate_lag,
    search_lag,
)
from vantra.experiment.lag import FloatArray, Lag

MIN_SAMPLE_COUNT = 8
# At `INITIAL_LAG_ERROR`; a lag that is known better needs fewer.
SETTLING_TIME_CONSTANTS = 3.5
FINAL_LAG_ERROR = 0.005
MIN_LAG_ERROR = 0.001
MAX_LAG_ERROR = 0.5
DECLARED_LAG_ERROR = 0.4
# A lag that differs from the expected one by more than this factor needs an own pulse.
PLAUSIBLE_LAG_RATIO = 3.0
# Safety factors on the declared lag: until it is measured, and if it cannot be.
PROVISIONAL_LAG_FACTOR = 1.25
UNMEASURABLE_LAG_FACTOR = 2.0
OUTDATED_LAG_FACTOR = 1.2
_NO_PULSES = np.empty((0, 2))


def get_own_lag(model: ChannelModel) -> Lag:
    """Return the lag of the channel's response to its own loop."""
    return model.measured_lag or Lag(model.configuration.lag_seconds)


def get_coupling_lag(model: ChannelModel) -> Lag:
    """Return the lag assumed for neighbors, whose path may be slower than the loop's own."""
    declared = model.configuration.lag_seconds
    if model.measured_lag is None:
        return Lag((PROVISIONAL_LAG_FACTOR if model.has_own_response else UNMEASURABLE_LAG_FACTOR) * declared)
    lag = model.measured_lag
    return Lag(max((1 + model.lag_error) * lag.time_constant, declared / 2 - lag.delay), lag.delay)


def is_lag_longer(seconds: float, other_seconds: float, trial_seconds: float) -> bool:
    """Return whether two lags differ so much that evidence for one misstates effects under the other."""
    return seconds > OUTDATED_LAG_FACTOR * other_seconds + trial_seconds / 2


def compute_settling_seconds(model: ChannelModel) -> float:
    """Return the wait after which the rest of the loop's own transient can be fitted instead."""
    lag = get_own_lag(model)
    correction = math.log(model.lag_error / INITIAL_LAG_ERROR) / 2
    time_constants = max(1.0, SETTLING_TIME_CONSTANTS + correction)
    return lag.delay + time_constants * lag.time_constant


def is_lag_final(model: ChannelModel) -> bool:
    return model.is_delay_known and model.lag_error <= FINAL_LAG_ERROR


def _get_prior(model: ChannelModel) -> tuple[float, float]:
    if time_constant := get_own_lag(model).time_constant:
        return float(time_constant), model.lag_error if model.measured_lag else DECLARED_LAG_ERROR
    return 1.0, math.inf


def _set_lag(model: ChannelModel, lag: Lag, error: float) -> None:
    """`lag` was fitted with the prior, and `error` is that of the hold alone."""
    time_constant, prior_error = _get_prior(model)
    if (
        lag.time_constant
        and (math.log(lag.time_constant / time_constant) / prior_error) ** 2 < 2 * MAX_PRIOR_PENALTY
    ):
        error = (max(error, MIN_LAG_ERROR) ** -2 + prior_error**-2) ** -0.5
    model.measured_lag, model.lag_error = lag, min(max(error, MIN_LAG_ERROR), MAX_LAG_ERROR)


def learn_from_settling(
    model: ChannelModel, times: FloatArray, values: FloatArray, trial_seconds: float
) -> None:
    """`times` count from the start of the hold."""
    known = get_own_lag(model)
    if len(times) < MIN_SAMPLE_COUNT or not (known.time_constant and model.has_own_response):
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
        if error < MAX_LAG_ERROR:
            _set_lag(
                model,
                Lag(lag.time_constant, known.delay if model.is_delay_known else max(lag.delay, known.delay)),
                error,
            )


def learn_from_pulses(
    model: ChannelModel,
    times: FloatArray,
    values: FloatArray,
    is_undisturbed: NDArray[np.bool_],
    pulses: FloatArray,
    trial_seconds: float,
) -> None:
    """`times` and the loop's own `pulses` count from the start of the hold."""
    if len(times) < MIN_SAMPLE_COUNT:
        return
    known = get_own_lag(model)
    expected_seconds = known.time_constant + known.delay
    lag, quality = known, 0.0 if known.time_constant else evaluate_lag(times, values, pulses, known).quality
    undisturbed = times[is_undisturbed], values[is_undisturbed], pulses
    if quality < 1 / FINAL_LAG_ERROR or known.delay:
        max_delay = min(times[-1] / 3, 2 * expected_seconds + 12 * trial_seconds)
        delays = np.arange(0.0, max_delay, max(trial_seconds / 2, max_delay / 24))
        time_constants = trial_seconds / 50 * (50 * times[-1] / trial_seconds) ** (np.arange(15.0) / 14)
        fit = search_lag(times, values, pulses, time_constants, delays, _get_prior(model))
        if fit.lag.delay > trial_seconds:
            # A delay of one pulse period matches each pulse to the next, and can win on the coarse grid.
            delays = delays[delays < 0.7 * fit.lag.delay]
            shorter = search_lag(times, values, pulses, time_constants, delays, _get_prior(model))
            scores = [evaluate_lag(*undisturbed, candidate.lag).score for candidate in (shorter, fit)]
            if shorter.score < fit.score or scores[0] < scores[1] < math.inf:
                fit = shorter
        lag, quality, _ = fit
    exceeds_expected_lag = (
        lag.time_constant + lag.delay > PLAUSIBLE_LAG_RATIO * expected_seconds + trial_seconds / 2
    )
    if quality > MIN_QUALITY and exceeds_expected_lag:
        # A neighbor's coupling can resemble a delayed own response, so it must show without them too.
        quality = min(quality, evaluate_lag(*undisturbed, lag).quality)
    if quality <= MIN_QUALITY and model.measured_lag and model.lag_error >= MAX_LAG_ERROR:
        # The ramp behind that lag did not repeat, so it was a disturbance. All evidence is outdated.
        model.measured_lag, model.lag_error, model.min_lag_seconds = None, INITIAL_LAG_ERROR, -math.inf
    model.has_own_response = quality > MIN_QUALITY or model.measured_lag is not None
    if quality <= MIN_QUALITY:
        return
    error = (
        compute_lag_error(times, values, pulses, lag) if 8 * lag.time_constant > trial_seconds else math.inf
    )
    if error > MAX_LAG_ERROR and 3 * lag.time_constant < trial_seconds:
        _set_lag(model, Lag(0.0, trial_seconds * round(lag.delay / trial_seconds + 0.01)), 1 / quality)
    elif lag.time_constant > 2 * times[-1] or error >= MAX_LAG_ERROR:  # The hold shows only a ramp.
        if model.measured_lag is None:
            limit = max(2 * float(times[-1]), known.time_constant)
            _set_lag(model, Lag(min(lag.time_constant, limit), lag.delay), max(error, MAX_LAG_ERROR))
        return
    else:
        _set_lag(model, lag, error)
    # An unexpected delay stays open to replacement by the next own pulse.
    model.is_delay_known = not (exceeds_expected_lag and lag.delay > trial_seconds)
