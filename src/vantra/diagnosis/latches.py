"""Measures a response that stays after its push, such as a stage with hysteresis.

Such a response shows only in a hold that starts without it, and only once. The fit of the mean takes it for a
level shift, and every later pulse of that hold for harmless.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.cases import Target, compute_harm
from vantra.diagnosis.curves import Points
from vantra.diagnosis.directions import Direction, find_level
from vantra.diagnosis.outliers import MEDIAN_READING_COUNT, MIN_EXCURSION_SCORE, SplitRecording, measure_scale
from vantra.diagnosis.recordings import Recording
from vantra.experiment.lag import FloatArray

EDGE_READING_COUNT = MEDIAN_READING_COUNT // 2  # Their median is the level on one side of an edge.
DRIFT_NOISE_UNITS = 0.04  # Per reading. A daily cycle moves about 5 noise units in a hold.


class Shift(NamedTuple):
    """A harmful step at the start of a pulse, which has not returned after it."""

    push: Direction
    size: float  # In the channel's unit, with its sign.
    token: int  # Of the recording.


def list_shifts(target: Target, recordings: Iterable[SplitRecording]) -> list[Shift]:
    shifts = []
    for split in recordings:
        recording = split.recording
        pushes, token = recording.get_measured_pushes(), recording.tokens[0]
        phases = np.searchsorted(np.ravel(recording.edges) + target.expected_lag.delay, split.step_times)
        steps = [
            (phase // 2, size) for phase, size in zip(phases, split.step_sizes, strict=True) if phase % 2
        ]
        steps += _list_sustained_steps(target, recording) if recording.is_sustained else ()
        shifts += [Shift(pushes[index], float(size), token) for index, size in steps]
    return [x for x in shifts if compute_harm(target.goal, np.array(x.size)) > target.tolerance]


def measure_remainders(target: Target, recordings: Iterable[SplitRecording], side: Direction) -> Points:
    """Return what stays after each pulse on `side`, from the holds in which a shift shows that it could."""
    results: dict[int, list[tuple[float, float]]] = {}
    for split in (x for x in recordings if list_shifts(target, [x])):
        (reference, *phases), scale = _split_phases(target, split.recording)
        reference = reference[-EDGE_READING_COUNT:]
        for push, after in zip(split.recording.pushes, phases[1::2], strict=True):
            if (
                (level := find_level(side, push))
                and len(reference)
                and len(after := after[-EDGE_READING_COUNT:])
            ):
                variance = scale**2 * (1 / len(reference) + 1 / len(after))
                elapsed = sum(map(len, phases[: 2 * split.recording.pushes.index(push) + 1]))
                variance += (DRIFT_NOISE_UNITS * target.summary.noise_unit * elapsed) ** 2
                results.setdefault(level, []).append((float(after.mean() - reference.mean()), variance))
    means = np.array([np.mean(x, axis=0) / [1, len(x)] for x in results.values()]).reshape(-1, 2)
    return Points(
        np.array([*results], np.int64),
        means[:, 0] / target.tolerance,
        np.diag(means[:, 1]) / target.tolerance**2,
    )


def _split_phases(target: Target, recording: Recording) -> tuple[Sequence[FloatArray], float]:
    """Return the readings of each phase, starting with a neutral one, and their noise level."""
    series = recording.series[target.channel.id]
    edges = np.searchsorted(series.times, np.ravel(recording.edges) + target.expected_lag.delay)
    values = np.array(series.values)
    return np.split(values, edges), max(measure_scale(np.diff(values)) / 2**0.5, target.summary.noise_unit)


def _list_sustained_steps(target: Target, recording: Recording) -> list[tuple[int, float]]:
    (phases, scale), steps, count = _split_phases(target, recording), [], EDGE_READING_COUNT
    for index, (before, pulse, after) in enumerate(
        zip(phases[::2], phases[1::2], phases[2::2], strict=False)
    ):
        if min(len(before), len(pulse), len(after)) >= count:
            rise = np.median(pulse[:count]) - np.median(before[-count:])
            remainder = rise - (np.median(pulse[-count:]) - np.median(after[-count:]))
            if min(abs(rise), np.sign(rise) * remainder) > MIN_EXCURSION_SCORE * scale:
                steps.append((index, float(remainder)))
    return steps
