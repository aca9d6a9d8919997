"""Starts a cluster and its load, and records a sweep while the faults are injected one after another."""

import asyncio
import dataclasses
import logging
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from verification.campaign.deployment import Deployment
from verification.campaign.faults import FAULTS, NODE_FAULTS
from verification.campaign.injector import POLL_SECONDS, WAIT_TIMEOUT_SECONDS, Injector
from verification.campaign.network import Network
from verification.client import RecordingClient
from verification.plant_clock import PlantClock, measure_plant_clock
from verification.recorder import Recorder, Workload
from verification.scenario import load_scenario

MAX_SWEEP_SECONDS = 7 * 24 * 3600  # Plant time.
LOG_FLUSH_SECONDS = 1


@dataclasses.dataclass(frozen=True)
class CampaignOptions:
    faults: Sequence[str]
    speed: float = 60
    node_count: int = 3
    worker_count: int = 1
    workload: Workload = dataclasses.field(default_factory=Workload)
    uses_namespaces: bool = False
    is_partial: bool = False
    # Real seconds. It exceeds the failover limit, so that the repair cannot be what ends an outage in time.
    fault_seconds: float = 8


async def run_campaign(scenario_directory: Path, output_directory: Path, options: CampaignOptions) -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    scenario = load_scenario(scenario_directory)
    output_directory.mkdir(parents=True)
    network = Network(options.node_count) if options.uses_namespaces else None
    deployment = Deployment(
        output_directory, options.speed, options.node_count, options.worker_count, network
    )
    with closing(deployment):
        clock = await asyncio.wait_for(_start_processes(deployment, scenario_directory), WAIT_TIMEOUT_SECONDS)
        async with RecordingClient(deployment.environment, clock, output_directory) as client:
            injector = Injector(deployment, client, scenario, options.fault_seconds)
            await injector.wait_for_agents()
            await Recorder(client, scenario, options.workload).record_until(_run_sweep(injector, options))


async def _start_processes(deployment: Deployment, scenario_directory: Path) -> PlantClock:
    await deployment.start_cluster()
    await deployment.wait_until_ready()
    await deployment.run_command("fleet", "apply", scenario_directory / "fleet.json")
    deployment.start_load(scenario_directory)
    while True:
        try:
            return measure_plant_clock(f"127.0.0.1:{deployment.plant_port}")
        except ConnectionRefusedError:
            await asyncio.sleep(POLL_SECONDS)


async def _run_sweep(injector: Injector, options: CampaignOptions) -> None:
    await injector.send_command(0, "POST /v1/sweeps")
    nodes = injector.deployment.nodes
    for index, kind in enumerate(options.faults):
        injector.fault_kind = kind
        for node in nodes if kind in NODE_FAULTS else [index % len(nodes)]:
            await FAULTS[kind](injector, node)
            await asyncio.sleep(options.fault_seconds / 2)
    if not options.is_partial:
        await injector.wait_for_status(
            lambda status: status["sweep"]["finished_at"], MAX_SWEEP_SECONDS / options.speed
        )
    await asyncio.sleep(LOG_FLUSH_SECONDS)
