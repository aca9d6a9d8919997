"""Recognize the frequent error codes of a sensor that is too coarse to show noise.

Such a sensor alternates between its level and a code, and both are exact. But only the level follows a push,
and only a code can lie off the lattice of the other readings.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.detection.readings.error_codes import MAX_CLUSTER_SIZE, MIN_GAP, list_runs
from vantra.detection.readings.frequent_values import MIN_REPEAT_COUNT, MIN_SHARE
from vantra.detection.readings.sensor import find_lattice
from vantra.experiment.lag import FloatArray

MIN_LATTICE_COUNT = 4  # Distinct values. Fewer often share a multiple of the quantum.
MIN_LATTICE_OFFSET = 0.1  # In quanta. It is twice the error of readings that are rounded for display.
MIN_INTERRUPTION_COUNT = 2  # A single one may be a spike of the pushed level.
NOISE_QUANTA = 1.5  # Noise reaches the adjacent steps.
MAX_LEVEL_CHANGE = 0.25  # Of the distance to a code. Readings that differ by less are at one level.
MIN_QUANTUM = 1e-100  # With a smaller one, the square of a reading in quanta can overflow.


def _list_adjacent_values(values: FloatArray, value: float) -> FloatArray:
    return np.append(values[1:][values[:-1] == value], values[:-1][values[1:] == value])


def _count_interruptions(
    values: FloatArray, is_marked: NDArray[np.bool_], is_pushed: NDArray[np.bool_], phases: NDArray[np.intp]
) -> int:
    """Count the marked runs between two `is_pushed` readings at one level, in one phase."""
    starts, ends = list_runs(is_marked).T
    is_inside = (starts > 0) & (ends < len(values))
    befores, afters = starts[is_inside] - 1, ends[is_inside]
    limits = MAX_LEVEL_CHANGE * np.abs(values[befores + 1] - values[befores])
    is_counted = is_pushed[befores] & is_pushed[afters] & (phases[befores] == phases[afters])
    return int((is_counted & (np.abs(values[afters] - values[befores]) < limits)).sum())


def _are_codes(
    values: FloatArray,
    is_neutral: NDArray[np.bool_],
    phases: NDArray[np.intp],
    level: float,
    codes: FloatArray,
    known_quantum: float,
) -> bool:
    """Return whether the hold's other readings are those of a coarse sensor with the neutral `level`."""
    is_code = np.isin(values, codes)
    if len(list_runs(is_code)) <= MIN_REPEAT_COUNT or is_code[is_neutral].mean() <= MIN_SHARE:
        return False
    neutral, distinct = values[is_neutral & ~is_code], np.unique(values[~is_code])
    if len(distinct) < 2 or 2 * np.count_nonzero(neutral == level) < max(len(neutral), 1):
        return False
    quantum = find_lattice(np.diff(distinct))
    if quantum < MIN_QUANTUM or np.abs(codes - level).min() < MIN_GAP * quantum:
        return False
    adjacent = _list_adjacent_values(values, level)
    for code in codes.tolist():
        # An intermittent load has the noise of the sensor, and lifts each pushed level to another value.
        nearby = np.setdiff1d(np.append(adjacent, _list_adjacent_values(values, code)), codes)
        if (np.abs(nearby - code) < NOISE_QUANTA * quantum).any() or (
            adjacent == code
        ).sum() < MIN_REPEAT_COUNT:
            return False
    multiples = (codes - distinct[0]) / quantum
    is_off_lattice = np.abs(multiples - np.rint(multiples)) > MIN_LATTICE_OFFSET
    # Levels can share a multiple of the quantum by chance, but noise moves single readings by the quantum.
    steps = np.rint(np.diff(values[~is_code]) / quantum)
    is_verified = (steps[1:] * steps[:-1] == -1).any() or np.isclose(known_quantum / quantum, 1.0)
    if len(distinct) >= MIN_LATTICE_COUNT and is_verified and is_off_lattice.any():
        return True
    # Noise can reach a value that lies between the neutral level and the pushed one from both of them.
    is_pushed = ~np.isin(values, values[is_neutral]) & (np.abs(values - level) > NOISE_QUANTA * quantum)
    is_beyond = ((values - codes[:, None]) / (level - codes[:, None]) > 1 - MAX_LEVEL_CHANGE).any(axis=0)
    count = _count_interruptions(values, is_code, is_pushed & is_beyond, phases)
    return count >= MIN_INTERRUPTION_COUNT and not _count_interruptions(
        values, values == level, is_pushed, phases
    )


def find_coarse_codes(
    values: FloatArray, is_neutral: NDArray[np.bool_], phases: NDArray[np.intp], known_quantum: float = 0.0
) -> list[float]:
    """Return the codes among one hold's `values`. `phases` has the number of pulse edges before each.

    `known_quantum` is that of the earlier holds, or 0.
    """
    distinct, counts = np.unique(values, return_counts=True)
    counts *= np.isin(distinct, values[is_neutral])
    indexes = counts.argsort()[-1 - MAX_CLUSTER_SIZE :]
    frequent, candidates = distinct[indexes[counts[indexes] >= MIN_REPEAT_COUNT]], set()
    for level in frequent.tolist():
        # The values near the level are its adjacent steps.
        others = frequent[np.abs(frequent - level).argsort()[1:]]
        sets = (others[index:] for index in range(len(others)))
        if codes := next(
            (x.tolist() for x in sets if _are_codes(values, is_neutral, phases, level, x, known_quantum)),
            None,
        ):
            candidates.add(tuple(sorted(codes)))
    return list(candidates.pop()) if len(candidates) == 1 else []
