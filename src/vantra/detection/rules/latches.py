"""The part of the saturation rule that attributes the changes of a level to one sender's pulses.

A latch, a tank or a thermostat responds to only some pulses, and may never respond again.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import bdtrc

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE
from vantra.detection.model.events import list_edges, mark_exploration, mark_pulses
from vantra.detection.model.responses import MAX_LONG_DELAY_TRIALS
from vantra.detection.rules.interface import MeasurementRequest, Undecidable
from vantra.detection.rules.level_changes import LevelChange, LevelHistory
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import PAIRED_PROBES
from vantra.protocol.verdicts import UndecidedReason

TAIL_TRIALS = 3  # A change that begins this long after a pulse and the own delay still belongs to it.
MIN_CHANGE_RATIO = 2  # Of the pulses with a change to the channel's other changes, for a suspected latch.
MIN_PULSE_COUNT = 3  # With a change, for a pair that is never cleared.
MAX_CHANCE = 0.02  # That so many changes meet the pulses of any sender, for such a pair.
MAX_SIGN_AGREEMENT = 0.6  # The mean sign of each probe's changes, if those signs are random.
SUSPECT_CHANCE = 0.1  # The same, for further looks on a channel with frequent changes.
MIN_CYCLE_COUNT = 2  # Holds with a long pulse of each opposite probe, after the last change.
# Their pulses last for this multiple of the horizon and of the last one with a change, within this fraction
# of the hold cap.
WIDTH_FACTOR, MAX_WIDTH_FRACTION = 2, 1 / 3
MAX_EXPECTED_COUNT = 0.5  # Of the changes in one of them by chance, if changes are rare.
MAX_UNIT_RATIO = 3.0  # Of the noise unit to the noise between excursions.
MAX_HOLD_COUNT = 8  # After the last change. The sender's limits may allow no such holds.
MIN_NET_FRACTION = 2 / 3  # Of the summed sizes of all changes, if the level has not returned.

Objection = dict[int, MeasurementRequest] | Undecidable  # The requests are by probe.


class _Pulse(NamedTuple):
    hold: int
    probe: int
    start: float  # Service times.
    end: float
    tail_end: float
    is_long: bool  # It is one of a full probe, and lasts for the horizon.


def _list_pulses(channel: ChannelState, sender: int) -> list[_Pulse]:
    rows = sorted(
        (segment.start + start, segment.start + end, hold, probe, factor)
        for hold, segment in enumerate(channel.model.segments)
        for probe, factor in enumerate(channel.list_probe_factors(sender))
        for start, end in list_edges(segment, sender, probe).tolist()
    )
    tail_seconds = channel.own_lag.delay + TAIL_TRIALS * channel.trial_seconds
    min_seconds = channel.horizon_seconds - channel.trial_seconds
    return [
        _Pulse(
            hold, probe, start, end, min(end + tail_seconds, limit), factor == 1 and end - start > min_seconds
        )
        for (start, end, hold, probe, factor), limit in zip(
            rows, [*(x[0] for x in rows[1:]), math.inf], strict=False
        )
    ]


def _mark_held_times(channel: ChannelState, times: FloatArray, sender: int) -> BoolArray:
    """Mark those of the service `times` at which `sender` did not optimize. They lie within stored holds."""
    segments, is_held = channel.model.segments, np.ones(len(times), bool)
    holds = np.searchsorted([x.start for x in segments], times) - 1
    for hold in set(holds.tolist()):
        segment = segments[hold]
        is_held[holds == hold] = ~mark_exploration(segment, times[holds == hold] - segment.start, sender)
    return is_held


def _attribute_changes(
    changes: Sequence[LevelChange], is_held: BoolArray, pulses: Sequence[_Pulse]
) -> tuple[list[_Pulse], int]:
    """Return the pulses in which a change began, and the number of the other changes.

    A change does not count if its time is unknown, or if `is_held` is false, since the sender's trials may
    have caused it. One that undoes the previous change counts only if both began in pulses.
    """
    changed, other_count, previous_size, was_own = dict[_Pulse, None](), 0, 0.0, False
    for change, is_counted in zip(changes, is_held.tolist(), strict=True):
        pulse = next((x for x in pulses if x.start < change.detected_at <= x.tail_end), None)
        is_return = change.size * previous_size < 0
        is_own = bool(pulse) and not change.spans_gap and (was_own or not is_return)
        if pulse and is_own:
            changed[pulse] = None
        other_count += is_counted and not (is_own or is_return or change.spans_gap)
        previous_size, was_own = change.size * (not is_return), is_own
    return list(changed), other_count


def _compute_chance(
    times: FloatArray, pulses: Sequence[_Pulse], changed: Sequence[_Pulse], total_count: int
) -> float:
    """Return the probability that so many of `total_count` changes meet all `pulses`, or one probe's."""
    probes, chances = {x.probe for x in pulses}, []
    for group in (probes, *({x} for x in probes)):
        fraction = mark_pulses(
            times, np.array([(x.start, x.tail_end) for x in pulses if x.probe in group])
        ).mean()
        chance = float(bdtrc(sum(x.probe in group for x in changed) - 1, total_count, fraction))
        chances.append(chance * len(probes) / len(group))
    return min(chances)


