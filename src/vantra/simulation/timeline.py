"""The holds and pushes in a plant's actuation rows, as intervals."""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Sequence
from operator import attrgetter

from vantra.simulation.run_record import ActuationRow, FaultRow

CRASH_KINDS = ("crash", "state_loss")

Interval = tuple[float, float]
Intervals = defaultdict[str, list[Interval]]  # By loop id, sorted and disjoint.


class Timeline:
    """An interval that is unfinished ends with the last row."""

    def __init__(self, actuations: Iterable[ActuationRow], faults: Iterable[FaultRow]) -> None:
        self.rows = sorted(actuations, key=attrgetter("time"))
        self.holds = self._build_intervals("hold", "push")
        self.neutrals = self._build_intervals("hold")
        self.pushes = self._build_intervals("push")
        self.token_spans = self._build_token_spans()
        self.outages: Intervals = defaultdict(list)  # While the loop's process is stopped.
        for fault in sorted(faults, key=attrgetter("start")):
            if fault.kind in ("pause", *CRASH_KINDS):
                self.outages[fault.target].append((fault.start, fault.end))

    def _build_intervals(self, *modes: str) -> Intervals:
        intervals: Intervals = defaultdict(list)
        starts: dict[str, float] = {}
        for row in self.rows:
            if row.mode in modes:
                starts.setdefault(row.loop, row.time)
            elif row.loop in starts:
                intervals[row.loop].append((starts.pop(row.loop), row.time))
        for loop_id, start in starts.items():
            intervals[loop_id].append((start, self.rows[-1].time))
        return intervals

    def _build_token_spans(self) -> dict[tuple[str, int], Interval]:
        """Map (sender, token) to the span from its first push to the end of its last."""
        spans: dict[tuple[str, int], Interval] = {}
        active: dict[str, tuple[str, int]] = {}
        for row in self.rows:
            if key := active.pop(row.loop, None):
                spans[key] = (spans[key][0], row.time)
            if row.mode == "push" and row.token is not None:
                key = active[row.loop] = (row.loop, row.token)
                spans[key] = (spans.get(key, (row.time,))[0], math.inf)
        return spans


def is_covered(intervals: Sequence[Interval], start: float, end: float) -> bool:
    """Return whether one of the sorted, disjoint `intervals` contains `start` to `end`."""
    index = bisect(intervals, (start, math.inf)) - 1
    return index >= 0 and intervals[index][1] >= end


def has_overlap(intervals: Sequence[Interval], start: float, end: float) -> bool:
    """Return whether one of the sorted, disjoint `intervals` overlaps `start` to `end`."""
    index = bisect(intervals, (end, -math.inf)) - 1
    return index >= 0 and intervals[index][1] > start


def count_overlaps(intervals: Iterable[Interval]) -> int:
    """Return the number of intervals that start before an earlier one has ended."""
    overlap_count, latest_end = 0, -math.inf
    for start, end in sorted(intervals):
        overlap_count += start < latest_end
        latest_end = max(latest_end, end)
    return overlap_count


def compute_peak_concurrency(intervals: Iterable[Interval]) -> int:
    count = peak_count = 0
    for _, change in sorted(edge for start, end in intervals for edge in ((start, 1), (end, -1))):
        count += change
        peak_count = max(peak_count, count)
    return peak_count
