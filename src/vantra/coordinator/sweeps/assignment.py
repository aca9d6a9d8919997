"""Keeps the stored assignment of resources to partitions."""

import logging
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Protocol

from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.graph_cut import (
    DEFAULT_MAX_CUT_FRACTION,
    DEFAULT_PARTITION_LOOP_COUNT,
    MAX_SIZE_RATIO,
    assign_resources,
)
from vantra.planning.sweeps.ownership import bundle_components
from vantra.planning.sweeps.partitions import Partition
from vantra.protocol.sweeps import Sweep, SweepPolicy
from vantra.store.partitions import CutOptions, PartitionRecord, load_partitions, save_partitions
from vantra.store.sweeps import require_commit

logger = logging.getLogger(__name__)


def is_large_fleet(topology: Topology, policy: SweepPolicy) -> bool:
    """Return whether the fleet has too many loops for one partition."""
    return len(topology.loops) >= MAX_SIZE_RATIO * _build_options(topology, policy).loop_count


def _build_options(topology: Topology, policy: SweepPolicy) -> CutOptions:
    settings = topology.settings
    return CutOptions(
        policy.partition_loop_count or DEFAULT_PARTITION_LOOP_COUNT,
        policy.max_cut_fraction or DEFAULT_MAX_CUT_FRACTION,
        settings.max_held_fraction,
        settings.max_concurrent_pushes,
        settings.exclusion_groups,
    )


def _cut_fleet(topology: Topology, previous: Mapping[str, int], options: CutOptions) -> dict[str, int]:
    assignment = assign_resources(topology, previous, options.loop_count, options.max_cut_fraction)
    return bundle_components(topology, assignment, options.loop_count)


class AssignmentCache:
    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._record: PartitionRecord | None = None

    async def load_assignment(
        self, context: SweepContext, topology: Topology, sweep: Sweep
    ) -> dict[str, int]:
        """Return the partition number of each resource, or nothing if the fleet is small or stays whole.

        Only the start of a full sweep or new `CutOptions` change it, so joining and leaving loops do not.
        A diagnosis is not cut, because it plans by sender.
        """
        policy, store = context.control.policy, self._cluster.store
        if sweep.diagnosis or not (self._record or is_large_fleet(topology, policy)):
            return {}
        options, record = _build_options(topology, policy), self._record or await load_partitions(store)
        if record and record.options != options:
            record = None
        if not record or (sweep.kind == "full" and record.sweep_id != sweep.id):
            previous = record.assignment if record else {}
            assignment = await self._cluster.run_blocking(_cut_fleet, topology, previous, options)
            record = PartitionRecord(options, sweep.id, assignment)
            require_commit(await save_partitions(store, record, context.compares))
            logger.info(
                "Cut the fleet for sweep %d: part_count=%d", sweep.id, len({*assignment.values()}) or 1
            )
        self._record = record
        return record.assignment


class PartitionScope(Protocol):
    """The partitions that one process plans."""

    numbers: frozenset[int] | None  # None for all.

    async def load_assignment(self, topology: Topology) -> Mapping[str, int]: ...

    async def load_demands(self, partitions: Collection[Partition]) -> None: ...


@dataclass
class FleetScope:
    """The `PartitionScope` of a leader that plans by itself, and so has all demands."""

    assignments: AssignmentCache
    context: SweepContext
    sweep: Sweep
    numbers: frozenset[int] | None = None

    async def load_assignment(self, topology: Topology) -> Mapping[str, int]:
        return await self.assignments.load_assignment(self.context, topology, self.sweep)

    async def load_demands(self, partitions: Collection[Partition]) -> None:
        pass
