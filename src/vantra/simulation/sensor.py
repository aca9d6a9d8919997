"""The plant's channels: their responses, noise, disturbances and failures. Times start at 0."""

import math
import random
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.simulation import dynamics
from vantra.simulation.dynamics import MISSING_READING, Records, read_sensors
from vantra.simulation.scenario import ChannelModel, Coupling, Disturbance, Scenario
from vantra.simulation.trajectory import Trajectories

# A lagged response ignores inputs whose remaining effect is below this fraction of `sigma`.
TRUNCATION_TOLERANCE = 1e-4
_MAX_MEMORY_TIME_CONSTANTS = 37.0  # exp(-37) is below the precision of a float.
_SIDES = {"both": 0, "high": 1, "low": -1}


def _encode_shape(coupling: Coupling) -> tuple[int, int, float]:
    return dynamics.SHAPES.index(coupling.shape), _SIDES[coupling.side], coupling.knee


def compute_response(coupling: Coupling, position: float) -> float:
    """Return the steady-state change of the mean, or the added standard deviation, at `position`."""
    response = coupling.gain * dynamics.compute_shape(*_encode_shape(coupling), float(position))
    return abs(response) if coupling.moment == "variance" else response


class DisturbanceSignal:
    """A disturbance in units of a channel's `sigma`. It depends only on `key` and the time."""

    def __init__(self, model: Disturbance, key: str) -> None:
        self._model = model
        self._rng = random.Random(key)
        self._phase_seconds = self._rng.uniform(0, model.interval_seconds)
        self._event_times = [self._rng.expovariate(1 / model.interval_seconds)]
        self._step_levels = [0]  # The level before each event.

    def compute_value(self, time: float) -> float:
        model, event_times = self._model, self._event_times
        duration = model.duration_seconds or 0.0
        if model.kind == "periodic":
            return model.amplitude * ((time + self._phase_seconds) % model.interval_seconds < duration)
        while event_times[-1] <= time:
            event_times.append(event_times[-1] + self._rng.expovariate(1 / model.interval_seconds))
            self._step_levels.append(self._step_levels[-1] + self._rng.choice((-1, 1)))
        event_count = bisect_right(event_times, time)
        if model.kind == "step":
            return model.amplitude * self._step_levels[event_count]
        return model.amplitude * (event_count - bisect_right(event_times, time - duration))


class _Term(NamedTuple):
    """One term of a channel's target: the leading fields of `dynamics.RESPONSE_DTYPE`."""

    trajectory: int
    parameter: int
    shape: int
    side: int
    knee: float
    gain: float
    is_variance: bool
    time_constant: float
    delay_seconds: float
    active_start: float = 0.0
    active_seconds: float = dynamics.DAY_SECONDS


class _ExternalNoise(NamedTuple):
    """The recorded noise and the disturbances of one channel."""

    channel_index: int
    disturbances: Sequence[DisturbanceSignal]
    trace: Sequence[float]
    trace_start: float
    trial_seconds: float

    def compute_value(self, time: float) -> float:
        value = self.trace[int(self.trace_start + time / self.trial_seconds) % len(self.trace)]
        for disturbance in self.disturbances:
            value += disturbance.compute_value(time)
        return value


def _build_channels(models: Sequence[ChannelModel], rng: np.random.Generator) -> Records:
    channels = np.zeros(len(models), dynamics.CHANNEL_DTYPE)
    for name in dynamics.MODEL_FIELDS:
        channels[name] = [getattr(model, name) for model in models]
    channels["has_trace"] = [bool(model.trace) for model in models]
    channels["random_state"] = rng.integers(2**64, size=len(models), dtype=np.uint64)
    channels["cycle_phase"] = rng.uniform(0, math.tau, len(models))
    channels["ar_noise"] = rng.normal(0, channels["ar_sigma"])
    channels["stuck_until"] = -rng.uniform(0, channels["stuck_seconds"])
    channels["last_reading"] = channels["offset"]
    return channels


def _compute_memory_seconds(model: ChannelModel, gain: float, time_constant: float) -> float:
    ratio = abs(gain) / (TRUNCATION_TOLERANCE * model.sigma) if model.sigma else math.inf
    return time_constant * min(math.log1p(ratio), _MAX_MEMORY_TIME_CONSTANTS)


