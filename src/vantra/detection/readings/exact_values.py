"""Apply `readings.error_codes` to a channel's new readings and to its stored segments."""

import functools
import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, MIN_READING_COUNT, PULSE_DTYPE, Segment
from vantra.detection.model import events
from vantra.detection.model.event_rates import RateChange, RateScorer, score_releases
from vantra.detection.model.probe_shape import compute_shape_responses
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.detection.model.spread import NEUTRAL_FRACTION
from vantra.detection.readings import error_codes
from vantra.detection.readings.coarse_codes import find_coarse_codes
from vantra.detection.readings.error_codes import Causes, HoldValues
from vantra.detection.readings.frequent_values import find_frequent_values, has_repeats
from vantra.detection.readings.phases import CompletedPush
from vantra.detection.readings.sensor import MIN_SPONTANEOUS_COUNT
from vantra.experiment.lag import FloatArray

STORED_PRECISION = 2.0**-23  # Of a stored reading, relative to its distance from its segment's baseline.
# A moving median repeats hundreds of values. No device has that many codes, so only their sum is tested.
MAX_SINGLE_VALUE_COUNT = 8
_Pulse = tuple[int | None, float, float]  # The sender's index, or None for the own loop; start; end.


def _compute_max_delay(channel: ChannelState, sender: int | None) -> float:
    neighbor = None if sender is None else channel.model.neighbors.get(sender)
    lag = (neighbor and neighbor.lag) or channel.own_lag
    return lag.delay + MAX_EXCESS_DELAY_TRIALS * channel.trial_seconds


def _list_possible_causes(channel: ChannelState, are_clearances_valid: bool) -> dict[int | None, float]:
    """Return the longest delay of each loop that may move the channel. Only a confirmed delay is known."""
    is_open = channel.mark_uncleared(channel.planned_ranges) | (not are_clearances_valid)
    confirmed = (sender for sender, neighbor in channel.model.neighbors.items() if neighbor.is_confirmed)
    long_delay = channel.own_lag.delay + MAX_LONG_DELAY_TRIALS * channel.trial_seconds
    delays = dict.fromkeys([*channel.tests["sender"][is_open].tolist(), *channel.model.neighbors], long_delay)
    return delays | {sender: _compute_max_delay(channel, sender) for sender in (None, *confirmed)}


def _describe_causes(
    times: FloatArray, delays: dict[int | None, float], pulses: Iterable[_Pulse], explorers: bytes
) -> Causes:
    """Describe the loops in `delays`. Each may also have explored until the hold's start."""
    rows = [(start, end, end + delays[sender]) for sender, start, end in pulses if sender in delays]
    first, last = max(delays.values(), default=0.0), math.inf
    for sender, start, end, *_ in np.frombuffer(explorers, EXPLORER_DTYPE).tolist():
        if sender in delays:
            first, last = max(first, start + delays[sender]), min(last, end)
    return Causes(times.searchsorted(np.array(rows).reshape(-1, 3)), times.searchsorted([first, last]))


def _list_possible_pulses(push: CompletedPush) -> FloatArray:
    if not push.experiment.train:
        return push.edges
    boundaries = push.possible_edges.mean(axis=1)
    return np.column_stack([boundaries[:-1], boundaries[1:]])


def _load_values(segment: Segment) -> HoldValues:
    offsets = segment.get_readings()[1]
    return HoldValues(segment.baseline + offsets, STORED_PRECISION * np.abs(offsets))


def _mark_values(segment: Segment, values: Iterable[float]) -> NDArray[np.bool_]:
    return np.asarray(_load_values(segment).mark_value(np.array(list(values))[:, None]).any(axis=0))


def list_operating_segments(channel: ChannelState) -> list[Segment]:
    """Return the segments without their isolated values, except for those that have no other reading."""
    if not (values := channel.model.sensor.isolated_values):
        return channel.model.segments
    segments = (x.select_readings(~_mark_values(x, values)) for x in channel.model.segments)
    return [x for x in segments if x.reading_count]


