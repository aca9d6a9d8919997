"""Recognize the error codes that replace many readings of a hold, from the noise of the other holds.

By itself, such a hold looks like that of an idle or a coarsely quantized sensor.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import compute_midpoint
from vantra.detection.readings.error_codes import FREQUENT_FRACTION, MIN_GAP, HoldValues, list_runs
from vantra.experiment.lag import FloatArray

DOMINANT_FRACTION = 2 / 3  # Of a hold's readings, and of those at neutral. Pulses cause no such share.
MIN_SHARE = 1 / 8  # Up to this, the changes to and from a value leave the median change to the noise.
MIN_NOISE_COUNT = 12  # Nonzero changes that show a hold's noise.
MIN_CHANGE_FRACTION = 1 / 4  # Of its readings. With fewer changes, the channel is idle or stuck.
MIN_REVERSAL_FRACTION = 1 / 3  # Of the changes. A random walk reverses half of them, and a decay none.
MIN_LEVEL_COUNT = 3  # Values near the median. A coarse sensor shows two, and only on a boundary.
MIN_REPEAT_COUNT = 3
MIN_STEP_FRACTION = 0.75  # Of a quantum. A smaller change is one between adjacent codes.
# In usual changes, from the level of every hold with noise. Recorded CPU percentages lie on uneven lattices,
# whose frequent values are up to 17 of them apart.
MIN_LEVEL_GAP = 30.0
MAX_NEARBY_FRACTION = 0.25  # Of a code's readings. A transient may pass its value.


class _Noise(NamedTuple):
    change: float  # The usual one between readings.
    level: float
    step: float  # Of a quantized sensor; else 0.


def _measure_noise(values: FloatArray) -> _Noise | None:
    """Return the noise around a hold's median, if there is any."""
    changes = np.diff(values)
    changes = changes[changes != 0]
    if len(changes) < max(MIN_NOISE_COUNT, MIN_CHANGE_FRACTION * len(values)):
        return None
    # Twice the lower quartile is about the median, even if half of the changes are those of error codes.
    change, level = 2 * float(np.quantile(np.abs(changes), 0.25)), compute_midpoint(values)
    nearby, counts = np.unique(values[np.abs(values - level) <= change], return_counts=True)
    if len(nearby) < MIN_LEVEL_COUNT or np.diff(changes > 0).mean() < MIN_REVERSAL_FRACTION:
        return None
    return _Noise(change, level, float(np.diff(nearby).min() * ((counts > 1).sum() >= MIN_LEVEL_COUNT)))


def _list_exact_values(holds: Sequence[tuple[HoldValues, NDArray[np.bool_]]]) -> list[float]:
    """Return the repeated values near which the channel's noise would have left other readings."""
    if not (noises := [x for hold, _ in holds if (x := _measure_noise(hold.values))]):
        return []
    values, radius = np.concatenate([hold.values for hold, _ in holds]), MIN_GAP * min(noises).change
    distinct, counts = np.unique(values, return_counts=True)
    # A measurement is unique, unless the sensor is quantized. It then changes by a few steps.
    measurements, sizes = distinct[counts == 1], np.abs(np.diff(values))
    if step := min((x.step for x in noises if x.step), default=0.0):
        measurements = values[1:][(sizes > MIN_STEP_FRACTION * step) & (sizes < radius)]
    distinct, counts = distinct[counts >= MIN_REPEAT_COUNT], counts[counts >= MIN_REPEAT_COUNT]
    nearby_counts = (np.abs(measurements - distinct[:, None]) < radius).sum(axis=1)
    is_exact = nearby_counts <= (0 if step else MAX_NEARBY_FRACTION * counts)
    gaps = np.abs([x.level for x in noises] - distinct[:, None]).min(axis=1)
    is_exact &= gaps > MIN_LEVEL_GAP * min(noises).change
    return list(distinct[is_exact].tolist())


def has_repeats(values: FloatArray) -> bool:
    """Return whether a value occurs `MIN_REPEAT_COUNT` times."""
    ordered = np.sort(values)
    return bool(np.count_nonzero(ordered[MIN_REPEAT_COUNT - 1 :] == ordered[: 1 - MIN_REPEAT_COUNT]))


def _compute_share(is_marked: NDArray[np.bool_], is_neutral: NDArray[np.bool_]) -> float:
    """Return the marked fraction of all readings, or of those at neutral if that is less."""
    return min(float(x.mean()) for x in (is_marked, is_marked[is_neutral]) if len(x))


def find_frequent_values(
    holds: Sequence[tuple[HoldValues, NDArray[np.bool_]]], known_values: Sequence[float] = ()
) -> dict[float, bool]:
    """Return the exact values that are frequent in a hold, and whether each is an error code.

    Each hold has marks of its readings outside pulses. `known_values` are exact although no hold shows noise.
    """
    frequent, list_exact_values = dict[float, bool](), functools.cache(lambda: _list_exact_values(holds))
    for hold, is_neutral in holds:
        if not has_repeats(hold.values):
            continue
        # A single run is a stuck sensor, or a trip that lasts.
        exact_values = np.intersect1d(hold.values, [*list_exact_values(), *known_values]).tolist()
        found = [x for x in exact_values if len(list_runs(hold.values == x)) > 1]
        is_found = np.isin(hold.values, found)
        if (share := _compute_share(is_found, is_neutral)) > MIN_SHARE:
            excess_count = len(list_runs(is_found)) - len(list_runs(~is_neutral))
            is_code = share > (FREQUENT_FRACTION if excess_count > MIN_REPEAT_COUNT else DOMINANT_FRACTION)
            frequent |= {x: is_code or frequent.get(x, False) for x in found}
    return frequent
