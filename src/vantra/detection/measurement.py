"""Turn one channel's readings in one hold into effect estimates, and update the channel's model."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from vantra.detection import noise, phases, quantization, sensor
from vantra.detection.design import (
    Design,
    build_design,
    compute_median,
    mark_intervals,
)
from vantra.detection.evidence import ChannelModel
from vantra.detection.exposure import STRONG_EFFECT, Exposure
from vantra.detection.lag_model import (
    get_lag_bound,
    get_likely_lag,
    get_own_lag,
    list_coupling_lags,
)
from vantra.detection.neighbor_lag import (
    discount_lag_mismatches,
    find_lag_mismatch,
    fit_neighbor_lag,
    record_lag_mismatch,
)
from vantra.detection.phases import CompletedPush, Push
from vantra.detection.readings import Readings, list_neighbor_pushes
from vantra.detection.regression import FREE_VARIANCE, SHAPE_UNIT_VARIANCES, Fit
from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Settings
from vantra.protocol.records import Observation, VoidReason

MIN_SAMPLE_COUNT = 3
# Residual degrees of freedom below which a hold cannot estimate its own variance.
MIN_UNCALIBRATED_FREEDOM = 8
OUTLIER_SCORE = 3.0
NEGLIGIBLE_VARIANCE = 0.1  # In squared noise units.
# Relative error assumed for the timing of a neighbor's response, however well the own lag is known.
MIN_RESPONSE_LAG_ERROR = 0.06
FAST_EFFECT_SCORE = 4.2  # Just above the score of a suspect.
MAX_MEDIAN_RATIO = 1.3
# Rounding errors of the fit stay below this fraction of the readings.
MIN_RELATIVE_NOISE = 1e-9


class Estimate(NamedTuple):
    push: CompletedPush
    probe: int
    effect: float
    variance: float


class Measurement(NamedTuple):
    estimates: list[Estimate]
    voids: list[tuple[CompletedPush, VoidReason]]
    design: Design | None
    likely_lag: Lag  # Independent of the draw of any train in the hold.


def _list_unmodelled_pushes(observation: Observation, pushes: Sequence[Push]) -> list[Push]:
    return [push for push in pushes if push.sender == observation.loop or type(push) is Push]


def _estimate_noise_scale(model: ChannelModel, values: FloatArray) -> float:
    if noise.is_calibrated(model.noise):
        scale = model.noise.unit_variance**0.5
    else:
        scale = compute_median(np.abs(np.diff(values)))
    return max(scale, model.quantum / 12**0.5, 1e-9 * float(values.max() - values.min()), 1e-15)


def _find_disturbances(residuals: FloatArray) -> FloatArray:
    """Return the variances of spikes and level shifts in `residuals`, which are in noise units."""
    if np.abs(residuals[1:] - residuals[:-1]).max() < 1.5 * OUTLIER_SCORE:
        return np.zeros((2, len(residuals)))
    levels = median_filter(residuals, 5, mode="mirror")
    squares = np.array([residuals - levels, np.diff(levels, prepend=levels[0])]) ** 2
    return np.where(squares > OUTLIER_SCORE**2, squares / 2, 0.0)


def _compute_residuals(model: ChannelModel, design: Design, fit: Fit) -> FloatArray:
    return design.values - noise.compute_shape_weights(model.noise) @ fit.coefficients @ design.regressors


def _fit_readings(
    model: ChannelModel, design: Design, added_variances: FloatArray, noise_scale: float
) -> tuple[Fit, FloatArray]:
    """Fit the readings, update the noise model from the unexposed ones, and fit again without outliers.

    Returns the last fit and the residuals of the first.
    """
    fit = design.add_variances(added_variances).fit_values()
    residuals = _compute_residuals(model, design, fit)
    is_quiet = (added_variances[0] == 0) & (design.extra_variances[0] < NEGLIGIBLE_VARIANCE)
    is_consecutive = (
        is_quiet[1:] & is_quiet[:-1] & (design.times[1:] - design.times[:-1] < 1.5 * design.trial_seconds)
    )
    lag_variances = np.zeros_like(added_variances)
    if time_constant := get_own_lag(model).time_constant:
        # A small error of the lag shows where a strong effect changes.
        count = len(design.probes)
        changes = np.abs(np.diff(fit.coefficients[0, :count] @ design.regressors[:count])) / noise_scale
        is_consecutive &= changes < 2 * OUTLIER_SCORE
        error_trials = max(2 * model.lag_error, MIN_RESPONSE_LAG_ERROR) * time_constant / design.trial_seconds
        lag_variances[0, 1:] = (error_trials * changes) ** 2
    floor = MIN_RELATIVE_NOISE * np.abs(design.values).max()
    differences = (residuals[1:] - residuals[:-1])[is_consecutive]
    if added_variances.any() and np.abs(differences).max(initial=0.0) > 2 * OUTLIER_SCORE * noise_scale:
        # An unscreened neighbor can be strong enough to distort the fit of the unexposed readings.
        quiet_fit = design.add_variances(np.where(added_variances > 0, FREE_VARIANCE, 0.0)).fit_values()
        differences = np.diff(_compute_residuals(model, design, quiet_fit))[is_consecutive]
    noise.add_differences(model.noise, np.copysign(np.hypot(differences, floor), differences))
    disturbances = _find_disturbances(residuals / _estimate_noise_scale(model, design.values))
    if disturbances.any() or lag_variances.max() > NEGLIGIBLE_VARIANCE:
        fit = design.add_variances(added_variances + disturbances + lag_variances).fit_values()
    noise.add_fit(model.noise, fit)
    return fit, residuals


def _validate_pushes(
    observation: Observation, pushes: Sequence[Push], times: FloatArray, trial_seconds: float
) -> tuple[set[str], list[tuple[CompletedPush, VoidReason]]]:
    """Return the ids of the neighbors' valid experiments, and those that are void on the channel."""
    unmodelled = _list_unmodelled_pushes(observation, pushes)
    neutral_times = times[~mark_intervals(times, pushes)]
    valid_ids, voids = set(), []
    for push in list_neighbor_pushes(observation, pushes):
        if not phases.is_covered(push, observation, trial_seconds):
            continue
        if phases.is_contaminated(push, pushes) or phases.is_contaminated(
            push, unmodelled, phases.MIN_PHASE_TRIALS * trial_seconds
        ):
            voids.append((push, VoidReason.CONTAMINATED))
        elif phases.is_long_enough(push, trial_seconds) and phases.has_complete_phases(
            push, times, neutral_times
        ):
            valid_ids.add(push.experiment.id)
        else:
            voids.append((push, VoidReason.MISSING_PHASE))
    return valid_ids, voids


