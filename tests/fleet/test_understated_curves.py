"""A limit and its alert when the map shows more harm than the diagnosis has measured."""

import asyncio

import numpy as np
import pytest

from tests.fleet.changing_plant import HOUR, ChangingPlant
from vantra.protocol.diagnoses import Tolerance

FIRST_ALERT = [("coupling", "first")]


@pytest.fixture
def plant():
    return ChangingPlant()


@pytest.mark.parametrize("has_earlier_limit", [False, True])
def test_harm_that_is_weaker_during_the_diagnosis_gives_no_complete_limit(plant, has_earlier_limit):
    plant.effects["first"] = lambda load: 60 * max(load, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        if has_earlier_limit:
            await plant.run_diagnosis()
        plant.effects["first"] = lambda load: 60 * max(load - 0.4, 0)
        await plant.run_diagnosis()
        await asyncio.sleep(HOUR)
        limit = await plant.get_limit()
        if has_earlier_limit:
            assert limit.high < 0.1 and plant.get_range() == (-1, limit.high)
        else:
            assert limit.incomplete_receivers == {"first": "inconclusive"}
            assert await plant.list_alerts() == FIRST_ALERT


def test_growth_under_a_narrower_push_restores_the_alert(plant):
    plant.effects["first"] = lambda load: 40 * max(load - 0.3, 0)

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.loops["sender"]["parameters"]["load"]["high"] = 0.45
        await plant.apply_fleet()
        await plant.run_sweep()
        assert await plant.list_alerts() == []
        plant.effects["first"] = lambda load: 55 * max(load, 0)
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT


def test_growth_after_an_amplitude_reset_outdates_the_limit(plant):
    plant.effects["first"] = lambda load: 60 * max(load - 0.2, 0)
    plant.get_channel("first")["max"] = 135

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        assert (await plant.get_pair("first")).verdict.amplitude < 1
        del plant.get_channel("first")["max"]
        await plant.apply_fleet()
        await plant.send_request(lambda node: node.amplitudes.reset_amplitude("sender", "operator", ""))
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.amplitude == 1
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (False, [])
        plant.effects["first"] = lambda load: 200 * max(load, 0)
        await plant.run_sweep()
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (True, FIRST_ALERT)


@pytest.mark.parametrize("fields", [{}, {"pairs": (("sender", "first"),)}], ids=["all", "pair"])
def test_new_diagnosis_measures_a_helped_receiver_that_has_set_a_limit(plant, fields):
    plant.effects["first"] = lambda load: 40 * max(-load - 0.3, 0)
    plant.effects["second"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        for request in ({"senders": ("sender",)}, fields):
            await plant.run_diagnosis(**request)
            limit = await plant.get_limit()
            assert (limit.high < 0.3, limit.high_cause, limit.is_complete) == (True, ("second", "heat"), True)


def test_stricter_tolerance_for_all_receivers_replaces_an_earlier_one_for_one(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(tolerances=(Tolerance("heat", 10.0, "first"),))
        plant.effects["first"] = lambda load: 40 * load
        await plant.run_sweep()
        await plant.run_diagnosis(is_incremental=True, tolerances=(Tolerance("heat", 4.0),))
        assert (await plant.get_limit()).high == pytest.approx(0.085, abs=0.025)


def test_clearance_of_a_narrower_push_keeps_the_range_of_a_harm_that_the_verdict_lacks(plant):
    plant.effects["first"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",))
        high = (await plant.get_limit()).high
        plant.loops["sender"]["parameters"]["load"]["high"] = 0.25
        await plant.apply_fleet()
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        assert (await plant.get_pair("first")).status == "uncoupled"
        assert plant.get_range() == (-1, high) and high < 0.3
