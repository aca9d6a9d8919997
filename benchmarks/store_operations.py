"""Measure the store on real `vantra node` processes: throughput, failover, rejoin, backup and restore.

Run from the repository's root: python -m benchmarks.store_operations
"""

import argparse
import asyncio
import random
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import aclosing, contextmanager
from pathlib import Path

import psutil
import uvloop

from tests.cluster.harness import NodeCluster, create_node_cluster, run_vantra, wait_until
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Compare, Put, Store
from vantra.store.memory import MemoryStore


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(f"{label}: {time.perf_counter() - start:.1f} s", flush=True)


def sum_child_cpu_seconds() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


async def measure_requests(
    label: str, send_request: Callable[[int], Awaitable[object]], count: int, concurrency: int
) -> None:
    latencies = []
    indices = iter(range(count))

    async def send_requests() -> None:
        for index in indices:
            start = time.perf_counter()
            await send_request(index)
            latencies.append(1000 * (time.perf_counter() - start))

    child_cpu_start = sum_child_cpu_seconds()
    start, cpu_start = time.perf_counter(), time.process_time()
    await asyncio.gather(*(send_requests() for _ in range(concurrency)))
    rate = count / (time.perf_counter() - start)
    cpu_microseconds = 1e6 * (time.process_time() - cpu_start) / count
    child_microseconds = 1e6 * (sum_child_cpu_seconds() - child_cpu_start) / count
    percentiles = statistics.quantiles(latencies, n=100)
    print(
        f"{label}, concurrency {concurrency}: {rate:.0f}/s, p50 {percentiles[49]:.2f} ms, "
        f"p99 {percentiles[98]:.2f} ms, CPU per request: client {cpu_microseconds:.0f} us, "
        f"all members {child_microseconds:.0f} us",
        flush=True,
    )


async def measure_store(label: str, store: Store, key_count: int) -> None:
    value = random.Random(1).randbytes(6 * 1024)

    def create_key(key: str, data: bytes) -> Awaitable[object]:
        return store.commit([Compare(key, 0)], [Put(key, data)])

    await measure_requests(f"{label} small commit", lambda index: create_key(f"a/{index}", b"1"), 1000, 1)
    await measure_requests(f"{label} small commit", lambda index: create_key(f"b/{index}", b"1"), 10_000, 64)
    await measure_requests(
        f"{label} 6 KiB commit", lambda index: create_key(f"c/{index}", value), key_count, 64
    )
    await measure_requests(f"{label} 6 KiB read", lambda index: store.get(f"c/{index}"), 1000, 1)


async def find_leader_index(cluster: NodeCluster) -> int:
    gateway = EtcdGateway(cluster.configs[0].create_etcd_context())
    statuses = [
        await gateway.send_request(config.etcd_endpoints[0], "maintenance/status", {}, dict)
        for config in cluster.configs
    ]
    await gateway.close()
    return [status["leader"] == status["header"]["member_id"] for status in statuses].index(True)


async def measure_failover(cluster: NodeCluster, fault: str) -> None:
    """Time from the fault until a client of the failed leader has read, committed and watched again."""
    index = await find_leader_index(cluster)
    store = cluster.open_store(cluster.configs[index].etcd_endpoints)
    revision = await wait_until(lambda: store.commit([], [Put("failover", b"")]))
    children = psutil.Process(cluster.processes[index].pid).children()
    member = next(child for child in children if child.name() == "etcd")
    async with aclosing(store.watch("failover", revision - 1)) as watch:
        await anext(watch)
        with print_duration(f"service after leader {fault}"):
            member.suspend() if fault == "pause" else member.kill()
            revision, _ = await asyncio.gather(
                wait_until(lambda: store.commit([], [Put("failover", b"")])),
                wait_until(lambda: store.get_range("failover")),
            )
            while (await anext(watch))[-1].revision < revision:
                pass
    await store.close()
    await cluster.kill_nodes(index)
    with print_duration("node start to voting, as a new member"):
        cluster.start_nodes(index)
        await cluster.wait_for_voters(index)


async def run_benchmark(directory: Path, key_count: int) -> None:
    await measure_store("memory", MemoryStore(), key_count)
    async with create_node_cluster(directory / "cluster") as cluster:
        cluster.start_nodes(0, 1, 2)
        await cluster.wait_for_voters(0, 1, 2)
        await measure_store("etcd", cluster.store, key_count)
        for fault in ("kill", "pause") * 3:
            await measure_failover(cluster, fault)
        with print_duration("clean restart to voting"):
            await cluster.processes[0].stop()
            cluster.start_nodes(0)
            await cluster.wait_for_voters(0)
        await cluster.kill_nodes(0, 1, 2)
        with print_duration("first write after a crash of every node"):
            cluster.start_nodes(0, 1, 2)
            await cluster.write_keys(1)
        await cluster.wait_for_voters(0, 1, 2)
        paths = cluster.configs[0].directory, directory / "backup"
        with print_duration("backup"):
            print(await run_vantra("backup", *paths))
        await cluster.kill_nodes(0, 1, 2)
        for index in range(3):
            cluster.replace_disk(index)
        with print_duration("restore and start"):
            print(await run_vantra("restore", "--credentials=keep", *paths))
            cluster.start_nodes(0, 1, 2)
            await cluster.wait_for_message(0, "restored the backup")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=40_000, help="the number of 6 KiB values")
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(run_benchmark(Path(name), parser.parse_args().keys))
