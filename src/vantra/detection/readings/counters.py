"""Recognize a cumulative counter, and convert its readings to rates.

A push changes a counter's rate and never its value, so the model and the rules see only the rates. Each is
the increase within `HORIZON_TRIALS`, which keeps every size in the channel's unit.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import compute_midpoint
from vantra.experiment.lag import FloatArray

# The increases without a decrease from which an undeclared channel is a counter. Noise and own pushes both
# lower a gauge.
MIN_INCREASE_COUNT = 40
# After a wrong recognition, this many more are needed, since each change discards the channel's readings.
PENALTY_INCREASE_COUNT = 2000
MAX_DECREASE_FRACTION = 0.02  # Of a recognized counter's changes in one hold, beyond the first decrease.
MAX_RESET_FRACTION = 0.15  # Of the increases. A channel that returns to 0 more often switches on and off.
MAX_RESET_INCREASES = 2.0  # A reset leaves at most this multiple of the usual increase.
MAX_INTERVAL_RATIO = 1.5  # To the usual interval. The mean rate over a gap would blur the edges within it.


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


def update_counter_evidence(known: CounterEvidence, values: FloatArray) -> CounterEvidence:
    """Return the evidence after one hold with the finite `values`."""
    changes = np.diff(values)
    increases, decreased = changes[changes > 0], values[1:][changes < 0]
    max_value = MAX_RESET_INCREASES * compute_midpoint(increases) if len(increases) else 0.0
    reset_count = int((np.abs(decreased) <= max_value).sum())
    decrease_count = len(decreased) - reset_count * (reset_count <= 1 + MAX_RESET_FRACTION * len(increases))
    if known.is_counter:
        is_refuted = decrease_count > 1 + MAX_DECREASE_FRACTION * len(changes)
        return CounterEvidence(False, -PENALTY_INCREASE_COUNT) if is_refuted else known
    if decrease_count or len(decreased) > MAX_RESET_FRACTION * len(increases):
        return CounterEvidence(False, min(known.increase_count, 0))
    count = known.increase_count + len(increases)
    return CounterEvidence(count >= MIN_INCREASE_COUNT, count)


def compute_rates(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the increase per second before each reading, or NaN where it is unknown."""
    rates, changes, intervals = np.full(len(values), np.nan), np.diff(values), np.diff(times)
    if len(changes):
        usual_interval = float(np.median(intervals))
        is_valid = mark_valid_changes(values) & (intervals < MAX_INTERVAL_RATIO * usual_interval)
        # A source that is updated on its own clock does not count during the jitter of a reading. Nine digits
        # keep the rounding errors of the times from hiding a lattice.
        candidates = changes / float(f"{usual_interval:.9g}"), changes / intervals
        spreads = [np.abs(np.diff(x[is_valid])).sum() for x in candidates]
        rates[1:][is_valid] = candidates[int(spreads[1] < 0.9 * spreads[0])][is_valid]
    return rates


def unwrap_counter(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the readings without their wraps and resets, across which the usual rate continues."""
    changes, intervals, is_valid = np.diff(values), np.diff(times), mark_valid_changes(values)
    if is_valid.all():
        return values
    rate = np.median((changes / intervals)[is_valid]) if is_valid.any() else 0.0
    return np.append(values[0], np.where(is_valid, changes, rate * intervals)).cumsum()
