"""Screening clears at most `1 - detection_probability` of the effects of `min_effect`, over all its looks."""

import numpy as np
import pytest

from vantra.detection.inference.screening import MIN_DEFLECTION, compute_margins


@pytest.mark.parametrize("miss_rate", [0.3, 0.1, 0.01])
@pytest.mark.parametrize("first_deflection", [MIN_DEFLECTION, 3.3, 5.0])
@pytest.mark.parametrize("growth", [1.25, 1.5, 2.0, 4.0])
def test_looks_stay_within_the_miss_budget(miss_rate, first_deflection, growth):
    informations = first_deflection**2 * growth ** np.arange(np.log(30) // np.log(growth) + 1)
    increments = np.diff(informations, prepend=0.0)
    sums = np.random.default_rng(0).normal(increments, np.sqrt(increments), (200_000, len(increments)))
    deflections = np.sqrt(informations)
    margins = compute_margins(deflections, np.array(first_deflection), miss_rate)
    is_cleared = np.abs(sums.cumsum(axis=1)) / deflections + margins < deflections
    assert is_cleared.any(axis=1).mean() <= miss_rate
