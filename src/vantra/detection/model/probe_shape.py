"""The response to one probe, whose rise and fall each have their own time constant and delay.

It is not linear: a pulse that starts before the last one has decayed or released adds less.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# The columns of a table of shapes.
RISE_SECONDS, RISE_DELAY, FALL_SECONDS, FALL_DELAY = range(4)


class ProbeShape(msgspec.Struct, frozen=True, array_like=True):
    rise: Lag
    fall: Lag
    initial_fraction: float = (
        0.0  # Of the effect, which the sender's trials typically leave at a hold's start.
    )

    @classmethod
    def from_row(cls, row: FloatArray, initial_fraction: float = 0.0) -> "ProbeShape":
        return cls(Lag(*row[:2].tolist()), Lag(*row[2:].tolist()), initial_fraction)

    def build_row(self) -> FloatArray:
        return np.array(
            [self.rise.time_constant, self.rise.delay, self.fall.time_constant, self.fall.delay], float
        )

    def is_released_late(self, trial_seconds: float) -> bool:
        return self.fall.total_seconds > self.rise.total_seconds + trial_seconds

    @property
    def total_seconds(self) -> float:
        return max(self.rise.total_seconds, self.fall.total_seconds)


@compile_kernel
def _list_switches(
    edges: FloatArray, is_pushed: NDArray[np.bool_], shape: FloatArray, switches: FloatArray
) -> int:
    """Fill `switches` with the times at which the response starts to rise and to fall. Return their count."""
    count, index = 0, 0
    while index < len(edges):
        if is_pushed[index]:
            start = edges[index, 0] + shape[RISE_DELAY]
            while index + 1 < len(edges) and is_pushed[index + 1] and edges[index + 1, 0] <= edges[index, 1]:
                index += 1
            end = edges[index, 1] + shape[FALL_DELAY]
            if count and start <= switches[count - 1]:
                switches[count - 1] = end
            elif start < end:
                switches[count], switches[count + 1], count = start, end, count + 2
        index += 1
    return count


@compile_kernel
def _follow_pulses(
    times: FloatArray, edges: FloatArray, schedules: NDArray[np.bool_], shapes: FloatArray
) -> FloatArray:
    result = np.zeros((2, max(len(schedules), len(shapes)), len(times)))
    switches = np.empty(2 * len(edges))
    for row in range(result.shape[1]):
        shape = shapes[row % len(shapes)]
        count = _list_switches(edges, schedules[row % len(schedules)], shape, switches)
        level, remainder, now, switch = 0.0, 1.0, min(0.0, switches[0] if count else 0.0), 0
        for index in range(len(times)):
            while now < times[index]:
                is_switching = switch < count and switches[switch] < times[index]
                end, target = switches[switch] if is_switching else times[index], switch % 2
                seconds = shape[RISE_SECONDS if target else FALL_SECONDS]
                if end > now:
                    decay = np.exp((now - end) / seconds) if end - now < 30 * seconds else 0.0
                    level = target + (level - target) * decay
                    if not target and now < shape[FALL_DELAY]:  # The initial level is released late too.
                        decay = np.exp(-max(end - shape[FALL_DELAY], 0.0) / (seconds + 1e-9))
                    remainder *= decay
                now, switch = end, switch + is_switching
            result[0, row, index], result[1, row, index] = level, remainder
    return result


def compute_shape_responses(
    times: FloatArray, edges: FloatArray, shapes: FloatArray, schedules: NDArray[np.bool_] | None = None
) -> tuple[FloatArray, FloatArray]:
    """Return the responses to the sorted pulses `edges`, and what remains of a level of 1 at time 0.

    Both have a column for each row of `shapes`, or of `schedules`, which select the pulses.
    """
    schedules = np.ones((1, len(edges)), bool) if schedules is None else schedules
    edges, shapes = np.ascontiguousarray(edges.reshape(-1, 2)), np.ascontiguousarray(shapes.reshape(-1, 4))
    responses, remainders = _follow_pulses(times, edges, np.ascontiguousarray(schedules), shapes)
    return responses.T, remainders.T
