"""Print the voids, latencies, memory and etcd size of a run of measure_sweep.py as JSON."""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any


def read_rows(directory: Path, pattern: str) -> list[dict[str, Any]]:
    return [json.loads(line) for path in directory.glob(pattern) for line in path.read_text().splitlines()]


def summarize_latency(intervals: list[dict[str, float]]) -> dict[str, float]:
    return {
        "count": sum(x["count"] for x in intervals),
        "median_p50_ms": statistics.median(x["p50_ms"] for x in intervals),
        "median_p99_ms": statistics.median(x["p99_ms"] for x in intervals),
        "ninth_decile_p99_ms": statistics.quantiles((x["p99_ms"] for x in intervals), n=10)[-1],
        "max_p99_ms": max(x["p99_ms"] for x in intervals),
        "max_ms": max(x["max_ms"] for x in intervals),
    }


def summarize_sweep(directory: Path) -> dict[str, Any]:
    faults = {row["round"]: row["kind"] for row in read_rows(directory, "faults.jsonl")}
    void_percents = {row["round"]: row["void_percent"] for row in read_rows(directory, "sweep/rounds.jsonl")}
    intervals = read_rows(directory, "sweep/service.jsonl")
    usages = read_rows(directory, "node-*/usage.jsonl")
    members = read_rows(directory, "node-*/member.jsonl")
    return {
        "void_percent_by_fault": {kind: void_percents[round_id] for round_id, kind in faults.items()},
        "other_void_percents": [x for round_id, x in void_percents.items() if round_id not in faults],
        **{
            name: summarize_latency([row[name] for row in intervals if name in row and row[name]["count"]])
            for name in ("lease_grant", "verdict_save", "read")
        },
        "max_node_megabytes": max(sum(row["megabytes"].values()) for row in usages),
        "max_node_anonymous_megabytes": max(row["anonymous_megabytes"] for row in usages),
        "max_etcd_used_bytes": max(row["used_bytes"] for row in members),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="Of measure_sweep.py.")
    print(json.dumps(summarize_sweep(parser.parse_args().output_directory)))


if __name__ == "__main__":
    main()
