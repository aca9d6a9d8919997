"""What was in force on the actuators, as intervals."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from verification.records import Actuation


class Interval(NamedTuple):
    start: float
    end: float  # Infinite if the log ends first.


class Push(NamedTuple):
    start: float
    end: float
    loop: str
    token: int


class PlantLog:
    """Every list is sorted by time."""

    def __init__(self, actuations: Iterable[Actuation]) -> None:
        self.actuations = sorted(actuations, key=lambda row: row.time)
        self.holds: defaultdict[str, list[Interval]] = defaultdict(list)  # At neutral or pushing.
        self.neutral_intervals: defaultdict[str, list[Interval]] = defaultdict(list)
        self.pushes: list[Push] = []
        current: dict[str, Actuation] = {}
        for row in self.actuations:
            if row.loop in current:
                self._add_interval(current[row.loop], row.time)
            current[row.loop] = row
        for row in current.values():
            self._add_interval(row, math.inf)
        self.pushes.sort()
        self.pushes_by_lease: defaultdict[tuple[str, int], list[Push]] = defaultdict(list)
        for push in self.pushes:
            self.pushes_by_lease[push.loop, push.token].append(push)

    def _add_interval(self, row: Actuation, end: float) -> None:
        if row.mode != "optimize":
            _merge_interval(self.holds[row.loop], row.time, end)
        if row.mode == "hold":
            _merge_interval(self.neutral_intervals[row.loop], row.time, end)
        if row.mode == "push":
            self.pushes.append(Push(row.time, end, row.loop, row.token or 0))


def _merge_interval(intervals: list[Interval], start: float, end: float) -> None:
    if intervals and intervals[-1].end == start:
        start = intervals.pop().start
    intervals.append(Interval(start, end))


def is_covered(intervals: Sequence[Interval], start: float, end: float) -> bool:
    """Return whether one of the sorted, disjoint `intervals` contains `start` to `end`."""
    index = bisect.bisect(intervals, (start, math.inf)) - 1
    return index >= 0 and intervals[index].end >= end
