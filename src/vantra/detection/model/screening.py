"""The sequential test that clears a sender, channel and probe.

A deflection is the size to exclude, in standard errors. A response is excluded when its estimate lies
below that size by a margin of standard errors.
"""

import functools

import numpy as np
from scipy.special import ndtri

from vantra.experiment.lag import FloatArray

# With a smaller deflection, a look would fix a threshold that too few uncoupled tests pass.
MIN_DEFLECTION = 2.2
# The share of the miss budget that the first look spends. It would be 1/2 if the looks were continuous.
FIRST_MISS_SHARE = 0.55
# Margins stop growing at this linear function of the first one, so that a weak effect is cleared in the end.
# It spends over 80% of any miss budget under the worst sizes of the looks; see test_miss_budget.py.
LAST_MARGIN_OFFSET, LAST_MARGIN_SLOPE = 0.89, 0.945
# Of the size to exclude. It keeps a long sequence of looks at the last margin from adding up to a miss.
MIN_MARGIN_FRACTION = 0.25
# A retest multiplies a test's information by at least this, which the margins assume.
MIN_GROWTH = 1.25
# A refit of the model, or another sender's retest, moves an estimate by about this many standard errors
# without adding that information. It adds to the margin of such a decision.
REFIT_MARGIN = 0.5
# Standard deviations by which an uncoupled test should pass its next look.
PASS_MARGIN = 1.5
_ADDED = np.geomspace(1.5, 24.0, 16)[:, None]


@functools.cache
def compute_first_margin(miss_rate: float) -> float:
    return float(-ndtri(FIRST_MISS_SHARE * miss_rate))


def compute_margins(deflections: FloatArray, first_deflections: FloatArray, miss_rate: float) -> FloatArray:
    """Return the margins, given each test's deflection at its first look.

    The first look fixes a threshold on the estimate. Later estimates of an effect follow a Brownian motion
    in their variance. By the reflection principle, they ever cross the threshold with at most twice the
    probability that the first one does, however the later looks are sized.
    """
    first = compute_first_margin(miss_rate)
    last = LAST_MARGIN_OFFSET + LAST_MARGIN_SLOPE * first
    margins = np.minimum(first * np.maximum(deflections / first_deflections, 1.0), last)
    return np.asarray(np.maximum(margins, MIN_MARGIN_FRACTION * deflections))


def compute_first_deficit(miss_rate: float) -> float:
    """Return the squared deflection to request for a test without evidence."""
    return float(max(PASS_MARGIN + compute_first_margin(miss_rate), MIN_DEFLECTION + 0.5) ** 2)


def compute_deficits(
    scores: FloatArray, deflections: FloatArray, first_deflections: FloatArray, miss_rate: float
) -> FloatArray:
    """Return the squared deflection to add so that each response, if it is absent, is likely excluded."""
    added = _ADDED * compute_first_deficit(miss_rate) / 10
    totals = np.sqrt(deflections**2 + added)
    margins = compute_margins(totals, np.where(first_deflections > 0, first_deflections, totals), miss_rate)
    is_short = (scores * deflections + PASS_MARGIN * np.sqrt(added)) / totals + margins > totals
    counts = (is_short | (totals < MIN_DEFLECTION + 0.3)).sum(axis=0)
    deficits = added[np.minimum(counts, len(added) - 1), 0]
    return np.asarray(np.maximum(deficits, (MIN_GROWTH - 1) * deflections**2))
