"""Put back into a channel's readings what its model has dropped, and find how far they leave their level."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import maximum_filter1d

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.model import kalman
from vantra.detection.model.design import compute_median
from vantra.detection.model.events import mark_pulses
from vantra.detection.model.raw_views import RawHold, unwrap_counter
from vantra.detection.model.regression import SegmentFit
from vantra.experiment.lag import FloatArray

# An excursion, and the smallest effect to exclude, is this multiple of `min_effect`: 10 noise units.
# A first look then has four times the precision that it needs, so ordinary noise costs nothing.
EXCURSION_MULTIPLE = 5.0
SCALE_RATIO = 4.0  # Between the scales at which the readings are clipped.
MAX_SCALE_COUNT = 3
# Another loop explains this many of the standard deviations that it adds, and this fraction of its response.
TOLERANCE_SCORE, MISFIT_FRACTION = 4.0, 0.25
MISFIT_READING_COUNT = 5  # A mistimed edge moves the readings on both of its sides.
MAX_WRAP_FRACTION = 0.15  # Of the changes of a counter.
MIN_COUNTER_COUNT = 40  # Changes. The decay of the own transient can be monotonic for most of fewer.


class _Series(NamedTuple):
    """One hold, in the channel's unit."""

    times: FloatArray
    values: FloatArray  # From the usual level.
    excursions: FloatArray  # The sizes of `values`, and 0 where other loops explain them.


def _mark_known_looks(channel: ChannelState, fit: SegmentFit, sender: int | None) -> BoolArray:
    """Mark the looks with a visible response, except those at `sender`."""
    indexes, is_found = channel.find_tests(fit.design.looks)
    is_visible = is_found & (channel.tests["score"][indexes] > VISIBLE_SCORE)
    return np.asarray(is_visible & (fit.design.looks["sender"] != sender))


def _bound_exploration(channel: ChannelState, fit: SegmentFit, sender: int | None) -> FloatArray:
    """Return, by reading, how far the trials of the known neighbors other than `sender` may move it."""
    times, bounds = fit.design.times, np.zeros(len(fit.design.times))
    holds = {x: (start, end) for x, start, end, *_ in fit.design.explorers.tolist()}
    for other, neighbor in channel.model.neighbors.items():
        if other != sender and neighbor.largest_size:
            (start, end), lag = holds.get(other, (0.0, math.inf)), fit.model.get_lag(other)
            # A sender may start its hold a trial late, and its lag may be twice as long as it seems.
            seconds = np.maximum(times - max(start, 0.0) - lag.delay - channel.settings.trial_seconds, 0.0)
            decays = np.exp(-seconds / (2 * lag.time_constant + channel.trial_seconds))
            bounds += neighbor.largest_size * np.where(times > end, 1.0, decays)
    return bounds


def _restore_series(channel: ChannelState, fit: SegmentFit, sender: int | None) -> _Series:
    """Return all readings, less the own transient and the visible responses to all but `sender`."""
    design, segment, is_known = fit.design, fit.segment, _mark_known_looks(channel, fit, sender)
    coefficients = fit.coefficients * fit.is_selected * (design.sources >= 0)
    responses = design.columns @ (coefficients * np.append(is_known, False)[design.sources])
    values = fit.residuals + design.columns @ coefficients - responses
    values -= compute_median(values)
    tolerances = TOLERANCE_SCORE * np.sqrt(fit.extras[kalman.EXPOSURE] + design.added_variances)
    sizes = np.abs(responses) + np.abs(design.subtracted - design.level)
    tolerances += MISFIT_FRACTION * maximum_filter1d(sizes, MISFIT_READING_COUNT)
    tolerances += _bound_exploration(channel, fit, sender) / design.scale
    series = np.array([design.times, values, np.abs(values) * (np.abs(values) > tolerances)])
    series[1:] *= design.scale
    if segment.code_times:
        times, codes = segment.get_codes()
        levels = segment.baseline + design.scale * (design.values + design.subtracted - values)
        codes = codes - compute_median(levels)
        series = np.hstack([series, [times, codes, np.abs(codes)]])
        series = series[:, series[0].argsort()]
    return _Series(*series)