def _may_be_exploration(
    channel: ChannelState, changes: Sequence[LevelChange], changed: Sequence[_Pulse]
) -> bool:
    """Return whether the changes in the pulses `changed` have random signs, and met unreported trials.

    Such a loop may hold for the other looks, which concentrates its changes in the requested pulses.
    """
    signs, exposed_count = defaultdict[int, float](float), 0
    for pulse in changed:
        change = next(x for x in changes if pulse.start < x.detected_at <= pulse.tail_end)
        signs[pulse.probe] += math.copysign(1.0, change.size)
        segment = channel.model.segments[pulse.hold]
        others, time = np.frombuffer(segment.explorers, EXPLORER_DTYPE), change.start - segment.start
        exposed_count += bool(
            (~others["has_log"] & ((time < others["start"]) | (time > others["end"]))).any()
        )
    is_random = sum(map(abs, signs.values())) <= MAX_SIGN_AGREEMENT * len(changed)
    return is_random and 2 * exposed_count > len(changed)


def _find_irreversible_cause(
    channel: ChannelState, history: LevelHistory, pulses: Sequence[_Pulse]
) -> _Pulse | None:
    """Return the last of `pulses` that may have moved the level to where it has stayed since."""
    times, changes, min_size = history
    net_size, total_size = sum(x.size for x in changes), sum(abs(x.size) for x in changes)
    is_moving = changes[-1].end > max(times[-1] - 2 * channel.horizon_seconds, changes[-1].detected_at)
    has_returned = abs(net_size) < MIN_NET_FRACTION * total_size
    is_small = max(abs(x.size) for x in changes) < min_size
    if is_moving or has_returned or is_small or channel.configuration.kind == "gauge":
        return None
    max_delay = MAX_LONG_DELAY_TRIALS * channel.trial_seconds
    causes = (
        pulse
        for pulse in reversed(pulses)
        for change in changes
        if change.size * net_size > 0
        and pulse.start < change.end
        and change.start < (pulse.end + max_delay if change.spans_gap else pulse.tail_end)
    )
    return next(causes, None)


def _list_possible_causes(
    channel: ChannelState, changes: Sequence[LevelChange], pulses: Sequence[_Pulse]
) -> list[_Pulse]:
    """Return the pulses during which an own transient has hidden the onset of a change.

    After a long gap, only short pulses count, or each requested one could be a reason for the next.
    """
    max_gap, max_width = MAX_WIDTH_FRACTION * channel.max_hold_seconds, WIDTH_FACTOR * channel.horizon_seconds
    return [
        pulse
        for pulse in pulses
        if any(
            pulse.start < x.detected_at
            and x.start < pulse.end
            and (x.detected_at - x.start < max_gap or pulse.end - pulse.start < max_width - 1)
            for x in changes
            if x.spans_gap
        )
    ]


