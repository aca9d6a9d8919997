"""A15: `vantra agent check` refuses a sidecar with which no push could count."""

import time

import pytest

from tests.agent.sidecar_harness import write_configuration
from vantra import DatedReading
from vantra.agent.sidecar.server import Sidecar
from vantra.agent.sidecar.sources import SourceReader


async def list_errors(live, **changes):
    results = await Sidecar(write_configuration(live, **changes)).agent.check_wiring()
    return [(x.subject, x.detail) for x in results if x.status == "error"]


async def test_scraped_readback_passes(live, monkeypatch):
    async def read_values(_reader):
        now = time.monotonic()
        first_reads.append(now)
        measured_at = now - (now - first_reads[0]) % scrape_seconds  # The first sample is new.
        return dict.fromkeys(["concurrency", "throughput"], DatedReading(8, measured_at, now))

    monkeypatch.setattr(SourceReader, "read_values", read_values)
    scrape_seconds, first_reads = 0.3, []
    assert await list_errors(live) == []
    scrape_seconds, first_reads = 400, []
    assert await list_errors(live) == []


@pytest.mark.parametrize(
    "target",
    [
        {"command": ["set", "{concurrency}", "{fan}"]},
        {"http": {"url": "http://127.0.0.1/{concurrency}/{fan}"}},
    ],
)
async def test_placeholder_that_the_fleet_lacks_is_an_error(live, target):
    limits = {"concurrency": [2, 14], "fan": [0, 1]}
    [(subject, detail)] = await list_errors(live, apply=target, limits=limits, read_parameters={})
    assert subject == "apply" and "{fan}" in detail
