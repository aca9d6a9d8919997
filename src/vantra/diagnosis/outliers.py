"""Separates a channel's isolated excursions from the readings that the Gaussian fit of its mean uses.

Nothing is discarded: `excursions.py` checks that a push changes neither their frequency nor their size.
"""

from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.linalg import block_diag
from scipy.ndimage import maximum_filter1d, median_filter

from vantra.detection.signal.kalman import MEDIAN_DEVIATION
from vantra.diagnosis.cases import Target
from vantra.diagnosis.recordings import Recording, Series
from vantra.diagnosis.regression import RIDGE, Segment, build_segments, compute_weights, estimate_effects
from vantra.experiment.lag import FloatArray, Lag

# In standard deviations of the other readings. A smaller outlier hardly changes the fit's noise level.
MIN_EXCURSION_SCORE = 10.0
MIN_CANDIDATE_SCORE = 6.0  # Gaussian noise does not reach it.
MAX_EXCURSION_FRACTION = 0.15  # More frequent ones are the channel's noise, which the fit measures.
MEDIAN_READING_COUNT = 9  # A moving median of this length removes runs of up to 4 readings.
# A wrong lag leaves this fraction of a response in the readings around its edges.
MISFIT_FRACTION, MISFIT_READING_COUNT = 0.5, 5
# Of two readings that contradict each other, the one further from the usual level is the excursion.
TIE_BREAK_FRACTION = 0.1


class SplitRecording(NamedTuple):
    recording: Recording  # Without the excursions.
    times: FloatArray  # Of the excursions.
    sizes: FloatArray  # In the channel's unit, with their signs.


def split_recordings(target: Target, recordings: Sequence[Recording]) -> list[SplitRecording]:
    """`recordings` must have the target's channel. The result has their order."""
    sizes: dict[int, FloatArray] = {}
    groups: dict[bool, dict[int, Recording]] = {}
    for index, recording in enumerate(recordings):
        if recording.is_sustained:
            sizes[index] = _measure_sustained_excursions(target, recording)
        elif _build_segments(target, [recording], target.expected_lag):
            groups.setdefault(len(recording.pushes[0]) > 1, {})[index] = recording
    for group in groups.values():
        sizes.update(zip(group, _measure_pulse_excursions(target, [*group.values()]), strict=True))
    return [_split_recording(target, x, sizes.get(index, np.zeros(0))) for index, x in enumerate(recordings)]


def _split_recording(target: Target, recording: Recording, sizes: FloatArray) -> SplitRecording:
    """`sizes` are those of the last readings, and 0 for an ordinary one."""
    if not sizes.any():
        return SplitRecording(recording, np.zeros(0), np.zeros(0))
    series = recording.series[target.channel.id]
    sizes = np.concatenate([np.zeros(len(series.times) - len(sizes)), sizes])
    times, values = ([*compress(x, sizes == 0)] for x in (series.times, series.values))
    recording = replace(recording, series={target.channel.id: Series(series.start, times, values)})
    return SplitRecording(recording, np.array(series.times)[sizes != 0], sizes[sizes != 0])


