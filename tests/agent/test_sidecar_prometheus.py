"""Readings from a real Prometheus, and the observations that they become."""

import asyncio
import contextlib
import json
import math
import time
from functools import partial

import pytest
from aiohttp import web

from tests.agent.harness import wait_until
from tests.agent.sidecar_harness import query_prometheus, start_prometheus
from vantra import DatedReading
from vantra.agent.marker import HoldMarker, Marker, MemoryMarkerStorage, PushMarker
from vantra.agent.sampling import Sample, SampleLog
from vantra.agent.sidecar import prometheus
from vantra.agent.sidecar.configuration import PrometheusSource, Source
from vantra.agent.sidecar.http_client import PlantError, fetch_body
from vantra.agent.sidecar.promql import Selector, list_selectors
from vantra.agent.sidecar.sources import SourceReader
from vantra.agent.watchdog import Watchdog
from vantra.clock import MonotonicClock
from vantra.fleet.model import Channel, Loop, Parameter, Settings


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("vector(1e3) > bool Inf # x", []),
        ("job:x:rate5m offset -1m30s", [Selector("job:x:rate5m", 0, -90)]),
        (
            "sum by (le) (rate(x[5m] offset 5s)) / SUM(y) WITHOUT (a)",
            [Selector("x", 300, 5, is_summed_counter=True), Selector("y")],
        ),
        ("a * on(b) group_left(c) d or order_count", [Selector("a"), Selector("d"), Selector("order_count")]),
        (
            "max_over_time((a + rate(b[1m]))[10m:1m] offset 1h)",
            [Selector("a", 600, 3600), Selector("b", 660, 3600)],
        ),
        (r"""x{a=~`\.}`, b="\"#", c='{'}[500ms]""", [Selector(r"""x{a=~`\.}`, b="\"#", c='{'}""", 0.5)]),
        ('label_replace({job="a"} @ 100, "b", "c", "", "")', [Selector('{job="a"}', has_fixed_time=True)]),
    ],
)
def test_selectors_are_found_with_their_ranges_and_offsets(query, expected):
    assert list_selectors(query) == expected


async def assert_sample_confirms_no_later_write(source, value):
    """A watchdog stops writing once a read-back confirms neutral, which is the sample's `value` here."""
    reader, storage, clock, writes = (
        SourceReader({"cap": source}),
        MemoryMarkerStorage(),
        MonotonicClock(),
        [],
    )
    assert await reader.read_values() == {"cap": value}
    loop = Loop("a", (), parameters={"cap": Parameter(value - 2, value, value + 2)})
    hold = HoldMarker({"cap": value}, None, clock.get_time() + 1000)
    storage.save_marker(Marker(loop, Settings(), ("a",), hold, PushMarker("1-0", 1, "a", None, False)))
    watchdog = Watchdog(
        "a", apply=writes.append, read_parameters=reader.read_values, marker_storage=storage, clock=clock
    )
    task = asyncio.create_task(watchdog.run())
    try:
        await wait_until(lambda: len(writes) > 1)
    finally:
        task.cancel()
    assert await reader.read_values() == {"cap": value}


