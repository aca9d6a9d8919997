"""Spectral lines are found at their own frequency."""

import numpy as np
import pytest

from vantra.detection.evidence import Segment
from vantra.detection.signal.lines import find_lines


@pytest.mark.parametrize("seed", range(5))
def test_cycle_as_long_as_evenly_spaced_holds_is_not_taken_for_its_alias(seed):
    rng, times, segments = np.random.default_rng(seed), np.arange(7.5, 570, 15, "<f4"), []
    for start in 1520.0 * np.arange(30):
        values = 4 * np.sin(2 * np.pi * (start + times) / 600 + seed) + rng.normal(size=len(times))
        segments.append(
            Segment(start, 0.0, times.tobytes(), values.astype("<f4").tobytes(), b"", b"", [], b"", [])
        )
    assert find_lines(segments, 15.0, 1.0) == [pytest.approx(1 / 600, rel=0.01)]
