"""Measure latencies, voids and memory in a sweep's first rounds, while the etcd leader's node is paused.

It runs the nodes, each on its own cores, and the load on the remaining cores of this machine. It measures
the version that this interpreter imports, from e847266 on, and prints one JSON line.
"""

import argparse
import asyncio
import json
import os
import shlex
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path
from typing import Any

import psutil
from measure_service import READ_PATH, SCRAPE_TIMEOUT_SECONDS, Buckets, scrape_buckets, summarize_buckets

from vantra.agent.endpoints import parse_endpoints
from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.simulation.live.messages import GetTime, Time
from vantra.simulation.live.plant_group import PlantGroup
from vantra.simulation.live.rpc import ClientConnection
from vantra.simulation.live.sweep import LiveSweep

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
HOST = "127.0.0.1"
PLANT_PORT_OFFSET = 100
POLL_SECONDS = 2.0
RECOVERY_SECONDS = 10.0  # A pause's interval includes this much of the node's return.


def signal_process_tree(process_id: int, send_signal: Callable[[psutil.Process], None]) -> None:
    root = psutil.Process(process_id)
    for process in [root, *root.children(recursive=True)]:
        with suppress(psutil.NoSuchProcess):
            send_signal(process)


class Processes:
    """Python processes, each with the files NAME.out and NAME.log in the working directory."""

    def __init__(self) -> None:
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, command: str, cores: list[int] | None = None) -> int:
        """Return the process id. `command` begins with `vantra` or the name of a script in this directory."""
        program, *options = shlex.split(command)
        target = ["-m", program] if program == "vantra" else [str(SCRIPT_DIRECTORY / program)]
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        with Path(f"{name}.out").open("wb") as output, Path(f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                [*prefix, sys.executable, *target, *options], stdout=output, stderr=log
            )
        self._processes[name] = process
        return process.pid

    def run_process(self, name: str, command: str) -> None:
        self.start_process(name, command)
        self._processes[name].wait()
        self.check_exit_codes()

    def check_exit_codes(self) -> None:
        for name, process in self._processes.items():
            if exit_code := process.poll():
                log = Path(f"{name}.log").read_text()
                raise RuntimeError(f"{name} exited with code {exit_code}:\n{log[-1000:]}")

    def close(self) -> None:
        """Kill the processes and their descendants."""
        while self._processes:
            _, process = self._processes.popitem()
            if process.poll() is None:
                signal_process_tree(process.pid, psutil.Process.kill)
                process.wait()


def read_output(pattern: str) -> list[dict[str, Any]]:
    return [json.loads(x) for path in Path().glob(f"{pattern}.out") for x in path.read_text().splitlines()]


def load_environment(role: str) -> None:
    words = shlex.split(Path(f"cluster/client/{role}.env").read_text(), comments=True)
    os.environ.update(word.split("=", 1) for word in words if "=" in word)


async def start_cluster(processes: Processes, arguments: argparse.Namespace) -> None:
    cores, count = sorted(os.sched_getaffinity(0)), arguments.node_cores
    if len(cores) <= arguments.nodes * count:
        raise SystemExit(f"--node-cores is {count}, which leaves none of {len(cores)} cores for the load")
    os.sched_setaffinity(0, cores[arguments.nodes * count :])
    options = f"--speed {arguments.speed} --port {arguments.port}"
    options += f" --host {arguments.host}" * arguments.nodes
    processes.run_process("init", f"vantra init cluster {options}")
    process_ids = [
        processes.start_process(
            f"node-{index}",
            f"vantra node cluster/node-{index} --workers {arguments.workers}",
            cores[index * count : (index + 1) * count],
        )
        for index in range(arguments.nodes)
    ]
    load_environment("operator")
    for endpoint in parse_endpoints(()):
        async with ApiClient([endpoint]) as client:
            while True:
                await asyncio.sleep(POLL_SECONDS)
                processes.check_exit_codes()
                with suppress(ApiError):
                    await client.get("/v1/status")
                    break
    delays = " ".join(map(str, arguments.delays))
    for index, process_id in enumerate(process_ids):
        processes.start_process(f"usage-{index}", f"monitor_processes.py {process_id} --interval-seconds 2")
        if delays:
            command = f"pause_leader.py cluster/node-{index} {process_id} --delays {delays}"
            processes.start_process(f"pause-{index}", command)


