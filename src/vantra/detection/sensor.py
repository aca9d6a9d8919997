"""Sensor defects, and the smallest effect of interest on a channel."""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.design import compute_median
from vantra.detection.evidence import ChannelModel
from vantra.detection.noise import is_calibrated
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Settings

# Identical consecutive readings from which a sensor counts as stuck.
STUCK_RUN_LENGTH = 3
QUANTIZED_STUCK_RUN_LENGTH = 14
# Between these lengths, a quantized run counts as stuck if noise produces it with less than this probability.
STUCK_PROBABILITY = 0.01
# Smaller gaps, relative to the range of the readings, are rounding errors.
MIN_RELATIVE_QUANTUM = 1e-12


def update_quantum(model: ChannelModel, values: FloatArray) -> None:
    """Learn the sensor's resolution from finite `values` that repeat and lie on a lattice."""
    ordered = np.sort(values)
    gaps = ordered[1:] - ordered[:-1]
    gaps = gaps[gaps > MIN_RELATIVE_QUANTUM * gaps.sum()]
    if len(gaps) < 2 or len(gaps) + 3 > len(values):
        return
    quantum = min(float(gaps.min()), model.quantum or math.inf)
    multiples = gaps / quantum
    is_lattice = np.abs(multiples - np.round(multiples)).max() < 0.05
    model.quantum = quantum if is_lattice else 0.0


def update_baseline(model: ChannelModel, neutral_values: FloatArray, values: FloatArray) -> None:
    """Record the hold's level, and whether noise takes single `values` a quantum to both sides of it."""
    baseline = compute_median(neutral_values)
    # A level on a quantization boundary alternates between two values without moving.
    model.baseline_count += abs(baseline - model.baseline) > 1.5 * model.quantum
    model.is_dithered &= baseline == model.baseline
    model.baseline = baseline
    if model.quantum:
        levels = np.rint((values - baseline) / model.quantum)
        excursions = levels[1:-1][(levels[:-2] == 0) & (levels[2:] == 0)]
        model.is_dithered |= 1 in excursions and -1 in excursions


def is_coarse(model: ChannelModel) -> bool:
    """Return whether the noise is too small to dither the quantizer, so that averaging gains nothing.

    A level on a quantization boundary alone gives a variance of up to `quantum**2 / 4`, so the
    limit starts above that and falls as more baselines are seen.
    """
    if not model.quantum or not is_calibrated(model.noise):
        return bool(model.quantum)
    return model.noise.unit_variance < 0.1 * model.quantum**2 if model.is_dithered else _may_be_flicker(model)


def _may_be_flicker(model: ChannelModel) -> bool:
    return model.noise.unit_variance < (0.15 + 0.11 / max(model.baseline_count, 1)) * model.quantum**2


def find_stuck_readings(model: ChannelModel, values: FloatArray) -> NDArray[np.bool_]:
    """Mark runs of identical finite `values` that the channel's noise does not explain."""
    is_run_start = np.ones(len(values), bool)
    is_run_start[1:] = values[1:] != values[:-1]
    if is_run_start.all() or is_coarse(model):
        return np.zeros(len(values), bool)
    runs = np.cumsum(is_run_start) - 1
    lengths = np.bincount(runs)
    if model.quantum:
        repeat_probability = math.erf(
            model.quantum / math.sqrt(8 * model.noise.unit_variance - model.quantum**2 / 1.5)
        )
        run_length = 1 + math.log(STUCK_PROBABILITY) / math.log(repeat_probability)
        run_length = min(max(run_length, STUCK_RUN_LENGTH), QUANTIZED_STUCK_RUN_LENGTH, len(values))
        return np.asarray(lengths[runs] >= run_length)
    # A value to which the channel keeps returning is its idle level, such as an empty queue.
    _, inverse, counts = np.unique(values[is_run_start], return_inverse=True, return_counts=True)
    # A stuck sensor does not return to exactly the same value; a noiseless one that follows steps does.
    if 2 * len(lengths) <= len(values) and lengths[counts[inverse] >= 2].sum() > len(values) / 3:
        return np.zeros(len(values), bool)
    return np.asarray(((lengths >= STUCK_RUN_LENGTH) & (counts[inverse] < 3))[runs])


def compute_min_effect(model: ChannelModel, settings: Settings) -> float:
    """Return the smallest effect of interest in the channel's unit, or NaN if it is not known yet."""
    if not is_calibrated(model.noise):
        return math.nan
    if model.configuration.min_effect_absolute is not None:
        return model.configuration.min_effect_absolute
    unit = model.quantum / math.sqrt(12) if _may_be_flicker(model) else model.noise.unit_lower_bound
    return settings.min_effect * unit
