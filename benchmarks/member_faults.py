"""Crash real nodes at random moments under write load, with rolled-back and empty disks.

Each schedule must end with every node voting and every acknowledged write present.
Run from the repository's root: python -m benchmarks.member_faults
"""

import argparse
import asyncio
import random
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from tests.cluster.harness import NodeCluster, create_node_cluster
from vantra.store.interface import Put, StoreUnavailableError


async def write_continuously(cluster: NodeCluster, index: int) -> None:
    store = cluster.open_store(cluster.configs[index].etcd_endpoints[:1])
    for sequence in range(10**9):
        key = f"test/{index}/{sequence}"
        with suppress(StoreUnavailableError):
            cluster.acknowledged[key] = await store.commit([], [Put(key, b"")])
        await asyncio.sleep(0.005)


async def run_schedule(cluster: NodeCluster, rng: random.Random, old_disks: dict[int, Path]) -> list[str]:
    indices = range(len(cluster.configs))
    steps = []
    # Only a minority of the disks may be replaced before the cluster has recovered.
    replaceable = set(rng.sample(indices, len(indices) // 2))
    for _ in range(rng.randint(1, 3)):
        targets = rng.sample(indices, rng.randint(1, len(indices)))
        if rng.random() < 0.25:
            steps.append(f"stop {targets[0]}")
            await cluster.processes[targets[0]].stop()
        await cluster.kill_nodes(*targets)
        steps.append(f"kill {targets}")
        for index in targets:
            if index in replaceable and rng.random() < 0.7:
                old_disk = old_disks.pop(index, None) if rng.random() < 0.7 else None
                steps.append(f"{'roll back' if old_disk else 'erase'} {index}")
                cluster.replace_disk(index, old_disk)
            else:
                if index in old_disks:
                    shutil.rmtree(old_disks[index])
                old_disks[index] = await asyncio.to_thread(cluster.copy_disk, index)
        for index in targets:
            await asyncio.sleep(rng.uniform(0, 0.5))
            cluster.start_nodes(index)
        await asyncio.sleep(rng.uniform(0.5, 4))
    await cluster.wait_for_voters(*indices)
    await cluster.check_acknowledged_keys(*indices)
    return steps


async def run_schedules(directory: Path, node_count: int, schedule_count: int, seed: int) -> None:
    async with create_node_cluster(directory, node_count) as cluster, asyncio.TaskGroup() as group:
        cluster.start_nodes(*range(node_count))
        await cluster.wait_for_voters(*range(node_count))
        writers = [group.create_task(write_continuously(cluster, index)) for index in range(node_count)]
        rng, old_disks = random.Random(seed), {}
        for index in range(schedule_count):
            steps = await run_schedule(cluster, rng, old_disks)
            print(f"{index}: {len(cluster.acknowledged)} writes intact after {', '.join(steps)}", flush=True)
        for writer in writers:
            writer.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--schedules", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(run_schedules(Path(name), arguments.nodes, arguments.schedules, arguments.seed))
