"""Find spectral lines: oscillations that keep their phase from hold to hold, such as a scheduled job's."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.fft import next_fast_len, rfft
from scipy.ndimage import uniform_filter1d

from vantra.detection.evidence import Segment
from vantra.detection.model.design import LINE_COUNT, compute_median
from vantra.detection.model.own_lag import PREWHITENING
from vantra.experiment.lag import FloatArray, Lag

FALSE_LINE_PROBABILITY = 1e-3
# The noise level is estimated in this many bands, and the lowest eighth of the first is left to the drift.
BAND_COUNT = 8
# Grid points per trial, and frequencies per resolvable one.
OVERSAMPLING = 4
MAX_SPAN_TRIALS = 8000  # Bounds the size of the transform.


def _fit_line(frequency: float, times: FloatArray, changes: FloatArray, counts: list[int]) -> FloatArray:
    """Return the least-squares sinusoid, less its mean in each hold. `counts` are the holds' lengths."""
    wave, holds = np.exp(2j * np.pi * frequency * times), np.repeat(np.arange(len(counts)), counts)
    basis = np.array([x - (np.bincount(holds, x) / counts)[holds] for x in (wave.real, wave.imag)])
    return np.asarray(np.linalg.solve(basis @ basis.T + 1e-6 * np.eye(2), basis @ changes) @ basis)


def _list_aliases(powers: FloatArray, best: int, radius: int) -> FloatArray:
    """Return the fractional indexes of the strongest peaks near `best`, which evenly spaced holds create."""
    indexes = np.arange(max(best - radius, best // 2, 1), min(best + radius + 1, len(powers) - 1))
    lower, peak, upper = powers[indexes - 1], powers[indexes], powers[indexes + 1]
    is_peak = (peak >= np.maximum(np.maximum(lower, upper), powers[best] / 2)) | (indexes == best)
    offsets = np.clip((upper - lower) / 2 / np.maximum(2 * peak - lower - upper, 1e-9), -1.0, 1.0)
    return np.asarray((indexes + offsets)[is_peak][np.argsort(-peak[is_peak])[:BAND_COUNT]])


def drop_transients(segment: Segment, own_lag: Lag, unit: float) -> Segment:
    """Return `segment` without the readings at which one of the loop's own transients exceeds `unit`.

    A converged tuner starts every hold with the same transient, so evenly spaced holds turn it into lines.
    """
    times, values = segment.get_readings()
    is_settled, sizes = np.ones(len(times), bool), np.abs(values - compute_median(values)) / unit
    for start in segment.transient_starts:
        if (first := times.searchsorted(start + own_lag.delay)) < len(times):
            end = times[first] + own_lag.time_constant * math.log(max(sizes[first], 1.0))
            is_settled &= (times < start) | (times >= end)
    return segment.select_readings(is_settled)


def find_lines(segments: Sequence[Segment], trial_seconds: float, unit: float) -> list[float]:
    """Return the frequencies in hertz, from the strongest line down."""
    parts, span = [], MAX_SPAN_TRIALS * trial_seconds
    segments = [x for x in segments if x.start >= segments[-1].start - span and x.reading_count > 2]
    if not segments:
        return []
    for segment in segments:
        times, values = segment.get_readings()
        changes = values[1:] - PREWHITENING * values[:-1]
        # Responses and transients must not dominate.
        changes = np.clip((changes - compute_median(changes)) / unit, -5.0, 5.0)
        parts.append((segment.start - segments[0].start + times[1:], changes - changes.mean()))
    times, changes = map(np.concatenate, zip(*parts, strict=True))
    step, counts = trial_seconds / OVERSAMPLING, [len(x) for x, _ in parts]
    cells = np.rint(times / step).astype(int)
    size = next_fast_len(OVERSAMPLING * int(cells[-1] + 2 * BAND_COUNT * OVERSAMPLING), real=True)
    width = size // (2 * OVERSAMPLING * BAND_COUNT) + 1
    frequencies: list[float] = []
    while len(frequencies) < LINE_COUNT:
        powers = (
            np.abs(rfft(np.bincount(cells, changes).astype(np.float32), size)[: width * BAND_COUNT + 1]) ** 2
        )
        bands = powers[:-1].reshape(BAND_COUNT, width)
        ordered = np.sort(bands[:, ::OVERSAMPLING])
        medians = (ordered[:, ordered.shape[1] // 2] + ordered[:, (ordered.shape[1] - 1) // 2]) / 2
        levels = (medians / math.log(2)).repeat(width)
        # In the first band the noise may rise like a random walk's, though not above the local mean.
        walk = levels[0] * (width / 2 / np.arange(1, width + 1)) ** 2
        levels[:width] = np.maximum(levels[0], np.minimum(walk, uniform_filter1d(bands[0], width // 4 + 1)))
        ratios = powers[:-1] / (levels + 1e-9)
        best = width // 8 + 1 + int(ratios[width // 8 + 1 :].argmax())
        # The level rests on few independent frequencies, so the ratio has an F distribution.
        count = len(changes) / BAND_COUNT / 4
        if count * math.log1p(ratios[best] / count) < -math.log(FALSE_LINE_PROBABILITY / len(changes)):
            break
        aliases = _list_aliases(powers, best, size // (OVERSAMPLING * max(counts))) / size / step
        waves = np.array([_fit_line(alias, times, changes, counts) for alias in aliases])
        index = int((waves @ changes).argmax())
        frequencies.append(float(aliases[index]))
        changes -= waves[index]
    return frequencies
