"""Divides the partitions of a large fleet among the processes that may plan."""

from collections.abc import Collection, Mapping

from vantra.planning.sweeps.partitions import UNASSIGNED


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
