"""Times the API and the operator commands on a large saved map, on a local cluster with real etcd.

The verdicts are synthetic and no agent is connected, so this measures the read path alone.

    python benchmarks/api_reads.py --loops 40000
"""

import argparse
import asyncio
import gc
import os
import random
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from vantra.api.client import ApiClient
from vantra.cluster.local import LocalCluster
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import Verdict
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.store.receivers import ReceiverRepository

READER_COUNT = 100
THINK_SECONDS = 0.1
PHASE_SECONDS = 10
COUPLED_FRACTION = 0.03
TOKENS_PER_VERDICT = 6


def generate_verdict(rng, sender, loop):
    is_coupled = rng.random() < COUPLED_FRACTION
    sizes = (rng.gauss(0, 1), rng.gauss(0, 1), rng.random(), rng.gauss(0, 1), rng.random(), rng.random())
    tokens = tuple(179 * 10**12 + rng.getrandbits(22) for _ in range(TOKENS_PER_VERDICT))
    p_value, decided_at = 1e-4 if is_coupled else None, 1.79e9 + 7e4 * rng.random()
    identity = (sender, loop.id, is_coupled, rng.choice(loop.channels).id, 0)
    return Verdict(*identity, *sizes, rng.gauss(50, 10), 1.0, p_value, tokens, 1, 0, decided_at)


async def save_map(store, topology, build_verdict=generate_verdict):
    """Return the number of verdicts."""
    repository, rng, loops = ReceiverRepository(store), random.Random(0), iter(topology.loops.values())

    async def save_receivers():
        count = 0
        for loop in loops:
            verdicts = tuple(build_verdict(rng, sender, loop) for sender in topology.list_senders(loop.id))
            state = msgspec.structs.replace(open_pairs(topology, loop.id, None, 0, ()), verdicts=verdicts)
            demand = summarize_demand(topology, state)  # A cancellation rewrites each receiver without one.
            assert await repository.save_receiver(await repository.load_receiver(loop.id), state, demand)
            count += len(verdicts)
        return count

    return sum(await asyncio.gather(*(save_receivers() for _ in range(16))))


async def time_command(cluster, *arguments):
    """Run `vantra` against the first node, and print its wall time."""
    variables = {"VANTRA_ENDPOINTS": cluster.endpoints[0], "VANTRA_CREDENTIAL": cluster.operator_credential}
    start = time.perf_counter()
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "vantra", *arguments),
        env=os.environ | variables,
        cwd=cluster.directory.parent,
        stdout=asyncio.subprocess.DEVNULL,
    )
    assert await process.wait() == 0, arguments
    print(f"{time.perf_counter() - start:7.2f} s  vantra {' '.join(arguments)}", flush=True)


async def measure_readers(cluster, loop_ids, label, background, think_seconds=THINK_SECONDS):
    """Read one loop's couplings at a time until `background` ends. Popularity follows Zipf's law."""
    task, rng, latencies = asyncio.ensure_future(background), random.Random(0), []

    async def run_reader(client):
        while not task.done():
            await asyncio.sleep(rng.uniform(0, 2 * think_seconds))
            loop_id = loop_ids[int(len(loop_ids) ** rng.random()) - 1]
            start = time.perf_counter()
            assert (await client.get("/v1/loop/couplings", id=loop_id))["loop"] == loop_id
            latencies.append(time.perf_counter() - start)

    async with AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(ApiClient([endpoint], cluster.operator_credential))
            for endpoint in cluster.endpoints
        ]
        start = time.perf_counter()
        await asyncio.gather(task, *(run_reader(clients[i % len(clients)]) for i in range(READER_COUNT)))
    rate = len(latencies) / (time.perf_counter() - start)
    median, p99, worst = 1000 * np.percentile(latencies, [50, 99, 100])
    print(f"readers, {label}: {rate:.0f}/s, p50 {median:.1f}, p99 {p99:.1f}, max {worst:.0f} ms", flush=True)


async def measure_interfaces(cluster, topology, verdict_count):
    loop_ids = random.Random(0).sample(list(topology.loops), len(topology.loops))
    await measure_readers(cluster, loop_ids, "paced", asyncio.sleep(PHASE_SECONDS))
    await measure_readers(cluster, loop_ids, "saturating", asyncio.sleep(PHASE_SECONDS), 0)
    for name, expected_line_count in (("map.jsonl", verdict_count), ("map.csv", verdict_count + 1)):
        await measure_readers(cluster, loop_ids, "during it", time_command(cluster, "export", "-o", name))
        path = cluster.directory.parent / name
        with path.open("rb") as file:
            assert sum(1 for _ in file) == expected_line_count
        print(f"{name}: {path.stat().st_size / 1e6:.0f} MB")
        path.unlink()
    resource, members = max(topology.senders_by_resource.items(), key=lambda item: len(item[1]))
    pair = " ".join(members[:2])
    for command in (
        *("export -o map.graphml", "export --coupled-only -o couplings.csv", "map --harmful", "map --json"),
        *(f"loop {members[0]}", f"pair {pair}", f"resource {resource}", "search 1", "status"),
        *("pairs --status undecided", "changes --since 1 --limit 100", f"history {pair}"),
        *("fleet apply fleet.json", "fleet loops", "credentials issue loop --all-loops"),
    ):
        await measure_readers(cluster, loop_ids, "during it", time_command(cluster, *command.split()))


async def run_benchmark(directory, loop_count):
    crowded_resources = (500, 300, 150) if loop_count >= 4000 else ()
    options = GeneratorOptions(loop_count=loop_count, crowded_resources=crowded_resources)
    topology = Topology(generate_scenario(options).fleet)
    (directory / "fleet.json").write_bytes(msgspec.json.encode(topology.fleet))
    gc.freeze()
    async with (
        LocalCluster(directory / "cluster") as cluster,
        ApiClient(cluster.endpoints, cluster.operator_credential) as client,
    ):
        await time_command(cluster, "fleet", "apply", "fleet.json")
        verdict_count = await save_map(cluster.open_store(), topology)
        print(f"{loop_count} loops, {verdict_count} verdicts", flush=True)
        # A cancelled retest archives the map as sweep 1.
        await client.post("/v1/sweeps/retest", {"loops": [next(iter(topology.loops))]})
        await client.post("/v1/sweeps/cancel")
        while not (await client.get("/v1/sweep", id=1))["finished_at"]:
            await asyncio.sleep(0.2)
        await measure_interfaces(cluster, topology, verdict_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=40_000)
    loop_count = parser.parse_args().loops
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), loop_count))


if __name__ == "__main__":
    main()
