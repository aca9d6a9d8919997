"""Spectral lines are found at their own frequency."""

import numpy as np
import pytest

from tests.detection.test_clearance import build_channel
from vantra.detection.evidence import NoiseModel, Segment
from vantra.detection.model.fitting import fit_channel
from vantra.detection.model.lines import find_lines
from vantra.experiment.lag import Lag


@pytest.mark.parametrize("seed", range(5))
def test_cycle_as_long_as_evenly_spaced_holds_is_not_taken_for_its_alias(seed):
    rng, times, segments = np.random.default_rng(seed), np.arange(7.5, 570, 15, "<f4"), []
    for start in 1520.0 * np.arange(30):
        values = 4 * np.sin(2 * np.pi * (start + times) / 600 + seed) + rng.normal(size=len(times))
        segments.append(
            Segment(start, 0.0, times.tobytes(), values.astype("<f4").tobytes(), b"", b"", [], b"", [])
        )
    assert find_lines(segments, 15.0, 1.0) == [pytest.approx(1 / 600, rel=0.01)]


@pytest.mark.parametrize("seed", range(3))
def test_equal_transients_of_evenly_spaced_holds_are_no_lines(seed):
    rng, times, segments = np.random.default_rng(seed), np.arange(7.5, 570, 15, "<f4"), []
    for start in 1450.0 * np.arange(30):
        values = 500 * np.exp(-times / 25) + 4 * np.sin(2 * np.pi * (start + times) / 200)
        values = (values + rng.normal(size=len(times))).astype("<f4")
        segments.append(Segment(start, 0.0, times.tobytes(), values.tobytes(), b"", b"", [0.0], b"", []))
    channel = build_channel(Lag(25.0))
    channel.model.noise = NoiseModel()
    assert fit_channel(segments, channel).model.noise.lines == [pytest.approx(1 / 200, rel=0.01)]
