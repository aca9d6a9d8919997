"""Find the changes of level and of spread that the fit of one hold leaves unexplained."""

import bisect
import math
from collections.abc import Sequence

import numpy as np
from scipy.special import bdtrc

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Segment
from vantra.detection.model import kalman
from vantra.detection.model.coincidences import EVENT_SCORE, compute_min_event
from vantra.detection.model.events import list_edges
from vantra.detection.model.isolated_values import mark_isolated_readings
from vantra.detection.model.raw_scale import (
    compute_min_scale,
)
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.release_steps import ReleaseSteps
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

SETTLED_COUNT = 10  # Readings at the end of a washout, after the latest release.
MEDIAN_LENGTH = 7  # A spike or a step moves no median of this many readings, or of their changes.
MIN_CALM_FRACTION = 1 / 3  # The scale of `SETTLED_COUNT` normal changes is below this once in 300.
MAX_CHANCE_RATIO = 1.5  # It is below the true scale by more than this once in 8.
MIN_RETURN_COUNT = 3  # Abrupt changes at the start of a pulse. A spike makes two.
# That chance puts so many isolated values outside the second half of a washout. With none in that half, two
# in the `RISE_COUNT` readings of a pulse suffice.
MAX_VALUE_PROBABILITY = 0.03
# In multiples of the smallest event. Drift seldom moves the level this far in a hold, and a slow decay does.
MAX_LEVEL_RANGE = 4.0
MAX_SHIFT_SIZE = 2.0  # In the same unit. A random walk often passes for a smaller level shift.
MAX_DRIFT_SECONDS = 3 * 3600.0  # A daily cycle has about a constant slope for this long.
STEP_SIDE_COUNT = 2  # Readings on each side of a step, so that a spike is none.
RISE_COUNT = MAX_EXCESS_DELAY_TRIALS + MIN_RETURN_COUNT  # Readings in which they are awaited.


