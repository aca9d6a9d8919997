"""Checks the promises against a history. P6 is statistical, so it is checked over many schedules."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import pairwise
from operator import attrgetter, itemgetter

import msgspec

from vantra.fleet.model import Loop
from vantra.protocol.views import VerdictRow
from vantra.simulation.faults.history import History
from vantra.simulation.faults.injection import MAX_CLOCK_RATE_ERROR, WRITE_FAULTS
from vantra.simulation.faults.schedule import FaultSchedule, Kind
from vantra.simulation.run_record import ActuationRow, RunRecord
from vantra.simulation.scoring import EvidenceChecker, HoldChecker, Score
from vantra.simulation.timeline import Interval, Timeline, has_overlap
from vantra.simulation.virtual.runner import convert_verdicts

# Counts of the scorer that no fault may raise.
_ZERO_COUNTS = (
    "overlapping_pushes",
    "token_order_errors",
    "duplicate_verdicts",
    "malformed_verdicts",
    "verdicts_without_both_edges",
    "loops_left_held",
    "pairs_without_verdict",
)
# Not the agent's constant, or an agent that reads earlier would also relax its check.
MAX_UNREAD_TRIALS = 0.1
REPLACEMENT_KINDS = (Kind.DUPLICATE_PROCESS, Kind.STATE_LOSS)
_WATCHDOG_FAILURE_KINDS = (*WRITE_FAULTS, Kind.STATE_LOSS, Kind.SECOND_WRITER)


class Violation(msgspec.Struct, frozen=True):
    check: str
    detail: str


class PromiseChecker:
    def __init__(self, schedule: FaultSchedule, history: History) -> None:
        self.schedule = schedule
        self.history = history
        self.fleets = history.fleets
        self.topology = self.fleets.build_widest_topology()
        self.timeline = Timeline(self._list_lasting_actuations(), history.faults)
        self.pulses: dict[tuple[str, int], list[Interval]] = defaultdict(list)  # By sender and token.
        for (sender, token), (start, end) in self.timeline.token_spans.items():
            self.pulses[sender, token] = [
                p for p in self.timeline.pushes[sender] if has_overlap([p], start, end)
            ]

    def find_violations(self, score: Score) -> Iterator[Violation]:
        for name in _ZERO_COUNTS:
            if count := getattr(score, name):
                yield Violation(name, f"count is {count}")
        yield from self._check_evidence()
        yield from self._check_map_reads()
        yield from self._check_holds()

    def has_fault(self, host_ids: Collection[str], kinds: Collection[str], start: float, end: float) -> bool:
        return any(
            fault.start <= end and start <= fault.end and fault.target in host_ids and fault.kind in kinds
            for fault in self.history.faults
        )

    def has_other_writer(self, loop_id: str, start: float, end: float) -> bool:
        """Return whether the plant's record of the loop may show other writes than those of one agent."""
        return self.has_fault([loop_id], (Kind.DUPLICATE_PROCESS, Kind.SECOND_WRITER), start, end)

    def is_agent_hold(self, loop_id: str, hold: Interval) -> bool:
        """Return False if a second writer may have written the neutral values that started `hold`."""
        return not self.has_fault([loop_id], [Kind.SECOND_WRITER], hold[0], hold[0]) or any(
            write.time == hold[0] and write.loop == loop_id for write in self.history.writes
        )

    def _list_lasting_actuations(self) -> list[ActuationRow]:
        """Omit each change by another writer that the agent replaced before it could read it back.

        That is the next step of a ramp, or an edge that follows the final read.
        """
        agent_writes = {(write.loop, write.time, write.actuation.token) for write in self.history.writes}
        step_seconds = self.topology.settings.trial_seconds / 4
        read_seconds = MAX_UNREAD_TRIALS * self.topology.settings.trial_seconds
        rows = sorted(self.history.actuations, key=attrgetter("loop", "time"))
        replaced = {
            row
            for previous, row, following in zip(rows[:1] + rows, rows, rows[1:], strict=False)
            if row.loop == following.loop
            and (
                following.time - row.time < step_seconds
                if self.topology.loops[row.loop].compute_ramp_seconds()
                else following.time - row.time < read_seconds and following.mode != previous.mode
            )
            and (row.loop, row.time, row.token) not in agent_writes
            and (row.loop, following.time, following.token) in agent_writes
            and self.has_other_writer(row.loop, row.time, row.time)
        }
        replaced.update(self._list_tokenless_ramps(rows))
        return [row for row in self.history.actuations if row not in replaced]

    def _list_tokenless_ramps(self, rows: list[ActuationRow]) -> Iterator[ActuationRow]:
        """Yield each row that the plant took for tuning, although its push was only ramping back to neutral.

        An agent does that without its token after the actuator has rejected a write. `rows` are by loop.
        """
        for previous, row, following in zip(rows, rows[1:], rows[2:], strict=False):
            loop, modes = self.topology.loops[row.loop], (previous.mode, row.mode, following.mode)
            if (
                previous.loop == following.loop
                and modes == ("push", "optimize", "hold")
                and self.has_fault([loop.id], [Kind.WRITE_REJECT], previous.time, row.time)
            ):
                neutral = loop.get_neutral_values()
                writes = [
                    x
                    for x in self.history.writes
                    if x.loop == loop.id and row.time <= x.time <= following.time
                ]
                if following.time - row.time <= loop.compute_ramp_seconds() + loop.get_trial_seconds(
                    self.topology.settings
                ) / 4 and all(
                    abs(x.actuation[name] - value) <= abs(x.previous_values[name] - value)
                    for x in writes
                    for name, value in neutral.items()
                ):
                    yield row

    def _check_evidence(self) -> Iterator[Violation]:
        """P2 and P5, for every verdict that a reader ever saw."""
        # While a loop has two machines, an outage of one says nothing about the other's experiments.
        faults = [
            fault
            for fault in self.history.faults
            if fault.kind not in (Kind.PAUSE, Kind.CRASH)
            or not self.has_fault([fault.target], REPLACEMENT_KINDS, fault.start, fault.end)
        ]
        timeline = Timeline(self.timeline.rows, faults)
        checker = EvidenceChecker(self.fleets, timeline, RunRecord(faults=faults))
        for verdict in dict.fromkeys(
            row for rows in self.history.map_reads for row in convert_verdicts(rows)
        ):
            pair = f"{verdict.sender} -> {verdict.receiver}"
            spans = [self.timeline.token_spans.get((verdict.sender, token)) for token in verdict.tokens]
            tokens = tuple(
                token
                for token in verdict.tokens
                if self._is_observable(verdict.sender, verdict.receiver, token)
            )
            if not checker.has_complete_phases(msgspec.structs.replace(verdict, tokens=tokens)):
                yield Violation("incomplete_phases", f"{pair}, pushes at {spans}")
            if checker.has_stale_token(verdict):
                yield Violation("stale_token", f"{pair}, pushes at {spans}")
            if checker.is_contaminated(verdict):
                yield Violation("contaminated_verdict", f"{pair}, pushes at {spans}")
            for token in tokens:
                if check := self._check_experiment(verdict.sender, verdict.receiver, token):
                    yield Violation(check, f"{pair}, token {token} at {self.pulses[verdict.sender, token]}")

    def _is_observable(self, sender: str, receiver: str, token: int) -> bool:
        """Return False if an undetectable process may have overwritten either loop's hold."""
        start, end = self.timeline.token_spans.get((sender, token), (0.0, 0.0))
        settings = self.topology.settings
        return not any(
            fault.target in (sender, receiver)
            and fault.start <= end + settings.trial_seconds
            and start <= fault.end + settings.max_hold_seconds
            for fault in self.history.undetectable_faults
        )

    def _check_experiment(self, sender: str, receiver: str, token: int) -> str | None:
        grant, pulses, settings = (
            self.history.grants.get((sender, token)),
            self.pulses[sender, token],
            self.topology.settings,
        )
        if grant is None or not pulses:
            return "token_without_push"
        start, end = pulses[0][0], pulses[-1][1]
        renewals = [time for time in grant.times if time < end] + [end]
        max_seconds = settings.lease_seconds + settings.trial_seconds / 2
        if any(b - a > max_seconds + self._compute_node_clock_loss(a, b) for a, b in pairwise(renewals)):
            return "stale_token"
        tolerance = settings.trial_seconds + self.topology.loops[sender].compute_ramp_seconds()
        planned_edges = [edge for pulse in grant.experiment.pulses for edge in (pulse.start, pulse.end)]
        actual_edges = [edge - start + planned_edges[0] for pulse in pulses for edge in pulse]
        if len(actual_edges) != len(planned_edges) or any(
            abs(actual - planned) > tolerance
            for actual, planned in zip(actual_edges, planned_edges, strict=True)
        ):
            return "unplanned_pulses"
        readings = self.history.readings[receiver]
        first, last = (bisect_left(readings, time, key=itemgetter(0)) for time in (start, end))
        has_reading = any(
            has_overlap(pulses, time, time)
            and any(v is not None and math.isfinite(v) for v in values.values())
            for time, values in readings[first:last]
        )
        return None if has_reading else "push_without_reading"

    def _compute_node_clock_loss(self, start: float, end: float) -> float:
        """Return the seconds that the nodes' clocks, on which leases expire, lost from `start` to `end`."""
        nodes = [host for host in self.history.clock_errors if host not in self.topology.loops]
        steps = [
            seconds
            for time, host, seconds in self.history.clock_steps
            if host in nodes and start <= time <= end
        ]
        has_rate_error = self.has_fault(nodes, [Kind.CLOCK_RATE], start, end)
        loss = has_rate_error * MAX_CLOCK_RATE_ERROR * (end - start) - sum(min(step, 0.0) for step in steps)
        return min(loss, sum(self.history.clock_errors[node] for node in nodes))

    def _list_neutral_crossings(self, loop: Loop) -> set[float]:
        """Return the times at which one step of a ramp between two other values lands on neutral."""
        neutral = loop.get_neutral_values()
        writes = [write for write in self.history.writes if write.loop == loop.id]
        step_seconds = self.topology.settings.trial_seconds / 4
        step_times = {start for start, end in self.timeline.holds[loop.id] if end - start < step_seconds}
        return {
            write.time
            for write, following in pairwise(writes if loop.compute_ramp_seconds() else [])
            if write.time in step_times
            and any(
                (write.previous_values[k] - v) * (following.actuation[k] - v) < 0 for k, v in neutral.items()
            )
        }

    def _check_map_reads(self) -> Iterator[Violation]:
        """P3 and P4."""
        latest: dict[tuple[str, str], VerdictRow] = {}
        spans = self.history.map_read_spans
        for index, rows in enumerate(self.history.map_reads):
            current = {(row.sender, row.receiver): row for row in rows}
            interval = spans[max(index - 1, 0)][0], spans[index][1]
            changed_ids = self.fleets.list_reconfigured_loops(*interval)
            for pair, earlier in () if index in self.history.restore_indexes else latest.items():
                if (row := current.get(pair)) is None:
                    if self._is_candidate_pair(*pair, *interval):
                        yield Violation("lost_verdict", f"{pair} is missing from read {index}")
                    continue
                if row.is_outdated and not changed_ids.isdisjoint(pair):
                    earlier = msgspec.structs.replace(earlier, is_outdated=True)
                if row != earlier and (row.version <= earlier.version or row.token < earlier.token):
                    yield Violation("older_verdict", f"read {index} has {row} after {earlier}")
            latest = current

    def _is_candidate_pair(self, sender: str, receiver: str, start: float, end: float) -> bool:
        """Return whether every fleet in force from `start` to `end` has the pair."""
        return all(
            {sender, receiver} <= period.member_ids and sender in period.topology.list_senders(receiver)
            for period in self.fleets.list_periods(start, end)
        )

    def _check_holds(self) -> Iterator[Violation]:
        """P7. The agent measures caps and rests on its own clock, so they inherit that clock's error."""
        settings = self.topology.settings
        for loop in self.topology.loops.values():
            checker = HoldChecker(loop, settings, self.timeline)
            tolerance = self.history.clock_errors[loop.id] + 1e-6
            for hold in checker.list_overlong_holds(tolerance):
                if self.is_agent_hold(loop.id, hold):
                    yield Violation("hold_over_cap", f"{loop.id} at {hold}")
            # A delayed write of neutral may take effect after the tuner has resumed.
            delayed_times = {w.time for w in self.history.writes if w.is_delayed and w.loop == loop.id}
            step_times = self._list_neutral_crossings(loop)
            hold_starts = {end: start for start, end in self.timeline.holds[loop.id]}
            for rest in checker.list_short_rests(tolerance, delayed_times | step_times):
                start = hold_starts[rest[0]]  # Another writer's neutral lasts until the tuner's next write.
                if not (
                    self.has_other_writer(loop.id, *rest) or self.has_other_writer(loop.id, start, start)
                ):
                    yield Violation("short_rest", f"{loop.id} at {rest}")
            cap_seconds = loop.get_max_hold_seconds(settings) + tolerance
            for start, end in self.timeline.holds[loop.id] if loop.id in self.schedule.watchdog_loops else ():
                if end - start > cap_seconds and not self.has_fault(
                    [loop.id], _WATCHDOG_FAILURE_KINDS, start, end
                ):
                    yield Violation("hold_over_cap_with_watchdog", f"{loop.id} at {(start, end)}")
