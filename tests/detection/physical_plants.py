"""Plants for `IdealSweep` that no lag describes. Each replaces the channel of "b", which "a" affects."""

import collections
import random
import statistics

from tests.detection.response_plant import ResponsePlant, ResponseSweep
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
    """It counts 5 a second, and 0.2 more under the high push. It wraps every 5 minutes."""

    count = 0.0

    def advance(self, sender, receiver, time, rng):
        self.count += STEP_SECONDS * (5 + 0.2 * max(sender, 0)) + rng.gauss(0, 0.8)
        return self.count % 1500


class InvertingGain:
    """The high push adds 20 during the first hold, and subtracts 20 after it."""

    def advance(self, sender, receiver, time, rng):
        return rng.gauss(200 + 60 * receiver + (20 if time < 900 else -20) * max(sender, 0), 1)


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


def build_sweep(model, seed, loop_ids="ab"):
    sweep = ResponseSweep(loop_ids, [], seed, channels=(Channel("load", goal="minimize"),))
    sweep.plant = SteppedPlant(loop_ids, model, seed)
    return sweep
