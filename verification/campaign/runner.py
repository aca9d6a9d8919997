"""Starts a cluster and its load, and records sweeps while the faults are injected one after another."""

import asyncio
import dataclasses
import subprocess
from collections.abc import AsyncIterator, Awaitable, Sequence
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path

from verification.campaign.deployment import (
    PORTS_PER_GROUP,
    PORTS_PER_NODE,
    Deployment,
    Layout,
    find_free_ports,
)
from verification.campaign.faults import CLUSTER_FAULTS, NODE_FAULTS
from verification.campaign.injector import POLL_SECONDS, WAIT_TIMEOUT_SECONDS, RecordingInjector
from verification.campaign.load_faults import LOAD_FAULTS
from verification.campaign.network import NamespaceNetwork, get_address, mount_memory_disk
from verification.client import RecordingClient
from verification.plant_clock import PlantClock, measure_plant_clock
from verification.plant_connection import flush_actuation_log
from verification.recorder import Recorder, Workload
from verification.scenario import load_scenario

FAULTS = LOAD_FAULTS | CLUSTER_FAULTS
MAX_SWEEP_SECONDS = 7 * 24 * 3600  # Plant time.
RETEST_DELAY_SECONDS = 300  # Plant time.
FINAL_READ_SECONDS = 1  # The readers continue this long before the export.
SWEEP_POLL_SECONDS = 1
DISK_MIB = 2048


@dataclasses.dataclass(frozen=True)
class CampaignOptions:
    faults: Sequence[str] = ()
    speed: float = 60
    node_count: int = 3
    worker_count: int = 1
    workload: Workload = dataclasses.field(default_factory=Workload)
    uses_namespaces: bool = False
    is_partial: bool = False
    # Real seconds. It exceeds the failover limit, so that the repair cannot be what ends an outage in time.
    fault_seconds: float = 8
    data_group_count: int = 0
    partition_loop_count: int | None = None

    @property
    def port_count(self) -> int:
        """Of one node."""
        return PORTS_PER_NODE + PORTS_PER_GROUP * self.data_group_count


async def run_campaign(scenario_directory: Path, output_directory: Path, options: CampaignOptions) -> None:
    deployment = create_local_deployment(output_directory, options)
    deployment.initialize_cluster()
    async with open_injector(deployment, scenario_directory, options.fault_seconds) as injector:
        await record_sweeps(injector, _inject_faults(injector, options.faults), options)


def create_local_deployment(directory: Path, options: CampaignOptions) -> Deployment:
    """With `uses_namespaces`, each node has its own address and a small disk in memory."""
    directory.mkdir(parents=True)
    network = NamespaceNetwork(options.node_count) if options.uses_namespaces else None
    plant_port = find_free_ports(1 + options.port_count * options.node_count)
    addresses = [
        f"{get_address(node) if network else '127.0.0.1'}:{plant_port + 1 + PORTS_PER_NODE * node}"
        for node in range(options.node_count)
    ]
    deployment = Deployment(
        directory,
        Layout(addresses, plant_port, options.speed, options.worker_count, options.data_group_count),
        network,
    )
    for node in deployment.nodes if network else ():
        deployment.get_disk(node).mkdir()
        mount_memory_disk(deployment.get_disk(node), DISK_MIB * (1 + options.data_group_count))
    return deployment


@asynccontextmanager
async def open_injector(
    deployment: Deployment, scenario_directory: Path, fault_seconds: float
) -> AsyncIterator[RecordingInjector]:
    """Run the local nodes and the load, with every agent connected, until the block exits."""
    with closing(deployment):
        deployment.start_nodes(deployment.nodes)
        clock = await asyncio.wait_for(_start_load(deployment, scenario_directory), WAIT_TIMEOUT_SECONDS)
        async with RecordingClient(deployment.environment, clock, deployment.directory) as client:
            injector = RecordingInjector(deployment, load_scenario(scenario_directory), fault_seconds, client)
            await injector.wait_for_nodes()
            await injector.wait_for_agents()
            yield injector


async def _start_load(deployment: Deployment, scenario_directory: Path) -> PlantClock:
    while True:
        with suppress(subprocess.CalledProcessError):
            await asyncio.to_thread(deployment.run_command, "status", is_silent=True)
            break
    await asyncio.to_thread(deployment.run_command, "fleet", "apply", scenario_directory / "fleet.json")
    deployment.start_load(scenario_directory)
    while True:
        try:
            return measure_plant_clock(deployment.plant_address)
        except ConnectionRefusedError:
            await asyncio.sleep(POLL_SECONDS)


async def record_sweeps(
    injector: RecordingInjector, faults: Awaitable[None], options: CampaignOptions
) -> None:
    """Record sweep after sweep until `faults` completes, and then the rest of the last one.

    If that fails, the history is still completed for `check`, and the error is raised afterwards.
    """

    async def run_sweeps() -> None:
        if loop_count := options.partition_loop_count:  # A small fleet's cuts cross many of its pairs.
            policy = {"partition_loop_count": loop_count, "max_cut_fraction": 1}
            await injector.wait_for_result(0, "PUT /v1/schedule", bool, WAIT_TIMEOUT_SECONDS, **policy)
        await injector.send_command(0, "POST /v1/sweeps")
        async with asyncio.TaskGroup() as group:
            repetition = group.create_task(_repeat_sweeps(injector.client))
            await faults
            repetition.cancel()
        if not options.is_partial:
            await wait_for_sweep(injector)
        await asyncio.sleep(FINAL_READ_SECONDS)

    sweeps = asyncio.create_task(run_sweeps())
    await Recorder(injector.client, injector.scenario, options.workload).record_until(asyncio.wait([sweeps]))
    # Agents log unbuffered. Without the plant's last rows, a released push would seem to be in force.
    flush_actuation_log(injector.deployment.plant_address)
    await sweeps


async def wait_for_sweep(injector: RecordingInjector) -> None:
    """Also wait for the retests that follow by themselves when an absent loop has returned."""
    speed, previous_id = injector.deployment.speed, None
    while True:
        status = await injector.wait_for_status(
            lambda x: x["sweep"]["finished_at"], MAX_SWEEP_SECONDS / speed
        )
        if status["sweep"]["id"] == previous_id:
            return
        previous_id = status["sweep"]["id"]
        await asyncio.sleep(RETEST_DELAY_SECONDS / speed)


async def _repeat_sweeps(client: RecordingClient) -> None:
    while True:
        await asyncio.sleep(SWEEP_POLL_SECONDS)
        status = await client.send_request(0, "GET /v1/status")
        if status.is_successful and status.result["sweep"]["finished_at"]:
            await client.send_request(0, "POST /v1/sweeps")


async def _inject_faults(injector: RecordingInjector, kinds: Sequence[str]) -> None:
    nodes = injector.deployment.nodes
    for index, kind in enumerate(kinds):
        injector.fault_kind = kind
        for node in nodes if kind in NODE_FAULTS else [index % len(nodes)]:
            await FAULTS[kind](injector, node)
            await asyncio.sleep(injector.fault_seconds / 2)
