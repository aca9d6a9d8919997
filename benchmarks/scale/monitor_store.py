"""Print the load and size of a node's etcd members, each round's voids or its plan, as JSON lines."""

import argparse
import asyncio
import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from vantra.cluster.config import NodeConfig, load_node_config
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.store.interface import StoreError
from vantra.store.rounds import PLAN_CODEC, ROUND_PREFIX, RoundRepository, get_header_key

SCRAPE_TIMEOUT_SECONDS = 3.0
# By label: the name of a counter, which is reported as its increase per second.
RATES = {
    "proposals": "etcd_server_proposals_committed_total",
    "puts": "etcd_mvcc_put_total",
    "peer_bytes": "etcd_network_peer_received_bytes_total",
    "backend_commit_seconds": "etcd_disk_backend_commit_duration_seconds_sum",
    "log_fsync_seconds": "etcd_disk_wal_fsync_duration_seconds_sum",
    "compaction_ms": "etcd_debugging_mvcc_db_compaction_pause_duration_milliseconds_sum",
    "collections": "go_gc_duration_seconds_count",
}
GAUGES = {
    "is_leader": "etcd_server_is_leader",
    "file_bytes": "etcd_mvcc_db_total_size_in_bytes",
    "used_bytes": "etcd_mvcc_db_total_size_in_use_in_bytes",
    "key_count": "etcd_debugging_mvcc_keys_total",
}


async def scrape_member(session: aiohttp.ClientSession, config: NodeConfig) -> Counter[str]:
    url = f"{config.etcd_endpoints[0]}/metrics"
    async with session.get(url, ssl=config.create_etcd_context() or True) as response:
        names = (*RATES.values(), *GAUGES.values())
        lines = [line for line in (await response.text()).splitlines() if line.startswith(names)]
    values: Counter[str] = Counter()
    for family in text_string_to_metric_families("\n".join(lines)):
        for sample in family.samples:
            values[sample.name] += sample.value
    return values


async def report_member(config: NodeConfig, interval_seconds: float) -> None:
    previous, previous_time = None, 0.0
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(SCRAPE_TIMEOUT_SECONDS)) as session:
        while True:
            with suppress(aiohttp.ClientError, TimeoutError):
                values, now = await scrape_member(session, config), time.time()
                if previous:
                    rates = {
                        label: round((values[name] - previous[name]) / (now - previous_time), 3)
                        for label, name in RATES.items()
                    }
                    gauges = {label: int(values[name]) for label, name in GAUGES.items()}
                    row = {"time": round(now), "data_group": config.group_index, **rates, **gauges}
                    print(json.dumps(row), flush=True)
                previous, previous_time = values, now
            await asyncio.sleep(interval_seconds)


async def report_members(config: NodeConfig, interval_seconds: float) -> None:
    await asyncio.gather(*(report_member(member, interval_seconds) for member in config.local_members))


async def report_rounds(config: NodeConfig, interval_seconds: float) -> None:
    """Rounds finish in any order, and an id may never be saved."""
    store = config.open_store()
    repository, reported_ids, saved_ids = RoundRepository(store), set[int](), set[int]()
    while True:
        with suppress(StoreError):
            saved_ids.update((await repository.load_counter()).saved_ids)
            running_keys = {entry.key for entry in (await store.get_range(ROUND_PREFIX)).entries}
            for round_id in sorted(saved_ids - reported_ids):
                if get_header_key(round_id) not in running_keys:
                    if usage := await repository.load_usage(round_id):
                        print(json.dumps(describe_round(usage)), flush=True)
                    reported_ids.add(round_id)
        await asyncio.sleep(interval_seconds)


def describe_round(usage: RoundUsage) -> dict[str, object]:
    return {
        "time": round(time.time()),
        "round": usage.round_id,
        "loops": len(usage.loops),
        "experiments": usage.experiment_count,
        "void_percent": round(100 * sum(usage.voids.values()) / max(1, usage.experiment_count), 2),
        "voids": usage.voids,
        "receiver_voids": usage.receiver_voids,
    }


async def report_plans(config: NodeConfig, interval_seconds: float) -> None:
    """A round that finishes within `interval_seconds` of its save may be missing."""
    repository, reported_ids = RoundRepository(config.open_store()), set[int]()
    while True:
        with suppress(StoreError):
            for round_id in (await repository.load_counter()).saved_ids:
                if round_id not in reported_ids and (entry := await repository.load_plan(round_id)):
                    plan = msgspec.to_builtins(PLAN_CODEC.decode(entry.value))
                    print(json.dumps({"time": round(time.time(), 2), "plan": plan}), flush=True)
                reported_ids.add(round_id)
        await asyncio.sleep(interval_seconds)


REPORTS = {"member": report_members, "rounds": report_rounds, "plans": report_plans}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=REPORTS, help="`rounds` and `plans` need a connected fleet.")
    parser.add_argument("node_directory", type=Path, help="From `vantra init`.")
    parser.add_argument("--interval-seconds", type=float, default=5.0)
    arguments = parser.parse_args()
    report = REPORTS[arguments.subject]
    asyncio.run(report(load_node_config(arguments.node_directory), arguments.interval_seconds))


if __name__ == "__main__":
    main()
