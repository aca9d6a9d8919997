"""The clearing boundaries keep the miss budget for normal estimates, however each retest is sized."""

import numpy as np
import pytest
from scipy.special import ndtr

from vantra.detection.screening import (
    LOOK_STEP,
    MAX_LOOK_ERROR_RATIO,
    advance_look_counts,
    compute_boundaries,
)
from vantra.fleet.model import Settings

# A score is the number of standard errors by which the estimate is below the true effect, `min_effect`.
SCORE_EDGES, SCORE_STEP = np.linspace(-6, 9, 501, retstep=True)
SCORES = SCORE_EDGES[1:] - SCORE_STEP / 2
# The least growth of the information, and the largest for each number of steps.
GROWTHS = np.append(MAX_LOOK_ERROR_RATIO**-2, 2 ** (np.arange(2, 4 * LOOK_STEP) / LOOK_STEP - 1e-9))


def compute_worst_miss_probability(settings):
    """Return the probability of any clearance if each look has the growth that makes it most likely."""
    transitions = [
        np.diff(ndtr((SCORE_EDGES - SCORES[:, None] / x**0.5) / (1 - 1 / x) ** 0.5)) for x in GROWTHS
    ]
    counts = np.arange(256, dtype=np.uint8)
    probabilities = ((SCORE_EDGES[1:] - compute_boundaries(counts, settings)[:, None]) / SCORE_STEP).clip(
        0, 1
    )
    for count in counts[-2:0:-1]:
        next_counts = advance_look_counts(count, GROWTHS)
        later = np.max(
            [x @ probabilities[index] for x, index in zip(transitions, next_counts, strict=True)], axis=0
        )
        probabilities[count] += (1 - probabilities[count]) * later
    return np.diff(ndtr(SCORE_EDGES)) @ probabilities[1]


@pytest.mark.parametrize("miss_budget", [0.5, 0.1, 0.05, 0.01, 1e-3, 1e-6])
def test_looks_together_stay_within_the_miss_budget(miss_budget):
    probability = compute_worst_miss_probability(Settings(detection_probability=1 - miss_budget))
    assert 0.8 * miss_budget < probability <= miss_budget
