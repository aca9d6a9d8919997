"""Measures one serving worker's memory and CPU time against the fleet's size, with real etcd and no agent.

The fleet consists of copies of one generated partition, each with that partition's first round. This script
writes what the other workers and the planners would. The couplings are copies of those in RUN_DIRECTORY,
an output of `vantra simulate`. The worker's node has three of every `--nodes` partitions.

    PYTHONPATH=. python benchmarks/scale/measure_worker.py RUN_DIRECTORY --loops 150000 --nodes 8
"""

import argparse
import asyncio
import itertools
import json
import random
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.scale.measure_partitions import PartitionedSweep
from vantra.cluster.children import create_worker_process
from vantra.cluster.local import LocalCluster
from vantra.coordinator.membership import presence_writer
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.coordinator.membership.node_registry import PLACEMENT_CODEC, PLACEMENT_KEY, Placement
from vantra.coordinator.membership.presence_records import LoopPresence
from vantra.coordinator.membership.presence_writer import PresenceWriter, Priority
from vantra.fleet.model import Fleet, Loop
from vantra.fleet.patch import FleetPatch
from vantra.protocol.rounds import RoundPlan
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.virtual.snapshot import load_snapshot
from vantra.store.fleet_records import FleetDelta, FleetRecord
from vantra.store.fleets import FleetHead, FleetRepository
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Put, Store
from vantra.store.partitions import CutOptions, PartitionRecord, save_partitions
from vantra.store.receivers import COUPLING_HEAD_KEY, COUPLING_PREFIX
from vantra.store.rounds import RoundRepository

PARTITION_LOOP_COUNT = 5000
WORKERS_PER_NODE = 4
CHANGE_COUNT = 300
FAILOVER_SECONDS = 5
IDLE_CPU_FRACTION = 0.05


def rename_loop(loop: Loop, prefix: str) -> Loop:
    channels = (
        replace(x, resources=x.resources and tuple(prefix + y for y in x.resources)) for x in loop.channels
    )
    resources = tuple(prefix + x for x in loop.resources)
    return replace(loop, id=prefix + loop.id, resources=resources, channels=tuple(channels))


def rename_plan(plan: RoundPlan, round_id: int, prefix: str) -> RoundPlan:
    holds = tuple(replace(x, loop=prefix + x.loop) for x in plan.holds)
    experiments = (
        replace(x, id=f"{round_id}-{index}", sender=prefix + x.sender)
        for index, x in enumerate(plan.experiments)
    )
    return replace(plan, id=round_id, holds=holds, experiments=tuple(experiments))


class Meter:
    def __init__(self, worker: psutil.Process) -> None:
        self.figures: dict[str, float] = {}
        self._worker = worker

    async def wait_until_idle(self) -> None:
        self._worker.cpu_percent()
        while True:
            await asyncio.sleep(1)
            if self._worker.cpu_percent() < 100 * IDLE_CPU_FRACTION:
                return

    @asynccontextmanager
    async def measure_step(self, name: str, count: int = 1) -> AsyncIterator[None]:
        """Record the CPU time for each of `count` events, and the memory afterwards."""
        cpu_seconds = sum(self._worker.cpu_times()[:2])
        yield
        await self.wait_until_idle()
        self.figures[f"{name}_cpu_ms"] = round(
            1000 * (sum(self._worker.cpu_times()[:2]) - cpu_seconds) / count, 2
        )
        self.figures[f"{name}_mb"] = self._worker.memory_info().rss >> 20


class CountingStore:
    def __init__(self, store: Store) -> None:
        self.byte_count = 0
        self._store = store

    async def commit(self, compares, operations):
        self.byte_count += sum(len(x.key) + len(x.value) for x in operations if isinstance(x, Put))
        return await self._store.commit(compares, operations)


async def measure_presence(store: Store, meter: Meter, loops: Sequence[Loop], node_count: int) -> None:
    """One node's agents connect to the other workers in `FAILOVER_SECONDS`. All have a guardrail."""
    counting_store, worker_count = CountingStore(store), WORKERS_PER_NODE * (node_count - 1)
    writers = [
        PresenceWriter(counting_store, f"w{x}", lambda: Put("benchmark", b""), lambda: len(loops), 0.2)
        for x in range(worker_count)
    ]
    tasks = [asyncio.create_task(writer.run()) for writer in writers]

    async def connect_agents(selected: Sequence[Loop], seconds: float) -> None:
        for step in range(100):
            for loop in selected[step::100]:
                entry = LoopPresence(time.time(), (), True, (random.getrandbits(32),), True)
                random.choice(writers).set_entry(loop.id, entry, Priority.CONNECTION)
            await asyncio.sleep(seconds / 100)
        byte_count = -1
        while byte_count != counting_store.byte_count:
            byte_count = counting_store.byte_count
            await asyncio.sleep(2)

    moved_count = len(loops) // node_count
    async with meter.measure_step("presence"):
        await connect_agents(loops[moved_count:], 0)
    counting_store.byte_count = 0
    async with meter.measure_step("failover"):
        await connect_agents(loops[:moved_count], FAILOVER_SECONDS)
    meter.figures["failover_watched_mb"] = round(counting_store.byte_count / 1e6, 1)
    for task in tasks:
        task.cancel()


