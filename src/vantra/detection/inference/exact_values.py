"""Apply `signal.error_codes` to a channel's new readings and to its stored segments."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, MIN_READING_COUNT, Segment
from vantra.detection.inference.phases import CompletedPush
from vantra.detection.signal import error_codes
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


def _load_values(segment: Segment) -> HoldValues:
    offsets = segment.get_readings()[1]
    return HoldValues(segment.baseline + offsets, STORED_PRECISION * np.abs(offsets))


def _mark_values(segment: Segment, values: Iterable[float]) -> NDArray[np.bool_]:
    return np.asarray(_load_values(segment).mark_value(np.array(list(values))[:, None]).any(axis=0))


def mark_isolated_readings(channel: ChannelState, segment: Segment, times: FloatArray) -> NDArray[np.bool_]:
    """Mark those of the segment's `times` at which it has an isolated value."""
    is_isolated = _mark_values(segment, channel.model.sensor.isolated_values)
    return np.asarray(is_isolated[segment.get_readings()[0].searchsorted(times)])


def _drop_stored_codes(channel: ChannelState) -> None:
    """Remove the error codes from the segments, and outdate what was fitted with them."""
    model = channel.model
    marks = [_mark_values(segment, model.sensor.list_error_codes()) for segment in model.segments]
    if any(is_code.any() for is_code in marks):
        segments = (x.select_readings(~is_code) for x, is_code in zip(model.segments, marks, strict=True))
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
        selected = ((x, push) for x, push in pushes if has_trains or not push.experiment.train)
        return [(x, start, end) for x, push in selected for start, end in (push.edges - origin).tolist()]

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
    pulses = list_pulses(has_trains=False)  # The readings of a train must not depend on its draw.
    causes = _describe_causes(times, {x: _compute_max_delay(channel, x) for x, _, _ in pulses}, pulses, b"")
    return ~error_codes.mark_unusable_readings(sensor, values, causes)
