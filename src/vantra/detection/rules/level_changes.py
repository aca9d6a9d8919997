"""Find the steps and the ramps of a channel's level in all stored holds, without a fit."""

import itertools
import math
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from vantra.detection.arrays import IndexArray
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Segment
from vantra.detection.model.design import compute_median, subtract_curves
from vantra.detection.model.isolated_values import list_operating_segments
from vantra.detection.rules.raw_series import measure_quiet_scale
from vantra.experiment.lag import FloatArray, Lag

SIZE_MULTIPLE = 3.5  # Of `min_effect`. A change of 5 times `min_effect` exceeds it despite the noise.
MEDIAN_LENGTH = 5  # Readings. A change lasts for over half of them.
# An own transient has ended below this fraction of the smallest change, under this multiple of the own lag.
MAX_TRANSIENT_FRACTION, LAG_FACTOR = 1 / 4, 1.2
MAX_TRANSIENT_RATIO = 1e4  # Of its initial size to that remainder.
# Cycles and random walks move the level by up to this multiple of the lower quartile of its changes.
QUARTILE_FACTOR = 6.0
LASTING_FACTOR = 6.0  # On the upper decile of the remaining changes, for `min_lasting_size`.
MIN_LASTING_RATIO = 2.0  # Of that size to the smallest change.
DRIFT_FACTOR = 3.0  # On the median slope of the holds, for the drift between them.
MAX_CURVATURE_RATIO = 20.0  # Of a quarter of a hold's second differences to the smallest change.
MAX_DRIFT_SECONDS = 1200.0  # The level may always drift by the smallest change within this time.
MAX_GAP_SECONDS = 3600.0  # Over a longer time without readings, a daily cycle can explain any change.
MAX_GAP_READING_COUNT = 4  # Missing readings within the onset of a change whose time is known.


class LevelChange(NamedTuple):
    """All times are service times."""

    start: float  # Of the last reading near the old level.
    detected_at: float  # Of the first reading that is far from it.
    end: float
    size: float  # In the channel's unit, and negative for a fall.
    spans_gap: bool  # It began between two holds or within an own transient.


class LevelHistory(NamedTuple):
    times: FloatArray  # The service times of the readings outside the loop's own transients.
    changes: list[LevelChange]
    min_lasting_size: float  # A smaller net change is within the channel's ordinary movement.


def _compute_min_size(channel: ChannelState, holds: list[FloatArray]) -> float:
    size = channel.min_effect
    if not channel.configuration.min_effect_absolute:  # Shifts inflate the noise unit.
        scale = max(measure_quiet_scale(holds), channel.model.sensor.quantum / 2)
        size = min(size, max(channel.settings.min_effect * scale, size / SIZE_MULTIPLE))
    return SIZE_MULTIPLE * size


def _select_settled_readings(
    channel: ChannelState, segment: Segment, times: FloatArray, values: FloatArray, min_size: float
) -> FloatArray:
    """Return two rows: the service times and the values of the readings outside the own transients."""
    lag, starts, is_settled = channel.own_lag, sorted(segment.transient_starts), np.ones(len(times), bool)
    if shape := channel.model.own_lag.shape:  # The lag says nothing of a rejected step or a slow part.
        lag = Lag(max(shape.time_constant, lag.time_constant), max(shape.memory_seconds, lag.delay))
    for start, end in itertools.pairwise([*starts, math.inf]):
        piece = values[slice(*times.searchsorted([start, end]))]
        ratio = float(np.ptp(piece)) / (MAX_TRANSIENT_FRACTION * min_size) if len(piece) > 1 else math.inf
        decay_seconds = lag.time_constant * math.log1p(min(ratio, MAX_TRANSIENT_RATIO))
        is_settled &= (times <= start) | (
            times > start + LAG_FACTOR * (lag.delay + decay_seconds) + channel.period_seconds
        )
    curvatures = np.abs(np.diff(values[is_settled], 2))
    # Error codes are no level. They keep jumping, or are constant on a sensor that resolves its noise.
    is_jumping = 4 * np.count_nonzero(curvatures > MAX_CURVATURE_RATIO * min_size) > len(curvatures)
    is_constant = len(curvatures) > MEDIAN_LENGTH and not (curvatures.any() or channel.model.sensor.is_coarse)
    is_settled &= not (is_jumping or is_constant)
    return np.array([segment.start + times[is_settled], segment.baseline + values[is_settled]])


