"""The plant's numeric kernels: exploration, lag, noise and sensor faults. Times start at 0.

Each channel has its own random stream, so its readings do not depend on when other channels are read.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import borrow_arrays, compile_kernel, compile_subroutine
from vantra.experiment.lag import FloatArray

Records = NDArray[Any]
Record = Any

OWN_GAIN_DEVIATION = 0.3
WALK_REFERENCE_SECONDS = 15.0
MISSING_READING = math.inf
DAY_SECONDS = 86400.0
SHAPES = ("linear", "dead_zone", "saturation", "threshold", "quadratic")
_, _DEAD_ZONE, _SATURATION, _THRESHOLD, _QUADRATIC, OWN_SHAPE = range(len(SHAPES) + 1)

# Segment i of a trajectory is `segments[trajectory, i % capacity]`: its start, its exploration radius and
# its positions. With a radius, each position is displaced at random in every trial.
TRAJECTORY_DTYPE = np.dtype(
    [
        ("key", "u8"),
        ("trial_seconds", "f8"),
        ("parameter_count", "i8"),
        ("first_segment", "i8"),  # It also extends into the past.
        ("last_segment", "i8"),
    ]
)
# The lag is linear, so a channel's state is the sum of one response per term of its target.
RESPONSE_DTYPE = np.dtype(
    [
        ("trajectory", "i8"),
        ("parameter", "i8"),
        ("shape", "i8"),
        ("side", "i8"),  # The sign of the positions that have an effect; 0 for both.
        ("knee", "f8"),
        ("gain", "f8"),
        ("is_variance", "i8"),  # The state is the standard deviation of white noise.
        ("time_constant", "f8"),
        ("delay_seconds", "f8"),
        ("active_start", "f8"),  # The time of day from which the gain applies, for `active_seconds`.
        ("active_seconds", "f8"),
        ("memory_seconds", "f8"),  # Older inputs are ignored.
        ("time", "f8"),
        ("step_start", "f8"),  # Identifies the constant interval to which `target` belongs.
        ("state", "f8"),
        ("target", "f8"),
    ]
)
MODEL_FIELDS = (
    *("sigma", "offset", "quantum", "tail_df", "ar_sigma"),
    *("ar_seconds", "walk_sigma", "ramp_per_hour", "cycle_amplitude", "cycle_seconds", "dropout"),
    *("nan_probability", "stuck_fraction", "stuck_seconds"),
)
_STATE_FIELDS = ("time", "cycle_phase", "ar_noise", "walk", "stuck_until", "last_reading")
CHANNEL_DTYPE = np.dtype(
    [
        *((name, "f8") for name in (*MODEL_FIELDS, *_STATE_FIELDS)),
        ("external_noise", "f8"),  # The trace and the disturbances, in units of `sigma`.
        ("random_state", "u8"),
        ("first_response", "i8"),
        ("end_response", "i8"),
        ("has_trace", "?"),
        ("is_stuck", "?"),
    ],
    align=True,
)
_RANDOM_INCREMENT = np.uint64(0x9E3779B97F4A7C15)


@compile_subroutine
def mix_bits(bits: np.uint64) -> np.uint64:
    """Return the SplitMix64 hash of `bits`."""
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@compile_subroutine
def hash_to_uniform(bits: np.uint64) -> float:
    """Return a number strictly between 0 and 1."""
    return (float(mix_bits(bits) >> np.uint64(12)) + 0.5) / 2.0**52


@compile_subroutine
def draw_uniform(channel: Record) -> float:
    channel.random_state += _RANDOM_INCREMENT
    return hash_to_uniform(channel.random_state)


@compile_subroutine
def draw_noise(channel: Record, tail_df: float) -> float:
    """Draw by the polar method, with variance 1: Student's t, or a normal variate if `tail_df` is 0."""
    squared_radius = -2 * math.log(draw_uniform(channel))
    if tail_df:
        squared_radius = (tail_df - 2) * math.expm1(squared_radius / tail_df)
    return math.sqrt(squared_radius) * math.cos(2 * math.pi * draw_uniform(channel))


@compile_kernel
def compute_shape(shape: int, side: int, knee: float, position: float) -> float:
    if position == 0 or position * side < 0:
        return 0.0
    magnitude = abs(position)
    if shape == _QUADRATIC:
        return position * position
    if shape == _DEAD_ZONE:
        magnitude = max(0.0, magnitude - knee) / (1 - knee)
    elif shape == _SATURATION:
        magnitude = min(1.0, magnitude / knee)
    elif shape == _THRESHOLD:
        magnitude = 1.0 if magnitude > knee else 0.0
    return math.copysign(magnitude, position)


@compile_subroutine
def find_step(trajectory: Record, segments: FloatArray, time: float) -> tuple[int, float, float]:
    """Return the row of `segments`, the start and the end of the constant interval that contains `time`."""
    index, end = trajectory.last_segment, math.inf
    while index > trajectory.first_segment and segments[index % len(segments), 0] > time:
        index, end = index - 1, segments[index % len(segments), 0]
    row = index % len(segments)
    start = segments[row, 0]
    if segments[row, 1]:
        trial_index = (time - start) // trajectory.trial_seconds
        if start + (trial_index + 1) * trajectory.trial_seconds <= time:  # Rounding at a trial boundary.
            trial_index += 1
        end = min(end, start + (trial_index + 1) * trajectory.trial_seconds)
        start += trial_index * trajectory.trial_seconds
    return row, start, end


