"""Estimate the steps of a late release that are too small for the fit of a hold to select as level shifts.

Such a response falls during a washout, rises with the next pulse, and stays on after that pulse.
"""

import bisect
import functools
import math

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import WashoutLooks
from vantra.detection.model.probe_shape import compute_shape_responses
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import compute_first_margin
from vantra.experiment.lag import FloatArray

MAX_STEP_COUNT = 60  # Times of a fall that are tested in one hold.
MIN_SIDE_COUNT = 3  # Readings on each side of a fall. Fewer are not told from spikes.
RELEASE_TRIALS = np.array([0.0, 4.0, 12.0])  # After a pulse. Later readings add little to its rise.
# Scores from which a step that may reach `min_effect` needs another look. Normal noise gives a washout such
# a fall, or a pulse such a rise, about once in 40.
MIN_FALL_SCORE, MIN_RISE_SCORE = 3.2, 2.5


def _compute_bounds(channel: ChannelState, scores: FloatArray, information: FloatArray) -> FloatArray:
    """Return the sizes that are excluded. Each estimate is its score over its information."""
    margin = compute_first_margin(1 - channel.settings.detection_probability)
    return np.asarray((np.abs(scores) + margin * np.sqrt(information)) / information)


def _mark_steps(
    channel: ChannelState, scores: FloatArray, information: FloatArray, min_score: float
) -> BoolArray:
    """On a coarse sensor, any drift across a quantum is a step, so only the fit's level shifts count."""
    is_possible = _compute_bounds(channel, scores, information) > channel.min_effect
    is_possible &= not channel.model.sensor.is_coarse
    return np.asarray(is_possible & (scores**2 > min_score**2 * information))


def has_rise(channel: ChannelState, looks: WashoutLooks) -> bool:
    """Return whether the pulses after washouts together show a rise that may reach `min_effect`."""
    return any(
        _mark_steps(channel, np.array(looks.rise_scores), np.array(looks.rise_information), MIN_RISE_SCORE)
    )


def compute_rise_bound(channel: ChannelState, looks: WashoutLooks) -> float:
    """Return the smallest response that the pulses after washouts exclude; infinite without any."""
    if not looks.rise_scores:
        return math.inf
    return float(
        _compute_bounds(channel, np.array(looks.rise_scores), np.array(looks.rise_information)).max()
    )


class ReleaseSteps:
    """Generalized least squares on what the fit of one segment leaves. Sizes are in the channel's unit."""

    def __init__(self, channel: ChannelState, fit: SegmentFit) -> None:
        self._channel, self._fit, times = channel, fit, fit.design.times
        midpoints = ((times[1:] + times[:-1]) / 2)[MIN_SIDE_COUNT - 1 : 1 - MIN_SIDE_COUNT]
        self._fall_times = midpoints[:: len(midpoints) // MAX_STEP_COUNT + 1]
        self._variance_factor = fit.variance_factor * channel.model.noise.placebo_factor

    def _build_falls(self, fall_times: FloatArray) -> FloatArray:
        elapsed = (self._fit.design.times[:, None] - fall_times).clip(min=0)
        return np.asarray(np.exp(-elapsed / (self._channel.own_lag.time_constant + 1e-9)))

    def _compute_products(self, series: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the scores of the columns of `series`, and their information matrix."""
        scale = self._fit.design.scale
        whitened, remainders = self._fit.project_series(series)
        products = whitened[:, :-1].T @ remainders / self._variance_factor
        return products[:, -1] / scale, (products[:, :-1] + 1e-12 * np.eye(len(products))) / scale**2

    @functools.cached_property
    def _falls(self) -> tuple[FloatArray, FloatArray]:
        if not len(self._fall_times):
            return np.zeros(0), np.zeros(0)
        scores, information = self._compute_products(self._build_falls(self._fall_times))
        return scores, information.diagonal().clip(min=1e-12 / self._fit.design.scale**2)

    @functools.cached_property
    def _fall_columns(self) -> tuple[list[float], list[bool], list[float]]:
        """The times of the falls, whether each is a step, and the size that it excludes."""
        is_step = _mark_steps(self._channel, *self._falls, MIN_FALL_SCORE)
        return (
            self._fall_times.tolist(),
            is_step.tolist(),
            _compute_bounds(self._channel, *self._falls).tolist(),
        )

    def measure_fall(self, start: float, end: float) -> tuple[bool, float]:
        """Return whether the level may step by `min_effect` from `start` to `end`, and the excluded size."""
        times, is_step, bounds = self._fall_columns
        inside = slice(bisect.bisect(times, start), bisect.bisect(times, end))
        return any(is_step[inside]), max(bounds[inside], default=math.inf)

    def measure_rise(self, edges: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the scores and the information of the pulses `edges`, given the likeliest earlier fall."""
        lag, (fall_scores, fall_information) = self._channel.own_lag, self._falls
        shapes = np.tile([lag.time_constant, lag.delay], (len(RELEASE_TRIALS), 2)).astype(float)
        shapes[:, -1] += RELEASE_TRIALS * self._channel.trial_seconds
        series = compute_shape_responses(self._fit.design.times, edges, shapes)[0]
        is_earlier = self._fall_times < edges[0, 0] - MIN_SIDE_COUNT * self._channel.period_seconds
        gains = fall_scores**2 / fall_information * is_earlier
        if has_fall := gains.max(initial=0.0) > MIN_RISE_SCORE**2:
            series = np.column_stack([series, self._build_falls(self._fall_times[[gains.argmax()]])])
        scores, matrix = self._compute_products(series)
        information, count = matrix.diagonal(), len(RELEASE_TRIALS)
        if has_fall:
            slopes = matrix[-1] / matrix[-1, -1]
            scores, information = scores - slopes * scores[-1], information - slopes * matrix[-1]
        information = information[:count].clip(min=1e-12 / self._fit.design.scale**2)
        return scores[:count], information