async def test_reading_is_missing_exactly_if_a_series_is_stale(live, monkeypatch):
    failed_paths, dated_samples = set(), []  # Samples with their own timestamps get no staleness marker.

    async def export_metrics(request):
        if request.path in failed_paths:
            raise web.HTTPServiceUnavailable
        text = f"temperature 21.5\nenergy_total {time.monotonic()}\n"
        if request.path == "/a":
            text += "".join(f"{name} 7 {1000 * sampled_at:.0f}\n" for name, sampled_at in dated_samples)
        return web.Response(text=text)

    application = web.Application()
    application.router.add_get("/{job}", export_metrics)
    url = await start_prometheus(live, await live.start_server(application), "a", "b")

    async def wait_for_value(query, expected, **options):
        async with asyncio.timeout(60):
            while await query_prometheus(url, query, **options) != expected:
                await asyncio.sleep(0.2)

    async def freeze_query_time(up_count):
        """Evaluate all later queries at an instant at which `up_count` jobs had just been scraped."""
        async with asyncio.timeout(60):
            while True:
                monkeypatch.setattr(prometheus, "fetch_body", fetch_body)
                now = float(await query_prometheus(url, "min(timestamp(up))"))
                monkeypatch.setattr(prometheus, "fetch_body", partial(fetch_body, time=f"{now:.3f}"))
                if await query_prometheus(url, "sum(up)") == up_count:
                    return now
                await asyncio.sleep(0.2)

    await wait_for_value("sum(temperature offset 3s)", 43, max_age_seconds=2)
    await wait_for_value('temperature{job="a"} offset 3s', 21.5, max_age_seconds=2)
    now = await freeze_query_time(up_count=2)
    for count, sampled_at in enumerate((now - 100, now - 40), start=1):
        dated_samples[:] = ("slow", sampled_at), ("abandoned", now - 40)
        await wait_for_value("count_over_time(slow[5m])", count, max_age_seconds=200)
    for query, expected in {
        'scalar(temperature{job="a"})': 21.5,
        "sum(max_over_time(temperature[5m])) # comment": 43,
        'count({__name__=~"temperature|energy_total"})': 4,
        "sum(errors_total) or vector(0)": 0,
        "temperature": None,
        "temperature{": None,
        "slow[5m]": None,
        "sum(abandoned)": None,
    }.items():
        assert await query_prometheus(url, query) == expected, query
    reading = await query_prometheus(url, "2 * max_over_time(slow[5m])")
    assert (reading, reading.measured_at) == (14, pytest.approx(now - 40, abs=0.01))
    assert await query_prometheus(url, "sum(slow)", max_age_seconds=30) is None
    source = Source(prometheus=PrometheusSource("slow", max_age_seconds=200, url=url))
    await assert_sample_confirms_no_later_write(source, 7)

    failed_paths.add("/b")
    monkeypatch.setattr(prometheus, "fetch_body", fetch_body)
    await wait_for_value('up{job="b"}', 0)
    assert await query_prometheus(url, 'rate(energy_total{job="b"}[5m])') is None
    assert await query_prometheus(url, 'max_over_time(temperature{job="b"}[5m:1s]) or vector(0)') is None
    await wait_for_value("sum(rate(energy_total[5m]))", None, max_age_seconds=2)
    await freeze_query_time(up_count=1)
    assert await query_prometheus(url, 'rate(energy_total{job="a"}[5m])') > 0


def test_each_measurement_is_observed_once_at_its_own_time():
    log, source_offset = SampleLog((Channel("scraped"), Channel("summed"), Channel("direct"))), 5000
    for index in range(12):
        now = 7.5 + 15 * index
        scraped_at = (now - 17) // 60 * 60 + 17
        values = {
            "scraped": DatedReading(scraped_at, scraped_at + source_offset, now + source_offset),
            "summed": DatedReading(now, now - 1, now, spread_seconds=40),
            "direct": now,
        }
        log.append_sample(Sample(1000 + now, 0.01, values, origin=1000.0))
    times, errors, readings = log.list_columns(math.inf)
    scraped, summed, direct = (
        [(t - 1000, error, x) for t, error, x in zip(times, errors, column, strict=True) if not math.isnan(x)]
        for column in readings.values()
    )
    assert times == sorted(set(times))
    assert scraped == [(17, 0.01, 17), (77, 0.01, 77), (137, 0.01, 137)]
    assert summed == [(31.5, 20.01, 52.5), (76.5, 20.01, 97.5), (121.5, 20.01, 142.5)]
    assert direct == [(7.5 + 15 * index, 0.01, 7.5 + 15 * index) for index in range(12)]


@pytest.mark.parametrize(
    ("fields", "is_partial"),
    [
        ({"warnings": ["remote_read: connection refused"]}, True),
        ({"isPartial": True}, True),
        ({"warnings": ["PromQL info: metric might not be a counter"], "isPartial": False}, False),
        ({"infos": ["PromQL info: metric might not be a counter"]}, False),
    ],
)
async def test_partial_response_is_no_reading(monkeypatch, fields, is_partial):
    async def fetch_body(*arguments, **parameters):
        data = {"resultType": "vector", "result": [{"metric": {}, "value": [1000, "300"]}]}
        return json.dumps({"status": "success", "data": data, **fields})

    monkeypatch.setattr(prometheus, "fetch_body", fetch_body)
    reader = prometheus.PrometheusReader(PrometheusSource(url="http://127.0.0.1", query="sum(power_kw)"))
    with pytest.raises(PlantError, match="may be partial") if is_partial else contextlib.nullcontext():
        assert await reader.read_value() == 300
