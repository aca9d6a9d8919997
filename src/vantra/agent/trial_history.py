"""The parameters that were in force on the loop, apart from its pushes. Times are local."""

import bisect
import math
from array import array
from collections.abc import Mapping

from vantra.agent.context import Context
from vantra.fleet.positions import compute_position
from vantra.protocol.records import TrialLog

# Kept although no report needs them yet, because a window may start before its assignment arrives.
RECENT_ENTRY_COUNT = 256
# Entries that together last less than this many trials are averaged, which bounds a fast tuner's log.
RESOLUTION_TRIALS = 0.25


class TrialHistory:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.reported_names: set[str] = set()  # The parameters whose changes the tuner reports.
        self.needed_since = math.inf  # The start of the earliest window that is still to be reported.
        self._times = array("d")
        self._columns: dict[str, array[float]] = {}

    def append_entry(self, time: float, values: Mapping[str, float]) -> None:
        """Record that `values` took effect at `time`. Other parameters are unchanged, and NaN is unknown."""
        times, columns = self._times, self._columns
        for name in values.keys() - columns.keys():
            columns[name] = array("d", [math.nan] * len(times))
        if not times or time > times[-1]:
            if times and all(columns[name][-1] == value for name, value in values.items()):
                return
            self._compact_entries(time)
            times.append(time)
            for column in columns.values():
                column.append(column[-1] if column else math.nan)
        for name, value in values.items():
            columns[name][-1] = value

    def append_trial(self, time: float, values: Mapping[str, float]) -> None:
        self.reported_names.update(values)
        self.append_entry(time, values)

    def append_unknown_entry(self, time: float) -> None:
        self.append_entry(time, dict.fromkeys(self._columns, math.nan))

    def clear(self) -> None:
        del self._times[:]
        self._columns.clear()

    def build_log(self, start: float, end: float) -> TrialLog:
        """Return the entries that were in force from `start` to `end`, which are service times."""
        context = self._context
        loop, offset = context.configuration.loop, context.clock.offset
        first = bisect.bisect(self._times, start - offset)
        last = bisect.bisect_left(self._times, end - offset, first)
        names = self._columns.keys() if context.has_readback else self._columns.keys() & self.reported_names
        if not names or not last:
            return TrialLog(loop.id, end, [], {})
        times = [start, *(time + offset for time in self._times[first:last])]
        positions = {}
        for name, parameter in loop.parameters.items():
            values = self._columns[name][max(first - 1, 0) : last] if name in names else ()
            padding = [math.nan] * (len(times) - len(values))
            positions[name] = padding + [compute_position(parameter, value) for value in values]
        return TrialLog(loop.id, end, times, positions)

    def _compact_entries(self, end: float) -> None:
        """`end` is the time at which the last entry ends."""
        times, columns = self._times, self._columns.values()
        if len(times) > 1 and end - times[-2] < RESOLUTION_TRIALS * self._context.configuration.trial_seconds:
            weight = (end - times.pop()) / (end - times[-1])
            for column in columns:
                value = column.pop()
                column[-1] += weight * (value - column[-1])
        while len(times) > 2 * RECENT_ENTRY_COUNT and times[RECENT_ENTRY_COUNT] < self.needed_since:
            for column in (times, *columns):
                del column[:RECENT_ENTRY_COUNT]
