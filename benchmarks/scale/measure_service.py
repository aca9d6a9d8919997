"""Run skewed readers during a sweep, and report their latency, the nodes' histograms and the export time.

It reads VANTRA_ENDPOINTS, VANTRA_CREDENTIAL_FILE and VANTRA_CA_FILE, and prints one JSON line per interval.
It ends with a summary when the sweep has finished, or after --max-seconds.
"""

import argparse
import asyncio
import gc
import itertools
import json
import multiprocessing
import random
import time
from collections import Counter, defaultdict, deque
from contextlib import AsyncExitStack, ExitStack, suppress

import numpy as np
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from vantra.agent.endpoints import parse_endpoints
from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.coordinator.child_process import bind_to_parent

HISTOGRAMS = ("lease_grant", "verdict_save", "event_loop_lag", "http_request")
READ_PATH = "/v1/loop/couplings"
SCRAPE_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 0.05
REPORT_SECONDS = 0.5

# Cumulative counts by (endpoint, worker, histogram, upper bound).
Buckets = dict[tuple[str, str, str, float], float]


def summarize_latencies(seconds: list[float]) -> dict[str, float]:
    quantiles = np.quantile(seconds or [0.0], [0.5, 0.99, 1.0]) * 1000
    return {
        "count": len(seconds),
        **dict(zip(("p50_ms", "p99_ms", "max_ms"), quantiles.round(1), strict=True)),
    }


async def run_reader(
    loop_ids: list[str],
    weights: list[float],
    arguments: argparse.Namespace,
    index: int,
    latencies: list[float],
) -> None:
    """A latency includes the client's failover, and repetitions while no node answers."""
    rng, endpoints = random.Random(index), deque(parse_endpoints(()))
    endpoints.rotate(index)
    async with ApiClient(list(endpoints)) as client:
        while True:
            await asyncio.sleep(rng.uniform(0, 2 * arguments.pause_seconds))
            loop_id = rng.choices(loop_ids, cum_weights=weights)[0]
            started_at = time.monotonic()
            while True:
                try:
                    await client.get(arguments.path, id=loop_id)
                    break
                except ApiError as error:
                    if error.code == "not_found":  # The loop has left the fleet.
                        break
                    if error.code not in ("unavailable", "too_many_requests"):
                        raise
                    await asyncio.sleep(RETRY_SECONDS)
            latencies.append(time.monotonic() - started_at)


def run_reader_process(
    loop_ids: list[str],
    arguments: argparse.Namespace,
    indexes: range,
    queue: "multiprocessing.Queue[list[float]]",
) -> None:
    """Readers have their own processes, so that they wait neither for each other nor for a scrape."""
    bind_to_parent()
    zipf_weights = list(itertools.accumulate(1 / rank for rank in range(1, len(loop_ids) + 1)))
    latencies: list[float] = []
    gc.freeze()

    async def run_readers() -> None:
        async with asyncio.TaskGroup() as group:
            for index in indexes:
                group.create_task(run_reader(loop_ids, zipf_weights, arguments, index, latencies))
            while True:
                await asyncio.sleep(REPORT_SECONDS)
                queue.put(latencies.copy())
                latencies.clear()

    uvloop.run(run_readers())


async def scrape_buckets(clients: list[ApiClient]) -> Buckets:
    prefixes = tuple(f"vantra_{name}_seconds_bucket" for name in HISTOGRAMS)
    buckets: Buckets = {}
    for client in clients:
        with suppress(ApiError):
            text = b"".join([chunk async for chunk in client.stream_body("/metrics")]).decode()
            lines = [
                line
                for line in text.splitlines()
                if line.startswith(prefixes) and ("route=" not in line or READ_PATH in line)
            ]
            for family in text_string_to_metric_families("\n".join(lines)):
                for sample in family.samples:
                    name, labels = HISTOGRAMS[prefixes.index(sample.name)], sample.labels
                    buckets[client.endpoints[0], labels["worker"], name, float(labels["le"])] = sample.value
    return buckets


def summarize_buckets(before: Buckets, after: Buckets) -> dict[str, dict[str, float]]:
    """Report each quantile as the upper bound of its bucket."""
    histograms: dict[str, Counter[float]] = defaultdict(Counter)
    for key, count in after.items():
        total_key = (*key[:3], float("inf"))
        has_restarted = after[total_key] < before.get(total_key, 0)
        histograms[key[2]][key[3]] += int(count - (0 if has_restarted else before.get(key, 0)))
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
    while not (loop_ids := [loop["id"] for loop in (await any_node.get("/v1/fleet"))["loops"]]):
        await asyncio.sleep(SCRAPE_TIMEOUT_SECONDS)  # `vantra load sweep --scenario` applies the fleet.
    random.Random(0).shuffle(loop_ids)
    context, process_count = multiprocessing.get_context("spawn"), arguments.processes
    queue = context.Queue()
    readers = [
        context.Process(
            target=run_reader_process,
            args=(loop_ids, arguments, range(index, arguments.readers, process_count), queue),
        )
        for index in range(process_count)
    ]
    latencies: list[float] = []

    def collect_latencies() -> dict[str, float]:
        if not all(reader.is_alive() for reader in readers):
            raise RuntimeError("a reader process has failed")
        previous_count = len(latencies)
        while not queue.empty():
            latencies.extend(queue.get())
        return summarize_latencies(latencies[previous_count:])

    first_buckets = buckets = await scrape_buckets(clients)
    started_at, sweep = time.monotonic(), {}
    with ExitStack() as cleanup:
        for reader in readers:
            reader.start()
            cleanup.callback(reader.kill)
        while not sweep.get("finished_at") and time.monotonic() - started_at < arguments.max_seconds:
            previous_buckets = buckets
            await asyncio.sleep(arguments.interval_seconds)
            buckets = buckets | await scrape_buckets(clients)
            with suppress(ApiError):
                sweep = (await any_node.get("/v1/status"))["sweep"] or {}
            row = {"time": round(time.time()), "read": collect_latencies()}
            print(json.dumps(row | summarize_buckets(previous_buckets, buckets)), flush=True)
        export = {**await measure_export(any_node), "read": collect_latencies()}
    summary = {"read": summarize_latencies(latencies), "export": export, "sweep": sweep}
    print(json.dumps({"summary": summarize_buckets(first_buckets, buckets) | summary}))


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=100)
    parser.add_argument("--path", default=READ_PATH, help="A route that takes a loop's `id`.")
    parser.add_argument("--processes", type=int, default=3, help="The processes that run the readers.")
    parser.add_argument(
        "--pause-seconds", type=float, default=0.1, help="A reader's mean pause between reads."
    )
    parser.add_argument("--interval-seconds", type=float, default=10.0)
    parser.add_argument("--max-seconds", type=float, default=3 * 3600.0)
    arguments = parser.parse_args()
    any_node = ApiClient()
    clients = [ApiClient([url], timeout_seconds=SCRAPE_TIMEOUT_SECONDS) for url in parse_endpoints(())]
    async with AsyncExitStack() as resources:
        for client in (any_node, *clients):
            await resources.enter_async_context(client)
        await measure_service(arguments, any_node, clients)


if __name__ == "__main__":
    uvloop.run(main())