def mark_isolated_readings(channel: ChannelState, segment: Segment, times: FloatArray) -> NDArray[np.bool_]:
    """Mark those of the segment's `times` at which it has an isolated value."""
    if not channel.model.sensor.isolated_values:
        return np.zeros(len(times), bool)
    is_isolated = _mark_values(segment, channel.model.sensor.isolated_values)
    return np.asarray(is_isolated[segment.get_readings()[0].searchsorted(times)])


def add_codes(segment: Segment, times: FloatArray, values: FloatArray) -> Segment:
    """Return `segment` with further dropped error codes. `times` count from its start."""
    return replace(
        segment,
        code_times=segment.code_times + times.astype("<f4").tobytes(),
        code_values=segment.code_values + values.astype("<f8").tobytes(),
    )


def _drop_codes(segment: Segment, codes: Iterable[float]) -> Segment:
    for code in codes:
        is_code = _mark_values(segment, [code])
        times = segment.get_readings()[0][is_code]
        segment = add_codes(segment.select_readings(~is_code), times, np.full(len(times), code))
    return segment


def _restore_codes(segment: Segment, restored_codes: Sequence[float]) -> Segment:
    (times, values), (code_times, codes) = segment.get_readings(), segment.get_codes()
    is_code = ~mark_members(codes, restored_codes)
    times = np.append(times, code_times[~is_code])
    values = np.append(values, codes[~is_code] - segment.baseline)
    stored_times, stored_values = (x[times.argsort()].astype("<f4").tobytes() for x in (times, values))
    segment = replace(segment, times=stored_times, values=stored_values, code_times=b"", code_values=b"")
    return add_codes(segment, code_times[is_code], codes[is_code])


def _list_occurrences(channel: ChannelState, values: Sequence[float]) -> list[events.Events]:
    """Return the readings of `values` among all those of each segment, dropped or not."""
    history = []
    for segment in channel.model.segments if values else ():
        code_times, codes = segment.get_codes()
        times = np.append(code_times, segment.get_readings()[0])
        is_value = np.append(mark_members(codes, values), _mark_values(segment, values))
        history.append(events.Events(segment, np.sort(times), is_value[times.argsort()]))
    return history


def _list_value_sets(values: Sequence[float]) -> list[list[float]]:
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
    value_sets = _list_value_sets(list(channel.model.sensor.isolated_values))
    histories = [_list_occurrences(channel, values) for values in value_sets]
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
    for values in _list_value_sets(list(channel.model.sensor.isolated_values)):
        history = [_drop_other_responses(channel, x, key) for x in _list_occurrences(channel, values)]
        if score_releases(history, *key, max_release).is_probe_possible:
            return True
    return False


def _is_caused(channel: ChannelState, codes: Sequence[float]) -> bool:
    scorer = build_rate_scorer(channel, _list_occurrences(channel, codes))
    keys = channel.tests[["sender", "probe"]].tolist()
    # Any of the channel's tests could have reached the score, at any delay.
    min_score = events.SIGNIFICANT_SCORE + math.log(len(keys)) / 2 + math.log(1 + MAX_EXCESS_DELAY_TRIALS)
    return any(scorer.score_probe(*key).score > min_score for key in keys)


def restore_caused_values(channel: ChannelState) -> bool:
    """Treat each error code as a reading if a push changes its rate. Return whether there is one."""
    model, sensor = channel.model, channel.model.sensor
    if any(x.raw_responses for x in model.neighbors.values()):
        return False  # The raw readings describe the response, and most readings may be codes.
    codes = sensor.list_error_codes()
    caused = [x for values in _list_value_sets(codes) if _is_caused(channel, values) for x in values]
    if caused:
        sensor.caused_values = sorted({*sensor.caused_values, *caused})
        model.segments = [_restore_codes(x, caused) for x in model.segments]
    return bool(caused)


