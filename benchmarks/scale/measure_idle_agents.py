"""Measures a worker with many idle agents over TLS: its CPU time, and the sockets that close in stalls.

The node gets the first core of this process, and the load the others. A stall is a SIGSTOP of the worker.
It measures the version that this interpreter imports, and prints one JSON line.
"""

import argparse
import asyncio
import json
import os
import random
import socket
import time
from contextlib import closing, suppress
from pathlib import Path

import psutil
from measure_node_failure import HOST, PLANT_PORT_OFFSET, POLL_SECONDS, Processes, load_environment

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.live.sweep import LiveSweep

SETTLING_SECONDS = 15


async def start_node(processes: Processes, port: int) -> psutil.Process:
    """Return the worker."""
    node_core, *load_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, load_cores)
    processes.run_process("init", f"vantra init cluster --port {port} --host {socket.gethostname()}")
    node_id = processes.start_process("node", "vantra node cluster/node-0 --workers 1", [node_core])
    load_environment("operator")
    async with ApiClient() as client:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            processes.check_exit_codes()
            with suppress(ApiError):
                await client.get("/v1/status")
                return next(
                    x for x in psutil.Process(node_id).children() if "vantra.api.server" in x.cmdline()
                )


def list_sockets(worker: psutil.Process) -> set[str]:
    names = set()
    for path in Path(f"/proc/{worker.pid}/fd").iterdir():
        with suppress(OSError):
            names.add(str(path.readlink()))
    return {name for name in names if name.startswith("socket:")}


async def measure_interval(worker: psutil.Process, seconds: float, stall_seconds: float) -> dict[str, float]:
    """The worker stalls for 40% of the time, in stalls of up to `stall_seconds`."""
    rng, started_at = random.Random(1), time.monotonic()
    cpu_seconds, sockets = sum(worker.cpu_times()[:2]), list_sockets(worker)
    while time.monotonic() < started_at + seconds:
        if duration := rng.uniform(0, stall_seconds):
            worker.suspend()
            await asyncio.sleep(duration)
            worker.resume()
        await asyncio.sleep(1.5 * duration or 1)
    return {
        "cores": round((sum(worker.cpu_times()[:2]) - cpu_seconds) / (time.monotonic() - started_at), 3),
        "closed_sockets": len(sockets - list_sockets(worker)),
    }


async def measure_worker(processes: Processes, arguments: argparse.Namespace) -> dict[str, object]:
    worker, plant_port = await start_node(processes, arguments.port), arguments.port + PLANT_PORT_OFFSET
    processes.run_process("generate", f"vantra scenario generate scenario --loops {arguments.loops} --seed 1")
    processes.run_process("apply", "vantra fleet apply scenario/fleet.json")
    cpu_seconds = sum(worker.cpu_times()[:2])
    processes.start_process(
        "load", f"vantra load start scenario --directory load --port {plant_port} --hosts-per-plant 5"
    )
    async with ApiClient() as client:
        with closing(await PlantGroup.connect((HOST, plant_port))) as plants:
            await LiveSweep(client, plants).wait_for_agents()
    connect_ms = 1000 * (sum(worker.cpu_times()[:2]) - cpu_seconds) / arguments.loops
    await asyncio.sleep(SETTLING_SECONDS)
    result: dict[str, object] = {"connect_cpu_ms": round(connect_ms, 2), "mb": worker.memory_info().rss >> 20}
    for stall_seconds in arguments.stall_seconds:
        result[f"stalls_{stall_seconds:g}"] = await measure_interval(worker, arguments.seconds, stall_seconds)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="A new directory for the cluster and the logs.")
    parser.add_argument("--loops", type=int, default=5000)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--seconds", type=float, default=25.0, help="Of each interval.")
    parser.add_argument("--stall-seconds", type=float, nargs="*", default=[0.0, 0.5, 1.1])
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    os.chdir(arguments.output_directory)
    with closing(Processes()) as processes:
        print(json.dumps(asyncio.run(measure_worker(processes, arguments))))


if __name__ == "__main__":
    main()
