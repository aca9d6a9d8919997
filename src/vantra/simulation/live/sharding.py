"""Divides a scenario among plant processes."""

from collections.abc import Sequence
from typing import TypeVar

import msgspec

from vantra.fleet.model import Fleet, Loop
from vantra.simulation.scenario import PlantModel, Scenario

Item = TypeVar("Item")


class Shard(msgspec.Struct, frozen=True):
    scenario: Scenario  # The loops of `loop_ids`, and the senders that are coupled to them.
    loop_ids: list[str]
    subscribers: dict[str, list[int]]  # By sender: the other shards with a channel coupled to it.


def split_evenly(items: Sequence[Item], part_count: int) -> list[Sequence[Item]]:
    """Return `part_count` consecutive slices, or fewer so that none is empty."""
    part_count = min(part_count, len(items))
    return [
        items[len(items) * i // part_count : len(items) * (i + 1) // part_count] for i in range(part_count)
    ]


def partition_loops(fleet: Fleet, shard_count: int) -> list[Sequence[Loop]]:
    """Group the loops by their first resource, so that most couplings stay within a shard."""
    indexes = {resource.id: index for index, resource in enumerate(fleet.resources)}
    return split_evenly(
        sorted(fleet.loops, key=lambda loop: [indexes[r] for r in loop.resources]), shard_count
    )


def build_shard(scenario: Scenario, partition: Sequence[Sequence[Loop]], shard_index: int) -> Shard:
    owners = {loop.id: index for index, loops in enumerate(partition) for loop in loops}
    loop_ids = [loop.id for loop in partition[shard_index]]
    couplings = tuple(c for c in scenario.plant.couplings if owners[c.receiver] == shard_index)
    subscribers: dict[str, set[int]] = {}
    for coupling in scenario.plant.couplings:
        if owners[coupling.sender] == shard_index != owners[coupling.receiver]:
            subscribers.setdefault(coupling.sender, set()).add(owners[coupling.receiver])
    included_ids = {*loop_ids, *(coupling.sender for coupling in couplings)}
    loops = tuple(loop for loop in scenario.fleet.loops if loop.id in included_ids)
    channels = {loop_id: scenario.plant.channels.get(loop_id, {}) for loop_id in loop_ids}
    unavailable = {x: reason for x, reason in scenario.plant.unavailable_loops.items() if x in channels}
    converged = {x: tuner for x, tuner in scenario.plant.converged_tuners.items() if x in included_ids}
    return Shard(
        Scenario(
            msgspec.structs.replace(scenario.fleet, loops=loops),
            PlantModel(
                channels,
                couplings,
                scenario.plant.disturbances,
                converged_tuners=converged,
                unavailable_loops=unavailable,
                changes=tuple(change for change in scenario.plant.changes if change.loop in included_ids),
            ),
            scenario.traces,
        ),
        loop_ids,
        {sender: sorted(indexes) for sender, indexes in subscribers.items()},
    )
