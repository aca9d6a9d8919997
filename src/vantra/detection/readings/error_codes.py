"""Recognize exact values that a sensor reports in place of a measurement, such as 65535, or 0 while off.

Spikes, level shifts and most responses carry the channel's noise, so their readings do not repeat. A value
that recurs apart from the operating range is isolated, and stays out of the noise unit. It may still be a
trip or a saturation, so it is dropped as an error code only after runs that no loop can have caused.
"""

import functools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import gammainc

from vantra.detection.arrays import mark_members
from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.readings.sensor import BOUNDS, MIN_SPONTANEOUS_COUNT, Sensor
from vantra.experiment.lag import FloatArray

# A value is separate from the operating range if the gap is this many of that range's usual changes.
MIN_GAP = 5.0
MIN_STATE_READING_COUNT = 3  # At neutral, both while the equipment is on and while it is off.
# Other readings per possible value nearby. One at an adjacent value gives 0.5, and shows that there is noise.
MAX_DENSITY = 0.4
MAX_REPEAT_PROBABILITY = 0.02  # That a measurement recurs as often as an isolated value, by chance.
# Codes at adjacent values, such as 65532 to 65535, form a cluster. It lies this many usual changes from
# all of at least `MIN_OPERATING_COUNT` other readings.
MAX_CLUSTER_SIZE = 4
MIN_CLUSTER_GAP = 2 * MIN_GAP
MIN_OPERATING_COUNT = 4
MAX_CLUSTER_PROBABILITY = 0.001  # That the channel's noise leaves all of its readings within its width.
MAX_RELATIVE_WIDTH = 0.002  # Or else it is this narrow, relative to its gap.
FREQUENT_FRACTION = 1 / 3  # Of a hold's readings. The changes to and from such a code are the usual ones.


class HoldValues(NamedTuple):
    values: FloatArray
    tolerances: FloatArray | float = 0.0  # Their rounding errors.

    def mark_value(self, value: float | FloatArray) -> NDArray[np.bool_]:
        return np.asarray(np.abs(self.values - value) <= self.tolerances)


class Causes(NamedTuple):
    """What the loops that may move a channel did during a hold, in indexes of its readings."""

    pulses: NDArray[np.intp]  # Rows of the start, the end, and the end of the latest possible response.
    held_span: NDArray[np.intp]  # The start and the end of the readings that no exploration reaches.


