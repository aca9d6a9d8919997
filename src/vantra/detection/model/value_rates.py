"""Fit the response of a probe that changes the rate of a channel's isolated values, such as timeouts.

A robust fit of the readings would size the more frequent of their two levels, instead of their mean.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Estimate
from vantra.detection.model import events
from vantra.detection.model.isolated_values import follow_shapes, mark_isolated_readings, mark_other_responses
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.sizing import NOISE_ERROR_FACTORS
from vantra.detection.model.spread import NEUTRAL_FRACTION
from vantra.experiment.lag import FloatArray

# Agresti and Coull's estimate of a rate adds this many readings of each kind, which keeps its error above 0.
ADDED_COUNT = 2
MIN_RATE = 0.005  # Of either kind of reading in a likelihood, so that one mistimed reading excludes no shape.
# With fewer pushed readings of the rarer kind, the response is a trip, which the ordinary fit sizes.
MIN_MIXED_COUNT = 2


class Rate(NamedTuple):
    value: float
    variance: float  # Of `value`.


def _estimate_rate(is_isolated: FloatArray) -> Rate:
    count = len(is_isolated) + 2 * ADDED_COUNT
    adjusted = (float(is_isolated.sum()) + ADDED_COUNT) / count
    return Rate(float(is_isolated.mean()), adjusted * (1 - adjusted) / count)


class RateModel:
    """Each reading of `fits` is isolated with a probability that is linear in the probe's response."""

    def __init__(self, channel: ChannelState, fits: Sequence[SegmentFit], sender: int, probe: int) -> None:
        self._fits, self._key, columns = fits, (sender, probe), []
        for fit in fits:
            design, segment, times = fit.design, fit.segment, fit.design.times
            edges = events.list_edges(segment, sender, probe)
            # The sender's trials and its other probes may change the rate too.
            is_other = events.mark_pulses(times, events.list_edges(segment, sender) + channel.own_lag.delay)
            is_other &= ~events.mark_pulses(times, edges + channel.own_lag.delay)
            is_other |= events.mark_exploration(segment, times, sender)
            is_overlapped = mark_other_responses(channel, segment, times, self._key)
            stored_times, offsets = segment.get_readings()
            residuals = design.scale * (fit.residuals + fit.compute_probe_response(sender, probe))
            is_isolated = mark_isolated_readings(channel, segment, times)
            if not is_isolated.all():
                residuals -= np.median(residuals[~is_isolated])
            values = segment.baseline + offsets[stored_times.searchsorted(times)]
            columns.append([is_isolated, is_other | is_overlapped, is_overlapped, values, residuals])
        self._is_isolated, is_other, is_overlapped, values, self._residuals = np.hstack(columns)
        self._is_overlapped = is_overlapped > 0
        self._is_other, is_isolated = is_other > 0, self._is_isolated > 0
        self.gap = 0.0  # From the other readings to the isolated ones.
        if is_isolated.any() and not is_isolated.all():
            self.gap = float(values[is_isolated].mean() - np.median(values[~is_isolated]))

    def _compute_responses(self, shapes: FloatArray) -> FloatArray:
        """Return both results of `follow_shapes`, by reading and shape."""
        return np.hstack([follow_shapes(x.segment, x.design.times, self._key, shapes) for x in self._fits])

    def compute_costs(self, shapes: FloatArray) -> FloatArray:
        """Return the negative log-likelihood of each shape, with rates from least squares."""
        responses, remainders = self._compute_responses(shapes)[:, ~self._is_other]
        # The sender's trials either keep the response on until its hold begins, or do not reach it.
        return np.asarray(np.minimum(*map(self._score_responses, (responses, responses + remainders))))

    def _score_responses(self, responses: FloatArray) -> FloatArray:
        if not len(responses):  # Another response may be on at every reading.
            return np.zeros(responses.shape[1])
        marks, centered = self._is_isolated[~self._is_other], responses - responses.mean(axis=0)
        slopes = marks @ centered / ((centered**2).sum(axis=0) + 1e-9)
        rates = (marks.mean() + slopes * centered).clip(MIN_RATE, 1 - MIN_RATE)
        return np.asarray(-marks @ np.log(rates) - (1 - marks) @ np.log1p(-rates))

    def measure_moments(self, shape: FloatArray, score: float) -> tuple[Estimate, Estimate | None] | None:
        """Return the effect on the mean, and any rise of the spread. `score` is that of the rate's change.

        The result is None unless the pushed readings or the neutral ones are of both kinds.
        """
        (response, remainder), is_isolated = self._compute_responses(shape)[..., 0], self._is_isolated > 0
        is_pushed = (response > response.max() / 2) & ~self._is_overlapped
        is_idle = (response + remainder < NEUTRAL_FRACTION) & ~self._is_other
        is_pushed_mixed, is_idle_mixed = (
            np.bincount(is_isolated[x], minlength=2).min() >= MIN_MIXED_COUNT for x in (is_pushed, is_idle)
        )
        if not (is_pushed.any() and is_idle.any() and (is_pushed_mixed or is_idle_mixed)):
            return None
        pushed, idle = (_estimate_rate(self._is_isolated[x]) for x in (is_pushed, is_idle))
        gap = self.gap
        fraction, effect = float(response[is_pushed].mean()), gap * (pushed.value - idle.value)
        if (is_pushed & ~is_isolated).any() and (is_idle & ~is_isolated).any():
            levels = [np.median(self._residuals[x & ~is_isolated]) for x in (is_pushed, is_idle)]
            effect += (1 - pushed.value) * float(levels[0] - levels[1])
        error = abs(gap) * math.sqrt(pushed.variance + idle.variance) * NOISE_ERROR_FACTORS[0]
        score = max(math.sqrt(2 * max(score, 0.0)), CERTAIN_SCORE)
        mean = Estimate(effect / fraction, error / fraction, score)
        excess = pushed.value * (1 - pushed.value) - idle.value * (1 - idle.value)
        deviation = math.sqrt(
            sum(x.variance * ((1 - 2 * x.value) ** 2 + 2 * x.variance) for x in (pushed, idle))
        )
        if not is_pushed_mixed or excess < VISIBLE_SCORE / 2 * deviation:
            return mean, None
        spread = abs(gap) * math.sqrt(excess)
        return mean, Estimate(spread, spread * deviation / excess / 2 * NOISE_ERROR_FACTORS[0], score)
