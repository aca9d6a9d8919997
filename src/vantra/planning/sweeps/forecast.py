"""What a component of a running sweep is expected to take yet. See journal/sweep-forecast.md."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from vantra.fleet.model import Settings
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.ledger import DAY_SECONDS
from vantra.planning.sweeps.workload import Workload

# A request is sized to decide its test about half of the time, so it stands for this many in all.
REQUESTS_PER_TEST = 2.0
# The next two are fitted. The fraction of the time between rests in which the busiest resource has a push.
RESOURCE_UTILIZATION = 0.8
# Later pushes have fewer receivers, so a held limit allows this many times more of them at once than so far.
CONCURRENCY_GROWTH = 4 / 3


class Forecast(NamedTuple):
    active_seconds: float
    held_seconds: float


class DurationBounds(NamedTuple):
    """The remaining active time under each of the limits by itself."""

    resource_seconds: float  # One sender at a time pushes on the busiest resource, and not during rests.
    fleet_seconds: float  # Under a fleet-wide limit, as many senders push at a time as so far.
    daily_limit_seconds: float  # Under `max_pushes_per_day`.


@dataclass
class OverrunFilter:
    """Discards a forecast beyond the deadline that lasts for one round, as an overestimated noise does."""

    _push_seconds: float = -1.0  # Of the effort, which identifies the round of `_current`.
    _current: float = math.inf
    _previous: float = math.inf

    def filter_end(self, end_seconds: float, effort: ComponentEffort, deadline_seconds: float) -> float:
        """Return the previous round's end if only `end_seconds` exceeds `deadline_seconds`."""
        if effort.push_seconds != self._push_seconds:
            self._push_seconds, self._previous = effort.push_seconds, self._current
        self._current = end_seconds
        return self._previous if self._previous <= deadline_seconds < end_seconds else end_seconds


def compute_duration_bounds(
    workload: Workload, effort: ComponentEffort, active_seconds: float, settings: Settings
) -> DurationBounds:
    if (load := workload.push_load) is None:
        return DurationBounds(0.0, 0.0, 0.0)
    duty_cycle = settings.max_hold_seconds / (settings.max_hold_seconds + settings.min_rest_seconds)
    is_limited = (settings.max_held_fraction < 1 or settings.max_concurrent_pushes) and effort.push_seconds
    push_count = effort.push_seconds / active_seconds if is_limited and active_seconds else math.inf
    push_count *= CONCURRENCY_GROWTH if settings.max_held_fraction < 1 else 1.0
    return DurationBounds(
        REQUESTS_PER_TEST * load.resource_seconds / (RESOURCE_UTILIZATION * duty_cycle),
        REQUESTS_PER_TEST * load.total_seconds / push_count,
        math.floor(REQUESTS_PER_TEST * load.day_count) * DAY_SECONDS,
    )


def forecast_completion(
    workload: Workload,
    effort: ComponentEffort,
    active_seconds: float,
    bounds: DurationBounds,
    previous: Forecast | None,
) -> Forecast | None:
    """The last sweep's totals, `previous`, weigh as much as the fraction of the pairs that is still open.

    Returns None without them until a round has measured the channels' noise.
    """
    if workload.push_load is None:  # The workload of a diagnosis includes its later requests.
        return Forecast(workload.duration_seconds, workload.hold_seconds)
    if not (effort.held_seconds or previous):
        return None
    weight = workload.open_count / max(effort.peak_open_count, 1)

    def combine_estimates(estimate: float, previous_total: float, spent: float) -> float:
        if previous_total <= spent or not estimate:
            return max(estimate, previous_total - spent)
        return math.pow(previous_total - spent, weight) * math.pow(estimate, 1 - weight)

    previous_seconds, previous_held_seconds = previous or (0.0, 0.0)
    # As many loops hold for each push as so far.
    held_seconds = workload.push_load.total_seconds * effort.held_seconds / (effort.push_seconds or math.inf)
    return Forecast(
        max(combine_estimates(max(bounds), previous_seconds, active_seconds), workload.duration_seconds),
        max(
            combine_estimates(held_seconds, previous_held_seconds, effort.held_seconds), workload.hold_seconds
        ),
    )
