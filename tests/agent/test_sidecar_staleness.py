"""Stale samples of a real Prometheus are no readings. With own timestamps, they get no staleness marker."""

import asyncio
import functools
import time

import pytest
from aiohttp import web

from tests.agent.sidecar_harness import query_prometheus, start_prometheus
from vantra.agent.sidecar import http_client, prometheus

# The ages of each series' samples, in seconds before the time of the queries.
SAMPLE_AGES = {
    "interrupted": [165, 164, 163, 162, 161, 160, 100, 40],
    "scraped_each_minute": [340, 280, 220, 160, 100, 40],
    "inlet_temperature": [44, 43, 42, 41, 40],
    "outlet_temperature": [5, 4, 3, 2, 1],
    "inlet_flow": [4, 2],
    "outlet_flow": [3, 1],
    **{f"power_{index}": [160, 100, 40] for index in range(300)},
    **{f"voltage_{index}": [3, 2, 1] for index in range(20)},
    "voltage_stale": [42, 41, 40],
    'meter{phase="a"}': [1300, 700],
    'meter{phase="b"}': [700, 100],
    "meter_total": [1300, 700],
}


@pytest.fixture
async def read_value(live, monkeypatch):
    now, remaining = round(time.time()) - 10, {name: list(ages) for name, ages in SAMPLE_AGES.items()}

    async def export_metrics(request):
        ages = {name: x.pop(0) if x[1:] else x[0] for name, x in remaining.items()}
        return web.Response(text="".join(f"{name} 7 {1000 * (now - age)}\n" for name, age in ages.items()))

    application = web.Application()
    application.router.add_get("/a", export_metrics)
    url = await start_prometheus(live, await live.start_server(application), "a")
    monkeypatch.setattr(prometheus, "fetch_body", functools.partial(http_client.fetch_body, time=str(now)))
    async with asyncio.timeout(90):
        while await query_prometheus(url, "timestamp(interrupted)", max_age_seconds=200) != now - 40:
            await asyncio.sleep(0.2)
    return functools.partial(query_prometheus, url)


async def test_gap_is_not_taken_for_the_scrape_interval(read_value):
    assert await read_value("scraped_each_minute") == 7
    assert await read_value('max({__name__=~"scraped_.*"})') == 7
    assert await read_value("interrupted") is None


async def test_max_age_above_the_default_lookback_finds_older_samples(read_value):
    for query, expected in {
        'meter{phase="a"}': 7,
        "sum(meter) # comment": 14,
        "sum by (job) (meter offset 10m) + on(job) meter_total": 21,
        "sum(max_over_time(meter[1h]))": 14,
        "time() - timestamp(meter_total)": 700,
    }.items():
        assert await read_value(query, max_age_seconds=900) == expected, query
    reading = await read_value("sum(meter)", max_age_seconds=900)
    assert (reading.age_seconds, reading.spread_seconds) == (700, 600)
    assert await read_value("sum(meter)", max_age_seconds=600) is None
    # Whether a pattern finds them depends on the server's version. It must not omit one.
    assert await read_value('sum({__name__=~"meter.*"})', max_age_seconds=900) in (None, 21)


async def test_each_name_of_a_pattern_must_be_fresh(read_value):
    assert await read_value('max({__name__=~"(inlet|outlet)_temperature"})') is None
    assert await read_value('max({__name__=~".*_temperature", job="a",})', max_age_seconds=10) is None
    reading = await read_value('sum({__name__=~"(inlet|outlet)_flow"})')
    assert (reading, reading.age_seconds, reading.spread_seconds) == (14, 2, 1)
    assert await read_value('sum({__name__=~"absent.*"}) or vector(0)') == 0


async def test_request_does_not_grow_with_the_names_of_a_pattern(read_value, monkeypatch):
    async def record_query(*arguments, **parameters):
        query_lengths.append(len(parameters["query"]))
        return await fetch_body(*arguments, **parameters)

    query_lengths, fetch_body = [], prometheus.fetch_body
    monkeypatch.setattr(prometheus, "fetch_body", record_query)
    assert await read_value('sum({__name__=~"power_.*"})') == 2100
    assert await read_value('sum({__name__=~"voltage_[0-9]+"})') == 140
    assert await read_value('sum({__name__=~"voltage_.*"})') is None
    assert max(query_lengths) < 4000


