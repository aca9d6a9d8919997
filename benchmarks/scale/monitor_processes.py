"""Print the CPU and memory use of a process's descendants as JSON lines, grouped by role.

Memory is the proportional set size (Linux only), which includes the mapped database of etcd.
The anonymous memory excludes it and other files, which the kernel can reclaim.
"""

import argparse
import json
import time
from collections import defaultdict
from contextlib import suppress

import psutil

ROLES = {
    "api.server": "worker",
    "multiprocessing": "analysis",
    "plant_server": "plant",
    "tuner_host": "tuners",
    "--data-dir=": "etcd",
}


def get_role(process: psutil.Process) -> str:
    command = " ".join(process.cmdline())
    return next((role for marker, role in ROLES.items() if marker in command), "other")


def sample_processes(root: psutil.Process) -> dict[int, tuple[str, float, int, int]]:
    """Return the role, CPU seconds, resident bytes and anonymous bytes of each process, by process id."""
    samples = {}
    for process in (root, *root.children(recursive=True)):
        with suppress(psutil.Error):
            memory = process.memory_full_info()
            samples[process.pid] = (
                get_role(process),
                sum(process.cpu_times()[:2]),
                memory.pss,
                memory.rss - memory.shared,
            )
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "process_id", type=int, help="Of `vantra node`, `vantra load start` or `vantra demo`."
    )
    parser.add_argument("--interval-seconds", type=float, default=10.0)
    arguments = parser.parse_args()
    root = psutil.Process(arguments.process_id)
    previous, previous_time = sample_processes(root), time.monotonic()
    with suppress(psutil.NoSuchProcess):
        while root.status() != psutil.STATUS_ZOMBIE:
            time.sleep(arguments.interval_seconds)
            current, now = sample_processes(root), time.monotonic()
            cores, megabytes = defaultdict(list), defaultdict(int)
            for process_id, (role, cpu_seconds, resident_bytes, _) in current.items():
                previous_seconds = previous.get(process_id, current[process_id])[1]
                cores[role].append((cpu_seconds - previous_seconds) / (now - previous_time))
                megabytes[role] += resident_bytes // 10**6
            row = {
                "anonymous_megabytes": sum(sample[3] for sample in current.values()) // 10**6,
                "time": round(time.time(), 1),
                "cores": {role: round(sum(values), 2) for role, values in cores.items()},
                "busiest_process": {role: round(max(values), 2) for role, values in cores.items()},
                "megabytes": megabytes,
            }
            print(json.dumps(row), flush=True)
            previous, previous_time = current, now


if __name__ == "__main__":
    main()