@compile_kernel
def find_median_range(values: FloatArray) -> tuple[float, float]:
    """Return the lowest and the highest moving median of `MEDIAN_LENGTH` values."""
    length = min(MEDIAN_LENGTH, len(values))
    window, low, high = np.empty(length), np.inf, -np.inf
    for first in range(len(values) - length + 1):
        for count in range(length):  # An insertion sort.
            index = count
            while index and window[index - 1] > values[first + count]:
                window[index], index = window[index - 1], index - 1
            window[index] = values[first + count]
        median = (window[length // 2] + window[(length - 1) // 2]) / 2
        low, high = min(low, median), max(high, median)
    return low, high


@compile_kernel
def measure_changes(values: FloatArray, min_scale: float) -> tuple[FloatArray, FloatArray]:
    """Return the size of each change, and the noise of the changes before it and after the last one."""
    changes, scales = np.empty(len(values) - 1), np.full(len(values), np.inf)
    for index in range(len(changes)):
        changes[index] = abs(values[index + 1] - values[index])
    for index in range(SETTLED_COUNT, len(values)):
        total = 0.0
        for change in changes[index - SETTLED_COUNT : index]:
            total += change**2
        scales[index] = max(np.sqrt(total / SETTLED_COUNT / 2), min_scale)
    return changes, scales


def _estimate_drift(segments: Sequence[Segment]) -> float:
    """Return the change per second from the first to the last of `segments`, or 0 unless they are near.

    Drift continues between holds, whereas a slow decay starts again in each.
    """
    first, last = (x.start + x.get_readings()[0][-1] / 2 for x in (segments[0], segments[-1]))
    is_near = 0 < last - first < MAX_DRIFT_SECONDS
    return float((segments[-1].baseline - segments[0].baseline) / (last - first)) if is_near else 0.0


class HoldResiduals:
    """What the fit of one segment leaves unexplained, in the channel's unit. Error codes are included."""

    def __init__(self, channel: ChannelState, fit: SegmentFit) -> None:
        design, segment, min_event = fit.design, fit.segment, compute_min_event(channel)
        self._channel, self.fit = channel, fit
        self._rise_seconds = channel.own_lag.total_seconds + RISE_COUNT * channel.period_seconds
        shifts = [
            (float(design.times[x]), fit.extras[kalman.SHIFTS, x] * design.scale**2)
            for x in fit.extras[kalman.SHIFTS].nonzero()[0].tolist()
        ]
        self.shift_times = [time for time, variance in shifts if variance > min_event**2]
        ramp = design.columns[:, design.ramp_index] * fit.coefficients[design.ramp_index]
        self._levels = segment.baseline + design.scale * (design.level + fit.residuals + ramp)
        self.steps, self._levels_by_time = ReleaseSteps(channel, fit), dict[float, float]()
        self._has_level_changed = any(x > (MAX_SHIFT_SIZE * min_event) ** 2 for _, x in shifts) or (
            self._is_range_wide(0.0) and self._is_range_wide(_estimate_drift(channel.model.segments[-2:]))
        )
        times, self._values = design.times, fit.residuals * design.scale
        is_isolated = mark_isolated_readings(channel, segment, times)
        if segment.code_times:
            code_times, codes = segment.get_codes()
            order = (times := np.append(times, code_times)).argsort()
            times, self._values = times[order], np.append(self._values, codes - segment.baseline)[order]
            is_isolated = np.append(is_isolated, np.ones(len(codes), bool))[order]
        self._times, self._is_isolated = times[1:], is_isolated[1:]
        self._time_list = self._times.tolist()  # A search for one time is faster in it.
        self._has_isolated_values = bool(np.count_nonzero(self._is_isolated))
        self._min_step = max(EVENT_SCORE * math.sqrt(2) * channel.quiet_scale, min_event)
        self._changes, self._scales = measure_changes(self._values, compute_min_scale(channel))
        self._max_median_change = find_median_range(self._changes)[1]
        abrupt_times = self._times[self._changes > EVENT_SCORE * math.sqrt(2) * self._scales[:-1]].tolist()
        self.onset_times = [
            x for x in abrupt_times if self.has_noise_returned(x - channel.period_seconds / 2)
        ]

    def _is_range_wide(self, slope: float) -> bool:
        """Return whether the level moves far, apart from a drift of `slope` per second."""
        low, high = find_median_range(self._levels - slope * self.fit.design.times)
        return high - low > MAX_LEVEL_RANGE * compute_min_event(self._channel)

    def get_scale(self, end: float) -> float:
        """Return the noise of the last readings before `end`; infinite if they are too few."""
        return self._scales.item(bisect.bisect_left(self._time_list, end))

    def compute_level(self, time: float) -> float:
        """Return the level of the readings nearest to `time`, without the fitted responses."""
        if time not in self._levels_by_time:
            indexes = np.abs(self.fit.design.times - time).argsort()[:MEDIAN_LENGTH]
            self._levels_by_time[time] = find_median_range(self._levels[indexes])[0]
        return self._levels_by_time[time]

    def is_steady(self, scale: float) -> bool:
        """Return whether no large step shows, and no noise of this or another hold far exceeds `scale`."""
        is_calm = scale < MIN_CALM_FRACTION * self._channel.model.noise.unit
        # A scale from so few readings is often too low by chance.
        scale = max(scale, min(self._channel.quiet_scale, MAX_CHANCE_RATIO * scale))
        return not (self._has_level_changed or is_calm or self._max_median_change > EVENT_SCORE * scale)

    def count_other_events(self, times: Sequence[float], sender: int) -> int:
        """Count the `times` at which no response to one of the pulses of `sender` may begin."""
        starts = list_edges(self.fit.segment, sender)[:, 0].tolist() if times else []
        return sum(not any(x < time <= x + self._rise_seconds for x in starts) for time in times)

    def has_shift(self, start: float, end: float) -> bool:
        """Return whether the level shifts from `start` to the rise of a pulse at `end`."""
        first = start - STEP_SIDE_COUNT * self._channel.period_seconds  # Noise can misplace a small shift.
        return any(first < x <= end + self._rise_seconds for x in self.shift_times)

    def has_more_values(self, washout: tuple[float, float], is_at_pulse: bool) -> bool:
        """Return whether isolated values, such as timeouts, are rarer in the second half of `washout`.

        It is compared with the rise of the pulse that ends it, or else with the rest of the hold.
        """
        if not self._has_isolated_values:
            return False
        is_settled = (self._times > sum(washout) / 2) & (self._times < washout[1])
        is_rise = (self._times > washout[1]) & (self._times <= washout[1] + self._rise_seconds)
        is_compared = is_rise if is_at_pulse else ~is_settled
        settled, compared = self._is_isolated[is_settled], self._is_isolated[is_compared]
        if not compared.any():
            return False
        count, fraction = settled.sum() + compared.sum(), len(compared) / (len(settled) + len(compared))
        return bool(bdtrc(compared.sum() - 1, count, fraction) < MAX_VALUE_PROBABILITY)

    def has_gap_ended(self, start: float) -> bool:
        """Return whether the level has just stepped away, and steps back with the pulse at `start`.

        If a release ends just before a pulse, the fit takes the few readings in between for spikes.
        """
        index = int(self._times.searchsorted(start + self._channel.own_lag.delay)) + 1
        if not SETTLED_COUNT <= index <= len(self._values) - STEP_SIDE_COUNT:
            return False
        gap = self._values[index - STEP_SIDE_COUNT : index]
        sides = np.append(self._values[index - SETTLED_COUNT], self._values[index : index + STEP_SIDE_COUNT])
        return bool(max(sides.min() - gap.max(), gap.min() - sides.max()) > self._min_step)

    def find_last_change(self, end: float) -> float:
        """Return the time of the last change before `end` that far exceeds the noise there, or -infinity."""
        changes = self._changes[: self._times.searchsorted(end)]
        limit = min(self._min_step, EVENT_SCORE * math.sqrt(2) * self.get_scale(end))
        return float(self._times[: len(changes)][changes > limit].max(initial=-math.inf))

    def has_noise_returned(self, start: float) -> bool:
        """Return whether noise far above that of the last readings begins at `start`."""
        first = bisect.bisect(self._time_list, start)
        last = bisect.bisect(self._time_list, start + self._rise_seconds)
        limit = EVENT_SCORE * math.sqrt(2) * self.get_scale(start)
        return sum(x > limit for x in self._changes[first:last].tolist()) >= MIN_RETURN_COUNT
