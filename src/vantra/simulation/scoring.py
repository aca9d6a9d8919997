"""Scores a run record against the scenario's ground truth and the plant's account of the run."""

import math
import statistics
from collections import defaultdict
from collections.abc import Container, Sequence
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec
from scipy.special import bdtrc

from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.simulation.fleet_timeline import FleetTimeline
from vantra.simulation.ground_truth import MARGINAL_RATIO, TrueEffect, compute_true_effects
from vantra.simulation.run_record import EffectRow, RunRecord, VerdictRow, load_run_record
from vantra.simulation.scenario import Scenario
from vantra.simulation.timeline import (
    CRASH_KINDS,
    Interval,
    Timeline,
    compute_peak_concurrency,
    count_overlaps,
    has_overlap,
    is_covered,
)

# A count breaks a statistical promise when its binomial tail probability is below this level.
SIGNIFICANCE = 0.005
MAX_SWEEP_HOURS = 7 * 24
TIME_TOLERANCE = 1e-6
MAX_TUNER_DELAY_SECONDS = 120.0  # From a fleet change, or the end of the tuner's fault, to its start or end.
ZERO_TOLERANCE_COUNTS = (
    "pairs_without_verdict",
    "duplicate_verdicts",
    "malformed_verdicts",
    "verdicts_without_both_edges",
    "verdicts_without_complete_phases",
    "verdicts_with_stale_token",
    "contaminated_verdicts",
    "overlapping_pushes",
    "token_order_errors",
    "holds_over_cap",
    "short_rests",
    "loops_left_held",
    "skipped_fleet_changes",
    "lost_fleet_changes",
)
_LOOP_COUNT_STEPS = {"add": 1, "remove": -1, "edit": 0}


class Score(msgspec.Struct):
    candidate_pairs: int = 0
    pairs_without_verdict: int = 0
    duplicate_verdicts: int = 0
    malformed_verdicts: int = 0
    uncoupled_pairs: int = 0
    detections: int = 0
    false_detections: int = 0
    relevant_pairs: int = 0
    misses: int = 0
    marginal_pairs: int = 0
    marginal_misses: int = 0
    median_effect_error: float = 0.0
    harm_recall: float = 1.0
    effect_precision: float = 1.0
    verdicts_without_both_edges: int = 0
    verdicts_without_complete_phases: int = 0
    verdicts_with_stale_token: int = 0
    contaminated_verdicts: int = 0
    held_loop_hours: float = 0.0
    push_loop_hours: float = 0.0
    most_held_loop_hours: float = 0.0
    sweep_hours: float = 0.0
    longest_hold_seconds: float = 0.0
    peak_held_fraction: float = 0.0
    holds_over_cap: int = 0
    short_rests: int = 0
    loops_left_held: int = 0
    overlapping_pushes: int = 0
    token_order_errors: int = 0
    fault_count: int = 0
    skipped_fleet_changes: int = 0  # By the plant.
    applied_fleet_changes: int = 0  # By the service.
    lost_fleet_changes: int = 0
    median_change_seconds: float = 0.0  # From the time of a change until it was in force.
    longest_change_seconds: float = 0.0
    released_quarantines: int = 0  # Of removed loops, by the operator.
    false_alarm_rate: float = 0.0
    precision: float = 1.0
    recall: float = 1.0
    marginal_recall: float = 1.0
    violations: list[str] = msgspec.field(default_factory=list)  # Names of the fields that break a promise.


def score_directory(scenario: Scenario, run_directory: Path) -> Score:
    return score_run(scenario, load_run_record(run_directory))


