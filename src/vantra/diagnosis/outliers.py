"""Separates a channel's excursions and level shifts from the readings that the fit of its mean uses.

Nothing is discarded: `raw_check.py` checks whether a push causes them.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.linalg import block_diag
from scipy.ndimage import maximum_filter1d, median_filter

from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.diagnosis.cases import Target
from vantra.diagnosis.recordings import Recording, Series
from vantra.diagnosis.regression import RIDGE, Segment, build_segments, compute_weights, estimate_effects
from vantra.experiment.lag import FloatArray, Lag

# In standard deviations of the other readings. A smaller outlier hardly changes the fit's noise level.
MIN_EXCURSION_SCORE = 10.0
MIN_CANDIDATE_SCORE = 6.0  # Gaussian noise does not reach it.
MIN_CANDIDATE_INFORMATION = 1e-3  # In readings. With less, the model already explains the candidate.
MAX_EXCURSION_FRACTION = 0.15  # More frequent ones are the channel's noise, which the fit measures.
MAX_THRESHOLD_RATIO = 2.0  # To the lowest of its hold, for a reading that is counted.
MAX_ERROR_CODE_FRACTION = 0.2  # A push may turn this fraction of the readings into codes, as in a clearance.
MEDIAN_READING_COUNT = 9  # A moving median of this length removes runs of up to 4 readings.
# A wrong lag leaves this fraction of a response in the readings around its edges.
MISFIT_FRACTION, MISFIT_READING_COUNT = 0.5, 5
# Of two readings that contradict each other, the one further from the usual level is the excursion.
TIE_BREAK_FRACTION = 0.1


class SplitRecording(NamedTuple):
    """Sizes are in the channel's unit, with their signs."""

    recording: Recording  # Without the excursions and the steps.
    times: FloatArray  # Of the excursions.
    sizes: FloatArray
    step_times: FloatArray  # Of the first reading after each level shift between short pulses.
    step_sizes: FloatArray
    # Of the readings in which an excursion would show. Near a large edge, it stays in `recording`.
    counted_times: FloatArray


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
    return [
        _split_recording(target, x, sizes.get(index, np.zeros((3, 0)))) for index, x in enumerate(recordings)
    ]


def add_error_codes(target: Target, split: SplitRecording, times: FloatArray) -> SplitRecording:
    """Count the error codes at `times` as harmful excursions. Their values say nothing of a size."""
    size = target.tolerance / MAX_ERROR_CODE_FRACTION * (-1 if target.goal == "maximize" else 1)
    return split._replace(
        times=np.append(split.times, times),
        sizes=np.append(split.sizes, np.full(len(times), size)),
        counted_times=np.append(split.counted_times, times),
    )


def _split_recording(target: Target, recording: Recording, rows: FloatArray) -> SplitRecording:
    """`rows` has the excursions, the steps and the thresholds of the last readings."""
    series = recording.series[target.channel.id]
    times = np.array(series.times)
    spikes, steps, thresholds = np.pad(rows, [(0, 0), (len(times) - rows.shape[1], 0)])
    is_sensitive = (thresholds > 0) & (thresholds < MAX_THRESHOLD_RATIO * rows[2].min(initial=np.inf))
    if rows[:2].any():
        values = series.values - steps.cumsum()
        series = Series(series.start, times[spikes == 0].tolist(), values[spikes == 0].tolist())
        recording = replace(recording, series={target.channel.id: series})
    return SplitRecording(
        recording,
        times[spikes != 0],
        spikes[spikes != 0],
        times[steps != 0],
        steps[steps != 0],
        times[is_sensitive],
    )


