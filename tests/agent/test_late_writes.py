"""A write that takes effect after the tuner has resumed is replaced by the tuner's parameters."""

import asyncio

import pytest

from tests.agent.harness import (
    HOLD_END,
    HOLD_START,
    NEUTRAL,
    TUNED,
    Plant,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra import Actuation


class DelayingPlant(Plant):
    """The first write of neutral fails, and takes effect at `landing_time`."""

    def __init__(self, landing_time):
        super().__init__()
        self.landing_time = landing_time

    def apply(self, actuation):
        if actuation["setpoint"] == NEUTRAL and self.landing_time:
            asyncio.get_running_loop().call_later(self.landing_time - get_time(), super().apply, actuation)
            self.landing_time = None
            raise TimeoutError
        super().apply(actuation)


@pytest.mark.parametrize("has_readback", [False, True])
@pytest.mark.parametrize("has_crashed", [False, True])
@use_virtual_time
async def test_late_neutral_is_replaced(has_readback, has_crashed):
    plant = DelayingPlant(HOLD_START + 2500)
    options = {"max_apply_seconds": 3000, "read_parameters": plant.read_parameters if has_readback else None}
    harness = await start_harness(plant=plant, **options)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 100)
    if has_crashed:
        harness.agent.terminate()
        await harness.start_agent(**options)
    await sleep_until(HOLD_START + 3200)
    assert plant.list_values(since=HOLD_END + 500) == [NEUTRAL, TUNED]


@use_virtual_time
async def test_newer_parameters_that_the_tuner_has_not_recorded_stay_in_force():
    plant = DelayingPlant(HOLD_START + 2500)
    harness = await start_harness(plant=plant, max_apply_seconds=3000, read_parameters=plant.read_parameters)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 2600)
    async with harness.agent.trial():
        plant.apply(Actuation({"setpoint": 20.0}))
    await sleep_until(HOLD_START + 3200)
    assert plant.list_values(since=HOLD_END + 500) == [NEUTRAL, 20.0]