def _compute_exposure_variances(
    model: ChannelModel, exposure: Exposure, times: FloatArray, noise_scale: float
) -> FloatArray:
    if lag := model.neighbor_lag:  # A neighbor's exploration still shows after its hold has started.
        exposure = exposure._replace(
            holds=exposure.holds + np.array([lag.delay + 2 * lag.time_constant, 0.0])
        )
    variances = np.zeros((2, len(times)))
    variances[0] = exposure.compute_variances(times, noise_scale)
    return variances


def _estimate_effects(
    model: ChannelModel, design: Design, fit: Fit, settings: Settings
) -> list[tuple[float, float]]:
    """Return the effect of each probe and its variance."""
    if fit.degrees_of_freedom < MIN_UNCALIBRATED_FREEDOM and not noise.is_calibrated(model.noise):
        return []
    effects, variances = noise.estimate_coefficients(model.noise, fit)
    count, end = design.effect_count, len(design.probes)
    if end > count:
        # A pulse that is too short to show the steady state still makes a suspect by its fast part.
        is_significant, fast_effects = (
            effects**2 > FAST_EFFECT_SCORE**2 * variances,
            effects[end - count : end],
        )
        is_small = np.abs(fast_effects) < sensor.compute_min_effect(model, settings)
        rows = np.flatnonzero(is_significant[end - count : end] & ~is_significant[:count] & ~is_small)
        effects[rows], variances[rows] = fast_effects[rows], (fast_effects[rows] / FAST_EFFECT_SCORE) ** 2
    return list(zip(effects[:count].tolist(), variances[:count].tolist(), strict=True))


def _correct_coarse_effects(
    model: ChannelModel,
    fit: Fit,
    effects: list[tuple[float, float]],
    flicker: float,
    is_new_level: bool,
    settings: Settings,
) -> list[tuple[float, float]]:
    """Account for an undithered quantizer, which repeats its error while the level stays the same."""
    min_effect = sensor.compute_min_effect(model, settings)
    variances = noise.compute_shape_weights(model.noise) / SHAPE_UNIT_VARIANCES @ fit.variances
    corrected = []
    for (effect, variance), relative_variance in zip(effects, variances.tolist(), strict=False):
        estimate = effect, variance + quantization.NEW_LEVEL_VARIANCE * model.quantum**2
        if noise.is_calibrated(model.noise):
            other = quantization.correct_coarse_estimate(
                model.quantum, min_effect, flicker, effect, relative_variance
            )
            estimate = estimate if is_new_level and estimate[1] < other[1] else other
        corrected.append(estimate)
    return corrected


