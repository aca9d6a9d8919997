"""Scripted fault schedules on a few loops that share one resource."""

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import FaultSchedule
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

PARAMETERS = {"setpoint": Parameter(16, 18, 22)}


def create_loop(loop_id, **fields):
    return Loop(
        loop_id,
        ("water",),
        **{"channels": (Channel("temp"),), "parameters": PARAMETERS} | fields,
    )


def create_loops(loop_ids, max_lag_seconds):
    return [create_loop(x, channels=(Channel("temp", max_lag_seconds=max_lag_seconds),)) for x in loop_ids]


def create_coupling(sender, receiver, gain, shape="linear", **fields):
    return Coupling(sender, "setpoint", "water", receiver, "temp", shape, gain, **fields)


def create_scenario(loops=None, couplings=None, model=None, **settings):
    loops = loops or [create_loop(name) for name in "abc"]
    couplings = [create_coupling("a", "b", 6)] if couplings is None else couplings
    channels = {loop.id: {c.id: model or ChannelModel(sigma=1.0) for c in loop.channels} for loop in loops}
    resources = sorted({resource for loop in loops for resource in loop.resources})
    fleet = Fleet(tuple(map(Resource, resources)), tuple(loops), Settings(**settings))
    return Scenario(fleet, PlantModel(channels, tuple(couplings)))


def run_faults(*faults, scenario=None, seed=0):
    result = run_schedule(FaultSchedule(seed, scenario or create_scenario(), faults))
    assert {row.kind for row in result.history.faults} == {fault.kind for fault in faults}
    return result


def list_failed_checks(result):
    return sorted({violation.check for violation in result.violations})


def get_final_map(result):
    return {(row.sender, row.receiver): row.coupled for row in result.history.map_reads[-1]}
