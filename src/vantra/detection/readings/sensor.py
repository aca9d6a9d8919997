"""A sensor's resolution and sampling, its stuck readings, and how much of an effect it can show."""

import functools
import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtr

from vantra.detection.arrays import compute_midpoint, mark_members
from vantra.experiment.lag import FloatArray

# A run of equal readings is stuck if noise produces it with less than this probability.
STUCK_PROBABILITY = 0.01
# The level is taken as constant within this many readings.
# Larger readings are sensor error codes.
MAX_READING = 1e18
BLOCK_LENGTH = 16
# Noise in quanta. From the last value on, it dithers the quantizer so that the mean reading is linear.
_DITHERS = np.array([0.02, 0.05, 0.1, 0.14, 0.18, 0.22, 0.26, 0.3, 0.35, 0.45])
_LEVELS = np.linspace(-0.5, 0.5, 41)
_STEPS = np.arange(-2, 3)
_DIVISORS = np.arange(1.0, 201.0)[:, None]
# An error count rests at 0 and a success ratio at 1. Each has the direction in which events move it.
BOUNDS = ((0.0, 1), (1.0, -1))
MIN_CHANGE_RATIO = 8.0  # Of the median change to the smallest. One change of noise in 15 is that small.
MAX_QUANTUM_RATIO = 100.0  # To a hold's range. A larger quantum was the gap between two error codes.
MAX_RELATIVE_RANGE = 1e3  # Of the median value. A wider range is that of a glitch.
MIN_SPONTANEOUS_COUNT = 2  # Of `Sensor.isolated_values`, from which a value is an error code.


class Sensor(msgspec.Struct, array_like=True):
    quantum: float = 0.0  # 0 if the sensor is not known to be quantized.
    is_continuous: bool = False  # Some hold's readings lay on no lattice.
    dither: float = 0.0  # A lower bound on the noise before rounding, in quanta; 0 until it is known.
    # An exact value at which a live sensor rests, such as an empty queue or a count without events.
    idle_value: float | None = None
    # Of a quantized sensor's readings, how many differ from the next, and from the one a block later.
    change_counts: tuple[int, int] = (0, 0)
    period_seconds: float = 0.0  # The usual time between readings.
    reading_count: int = 0
    sampled_seconds: float = 0.0  # In which these readings were taken.
    # For each of `BOUNDS`, the readings that returned to it less all others; -inf after a reading beyond it.
    bound_balances: tuple[float, ...] = (0.0,) * len(BOUNDS)
    has_off_state: bool = False  # Only in data of earlier releases, for an error code of 0.
    # By exact value that recurs apart from the operating range, its runs that no loop can have caused.
    isolated_values: dict[float, int] = {}
    caused_values: list[float] = []  # Those that a push makes more frequent, and so are no error codes.
    gain_change_count: int = 0  # In this sweep.
    spread_seconds: float = 0.0  # Twice the usual time error of a reading, as of a sum of staggered scrapes.
    min_change: float = 0.0  # The smallest nonzero change between consecutive readings; 0 without one.
    # Repeated readings count, as those of a coarse sensor. They may be stuck ones, so they clear nothing.
    has_dead_band: bool = False

    def __post_init__(self) -> None:
        if self.has_off_state:
            self.has_off_state, self.isolated_values = False, {0.0: MIN_SPONTANEOUS_COUNT}

    def list_error_codes(self) -> list[float]:
        values = (value for value, count in self.isolated_values.items() if count >= MIN_SPONTANEOUS_COUNT)
        return [value for value in values if value not in self.caused_values]

    @property
    def is_event_count(self) -> bool:
        """Whether the channel counts rare events. It then hides no rounded level."""
        return bool(self.quantum) and max(self.bound_balances) > 0 and not self.has_dead_band

    @property
    def is_rounded(self) -> bool:
        return bool(self.quantum) and not self.is_event_count

    @property
    def is_often_stuck(self) -> bool:
        """Short stuck runs cannot be told from chance, but together they make consecutive readings agree."""
        near, far = self.change_counts
        return self.is_rounded and self.dither > 0.2 and near < 0.9 * far - math.sqrt(far)

    @property
    def is_coarse(self) -> bool:
        return bool(self.is_rounded and self.dither < _DITHERS[-1])


