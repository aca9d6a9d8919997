"""Selects the readings of a hold that a diagnosis may use (P2, P5)."""

from collections.abc import Sequence

import msgspec
import numpy as np

from vantra.detection.inference import phases
from vantra.diagnosis.directions import Direction, convert_values
from vantra.protocol.records import Observation, VoidReason

MAX_READING = 1e18  # Larger readings are sensor error codes.


class Series(msgspec.Struct, frozen=True, array_like=True):
    """One channel's readings. From `start` on, only the experiment moved it."""

    start: float
    times: list[float]
    values: list[float]


class Recording(msgspec.Struct, frozen=True, array_like=True):
    """What one receiver read during one completed experiment."""

    sender: str
    receiver: str
    token: int
    pushes: list[Direction]
    edges: list[tuple[float, float]]  # The (start, end) of each push.
    series: dict[str, Series]  # By channel id.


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
    for push in pushes:
        if not isinstance(push, phases.CompletedPush) or push.experiment.id not in planned.keys() - voids:
            continue
        experiment, series = push.experiment, {}
        if not phases.is_covered(push, observation, loop.get_trial_seconds(topology.settings)):
            voids[experiment.id] = VoidReason.MISSING_PHASE
            continue
        sender_hold = context.reported_holds.get(push.sender, push.sender_hold)
        for channel in loop.channels:
            if (neighbors := planned[experiment.id].get(channel.id)) is None:
                continue
            resources = loop.get_channel_resources(channel)
            others = [x for x in pushes if x is not push and not x.resources.isdisjoint(resources)]
            holds = [sender_hold, *(context.reported_holds.get(x, (0.0, 0.0)) for x in neighbors)]
            if phases.is_contaminated(push, others):
                voids[experiment.id] = VoidReason.CONTAMINATED
            elif not all(start <= push.start and push.end <= end for start, end in holds):
                voids[experiment.id] = VoidReason.REQUIRED_LOOP_NOT_HELD
            else:
                holds += [(x.end, np.inf) if x.start < push.start else (-np.inf, x.start) for x in others]
                series[channel.id] = _select_series(observation, channel.id, push, holds)
        if series:
            directions = [convert_values(topology.loops[push.sender], x) for x in experiment.push_values]
            edges = [(start, end) for start, end in push.edges.tolist()]
            recordings.append(Recording(push.sender, loop.id, push.token, directions, edges, series))
    return recordings, {name: reason for name, reason in voids.items() if name in planned}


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
