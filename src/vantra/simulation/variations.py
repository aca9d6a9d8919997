"""Optional features of generated scenarios. Each has its own random stream, so they combine freely."""

import dataclasses
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from vantra.fleet.topology import Topology
from vantra.simulation.generator_options import GeneratorOptions, validate_range
from vantra.simulation.ground_truth import MARGINAL_RATIO, Pair, compute_true_effects
from vantra.simulation.scenario import Coupling, Scenario

Document = dict[str, Any]

_FAULT_INTERVAL_SECONDS = {"sender": 3600, "receiver": 3600, "coordinator": 14400, "store": 14400}
_GUARDRAIL_SIGMAS = 40.0  # Distance of a guardrail's limit from the channel's level.


def add_harsh_conditions(fleet: Document, plant: Document, seed: int, trace_paths: Sequence[str]) -> None:
    """Add slow cooling, wrong lag estimates, coarse sensors, recorded noise and background jobs."""
    rng = random.Random(seed)
    traces: Sequence[str | None] = trace_paths or [None]
    fleet["settings"]["max_hold_seconds"] = 5400
    for loop in fleet["loops"]:
        for channel in loop["channels"]:
            model = plant["channels"][loop["id"]][channel["id"]]
            model["time_constant_seconds"] *= 5
            model["delay_seconds"] = round(channel["lag_seconds"] * rng.random())
            lag = model["time_constant_seconds"] + model["delay_seconds"]
            channel["lag_seconds"] = round(lag * rng.uniform(0.5, 1.5))
            model["dropout"] = 0.005
            if rng.random() < 0.2:
                model["quantum"] = 2 * model["sigma"]
            elif channel["id"] == "queue_delay":
                model["trace"] = rng.choice(traces)
    plant["disturbances"] = [
        {
            "resource": resource["id"],
            "kind": rng.choice(["periodic", "burst", "step"]),
            "interval_seconds": rng.choice([120, 300, 900]),
            "duration_seconds": 60,
            "amplitude": 2,
        }
        for resource in fleet["resources"]
        if resource["kind"] != "chilled_water" and rng.random() < 0.3
    ]


def add_crowded_resources(fleet: Document, options: GeneratorOptions) -> None:
    """Move the loops of adjacent halls to a new spine switch, for each requested member count."""
    loops = sorted(fleet["loops"], key=lambda loop: int(loop["resources"][0].rpartition("-")[2]))
    spacing = (len(loops) - sum(options.crowded_resources)) // max(1, len(options.crowded_resources))
    start = 0
    for index, member_count in enumerate(options.crowded_resources):
        resource_id = f"crowded-{index}"
        fleet["resources"].append({"id": resource_id, "kind": "spine_switch"})
        for loop in loops[start : start + member_count]:
            for channel in loop["channels"]:
                if channel.get("resources") == loop["resources"][-1:]:
                    channel["resources"] = [resource_id]
            loop["resources"][-1] = resource_id
        start += member_count + spacing


def apply_variations(fleet: Document, plant: Document, options: GeneratorOptions) -> None:
    fleet["settings"]["max_held_fraction"] = options.max_held_fraction
    if options.max_hold_seconds is not None:
        fleet["settings"]["max_hold_seconds"] = options.max_hold_seconds
    if options.single_channel:
        _merge_channels(fleet, plant)
    for name, fraction, modify_loops in (
        ("monitor_only", options.monitor_only_fraction, _remove_parameters),
        ("trial_periods", float(options.mixed_trial_periods), _vary_trial_periods),
        ("faulty_sensors", options.faulty_sensor_fraction, _add_sensor_faults),
        ("reactive_tuners", options.reactive_fraction, _add_reactive_tuners),
        ("converged_tuners", options.converged_fraction, _add_converged_tuners),
        ("non_reporting_loops", options.non_reporting_fraction, _disable_trial_reports),
        ("readback_loops", options.readback_fraction, _enable_readback),
        ("unavailable_loops", options.unavailable_fraction, _add_unavailable_loops),
        ("equipment_limits", options.equipment_limit_fraction, _add_equipment_limits),
        ("guardrails", options.guardrail_fraction, _add_guardrails),
    ):
        if fraction:
            rng = random.Random(f"{options.seed}/{name}")
            loops = rng.sample(fleet["loops"], math.ceil(fraction * options.loop_count))
            modify_loops(fleet, plant, loops, rng)
    if options.faults:
        # Each fault outlasts the default lease.
        plant["faults"] = [
            {"kind": kind, "target": target, "mean_interval_seconds": interval, "duration_seconds": 200}
            for kind in ("pause", "partition", "crash")
            for target, interval in _FAULT_INTERVAL_SECONDS.items()
        ]


