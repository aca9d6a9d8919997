"""A plant with the imperfections of real equipment, and checks of its log."""

import asyncio
import itertools
import math

import msgspec
from msgspec.structs import replace

from tests.agent.harness import HIGH, LOOP, LOW, NEUTRAL, SETTINGS, Plant, Write, get_time
from vantra import ActuatorFence, WriteRejectedError
from vantra.agent.marker import Marker, MemoryMarkerStorage
from vantra.fleet.model import Parameter

TRIAL_SECONDS = SETTINGS.trial_seconds
STEP_SECONDS = TRIAL_SECONDS / 5


def create_ramping_loop(rate=0.1, **fields):
    return replace(LOOP, parameters={"setpoint": Parameter(LOW, NEUTRAL, HIGH, rate)}, **fields)


class Equipment(Plant):
    """`convert` is the actuator's rounding. A write takes effect at the end of its `apply_seconds`."""

    def __init__(self, convert=float, offset=0.0, apply_seconds=0.0, read_seconds=0.0, is_fenced=False):
        super().__init__()
        self.convert, self.offset = convert, offset
        self.apply_seconds, self.read_seconds = apply_seconds, read_seconds
        self.fence = ActuatorFence({"setpoint": NEUTRAL}) if is_fenced else None
        self.rejects_write = self.fails_read = lambda: False
        self._event_loop = asyncio.get_running_loop()

    @property
    def value(self):
        return self.writes[-1].value

    def set_value(self, value, token=None):
        self.writes.append(Write(get_time(), self.convert(value), token))

    async def apply(self, actuation):
        if self.apply_seconds:
            await asyncio.sleep(self.apply_seconds)
        if self.rejects_write():
            raise WriteRejectedError("the actuator is offline")
        if self.fence:
            self.fence.admit_write(actuation, get_time())
            if self.fence.deadline < math.inf:
                self._event_loop.root.schedule_call(
                    self.fence.deadline - get_time() + 1e-6, self._expire_push
                )
        self.set_value(actuation["setpoint"], actuation.token)

    async def read_parameters(self):
        if self.read_seconds:
            await asyncio.sleep(self.read_seconds)
        if self.fails_read():
            raise ConnectionError("the actuator did not answer")
        return {"setpoint": self.value + self.offset}

    def _expire_push(self):
        if neutral := self.fence.expire_push(get_time()):
            self.set_value(neutral["setpoint"])

    def list_writes(self, since=100.0):
        return [write for write in self.writes if write.time >= since]


class EncodingStorage(MemoryMarkerStorage):
    """Encodes each marker as a file does. Saves take `save_seconds`, and fail while `is_full`."""

    is_full = False
    save_seconds = 0.0

    async def save_marker(self, marker):
        if self.save_seconds:
            await asyncio.sleep(self.save_seconds)
        if self.is_full:
            raise OSError("no space left on device")
        super().save_marker(msgspec.json.decode(msgspec.json.encode(marker), type=Marker))


def compute_slew_excess(writes, rate):
    """Return the most by which a run of `writes` changes the value beyond `rate` times the run's duration.

    A staircase that follows `rate` exceeds it by the height of one stair.
    """
    runs = itertools.combinations_with_replacement(itertools.pairwise(writes), 2)
    return max(
        (
            abs(last.value - before.value) - rate * (last.time - first.time)
            for (before, first), (_, last) in runs
        ),
        default=0.0,
    )
