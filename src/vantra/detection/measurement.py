"""Turn one channel's readings in one hold into effect estimates, and update the channel's model."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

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
from vantra.detection.lag_estimation import get_coupling_lag, get_own_lag, update_lag
from vantra.detection.phases import CompletedPush, Push
from vantra.experiment.lag import FloatArray
from vantra.protocol.records import Observation, VoidReason

MIN_SAMPLE_COUNT = 3
# Larger readings are sensor error codes; their squares would overflow the stored statistics.
MAX_READING = 1e18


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


def _select_readings(
    model: ChannelModel, observation: Observation, pushes: Sequence[Push], trial_seconds: float
) -> tuple[FloatArray, FloatArray, bool]:
    """Learn the quantum and the lag. Return the usable times and values, and whether any were stuck."""
    times = np.array(observation.times)
    values = np.array(observation.readings.get(model.configuration.id) or np.full(len(times), np.nan))
    is_usable = (np.abs(values) < MAX_READING) & (times > observation.start) & (times <= observation.end)
    is_usable[1:] &= times[1:] > np.maximum.accumulate(times)[:-1]
    sensor.update_quantum(model, values[is_usable])
    is_stuck = sensor.find_stuck_readings(model, values[is_usable])
    is_usable[is_usable.copy()] = ~is_stuck
    if incomplete := [push for push in pushes if not isinstance(push, CompletedPush)]:
        is_usable &= ~mark_intervals(times, incomplete, get_own_lag(model).delay)

    completed = [push for push in pushes if isinstance(push, CompletedPush)]
    own = [push for push in completed if push.sender == observation.loop]
    errors = np.array(observation.time_errors)
    if not any(push.sender == observation.loop for push in incomplete):
        selection = is_usable & ~find_ambiguous_readings(times, errors, own, get_own_lag(model))
        edges = np.concatenate([np.empty((0, 2)), *(push.edges for push in own)])
        start = observation.start
        is_undisturbed = ~mark_intervals(
            times[selection], [p for p in completed if p.sender != observation.loop]
        )
        update_lag(
            model, times[selection] - start, values[selection], is_undisturbed, edges - start, trial_seconds
        )
    delay = get_own_lag(model).delay
    # A delay is known only to within a trial, and one reading of a transient would dominate the fit.
    guard = delay + trial_seconds / 2 if delay > trial_seconds / 4 else 0.0
    is_usable &= (times > observation.start + guard) & ~mark_intervals(times, own, guard)
    is_usable &= ~find_ambiguous_readings(times, errors, completed, get_coupling_lag(model))
    return times[is_usable], values[is_usable], bool(is_stuck.any())


def _estimate_noise_scale(model: ChannelModel, values: FloatArray) -> float:
    if noise.is_calibrated(model.noise):
        scale = noise.estimate_noise_unit(model.noise)
    else:
        scale = compute_median(np.abs(np.diff(values)))
    return max(scale, model.quantum / 12**0.5, 1e-9 * float(np.ptp(values)), 1e-15)


def _estimate_effects(
    model: ChannelModel, design: Design, exposure: Exposure, noise_scale: float
) -> tuple[FloatArray, FloatArray]:
    """Update the noise model from the unexposed readings, then fit all readings."""
    exposure_variances = exposure.compute_variances(design.times, noise_scale)
    is_quiet = exposure_variances == 0
    fit = design._replace(extra_variances=design.extra_variances + exposure_variances).fit_samples()
    if is_quiet.sum() >= MIN_SAMPLE_COUNT:
        noise.add_fit(model.noise, fit if is_quiet.all() else design.fit_samples(is_quiet))
    effects, variances = noise.estimate_coefficients(model.noise, fit)
    is_settled = is_quiet & (design.extra_variances < 0.1)
    is_consecutive = is_settled[1:] & is_settled[:-1] & (np.diff(design.times) < 1.5 * design.trial_seconds)
    residuals = design.values - effects @ design.regressors
    noise.add_differences(model.noise, np.diff(residuals)[is_consecutive])
    return effects, variances


def measure_channel(
    model: ChannelModel,
    observation: Observation,
    pushes: Sequence[Push],
    exposure: Exposure,
    trial_seconds: float,
) -> Measurement:
    """Estimate the effect of each valid experiment among `pushes`, which all reach the channel."""
    times, values, is_stuck = _select_readings(model, observation, pushes, trial_seconds)
    neighbors = [p for p in pushes if isinstance(p, CompletedPush) and p.sender != observation.loop]
    neutral_times = times[~mark_intervals(times, pushes)]
    voids: list[tuple[CompletedPush, VoidReason]] = []
    valid: dict[str, CompletedPush] = {}
    for push in neighbors:
        if not phases.is_covered(push, observation, trial_seconds):
            continue
        if phases.is_contaminated(push, pushes):
            voids.append((push, VoidReason.CONTAMINATED))
        elif phases.has_complete_phases(push, times, neutral_times):
            valid[push.experiment.id] = push
        else:
            voids.append((push, VoidReason.MISSING_PHASE))
    if len(times) < MIN_SAMPLE_COUNT:
        return Measurement([], voids, None, is_stuck)

    transient_starts = [observation.start]
    transient_starts += [p.end for p in pushes if p.sender == observation.loop or type(p) is Push]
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
    baseline = compute_median(values[times.searchsorted(neutral_times)] if len(neutral_times) else values)
    model.baseline_count += baseline != model.baseline
    model.baseline = baseline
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
