"""A campaign on separate machines. They share a timed schedule, and each injects its own part of it."""

import asyncio
import logging
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing
from pathlib import Path
from typing import TypeVar

import msgspec

from verification.campaign.deployment import Deployment, Layout
from verification.campaign.faults import CLUSTER_FAULTS
from verification.campaign.injector import (
    MAX_SCHEDULE_ERROR_SECONDS,
    MAX_SCHEDULED_WAIT_SECONDS,
    CampaignError,
    Injector,
)
from verification.campaign.load_faults import LOAD_FAULTS
from verification.campaign.network import CLIENT, MachineNetwork
from verification.campaign.runner import FAULTS, CampaignOptions, open_injector, record_sweeps
from verification.scenario import Settings, load_scenario

InjectorT = TypeVar("InjectorT", bound=Injector)

SCHEDULE_FILE = "schedule.json"
SCENARIO_DIRECTORY = "scenario"
NODE_PORT = 7400
PLANT_PORT = 7500
RECOVERY_SECONDS = 15  # From a repair until the next fault.
# Its second partition starts when the recorder sees the first one's recovery, which no other machine knows.
SCHEDULED_FAULTS = [kind for kind in FAULTS if kind != "partition-successive"]

logger = logging.getLogger(__name__)


class ScheduledFault(msgspec.Struct, frozen=True):
    """Its times are real seconds since the schedule's start. `end` includes the recovery."""

    kind: str
    node: int
    start: float
    end: float


class Schedule(msgspec.Struct, frozen=True):
    node_hosts: list[str]
    load_host: str
    options: CampaignOptions
    faults: list[ScheduledFault]


def draw_faults(options: CampaignOptions, settings: Settings, seed: int) -> list[ScheduledFault]:
    """Return each of `options.faults` once, in random order and on a random node."""
    rng, fault_seconds = random.Random(seed), options.fault_seconds
    stop_seconds = fault_seconds / 2 + RECOVERY_SECONDS / 2 + settings.min_rest_seconds / options.speed
    extra_seconds = {
        **dict.fromkeys(LOAD_FAULTS, MAX_SCHEDULED_WAIT_SECONDS),
        **dict.fromkeys(("rollback", "kill-all-rollback", "restore"), fault_seconds),
        **dict.fromkeys(("stop", "stop-without-quorum"), stop_seconds),
        "kill-all": settings.max_hold_seconds / options.speed,
        "retest": -RECOVERY_SECONDS,
    }
    kinds = rng.sample(list(options.faults), len(options.faults))
    if "retest" in kinds:  # It needs verdicts, and later faults that could revert them.
        kinds.insert(len(kinds) // 2, kinds.pop(kinds.index("retest")))
    faults, end = [], 0.0
    for kind in kinds:
        start, end = end, end + fault_seconds + extra_seconds.get(kind, 0) + RECOVERY_SECONDS
        faults.append(ScheduledFault(kind, rng.randrange(options.node_count), start, end))
    return faults


def prepare_setup(
    scenario_directory: Path,
    directory: Path,
    node_hosts: list[str],
    load_host: str,
    options: CampaignOptions,
    seed: int,
) -> Schedule:
    """Write what every machine needs: the scenario, the cluster's configuration and the schedule."""
    faults = draw_faults(options, load_scenario(scenario_directory).settings, seed)
    schedule = Schedule(node_hosts, load_host, options, faults)
    shutil.copytree(scenario_directory, directory / SCENARIO_DIRECTORY)
    (directory / SCHEDULE_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(schedule)))
    _load_setup(directory, directory)[1].initialize_cluster()
    return schedule


async def run_node_machine(
    setup_directory: Path, node: int, start_time: float, disk_directory: Path, output_directory: Path
) -> None:
    """Run `node` and its faults until SIGINT or SIGTERM. After a reboot, it resumes with the next fault."""
    schedule, deployment = _load_setup(setup_directory, output_directory)
    if node not in deployment.nodes:
        raise CampaignError(f"node is {node}: must be one of {deployment.nodes}")
    hosts = dict(enumerate(schedule.node_hosts)) | {CLIENT: schedule.load_host}
    deployment.network = MachineNetwork(
        node, hosts, range(NODE_PORT, NODE_PORT + schedule.options.port_count)
    )
    deployment.local_nodes, deployment.disk_directory = [node], disk_directory.absolute()
    scenario = load_scenario(setup_directory / SCENARIO_DIRECTORY)
    injector = Injector(deployment, scenario, schedule.options.fault_seconds)
    faults = [x for x in schedule.faults if x.kind in CLUSTER_FAULTS and start_time + x.start > time.time()]
    interrupted = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, interrupted.set)
    with closing(deployment):
        deployment.start_nodes([node])
        async with asyncio.TaskGroup() as group:
            injection = group.create_task(
                inject_scheduled_faults(injector, CLUSTER_FAULTS, faults, start_time)
            )
            await interrupted.wait()
            injection.cancel()


async def run_load_machine(setup_directory: Path, start_time: float, output_directory: Path) -> Schedule:
    """Run the load, its faults and the recorder until the schedule and its last sweep have ended."""
    schedule, deployment = _load_setup(setup_directory, output_directory)
    ports, options = range(NODE_PORT, NODE_PORT + schedule.options.port_count), schedule.options
    deployment.network = MachineNetwork(CLIENT, dict(enumerate(schedule.node_hosts)), ports)
    deployment.local_nodes = []
    async with open_injector(
        deployment, setup_directory / SCENARIO_DIRECTORY, options.fault_seconds
    ) as injector:
        if start_time < time.time():
            raise CampaignError(
                f"start_time is {start_time}: the agents connected later, at {time.time():.0f}"
            )
        logger.info("Recording; the first fault starts in %.0f s", start_time - time.time())
        await record_sweeps(
            injector, inject_scheduled_faults(injector, FAULTS, schedule.faults, start_time), options
        )
    return schedule


def _load_setup(directory: Path, output_directory: Path) -> tuple[Schedule, Deployment]:
    schedule = msgspec.json.decode((directory / SCHEDULE_FILE).read_bytes(), type=Schedule)
    addresses, options = [f"{host}:{NODE_PORT}" for host in schedule.node_hosts], schedule.options
    output_directory.mkdir(parents=True, exist_ok=True)
    deployment = Deployment(
        output_directory,
        Layout(addresses, PLANT_PORT, options.speed, options.worker_count, options.data_group_count),
    )
    deployment.cluster_directory = directory.absolute() / "cluster"
    return schedule, deployment


async def inject_scheduled_faults(
    injector: InjectorT,
    functions: Mapping[str, Callable[[InjectorT, int], Awaitable[None]]],
    faults: list[ScheduledFault],
    start_time: float,
) -> None:
    """Start each fault on time, also if the recovery from the previous one is late.

    The other machines keep to the schedule, so an error in one fault is raised only after the last one.
    """
    errors: list[Exception] = []

    async def inject_fault(fault: ScheduledFault) -> None:
        injector.fault_kind = fault.kind
        try:
            await functions[fault.kind](injector, fault.node)
        except Exception as error:
            logger.exception("%s failed", fault)
            errors.append(error)

    async with asyncio.TaskGroup() as group:
        for fault in faults:
            await asyncio.sleep(start_time + fault.start - time.time())
            if (delay := time.time() - start_time - fault.start) > MAX_SCHEDULE_ERROR_SECONDS:
                logger.warning("%s starts %.2f s late, so its recorded times are wrong", fault, delay)
            group.create_task(inject_fault(fault))
    if errors:
        raise ExceptionGroup(f"{len(errors)} of {len(faults)} faults failed", errors)
