"""Apply `readings.error_codes` to a channel's new readings and to its stored segments."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, MIN_READING_COUNT, PULSE_DTYPE, Segment
from vantra.detection.model import events
from vantra.detection.model.isolated_values import (
    build_rate_scorer,
    list_occurrences,
    list_value_sets,
    load_values,
    mark_values,
)
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.detection.readings import error_codes
from vantra.detection.readings.coarse_codes import find_coarse_codes
from vantra.detection.readings.error_codes import Causes, HoldValues
from vantra.detection.readings.frequent_values import find_frequent_values, has_repeats
from vantra.detection.readings.phases import CompletedPush
from vantra.detection.readings.sensor import MIN_SPONTANEOUS_COUNT
from vantra.experiment.lag import FloatArray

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
    if not push.experiment.design:
        return push.edges
    boundaries = push.possible_edges.mean(axis=1)
    return np.column_stack([boundaries[:-1], boundaries[1:]])


def add_codes(segment: Segment, times: FloatArray, values: FloatArray) -> Segment:
    """Return `segment` with further dropped error codes. `times` count from its start."""
    return replace(
        segment,
        code_times=segment.code_times + times.astype("<f4").tobytes(),
        code_values=segment.code_values + values.astype("<f8").tobytes(),
    )


def _drop_codes(segment: Segment, codes: Iterable[float]) -> Segment:
    for code in codes:
        is_code = mark_values(segment, [code])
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


def _is_caused(channel: ChannelState, codes: Sequence[float]) -> bool:
    scorer = build_rate_scorer(channel, list_occurrences(channel, codes))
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
    caused = [x for values in list_value_sets(codes) if _is_caused(channel, values) for x in values]
    if caused:
        sensor.caused_values = sorted({*sensor.caused_values, *caused})
        model.segments = [_restore_codes(x, caused) for x in model.segments]
    return bool(caused)


def _mark_neutral_times(times: FloatArray, starts: FloatArray, ends: FloatArray) -> NDArray[np.bool_]:
    return np.asarray(np.sort(starts).searchsorted(times) == np.sort(ends).searchsorted(times))


def _learn_frequent_values(
    channel: ChannelState, values: FloatArray, is_neutral: NDArray[np.bool_], phases: NDArray[np.intp]
) -> None:
    sensor, holds = channel.model.sensor, [(HoldValues(values), is_neutral)]
    for segment in channel.model.segments:
        pulses, times = np.frombuffer(segment.pulses, PULSE_DTYPE), segment.get_readings()[0]
        holds.append((load_values(segment), _mark_neutral_times(times, pulses["start"], pulses["end"])))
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
    fractions = [mark_values(segment, codes).mean() for segment in model.segments]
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

    has_zero = not values.all()
    has_frequent = has_repeats(values) or any(
        has_repeats(load_values(x).values) for x in channel.model.segments
    )
    if has_zero or has_frequent:
        starts, ends = np.array([x[1:] for x in list_pulses()]).reshape(-1, 2).T
        is_neutral = _mark_neutral_times(times, starts, ends)
        if has_zero:
            error_codes.update_off_state(sensor, values, is_neutral)
        if has_frequent:
            _learn_frequent_values(channel, values, is_neutral, np.sort([*starts, *ends]).searchsorted(times))
    error_codes.update_isolated_values(
        sensor, values, map(load_values, channel.model.segments), describe_causes
    )
    if (codes := sensor.list_error_codes()) != previous_codes:
        _drop_stored_codes(channel)
    return ~mark_members(values, codes)
