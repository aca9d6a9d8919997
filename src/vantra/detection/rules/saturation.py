"""The saturation rule: the looks at a sender did not meet a channel that no push could move.

A tank at its limit and a latch that is on have the readings of an uncoupled pair. Only earlier readings can
show that state: a ramp that has ended, or changes of the level that begin in one sender's pulses.
"""

import functools
from collections.abc import Collection

from vantra.detection.channel import REFUTING_FAILURE_COUNT, STRONG_MULTIPLE, ChannelState
from vantra.detection.rules.interface import MeasurementRequest, Undecidable
from vantra.detection.rules.latches import Objection, examine_changes
from vantra.detection.rules.level_changes import find_level_changes
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import PAIRED_PROBES
from vantra.protocol.verdicts import HOUR_SECONDS, UndecidedReason

MIN_LIMIT_SECONDS = HOUR_SECONDS  # The peak of a daily cycle is as flat as a limit for less than this time.
MAX_OWN_LAG_TRIALS = 1.5  # A slower own transient resembles a ramp in a short hold.
# A fitted response can cause changes of up to this multiple of its size, since it may not have settled.
RESPONSE_FACTOR = 4.0


def _examine_ramp(channel: ChannelState) -> Objection | None:
    ramp, span = channel.model.ramp.ramp, channel.model.ramp.limit_span
    if not (ramp and span) or channel.configuration.kind == "gauge" or channel.model.counter.is_counter:
        return None
    if abs(ramp.rate) * channel.horizon_seconds < STRONG_MULTIPLE * channel.min_effect:
        return None
    if not channel.is_level and channel.own_lag.time_constant > MAX_OWN_LAG_TRIALS * channel.trial_seconds:
        return None
    if span[1] - span[0] > MIN_LIMIT_SECONDS:
        return Undecidable(UndecidedReason.IRREGULAR_RESPONSE)
    return dict.fromkeys(
        PAIRED_PROBES, MeasurementRequest(RuleId.SATURATION, width_seconds=channel.horizon_seconds)
    )


def _list_refuted_senders(channel: ChannelState) -> set[int]:
    """Return those whose response has shown for three trains, on a channel with excursions.

    The failed trains have discarded its looks, and the excursions that it may have caused inflate the bound.
    """
    tests = channel.tests
    is_refuted = (tests["failure_count"] >= REFUTING_FAILURE_COUNT) & (tests["raw_bound"] > 0)
    return set(tests["sender"][is_refuted].tolist())


def evaluate_rule(fit: ChannelState, history: Collection[int]) -> dict[int, Objection]:
    """Return the objections to a clearance of the senders in `history`, by sender."""
    # Another sender's response, confirmed or not, can cause a ramp, changes and failed trains.
    sizes = {sender: x.largest_size for sender, x in fit.model.neighbors.items() if x.largest_size}
    unexplained = [x for x in history if sizes.keys() <= {x}]
    if unexplained and (result := _examine_ramp(fit)):
        return dict.fromkeys(unexplained, result)
    results: dict[int, Objection] = {}
    find_changes = functools.cache(functools.partial(find_level_changes, fit))
    for sender in history if fit.model.segments else ():
        levels = find_changes(RESPONSE_FACTOR * sum(y for x, y in sizes.items() if x != sender))
        if levels.changes and (result := examine_changes(fit, levels, sender)):
            results[sender] = result
    refuted = sorted(_list_refuted_senders(fit).intersection(unexplained))
    return results | dict.fromkeys(refuted, Undecidable(UndecidedReason.IRREGULAR_RESPONSE))
