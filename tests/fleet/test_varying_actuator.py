"""Verdicts and limits when the actuator's reach varies by a few percent between pushes."""

import asyncio

import pytest

from tests.fleet.changing_plant import ChangingPlant


@pytest.fixture
def plant():
    plant = ChangingPlant()
    plant.effects["first"] = lambda load: 60 * max(load - 0.3, 0)
    plant.has_readback, plant.min_load = True, -0.96
    return plant


def test_slightly_longer_push_of_the_diagnosis_leaves_the_limit_complete(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.amplitude == 0.96
        plant.min_load = -1
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.low, limit.incomplete_receivers) == (-1, {})


@pytest.mark.parametrize(
    ("later_min_load", "is_provisional", "expected_amplitude"),
    [(-0.96, False, 0.96), (-0.95, False, 0.95), (-0.89, True, 0.96)],
)
def test_only_a_much_shorter_push_after_a_confirmation_leaves_the_verdict_provisional(
    plant, later_min_load, is_provisional, expected_amplitude
):
    plant.add_slow_channel("first")

    @plant.run_script
    async def run_test():
        sweep = await plant.deployment.start_sweep()
        while not (verdict := (await plant.get_pair("first")).verdict):
            await asyncio.sleep(30)
        assert verdict.is_provisional
        plant.min_load = later_min_load
        await plant.finish_sweep(sweep)
        verdict = (await plant.get_pair("first")).verdict
        assert (verdict.is_provisional, verdict.amplitude) == (is_provisional, expected_amplitude)
        assert [x["load"] for x in verdict.covered_pushes] == pytest.approx([1, -expected_amplitude])
        assert verdict.effect == pytest.approx(42, abs=2)
