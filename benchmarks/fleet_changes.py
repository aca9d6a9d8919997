"""Times changes of single loops in a large fleet, on a local cluster with real etcd.

Requests start at a fixed rate on all nodes in turn, whether or not earlier ones have ended. A third of them
each add a loop, remove one, and edit a guardrail. A request ends once its change is in force. No agent is
connected. With --sweep, every receiver has a state, which the leader reconciles beside the changes.

    python benchmarks/fleet_changes.py --loops 40000 --rate 10
"""

import argparse
import asyncio
import gc
import json
import random
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from vantra.api.client import ApiClient
from vantra.cluster.local import LocalCluster
from vantra.fleet.difference import compute_difference
from vantra.fleet.edits import FleetEdit
from vantra.fleet.model import Fleet
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.store.fleets import FleetRepository
from vantra.store.sweeps import SweepRepository


def draw_edits(fleet, count, rng):
    """Return edits of different loops, and the fleet after all of them."""
    loops, edits = {loop.id: loop for loop in fleet.loops}, []
    for index, loop in enumerate(rng.sample(fleet.loops, count)):
        if index % 3 == 0:
            edit = FleetEdit((replace(loop, id=f"new-{index}"),))
        elif index % 3 == 1:
            edit = FleetEdit(removed_loops=(loop.id,), expected_versions={loop.id: 1})
            del loops[loop.id]
        else:
            channels = (replace(loop.channels[0], max=1e12), *loop.channels[1:])
            edit = FleetEdit((replace(loop, channels=channels),), expected_versions={loop.id: 1})
        loops |= {x.id: x for x in edit.loops}
        edits.append(edit)
    return edits, replace(fleet, loops=tuple(loops.values()))


async def measure_edits(clients, edits, rate):
    started_at = time.perf_counter()

    async def send_edit(index, edit):
        due_at = started_at + index / rate
        await asyncio.sleep(due_at - time.perf_counter())
        update = await clients[index % len(clients)].patch("/v1/fleet", msgspec.json.encode(edit))
        return time.perf_counter() - due_at, update["is_pending"]

    return await asyncio.gather(*(send_edit(index, edit) for index, edit in enumerate(edits)))


async def open_sweep(cluster, client):
    """A paused sweep is opened, and plans no round."""
    await client.post("/v1/sweeps")
    await client.post("/v1/sweeps/pause")
    while not (await SweepRepository(cluster.open_store()).load_control())[0].is_opened:
        await asyncio.sleep(2)


async def run_benchmark(directory, arguments):
    fleet = generate_scenario(GeneratorOptions(loop_count=arguments.loops, seed=arguments.seed)).fleet
    edits, expected = draw_edits(
        fleet, round(arguments.rate * arguments.seconds), random.Random(arguments.seed)
    )
    gc.freeze()
    async with (
        LocalCluster(directory, worker_count=arguments.workers, has_planners=arguments.planners) as cluster,
        AsyncExitStack() as stack,
    ):
        clients = [
            await stack.enter_async_context(ApiClient([endpoint], cluster.operator_credential))
            for endpoint in cluster.endpoints
        ]
        await clients[0].put("/v1/fleet", msgspec.json.encode(fleet))
        for client in clients:  # Each node loads the fleet, and counts its sizes.
            await client.patch("/v1/fleet", {}, dry_run=True)
        if arguments.sweep:
            await open_sweep(cluster, clients[0])
        results = await measure_edits(clients, edits, arguments.rate)
        ended_at, repository = time.perf_counter(), FleetRepository(cluster.open_store())
        while (head := (await repository.load_head())[0]).reconciled_version != head.version:
            await asyncio.sleep(0.2)
        reconciliation_seconds = time.perf_counter() - ended_at
        for client in clients:
            assert compute_difference(
                msgspec.convert(await client.get("/v1/fleet"), Fleet), expected
            ).is_empty
    median, p99, longest = np.percentile([seconds for seconds, _ in results], [50, 99, 100]).round(3)
    figures = {"p50_seconds": median, "p99_seconds": p99, "max_seconds": longest}
    figures |= {"change_count": len(edits), "pending_count": sum(is_pending for _, is_pending in results)}
    print(json.dumps(figures | {"reconciliation_seconds": round(reconciliation_seconds, 1)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=40_000)
    parser.add_argument("--rate", type=float, default=10.0, help="Changes a second.")
    parser.add_argument("--seconds", type=float, default=60.0)
    parser.add_argument("--workers", type=int, default=1, help="For each of the three nodes.")
    parser.add_argument("--planners", action="store_true", help="Add a planner process to each node.")
    parser.add_argument("--sweep", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory) / "cluster", parser.parse_args()))


if __name__ == "__main__":
    main()
