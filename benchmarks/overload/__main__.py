"""Measure stops, reads and sessions of three real nodes in a storm of guardrail violations, or on slow disks.

Run from the repository's root: python -m benchmarks.overload storm|slow-disk
`slow-disk` needs strace, and the permission to trace the benchmark's own etcd processes.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.overload.cluster import NODE_COUNT, Cluster, Read, open_cluster
from benchmarks.overload.plant import Plant

NORMAL_READ_SECONDS = 1.0
RECOVERY_SECONDS = 20.0  # The reads continue for this long after a fault.
CONFIRMATION_TIMEOUT_SECONDS = 60.0


def summarize_reads(reads: list[Read], fault_end: float) -> dict[str, object]:
    slow_ends = [x.end for x in reads if x.seconds > NORMAL_READ_SECONDS or x.status != 200]
    reads = [x for x in reads if x.end - x.seconds < fault_end]
    return {
        "read_statuses": Counter(x.status for x in reads),
        "median_read_seconds": round(statistics.median(x.seconds for x in reads), 3),
        "max_read_seconds": round(max(x.seconds for x in reads), 2),
        "recovery_seconds": round(max([fault_end, *slow_ends]) - fault_end, 1),
    }


async def run_storm(cluster: Cluster, plant: Plant, options: argparse.Namespace) -> dict[str, object]:
    """Every loop but the senders violates its guardrail. The stop comes in the middle of that."""
    result: dict[str, object] = {"senders": sum(plant.state.push_flags)}
    plant.start_violations()
    event_loop, fault_end = asyncio.get_running_loop(), time.monotonic() + options.fault_seconds
    event_loop.call_later(options.fault_seconds, plant.end_violations)
    if options.kill_after_seconds is not None and len(cluster.nodes) == NODE_COUNT:
        event_loop.call_later(options.kill_after_seconds, cluster.kill_node, NODE_COUNT - 1)
    cpu_seconds = cluster.measure_cpu_seconds(0)
    await asyncio.sleep(options.stop_after_seconds)
    stop_id, stop_result = await cluster.measure_stop(CONFIRMATION_TIMEOUT_SECONDS)
    await asyncio.sleep(fault_end + RECOVERY_SECONDS - time.monotonic())
    result |= stop_result | summarize_reads(cluster.reads, fault_end)
    result["node_cpu_seconds"] = round(cluster.measure_cpu_seconds(0) - cpu_seconds, 1)
    status, records = await cluster.send_request("GET", "/v1/amplitudes")
    result["recorded_violations"] = sum(len(x["violations"]) for x in records) if status == 200 else None
    await cluster.send_request("POST", "/v1/stops/release", {"id": stop_id})
    return result


@contextmanager
def delay_flushes(cluster: Cluster, member_count: int, seconds: float) -> Iterator[None]:
    processes = (x for index in range(member_count) for x in cluster.list_processes(index))
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e"]
    command.append(f"inject=fsync,fdatasync:delay_enter={round(seconds * 1e6)}")
    tracers = [subprocess.Popen([*command, "-p", str(x.pid)]) for x in processes if x.name() == "etcd"]
    try:
        yield
        if len(tracers) != member_count or any(tracer.poll() is not None for tracer in tracers):
            raise RuntimeError(f"strace did not trace {member_count} etcd members")
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()


async def run_slow_disk(cluster: Cluster, plant: Plant, options: argparse.Namespace) -> dict[str, object]:
    push_count = sum(plant.state.push_counts)
    with delay_flushes(cluster, options.slow_members, options.fsync_seconds):
        await asyncio.sleep(options.fault_seconds)
        result: dict[str, object] = {"pushes": sum(plant.state.push_counts) - push_count}
        stop_id, stop_result = await cluster.measure_stop(CONFIRMATION_TIMEOUT_SECONDS)
    fault_end = time.monotonic()
    await asyncio.sleep(RECOVERY_SECONDS)
    await cluster.send_request("POST", "/v1/stops/release", {"id": stop_id})
    return result | stop_result | summarize_reads(cluster.reads, fault_end)


async def run_benchmark(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = options.output_directory or Path(name)
        directory.mkdir(exist_ok=True)
        async with open_cluster(directory, options.port, options.workers) as cluster:
            plant = Plant(cluster, options.loops, options.resource_size, options.has_guardrails)
            await plant.start_sweep()
            readers = [asyncio.create_task(cluster.read_status_periodically(x)) for x in cluster.nodes]
            for _ in range(options.repeats):
                await plant.wait_for_pushes()
                cluster.reads.clear()
                connection_count, loss_count = (
                    sum(plant.state.connection_counts),
                    cluster.count_quorum_losses(),
                )
                result = await options.run_fault(cluster, plant, options)
                result["reconnections"] = sum(plant.state.connection_counts) - connection_count
                result["quorum_losses"] = cluster.count_quorum_losses() - loss_count
                print(json.dumps(result), flush=True)
            for reader in readers:
                reader.cancel()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    storm, slow_disk = commands.add_parser("storm"), commands.add_parser("slow-disk")
    for command in (storm, slow_disk):
        command.add_argument("--loops", type=int)
        command.add_argument("--resource-size", type=int)
        command.add_argument("--fault-seconds", type=float)
        command.add_argument("--repeats", type=int, default=1, help="Faults on one cluster.")
        command.add_argument("--workers", type=int, default=1)
        command.add_argument("--port", type=int, default=22000, help="The first of 30 loopback ports.")
        command.add_argument("--output-directory", type=Path, help="Keeps the nodes' logs.")
    storm.add_argument("--stop-after-seconds", type=float, default=15.0)
    storm.add_argument("--kill-after-seconds", type=float, help="Kill a node during the first storm.")
    storm.set_defaults(
        run_fault=run_storm, loops=1000, resource_size=1000, fault_seconds=20.0, has_guardrails=True
    )
    slow_disk.add_argument("--fsync-seconds", type=float, default=0.5)
    slow_disk.add_argument("--slow-members", type=int, default=NODE_COUNT)
    slow_disk.add_argument("--guardrails", dest="has_guardrails", action="store_true")
    slow_disk.set_defaults(run_fault=run_slow_disk, loops=160, resource_size=8, fault_seconds=60.0)
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(run_benchmark(parse_options()))
