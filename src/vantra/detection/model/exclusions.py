"""Compare each test's estimate with the size to exclude, under every lag of the family."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.model import screening
from vantra.detection.model.looks import History
from vantra.detection.model.measurement import Measurement
from vantra.detection.model.responses import LagRange
from vantra.experiment.lag import FloatArray

# The relative standard error of the size with which a response beyond the bound projects onto a member.
EXCESS_LAG_ERROR = 0.1
# A clearance is withdrawn when later estimates leave less than this part of the first margin.
RETAINED_MARGIN_FRACTION = 0.5
# A late response that level shifts absorb keeps this score, because their sizes are their prior deviations.
UNEXPLAINED_SCORE = 1.0
MAX_PURSUIT_COUNT = 4  # A late response that this many looks at a sender do not repeat is not that sender's.
# A certain response at a lag beyond the bound counts from this part of the size to exclude there.
MIN_CERTAIN_FRACTION = 0.25
# Excursions make up a noise unit of this multiple of the noise between them. It clears no visible response.
MIN_INFLATION_RATIO = 2.0
# The relative variance of the noise unit, times the number of changes behind it. Consecutive changes of white
# noise share a reading, which raises it from 1/2.
UNIT_VARIANCE = 0.75


class Exclusions(NamedTuple):
    """Arrays are by test and member of the family, unless they state otherwise."""

    scores: FloatArray  # Of the estimates. The errors behind them include that of the size to exclude.
    deflections: FloatArray  # The sizes to exclude, in those errors.
    first_deflections: FloatArray  # By test; see `screening.compute_margins`.
    bounds: FloatArray  # By test: the smallest effect that is excluded within the lag bound.
    is_excluded: BoolArray
    # The `LagRange` flags that the member keeps open. An earlier clearance stays with a smaller margin.
    open_ranges: NDArray[np.uint8]
    is_certain: BoolArray  # Clearly not zero, so too large a noise unit must not clear it.
    deficits: FloatArray  # In first looks: what a member of a planned range lacks to be excluded.


def _mark_certain(channel: ChannelState, fit: Measurement) -> BoolArray:
    family, effects, planned_ranges = fit.family, np.abs(fit.effects), channel.planned_ranges
    is_certain = effects > np.where(fit.is_far_above_noise, VISIBLE_SCORE, CERTAIN_SCORE) * fit.errors
    if channel.model.noise.unit > MIN_INFLATION_RATIO * channel.quiet_scale:
        is_certain[:, 0] = effects[:, 0] > VISIBLE_SCORE * fit.errors[:, 0]
    if is_certain.any():
        is_certain &= (family.factors == 1) | (effects > MIN_CERTAIN_FRACTION * fit.sizes)
        is_covered = (family.ranges != int(LagRange.DELAYED)) | bool(planned_ranges & LagRange.DELAYED)
        is_certain &= is_covered | (fit.look_counts <= MAX_PURSUIT_COUNT)[:, None]
    return np.asarray(is_certain)


def _compute_refit_margins(fit: Measurement, history: History) -> FloatArray:
    """Return, by test, the part of `REFIT_MARGIN` for the information that it lacks of a retest."""
    previous, current = (
        np.minimum(x.astype(float), 1e30) for x in (history.tests["error"], fit.errors[:, 0])
    )
    fractions = (screening.MIN_GROWTH - (previous / current) ** 2) / (screening.MIN_GROWTH - 1)
    margins = screening.REFIT_MARGIN * np.minimum(np.maximum(fractions, 0.0), 1.0)
    return np.asarray(margins * (history.tests["first_deflection"] > 0))


def measure_exclusions(channel: ChannelState, fit: Measurement, history: History) -> Exclusions:
    family, sizes, planned = fit.family, fit.sizes, channel.planned_ranges
    miss_rate, is_bounded = 1 - channel.settings.detection_probability, family.factors == 1
    is_relative = not channel.configuration.min_effect_absolute
    unit_variance = UNIT_VARIANCE * channel.is_calibrated / max(channel.model.noise.difference_count, 1)
    size_variances = unit_variance * is_relative + (EXCESS_LAG_ERROR * ~is_bounded) ** 2
    errors = np.sqrt(fit.errors**2 + size_variances * sizes**2)
    deflections, scores = sizes / errors, np.abs(fit.effects) / errors
    ranges = family.ranges * (~fit.is_partial[:, None] | is_bounded)
    is_stated = is_bounded & (family.ranges & (planned & int(~LagRange.DELAYED)) > 0)
    least, first = deflections.compress(is_stated, axis=1).min(axis=1), history.tests["first_deflection"]
    first = np.where(first > 0, first, least * (least >= screening.MIN_DEFLECTION))
    # Pulses are not sized for the other ranges, so their weaker members have no share of the first look.
    has_share = (first > 0)[:, None] & ((family.ranges & planned > 0) | (deflections >= first[:, None]))
    has_share &= (history.previous_effects == 0)[:, None]  # A wrong "resolved" is worse than a miss.
    has_share &= (history.tests["failure_count"] == 0)[:, None]  # Discarded looks may have spent the share.
    margins = screening.compute_margins(deflections, np.where(has_share, first[:, None], 1e-9), miss_rate)
    was_open = ranges & ~history.tests["cleared"][:, None]
    # The information of a coarse sensor's retest depends on its level, and not on the request.
    if not channel.model.sensor.is_coarse:
        # An estimate within one standard error of 0 is typical of no response, so a retest would rarely pay.
        refit_margins = np.minimum(np.maximum(scores - 1, 0.0), _compute_refit_margins(fit, history)[:, None])
        margins += refit_margins * ((was_open > 0) & is_bounded)
    is_excluded = (scores + margins < deflections) & ((first > 0) & history.is_measured)[:, None]
    is_retained = scores + RETAINED_MARGIN_FRACTION * screening.compute_first_margin(miss_rate) < deflections
    is_pending, deficits = (ranges & planned > 0) & ~is_excluded, np.zeros(sizes.shape)
    if len((pending := is_pending.nonzero())[0]):
        added = screening.compute_deficits(
            scores[pending], deflections[pending], first[pending[0]], miss_rate
        )
        deficits[pending] = added / screening.compute_first_deficit(miss_rate)
    return Exclusions(
        scores,
        deflections,
        first,
        (np.minimum(np.maximum(scores + margins, 1e-9), 1e30) * errors)
        .compress(is_stated, axis=1)
        .max(axis=1),
        is_excluded,
        np.where(is_retained, was_open, ranges) * ~is_excluded,
        _mark_certain(channel, fit) & is_relative,
        deficits,
    )
