"""Print what the threads of a process and its descendants did, as one JSON line per interval (Linux only).

The seconds on a core and in a run queue are the kernel's counters. The seconds on disk are sampled: a thread
is on disk while it is in uninterruptible sleep. All counters of a process are totals since its start.
"""

import argparse
import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from monitor_processes import get_role

SAMPLE_SECONDS = 0.1
NANOSECONDS_PER_SECOND = 1e9


def list_thread_directories(process: psutil.Process) -> list[Path]:
    try:
        return list(Path(f"/proc/{process.pid}/task").iterdir())
    except OSError:
        return []


def read_state(thread_directory: Path) -> str:
    try:
        return (thread_directory / "stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "X"


def read_counters(process: psutil.Process) -> dict[str, Any]:
    queue_nanoseconds = 0
    for directory in list_thread_directories(process):
        with suppress(OSError):
            queue_nanoseconds += int((directory / "schedstat").read_text().split()[1])
    times = process.cpu_times()
    return {
        "role": get_role(process),
        "user_seconds": times.user,
        "system_seconds": times.system,
        "queue_seconds": round(queue_nanoseconds / NANOSECONDS_PER_SECOND, 3),
        "written_bytes": process.io_counters().write_bytes,
    }


def read_sent_bytes(process: psutil.Process) -> dict[str, int]:
    """Return the bytes sent by each interface of the process's network namespace."""
    rows = (line.split() for line in Path(f"/proc/{process.pid}/net/dev").read_text().splitlines()[2:])
    return {row[0].rstrip(":"): int(row[9]) for row in rows}


def sample_interval(root: psutil.Process, seconds: float) -> dict[str, Any]:
    """In `states`, a sample counts as `running` if any thread is runnable, else as `disk` or `sleeping`."""
    processes = [root, *root.children(recursive=True)]
    directories = [x for process in processes for x in list_thread_directories(process)]
    states: Counter[str] = Counter()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(SAMPLE_SECONDS)
        codes = {read_state(directory) for directory in directories}
        states["running" if "R" in codes else "disk" if "D" in codes else "sleeping"] += 1
    counters = {}
    for process in processes:
        with suppress(psutil.Error):
            counters[process.pid] = read_counters(process)
    return {
        "time": round(time.time(), 2),
        "states": states,
        "sent_bytes": read_sent_bytes(root),
        "processes": counters,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int, help="Of `vantra node` or `vantra load start`.")
    parser.add_argument("--interval-seconds", type=float, default=2.0)
    arguments = parser.parse_args()
    root = psutil.Process(arguments.process_id)
    with suppress(psutil.NoSuchProcess, FileNotFoundError):
        while root.status() != psutil.STATUS_ZOMBIE:
            print(json.dumps(sample_interval(root, arguments.interval_seconds)), flush=True)


if __name__ == "__main__":
    main()
