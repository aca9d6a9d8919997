"""Measure opening, archiving, history and reads of a large map on a real etcd cluster.

This process runs the leader, which opens and archives real sweeps. The verdicts are synthetic,
with random sizes, because no agent runs. Reads call `MapReader` directly and encode the result as JSON.
"""

import argparse
import asyncio
import gc
import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
import uvloop
from msgspec.structs import replace

from vantra.api.server import GC_THRESHOLDS, THREAD_SWITCH_SECONDS
from vantra.clock import MonotonicClock
from vantra.cluster.config import create_mutual_context
from vantra.cluster.local import LocalCluster
from vantra.coordinator.node import Coordinator
from vantra.detection.analysis import compile_detector
from vantra.detection.ledger import Ledger
from vantra.detection.model.responses import LagRange
from vantra.detection.receiver import summarize_demand
from vantra.planning.rounds.planner import compile_planner
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import CouplingFilter
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.store.etcd import EtcdStore
from vantra.store.history import HistoryRecord, build_history_put
from vantra.store.interface import Compare
from vantra.store.mirror import iterate_pages

COUPLED_FRACTION = 0.03
WEEK_SECONDS = 7 * 86400


@asynccontextmanager
async def measure_stage(name):
    """Print the stage's duration, and the longest time for which the event loop was blocked."""
    delays = [0.0]

    async def sample_delays():
        while True:
            start = time.perf_counter()
            await asyncio.sleep(0.005)
            delays.append(time.perf_counter() - start - 0.005)

    sampler, start, cpu_start = asyncio.create_task(sample_delays()), time.perf_counter(), time.process_time()
    yield
    sampler.cancel()
    seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
    print(
        f"{name:<32}{seconds:7.2f} s, CPU {cpu_seconds:6.2f} s, longest block {max(delays):.2f} s", flush=True
    )


