"""Run skewed readers during a sweep, and report their latency, the nodes' histograms and the export time.

It reads VANTRA_ENDPOINTS, VANTRA_CREDENTIAL_FILE and VANTRA_CA_FILE, and prints one JSON line per interval.
It ends with a summary when the sweep has finished, or after --max-seconds.
"""

import argparse
import asyncio
import gc
import itertools
import json
import os
import random
import time
from collections import Counter, defaultdict
from contextlib import AsyncExitStack, suppress

import numpy as np
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from vantra.agent.endpoints import load_credential, parse_endpoints
from vantra.api.client import ApiClient
from vantra.api.errors import ApiError

HISTOGRAMS = ("lease_grant", "verdict_save", "event_loop_lag")
READ_TIMEOUT_SECONDS = 5.0
RETRY_SECONDS = 0.05

# Cumulative counts by (endpoint, worker, histogram, upper bound).
Buckets = dict[tuple[str, str, str, float], float]


def summarize_latencies(seconds: list[float]) -> dict[str, float]:
    quantiles = np.quantile(seconds or [0.0], [0.5, 0.99, 1.0]) * 1000
    return {
        "count": len(seconds),
        **dict(zip(("p50_ms", "p99_ms", "max_ms"), quantiles.round(1), strict=True)),
    }


async def run_reader(
    clients: list[ApiClient],
    loop_ids: list[str],
    weights: list[float],
    pause_seconds: float,
    index: int,
    latencies: list[float],
) -> None:
    """A latency includes the attempts that failed. After a failure, the reader uses the next node."""
    rng = random.Random(index)
    while True:
        await asyncio.sleep(rng.uniform(0, 2 * pause_seconds))
        loop_id = rng.choices(loop_ids, cum_weights=weights)[0]
        started_at = time.monotonic()
        while True:
            try:
                await clients[index % len(clients)].get("/v1/loop/couplings", id=loop_id)
                break
            except ApiError as error:
                if error.code != "unavailable":
                    raise
                index += 1
                await asyncio.sleep(RETRY_SECONDS)
        latencies.append(time.monotonic() - started_at)


async def scrape_buckets(clients: list[ApiClient]) -> Buckets:
    prefixes = tuple(f"vantra_{name}_seconds_bucket" for name in HISTOGRAMS)
    buckets: Buckets = {}
    for client in clients:
        with suppress(ApiError):
            text = b"".join([chunk async for chunk in client.stream_body("/metrics")]).decode()
            lines = [line for line in text.splitlines() if line.startswith(prefixes)]
            for family in text_string_to_metric_families("\n".join(lines)):
                for sample in family.samples:
                    name, labels = HISTOGRAMS[prefixes.index(sample.name)], sample.labels
                    buckets[client.endpoints[0], labels["worker"], name, float(labels["le"])] = sample.value
    return buckets


def summarize_buckets(before: Buckets, after: Buckets) -> dict[str, dict[str, float]]:
    """Report each quantile as the upper bound of its bucket."""
    histograms: dict[str, Counter[float]] = defaultdict(Counter)
    for key, count in after.items():
        histograms[key[2]][key[3]] += int(count - before.get(key, 0))
    summary = {}
    for name, counts in histograms.items():
        total = counts[float("inf")]
        summary[name] = {"count": total} | {
            label: 1000 * min(bound for bound, count in counts.items() if count >= quantile * total)
            for label, quantile in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1.0))
        }
    return summary


async def measure_export(client: ApiClient) -> dict[str, float]:
    started_at, row_count, byte_count = time.monotonic(), 0, 0
    async for chunk in client.stream_body("/v1/export"):
        row_count += chunk.count(b"\n")
        byte_count += len(chunk)
    return {"seconds": round(time.monotonic() - started_at, 1), "rows": row_count, "bytes": byte_count}


async def measure_service(
    arguments: argparse.Namespace, any_node: ApiClient, clients: list[ApiClient]
) -> None:
    loop_ids = [loop["id"] for loop in (await any_node.get("/v1/fleet"))["loops"]]
    random.Random(0).shuffle(loop_ids)
    zipf_weights = list(itertools.accumulate(1 / rank for rank in range(1, len(loop_ids) + 1)))
    gc.freeze()
    latencies: list[float] = []
    first_buckets = buckets = await scrape_buckets(clients)
    started_at, sweep = time.monotonic(), {}
    async with asyncio.TaskGroup() as group:
        readers = [
            group.create_task(
                run_reader(clients, loop_ids, zipf_weights, arguments.pause_seconds, index, latencies)
            )
            for index in range(arguments.readers)
        ]
        while not sweep.get("finished_at") and time.monotonic() - started_at < arguments.max_seconds:
            previous_buckets, previous_count = buckets, len(latencies)
            await asyncio.sleep(arguments.interval_seconds)
            buckets = buckets | await scrape_buckets(clients)
            with suppress(ApiError):
                sweep = (await any_node.get("/v1/status"))["sweep"] or {}
            row = {"time": round(time.time()), "read": summarize_latencies(latencies[previous_count:])}
            print(json.dumps(row | summarize_buckets(previous_buckets, buckets)), flush=True)
        export = await measure_export(any_node)
        for reader in readers:
            reader.cancel()
    summary = {"read": summarize_latencies(latencies), "export": export, "sweep": sweep}
    print(json.dumps({"summary": summarize_buckets(first_buckets, buckets) | summary}))


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=100)
    parser.add_argument(
        "--pause-seconds", type=float, default=0.1, help="A reader's mean pause between reads."
    )
    parser.add_argument("--interval-seconds", type=float, default=10.0)
    parser.add_argument("--max-seconds", type=float, default=3 * 3600.0)
    arguments = parser.parse_args()
    endpoints, credential, ca_file = parse_endpoints(()), load_credential(None), os.getenv("VANTRA_CA_FILE")
    any_node = ApiClient(endpoints, credential, ca_file)
    clients = [
        ApiClient([url], credential, ca_file, timeout_seconds=READ_TIMEOUT_SECONDS) for url in endpoints
    ]
    async with AsyncExitStack() as resources:
        for client in (any_node, *clients):
            await resources.enter_async_context(client)
        await measure_service(arguments, any_node, clients)


if __name__ == "__main__":
    uvloop.run(main())
