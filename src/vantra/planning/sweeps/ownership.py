"""Divides the partitions of a large fleet among the processes that may plan."""

from collections import defaultdict
from collections.abc import Collection, Mapping

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.graph_cut import MAX_SIZE_RATIO
from vantra.planning.sweeps.partitions import UNASSIGNED, group_receivers


def bundle_components(topology: Topology, assignment: dict[str, int], loop_count: int) -> dict[str, int]:
    """Return `assignment` with further numbers where one has many disconnected partitions.

    They need no cut, but a number has one owner. Each new number gets about `loop_count` loops.
    """
    groups: dict[int, list[frozenset[str]]] = defaultdict(list)  # By number.
    for partition_id, receivers in sorted(group_receivers(topology, assignment).items()):
        groups[assignment.get(partition_id, UNASSIGNED)].append(receivers)
    result, last_number = dict(assignment), max(assignment.values(), default=UNASSIGNED)
    for number, partitions in sorted(groups.items()):
        if len(partitions) == 1 or sum(map(len, partitions)) < MAX_SIZE_RATIO * loop_count:
            continue
        # The first bundle keeps the number, if it has one.
        new_number, size = number, loop_count if number == UNASSIGNED else 0
        for receivers in partitions:
            if size >= loop_count or (size and size + len(receivers) >= MAX_SIZE_RATIO * loop_count):
                new_number = last_number = last_number + 1
                size = 0
            size += len(receivers)
            resources = {resource for x in receivers for resource in topology.loops[x].resources}
            result.update(
                (x, new_number) for x in sorted(resources) if assignment.get(x, UNASSIGNED) == number
            )
    return result


def distribute_partitions(
    numbers: Collection[int], process_ids: Collection[str], previous: Mapping[str, Collection[int]]
) -> dict[str, tuple[int, ...]]:
    """Return the partition numbers of each process that gets any.

    The counts differ by at most one, and as few partitions as possible leave their `previous` process.
    The resources without a number belong to the owner of the smallest.
    """
    remaining = dict.fromkeys(sorted(numbers or [UNASSIGNED]))
    first_number = min(remaining)
    count, larger_count = divmod(len(remaining), len(process_ids))
    kept = {x: [number for number in previous.get(x, ()) if number in remaining] for x in process_ids}
    ranking = sorted(process_ids, key=lambda x: (-len(kept[x]), x))
    counts = {x: count + (index < larger_count) for index, x in enumerate(ranking)}
    for process_id in ranking:
        kept[process_id] = [x for x in kept[process_id] if x in remaining][: counts[process_id]]
        for number in kept[process_id]:
            del remaining[number]
    free_numbers = iter(remaining)
    for process_id, row in kept.items():
        row += [next(free_numbers) for _ in range(counts[process_id] - len(row))]
    return {
        x: tuple(sorted({*kept[x], UNASSIGNED} if first_number in kept[x] else kept[x]))
        for x in sorted(kept)
        if kept[x]
    }