def score_run(scenario: Scenario, record: RunRecord, fleets: FleetTimeline | None = None) -> Score:
    """`fleets` is needed if the run has changed the fleet in other ways than the scenario's `changes`."""
    fleets = fleets or FleetTimeline(scenario.fleet)
    topology = fleets.periods[0].topology
    timeline = Timeline(record.actuations, record.faults)
    verdicts = _select_well_formed(topology, record.verdicts)
    score = Score(fault_count=len(record.faults), malformed_verdicts=len(record.verdicts) - len(verdicts))
    end_time = timeline.rows[-1].time if timeline.rows else 0.0
    transient_ids = scenario.plant.list_changed_loops("add") | fleets.list_reconfigured_loops()
    transient_ids |= scenario.plant.list_changed_loops("remove", end_time)
    _score_verdicts(score, scenario, topology, verdicts, transient_ids)
    _score_holds(score, topology, timeline, _count_peak_loops(scenario, end_time))
    score.held_loop_hours += sum(row.end - row.start for row in record.waits) / 3600
    _score_changes(score, scenario, record, end_time)
    _score_pushes(score, fleets, timeline)
    evidence = EvidenceChecker(fleets, timeline, record)
    for verdict in verdicts:
        score.verdicts_without_complete_phases += not evidence.has_complete_phases(verdict)
        score.verdicts_with_stale_token += evidence.has_stale_token(verdict)
        score.contaminated_verdicts += evidence.is_contaminated(verdict)
    score.violations = _list_violations(score, scenario)
    return score


def exceeds_rate(count: int, trial_count: int, rate: float, significance: float = SIGNIFICANCE) -> bool:
    """Return whether P(X >= `count`) is below `significance` for X ~ Binomial(`trial_count`, `rate`)."""
    return count > trial_count or (count > 0 and bool(bdtrc(count - 1, trial_count, rate) < significance))


def _list_violations(score: Score, scenario: Scenario) -> list[str]:
    settings = scenario.fleet.settings
    miss_rate = 1 - settings.detection_probability
    checks = {name: getattr(score, name) for name in ZERO_TOLERANCE_COUNTS} | {
        "false_detections": exceeds_rate(
            score.false_detections, score.uncoupled_pairs, settings.false_alarm_rate
        ),
        "misses": exceeds_rate(score.misses, score.relevant_pairs, miss_rate),
        "marginal_misses": exceeds_rate(score.marginal_misses, score.marginal_pairs, miss_rate),
        "peak_held_fraction": score.peak_held_fraction > settings.max_held_fraction + 1e-9,
        "sweep_hours": score.sweep_hours > MAX_SWEEP_HOURS,
        "fault_count": scenario.plant.faults and not score.fault_count,
    }
    return [name for name, is_violated in checks.items() if is_violated]


def _select_well_formed(topology: Topology, verdicts: Sequence[VerdictRow]) -> list[VerdictRow]:
    channels = {(loop.id, channel.id) for loop in topology.loops.values() for channel in loop.channels}
    return [
        verdict
        for verdict in verdicts
        if math.isfinite(verdict.rise + verdict.fall + verdict.threshold + verdict.effect)
        and verdict.threshold >= 0
        and verdict.sender in topology.loops
        and (verdict.receiver, verdict.channel) in channels
        and verdict.token == max(verdict.tokens, default=None)
    ]


