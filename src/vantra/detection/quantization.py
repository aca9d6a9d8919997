"""A sensor's resolution, whether noise dithers it, and what an undithered sensor can still show."""

import numpy as np

from vantra.detection.design import compute_median
from vantra.detection.evidence import ChannelModel, QuantizerCounts
from vantra.detection.noise import MIN_VARIANCE, is_calibrated
from vantra.experiment.lag import FloatArray

# Smaller gaps, relative to the range of the readings, are rounding errors.
MIN_RELATIVE_QUANTUM = 1e-12
MIN_CONTINUOUS_GAP_COUNT = 4  # Fewer gaps without a lattice do not rule out a quantizer.
NOISELESS_FRACTION = 1e-4  # Of the quantum.
# Swings per change of the reading from which noise dithers the quantizer, however often the sensor sticks.
MIN_SWING_FRACTION = 0.03
SWING_TRIALS = 3
# In squared quanta. A level on a boundary alone gives a noise variance of up to 0.25.
MAX_FLICKER_VARIANCE = 0.32
MIN_DITHERED_VARIANCE = 0.1
NEW_LEVEL_VARIANCE = 0.25  # Of an effect that is rounded at an unknown level.
# A change of the mean reading by this many standard errors shows an effect, whatever the quantizer's gain.
VISIBLE_SCORE = 2.5
# An effect of about a quantum is known no better than to this ratio, which still makes it a suspect.
MAX_COARSE_SCORE = 4.5
UNINFORMATIVE_ERROR = 100.0  # Relative to `min_effect`. An infinite error would mean "not screened".
_DIVISORS = np.arange(1.0, 201.0)[:, None]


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
    model.is_continuous |= not quantum and len(gaps) >= MIN_CONTINUOUS_GAP_COUNT


def has_swings(model: ChannelModel) -> bool:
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
    if has_swings(model):
        return False
    return (
        model.noise.unit_variance
        < (MIN_DITHERED_VARIANCE if model.is_dithered else MAX_FLICKER_VARIANCE) * model.quantum**2
    )


def may_be_flicker(model: ChannelModel) -> bool:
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
    variance = max(variance, min(quantum**2 / 6, (size / MAX_COARSE_SCORE) ** 2), 1e-6 * quantum**2)
    if quantum_count := min_effect // quantum:
        gain, variance = (
            quantum_count * quantum / min_effect,
            max(variance, (quantum / MAX_COARSE_SCORE) ** 2),
        )
    else:
        gain = 2 * flicker * min(1.0, quantum / 2 / min_effect)
    if size > max(VISIBLE_SCORE * variance**0.5, quantum / 20):
        gain = min(max(gain, size / min_effect), 1.0)
    return (effect / gain, variance / gain**2) if gain else (0.0, (UNINFORMATIVE_ERROR * min_effect) ** 2)
