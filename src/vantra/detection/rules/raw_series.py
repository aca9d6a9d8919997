"""Put back into a channel's readings what its model has dropped, and find how far they leave their level."""

import functools
import math
from collections.abc import Sequence

import numpy as np
from scipy.ndimage import maximum_filter1d

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.model import kalman
from vantra.detection.model.design import compute_median
from vantra.detection.model.events import mark_pulses
from vantra.detection.model.raw_views import RawHold
from vantra.detection.model.regression import SegmentFit
from vantra.experiment.lag import FloatArray

# An excursion, and the smallest effect to exclude, is this multiple of `min_effect`: 10 noise units.
# A first look then has four times the precision that it needs, so ordinary noise costs nothing.
EXCURSION_MULTIPLE = 5.0
SCALE_RATIO = 4.0  # Between the scales at which the readings are clipped.
MAX_SCALE_COUNT = 3
# Another loop explains this many of the standard deviations that it adds, and this fraction of its response.
TOLERANCE_SCORE, MISFIT_FRACTION = 4.0, 0.25
# Jumps belong to a sender from this number, and at this multiple of their rate outside of its pulses.
MIN_JUMP_COUNT, MIN_JUMP_RATIO = 4, 6.0
MISFIT_READING_COUNT = 5  # A mistimed edge moves the readings on both of its sides.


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
            # What its trials have started ends as late as its pulses are released.
            lag = max([lag, *(x.fall for x in neighbor.shapes.values())], key=lambda x: x.total_seconds)
            # A sender may start its hold a trial late, and its lag may be twice as long as it seems.
            seconds = np.maximum(times - max(start, 0.0) - lag.delay - channel.settings.trial_seconds, 0.0)
            decays = np.exp(-seconds / (2 * lag.time_constant + channel.trial_seconds))
            bounds += neighbor.largest_size * np.where(times > end, 1.0, decays)
    return bounds


class RawSeries:
    """One hold's readings, less the own transient and the visible responses to all but `sender`.

    `values` count from the usual level, in the channel's unit.
    """

    def __init__(self, channel: ChannelState, fit: SegmentFit, sender: int | None) -> None:
        design, segment, is_known = fit.design, fit.segment, _mark_known_looks(channel, fit, sender)
        coefficients = fit.coefficients * fit.is_selected * (design.sources >= 0)
        self._responses = design.columns @ (
            coefficients * np.concatenate([is_known, [False]])[design.sources]
        )
        self._residuals = fit.residuals + design.columns @ coefficients - self._responses
        self._residuals -= compute_median(self._residuals)
        self._channel, self._fit, self._sender = channel, fit, sender
        self.times, self.values, self._codes = design.times, self._residuals * design.scale, np.empty(0)
        if segment.code_times:
            times, codes = segment.get_codes()
            levels = segment.baseline + design.scale * (design.values + design.subtracted - self._residuals)
            self._codes, times = codes - compute_median(levels), np.append(design.times, times)
            self._order = times.argsort()
            self.times, self.values = times[self._order], np.append(self.values, self._codes)[self._order]

    @functools.cached_property
    def sizes(self) -> FloatArray:
        """Two rows: the sizes of `values` and of their changes, and 0 where other loops explain them."""
        fit, design, values = self._fit, self._fit.design, self._residuals
        tolerances = TOLERANCE_SCORE * np.sqrt(fit.extras[kalman.EXPOSURE] + design.added_variances)
        sizes = np.abs(self._responses) + np.abs(design.subtracted - design.level)
        tolerances += MISFIT_FRACTION * maximum_filter1d(sizes, MISFIT_READING_COUNT)
        tolerances += _bound_exploration(self._channel, fit, self._sender) / design.scale
        sizes = np.abs([values, np.diff(values, prepend=values[0])])
        sizes = sizes * (sizes > tolerances) * design.scale
        if len(self._codes):
            sizes = np.hstack([sizes, [np.abs(self._codes), 0 * self._codes]])[:, self._order]
        return np.asarray(sizes)


def measure_quiet_scale(holds: Sequence[FloatArray]) -> float:
    """Return the noise between the excursions."""
    changes = np.concatenate([x[1:] - x[:-1] for x in holds])
    return compute_median(np.abs(changes - compute_median(changes))) / kalman.MEDIAN_DEVIATION / math.sqrt(2)