def _request_cycle(
    channel: ChannelState, sender: int, causes: Sequence[_Pulse], pulses: Sequence[_Pulse]
) -> dict[int, MeasurementRequest]:
    """Return the next long push after the last of `causes`, by probe, or nothing after enough of them.

    Each hold has one probe, since the opposite one would cancel what it has accumulated. That one goes first,
    and resets a latch.
    """
    last = max(causes)
    later = [x for x in pulses if x.hold > last.hold]
    factors = channel.list_probe_factors(sender)
    counts = {
        probe: len({x.hold for x in later if x.is_long and x.probe == probe})
        for probe in (*PAIRED_PROBES, last.probe)
        if factors[probe : probe + 1] == (1.0,)
    }
    probe = min(counts, key=lambda x: (counts[x], x == last.probe), default=None)
    if probe is None or counts[probe] >= MIN_CYCLE_COUNT or len({x.hold for x in later}) >= MAX_HOLD_COUNT:
        return {}
    width = min(WIDTH_FACTOR * (last.end - last.start), MAX_WIDTH_FRACTION * channel.max_hold_seconds)
    width = max(width, WIDTH_FACTOR * channel.horizon_seconds)
    return {probe: MeasurementRequest(RuleId.SATURATION, width_seconds=width)}


def examine_changes(channel: ChannelState, history: LevelHistory, sender: int) -> Objection | None:
    """Return the objection to a clearance of `sender`, if any. `history` has at least one change."""
    pulses = _list_pulses(channel, sender)
    is_held = _mark_held_times(channel, np.array([x.detected_at for x in history.changes]), sender)
    changed, other_count = _attribute_changes(history.changes, is_held, pulses)
    times = history.times[_mark_held_times(channel, history.times, sender)]
    rate = (len(changed) + other_count) / max(len(times), 1) / channel.period_seconds
    is_rare, chance = rate * WIDTH_FACTOR * channel.horizon_seconds < MAX_EXPECTED_COUNT, 1.0
    if not is_rare and channel.model.noise.unit > MAX_UNIT_RATIO * channel.quiet_scale:
        return None  # The raw readings test such excursions, which evenly spaced pulses can keep meeting.
    if len(changed) >= max(MIN_CHANGE_RATIO * other_count, MIN_PULSE_COUNT):
        # The later looks were requested because of the changes, so they do not make those more probable.
        end = min((x.start for x in channel.model.segments[changed[-1].hold + 1 :]), default=math.inf)
        chance = _compute_chance(times[times < end], pulses, changed, len(changed) + other_count)
        chance *= len(set(channel.tests["sender"].tolist()))
    if chance < MAX_CHANCE:
        is_explained = _may_be_exploration(channel, history.changes, changed)
        return None if is_explained else Undecidable(UndecidedReason.IRREGULAR_RESPONSE)
    causes = [*changed, *_list_possible_causes(channel, history.changes, pulses)]
    # Shorter pulses cannot refute a change that each long one of a probe has had.
    long_pulses = [x for x in pulses if x.is_long]
    probes = {x.probe for x in long_pulses} - {x.probe for x in long_pulses if x not in changed}
    is_concentrated = bool(probes) or len(causes) >= MIN_CHANGE_RATIO * other_count
    causes = causes if (is_rare and is_concentrated) or chance < SUSPECT_CHANCE else []
    if cause := _find_irreversible_cause(channel, history, pulses):
        requests = _request_cycle(channel, sender, [*causes, cause], pulses)
        return requests or Undecidable(UndecidedReason.IRREGULAR_RESPONSE)
    return _request_cycle(channel, sender, causes, pulses) if causes else None
