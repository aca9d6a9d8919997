"""Sensor defects, and the smallest effect of interest on a channel."""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.design import compute_median
from vantra.detection.evidence import ChannelModel, QuantizerCounts
from vantra.detection.noise import MIN_VARIANCE, is_calibrated
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Settings

# Identical consecutive readings from which a sensor counts as stuck.
STUCK_RUN_LENGTH = 3
QUANTIZED_STUCK_RUN_LENGTH = 14
# Between these lengths, a quantized run counts as stuck if noise produces it with less than this probability.
STUCK_PROBABILITY = 0.01
# Smaller gaps, relative to the range of the readings, are rounding errors.
MIN_RELATIVE_QUANTUM = 1e-12
MIN_STALE_QUANTA = 3.5
# A rare value may be the level under a push, where it repeats with this fraction of the highest probability.
MIN_REPEAT_RATIO = 0.8
SWING_TRIALS = 3
# Swings per change of the reading from which noise dithers the quantizer, however often the sensor sticks.
MIN_SWING_FRACTION = 0.03
# Fraction of a quantized sensor's readings that look stuck by chance.
CHANCE_STUCK_FRACTION = 0.04
# In squared quanta: a level on a boundary alone gives a noise variance of up to 0.25.
MAX_FLICKER_VARIANCE = 0.32
# A change of the mean reading by this many standard errors shows an effect, whatever the quantizer's gain.
VISIBLE_SCORE = 2.5
UNINFORMATIVE_ERROR = 100.0  # Relative to `min_effect`. An infinite error would mean "not screened".
NEW_LEVEL_VARIANCE = 0.25  # Of an effect that is rounded at an unknown level, in squared quanta.
NOISELESS_FRACTION = 1e-4  # Of the quantum.
_DIVISORS = np.arange(1.0, 201.0)[:, None]
# Noise that causes swings repeats about half of the readings at most.
MAX_REPEAT_RATE = 0.54
# A sensor that repeats more is stuck in runs this short, and shorter ones still attenuate an effect.
OFTEN_STUCK_RUN_LENGTH = 5
OFTEN_STUCK_GAIN = 0.8


def _find_lattice(gaps: FloatArray) -> float:
    """Return the largest number of which all `gaps` are multiples, or 0."""
    multiples = gaps / gaps.min() * _DIVISORS
    errors = np.abs(multiples - np.round(multiples)).max(axis=1)
    # Readings may be rounded for display, but only an exact fit supports a quantum that no gap shows.
    divisors = _DIVISORS[:1] if errors[0] < 0.05 else _DIVISORS[errors < 1e-6]
    return float(gaps.min() / divisors[0, 0]) if len(divisors) else 0.0


def update_quantum(model: ChannelModel, values: FloatArray) -> None:
    """Learn the sensor's resolution from finite `values` that repeat and lie on a lattice."""
    ordered = np.sort(values)
    gaps = ordered[1:] - ordered[:-1]
    gaps = gaps[gaps > max(MIN_RELATIVE_QUANTUM * gaps.sum(), MIN_VARIANCE**0.5)]
    if len(gaps) < 1 + model.is_continuous or len(gaps) + 3 > len(values):
        return
    quantum = (model.quantum and _find_lattice(np.append(gaps, model.quantum))) or _find_lattice(gaps)
    if not model.quantum and 0 < model.noise.unit_variance < (NOISELESS_FRACTION * quantum) ** 2:
        model.invalidate_evidence()  # It took the sensor for a noiseless one.
    model.quantum = quantum
    model.is_continuous |= not quantum and len(gaps) > STUCK_RUN_LENGTH


def update_repeat_rate(model: ChannelModel, values: FloatArray) -> None:
    """Recognize a quantized sensor whose readings repeat more often than its noise allows."""
    counts = model.quantizer
    if model.quantum and not counts.is_often_stuck:
        counts.reading_count += len(values)
        counts.repeat_count += int((values[1:] == values[:-1]).sum())
        rate = min(MAX_REPEAT_RATE, _compute_repeat_probability(model))
        limit = rate * counts.reading_count + math.sqrt(counts.reading_count)
        if counts.repeat_count > limit and _has_swings(model):
            counts.is_often_stuck = True
            model.invalidate_evidence()


def _has_swings(model: ChannelModel) -> bool:
    return model.quantizer.swing_count > 1 + MIN_SWING_FRACTION * model.quantizer.change_count