def _measure_drift_rate(holds: list[FloatArray], min_size: float) -> float:
    """Return how fast the level may drift between two of `holds`, which have their times and values."""
    halves = (np.array_split(x, 2, axis=1) for x in holds if x.shape[1] >= 4 * MEDIAN_LENGTH)
    steps = [[compute_median(y) - compute_median(x) for x, y in zip(*parts, strict=True)] for parts in halves]
    rates = np.array([abs(change) / seconds for seconds, change in steps] or [0.0])
    return max(DRIFT_FACTOR * compute_median(rates), min_size / MAX_DRIFT_SECONDS)


def _list_changes(
    channel: ChannelState, times: FloatArray, levels: FloatArray, lasts: IndexArray, signs: FloatArray
) -> list[LevelChange]:
    """Return one change for each run of equal `signs`, which are those of `levels[lasts] - levels`."""
    bounds, changes = np.flatnonzero(np.diff(signs, prepend=0.0, append=0.0)).tolist(), list[LevelChange]()
    for first, stop in itertools.pairwise(bounds):
        if not signs[first]:
            continue
        detected = lasts[first]
        distances = signs[first] * (levels[first : lasts[stop - 1] + 1] - levels[first])
        start = first + int(
            np.flatnonzero(distances[: detected - first] < distances[detected - first] / 2)[-1]
        )
        gap_seconds = np.diff(times[first : detected + 1])[start - first :].max()
        change = LevelChange(
            float(times[start]),
            float(times[detected]),
            float(times[max(stop, detected)]),
            float(signs[first] * distances.max()),
            bool(gap_seconds > (MAX_GAP_READING_COUNT + 1) * channel.period_seconds),
        )
        if changes and changes[-1].size * change.size > 0 and times[first] <= changes[-1].end:
            earlier = changes.pop()  # Noise has split one run.
            change = earlier._replace(end=change.end, size=max(earlier.size, change.size, key=abs))
        changes.append(change)
    return changes


def find_level_changes(channel: ChannelState, explained_size: float = 0.0) -> LevelHistory:
    """Return the changes within the horizon that exceed `explained_size` and the channel's usual drift."""
    segments = (subtract_curves(x, channel.model.neighbors) for x in list_operating_segments(channel))
    readings = [(x, *x.get_readings()) for x in segments if x.reading_count > 1]
    if not (readings and channel.min_effect):
        return LevelHistory(np.empty(0), [], 0.0)
    min_size = _compute_min_size(channel, [values for _, _, values in readings]) + explained_size
    holds = [_select_settled_readings(channel, *x, min_size) for x in readings]
    times, values = np.hstack(holds)
    lasts = times.searchsorted(times + max(channel.horizon_seconds - channel.period_seconds / 2, 1.0))
    if not len(lasts := lasts[lasts < len(times)]):
        return LevelHistory(times, [], min_size)
    levels = median_filter(values, MEDIAN_LENGTH, mode="mirror")
    differences, seconds = (x[lasts] - x[: len(lasts)] for x in (levels, times))
    sizes = np.abs(differences)
    if (sizes < min_size * np.maximum(seconds / MAX_DRIFT_SECONDS, 1.0)).all():
        return LevelHistory(times, [], min_size)
    drifts = _measure_drift_rate(holds, min_size) * (seconds - seconds.min())
    is_changing = sizes > min_size + drifts + QUARTILE_FACTOR * np.quantile(sizes, 1 / 4)
    is_changing &= seconds < MAX_GAP_SECONDS
    usual_size = float(np.quantile(sizes * (~is_changing & (seconds < 2 * seconds.min())), 0.9))
    return LevelHistory(
        times,
        _list_changes(channel, times, levels, lasts, np.sign(differences) * is_changing),
        max(MIN_LASTING_RATIO * min_size, LASTING_FACTOR * usual_size),
    )