class Sensors:
    """The channels of `loop_ids`. A read may precede the latest write by `history_seconds`."""

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        loop_ids: Sequence[str],
        trajectories: Trajectories,
        history_seconds: float,
    ) -> None:
        self._scenario = scenario
        self._trajectories = trajectories
        self._loop_indexes = {loop.id: index for index, loop in enumerate(scenario.fleet.loops)}
        loops = [scenario.fleet.loops[self._loop_indexes[loop_id]] for loop_id in loop_ids]
        self._keys = [(loop, channel) for loop in loops for channel in loop.channels]
        self._models = [scenario.plant.channels[loop.id][channel.id] for loop, channel in self._keys]
        rng = np.random.default_rng(random.Random(f"{seed}/noise/{loop_ids[:1]}").getrandbits(128))
        channels = _build_channels(self._models, rng)
        self._responses = self._build_responses(channels, history_seconds)
        self._external_noise = channels["external_noise"]
        self._readings = np.zeros(max((len(loop.channels) for loop in loops), default=0))
        sources = self._build_external_noise(seed, rng)
        self._loops: dict[str, tuple[list[str], Records, Sequence[_ExternalNoise]]] = {}
        for loop in loops:
            loop_channels, channels = channels[: len(loop.channels)], channels[len(loop.channels) :]
            self._loops[loop.id] = ([c.id for c in loop.channels], loop_channels, sources.get(loop.id, ()))
        # No channel remains, so this only compiles the kernel before the first read.
        read_sensors(channels, self._responses, trajectories.records, trajectories.segments, 0.0, np.empty(0))

    def read_channels(self, loop_id: str, time: float) -> dict[str, float | None]:
        """Return the readings at `time`; None for one that is missing."""
        channel_ids, channels, sources = self._loops[loop_id]
        for source in sources:
            self._external_noise[source.channel_index] = source.compute_value(time)
        trajectories, readings = self._trajectories, self._readings
        read_sensors(channels, self._responses, trajectories.records, trajectories.segments, time, readings)
        values: Sequence[float | None] = readings.tolist()
        if MISSING_READING in values:
            values = [None if value == MISSING_READING else value for value in values]
        return dict(zip(channel_ids, values, strict=False))

    def _build_responses(self, channels: Records, history_seconds: float) -> Records:
        """Also sets the response ranges of `channels`, and the retention of the trajectories."""
        couplings = defaultdict(list)
        for coupling in self._scenario.plant.couplings:
            couplings[coupling.receiver, coupling.channel].append(coupling)
        responses, offsets, retentions = [], [0], self._trajectories.retention_seconds
        for (loop, channel), model in zip(self._keys, self._models, strict=True):
            terms = [self._build_term(coupling, model) for coupling in couplings[loop.id, channel.id]]
            if model.own_gain and loop.parameters:
                shape, lag = (dynamics.OWN_SHAPE, 0, 0.0), (model.time_constant_seconds, model.delay_seconds)
                terms.append(_Term(self._loop_indexes[loop.id], 0, *shape, model.own_gain, False, *lag))
            for term in terms:
                memory_seconds = _compute_memory_seconds(model, term.gain, term.time_constant)
                responses.append((*term, memory_seconds, -math.inf, -math.inf, 0.0, 0.0))
                retention_seconds = memory_seconds + term.delay_seconds + history_seconds
                retentions[term.trajectory] = max(retentions[term.trajectory], retention_seconds)
            offsets.append(len(responses))
        channels["first_response"], channels["end_response"] = offsets[:-1], offsets[1:]
        return np.array(responses, dynamics.RESPONSE_DTYPE)

    def _build_term(self, coupling: Coupling, model: ChannelModel) -> _Term:
        sender = self._loop_indexes[coupling.sender]
        parameter = list(self._scenario.fleet.loops[sender].parameters).index(coupling.parameter)
        shape, is_variance = _encode_shape(coupling), coupling.moment == "variance"
        start, end = (3600 * hour for hour in coupling.active_hours)
        activity = start, end - start if end >= start else end - start + dynamics.DAY_SECONDS
        lag = coupling.get_lag(model)
        return _Term(sender, parameter, *shape, coupling.gain, is_variance, *lag, *activity)

    def _build_external_noise(self, seed: int, rng: np.random.Generator) -> dict[str, list[_ExternalNoise]]:
        scenario = self._scenario
        signals: dict[str, list[DisturbanceSignal]] = defaultdict(list)
        for disturbance in scenario.plant.disturbances:
            key = f"{seed}/disturbance/{disturbance.resource}/{len(signals[disturbance.resource])}"
            signals[disturbance.resource].append(DisturbanceSignal(disturbance, key))
        sources = defaultdict(list)
        for index, ((loop, channel), model) in enumerate(zip(self._keys, self._models, strict=True)):
            disturbances = [signal for r in loop.get_channel_resources(channel) for signal in signals[r]]
            if disturbances or model.trace:
                trace = scenario.traces[model.trace] if model.trace else (0.0,)
                start = rng.uniform(0, len(trace))
                trial_seconds = loop.get_trial_seconds(scenario.fleet.settings)
                sources[loop.id].append(_ExternalNoise(index, disturbances, trace, start, trial_seconds))
        return sources
