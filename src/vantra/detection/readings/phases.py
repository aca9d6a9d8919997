"""Phase validation (P2, P5): which experiments may supply evidence to a hold."""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from vantra.experiment.lag import FloatArray
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.topology import Topology
from vantra.protocol.records import AppliedPulse, Lease, LeaseState, Observation, TrialLog, VoidReason
from vantra.protocol.rounds import Experiment

MIN_PHASE_TRIALS = 0.55


class HoldContext(msgspec.Struct, frozen=True):
    """What happened around a hold."""

    round_index: RoundIndex
    # The record of each experiment that reaches the loop, and of unfinished earlier leases.
    leases: Sequence[Lease]
    # The reported (start, end) of those of `Hold.required_loops` that reported.
    reported_holds: Mapping[str, tuple[float, float]]
    # The logs of those of `Hold.covariate_loops` that reported.
    trial_logs: Mapping[str, TrialLog] = msgspec.field(default_factory=dict)
    # The fleet version that the receiver's state has, if it is later than that of the round's plan. It needs
    # only the receiver, its resources and their members.
    topology: Topology | None = None
    # By id of each of `Hold.confirmations`, those of its `Experiment.aligned_loops` without a record that
    # shows them aligned. An experiment that is missing has no records at all.
    misaligned_loops: Mapping[str, Sequence[str]] = msgspec.field(default_factory=dict)

    @property
    def current_topology(self) -> Topology:
        return self.topology or self.round_index.topology


class Push(msgspec.Struct, frozen=True):
    """An interval in which a sender was, or may have been, away from neutral."""

    sender: str
    resources: frozenset[str]
    start: float
    end: float

    def get_window(self) -> tuple[float, float]:
        """Return an interval that contains the push, and that does not depend on a train's draw."""
        return self.start, self.end


class Shortfall(msgspec.Struct, frozen=True):
    """An experiment in which the actuator stopped short of a planned value."""

    planned_amplitude: float
    lease: Lease


class CompletedPush(Push, frozen=True):
    experiment: Experiment  # Its `amplitude` is the smallest that was in force.
    token: int
    sender_hold: tuple[float, float]  # Empty if the sender has not reported it.
    edges: FloatArray  # The (start, end) of each pulse: the midpoints of the reported bounds.
    # The (earliest, latest) time of each edge. A train or a pass has those of all cells or slots.
    possible_edges: FloatArray
    # For each pulse, a half-open interval that contains only the times of readings certainly taken during it.
    reading_intervals: list[tuple[float, float]]
    applied_values: tuple[dict[str, float], ...] = ()  # Those in force for `experiment.push_values`.
    shortfall: Shortfall | None = None  # None if every parameter reached its planned value.

    def get_window(self) -> tuple[float, float]:
        return self.possible_edges.item(0), self.possible_edges.item(-1)


def is_lease_usable(lease: Lease, experiment: Experiment) -> bool:
    """Return whether the experiment is recorded as completed under a current token (P2)."""
    return lease.state is LeaseState.COMPLETED and len(lease.pulses) == len(experiment.pulses)


def _compute_edges(lease: Lease, experiment: Experiment) -> tuple[FloatArray, FloatArray]:
    """Return `CompletedPush.edges` and `CompletedPush.possible_edges`."""
    bounds = np.array([msgspec.structs.astuple(pulse) for pulse in lease.pulses], float).reshape(-1, 2)
    edges = (bounds[:, 0] + bounds[:, 1]).reshape(-1, 2) / 2
    if train := experiment.train:
        boundaries = train.start + train.cell_seconds * np.arange(train.cell_count + 1)
    elif slots := experiment.slots:
        starts = slots.start + slots.slot_seconds * np.arange(slots.slot_count)
        boundaries = np.column_stack([starts, starts + slots.pulse_seconds]).ravel()
    else:
        return edges, bounds
    offsets = bounds - [[time] for pulse in experiment.pulses for time in (pulse.start, pulse.end)]
    return edges, boundaries[:, None] + [offsets.min(), offsets.max()]


def _list_applied_values(lease: Lease, experiment: Experiment) -> tuple[dict[str, float], ...]:
    if not (lease.applied_values and experiment.push_values):
        return experiment.push_values
    return tuple(
        {name: applied.get(name, value) for name, value in planned.items()}
        for planned, applied in zip(experiment.push_values, lease.applied_values, strict=True)
    )


def _find_reading_interval(observation: Observation, pulse: AppliedPulse) -> tuple[float, float]:
    times, errors = observation.times, observation.time_errors
    first, last = bisect_left(times, pulse.rise_latest), bisect_left(times, pulse.fall_earliest) - 1
    while first <= last and times[first] - errors[first] < pulse.rise_latest:
        first += 1
    while first <= last and times[last] + errors[last] > pulse.fall_earliest:
        last -= 1
    return (times[first], math.nextafter(times[last], math.inf)) if first <= last else (0.0, 0.0)


