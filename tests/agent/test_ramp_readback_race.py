"""Another process writes between a ramp's step and the read-back that follows it."""

import math

import pytest
from msgspec.structs import replace

from tests.agent.equipment import Equipment, compute_slew_excess, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    Plant,
    Write,
    get_time,
    sleep_until,
    start_harness,
    start_push,
    use_virtual_time,
)
from vantra.fleet.model import Parameter


class RacedPlant(Plant):
    """Another writer applies neutral just after the first step of the ramp back."""

    overwritten_at = None

    def apply(self, actuation):
        super().apply(actuation)
        if self.overwritten_at is None and get_time() >= PULSE_END - 30 and actuation["setpoint"] < HIGH:
            self.overwritten_at = get_time()
            self.writes.append(Write(get_time(), NEUTRAL, None))


@use_virtual_time
async def test_ramp_back_continues_from_a_write_that_its_read_back_shows():
    loop = replace(LOOP, parameters={"setpoint": Parameter(LOW, NEUTRAL, HIGH, max_slew_rate=0.2)})
    plant = RacedPlant()
    await start_push(loop, plant=plant, read_parameters=plant.read_parameters)
    await sleep_until(HOLD_END)
    assert max(plant.list_values(since=plant.overwritten_at + 0.001), default=NEUTRAL) <= NEUTRAL


@pytest.mark.parametrize("abort_seconds", [None, 4, 13, 31])
@pytest.mark.parametrize(("convert", "lag_seconds"), [(float, 1), (float, 3), (round, 3), (math.floor, 0)])
@use_virtual_time
async def test_lagging_or_rounded_readback_is_no_other_writer(convert, lag_seconds, abort_seconds):
    plant = Equipment(convert)
    harness = await start_harness(
        create_ramping_loop(),
        plant=plant,
        read_parameters=lambda: {"setpoint": plant.get_value_at(get_time() - lag_seconds)},
    )
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    if abort_seconds:
        await sleep_until(PULSE_START + abort_seconds)
        harness.agent.abort_experiment()
    await sleep_until(HOLD_END + 100)
    assert abort_seconds or harness.service.list_void_reasons() == [None]
    assert compute_slew_excess(plant.writes, 0.1) <= (convert is not float) + 0.1 * (3 + lag_seconds) + 0.01


@pytest.mark.parametrize("round_value", [round, math.floor, math.ceil])
@use_virtual_time
async def test_rounding_coarser_than_the_declared_step_is_no_other_writer(round_value):
    plant = Equipment(round_value)
    harness = await start_harness(
        create_ramping_loop(), plant=plant, read_parameters=plant.read_parameters, steps={"setpoint": 0.1}
    )
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]
