"""Operations on small arrays, for which those of numpy spend most of their time on checks."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray

BoolArray = NDArray[np.bool_]
IndexArray = NDArray[np.intp]


def compute_midpoint(values: FloatArray) -> float:
    """Return `np.median` of finite `values`, of which there is at least one."""
    ordered = np.sort(values)
    return float(ordered[len(values) // 2] + ordered[(len(values) - 1) // 2]) / 2


def mark_members(values: NDArray[Any], members: Collection[Any]) -> NDArray[np.bool_]:
    """Like `np.isin`. `members` may also be a set."""
    members = members.tolist() if isinstance(members, np.ndarray) else list(members)
    if not members:
        return np.zeros(values.shape, bool)
    ordered = np.array(sorted(members))
    return np.asarray(ordered.take(ordered.searchsorted(values), mode="clip") == values)
