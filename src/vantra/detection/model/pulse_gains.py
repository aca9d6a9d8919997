"""What a pulse or a train cell of each width would tell about a channel, under its noise spectrum.

A gain is a squared deflection: (effect / standard error) squared, for an effect of one noise unit.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.model import kalman, responses
from vantra.experiment.demand import PULSE_CELLS, compute_reference_cells
from vantra.experiment.lag import FloatArray
from vantra.protocol.verdicts import EXCESS_TRIALS


class _Pattern(NamedTuple):
    pulses: tuple[tuple[int, int, float], ...]  # (start, end, height), in widths.
    reference_factor: float = 1.0


# In a first pass, the other senders' pulses are references too.
_FIRST_LOOK = _Pattern(((0, 1, 1.0),), 2.5)
_RETEST = _Pattern(((0, 1, 1.0),))
_REPEATED = _Pattern(((0, 1, 1.0), (2, 3, 1.0), (4, 5, 1.0)))
# A de Bruijn sequence, less the mean of all schedules, which says nothing about the draw.
_TRAIN = _Pattern(((1, 2, 1.0), (3, 6, 1.0), (0, 8, -0.5)), 0.0)
TRAIN_CELL_COUNT = 8


class Sampling(NamedTuple):
    """Durations in seconds."""

    cell: float
    trial: float
    period: float
    max_hold: float


@functools.lru_cache(maxsize=512)
def _build_timeline(
    pattern: _Pattern, time_constants: tuple[float, ...], sampling: Sampling
) -> tuple[FloatArray, NDArray[np.intp], FloatArray]:
    """Return the times and responses of `pattern` at each useful width in turn, and where each starts."""
    lags = responses.repeat_lags(np.array([(x, 0.0) for x in time_constants]), 1)
    max_width = min(sampling.max_hold / 4, 16 * sampling.period + 4 * time_constants[0])
    parts, series = [], []
    for cells in PULSE_CELLS[: max(1, PULSE_CELLS.searchsorted(max_width / sampling.cell, "right"))]:
        width = cells * sampling.cell
        pulses = np.array([(0, start * width, end * width, height) for start, end, height in pattern.pulses])
        reference = max(
            pattern.reference_factor * compute_reference_cells(width, sampling.period), sampling.period
        )
        end = pulses[-1, 2] + reference + time_constants[0] * bool(pattern.reference_factor)
        first, last = -math.ceil(reference / sampling.period), math.ceil(end / sampling.period)
        parts.append((np.arange(first, last) + 0.5) * sampling.period)
        series.append(responses.compute_responses(parts[-1], pulses, lags))
    return np.concatenate(parts), np.cumsum([0, *map(len, parts[:-1])]), np.concatenate(series)


def _measure_pattern(
    pattern: _Pattern,
    time_constants: tuple[float, ...],
    spectrum: FloatArray,
    sampling: Sampling,
) -> FloatArray:
    """Return the gain by width and time constant."""
    times, starts, series = _build_timeline(pattern, time_constants, sampling)
    extras, restarts = np.zeros((3, len(times))), np.zeros(len(times))
    extras[kalman.SHIFTS, starts], restarts[starts] = kalman.FREE_VARIANCE, 1e7
    rows = kalman.build_filter(times / sampling.trial + restarts.cumsum(), spectrum, extras)
    gains = np.add.reduceat(kalman.whiten_series(rows, series) ** 2, starts)
    return np.asarray(gains[np.minimum(np.arange(len(PULSE_CELLS)), len(gains) - 1)])


def _round_lag(seconds: float, sampling: Sampling) -> float:
    """Round to a geometric grid, so that channels share timelines."""
    return float(sampling.trial * (1.1 ** round(math.log(1 + seconds / sampling.trial, 1.1)) - 1))


@functools.lru_cache(maxsize=64)  # Channels without readings share the initial spectrum.
def compute_pulse_gains(spectrum: tuple[float, ...], lag_seconds: float, sampling: Sampling) -> FloatArray:
    """Return the gains of `demand.CHANNEL_DTYPE` for lags of up to `lag_seconds`, and slower ones."""
    bound = _round_lag(lag_seconds, sampling)
    excess_trials = responses.MAX_EXCESS_TIME_CONSTANT_TRIALS * np.array([0, 1 / 25, 1])
    time_constants = tuple((bound + excess_trials * sampling.trial).tolist())
    factors = (1 + excess_trials / EXCESS_TRIALS) ** 2
    first, retest, repeated = (
        _measure_pattern(pattern, time_constants, np.array(spectrum), sampling)
        * factors
        / len(pattern.pulses)
        for pattern in (_FIRST_LOOK, _RETEST, _REPEATED)
    )
    least = repeated.min(axis=1)
    return np.array([[first.min(axis=1), least], [retest.min(axis=1), least], [retest[:, 0], repeated[:, 0]]])


def compute_cell_gains(spectrum: FloatArray, time_constant: float, sampling: Sampling) -> FloatArray:
    """Return the mean gain of one cell of a train, by width."""
    gains = _measure_pattern(_TRAIN, (_round_lag(time_constant, sampling),), spectrum, sampling)
    return np.asarray(gains[:, 0] / TRAIN_CELL_COUNT)
