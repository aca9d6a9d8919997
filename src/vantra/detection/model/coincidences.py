"""The check before every clearance: what the fit has removed must not coincide with the test's pulses.

It only ever prevents a clearance, so it cannot raise the false-alarm rate.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import BoolArray, IndexArray, compute_midpoint
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Table
from vantra.detection.model import events, kalman
from vantra.detection.model.competition import MAX_SPIKE_READINGS
from vantra.detection.model.events import Events
from vantra.detection.model.isolated_values import build_rate_scorer, measure_rate_changes
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# In standard deviations of a change. Normal noise reaches it once in 150,000 readings, and a step of 10
# noise units 199 times of 200.
EVENT_SCORE = 4.5
# In standard deviations. A larger change may be that of an outlier of 10 noise units.
MAX_TAIL_SCORE = 9.0
MIN_EXTREME_SCORE = 100.0  # In standard deviations. Heavy-tailed noise seldom reaches it.


class Coincidences(NamedTuple):
    """The arrays are by test."""

    scores: FloatArray  # See `model.events` and `model.event_rates`; 0 without an event near the pulses.
    residual_scores: FloatArray  # Of only the changes that the test's fitted responses do not explain.
    # The readings are too few to show that error codes or extreme values do not become frequent.
    is_rate_open: NDArray[np.bool_]
    history: list[Events]  # By fit, without the error codes.
    has_late_extremes: bool = False  # A test is open because extreme readings have followed its pulses.


def compute_min_event(channel: ChannelState) -> float:
    return min(
        channel.min_effect,
        channel.configuration.min_effect_absolute or channel.settings.min_effect * channel.quiet_scale,
    )


@compile_kernel
def mark_jumps(
    periods: FloatArray, values: FloatArray, added_variances: FloatArray, scale: float, min_size: float
) -> BoolArray:
    """Mark the changes beyond `EVENT_SCORE` and `min_size`. Their variance grows with `periods`."""
    is_jump = np.zeros(len(values), np.bool_)
    for index in range(1, len(values)):
        variance = (1 + max(periods[index] - periods[index - 1], 1.0)) * scale**2
        variance += added_variances[index] + added_variances[index - 1]
        is_jump[index] = abs(values[index] - values[index - 1]) > max(
            EVENT_SCORE * np.sqrt(variance), min_size
        )
    return is_jump


def mark_abrupt_changes(
    channel: ChannelState, fit: SegmentFit, allows_spreads: bool = True, restored: FloatArray | float = 0.0
) -> NDArray[np.bool_]:
    """Mark the residuals, plus `restored`, that change by far more than the noise between pushes.

    If `allows_spreads`, the noise includes the known spreads and the errors of the own transients.
    """
    design = fit.design
    added = (
        fit.extras[kalman.EXPOSURE] + design.added_variances
        if allows_spreads
        else fit.extras[kalman.EXPOSURE]
    )
    scales = channel.quiet_scale / design.scale, compute_min_event(channel) / design.scale
    return mark_jumps(design.times / channel.period_seconds, fit.residuals + restored, added, *scales)


def list_events(channel: ChannelState, fits: Sequence[SegmentFit]) -> list[Events]:
    """Return the abrupt changes and the fitted level shifts."""
    history = [Events(x.segment, x.design.times, mark_abrupt_changes(channel, x)) for x in fits]
    for fit, (_, _, is_event) in zip(fits, history, strict=True):
        if fit.disturbance_count:
            is_event |= fit.extras[kalman.SHIFTS] * fit.design.scale**2 > compute_min_event(channel) ** 2
    return history


def _weigh_events(channel: ChannelState, fit: SegmentFit, indexes: IndexArray) -> FloatArray:
    """Return 1/2 for each event that may be one of the two changes of a small spike, and else infinity."""
    sizes = np.abs(fit.residuals[indexes] - fit.residuals[indexes - 1]) * fit.design.scale
    is_small = (sizes < MAX_TAIL_SCORE * channel.quiet_scale) & (fit.extras[kalman.SHIFTS, indexes] == 0)
    return np.where(is_small, 1 / 2, np.inf)


def _list_nearby_tests(
    channel: ChannelState, fits: Sequence[SegmentFit], history: Sequence[Events]
) -> set[tuple[int, int]]:
    """Return each sender and probe with more near its pulses than one small spike.

    Heavy-tailed noise has such spikes, and one is no response to a pulse that is longer than a spike.
    """
    lag, period_seconds, totals = (
        channel.own_lag,
        channel.period_seconds,
        defaultdict[tuple[int, int], float](float),
    )
    reach = lag.time_constant + (MAX_EXCESS_DELAY_TRIALS + 3) * period_seconds
    for fit, (_, times, is_event) in zip(fits, history, strict=True):
        if not len(indexes := is_event.nonzero()[0]):
            continue
        weights, looks = _weigh_events(channel, fit, indexes).tolist(), fit.design.looks.tolist()
        for time, weight in zip((times[indexes] - lag.delay).tolist(), weights, strict=True):
            for look, start, end, _ in fit.design.pulses.tolist():
                if start < time < end + reach:
                    is_short = end - start < (MAX_SPIKE_READINGS + 1 / 2) * period_seconds
                    totals[looks[int(look)][:2]] += math.inf if is_short else weight
    return {key for key, total in totals.items() if total > 1}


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


def _list_extremes(channel: ChannelState, fits: Sequence[SegmentFit]) -> list[Events]:
    """Return the readings that may be a channel's first timeouts, or nothing if there is none."""
    history, min_size = [], MIN_EXTREME_SCORE * channel.quiet_scale
    if all((x.residuals.max() - x.residuals.min()) * x.design.scale <= min_size for x in fits):
        return []
    for fit in fits:
        sizes = np.abs(fit.residuals - compute_midpoint(fit.residuals))
        # The misfit of a response is smaller than that response.
        response_range = np.ptp(fit.design.values - fit.residuals)
        limit = max(min_size / fit.design.scale, 2 * response_range)
        history.append(Events(fit.segment, fit.design.times, sizes > limit))
    return history if any(x.is_event.any() for x in history) else []