def _merge_channels(fleet: Document, plant: Document) -> None:
    """Leave each loop only its objective, and move its couplings there at the same size in sigmas."""
    couplings: dict[tuple[str, str, str], Document] = {}
    for coupling in plant["couplings"]:
        models = plant["channels"][coupling["receiver"]]
        gain = coupling["gain"] * models["objective"]["sigma"] / models[coupling["channel"]]["sigma"]
        key = coupling["sender"], coupling["receiver"], coupling["resource"]
        couplings.setdefault(key, coupling | {"channel": "objective", "gain": gain})
    plant["couplings"] = list(couplings.values())
    for loop in fleet["loops"]:
        loop["channels"] = loop["channels"][-1:]
        plant["channels"][loop["id"]] = {"objective": plant["channels"][loop["id"]]["objective"]}


def _remove_parameters(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    for loop in loops:
        loop.update(parameters={}, fenced_actuator=False)
    loop_ids = {loop["id"] for loop in loops}
    plant["couplings"] = [coupling for coupling in plant["couplings"] if coupling["sender"] not in loop_ids]


def _vary_trial_periods(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    for loop in loops:
        loop["trial_seconds"] = rng.choice([5, 10, 15, 15, 20, 30])


def _add_sensor_faults(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    faults = [{"nan_probability": 0.1}, {"dropout": 0.1}, {"stuck_fraction": 0.2}]
    for loop in loops:
        plant["channels"][loop["id"]][rng.choice(loop["channels"])["id"]].update(rng.choice(faults))


def _add_reactive_tuners(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    """Each tuner follows a coupled channel that its own moves do not mask, so it relays a push."""
    coupled_channels = {coupling["receiver"]: coupling["channel"] for coupling in plant["couplings"]}
    plant["reactive_tuners"] = {}
    for loop in loops:
        if loop["parameters"]:
            channel_id = coupled_channels.get(loop["id"], "objective")
            model = plant["channels"][loop["id"]][channel_id]
            model["own_gain"] = 0
            gain = rng.choice([-0.15, 0.15]) / model["sigma"]
            plant["reactive_tuners"][loop["id"]] = {"channel": channel_id, "gain": gain}


def _add_converged_tuners(
    fleet: Document, plant: Document, loops: list[Document], rng: random.Random
) -> None:
    plant["converged_tuners"] = {
        loop["id"]: {
            "position": rng.choice([-1, 1]) * rng.uniform(0.1, 0.75),
            "radius": rng.choice([0, 0.05]),
        }
        for loop in loops
        if loop["id"] not in plant.get("reactive_tuners", ())
    }


def _disable_trial_reports(
    fleet: Document, plant: Document, loops: list[Document], rng: random.Random
) -> None:
    plant["non_reporting_loops"] = [loop["id"] for loop in loops]


def _enable_readback(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    plant["readback_loops"] = [loop["id"] for loop in loops]


def _add_unavailable_loops(
    fleet: Document, plant: Document, loops: list[Document], rng: random.Random
) -> None:
    reasons = itertools.cycle(("offline", "excluded"))
    plant["unavailable_loops"] = {loop["id"]: next(reasons) for loop in loops}


def _add_equipment_limits(
    fleet: Document, plant: Document, loops: list[Document], rng: random.Random
) -> None:
    for loop in loops:
        loop["min_dwell_seconds"] = rng.choice([0, 30, 60])
        loop["max_pushes_per_day"] = rng.choice([None, 48, 96])
        if ramp_seconds := rng.choice([0, 5, 20]):
            for parameter in loop["parameters"].values():
                span = max(parameter["high"] - parameter["neutral"], parameter["neutral"] - parameter["low"])
                parameter["max_slew_rate"] = span / ramp_seconds
    feeds = [resource["id"] for resource in fleet["resources"] if resource["kind"] == "power_feed"]
    fleet["settings"]["exclusion_groups"] = list(zip(feeds[::6], feeds[1::6], strict=False))
    fleet["settings"]["max_concurrent_pushes"] = max(1, len(feeds) // 2)


def _add_guardrails(fleet: Document, plant: Document, loops: list[Document], rng: random.Random) -> None:
    """Add a channel with an upper limit. On half of them, one neighbour's full push exceeds it."""
    senders = defaultdict(list)
    for loop in fleet["loops"]:
        if loop["parameters"]:
            senders[loop["resources"][0]].append(loop)
    offset, sigma = 24.0, 0.05
    headroom = _GUARDRAIL_SIGMAS * sigma
    for index, loop in enumerate(loops):
        resource_id = loop["resources"][0]
        loop["channels"].append(
            {"id": "inlet_temp", "resources": [resource_id], "goal": "minimize", "max": offset + headroom}
        )
        plant["channels"][loop["id"]]["inlet_temp"] = {"offset": offset, "sigma": sigma}
        neighbors = [sender for sender in senders[resource_id] if sender is not loop]
        if index % 2 == 0 and neighbors:
            sender = rng.choice(neighbors)
            # Exploration reaches 0.64 of a quadratic gain, which stays below the limit.
            plant["couplings"].append(
                {
                    "sender": sender["id"],
                    "parameter": rng.choice(list(sender["parameters"])),
                    "resource": resource_id,
                    "receiver": loop["id"],
                    "channel": "inlet_temp",
                    "shape": "quadratic",
                    "side": rng.choice(["both", "high", "low"]),
                    "gain": 1.25 * headroom,
                }
            )


def rescale_marginal_effects(scenario: Scenario) -> Scenario:
    """Return `scenario` with every marginal pair at exactly `min_effect`."""
    effects = compute_true_effects(scenario)
    couplings = []
    for coupling in scenario.plant.couplings:
        ratio = effects[coupling.sender, coupling.receiver].noise_units / scenario.fleet.settings.min_effect
        is_marginal = 1 <= ratio < MARGINAL_RATIO
        couplings.append(
            replace(coupling, gain=coupling.gain * (1.0001 / ratio)) if is_marginal else coupling
        )
    return _replace_couplings(scenario, couplings)


def mutate_couplings(scenario: Scenario, seed: int, fraction: float = 0.1) -> Scenario:
    """Return `scenario` with `fraction` of its coupled pairs removed, changed or added, in equal parts."""
    validate_range("fraction", fraction, 0, 1)
    rng = random.Random(f"{seed}/mutation")
    topology = Topology(scenario.fleet)
    pairs: dict[Pair, list[Coupling]] = defaultdict(list)
    for coupling in scenario.plant.couplings:
        pairs[coupling.sender, coupling.receiver].append(coupling)
    for index, pair in enumerate(rng.sample(list(pairs), round(fraction * len(pairs)))):
        if index % 3 == 0:
            pairs[pair] = []
        elif index % 3 == 1:
            factor = rng.choice([-1.0, 0.5, 2.0])
            pairs[pair] = [replace(coupling, gain=coupling.gain * factor) for coupling in pairs[pair]]
        elif added := _draw_coupling(scenario, topology, pairs, pairs[pair][0], rng):
            pairs[added.sender, added.receiver] = [added]
    return _replace_couplings(scenario, [coupling for couplings in pairs.values() for coupling in couplings])


def _draw_coupling(
    scenario: Scenario,
    topology: Topology,
    pairs: dict[Pair, list[Coupling]],
    template: Coupling,
    rng: random.Random,
) -> Coupling | None:
    """Return a coupling of the shape and size of `template` on a random pair that is not in `pairs`."""
    models = scenario.plant.channels
    for _ in range(100):
        receiver = rng.choice(scenario.fleet.loops)
        sender_ids = [s for s in topology.list_senders(receiver.id) if (s, receiver.id) not in pairs]
        if not sender_ids:
            continue
        sender = topology.loops[rng.choice(sender_ids)]
        paths = [(c.id, r) for c in receiver.channels for r in receiver.get_channel_resources(c)]
        channel_id, resource_id = rng.choice([path for path in paths if path[1] in sender.resources])
        template_sigma = models[template.receiver][template.channel].sigma
        scale = models[receiver.id][channel_id].sigma / template_sigma if template_sigma else 1.0
        return replace(
            template,
            sender=sender.id,
            parameter=rng.choice(list(sender.parameters)),
            resource=resource_id,
            receiver=receiver.id,
            channel=channel_id,
            gain=template.gain * scale,
        )
    return None


def _replace_couplings(scenario: Scenario, couplings: list[Coupling]) -> Scenario:
    return dataclasses.replace(scenario, plant=replace(scenario.plant, couplings=tuple(couplings)))