def list_pushes(observation: Observation, context: HoldContext) -> tuple[list[Push], dict[str, VoidReason]]:
    """Return all pushes that can affect the hold, and why the incomplete experiments are void."""
    loops = context.round_index.topology.loops
    leases = {lease.experiment_id: lease for lease in context.leases}
    pushes: list[Push] = []
    voids: dict[str, VoidReason] = {}
    for experiment in context.round_index.list_reaching_experiments(observation.loop):
        if experiment.start >= observation.end:
            break
        sender, lease = experiment.sender, leases.get(experiment.id)
        resources = frozenset(loops[sender].resources)
        if lease is not None and is_lease_usable(lease, experiment):
            del leases[experiment.id]
            start, end = lease.pulses[0].rise_earliest, lease.pulses[-1].fall_latest
            if end > observation.start:
                edges = _compute_edges(lease, experiment)
                hold = lease.sender_hold or (start, start)
                intervals = [_find_reading_interval(observation, pulse) for pulse in lease.pulses]
                values = _list_applied_values(lease, experiment)
                shortfall = Shortfall(experiment.amplitude, lease) if lease.applied_fraction < 1 else None
                if shortfall:
                    amplitude = experiment.amplitude * lease.applied_fraction
                    experiment = msgspec.structs.replace(experiment, amplitude=amplitude)
                push = CompletedPush(
                    sender,
                    resources,
                    start,
                    end,
                    experiment,
                    lease.token,
                    hold,
                    *edges,
                    intervals,
                    values,
                    shortfall,
                )
                pushes.append(push)
                if sender != observation.loop and _has_sender_left(push, observation, context.round_index):
                    voids[experiment.id] = VoidReason.MISSING_PHASE
            continue
        if lease is None:
            pushes.append(Push(sender, resources, experiment.start, math.inf))
        if experiment.end > observation.start:
            voids[experiment.id] = (lease.void_reason if lease else None) or VoidReason.NOT_STARTED
    for lease in leases.values():
        end = math.inf if lease.closed_at is None else lease.closed_at
        if lease.state is not LeaseState.CANCELLED and end > observation.start:
            start = lease.pulses[0].rise_earliest if lease.state is LeaseState.COMPLETED else lease.granted_at
            pushes.append(Push(lease.sender, frozenset(lease.locks), start, end))
    return pushes, voids


def _is_within(push: Push, hold_start: float, hold_end: float, trial_seconds: float) -> bool:
    margin = MIN_PHASE_TRIALS * trial_seconds
    return hold_start <= push.start - margin and push.end + margin <= hold_end


def _has_sender_left(push: CompletedPush, observation: Observation, index: RoundIndex) -> bool:
    """Return whether the push would be covered if its sender had held as planned."""
    trial_seconds = index.topology.loops[observation.loop].get_trial_seconds(index.topology.settings)
    if _is_within(push, *push.sender_hold, trial_seconds):
        return False
    planned = index.holds[push.sender]
    start, end = max(planned.start, observation.start), min(planned.end, observation.end)
    return _is_within(push, start, end, trial_seconds)


def is_covered(push: Push, observation: Observation, trial_seconds: float) -> bool:
    """Return whether the receiver and the sender both held from before the push until after it."""
    (start, end), margin = push.get_window(), MIN_PHASE_TRIALS * trial_seconds
    return (
        isinstance(push, CompletedPush)
        and observation.start + margin <= start <= end <= observation.end - margin
        and _is_within(push, *push.sender_hold, trial_seconds)
    )


def is_long_enough(push: CompletedPush, trial_seconds: float) -> bool:
    """Return whether the push spans most of one of the receiver's trials."""
    return bool(push.edges[-1, 1] - push.edges[0, 0] >= MIN_PHASE_TRIALS * trial_seconds)


def is_contaminated(push: Push, channel_pushes: Sequence[Push], margin: float = 0.0) -> bool:
    """Return whether another push reached the channel within `margin` of `push`."""
    is_slot = isinstance(push, CompletedPush) and push.experiment.slots  # Its pass has other pushes.
    start, end = (push.start, push.end) if is_slot else push.get_window()
    start, end = start - margin, end + margin
    return any(other.start < end and start < other.end for other in channel_pushes if other is not push)


def has_complete_phases(
    push: CompletedPush, probe: int, times: FloatArray, neutral_times: FloatArray
) -> bool:
    """Return whether each phase has a usable reading: neutral, the push of `probe`, and neutral."""
    if not len(neutral_times) or neutral_times[0] > push.start or neutral_times[-1] < push.end:
        return False
    return any(
        pulse.probe_index == probe and times.searchsorted(end) > times.searchsorted(start)
        for pulse, (start, end) in zip(push.experiment.pulses, push.reading_intervals, strict=True)
    )
