"""Verdicts and alerts when the actuator stops short of one extreme, and reaches the others."""

import pytest
from msgspec.structs import replace

from tests.fleet.changing_plant import ChangingPlant, build_parameter
from vantra.agent.sender import Sender

SHORT_LOAD = -0.9
FIRST_ALERT = [("coupling", "first")]


@pytest.fixture
def plant():
    plant = ChangingPlant()
    plant.effects["first"] = lambda load: 320 * max(load - 0.875, 0)
    plant.has_readback, plant.min_load = True, SHORT_LOAD
    return plant


def test_verdict_states_the_value_in_force_of_each_push(plant):
    plant.effects["first"] = lambda load: 320 * max(load - 0.875, 0) + 20 * min(load, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        coupling, clearance = [(await plant.get_pair(x)).verdict for x in ("first", "second")]
        effects = {round(x.push_values["load"], 6): x.effect for x in coupling.effects}
        assert effects == pytest.approx({1: 40, SHORT_LOAD: -18}, abs=3)
        for verdict in (coupling, clearance):
            assert verdict.amplitude == -SHORT_LOAD
            assert [x["load"] for x in verdict.covered_pushes] == pytest.approx([1, SHORT_LOAD])


def test_verdict_states_the_value_in_force_of_each_parameter(plant):
    sender = plant.loops["sender"]
    sender["parameters"]["speed"] = build_parameter()
    sender["probes"] = [{"load": "low", "speed": "high"}]
    plant.effects["first"] = lambda _: 320 * max(plant.values.get("speed", 0) - 0.875, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        verdict = (await plant.get_pair("first")).verdict
        assert verdict.push_values == pytest.approx({"load": SHORT_LOAD, "speed": 1})


def test_confirmed_push_is_exact_if_the_agent_reports_only_the_smallest_fraction(plant, monkeypatch):
    add_values = Sender._add_applied_values
    monkeypatch.setattr(Sender, "_add_applied_values", lambda *x: replace(add_values(*x), applied_values=()))

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.push_values == {"load": 1}


def test_clearance_of_the_reached_side_ends_its_alert(plant):
    plant.min_load = -1

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.effects["first"], plant.min_load = lambda _: 0.0, SHORT_LOAD
        await plant.run_sweep()
        assert await plant.list_alerts() == []


def test_growth_on_the_reached_side_is_reported_when_the_other_side_is_restored(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.effects["first"], plant.min_load = lambda load: 640 * max(load - 0.875, 0), -1
        await plant.run_sweep()
        assert await plant.list_alerts() == [*FIRST_ALERT, ("growth", "first")]
