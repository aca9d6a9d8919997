"""Cuts the graph of a large fleet's resources into partitions, with METIS."""

import math
from collections.abc import Mapping

import numpy as np
import pymetis
from numpy.typing import NDArray
from scipy.sparse import csr_array, diags_array
from scipy.sparse.csgraph import connected_components

from vantra.experiment.demand import compute_held_limit
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.partitions import UNASSIGNED, find_partition_number, has_shared_limits

# The planner's annealing budget still suffices for this many, and a plan takes seconds.
DEFAULT_PARTITION_LOOP_COUNT = 5000
# Borders that cut this fraction of the pairs cost about 9% of the held time. Annealing saves 4% to 8.5%.
DEFAULT_MAX_CUT_FRACTION = 0.05
# A partition is cut again once its size rounds to two or more of the requested ones.
MAX_SIZE_RATIO = 1.5
# In thousandths of the requested size. METIS may exceed it by this much to find a cheaper cut.
MAX_IMBALANCE = 200
CUT_ATTEMPT_COUNT = 4
VERTEX_WEIGHT_PER_LOOP = 60  # METIS needs integers, and a loop's weight is divided among its locks.
# A partition's quota of held loops has room for this many of the largest confirmations.
MIN_QUOTA_NEIGHBORHOODS = 2

IntArray = NDArray[np.int64]


class _ResourceGraph:
    """Its vertices are the locks, which are the resources and their exclusion groups."""

    def __init__(self, topology: Topology) -> None:
        rows = [topology.list_locks(loop_id) for loop_id in topology.loops]
        self.topology = topology
        self.locks = sorted({lock for row in rows for lock in row})
        indexes = {lock: index for index, lock in enumerate(self.locks)}
        columns = [indexes[lock] for row in rows for lock in row]
        offsets = np.cumsum([0, *map(len, rows)])
        # By loop and lock.
        self.incidence = csr_array((np.ones(len(columns), np.int64), columns, offsets))
        self.loop_shares = self.incidence.T @ (1 / np.diff(offsets))  # By lock. They sum to the loop count.
        shared = self.incidence.T @ self.incidence
        # By two locks, the loops that have both.
        self.adjacency = csr_array(shared - diags_array(shared.diagonal(), dtype=np.int64))
        self.adjacency.eliminate_zeros()

    def cut_vertices(self, vertices: IntArray, part_count: int) -> IntArray:
        adjacency = self.adjacency[vertices][:, vertices]
        result = pymetis.part_graph(
            part_count,
            pymetis.CSRAdjacency(adjacency.indptr.tolist(), adjacency.indices.tolist()),
            vweights=np.ceil(VERTEX_WEIGHT_PER_LOOP * self.loop_shares[vertices]).astype(int).tolist(),
            eweights=adjacency.data.tolist(),
            recursive=False,
            options=pymetis.Options(seed=0, ufactor=MAX_IMBALANCE, ncuts=CUT_ATTEMPT_COUNT),
        )
        return np.array(result.vertex_part, np.int64)

    def count_pairs(self, numbers: IntArray) -> NDArray[np.float64]:
        """Return, by two partition numbers, the ordered pairs of their loops, once for each shared lock."""
        assignment = dict(zip(self.locks, numbers.tolist(), strict=True))
        homes = [find_partition_number(loop, assignment) for loop in self.topology.loops.values()]
        shape = len(homes), numbers.max() + 1
        membership = csr_array((np.ones(len(homes)), (np.arange(len(homes)), homes)), shape)
        member_counts = self.incidence.T @ membership
        return np.asarray((member_counts.T @ member_counts).toarray())


def _compute_min_loop_count(graph: _ResourceGraph) -> float:
    """Return the smallest partition whose share of each fleet-wide limit still fits every experiment."""
    topology, loop_count = graph.topology, len(graph.topology.loops)
    max_count = float(topology.settings.max_concurrent_pushes or loop_count)
    if topology.settings.max_held_fraction < 1:
        neighbor_count = (graph.incidence @ graph.incidence.sum(axis=0)).max()
        max_count = min(max_count, compute_held_limit(topology) // (MIN_QUOTA_NEIGHBORHOODS * neighbor_count))
    return loop_count / max(max_count, 1)


def _split_large_partitions(graph: _ResourceGraph, numbers: IntArray, loop_count: int) -> None:
    """Components need no cut, and so no numbers of their own, unless they share fleet-wide limits."""
    components = np.zeros_like(numbers)
    if not has_shared_limits(graph.topology.settings):
        components = connected_components(graph.adjacency, directed=False)[1]
    groups = np.unique(components * (numbers.max() + 1) + numbers, return_inverse=True)[1]
    sizes, min_loop_count = np.bincount(groups, graph.loop_shares), _compute_min_loop_count(graph)
    for group in np.flatnonzero(sizes >= MAX_SIZE_RATIO * loop_count).tolist():
        vertices, size = np.flatnonzero(groups == group), round(sizes[group])
        part_count = min(round(size / loop_count), math.floor(size / min_loop_count + 1e-9), len(vertices))
        if part_count > 1:
            parts = graph.cut_vertices(vertices, part_count)
            numbers[vertices] = np.where(parts, numbers.max() + parts, numbers[vertices])


def _merge_costly_partitions(graph: _ResourceGraph, numbers: IntArray, max_cut_fraction: float) -> None:
    """Merge the partition with the most cut pairs into its closest neighbor, until none has too many."""
    pair_counts = graph.count_pairs(numbers)
    while True:
        cut_counts = pair_counts - np.diag(pair_counts.diagonal())
        fractions = cut_counts.sum(axis=1) / pair_counts.sum(axis=1).clip(min=1)
        if fractions[worst := fractions.argmax()] <= max_cut_fraction:
            return
        kept, merged = sorted((worst, cut_counts[worst].argmax()))
        numbers[numbers == merged] = kept
        for matrix in (pair_counts, pair_counts.T):
            matrix[kept] += matrix[merged]
            matrix[merged] = 0


def assign_resources(
    topology: Topology, previous: Mapping[str, int], loop_count: int, max_cut_fraction: float
) -> dict[str, int]:
    """Return each resource's partition number, or nothing if the fleet needs no cut.

    Partitions have about `loop_count` loops, or more where over `max_cut_fraction` of a partition's pairs
    would have a loop in another. Those of `previous` are kept unless they have outgrown one of these bounds.
    """
    if len(topology.loops) < MAX_SIZE_RATIO * loop_count:
        return {}
    graph = _ResourceGraph(topology)
    numbers = np.array([previous.get(lock, UNASSIGNED) for lock in graph.locks], np.int64)
    # A new lock follows its neighbors. A new region of the fleet starts as one more partition.
    for vertex in np.flatnonzero(numbers == UNASSIGNED).tolist() if previous else ():
        edges = slice(*graph.adjacency.indptr[vertex : vertex + 2])
        votes = np.bincount(numbers[graph.adjacency.indices[edges]] + 1, graph.adjacency.data[edges], 1)
        numbers[vertex] = votes.argmax() - 1
    numbers[numbers == UNASSIGNED] = numbers.max() + 1
    _split_large_partitions(graph, numbers, loop_count)
    _merge_costly_partitions(graph, numbers, max_cut_fraction)
    if numbers.min() == numbers.max():
        return {}
    assignment = zip(graph.locks, numbers.tolist(), strict=True)
    return {lock: number for lock, number in assignment if lock in topology.resource_kinds}