def _measure_sustained_excursions(target: Target, recording: Recording) -> FloatArray:
    """A moving median follows any monotonic response, so this needs no model."""
    series = recording.series[target.channel.id]
    times, values = np.array(series.times), np.array(series.values)
    edges = np.searchsorted(times, np.ravel(recording.edges))
    if len(values) < MEDIAN_READING_COUNT:
        return np.zeros(0)
    medians = median_filter(values, MEDIAN_READING_COUNT, mode="mirror")
    # The noise and the slope differ between the phases, and a delayed response reaches into the next.
    scales = np.concatenate([np.full(len(x), _measure_scale(np.diff(x))) for x in np.split(values, edges)])
    scales = np.maximum(
        maximum_filter1d(scales, MEDIAN_READING_COUNT) / np.sqrt(2), target.summary.noise_unit
    )
    changes = maximum_filter1d(np.abs(np.diff(medians, prepend=medians[0])), MEDIAN_READING_COUNT)
    sizes = values - medians
    # The transient of the hold's start is monotonic, and so is a response that a short phase cuts off.
    is_usable = np.arange(len(values)) >= MEDIAN_READING_COUNT // 2
    for start, end in zip(edges, [*edges[1:], len(values)], strict=True):
        if end - start <= MEDIAN_READING_COUNT // 2 + 1:
            is_usable[start : end + MEDIAN_READING_COUNT // 2] = False
    thresholds = MIN_EXCURSION_SCORE * scales + (1 + MISFIT_FRACTION) * changes
    return np.asarray(sizes * (is_usable & (np.abs(sizes) > thresholds)))


def _measure_scale(deviations: FloatArray) -> float:
    return float(np.median(np.abs(deviations))) / MEDIAN_DEVIATION if len(deviations) else 0.0


def _build_segments(target: Target, recordings: Sequence[Recording], lag: Lag) -> list[Segment]:
    pushes = sorted({push for recording in recordings for push in recording.get_measured_pushes()})
    return build_segments(target, recordings, pushes, lag)


def _measure_pulse_excursions(target: Target, recordings: Sequence[Recording]) -> list[FloatArray]:
    """A short pulse has too few readings for a median. An excursion misleads the search for the lag, and a
    wrong lag looks like excursions, so use the candidate lag that needs the fewest.
    """

    def count_excursions(sizes: list[FloatArray]) -> int:
        return sum(map(np.count_nonzero, sizes))

    best = _delete_outliers(target, recordings, target.expected_lag)
    if count_excursions(best):
        remaining = [_split_recording(target, *x).recording for x in zip(recordings, best, strict=True)]
        for lag in [estimate_effects(target, x, target.expected_lag).lag for x in (recordings, remaining)]:
            if len(_build_segments(target, recordings, lag)) == len(recordings):
                best = min(best, _delete_outliers(target, recordings, lag), key=count_excursions)
    return best


def _delete_outliers(target: Target, recordings: Sequence[Recording], lag: Lag) -> list[FloatArray]:
    """Delete the reading with the largest studentized residual, until none is large. Return their sizes."""
    segments = _build_segments(target, recordings, lag)
    if len(segments) != len(recordings):
        return [np.zeros(0)] * len(recordings)
    weights = block_diag(*(compute_weights(target, x, lag)[0][0] for x in segments))
    design = np.hstack([x.compute_responses(lag) for x in segments])
    values = np.concatenate([x.values for x in segments])
    weighted = design @ weights
    solver = np.linalg.solve(weighted @ design.T + RIDGE * np.eye(len(design)), weighted)
    residual_weights = weights - weighted.T @ solver
    distances = np.concatenate([np.abs(x.values - np.median(x.values)) for x in segments])
    priorities = 1 + TIE_BREAK_FRACTION * distances / max(distances.max(), RIDGE)
    remaining, deleted = residual_weights.copy(), list[int]()
    while True:
        is_testable = remaining.diagonal() > 1e-3
        scores = is_testable * np.abs(remaining @ values) / np.sqrt(remaining.diagonal().clip(1e-3))
        index = int((scores * priorities).argmax())
        if scores[index] < MIN_CANDIDATE_SCORE or len(deleted) >= MAX_EXCURSION_FRACTION * len(values):
            break
        deleted.append(index)
        remaining -= np.outer(remaining[index], remaining[index]) / remaining[index, index]
    sizes = np.zeros(len(values))
    sizes[deleted] = np.linalg.solve(
        residual_weights[np.ix_(deleted, deleted)], residual_weights[deleted] @ values
    )
    responses = np.abs(design.T @ (solver @ (values - sizes)))
    scales = np.hypot(
        max(_measure_scale(scores[is_testable]), 1.0),
        np.concatenate([x.spreads @ x.compute_responses(Lag(0.0)) for x in segments]),
    )
    thresholds = MIN_EXCURSION_SCORE * scales
    thresholds += MISFIT_FRACTION * maximum_filter1d(responses, MISFIT_READING_COUNT)
    sizes *= target.summary.noise_unit * (np.abs(sizes) > thresholds)
    return np.split(sizes, np.cumsum([len(x.values) for x in segments])[:-1])
