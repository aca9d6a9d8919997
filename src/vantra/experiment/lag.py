"""The lag model: a channel follows its input after a delay, as a first-order system."""

import msgspec
import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

# The rest of a loop's own transient is fitted instead of waited out.
SETTLING_TIME_CONSTANTS = 4.0


class Lag(msgspec.Struct, frozen=True, array_like=True):
    time_constant: float
    delay: float = 0.0

    @property
    def settling_seconds(self) -> float:
        return self.delay + SETTLING_TIME_CONSTANTS * self.time_constant

    def compute_step_responses(self, times: FloatArray, step_times: FloatArray) -> FloatArray:
        """Return the unit step response at `times`, with one row per step."""
        elapsed = np.maximum(times - step_times[:, None] - self.delay, 0.0)
        return -np.expm1(-np.minimum(elapsed / max(self.time_constant, 1e-9), 40.0))
