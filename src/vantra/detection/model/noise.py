"""Fit a channel's noise spectrum and its noise unit to residuals."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.model import kalman
from vantra.detection.model.kalman import (
    CORRELATED,
    CORRELATION_TRIALS,
    PEAK,
    PEAK_FREQUENCY,
    PEAK_TRIALS,
    WALK,
    WHITE,
)
from vantra.experiment.lag import FloatArray

# Log-likelihood that a spectral peak must gain; the search tries about this many independent frequencies.
PEAK_PENALTY = math.log(500)
_VARIANCES = [WHITE, WALK, CORRELATED, PEAK]
# Relative to the white noise: the walk's variance per trial, and the correlated term's variance and time.
_SHAPES = np.array(
    [
        *((walk, 0, 1) for walk in (0.0003, 0.002, 0.008, 0.025, 0.07, 0.2, 0.6, 2, 20)),
        *((0.003, variance, trials) for variance in (0.12, 0.4, 1, 2.5, 7) for trials in (2.5, 9)),
        (0.03, 1, 2.5),
        (0.1, 25, 3),
    ]
)
MIN_REFINED_COUNT = 300  # Readings that resolve a spectrum more finely than `_SHAPES`.
INITIAL_SPECTRUM = (0.98, 0.008, 0.1, 5.0, 0.0, 0.0, 1.0)
RANDOM_WALK_SPECTRUM = (0.1, 1.8, 0.0, 5.0, 0.0, 0.0, 1.0)  # Of a counter's value, which may be rounded.


class Residuals(NamedTuple):
    """The arguments of `kalman.score_noise` for one hold."""

    trials: FloatArray
    values: FloatArray
    extras: FloatArray


def _normalize_spectra(spectra: FloatArray) -> FloatArray:
    """Scale each row to a noise unit of 1."""
    peak_correlations = np.exp(-1 / spectra[:, PEAK_TRIALS]) * np.cos(2 * np.pi * spectra[:, PEAK_FREQUENCY])
    variances = spectra[:, WHITE] + spectra[:, WALK] / 2 + spectra[:, PEAK] * (1 - peak_correlations)
    variances -= spectra[:, CORRELATED] * np.expm1(-1 / spectra[:, CORRELATION_TRIALS])
    spectra[:, _VARIANCES] /= variances[:, None]
    return spectra


def _score_spectra(holds: Sequence[Residuals], spectra: FloatArray) -> FloatArray:
    """Return the log-likelihood of each spectrum, with the scale of each hold profiled out."""
    total, exposures = np.zeros(len(spectra)), np.ones(len(spectra))
    for hold in holds:
        sums, log_determinants = kalman.score_noise(hold.trials, hold.values, spectra, hold.extras, exposures)
        # The shape of a hold that is much calmer than the channel hardly matters.
        count, weight = len(hold.trials) - 2, min(2 * sums.min() / len(hold.trials), 1.0)
        total -= weight * (count * np.log(sums + 0.01 * count) + log_determinants) / 2
    return total


def _average_shapes(
    holds: Sequence[Residuals], spectrum: FloatArray, shapes: FloatArray = _SHAPES
) -> tuple[FloatArray, float]:
    """Return the posterior mean of `shapes` beside the peak of `spectrum`, and the best log-likelihood."""
    spectra = np.tile(spectrum, (len(shapes), 1))
    spectra[:, PEAK] /= spectrum[WHITE]
    spectra[:, WHITE], spectra[:, WALK:PEAK] = 1.0, shapes
    scores = _score_spectra(holds, _normalize_spectra(spectra))
    weights = np.exp(scores - scores.max())
    mean = weights @ spectra / weights.sum()
    weights *= spectra[:, CORRELATED] + 1e-9
    mean[CORRELATION_TRIALS] = weights.sum() / (weights @ (1 / spectra[:, CORRELATION_TRIALS]))
    return _normalize_spectra(mean[None])[0], float(scores.max())


def _find_peak(holds: Sequence[Residuals], spectrum: FloatArray) -> tuple[float, float]:
    """Return the frequency with the most power that `spectrum` leaves, and about what a peak there gains."""
    size = 1024
    grid = np.zeros((len(holds), size))
    for row, hold in zip(grid, holds, strict=True):
        rows = kalman.build_filter(hold.trials, spectrum, hold.extras)
        innovations = kalman.whiten_series(rows, hold.values[:, None])[:, 0]
        row[(hold.trials - hold.trials[0] + 0.5).astype(int) % size] = innovations
        row /= math.sqrt(innovations @ innovations) + 1e-9
    lengths = np.array([len(hold.trials) for hold in holds], float)
    ratios = lengths @ np.abs(np.fft.rfft(grid)[:, 2:]) ** 2 / lengths.sum()
    ratio, hold_count = max(float(ratios.max()), 1.0), lengths.sum() ** 2 / (lengths @ lengths)
    return (2 + int(ratios.argmax())) / size, hold_count * (ratio - 1 - math.log(ratio))


def _fit_peak(holds: Sequence[Residuals], spectrum: FloatArray, frequency: float) -> tuple[FloatArray, float]:
    step = 0.3 / max(hold.trials[-1] - hold.trials[0] for hold in holds)
    variances, cycles = [0.4, 2.0, 10.0], [1.0, 30.0]
    spectrum = np.array([1.0, 0.003, 0.0, 1.0, *spectrum[PEAK:]])
    for offsets in ([0.0], [-2 * step, -step, 0.0, step], [-step / 3, 0.0, step / 3]):
        frequencies = [max(frequency + offset, frequency / 2) for offset in offsets]
        peaks = [(x, y, z / y) for x, y, z in itertools.product(variances, frequencies, cycles)]
        spectra = np.tile(spectrum, (len(peaks), 1))
        spectra[:, PEAK : PEAK_TRIALS + 1] = peaks
        variance, frequency, trials = peaks[_score_spectra(holds, _normalize_spectra(spectra)).argmax()]
        variances = [variance] if len(offsets) == 1 else [variance / 1.6, variance * 1.6]
        cycles = [trials * frequency] if len(offsets) == 1 else [trials * frequency, 5 * trials * frequency]
    spectrum[PEAK : PEAK_TRIALS + 1] = variance, frequency, trials
    return _average_shapes(holds, spectrum)


def is_red(spectrum: FloatArray) -> bool:
    """Return whether slow noise is strong enough to make long pulses much less informative."""
    return bool(spectrum[WHITE] < 0.92)


def _list_nearby_shapes(spectrum: FloatArray) -> FloatArray:
    """Return shapes around that of `spectrum`. Some have a slow correlated term in place of its walk."""
    walk, variance, trials = (spectrum[WALK:PEAK] / (spectrum[WHITE], spectrum[WHITE], 1.0)).tolist()
    rate = walk + 2 * variance / trials  # The variance that both add in one trial.
    shapes = [
        (fraction * rate * factor, (1 - fraction) * rate * factor * time / 2, time)
        for factor in (0.7, 1.0, 1.4)
        for fraction, time in (
            *itertools.product([0.01], [2, 3.3, 5.5, 9, 15, 25]),
            (0.2, 3.3),
            (0.2, 9),
            (1, 1),
        )
    ]
    return np.array([(walk, variance, trials), *shapes])


def fit_spectrum(holds: Sequence[Residuals], previous: FloatArray) -> FloatArray:
    """Return a spectrum with a noise unit of 1. The peak of the `previous` one is tried too."""
    plain = previous.copy()
    plain[PEAK] = 0.0
    plain, score = _average_shapes(holds, plain)
    frequency, gain = _find_peak(holds, plain)
    # A slow cycle passes for correlated noise, and then leaves little power.
    frequencies = [frequency] * bool(gain > PEAK_PENALTY or (is_red(plain) and gain > PEAK_PENALTY / 3))
    if previous[PEAK] and not any(
        math.isclose(x, previous[PEAK_FREQUENCY], rel_tol=0.05) for x in frequencies
    ):
        frequencies.append(previous[PEAK_FREQUENCY])
    options = [(plain, score + PEAK_PENALTY), *(_fit_peak(holds, plain, x) for x in frequencies)]
    spectrum = max(options, key=lambda option: option[1])[0]
    is_resolved = sum(len(hold.trials) for hold in holds) >= MIN_REFINED_COUNT
    return (
        _average_shapes(holds, spectrum, _list_nearby_shapes(spectrum))[0]
        if is_resolved and is_red(spectrum)
        else spectrum
    )


def add_white_noise(spectrum: FloatArray, fraction: float) -> FloatArray:
    """Return `spectrum` with `fraction` of its squared noise unit replaced by white noise."""
    result = spectrum.copy()
    result[_VARIANCES] *= 1 - fraction
    result[WHITE] += fraction
    return result


def estimate_unit(differences: FloatArray) -> float:
    """Return the noise unit from changes between consecutive readings.

    An overestimate would enlarge `min_effect` and so cause misses. The few largest changes are therefore
    capped, and a mean that rests on few changes is lowered by its standard error.
    """
    if not (count := len(differences)):
        return 0.0
    squares = np.sort(differences**2 / 2)
    squares = np.minimum(squares, max(squares[-min(5, count)], 20 * squares[count // 2]))
    if not (mean := float(squares.mean())):
        return 0.0
    excess = max(float(((squares / mean) ** 2).mean()) - 4, 0.0)  # Normal noise gives a moment of 3.
    return math.sqrt(mean * math.exp(-math.sqrt(2 * excess / count)))
