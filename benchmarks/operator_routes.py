"""Times the routes and commands for costs, estimates, investigations and dashboards.

It uses one node with real etcd. The map, a week of holds and the findings are synthetic, and one agent is
connected. The map has no evidence, so a retest starts without noise levels, and a diagnosis has no targets.

    python -m benchmarks.operator_routes --loops 40000
"""

import argparse
import asyncio
import gc
import random
import statistics
import tempfile
import time
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.api_reads import generate_verdict, save_map, time_command
from vantra import AsyncAgent
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.cluster.local import LocalCluster
from vantra.fleet.topology import Topology
from vantra.planning.costs.objective_means import encode_means
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.investigations import Finding, ReceiverFindings
from vantra.protocol.records import ObjectiveMeans
from vantra.protocol.sweeps import LoopCost, SweepCost
from vantra.protocol.verdicts import Effect
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.store.investigations import build_findings_write
from vantra.store.rounds import RoundRepository
from vantra.store.sweeps import CostRecord, SweepRepository

HOLDS_PER_LOOP = 15
LOOPS_PER_ROUND = 5000
LOOPS_PER_FINDING = 100
REPEAT_COUNT = 3
MAX_REPEAT_SECONDS = 5.0


def generate_current_verdict(rng, sender, loop):
    """A coupling is 6 noise units of the dry run's assumed plant."""
    verdict = replace(generate_verdict(rng, sender, loop), decided_at=time.time())
    effect = Effect(verdict.channel, 0, rng.choice((-3.0, 3.0)), 0.25, verdict.baseline)
    return replace(verdict, effect=effect.effect, effects=(effect,)) if verdict.coupled else verdict


async def save_history(store, topology, now):
    rng, loops, round_id = random.Random(0), list(topology.loops.values()), 10**6
    for index in range(HOLDS_PER_LOOP):
        end = now - 3600 * (HOLDS_PER_LOOP - index)
        for start in range(0, len(loops), LOOPS_PER_ROUND):
            usage = {}
            for loop in loops[start : start + LOOPS_PER_ROUND]:
                means = {x.id: ObjectiveMeans(100.0, rng.gauss(101, 1), 900.0) for x in loop.channels}
                usage[loop.id] = LoopUsage(end, 1200.0, 4, objective_means=encode_means(loop, means))
            await RoundRepository(store).finish_round(
                RoundUsage(round_id := round_id + 1, 1, end, loops=usage)
            )
    cost = SweepCost(15 * 3600.0, dict.fromkeys(topology.loops, LoopCost(HOLDS_PER_LOOP * 1200.0, 60)))
    await SweepRepository(store).save_cost(CostRecord(1, 1, cost), [])
    for loop in loops[::LOOPS_PER_FINDING]:
        senders = (topology.list_senders(loop.id)[0],)
        finding = Finding(
            1, senders, loop.id, loop.channels[0].id, "", "hold", "mean", 4.0, {}, {}, 1e-4, now
        )
        await store.commit([], [build_findings_write(ReceiverFindings(loop.id, 1, (finding,)))])


async def time_request(label, send_request):
    """Print the first request's time, which fills the caches, and the median of the later ones."""
    seconds = []
    while len(seconds) < 2 or (len(seconds) <= REPEAT_COUNT and sum(seconds) < MAX_REPEAT_SECONDS):
        start = time.perf_counter()
        await send_request()
        seconds.append(time.perf_counter() - start)
    print(f"{seconds[0]:7.3f} s, then {statistics.median(seconds[1:]):7.3f} s  {label}", flush=True)


async def measure_routes(cluster, client, topology):
    coupling = (await client.get("/v1/couplings", harmful="true", limit=1))["items"][0]
    sender, receiver = coupling["sender"], coupling["receiver"]
    loop = topology.loops[receiver]

    async def time_read(path, **query):
        async def read_body():
            async for _ in client.stream_body(path, **query):
                pass

        await time_request(f"GET {path} {' '.join(query)}", read_body)

    async def time_post(label, path, body):
        await time_request(f"POST {path} {label}", lambda: client.post(path, body))

    await time_read("/v1/costs", loop=receiver)
    await time_read("/v1/costs", owner=loop.owner)
    await time_read("/v1/costs")
    await time_read("/v1/costs/owners")
    await time_read("/v1/harms", loop=receiver)
    await time_post("sweep", "/v1/sweeps/estimate", {})
    await time_post("pair", "/v1/sweeps/estimate", {"scope": {"pairs": [[sender, receiver]]}})
    await time_post("loop", "/v1/sweeps/estimate", {"scope": {"loops": [receiver]}})
    await time_post("resource", "/v1/sweeps/estimate", {"scope": {"resources": loop.resources[:1]}})
    await time_post("sender", "/v1/diagnoses/plan", {"senders": [sender]})
    await time_post("all", "/v1/diagnoses/plan", {})
    await time_post("", "/v1/investigations/plan", {"loop": receiver})
    await client.put("/v1/schedule", {"weekly_hold_budget_seconds": 86400})
    await time_read("/v1/sweeps/budgets")
    await time_read("/v1/findings")
    await time_read("/v1/findings", loop=receiver)
    await time_read("/v1/export", findings="true", format="csv")
    await time_read("/v1/screening")
    await time_read("/v1/sweeps")
    await time_read("/metrics/loops", loop=receiver)
    await time_read("/metrics/loops", shard_count=len(topology.loops) // 1800 + 1)
    async with AsyncAgent(
        receiver,
        cluster.endpoints,
        apply=lambda _: None,
        read=dict,
        credential=cluster.issue_credential(Role.LOOP, receiver),
        state_directory=cluster.directory / "agent",
    ):
        while not (await client.get("/v1/status"))["online_loop_count"]:
            await asyncio.sleep(0.2)
        await time_post("", "/v1/investigations", {"loop": receiver})
        await time_read("/v1/investigation", id=1)
        await time_read("/v1/investigations")
        for command in (
            "costs",
            "costs --by-owner",
            "findings",
            "export --findings",
            "investigation list",
            "investigation show 1",
            "investigation cancel 1",
            f"investigate {receiver} --dry-run",
            f"sweep retest --pair {sender}:{receiver} --dry-run",
            f"diagnose {sender} --dry-run",
            "sweep start --dry-run",
            "sweep list",
        ):
            await time_command(cluster, *command.split())


async def run_benchmark(directory, loop_count):
    topology = Topology(generate_scenario(GeneratorOptions(loop_count=loop_count)).fleet)
    gc.freeze()
    async with (
        LocalCluster(directory / "cluster", node_count=1) as cluster,
        ApiClient(cluster.endpoints, cluster.operator_credential, timeout_seconds=300) as client,
    ):
        await client.put("/v1/fleet", topology.fleet)
        store = cluster.open_store()
        verdict_count = await save_map(store, topology, generate_current_verdict)
        print(f"{loop_count} loops, {verdict_count} verdicts", flush=True)
        await save_history(store, topology, (await client.get("/v1/status"))["time"])
        await measure_routes(cluster, client, topology)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=40_000)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), parser.parse_args().loops))


if __name__ == "__main__":
    main()
