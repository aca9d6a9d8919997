"""Ranges and alerts of harms whose push or channel has left the fleet."""

import asyncio

import pytest

from tests.fleet.changing_plant import FULL_RANGE, GAIN, HOUR, ChangingPlant, build_channel, build_parameter

COUPLING_ALERT, GROWTH_ALERT = ("coupling", "first"), ("growth", "first")


@pytest.fixture
def plant():
    return ChangingPlant()


async def set_channels(plant, *channel_ids):
    plant.loops["first"]["channels"] = [build_channel(x) for x in channel_ids]
    await plant.apply_fleet()


async def set_high(plant, high):
    plant.loops["sender"]["parameters"] = {"load": build_parameter() | {"high": high}}
    await plant.apply_fleet()


async def list_alerts_after_sweep(plant, gain, knee=0.0):
    plant.effects["first"] = lambda load: gain * max(0.0, load - knee)
    await plant.run_sweep()
    return await plant.list_alerts()


def test_other_harmed_channel_is_no_successor_of_a_removed_one(plant):
    plant.loops["first"]["channels"].append(build_channel("latency"))
    plant.channel_effects = {
        "heat": lambda load: 2 * GAIN * max(0.0, load - 0.3),
        "latency": lambda load: 2 * GAIN * max(0.0, -load - 0.3),
    }
    plant.effects = dict.fromkeys(plant.effects, lambda load: 0.0)
    plant.loops["second"]["channels"] = [build_channel("idle")]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        expected_high = plant.get_range()[1]
        assert expected_high < 0.4
        await set_channels(plant, "latency")
        await plant.run_sweep()
        for _ in range(2):
            await plant.run_diagnosis()
            assert plant.get_range()[1] == expected_high


@pytest.mark.parametrize(
    ("versions", "is_resolved"),
    [
        pytest.param([("heat", "other"), ("other",)], False, id="added_before"),
        pytest.param([("idle",), ("idle", "other")], False, id="added_later"),
        pytest.param([("power", "idle"), ("watts", "idle")], True, id="renamed_twice"),
        pytest.param([("idle",), ("heat", "idle"), ("power", "idle")], True, id="restored_and_renamed"),
    ],
)
def test_only_a_replacement_of_the_harmed_channel_ends_its_range(plant, versions, is_resolved):
    plant.loops["first"]["channels"].append(build_channel("idle"))

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        diagnosed_range = plant.get_range()
        assert diagnosed_range != FULL_RANGE
        plant.effects["first"] = lambda load: 0.0
        for channel_ids in versions:
            await set_channels(plant, *channel_ids)
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        assert plant.get_range() == (FULL_RANGE if is_resolved else diagnosed_range)
        assert await plant.count_changes() == {"resolved" if is_resolved else "unconfirmed": 1}


@pytest.mark.parametrize("goal_sign", [1, -1], ids=["minimize", "maximize"])
def test_limit_of_a_harm_that_the_verdict_lacks_stays_until_its_side_is_pushed_again(plant, goal_sign):
    def compute_high_harm(load):
        return goal_sign * 2 * GAIN * max(0.0, load - 0.3)

    plant.effects["first"] = lambda load: compute_high_harm(load) + goal_sign * GAIN * (-0.8 < load < -0.3)
    plant.get_channel("first")["goal"] = "minimize" if goal_sign > 0 else "maximize"
    sender = plant.loops["sender"]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        expected_low = plant.get_range()[0]
        assert expected_low > -0.35
        plant.loops["sender"] = sender | {"probes": [{"load": "high"}]}
        await plant.apply_fleet()
        await plant.run_sweep()
        for _ in range(2):
            await plant.run_diagnosis()
            assert plant.get_range()[0] == expected_low
        plant.loops["sender"], plant.effects["first"] = sender, compute_high_harm
        await plant.apply_fleet()
        await plant.run_sweep()
        await plant.run_diagnosis()
        assert plant.get_range()[0] == -1


@pytest.mark.parametrize("knee", [0.0, 0.3], ids=["smaller_harm", "no_harm"])
def test_growth_counts_from_the_harm_of_a_narrower_push(plant, knee):
    @plant.run_script
    async def run_test():
        assert await list_alerts_after_sweep(plant, 60, knee) == [COUPLING_ALERT]
        await set_high(plant, 0.25)
        for _ in range(2):
            assert await list_alerts_after_sweep(plant, 60, knee) == [COUPLING_ALERT]
        for _ in range(2):
            assert await list_alerts_after_sweep(plant, 120) == [COUPLING_ALERT, GROWTH_ALERT]
        await set_high(plant, 1)
        assert await list_alerts_after_sweep(plant, 60, knee) == [COUPLING_ALERT]


def test_alert_needs_the_wider_push_after_a_growth_under_a_narrower_one(plant):
    @plant.run_script
    async def run_test():
        assert await list_alerts_after_sweep(plant, 20) == [COUPLING_ALERT]
        await set_high(plant, 0.25)
        assert await list_alerts_after_sweep(plant, 200) == [COUPLING_ALERT, GROWTH_ALERT]
        assert await list_alerts_after_sweep(plant, 200, knee=0.3) == [COUPLING_ALERT]
        await set_high(plant, 1)
        assert await list_alerts_after_sweep(plant, 0) == []
