"""The clearing margins keep the miss budget for normal estimates, however each retest is sized."""

import numpy as np
import pytest
from scipy.special import ndtr

from vantra.detection.model.screening import MIN_DEFLECTION, compute_margins

# A score is the number of standard errors by which the estimate is below the true effect, `min_effect`.
SCORE_EDGES, SCORE_STEP = np.linspace(-7, 9, 801, retstep=True)
SCORES = SCORE_EDGES[1:] - SCORE_STEP / 2
# The information of a look is a power of GROWTH_STEP. A retest adds at least a quarter, or 3 steps.
GROWTH_STEP = 1.25 ** (1 / 3)
STEP_COUNTS = range(3, 16)
LEVEL_COUNT = 120


def compute_worst_miss_probability(first_deflection, miss_rate):
    """Return the probability of any clearance if each look has the growth that makes it most likely."""
    growths = {count: GROWTH_STEP**count for count in STEP_COUNTS}
    transitions = {
        count: np.diff(ndtr((SCORE_EDGES - SCORES[:, None] / x**0.5) / (1 - 1 / x) ** 0.5))
        for count, x in growths.items()
    }
    deflections = first_deflection * np.sqrt(GROWTH_STEP ** np.arange(LEVEL_COUNT + max(STEP_COUNTS)))
    margins = compute_margins(deflections, np.array(first_deflection), miss_rate)
    probabilities = ((SCORE_EDGES[1:] - margins[:, None]) / SCORE_STEP).clip(0, 1)
    for level in reversed(range(LEVEL_COUNT)):
        later = np.max([x @ probabilities[level + count] for count, x in transitions.items()], axis=0)
        probabilities[level] += (1 - probabilities[level]) * later
    return np.diff(ndtr(SCORE_EDGES)) @ probabilities[0]


@pytest.mark.parametrize("miss_rate", [0.5, 0.1, 0.05, 0.01, 1e-3, 1e-6])
def test_looks_together_stay_within_the_miss_budget(miss_rate):
    probability = max(compute_worst_miss_probability(x, miss_rate) for x in (MIN_DEFLECTION, 3.3, 5.0, 8.0))
    assert 0.8 * miss_rate < probability <= miss_rate
