"""The weekly schedule and blackout windows of a policy. Times are service time."""

import bisect
import itertools
import math
import re
from collections.abc import Collection, Iterator, Sequence
from datetime import UTC, date, datetime, time, timedelta
from typing import get_args
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError, available_timezones

from vantra.protocol.sweeps import Blackout, DailyInterval, SweepPolicy, Weekday
from vantra.protocol.verdicts import DAY_SECONDS

# Each scheduled sweep avoids the times of day of this many before it. Any 4 in a row then start 6 hours
# apart, so one of them starts in any 8 hours of the day, with at least 2 of those left.
AVOIDED_START_COUNT = 3
START_STEP_SECONDS = 3600
MAX_BLACKOUTS = 200
MAX_MEASUREMENT_INTERVALS = 12

_WEEKDAYS: tuple[str, ...] = get_args(Weekday)
_TIME_PATTERN = re.compile(r"([01]?[0-9]|2[0-3]):([0-5][0-9])")
# A blackout ends by then, so that the search for the windows after it stays within the range of `date`.
_MAX_UNIX_TIME = datetime(9000, 1, 1, tzinfo=UTC).timestamp()
_SEARCH_DAYS = 15  # Covers every weekly window twice, and so also a change of the UTC offset.


def normalize_timezone(name: str) -> str:
    """Return the IANA name that equals `name` apart from letter case, or else `name`."""
    return next((zone for zone in available_timezones() if zone.casefold() == name.casefold()), name)


