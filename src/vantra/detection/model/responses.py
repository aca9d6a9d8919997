"""Lagged responses to pulses and to logged parameters, and the fixed family of lags that screening tests."""

import functools
from enum import IntFlag
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag
from vantra.protocol.verdicts import EXCESS_TRIALS

# The detection contract's longest lags beyond the bound, in the receiver's trials.
MAX_EXCESS_TIME_CONSTANT_TRIALS = 40
MAX_EXCESS_DELAY_TRIALS = 4
MAX_LONG_DELAY_TRIALS = 20


class LagRange(IntFlag):
    """A set of responses that a test excludes together."""

    OWN = 1  # Up to the own lag at `min_effect`, and slower ones at their multiples.
    SLOWER = 2  # The same from twice the own lag.
    DELAYED = 4  # Delays beyond those.


class LagFamily(NamedTuple):
    """One row per response. The first has the channel's own lag, and the second twice its time constant."""

    lags: FloatArray  # (time constant, delay)
    factors: FloatArray  # The multiple of `min_effect` to exclude.
    ranges: NDArray[np.uint8]


def _list_delayed_lags(
    bound: float, trial_seconds: float, delay_trials: range, own_delay: float = 0.0
) -> list[tuple[float, float]]:
    """Return a moderate and the longest time constant beyond `bound` at each of `delay_trials`.

    At a given delay the slowest response is the smallest within a pulse, although it must be the largest.
    """
    slowest = MAX_EXCESS_TIME_CONSTANT_TRIALS * trial_seconds
    return [
        (max(bound - own_delay, 0.0) + excess, own_delay + trials * trial_seconds)
        for trials in delay_trials
        for excess in (slowest / 10, slowest)
    ]


def _list_lags(bound: float, trial_seconds: float) -> list[tuple[float, float]]:
    """Return the members of a range without long delays."""
    delays = np.linspace(0, bound, 1 + min(int(bound / trial_seconds + 0.5), MAX_LONG_DELAY_TRIALS)).tolist()
    late = [bound + trials * trial_seconds for trials in range(1, MAX_EXCESS_DELAY_TRIALS + 1)]
    slowest = MAX_EXCESS_TIME_CONSTANT_TRIALS * trial_seconds
    return [
        *((max(bound - delay, 0.0), delay) for delay in (*delays, *late)),
        *((bound + slowest / 5**power, 0.0) for power in range(3)),
        *_list_delayed_lags(bound, trial_seconds, range(2, MAX_EXCESS_DELAY_TRIALS + 1, 2)),
    ]


@functools.lru_cache(maxsize=256)
def build_lag_family(own: Lag, own_bound: float, slower_bound: float, trial_seconds: float) -> LagFamily:
    """Return the responses of all ranges. A bound is the time constant plus the delay at `min_effect`.

    Each response of the contract, at its size, projects onto some member with about that one's size.
    """
    rows = [(own.time_constant, own.delay, np.inf, LagRange.OWN | LagRange.SLOWER)]
    rows.append((2 * own.time_constant + own.delay, own.delay, np.inf, LagRange(0)))
    if own_bound > trial_seconds:
        rows.append((0.0, 0.0, own_bound, LagRange.OWN | LagRange.SLOWER))
    ranges = {own_bound: LagRange.OWN}
    ranges[slower_bound] = ranges.get(slower_bound, LagRange(0)) | LagRange.SLOWER
    for bound, lag_range in ranges.items():
        rows += [(*lag, bound, lag_range) for lag in _list_lags(bound, trial_seconds)]
    # Sharp members are one trial apart, because a short response between two of them is fitted as spikes.
    long_trials = range(MAX_EXCESS_DELAY_TRIALS + 1, MAX_LONG_DELAY_TRIALS + 1)
    delayed = [(own.time_constant, own.delay + trials * trial_seconds) for trials in long_trials]
    delayed += _list_delayed_lags(slower_bound, trial_seconds, long_trials[1::2], own.delay)
    rows += [(*lag, slower_bound, LagRange.DELAYED) for lag in delayed]
    table = np.array(rows, float)
    excess = np.maximum(table[:, 0] + table[:, 1] - table[:, 2] - 1e-6, 0.0) / trial_seconds
    return LagFamily(table[:, :2].copy(), 1 + excess / EXCESS_TRIALS, table[:, 3].astype(np.uint8))


