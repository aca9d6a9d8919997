"""The tuner that both example plants use. It reaches the service only through the public agent."""

import asyncio
import functools
import random
from collections.abc import Mapping
from typing import Any, Protocol

import vantra
from vantra.clock import Clock
from vantra.fleet.model import Fleet, Loop

# By (sender, receiver): the steady-state change of the receiver's channel under each probe.
TrueEffects = dict[tuple[str, str], list[float]]


class Plant(Protocol):
    fleet: Fleet
    min_effect: float  # The fleet's smallest effect of interest, in the channels' unit.

    def apply_values(self, loop_id: str, values: Mapping[str, float]) -> None: ...

    def read_channels(self, loop_id: str) -> dict[str, float]: ...

    def compute_true_effects(self) -> TrueEffects: ...


async def run_tuner(plant: Plant, loop: Loop, clock: Clock, rng: random.Random, **connection: Any) -> None:
    """Explore the recommended range at random, as a tuner does before it converges."""
    async with vantra.AsyncAgent(
        loop.id,
        apply=functools.partial(plant.apply_values, loop.id),
        read=functools.partial(plant.read_channels, loop.id),
        max_apply_seconds=0,
        clock=clock,
        rng=rng,
        **connection,
    ) as agent:
        while True:
            async with agent.trial():
                values = {
                    name: rng.uniform(*agent.narrow_range(name, p.low, p.high))
                    for name, p in loop.parameters.items()
                }
                plant.apply_values(loop.id, values)
                agent.record_parameters(values)
                await asyncio.sleep(plant.fleet.settings.trial_seconds / clock.speed)
