"""Selects the readings of a hold that a diagnosis may use (P2, P5)."""

from collections.abc import Sequence, Set

import msgspec
import numpy as np
from msgspec.structs import replace

from vantra.detection.readings import phases
from vantra.diagnosis.directions import Direction, convert_values, round_direction
from vantra.protocol.records import Observation, VoidReason

MAX_READING = 1e18  # Larger readings are sensor error codes.


class Series(msgspec.Struct, frozen=True, array_like=True):
    """One channel's readings. From `start` on, only the experiment moved it."""

    start: float
    times: list[float]
    values: list[float]


class Recording(msgspec.Struct, frozen=True, array_like=True):
    """What one receiver read during consecutive completed experiments of one sender."""

    sender: str
    receiver: str
    tokens: list[int]
    pushes: list[Direction]
    edges: list[tuple[float, float]]  # The (start, end) of each push.
    series: dict[str, Series]  # By channel id.
    is_sustained: bool = False  # The last push was as long as the hold cap allows.
    # Those in force, at the nearest level, if the actuator rounded or limited any of `pushes`.
    applied_pushes: list[Direction] | None = None

    def get_measured_pushes(self) -> list[Direction]:
        """A check of several parameters or a sustained one tests values that a tuner would request."""
        is_check = self.is_sustained or len(self.pushes[0]) > 1
        return self.pushes if is_check else self.applied_pushes or self.pushes


def record_hold(
    observation: Observation, context: phases.HoldContext
) -> tuple[list[Recording], dict[str, VoidReason]]:
    """Return the hold's recordings, and by experiment id why one is missing."""
    topology = context.round_index.topology
    loop = topology.loops[observation.loop]
    planned = context.round_index.holds[loop.id].recordings
    if not planned or not observation.times:
        return [], {}
    pushes, voids = phases.list_pushes(observation, context)
    recordings = []
    trial_seconds = loop.get_trial_seconds(topology.settings)
    for push in pushes:
        if isinstance(push, phases.CompletedPush) and not phases.is_covered(push, observation, trial_seconds):
            voids.setdefault(push.experiment.id, VoidReason.MISSING_PHASE)
    for parts in _group_parts(pushes, planned.keys() - voids):
        push = replace(
            parts[-1],
            start=parts[0].start,
            edges=np.concatenate([part.edges for part in parts]),
            possible_edges=np.concatenate([part.possible_edges for part in parts]),
        )
        experiment, series = push.experiment, {}
        other_pushes = [x for x in pushes if not any(x is part for part in parts)]
        sender_hold = context.reported_holds.get(push.sender, push.sender_hold)
        for channel in loop.channels:
            if (neighbors := planned[experiment.id].get(channel.id)) is None:
                continue
            resources = loop.get_channel_resources(channel)
            others = [x for x in other_pushes if not x.resources.isdisjoint(resources)]
            holds = [sender_hold, *(context.reported_holds.get(x, (0.0, 0.0)) for x in neighbors)]
            if phases.is_contaminated(push, others):
                voids[experiment.id] = VoidReason.CONTAMINATED
            elif not all(start <= push.start and push.end <= end for start, end in holds):
                voids[experiment.id] = VoidReason.REQUIRED_LOOP_NOT_HELD
            else:
                holds += [(x.end, np.inf) if x.start < push.start else (-np.inf, x.start) for x in others]
                series[channel.id] = _select_series(observation, channel.id, push, holds)
        if series:
            sender, tokens = topology.loops[push.sender], [part.token for part in parts]
            directions = [convert_values(sender, x) for part in parts for x in part.experiment.push_values]
            edges = [(start, end) for start, end in push.edges.tolist()]
            applied = [
                round_direction(convert_values(sender, x)) for part in parts for x in part.applied_values
            ]
            recording = Recording(
                sender.id, loop.id, tokens, directions, edges, series, experiment.is_sustained
            )
            recordings.append(
                recording if applied == directions else replace(recording, applied_pushes=applied)
            )
    return recordings, {name: reason for name, reason in voids.items() if name in planned}


def _group_parts(pushes: Sequence[phases.Push], usable_ids: Set[str]) -> list[list[phases.CompletedPush]]:
    """Return each sender's runs of consecutive usable experiments."""
    runs: list[list[phases.CompletedPush]] = []
    previous_sender = None
    for push in sorted(pushes, key=lambda push: (push.sender, push.start)):
        if isinstance(push, phases.CompletedPush) and push.experiment.id in usable_ids:
            if push.sender != previous_sender:
                runs.append([])
            runs[-1].append(push)
            previous_sender = push.sender
        else:
            previous_sender = None
    return runs


def _select_series(
    observation: Observation,
    channel_id: str,
    push: phases.CompletedPush,
    intervals: Sequence[tuple[float, float]],
) -> Series:
    """Return the readings that lie in all of `intervals`, and certainly on one side of each edge."""
    start = max(observation.start, *(start for start, _ in intervals))
    end = min(observation.end, *(end for _, end in intervals))
    times, errors = np.array(observation.times), np.array(observation.time_errors)
    values, edges = np.array(observation.readings[channel_id]), push.possible_edges
    is_usable = (np.abs(values) < MAX_READING) & (times - errors > start) & (times + errors < end)
    is_usable &= ((times + errors < edges[:, :1]) | (times - errors > edges[:, 1:])).all(axis=0)
    return Series(start, times[is_usable].tolist(), values[is_usable].tolist())