def _mark_late_extremes(
    channel: ChannelState, fits: Sequence[SegmentFit], keys: Sequence[tuple[int, int]]
) -> NDArray[np.bool_]:
    """Mark the tests that may make extreme readings frequent after a delay. A few pass for spikes."""
    # A hold of adjacent error codes passes for a coarse sensor, and its few real readings for extremes.
    if channel.model.sensor.is_coarse or not (history := _list_extremes(channel, fits)):
        return np.zeros(len(keys), bool)
    scorer, limit = build_rate_scorer(channel, history), math.log(1 - channel.settings.detection_probability)
    delays = np.array([0.0, channel.own_lag.delay + MAX_LONG_DELAY_TRIALS * channel.trial_seconds])

    def may_cause_all(key: tuple[int, int]) -> bool:
        """Otherwise the channel has such spikes anyway, and waiting for them would double its holds."""
        return all(
            events.mark_pulses(times[is_event], events.list_edges(segment, *key) + delays).all()
            for segment, times, is_event in history
        )

    return np.array(
        [may_cause_all(x) and scorer.score_probe(*x).smallest_change_score > limit for x in keys], bool
    )


def measure_coincidences(channel: ChannelState, fits: Sequence[SegmentFit], tests: Table) -> Coincidences:
    lag, period_seconds = channel.own_lag, channel.period_seconds
    positions = {key: index for index, key in enumerate(tests[["sender", "probe"]].tolist())}
    (scores, residual_scores), is_rate_open = np.zeros((2, len(tests))), np.zeros(len(tests), bool)
    changes = list_events(channel, fits)
    keys = _list_nearby_tests(channel, fits, changes)
    for sender, probe in keys & positions.keys():
        residual_scores[positions[sender, probe]] = events.score_coincidence(
            changes, sender, probe, lag, period_seconds
        )
    for fit in fits:
        rows = zip(fit.design.looks.tolist(), (fit.coefficients * fit.is_selected).tolist(), strict=False)
        limit = EVENT_SCORE * channel.quiet_scale / fit.design.scale
        keys.update(look[:2] for look, size in rows if abs(size) > limit)
    for sender, probe in keys & positions.keys():
        scores[positions[sender, probe]] = _score_with_responses(channel, fits, changes, sender, probe)
    if channel.model.sensor.isolated_values:
        rate_scores, _, smallest_scores, _ = np.transpose(measure_rate_changes(channel, list(positions)))
        scores = np.maximum(scores, rate_scores)
        is_rate_open |= smallest_scores > math.log(1 - channel.settings.detection_probability)
    elif (is_late := _mark_late_extremes(channel, fits, list(positions))).any():
        return Coincidences(scores, residual_scores, is_rate_open | is_late, changes, has_late_extremes=True)
    return Coincidences(scores, residual_scores, is_rate_open, changes)
