"""The parts of a fleet that are planned separately, and the loops that each may hold.

Each loop is a receiver of exactly one partition, which decides its pairs. That takes holds and pushes of its
neighbors, so the partitions of a connected fleet overlap at their borders. See `reservations`.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import cached_property

from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.borders import list_requesting_receivers
from vantra.planning.sweeps.reservations import Claim, LockRequest, compute_push_limit, list_loop_locks
from vantra.planning.sweeps.scope import list_neighborhood
from vantra.protocol.verdicts import ReceiverDemand

UNASSIGNED = -1  # The partition number of the resources that the assignment lacks.
# A partition may hold this many rings of neighbors, so its borders can move. See journal/moving-borders.md.
MAX_RING_COUNT = 3
MAX_OVERLAP_FRACTION = 0.5  # Of its receivers. It bounds the loops of all rings, unless there is only one.


def has_shared_limits(settings: Settings) -> bool:
    return settings.max_held_fraction < 1 or bool(settings.max_concurrent_pushes)


def find_partition_number(loop: Loop, assignment: Mapping[str, int]) -> int:
    """Return the number of most of the loop's assigned resources. No other loop affects it."""
    numbers = sorted(assignment[x] for x in loop.resources if x in assignment)
    return max(numbers, key=numbers.count, default=UNASSIGNED)


def group_receivers(topology: Topology, assignment: Mapping[str, int]) -> dict[str, frozenset[str]]:
    """Return the receivers of each partition, by its smallest resource id.

    Loops that share no resource, exclusion group or fleet-wide limit are in different partitions, whatever
    the numbers of their resources in `assignment`.
    """
    parents = {resource: resource for resource in topology.resource_kinds}

    def find_root(resource: str) -> str:
        while parents[resource] != resource:
            parents[resource] = parents[parents[resource]]
            resource = parents[resource]
        return resource

    links = [*(loop.resources for loop in topology.loops.values()), *topology.settings.exclusion_groups]
    for linked in [tuple(parents)] if has_shared_limits(topology.settings) else links:
        for resource in linked[1:]:
            parents[find_root(resource)] = find_root(linked[0])
    ids = {(find_root(x), assignment.get(x, UNASSIGNED)): x for x in sorted(parents, reverse=True)}
    receivers = defaultdict(list)
    for loop in topology.loops.values():
        receivers[ids[find_root(loop.resources[0]), find_partition_number(loop, assignment)]].append(loop.id)
    return {partition_id: frozenset(loop_ids) for partition_id, loop_ids in receivers.items()}


def _select_loops(topology: Topology, loop_ids: Collection[str]) -> Topology:
    if len(loop_ids) == len(topology.loops):
        return topology
    loops = tuple(topology.loops[x] for x in sorted(loop_ids))
    used = {resource for loop in loops for resource in loop.resources}
    groups = tuple(group for group in topology.settings.exclusion_groups if not used.isdisjoint(group))
    resources = tuple(Resource(x, topology.resource_kinds[x]) for x in sorted(used.union(*groups)))
    push_limit = compute_push_limit(topology.settings)
    settings = replace(topology.settings, exclusion_groups=groups, max_concurrent_pushes=push_limit)
    return Topology(Fleet(resources, loops, settings), topology.unit_changes, topology.probe_changes)


def _list_holdable_loops(topology: Topology, receivers: frozenset[str]) -> tuple[frozenset[str], int]:
    """Return `receivers` with their rings of neighbors, and the number of rings."""
    loop_ids, ring_count = list_neighborhood([topology], receivers), 1
    ring = loop_ids - receivers
    while ring and ring_count < MAX_RING_COUNT:
        ring = list_neighborhood([topology], ring) - loop_ids
        if not ring or len(loop_ids) + len(ring) > (1 + MAX_OVERLAP_FRACTION) * len(receivers):
            break
        loop_ids, ring_count = loop_ids | ring, ring_count + 1
    return loop_ids, ring_count


class Partition:
    def __init__(self, fleet_topology: Topology, receivers: frozenset[str]) -> None:
        holdable_loops, self._ring_count = _list_holdable_loops(fleet_topology, receivers)
        self.is_cut = holdable_loops != receivers
        self.receiver_topology = self.topology = _select_loops(fleet_topology, receivers)
        if self.is_cut:
            # The next ring of loops never holds. It completes the others' lists of senders and guardrails.
            self.topology = _select_loops(fleet_topology, list_neighborhood([fleet_topology], holdable_loops))
        self._holdable_loops = holdable_loops
        self._holdable_resources = {r for x in holdable_loops for r in fleet_topology.loops[x].resources}
        self._fleet_settings = fleet_topology.settings

    def matches_fleet(self, fleet_topology: Topology, receivers: frozenset[str]) -> bool:
        """Return whether these arguments would yield an equal partition, without building it."""
        new, old = fleet_topology, self.topology
        return (
            new.settings == self._fleet_settings
            and receivers == self.receiver_topology.loops.keys()
            and old.loops.items() <= new.loops.items()
            and old.resource_kinds.items() <= new.resource_kinds.items()
            and all(
                new.senders_by_resource[x] == old.senders_by_resource[x]
                and new.receivers_by_resource[x] == old.receivers_by_resource[x]
                for x in self._holdable_resources
            )
        )

    def build_request(self, demands: Mapping[str, ReceiverDemand]) -> LockRequest:
        """`demands` are those of the partition's own receivers."""
        if not self.is_cut:
            return LockRequest(self._all_locks, self._all_locks)
        loop_ids = needed_ids = list_neighborhood([self.topology], list_requesting_receivers(demands))
        for _ in range(self._ring_count - 1):
            loop_ids = list_neighborhood([self.topology], loop_ids)
        needed_locks, extended_locks = self._collect_locks(needed_ids), self._collect_locks(loop_ids)
        return LockRequest(self._all_locks, needed_locks, extended_locks=extended_locks)

    def list_free_loops(self, claim: Claim) -> set[str]:
        """Return the loops that a round may hold under `claim`."""
        return {loop_id for loop_id, locks in self._locks_by_loop.items() if claim.locks.issuperset(locks)}

    @cached_property
    def _locks_by_loop(self) -> dict[str, list[str]]:
        return {loop_id: list_loop_locks(self.topology, loop_id) for loop_id in self._holdable_loops}

    @cached_property
    def _all_locks(self) -> frozenset[str]:
        return self._collect_locks(self._holdable_loops)

    def _collect_locks(self, loop_ids: Iterable[str]) -> frozenset[str]:
        return frozenset(lock for loop_id in loop_ids for lock in self._locks_by_loop[loop_id])


def split_partitions(
    topology: Topology,
    assignment: Mapping[str, int],
    previous: Mapping[str, Partition] | None = None,
    numbers: Collection[int] | None = None,
) -> dict[str, Partition]:
    """Return the partitions by id, or those with `numbers`. An unchanged one of `previous` is not rebuilt."""
    partitions = {}
    for partition_id, receivers in group_receivers(topology, assignment).items():
        if numbers is not None and assignment.get(partition_id, UNASSIGNED) not in numbers:
            continue
        old = previous and previous.get(partition_id)
        is_unchanged = old and old.matches_fleet(topology, receivers)
        partitions[partition_id] = old if old and is_unchanged else Partition(topology, receivers)
    return partitions
