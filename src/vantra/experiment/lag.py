"""The lag model: a channel follows its input after a delay, as a first-order system."""

import msgspec
import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]


class Lag(msgspec.Struct, frozen=True, array_like=True):
    time_constant: float
    delay: float = 0.0

    @property
    def total_seconds(self) -> float:
        return self.time_constant + self.delay

    @property
    def effective_seconds(self) -> float:
        """A delay well below the time constant shifts a response, but hardly attenuates it."""
        return float(np.hypot(self.time_constant, self.delay))

    def compute_step_responses(self, times: FloatArray, step_times: FloatArray) -> FloatArray:
        """Return the unit step response at `times`, with one row per step."""
        elapsed = np.maximum(times - step_times[:, None] - self.delay, 0.0)
        return -np.expm1(-np.minimum(elapsed / max(self.time_constant, 1e-9), 40.0))
