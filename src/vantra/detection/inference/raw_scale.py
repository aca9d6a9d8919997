"""Estimate a channel's scale from raw readings, without a fit.

Where responses make up half of the changes, a fit that takes them for noise confirms its own scale.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, PULSE_DTYPE, Segment
from vantra.detection.signal.design import compute_median
from vantra.detection.signal.kalman import MEDIAN_DEVIATION
from vantra.experiment.lag import FloatArray

MIN_CHANGE_COUNT = 3
# The true scale may exceed that of `PRECISE_COUNT` changes by this factor, and that of fewer by more.
MAX_SCALE_RATIO = 2.0
PRECISE_COUNT = 24
_DECAYS = np.linspace(0, 1, 11).tolist()


class RawScale(NamedTuple):
    upper_bound: float
    estimate: float


def compute_min_scale(channel: ChannelState) -> float:
    """A change of one quantum must not pass for a spike, nor a rounding error for a response."""
    segment = channel.model.segments[-1]
    return max(channel.model.sensor.quantum / 3, 1e-12 * abs(segment.baseline), 1e-15)


def estimate_scale(channel: ChannelState, changes: FloatArray) -> float:
    return max(compute_median(np.abs(changes)) / MEDIAN_DEVIATION / math.sqrt(2), compute_min_scale(channel))


def _mark_undisturbed_changes(segment: Segment) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return the changes, and two rows of marks: it spans no edge of a pulse; every neighbor held too."""
    times, values = segment.get_readings()
    pulses = np.frombuffer(segment.pulses, PULSE_DTYPE)
    edges = np.sort(np.concatenate([pulses["start"], pulses["end"]]))
    changes, is_steady = np.diff(values), np.diff(edges.searchsorted(times)) == 0
    explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
    start, end = explorers["start"].max(initial=-np.inf), explorers["end"].min(initial=np.inf)
    return changes, np.array([is_steady, is_steady & (times[:-1] > start) & (times[1:] <= end)])


def _list_undisturbed_changes(segment: Segment) -> list[FloatArray]:
    changes, marks = _mark_undisturbed_changes(segment)
    return [changes[is_marked] for is_marked in marks]


def _list_undisturbed_pairs(segment: Segment) -> list[FloatArray]:
    """Return, for each row of marks, two rows: a marked change, and the next one if it is marked too."""
    changes, marks = _mark_undisturbed_changes(segment)
    return [np.array([changes[:-1], changes[1:]])[:, x[:-1] & x[1:]] for x in marks]


def measure_raw_scale(channel: ChannelState) -> RawScale:
    """Return the scale of the changes that no immediate response can reach; infinite if they are too few."""
    scales = [RawScale(math.inf, math.inf)]
    parts = map(_list_undisturbed_changes, channel.model.segments)
    for changes in map(np.concatenate, zip(*parts, strict=True)):
        if len(changes) >= MIN_CHANGE_COUNT:
            scale = estimate_scale(channel, changes)
            ratio = MAX_SCALE_RATIO ** math.sqrt(max(1.0, PRECISE_COUNT / len(changes)))
            scales.append(RawScale(ratio * scale, scale))
    return min(scales)


def is_unsettled(channel: ChannelState) -> bool:
    """Return whether the changes between edges are too predictable to be noise of the channel's scale.

    Each change of a decaying response is a fixed fraction of the previous one. Smooth noise is alike, so
    this does not bound the scale.
    """
    if not channel.needs_settled_readings:
        return False
    parts = map(_list_undisturbed_pairs, channel.model.segments)
    scales = [
        estimate_scale(channel, pairs[1] - decay * pairs[0])
        for pairs in map(np.hstack, zip(*parts, strict=True))
        if pairs.shape[1] >= MIN_CHANGE_COUNT
        for decay in _DECAYS
    ]
    return channel.model.noise.scale > MAX_SCALE_RATIO * min(scales, default=0.0)