def _unwrap_series(channel: ChannelState, fit: SegmentFit, sender: int | None) -> _Series:
    """The model takes a counter's growth for a transient, so other senders' pulses are left out instead."""
    (times, values), pulses = fit.segment.get_readings(), fit.design.pulses
    is_known = _mark_known_looks(channel, fit, sender)[pulses[:, 0].astype(int)]
    edges = pulses[:, 1:3] + (0.0, channel.period_seconds)
    marks = (~mark_pulses(times[1:], x) for x in (edges[is_known], edges))
    return _Series(times, unwrap_counter(times, values, channel.period_seconds, *marks), np.empty(0))


def _compute_min_excursion(
    channel: ChannelState, holds: Sequence[_Series], is_counter: bool
) -> tuple[float, float]:
    """Return the smallest effect that the rule excludes, and the smallest excursion."""
    changes = np.concatenate([np.diff(x.values) for x in holds])
    scale = compute_median(np.abs(changes - compute_median(changes))) / kalman.MEDIAN_DEVIATION / math.sqrt(2)
    size, curvatures = EXCURSION_MULTIPLE * channel.min_effect, np.sign(np.diff(changes))
    # Noise reverses two thirds of them. A quantized or a noiseless channel has none between its excursions.
    has_noise = (
        3 * (curvatures[1:] * curvatures[:-1] < 0).sum() > len(changes)
        and scale > channel.model.sensor.quantum
    )
    if has_noise and not channel.configuration.min_effect_absolute:
        # Excursions can inflate the noise unit, so the noise between them counts instead.
        quiet_size = EXCURSION_MULTIPLE * channel.settings.min_effect * scale
        size = min(max(quiet_size, channel.min_effect * (not is_counter)), size)
    return size, max(size, channel.min_effect, 2 * EXCURSION_MULTIPLE * scale)


def _list_limits(holds: Sequence[_Series], min_excursion: float) -> list[float]:
    excursions, scales = np.concatenate([x.excursions for x in holds]), list[float]()
    while len(scales) < MAX_SCALE_COUNT and (scale := float(excursions.max(initial=0.0))) > min_excursion:
        scales.append(scale)
        excursions = excursions[excursions < scale / SCALE_RATIO]
    return scales


def _select_looks(fit: SegmentFit, series: _Series, positions: dict[tuple[int, int], int]) -> RawHold:
    """Keep the valid looks at the tests in `positions`. The looks at one test become one."""
    looks = fit.design.looks.tolist()
    tests = np.array([positions.get((x, y), -1) if is_valid else -1 for x, y, is_valid in looks], np.intp)
    tests = tests[fit.design.pulses[:, 0].astype(int)]
    pulses = fit.design.pulses[tests >= 0]
    tests, pulses[:, 0] = np.unique(tests[tests >= 0], return_inverse=True)
    return RawHold(series.times, series.values, pulses[pulses[:, 0].argsort(kind="stable")], tests)


def _is_counter(fits: Sequence[SegmentFit]) -> bool:
    """Return whether the readings keep moving in one direction, so that only their rate can settle."""
    signs = np.sign(np.concatenate([np.diff(x.design.values + x.design.subtracted) for x in fits]))
    count = np.count_nonzero(signs)
    return bool(count >= MIN_COUNTER_COUNT and abs(signs.sum()) > (1 - 2 * MAX_WRAP_FRACTION) * count)


class RawReadings:
    """The readings of `fits`. Of the visible responses, only those to `sender` stay in them."""

    def __init__(self, channel: ChannelState, fits: Sequence[SegmentFit], sender: int | None) -> None:
        self._fits, self.is_counter = fits, _is_counter(fits)
        self._series = [
            (_unwrap_series if self.is_counter else _restore_series)(channel, x, sender) for x in fits
        ]
        # `min_size` is the smallest effect that the rule excludes.
        self.min_size, min_excursion = _compute_min_excursion(channel, self._series, self.is_counter)
        self.limits = _list_limits(self._series, min_excursion)  # The scales of the excursions, descending.

    def list_holds(self, keys: Sequence[tuple[int, int]]) -> list[RawHold]:
        """Return the holds with their looks at the tests that have the senders and probes in `keys`."""
        positions = {key: position for position, key in enumerate(keys)}
        return [_select_looks(x, y, positions) for x, y in zip(self._fits, self._series, strict=True)]
