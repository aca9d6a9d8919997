"""Three loops with real agents and coordinators in virtual time. `sender` harms `first` and `second`."""

import asyncio
import functools
import random

import numpy as np
from msgspec.structs import replace

from examples.plants.runner import create_deployment, map_virtual_plant
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.simulation.virtual.runner import run_strictly, start_diagnosis

HOUR = 3600.0
MIN_EFFECT = 2.0
SAFE_LOAD = 52.0  # Where the harm to `first` reaches `MIN_EFFECT`.


class Plant:
    """`load` harms `first` most at 70, and `second` beyond 80. `mode` does nothing. The noise unit is 1."""

    def __init__(self, clock, settings, sender_fields, channel_fields):
        channel = Channel(
            "heat", goal="minimize", unit="kW", min_effect_absolute=MIN_EFFECT, max_lag_seconds=0
        )
        parameters = {"load": Parameter(0, 50, 100), "mode": Parameter(1, 2, 3)}
        loops = (
            Loop("sender", ("r",), (), parameters, owner="=batch", **sender_fields),
            Loop("first", ("r",), (replace(channel, **channel_fields),)),
            Loop("second", ("r",), (channel,)),
        )
        self.fleet = Fleet((Resource("r"),), loops, settings)
        self.gain = 1.0
        self.writes = []  # The time, the values and the token of each.
        self._clock, self._rng = clock, random.Random(0)

    def apply_values(self, loop_id, values):
        if loop_id == "sender":
            self.writes.append((self._clock.get_time(), dict(values), getattr(values, "token", None)))

    def read_channels(self, loop_id):
        if loop_id == "sender":
            return {}
        loads, effects = ([50, 70, 100], [0, 20, 12]) if loop_id == "first" else ([80, 100], [0, 15])
        load = self.writes[-1][1]["load"] if self.writes else 50
        return {"heat": self._rng.gauss(100 + self.gain * np.interp(load, loads, effects), 1)}

    def list_pushes(self, since):
        neutral = {"load": 50, "mode": 2}
        return [(time, x) for time, x, token in self.writes if time >= since and token and x != neutral]


class Harness:
    def __init__(self, settings=None, sender_fields=None, channel_fields=None):
        self.deployment = create_deployment(1)
        self.plant = Plant(
            self.deployment.event_loop, settings or Settings(), sender_fields or {}, channel_fields or {}
        )
        self.send_request = self.deployment.retry_request

    @property
    def now(self):
        return self.deployment.event_loop.now

    def run_script(self, script):
        """Run a sweep, and then `script`."""

        async def run_after_sweep():
            await map_virtual_plant(self.deployment, self.plant, 1)
            return await script()

        return run_strictly(self.deployment.event_loop, run_after_sweep())

    async def start_diagnosis(self, **fields):
        return await start_diagnosis(self.deployment, DiagnosisRequest(**fields))

    async def wait_for_sweep(self, sweep):
        sweep = await self.deployment.wait_for_sweep(sweep, self.now + 200 * HOUR)
        assert sweep.state.is_finished
        return sweep

    async def run_diagnosis(self, **fields):
        return await self.wait_for_sweep(await self.start_diagnosis(**fields))

    async def run_sweep(self):
        return await self.wait_for_sweep(await self.deployment.start_sweep())

    async def wait_for_pushes(self, count):
        since = self.now
        await self.deployment.wait_until(
            lambda: len(self.plant.list_pushes(since)) >= count, "pushes", 5 * HOUR
        )

    async def get_view(self):
        return await self.send_request(lambda node: node.diagnoses.get_diagnosis("sender"))


@functools.cache
def build_diagnosed_snapshot():
    """Return the store after a sweep, a diagnosis and the sender's first reports."""
    harness = Harness()

    async def take_snapshot():
        await harness.run_diagnosis()
        while not (await harness.get_view()).operation:
            await asyncio.sleep(60)
        return await harness.deployment.take_snapshot()

    return harness.run_script(take_snapshot)