@compile_kernel
def _fill_decays(decays: FloatArray, times: FloatArray, time_constant: float) -> None:
    """Set `decays` to the factor by which a transient decays between each time and its predecessor."""
    last_step, decay = -1.0, 0.0
    for index in range(1, len(times)):
        if time_constant and times[index] - times[index - 1] != last_step:
            last_step = times[index] - times[index - 1]
            decay = np.exp(-last_step / time_constant)
        decays[index] = decay


@compile_kernel
def _integrate_edges(
    result: FloatArray, column: int, first: int, steps: FloatArray, transients: FloatArray, decays: FloatArray
) -> None:
    """Add the sum of `steps` less the decaying `transients` to `result[first:, column:]`, and zero both.

    The arrays are by time and group. The groups are independent, so the inner loop is vectorized. It uses
    unsigned indexes, which need no check for wraparound, instead of a slice of each row.
    """
    count = steps.shape[1]
    levels, remainders = np.zeros(count), np.zeros(count)
    for index in range(np.uint64(first), np.uint64(len(steps))):
        for group in range(count):
            remainder = remainders[group] if abs(remainders[group]) > 1e-9 else 0.0
            remainder = remainder * decays[index, group] + transients[index, group]
            level = levels[group] + steps[index, group]
            levels[group], remainders[group] = level, remainder
            steps[index, group] = transients[index, group] = 0.0
            result[index, np.uint64(column + group)] += level - remainder


@compile_kernel
def compute_responses(times: FloatArray, pulses: FloatArray, lags: FloatArray) -> FloatArray:
    """Return the responses at `times`, with one column per input and group.

    Each row of `pulses` is (input index, start, end, height). `lags` has the time constant and the delay
    by group and input.
    """
    group_count, input_count, _ = lags.shape
    result, shape = np.zeros((len(times), group_count * input_count)), (len(times), group_count)
    steps, transients, decays = np.zeros(shape), np.zeros(shape), np.zeros(shape)
    time_constants, first = np.zeros(group_count), len(times)
    for row in range(len(pulses)):
        source = int(pulses[row, 0])
        for edge, height in ((pulses[row, 1], pulses[row, 3]), (pulses[row, 2], -pulses[row, 3])):
            start_index = np.searchsorted(times, edge)
            first = min(first, start_index)
            for group in range(group_count):
                time_constant, onset, index = (
                    lags[group, source, 0],
                    edge + lags[group, source, 1],
                    start_index,
                )
                while index < len(times) and times[index] <= onset:
                    index += 1
                if index < len(times):
                    steps[index, group] += height
                    if times[index] - onset < 30 * time_constant:
                        transients[index, group] += height * np.exp((onset - times[index]) / time_constant)
        if row + 1 == len(pulses) or pulses[row + 1, 0] != source:
            for group in range(group_count):  # Consecutive inputs mostly have the same time constants.
                if time_constants[group] != lags[group, source, 0]:
                    time_constants[group] = lags[group, source, 0]
                    _fill_decays(decays[:, group], times, time_constants[group])
            _integrate_edges(result, source * group_count, first, steps, transients, decays)
            first = len(times)
    return result


def repeat_lags(lags: FloatArray, input_count: int) -> FloatArray:
    """Return the argument of `compute_responses` that applies each row of `lags` to every input."""
    return np.repeat(lags[:, None], input_count, axis=1)


def list_unit_pulses(edges: FloatArray) -> FloatArray:
    """Return pulses of height 1 for `compute_responses`, with one input per (start, end) row of `edges`."""
    return np.column_stack([np.arange(len(edges)), edges, np.ones(len(edges))])
