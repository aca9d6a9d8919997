"""Where a channel's stored readings have isolated values, and whether a probe changes their rate."""

import functools
import math
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, Segment
from vantra.detection.model import events
from vantra.detection.model.event_rates import RateChange, RateScorer, score_releases
from vantra.detection.model.probe_shape import compute_shape_responses
from vantra.detection.model.spread import NEUTRAL_FRACTION
from vantra.detection.readings.error_codes import HoldValues
from vantra.experiment.lag import FloatArray

STORED_PRECISION = 2.0**-23  # Of a stored reading, relative to its distance from its segment's baseline.
# A moving median repeats hundreds of values. No device has that many codes, so only their sum is tested.
MAX_SINGLE_VALUE_COUNT = 8


def load_values(segment: Segment) -> HoldValues:
    offsets = segment.get_readings()[1]
    return HoldValues(segment.baseline + offsets, STORED_PRECISION * np.abs(offsets))


def mark_values(segment: Segment, values: Iterable[float]) -> NDArray[np.bool_]:
    return np.asarray(load_values(segment).mark_value(np.array(list(values))[:, None]).any(axis=0))


def list_operating_segments(channel: ChannelState) -> list[Segment]:
    """Return the segments without their isolated values, except for those that have no other reading."""
    if not (values := channel.model.sensor.isolated_values):
        return channel.model.segments
    segments = (x.select_readings(~mark_values(x, values)) for x in channel.model.segments)
    return [x for x in segments if x.reading_count]


def mark_isolated_readings(channel: ChannelState, segment: Segment, times: FloatArray) -> NDArray[np.bool_]:
    """Mark those of the segment's `times` at which it has an isolated value."""
    if not channel.model.sensor.isolated_values:
        return np.zeros(len(times), bool)
    is_isolated = mark_values(segment, channel.model.sensor.isolated_values)
    return np.asarray(is_isolated[segment.get_readings()[0].searchsorted(times)])


def list_occurrences(channel: ChannelState, values: Sequence[float]) -> list[events.Events]:
    """Return the readings of `values` among all those of each segment, dropped or not."""
    history = []
    for segment in channel.model.segments if values else ():
        code_times, codes = segment.get_codes()
        times = np.append(code_times, segment.get_readings()[0])
        is_value = np.append(mark_members(codes, values), mark_values(segment, values))
        history.append(events.Events(segment, np.sort(times), is_value[times.argsort()]))
    return history


def list_value_sets(values: Sequence[float]) -> list[list[float]]:
    """A push may change the rate of one value, or of all of them."""
    return [[x] for x in values if len(values) <= MAX_SINGLE_VALUE_COUNT] + [list(values)] * (len(values) > 1)


def follow_shapes(
    segment: Segment, times: FloatArray, key: tuple[int, int], shapes: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the responses to the probe `key`, and what may remain of one that its sender's trials caused."""
    explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
    start = float(np.clip(explorers["start"][explorers["sender"] == key[0]].max(initial=0.0), 0.0, times[-1]))
    edges = events.list_edges(segment, *key) - start
    return compute_shape_responses(times - start, edges, shapes)


def mark_other_responses(
    channel: ChannelState, segment: Segment, times: FloatArray, key: tuple[int, int] | None
) -> NDArray[np.bool_]:
    """Mark the `times` at which the response of a probe with its own shape, other than `key`, may be on."""
    is_marked = np.zeros(len(times), bool)
    for sender, neighbor in channel.model.neighbors.items():
        for probe, shape in neighbor.shapes.items():
            if (sender, probe) != key:
                responses, remainders = follow_shapes(segment, times, (sender, probe), shape.build_row())
                is_marked |= (responses + remainders)[:, 0] > NEUTRAL_FRACTION
    return is_marked


def build_rate_scorer(channel: ChannelState, history: Sequence[events.Events]) -> RateScorer:
    return RateScorer(history, channel.own_lag.delay, channel.trial_seconds, channel.max_hold_seconds)


def _list_tripping_senders(channel: ChannelState) -> set[int]:
    """Return the confirmed senders whose responses reach halfway to an isolated value."""
    gap = min(
        (abs(x - channel.model.baseline) for x in channel.model.sensor.isolated_values), default=math.inf
    )
    return {sender for sender, x in channel.model.neighbors.items() if x.is_confirmed and 2 * x.size > gap}


def _mark_other_trips(channel: ChannelState, history: events.Events, sender: int | None) -> NDArray[np.bool_]:
    """Mark the responses to the pulses of the tripping senders other than `sender`.

    Rounds can repeat the order of two senders' pulses, so those trips would pass for a delayed response.
    """
    is_marked = np.zeros(len(history.times), bool)
    for other in _list_tripping_senders(channel) - {sender}:
        lag = channel.model.neighbors[other].lag or channel.own_lag
        offsets = np.array([lag.delay, lag.total_seconds + channel.period_seconds])
        is_marked |= events.mark_pulses(history.times, events.list_edges(history.segment, other) + offsets)
    return is_marked


def _drop_other_responses(
    channel: ChannelState, history: events.Events, key: tuple[int, int] | None
) -> events.Events:
    """Against the readings of another response, a probe without any would seem to lower the rate."""
    is_kept = ~mark_other_responses(channel, history.segment, history.times, key)
    is_kept &= ~_mark_other_trips(channel, history, key[0] if key else None)
    return events.Events(history.segment, history.times[is_kept], history.is_event[is_kept])


def measure_rate_changes(channel: ChannelState, keys: Sequence[tuple[int, int]]) -> list[RateChange]:
    """Return the best evidence that each sender and probe changes the rate of the isolated values.

    The channel must have some.
    """
    value_sets = list_value_sets(list(channel.model.sensor.isolated_values))
    histories = [list_occurrences(channel, values) for values in value_sets]
    shaped_keys = {
        (sender, x) for sender, neighbor in channel.model.neighbors.items() for x in neighbor.shapes
    }
    tripping_senders = _list_tripping_senders(channel)
    shaped_keys |= {x for x in keys if x[0] in tripping_senders}

    @functools.cache
    def list_scorers(key: tuple[int, int] | None) -> list[RateScorer]:
        return [
            build_rate_scorer(channel, [_drop_other_responses(channel, x, key) for x in y]) for y in histories
        ]

    changes = (
        [x.score_probe(*key) for x in list_scorers(key if key in shaped_keys else None)] for key in keys
    )
    return [max(x)._replace(smallest_change_score=x[-1].smallest_change_score) for x in changes]


def is_rate_release_possible(channel: ChannelState, key: tuple[int, int], max_release: float) -> bool:
    """Return whether the probe `key` may keep isolated values frequent, for up to `max_release` seconds."""
    for values in list_value_sets(list(channel.model.sensor.isolated_values)):
        history = [_drop_other_responses(channel, x, key) for x in list_occurrences(channel, values)]
        if score_releases(history, *key, max_release).is_probe_possible:
            return True
    return False
