"""The check before every clearance: what the fit has removed must not coincide with the test's pulses.

It only ever prevents a clearance, so it cannot raise the false-alarm rate.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import CERTAIN_SCORE, ChannelState
from vantra.detection.evidence import Table
from vantra.detection.inference.exact_values import measure_rate_changes
from vantra.detection.signal import events, kalman
from vantra.detection.signal.events import Events
from vantra.detection.signal.regression import SegmentFit
from vantra.experiment.lag import FloatArray

# In standard deviations of a change. Normal noise reaches it once in 150,000 readings, and a step of 10
# noise units 199 times of 200.
EVENT_SCORE = 4.5


class Coincidences(NamedTuple):
    """The arrays are by test."""

    scores: FloatArray  # See `signal.events` and `signal.event_rates`; 0 without an event near the pulses.
    residual_scores: FloatArray  # Of only the changes that the test's fitted responses do not explain.
    # The channel has outliers, and the pushed readings are too few to show that they do not become frequent.
    is_rate_open: NDArray[np.bool_]
    history: list[Events]  # By fit, without the error codes.


def compute_min_event(channel: ChannelState) -> float:
    return min(
        channel.min_effect,
        channel.configuration.min_effect_absolute or channel.settings.min_effect * channel.quiet_scale,
    )


def mark_abrupt_changes(
    channel: ChannelState, fit: SegmentFit, allows_spreads: bool = True, restored: FloatArray | float = 0.0
) -> NDArray[np.bool_]:
    """Mark the residuals, plus `restored`, that change by far more than the noise between pushes.

    If `allows_spreads`, the noise includes the known spreads and the errors of the own transients.
    """
    added = fit.extras[kalman.EXPOSURE] + allows_spreads * fit.design.added_variances
    steps = np.maximum(np.diff(fit.design.times) / channel.period_seconds, 1.0)
    variances = (1 + steps) * channel.quiet_scale**2 + (added[1:] + added[:-1]) * fit.design.scale**2
    limits = np.maximum(EVENT_SCORE * np.sqrt(variances), compute_min_event(channel))
    return np.append(False, np.abs(np.diff(fit.residuals + restored)) * fit.design.scale > limits)


def list_events(channel: ChannelState, fits: Sequence[SegmentFit]) -> list[Events]:
    """Return the abrupt changes and the fitted level shifts."""
    min_variance = compute_min_event(channel) ** 2
    return [
        Events(
            x.segment,
            x.design.times,
            mark_abrupt_changes(channel, x) | (x.extras[kalman.SHIFTS] * x.design.scale**2 > min_variance),
        )
        for x in fits
    ]


def _has_outliers(channel: ChannelState, fits: Sequence[SegmentFit]) -> bool:
    limit = max(2 * CERTAIN_SCORE * channel.quiet_scale, channel.min_effect / events.READING_PROBABILITY)
    spikes = ((x.extras[kalman.SPIKES] - x.design.added_variances).max() * x.design.scale**2 for x in fits)
    return bool(channel.model.sensor.isolated_values) or any(x > limit**2 for x in spikes)


def _score_with_responses(
    channel: ChannelState, fits: Sequence[SegmentFit], changes: Sequence[Events], sender: int, probe: int
) -> float:
    """Score a test's valid looks with its fitted responses left in the readings."""
    history = []
    for fit, (segment, times, is_event) in zip(fits, changes, strict=True):
        if (sender, probe, True) in fit.design.looks.tolist():
            is_response = mark_abrupt_changes(
                channel, fit, restored=fit.compute_probe_response(sender, probe)
            )
            history.append(Events(segment, times, is_event | is_response))
        elif not len(events.list_edges(segment, sender, probe)):
            history.append(Events(segment, times, is_event))
    return events.score_coincidence(history, sender, probe, channel.own_lag, channel.period_seconds)


def measure_coincidences(channel: ChannelState, fits: Sequence[SegmentFit], tests: Table) -> Coincidences:
    lag, period_seconds = channel.own_lag, channel.period_seconds
    positions = {key: index for index, key in enumerate(tests[["sender", "probe"]].tolist())}
    (scores, residual_scores), is_rate_open = np.zeros((2, len(tests))), np.zeros(len(tests), bool)
    changes = list_events(channel, fits)
    keys = events.list_nearby_tests(changes, lag, period_seconds)
    for sender, probe in keys & positions.keys():
        residual_scores[positions[sender, probe]] = events.score_coincidence(
            changes, sender, probe, lag, period_seconds
        )
    for fit in fits:
        sizes = np.abs(fit.coefficients * fit.is_selected)[: len(fit.design.looks)] * fit.design.scale
        keys.update(fit.design.looks[["sender", "probe"]][sizes > EVENT_SCORE * channel.quiet_scale].tolist())
    for sender, probe in keys & positions.keys():
        scores[positions[sender, probe]] = _score_with_responses(channel, fits, changes, sender, probe)
    if _has_outliers(channel, fits):
        counts = np.zeros(len(channel.tests))
        for fit in fits:
            indexes, is_found = channel.find_tests(fit.design.looks)
            pulses = fit.design.pulses
            widths = np.diff(fit.design.times.searchsorted(pulses[:, 1:3]))[:, 0]
            np.add.at(counts, indexes[pulses[:, 0].astype(int)], widths * is_found[pulses[:, 0].astype(int)])
        min_count = math.log(1 - channel.settings.detection_probability, 1 - events.READING_PROBABILITY)
        is_rate_open = counts[channel.find_tests(tests)[0]] < min_count
    if channel.model.sensor.isolated_values:
        rate_scores, _, smallest_scores, _ = np.transpose(measure_rate_changes(channel, list(positions)))
        scores = np.maximum(scores, rate_scores)
        is_rate_open |= smallest_scores > math.log(1 - channel.settings.detection_probability)
    return Coincidences(scores, residual_scores, is_rate_open, changes)
