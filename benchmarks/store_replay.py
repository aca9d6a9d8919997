"""Repeats the writes of simulated sweeps on a real etcd member, and reports its peaks of data and of pages.

The product's compactor runs at the times that `--speed` gives it, so a sweep of days takes minutes.
A paged read is always in progress. Archived maps are left out.
Run it as `python -m benchmarks.store_replay`.
"""

import argparse
import asyncio
import json
import tempfile
from collections import deque
from contextlib import suppress
from itertools import groupby
from pathlib import Path
from unittest.mock import patch

from benchmarks.store_size import ARCHIVE_PREFIX, get_prefix, measure_sweep
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.compaction import SAMPLE_SECONDS, Compactor
from vantra.cluster.local import LocalCluster
from vantra.simulation.scenario import load_scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import CompactedError, Put
from vantra.store.limits import validate_transaction
from vantra.store.memory import MemoryStore
from vantra.store.snapshot_reads import CursorPin

IDLE_SECONDS = 3600  # After each sweep, in plant time.
ENTRY_BYTES = 48  # etcd's revisions and headers, for each value or tombstone.


class DataSize:
    """The bytes of the current entries, and of the replaced ones until their compaction."""

    def __init__(self):
        self._current, self._replaced = {}, deque()

    def apply_operations(self, operations, revision):
        for operation in operations:
            is_put, keys = isinstance(operation, Put), [operation.key]
            if not is_put and operation.is_prefix:
                keys = [key for key in self._current if key.startswith(operation.key)]
            for key in self._current.keys() & keys:
                tombstone_bytes = 0 if is_put else ENTRY_BYTES + len(key)
                self._replaced.append((revision, self._current.pop(key) + tombstone_bytes))
            if is_put:
                self._current[operation.key] = ENTRY_BYTES + len(operation.key) + len(operation.value)

    def apply_compaction(self, revision):
        while self._replaced and self._replaced[0][0] <= revision:
            self._replaced.popleft()

    def count_bytes(self):
        return sum(self._current.values()) + sum(size for _, size in self._replaced)


def record_sweeps(scenario, seed, sweep_count):
    """Return, for each sweep, the plant time and the operations of every committed transaction."""
    sweeps, commit, deployment = [[]], MemoryStore.commit, Deployment(scenario, seed)

    async def commit_and_record(store, compares, operations):
        if revision := await commit(store, compares, operations):
            operations = [x for x in operations if get_prefix(x.key) != ARCHIVE_PREFIX]
            sweeps[-1].append((asyncio.get_running_loop().time(), operations))
        return revision

    async def run_sweeps():
        await deployment.start_hosts()
        for _ in range(sweep_count):
            print(json.dumps({"current_keys": await measure_sweep(deployment)}), flush=True)
            await asyncio.sleep(IDLE_SECONDS)
            sweeps.append([])

    with patch.object(MemoryStore, "commit", commit_and_record):
        run_strictly(deployment.event_loop, run_sweeps())
    return sweeps[:-1]


def merge_transactions(transactions):
    """Merge consecutive transactions, which leaves the order of etcd's entries unchanged."""
    pending = []
    for _, operations in transactions:
        try:
            validate_transaction([], [*pending, *operations])
        except ValueError:
            yield pending
            pending = []
        pending += operations
    yield pending


async def replay_sweeps(cluster, sweeps, loop_count, speed):
    data_size = DataSize()
    store, endpoint = cluster.open_store(), cluster.configs[0].etcd_endpoints[0]
    gateway = EtcdGateway(cluster.configs[0].create_etcd_context())

    async def compact_and_wait(revision):
        data_size.apply_compaction(revision)
        await gateway.send_request(
            endpoint, "kv/compaction", {"revision": revision, "physical": True}, dict, 60
        )

    store.compact, compactor = compact_and_wait, Compactor(store)
    for transactions in sweeps:
        sizes, data_peak = [], 0
        for _, group in groupby(transactions, lambda x: x[0] // (SAMPLE_SECONDS * speed)):
            for operations in merge_transactions(group):
                data_size.apply_operations(operations, await store.commit([], operations))
            data_peak = max(data_peak, data_size.count_bytes())
            await CursorPin().renew(store)
            await gateway.send_request(endpoint, "maintenance/hash", {}, dict, 60)  # This commits the pages.
            sizes.append((await MemberClient(gateway, endpoint).get_status()).db_size_in_use)
            await compactor.sample_revision(sizes[-1])
            with suppress(CompactedError):
                await compactor.compact_history()
        row = {"peak": max(sizes), "median": sorted(sizes)[len(sizes) // 2], "last": sizes[-1]}
        row = {f"{name}_bytes_per_loop": size // loop_count for name, size in row.items()}
        print(json.dumps({"peak_data_bytes_per_loop": data_peak // loop_count, "pages": row}), flush=True)
    await gateway.close()


async def run_benchmark(directory, *arguments):
    with patch("vantra.cluster.local.compact_periodically"):
        async with LocalCluster(directory, node_count=1, worker_count=0) as cluster:
            await replay_sweeps(cluster, *arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="A scenario directory.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sweeps", type=int, default=2)
    parser.add_argument("--speed", type=float, default=40)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    sweeps = record_sweeps(scenario, arguments.seed, arguments.sweeps)
    loop_count = len(scenario.fleet.loops)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory), sweeps, loop_count, arguments.speed))


if __name__ == "__main__":
    main()
