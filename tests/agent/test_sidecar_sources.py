"""A18: the sources of a sidecar's channels fail independently."""

import asyncio

import pytest

from tests.agent.harness import HOLD_END, get_time, sleep_until, start_harness, use_virtual_time
from vantra.agent.sidecar.configuration import HttpSource, Source
from vantra.agent.sidecar.sources import SourceReader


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


@use_virtual_time
async def test_source_that_hangs_delays_no_other_and_returns_when_it_answers(monkeypatch):
    async def fetch_body(source):
        await asyncio.sleep(delays[source.url.rpartition("/")[2]])
        return b"7"

    async def read_values():
        started_at = get_time()
        async with asyncio.timeout(10):
            values = await reader.read_values()
        seconds = round(get_time() - started_at)
        await asyncio.sleep(15)
        return values["temperature"], values["humidity"], seconds

    monkeypatch.setattr("vantra.agent.sidecar.sources.fetch_body", fetch_body)
    delays = {"temperature": 1, "humidity": 12}
    reader = SourceReader({x: Source(HttpSource(url=f"http://127.0.0.1/{x}")) for x in delays})
    with pytest.raises(TimeoutError):
        await read_values()
    assert [await read_values() for _ in range(3)] == [(7, None, 1)] * 3
    delays["humidity"] = 3
    assert [await read_values() for _ in range(2)] == [(7, None, 1), (7, 7, 3)]