def _score_verdicts(
    score: Score, scenario: Scenario, topology: Topology, verdicts: list[VerdictRow], transient_ids: set[str]
) -> None:
    """The pairs of `transient_ids` need no verdict, but any that they have is scored."""
    decided_senders: dict[str, set[str]] = defaultdict(set)
    for verdict in verdicts:
        decided_senders[verdict.receiver].add(verdict.sender)
    transient_pairs = {(v.sender, v.receiver) for v in verdicts if {v.sender, v.receiver} & transient_ids}
    unavailable_ids = scenario.plant.unavailable_loops.keys() | transient_ids
    score.candidate_pairs = len(transient_pairs)
    for receiver_id in topology.loops.keys() - unavailable_ids:
        senders = {x for x in topology.list_senders(receiver_id) if x not in unavailable_ids}
        score.candidate_pairs += len(senders)
        score.pairs_without_verdict += len(senders - decided_senders[receiver_id])
    score.duplicate_verdicts = len(verdicts) - sum(map(len, decided_senders.values()))

    truth, min_effect = compute_true_effects(scenario), topology.settings.min_effect
    detected = {(verdict.sender, verdict.receiver): verdict for verdict in verdicts if verdict.coupled}
    coupled = {pair for pair in truth if unavailable_ids.isdisjoint(pair) or pair in transient_pairs}
    relevant = {pair for pair in coupled if truth[pair].noise_units >= min_effect}
    marginal = {pair for pair in relevant if truth[pair].noise_units < MARGINAL_RATIO * min_effect}
    _score_effects(score, [(detected[pair], truth[pair]) for pair in relevant & detected.keys()])
    score.uncoupled_pairs = score.candidate_pairs - len(coupled)
    score.detections, score.false_detections = len(detected), len(detected.keys() - truth.keys())
    score.relevant_pairs, score.misses = len(relevant), len(relevant - detected.keys())
    score.marginal_pairs, score.marginal_misses = len(marginal), len(marginal - detected.keys())
    score.verdicts_without_both_edges = sum(
        v.rise * v.fall >= 0 or min(abs(v.rise), abs(v.fall)) <= v.threshold for v in detected.values()
    )
    score.false_alarm_rate = score.false_detections / max(1, score.uncoupled_pairs)
    score.precision = 1 - score.false_detections / max(1, score.detections)
    score.recall = 1 - score.misses / max(1, score.relevant_pairs)
    score.marginal_recall = 1 - score.marginal_misses / max(1, score.marginal_pairs)


def _score_effects(score: Score, detections: Sequence[tuple[VerdictRow, TrueEffect]]) -> None:
    errors, are_harms_listed, are_effects_true = [], [], []
    for verdict, truth in detections:
        responses = truth.responses.get(verdict.channel, ())
        errors.append(min((abs(verdict.effect / r - 1) for r in responses if r), default=1.0))
        listed = (EffectRow(verdict.channel, verdict.effect),) if verdict.effects is None else verdict.effects
        are_harms_listed += [
            any(row.channel == channel_id and sign * row.effect > 0 for row in listed)
            for channel_id, sign in truth.harm_signs.items()
        ]
        are_effects_true += [
            any(response * row.effect > 0 for response in truth.responses.get(row.channel, ()))
            for row in verdict.effects or ()
        ]
    score.median_effect_error = statistics.median(errors or [0.0])
    score.harm_recall = statistics.fmean(are_harms_listed or [True])
    score.effect_precision = statistics.fmean(are_effects_true or [True])


def _count_peak_loops(scenario: Scenario, end_time: float) -> int:
    steps = [_LOOP_COUNT_STEPS[x.kind] for x in scenario.plant.changes if x.time <= end_time]
    return max(accumulate(steps, initial=len(scenario.build_initial_fleet().loops)))


def _score_changes(score: Score, scenario: Scenario, record: RunRecord, end_time: float) -> None:
    tuner_times: dict[tuple[str, str], float] = {}  # By kind and loop.
    for row in record.actuations:
        tuner_times.setdefault(("remove" if row.mode == "absent" else "add", row.loop), row.time)
    faults: dict[str, list[Interval]] = defaultdict(list)
    for fault in record.faults:
        faults[fault.target].append((fault.start, fault.end))
    issued = {(row.time, row.kind, row.loop) for row in record.changes}
    for change in scenario.plant.changes:
        deadline = change.time + MAX_TUNER_DELAY_SECONDS
        for start, end in sorted(faults[change.loop]):
            if start <= deadline:
                deadline = max(deadline, end + MAX_TUNER_DELAY_SECONDS)
        if deadline < end_time:
            tuner_time = tuner_times.get((change.kind, change.loop), math.inf)
            is_late = change.kind != "edit" and not change.time <= tuner_time <= deadline
            score.skipped_fleet_changes += is_late or (change.time, change.kind, change.loop) not in issued
    delays = [row.delay_seconds for row in record.changes if row.delay_seconds is not None]
    score.applied_fleet_changes, score.lost_fleet_changes = len(delays), len(record.changes) - len(delays)
    score.median_change_seconds = statistics.median(delays or [0.0])
    score.longest_change_seconds = max(delays, default=0.0)
    score.released_quarantines = sum(row.needed_release for row in record.changes)


