"""A pair with one effect at all hours, and another at some hours of each day."""

import asyncio

import pytest

from tests.fleet.changing_plant import HOUR, ChangingPlant, build_channel

DAY = 24 * HOUR


@pytest.mark.parametrize("is_other_probe", [False, True])
@pytest.mark.parametrize(("steady_gain", "daily_gain"), [(20, 40), (60, 15)])
def test_second_effect_is_dropped_only_at_its_time_of_day(steady_gain, daily_gain, is_other_probe):
    plant = ChangingPlant()
    event_loop, gains = plant.deployment.event_loop, [daily_gain]

    def compute_daily_effect(load):
        return gains[0] * max(load, 0) * ((event_loop.now + 2 * HOUR) % DAY < 10 * HOUR)

    if is_other_probe:
        plant.effects["first"] = lambda load: steady_gain * max(load, 0) + compute_daily_effect(-load)
    else:
        plant.loops["first"]["channels"].append(build_channel("latency"))
        plant.effects["first"] = lambda load: steady_gain * max(load, 0)
        plant.channel_effects["latency"] = compute_daily_effect

    async def count_effects():
        await plant.run_sweep()
        verdict = (await plant.get_pair("first")).verdict
        assert not verdict.is_provisional
        await asyncio.sleep((14 * HOUR - event_loop.now) % DAY)
        return sum(x.effect > 5 for x in verdict.effects)

    @plant.run_script
    async def run_test():
        assert [await count_effects() for _ in range(3)] == [2, 2, 2]
        gains[0] = 0
        assert await count_effects() == 1
