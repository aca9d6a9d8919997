"""Estimate the steps of a late release that are too small for the fit of a hold to select as level shifts.

Such a response falls during a washout, rises with the next pulse, and stays on after that pulse.
"""

import bisect
import functools
import math
from collections.abc import Sequence

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import WashoutLooks
from vantra.detection.model.probe_shape import compute_shape_responses
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import compute_first_margin
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

MAX_STEP_COUNT = 60  # Times of a fall that are tested in one hold.
MIN_SIDE_COUNT = 3  # Readings on each side of a fall. Fewer are not told from spikes.
RELEASE_TRIALS = (0.0, 4.0, 12.0)  # After a pulse. Later readings add little to its rise.
# Scores from which a step that may reach `min_effect` needs another look. Normal noise gives a washout such
# a fall, or a pulse such a rise, about once in 40.
MIN_FALL_SCORE, MIN_RISE_SCORE = 3.2, 2.5
STATED_MISS_SHARE = 0.5  # A verdict states the smaller of the bounds on the fall and on the rise.


def _compute_bounds(
    channel: ChannelState,
    scores: Sequence[float],
    information: Sequence[float],
    miss_share: float = STATED_MISS_SHARE,
) -> list[float]:
    """Return the sizes that are excluded. Each estimate is its score over its information."""
    margin = compute_first_margin(miss_share * (1 - channel.settings.detection_probability))
    return [(abs(x) + margin * math.sqrt(y)) / y for x, y in zip(scores, information, strict=True)]


def _mark_steps(
    channel: ChannelState, scores: Sequence[float], information: Sequence[float], min_score: float
) -> list[bool]:
    """On a coarse sensor, any drift across a quantum is a step, so only the fit's level shifts count."""
    min_effect = math.inf if channel.model.sensor.is_coarse else channel.min_effect
    return [
        x * x > min_score**2 * y and _compute_bounds(channel, [x], [y], 1.0)[0] > min_effect
        for x, y in zip(scores, information, strict=True)
    ]


def has_rise(channel: ChannelState, looks: WashoutLooks) -> bool:
    """Return whether the pulses after washouts together show a rise that may reach `min_effect`."""
    return any(_mark_steps(channel, looks.rise_scores, looks.rise_information, MIN_RISE_SCORE))


def compute_rise_bound(channel: ChannelState, looks: WashoutLooks) -> float:
    """Return the smallest response that the pulses after washouts exclude; infinite without any."""
    return max(_compute_bounds(channel, looks.rise_scores, looks.rise_information), default=math.inf)


@compile_kernel
def build_falls(times: FloatArray, fall_times: FloatArray, time_constant: float) -> FloatArray:
    """Return a column for each of `fall_times`, which is 1 until then and decays afterwards."""
    falls = np.ones((len(times), len(fall_times)))
    for index, time in enumerate(times):
        decay = np.exp((times[index - 1] - time) / time_constant) if index else 0.0
        for column, fall_time in enumerate(fall_times):
            if index and fall_time <= times[index - 1]:
                value = falls[index - 1, column] * decay
                falls[index, column] = value if value > 1e-30 else 0.0  # Subnormal numbers are slow.
            elif fall_time < time:
                falls[index, column] = np.exp((fall_time - time) / time_constant)
    return falls


class ReleaseSteps:
    """Generalized least squares on what the fit of one segment leaves. Sizes are in the channel's unit."""

    def __init__(self, channel: ChannelState, fit: SegmentFit) -> None:
        self._channel, self._fit, times = channel, fit, fit.design.times
        midpoints = ((times[1:] + times[:-1]) / 2)[MIN_SIDE_COUNT - 1 : 1 - MIN_SIDE_COUNT]
        self._fall_times = midpoints[:: len(midpoints) // MAX_STEP_COUNT + 1].copy()
        self._variance_factor = fit.variance_factor * channel.model.noise.placebo_factor

    def _build_falls(self, fall_times: FloatArray) -> FloatArray:
        return build_falls(self._fit.design.times, fall_times, self._channel.own_lag.time_constant + 1e-9)

    def _score_series(self, series: FloatArray) -> FloatArray:
        """Return the rows of `SegmentFit.score_series`."""
        scale, products = self._fit.design.scale, self._fit.score_series(series) / self._variance_factor
        products[1] += 1e-12
        products[2, -1] += 1e-12
        return np.asarray(products / np.array([[scale], [scale**2], [scale**2]]))

    @functools.cached_property
    def _falls(self) -> tuple[FloatArray, FloatArray]:
        if not len(self._fall_times):
            return np.zeros(0), np.zeros(0)
        products = self._score_series(self._build_falls(self._fall_times))
        return products[0], np.maximum(products[1], 1e-12 / self._fit.design.scale**2)

    @functools.cached_property
    def _fall_columns(self) -> tuple[list[float], list[bool], list[float]]:
        """The times of the falls, whether each is a step, and the size that it excludes."""
        scores, information = (x.tolist() for x in self._falls)
        is_step = _mark_steps(self._channel, scores, information, MIN_FALL_SCORE)
        return self._fall_times.tolist(), is_step, _compute_bounds(self._channel, scores, information)

    def measure_fall(self, start: float, end: float) -> tuple[bool, float]:
        """Return whether the level may step by `min_effect` from `start` to `end`, and the excluded size."""
        times, is_step, bounds = self._fall_columns
        inside = slice(bisect.bisect(times, start), bisect.bisect(times, end))
        return any(is_step[inside]), max(bounds[inside], default=math.inf)

    def measure_rise(self, edges: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the scores and the information of the pulses `edges`, given the likeliest earlier fall."""
        lag, (fall_scores, fall_information) = self._channel.own_lag, self._falls
        delays = (lag.delay + x * self._channel.trial_seconds for x in RELEASE_TRIALS)
        shapes = np.array([(lag.time_constant, lag.delay, lag.time_constant, x) for x in delays], float)
        series = compute_shape_responses(self._fit.design.times, edges, shapes)[0]
        count = self._fall_times.searchsorted(edges[0, 0] - MIN_SIDE_COUNT * self._channel.period_seconds)
        gains = fall_scores[:count] ** 2 / fall_information[:count]
        if has_fall := count and gains[best := gains.argmax()] > MIN_RISE_SCORE**2:
            series = np.column_stack([series, self._build_falls(self._fall_times[best : best + 1])])
        scores, information, shared = self._score_series(series)
        if has_fall:
            slopes = shared / shared[-1]
            scores, information = scores - slopes * scores[-1], information - slopes * shared
        return scores[: len(shapes)], np.maximum(
            information[: len(shapes)], 1e-12 / self._fit.design.scale**2
        )
