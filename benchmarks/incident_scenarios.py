"""Fleets in which one receiver has many neighbors, of which at most one harms it."""

import random
from typing import NamedTuple

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.simulation.scenario import (
    ChannelModel,
    ConvergedTuner,
    Coupling,
    Disturbance,
    PlantModel,
    Scenario,
)

# With "guardrail", a converged sender keeps the receiver beyond its guardrail.
# With "none", load changes and bursts that no neighbor causes disturb the receiver.
CASES = ("exploring", "converged", "guardrail", "none")
BASELINE = 100.0


class Incident(NamedTuple):
    case: str
    seed: int
    receiver: str
    sender: str | None
    scenario: Scenario


def build_incident(case: str, seed: int, neighbor_count: int = 60, effect: float = 10.0) -> Incident:
    """`effect` is in noise units, at the sender's extreme. The seed draws the lag, shape and noise."""
    rng, name = random.Random(f"{case}/{seed}"), f"{case}-{seed}"
    receiver, sender_ids = f"{name}-database", [f"{name}-batch-{x:02}" for x in range(neighbor_count)]
    sender, side = rng.choice(sender_ids), rng.choice((-1, 1))
    guardrail = BASELINE + 0.3 * effect if case == "guardrail" else None
    loops = [
        Loop(
            receiver,
            (name,),
            (Channel("latency", goal="minimize", unit="ms", max=guardrail),),
            {"u": Parameter(-1, 0, 1)},
        )
    ]
    loops += [
        Loop(
            x,
            (name,),
            (Channel("latency", goal="minimize"),),
            dict.fromkeys("uvw"[: rng.randint(1, 3)], Parameter(-1, 0, 1)),
        )
        for x in sender_ids
    ]
    tuners = {
        x: ConvergedTuner(rng.uniform(-0.8, 0.8), 0.03)
        for x in sender_ids
        if x != sender and rng.random() < 0.5
    }
    if case in ("converged", "guardrail"):
        tuners[sender] = ConvergedTuner(0.9 * side, 0.03)
    models = {x.id: {"latency": ChannelModel(1.0, BASELINE)} for x in loops}
    models[receiver]["latency"] = ChannelModel(
        1.0,
        BASELINE,
        own_gain=0.0 if guardrail else 300.0,
        time_constant_seconds=rng.choice((0.0, 5.0, 15.0, 30.0)),
        delay_seconds=rng.choice((0.0, 0.0, 15.0)),
        tail_df=rng.choice((0.0, 5.0)),
        ar_sigma=rng.choice((0.0, 0.5)),
        ar_seconds=120.0,
        ramp_per_hour=0.0 if guardrail else rng.uniform(-3, 3),
    )
    shape = rng.choice(("linear", "dead_zone", "saturation", "threshold"))
    coupling = Coupling(
        sender, "u", name, receiver, "latency", shape, side * effect, 0.3, "high" if side > 0 else "low"
    )
    disturbances = Disturbance(name, "step", 1800.0, effect), Disturbance(name, "burst", 900.0, effect, 60.0)
    plant = (
        PlantModel(models, (), disturbances, converged_tuners=tuners)
        if case == "none"
        else PlantModel(models, (coupling,), converged_tuners=tuners)
    )
    scenario = Scenario(Fleet((Resource(name),), tuple(loops), Settings()), plant)
    return Incident(case, seed, receiver, None if case == "none" else sender, scenario)


def merge_scenarios(scenarios: list[Scenario]) -> Scenario:
    fleet = Fleet(
        tuple(y for x in scenarios for y in x.fleet.resources),
        tuple(y for x in scenarios for y in x.fleet.loops),
        scenarios[0].fleet.settings,
    )
    plant = PlantModel(
        {y: z for x in scenarios for y, z in x.plant.channels.items()},
        tuple(y for x in scenarios for y in x.plant.couplings),
        tuple(y for x in scenarios for y in x.plant.disturbances),
        converged_tuners={y: z for x in scenarios for y, z in x.plant.converged_tuners.items()},
    )
    return Scenario(fleet, plant)
