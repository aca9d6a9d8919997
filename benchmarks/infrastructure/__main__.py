"""Sweeps models of ordinary infrastructure with default settings, and compares the results with the truth.

It runs in virtual time. With `--cluster`, it uses the real cluster of `VANTRA_ENDPOINTS`, which must be empty
and have been written by `vantra init --speed SPEED`.
"""

import argparse
import asyncio
import random
import sys
import tempfile
from collections import Counter
from typing import Any

import msgspec

from benchmarks.infrastructure.fleet import Infrastructure
from benchmarks.infrastructure.plants import PLANTS
from benchmarks.infrastructure.report import report_limits, report_verdicts
from examples.plants.runner import CONNECT_SECONDS, MAX_SWEEP_SECONDS, create_deployment, map_virtual_plant
from examples.plants.tuner import run_tuner
from vantra.api.client import ApiClient
from vantra.clock import MonotonicClock
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.simulation.virtual.runner import run_strictly, start_diagnosis

Rows = list[dict[str, Any]]


def run_in_virtual_time(name: str, seed: int, should_diagnose: bool) -> tuple[Rows, Rows]:
    deployment = create_deployment(seed)
    plants = Infrastructure([name], deployment.event_loop, seed)

    async def measure_plant() -> tuple[Rows, Rows]:
        verdicts = await map_virtual_plant(deployment, plants, seed)
        sender = f"{name}/sender"
        if not should_diagnose or not any(row.coupled and row.sender == sender for row in verdicts):
            return msgspec.to_builtins(verdicts), []
        sweep = await start_diagnosis(deployment, DiagnosisRequest((sender,)))
        await deployment.wait_for_sweep(sweep, 2 * MAX_SWEEP_SECONDS)
        view = await deployment.retry_request(lambda node: node.diagnoses.get_diagnosis(sender))
        return msgspec.to_builtins((verdicts, [view.diagnosis] if view.diagnosis else []))

    return run_strictly(deployment.event_loop, measure_plant())


async def run_sweep(client: ApiClient, path: str, max_hours: float, speed: float) -> None:
    """Start a sweep or a diagnosis, and cancel it if it still runs after `max_hours` of plant time."""
    sweep = await client.post(path, {})

    async def wait_for_end() -> None:
        while (await client.get("/v1/sweep", id=sweep["id"]))["state"] in ("running", "cancelling"):
            await asyncio.sleep(2)

    try:
        await asyncio.wait_for(wait_for_end(), max_hours * 3600 / speed)
    except TimeoutError:
        await client.post("/v1/sweeps/cancel", {})
        await wait_for_end()


async def run_on_cluster(arguments: argparse.Namespace, state_directory: str) -> tuple[Rows, Rows]:
    clock = MonotonicClock(arguments.speed)
    plants = Infrastructure(arguments.plants, clock, arguments.seed)
    async with ApiClient() as client, asyncio.TaskGroup() as group:
        await client.put("/v1/fleet", plants.fleet)
        tuners = []
        for loop in plants.fleet.loops:
            (issued,) = await client.post("/v1/credentials", {"role": "loop", "subjects": [loop.id]})
            rng = random.Random(f"{arguments.seed}/{loop.id}")
            connection = {"credential": issued["credential"], "state_directory": state_directory}
            tuners.append(group.create_task(run_tuner(plants, loop, clock, rng, **connection)))
        await asyncio.sleep(CONNECT_SECONDS)
        await run_sweep(client, "/v1/sweeps", arguments.max_hours, clock.speed)
        export = b"".join([chunk async for chunk in client.stream_body("/v1/export")])
        verdicts, diagnoses = msgspec.json.Decoder().decode_lines(export), []
        if arguments.diagnose:
            await run_sweep(client, "/v1/diagnoses", arguments.max_hours, clock.speed)
            views = [await client.get("/v1/diagnosis", sender=f"{x}/sender") for x in arguments.plants]
            diagnoses = [view["diagnosis"] for view in views if view["diagnosis"]]
        for tuner in tuners:
            tuner.cancel()
    return verdicts, diagnoses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plants", nargs="+", choices=PLANTS, default=list(PLANTS), metavar="PLANT")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--diagnose", action="store_true", help="also check the recommended limits")
    parser.add_argument("--cluster", action="store_true")
    parser.add_argument("--speed", type=float, default=100, help="plant seconds per second, with --cluster")
    parser.add_argument(
        "--max-hours", type=float, default=24, help="of the sweep and of the diagnosis, with --cluster"
    )
    arguments = parser.parse_args()
    if arguments.cluster:
        with tempfile.TemporaryDirectory() as state_directory:
            results = [(arguments.plants, *asyncio.run(run_on_cluster(arguments, state_directory)))]
    else:
        results = (
            ([name], *run_in_virtual_time(name, arguments.seed, arguments.diagnose))
            for name in arguments.plants
        )
    counts = Counter()
    for names, verdicts, diagnoses in results:
        counts += report_verdicts(names, verdicts) + report_limits(diagnoses)
        sys.stdout.flush()
    print("", *(f"{label}: {count}" for label, count in sorted(counts.items())), sep="\n")


if __name__ == "__main__":
    main()
