"""Noise that optimizing neighbors add to a channel while the receiver holds."""

from typing import NamedTuple

import numpy as np

from vantra.experiment.lag import FloatArray

# Variance of a coupling under exploration, relative to its squared effect at the extreme.
EXPLORATION_VARIANCE = 0.25
# Variance assumed per neighbor that is not screened yet, in squared noise units.
UNSCREENED_VARIANCE = 0.02


class Exposure(NamedTuple):
    """The neighbors that may disturb a channel when they optimize."""

    holds: FloatArray  # One planned (start, end) per neighbor.
    effects: FloatArray  # In the channel's unit; NaN if not screened.

    def compute_variances(self, times: FloatArray, noise_scale: float) -> FloatArray:
        """Return the expected added variance at each time, in units of `noise_scale` squared."""
        variances = EXPLORATION_VARIANCE * (self.effects / noise_scale) ** 2
        variances[np.isnan(variances)] = UNSCREENED_VARIANCE
        return variances @ ((times < self.holds[:, :1]) | (times > self.holds[:, 1:]))
