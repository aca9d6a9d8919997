"""Lookups in a round's plan by loop, resource and experiment."""

from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property

from msgspec.structs import replace

from vantra.fleet.compatibility import is_harmless_edit
from vantra.fleet.model import Loop
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.protocol.alignment import AlignedTrain
from vantra.protocol.messages import Assignment
from vantra.protocol.rounds import Experiment, HoldPosition, RoundPlan

# A trial log starts this many of the receiver's trials before its hold, since earlier trials still act on it.
REPORT_LEAD_TRIALS = 40


def _compute_report_windows(topology: Topology, plan: RoundPlan) -> dict[str, tuple[float, float]]:
    """Return, by covariate loop, the interval that its trial log must cover."""
    loops_by_interval: dict[tuple[float, float], set[str]] = defaultdict(set)
    for hold in plan.holds:
        if hold.covariate_loops:
            lead_seconds = REPORT_LEAD_TRIALS * topology.loops[hold.loop].get_trial_seconds(topology.settings)
            loops_by_interval[hold.start - lead_seconds, hold.end].update(hold.covariate_loops)
    windows: dict[str, tuple[float, float]] = {}
    for (start, end), loop_ids in loops_by_interval.items():
        for loop_id in loop_ids:
            other_start, other_end = windows.get(loop_id, (start, end))
            windows[loop_id] = min(start, other_start), max(end, other_end)
    return windows


def _add_undeclared_paths(topology: Topology, plan: RoundPlan) -> Topology:
    """Put an investigation's senders on its receiver's resources, unless they reach all of its channels.

    Their leases then lock the resources of both loops, and the guardrails and stops on both end their pushes.
    """
    if not (plan.is_investigation and plan.experiments):
        return topology
    receiver = topology.loops[next(x.loop for x in plan.holds if x.position is HoldPosition.CURRENT)]
    loops: dict[str, Loop | None] = {
        sender.id: replace(sender, resources=tuple(dict.fromkeys(sender.resources + receiver.resources)))
        for sender in (topology.loops[x.sender] for x in plan.experiments)
        if any(set(sender.resources).isdisjoint(receiver.get_channel_resources(x)) for x in receiver.channels)
    }
    return topology.apply_patch(FleetPatch(loops), sorts_loops=False) if loops else topology


