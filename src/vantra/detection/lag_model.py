"""The lags that screening assumes for a channel.

The lag of the loop's own response stands for the neighbors' once an own pulse has verified it. Otherwise
screening assumes a bound, because a long pulse that is fitted at the bound understates no faster effect.
"""

import math

from vantra.detection.evidence import INITIAL_LAG_ERROR, MIN_DEFAULT_BOUND_SECONDS, ChannelModel
from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel, Loop, Settings

# At `INITIAL_LAG_ERROR`; a lag that is known better needs fewer.
SETTLING_TIME_CONSTANTS = 3.5
NEIGHBOR_SETTLING_FACTOR = 2.0  # Times the bound.
# A lag that differs from the expected one by more than this factor needs an own pulse.
PLAUSIBLE_LAG_RATIO = 3.0
# Safety factors on the declared lag: until it is measured, and if it cannot be.
PROVISIONAL_LAG_FACTOR = 1.25
UNMEASURABLE_LAG_FACTOR = 2.0
# A hold needs up to three time constants for a pulse, and two each for settling and both references.
BOUNDS_PER_HOLD = 9
MAX_DEFAULT_BOUND_SECONDS = 300.0  # Hold time grows with the bound, also where the cap would allow more.
# A response at this fraction of a bound correlates well with one at any lag below the bound.
LIKELY_LAG_FRACTION = 0.45
OUTDATED_LAG_FACTOR = 1.2


def compute_default_bound(loop: Loop, settings: Settings) -> float:
    """Return the longest lag that the loop's hold cap lets screening cover, within fixed limits."""
    bound = loop.get_max_hold_seconds(settings) / BOUNDS_PER_HOLD
    return min(max(bound, MIN_DEFAULT_BOUND_SECONDS), MAX_DEFAULT_BOUND_SECONDS)


def create_channel_model(loop: Loop, channel: Channel, settings: Settings) -> ChannelModel:
    bound = compute_default_bound(loop, settings)
    return ChannelModel(channel, has_own_response=bool(loop.parameters), default_lag_bound=bound)


def get_own_lag(model: ChannelModel) -> Lag:
    """Return the lag of the channel's response to its own loop."""
    return model.measured_lag or Lag(model.configuration.lag_seconds)


def _get_configured_bound(model: ChannelModel) -> float | None:
    declared, bound = model.configuration.lag_seconds, model.configuration.max_lag_seconds
    if model.measured_lag is None:
        is_unknown = bound is None and not model.has_own_response
        return max(UNMEASURABLE_LAG_FACTOR * declared, model.default_lag_bound) if is_unknown else bound
    own_seconds = model.measured_lag.time_constant + model.measured_lag.delay
    if bound is not None:
        return bound if bound > own_seconds else None
    # A declared lag this far above the own one describes another path.
    return declared if model.is_lag_verified and declared > PLAUSIBLE_LAG_RATIO * own_seconds else None


def get_lag_bound(model: ChannelModel) -> float | None:
    """Return the bound on the neighbors' lags that screening assumes, or None if it assumes one lag."""
    if model.is_bound_infeasible:
        return None
    bound = _get_configured_bound(model)
    return max(bound or 0.0, model.observed_lag_bound) if model.observed_lag_bound else bound


def is_lag_provisional(model: ChannelModel) -> bool:
    """Return whether the lag is neither measured nor bounded, so that it supports no uncoupled verdict."""
    is_bounded = not model.has_own_response or model.configuration.max_lag_seconds is not None
    return model.is_bound_infeasible or not (model.is_lag_verified or is_bounded)


def get_coupling_lag(model: ChannelModel) -> Lag:
    """Return the lag assumed for neighbors. The effect of a faster neighbor is not understated."""
    if (bound := get_lag_bound(model)) is not None:
        return Lag(bound)
    declared, lag = model.configuration.lag_seconds, model.measured_lag
    if lag is None:
        return Lag(PROVISIONAL_LAG_FACTOR * declared)
    return Lag(max((1 + model.lag_error) * lag.time_constant, declared / 2 - lag.delay), lag.delay)


def get_screened_lag_seconds(model: ChannelModel) -> float:
    """Return the longest lag that all of the channel's pooled evidence allows for."""
    return max(0.0, min(model.min_lag_seconds, get_coupling_lag(model).effective_seconds))


def get_likely_lag(model: ChannelModel) -> Lag:
    """Return the best estimate of a coupled neighbor's lag, which may be far below the assumed one."""
    if bound := get_lag_bound(model):
        return model.neighbor_lag or Lag(LIKELY_LAG_FRACTION * bound)
    return get_coupling_lag(model)


def list_coupling_lags(model: ChannelModel) -> list[Lag]:
    """Return the assumed lag, and the others under which the estimate of an effect must be unbiased."""
    if bound := get_lag_bound(model):
        return list(dict.fromkeys((Lag(bound), Lag(0.0), model.neighbor_lag or Lag(0.0))))
    return [get_coupling_lag(model)]


def is_lag_longer(seconds: float, other_seconds: float, trial_seconds: float) -> bool:
    """Return whether two lags differ so much that evidence for one misstates effects under the other."""
    return seconds > OUTDATED_LAG_FACTOR * other_seconds + trial_seconds / 4


def compute_settling_seconds(model: ChannelModel) -> float:
    """Return the wait after which the rest of the loop's own transient can be fitted instead."""
    lag = get_own_lag(model)
    correction = math.log(model.lag_error / INITIAL_LAG_ERROR) / 2
    time_constants = max(1.0, SETTLING_TIME_CONSTANTS + correction)
    # The exploration of a slow neighbor must decay too.
    return max(
        lag.delay + time_constants * lag.time_constant,
        NEIGHBOR_SETTLING_FACTOR * (get_lag_bound(model) or 0.0),
    )
