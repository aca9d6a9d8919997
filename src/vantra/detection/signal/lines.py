"""Find spectral lines: oscillations that keep their phase from hold to hold, such as a scheduled job's."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.fft import next_fast_len, rfft
from scipy.ndimage import uniform_filter1d

from vantra.detection.evidence import Segment
from vantra.detection.signal.design import LINE_COUNT, compute_median
from vantra.detection.signal.own_lag import PREWHITENING

FALSE_LINE_PROBABILITY = 1e-3
# The noise level is estimated in this many bands, and the lowest eighth of the first is left to the drift.
BAND_COUNT = 8
# Grid points per trial, and frequencies per resolvable one.
OVERSAMPLING = 4
MAX_SPAN_TRIALS = 8000  # Bounds the size of the transform.


def find_lines(segments: Sequence[Segment], trial_seconds: float, unit: float) -> list[float]:
    """Return the frequencies in hertz, from the strongest line down."""
    parts, span = [], MAX_SPAN_TRIALS * trial_seconds
    segments = [segment for segment in segments if segment.start >= segments[-1].start - span]
    for segment in segments:
        times, values = segment.get_readings()
        changes = values[1:] - PREWHITENING * values[:-1]
        # Responses and transients must not dominate.
        changes = np.clip((changes - compute_median(changes)) / unit, -5.0, 5.0)
        parts.append((segment.start - segments[0].start + times[1:], changes - changes.mean()))
    times, changes = map(np.concatenate, zip(*parts, strict=True))
    step = trial_seconds / OVERSAMPLING
    cells = np.rint(times / step).astype(int)
    size = next_fast_len(OVERSAMPLING * int(cells[-1] + 2 * BAND_COUNT * OVERSAMPLING), real=True)
    width = size // (2 * OVERSAMPLING * BAND_COUNT) + 1
    frequencies: list[float] = []
    while len(frequencies) < LINE_COUNT:
        powers = (
            np.abs(rfft(np.bincount(cells, changes).astype(np.float32), size)[: width * BAND_COUNT + 1]) ** 2
        )
        bands = powers[:-1].reshape(BAND_COUNT, width)
        levels = np.repeat(np.median(bands[:, ::OVERSAMPLING], axis=1) / math.log(2), width)
        # In the first band the noise may rise like a random walk's, though not above the local mean.
        walk = levels[0] * (width / 2 / np.arange(1, width + 1)) ** 2
        levels[:width] = np.maximum(levels[0], np.minimum(walk, uniform_filter1d(bands[0], width // 4 + 1)))
        ratios = powers[:-1] / (levels + 1e-9)
        best = width // 8 + 1 + int(ratios[width // 8 + 1 :].argmax())
        # The level rests on few independent frequencies, so the ratio has an F distribution.
        count = len(changes) / BAND_COUNT / 4
        if count * math.log1p(ratios[best] / count) < -math.log(FALSE_LINE_PROBABILITY / len(changes)):
            break
        lower, peak, upper = powers[best - 1 : best + 2].tolist()
        offset = min(max((upper - lower) / 2 / max(2 * peak - lower - upper, 1e-9), -1.0), 1.0)
        frequencies.append((best + offset) / size / step)
        wave = np.exp(2j * np.pi * frequencies[-1] * times)
        changes -= (wave * (2 * changes @ wave.conj() / len(changes))).real
    return frequencies