def _count_swings(counts: QuantizerCounts, levels: FloatArray) -> None:
    """`levels` are readings in quanta, and NaN where something other than noise may move them."""
    steps = levels[1:] - levels[:-1]
    counts.change_count += int((np.abs(steps) > 0).sum())
    turns = np.flatnonzero(steps[1:] * steps[:-1] < 0) + 1
    counts.swing_count += int(
        ((np.abs(np.diff(levels[turns])) >= 2) & (np.diff(turns) <= SWING_TRIALS)).sum()
    )


def update_baseline(model: ChannelModel, neutral_values: FloatArray, values: FloatArray) -> bool:
    """Record the hold's level, and whether noise takes single `values` a quantum to both sides of it.

    Returns whether the level differs from the previous hold's.
    """
    baseline = compute_median(neutral_values)
    # A level on a quantization boundary alternates between two values without moving.
    is_new_level = abs(baseline - model.baseline) > 1.5 * model.quantum
    model.baseline_count += is_new_level
    model.is_dithered &= baseline == model.baseline
    model.baseline = baseline
    if model.quantum:
        levels = np.rint((values - baseline) / model.quantum)
        excursions = levels[1:-1][(levels[:-2] == 0) & (levels[2:] == 0)]
        model.is_dithered |= 1 in excursions and -1 in excursions
        _count_swings(model.quantizer, levels)
    return is_new_level


def is_coarse(model: ChannelModel) -> bool:
    """Return whether the noise may be too small to dither the quantizer, so that an effect can vanish."""
    if not model.quantum or not is_calibrated(model.noise):
        return bool(model.quantum)
    if _has_swings(model):
        return False
    return model.noise.unit_variance < (0.1 if model.is_dithered else MAX_FLICKER_VARIANCE) * model.quantum**2


def _may_be_flicker(model: ChannelModel) -> bool:
    """Return whether the measured noise may stem from a level on a boundary; less so across baselines."""
    limit = 0.15 + 0.11 / max(model.baseline_count, 1)
    return is_coarse(model) or model.noise.unit_variance < limit * model.quantum**2


def compute_flicker_fraction(model: ChannelModel, values: FloatArray) -> float:
    """Return the fraction of `values` on the rarer side of a quantization boundary. NaN is ignored."""
    steps = np.abs(values[1:] - values[:-1]) / model.quantum
    change_rate = (np.abs(steps - 1) < 0.5).sum() / (1 + np.isfinite(steps).sum())
    return float(min(change_rate / 2 * (1 + change_rate), 0.5))


def correct_coarse_estimate(
    quantum: float, min_effect: float, flicker: float, effect: float, relative_variance: float
) -> tuple[float, float]:
    """Return an effect and its variance from the change `effect` of a coarse sensor's mean reading.

    A push of `min_effect` that stays within a quantum at least ends the `flicker`, and may do no more.
    `relative_variance` is the variance of `effect` over that of one reading.
    """
    size, fraction = abs(effect), abs(effect) / quantum % 1
    variance = relative_variance * quantum**2 * min(flicker + fraction * (1 - fraction) / 2, 0.25)
    variance = max(variance, min(quantum**2 / 6, (size / 4.5) ** 2), 1e-6 * quantum**2)
    if whole := min_effect // quantum * quantum:
        gain, variance = whole / min_effect, max(variance, (quantum / 4.5) ** 2)
    else:
        gain = 2 * flicker * min(1.0, quantum / 2 / min_effect)
    if size > max(VISIBLE_SCORE * variance**0.5, quantum / 20):
        gain = min(max(gain, size / min_effect), 1.0)
    return (effect / gain, variance / gain**2) if gain else (0.0, (UNINFORMATIVE_ERROR * min_effect) ** 2)


def _compute_repeat_probability(model: ChannelModel) -> float:
    """Return how often noise leaves a reading unchanged if its level is midway between two boundaries."""
    variance = max(model.noise.unit_variance / model.quantum**2 - 1 / 12, 0.01)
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


def compute_min_effect(model: ChannelModel, settings: Settings) -> float:
    """Return the smallest effect of interest in the channel's unit, or NaN if it is not known yet."""
    if not is_calibrated(model.noise):
        return math.nan
    gain = OFTEN_STUCK_GAIN if model.quantizer.is_often_stuck else 1.0
    if model.configuration.min_effect_absolute is not None:
        return gain * model.configuration.min_effect_absolute
    unit = model.quantum / math.sqrt(12) if _may_be_flicker(model) else model.noise.unit_lower_bound
    return gain * settings.min_effect * unit
