"""Fit the lag of a visible response, and size its effects with an error that includes that of the lag."""

from typing import NamedTuple

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.signal.pooling import LookPool
from vantra.experiment.lag import FloatArray, Lag
from vantra.protocol.verdicts import EXCESS_TRIALS

# Log-likelihood that a lag must gain to replace the channel's own: one in 50 with two free parameters.
LAG_PENALTY = 4.0
_OFFSETS = np.array([(x, y) for x in range(-3, 4) for y in range(-2, 3)], float)


class SizedResponse(NamedTuple):
    lag: Lag
    log_likelihood: float
    effects: FloatArray  # By probe, as are the next two.
    errors: FloatArray
    scores: FloatArray  # At the fitted lag.


def fit_response(
    channel: ChannelState, pool: LookPool, sender: int, start: Lag, probe_count: int
) -> SizedResponse:
    """Search from `start` on a grid that narrows until it resolves the likelihood of the time constant."""
    floor, factor = channel.trial_seconds / 3, channel.model.noise.placebo_factor
    center = np.array([np.log(start.time_constant + floor), start.delay])
    steps = np.array(
        [0.35, max(channel.trial_seconds / 2, min(start.total_seconds / 10, channel.own_lag.total_seconds))]
    )
    limits = channel.build_lag_family().lags.max(axis=0) * (4, 1.25)
    for _ in range(5):
        grid = center + steps * _OFFSETS
        lags = np.column_stack([np.exp(grid[:, 0]) - floor, grid[:, 1]]).clip(0.0, limits)
        sizes = channel.min_effect * (1 + lags[:, 0] / channel.trial_seconds / EXCESS_TRIALS)
        estimates = pool.estimate_effects(
            [sender], lags[None], np.tile(3 * sizes[:, None], (1, 1, probe_count)), False
        )
        # Where the readings cannot tell, the shorter lag is chosen.
        gains = estimates.log_likelihoods[0] / factor - np.log(lags.sum(axis=1) + channel.trial_seconds)
        best = int(gains.argmax())
        weights = np.exp(gains - gains[best])
        weights /= weights.sum()
        center = np.array([np.log(lags[best, 0] + floor), lags[best, 1]])
        if not ((np.abs(_OFFSETS[best]) == _OFFSETS[-1]) & (lags[best] > 0)).any():
            if weights[lags[:, 0] == lags[best, 0]].sum() < 0.6 or not lags[best, 0]:
                break
            steps /= 2.5
    effects, errors = estimates.effects[0], estimates.errors[0, best] * factor**0.5
    # The grid resolves the time constant only to within a step.
    resolution = (effects[np.abs(_OFFSETS - _OFFSETS[best]) @ [1, 9] == 1] - effects[best]) ** 2 / 12
    variances = errors**2 + weights @ (effects - effects[best]) ** 2 + resolution.mean(axis=0)
    lag, gain = Lag(*lags[best].tolist()), float(estimates.log_likelihoods[0, best] / factor)
    return SizedResponse(lag, gain, effects[best], np.sqrt(variances), np.abs(effects[best]) / errors)