def _measure_sustained_excursions(target: Target, recording: Recording) -> FloatArray:
    """A moving median follows any monotonic response, so this needs no model."""
    series = recording.series[target.channel.id]
    times, values = np.array(series.times), np.array(series.values)
    edges = np.searchsorted(times, np.ravel(recording.edges))
    if len(values) < MEDIAN_READING_COUNT:
        return np.zeros((3, 0))
    medians = median_filter(values, MEDIAN_READING_COUNT, mode="mirror")
    sizes = values - medians
    # The noise differs between the phases, and a delayed response reaches into the next.
    scales = np.concatenate([np.full(len(x), measure_scale(x)) for x in np.split(sizes, edges)])
    scales = np.maximum(maximum_filter1d(scales, MEDIAN_READING_COUNT), target.summary.noise_unit)
    changes = maximum_filter1d(np.abs(np.diff(medians, prepend=medians[0])), MEDIAN_READING_COUNT)
    thresholds = MIN_EXCURSION_SCORE * scales + (1 + MISFIT_FRACTION) * changes
    # The median cuts off the transient of the hold's start, and the response in a short phase.
    thresholds[: MEDIAN_READING_COUNT // 2] = np.inf
    for start, end in zip(edges, [*edges[1:], len(values)], strict=True):
        if end - start <= MEDIAN_READING_COUNT // 2 + 1:
            thresholds[start : end + MEDIAN_READING_COUNT // 2] = np.inf
    return np.array([sizes * (np.abs(sizes) > thresholds), 0 * sizes, thresholds])


def measure_scale(deviations: FloatArray) -> float:
    return float(np.median(np.abs(deviations))) / MEDIAN_DEVIATION if len(deviations) else 0.0


def _build_segments(target: Target, recordings: Sequence[Recording], lag: Lag) -> list[Segment]:
    pushes = sorted({push for recording in recordings for push in recording.get_measured_pushes()})
    return build_segments(target, recordings, pushes, lag)


def _measure_pulse_excursions(target: Target, recordings: Sequence[Recording]) -> list[FloatArray]:
    """A short pulse has too few readings for a median. An excursion misleads the search for the lag, and a
    wrong lag looks like excursions, so use the candidate lag that needs the fewest.
    """

    def count_excursions(sizes: list[FloatArray]) -> int:
        return sum(int(np.count_nonzero(x[:2])) for x in sizes)

    best = _delete_outliers(target, recordings, target.expected_lag)
    if count_excursions(best):
        remaining = [_split_recording(target, *x).recording for x in zip(recordings, best, strict=True)]
        for lag in [estimate_effects(target, x, target.expected_lag).lag for x in (recordings, remaining)]:
            if len(_build_segments(target, recordings, lag)) == len(recordings):
                best = min(best, _delete_outliers(target, recordings, lag), key=count_excursions)
    return best


def _delete_outliers(target: Target, recordings: Sequence[Recording], lag: Lag) -> list[FloatArray]:
    """Return the `rows` of `_split_recording` for each of `recordings`."""
    segments = _build_segments(target, recordings, lag)
    if len(segments) != len(recordings):
        return [np.zeros((3, 0))] * len(recordings)
    weights = block_diag(*(compute_weights(target, x, lag)[0][0] for x in segments))
    design = np.hstack([x.compute_responses(lag) for x in segments])
    values = np.concatenate([x.values for x in segments])
    weighted = design @ weights
    solver = np.linalg.solve(weighted @ design.T + RIDGE * np.eye(len(design)), weighted)
    residual_weights = weights - weighted.T @ solver
    # The candidates are an excursion at each reading, and then a step before each.
    products = np.hstack([residual_weights, residual_weights[:, ::-1].cumsum(axis=1)[:, ::-1]])
    products = np.vstack([products, products[::-1].cumsum(axis=0)[::-1]])
    residuals = products[:, : len(values)] @ values
    distances = np.concatenate([*(np.abs(x.values - np.median(x.values)) for x in segments), 0 * values])
    priorities = 1 + TIE_BREAK_FRACTION * distances / max(distances.max(), RIDGE)
    selected, scores = _select_candidates(products, residuals, priorities)
    sizes: FloatArray = np.zeros(len(products))
    sizes[selected] = np.linalg.solve(products[np.ix_(selected, selected)], residuals[selected])
    sizes = sizes.reshape(2, -1)
    responses = np.abs(design.T @ (solver @ (values - sizes[0] - sizes[1].cumsum())))
    spreads = np.concatenate([x.spreads @ x.compute_responses(Lag(0.0)) for x in segments])
    thresholds = MIN_EXCURSION_SCORE * np.hypot(max(measure_scale(scores), 1.0), spreads)
    misfits = MISFIT_FRACTION * maximum_filter1d(responses, MISFIT_READING_COUNT)
    is_near_edge = misfits > thresholds
    # A wrong lag misfits at least one reading at each large edge.
    if 2 * MISFIT_READING_COUNT * np.count_nonzero(sizes[:, is_near_edge]) > is_near_edge.sum():
        thresholds += misfits
    rows = target.summary.noise_unit * np.vstack([sizes * (np.abs(sizes) > thresholds), thresholds])
    return np.split(rows, np.cumsum([len(x.values) for x in segments])[:-1], axis=1)


def _select_candidates(
    products: FloatArray, residuals: FloatArray, priorities: FloatArray
) -> tuple[list[int], FloatArray]:
    """Add the candidate with the largest score to the model, until none is large. Return the others' too."""
    selected: list[int] = []
    while True:
        is_testable = products.diagonal() > MIN_CANDIDATE_INFORMATION
        scores = (
            is_testable * np.abs(residuals) / np.sqrt(products.diagonal().clip(MIN_CANDIDATE_INFORMATION))
        )
        index = int((scores * priorities).argmax())
        if scores[index] < MIN_CANDIDATE_SCORE or 2 * len(selected) >= MAX_EXCURSION_FRACTION * len(scores):
            return selected, scores[is_testable]
        selected.append(index)
        gains = products[index] / products[index, index]
        products, residuals = (
            products - np.outer(gains, products[index]),
            residuals - gains * residuals[index],
        )
