"""Counts the observations that a local cluster analyses per CPU second, in the bursts of the first rounds.

Run it as `python -m benchmarks.analysis_throughput`. It uses only the `vantra` command, so PYTHONPATH can
select another release.
"""

import argparse
import json
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from verification.campaign.deployment import PORTS_PER_NODE, Deployment, Layout, find_free_ports

POLL_SECONDS = 2.0
QUIET_POLL_COUNT = 4


def fetch_text(deployment, node, path):
    credential = Path(deployment.environment["VANTRA_CREDENTIAL_FILE"]).read_text().strip()
    url, headers = (
        f"http://{deployment.layout.addresses[node]}{path}",
        {"Authorization": f"Bearer {credential}"},
    )
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
        return response.read().decode()


def count_analyses(deployment):
    """Return the analysed observations of each worker."""
    return [
        int(sample.value)
        for node in deployment.nodes
        for family in text_string_to_metric_families(fetch_text(deployment, node, "/metrics"))
        for sample in family.samples
        if sample.labels.get("event") == "observations_analyzed"
    ]


def measure_cpu_seconds(deployment):
    """Return the CPU seconds of the nodes' processes, by role."""
    cpu_seconds = Counter()
    for node in deployment.nodes:
        root = deployment.get_process(f"node-{node}")
        for process in (root, *root.children(recursive=True)):
            is_child = process != root and process.parent() != root
            role = "etcd" if process.name() == "etcd" else "analysis" if is_child else "worker"
            times = process.cpu_times()
            cpu_seconds[role] += times.user + times.system
            if process != root:  # An analysis process that was replaced.
                cpu_seconds["analysis"] += times.children_user + times.children_system
    return cpu_seconds


def wait_for_status(deployment, predicate):
    while True:
        with suppress(OSError):
            if predicate(status := json.loads(fetch_text(deployment, 0, "/v1/status"))):
                return status
        time.sleep(POLL_SECONDS)


def measure_burst(deployment, loop_count):
    """Return the observations of the next round, and the CPU time from its first analysis to its last."""
    samples = [(sum(count_analyses(deployment)), measure_cpu_seconds(deployment))]
    while (
        samples[-1][0] - samples[0][0] < 0.9 * loop_count or samples[-1][0] != samples[-QUIET_POLL_COUNT][0]
    ):
        time.sleep(POLL_SECONDS)
        samples.append((sum(count_analyses(deployment)), measure_cpu_seconds(deployment)))
    # The counts of a node's other workers are up to a few seconds old.
    first_index = max(sum(x[0] == samples[0][0] for x in samples) - QUIET_POLL_COUNT, 0)
    return [
        last - first for first, last in zip(samples[first_index], samples[-QUIET_POLL_COUNT], strict=True)
    ]


def start_fleet(deployment, scenario_directory):
    """Return the number of loops, once all are online."""
    deployment.initialize_cluster()
    deployment.start_nodes(deployment.nodes)
    wait_for_status(deployment, bool)
    deployment.run_command("fleet", "apply", scenario_directory / "fleet.json")
    deployment.start_load(scenario_directory)
    return wait_for_status(deployment, lambda x: x["online_loop_count"] == x["loop_count"])["loop_count"]


def run_benchmark(deployment, scenario_directory, round_count):
    loop_count = start_fleet(deployment, scenario_directory)
    deployment.run_command("sweep", "start")
    measure_burst(deployment, loop_count)  # It also opens the pairs and starts the analysis processes.
    bursts = [measure_burst(deployment, loop_count) for _ in range(round_count - 1)]
    count, cpu_seconds = sum(x[0] for x in bursts), sum((x[1] for x in bursts), Counter())
    progress = wait_for_status(deployment, bool)["sweep"]["progress"]
    return {
        "observations": count,
        "observations_per_cpu_second": round(count / cpu_seconds.total(), 1),
        "cpu_ms_per_observation": {role: round(1000 * x / count, 1) for role, x in cpu_seconds.items()},
        "observations_by_worker": count_analyses(deployment),
        "experiments": progress["experiment_count"],
        "voids": progress["voids"],
    }


def create_layout(arguments):
    port = find_free_ports(1 + PORTS_PER_NODE * arguments.nodes)
    addresses = [f"127.0.0.1:{port + 1 + PORTS_PER_NODE * node}" for node in range(arguments.nodes)]
    return Layout(addresses, port, arguments.speed, arguments.workers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="A scenario directory.")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--speed", type=float, default=40)
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Deployment(Path(directory), create_layout(arguments))) as deployment,
    ):
        print(json.dumps(run_benchmark(deployment, arguments.scenario, arguments.rounds)))


if __name__ == "__main__":
    main()