async def measure_reads(name, count, read):
    latencies = []
    for _ in range(count):
        start = time.perf_counter()
        msgspec.json.encode(await read())
        latencies.append(1000 * (time.perf_counter() - start))
    first = latencies[0]
    latencies.sort()
    median, p99 = latencies[count // 2], latencies[(count - 1) * 99 // 100]
    print(f"{name:<32}median {median:.1f} ms, p99 {p99:.1f} ms, first {first:.1f} ms", flush=True)


def generate_verdict(rng, topology, state, sender):
    channel = rng.choice(topology.loops[state.receiver].channels).id
    is_coupled, sizes = rng.random() < COUPLED_FRACTION, [rng.gauss(0, 1) for _ in range(6)]
    tokens = tuple(sorted(2**47 + state.sweep_id * 10**7 + rng.randrange(10**7) for _ in range(4)))
    head = (sender, state.receiver, is_coupled, channel, 0, *sizes, rng.uniform(10, 900), 1.0)
    return Verdict(*head, rng.random(), tokens, state.version + 1, state.sweep_id, rng.uniform(1.7e9, 1.8e9))


async def decide_all_pairs(node, rng):
    topology, receivers = node.fleets.topology, node.receivers
    loop_ids = iter(topology.loops)

    async def decide_receivers():
        for loop_id in loop_ids:
            stored = await receivers.load_receiver(loop_id)
            verdicts = tuple(
                generate_verdict(rng, topology, stored.state, x) for x in stored.state.open_senders
            )
            state = replace(
                stored.state, verdicts=verdicts, open_senders=(), version=stored.state.version + 1
            )
            # A lag policy would reopen each pair with an uncleared test, and no agent runs to close it.
            ledger = Ledger(topology, state)
            for channel in ledger.channels:
                channel.tests["cleared"] = ~LagRange(0)
            state = ledger.store_evidence(state)
            assert await receivers.save_receiver(stored, state, summarize_demand(topology, state))

    await asyncio.gather(*(decide_receivers() for _ in range(32)))


async def run_sweep(node, rng):
    async with measure_stage("open a sweep"):
        sweep = await node.sweeps.start_sweep()
        await node.sweeps.pause_sweep()
        while not (await node.sweeps.repository.load_control())[0].is_opened:
            await asyncio.sleep(0.1)
    await decide_all_pairs(node, rng)
    async with measure_stage("complete and archive it"):
        await node.sweeps.resume_sweep()
        return await node.sweeps.wait_until_finished(sweep.id)


async def measure_queries(node, rng, pair_count):
    maps, topology = node.maps, node.fleets.topology
    loop_ids = list(topology.loops)
    resource = max(topology.senders_by_resource, key=lambda x: len(topology.senders_by_resource[x]))
    members = topology.senders_by_resource[resource]
    print(f"{len(loop_ids):,} loops, {pair_count:,} pairs, largest resource {len(members)}")
    await measure_reads("archived pair", 200, lambda: maps.get_pair(*rng.sample(members, 2), sweep_id=1))
    async with measure_stage("load an archived map"):
        await maps.get_loop_couplings(loop_ids[0], sweep_id=2)
    for name, count, read in (
        ("loop's couplings", 2000, lambda: maps.get_loop_couplings(rng.choice(loop_ids))),
        ("  on the largest resource", 500, lambda: maps.get_loop_couplings(rng.choice(members))),
        ("  in an archived map", 500, lambda: maps.get_loop_couplings(rng.choice(loop_ids), sweep_id=1)),
        ("100 ranked harmful couplings", 200, lambda: maps.list_couplings(CouplingFilter(harmful=True))),
        ("pair", 200, lambda: maps.get_pair(*rng.sample(members, 2))),
        ("loop's pairs", 200, lambda: maps.get_loop_pairs(rng.choice(loop_ids))),
        ("largest matrix", 10, lambda: maps.get_resource_matrix(resource)),
        ("search", 200, lambda: maps.search_fleet(rng.choice(loop_ids)[:-2])),
        ("status", 200, node.sweeps.get_status),
        ("changes (all couplings differ)", 10, lambda: maps.list_changes(1)),
    ):
        await measure_reads(name, count, read)
    async with measure_stage("export as JSON Lines"):
        encoder, row_count = msgspec.json.Encoder(), 0
        async for batch in maps.export_verdicts():
            row_count += encoder.encode_lines(batch).count(b"\n")
    assert row_count == pair_count


async def measure_history(node, sweep):
    """Archive the last map again for each remaining week of a year, and print the stored bytes."""
    store, archive = node.store, await node.snapshots.encode_archive()
    for sweep_id in range(sweep.id + 1, 53):
        await node.history.save_archive(sweep_id, archive, [])
        later = replace(sweep, id=sweep_id, started_at=sweep.started_at + sweep_id * WEEK_SECONDS)
        await store.commit(
            [], [build_history_put(HistoryRecord(later, sum(map(len, archive)), len(archive)))]
        )
    assert len(await node.history.delete_expired_sweeps(Compare("absent", 0))) == 52
    byte_counts = Counter()
    async for page in iterate_pages(store, "", page_size=64):
        for entry in page.entries:
            prefix = entry.key.removeprefix("chunks/").replace("%2F", "/").partition("/")[0]
            byte_counts[prefix] += len(entry.key) + len(entry.value)
    print(", ".join(f"{prefix}/ {count / 1e6:.1f} MB" for prefix, count in byte_counts.most_common(6)))


async def take_leadership(cluster, node):
    for coordinator in cluster.coordinators:
        coordinator.pause()
    while not node.is_leader:
        await asyncio.sleep(0.1)
    for coordinator in cluster.coordinators:
        coordinator.resume()


async def run_benchmark(arguments, directory):
    options = GeneratorOptions(arguments.loops, seed=1, crowded_resources=tuple(arguments.crowded_resources))
    fleet, rng = generate_scenario(options).fleet, random.Random(1)
    async with (
        LocalCluster(directory, worker_count=arguments.workers) as cluster,
        asyncio.TaskGroup() as group,
    ):
        store = EtcdStore(cluster.configs[0].etcd_endpoints, create_mutual_context(cluster.configs[0].tls))
        node = Coordinator(
            "node", store, MonotonicClock(), rng, get_unix_time=time.time, run_blocking=asyncio.to_thread
        )
        task = group.create_task(node.run())
        await take_leadership(cluster, node)
        async with measure_stage("apply the fleet"):
            await node.fleets.apply_fleet(fleet)
        await run_sweep(node, rng)
        sweep = await run_sweep(node, rng)
        await measure_queries(node, rng, sweep.progress.pair_count)
        await measure_history(node, sweep)
        task.cancel()
        await asyncio.wait([task])
        await store.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=40_000)
    parser.add_argument("--crowded-resources", type=int, nargs="*", default=[500], metavar="MEMBERS")
    parser.add_argument("--workers", type=int, default=1, help="Further coordinators on each of 3 nodes.")
    arguments = parser.parse_args()
    compile_detector()
    compile_planner()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    sys.setswitchinterval(THREAD_SWITCH_SECONDS)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(arguments, Path(directory)))


if __name__ == "__main__":
    main()