async def save_couplings(store: Store, loops: Sequence[Loop], run_directory: Path) -> None:
    entries = load_snapshot(run_directory).entries
    rows = [x.value for x in entries if x.key.startswith(COUPLING_PREFIX) and x.key != COUPLING_HEAD_KEY]
    rows += [b""] * (sum(x.key.startswith("demand/") for x in entries) - 1 - len(rows))
    puts = [Put(COUPLING_PREFIX + x.id, row) for x, row in zip(loops, itertools.cycle(rows)) if row]
    for start in range(0, len(puts), MAX_TRANSACTION_OPERATIONS):
        await store.commit([], puts[start : start + MAX_TRANSACTION_OPERATIONS])


async def measure_worker(directory: Path, arguments: argparse.Namespace) -> dict[str, float]:
    scenario = generate_scenario(GeneratorOptions(PARTITION_LOOP_COUNT, 1))
    sweep = PartitionedSweep(scenario, 1, PARTITION_LOOP_COUNT, 1.0)
    plan = sweep._plan_round(next(iter(sweep.partitions)))
    prefixes = [f"p{x}-" for x in range(arguments.loops // PARTITION_LOOP_COUNT)]
    loops = tuple(rename_loop(x, prefix) for prefix in prefixes for x in scenario.fleet.loops)
    assignment = {x + y.id: number for number, x in enumerate(prefixes) for y in scenario.fleet.resources}
    resources = tuple(replace(y, id=x + y.id) for x in prefixes for y in scenario.fleet.resources)
    async with LocalCluster(directory, node_count=1, worker_count=0) as cluster:
        store, config = cluster.open_store(), cluster.configs[0]
        log_path, fleets = directory / "worker.log", FleetRepository(store)
        worker = create_worker_process(config, 0, role=CoordinatorRole.SERVER, log_path=log_path)
        worker.start()
        try:
            while "has_quorum=True" not in log_path.read_text():
                await asyncio.sleep(0.5)
            meter = Meter(psutil.Process(worker.pid))
            async with meter.measure_step("start"):
                record = PartitionRecord(CutOptions(PARTITION_LOOP_COUNT, 1.0, 1.0, None, ()), 1, assignment)
                nodes = {x: (config.name if x % arguments.nodes < 3 else "",) for x in range(len(prefixes))}
                placement = Placement(await save_partitions(store, record, []), nodes)
                await store.commit([], [Put(PLACEMENT_KEY, PLACEMENT_CODEC.encode(placement))])
            async with meter.measure_step("fleet"):
                fleet = Fleet(resources, loops, scenario.fleet.settings)
                await fleets.activate_version(FleetHead(), 1, FleetRecord(fleet), [])
            await measure_presence(store, meter, loops, arguments.nodes)
            async with meter.measure_step("change", CHANGE_COUNT):
                for version, loop in enumerate(loops[:CHANGE_COUNT], start=2):
                    patch = FleetPatch({f"new-{version}": replace(loop, id=f"new-{version}")})
                    delta = FleetDelta(version, version - 1, 0.0, patch)
                    await fleets.activate_delta((await fleets.load_head())[0], delta, [])
                    await asyncio.sleep(0.02)
            async with meter.measure_step("round", len(prefixes)):
                for round_id, prefix in enumerate(prefixes, start=1):
                    version = 1 + round_id * 7 % CHANGE_COUNT
                    await RoundRepository(store).save_round(rename_plan(plan, round_id, prefix), version)
            async with meter.measure_step("couplings"):
                await save_couplings(store, loops, arguments.run_directory)
        finally:
            worker.kill()
    return meter.figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--loops", type=int, default=40_000)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument(
        "--without-log", action="store_true", help="Rewrite a shard for each change of presence."
    )
    arguments = parser.parse_args()
    if arguments.without_log:
        presence_writer.MIN_LOGGED_SESSION_COUNT = arguments.loops
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(measure_worker(Path(directory) / "cluster", arguments))))


if __name__ == "__main__":
    main()
