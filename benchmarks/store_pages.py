"""Samples etcd's pages in use every 0.5 s, during sweeps of a local cluster with real agents.

Run it as `python -m benchmarks.store_pages`. It uses only the `vantra` command, so PYTHONPATH can select
another release. The figures include the maps that earlier sweeps have archived.
"""

import argparse
import json
import tempfile
import time
import urllib.request
from contextlib import closing
from pathlib import Path

from benchmarks.analysis_throughput import create_layout, start_fleet, wait_for_status
from vantra.cluster.config import load_node_config
from verification.campaign.deployment import Deployment

SAMPLE_SECONDS = 0.5
SAMPLES_PER_ROW = 20


def fetch_used_bytes(endpoint, context):
    with urllib.request.urlopen(f"{endpoint}/v3/maintenance/status", b"{}", context=context) as response:
        return int(json.load(response)["dbSizeInUse"])


def measure_sweep(deployment, loop_count, max_seconds):
    """Print ranges of the largest member's bytes per loop; return whether the sweep finished."""
    config = load_node_config(deployment.cluster_directory / "node-0")
    context, started_at, peak = config.create_etcd_context(), time.monotonic(), 0
    deployment.run_command("sweep", "start")
    while time.monotonic() - started_at < max_seconds:
        sizes = []
        for _ in range(SAMPLES_PER_ROW):
            time.sleep(SAMPLE_SECONDS)
            sizes.append(max(fetch_used_bytes(x, context) for x in config.etcd_endpoints) // loop_count)
        sweep, peak = wait_for_status(deployment, bool)["sweep"], max(peak, *sizes)
        row = {"sweep": sweep["id"], "seconds": round(time.monotonic() - started_at)}
        row |= {"bytes_per_loop": [min(sizes), max(sizes)], "peak": peak}
        row |= {name: sweep["progress"][name] for name in ("open_count", "experiment_count", "voids")}
        print(json.dumps(row), flush=True)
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