def _score_holds(score: Score, topology: Topology, timeline: Timeline, loop_count: int) -> None:
    planned_holds = []
    for loop in topology.loops.values():
        checker = HoldChecker(loop, topology.settings, timeline)
        score.holds_over_cap += len(checker.list_overlong_holds())
        score.short_rests += len(checker.list_short_rests())
        planned_holds += checker.list_planned_holds()
    score.peak_held_fraction = compute_peak_concurrency(planned_holds) / loop_count
    if holds := [hold for intervals in timeline.holds.values() for hold in intervals]:
        loop_hours = [_sum_hours(intervals) for intervals in timeline.holds.values()]
        score.held_loop_hours, score.most_held_loop_hours = sum(loop_hours), max(loop_hours)
        score.sweep_hours = (max(end for _, end in holds) - min(holds)[0]) / 3600
        score.longest_hold_seconds = max(end - start for start, end in holds)
    final_modes = {row.loop: row.mode for row in timeline.rows}
    score.loops_left_held = sum(mode in ("hold", "push") for mode in final_modes.values())


class HoldChecker:
    """Checks one loop's holds against its cap and the rest time."""

    def __init__(self, loop: Loop, settings: Settings, timeline: Timeline) -> None:
        self._trial_seconds = trial_seconds = loop.get_trial_seconds(settings)
        self._cap_seconds = loop.get_max_hold_seconds(settings)
        self._rest_seconds = settings.min_rest_seconds
        self._holds, self._outages = timeline.holds[loop.id], timeline.outages[loop.id]
        # An agent applies neutral for at most one trial at start-up and after a restart.
        self._startup_times = {
            start
            for index, (start, end) in enumerate(self._holds)
            if end - start <= trial_seconds + TIME_TOLERANCE
            and (index == 0 or any(first <= start <= last + trial_seconds for first, last in self._outages))
        }

    def list_overlong_holds(self, tolerance: float = TIME_TOLERANCE) -> list[Interval]:
        return [(start, end) for start, end in self._holds if end > self._compute_deadline(start + tolerance)]

    def list_short_rests(
        self, tolerance: float = TIME_TOLERANCE, ignored_starts: Container[float] = ()
    ) -> list[Interval]:
        return [
            (start, end)
            for (_, start), (end, _) in pairwise(
                hold for hold in self._holds if hold[0] not in ignored_starts
            )
            if end - start < self._rest_seconds - tolerance and end not in self._startup_times
        ]

    def list_planned_holds(self) -> list[Interval]:
        """Return the holds that are free of outages and start-ups."""
        return [
            (start, end)
            for start, end in self._holds
            if start not in self._startup_times
            and not any(first <= end and last >= start for first, last in self._outages)
        ]

    def _compute_deadline(self, start: float) -> float:
        """A loop whose own process is stopped at its cap resumes when the process does."""
        deadline = start + self._cap_seconds
        for outage_start, outage_end in self._outages:
            if outage_start <= deadline:
                deadline = max(deadline, outage_end + 2 * self._trial_seconds)
        return deadline


def _score_pushes(score: Score, fleets: FleetTimeline, timeline: Timeline) -> None:
    score.push_loop_hours = sum(map(_sum_hours, timeline.pushes.values()))
    pushes_by_lock: dict[str, list[Interval]] = defaultdict(list)
    for loop_id, pushes in timeline.pushes.items():
        for push in pushes:
            for lock in {
                x for period in fleets.list_periods(*push) for x in period.topology.list_locks(loop_id)
            }:
                pushes_by_lock[lock].append(push)
    score.overlapping_pushes = sum(map(count_overlaps, pushes_by_lock.values()))
    latest: dict[str, tuple[int, str]] = {}
    for row in timeline.rows:
        if row.mode == "push":
            current = (row.token or 0, row.loop)
            for resource in fleets.get_loop(row.loop, row.time).resources:
                previous = latest.get(resource, current)
                score.token_order_errors += previous != current and previous[0] >= current[0]
                latest[resource] = current