def _mark_neutral_times(times: FloatArray, starts: FloatArray, ends: FloatArray) -> NDArray[np.bool_]:
    return np.asarray(np.sort(starts).searchsorted(times) == np.sort(ends).searchsorted(times))


def _learn_frequent_values(
    channel: ChannelState, values: FloatArray, is_neutral: NDArray[np.bool_], phases: NDArray[np.intp]
) -> None:
    if not has_repeats(values) and not any(
        has_repeats(_load_values(x).values) for x in channel.model.segments
    ):
        return
    sensor, holds = channel.model.sensor, [(HoldValues(values), is_neutral)]
    for segment in channel.model.segments:
        pulses, times = np.frombuffer(segment.pulses, PULSE_DTYPE), segment.get_readings()[0]
        holds.append((_load_values(segment), _mark_neutral_times(times, pulses["start"], pulses["end"])))
    known, is_unknown = sensor.isolated_values, ~mark_members(values, sensor.list_error_codes())
    coarse_codes = find_coarse_codes(
        values[is_unknown], is_neutral[is_unknown], phases[is_unknown], sensor.quantum
    )
    for value, is_code in find_frequent_values(holds, coarse_codes).items():
        known[value] = max(known.get(value, 0), MIN_SPONTANEOUS_COUNT * is_code)


def _drop_stored_codes(channel: ChannelState) -> None:
    """Remove the error codes from the segments, and outdate what was fitted with them."""
    model = channel.model
    codes = model.sensor.list_error_codes()
    if model.sensor.idle_value in codes:
        model.sensor.idle_value = None
    fractions = [_mark_values(segment, codes).mean() for segment in model.segments]
    if max(fractions, default=0.0) > error_codes.FREQUENT_FRACTION:
        # The codes have passed for that hold's level and noise, so no test or scale of theirs may remain.
        channel.discard_segments()
    if any(fractions):
        segments = (_drop_codes(x, codes) for x in model.segments)
        model.segments = [segment for segment in segments if segment.reading_count >= MIN_READING_COUNT]
        model.sensor.quantum, model.sensor.is_continuous = 0.0, False  # A code need not lie on the lattice.
        model.noise.spectrum_count, model.own_lag = 0, replace(model.own_lag, is_outdated=True)


def ingest_exact_values(
    channel: ChannelState,
    origin: float,
    readings: tuple[FloatArray, FloatArray],
    pushes: Sequence[tuple[int | None, CompletedPush]],
    list_explorers: Callable[[], bytes],
) -> NDArray[np.bool_]:
    """Learn the sensor's isolated values from a hold's times and finite values, and mark the usable ones.

    `pushes` have their senders' indexes. The times of `list_explorers` count from `origin`.
    """
    times, values, sensor = readings[0] - origin, readings[1], channel.model.sensor
    previous_codes = sensor.list_error_codes()
    are_clearances_valid = bool(sensor.isolated_values)  # Until then, such a value raises the noise unit.

    def list_pulses() -> list[_Pulse]:
        """The readings of a train must not depend on its draw, so each of its cells counts as a pulse."""
        parts = ((x, _list_possible_pulses(push) - origin) for x, push in pushes)
        return [(x, start, end) for x, edges in parts for start, end in edges.tolist()]

    def describe_causes() -> Causes:
        return _describe_causes(
            times,
            _list_possible_causes(channel, are_clearances_valid),
            list_pulses(),
            list_explorers(),
        )

    starts, ends = np.array([x[1:] for x in list_pulses()]).reshape(-1, 2).T
    is_neutral = _mark_neutral_times(times, starts, ends)
    if not values.all():
        error_codes.update_off_state(sensor, values, is_neutral)
    _learn_frequent_values(channel, values, is_neutral, np.sort([*starts, *ends]).searchsorted(times))
    error_codes.update_isolated_values(
        sensor, values, map(_load_values, channel.model.segments), describe_causes
    )
    if (codes := sensor.list_error_codes()) != previous_codes:
        _drop_stored_codes(channel)
    return ~mark_members(values, codes)
