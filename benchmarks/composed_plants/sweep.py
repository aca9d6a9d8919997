"""One sweep of a sender, a receiver with a composed plant, and an uncoupled loop, with default settings."""

import contextlib
import copy
import functools
import random
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any
from unittest import mock

from benchmarks.composed_plants.blocks import STEP_SECONDS
from benchmarks.composed_plants.plant import ComposedPlant
from benchmarks.composed_plants.truth import CONVERGED_RADIUS
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.protocol.sweeps import Sweep
from vantra.protocol.views import PairView
from vantra.simulation.plant import Plant
from vantra.simulation.run_record import ActuationRow
from vantra.simulation.scenario import ChannelModel, ConvergedTuner, PlantModel, Scenario
from vantra.simulation.virtual import deployment as deployment_module
from vantra.simulation.virtual.runner import MAX_SWEEP_SECONDS, run_strictly

SENDER, RECEIVER, BYSTANDER = LOOP_IDS = ("sender", "receiver", "bystander")
PARAMETER, CHANNEL = "position", "reading"


@dataclass(frozen=True)
class SweepResult:
    sweep: Sweep
    pairs: dict[tuple[str, str], PairView]  # By sender and receiver.
    actuations: list[ActuationRow]
    readings: list[float]  # Of the composed plant at each step from time 0.


class SteppedPlant(Plant):
    """The simulator's plant, in which `model` replaces the receiver's channel."""

    def __init__(self, model: ComposedPlant, scenario: Scenario, seed: int, **options: Any) -> None:
        super().__init__(scenario, seed, **options)
        self.readings: list[float] = []
        self._model = model
        self._rng = random.Random(f"{seed}/composed noise")

    def write_parameters(self, loop_id: str, values: Mapping[str, float], now: float) -> None:
        self._advance_model(now)
        super().write_parameters(loop_id, values, now)

    def start_exploration(self, loop_id: str, now: float) -> None:
        self._advance_model(now)
        super().start_exploration(loop_id, now)

    def read_channels(self, loop_id: str, now: float) -> dict[str, float | None]:
        if loop_id != RECEIVER:
            return super().read_channels(loop_id, now)
        self._advance_model(now)
        return {CHANNEL: self.readings[int(now // STEP_SECONDS)]}

    def _advance_model(self, now: float) -> None:
        times = [step * STEP_SECONDS for step in range(len(self.readings), int(now // STEP_SECONDS) + 1)]
        if times:
            model, modulus = self._model, self._model.modulus
            series = (self.read_parameter_series(loop_id, times)[PARAMETER] for loop_id in (SENDER, RECEIVER))
            for step in zip(*series, times, strict=True):
                value = model.advance(*step, self._rng)
                self.readings.append(value % modulus if value >= modulus else value)


def build_scenario(model: ComposedPlant) -> Scenario:
    """The operator declares only the channels' goals. The other two loops have ordinary channels."""
    channels, parameters = (Channel(CHANNEL, goal=model.goal),), {PARAMETER: Parameter(-1.0, 0.0, 1.0)}
    loops = tuple(Loop(loop_id, ("resource",), channels, parameters) for loop_id in LOOP_IDS)
    positions = {SENDER: model.sender_position, RECEIVER: model.receiver_position}
    plant = PlantModel(
        {loop_id: {CHANNEL: ChannelModel(sigma=1.0, offset=100.0, own_gain=300.0)} for loop_id in LOOP_IDS},
        converged_tuners={k: ConvergedTuner(x, CONVERGED_RADIUS) for k, x in positions.items() if x},
    )
    return Scenario(Fleet((Resource("resource"),), loops), plant)


def run_sweep(model: ComposedPlant, seed: int) -> SweepResult:
    """There are no faults, so one coordinator does what three would, with fewer heartbeats."""
    with mock.patch.object(deployment_module, "Plant", functools.partial(SteppedPlant, copy.deepcopy(model))):
        deployment = deployment_module.Deployment(build_scenario(model), seed, node_count=1)
    for host in deployment.loops.values():
        host.batches_reads = True

    async def fetch_pair(sender: str, receiver: str) -> PairView:
        return await deployment.retry_request(lambda node: node.maps.get_pair(sender, receiver))

    async def map_fleet() -> SweepResult:
        await deployment.start_hosts()
        sweep = await deployment.wait_for_sweep(await deployment.start_scheduled_sweep(), MAX_SWEEP_SECONDS)
        await deployment.wait_for_retests(MAX_SWEEP_SECONDS)
        pairs = {(s, r): await fetch_pair(s, r) for s in LOOP_IDS for r in LOOP_IDS if s != r}
        return SweepResult(sweep, pairs, deployment.actuations, deployment.plant.readings)

    with contextlib.closing(deployment):
        return run_strictly(deployment.event_loop, map_fleet())
