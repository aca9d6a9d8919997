"""A sweep's active time, which excludes pauses, stops and blackouts."""

import itertools
import math
from collections.abc import Iterator

from msgspec.structs import replace

from vantra.planning.sweep_calendar import SweepCalendar
from vantra.protocol.sweeps import SweepProgress

MAX_SEARCHED_WINDOW_COUNT = 400


def count_active_seconds(calendar: SweepCalendar, start: float, end: float) -> float:
    """Return the time from `start` to `end` that is outside of blackouts."""
    return math.fsum(last - first for first, last in iterate_active_intervals(calendar, start, end))


def advance_progress(progress: SweepProgress, calendar: SweepCalendar, now: float) -> SweepProgress:
    """Count the time until `now` under `calendar`, so that a later calendar does not apply to it."""
    if progress.counted_at is None or progress.counted_at >= now:
        return progress
    seconds = count_active_seconds(calendar, progress.counted_at, now)
    return replace(progress, active_seconds=progress.active_seconds + seconds, counted_at=now)


def iterate_active_intervals(
    calendar: SweepCalendar, start: float, end: float
) -> Iterator[tuple[float, float]]:
    """Yield the intervals from `start` to `end` that are outside of blackouts."""
    for first, last in _iterate_windows(calendar, start):
        if first >= end:
            return
        yield first, min(last, end)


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
