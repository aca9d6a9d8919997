"""X3 without `limits`: a widened fleet cannot take a push beyond the range that the tuner searches."""

import pytest
from msgspec.structs import replace

from tests.agent.equipment import EncodingStorage
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SETTINGS,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.fleet.model import Parameter
from vantra.protocol.messages import Welcome


async def find_highest_value(parameter, search_range, is_restarted=False, **options):
    """Return the highest value that a push applies after the fleet has changed to `parameter`."""
    harness = await start_harness(storage=EncodingStorage(), **options)
    harness.agent.narrow_range("setpoint", *search_range)
    await harness.apply_tuned_value()
    harness.service.welcome = Welcome(replace(LOOP, parameters={"setpoint": parameter}), SETTINGS, version=1)
    harness.service.send_message(harness.service.welcome)
    await sleep_until(10)
    if is_restarted:
        harness.agent.terminate()
        await harness.start_agent(**options)
        harness.agent.narrow_range("setpoint", *search_range)
    await sleep_until(20)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    return max(harness.plant.list_values(since=0))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("parameter", [Parameter(LOW, NEUTRAL, 220), Parameter(160, 180, 220)])
@use_virtual_time
async def test_widened_fleet_is_refused_beyond_the_search_range(parameter, is_restarted):
    assert await find_highest_value(parameter, (LOW, 25), is_restarted) <= NEUTRAL


@pytest.mark.parametrize(
    ("high", "search_range", "limits"),
    [(HIGH, (17, 19), None), (25, (LOW, 25), None), (30, (LOW, 25), {"setpoint": (LOW, 30)})],
    ids=["first range", "search range", "limits"],
)
@use_virtual_time
async def test_push_within_a_range_that_the_owner_has_accepted_is_applied(high, search_range, limits):
    assert await find_highest_value(Parameter(LOW, NEUTRAL, high), search_range, limits=limits) == high
