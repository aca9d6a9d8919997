"""The saturation rule: the looks at a sender did not meet a channel that no push could move.

A tank at its limit and a latch that is on have the readings of an uncoupled pair. Only earlier readings can
show that state: a ramp that has ended, or lasting shifts of the level that happen in one sender's pulses.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter
from scipy.special import bdtrc

from vantra.detection.channel import REFUTING_FAILURE_COUNT, STRONG_MULTIPLE, ChannelState
from vantra.detection.evidence import Segment
from vantra.detection.model.design import subtract_curves
from vantra.detection.model.events import list_edges, mark_pulses
from vantra.detection.rules.interface import MeasurementRequest, Undecidable
from vantra.detection.rules.raw_series import measure_quiet_scale
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import PAIRED_PROBES
from vantra.protocol.verdicts import HOUR_SECONDS, UndecidedReason

MIN_LIMIT_SECONDS = HOUR_SECONDS  # The peak of a daily cycle is as flat as a limit for less than this time.
MAX_OWN_LAG_TRIALS = 1.5  # A slower own transient resembles a ramp in a short hold.
MEDIAN_LENGTH = 5  # Readings. A shift lasts for over half of them.
TRANSIENT_TIME_CONSTANTS = 5.0
TAIL_TRIALS = 3  # A shift this long after a pulse still belongs to it.
# A latch is suspected from this many pulses with a shift, and this ratio to the channel's other shifts.
MIN_SHIFT_COUNT, MIN_SHIFT_RATIO = 2, 2
MAX_CHANCE = 0.1  # That so many shifts meet the pulses of any sender, for a pair that is never cleared.
MIN_CYCLE_COUNT = 2  # Holds with a long pulse of each opposite probe, after the last shift.
WIDTH_HORIZONS = 2  # Of their pulses.
MAX_HOLD_COUNT = 8  # After the last shift. The sender's limits may allow no such holds.


class _Hold(NamedTuple):
    segment: Segment
    times: FloatArray
    levels: FloatArray  # A running median.
    shift_times: FloatArray


class _Shifts(NamedTuple):
    """Those of one hold, relative to the pulses of one sender."""

    own_count: int  # Pulses with a shift.
    other_count: int  # Shifts outside of them.
    pushed_count: int  # This and the next count readings.
    reading_count: int
    long_pulses: dict[int, bool]  # By full probe with any: whether each of them had a shift.


def _find_shifts(channel: ChannelState) -> tuple[list[_Hold], float]:
    """Return the holds with their shifts outside the own transients, and the smallest size of a shift."""
    segments = [subtract_curves(x, channel.model.neighbors) for x in channel.model.segments]
    readings, lag = [x.get_readings() for x in segments], channel.own_lag
    size = channel.min_effect
    if not channel.configuration.min_effect_absolute:  # Shifts inflate the noise unit.
        scale = max(measure_quiet_scale([x for _, x in readings]), channel.model.sensor.quantum / 2)
        size = min(size, max(channel.settings.min_effect * scale, size / STRONG_MULTIPLE))
    size, holds = STRONG_MULTIPLE * size, []
    seconds = (
        lag.delay + TRANSIENT_TIME_CONSTANTS * lag.time_constant + MEDIAN_LENGTH * channel.period_seconds
    )
    for segment, (times, values) in zip(segments, readings, strict=True):
        if np.abs(values[1:] - values[:-1]).max(initial=0.0) < size / 2:
            holds.append(_Hold(segment, times, values, np.empty(0)))
            continue
        levels = median_filter(values, MEDIAN_LENGTH, mode="mirror")
        is_changing = np.abs(np.diff(levels, prepend=levels[0])) > size
        starts = times[1:][is_changing[1:] > is_changing[:-1]]
        if len(starts):
            starts = starts[~mark_pulses(starts, np.add.outer(segment.transient_starts, (0.0, seconds)))]
        holds.append(_Hold(segment, times, levels, starts))
    return holds, size


def _measure_shifts(channel: ChannelState, hold: _Hold, min_size: float, sender: int) -> _Shifts:
    (segment, times, levels, shift_times), pulses = hold, list_edges(hold.segment, sender)
    ends = pulses[:, 1] + channel.own_lag.delay + TAIL_TRIALS * channel.trial_seconds
    edges = np.column_stack([pulses[:, 0], np.minimum(ends, np.append(pulses[1:, 0], np.inf))])
    changes = np.diff(levels[(times.searchsorted(edges, "right") - 1).clip(min=0)])[:, 0]
    has_shift = (np.diff(shift_times.searchsorted(edges, "right"))[:, 0] > 0) & (np.abs(changes) > min_size)
    is_long = np.diff(pulses)[:, 0] > channel.horizon_seconds - channel.trial_seconds
    probes = {
        probe: np.isin(pulses[:, 0], list_edges(segment, sender, probe)[:, 0]) & is_long
        for probe, factor in enumerate(channel.list_probe_factors(sender))
        if factor == 1
    }
    is_own = mark_pulses(shift_times, edges[has_shift])
    is_release = np.append(False, is_own[:-1])[: len(is_own)]  # The next shift may end such a response.
    return _Shifts(
        int(has_shift.sum()),
        int((~mark_pulses(shift_times, edges) & ~is_release).sum()),
        int(mark_pulses(times, edges).sum()),
        len(times),
        {probe: bool(has_shift[x].all()) for probe, x in probes.items() if x.any()},
    )


def _examine_shifts(
    channel: ChannelState, holds: Sequence[_Hold], min_size: float, sender: int
) -> MeasurementRequest | Undecidable | None:
    rows = [_measure_shifts(channel, x, min_size, sender) for x in holds]
    end = max((index + 1 for index, x in enumerate(rows) if x.own_count), default=0)
    if not end:
        return None
    count, other_count = sum(x.own_count for x in rows), sum(x.other_count for x in rows)
    is_suspected = count >= max(MIN_SHIFT_COUNT, MIN_SHIFT_RATIO * other_count)
    # The later looks were requested because of the shifts, so they do not make those more probable.
    fraction = sum(x.pushed_count for x in rows[:end]) / sum(x.reading_count for x in rows[:end])
    chance = bdtrc(count - 1, count + other_count, fraction) * len(set(channel.tests["sender"].tolist()))
    if is_suspected and count > MIN_SHIFT_COUNT and chance < MAX_CHANCE:
        return Undecidable(UndecidedReason.IRREGULAR_RESPONSE)
    later_rows = [x for x in rows[end:] if x.pushed_count]
    long_counts = Counter(probe for x in later_rows for probe in x.long_pulses)
    is_open = is_suspected and min(long_counts[x] for x in PAIRED_PROBES) < MIN_CYCLE_COUNT
    # Shorter pulses cannot refute a shift that each long one has had.
    probes = {probe for x in rows for probe in x.long_pulses}
    is_open |= any(all(x.long_pulses.get(probe, True) for x in rows) for probe in probes)
    if not is_open or len(later_rows) >= MAX_HOLD_COUNT:
        return None
    return MeasurementRequest(RuleId.SATURATION, width_seconds=WIDTH_HORIZONS * channel.horizon_seconds)


def _examine_ramp(channel: ChannelState) -> MeasurementRequest | Undecidable | None:
    ramp, span = channel.model.ramp.ramp, channel.model.ramp.limit_span
    if not (ramp and span) or channel.configuration.kind == "gauge" or channel.model.counter.is_counter:
        return None
    if abs(ramp.rate) * channel.horizon_seconds < STRONG_MULTIPLE * channel.min_effect:
        return None
    if not channel.is_level and channel.own_lag.time_constant > MAX_OWN_LAG_TRIALS * channel.trial_seconds:
        return None
    if span[1] - span[0] > MIN_LIMIT_SECONDS:
        return Undecidable(UndecidedReason.IRREGULAR_RESPONSE)
    return MeasurementRequest(RuleId.SATURATION, width_seconds=channel.horizon_seconds)


def _list_refuted_senders(channel: ChannelState) -> set[int]:
    """Return those whose response has shown for three trains, on a channel with excursions.

    The failed trains have discarded its looks, and the excursions that it may have caused inflate the bound.
    """
    tests = channel.tests
    is_refuted = (tests["failure_count"] >= REFUTING_FAILURE_COUNT) & (tests["raw_bound"] > 0)
    return set(tests["sender"][is_refuted].tolist())


def evaluate_rule(fit: ChannelState, history: Collection[int]) -> dict[int, MeasurementRequest | Undecidable]:
    """Return the objections to a clearance of the senders in `history`, by sender."""
    # Another sender's response, confirmed or not, can cause a ramp, shifts and failed trains.
    responding = {sender for sender, x in fit.model.neighbors.items() if x.largest_size}
    history = [x for x in history if responding <= {x}]
    if result := _examine_ramp(fit):
        return dict.fromkeys(history, result)
    if not (history and fit.model.segments):
        return {}
    holds, min_size = _find_shifts(fit)
    senders = history if any(len(x.shift_times) for x in holds) else ()
    results = {x: result for x in senders if (result := _examine_shifts(fit, holds, min_size, x))}
    refuted = sorted(_list_refuted_senders(fit).intersection(history))
    return results | dict.fromkeys(refuted, Undecidable(UndecidedReason.IRREGULAR_RESPONSE))
