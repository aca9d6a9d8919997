"""A18: the sources of a sidecar's channels fail independently."""

import asyncio

import pytest

from tests.agent.harness import HOLD_END, sleep_until, start_harness, use_virtual_time
from vantra.agent.sidecar.configuration import HttpSource, Source
from vantra.agent.sidecar.sources import SourceReader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="hung_source_drops_all_channels")
@use_virtual_time
async def test_source_that_hangs_leaves_the_other_channels(monkeypatch):
    async def fetch_body(source):
        if source.url.endswith("/humidity"):
            await asyncio.Event().wait()
        return b"7"

    monkeypatch.setattr("vantra.agent.sidecar.sources.fetch_body", fetch_body)
    sources = {x: Source(HttpSource(url=f"http://127.0.0.1/{x}")) for x in ("temperature", "humidity")}
    harness = await start_harness(read=SourceReader(sources).read_values)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 30)
    assert 7 in harness.service.list_observations()[0].readings["temperature"]
