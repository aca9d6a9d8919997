"""Print a node's cumulative analyses, CPU time, disk writes and etcd work as JSON lines.

It reads VANTRA_CREDENTIAL_FILE and VANTRA_CA_FILE. summarize_throughput.py combines the nodes' outputs.
"""

import argparse
import asyncio
import json
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp
import psutil
from monitor_processes import get_role
from monitor_store import RATES, SCRAPE_TIMEOUT_SECONDS, scrape_member

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.cluster.config import load_node_config

_EVENT = re.compile(r'^vantra_events_total\{event="(\w+)",worker="([^"]+)"\} (\S+)$', re.MULTILINE)


class Totals:
    """Sums counters by name. One that vanishes or restarts keeps what it has counted."""

    def __init__(self) -> None:
        self.values: Counter[str] = Counter()
        self._last_values: dict[tuple[str, object], float] = {}

    def record_value(self, name: str, source: object, value: float) -> None:
        last_value = self._last_values.get((name, source), 0.0)
        self.values[name] += value - last_value if value >= last_value else value
        self._last_values[name, source] = value


def record_processes(totals: Totals, root: psutil.Process) -> None:
    for process in (root, *root.children(recursive=True)):
        with suppress(psutil.Error):
            role = get_role(process)
            totals.record_value(f"cpu.{role}", process.pid, sum(process.cpu_times()[:2]))
            totals.record_value(f"written.{role}", process.pid, process.io_counters().write_chars)


def record_machine(totals: Totals) -> None:
    for name, seconds in psutil.cpu_times()._asdict().items():
        totals.record_value(f"machine.{name}", None, seconds)
    interfaces = psutil.net_io_counters(pernic=True)
    for name in interfaces.keys() - {"lo"}:
        totals.record_value(f"sent.{name}", None, interfaces[name].bytes_sent)
    for name, disk in psutil.disk_io_counters(perdisk=True).items():
        totals.record_value(f"disk.{name}", None, disk.write_bytes)


async def monitor_node(node_directory: Path, root: psutil.Process, interval_seconds: float) -> None:
    config, totals = load_node_config(node_directory), Totals()
    async with (
        ApiClient(
            [config.cluster.format_api_url(config.address)], timeout_seconds=SCRAPE_TIMEOUT_SECONDS
        ) as client,
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(SCRAPE_TIMEOUT_SECONDS)) as session,
    ):
        while root.is_running() and root.status() != psutil.STATUS_ZOMBIE:
            with suppress(ApiError):
                text = b"".join([chunk async for chunk in client.stream_body("/metrics")]).decode()
                for event, worker, value in _EVENT.findall(text):
                    totals.record_value(event, worker, float(value))
            record_processes(totals, root)
            record_machine(totals)
            is_leader = False
            for member in config.local_members:
                with suppress(aiohttp.ClientError, TimeoutError):
                    values = await scrape_member(session, member)
                    is_leader |= bool(values["etcd_server_is_leader"])
                    for label, name in RATES.items():
                        totals.record_value(f"etcd.{label}", member.group_index, values[name])
            row = {"time": time.time(), "node": config.name, "is_etcd_leader": is_leader}
            row["data_groups"] = [member.group_index for member in config.local_members]
            print(json.dumps(row | {"totals": totals.values}), flush=True)
            await asyncio.sleep(interval_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_directory", type=Path, help="From `vantra init`.")
    parser.add_argument("process_id", type=int, help="Of `vantra node`.")
    parser.add_argument("--interval-seconds", type=float, default=4.0)
    arguments = parser.parse_args()
    root = psutil.Process(arguments.process_id)
    asyncio.run(monitor_node(arguments.node_directory, root, arguments.interval_seconds))


if __name__ == "__main__":
    main()
