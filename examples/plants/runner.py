"""Runs one sweep of an example plant, and compares the map with the plant's own model."""

import argparse
import asyncio
import contextlib
import random
import statistics
import sys
import tempfile
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from examples.plants.tuner import Plant, run_tuner
from vantra.agent.marker import MemoryMarkerStorage
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.clock import Clock, MonotonicClock
from vantra.cluster.local import LocalCluster
from vantra.fleet.model import Fleet
from vantra.protocol.views import VerdictRow
from vantra.simulation.scenario import PlantModel, Scenario
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.network import SimulatedConnector
from vantra.simulation.virtual.runner import run_strictly

PlantFactory = Callable[[Clock, int], Plant]

MAX_SWEEP_SECONDS = 7 * 86_400
CONNECT_SECONDS = 3  # Event-loop seconds for the agents to connect before the sweep starts.


class Comparison(NamedTuple):
    pair_count: int
    coupled_count: int
    pairs_without_verdict: list[tuple[str, str]]
    false_detections: list[tuple[str, str]]
    misses: list[tuple[str, str]]  # Couplings of at least the smallest effect of interest.
    median_effect_error: float  # Relative to the true effect.
    max_effect_error: float

    @property
    def is_correct(self) -> bool:
        return not (self.pairs_without_verdict or self.false_detections or self.misses)


async def map_virtual_plant(deployment: Deployment, plant: Plant, seed: int) -> list[VerdictRow]:
    """Start the hosts of an empty `deployment` and the plant's tuners, and run one sweep."""
    for host in deployment.hosts.values():
        host.start_process()
    await deployment.wait_until(lambda: all(node.is_ready for node in deployment.nodes), "start-up")
    await deployment.retry_request(lambda node: node.fleets.apply_fleet(plant.fleet))
    for loop in plant.fleet.loops:
        process, rng = Process(deployment.event_loop, loop.id), random.Random(f"{seed}/{loop.id}")
        connector = SimulatedConnector(deployment.network, process, deployment.nodes, rng)
        process.start_service(
            run_tuner(
                plant,
                loop,
                deployment.event_loop,
                rng,
                connector=connector,
                marker_storage=MemoryMarkerStorage(),
            )
        )
    await asyncio.sleep(CONNECT_SECONDS)
    await deployment.wait_for_sweep(await deployment.start_sweep(), MAX_SWEEP_SECONDS)
    return await deployment.retry_request(export_verdicts)


def create_deployment(seed: int) -> Deployment:
    """Return three coordinators on a simulated network and store."""
    return Deployment(Scenario(Fleet((), ()), PlantModel({})), seed)


def map_in_virtual_time(create_plant: PlantFactory, seed: int) -> tuple[Plant, list[VerdictRow]]:
    deployment = create_deployment(seed)
    plant = create_plant(deployment.event_loop, seed)
    return plant, run_strictly(deployment.event_loop, map_virtual_plant(deployment, plant, seed))


async def map_on_cluster(
    create_plant: PlantFactory, seed: int, speed: float
) -> tuple[Plant, list[VerdictRow]]:
    """Run three coordinators and three etcd members as processes, on an accelerated clock."""
    clock = MonotonicClock(speed)
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(Path(directory), speed=speed) as cluster,
            ApiClient(cluster.endpoints, cluster.operator_credential) as client,
        ):
            plant = create_plant(clock, seed)
            await client.put("/v1/fleet", plant.fleet)
            async with _run_tuners(plant, cluster, clock, seed):
                await asyncio.sleep(CONNECT_SECONDS)
                await client.post("/v1/sweeps", {})
                while (await client.get("/v1/status"))["sweep"]["state"] == "running":
                    await asyncio.sleep(1)
            export = b"".join([chunk async for chunk in client.stream_body("/v1/export")])
    return plant, msgspec.json.Decoder(VerdictRow).decode_lines(export)


@contextlib.asynccontextmanager
async def _run_tuners(plant: Plant, cluster: LocalCluster, clock: Clock, seed: int) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = []
        for loop in plant.fleet.loops:
            connection: dict[str, Any] = {
                "endpoints": cluster.endpoints,
                "credential": cluster.issue_credential(Role.LOOP, loop.id),
                "state_directory": cluster.directory / "agents",
            }
            rng = random.Random(f"{seed}/{loop.id}")
            tasks.append(group.create_task(run_tuner(plant, loop, clock, rng, **connection)))
        yield
        for task in tasks:
            task.cancel()


def compare_map(plant: Plant, verdicts: list[VerdictRow]) -> Comparison:
    truth = plant.compute_true_effects()
    coupled = {(verdict.sender, verdict.receiver): verdict for verdict in verdicts if verdict.coupled}
    errors = [
        abs(v.effect / truth[pair][v.probe_index] - 1) for pair, v in coupled.items() if any(truth[pair])
    ]
    return Comparison(
        pair_count=len(truth),
        coupled_count=len(coupled),
        pairs_without_verdict=sorted(truth.keys() - {(v.sender, v.receiver) for v in verdicts}),
        false_detections=[pair for pair in coupled if not any(truth[pair])],
        misses=[
            pair for pair in truth if pair not in coupled and max(map(abs, truth[pair])) >= plant.min_effect
        ],
        median_effect_error=round(statistics.median(errors or [0]), 3),
        max_effect_error=round(max(errors, default=0), 3),
    )


def run_command(create_plant: PlantFactory, description: str) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cluster", action="store_true", help="use real processes instead of virtual time")
    parser.add_argument("--speed", type=float, default=50, help="plant seconds per second, with --cluster")
    arguments = parser.parse_args()
    if not 0 < arguments.speed <= 1000:
        parser.error(f"--speed must be above 0 and at most 1000, got {arguments.speed}")
    if arguments.cluster:
        plant, verdicts = asyncio.run(map_on_cluster(create_plant, arguments.seed, arguments.speed))
    else:
        plant, verdicts = map_in_virtual_time(create_plant, arguments.seed)
    truth = plant.compute_true_effects()
    print(f"{'sender':<12}{'receiver':<12}{'measured':>10}{'model':>10}")
    for verdict in sorted((v for v in verdicts if v.coupled), key=lambda v: -abs(v.effect)):
        expected = truth[verdict.sender, verdict.receiver][verdict.probe_index]
        print(f"{verdict.sender:<12}{verdict.receiver:<12}{verdict.effect:>+10.3f}{expected:>+10.3f}")
    comparison = compare_map(plant, verdicts)
    print("", *(f"{name}: {value}" for name, value in comparison._asdict().items()), sep="\n")
    sys.exit(0 if comparison.is_correct else 1)
