"""A sweep's active time, which excludes pauses, stops and blackouts, and the forecast of its end."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

from vantra.planning.sweeps.calendar import SweepCalendar
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.workload import Workload

MAX_SEARCHED_WINDOW_COUNT = 400


class Forecast(NamedTuple):
    """What a component still needs."""

    active_seconds: float
    held_seconds: float


def count_active_seconds(calendar: SweepCalendar, start: float, end: float) -> float:
    """Return the time from `start` to `end` that is outside of blackouts."""
    windows = itertools.takewhile(lambda window: window[0] < end, _iterate_windows(calendar, start))
    return math.fsum(min(window_end, end) - window_start for window_start, window_end in windows)


def add_active_seconds(calendar: SweepCalendar, start: float, seconds: float) -> float | None:
    """Return the time at which `seconds` outside of blackouts have passed, or None if that is too distant."""
    windows = itertools.islice(_iterate_windows(calendar, start), MAX_SEARCHED_WINDOW_COUNT)
    for window_start, window_end in windows:
        if window_start + seconds <= window_end:
            return window_start + seconds
        seconds -= window_end - window_start
    return None


def _iterate_windows(calendar: SweepCalendar, start: float) -> Iterator[tuple[float, float]]:
    while start < math.inf and (window := calendar.find_window(start)):
        yield window
        start = window[1]


def forecast_completion(workload: Workload, effort: ComponentEffort, active_seconds: float) -> Forecast:
    """Scale the lower bounds of `workload` by what the work done in `active_seconds` has cost."""
    return Forecast(
        _extrapolate_cost(active_seconds, workload.duration_seconds, effort.peak_duration_seconds),
        _extrapolate_cost(effort.held_seconds, workload.hold_seconds, effort.peak_hold_seconds),
    )


def _extrapolate_cost(spent: float, remaining_bound: float, peak_bound: float) -> float:
    return remaining_bound * (spent + remaining_bound) / peak_bound if peak_bound else 0.0
