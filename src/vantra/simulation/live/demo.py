"""A whole deployment on one machine: etcd, coordinators, plants and tuners."""

import asyncio
import dataclasses
import math
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from vantra.api.client import ApiClient
from vantra.cluster.local import LocalCluster
from vantra.cluster.process import ManagedProcess, reserve_port
from vantra.simulation.fault_injector import FaultInjector
from vantra.simulation.live.faults import ProcessFaults
from vantra.simulation.live.links import LinkProxies
from vantra.simulation.live.load import LoadOptions, LoadProcesses, supervise_processes
from vantra.simulation.live.messages import Address
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.live.sweep import LiveProgress, LiveSweep
from vantra.simulation.scenario import Scenario

# An agent tolerates a delay of half a trial, which must cover two fsyncs of etcd and scheduling delays.
MIN_REAL_TRIAL_SECONDS = 0.075
# Failure detection and process restarts take real seconds, whatever the speed.
MIN_REAL_TRIAL_SECONDS_WITH_FAULTS = 0.25
TRIALS_PER_CORE_SECOND = 1000
TRIALS_PER_HOST_SECOND = 1500
LOOPS_PER_PLANT = 500
LOOPS_PER_WORKER = 1000
# With faults on loops, hosts are small, because a signal hits every loop of a host.
MAX_FAULT_HOST_COUNT = 100


@dataclasses.dataclass(frozen=True)
class ProcessCounts:
    workers_per_node: int
    plant_count: int
    hosts_per_plant: int
    data_group_count: int = 0


def _compute_trial_rate(scenario: Scenario) -> float:
    """Return the fleet's trials per plant second."""
    fleet = scenario.build_initial_fleet()
    return sum(1 / loop.get_trial_seconds(fleet.settings) for loop in fleet.loops)


def _has_loop_faults(scenario: Scenario) -> bool:
    return any(fault.target in ("sender", "receiver") for fault in scenario.plant.faults)


def choose_speed(scenario: Scenario, core_count: int) -> float:
    """Return a speed that `core_count` idle cores sustain."""
    settings = scenario.fleet.settings
    trial_seconds = min(
        settings.trial_seconds, *(x.get_trial_seconds(settings) for x in scenario.fleet.loops)
    )
    real_seconds = MIN_REAL_TRIAL_SECONDS_WITH_FAULTS if scenario.plant.faults else MIN_REAL_TRIAL_SECONDS
    throughput_limit = core_count * TRIALS_PER_CORE_SECOND / _compute_trial_rate(scenario)
    return max(1, round(min(trial_seconds / real_seconds, throughput_limit)))


def choose_process_counts(scenario: Scenario, speed: float, core_count: int) -> ProcessCounts:
    loop_count = len(scenario.build_initial_fleet().loops)
    plant_count = min(math.ceil(loop_count / LOOPS_PER_PLANT), math.ceil(core_count / 8))
    host_count = min(math.ceil(_compute_trial_rate(scenario) * speed / TRIALS_PER_HOST_SECOND), core_count)
    if _has_loop_faults(scenario):
        host_count = max(host_count, MAX_FAULT_HOST_COUNT)
    workers_per_node = min(math.ceil(loop_count / LOOPS_PER_WORKER), math.ceil(core_count / 8))
    return ProcessCounts(workers_per_node, plant_count, math.ceil(host_count / plant_count))


@dataclasses.dataclass(frozen=True)
class Demo:
    """A running deployment whose agents are all connected. `open_demo` creates it."""

    scenario: Scenario
    cluster: LocalCluster
    client: ApiClient
    plants: PlantGroup
    faults: ProcessFaults
    injector: FaultInjector

    async def run_sweep(
        self, output_directory: Path, report_progress: Callable[[LiveProgress], object]
    ) -> LiveProgress:
        """Run a sweep under the scenario's faults and fleet changes, and save its run record."""
        sweep = LiveSweep(self.client, self.plants, self.scenario)
        await sweep.start_sweep()
        async with sweep.apply_changes(output_directory, self._has_fault):
            async with asyncio.TaskGroup() as group:
                group.create_task(self.injector.run())
                progress = await sweep.follow_sweep(report_progress)
                self.injector.stop()
            await sweep.save_record(output_directory, self.faults.expand_rows(self.injector.rows))
        return progress

    def _has_fault(self, loop_id: str) -> bool:
        return self.injector.has_fault(self.faults.get_host_name(loop_id))


@asynccontextmanager
async def open_demo(
    scenario: Scenario, directory: Path, speed: float, seed: int, counts: ProcessCounts
) -> AsyncIterator[Demo]:
    """Run all processes, with their files in `directory`, until the block exits.

    Errors are raised in an `ExceptionGroup`. An unexpected exit of a process is a `LoadError`.
    """
    links = LinkProxies()
    has_partitions = any(fault.kind == "partition" for fault in scenario.plant.faults)
    route_link = links.route_link if has_partitions else None
    cluster = LocalCluster(
        directory / "cluster",
        speed=speed,
        worker_count=counts.workers_per_node,
        data_group_count=counts.data_group_count,
        route_link=route_link,
    )

    def list_endpoints(host_name: str) -> list[str]:
        if route_link is None:
            return cluster.direct_endpoints
        nodes = [config.address for config in cluster.configs]
        return [x.format_url(route_link(host_name, x.name, x.api_port), has_tls=False) for x in nodes]

    def list_expected_processes() -> list[ManagedProcess]:
        processes = (*cluster.processes, *load.processes.values())
        return [process for process in processes if not (faults and process in faults.crashed_processes)]

    async with AsyncExitStack() as resources, asyncio.TaskGroup() as group:
        resources.push_async_callback(links.close)
        await resources.enter_async_context(cluster)
        client = ApiClient(cluster.direct_endpoints, cluster.operator_credential)
        await resources.enter_async_context(client)
        await client.put("/v1/fleet", scenario.build_initial_fleet())
        options = LoadOptions(
            plant_addresses=[_reserve_address(resources) for _ in range(counts.plant_count)],
            shard_indexes=range(counts.plant_count),
            hosts_per_plant=counts.hosts_per_plant,
            speed=speed,
            seed=seed,
            directory=directory / "load",
            has_durable_markers=_has_loop_faults(scenario),
        )
        load = resources.enter_context(LoadProcesses(scenario, options, list_endpoints))
        await load.start(client)
        faults: ProcessFaults | None = None
        supervisor = group.create_task(supervise_processes(list_expected_processes))
        plants = await PlantGroup.connect(options.plant_addresses[0])
        resources.callback(plants.close)
        faults = ProcessFaults(cluster, load, plants, links)
        await LiveSweep(client, plants).wait_for_agents()
        injector = FaultInjector(scenario.plant.faults, faults, load.clock, seed)
        yield Demo(scenario, cluster, client, plants, faults, injector)
        supervisor.cancel()


def _reserve_address(resources: AsyncExitStack) -> Address:
    reservation = resources.enter_context(reserve_port())
    address: Address = reservation.getsockname()
    if sys.platform != "linux":  # Elsewhere a server cannot bind a reserved port.
        reservation.close()
    return address
