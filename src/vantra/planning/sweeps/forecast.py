"""What a component of a running sweep is expected to take yet."""

import math
from typing import NamedTuple

from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.workload import Workload

# The fraction of the pairs that is open falls like these powers of the remaining fractions of the duration
# and of the held time: the last rounds hold few loops. See journal/sweep-deadline.md.
DURATION_EXPONENT = 5
HELD_TIME_EXPONENT = 1
# The first rounds gather evidence on many pairs but decide few, so less progress is not extrapolated.
MIN_CLOSED_FRACTION = 0.1


class Forecast(NamedTuple):
    active_seconds: float
    held_seconds: float


def forecast_completion(
    workload: Workload, effort: ComponentEffort, active_seconds: float, previous: Forecast | None
) -> Forecast | None:
    """Extrapolate the progress so far. The last sweep's totals, `previous`, weigh less as it grows.

    Returns None while there is neither.
    """
    fraction = workload.open_count / max(effort.peak_open_count, 1)
    has_progress = fraction <= 1 - MIN_CLOSED_FRACTION and effort.held_seconds > 0
    if not (has_progress or previous):
        return None

    def estimate_remainder(spent: float, previous_total: float | None, exponent: int) -> float:
        remaining_fraction = math.pow(fraction, 1 / exponent) if has_progress else 1.0
        total = spent / (1 - remaining_fraction) if has_progress else 0.0
        if previous_total:
            total = math.pow(previous_total, remaining_fraction) * math.pow(total, 1 - remaining_fraction)
        return total - spent

    previous_seconds, previous_held_seconds = previous or (None, None)
    return Forecast(
        max(
            estimate_remainder(active_seconds, previous_seconds, DURATION_EXPONENT), workload.duration_seconds
        ),
        max(
            estimate_remainder(effort.held_seconds, previous_held_seconds, HELD_TIME_EXPONENT),
            workload.hold_seconds,
        ),
    )