def list_runs(is_marked: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return rows of the start index and the end index."""
    return np.flatnonzero(np.diff(is_marked, prepend=False, append=False)).reshape(-1, 2)


def _match_runs(runs: NDArray[np.intp], pulses: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Mark, by run and pulse, the runs that start where its response could, and have over half its length."""
    starts, ends, latest = pulses.T
    return np.asarray((runs[:, :1] >= starts) & (runs[:, :1] < latest) & (2 * np.diff(runs) > ends - starts))


def _count_spontaneous_runs(is_marked: NDArray[np.bool_], causes: Causes) -> int:
    runs, ends, (first, last) = list_runs(is_marked), causes.pulses[:, 1], causes.held_span
    # A slow response may reach the value only at the end of its pulse.
    is_caused = _match_runs(runs, causes.pulses) | (runs[:, :1] < ends) & (runs[:, 1:] >= ends)
    return int(((runs[:, 0] >= first) & (runs[:, 1] < last) & ~is_caused.any(axis=1)).sum())


def update_off_state(sensor: Sensor, values: FloatArray, is_neutral: NDArray[np.bool_]) -> None:
    """Learn 0 as an error code from one run at neutral, because equipment may be off for most of a hold."""
    is_operating = values != 0
    changes = np.abs(np.diff(values))[is_operating[1:] & is_operating[:-1]]
    if (
        np.bincount(is_operating[is_neutral], minlength=2).min() < MIN_STATE_READING_COUNT
        or not changes.any()
    ):
        return
    if np.abs(values[is_operating]).min() > MIN_GAP * np.median(changes[changes > 0]):
        sensor.isolated_values[0.0] = MIN_SPONTANEOUS_COUNT


def _list_candidates(values: FloatArray) -> set[float]:
    """Return the values of the runs that lie far above or far below the readings on both sides."""
    changes = values[1:] - values[:-1]
    if len(indexes := changes.nonzero()[0]) < 2:
        return set()
    changes = changes[indexes]
    # Twice the lower quartile is about the median, even if half of the changes are those of error codes.
    changes *= np.abs(changes) > MIN_GAP * 2 * np.sort(np.abs(changes))[len(changes) // 4]
    return set(values[indexes[1:][changes[1:] * changes[:-1] < 0]].tolist())


def _is_isolated(holds: Sequence[HoldValues], value: float, quantum: float) -> bool:
    """Return whether `value` has abrupt runs, and more than the density of the values near it explains."""
    marks, newest = [hold.mark_value(value) for hold in holds], holds[-1].values
    is_marked, values = np.concatenate(marks), np.concatenate([hold.values for hold in holds])
    others, changes, run_count = values[~is_marked], np.abs(np.diff(values)), len(list_runs(is_marked))
    if run_count < 2 or 2 * len(others) <= len(values) + 1:  # The value of most readings is the idle value.
        return False
    usual_change = np.median(changes[~is_marked[1:] & ~is_marked[:-1]])
    # Without noise, every level of a channel is exact.
    if not 0 < MIN_GAP * usual_change < np.quantile(changes[np.diff(is_marked)], 0.25):
        return False
    distances, radius = np.sort(np.abs(others - value)), abs(value - float(np.median(others))) / 2
    distances = np.append(distances[distances < radius], radius)
    resolution = quantum or float(np.diff(np.unique(newest)).min())
    density = (np.arange(1, len(distances) + 1) / np.maximum(2 * distances / resolution, 1.0)).max()
    # Any of the values near it could have recurred instead.
    probability = len(distances) * gammainc(run_count - 1, density)
    return bool(density < MAX_DENSITY and probability < MAX_REPEAT_PROBABILITY)


def _list_clusters(values: FloatArray) -> list[FloatArray]:
    """Return each set of a few adjacent values that has a repeated one, and lies apart from the others."""
    if not MIN_OPERATING_COUNT <= len(set(values.tolist())) < len(values):
        return []
    distinct, indexes, counts = np.unique(values, return_index=True, return_counts=True)
    # Among the first occurrences of the values, an error code makes only two changes, however frequent it is.
    usual_change = np.median(np.abs(np.diff(values[np.sort(indexes)])))
    starts = np.flatnonzero(np.diff(distinct) > MIN_GAP * usual_change) + 1
    clusters = zip(np.split(distinct, starts), np.split(counts, starts), strict=True)
    return [x for x, y in clusters if len(starts) and len(x) <= MAX_CLUSTER_SIZE and y.max() > 1]


def _count_unmatched_runs(is_marked: NDArray[np.bool_], pulses: NDArray[np.intp]) -> int:
    """Count the whole runs that differ in length from every earlier pulse, unlike an abrupt response."""
    runs = list_runs(is_marked)
    runs = runs[(runs[:, 0] > 0) & (runs[:, 1] < len(is_marked))]
    is_matched = (runs[:, :1] >= pulses[:, 0]) & (np.abs(np.diff(runs) - (pulses[:, 1] - pulses[:, 0])) <= 1)
    return int((~is_matched.any(axis=1)).sum())


def _count_cluster_runs(
    holds: Sequence[HoldValues], cluster: FloatArray, sensor: Sensor, causes: Causes
) -> int | None:
    """Return the newest hold's spontaneous runs of adjacent codes, or of one that fills many readings.

    The result is None if `cluster` is neither.
    """
    known = np.array(list(sensor.isolated_values))
    is_marked, is_known = (
        np.concatenate([hold.mark_value(x[:, None]).any(axis=0) for hold in holds]) for x in (cluster, known)
    )
    values, is_newest = (
        np.concatenate([hold.values for hold in holds]),
        mark_members(holds[-1].values, cluster),
    )
    others, is_frequent = values[~is_marked & ~is_known], is_newest.mean() > FREQUENT_FRACTION
    if len(others) < MIN_OPERATING_COUNT or not (usual_change := float(np.median(np.abs(np.diff(others))))):
        return None
    gap = float(np.abs(others[:, None] - cluster).min())
    if gap < MIN_CLUSTER_GAP * usual_change or len(list_runs(is_marked)) < 2:
        return None
    # A real level carries the channel's noise, and a real spike varies in its size.
    width = float(np.ptp(cluster) + np.diff(np.unique(others)).min())
    probability = math.erf(MEDIAN_DEVIATION * width / usual_change / 2) ** (is_marked.sum() - 1)
    is_exact = probability < MAX_CLUSTER_PROBABILITY or mark_members(cluster, known).any()
    is_narrow = width < MAX_RELATIVE_WIDTH * gap
    if is_frequent:
        # It is the idle value if it is a natural bound, or if pulses may have caused the other readings.
        is_bound = any(bound in cluster for bound, _ in BOUNDS)
        is_other = ~is_newest & ~mark_members(holds[-1].values, known)
        count = _count_unmatched_runs(is_other, causes.pulses) * (not is_bound)
        # Several values may be the operating range of a quantized sensor, beside its noisier spikes.
        is_code = (is_narrow and len(cluster) <= 2) or (is_exact and len(cluster) == 1)
        if count >= MIN_SPONTANEOUS_COUNT and is_code:
            return count
    if len(cluster) == 1 or len(others) <= is_marked.sum():
        return None
    if is_narrow and (count := _count_unmatched_runs(is_newest, causes.pulses)) >= MIN_SPONTANEOUS_COUNT:
        return count
    return _count_spontaneous_runs(is_newest, causes) if is_exact else None


def update_isolated_values(
    sensor: Sensor,
    values: FloatArray,
    earlier_holds: Iterable[HoldValues],
    describe_causes: Callable[[], Causes],
) -> None:
    """Learn from a hold's finite `values`. Most holds need neither of the last two arguments."""
    known, abrupt_values = sensor.isolated_values, _list_candidates(values)
    list_holds = functools.cache(lambda: [*earlier_holds, HoldValues(values)])
    get_causes = functools.cache(describe_causes)

    def select_recurring(candidates: FloatArray) -> list[float]:
        counts = np.sum([hold.mark_value(candidates[:, None]).sum(axis=1) for hold in list_holds()], axis=0)
        return list(candidates[counts > 1].tolist())

    if len(candidates := np.array(sorted(abrupt_values - known.keys()))):
        known.update(
            (x, 0) for x in select_recurring(candidates) if _is_isolated(list_holds(), x, sensor.quantum)
        )
    for cluster in sorted(_list_clusters(values), key=len):
        counts = [known.get(x, 0) for x in cluster.tolist()]
        if min(counts) >= MIN_SPONTANEOUS_COUNT:
            continue
        if (count := _count_cluster_runs(list_holds(), cluster, sensor, get_causes())) is not None:
            known.update(dict.fromkeys(select_recurring(cluster), max(counts) + count))
            abrupt_values -= set(cluster.tolist())
    for value, count in known.items():
        if count < MIN_SPONTANEOUS_COUNT and value in abrupt_values:
            known[value] += _count_spontaneous_runs(values == value, get_causes())


def mark_unusable_readings(sensor: Sensor, values: FloatArray, causes: Causes) -> NDArray[np.bool_]:
    """Mark the error codes, and each pulse whose response one of them may be, so that it clears nothing."""
    is_unusable, pulses = mark_members(values, sensor.list_error_codes()), causes.pulses
    for start, end, _ in pulses[_match_runs(list_runs(is_unusable), pulses).any(axis=0)].tolist():
        is_unusable[start:end] = True
    return is_unusable
