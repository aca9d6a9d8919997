"""Apply `signal.error_codes` to a channel's new readings and to its stored segments."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, MIN_READING_COUNT, Segment
from vantra.detection.inference.phases import CompletedPush
from vantra.detection.signal import error_codes, events
from vantra.detection.signal.error_codes import Causes, HoldValues
from vantra.detection.signal.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.experiment.lag import FloatArray

STORED_PRECISION = 2.0**-23  # Of a stored reading, relative to its distance from its segment's baseline.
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


def mark_isolated_readings(channel: ChannelState, segment: Segment, times: FloatArray) -> NDArray[np.bool_]:
    """Mark those of the segment's `times` at which it has an isolated value."""
    is_isolated = _mark_values(segment, channel.model.sensor.isolated_values)
    return np.asarray(is_isolated[segment.get_readings()[0].searchsorted(times)])


def _get_codes(segment: Segment) -> tuple[FloatArray, FloatArray]:
    return np.frombuffer(segment.code_times, "<f4").astype(float), np.frombuffer(segment.code_values, "<f8")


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


def _restore_code(segment: Segment, code: float) -> Segment:
    (times, values), (code_times, codes) = segment.get_readings(), _get_codes(segment)
    times = np.append(times, code_times[codes == code])
    values = np.append(values, codes[codes == code] - segment.baseline)
    stored_times, stored_values = (x[times.argsort()].astype("<f4").tobytes() for x in (times, values))
    segment = replace(segment, times=stored_times, values=stored_values, code_times=b"", code_values=b"")
    return add_codes(segment, code_times[codes != code], codes[codes != code])


def list_code_events(channel: ChannelState, codes: Sequence[float]) -> list[events.Events]:
    """Return the starts of the runs of `codes` in each of the channel's segments."""
    history = []
    for segment in channel.model.segments if codes else ():
        code_times, values = _get_codes(segment)
        times = np.append(code_times[np.isin(values, codes)], segment.get_readings()[0])
        is_code = times.argsort() < len(times) - segment.reading_count
        history.append(events.Events(segment, np.sort(times), is_code & ~np.append(False, is_code[:-1])))
    return history


def restore_caused_values(channel: ChannelState) -> bool:
    """Treat each error code as a reading if a push makes it more frequent. Return whether there is one."""
    model, lag, period_seconds = channel.model, channel.own_lag, channel.period_seconds
    codes = model.sensor.list_error_codes()
    for code in codes:
        history = list_code_events(channel, [code])
        keys = events.list_nearby_tests(history, lag, period_seconds)
        scores = (events.score_coincidence(history, *key, lag, period_seconds) for key in keys)
        # Any of the channel's tests could have reached the score.
        if any(x > events.SIGNIFICANT_SCORE + math.log(len(channel.tests)) / 2 for x in scores):
            model.sensor.caused_values = [*model.sensor.caused_values, code]
            model.segments = [_restore_code(segment, code) for segment in model.segments]
    return codes != model.sensor.list_error_codes()


def _drop_stored_codes(channel: ChannelState) -> None:
    """Remove the error codes from the segments, and outdate what was fitted with them."""
    model = channel.model
    codes = model.sensor.list_error_codes()
    if any(_mark_values(segment, codes).any() for segment in model.segments):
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

    def list_pulses(has_trains: bool) -> list[_Pulse]:
        """The readings of a train must not depend on its draw, so each of its cells counts as a pulse."""
        parts = (
            (x, _list_possible_pulses(push)) for x, push in pushes if has_trains or not push.experiment.train
        )
        return [(x, start, end) for x, edges in parts for start, end in (edges - origin).tolist()]

    def describe_causes() -> Causes:
        return _describe_causes(
            times,
            _list_possible_causes(channel, are_clearances_valid),
            list_pulses(has_trains=True),
            list_explorers(),
        )

    if not values.all():
        starts, ends = np.sort(
            np.array([x[1:] for x in list_pulses(has_trains=True)]).reshape(-1, 2), axis=0
        ).T
        error_codes.update_off_state(sensor, values, starts.searchsorted(times) == ends.searchsorted(times))
    error_codes.update_isolated_values(
        sensor, values, map(_load_values, channel.model.segments), describe_causes
    )
    if not (codes := sensor.list_error_codes()):
        return np.ones(len(values), bool)
    if codes != previous_codes:
        _drop_stored_codes(channel)
    pulses = list_pulses(has_trains=False)
    causes = _describe_causes(times, {x: _compute_max_delay(channel, x) for x, _, _ in pulses}, pulses, b"")
    return ~error_codes.mark_unusable_readings(sensor, values, causes)
