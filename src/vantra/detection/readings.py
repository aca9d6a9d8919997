"""Select one channel's usable readings in one hold, and learn its quantum and its lag from them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection import quantization, sensor
from vantra.detection.design import find_ambiguous_readings, mark_intervals
from vantra.detection.evidence import ChannelModel
from vantra.detection.lag_estimation import OwnPulses, is_lag_final, learn_from_pulses, learn_from_settling
from vantra.detection.lag_model import SETTLING_TIME_CONSTANTS, get_likely_lag, get_own_lag
from vantra.detection.neighbor_lag import discard_outdated_mismatches
from vantra.detection.phases import CompletedPush, Push
from vantra.experiment.lag import FloatArray
from vantra.protocol.records import Observation

# Larger readings are sensor error codes; their squares would overflow the stored statistics.
MAX_READING = 1e18


class Readings(NamedTuple):
    times: FloatArray
    values: FloatArray
    is_stuck: bool  # Some readings were removed as stuck.


def list_neighbor_pushes(observation: Observation, pushes: Sequence[Push]) -> list[CompletedPush]:
    return [push for push in pushes if isinstance(push, CompletedPush) and push.sender != observation.loop]


def _list_pulses(pushes: Sequence[CompletedPush], observation: Observation) -> FloatArray:
    """Return the (start, end) of each pulse, counted from the start of the hold."""
    return np.concatenate([np.empty((0, 2)), *(push.edges for push in pushes)]) - observation.start


def select_readings(
    model: ChannelModel,
    observation: Observation,
    pushes: Sequence[Push],
    trial_seconds: float,
    quiet_interval: tuple[float, float],
) -> Readings:
    """Return the usable readings. Strong neighbors hold during `quiet_interval`; only it shows the lag."""
    times = np.array(observation.times)
    values = np.array(observation.readings.get(model.configuration.id) or np.full(len(times), np.nan))
    is_usable = (np.abs(values) < MAX_READING) & (times > observation.start) & (times <= observation.end)
    times = np.maximum.accumulate(times)
    is_usable[1:] &= times[1:] > times[:-1]
    quantization.update_quantum(model, values[is_usable])
    sensor.update_repeat_rate(model, values[is_usable])
    is_stuck = sensor.find_stuck_readings(model, values[is_usable])
    if model.quantum and is_usable.any():
        is_pushed = mark_intervals(
            times[is_usable], [push for push in pushes if push.sender == observation.loop]
        )
        is_stuck |= sensor.find_stale_readings(model, values[is_usable], is_pushed)
    is_usable[is_usable.copy()] = ~is_stuck
    if incomplete := [push for push in pushes if not isinstance(push, CompletedPush)]:
        is_usable &= ~mark_intervals(times, incomplete, get_own_lag(model).delay)

    completed = [push for push in pushes if isinstance(push, CompletedPush)]
    own = [push for push in completed if push.sender == observation.loop]
    neighbors = list_neighbor_pushes(observation, pushes)
    errors = np.array(observation.time_errors)
    if not is_lag_final(model) and not any(push.sender == observation.loop for push in incomplete):
        lag, (start, end) = get_own_lag(model), quiet_interval
        is_quiet_start = start < times[0]  # The neighbors' transients then are part of the loop's own.
        start = -np.inf if is_quiet_start else start + lag.delay + SETTLING_TIME_CONSTANTS * lag.time_constant
        selection = is_usable & (times > start) & (times <= end)
        selection &= ~find_ambiguous_readings(times, errors, own, lag)
        elapsed = times[selection] - observation.start
        if any(start < push.start and push.end < end for push in own):
            pulses = _list_pulses(own, observation), _list_pulses(neighbors, observation)
            is_undisturbed = ~mark_intervals(times[selection], neighbors)
            learn_from_pulses(
                model, OwnPulses(elapsed, values[selection], *pulses, is_undisturbed), trial_seconds
            )
        elif is_quiet_start and not own:
            learn_from_settling(model, elapsed, values[selection], trial_seconds)
        discard_outdated_mismatches(model, lag, trial_seconds)
    delay = get_own_lag(model).delay
    # A delay is known only to within a trial, and one reading of a transient would dominate the fit.
    guard = delay + trial_seconds / 2 if delay > trial_seconds / 4 else 0.0
    if model.delay_range:
        guard = max(guard, model.delay_range[1] - trial_seconds / 4)
    is_usable &= (times > observation.start + guard) & ~mark_intervals(times, own, guard)
    is_usable &= ~find_ambiguous_readings(times, errors, completed, get_likely_lag(model))
    return Readings(times[is_usable], values[is_usable], bool(is_stuck.any()))
