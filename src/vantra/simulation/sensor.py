"""The noise, disturbances and failures of one channel's readings. Times start at 0."""

import itertools
import math
import random
from bisect import bisect_right
from collections.abc import Callable, Sequence

import numpy as np

from vantra.simulation.scenario import ChannelModel, Disturbance
from vantra.simulation.trajectory import ChannelState, LaggedResponse

WALK_REFERENCE_SECONDS = 15.0
_BATCH_SIZE = 2048


class NoiseSource:
    """Random numbers for all sensors of a plant; normal variates are generated in batches."""

    def __init__(self, key: str) -> None:
        self.rng = random.Random(key)
        generator = np.random.default_rng(self.rng.getrandbits(128))
        batches = (generator.standard_normal(_BATCH_SIZE).tolist() for _ in itertools.count())
        self.draw_normal: Callable[[], float] = itertools.chain.from_iterable(batches).__next__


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


class Sensor:
    __slots__ = (
        "_autoregressive_noise",
        "_cycle_phase",
        "_disturbances",
        "_is_stuck",
        "_last_reading",
        "_model",
        "_noise",
        "_state",
        "_stuck_until",
        "_time",
        "_trace",
        "_trace_start",
        "_trial_seconds",
        "_walk",
    )

    def __init__(
        self,
        model: ChannelModel,
        responses: Sequence[LaggedResponse],
        disturbances: Sequence[DisturbanceSignal],
        trace: Sequence[float],
        trial_seconds: float,
        noise: NoiseSource,
    ) -> None:
        self._model = model
        self._state = ChannelState(responses)
        self._disturbances = tuple(disturbances)
        self._trace = trace
        self._trial_seconds = trial_seconds
        self._noise = noise
        self._trace_start = noise.rng.uniform(0, len(trace))
        self._cycle_phase = noise.rng.uniform(0, math.tau)
        self._autoregressive_noise = model.ar_sigma * noise.draw_normal()
        self._time = self._walk = 0.0
        self._stuck_until = -noise.rng.uniform(0, model.stuck_seconds)
        self._is_stuck = False
        self._last_reading = model.offset

    def read_value(self, time: float) -> float | None:
        """Return the reading at `time`, or None if it is missing."""
        model, draw_normal, rng = self._model, self._noise.draw_normal, self._noise.rng
        if time < self._time:
            time = self._time
        elapsed, self._time = time - self._time, time
        if (value := self._state.settled_value) is None:
            value = self._state.compute_value(time - model.delay_seconds)
        value += model.offset + model.ramp_per_hour * time / 3600.0

        if trace := self._trace:
            noise = trace[int(self._trace_start + time / self._trial_seconds) % len(trace)]
        elif model.tail_df:
            noise = draw_normal() * math.sqrt((model.tail_df - 2) / rng.gammavariate(model.tail_df / 2, 2))
        else:
            noise = draw_normal()
        for disturbance in self._disturbances:
            noise += disturbance.compute_value(time)
        if model.ar_sigma:
            decay = math.exp(-elapsed / model.ar_seconds)
            innovation = model.ar_sigma * math.sqrt(1.0 - decay * decay) * draw_normal()
            self._autoregressive_noise = self._autoregressive_noise * decay + innovation
        if model.walk_sigma:
            self._walk += model.walk_sigma * math.sqrt(elapsed / WALK_REFERENCE_SECONDS) * draw_normal()
        if model.cycle_amplitude:
            angle = math.tau * time / model.cycle_seconds + self._cycle_phase
            value += model.cycle_amplitude * math.sin(angle)
        value += model.sigma * noise + self._autoregressive_noise + self._walk

        if model.quantum:
            value = round(value / model.quantum) * model.quantum
        if model.stuck_fraction:
            value = self._apply_stuck_fault(value, time)
        if model.dropout and rng.random() < model.dropout:
            return None
        if model.nan_probability and rng.random() < model.nan_probability:
            return math.nan
        return value

    def _apply_stuck_fault(self, value: float, time: float) -> float:
        model = self._model
        if time >= self._stuck_until:
            self._stuck_until += ((time - self._stuck_until) // model.stuck_seconds + 1) * model.stuck_seconds
            self._is_stuck = self._noise.rng.random() < model.stuck_fraction
        if not self._is_stuck:
            self._last_reading = value
        return self._last_reading