async def test_sum_is_missing_while_one_of_its_targets_is_down(live):
    async def export_metrics(request):
        if request.path in failed_paths:
            raise web.HTTPServiceUnavailable
        text = "fan 1\n" if request.path == "/a" else ""
        return web.Response(text=text + ("" if request.path in removed_paths else "power 10\n"))

    async def wait_for_value(query, expected):
        async with asyncio.timeout(60):
            while await query_prometheus(url, query) != expected:
                await asyncio.sleep(0.2)

    failed_paths, removed_paths, application = set(), set(), web.Application()
    application.router.add_get("/{job}", export_metrics)
    url = await start_prometheus(live, await live.start_server(application), "a", "b")
    await wait_for_value("sum(power)", 20)
    failed_paths.add("/b")
    await wait_for_value('up{job="b"}', 0)
    assert await query_prometheus(url, "sum(power)") is None
    await wait_for_value('up{job="b"} offset 4s', 0)
    assert await query_prometheus(url, "sum(avg_over_time(power[3s]))") is None
    assert await query_prometheus(url, "sum(power offset 2s)") is None
    assert await query_prometheus(url, "avg_over_time(power[3s])") == 10
    assert await query_prometheus(url, "topk(1, power)") is None
    assert await query_prometheus(url, "power * 2") == 20  # As after a failover: one series, of one target.
    await wait_for_value("sum(fan)", 1)
    await wait_for_value("sum(up)", 1)
    removed_paths.add("/b")  # A series that a healthy target has dropped is no outage.
    failed_paths.clear()
    await wait_for_value("sum(power)", 10)


async def test_sum_of_rates_outlasts_a_replaced_pod_but_no_failed_target(live, monkeypatch):
    async def export_metrics(request):
        if request.path in failed_paths:
            raise web.HTTPServiceUnavailable
        lines = (f'requests_total{{pod="{x}"}} {time.monotonic()}\n' for x in pods[request.path])
        return web.Response(text="".join(lines))

    async def wait_for_time(query):
        """Return a time at which `query` has the value 1."""
        async with asyncio.timeout(60):
            while not (now := await query_prometheus(url, f"time() + 0 * ({query} == 1)")):
                await asyncio.sleep(0.2)
        return float(now)

    async def read_value(query, now, max_age_seconds=2):
        with monkeypatch.context() as patch:
            patch.setattr(prometheus, "fetch_body", functools.partial(http_client.fetch_body, time=str(now)))
            return await query_prometheus(url, query, max_age_seconds=max_age_seconds)

    failed_paths, pods, application = set(), {"/a": ["old"], "/b": ["other"]}, web.Application()
    application.router.add_get("/{job}", export_metrics)
    url = await start_prometheus(live, await live.start_server(application), "a", "b")
    await wait_for_time('count(requests_total{pod="old"} offset 2s)')
    pods["/a"] = ["new"]
    now = await wait_for_time('count(requests_total{pod="new"} offset 3s) * min(up)')
    for query in (
        "sum(rate(requests_total[1m]))",
        "2 * sum(increase(requests_total[1m])) without (pod, job)",
        "sum by (instance) ((rate(requests_total[1m])))",
    ):
        assert await read_value(query, now) > 0, query
    # These would count the last value of the old pod as a current one.
    for query in ("sum(irate(requests_total[1m]))", "sum(last_over_time(requests_total[1m]))"):
        assert await read_value(query, now) is None, query
    assert await read_value('sum(rate(requests_total{pod="old"}[1m]))', now) is None
    # A longer lookback does not revive the old pod, which has a staleness marker.
    assert await read_value("count(requests_total)", now + 400, max_age_seconds=900) == 2
    failed_paths.add("/b")
    now = await wait_for_time('sum(up offset 3s) * sum(up) * count(requests_total{pod="new"})')
    assert await read_value("sum(rate(requests_total[1m]))", now) is None
