"""False alerts that remain. Each has a journal entry named after its reason."""

import pytest

from tests.fleet.changing_plant import ChangingPlant


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small_gain_change_restarts_removed_alert")
def test_gain_that_rises_by_a_tenth_leaves_a_removed_harm_without_an_alert():
    plant = ChangingPlant()
    plant.effects["first"] = lambda load: 300 * max(load - 0.4, 0)

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.effects["first"] = lambda load: 330 * max(load - 0.4, 0)
        await plant.run_sweep()
        assert await plant.list_alerts() == []
