"""The effort rule: a pair ends without a verdict, and with a reason, once more looks are unlikely to help."""

from typing import NamedTuple

import numpy as np

from vantra.detection.arrays import IndexArray, mark_members
from vantra.detection.channel import BOUNDS_PER_HOLD, ChannelState
from vantra.detection.model.measurement import EXPECTED_SUSPECT_SCORE
from vantra.detection.rules.interface import Undecidable
from vantra.protocol.verdicts import UndecidedReason

MAX_EXPERIMENT_COUNT = 150
MAX_EMPTY_COUNT = 10
MAX_FAILURE_COUNT = 8
# Whole holds that one test may take on a channel whose lag is only bounded by default.
MAX_UNKNOWN_LAG_HOLD_COUNT = 8


class Effort(NamedTuple):
    experiment_counts: IndexArray  # By sender.
    hold_count: float  # Whole holds that one test of the channel takes; 0 if its own lag is measured.


def _explain_exhaustion(channel: ChannelState) -> UndecidedReason:
    if channel.model.sensor.is_coarse:
        return UndecidedReason.COARSE_SENSOR
    if not channel.is_calibrated and channel.settings.max_held_fraction < 1:
        return UndecidedReason.HELD_FRACTION
    seconds = (BOUNDS_PER_HOLD - 1) * channel.compute_lag_bound(channel.planned_ranges)
    return (
        UndecidedReason.TOO_SLOW_FOR_CAP
        if seconds > channel.max_hold_seconds
        else UndecidedReason.INCONCLUSIVE
    )


def evaluate_rule(fit: ChannelState, history: Effort) -> dict[int, Undecidable]:
    tests, is_uncleared = fit.tests, fit.mark_uncleared(fit.required_ranges)
    counts, results = history.experiment_counts[tests["sender"]], {}
    if fit.configuration.max_lag_seconds is None and history.hold_count > MAX_UNKNOWN_LAG_HOLD_COUNT:
        # Drift hides an effect at the bound. A faster coupling is still confirmed.
        responding = tests["sender"][np.isinf(tests["error"]) | (tests["score"] > EXPECTED_SUSPECT_SCORE)]
        is_hidden = is_uncleared & ~mark_members(tests["sender"], responding) & (counts >= MAX_EMPTY_COUNT)
        results = dict.fromkeys(is_hidden.nonzero()[0].tolist(), Undecidable(UndecidedReason.UNKNOWN_LAG))
    is_spent = is_uncleared & (
        (counts >= MAX_EXPERIMENT_COUNT) | (tests["failure_count"] >= MAX_FAILURE_COUNT)
    )
    spent = {row: Undecidable(_explain_exhaustion(fit)) for row in is_spent.nonzero()[0].tolist()}
    return spent | {row: x for row, x in results.items() if row not in spent}
