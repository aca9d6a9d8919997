"""A verdict states the amplitude that was in force, not the planned one."""

import dataclasses

from msgspec.structs import replace

from tests.simulation.schedules import create_coupling, create_scenario, run_faults
from vantra import Actuation
from vantra.simulation.virtual.actuator import PlantClient


def test_verdict_on_a_limited_push_has_the_applied_amplitude(monkeypatch):
    apply = PlantClient.apply

    def apply_limited_push(client, actuation):
        if actuation.token:
            actuation = Actuation({"setpoint": min(actuation["setpoint"], 21.6)}, actuation.token)
        return apply(client, actuation)

    monkeypatch.setattr(PlantClient, "apply", apply_limited_push)
    scenario = create_scenario(couplings=[create_coupling("a", "b", 20, "dead_zone", knee=0.9, side="high")])
    plant = replace(scenario.plant, readback_loops=tuple(loop.id for loop in scenario.fleet.loops))
    scenario = dataclasses.replace(scenario, plant=plant)
    verdicts = run_faults(scenario=scenario).history.map_reads[-1]
    assert {(row.coupled, row.amplitude) for row in verdicts} == {(False, 0.9)}