async def start_sweep(processes: Processes, arguments: argparse.Namespace) -> float:
    """Return the Unix time at which the plant time was 0."""
    plant_port = arguments.port + PLANT_PORT_OFFSET
    processes.run_process(
        "generate", f"vantra scenario generate scenario --loops {arguments.loops} --seed {arguments.seed}"
    )
    processes.run_process("apply", "vantra fleet apply scenario/fleet.json")
    processes.start_process(
        "load",
        f"vantra load start scenario --directory load --record-messages --speed {arguments.speed} "
        f"--port {plant_port} --plants {arguments.plants} --hosts-per-plant {arguments.hosts_per_plant}",
    )
    async with ApiClient() as client:
        with closing(await PlantGroup.connect((HOST, plant_port))) as plants:
            sweep = LiveSweep(client, plants)
            await sweep.wait_for_agents()
            await sweep.start_sweep()
    load_environment("reader")
    options = f"--readers {arguments.readers} --processes {arguments.reader_processes}"
    processes.start_process("readers", f"measure_service.py {options} --path {arguments.path}")
    processes.start_process("rounds", "monitor_store.py rounds cluster/node-0")
    with closing(await ClientConnection.connect((HOST, plant_port), POLL_SECONDS)) as connection:
        reply = await connection.send_request(GetTime(), Time)
    return time.time() - reply.time / arguments.speed


def is_finished(arguments: argparse.Namespace) -> bool:
    pause_count = sum(row["end"] + RECOVERY_SECONDS < time.time() for row in read_output("pause-*"))
    round_count = len(read_output("rounds"))
    return bool(round_count >= arguments.rounds if arguments.rounds else pause_count >= len(arguments.delays))


async def sample_histograms(processes: Processes, arguments: argparse.Namespace) -> dict[float, Buckets]:
    """Return the nodes' histograms by Unix time, until the measurement has finished."""
    samples: dict[float, Buckets] = {}
    buckets: Buckets = {}
    async with AsyncExitStack() as resources:
        clients = [
            await resources.enter_async_context(ApiClient([url], timeout_seconds=SCRAPE_TIMEOUT_SECONDS))
            for url in parse_endpoints(())
        ]
        while not is_finished(arguments):
            await asyncio.sleep(POLL_SECONDS)
            processes.check_exit_codes()
            buckets = buckets | await scrape_buckets(clients)
            samples[time.time()] = buckets
    return samples


def summarize_saves(samples: dict[float, Buckets], start: float, end: float) -> dict[str, float]:
    first_time = max((x for x in samples if x <= start), default=min(samples))
    last_time = min((x for x in samples if x >= end), default=max(samples))
    return summarize_buckets(samples[first_time], samples[last_time])["verdict_save"]


def summarize_intervals(rows: list[dict[str, Any]]) -> dict[str, dict[str, float]]:
    """Return the medians over those intervals of measure_service.py that have samples."""
    return {
        name: {key: statistics.median(x[key] for x in intervals) for key in ("count", "p50_ms", "p99_ms")}
        for name in ("lease_grant", "verdict_save", "read")
        if (intervals := [row[name] for row in rows if name in row and row[name]["count"]])
    }


def summarize_analyses(samples: dict[float, Buckets]) -> dict[str, float]:
    """Return the observations per second, in all and per busy core, over the middle 80% of the saves."""
    counts = {end: summarize_saves(samples, min(samples), end)["count"] for end in samples}
    times = [x for x, count in counts.items() if 0.1 < count / max(1, *counts.values()) < 0.9]
    rows = [row for row in read_output("usage-*") if times and times[0] < row["time"] <= times[-1]]
    if not rows:
        return {}
    rate = (counts[times[-1]] - counts[times[0]]) / (times[-1] - times[0])
    node_count = len(list(Path().glob("usage-*.out")))
    node_cores = node_count * statistics.mean(sum(row["cores"].values()) for row in rows)
    detector_cores = node_count * statistics.mean(row["cores"].get("analysis", 0.0) for row in rows)
    return {
        "per_second": round(rate),
        "per_core_second": round(rate / node_cores, 1),
        "detector_ms": round(1000 * detector_cores / rate, 1),
    }


