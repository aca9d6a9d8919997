"""The release rule: a sender's own trials have not kept its response on during the looks at it.

A response that is released late can be at its full size before a push, which then changes nothing. A washout
is an interval in which the sender stays at neutral for longer than any release, while the receiver records.
Long holds supply most washouts at no cost. A pair without one requests it when nothing else keeps it open.
"""

import math

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Washout, WashoutLooks
from vantra.detection.model.coincidences import compute_min_event
from vantra.detection.model.hold_residuals import (
    MAX_DRIFT_SECONDS,
    MAX_LEVEL_RANGE,
    RISE_COUNT,
    SETTLED_COUNT,
)
from vantra.detection.model.release_steps import compute_rise_bound
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.detection.rules.drift_lines import is_on_drift_line
from vantra.detection.rules.interface import Bound, MeasurementRequest, RuleResult
from vantra.experiment.rule_ids import RuleId

# In multiples of the smallest event, the distance from a level that is corrected for drift.
MAX_CORRECTED_DISTANCE = 3.0
# From a look to the farther of two washouts: twice the longest cycle of holds that the product allows.
MAX_LINE_SECONDS = math.sqrt(2) * MAX_DRIFT_SECONDS
# From the first of these counts, each hold that misses a washout halves it. From the other, none is required.
HALVING_COUNT, MAX_MISSED_COUNT = 2, 4
START_TOLERANCE_TRIALS = 2  # A hold begins at a trial boundary, and its first reading is up to a trial later.
MAX_CHANCE = 0.25  # Of a disturbance at a pulse. Above it, chance can keep a majority for many holds.


def _predict_level(washout: Washout, time: float) -> float | None:
    """Return the level at `time` on the line through the two nearest steady washouts, if they are near."""
    # Evidence that was stored without times has more levels, which come first.
    points = zip(reversed(washout.steady_times), reversed(washout.steady_levels), strict=False)
    nearest = sorted(points, key=lambda point: abs(point[0] - time))[:2]
    intervals = [abs(x - time) for x, _ in nearest]
    # The curvature of a daily cycle causes an error in proportion to the product of the two intervals.
    if len(nearest) < 2 or intervals[1] > MAX_LINE_SECONDS or math.prod(intervals) > MAX_DRIFT_SECONDS**2:
        return None
    (first_time, first_level), (second_time, second_level) = nearest
    return first_level + (second_level - first_level) * (time - first_time) / (second_time - first_time)


def _is_near_local_drift(washout: Washout, time: float, level: float, min_event: float) -> bool:
    expected = _predict_level(washout, time)
    return expected is not None and abs(level - expected) < MAX_CORRECTED_DISTANCE * min_event


def has_steady_level(washout: Washout, looks: WashoutLooks, min_event: float) -> bool:
    """Return whether the levels rule out a large response that has masked the `looks`.

    A washout is also steady if no trial has started the response. A masked look then has another level.
    Either the washouts and all looks had one level, or one look had the washouts' level apart from drift.
    That look was not masked, so a response that stays on would have shifted the level at its pulse.
    One washout shows no drift, which could cancel the response, so it covers only the looks of its own hold.
    """
    levels = [*washout.steady_levels, *looks.levels]
    if len(washout.steady_levels) > 1 and max(levels) - min(levels) < MAX_LEVEL_RANGE * min_event:
        return True
    is_unmasked = looks.has_steady_hold or any(
        _is_near_local_drift(washout, time, level, min_event)
        or is_on_drift_line(washout, time, level, min_event)
        for time, level in looks.timed_levels
    )
    return is_unmasked and not looks.has_step


def has_shown_response(washout: Washout, looks: WashoutLooks) -> bool:
    """Return whether half of the pulses after a washout show a response; all, if chance often does."""
    is_common = RISE_COUNT * (washout.onset_count + washout.shift_count) > MAX_CHANCE * washout.reading_count
    return looks.has_rise or (1 if is_common else 2) * looks.response_count >= max(looks.count, 1)


def has_masked_response(washout: Washout, looks: WashoutLooks) -> bool:
    return looks.is_rate_release_possible or has_shown_response(washout, looks)


def has_any_response(washout: Washout) -> bool:
    return any(has_masked_response(washout, x) for x in washout.looks.values())


def is_mostly_steady(washout: Washout) -> bool:
    return washout.steady_count >= 1 and washout.steady_count > washout.changed_count


def _is_covered(channel: ChannelState, washout: Washout, looks: WashoutLooks) -> bool:
    """Return whether steady washouts show that no release has masked the `looks`."""
    # A release that ended before the first reading has masked only the looks with a shorter lead.
    min_lead = washout.unseen_seconds - START_TOLERANCE_TRIALS * channel.trial_seconds
    is_steady = is_mostly_steady(washout) and looks.lead_seconds >= min_lead
    return is_steady and has_steady_level(washout, looks, compute_min_event(channel))


def evaluate_rule(fit: ChannelState, history: Washout, sender: int) -> dict[int, RuleResult]:
    """Return the results of the full probes of `sender`, whose washouts `history` has.

    The effect of a bound is infinite if the washout was waived.
    """
    rows, results = (fit.tests["sender"] == sender).nonzero()[0], dict[int, RuleResult]()
    for row, probe in zip(rows.tolist(), fit.tests["probe"][rows].tolist(), strict=True):
        if fit.get_probe_factor(sender, probe) != 1:
            continue
        looks = history.looks.get(probe, WashoutLooks())
        is_covered = _is_covered(fit, history, looks)
        is_due = not (looks.count or is_covered) and history.missed_count < MAX_MISSED_COUNT
        if is_due or has_masked_response(history, looks):
            results[row] = MeasurementRequest(
                RuleId.RELEASE, delay=MAX_EXCESS_DELAY_TRIALS * fit.trial_seconds
            )
            continue
        seconds = max(
            history.steady_seconds if is_covered else 0.0, looks.washout_seconds if looks.count else 0.0
        )
        # The last readings of a washout are the reference, so a release must have ended before them.
        seconds = max(float(np.floor(seconds - SETTLED_COUNT * fit.period_seconds)), 0.0)
        effect = min(history.steady_bound if is_covered else math.inf, compute_rise_bound(fit, looks))
        results[row] = Bound(effect, release_seconds=seconds)
    return results
