"""Saves a screenshot of the web map of a simulated sweep. Requires the test dependencies and Chromium.

Usage: python -m benchmarks.web_map_screenshot RUN_DIRECTORY docs/images/web-map.png
"""

import argparse
import asyncio
import tempfile
from pathlib import Path

from tests.api.harness import serve_api
from tests.web.browser import open_browser_page, start_session
from vantra.simulation.virtual.snapshot import load_snapshot, restore_snapshot
from vantra.store.memory import MemoryStore


async def save_screenshot(run_directory: Path, image_path: Path) -> None:
    store = MemoryStore()
    await restore_snapshot(load_snapshot(run_directory), store)
    with tempfile.TemporaryDirectory() as state_directory:
        async with (
            serve_api(state_directory, store) as server,
            open_browser_page(device_scale_factor=1.5) as page,
        ):
            await start_session(page, server)
            await page.screenshot(path=image_path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="the output directory of `vantra simulate`")
    parser.add_argument("image_path", type=Path)
    asyncio.run(save_screenshot(**vars(parser.parse_args())))
