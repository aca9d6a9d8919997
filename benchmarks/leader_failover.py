"""Measures leader failover and the error of service time on etcd.

The coordinators share a process, so their true offsets are known, but they are not told so.
"""

import asyncio
import json
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from vantra.clock import MonotonicClock
from vantra.cluster.local import LocalCluster
from vantra.coordinator.node import Coordinator

FAILOVER_COUNT = 6


async def run_benchmark(directory):
    samples = {"failover_seconds": [], "error_bound_ms": [], "actual_error_ms": []}
    async with LocalCluster(directory, worker_count=0) as cluster, asyncio.TaskGroup() as group:
        tasks = {}
        for index in range(FAILOVER_COUNT + 2):
            store = cluster.open_store(index % 3)
            node = Coordinator(str(index), store, MonotonicClock(), random.Random(), get_unix_time=time.time)
            tasks[node] = group.create_task(node.run())
            await node.wait_until_ready()
            if len(tasks) < 3:
                continue
            (leader,) = (node for node in tasks if node.is_leader)
            for _ in range(30):
                await asyncio.sleep(0.1)
                for follower in tasks.keys() - {leader}:
                    now, error = follower.service_clock.get_time_and_error()
                    samples["actual_error_ms"].append(1000 * abs(now - leader.service_clock.get_time()))
                    samples["error_bound_ms"].append(1000 * error)
            tasks.pop(leader).cancel()
            crashed_at = time.monotonic()
            while not any(node.is_leader for node in tasks):
                await asyncio.sleep(0.01)
            samples["failover_seconds"].append(time.monotonic() - crashed_at)
        for task in tasks.values():
            task.cancel()
    for name, values in samples.items():
        print(json.dumps({"name": name, "median": round(np.median(values), 2), "max": round(max(values), 2)}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(run_benchmark(Path(temporary_directory)))
