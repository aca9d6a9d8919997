"""The holds of a search, as fractions of its window. The times at which a harm pauses identify its sender.

A loop rests after each hold, so a bisection in steps would take a rest for each halving. Distinct intervals
make all the halvings in one round. Neighbors that share an interval are told apart in the next.
"""

import itertools
import math

import numpy as np

from vantra.experiment.lag import FloatArray

# In units of about a trial. Holds with adjacent starts differ in length, so that a delayed response to one
# does not look like the response to another.
STAGGERED_SLOT_COUNT = 43
STAGGERED_START_SPACING = 3
STAGGERED_LENGTHS = ((4, 6, 8, 10, 12, 14), (5, 7, 9, 11, 13, 15))
MIN_CODE_COUNT = 24
# The two spacings differ for the same reason.
NESTED_START_RANGE = 0.17, 0.33
NESTED_END_RANGE = 0.57, 0.81
MIN_EDGE_COUNT, MAX_EDGE_COUNT = 5, 10


def list_staggered_codes(loop_count: int) -> FloatArray:
    """Short holds leave most trials as they are, and those identify a sender that explores."""
    intervals = [
        (start, start + length)
        for index, start in enumerate(range(0, STAGGERED_SLOT_COUNT, STAGGERED_START_SPACING))
        for length in STAGGERED_LENGTHS[index % 2]
        if start + length <= STAGGERED_SLOT_COUNT
    ]
    intervals.sort(key=lambda x: abs(x[1] - x[0] - 8))  # The shortest ones attenuate a slow response.
    return np.asarray(np.array(intervals[: max(loop_count, MIN_CODE_COUNT)]) / STAGGERED_SLOT_COUNT)


def list_nested_codes(loop_count: int) -> FloatArray:
    """All hold in the middle, which shows what the neighbors add together. Long holds show slow responses."""
    count = min(max(math.ceil(math.sqrt(loop_count)), MIN_EDGE_COUNT), MAX_EDGE_COUNT)
    starts, ends = np.linspace(*NESTED_START_RANGE, count), np.linspace(*NESTED_END_RANGE, count)
    return np.array(list(itertools.product(starts, ends)))
