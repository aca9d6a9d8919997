"""Generates scenarios: 15 resources and about 6,000 pairs per 100 loops."""

import math
import random
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec

from vantra.fleet.model import Fleet
from vantra.fleet.validation import validate_fleet
from vantra.simulation import variations
from vantra.simulation.churn import add_fleet_changes
from vantra.simulation.generator_options import GeneratorOptions
from vantra.simulation.scenario import PlantModel, Scenario, ScenarioError, load_trace
from vantra.simulation.variations import Document

__all__ = ["GeneratorOptions", "generate_scenario"]

HALL_LOOP_COUNT = 100
# Resource kind: id prefix, count per hall, sensor channel, offset, sigma, lag in seconds.
RESOURCE_KINDS = {
    "chilled_water": ("chw", 5, "supply_temp", 18.0, 0.004, 30),
    "power_feed": ("feed", 6, "feed_draw", 400.0, 0.05, 0),
    "spine_switch": ("spine", 4, "queue_delay", 900.0, 0.3, 0),
}
CHANNEL_UNITS = {"supply_temp": "°C", "feed_draw": "kW", "queue_delay": "µs"}
LOOP_PARAMETERS = {
    "cooling": {"setpoint": (16, 18, 22), "fan_speed": (40, 60, 90)},
    "power": {"cap_watts": (220, 300, 350)},
    "batch": {"concurrency": (8, 32, 64)},
    "qos": {"rate_gbps": (5, 20, 40), "burst_kb": (64, 256, 1024)},
}
# Index into RESOURCE_KINDS of the resource that a loop's objective depends on.
PRIMARY_RESOURCE_INDEX = {"cooling": 0, "power": 1, "batch": 1, "qos": 2}
SHAPE_WEIGHTS = {"linear": 4, "dead_zone": 3, "saturation": 1, "threshold": 1, "quadratic": 1}


def generate_scenario(options: GeneratorOptions) -> Scenario:
    """Return the scenario that `options` determine, or raise `DocumentError`."""
    options.validate_fields()
    rng = random.Random(options.seed)
    traces = load_traces(options.trace_directory)
    fleet, channel_models = _generate_fleet(rng, options)
    variations.add_crowded_resources(fleet, options)
    couplings = _generate_couplings(rng, fleet["loops"], channel_models, options)
    plant = {"channels": channel_models, "couplings": couplings}
    if options.harsh:
        variations.add_harsh_conditions(fleet, plant, options.seed, list(traces))
    variations.apply_variations(fleet, plant, options)
    scenario = Scenario(msgspec.convert(fleet, Fleet), msgspec.convert(plant, PlantModel), traces)
    validate_fleet(scenario.fleet)
    if options.exact_effects:
        scenario = variations.rescale_marginal_effects(scenario)
    return add_fleet_changes(scenario, options)


def load_traces(directory: Path | None) -> dict[str, list[float]]:
    if directory is None:
        return {}
    traces = {f"traces/{path.name}": load_trace(path) for path in sorted(directory.glob("*.dat"))}
    if not traces:
        raise ScenarioError(f"trace_directory is {str(directory)!r}: must contain a *.dat file")
    return traces


def _generate_channel_model(rng: random.Random, offset: float, sigma: float, lag: float) -> Document:
    sigma *= rng.lognormvariate(0, 0.3)
    model = {
        "offset": offset,
        "sigma": sigma,
        "own_gain": rng.choice([-1, 1]) * rng.uniform(800, 2000) * sigma,
        "time_constant_seconds": lag * rng.uniform(0.5, 1.0),
        "ar_sigma": rng.uniform(0, 0.5) * sigma,
        "ar_seconds": rng.uniform(30, 180),
        "walk_sigma": rng.uniform(0, 0.15) * sigma,
        "ramp_per_hour": rng.gauss(0, 5) * sigma,
        "cycle_amplitude": rng.uniform(0, 40) * sigma,
        "cycle_seconds": 86400,
    }
    if rng.random() < 0.2:
        model["tail_df"] = 4
    return {name: float(f"{value:.4g}") for name, value in model.items()}


