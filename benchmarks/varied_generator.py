"""Fleets whose seed also draws their traits: topology, limits, dynamics, noise and coupling."""

import math
import random
from pathlib import Path

import msgspec

from vantra.fleet.model import Fleet, Settings
from vantra.simulation.generator import SHAPE_WEIGHTS, load_traces
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.scenario import ChannelModel, Disturbance, PlantModel, Scenario
from vantra.simulation.variations import Document

TRAITS: dict[str, tuple[float, ...]] = {
    "loop_count": (150, 120, 200),
    "tier_count": (2, 2, 3),
    "largest_resource": (24, 40, 64),
    "time_constant_seconds": (0, 20, 50, 110),
    "neighbor_lag_ratio": (1, 1, 2),
    "mixed_channel_fraction": (0, 0, 0.3, 0.8),
    "extra_channel_fraction": (0, 0.2),
    "dirty_channel_fraction": (0, 0.3, 0.8),
    "disturbed_resource_fraction": (0, 0, 0.5),
    "mixed_trial_fraction": (0, 0, 0.5),
    "max_dropout": (0, 0.02, 0.25),
    "max_hold_seconds": (1800, 900, 3600),
    "max_held_fraction": (1, 1, 0.5, 0.25),
    "coupled_fraction": (0.03, 0.03, 0.12),
    "max_effect": (12, 12, 150),
}
SMALL_FLEET_TRAITS = TRAITS | {"loop_count": (24, 32, 40), "largest_resource": (12, 16, 24)}


