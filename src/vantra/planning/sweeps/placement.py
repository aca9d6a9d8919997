"""Chooses the nodes that serve each partition's agents."""

import hashlib
import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

MIN_NODES_PER_PARTITION = 3
# Each node gets about this many partitions or more, so that the loads can be even.
MIN_PARTITIONS_PER_NODE = 4
# The weight of a choice's overlap with other partitions, against that of the node's load. Without it, groups
# of three nodes would share all of their partitions, and two of them take all agents of the third.
OVERLAP_WEIGHT = 0.5


def rank_nodes(key: str, node_names: Collection[str]) -> list[str]:
    """Return the nodes in the order of rendezvous hashing."""
    return sorted(node_names, key=lambda x: hashlib.blake2b(f"{x}/{key}".encode(), digest_size=8).digest())


def place_partitions(
    sizes: Mapping[int, int], node_names: Collection[str], previous: Mapping[int, Sequence[str]]
) -> dict[int, tuple[str, ...]]:
    """Return the nodes of each partition that all nodes need not serve. Few partitions leave `previous`."""
    total_size, counts = sum(sizes.values()), {}
    for number in sorted(sizes, key=lambda x: (-sizes[x], x)):
        count = math.ceil(MIN_PARTITIONS_PER_NODE * len(node_names) * sizes[number] / total_size)
        if (count := max(count, MIN_NODES_PER_PARTITION)) < len(node_names):
            counts[number] = count
    shares = {number: sizes[number] / count for number, count in counts.items()}
    rows = {x: [name for name in previous.get(x, ()) if name in node_names][: counts[x]] for x in counts}
    loads = dict.fromkeys(sorted(node_names), 0.0)
    for number, row in rows.items():
        loads.update((name, loads[name] + shares[number]) for name in row)

    def count_overlaps(names: Collection[str]) -> Counter[str]:
        return Counter(x for name in names for row in rows.values() if name in row for x in row)

    for number, row in rows.items():
        while len(row) < counts[number]:
            overlaps, share = count_overlaps(row), shares[number]
            candidates = rank_nodes(str(number), loads.keys() - row)
            row.append(min(candidates, key=lambda x: loads[x] + OVERLAP_WEIGHT * share * overlaps[x]))
            loads[row[-1]] += share
    while rows:  # Each move lowers the sum of the squared loads.
        source, target = max(loads, key=loads.__getitem__), min(loads, key=loads.__getitem__)
        excess, overlaps = loads[source] - loads[target], count_overlaps([target])
        numbers = [x for x, y in rows.items() if source in y and target not in y and 1.1 * shares[x] < excess]
        if not numbers:
            break
        number = min(numbers, key=lambda x: sum(overlaps[name] for name in rows[x] if name != source))
        rows[number][rows[number].index(source)] = target
        loads[source] -= shares[number]
        loads[target] += shares[number]
    return {number: tuple(sorted(rows[number])) for number in sorted(rows)}
