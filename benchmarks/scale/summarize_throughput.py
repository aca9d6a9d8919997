"""Print the analyses that a cluster has saved per second, and where each node's cores went.

The rate is the cluster's capacity only while observations are waiting. So the table covers the window with
the highest rate, and the first lines show how many were waiting.
"""

import argparse
import json
from pathlib import Path

import numpy as np

SAVED = "observations_analyzed"
TIMELINE_STEP_SECONDS = 20.0
ROLES = ("analysis", "worker", "etcd", "other")
MACHINE_STATES = ("idle", "iowait", "steal", "softirq")


class NodeSeries:
    """The output of monitor_throughput.py."""

    def __init__(self, path: Path) -> None:
        self.rows = [json.loads(line) for line in path.read_text().splitlines() if line.startswith('{"time"')]
        self.name = self.rows[0]["node"]
        self.times = np.array([row["time"] for row in self.rows])

    def interpolate_total(self, name: str, times: np.ndarray) -> np.ndarray:
        return np.interp(times, self.times, [row["totals"].get(name, 0) for row in self.rows])

    def compute_rate(self, name: str, window: np.ndarray) -> float:
        return float(np.diff(self.interpolate_total(name, window))[0] / np.diff(window)[0])

    def compute_max_rate(self, prefix: str, window: np.ndarray) -> float:
        """Devices and interfaces can be stacked, so their sum would count a byte twice."""
        names = [name for name in self.rows[-1]["totals"] if name.startswith(prefix)]
        return max((self.compute_rate(name, window) for name in names), default=0.0)


def sum_totals(nodes: list[NodeSeries], name: str, times: np.ndarray) -> np.ndarray:
    return np.sum([node.interpolate_total(name, times) for node in nodes], axis=0)


def print_timeline(nodes: list[NodeSeries], start: float, end: float) -> None:
    times = np.arange(start, end, TIMELINE_STEP_SECONDS)
    rates = np.diff(sum_totals(nodes, SAVED, times)) / TIMELINE_STEP_SECONDS
    waiting = sum_totals(nodes, "analyses_started", times) - sum_totals(nodes, "analyses_finished", times)
    print(f"saved per second, every {TIMELINE_STEP_SECONDS:g} s:", *(f"{x:.0f}" for x in rates))
    print("waiting at the end of each:", *(f"{x:.0f}" for x in waiting[1:]))


def print_nodes(nodes: list[NodeSeries], window: np.ndarray) -> None:
    print("Cores by role and state, and rates per second. A star marks etcd's leader.")
    columns = ("saved", "detector", *ROLES, *MACHINE_STATES, "disk_MB", "sent_MB", "entries", "fsync_s")
    print(f"{'node':10}", *(f"{name:>8}" for name in columns))
    for node in nodes:
        names = (
            SAVED,
            "detector_runs",
            *(f"cpu.{x}" for x in ROLES),
            *(f"machine.{x}" for x in MACHINE_STATES),
        )
        rates = [node.compute_rate(name, window) for name in names]
        rates += [node.compute_max_rate(prefix, window) / 1e6 for prefix in ("disk.", "sent.")]
        rates += [node.compute_rate(f"etcd.{name}", window) for name in ("proposals", "log_fsync_seconds")]
        is_leader = node.rows[node.times.searchsorted(window[1]) - 1]["is_etcd_leader"]
        print(f"{node.name + '*' * is_leader:10}", *(f"{rate:8.2f}" for rate in rates))


def print_costs(nodes: list[NodeSeries], window: np.ndarray) -> None:
    def compute_cost(name: str) -> float:
        return float(
            np.diff(sum_totals(nodes, name, window))[0] / np.diff(sum_totals(nodes, SAVED, window))[0]
        )

    print("per analysis, on all nodes:")
    print("  CPU ms:", *(f"{role}={1000 * compute_cost(f'cpu.{role}'):.1f}" for role in ROLES))
    print(
        "  KB in writes to files and sockets:",
        *(f"{x}={compute_cost(f'written.{x}') / 1000:.0f}" for x in ROLES),
    )
    member_count = sum("etcd.proposals" in node.rows[-1]["totals"] for node in nodes)
    entry_count = compute_cost("etcd.proposals") / max(member_count, 1)
    print(f"  Raft entries={entry_count:.2f} leases={compute_cost('leases_granted'):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="Each node's throughput.jsonl.")
    parser.add_argument("--window-seconds", type=int, default=60)
    arguments = parser.parse_args()
    nodes = sorted(map(NodeSeries, arguments.paths), key=lambda node: (len(node.name), node.name))
    times = np.arange(min(node.times[0] for node in nodes), max(node.times[-1] for node in nodes))
    saved, seconds = sum_totals(nodes, SAVED, times), arguments.window_seconds
    if len(times) <= seconds or not saved[-1]:
        parser.error(f"the nodes have saved no analysis, or ran for under --window-seconds={seconds}")
    start, counts = times[saved.searchsorted(0, "right") - 1], saved[seconds:] - saved[:-seconds]
    window = times[counts.argmax()] + np.array([0, seconds])
    print(
        f"{len(nodes)} nodes saved {saved[-1]:.0f} analyses: {saved[-1] / (times[-1] - start):.0f} per second"
    )
    print_timeline(nodes, start, times[-1])
    print(f"best {seconds} s, from {window[0] - start:.0f} s on: {counts.max() / seconds:.0f} per second")
    print_nodes(nodes, window)
    print_costs(nodes, window)


if __name__ == "__main__":
    main()
