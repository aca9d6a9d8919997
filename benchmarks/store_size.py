"""Measures the largest size of etcd's keys and values during simulated sweeps."""

import argparse
import asyncio
import json
from collections import Counter
from pathlib import Path

from vantra.simulation.scenario import load_scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import MAX_SWEEP_SECONDS, run_strictly

SAMPLE_SECONDS = 60.0
ARCHIVE_PREFIX = "history"


def get_prefix(key):
    return key.removeprefix("chunks/").replace("%2F", "/").partition("/")[0]


async def measure_prefixes(deployment):
    """Return the bytes below each prefix, with those of its chunks and without the archived maps."""
    sizes = Counter()
    for entry in (await deployment.store.data.get_range("")).entries:
        sizes[get_prefix(entry.key)] += len(entry.key) + len(entry.value)
    del sizes[ARCHIVE_PREFIX]
    return sizes


async def measure_sweep(deployment):
    waiting = asyncio.create_task(
        deployment.wait_for_sweep(await deployment.start_sweep(), MAX_SWEEP_SECONDS)
    )
    peak = Counter()
    while not waiting.done():
        await asyncio.sleep(SAMPLE_SECONDS)
        peak = max(peak, await measure_prefixes(deployment), key=Counter.total)
    loop_count = len(deployment.scenario.fleet.loops)
    return {
        "loops": loop_count,
        "pairs": waiting.result().progress.pair_count,
        "coupled": waiting.result().progress.coupled_count,
        "peak_bytes_per_loop": peak.total() // loop_count,
        "by_prefix": {prefix: size // loop_count for prefix, size in peak.most_common(8)},
    }


async def measure_sweeps(deployment, sweep_count):
    await deployment.start_hosts()
    for _ in range(sweep_count):
        print(json.dumps(await measure_sweep(deployment)), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="A scenario directory.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sweeps", type=int, default=2)
    arguments = parser.parse_args()
    deployment = Deployment(load_scenario(arguments.scenario), arguments.seed)
    run_strictly(deployment.event_loop, measure_sweeps(deployment, arguments.sweeps))


if __name__ == "__main__":
    main()