def draw_log_uniform(rng: random.Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def generate_loop(rng: random.Random, traits: Document, index: int) -> Document:
    parameters = {f"p{i}": {"low": 0, "neutral": 4, "high": 10} for i in range(rng.choice((1, 1, 2, 3)))}
    loop = {"id": f"loop-{index}", "resources": [], "parameters": parameters, "channels": []}
    if rng.random() < traits["mixed_trial_fraction"]:
        loop["trial_seconds"] = rng.choice((5, 10, 20, 30))
    return loop | {"fenced_actuator": rng.random() < 0.3}


def assign_resources(
    rng: random.Random, traits: Document, loops: list[Document]
) -> dict[str, list[Document]]:
    """Put each loop on one resource of every tier. Only tier 0 is slow; tier 1 has the largest resource."""
    members = {}
    for tier in range(traits["tier_count"]):
        remaining = rng.sample(loops, len(loops))
        size = traits["largest_resource"] if tier == 1 else 24
        while remaining:
            resource_id = f"tier{tier}-{len(members)}"
            members[resource_id], remaining = remaining[:size], remaining[size:]
            for loop in members[resource_id]:
                loop["resources"].append(resource_id)
            size = round(draw_log_uniform(rng, 5, 24))
    return members


def generate_noise(rng: random.Random, traits: Document) -> Document:
    sigma = draw_log_uniform(rng, 0.003, 3)
    model = {
        "offset": sigma * rng.uniform(3000, 9000),
        "sigma": sigma,
        "own_gain": rng.choice((-1, 1)) * sigma * draw_log_uniform(rng, 200, 2000),
        "walk_sigma": sigma * rng.uniform(0, 0.1),
        "ramp_per_hour": sigma * rng.gauss(0, 5),
        "dropout": traits["max_dropout"] * rng.random() ** 2,
    }
    dirty_terms = (
        {"tail_df": rng.uniform(2.5, 4)},
        {"quantum": sigma * rng.uniform(1.5, 3.5)},
        {"walk_sigma": sigma * rng.uniform(0.15, 0.35)},
        {"ar_sigma": sigma * rng.uniform(0.8, 1.6), "ar_seconds": rng.uniform(40, 300)},
        {"cycle_amplitude": sigma * rng.uniform(2, 4), "cycle_seconds": rng.uniform(200, 1500)},
        {"trace": rng.choice(traits["trace_paths"])} if traits["trace_paths"] else {"tail_df": 2.5},
    )
    return model | (rng.choice(dirty_terms) if rng.random() < traits["dirty_channel_fraction"] else {})


def add_channels(rng: random.Random, traits: Document, loop: Document) -> Document:
    """Add the loop's channels to it, and return their plant models."""
    resource_lists = [[resource] for resource in loop["resources"]]
    if rng.random() < traits["extra_channel_fraction"]:
        resource_lists *= 3
    if rng.random() < traits["mixed_channel_fraction"]:
        resource_lists = [loop["resources"], *resource_lists * rng.randrange(2)]
    models = {}
    for index, resources in enumerate(resource_lists):
        channel = {"id": f"c{index}", "resources": resources, "goal": rng.choice(("minimize", "maximize"))}
        model = models[channel["id"]] = generate_noise(rng, traits)
        if traits["time_constant_seconds"] and resources == loop["resources"][:1]:
            model["time_constant_seconds"] = traits["time_constant_seconds"] * rng.uniform(0.7, 1.2)
            model["delay_seconds"] = model["time_constant_seconds"] * rng.uniform(0, 0.3)
            if rng.random() < 0.8:
                channel["lag_seconds"] = round(model["time_constant_seconds"] * rng.uniform(0.5, 2))
        loop["channels"].append(channel)
    return models


def generate_disturbance(rng: random.Random, resource_id: str) -> Document:
    kind = rng.choice(("periodic", "burst", "step"))
    interval_seconds = rng.choice((60, 150, 300, 600)) if kind == "periodic" else rng.uniform(900, 2400)
    return {
        "resource": resource_id,
        "kind": kind,
        "interval_seconds": interval_seconds,
        "duration_seconds": min(interval_seconds / 2, rng.uniform(30, 150)),
        "amplitude": rng.uniform(3, 8),
    }


def generate_couplings(
    rng: random.Random, traits: Document, members: dict[str, list[Document]], plant: Document
) -> list[Document]:
    """Plant at most one coupling per pair. Half of them are 1.0 to 1.2 times `min_effect`."""
    couplings, min_effect = {}, Settings().min_effect
    for resource_id, loops in members.items():
        for sender, receiver in ((s, r) for s in loops for r in loops if s is not r):
            if rng.random() >= traits["coupled_fraction"]:
                continue
            channel = rng.choice([c for c in receiver["channels"] if resource_id in c["resources"]])
            model = plant["channels"][receiver["id"]][channel["id"]]
            noise_unit = compute_noise_unit(
                ChannelModel(**model),
                [Disturbance(**x) for x in plant["disturbances"] if x["resource"] in channel["resources"]],
                receiver.get("trial_seconds", Settings().trial_seconds),
            )
            effect = draw_log_uniform(
                rng, 1.001 * min_effect, rng.choice((1.2 * min_effect, traits["max_effect"]))
            )
            shape = rng.choices(list(SHAPE_WEIGHTS), list(SHAPE_WEIGHTS.values()))[0]
            coupling = couplings[sender["id"], receiver["id"]] = {
                "sender": sender["id"],
                "parameter": rng.choice(list(sender["parameters"])),
                "resource": resource_id,
                "receiver": receiver["id"],
                "channel": channel["id"],
                "shape": shape,
                "knee": rng.uniform(0.3, 0.95),
                "side": "both" if shape == "linear" else rng.choice(("both", "high", "low")),
                "gain": rng.choice((-1, 1)) * effect * noise_unit,
            }
            if traits["neighbor_lag_ratio"] != 1 and "time_constant_seconds" in model:
                ratio = traits["neighbor_lag_ratio"] * rng.uniform(0.75, 1)
                coupling["time_constant_seconds"] = model["time_constant_seconds"] * ratio
    return list(couplings.values())


def generate_varied_scenario(
    seed: int, trace_directory: Path | None, trait_values: dict[str, tuple[float, ...]] = TRAITS
) -> Scenario:
    """Without `trace_directory`, heavy tails replace recorded noise, and a seed gives another fleet."""
    rng, traces = random.Random(seed), load_traces(trace_directory)
    traits: Document = {name: rng.choice(values) for name, values in trait_values.items()}
    traits["trace_paths"] = list(traces)
    loops = [generate_loop(rng, traits, index) for index in range(traits["loop_count"])]
    members = assign_resources(rng, traits, loops)
    plant: Document = {
        "channels": {loop["id"]: add_channels(rng, traits, loop) for loop in loops},
        "disturbances": [
            generate_disturbance(rng, resource_id)
            for resource_id in members
            if not resource_id.startswith("tier0") and rng.random() < traits["disturbed_resource_fraction"]
        ],
    }
    plant["couplings"] = generate_couplings(rng, traits, members, plant)
    # An operator of a slow plant raises the cap until an experiment fits.
    lag_seconds = traits["time_constant_seconds"] * traits["neighbor_lag_ratio"]
    settings = {
        "max_hold_seconds": max(traits["max_hold_seconds"], 40 * lag_seconds),
        "max_held_fraction": traits["max_held_fraction"],
    }
    resources = [{"id": resource_id, "kind": resource_id.split("-")[0]} for resource_id in members]
    fleet = {"settings": settings, "resources": resources, "loops": loops}
    return Scenario(msgspec.convert(fleet, Fleet), msgspec.convert(plant, PlantModel), traces)
