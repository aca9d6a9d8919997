"""Several senders harm one channel, whose owner has stated a tolerance."""

import asyncio

import pytest

from tests.fleet.changing_plant import HOUR, ChangingPlant, build_parameter
from vantra.protocol.diagnoses import Tolerance

TOLERANCE = 12.0
TOLERANCES = (Tolerance("heat", TOLERANCE, "first"),)


@pytest.fixture
def plant():
    plant = ChangingPlant()
    plant.gains = {"load": 30, "fan": 30}
    plant.loops["upstream"] = {"id": "upstream", "resources": ["r"], "parameters": {"fan": build_parameter()}}
    plant.effects["first"] = lambda _: sum(y * plant.values.get(x, 0) for x, y in plant.gains.items())
    return plant


async def list_limits(plant):
    return await plant.send_request(lambda node: node.diagnoses.list_limits())


async def check_limits(plant):
    limits = await list_limits(plant)
    assert [(x.is_complete, x.is_outdated) for x in limits] == [(True, False)] * 2
    assert 0.7 * TOLERANCE < sum(plant.gains[x.parameter] * x.high for x in limits) < 1.1 * TOLERANCE


def test_limits_are_safe_together_and_the_harms_have_their_sum(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",), tolerances=TOLERANCES)
        await plant.run_diagnosis(senders=("upstream",))
        await check_limits(plant)
        await asyncio.sleep(HOUR)
        rows = (await plant.send_request(lambda node: node.diagnoses.load_harms())).rows
        (total,) = {row.total for row in rows}
        assert (total.tolerance, total.sender_count, len(rows)) == (TOLERANCE, 2, 2)
        assert total.mean_harm == pytest.approx(sum(row.mean_harm for row in rows))


@pytest.mark.parametrize(
    "fields", [{"senders": ("upstream",)}, {"is_incremental": True}], ids=["named", "all"]
)
def test_further_sender_outdates_a_limit_and_its_diagnosis_narrows_it(plant, fields):
    plant.gains["fan"] = 0

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(tolerances=TOLERANCES)
        assert [(x.high > 0.3, x.is_outdated) for x in await list_limits(plant)] == [(True, False)]
        plant.gains["fan"] = 30
        await plant.run_sweep()
        assert [x.is_outdated for x in await list_limits(plant)] == [True]
        assert (await plant.send_request(lambda node: node.diagnoses.get_diagnosis("sender"))).is_outdated
        await plant.run_diagnosis(**fields)
        await check_limits(plant)