def find_lattice(gaps: FloatArray) -> float:
    """Return the largest number of which all `gaps` are multiples, or 0."""
    multiples = gaps / gaps.min()
    if np.abs(multiples - np.rint(multiples)).max() < 0.05:  # Readings may be rounded for display.
        return float(gaps.min())
    multiples = multiples * _DIVISORS  # Only an exact fit supports a quantum that no gap shows.
    divisors = _DIVISORS[np.abs(multiples - np.rint(multiples)).max(axis=1) < 1e-6]
    return float(gaps.min() / divisors[0, 0]) if len(divisors) else 0.0


def _find_run_starts(values: FloatArray) -> NDArray[np.intp]:
    return np.flatnonzero(np.append(True, values[1:] != values[:-1]))


def assume_dead_band(sensor: Sensor) -> None:
    """Treat the sensor as a coarse one whose quantum is its smallest change."""
    sensor.has_dead_band, sensor.quantum, sensor.dither = True, sensor.min_change, 0.0


def update_dead_band(sensor: Sensor, values: FloatArray) -> None:
    """Learn `min_change` from finite `values`. A dead band ends if most of them change, and by any amount."""
    sizes = np.abs(values[1:] - values[:-1])
    if not len(sizes := sizes[sizes > 0]):
        return
    sensor.min_change = min(sensor.min_change or math.inf, float(sizes.min()))
    if not sensor.has_dead_band:
        return
    if 2 * len(sizes) > len(values) and MIN_CHANGE_RATIO * sizes.min() < compute_midpoint(sizes):
        sensor.has_dead_band, sensor.quantum = False, 0.0
    else:
        assume_dead_band(sensor)


def update_resolution(sensor: Sensor, values: FloatArray) -> None:
    """Learn the quantum from finite `values` that repeat and lie on a lattice, and the idle value."""
    operating = values[~mark_members(values, sensor.isolated_values)]
    if sensor.has_dead_band or not len(distinct := np.unique(operating)):
        return
    gaps = distinct[1:] - distinct[:-1]
    # Smaller gaps are rounding errors. One huge reading must not make all others count as those.
    gaps = gaps[
        gaps > 1e-12 * min(gaps.sum(), MAX_RELATIVE_RANGE * compute_midpoint(np.abs(distinct))) + 1e-15
    ]
    if sensor.quantum and len(gaps) > 3:
        multiples = gaps / sensor.quantum
        # The gaps of continuous readings are a quarter of a quantum from a multiple, or far below the first.
        if compute_midpoint(np.abs(multiples - np.rint(multiples).clip(min=1))) > 1 / 8:
            sensor.quantum, sensor.dither = 0.0, 0.0
    if len(gaps) < 1 or len(gaps) + 3 > len(values):
        return
    if len(gaps) + 3 <= len(operating) and (len(gaps) > 3 * sensor.is_continuous or sensor.quantum):
        is_comparable = 0 < sensor.quantum < MAX_QUANTUM_RATIO * gaps.sum()
        quantum = is_comparable and find_lattice(np.append(gaps, sensor.quantum))
        sensor.quantum = quantum or find_lattice(gaps)
        sensor.is_continuous |= not sensor.quantum and len(gaps) > 3
    if sensor.quantum:
        earlier = values[:-BLOCK_LENGTH]
        near, far = (int((earlier != values[x : x + len(earlier)]).sum()) for x in (1, BLOCK_LENGTH))
        sensor.change_counts = sensor.change_counts[0] + near, sensor.change_counts[1] + far
    run_values, counts = np.unique(values[_find_run_starts(values)], return_counts=True)
    if counts.max() > 1:
        sensor.idle_value = float(run_values[counts.argmax()])
    balances = []
    for balance, (bound, direction) in zip(sensor.bound_balances, BOUNDS, strict=True):
        has_returned = counts[run_values == bound].sum() > 1  # A sensor that fails to a bound stays there.
        balance += float(has_returned * (values == bound).sum() - (values != bound).sum())
        balances.append(balance if (direction * (values - bound)).min() >= 0 else -math.inf)
    sensor.bound_balances = tuple(balances)
    if sensor.is_event_count:
        sensor.idle_value = BOUNDS[int(np.argmax(balances))][0]


