"""Decides whether a reading of the parameters confirms a write. Pure functions."""

import math
from collections.abc import Collection

from vantra.fleet.model import Parameter

# A reading may be off by this fraction of the parameter's range,
RANGE_TOLERANCE = 0.02
# but by no more than this fraction of the distance from neutral to the extreme on the target's side.
SPAN_TOLERANCE = 1 / 8
# An actuator may round `low`, `neutral` or `high` by this fraction of that distance. The result is then
# twice as close to the level as to the next one.
MAX_LEVEL_ROUNDING = 1 / 3


def compute_span(parameter: Parameter, target: float) -> float:
    """Return the distance from neutral to the extreme on the side of `target`; at neutral, the shorter."""
    spans = [span for level in (parameter.low, parameter.high) if (span := level - parameter.neutral)]
    same_side = [span for span in spans if span * (target - parameter.neutral) > 0]
    return min(map(abs, same_side or spans), default=0.0)


def compute_tolerance(parameter: Parameter, target: float) -> float:
    """Return the noise that a reading of `target` may have."""
    range_tolerance = RANGE_TOLERANCE * abs(parameter.high - parameter.low)
    return min(range_tolerance, SPAN_TOLERANCE * compute_span(parameter, target))


def is_plausible_rounding(parameter: Parameter, target: float, reading: float) -> bool:
    """Return whether an actuator that repeats `reading` for `target` may be rounding, and not failing.

    The owner chose the declared levels for this actuator. Any other target may be anywhere between two steps.
    """
    margin = MAX_LEVEL_ROUNDING * compute_span(parameter, target)
    if target in (parameter.low, parameter.neutral, parameter.high):
        return abs(reading - target) <= margin
    levels = (parameter.low, parameter.neutral, parameter.high)
    lower = max((level for level in levels if level < target), default=target)
    upper = min((level for level in levels if level > target), default=target)
    return (
        lower - MAX_LEVEL_ROUNDING * compute_span(parameter, lower)
        <= reading
        <= upper + MAX_LEVEL_ROUNDING * compute_span(parameter, upper)
    )


def is_clamped(
    parameter: Parameter, target: float, reading: float, settled_readings: Collection[float]
) -> bool:
    """Return whether `reading` falls short of the extreme `target` by more than rounding explains.

    Rounding loses less than one step, and all `settled_readings` are whole steps from `reading`.
    """
    if target not in (parameter.low, parameter.high):
        return False
    span = abs(target - parameter.neutral)
    shortfall = span - abs(reading - parameter.neutral)
    if shortfall <= SPAN_TOLERANCE * span:  # This also admits uneven steps, such as a frequency table's.
        return False
    tolerance = compute_tolerance(parameter, target)
    distances = [distance for other in settled_readings if (distance := abs(other - reading)) > tolerance]
    min_distance = min([*distances, 2 * span])
    steps = (min_distance / count for count in range(1, math.ceil(round(min_distance / shortfall, 9))))
    return not any(all(abs(math.remainder(x, step)) <= tolerance for x in distances) for step in steps)