class RoundIndex:
    def __init__(self, topology: Topology, plan: RoundPlan) -> None:
        """`topology` is the fleet version for which `plan` was made."""
        self._declared_loops = topology.loops
        self.topology = topology = _add_undeclared_paths(topology, plan)
        self.plan = plan
        self.holds = {hold.loop: hold for hold in plan.holds}
        self.experiments = {experiment.id: experiment for experiment in plan.experiments}
        self.report_windows = _compute_report_windows(topology, plan)
        self._by_sender: dict[str, list[Experiment]] = defaultdict(list)
        self._by_resource: dict[str, list[Experiment]] = defaultdict(list)
        self._max_trial_seconds: dict[str, float] = {}  # By resource.
        for experiment in plan.experiments:
            self._by_sender[experiment.sender].append(experiment)
            for resource in topology.loops[experiment.sender].resources:
                self._by_resource[resource].append(experiment)
        senders = (topology.loops[sender] for sender in self._by_sender)
        self._transitions = {x.id: (x.compute_ramp_seconds(), x.min_dwell_seconds) for x in senders}

    @cached_property
    def aligned_trains(self) -> dict[str, list[AlignedTrain]]:
        """By bystander, the trains with which it aligns its trials."""
        trains: dict[str, list[AlignedTrain]] = {}
        for experiment in self.plan.experiments:
            if design := experiment.train:
                train = AlignedTrain(experiment.id, design.start, design.cell_seconds, design.cell_count)
                for loop_id in experiment.aligned_loops:
                    trains.setdefault(loop_id, []).append(train)
        return trains

    def get_closing_seconds(self, sender: str) -> float:
        """Return a neutral phase that suffices for every receiver of `sender`: their longest trial."""
        topology, cache = self.topology, self._max_trial_seconds
        resources = topology.loops[sender].resources
        for resource in resources:
            if resource not in cache:
                loops = (topology.loops[x] for x in topology.receivers_by_resource[resource])
                cache[resource] = max((x.get_trial_seconds(topology.settings) for x in loops), default=0.0)
        return max((cache[resource] for resource in resources), default=0.0)

    def list_own_experiments(self, loop_id: str) -> list[Experiment]:
        return self._by_sender.get(loop_id, [])

    def list_reaching_experiments(self, loop_id: str) -> list[Experiment]:
        """Return the loop's own experiments and those that reach its channels, by start time."""
        return self.list_experiments_on(self.topology.list_observed_resources(loop_id), loop_id)

    def list_experiments_on(self, resources: Iterable[str], loop_id: str) -> list[Experiment]:
        """Return the experiments on `resources` and those of the loop, by start time."""
        experiments = {experiment.id: experiment for experiment in self._by_sender.get(loop_id, ())}
        for resource in resources:
            for experiment in self._by_resource.get(resource, ()):
                experiments[experiment.id] = experiment
        return sorted(experiments.values(), key=lambda experiment: experiment.start)

    def list_affected_loops(self, current: Topology | None = None) -> list[str]:
        """Return the loops that have an assignment in the `current` fleet, by default that of the plan."""
        receivers = (current or self.topology).receivers_by_resource
        observers = (receivers.get(resource, ()) for resource in self._by_resource)
        return sorted(set(self.holds).union(self.report_windows, self.aligned_trains, *observers))

    def build_assignment(self, loop_id: str, current: Loop | None = None) -> Assignment | None:
        """Return the loop's part of the round, or None if the round does not affect it.

        `current` is its configuration in force. A loop that has joined or changed since the plan only learns
        when its neighbors push, so that it watches its guardrails then.
        """
        planned = self._declared_loops.get(loop_id)
        if (loop := current or planned) is None:
            return None
        is_planned = planned is not None and is_harmless_edit(planned, loop)
        own_experiments: list[Experiment] = []
        windows: list[tuple[float, float]] = []
        resources = sorted({x for channel in loop.channels for x in loop.get_channel_resources(channel)})
        experiments = self.list_experiments_on(resources, loop_id)
        return_seconds = 0.0
        for experiment in experiments:
            if experiment.sender == loop_id:
                own_experiments.append(replace(experiment, aligned_loops=()))
                continue
            ramp_seconds, dwell_seconds = self._transitions[experiment.sender]
            return_seconds = max(return_seconds, ramp_seconds + dwell_seconds)
            end = experiment.lease_end + ramp_seconds  # The last ramp back starts at `lease_end`.
            if windows and experiment.lease_start <= windows[-1][1]:
                windows[-1] = (windows[-1][0], max(windows[-1][1], end))
            else:
                windows.append((experiment.lease_start, end))
        hold, report_window = self.holds.get(loop_id), self.report_windows.get(loop_id)
        if not is_planned:
            hold, report_window, own_experiments = None, None, []
        aligned_trains = tuple(self.aligned_trains.get(loop_id, ()))
        if not (hold or windows or report_window or aligned_trains):
            return None
        if hold:  # Only the analysis needs these lists, which can name hundreds of loops.
            hold = replace(
                hold, covariate_loops=(), unavailable_loops=(), retested_senders=(), false_alarm_grants={}
            )
        loops, reaction_seconds = self.topology.loops, None
        if windows and any(channel.has_guardrail for channel in loop.channels):
            reaction_seconds = min(
                loops[x.sender].get_trial_seconds(self.topology.settings) for x in experiments
            )
        return Assignment(
            self.plan.id,
            hold,
            tuple(own_experiments),
            tuple(windows),
            reaction_seconds,
            report_window=report_window,
            return_seconds=return_seconds,
            aligned_trains=aligned_trains,
        )