def _generate_fleet(rng: random.Random, options: GeneratorOptions) -> tuple[Document, Document]:
    """Return the fleet and its channel models."""
    hall_count = math.ceil(options.loop_count / HALL_LOOP_COUNT)
    scale = options.loop_count / (hall_count * HALL_LOOP_COUNT)
    resources, weights, hall_resources = [], {}, defaultdict(list)
    for kind, (prefix, count, *_) in RESOURCE_KINDS.items():
        count = max(1, round(count * scale * options.resource_multiplier))
        for index in range(count * hall_count):
            resource_id = f"{prefix}-{index}"
            resources.append({"id": resource_id, "kind": kind})
            weights[resource_id] = rng.lognormvariate(0, 0.3)
            hall_resources[kind, index // count].append(resource_id)

    loops = []
    models: Document = {}
    for index in range(options.loop_count):
        hall = index % hall_count
        loop_kind = rng.choice(list(LOOP_PARAMETERS))
        loop_id = f"{loop_kind}-{index}"
        channels: list[Document] = []
        models[loop_id] = {}
        for kind, (_, _, channel_id, offset, sigma, lag) in RESOURCE_KINDS.items():
            # A spine serves four adjacent halls, so the whole fleet is one connected graph.
            span = min(4, hall_count) if kind == "spine_switch" else 1
            candidates = [r for h in range(span) for r in hall_resources[kind, (hall + h) % hall_count]]
            resource_id = rng.choices(candidates, [weights[r] for r in candidates])[0]
            channels.append(
                {
                    "id": channel_id,
                    "resources": [resource_id],
                    "goal": "minimize",
                    "lag_seconds": lag,
                    "unit": CHANNEL_UNITS[channel_id],
                }
            )
            models[loop_id][channel_id] = _generate_channel_model(rng, offset, sigma, lag)
        lag = 30 if loop_kind == "cooling" else 0
        models[loop_id]["objective"] = _generate_channel_model(rng, 100.0, 0.02, lag)
        objective: Document = {"id": "objective", "goal": "maximize", "lag_seconds": lag}
        if not (options.mixed_channels or options.single_channel):
            objective["resources"] = list(channels[PRIMARY_RESOURCE_INDEX[loop_kind]]["resources"])
        loops.append(
            {
                "id": loop_id,
                "kind": loop_kind,
                "owner": f"{loop_kind}-team",
                "resources": [channel["resources"][0] for channel in channels],
                "fenced_actuator": rng.random() < 0.5,
                "parameters": {
                    name: dict(zip(("low", "neutral", "high"), values, strict=True))
                    for name, values in LOOP_PARAMETERS[loop_kind].items()
                },
                "channels": [*channels, objective],
            }
        )
    return {"settings": {}, "resources": resources, "loops": loops}, models


def _generate_couplings(
    rng: random.Random, loops: list[Document], models: Document, options: GeneratorOptions
) -> list[Document]:
    members: dict[str, list[Any]] = defaultdict(list)
    for loop in loops:
        for resource_id in loop["resources"]:
            members[resource_id].append(loop)
    couplings = []
    for loop in loops:
        # A few senders disturb many neighbours, and most disturb none or one.
        probability = options.coupled_fraction * rng.lognormvariate(-0.5, 1.0)
        for sensor in loop["channels"][:-1]:
            resource_id = sensor["resources"][0]
            for receiver in members[resource_id]:
                if receiver is loop or rng.random() >= probability:
                    continue
                shape = rng.choices(list(SHAPE_WEIGHTS), list(SHAPE_WEIGHTS.values()))[0]
                coupling = {
                    "sender": loop["id"],
                    "parameter": rng.choice(list(loop["parameters"])),
                    "resource": resource_id,
                    "receiver": receiver["id"],
                    "shape": shape,
                    "knee": round(rng.uniform(0.3, 0.9), 2),
                    "side": "both" if shape == "linear" else rng.choice(["both", "high", "low"]),
                }
                effect = rng.choice([-1, 1]) * math.exp(rng.uniform(0, math.log(options.max_effect)))
                channel_ids = rng.sample([sensor["id"], "objective"], rng.choice([1, 1, 2]))
                if resource_id not in receiver["channels"][-1].get("resources", [resource_id]):
                    channel_ids = [sensor["id"]]
                for channel_id in channel_ids:
                    gain = float(f"{effect * models[receiver['id']][channel_id]['sigma']:.4g}")
                    couplings.append(coupling | {"channel": channel_id, "gain": gain})
                    effect *= rng.uniform(0.3, 1.0)
    return couplings
