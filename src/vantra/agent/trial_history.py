"""The parameters that were in force on the loop, apart from its pushes. Times are local."""

import bisect
import math
import random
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
        # As `_columns`, with one of the averaged entries instead of their mean.
        self._samples: dict[str, array[float]] = {}
        self._rng = random.Random(0)

    def append_entry(self, time: float, values: Mapping[str, float]) -> None:
        """Record that `values` took effect at `time`. Other parameters are unchanged, and NaN is unknown."""
        times, columns = self._times, self._columns
        for name in values.keys() - columns.keys():
            columns[name], self._samples[name] = (array("d", [math.nan] * len(times)) for _ in range(2))
        if not times or time > times[-1]:
            if times and all(columns[name][-1] == value for name, value in values.items()):
                return
            self._compact_entries(time)
            times.append(time)
            for column in (*columns.values(), *self._samples.values()):
                column.append(column[-1] if column else math.nan)
        for name, value in values.items():
            columns[name][-1] = self._samples[name][-1] = value

    def append_trial(self, time: float, values: Mapping[str, float]) -> None:
        self.reported_names.update(values)
        self.append_entry(time, values)

    def append_unknown_entry(self, time: float) -> None:
        self.append_entry(time, dict.fromkeys(self._columns, math.nan))

    def clear(self) -> None:
        del self._times[:]
        self._columns.clear()
        self._samples.clear()

    def build_log(self, start: float, end: float, *, is_sampled: bool = False) -> TrialLog:
        """Return the entries that were in force from `start` to `end`, which are service times.

        With `is_sampled`, short entries keep their distribution, and otherwise their mean.
        """
        context = self._context
        loop, offset = context.configuration.loop, context.clock.offset
        first = bisect.bisect(self._times, start - offset)
        last = bisect.bisect_left(self._times, end - offset, first)
        names = self._columns.keys() if context.has_readback else self._columns.keys() & self.reported_names
        if not names or not last:
            return TrialLog(loop.id, end, [], {})
        times = [start, *(time + offset for time in self._times[first:last])]
        positions, columns = {}, self._samples if is_sampled else self._columns
        for name, parameter in loop.parameters.items():
            values = columns[name][max(first - 1, 0) : last] if name in names else ()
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
            discarded_index = -2 if self._rng.random() < weight else -1
            for column in self._samples.values():
                del column[discarded_index]
        while len(times) > 2 * RECENT_ENTRY_COUNT and times[RECENT_ENTRY_COUNT] < self.needed_since:
            for column in (times, *columns, *self._samples.values()):
                del column[:RECENT_ENTRY_COUNT]
