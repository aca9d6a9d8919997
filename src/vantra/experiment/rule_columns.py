"""The `rule_id` column of stored tables. `rule_ids` itself stays free of numpy, for the supervisor."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

RULE_ID_DTYPE = "u1"


def append_rule_ids(data: bytes, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return a table of `dtype` from `data`, whose rows were stored without the columns from `rule_id` on."""
    size = dtype.fields["rule_id"][1] if dtype.fields else 0
    rows = np.frombuffer(data, np.uint8).reshape(-1, size)
    table = np.zeros((len(rows), dtype.itemsize), np.uint8)
    table[:, :size] = rows
    return table.ravel().view(dtype)
