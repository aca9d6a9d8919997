"""Another process writes between a ramp's step and the read-back that follows it."""

import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    Plant,
    Write,
    get_time,
    sleep_until,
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ramp_misses_write_before_readback")
@use_virtual_time
async def test_ramp_back_continues_from_a_write_that_its_read_back_shows():
    loop = replace(LOOP, parameters={"setpoint": Parameter(LOW, NEUTRAL, HIGH, max_slew_rate=0.2)})
    plant = RacedPlant()
    await start_push(loop, plant=plant, read_parameters=plant.read_parameters)
    await sleep_until(HOLD_END)
    assert max(plant.list_values(since=plant.overwritten_at + 0.001), default=NEUTRAL) <= NEUTRAL
