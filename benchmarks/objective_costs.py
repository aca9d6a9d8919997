"""Compare `vantra costs` and its errors with the plant's noise-free response, over a sweep of varied fleets.

python -m benchmarks.objective_costs --first-seed 35000 --count 8
"""

import argparse
import asyncio
import contextlib
import statistics
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.sweep_runs import start_pool
from benchmarks.varied_generator import SMALL_FLEET_TRAITS, generate_varied_scenario
from vantra.protocol.costs import ObjectiveCost
from vantra.simulation.scenario import ChannelModel, Coupling, Scenario
from vantra.simulation.sensor import Sensors
from vantra.simulation.signal_kinds import replace_tuners
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly

SAMPLE_SECONDS = 14.0  # No multiple of a trial.
ORDINARY_SECONDS = 24 * 3600.0  # After the sweep, for the true ordinary means.
MAX_SWEEP_SECONDS = 24 * 3600.0
LOOPS_PER_OWNER = 6


class Comparison(NamedTuple):
    kind: str
    estimate: float
    error: float | None
    truth: float


def create_true_sensors(deployment: Deployment) -> Sensors:
    """Return sensors without noise or drift, on the deployment's parameters.

    The plant redraws `own_gain` whenever a position changes. A linear coupling has its expected response.
    """
    scenario = deployment.scenario
    own_couplings = tuple(
        Coupling(x.id, parameter, x.resources[0], x.id, name, "linear", model.own_gain / len(x.parameters))
        for x in scenario.fleet.loops
        for name, model in scenario.plant.channels[x.id].items()
        for parameter in x.parameters
    )
    channels = {
        loop_id: {
            name: ChannelModel(0.0, 0.0, 0.0, x.time_constant_seconds, x.delay_seconds)
            for name, x in models.items()
        }
        for loop_id, models in scenario.plant.channels.items()
    }
    couplings = scenario.plant.couplings + own_couplings
    plant = replace(scenario.plant, channels=channels, couplings=couplings, disturbances=())
    return Sensors(Scenario(scenario.fleet, plant), 0, sorted(channels), deployment.plant._trajectories, 0.0)


async def measure_true_changes(deployment: Deployment) -> dict[tuple[str, str], float]:
    """Run a sweep. Return each channel's mean while its loop held, less that of the day after."""
    sensors = create_true_sensors(deployment)
    held, ordinary = defaultdict(list), defaultdict(list)

    async def record_readings(readings: dict[tuple[str, str], list[float]], modes: tuple[str, ...]) -> None:
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            for loop_id in (x for x in deployment.loops if deployment.plant.get_mode(x) in modes):
                for name, value in sensors.read_channels(loop_id, deployment.event_loop.now).items():
                    readings[loop_id, name].append(value)

    task = asyncio.create_task(record_readings(held, ("hold", "push")))
    sweep = await deployment.retry_request(lambda x: x.sweeps.start_sweep(deadline_seconds=MAX_SWEEP_SECONDS))
    await deployment.wait_for_sweep(sweep, 2 * MAX_SWEEP_SECONDS)
    task.cancel()
    await asyncio.sleep(1800)
    task = asyncio.create_task(record_readings(ordinary, ("optimize",)))
    await asyncio.sleep(ORDINARY_SECONDS)
    task.cancel()
    return {key: statistics.fmean(x) - statistics.fmean(ordinary[key]) for key, x in held.items()}


def compare_costs(scenario: Scenario, seed: int) -> list[Comparison]:
    """Return a comparison of the total cost of each loop's channel, and of each owner's."""
    deployment = Deployment(scenario, seed, node_count=1)
    for host in deployment.loops.values():
        host.reports_objective = True

    async def run_sweep() -> list[Comparison]:
        await deployment.start_hosts()
        changes = await measure_true_changes(deployment)
        loops, _ = await deployment.retry_request(lambda x: x.objective_costs.list_loop_costs(0, 10**6))
        owners = await deployment.retry_request(lambda x: x.objective_costs.list_owner_costs())
        comparisons, owner_totals = [], defaultdict(float)

        def add_comparison(kind: str, cost: ObjectiveCost, truth: float) -> None:
            if cost.total_cost is not None:
                comparisons.append(Comparison(kind, cost.total_cost, cost.total_cost_error, truth))

        for loop in loops:
            for x in loop.channels:
                sign = 1 if x.goal == "minimize" else -1
                truth = sign * changes.get((loop.loop, x.channel), 0.0) * loop.held_hours
                owner_totals[loop.owner, x.channel, x.goal] += truth * (x.hold_count > 1)
                add_comparison("loop", x, truth)
        for owner in owners:
            for x in owner.channels:
                add_comparison("owner", x, owner_totals[owner.owner, x.channel, x.goal])
        return comparisons

    with contextlib.closing(deployment):
        return run_strictly(deployment.event_loop, run_sweep())


def measure_fleet(seed: int) -> list[Comparison]:
    """Even seeds have converged tuners, and odd ones exploring tuners."""
    tuner_kind = "exploring" if seed % 2 else "converged"
    scenario = replace_tuners(generate_varied_scenario(seed, None, SMALL_FLEET_TRAITS), tuner_kind, seed)
    loops = tuple(
        replace(x, owner=f"team-{i // LOOPS_PER_OWNER}") for i, x in enumerate(scenario.fleet.loops)
    )
    comparisons = compare_costs(Scenario(replace(scenario.fleet, loops=loops), scenario.plant), seed)
    return [x._replace(kind=f"{tuner_kind}, by {x.kind}") for x in comparisons]


def print_comparisons(comparisons: list[Comparison]) -> None:
    for kind in sorted({x.kind for x in comparisons}):
        rows = [x for x in comparisons if x.kind == kind and x.error is not None]
        covered_count = sum(abs(x.estimate - x.truth) <= x.error for x in rows)
        deviations = sorted(abs(x.estimate / x.truth - 1) for x in rows if abs(x.estimate) > 2 * x.error)
        print(
            f"{kind}: the interval has the truth in {covered_count} of {len(rows)}; {len(deviations)} costs",
            f"are over twice their error, and off by a median of {statistics.median(deviations or [0]):.1%}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=35000)
    parser.add_argument("--count", type=int, default=8)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    with start_pool(arguments.processes) as pool:
        results = pool.map(measure_fleet, range(arguments.first_seed, arguments.first_seed + arguments.count))
        print_comparisons([x for comparisons in results for x in comparisons])


if __name__ == "__main__":
    main()
