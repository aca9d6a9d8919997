"""Recognize a cumulative counter, and convert its readings to rates.

A push changes a counter's rate and never its value, so the model and the rules see only the rates. Each is
the increase within `HORIZON_TRIALS`, which keeps every size in the channel's unit.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import uniform_filter1d

from vantra.experiment.lag import FloatArray

# The increases without a decrease from which an undeclared channel is a counter. Noise and own pushes both
# lower a gauge.
MIN_INCREASE_COUNT = 40
# After a wrong recognition, this many more are needed, since each change discards the channel's readings.
PENALTY_INCREASE_COUNT = 2000
MAX_DECREASE_FRACTION = 0.02  # Of a recognized counter's changes in one hold, beyond the first decrease.
# Of the increases. A channel that returns to 0 more often is noise or switches on and off, unless nine in ten
# increases are over half of the usual one.
MAX_RESET_FRACTION, MAX_REGULAR_RESET_FRACTION = 0.15, 0.6
# From this many changes, with this fraction of decreases, a counter needs regular wraps.
MIN_WRAP_READING_COUNT, MIN_WRAP_FRACTION = 6, 0.3
MAX_WRAP_DEVIATION, MIN_REGULAR_FRACTION = 0.3, 0.8  # Of a change from the usual one; of the changes.
MIN_RANGE_FRACTION = 0.6  # Of the modulus. A gauge that alternates between two levels spans half of it.
MAX_RESET_INCREASES = 2.0  # A reset leaves at most this multiple of the usual increase.
MAX_INTERVAL_RATIO = 1.5  # To the usual interval. The mean rate over a gap would blur the edges within it.
# The periods at which a source may be published, relative to the usual interval, and its phases.
_PERIOD_RATIOS, _PHASES = np.arange(4, 121) / 30, (np.arange(24) + 0.5) / 24
LOCAL_COUNT = 12  # Changes that give the local rate. Most of those patterns repeat within them.
# A period is searched from this many updates and this scatter, and must leave at most this part of it.
MIN_UPDATE_COUNT, MIN_ALIASING, MAX_RESIDUAL_FRACTION = 6, 0.03, 0.5


class CounterEvidence(msgspec.Struct, array_like=True, frozen=True):
    is_counter: bool = False
    increase_count: int = 0  # Since the last decrease that was no reset.


def mark_valid_changes(values: FloatArray) -> NDArray[np.bool_]:
    """Mark the changes that are neither a wrap nor a reset.

    The first increase after one is left out too, because a failed reading such as 0 looks like a reset.
    """
    signs = np.sign(np.diff(values))
    last_changes = np.maximum.accumulate(np.where(signs != 0, np.arange(len(signs)), 0))
    is_reset = signs[last_changes] < 0
    return np.asarray(~is_reset & ~np.append(False, is_reset[:-1])[: len(signs)])


def _remove_frequent_wraps(values: FloatArray) -> FloatArray:
    """Return `values` without their wraps, if those are as frequent as the decreases of a gauge.

    The increases then have one size and the decreases another, which differ by the modulus. This only serves
    the recognition: resets at fixed times look the same, and removing those would cancel a push's effect.
    """
    changes = np.diff(values)
    is_wrap = changes < 0
    if len(changes) < MIN_WRAP_READING_COUNT or not MIN_WRAP_FRACTION < is_wrap.mean() < 1:
        return values
    if values.min() < 0 or values.max() > np.ptp(changes):  # An ordinary gauge needs no medians.
        return values
    usual = np.median(changes[~is_wrap])
    modulus = usual - np.median(changes[is_wrap])
    changes = changes + modulus * is_wrap
    is_regular = np.abs(changes - usual) < MAX_WRAP_DEVIATION * min(usual, modulus - usual)
    if is_regular.mean() < MIN_REGULAR_FRACTION or np.ptp(values) < MIN_RANGE_FRACTION * modulus:
        return values
    return np.append(values[0], changes).cumsum()


def update_counter_evidence(known: CounterEvidence, values: FloatArray) -> CounterEvidence:
    """Return the evidence after one hold with the finite `values`."""
    values = _remove_frequent_wraps(values)
    changes = np.diff(values)
    increases, decreased = changes[changes > 0], values[1:][changes < 0]
    if not known.is_counter and len(decreased) > MAX_REGULAR_RESET_FRACTION * len(increases):
        return CounterEvidence(False, min(known.increase_count, 0))  # An ordinary gauge needs no quantiles.
    small, usual = np.quantile(increases, (0.1, 0.5)) if len(increases) else (0.0, 0.0)
    reset_count = int((np.abs(decreased) <= MAX_RESET_INCREASES * usual).sum())
    max_count = len(increases) * (MAX_REGULAR_RESET_FRACTION if 2 * small > usual else MAX_RESET_FRACTION)
    decrease_count = len(decreased) - reset_count * (reset_count <= 1 + max_count)
    if known.is_counter:
        is_refuted = decrease_count > 1 + MAX_DECREASE_FRACTION * len(changes)
        return CounterEvidence(False, -PENALTY_INCREASE_COUNT) if is_refuted else known
    if decrease_count or len(decreased) > max_count:
        return CounterEvidence(False, min(known.increase_count, 0))
    count = known.increase_count + len(increases)
    return CounterEvidence(count >= MIN_INCREASE_COUNT, count)


def _find_counted_seconds(
    times: FloatArray, changes: FloatArray, is_valid: NDArray[np.bool_], usual_interval: float
) -> FloatArray:
    """Return the time in which each change was counted; 0 if the source was not updated.

    A source that is published on its own clock does not count during the jitter of a reading, and shows a
    varying number of its periods in each. That pattern is fitted by the times, so it absorbs no push.
    """
    intervals = np.diff(times)
    local_changes, local_seconds = (uniform_filter1d(x, LOCAL_COUNT) for x in (changes, intervals * is_valid))
    local_rates = is_valid * local_changes / np.maximum(local_seconds, 1e-9)

    def sum_residuals(seconds: FloatArray) -> FloatArray:
        return np.asarray(np.abs(changes - seconds * local_rates).sum(axis=-1))

    # Nine digits keep the rounding errors of the times from hiding a lattice.
    seconds = np.full(len(changes), float(f"{usual_interval:.9g}"))
    spreads = [np.abs(np.diff((changes / x)[is_valid])).sum() for x in (seconds, intervals)]
    seconds = intervals if spreads[1] < 0.9 * spreads[0] else seconds
    if np.count_nonzero(changes) < MIN_UPDATE_COUNT or sum_residuals(seconds) < MIN_ALIASING * changes.sum():
        return seconds
    periods = float(f"{usual_interval:.2g}") * _PERIOD_RATIOS[:, None, None]
    candidates = periods * np.diff(np.floor((times - times[0]) / periods + _PHASES[:, None]))
    candidates = candidates.reshape(-1, len(changes))
    best = candidates[sum_residuals(candidates).argmin()]
    return best if sum_residuals(best) < MAX_RESIDUAL_FRACTION * sum_residuals(seconds) else seconds


def _compute_changes(values: FloatArray) -> FloatArray:
    """Return the differences of finite `values`, without the digits that their rounding errors determine.

    Equal steps of a decimal counter would otherwise differ, which hides the quantum of its rate.
    """
    error = 4 * np.spacing(np.abs(values).max(initial=1.0))
    return np.round(np.diff(values), max(int(-np.log10(error)), 0))


def compute_rates(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the increase per second before each reading, or NaN where it is unknown."""
    rates, changes, intervals = np.full(len(values), np.nan), _compute_changes(values), np.diff(times)
    if len(changes):
        usual_interval = float(np.median(intervals))
        is_valid = mark_valid_changes(values) & (intervals < MAX_INTERVAL_RATIO * usual_interval)
        seconds = _find_counted_seconds(times, changes * is_valid, is_valid, usual_interval)
        is_valid &= seconds > 0
        rates[1:][is_valid] = changes[is_valid] / seconds[is_valid]
    return rates


def unwrap_counter(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the readings without their wraps and resets, across which the usual rate continues."""
    changes, intervals, is_valid = np.diff(values), np.diff(times), mark_valid_changes(values)
    if is_valid.all():
        return values
    rate = np.median((changes / intervals)[is_valid]) if is_valid.any() else 0.0
    return np.append(values[0], np.where(is_valid, changes, rate * intervals)).cumsum()
