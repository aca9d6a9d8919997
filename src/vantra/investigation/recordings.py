"""What one round of an investigation has measured."""

import math
from bisect import bisect_left
from collections.abc import Mapping

import msgspec
import numpy as np

from vantra.detection.readings import phases
from vantra.detection.readings.counters import compute_rates
from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import recover_schedule
from vantra.fleet.model import Channel, Loop
from vantra.fleet.positions import compute_position
from vantra.protocol.records import LeaseState, Observation, TrialLog, VoidReason
from vantra.protocol.rounds import TrainDesign

Interval = tuple[float, float]

# Further logs are left out of a recording, so their loops are ranked by their holds alone.
MAX_LOG_VALUE_COUNT = 1_000_000
MAX_TIME_ERROR_TRIALS = 0.5
# A push that did not go as planned contaminates this many trials after its proof of neutral.
SETTLING_TRIALS = 4


class RecordedTrain(msgspec.Struct, frozen=True):
    sender: str
    design: TrainDesign
    schedule: tuple[bool, ...]
    token: int
    void_reason: VoidReason | None
    was_granted: bool


class Recording(msgspec.Struct, frozen=True):
    """The receiver's hold. Readings that an unplanned push may have reached are left out."""

    round_id: int
    trial_seconds: float
    start: float
    end: float
    times: list[float]
    readings: dict[str, list[float]]
    abort_reason: VoidReason | None
    planned_holds: dict[str, Interval]  # This and the next are of the neighbors.
    reported_holds: dict[str, Interval]
    logs: dict[str, TrialLog]  # They include the receiver's, and the completed pushes.
    trains: tuple[RecordedTrain, ...] = ()

    def get_series(self, channel: Channel) -> tuple[FloatArray, FloatArray]:
        """Return the times and values of the finite readings; of a counter or a level, per trial."""
        times, values = self.get_readings(channel)
        if channel.kind not in ("counter", "level") or len(times) < 2:
            return times, values
        is_counter = channel.kind == "counter"
        rates = compute_rates(times, values)[1:] if is_counter else np.diff(values) / np.diff(times)
        return times[1:][np.isfinite(rates)], self.trial_seconds * rates[np.isfinite(rates)]

    def get_readings(self, channel: Channel) -> tuple[FloatArray, FloatArray]:
        values = np.array(self.readings.get(channel.id) or [math.nan] * len(self.times))
        is_finite = np.isfinite(values)
        return np.array(self.times)[is_finite], values[is_finite]

    def has_held(self, loop_id: str) -> bool:
        """Return whether the neighbor held as planned, as far as the receiver's hold lasted."""
        if loop_id not in self.planned_holds or loop_id not in self.reported_holds:
            return False
        (start, end), (reported_start, reported_end) = (
            self.planned_holds[loop_id],
            self.reported_holds[loop_id],
        )
        tolerance = self.trial_seconds
        is_within = start + tolerance < self.end
        return (
            is_within
            and reported_start <= start + tolerance
            and reported_end >= min(end, self.end) - tolerance
        )


def build_recording(observation: Observation, context: phases.HoldContext) -> Recording:
    index = context.round_index
    trial_seconds = index.topology.loops[observation.loop].get_trial_seconds(index.topology.settings)
    pushes, voids = phases.list_pushes(observation, context)
    completed = {x.experiment.id: x for x in pushes if isinstance(x, phases.CompletedPush)}
    granted_ids = {x.experiment_id for x in context.leases if x.state is not LeaseState.CANCELLED}
    margin, trains = SETTLING_TRIALS * trial_seconds, []
    for experiment in index.plan.experiments:
        assert experiment.train, "an investigation plans only trains"
        push, reason = completed.get(experiment.id), voids.get(experiment.id)
        if not (reason or (push and phases.is_covered(push, observation, trial_seconds))):
            reason = observation.abort_reason or VoidReason.MISSING_PHASE
        if push and not reason and phases.is_contaminated(push, pushes, trial_seconds):
            reason = VoidReason.CONTAMINATED
        if not (reason or _have_all_held(context, observation.loop, experiment.train)):
            reason = VoidReason.REQUIRED_LOOP_NOT_HELD
        schedule = tuple(recover_schedule(experiment.train, experiment.pulses).tolist())
        token, was_granted = push.token if push else 0, experiment.id in granted_ids
        trains.append(
            RecordedTrain(experiment.sender, experiment.train, schedule, token, reason, was_granted)
        )
    unplanned = [x for x in pushes if not isinstance(x, phases.CompletedPush)]
    rows = [
        row
        for row, (time, error) in enumerate(zip(observation.times, observation.time_errors, strict=True))
        if error <= MAX_TIME_ERROR_TRIALS * trial_seconds
        and not any(x.start <= time <= x.end + margin for x in unplanned)
    ]
    logs = _select_logs(context.trial_logs, observation.loop)
    for push in completed.values():
        logs[push.sender] = _add_pushes(
            logs.get(push.sender), push, index.topology.loops[push.sender], observation
        )
    return Recording(
        observation.round_id,
        trial_seconds,
        observation.start,
        observation.end,
        [observation.times[row] for row in rows],
        {name: [values[row] for row in rows] for name, values in observation.readings.items()},
        observation.abort_reason,
        {x.loop: (x.start, x.end) for x in index.plan.holds if x.loop != observation.loop},
        dict(context.reported_holds),
        logs,
        tuple(trains),
    )


def _add_pushes(
    log: TrialLog | None, push: phases.CompletedPush, sender: Loop, observation: Observation
) -> TrialLog:
    """Return the sender's trials before the round, followed by its hold with its pulses."""
    count = bisect_left(log.times, observation.start) if log else 0
    positions = {}
    for name, parameter in sender.parameters.items():
        earlier = log.positions[name][:count] if log and name in log.positions else [math.nan] * count
        pushed = (compute_position(parameter, x.get(name, parameter.neutral)) for x in push.applied_values)
        positions[name] = [*earlier, 0.0, *(y for x in pushed for y in (x, 0.0))]
    times = [*(log.times[:count] if log else ()), observation.start, *push.edges.ravel().tolist()]
    return TrialLog(sender.id, observation.end, times, positions)


def _have_all_held(context: phases.HoldContext, receiver: str, train: TrainDesign) -> bool:
    holds = (context.reported_holds.get(x) for x in context.round_index.holds[receiver].required_loops)
    return all(hold and hold[0] <= train.start and train.end <= hold[1] for hold in holds)


def _select_logs(logs: Mapping[str, TrialLog], receiver: str) -> dict[str, TrialLog]:
    selected, value_count = {}, 0
    for loop_id in sorted(logs, key=lambda x: x != receiver):
        log = logs[loop_id]
        value_count += len(log.times) * (1 + len(log.positions))
        if value_count > MAX_LOG_VALUE_COUNT:
            break
        selected[loop_id] = log
    return selected


def sample_log(log: TrialLog, name: str, times: FloatArray) -> FloatArray:
    """Return the parameter's positions at `times`; NaN where they are unknown."""
    positions = np.array([math.nan, *log.positions.get(name, [math.nan] * len(log.times))])
    return np.where(times <= log.end, positions[np.searchsorted(log.times, times, "right")], math.nan)
