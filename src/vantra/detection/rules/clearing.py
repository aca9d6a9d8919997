"""Decide which tests are cleared, and what the others still need. `decide_tests` is a pure function."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE
from vantra.detection.model.events import SIGNIFICANT_SCORE
from vantra.detection.model.looks import BoolArray, History
from vantra.detection.model.measurement import Measurement
from vantra.detection.model.responses import LagRange
from vantra.detection.rules import screening
from vantra.detection.rules.coincidence import Coincidences
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId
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
MAX_COINCIDENCE_SCORE = 1.0  # Any event within a pulse on a calm channel exceeds it.
MIN_DEFICIT_FRACTION = 0.25  # Of a first look's deficit.


class ClearingRules(NamedTuple):
    miss_rate: float
    min_effect: float
    # The relative variance that `min_effect` has from the noise unit; None if it is absolute.
    min_effect_variance: float | None
    planned_ranges: int  # `LagRange` flags.
    # A retest adds the information that it requests. That of a coarse sensor depends on its level instead.
    are_retests_sized: bool = True


class Clearances(NamedTuple):
    """By test. The arrays are the columns of `TEST_DTYPE` with the same names."""

    cleared: NDArray[np.uint8]
    bound: FloatArray
    first_deflection: FloatArray
    deficit: FloatArray
    delay: FloatArray
    rule_id: NDArray[np.intp]
    required_windows: dict[int, tuple[TimeSpan, ...]]


def _combine_ranges(ranges: NDArray[np.uint8], is_selected: BoolArray) -> NDArray[np.uint8]:
    return np.asarray(np.bitwise_or.reduce(ranges * is_selected, axis=1))


def _mark_unexplained(fit: Measurement, scores: FloatArray, deflections: FloatArray) -> BoolArray:
    """Mark the late members that show a response, or that could be the cause of another sender's."""
    is_late = fit.is_placebo & (2 * scores > deflections) & (scores > UNEXPLAINED_SCORE)
    is_due = (fit.look_counts <= MAX_PURSUIT_COUNT)[:, None] | (scores > 2 * UNEXPLAINED_SCORE)
    return np.asarray((is_late | fit.is_pursued) & is_due)


def _mark_certain(fit: Measurement, rules: ClearingRules) -> BoolArray:
    """Mark the responses that are clearly not zero, and so must not be cleared by too large a noise unit."""
    family, effects = fit.family, np.abs(fit.effects)
    is_certain = effects > np.where(fit.is_far_above_noise, VISIBLE_SCORE, CERTAIN_SCORE) * fit.errors
    is_certain &= (family.factors == 1) | (effects > MIN_CERTAIN_FRACTION * fit.sizes)
    is_covered = (family.ranges != LagRange.DELAYED) | bool(rules.planned_ranges & LagRange.DELAYED)
    is_certain &= is_covered | (fit.look_counts <= MAX_PURSUIT_COUNT)[:, None]
    return np.asarray(is_certain & (rules.min_effect_variance is not None))


def _compute_refit_margins(fit: Measurement, history: History) -> FloatArray:
    """Return, by test, the part of `REFIT_MARGIN` for the information that it lacks of a retest."""
    previous, current = (
        np.minimum(x.astype(float), 1e30) for x in (history.tests["error"], fit.errors[:, 0])
    )
    margins = np.interp((previous / current) ** 2, (1.0, screening.MIN_GROWTH), (screening.REFIT_MARGIN, 0.0))
    return np.asarray(margins * (history.tests["first_deflection"] > 0))


