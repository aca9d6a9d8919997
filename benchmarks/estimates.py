"""Compare the estimates of retests, diagnoses, investigations and second sweeps with their real cost.

python -m benchmarks.estimates --first-seed 35000 --count 10 --processes 2
"""

import argparse
import asyncio
import contextlib
import math
import random
import statistics
import time
from typing import NamedTuple

from benchmarks.sweep_runs import start_pool
from benchmarks.varied_generator import SMALL_FLEET_TRAITS, generate_varied_scenario
from vantra.coordinator.costs.dry_run_process import TIMEOUT_SECONDS
from vantra.coordinator.node import Coordinator
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.investigations import InvestigationRequest, Outcome
from vantra.protocol.sweeps import ConflictError, PairScope, Sweep
from vantra.simulation.scenario import Scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import MAX_SWEEP_SECONDS, SimulationResult, run_simulation, run_strictly

TARGET_FACTOR = 1.5
REST_SECONDS = 1000.0

Request = PairScope | DiagnosisRequest | InvestigationRequest | None  # None for a full sweep.


class Comparison(NamedTuple):
    kind: str
    held_ratio: float  # Estimated over real.
    duration_ratio: float
    held_hours: float
    estimate_seconds: float  # CPU time.
    remainder_ratio: float = math.nan  # Of a diagnosis's remaining held time, when half of it is done.


def draw_requests(scenario: Scenario, first: SimulationResult, seed: int) -> list[tuple[str, Request]]:
    rng, loops = random.Random(seed), scenario.fleet.loops
    coupled, uncoupled = ([x for x in first.verdicts if x.coupled is value] for value in (True, False))
    pairs = [*rng.sample(coupled, min(2, len(coupled))), *rng.sample(uncoupled, min(1, len(uncoupled)))]
    senders = sorted({x.sender for x in coupled})
    resources = {x.id: set(x.resources) for x in loops}
    shared = {name for x in first.verdicts for name in resources[x.sender] & resources[x.receiver]}
    resource = next(x.id for x in reversed(scenario.fleet.resources) if x.id in shared)
    return [
        *(("retest of a pair", PairScope(pairs=((x.sender, x.receiver),))) for x in pairs),
        ("retest of a loop", PairScope(loops=(rng.choice(loops).id,))),
        ("retest of a resource", PairScope(resources=(resource,))),
        *(
            ("diagnosis of a sender", DiagnosisRequest((x,)))
            for x in rng.sample(senders, min(2, len(senders)))
        ),
        ("diagnosis of 6 senders", DiagnosisRequest(tuple(rng.sample(senders, min(6, len(senders)))))),
        *(("investigation", InvestigationRequest(x.id)) for x in rng.sample(loops, 3)),
        ("second sweep", None),
    ]


async def compare_investigation(
    deployment: Deployment, kind: str, request: InvestigationRequest
) -> Comparison:
    started_at = time.process_time()
    plan = await deployment.retry_request(lambda node: node.estimates.plan_investigation(request))
    seconds = time.process_time() - started_at
    result = await deployment.retry_request(lambda node: node.investigations.start_investigation(request))
    while result.finished_at is None:
        await asyncio.sleep(300)
        result = await deployment.retry_request(lambda node: node.investigations.get_investigation(1))
    held_hours, hours = plan.no_cause_held_loop_hours, plan.no_cause_hours
    if result.outcome in (Outcome.CAUSE_FOUND, Outcome.UNCONFIRMED):
        held_hours, hours = plan.cause_held_loop_hours, plan.cause_hours
    real_hours = (result.finished_at - result.started_at) / 3600
    return Comparison(
        kind, held_hours / result.held_loop_hours, hours / real_hours, result.held_loop_hours, seconds
    )