def measure_channel(
    model: ChannelModel,
    observation: Observation,
    pushes: Sequence[Push],
    readings: Readings,
    exposure: Exposure,
    trial_seconds: float,
    settings: Settings,
) -> Measurement:
    """Estimate the effect of each valid experiment among `pushes`, which all reach the channel."""
    times, values, _ = readings
    valid_ids, voids = _validate_pushes(observation, pushes, times, trial_seconds)
    likely_lag = get_likely_lag(model)
    if len(times) < MIN_SAMPLE_COUNT:
        return Measurement([], voids, None, likely_lag)

    neighbors, scale = list_neighbor_pushes(observation, pushes), _estimate_noise_scale(model, values)
    trains = [push for push in neighbors if push.experiment.train]
    starts = [observation.start, *(push.end for push in _list_unmodelled_pushes(observation, pushes))]
    # The exploration of a strong neighbor leaves a transient too.
    quiet_starts = exposure.holds[exposure.effects > STRONG_EFFECT * scale, 0] + get_own_lag(model).delay
    starts += quiet_starts[(quiet_starts > times[0]) & (quiet_starts < times[-1])].tolist()

    def build_model() -> tuple[Design, FloatArray]:
        lags, own_lag = list_coupling_lags(model), get_own_lag(model)
        design = build_design(
            times, values, trial_seconds, neighbors, lags, starts, own_lag, model.lag_error, scale
        )
        return design, _compute_exposure_variances(model, exposure, times, scale)

    design, exposure_variances = build_model()
    is_bounded = bool(get_lag_bound(model))
    if (
        is_bounded
        and neighbors
        and (visible := fit_neighbor_lag(model, design.add_variances(exposure_variances), neighbors))
    ):
        model.neighbor_lag = visible.lag
        if not trains:  # The model that tests a train must not depend on its draw.
            likely_lag = visible.lag
            design, exposure_variances = build_model()
    fit, residuals = _fit_readings(model, design, exposure_variances, scale)
    if settings.max_held_fraction < 1 and not noise.is_calibrated(model.noise):
        model.lacks_quiet_hold |= bool(exposure_variances[0].all())
    if valid_ids and not (is_bounded or trains):
        # A mismatch inflates the noise unit, but not the median change, which is close to it otherwise.
        robust_scale = MAX_MEDIAN_RATIO * compute_median(np.abs(values[1:] - values[:-1])) or scale
        residuals -= compute_median(residuals)
        residuals /= min(scale, robust_scale) * np.sqrt(1 + exposure_variances[0] + design.extra_variances[0])
        mismatch = find_lag_mismatch(model, design.add_variances(exposure_variances), neighbors, residuals)
        if mismatch:
            push, probe = design.probes[mismatch.probe_index]
            record_lag_mismatch(model, push.sender, probe, mismatch.lag)
            valid_ids.discard(push.experiment.id)  # A retest shows whether it was a disturbance.
        elif model.lag_mismatch_counts:
            discount_lag_mismatches(model, design.probes)

    is_neutral = ~mark_intervals(times, pushes)
    # A train or an exploring neighbor can cause excursions as short as those of the noise.
    is_quiet = (exposure_variances[0] == 0) & ~mark_intervals(times, trains)
    is_new_level = quantization.update_baseline(
        model, values[is_neutral] if is_neutral.any() else values, np.where(is_quiet, values, np.nan)
    )
    effects = _estimate_effects(model, design, fit, settings)
    if quantization.is_coarse(model):
        flicker = quantization.compute_flicker_fraction(
            model, np.where(exposure_variances[0] == 0, values, np.nan)
        )
        effects = _correct_coarse_effects(model, fit, effects, flicker, is_new_level, settings)
    estimates = [
        Estimate(push, probe, *effect)
        for (push, probe), effect in zip(design.probes, effects, strict=False)
        if push.experiment.id in valid_ids
    ]
    return Measurement(estimates, voids, design.add_variances(exposure_variances), likely_lag)
