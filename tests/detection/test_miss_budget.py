"""The clearing margins keep the miss budget for normal estimates, however each retest is sized."""

import numpy as np
import pytest
from scipy.special import ndtr

from vantra.detection.inference.screening import MIN_DEFLECTION, compute_margins

# A score is the number of standard errors by which the estimate is below the true effect, `min_effect`.
SCORE_EDGES, SCORE_STEP = np.linspace(-7, 9, 801, retstep=True)
SCORES = SCORE_EDGES[1:] - SCORE_STEP / 2
# A retest adds at least a quarter of the information. Larger ones skip looks, which can only miss less.
GROWTH = 1.25
TRANSITIONS = np.diff(ndtr((SCORE_EDGES - SCORES[:, None] / GROWTH**0.5) / (1 - 1 / GROWTH) ** 0.5))


def compute_miss_probability(first_deflection, miss_rate):
    deflections = first_deflection * np.sqrt(GROWTH ** np.arange(40))
    probabilities, total = np.diff(ndtr(SCORE_EDGES)), 0.0
    for margin in compute_margins(deflections, np.array(first_deflection), miss_rate):
        cleared = probabilities * ((SCORE_EDGES[1:] - margin) / SCORE_STEP).clip(0, 1)
        probabilities, total = (probabilities - cleared) @ TRANSITIONS, total + cleared.sum()
    return total


@pytest.mark.parametrize("miss_rate", [0.5, 0.1, 0.05, 0.01, 1e-3, 1e-6])
def test_looks_together_stay_within_the_miss_budget(miss_rate):
    probability = max(compute_miss_probability(x, miss_rate) for x in (MIN_DEFLECTION, 3.3, 5.0, 8.0))
    assert 0.6 * miss_rate < probability <= miss_rate
