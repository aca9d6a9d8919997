"""When a component's next round may run."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from vantra.coordinator.sweeps.assignment import is_large_fleet
from vantra.coordinator.sweeps.claims import StartSchedule
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.rounds import compute_report_timeout
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.deadline import add_active_seconds, iterate_active_intervals
from vantra.planning.sweeps.ledger import DAY_SECONDS, WEEK_SECONDS, SweepLedger
from vantra.planning.sweeps.selection import WINDOW_MARGIN_SECONDS

# Event-loop seconds in which a saved round must reach its agents.
DELIVERY_SECONDS = 1.0
DELIVERY_SECONDS_PER_LOOP = 1 / 8000
MIN_DELIVERY_TRIALS = 1
REPLAN_INTERVAL_TRIALS = 40


def compute_lead_seconds(topology: Topology, clock_speed: float) -> float:
    """Return the time in which a saved round reaches its agents."""
    delivery_seconds = DELIVERY_SECONDS + DELIVERY_SECONDS_PER_LOOP * len(topology.loops)
    return max(delivery_seconds * clock_speed, MIN_DELIVERY_TRIALS * topology.settings.trial_seconds)


@dataclass(frozen=True)
class ComponentTiming:
    component: Component
    cluster: ClusterState
    context: SweepContext
    publisher: ProgressPublisher
    ledger: SweepLedger

    def compute_lead_seconds(self) -> float:
        return compute_lead_seconds(self.context.fleet.topology, self.cluster.service_clock.speed)

    def compute_remaining_seconds(self) -> float:
        """Return the active time in which holds must end, so that the sweep can finish by its deadline."""
        clock, component = self.cluster.service_clock, self.component
        report_seconds = compute_report_timeout(component.topology.settings, clock.speed)
        return self.publisher.compute_remaining_seconds() - 2 * (report_seconds + component.takeover_seconds)

    def compute_remaining_fraction(self) -> float:
        deadline_seconds = self.publisher.sweep.deadline_seconds or math.inf
        return 1 - self.publisher.compute_active_seconds() / deadline_seconds

    def compute_replan_seconds(self) -> float:
        return min(
            REPLAN_INTERVAL_TRIALS * self.component.topology.settings.trial_seconds,
            max(0.0, self.compute_remaining_seconds()),
        )

    def find_deadline(self) -> float:
        """Return the time at which `compute_remaining_seconds` reaches 0, unless the sweep is halted."""
        now, seconds = self.cluster.service_clock.get_time(), self.compute_remaining_seconds()
        return now if seconds <= 0 else add_active_seconds(self.context.calendar, now, seconds) or math.inf

    def find_window(self) -> tuple[tuple[float, float], bool]:
        """Return the next interval without a blackout, and whether any hold fits in it."""
        calendar, clock, component = self.context.calendar, self.cluster.service_clock, self.component
        now = clock.get_time()
        if not calendar.has_blackouts:
            return (now, math.inf), True
        earliest = self._find_earliest_start()
        full_window = calendar.find_window(
            earliest, component.max_hold_seconds + 4 * component.takeover_seconds
        )
        window = full_window or calendar.find_window(earliest) or (now, now)
        return window, full_window is not None

    def iterate_start_intervals(self, window: tuple[float, float]) -> Iterator[tuple[float, float]]:
        """Yield the intervals in which a round can start, from `window` on, for a whole weekly calendar."""
        start = max(window[0], self._find_earliest_start())
        yield from iterate_active_intervals(self.context.calendar, start, start + WEEK_SECONDS + DAY_SECONDS)

    def is_next_day_early_enough(self, end_seconds: float | None) -> bool:
        """`end_seconds` is the active time at which the pairs without a window are expected to be decided."""
        return (end_seconds or 0.0) > self.publisher.compute_active_seconds() + DAY_SECONDS

    def shorten_window(
        self, window: tuple[float, float], awaited_time: float, end_seconds: float | None
    ) -> tuple[float, float]:
        """Let a round and its rest end soon after `awaited_time`, unless the next day is early enough."""
        if self.is_next_day_early_enough(end_seconds):
            return window
        end = awaited_time + WINDOW_MARGIN_SECONDS - self.component.topology.settings.min_rest_seconds
        return window[0], min(window[1], end)

    def find_last_hold_end(self) -> float:
        """Return when the component's last hold ends. That is later than now if a loop may still hold."""
        hold_ends = map(self.ledger.get_last_hold_end, self.component.receiver_topology.loops)
        return max(filter(None, hold_ends), default=-math.inf)

    def find_earliest_hold_start(self) -> float:
        """Return when a round that is planned now could have reached its loops, and may hold them.

        A loop that has missed a cancellation holds until its planned end, and counts toward
        `max_held_fraction` until then.
        """
        now, hold_end = self.cluster.service_clock.get_time(), self.ledger.last_hold_end
        is_limited = hold_end > now and self.component.topology.settings.max_held_fraction < 1
        start = now + self.compute_lead_seconds()
        return max(start, hold_end + self.component.takeover_seconds) if is_limited else start

    def find_planning_time(
        self, window: tuple[float, float], receiver_count: int, starts: StartSchedule
    ) -> float:
        """Return when to plan a round in `window` for `receiver_count` loops.

        The idle partitions of a large fleet start at intervals that add up to one round and its rest. They
        then keep their own pace, so the analyses of one overlap the holds of the others.
        """
        topology, rest_seconds = (
            self.context.fleet.topology,
            self.component.topology.settings.min_rest_seconds,
        )
        time = max(window[0] - self.compute_lead_seconds(), self.cluster.service_clock.get_time())
        if (
            is_large_fleet(topology, self.context.control.policy)
            and self.find_last_hold_end() + rest_seconds < time
        ):
            if time > self.cluster.service_clock.get_time():
                starts.set_origin(time)
            cycle_seconds = self.component.max_hold_seconds + rest_seconds
            interval_seconds = cycle_seconds * receiver_count / len(topology.loops)
            latest_time = min(window[1], self.find_deadline()) - cycle_seconds
            time = max(
                time, min(starts.schedule_start(self.component.id, time, interval_seconds), latest_time)
            )
        return min(time, self.find_deadline())

    def _find_earliest_start(self) -> float:
        """Return when all loops have rested, and a round that is planned now could have reached them."""
        rest_end = self.find_last_hold_end() + self.component.topology.settings.min_rest_seconds
        return max(self.find_earliest_hold_start(), rest_end)
