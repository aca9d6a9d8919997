"""Adds a week of fleet changes to a scenario: replacements, edits, bursts and short-lived loops."""

import dataclasses
import math
import random
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from vantra.simulation.generator_options import GeneratorOptions
from vantra.simulation.scenario import FleetChange, Scenario, ScenarioError

WEEK_SECONDS = 7 * 86400.0
BURST_SECONDS = 60.0
REPLACEABLE_FRACTION = 0.3  # The other loops stay, so that most of a sweep's pairs need a verdict.
EDITS_PER_REPLACEMENT = 2
MAX_CHANGE_COUNT = 1_000_000  # Each added loop is a copy in memory and in the scenario's files.

Value = TypeVar("Value")


class Lifetime(NamedTuple):
    loop_id: str
    start: float
    end: float


def add_fleet_changes(scenario: Scenario, options: GeneratorOptions) -> Scenario:
    """Each added loop copies the configuration, the channels and the couplings of an initial one."""
    hourly_count = options.churn_fraction * options.loop_count
    burst_rate = options.burst_loop_count * 3600 / options.burst_interval_seconds
    hourly_change_count = 2 * (hourly_count + burst_rate + options.short_lived_per_hour)
    hourly_change_count += EDITS_PER_REPLACEMENT * hourly_count
    if not hourly_change_count:
        return scenario
    if (change_count := round(hourly_change_count * WEEK_SECONDS / 3600)) > MAX_CHANGE_COUNT:
        raise ScenarioError(
            f"the options give {change_count:,} changes a week: the limit is {MAX_CHANGE_COUNT:,}"
        )
    rng = random.Random(f"{options.seed}/changes")
    available_ids = [x.id for x in scenario.fleet.loops if x.id not in scenario.plant.unavailable_loops]
    replaceable_count = max(math.ceil(REPLACEABLE_FRACTION * len(available_ids)), options.burst_loop_count)
    if not 0 < replaceable_count <= len(available_ids):
        raise ScenarioError(
            f"fleet changes need {max(replaceable_count, 1)} available loops: there are {len(available_ids)}"
        )
    replaceable_ids = rng.sample(available_ids, replaceable_count)
    replacements = [(time, rng.choice(replaceable_ids)) for time in _draw_times(hourly_count, rng)]
    for index in range(round(WEEK_SECONDS / options.burst_interval_seconds) if burst_rate else 0):
        start = (index + rng.random()) * options.burst_interval_seconds
        loop_ids = rng.sample(replaceable_ids, options.burst_loop_count)
        replacements += [(start + rng.uniform(0, BURST_SECONDS), loop_id) for loop_id in loop_ids]

    lifetimes = {loop.id: [Lifetime(loop.id, -math.inf, math.inf)] for loop in scenario.fleet.loops}
    for time, original_id in sorted(replacements):
        copies = lifetimes[original_id]
        copies[-1] = copies[-1]._replace(end=time)
        copies.append(Lifetime(f"{original_id}.{len(copies)}", time, math.inf))
    changes = []
    for time in _draw_times(EDITS_PER_REPLACEMENT * hourly_count, rng):
        loop_id = next(x.loop_id for x in lifetimes[rng.choice(available_ids)] if time < x.end)
        changes.append(FleetChange(time, "edit", loop_id))
    for time in _draw_times(options.short_lived_per_hour, rng):
        copies = lifetimes[original_id := rng.choice(available_ids)]
        copies.append(Lifetime(f"{original_id}.{len(copies)}", time, time + options.short_lived_seconds))
    for loop_id, start, end in (lifetime for copies in lifetimes.values() for lifetime in copies):
        changes += [FleetChange(start, "add", loop_id), FleetChange(end, "remove", loop_id)]
    changes = sorted((x for x in changes if math.isfinite(x.time)), key=attrgetter("time"))
    scenario = copy_loops(scenario, lifetimes)
    return dataclasses.replace(scenario, plant=replace(scenario.plant, changes=tuple(changes)))


def copy_loops(scenario: Scenario, lifetimes: Mapping[str, Sequence[Lifetime]]) -> Scenario:
    """Replace each loop by its `lifetimes`. Two copies are coupled only if they exist at the same time."""
    fleet, plant = scenario.fleet, scenario.plant

    def copy_entries(entries: Mapping[str, Value]) -> dict[str, Value]:
        return {x.loop_id: value for loop_id, value in entries.items() for x in lifetimes[loop_id]}

    loops = copy_entries({loop.id: loop for loop in fleet.loops})
    plant = replace(
        plant,
        channels=copy_entries(plant.channels),
        couplings=tuple(
            replace(coupling, sender=sender.loop_id, receiver=receiver.loop_id)
            for coupling in plant.couplings
            for sender in lifetimes[coupling.sender]
            for receiver in lifetimes[coupling.receiver]
            if sender.start < receiver.end and receiver.start < sender.end
        ),
        reactive_tuners=copy_entries(plant.reactive_tuners),
        converged_tuners=copy_entries(plant.converged_tuners),
        non_reporting_loops=tuple(copy_entries(dict.fromkeys(plant.non_reporting_loops))),
        readback_loops=tuple(copy_entries(dict.fromkeys(plant.readback_loops))),
    )
    fleet = replace(fleet, loops=tuple(replace(loop, id=loop_id) for loop_id, loop in loops.items()))
    return dataclasses.replace(scenario, fleet=fleet, plant=plant)


def _draw_times(hourly_count: float, rng: random.Random) -> Iterator[float]:
    time = 0.0
    while hourly_count and (time := time + rng.expovariate(hourly_count / 3600)) < WEEK_SECONDS:
        yield time
