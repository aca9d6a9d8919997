"""What a clearance proves about a coupling that was found before the fleet changed."""

import asyncio

import pytest

from tests.fleet.changing_plant import GAIN, HOUR, ChangingPlant

DAY = 24 * HOUR


@pytest.fixture
def plant():
    return ChangingPlant()


@pytest.mark.parametrize("is_repaired", [False, True])
@pytest.mark.parametrize("channel_fields", [{"unit": "kJ/s"}, {"min_effect_absolute": 3}], ids=str)
def test_daily_coupling_is_cleared_only_at_its_time_of_day(plant, channel_fields, is_repaired):
    event_loop = plant.deployment.event_loop
    plant.effects["first"] = lambda load: GAIN * load * (event_loop.now % DAY < 8 * HOUR)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).status == "coupled"
        plant.get_channel("first").update(channel_fields)
        await plant.apply_fleet()
        if is_repaired:
            plant.effects["first"] = lambda load: 0.0
        await asyncio.sleep(16 * HOUR - event_loop.now)
        sweep = await plant.run_sweep()
        pair = await plant.get_pair("first")
        assert (pair.status, pair.verdict.sweep_id) == ("uncoupled" if is_repaired else "coupled", sweep.id)
        assert 23 * HOUR < event_loop.now < 2 * DAY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removed_probe_resolves_harm")
def test_clearance_without_the_harmful_probe_keeps_the_range(plant):
    plant.effects["first"] = lambda load: 2 * GAIN * max(0.0, load - 0.3)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.loops["sender"]["probes"] = [{"load": "low"}]
        await plant.apply_fleet()
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        resolved_count = (await plant.count_changes()).get("resolved", 0)
        assert (plant.get_range(), resolved_count) == ((-1, pytest.approx(0.33, abs=0.06)), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unit_change_keeps_diagnosis_outdated")
def test_diagnosis_is_current_after_a_clearance_in_a_new_unit(plant):
    plant.effects["second"] = lambda load: -GAIN * load

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["second"] = lambda load: 0.0
        await plant.change_unit("second", "W", 1000.0)
        await plant.run_sweep()
        await plant.run_diagnosis()
        status, limit = (await plant.get_pair("second")).status, await plant.get_limit()
        assert (status, limit.is_outdated, limit.incomplete_receivers) == ("uncoupled", False, {})
