"""Array helpers for the round planner."""

from collections.abc import Iterator, Sequence
from itertools import chain, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

IntArray = NDArray[np.int64]


class RaggedArray(NamedTuple):
    """Rows of different lengths: row i is `values[offsets[i]:offsets[i + 1]]`."""

    offsets: IntArray
    values: IntArray

    def list_row(self, row: int) -> list[int]:
        return list(self.values[self.offsets[row] : self.offsets[row + 1]].tolist())


def build_ragged_array(rows: Sequence[Sequence[int]]) -> RaggedArray:
    return RaggedArray(compute_offsets([len(row) for row in rows]), np.fromiter(chain(*rows), np.int64))


def group_values(rows: IntArray, values: IntArray, row_count: int) -> RaggedArray:
    """Group `values` by their row indexes, and keep their order within a row."""
    order = np.argsort(rows, kind="stable")  # Linear if `rows` is sorted.
    return RaggedArray(compute_offsets(np.bincount(rows, minlength=row_count)), values[order])


def compute_offsets(lengths: Sequence[int] | IntArray) -> IntArray:
    return np.concatenate([[0], np.cumsum(lengths, dtype=np.int64)])


def iterate_row_slices(offsets: IntArray, value_count: int) -> Iterator[slice]:
    """Yield slices that cover the rows with these `offsets`, each with about `value_count` values."""
    starts = np.flatnonzero(np.diff(offsets[:-1] // value_count, prepend=-1))
    return (slice(start, end) for start, end in pairwise([*starts.tolist(), len(offsets) - 1]))


def gather_rows(array: RaggedArray, rows: IntArray) -> tuple[IntArray, IntArray]:
    """Return, for each value in `rows`, its index into `rows` and the value."""
    starts = array.offsets[rows]
    lengths = array.offsets[rows + 1] - starts
    owners = np.repeat(np.arange(len(rows)), lengths)
    return owners, array.values[np.arange(len(owners)) + (starts - compute_offsets(lengths)[:-1])[owners]]


def reduce_groups(
    function: np.ufunc, groups: IntArray, values: NDArray[Any], initial: NDArray[Any]
) -> NDArray[Any]:
    """Combine `initial[g]` with each value of group g."""
    result = initial.astype(np.result_type(initial, values))
    function.at(result, groups, values.astype(result.dtype, copy=False))
    return result


def sort_distinct(values: IntArray) -> IntArray:
    """Like `np.unique` for non-negative `values`, and many times faster than its hash table."""
    values = np.sort(values)
    return np.asarray(values[np.diff(values, prepend=-1) > 0])


def count_distinct(groups: IntArray, values: IntArray) -> IntArray:
    """Return the number of distinct non-negative `values` in each group."""
    stride = int(values.max(initial=0)) + 1
    return np.bincount(sort_distinct(groups * stride + values) // stride)


def round_nearest(values: NDArray[Any]) -> IntArray:
    return np.asarray(np.rint(values), np.int64)


def round_up(values: NDArray[Any]) -> IntArray:
    return np.asarray(np.ceil(values - 1e-6), np.int64)
