"""Noise that optimizing neighbors add to a channel while the receiver holds."""

from typing import NamedTuple

import numpy as np

from vantra.detection import noise
from vantra.detection.evidence import ChannelModel, NoiseModel
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Settings
from vantra.protocol.rounds import Hold

# In noise units. Errors of the lag model and the tail of such a neighbor's exploration exceed the noise.
STRONG_EFFECT = 25.0
# Variance of a coupling under exploration, relative to its squared effect at the extreme.
EXPLORATION_VARIANCE = 0.25
# Variance assumed per neighbor that is not screened yet, in squared noise units.
UNSCREENED_VARIANCE = 0.02
# Holds without a newly screened sender, after which no more are expected.
MAX_STALLED_HOLDS = 4


class Exposure(NamedTuple):
    """The neighbors that may disturb a channel when they optimize."""

    holds: FloatArray  # One planned (start, end) per neighbor.
    effects: FloatArray  # In the channel's unit; NaN if not screened.

    def compute_variances(self, times: FloatArray, noise_scale: float) -> FloatArray:
        """Return the expected added variance at each time, in units of `noise_scale` squared."""
        variances = EXPLORATION_VARIANCE * (self.effects / noise_scale) ** 2
        variances[np.isnan(variances)] = UNSCREENED_VARIANCE
        return variances @ ((times < self.holds[:, :1]) | (times > self.holds[:, 1:]))


def assess_exposure(
    model: ChannelModel,
    neighbor_holds: list[Hold | None],
    effects: FloatArray,
    hold: Hold,
    trial_seconds: float,
    settings: Settings,
) -> Exposure:
    """Return the exposure to neighbors whose `effects` are suspected, or 0 if they are unscreened.

    A neighbor that is offline or excluded would prevent calibration forever. The noise is then
    measured provisionally with that neighbor as background, and again once it holds or is screened.
    """
    intervals = np.array([(h.start, h.end) if h else (np.inf, np.inf) for h in neighbor_holds]).reshape(-1, 2)
    is_absent = np.isinf(intervals[:, 0]) & (effects == 0)
    # Without a limit on the held fraction, the planner holds every neighbor that it can.
    is_final = settings.max_held_fraction == 1 or model.stalled_hold_count >= MAX_STALLED_HOLDS
    if is_absent.any() and (
        model.is_noise_provisional or (is_final and not noise.is_calibrated(model.noise))
    ):
        model.is_noise_provisional = True
        intervals, effects = intervals[~is_absent], effects[~is_absent]
    elif model.is_noise_provisional:
        quiet_seconds = intervals[:, 1].min(initial=hold.end) - intervals[:, 0].max(initial=hold.start)
        if quiet_seconds >= noise.BLOCK_TRIALS * trial_seconds:
            model.noise, model.is_noise_provisional = NoiseModel(), False
    return Exposure(intervals, np.where(effects > 0, effects, np.nan))