def _compute_min_excursion(channel: ChannelState, holds: Sequence[RawSeries]) -> tuple[float, float]:
    """Return the smallest effect that the rule excludes, and the smallest excursion."""
    changes = np.concatenate([x.values[1:] - x.values[:-1] for x in holds])
    scale = measure_quiet_scale([x.values for x in holds])
    size, curvatures = EXCURSION_MULTIPLE * channel.min_effect, np.sign(changes[1:] - changes[:-1])
    # Noise reverses two thirds of them. A quantized or a noiseless channel has none between its excursions.
    has_noise = (
        3 * np.count_nonzero(curvatures[1:] * curvatures[:-1] < 0) > len(changes)
        and scale > channel.model.sensor.quantum
    )
    if has_noise and not channel.configuration.min_effect_absolute:
        # Excursions can inflate the noise unit, so the noise between them counts instead.
        quiet_size = EXCURSION_MULTIPLE * channel.settings.min_effect * scale
        size = min(max(quiet_size, channel.min_effect), size)
    return size, max(size, channel.min_effect, 2 * EXCURSION_MULTIPLE * scale)


def _list_limits(holds: Sequence[RawSeries], min_excursion: float) -> list[float]:
    parts = [x.sizes[0] for x in holds if np.abs(x.values).max() > min_excursion]
    excursions, scales = np.concatenate([np.empty(0), *parts]), list[float]()
    while len(scales) < MAX_SCALE_COUNT and (scale := float(excursions.max(initial=0.0))) > min_excursion:
        scales.append(scale)
        excursions = excursions[excursions < scale / SCALE_RATIO]
    return scales


def select_looks(
    fit: SegmentFit, times: FloatArray, values: FloatArray, positions: dict[tuple[int, int], int]
) -> RawHold:
    """Keep the valid looks at the tests in `positions`. The looks at one test become one."""
    looks = fit.design.looks.tolist()
    tests = np.array([positions.get((x, y), -1) if is_valid else -1 for x, y, is_valid in looks], np.intp)
    tests = tests[fit.design.pulses[:, 0].astype(int)]
    pulses = fit.design.pulses[tests >= 0]
    tests, pulses[:, 0] = np.unique(tests[tests >= 0], return_inverse=True)
    return RawHold(times, values, pulses[pulses[:, 0].argsort(kind="stable")], tests)


class RawReadings:
    """The readings of `fits`. Of the visible responses, only those to `sender` stay in them."""

    def __init__(self, channel: ChannelState, fits: Sequence[SegmentFit], sender: int | None) -> None:
        self._fits, self._series = fits, [RawSeries(channel, x, sender) for x in fits]
        # `min_size` is the smallest effect that the rule excludes.
        self.min_size, min_excursion = _compute_min_excursion(channel, self._series)
        self.limits = _list_limits(self._series, min_excursion)  # The scales of the excursions, descending.

    def measure_misfit(self, sender: int, min_size: float, tail_seconds: float) -> float:
        """Return the largest jump in the sender's pulses if the jumps are concentrated there; else 0."""
        counts, largest = np.zeros((2, 3)), 0.0  # Jumps and readings, inside and outside; holds.
        for fit, series in zip(self._fits, self._series, strict=True):
            pulses = fit.design.pulses
            edges = pulses[fit.design.looks["sender"][pulses[:, 0].astype(int)] == sender, 1:3]
            is_inside = mark_pulses(series.times, edges + np.array([0.0, tail_seconds]))
            is_jump = series.sizes[1] > min_size
            counts[0] += (is_jump & is_inside).sum(), (is_jump & ~is_inside).sum(), is_jump[is_inside].any()
            counts[1] += is_inside.sum(), (~is_inside).sum(), is_inside.any()
            largest = max(largest, float(series.sizes[1][is_inside].max(initial=0.0)))
        inside_rate, outside_rate, hold_fraction = counts[0] / counts[1].clip(min=1)
        is_gathered = inside_rate > MIN_JUMP_RATIO * outside_rate and 2 * hold_fraction >= 1
        return largest * bool(is_gathered and counts[0, 0] >= MIN_JUMP_COUNT)

    def list_holds(self, keys: Sequence[tuple[int, int]]) -> list[RawHold]:
        """Return the holds with their looks at the tests that have the senders and probes in `keys`."""
        positions = {key: position for position, key in enumerate(keys)}
        return [
            select_looks(x, y.times, y.values, positions)
            for x, y in zip(self._fits, self._series, strict=True)
        ]
