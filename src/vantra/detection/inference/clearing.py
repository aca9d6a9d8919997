"""Decide which tests are cleared, and what the others still need. `decide_tests` is a pure function."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE
from vantra.detection.inference import screening
from vantra.detection.inference.measurement import CERTAIN_SCORE, BoolArray, History, Measurement
from vantra.detection.signal.responses import LagRange
from vantra.experiment.lag import FloatArray
from vantra.protocol.verdicts import TimeSpan

# The relative standard error of the size with which a response beyond the bound projects onto a member.
EXCESS_LAG_ERROR = 0.1
# A clearance is withdrawn when later estimates leave less than this part of the first margin.
RETAINED_MARGIN_FRACTION = 0.5
# A late response that level shifts absorb keeps this score, because their sizes are their prior deviations.
UNEXPLAINED_SCORE = 1.0
MAX_PURSUIT_COUNT = 4  # A late response that this many looks at a sender do not repeat is not that sender's.
# A certain response at a lag beyond the bound counts from this part of the size to exclude there.
MIN_CERTAIN_FRACTION = 0.25
MAX_DOUBLING_COUNT = 4  # Of the length of the looks for an absent response.
MIN_DEFICIT_FRACTION = 0.25  # Of a first look's deficit.


class ClearingRules(NamedTuple):
    miss_rate: float
    min_effect: float
    # The relative variance that `min_effect` has from the noise unit; None if it is absolute.
    min_effect_variance: float | None
    planned_ranges: int  # `LagRange` flags.


class Clearances(NamedTuple):
    """By test. The arrays are the columns of `TEST_DTYPE` with the same names."""

    cleared: NDArray[np.uint8]
    bound: FloatArray
    first_deflection: FloatArray
    deficit: FloatArray
    delay: FloatArray
    required_windows: dict[int, tuple[TimeSpan, ...]]


def _combine_ranges(ranges: NDArray[np.uint8], is_selected: BoolArray) -> NDArray[np.uint8]:
    return np.asarray(np.bitwise_or.reduce(ranges * is_selected, axis=1))


def decide_tests(fit: Measurement, history: History, rules: ClearingRules) -> Clearances:
    """A range is cleared when each of its members is excluded, and the test shows no response."""
    family, sizes, previous, miss_rate = fit.family, fit.sizes, history.tests, rules.miss_rate
    is_bounded = family.factors == 1
    lag_errors = EXCESS_LAG_ERROR * ~is_bounded
    errors = np.sqrt(fit.errors**2 + ((rules.min_effect_variance or 0.0) + lag_errors**2) * sizes**2)
    deflections, scores = sizes / errors, np.abs(fit.effects) / errors
    ranges = family.ranges * (~fit.is_partial[:, None] | is_bounded)
    is_stated = is_bounded & (family.ranges & rules.planned_ranges & ~LagRange.DELAYED > 0)
    least = deflections[:, is_stated].min(axis=1)
    first = previous["first_deflection"]
    first = np.where(first > 0, first, least * (least >= screening.MIN_DEFLECTION))
    # Pulses are not sized for the other ranges, so their weaker members have no share of the first look.
    has_share = (first > 0)[:, None] & (
        (family.ranges & rules.planned_ranges > 0) | (deflections >= first[:, None])
    )
    margins = screening.compute_margins(deflections, np.where(has_share, first[:, None], 1e-9), miss_rate)
    is_excluded = (scores + margins < deflections) & ((first > 0) & history.is_measured)[:, None]
    is_retained = scores + RETAINED_MARGIN_FRACTION * screening.compute_first_margin(miss_rate) < deflections
    cleared = ~_combine_ranges(ranges, ~is_excluded)
    is_late = fit.is_placebo & (2 * scores > deflections) & (scores > UNEXPLAINED_SCORE)
    is_pursuing = (fit.look_counts <= MAX_PURSUIT_COUNT)[:, None]
    is_unexplained = (
        (is_late | fit.is_pursued) & ~is_excluded & (is_pursuing | (scores > 2 * UNEXPLAINED_SCORE))
    )
    cleared *= ~(is_unexplained.any(axis=1) | ((fit.spreads.log_likelihoods > 0) & ~fit.is_partial))
    cleared |= previous["cleared"] & ~_combine_ranges(ranges, ~is_retained)
    # A noise unit that is too large must not clear a response.
    min_scores = np.where(fit.is_far_above_noise, VISIBLE_SCORE, CERTAIN_SCORE)
    is_certain = (np.abs(fit.effects) > min_scores * fit.errors) & (rules.min_effect_variance is not None)
    is_certain &= is_bounded | (scores > MIN_CERTAIN_FRACTION * deflections)
    is_certain &= is_pursuing | (
        (family.ranges != LagRange.DELAYED) | bool(rules.planned_ranges & LagRange.DELAYED)
    )
    cleared *= ~is_certain.any(axis=1)
    required_windows, look_factors, delays = {}, {}, np.zeros(len(sizes))
    for test, assessment in fit.assessments.items():
        if assessment.is_recurrent:
            is_absent = (
                assessment.is_contradicted or cleared[test] & rules.planned_ranges == rules.planned_ranges
            )
            if is_absent:
                look_factors[test] = 2 ** min(max(assessment.absence_count - 1, 0.0), MAX_DOUBLING_COUNT)
            if is_absent and assessment.required_windows:
                required_windows[test] = assessment.required_windows
            cleared[test], delays[test] = 0, assessment.delay
    is_cleared = cleared & rules.planned_ranges == rules.planned_ranges
    bounds = (np.clip(scores + margins, 1e-9, 1e30) * errors)[:, is_stated].max(axis=1)
    is_pending = (ranges & rules.planned_ranges > 0) & ~is_excluded & ~is_cleared[:, None]
    deficits = np.zeros(is_pending.shape)
    deficits[is_pending] = screening.compute_deficits(
        scores[is_pending], deflections[is_pending], first[is_pending.nonzero()[0]], miss_rate
    )
    # A shorter pulse than a first one is not told from spikes.
    fractions = np.where(is_unexplained.any(axis=1) & ~is_cleared, 1.0, MIN_DEFICIT_FRACTION)
    min_deficit = fractions * screening.compute_first_deficit(miss_rate)
    deficit = np.maximum(deficits.max(axis=1), min_deficit)
    # Each look for an absent response is longer, or a periodic load could be in step with equal ones.
    deficit[list(look_factors)] = np.array([*look_factors.values()]) * screening.compute_first_deficit(
        miss_rate
    )
    return Clearances(
        cleared,
        np.where(is_cleared, np.minimum(bounds, sizes[:, 0]), bounds),
        first,
        deficit * (rules.min_effect / sizes[:, 0]) ** 2 * ~is_cleared,
        np.maximum(delays, ((is_pending | is_unexplained | is_certain) * family.lags[:, 1]).max(axis=1)),
        required_windows,
    )
