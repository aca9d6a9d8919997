"""Samples etcd's pages in use every 0.5 s, during sweeps of a local cluster with real agents.

Run it as `python -m benchmarks.store_pages`. It uses only the `vantra` command, so PYTHONPATH can select
another release. The figures include the maps that earlier sweeps have archived.

Cursors are always open. Each is continued on every node at two later times, and must give the same page.
"""

import argparse
import json
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import closing
from pathlib import Path
from urllib.error import HTTPError

from benchmarks.analysis_throughput import create_layout, fetch_text, start_fleet, wait_for_status
from vantra.cluster.config import load_node_config
from verification.campaign.deployment import Deployment

SAMPLE_SECONDS = 0.5
SAMPLES_PER_ROW = 20
PAGED_PATHS = ("/v1/verdicts", "/v1/pairs")
CURSOR_AGES_SECONDS = (60, 270)


class CursorChecker:
    def __init__(self, deployment):
        self.outcome_counts = Counter()
        self._deployment, self._pending = deployment, {}

    def open_cursors(self):
        for path in PAGED_PATHS:
            if cursor := self._fetch_page(0, f"{path}?limit=1").get("next_cursor"):
                url = f"{path}?limit=1000&cursor={cursor}"
                if page := self._fetch_page(0, url):
                    self._pending |= {time.monotonic() + age: (url, page) for age in CURSOR_AGES_SECONDS}

    def continue_cursors(self):
        for due_time in [x for x in self._pending if x <= time.monotonic()]:
            url, expected = self._pending.pop(due_time)
            for node in self._deployment.nodes:
                if page := self._fetch_page(node, url):
                    self.outcome_counts["equal" if page == expected else "different"] += 1

    def _fetch_page(self, node, url):
        try:
            return json.loads(fetch_text(self._deployment, node, url))
        except HTTPError as error:
            self.outcome_counts[f"http_{error.code}"] += 1
            return {}


def fetch_used_bytes(endpoint, context):
    with urllib.request.urlopen(f"{endpoint}/v3/maintenance/status", b"{}", context=context) as response:
        return int(json.load(response)["dbSizeInUse"])


def measure_sweep(deployment, loop_count, max_seconds):
    """Print ranges of the largest member's bytes per loop; return whether the sweep finished."""
    config = load_node_config(deployment.cluster_directory / "node-0")
    context, started_at, peak = config.create_etcd_context(), time.monotonic(), 0
    deployment.run_command("sweep", "start")
    checker = CursorChecker(deployment)
    while time.monotonic() - started_at < max_seconds:
        checker.open_cursors()
        checker.continue_cursors()
        sizes = []
        for _ in range(SAMPLES_PER_ROW):
            time.sleep(SAMPLE_SECONDS)
            sizes.append(max(fetch_used_bytes(x, context) for x in config.etcd_endpoints) // loop_count)
        sweep, peak = wait_for_status(deployment, bool)["sweep"], max(peak, *sizes)
        row = {"sweep": sweep["id"], "seconds": round(time.monotonic() - started_at)}
        row |= {"bytes_per_loop": [min(sizes), max(sizes)], "peak": peak}
        row |= {name: sweep["progress"][name] for name in ("open_count", "experiment_count", "voids")}
        print(json.dumps(row | {"continued_pages": checker.outcome_counts}), flush=True)
        if sweep["finished_at"]:
            return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="A scenario directory.")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--speed", type=float, default=40)
    parser.add_argument("--sweeps", type=int, default=1)
    parser.add_argument("--max-seconds", type=float, default=float("inf"), help="For each sweep.")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Deployment(Path(directory), create_layout(arguments))) as deployment,
    ):
        loop_count = start_fleet(deployment, arguments.scenario)
        for _ in range(arguments.sweeps):
            if not measure_sweep(deployment, loop_count, arguments.max_seconds):
                break


if __name__ == "__main__":
    main()
