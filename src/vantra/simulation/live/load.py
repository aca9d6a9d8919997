"""Starts one machine's share of a scenario: its plant processes and tuner hosts."""

import asyncio
import dataclasses
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NoReturn, Self

import msgspec

from vantra.api.client import ApiClient
from vantra.api.schemas import MAX_PAGE_SIZE
from vantra.clock import MonotonicClock
from vantra.cluster.process import ManagedProcess
from vantra.fleet.model import Loop
from vantra.simulation.live import plant_server, tuner_host
from vantra.simulation.live.messages import Address
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.sharding import build_shard, partition_loops, split_evenly
from vantra.simulation.scenario import Scenario

SUPERVISION_SECONDS = 0.25
LOG_TAIL_CHARACTERS = 2000
SPEED_MEASUREMENT_SECONDS = 0.5
SPEED_TOLERANCE = 0.05


class LoadError(Exception):
    """A run on real processes cannot start or continue."""


@dataclasses.dataclass(frozen=True, kw_only=True)
class LoadOptions:
    plant_addresses: Sequence[Address]  # One per shard, on all machines.
    shard_indexes: Sequence[int]  # The shards of this machine.
    hosts_per_plant: int
    speed: float
    seed: int
    directory: Path
    ca_file: str | None = None
    # Off, markers stay in memory, which saves a file descriptor per loop and several fsyncs per pulse. A
    # tuner host that is killed and restarted needs them on disk (journal/live-plant.md).
    has_durable_markers: bool = False
    records_messages: bool = False


class LoadProcesses:
    """A context manager that kills its processes on exit. `list_endpoints` takes a tuner host's name."""

    def __init__(
        self, scenario: Scenario, options: LoadOptions, list_endpoints: Callable[[str], list[str]]
    ) -> None:
        self._scenario = scenario
        self._options = options
        self._list_endpoints = list_endpoints
        self._partition = partition_loops(scenario.fleet, len(options.plant_addresses))
        if len(self._partition) < len(options.plant_addresses):
            raise LoadError(
                f"{len(options.plant_addresses)} plant processes need at least as many loops; "
                f"the scenario has {len(scenario.fleet.loops)}"
            )
        local_clock = MonotonicClock(options.speed)
        # This is the plant timeline only on the machine of shard 0.
        self.clock = PlantClock(local_clock, -local_clock.get_time())
        self.processes: dict[str, ManagedProcess] = {}
        self.loops_by_host: dict[str, list[str]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for process in reversed(self.processes.values()):
            process.kill()

    async def start(self, client: ApiClient) -> None:
        """Start the processes. `client` needs an operator's credential, to issue those of the loops."""
        options, unavailable = self._options, self._scenario.plant.unavailable_loops
        (options.directory / "settings").mkdir(mode=0o700, parents=True)
        loop_ids = [loop.id for index in options.shard_indexes for loop in self._partition[index]]
        credentials = await _issue_credentials(client, loop_ids)
        for shard_index in options.shard_indexes:
            self._start_plant(shard_index)
        for shard_index in options.shard_indexes:
            online_loops = [x for x in self._partition[shard_index] if unavailable.get(x.id) != "offline"]
            for index, loops in enumerate(split_evenly(online_loops, options.hosts_per_plant)):
                self._start_host(f"tuners-{shard_index}-{index}", shard_index, loops, credentials)

    def _start_plant(self, shard_index: int) -> None:
        options, name = self._options, f"plant-{shard_index}"
        settings = plant_server.PlantSettings(
            build_shard(self._scenario, self._partition, shard_index),
            shard_index,
            list(options.plant_addresses),
            options.seed,
            options.speed,
            self.clock.offset,
            str(options.directory / f"{name}.actuations.jsonl"),
        )
        self._start_process(name, plant_server.__name__, settings)

    def _start_host(
        self, name: str, shard_index: int, loops: Sequence[Loop], credentials: Mapping[str, str]
    ) -> None:
        options, plant = self._options, self._scenario.plant
        non_reporting_ids, readback_ids = set(plant.non_reporting_loops), set(plant.readback_loops)
        added_ids = plant.list_changed_loops("add")
        settings = tuner_host.HostSettings(
            name=name,
            tuners=[
                tuner_host.TunerSettings(
                    loop,
                    credentials[loop.id],
                    plant.reactive_tuners.get(loop.id),
                    plant.converged_tuners.get(loop.id),
                    loop.id not in non_reporting_ids,
                    loop.id in readback_ids or loop.compute_ramp_seconds() > 0,
                    loop.id in added_ids,
                )
                for loop in loops
            ],
            fleet_settings=self._scenario.fleet.settings,
            plant_address=options.plant_addresses[shard_index],
            endpoints=self._list_endpoints(name),
            ca_file=options.ca_file,
            seed=options.seed,
            speed=options.speed,
            clock_offset=self.clock.offset,
            state_directory=str(options.directory / "markers") if options.has_durable_markers else None,
            message_log=str(options.directory / f"{name}.messages.jsonl")
            if options.records_messages
            else None,
        )
        self.loops_by_host[name] = [loop.id for loop in loops]
        self._start_process(name, tuner_host.__name__, settings)

    def _start_process(self, name: str, module: str, settings: msgspec.Struct) -> None:
        directory = self._options.directory
        settings_path = directory / "settings" / f"{name}.msgpack"
        settings_path.write_bytes(msgspec.msgpack.encode(settings))
        command = [sys.executable, "-P", "-m", module, str(settings_path)]
        self.processes[name] = ManagedProcess(name, command, log_path=directory / f"{name}.log")
        self.processes[name].start()


async def supervise_processes(list_processes: Callable[[], Sequence[ManagedProcess]]) -> NoReturn:
    """Raise `LoadError` as soon as one of the processes has exited."""
    while True:
        for process in list_processes():
            if not process.is_running:
                log = process.log_path.read_text(errors="replace") if process.log_path else ""
                raise LoadError(
                    f"{process.name} exited with code {process.exit_code}:\n{log[-LOG_TAIL_CHARACTERS:]}"
                )
        await asyncio.sleep(SUPERVISION_SECONDS)


async def verify_speed(client: ApiClient, speed: float) -> None:
    """Raise `LoadError` unless the service time advances at `speed`, within the measurement's error."""
    samples = []
    for delay_seconds in (0, 0, SPEED_MEASUREMENT_SECONDS):  # The first request opens the connection.
        await asyncio.sleep(delay_seconds)
        samples.append((time.monotonic(), (await client.get("/v1/status"))["time"], time.monotonic()))
    (first_sent, first_time, first_received), (last_sent, last_time, last_received) = samples[1:]
    lowest_speed = (last_time - first_time) / (last_received - first_sent)
    highest_speed = (last_time - first_time) / (last_sent - first_received)
    if not lowest_speed * (1 - SPEED_TOLERANCE) <= speed <= highest_speed * (1 + SPEED_TOLERANCE):
        raise LoadError(
            f"speed is {speed:g}, but the cluster runs at about {lowest_speed:.2g} times real time"
        )


async def _issue_credentials(client: ApiClient, loop_ids: list[str]) -> dict[str, str]:
    credentials: dict[str, str] = {}
    for start in range(0, len(loop_ids), MAX_PAGE_SIZE):
        request = {"role": "loop", "subjects": loop_ids[start : start + MAX_PAGE_SIZE]}
        for item in await client.post("/v1/credentials", request):
            credentials[item["subject"]] = item["credential"]
    return credentials