def _sum_hours(intervals: Sequence[Interval]) -> float:
    return sum(end - start for start, end in intervals) / 3600


class EvidenceChecker:
    """Checks each experiment that a verdict cites against the plant's record."""

    def __init__(self, fleets: FleetTimeline, timeline: Timeline, record: RunRecord) -> None:
        self._fleets = fleets
        self._topology = topology = fleets.periods[0].topology  # For the fields that no change affects.
        self._timeline = timeline
        self._expiries: dict[str, list[Interval]] = defaultdict(list)
        for fault in record.faults:
            outlasts_lease = fault.end - fault.start > topology.settings.lease_seconds
            if fault.kind in CRASH_KINDS or (fault.kind in ("pause", "partition") and outlasts_lease):
                self._expiries[fault.target].append((fault.start, fault.end))
        self._other_pushes: dict[tuple[str, int, str], bool] = {}

    def has_complete_phases(self, verdict: VerdictRow) -> bool:
        timeline, receiver = self._timeline, self._topology.loops[verdict.receiver]
        margin = receiver.get_trial_seconds(self._topology.settings) / 2
        neutrals, outages = timeline.neutrals[receiver.id], timeline.outages[receiver.id]
        for token in verdict.tokens:
            start, end = self._get_span(verdict.sender, token)
            if (
                end - start < margin
                or not is_covered(timeline.holds[verdict.sender], start - margin, end + margin)
                or (receiver.parameters and not is_covered(neutrals, start - margin, end + margin))
                or (outages and is_covered(outages, start, end))
            ):
                return False
        return True

    def has_stale_token(self, verdict: VerdictRow) -> bool:
        return any(
            has_overlap([expiry], *self._get_span(verdict.sender, token))
            for expiry in self._expiries.get(verdict.sender, ())
            for token in verdict.tokens
        )

    def is_contaminated(self, verdict: VerdictRow) -> bool:
        """Coupled needs all tokens clean on its channel; uncoupled needs one on every channel."""
        for index, channel in enumerate(self._topology.loops[verdict.receiver].channels):
            if not self._list_reached_resources(verdict, verdict.token, index):
                continue
            overlaps = (
                not (resources := self._list_reached_resources(verdict, token, index))
                or any(self._has_other_push(verdict.sender, token, r) for r in resources)
                for token in verdict.tokens
            )
            if verdict.coupled and channel.id == verdict.channel:
                return any(overlaps)
            if not verdict.coupled and all(overlaps):
                return True
        return verdict.coupled

    def _list_reached_resources(self, verdict: VerdictRow, token: int, channel_index: int) -> tuple[str, ...]:
        """Return the channel's resources at the time of `token`, if the sender then had one of them."""
        loops = self._fleets.get_period(self._get_span(verdict.sender, token)[0]).topology.loops
        receiver = loops[verdict.receiver]
        resources = receiver.get_channel_resources(receiver.channels[channel_index])
        return () if set(resources).isdisjoint(loops[verdict.sender].resources) else resources

    def _get_span(self, sender_id: str, token: int) -> Interval:
        return self._timeline.token_spans.get((sender_id, token), (0.0, 0.0))

    def _has_other_push(self, sender_id: str, token: int, resource: str) -> bool:
        key = sender_id, token, resource
        if key not in self._other_pushes:
            self._other_pushes[key] = any(
                has_overlap(self._timeline.pushes[loop_id], start, end)
                for start, end, topology, _ in self._fleets.list_periods(*self._get_span(sender_id, token))
                for loop_id in topology.senders_by_resource[resource]
                if loop_id != sender_id
            )
        return self._other_pushes[key]
