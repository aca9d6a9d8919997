"""Checks what a fleet change promises against a history."""

import math
from collections.abc import Iterator, Mapping

from vantra.fleet.model import Loop
from vantra.simulation.faults.change_faults import FAILOVER_SECONDS
from vantra.simulation.faults.invariants import PromiseChecker, Violation
from vantra.simulation.faults.plant_safety import PlantSafetyChecker
from vantra.simulation.faults.schedule import ChangeKind
from vantra.simulation.run_record import ChangeRow


def _is_allowed(loop: Loop | None, values: Mapping[str, float]) -> bool:
    return loop is not None and all(p.low <= values[name] <= p.high for name, p in loop.parameters.items())


class ChangeChecker:
    def __init__(self, promises: PromiseChecker) -> None:
        self._promises = promises
        self._history, self._fleets = promises.history, promises.fleets

    def find_violations(self) -> Iterator[Violation]:
        if not self._history.fleet_changes:
            return
        for index, (row, loop) in enumerate(self._history.fleet_changes):
            if row.delay_seconds is None:
                yield Violation("lost_fleet_change", str(row))
            if row.kind in (ChangeKind.TIGHTEN, ChangeKind.EVICT):
                later_times = (
                    x.time for x, _ in self._history.fleet_changes[index + 1 :] if x.loop == row.loop
                )
                yield from self._check_restriction(row, loop, next(later_times, math.inf))
        yield from self._check_grants()
        yield from self._check_clearances()

    def _check_restriction(self, row: ChangeRow, loop: Loop | None, end_time: float) -> Iterator[Violation]:
        """A connected sender starts back within a trial of the acknowledgment, or after its dwell time."""
        widest, settings = self._promises.topology.loops[row.loop], self._promises.topology.settings
        deadline = (row.saved_at or math.inf) + widest.get_trial_seconds(settings)
        deadline += widest.compute_ramp_seconds() + widest.min_dwell_seconds
        if not PlantSafetyChecker(self._promises).is_connected(
            [row.loop], row.time - FAILOVER_SECONDS, deadline
        ):
            return
        for start, end in self._promises.timeline.pushes[row.loop]:
            if deadline < min(end, end_time) and start < end_time:
                writes = (w for w in self._history.writes if w.loop == row.loop and start <= w.time < end)
                # A write without a token is the tuner's own, as from a duplicate process.
                if not all(_is_allowed(loop, w.actuation) for w in writes if w.actuation.token):
                    yield Violation("late_restriction", f"{row} and a push at {(start, end)}")
                    return

    def _check_grants(self) -> Iterator[Violation]:
        """Each pushed value was allowed by the fleet in force between the lease's request and that write."""
        lease_seconds = self._promises.topology.settings.lease_seconds
        for write in self._history.writes:
            grant = self._history.grants.get((write.loop, write.actuation.token or 0))
            if grant is None or self._promises.topology.loops[write.loop].compute_ramp_seconds():
                continue  # A ramp back starts at the actuator's value, which another writer may have set.
            # A paused node sends a grant later than it saved it, but within the lease.
            if not any(
                write.loop in period.member_ids
                and _is_allowed(period.topology.loops[write.loop], write.actuation)
                for period in self._fleets.list_periods(grant.times[0] - lease_seconds, write.time)
            ):
                yield Violation("push_outside_fleet", str(write))

    def _check_clearances(self) -> Iterator[Violation]:
        """A current clearance needs a push from a time when the sender's range was as wide as it is now."""
        for row in self._history.map_reads[-1]:
            if not (row.coupled or row.is_outdated or row.is_provisional):
                parameters = self._fleets.get_loop(row.sender, math.inf).parameters
                extremes = [
                    {name: getattr(p, side) for name, p in parameters.items()} for side in ("low", "high")
                ]
                times = [self._history.grants[row.sender, token].times[0] for token in row.tokens]
                if not any(
                    all(_is_allowed(self._fleets.get_loop(row.sender, time), values) for values in extremes)
                    for time in times
                ):
                    yield Violation(
                        "clearance_of_narrower_range", f"{row.sender} -> {row.receiver} at {times}"
                    )
