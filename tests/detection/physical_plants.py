"""Plants for `IdealSweep` that no lag describes. Each replaces the channel of "b", which "a" affects."""

import collections
import dataclasses
import math
import random
import statistics

from msgspec.structs import replace

from tests.detection.response_plant import ResponsePlant
from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.fleet.model import Channel

STEP_SECONDS = 5.0


class Compressor:
    """It draws 100 when on and exactly 0 when off. The high push raises its duty cycle from 40% to 70%."""

    def __init__(self, gain=0.3):
        self.gain, self.temperature, self.is_on = gain, 0.5, False

    def advance(self, sender, receiver, time, rng):
        load = 0.4 + self.gain * max(sender, 0) + 0.1 * receiver + rng.gauss(0, 0.03)
        self.temperature += STEP_SECONDS * (load - self.is_on) / 60
        self.is_on = self.temperature > (0 if self.is_on else 1)
        return self.is_on * rng.gauss(100, 1)


class Relay:
    """It adds 30 from a high push until the next low one. Trials reach neither threshold."""

    is_on = False

    def advance(self, sender, receiver, time, rng):
        self.is_on = sender > (-0.9 if self.is_on else 0.9)
        return rng.gauss(200 + 60 * receiver + 30 * self.is_on, 1)


class SlidingMedian:
    """The high push adds 20 once it fills half of a window of 2 minutes."""

    def __init__(self):
        self.inputs = collections.deque(maxlen=24)

    def advance(self, sender, receiver, time, rng):
        self.inputs.append(20 * max(sender, 0))
        return rng.gauss(100 + 60 * receiver + statistics.median(self.inputs), 1)


class WrappingCounter:
    """It counts 5 a second, and 0.2 more under the high push. The default wraps every 5 minutes."""

    count = 0.0

    def __init__(self, modulus=1500):
        self.modulus = modulus

    def advance(self, sender, receiver, time, rng):
        self.count += STEP_SECONDS * (5 + 0.2 * max(sender, 0)) + rng.gauss(0, 0.8)
        return self.count % self.modulus


class WrappingAngle:
    """A gauge that drifts by 1.3 degrees a second and wraps at 360. The high push adds 40 degrees."""

    def advance(self, sender, receiver, time, rng):
        return (1.3 * time + 40 * max(sender, 0) + rng.gauss(0, 1)) % 360


class InvertingGain:
    """The high push adds 20 during the first hold, and subtracts 20 after it."""

    def advance(self, sender, receiver, time, rng):
        return rng.gauss(200 + 60 * receiver + (20 if time < 900 else -20) * max(sender, 0), 1)


class PeriodicLoad:
    """A job adds `size` for `duration` of every `period` seconds. The push changes only its size."""

    def __init__(self, period, duration, size, gain):
        self.period, self.duration, self.size, self.gain = period, duration, size, gain

    def advance(self, sender, receiver, time, rng):
        load = (self.size + self.gain * sender) * (time % self.period < self.duration)
        return rng.gauss(50 + 20 * receiver + load, 1)


class RehashedFlow:
    """It reads 30 or 90, redrawn once a minute on average. The pushes change its mean by 24 and -24."""

    level = 30

    def advance(self, sender, receiver, time, rng):
        if rng.random() < STEP_SECONDS / 60:
            self.level = 90 if rng.random() < 0.5 + 0.4 * sender else 30
        return rng.gauss(self.level + 20 * receiver, 1)


class TapChanger:
    """The high push lowers the reading by 30. A step of 12 corrects it after 45 s outside a band of 9."""

    tap, outside_seconds = 0, 0.0

    def advance(self, sender, receiver, time, rng):
        deviation = -30 * sender + 8 * math.sin(time / 3000) + 12 * self.tap
        self.outside_seconds = (self.outside_seconds + STEP_SECONDS) * (abs(deviation) > 9)
        if self.outside_seconds > 45:
            self.tap, self.outside_seconds = self.tap - math.copysign(1, deviation), 0.0
        return rng.gauss(400 + deviation + 20 * receiver, 1)


class Tank:
    """The high push drains it by `rate` a second, and the low one fills it. The own loop has `own_rate`."""

    level = 5000.0

    def __init__(self, rate=0.2, own_rate=0.0):
        self.rate, self.own_rate = rate, own_rate

    def advance(self, sender, receiver, time, rng):
        self.level += STEP_SECONDS * (self.own_rate * receiver - self.rate * sender)
        return rng.gauss(self.level, 1)


class SteppedPlant(ResponsePlant):
    def __init__(self, loop_ids, model, seed):
        super().__init__(loop_ids, [], seed)
        self._model, self._model_rng, self._time, self._value = model, random.Random(seed), 0.0, 0.0

    def read_channels(self, loop_id, now):
        if loop_id != "b":
            return super().read_channels(loop_id, now)
        while self._time <= now:
            positions = (self.read_parameters(x, self._time)["x"] for x in "ab")
            self._value = self._model.advance(*positions, self._time, self._model_rng)
            self._time += STEP_SECONDS
        return {"load": self._value}


def build_sweep(model, seed, loop_ids="ab", kind=None):
    """`kind` is that of the channel of "b"."""
    scenario = build_scenario(loop_ids, [], channels=(Channel("load", goal="minimize"),))
    loops = tuple(
        replace(x, channels=(replace(x.channels[0], kind=kind),)) if x.id == "b" else x
        for x in scenario.fleet.loops
    )
    sweep = ChangingSweep(dataclasses.replace(scenario, fleet=replace(scenario.fleet, loops=loops)), seed)
    sweep.plant = SteppedPlant(loop_ids, model, seed)
    return sweep
