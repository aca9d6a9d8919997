"""Stuck readings, and the smallest effect of interest on a channel."""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.design import compute_median
from vantra.detection.evidence import ChannelModel
from vantra.detection.noise import compute_typical_variance, is_calibrated
from vantra.detection.quantization import has_swings, is_coarse, may_be_flicker
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Settings

# Identical consecutive readings from which a sensor counts as stuck.
STUCK_RUN_LENGTH = 3
QUANTIZED_STUCK_RUN_LENGTH = 14
# Between these lengths, a quantized run counts as stuck if noise produces it with less than this probability.
STUCK_PROBABILITY = 0.01
# A rare value may be the level under a push, where it repeats with this fraction of the highest probability.
MIN_REPEAT_RATIO = 0.8
MIN_STALE_QUANTA = 3.5
# Noise that causes swings repeats about half of the readings at most.
MAX_REPEAT_RATE = 0.54
# A sensor that repeats more is stuck in runs this short, and shorter ones still attenuate an effect.
OFTEN_STUCK_RUN_LENGTH = 5
OFTEN_STUCK_GAIN = 0.8
# Of the noise unit to one that was measured while weakly coupled neighbors explored.
UNHELD_NOISE_RATIO = 0.9
MIN_QUIET_FRACTION = 0.4  # Of the measured variance, however many such neighbors there are.


def update_repeat_rate(model: ChannelModel, values: FloatArray) -> None:
    """Recognize a quantized sensor whose readings repeat more often than its noise allows."""
    counts = model.quantizer
    if model.quantum and not counts.is_often_stuck:
        counts.reading_count += len(values)
        counts.repeat_count += int((values[1:] == values[:-1]).sum())
        rate = min(MAX_REPEAT_RATE, _compute_repeat_probability(model))
        limit = rate * counts.reading_count + math.sqrt(counts.reading_count)
        if counts.repeat_count > limit and has_swings(model):
            counts.is_often_stuck = True
            model.invalidate_evidence()


def _compute_repeat_probability(model: ChannelModel) -> float:
    """Return how often noise leaves a reading unchanged if its level is midway between two boundaries."""
    variance = max(compute_typical_variance(model.noise) / model.quantum**2 - 1 / 12, 0.01)
    return math.erf(1 / math.sqrt(8 * variance))


def _compute_stuck_lengths(
    model: ChannelModel, run_values: FloatArray, lengths: NDArray[np.intp]
) -> FloatArray:
    """Return the length from which each run of a dithered quantizer counts as stuck."""
    inverse, count = np.unique(run_values, return_inverse=True)[1], lengths.sum()
    frequencies = (np.bincount(inverse, lengths)[inverse] - lengths) / (count - lengths + 1)
    max_probability = _compute_repeat_probability(model)
    probabilities = frequencies.clip(MIN_REPEAT_RATIO * max_probability, max_probability)
    limits = np.minimum(1 + math.log(STUCK_PROBABILITY) / np.log(probabilities), QUANTIZED_STUCK_RUN_LENGTH)
    if model.quantizer.is_often_stuck:
        limits = np.minimum(limits / 2, OFTEN_STUCK_RUN_LENGTH)
    return np.asarray(limits.clip(STUCK_RUN_LENGTH, count))


def find_stuck_readings(model: ChannelModel, values: FloatArray) -> NDArray[np.bool_]:
    """Mark runs of identical finite `values` that the channel's noise does not explain."""
    is_run_start = np.ones(len(values), bool)
    is_run_start[1:] = values[1:] != values[:-1]
    if is_run_start.all() or is_coarse(model):
        return np.zeros(len(values), bool)
    runs = np.cumsum(is_run_start) - 1
    lengths = np.bincount(runs)
    if model.quantum:
        return np.asarray((lengths >= _compute_stuck_lengths(model, values[is_run_start], lengths))[runs])
    # A value to which the channel keeps returning is its idle level, such as an empty queue.
    _, inverse, counts = np.unique(values[is_run_start], return_inverse=True, return_counts=True)
    # A stuck sensor does not return to exactly the same value; a noiseless one that follows steps does.
    if 2 * len(lengths) <= len(values) and lengths[counts[inverse] >= 2].sum() > len(values) / 3:
        return np.zeros(len(values), bool)
    return np.asarray(((lengths >= STUCK_RUN_LENGTH) & (counts[inverse] < 3))[runs])


def find_stale_readings(
    model: ChannelModel, values: FloatArray, is_pushed: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Mark finite `values` that stay at the level of an own push after it has ended."""
    runs = np.cumsum(np.diff(values, prepend=values[:1]) != 0)
    is_displaced = np.abs(values - compute_median(values)) > MIN_STALE_QUANTA * model.quantum
    return np.isin(runs, runs[is_pushed]) & is_displaced & ~is_pushed


def compute_unit_lower_bound(model: ChannelModel) -> float:
    """Return the lower bound on the noise unit, which is at least the sensor's rounding noise."""
    return max(model.noise.unit_lower_bound, model.quantum / math.sqrt(12))


def compute_min_effect(model: ChannelModel, settings: Settings) -> float:
    """Return the smallest effect of interest in the channel's unit, or NaN if it is not known yet."""
    if not is_calibrated(model.noise):
        return math.nan
    gain = OFTEN_STUCK_GAIN if model.quantum and model.quantizer.is_often_stuck else 1.0
    if model.configuration.min_effect_absolute is not None:
        return gain * model.configuration.min_effect_absolute
    unit = model.quantum / math.sqrt(12) if may_be_flicker(model) else model.noise.unit_lower_bound
    if model.lacks_quiet_hold:
        ratio = math.sqrt(max(1 - model.unheld_variance / model.noise.unit_variance, MIN_QUIET_FRACTION))
        unit *= min(ratio, UNHELD_NOISE_RATIO)
    return gain * settings.min_effect * unit
