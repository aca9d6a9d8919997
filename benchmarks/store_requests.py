"""Counts the requests and writes that reach each kind of store in the first rounds of a simulated sweep.

A request is named by the first segments of its keys. The counts are per saved analysis. Time is virtual, so
fewer requests are merged than in a large fleet under load, and heartbeats are left out.
"""

import argparse
import asyncio
import random
from collections import Counter

from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly
from vantra.simulation.virtual.store import StoreClient
from vantra.store.interface import Put

READ_SECONDS = 10


def count_requests(control_data, requests: Counter, puts: Counter) -> None:
    def wrap_method(name, list_keys):
        method = getattr(StoreClient, name)

        async def send_request(client, *arguments, **options):
            store = "control" if client._data is control_data else "group"
            segments = {key.partition("/")[0] for key in list_keys(*arguments)}
            if "cluster" not in segments or name != "commit" or len(segments) > 2:
                requests[store, name, " ".join(sorted(segments))] += 1
            if name == "commit":
                puts.update((store, x.key.partition("/")[0]) for x in arguments[1] if isinstance(x, Put))
            return await method(client, *arguments, **options)

        setattr(StoreClient, name, send_request)

    wrap_method("get", lambda key: [key])
    wrap_method("get_many", list)
    wrap_method("get_range", lambda prefix: [prefix])
    wrap_method("commit", lambda compares, operations: [x.key for x in operations or compares])


async def run_rounds(deployment, requests, puts, analysis_count):
    def count_events(name):
        return sum(node.coordinator.statistics.counters[name] for node in deployment.nodes)

    await deployment.start_hosts()
    await deployment.start_sweep()
    while not count_events("leases_granted"):
        await asyncio.sleep(1)
    requests.clear()
    puts.clear()
    while count_events("observations_analyzed") < analysis_count:
        await asyncio.sleep(60)
    return count_events("observations_analyzed"), count_events("leases_granted")


async def run_readers(deployment, requests, reader_count, is_overloaded):
    """Return the number of queries in `READ_SECONDS`. Each reader stays on one node."""
    await deployment.start_cluster()
    loop_ids, rng, queries = list(deployment.loops), random.Random(0), Counter()

    async def read_loops(node):
        while True:
            await asyncio.sleep(rng.uniform(0, 0.2))
            await deployment.send_request(node, lambda x: x.maps.get_loop_couplings(rng.choice(loop_ids)))
            queries[node.id] += 1

    for node in deployment.nodes if is_overloaded else ():
        node.coordinator.statistics.critical_grant_time = deployment.event_loop.now
    requests.clear()
    tasks = [asyncio.create_task(read_loops(rng.choice(deployment.nodes))) for _ in range(reader_count)]
    await asyncio.sleep(READ_SECONDS)
    for task in tasks:
        task.cancel()
    return queries.total()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=2000)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--readers", type=int, default=0, help="Count per query instead, without a sweep.")
    parser.add_argument("--overloaded", action="store_true", help="Read as after late grants.")
    parser.add_argument("--seed", type=int, default=4301)
    arguments = parser.parse_args()
    scenario = generate_scenario(GeneratorOptions(loop_count=arguments.loops, seed=arguments.seed))
    deployment = Deployment(
        scenario,
        arguments.seed,
        node_count=arguments.nodes,
        group_count=arguments.groups,
        uses_scripted_detector=True,
    )
    requests, puts = Counter(), Counter()
    count_requests(deployment.store.data, requests, puts)
    target_count = 0.9 * arguments.rounds * arguments.loops
    if arguments.readers:
        count = run_strictly(
            deployment.event_loop, run_readers(deployment, requests, arguments.readers, arguments.overloaded)
        )
        print(f"{count} queries in {READ_SECONDS} s")
        puts.clear()
    else:
        count, grant_count = run_strictly(
            deployment.event_loop, run_rounds(deployment, requests, puts, target_count)
        )
        print(f"{count} analyses, {grant_count} grants")
    for title, counts in (("requests", requests), ("puts", puts)):
        for store in ("control", "group"):
            rows = [(x[1:], y / count) for x, y in counts.most_common() if x[0] == store]
            print(f"{store} {title}: {sum(share for _, share in rows):.3f}")
            for names, share in rows:
                if share >= 0.003:
                    print(f"  {share:.3f} {' '.join(names)}")


if __name__ == "__main__":
    main()