def summarize_memory(rows: list[dict[str, Any]]) -> dict[str, int]:
    """Return the largest sample of any node, by role and in total, and the largest anonymous memory."""
    by_role: dict[str, int] = max((row["megabytes"] for row in rows), key=lambda x: sum(x.values()))
    return by_role | {
        "total": sum(by_role.values()),
        "anonymous": max(x["anonymous_megabytes"] for x in rows),
    }


async def measure_rounds(processes: Processes, arguments: argparse.Namespace) -> dict[str, Any]:
    async with asyncio.timeout(arguments.timeout_seconds):
        await start_cluster(processes, arguments)
        plant_epoch = await start_sweep(processes, arguments)
        started_at = time.time()
        samples = await sample_histograms(processes, arguments)
    processes.close()
    pauses = sorted((row["start"], row["end"] + RECOVERY_SECONDS) for row in read_output("pause-*"))
    intervals = {f"pause_{index + 1}": pause for index, pause in enumerate(pauses)}
    rounds = read_output("rounds")
    result: dict[str, Any] = {
        key: [x[key] for x in rounds] for key in ("experiments", "void_percent", "voids")
    }
    logs = " ".join(map(str, Path("load").glob("*.messages.jsonl")))
    for name, (start, end) in (intervals | {"round": (started_at, max(samples))}).items():
        plant_start, plant_end = ((x - plant_epoch) * arguments.speed for x in (start, end))
        processes.run_process(
            name,
            f"summarize_messages.py {logs} --speed {arguments.speed} --start {plant_start} --end {plant_end}",
        )
        (summary,) = read_output(name)
        result[name] = {
            "interval_seconds": [round(start - started_at), round(end - started_at)],
            **{key: summary[key] for key in ("lease_grant", "lease_release", "unanswered") if key in summary},
            "verdict_save": summarize_saves(samples, start, end),
        }
    first_request_time = plant_epoch + summary["first_request_time"] / arguments.speed
    return result | {
        "first_lease_seconds": round(first_request_time - started_at, 1),
        "median_interval": summarize_intervals(read_output("readers")),
        "analyses": summarize_analyses(samples),
        "peak_megabytes": summarize_memory(read_output("usage-*")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="A new directory for the cluster and the logs.")
    parser.add_argument("--loops", type=int, default=12_000)
    parser.add_argument("--seed", type=int, default=840, help="Of the scenario.")
    parser.add_argument("--speed", type=float, default=40.0)
    parser.add_argument("--readers", type=int, default=30)
    parser.add_argument("--reader-processes", type=int, default=1)
    parser.add_argument("--path", default=READ_PATH, help="The readers' route.")
    parser.add_argument("--rounds", type=int, default=1, help="With 0, end after the last pause.")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--host", default=HOST, help="With this machine's name, the agents use TLS.")
    parser.add_argument("--node-cores", type=int, default=4, help="Of each node.")
    parser.add_argument("--workers", type=int, default=2, help="Of each node.")
    parser.add_argument("--plants", type=int, default=4)
    parser.add_argument("--hosts-per-plant", type=int, default=4)
    parser.add_argument("--port", type=int, default=7400, help="Of the first node.")
    parser.add_argument(
        "--delays", type=float, nargs="*", default=[10.0, 60.0], help="Of the pauses, after the first lease."
    )
    parser.add_argument("--timeout-seconds", type=float, default=600.0)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    os.chdir(arguments.output_directory)
    with closing(Processes()) as processes:
        print(json.dumps(asyncio.run(measure_rounds(processes, arguments))))


if __name__ == "__main__":
    main()