def find_stuck_readings(sensor: Sensor, values: FloatArray) -> NDArray[np.bool_]:
    """Mark the repetitions of a value that the channel's noise does not explain."""
    if sensor.has_dead_band or len(values) < 2 or (values[1:] != values[:-1]).all():
        return np.zeros(len(values), bool)
    starts = _find_run_starts(values)
    lengths = np.diff(starts, append=len(values))
    is_stuck = (values[starts] != sensor.idle_value) | sensor.is_rounded
    if sensor.quantum:
        # Noise repeats a reading most often at a level midway between two boundaries.
        probability = math.erf(0.5 / math.sqrt(2) / max(sensor.dither, 1e-3))
        is_stuck &= probability ** (lengths - 1.0) < STUCK_PROBABILITY ** (1 + sensor.is_coarse)
    is_repeated = np.repeat(is_stuck, lengths)
    is_repeated[starts[1:]] = False
    # The first value may be from before the hold, if the sensor sticks at all.
    is_repeated[0] &= is_repeated[1:].any()
    return is_repeated


def mark_live_readings(sensor: Sensor, values: FloatArray) -> NDArray[np.bool_]:
    """Mark all readings except those of an often stuck sensor that follow three equal ones.

    The mark does not depend on the reading itself. So it biases neither the mean nor the noise unit, even if
    the sensor only seems stuck because its level varies slowly.
    """
    is_live = np.ones(len(values), bool)
    if sensor.is_often_stuck:
        is_live[3:] = (values[2:-1] != values[1:-2]) | (values[1:-2] != values[:-3])
        is_live[:3] = is_live[3:4].all()  # The first value may be from before the hold.
    return is_live


@functools.cache
def _tabulate_log_probabilities() -> FloatArray:
    """Return the log-probability of each of `_STEPS`, by dither and level. A few readings are outliers."""
    below = ndtr((_STEPS[:-1] + 0.5 - _LEVELS[:, None]) / _DITHERS[:, None, None])
    return np.asarray(np.log(np.diff(below, prepend=0.0, append=1.0) + STUCK_PROBABILITY / len(_STEPS)))


def _score_blocks(quantum: float, values: FloatArray) -> FloatArray:
    """Return the log-likelihood by dither, level and block of consecutive `values`."""
    length = min(BLOCK_LENGTH, len(values))
    blocks = np.sort(values[: len(values) // length * length].reshape(-1, length)) / quantum
    steps = np.rint(blocks - blocks[:, length // 2, None]).clip(_STEPS[0], _STEPS[-1])
    return np.asarray(_tabulate_log_probabilities() @ (steps == _STEPS[:, None, None]).sum(axis=2))


def estimate_dither(quantum: float, series: Sequence[FloatArray], unit: float) -> float:
    """Return `Sensor.dither`. A level on a boundary flickers without noise, so the variance cannot tell."""
    totals, priors = np.zeros(len(_DITHERS)), {}
    for values in series:
        if len(values):
            scores = _score_blocks(quantum, values)
            best = scores.max(axis=1)
            totals += best.sum(axis=1)
            # A level is rarely on a boundary, but only a new level is new evidence of that.
            priors[round(values.mean() / quantum)] = np.log(np.exp(scores - best[:, None]).mean(axis=1)).mean(
                axis=1
            )
    totals += sum(priors.values())
    dither = float(_DITHERS[(totals > totals.max() - 1).argmax()])
    return math.sqrt(max((unit / quantum) ** 2 - 1 / 12, dither**2)) if dither == _DITHERS[-1] else dither


def compute_visible_fraction(sensor: Sensor, values: FloatArray, effect: float) -> float:
    """Return the least fraction of an `effect` of either sign that shows in the mean of such `values`."""
    if sensor.has_dead_band:
        return 0.0
    if sensor.is_often_stuck:
        return math.sqrt(sensor.change_counts[0] / sensor.change_counts[1])  # Its shortest runs remain.
    if not sensor.is_coarse:
        return 1.0
    row, size = int(np.abs(_DITHERS - sensor.dither).argmin()), effect / sensor.quantum
    row = max(row - 1, 0)  # A neighbor's trials pass for dither, and too much of it shows a hidden effect.
    levels = _LEVELS + np.array([[-size], [0.0], [size]])
    nearest = np.rint(levels)
    means = nearest + ndtr(((levels - nearest)[..., None] - _STEPS[:-1] - 0.5) / _DITHERS[row]).sum(axis=2)
    fractions = np.minimum(np.diff(means, axis=0).min(axis=0) / size, 1.0)
    scores = _score_blocks(sensor.quantum, values)[row]
    return float(np.where(scores > scores.max(axis=0) - 1, fractions[:, None], 1.0).min(axis=0).mean())
