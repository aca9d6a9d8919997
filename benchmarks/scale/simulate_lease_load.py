"""Counts the store requests and the voids of a large fleet's first round, in virtual time, as at `--speed`.

The detector is scripted. The store's latency is log-normal, changes every 0.2 s, and does not depend on its
load. The delays for merging requests, which are real seconds, are multiplied by the speed.
"""

import argparse
import asyncio
import contextlib
import json
import random
import sys
from collections import Counter

from vantra.protocol.messages import ReleaseLease
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly
from vantra.simulation.virtual.store import StoreClient
from vantra.store.leases import LEASE_PREFIX, SENDER_LOCK_PREFIX

SCALED_CONSTANTS = {
    "vantra.coordinator.safety.leases": ("RENEWAL_INTERVAL_SECONDS",),
    "vantra.coordinator.safety.lease_batches": ("RELEASE_DELAY_SECONDS", "UPDATE_DELAY_SECONDS"),
    "vantra.coordinator.analysis.observations": ("PROGRESS_INTERVAL_SECONDS", "REPORT_INTERVAL_SECONDS"),
    "vantra.coordinator.sessions.session": ("ACQUIRE_SPREAD_SECONDS_PER_LOOP", "SHORT_TRIAL_SECONDS"),
    "vantra.store.batching": ("PACED_INTERVAL_SECONDS",),
    "vantra.agent.push": ("MIN_RETRY_SECONDS",),
}
SPREAD_LOOP_COUNT = 40_000  # The acquires are spread as in a fleet of this size.
LATENCY_SIGMA = 0.7
LATENCY_INTERVAL_SECONDS = 0.2


def scale_constants(speed: float, loop_count: int) -> None:
    for module_name, names in SCALED_CONSTANTS.items():
        for name in names:
            if hasattr(module := sys.modules.get(module_name), name):  # An older commit lacks some.
                factor = SPREAD_LOOP_COUNT / loop_count if name.endswith("PER_LOOP") else 1
                setattr(module, name, getattr(module, name) * speed * factor)


def delay_requests(median_seconds: float, speed: float, seed: int, counts: Counter[str]) -> None:
    """Delay the requests that concern leases. As in a Raft log, they take effect in their order."""
    event_loop, last_time = asyncio.get_running_loop(), 0.0

    def compute_delay() -> float:
        nonlocal last_time
        rng = random.Random(f"{seed}/{event_loop.time() // (speed * LATENCY_INTERVAL_SECONDS)}")
        seconds = median_seconds * speed * rng.lognormvariate(0, LATENCY_SIGMA)
        last_time = max(last_time + 0.005, event_loop.time() + seconds)
        return last_time - event_loop.time()

    def wrap_method(method, classify_request):
        async def send_request(client, *arguments, **options):
            if not (kind := classify_request(*arguments)):
                return await method(client, *arguments, **options)
            await asyncio.sleep(compute_delay())
            result = await method(client, *arguments, **options)
            counts[f"failed_{kind}" if result is None else kind] += 1
            return result

        return send_request

    def classify_commit(compares, operations):
        if any(x.key.startswith(SENDER_LOCK_PREFIX) for x in compares):
            return "grants"
        return "updates" if any(x.key.startswith(LEASE_PREFIX) for x in operations) else None

    def classify_read(keys):
        return "reads" if any(x.startswith((LEASE_PREFIX, "incarnation/")) for x in keys) else None

    StoreClient.commit = wrap_method(StoreClient.commit, classify_commit)
    StoreClient.get_many = wrap_method(StoreClient.get_many, classify_read)
    StoreClient.get = wrap_method(StoreClient.get, lambda key: classify_read([key]))


async def measure_round(deployment: Deployment, arguments: argparse.Namespace) -> dict[str, object]:
    counts, releases, rng = Counter[str](), {}, random.Random(1)

    def record_release(_, message):
        if isinstance(message, ReleaseLease):
            releases[message.experiment_id] = message.void_reason or "completed"

    await deployment.start_hosts()
    for connection in deployment.network.connections:
        connection._latency = arguments.agent_ms / 1000 * arguments.speed * rng.lognormvariate(0, 0.5)
    await asyncio.sleep(60)
    deployment.network.message_listeners.append(record_release)
    await deployment.start_sweep()
    delay_requests(arguments.store_ms / 1000, arguments.speed, arguments.seed, counts)
    while not (rounds := list(deployment.nodes[0].coordinator.rounds.rounds.values())):
        await asyncio.sleep(1)
    experiments = rounds[0].index.plan.experiments
    while len(releases) < len(experiments):
        await asyncio.sleep(1)
    return {
        "experiments": len(releases),
        "outcomes": Counter(releases.values()),
        "requests_per_experiment": {
            x: round(count / len(releases), 2) for x, count in sorted(counts.items())
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=7)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--speed", type=float, default=40.0)
    parser.add_argument("--store-ms", type=float, default=40.0, help="The median latency of a request.")
    parser.add_argument("--agent-ms", type=float, default=20.0, help="The median delay of a message.")
    arguments = parser.parse_args()
    scale_constants(arguments.speed, arguments.loops)
    scenario = generate_scenario(GeneratorOptions(arguments.loops, arguments.seed))
    deployment = Deployment(
        scenario,
        arguments.seed,
        node_count=arguments.workers,
        group_count=1,
        uses_scripted_detector=True,
        batches_reads=True,
    )
    with contextlib.closing(deployment):
        print(json.dumps(run_strictly(deployment.event_loop, measure_round(deployment, arguments))))


if __name__ == "__main__":
    main()
