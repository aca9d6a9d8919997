"""Saves screenshots of the web map. Requires the test dependencies and Chromium."""

import argparse
import asyncio
from pathlib import Path

from tests.web.browser import open_browser_page


async def save_screenshots(url: str, output_directory: Path) -> None:
    async with open_browser_page(device_scale_factor=1.25) as page:
        await page.goto(url)
        evidence_link = page.get_by_role("link", name="Evidence for").first
        await evidence_link.wait_for()
        await page.screenshot(path=output_directory / "web-map.png")
        await evidence_link.click()
        await page.get_by_role("region", name="Evidence").wait_for()
        await page.screenshot(path=output_directory / "web-map-evidence.png", full_page=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the link that `vantra demo` prints, with its #token= fragment")
    parser.add_argument("output_directory", type=Path)
    asyncio.run(save_screenshots(**vars(parser.parse_args())))