def decide_tests(
    fit: Measurement, coincidences: Coincidences, history: History, rules: ClearingRules
) -> Clearances:
    """A range is cleared when each of its members is excluded, and the test shows no response."""
    family, sizes, miss_rate, planned = fit.family, fit.sizes, rules.miss_rate, rules.planned_ranges
    is_bounded = family.factors == 1
    size_variances = (rules.min_effect_variance or 0.0) + (EXCESS_LAG_ERROR * ~is_bounded) ** 2
    errors = np.sqrt(fit.errors**2 + size_variances * sizes**2)
    deflections, scores = sizes / errors, np.abs(fit.effects) / errors
    ranges = family.ranges * (~fit.is_partial[:, None] | is_bounded)

    is_stated = is_bounded & (family.ranges & planned & ~LagRange.DELAYED > 0)
    least, first = deflections[:, is_stated].min(axis=1), history.tests["first_deflection"]
    first = np.where(first > 0, first, least * (least >= screening.MIN_DEFLECTION))
    # Pulses are not sized for the other ranges, so their weaker members have no share of the first look.
    has_share = (first > 0)[:, None] & ((family.ranges & planned > 0) | (deflections >= first[:, None]))
    has_share &= (history.previous_effects == 0)[:, None]  # A wrong "resolved" is worse than a miss.
    has_share &= (history.tests["failure_count"] == 0)[:, None]  # Discarded looks may have spent the share.
    margins = screening.compute_margins(deflections, np.where(has_share, first[:, None], 1e-9), miss_rate)
    was_open = ranges & ~history.tests["cleared"][:, None] > 0
    # An estimate within one standard error of 0 is typical of no response, so a retest would rarely pay.
    refit_margins = np.clip(scores - 1, 0.0, _compute_refit_margins(fit, history)[:, None])
    margins += refit_margins * (was_open & is_bounded & rules.are_retests_sized)
    is_excluded = (scores + margins < deflections) & ((first > 0) & history.is_measured)[:, None]
    is_retained = scores + RETAINED_MARGIN_FRACTION * screening.compute_first_margin(miss_rate) < deflections

    is_unexplained = _mark_unexplained(fit, scores, deflections) & ~is_excluded
    has_spread, is_certain = (fit.spreads.log_likelihoods > 0) & ~fit.is_partial, _mark_certain(fit, rules)
    is_coincident = (
        coincidences.scores > MAX_COINCIDENCE_SCORE
    ) | coincidences.is_rate_open & ~fit.is_partial
    cleared = ~_combine_ranges(ranges, ~is_excluded) * ~(
        is_unexplained.any(axis=1) | has_spread | is_coincident
    )
    cleared |= history.tests["cleared"] & ~_combine_ranges(ranges, ~is_retained)
    cleared *= ~is_certain.any(axis=1) & (coincidences.scores < SIGNIFICANT_SCORE)
    recurrent = {test: x for test, x in fit.assessments.items() if x.is_recurrent}
    absent = {
        test: x for test, x in recurrent.items() if x.is_contradicted or cleared[test] & planned == planned
    }
    cleared[list(recurrent)] = 0
    is_cleared = cleared & planned == planned

    is_pending = (ranges & planned > 0) & ~is_excluded & ~is_cleared[:, None]
    member_deficits, first_deficit = np.zeros(is_pending.shape), screening.compute_first_deficit(miss_rate)
    member_deficits[is_pending] = screening.compute_deficits(
        scores[is_pending], deflections[is_pending], first[is_pending.nonzero()[0]], miss_rate
    )
    # A shorter pulse than a first one is not told from spikes.
    min_deficits = first_deficit * np.where(
        is_unexplained.any(axis=1) | is_coincident, 1.0, MIN_DEFICIT_FRACTION
    )
    deficits = np.maximum(member_deficits.max(axis=1), min_deficits)
    # Each look for an absent response is longer, or a periodic load could be in step with equal ones.
    # One at a required time of day is short, so that it fits its window and escapes faults.
    for test, assessment in absent.items():
        count = 0.0 if assessment.required_windows else assessment.absence_count - 1
        deficits[test] = first_deficit * 2 ** min(max(count, 0.0), MAX_DOUBLING_COUNT)
    delays = ((is_pending | is_unexplained | is_certain) * family.lags[:, 1]).max(axis=1)
    # The fall that belongs to a coincident rise may be at any delay.
    delays = np.maximum(delays, (coincidences.scores > MAX_COINCIDENCE_SCORE) * family.lags[:, 1].max())
    for test, assessment in recurrent.items():
        delays[test] = max(delays[test], assessment.delay)
    bounds = (np.clip(scores + margins, 1e-9, 1e30) * errors)[:, is_stated].max(axis=1)
    causes = {
        RuleId.RECURRENCE: np.isin(np.arange(len(cleared)), list(recurrent)),
        RuleId.MEAN: (is_pending & is_bounded).any(axis=1),
        RuleId.DELAY: (is_pending | is_unexplained).any(axis=1),
        RuleId.VARIANCE: has_spread,
        RuleId.EVENT_RATE: is_coincident,
    }
    return Clearances(
        cleared,
        np.where(is_cleared, np.minimum(bounds, sizes[:, 0]), bounds),
        first,
        deficits * (rules.min_effect / sizes[:, 0]) ** 2 * ~is_cleared,
        delays,
        np.select(list(causes.values()), list(causes), RuleId.MEAN) * ~is_cleared,
        {test: x.required_windows for test, x in absent.items() if x.required_windows},
    )
