"""Pause the node whose etcd member leads, once during a round's leases and once during its saves.

Run it on every service machine before the sweep starts. It prints each pause as a JSON line.
"""

import argparse
import asyncio
import json
import time
from contextlib import suppress
from pathlib import Path

import aiohttp
import psutil
from monitor_store import GAUGES, scrape_member

from vantra.cluster.config import NodeConfig, load_node_config
from vantra.store.interface import StoreError
from vantra.store.leases import SENDER_LOCK_PREFIX

POLL_SECONDS = 0.5


async def wait_for_lease(config: NodeConfig) -> None:
    store = config.open_store()
    while True:
        with suppress(StoreError):
            if (await store.get_range(SENDER_LOCK_PREFIX, limit=1)).entries:
                return await store.close()
        await asyncio.sleep(POLL_SECONDS)


async def pause_leader(config: NodeConfig, process_id: int, delays: list[float], seconds: float) -> None:
    await wait_for_lease(config)
    started_at = time.time()
    async with aiohttp.ClientSession() as session:
        for delay_seconds in delays:
            # The check precedes every node's pause, so the next leader does not pause too.
            await asyncio.sleep(started_at + delay_seconds - 4 * POLL_SECONDS - time.time())
            if not (await scrape_member(session, config))[GAUGES["is_leader"]]:
                continue
            await asyncio.sleep(4 * POLL_SECONDS)
            root = psutil.Process(process_id)
            processes = [root, *root.children(recursive=True)]
            print(json.dumps({"start": time.time(), "end": time.time() + seconds}), flush=True)
            try:
                for process in processes:
                    process.suspend()
                await asyncio.sleep(seconds)
            finally:
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.resume()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_directory", type=Path, help="From `vantra init`.")
    parser.add_argument("process_id", type=int, help="Of `vantra node`.")
    parser.add_argument(
        "--delays", type=float, nargs="+", default=[10.0, 70.0], help="Seconds after the first lease."
    )
    parser.add_argument("--seconds", type=float, default=20.0, help="The duration of each pause.")
    arguments = parser.parse_args()
    config = load_node_config(arguments.node_directory)
    asyncio.run(pause_leader(config, arguments.process_id, arguments.delays, arguments.seconds))


if __name__ == "__main__":
    main()