async def compare_sweep(
    deployment: Deployment, kind: str, request: PairScope | DiagnosisRequest | None
) -> Comparison:
    async def estimate_cost(node: Coordinator) -> tuple[float, float]:
        if isinstance(request, DiagnosisRequest):
            plan = await node.estimates.plan_diagnosis(request)
            return plan.held_loop_hours, plan.duration_hours
        estimate = await node.estimates.estimate_sweep(request, None)
        return estimate.held_loop_hours, estimate.sweep_hours

    async def start_work(node: Coordinator) -> Sweep:
        if isinstance(request, DiagnosisRequest):
            return await node.diagnoses.start_diagnosis(request, "operator")
        return await (node.sweeps.retest_pairs(request, "operator") if request else node.sweeps.start_sweep())

    started_at, remainders = time.process_time(), {}
    held_hours, hours = await deployment.retry_request(estimate_cost)
    seconds = time.process_time() - started_at
    sweep = await deployment.wait_for_sweep(
        await deployment.retry_request(start_work),
        MAX_SWEEP_SECONDS,
        lambda _, x: remainders.update({x.progress.held_loop_hours: x.progress.remaining_held_loop_hours}),
    )
    real_held_hours, real_hours = (
        sweep.progress.held_loop_hours,
        (sweep.finished_at - sweep.started_at) / 3600,
    )
    spent = max(x for x in (0.0, *remainders) if x <= real_held_hours / 2)
    ratio = (remainders.get(spent) or math.nan) / (real_held_hours - spent) if sweep.diagnosis else math.nan
    return Comparison(kind, held_hours / real_held_hours, hours / real_hours, real_held_hours, seconds, ratio)


def measure_fleet(seed: int) -> list[Comparison]:
    """Each request starts from the state after the first sweep, with new noise."""
    scenario, comparisons = generate_varied_scenario(seed, None, SMALL_FLEET_TRAITS), []
    first = run_simulation(scenario, seed)

    async def compare_request(deployment: Deployment, kind: str, request: Request) -> Comparison:
        await deployment.start_hosts()
        await asyncio.sleep(REST_SECONDS)
        if isinstance(request, InvestigationRequest):
            return await compare_investigation(deployment, kind, request)
        return await compare_sweep(deployment, kind, request)

    for index, (kind, request) in enumerate(draw_requests(scenario, first, seed), 1):
        deployment = Deployment(scenario, seed + (index << 64), previous=first.snapshot, batches_reads=True)
        with contextlib.closing(deployment), contextlib.suppress(ConflictError):  # Nothing to diagnose.
            x = run_strictly(deployment.event_loop, compare_request(deployment, kind, request))
            comparisons.append(x)
            print(
                f"seed {seed}, {kind}: {x.held_hours:.1f} held loop-hours;",
                f"estimate over it {x.held_ratio:.2f}, over the duration {x.duration_ratio:.2f},",
                f"in {x.estimate_seconds:.1f} s; remainder at half {x.remainder_ratio:.2f}",
                flush=True,
            )
    return comparisons


def is_within_target(ratio: float) -> bool:
    return 1 / TARGET_FACTOR <= ratio <= TARGET_FACTOR


def print_summary(kind: str, comparisons: list[Comparison]) -> None:
    held, duration = ([is_within_target(x[column]) for x in comparisons] for column in (1, 2))
    print(
        f"{kind}: of {len(comparisons)}, within a factor of {TARGET_FACTOR} are {sum(held)} costs,",
        f"{sum(duration)} durations and {sum(map(min, held, duration))} both; median ratio of the cost",
        f"{statistics.median(x.held_ratio for x in comparisons):.2f};",
        f"at most {max(x.estimate_seconds for x in comparisons):.1f} s,",
        f"and {sum(x.estimate_seconds > TIMEOUT_SECONDS for x in comparisons)} over a real node's timeout",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=35000)
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    with start_pool(arguments.processes) as pool:
        results = pool.map(measure_fleet, range(arguments.first_seed, arguments.first_seed + arguments.count))
        comparisons = [x for fleet_comparisons in results for x in fleet_comparisons]
    for kind in dict.fromkeys(x.kind for x in comparisons):
        print_summary(kind, [x for x in comparisons if x.kind == kind])
    print_summary("all but investigations", [x for x in comparisons if x.kind != "investigation"])


if __name__ == "__main__":
    main()