@compile_subroutine
def draw_position(trajectory: Record, segment: FloatArray, step_start: float, parameter: int) -> float:
    """The draw is a hash of the trial's start, so unobserved trials cost nothing."""
    bits = mix_bits(trajectory.key ^ np.float64(step_start).view(np.uint64))
    draw = hash_to_uniform(bits + np.uint64(parameter) * _RANDOM_INCREMENT)
    return float(segment[2 + parameter] + segment[1] * (2 * draw - 1))


@compile_kernel
def read_positions(
    trajectories: Records, segments: FloatArray, index: int, times: FloatArray, min_time: float
) -> FloatArray:
    """Return the positions by parameter and time. An earlier time counts as `min_time`."""
    positions = np.empty((trajectories[index].parameter_count, len(times)))
    for column, time in enumerate(times):
        row, start, _ = find_step(trajectories[index], segments[index], max(time, min_time))
        for parameter in range(len(positions)):
            positions[parameter, column] = draw_position(
                trajectories[index], segments[index, row], start, parameter
            )
    return positions


@compile_subroutine
def compute_target(channel: Record, response: Record, trajectory: Record, segment: FloatArray) -> float:
    if response.shape != OWN_SHAPE:
        position = draw_position(trajectory, segment, response.step_start, response.parameter)
        return float(response.gain * compute_shape(response.shape, response.side, response.knee, position))
    total = 0.0
    for parameter in range(trajectory.parameter_count):
        total += draw_position(trajectory, segment, response.step_start, parameter)
    mean = total / trajectory.parameter_count
    return float(response.gain * mean * (1 + OWN_GAIN_DEVIATION * draw_noise(channel, 0.0)))


@compile_subroutine
def find_activity(response: Record) -> tuple[bool, float]:
    """Return whether the gain applies at `response.time`, and the time at which that changes."""
    if response.active_seconds >= DAY_SECONDS:
        return True, math.inf
    phase = (response.time - response.active_start) % DAY_SECONDS
    is_active = phase < response.active_seconds
    end = response.time + (response.active_seconds if is_active else DAY_SECONDS) - phase
    return is_active, max(end, np.nextafter(response.time, math.inf))


@compile_subroutine
def advance_response(channel: Record, response: Record, trajectory: Record, segments: FloatArray) -> None:
    """Integrate the first-order lag exactly, up to the channel's time minus the response's delay."""
    time = channel.time - response.delay_seconds
    if response.time < time - response.memory_seconds:
        response.time, response.state = time - response.memory_seconds, 0.0
    end = -math.inf
    while end <= time:
        row, start, end = find_step(trajectory, segments, response.time)
        if start != response.step_start:
            response.step_start = start
            response.target = compute_target(channel, response, trajectory, segments[row])
        is_active, activity_end = find_activity(response)
        end, target = min(end, activity_end), response.target if is_active else 0.0
        elapsed, response.time = min(end, time) - response.time, min(end, time)
        decay = math.exp(-elapsed / response.time_constant) if response.time_constant else 0.0
        response.state = target + decay * (response.state - target)


@compile_subroutine
def advance_noise(channel: Record, elapsed: float) -> float:
    """Return the sum of the channel's noise, drift and disturbances."""
    noise = channel.external_noise + (0.0 if channel.has_trace else draw_noise(channel, channel.tail_df))
    if channel.ar_sigma:
        decay = math.exp(-elapsed / channel.ar_seconds)
        innovation = channel.ar_sigma * math.sqrt(1.0 - decay * decay) * draw_noise(channel, 0.0)
        channel.ar_noise = channel.ar_noise * decay + innovation
    if channel.walk_sigma:
        scale = channel.walk_sigma * math.sqrt(elapsed / WALK_REFERENCE_SECONDS)
        channel.walk += scale * draw_noise(channel, 0.0)
    drift = channel.ramp_per_hour * channel.time / 3600.0
    if channel.cycle_amplitude:
        angle = 2 * math.pi * channel.time / channel.cycle_seconds + channel.cycle_phase
        drift += channel.cycle_amplitude * math.sin(angle)
    return float(channel.sigma * noise + channel.ar_noise + channel.walk + drift)


@compile_subroutine
def apply_sensor_faults(channel: Record, value: float) -> float:
    if channel.quantum:
        value = np.rint(value / channel.quantum) * channel.quantum
    if channel.stuck_fraction and channel.time >= channel.stuck_until:
        interval_count = (channel.time - channel.stuck_until) // channel.stuck_seconds + 1
        channel.stuck_until += interval_count * channel.stuck_seconds
        channel.is_stuck = draw_uniform(channel) < channel.stuck_fraction
    if not channel.is_stuck:
        channel.last_reading = value
    if channel.dropout and draw_uniform(channel) < channel.dropout:
        return MISSING_READING
    if channel.nan_probability and draw_uniform(channel) < channel.nan_probability:
        return math.nan
    return float(channel.last_reading)


@compile_kernel
def read_sensors(
    channels: Records,
    responses: Records,
    trajectories: Records,
    segments: FloatArray,
    time: float,
    readings: FloatArray,
) -> None:
    """Set `readings` to those of `channels`. A channel's time never decreases."""
    segments = borrow_arrays(segments)
    for index in range(len(channels)):
        channel = channels[index]
        elapsed, channel.time = max(time - channel.time, 0.0), max(time, channel.time)
        value = channel.offset + advance_noise(channel, elapsed)
        for response_index in range(channel.first_response, channel.end_response):
            response = responses[response_index]
            advance_response(
                channel, response, trajectories[response.trajectory], segments[response.trajectory]
            )
            value += response.state * draw_noise(channel, 0.0) if response.is_variance else response.state
        readings[index] = apply_sensor_faults(channel, value)