class SweepCalendar:
    """The constructor raises `ValueError` for an invalid time zone, schedule or blackout."""

    def __init__(
        self, policy: SweepPolicy, unix_offset: float = 0.0, measurement_hours: Sequence[DailyInterval] = ()
    ) -> None:
        """`unix_offset` is service time minus Unix time. Outside `measurement_hours` is a blackout."""
        self._unix_offset = unix_offset
        try:
            self._zone = ZoneInfo(policy.timezone)
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise ValueError(
                f"timezone is {policy.timezone!r}: must be an IANA name such as 'Europe/Berlin'"
            ) from None
        if len(policy.blackouts) > MAX_BLACKOUTS:
            raise ValueError(f"blackouts has {len(policy.blackouts)} entries: the limit is {MAX_BLACKOUTS}")
        schedule = policy.schedule
        self._schedule = (schedule.weekday, _parse_time("schedule.time", schedule.time)) if schedule else None
        self._weekly: list[tuple[Collection[str], time, time]] = []
        self._single: list[tuple[float, float]] = []
        for index, blackout in enumerate(policy.blackouts):
            self._add_blackout(f"blackouts[{index}]", blackout)
        self._weekly += ((_WEEKDAYS, *gap) for gap in _list_daily_gaps(measurement_hours))

    @property
    def has_blackouts(self) -> bool:
        return bool(self._weekly or self._single)

    def find_next_start(self, after: float) -> float | None:
        """Return the first time of the weekly schedule later than `after`, or None without a schedule."""
        if self._schedule is None:
            return None
        weekday, time_of_day = self._schedule
        starts = (
            datetime.combine(day, time_of_day, self._zone).timestamp() + self._unix_offset
            for day in self._iterate_days(after, [weekday])
        )
        return next(start for start in starts if start > after)

    def find_varied_start(
        self, after: float, earliest: float, previous: Sequence[float], not_before: float = 0.0
    ) -> float | None:
        """Return the first result of `vary_start` from `earliest` on, for a weekly time after `after`."""
        start = self.find_next_start(max(after, earliest - DAY_SECONDS))
        while start is not None and self.vary_start(start, previous, not_before) < earliest:
            start = self.find_next_start(start)
        return start and self.vary_start(start, previous, not_before)

    def vary_start(self, start: float, previous: Sequence[float], not_before: float = 0.0) -> float:
        """Return the time in the day from `start` whose time of day is farthest from all of `previous`.

        If `not_before` is in that day, only the times from then on are considered.
        """

        def count_distance_steps(time: float) -> int:
            seconds = min(abs(math.remainder(time - other, DAY_SECONDS)) for other in previous)
            return round(seconds / START_STEP_SECONDS)

        times = [start + seconds for seconds in range(0, DAY_SECONDS, START_STEP_SECONDS) if previous]
        first = not_before if start < not_before < start + DAY_SECONDS else start
        times = sorted((x for x in times if x >= first), key=count_distance_steps, reverse=True)
        return next((x for x in times if not self.has_blackout(x, x + START_STEP_SECONDS)), first)

    def find_window(self, earliest: float, min_seconds: float = 0.0) -> tuple[float, float] | None:
        """Return the first interval from `earliest` on that has no blackout and exceeds `min_seconds`.

        Returns None if the weekly blackouts leave no such interval.
        """
        while window := _find_gap(self._list_weekly_intervals(earliest), earliest, min_seconds):
            if self._weekly and window[1] == math.inf:
                break  # This is only the end of the searched days.
            start, end = _find_gap(self._single, window[0], min_seconds)
            if start == window[0]:
                return start, min(end, window[1])
            earliest = start
        return None

    def has_blackout(self, start: float, end: float) -> bool:
        window = self.find_window(start)
        return window is None or window[0] > start or window[1] < end

    def _add_blackout(self, field: str, blackout: Blackout) -> None:
        if len(blackout.start) <= len("HH:MM"):
            times = _parse_time(f"{field}.start", blackout.start), _parse_time(f"{field}.end", blackout.end)
            self._weekly.append((blackout.weekdays or _WEEKDAYS, *times))
            return
        start, end = self._convert_interval(
            _parse_datetime(f"{field}.start", blackout.start), _parse_datetime(f"{field}.end", blackout.end)
        )
        if end <= start:
            raise ValueError(f"{field}.end is {blackout.end!r}: must be after start ({blackout.start!r})")
        if blackout.weekdays:
            raise ValueError(
                f"{field}.weekdays is {list(blackout.weekdays)}: must be empty if start has a date"
            )
        self._single.append((min(start, _MAX_UNIX_TIME), min(end, _MAX_UNIX_TIME)))

    def _list_weekly_intervals(self, around: float) -> list[tuple[float, float]]:
        intervals = (
            self._convert_interval(
                datetime.combine(day, start), datetime.combine(day + timedelta(end <= start), end)
            )
            for weekdays, start, end in self._weekly
            for day in self._iterate_days(around, weekdays)
        )
        return [(start, end) for start, end in intervals if start < end]

    def _iterate_days(self, around: float, weekdays: Collection[str]) -> Iterator[date]:
        today = datetime.fromtimestamp(around - self._unix_offset, self._zone).date()
        days = (today + timedelta(offset) for offset in range(-1, _SEARCH_DAYS))
        return (day for day in days if _WEEKDAYS[day.weekday()] in weekdays)

    def _convert_interval(self, start: datetime, end: datetime) -> tuple[float, float]:
        """Return the shortest interval that has every instant whose local time is from `start` to `end`."""
        first, last = self._list_unix_times(start)[0], self._list_unix_times(end)[-1]
        return first + self._unix_offset, last + self._unix_offset

    def _list_unix_times(self, local: datetime) -> list[float]:
        """Return the first and last time at which the clock shows `local`, or when it skips `local`."""
        zone = local.tzinfo or self._zone
        first, last = (local.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
        if first <= last:
            return [first, last]
        seconds = range(int(last), int(first) + 1)
        index = bisect.bisect_left(
            seconds, local, key=lambda second: datetime.fromtimestamp(second, zone).replace(tzinfo=None)
        )
        return [seconds[index]]


def _list_daily_gaps(intervals: Sequence[DailyInterval]) -> list[tuple[time, time]]:
    """Return the times of day that none of `intervals` covers; none if there is no interval."""
    if len(intervals) > MAX_MEASUREMENT_INTERVALS:
        raise ValueError(
            f"measurement_hours has {len(intervals)} entries: the limit is {MAX_MEASUREMENT_INTERVALS}"
        )
    spans = []
    for index, interval in enumerate(intervals):
        field = f"measurement_hours[{index}]"
        start, end = _parse_time(f"{field}.start", interval.start), _parse_time(f"{field}.end", interval.end)
        if start == end:
            raise ValueError(f"{field}.end is {interval.end!r}: must differ from start")
        spans.append((start, end))
    boundaries = sorted({boundary for span in spans for boundary in span})
    return [
        (first, last)
        for first, last in itertools.pairwise(boundaries + boundaries[:1])
        if not any(start <= first < end if start < end else not end <= first < start for start, end in spans)
    ]


def _parse_datetime(field: str, text: str) -> datetime:
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        raise ValueError(
            f"{field} is {text!r}: start and end must both be HH:MM, "
            "or both be ISO 8601 dates and times such as '2030-12-24T18:00'"
        ) from None


def _parse_time(field: str, text: str) -> time:
    if not (match := _TIME_PATTERN.fullmatch(text)):
        raise ValueError(f"{field} is {text!r}: must be HH:MM, from 00:00 to 23:59")
    return time(int(match[1]), int(match[2]))


def _find_gap(
    intervals: list[tuple[float, float]], earliest: float, min_seconds: float
) -> tuple[float, float]:
    for start, end in sorted(intervals):
        if start - earliest > min_seconds:
            return earliest, start
        earliest = max(earliest, end)
    return earliest, math.inf
