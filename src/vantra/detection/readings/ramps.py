"""Recognize a level that has ramped to a limit, such as a tank that has filled.

The evidence is separate from the segments, which are discarded if such a ramp is taken for a counter.
"""

import msgspec
import numpy as np
from msgspec.structs import replace

from vantra.experiment.lag import FloatArray

PART_COUNT, MIN_READING_COUNT = 4, 12  # Of a hold. Its rate is the median of those between its parts.
MIN_PART_FRACTION = 0.2  # Of that rate, between any two parts of a ramp.
# Of a ramp's rate: the least change of the level since the previous hold. A transient restarts in each hold.
MIN_CONTINUED_FRACTION = 1 / 3
MAX_CONSTANT_FRACTION = 1 / 8  # Of the ramp's rate, in a hold at the limit.


class Trend(msgspec.Struct, array_like=True, frozen=True):
    """One hold's readings."""

    time: float
    level: float
    rate: float  # Per second.


class RampEvidence(msgspec.Struct, array_like=True, frozen=True):
    previous: Trend | None = None
    ramp: Trend | None = None  # Its last hold, with the largest rate of any.
    # The service times of the first and the last reading in the consecutive holds at the limit.
    limit_span: tuple[float, float] | None = None


def update_ramp_evidence(known: RampEvidence, times: FloatArray, values: FloatArray) -> RampEvidence:
    """Return the evidence after one hold with the finite `values`."""
    if len(values) < MIN_READING_COUNT:
        return known
    length = len(values) // PART_COUNT
    parts = np.sort(np.array([times, values])[:, -PART_COUNT * length :].reshape(2, PART_COUNT, length))
    part_times, levels = parts[:, :, length // 2]
    rates, (previous, ramp) = (np.diff(levels) / np.diff(part_times)).tolist(), (known.previous, known.ramp)
    trend = Trend(float(part_times.mean()), float(levels.mean()), rate := sorted(rates)[1])
    if ramp and abs(rate) < MAX_CONSTANT_FRACTION * abs(ramp.rate):
        span = known.limit_span[0] if known.limit_span else float(times[0]), float(times[-1])
        return RampEvidence(trend, ramp, span if ramp.rate * (trend.level - ramp.level) > 0 else None)
    if (
        previous
        and previous.rate * rate > 0
        and all(x / rate > MIN_PART_FRACTION for x in rates)
        and (trend.level - previous.level) / rate > MIN_CONTINUED_FRACTION * (trend.time - previous.time)
    ):
        ramp = replace(trend, rate=ramp.rate) if ramp and ramp.rate / rate > 1 else trend
    return RampEvidence(trend, ramp)
