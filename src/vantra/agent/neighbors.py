"""The intervals in which other senders push on the loop's resources."""

import bisect
import math

from vantra.agent.context import MAX_SAMPLE_WAIT_TRIALS, Context
from vantra.agent.limits import SECONDS_PER_DAY

Window = tuple[float, float]


class NeighborPushes:
    """Windows are in service time. They are kept for a day, for trials that are still running."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._by_round: dict[int, tuple[Window, ...]] = {}
        # Disjoint and sorted. Replaced, never mutated, because the tuner's thread reads it.
        self._windows: list[Window] = []
        self._return_seconds: dict[int, float] = {}  # By round id, as in `Assignment`.
        self._clock_discrepancy = 0.0
        self._reading_age_seconds = 0.0  # The largest of a guarded channel since the last window.

    def list_unfinished_rounds(self) -> list[int]:
        now = self._context.service_time
        return [round_id for round_id, windows in self._by_round.items() if windows[-1][1] > now]

    def add_round(self, round_id: int, windows: tuple[Window, ...], return_seconds: float = 0.0) -> None:
        self._by_round[round_id], self._return_seconds[round_id] = windows, return_seconds
        oldest_end = (
            self._context.service_time - SECONDS_PER_DAY if self._context.clock.is_known else -math.inf
        )
        self._by_round = {key: w for key, w in self._by_round.items() if w and w[-1][1] > oldest_end}
        self._return_seconds = {key: self._return_seconds[key] for key in self._by_round}
        merged: list[Window] = []
        for round_windows in sorted(self._by_round.values()):
            if not merged or round_windows[0][0] > merged[-1][1]:
                merged.extend(round_windows)
                continue
            windows_to_merge, merged = sorted([*merged, *round_windows]), []
            for start, end in windows_to_merge:
                if merged and start <= merged[-1][1]:
                    merged[-1] = (merged[-1][0], max(merged[-1][1], end))
                else:
                    merged.append((start, end))
        self._windows = merged

    def cancel_round(self, round_id: int) -> None:
        """Drop what remains of the round after its leases have expired, and its senders have returned.

        A sender without a connection misses the cancellation, and pushes as planned until then.
        A loop with a guardrail keeps the current window, because a dwell time may prolong that push.
        """
        configuration = self._context.configuration
        limit = self._context.service_time + configuration.settings.lease_seconds
        return_seconds = self._return_seconds.get(round_id, 0.0)
        latest_end = math.inf if configuration.guardrails else limit + return_seconds
        windows = self._by_round.get(round_id, ())
        self.add_round(
            round_id,
            tuple((start, min(end, latest_end)) for start, end in windows if start < limit),
            return_seconds,
        )

    def find_window(self, service_time: float) -> Window | None:
        """Return the first window, extended by its settling time, that ends after `service_time`."""
        configuration, windows = self._context.configuration, self._windows
        tail = configuration.settling_seconds + configuration.trial_seconds
        index = bisect.bisect_right(windows, service_time - tail, key=lambda window: window[1])
        return (windows[index][0], windows[index][1] + tail) if index < len(windows) else None

    def poll_unfinished_push(self) -> bool:
        """Return whether a neighbor may push now or later, and request a wake-up for the end of that."""
        context, configuration = self._context, self._context.configuration
        if not self._windows:
            return False
        end = self._windows[-1][1] + configuration.settling_seconds + configuration.trial_seconds
        if context.poll_deadline(
            end + self._clock_discrepancy + self._reading_age_seconds - context.clock.offset
        ):
            self._clock_discrepancy = self._reading_age_seconds = 0.0
            return False
        return True

    def record_reading_age(self, seconds: float) -> None:
        """A dated sample shows the effect of the last push up to `seconds` later."""
        max_seconds = MAX_SAMPLE_WAIT_TRIALS * self._context.configuration.trial_seconds
        self._reading_age_seconds = max(self._reading_age_seconds, min(seconds, max_seconds))

    def add_clock_error(self, seconds: float) -> None:
        """After a step of any clock, a sender may be up to `seconds` behind this agent."""
        max_seconds = self._context.configuration.settings.max_hold_seconds
        self._clock_discrepancy = min(self._clock_discrepancy + seconds, max_seconds)
