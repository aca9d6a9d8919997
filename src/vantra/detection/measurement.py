"""Turn one channel's readings in one hold into effect estimates, and update the channel's model."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from vantra.detection import noise, phases, sensor
from vantra.detection.design import (
    Design,
    build_design,
    compute_median,
    find_ambiguous_readings,
    mark_intervals,
)
from vantra.detection.evidence import ChannelModel
from vantra.detection.exposure import Exposure
from vantra.detection.lag_estimation import (
    get_coupling_lag,
    get_own_lag,
    is_lag_final,
    learn_from_pulses,
    learn_from_settling,
)
from vantra.detection.phases import CompletedPush, Push
from vantra.experiment.lag import FloatArray
from vantra.protocol.records import Observation, VoidReason

MIN_SAMPLE_COUNT = 3
# Residual degrees of freedom below which a hold cannot estimate its own variance.
MIN_UNCALIBRATED_FREEDOM = 8
OUTLIER_SCORE = 3.0
# Rounding errors of the fit stay below this fraction of the readings.
MIN_RELATIVE_NOISE = 1e-9
# Larger readings are sensor error codes; their squares would overflow the stored statistics.
MAX_READING = 1e18


class Readings(NamedTuple):
    times: FloatArray
    values: FloatArray
    is_stuck: bool  # Some readings were removed as stuck.


class Estimate(NamedTuple):
    push: CompletedPush
    probe: int
    effect: float
    variance: float


class Measurement(NamedTuple):
    estimates: list[Estimate]
    voids: list[tuple[CompletedPush, VoidReason]]
    design: Design | None
    is_stuck: bool


def select_readings(
    model: ChannelModel, observation: Observation, pushes: Sequence[Push], trial_seconds: float
) -> Readings:
    """Learn the quantum and the lag, and return the usable readings."""
    times = np.array(observation.times)
    values = np.array(observation.readings.get(model.configuration.id) or np.full(len(times), np.nan))
    is_usable = (np.abs(values) < MAX_READING) & (times > observation.start) & (times <= observation.end)
    times = np.maximum.accumulate(times)
    is_usable[1:] &= times[1:] > times[:-1]
    sensor.update_quantum(model, values[is_usable])
    is_stuck = sensor.find_stuck_readings(model, values[is_usable])
    is_usable[is_usable.copy()] = ~is_stuck
    if incomplete := [push for push in pushes if not isinstance(push, CompletedPush)]:
        is_usable &= ~mark_intervals(times, incomplete, get_own_lag(model).delay)

    completed = [push for push in pushes if isinstance(push, CompletedPush)]
    own = [push for push in completed if push.sender == observation.loop]
    errors = np.array(observation.time_errors)
    if not is_lag_final(model) and not any(push.sender == observation.loop for push in incomplete):
        selection = is_usable & ~find_ambiguous_readings(times, errors, own, get_own_lag(model))
        elapsed = times[selection] - observation.start
        if own:
            pulses = np.concatenate([push.edges for push in own]) - observation.start
            is_disturbed = mark_intervals(
                times[selection], [p for p in completed if p.sender != observation.loop]
            )
            learn_from_pulses(model, elapsed, values[selection], ~is_disturbed, pulses, trial_seconds)
        else:
            learn_from_settling(model, elapsed, values[selection], trial_seconds)
    delay = get_own_lag(model).delay
    # A delay is known only to within a trial, and one reading of a transient would dominate the fit.
    guard = delay + trial_seconds / 2 if delay > trial_seconds / 4 else 0.0
    is_usable &= (times > observation.start + guard) & ~mark_intervals(times, own, guard)
    is_usable &= ~find_ambiguous_readings(times, errors, completed, get_coupling_lag(model))
    return Readings(times[is_usable], values[is_usable], bool(is_stuck.any()))


def _estimate_noise_scale(model: ChannelModel, values: FloatArray) -> float:
    if noise.is_calibrated(model.noise):
        scale = model.noise.unit_variance**0.5
    else:
        scale = compute_median(np.abs(np.diff(values)))
    return max(scale, model.quantum / 12**0.5, 1e-9 * float(values.max() - values.min()), 1e-15)


def _find_disturbances(residuals: FloatArray) -> FloatArray | None:
    """Return the variances of spikes and level shifts in `residuals` (in noise units), if there are any."""
    if np.abs(residuals[1:] - residuals[:-1]).max() < 1.5 * OUTLIER_SCORE:
        return None
    levels = median_filter(residuals, 5, mode="mirror")
    squares = np.array([residuals - levels, np.diff(levels, prepend=levels[0])]) ** 2
    return np.where(squares > OUTLIER_SCORE**2, squares / 2, 0.0)


def _estimate_effects(
    model: ChannelModel, design: Design, exposure: Exposure, noise_scale: float
) -> tuple[FloatArray, FloatArray]:
    """Fit the readings, update the noise model from the unexposed ones, and fit again without outliers."""
    added_variances = np.zeros_like(design.extra_variances)
    added_variances[0] = exposure.compute_variances(design.times, noise_scale)
    fit = design.fit_values(added_variances)
    residuals = (
        design.values - noise.compute_shape_weights(model.noise) @ fit.coefficients @ design.regressors
    )
    is_quiet = (added_variances[0] == 0) & (design.extra_variances[0] < 0.1)
    is_consecutive = (
        is_quiet[1:] & is_quiet[:-1] & (design.times[1:] - design.times[:-1] < 1.5 * design.trial_seconds)
    )
    floor = MIN_RELATIVE_NOISE * np.abs(design.values).max()
    noise.add_differences(model.noise, np.hypot(residuals[1:] - residuals[:-1], floor)[is_consecutive])
    disturbances = _find_disturbances(residuals / _estimate_noise_scale(model, design.values))
    if disturbances is not None:
        fit = design.fit_values(added_variances + disturbances)
    noise.add_fit(model.noise, fit)
    if fit.degrees_of_freedom < MIN_UNCALIBRATED_FREEDOM and not noise.is_calibrated(model.noise):
        return np.empty(0), np.empty(0)
    return noise.estimate_coefficients(model.noise, fit)


def measure_channel(
    model: ChannelModel,
    observation: Observation,
    pushes: Sequence[Push],
    readings: Readings,
    exposure: Exposure,
    trial_seconds: float,
) -> Measurement:
    """Estimate the effect of each valid experiment among `pushes`, which all reach the channel."""
    times, values, is_stuck = readings
    neighbors = [p for p in pushes if isinstance(p, CompletedPush) and p.sender != observation.loop]
    unmodelled = [p for p in pushes if p.sender == observation.loop or type(p) is Push]
    neutral_times = times[~mark_intervals(times, pushes)]
    voids: list[tuple[CompletedPush, VoidReason]] = []
    valid: dict[str, CompletedPush] = {}
    for push in neighbors:
        if not phases.is_covered(push, observation, trial_seconds):
            continue
        if phases.is_contaminated(push, pushes) or phases.is_contaminated(
            push, unmodelled, phases.MIN_PHASE_TRIALS * trial_seconds
        ):
            voids.append((push, VoidReason.CONTAMINATED))
        elif phases.is_long_enough(push, trial_seconds) and phases.has_complete_phases(
            push, times, neutral_times
        ):
            valid[push.experiment.id] = push
        else:
            voids.append((push, VoidReason.MISSING_PHASE))
    if len(times) < MIN_SAMPLE_COUNT:
        return Measurement([], voids, None, is_stuck)

    transient_starts = [observation.start, *(push.end for push in unmodelled)]
    scale = _estimate_noise_scale(model, values)
    design = build_design(
        times,
        values,
        trial_seconds,
        neighbors,
        get_coupling_lag(model),
        transient_starts,
        get_own_lag(model),
        model.lag_error,
        scale,
    )
    effects, variances = _estimate_effects(model, design, exposure, scale)
    neutral_values = values[times.searchsorted(neutral_times)] if len(neutral_times) else values
    # A train or an exploring neighbor can cause excursions as short as those of the noise.
    is_quiet = exposure.compute_variances(times, scale) == 0
    is_quiet &= ~mark_intervals(times, [push for push in neighbors if push.experiment.train])
    sensor.update_baseline(model, neutral_values, np.where(is_quiet, values, np.nan))
    if sensor.is_coarse(model):
        variances = variances + model.quantum**2 / 6
    estimates = [
        Estimate(push, probe, effect, variance)
        for (push, probe), effect, variance in zip(
            design.probes, effects.tolist(), variances.tolist(), strict=False
        )
        if push.experiment.id in valid
    ]
    return Measurement(estimates, voids, design, is_stuck)
