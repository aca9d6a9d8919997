"""Metrics by loop, and the Grafana dashboard's queries against a real Prometheus."""

import asyncio
import json
import re
import shutil
from contextlib import asynccontextmanager

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.api.harness import create_credential, wait_until
from tests.api.sample_map import FORMULA_CHANNEL, MARKUP_OWNER
from tests.api.test_metrics import ROOT
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.api.routes import loop_metrics
from vantra.cluster.process import reserve_port
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.records import Lease, LeaseState
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan
from vantra.store.interface import Put
from vantra.store.leases import LEASE_PREFIX, RECORD_CODEC, LeaseRecord
from vantra.store.rounds import RoundRepository


async def scrape_metrics(server, **query):
    text = b"".join([x async for x in server.operator.stream_body("/metrics/loops", **query)]).decode()
    return list(text_string_to_metric_families(text))


def select_values(families, name, *labels):
    samples = (sample for family in families for sample in family.samples if sample.name == name)
    return {tuple(sample.labels[x] for x in labels): sample.value for sample in samples}


@pytest.fixture
async def push_start(server, store):
    """Loop "a" pushes while "b" holds. The lease of "c" was denied. Return the time of the push."""
    start = round(server.coordinator.service_clock.get_time()) - 5
    experiments = tuple(Experiment(f"9-{i}", x, (Pulse(start, start + 600, 0),)) for i, x in enumerate("ac"))
    holds = tuple(Hold(x, start - 10, start + 900) for x in "ab")
    plan = RoundPlan(
        id=9, sweep_id=1, start=start - 10, end=start + 900, holds=holds, experiments=experiments
    )
    await RoundRepository(store).save_round(plan, 1)
    for lease in (
        Lease("9-0", "a", LeaseState.ACTIVE, 1, expires_at=start + 900),
        Lease("9-1", "c", LeaseState.CANCELLED),
    ):
        record = RECORD_CODEC.encode(LeaseRecord(lease))
        await store.commit([], [Put(LEASE_PREFIX + lease.experiment_id, record)])
    await server.coordinator.rounds.load_round(9)
    return start


async def test_series_have_harms_holds_pushes_and_ages(server, push_start):
    families = await scrape_metrics(server)
    assert select_values(families, "vantra_harm_effect", "sender", "receiver", "channel", "probe") == {
        ("a", "b", "temperature", "0"): 2,
        ("a", "b", "temperature", "1"): 1,
        ("a", "c", FORMULA_CHANNEL, "0"): 1,
        ("a", "c", FORMULA_CHANNEL, "1"): 0.5,
    }
    assert select_values(families, "vantra_harm_ratio", "receiver_owner", "probe")[MARKUP_OWNER, "0"] == 0.05
    for name, expected in {"held": {"a", "b"}, "pushing": {"a"}, "missing_verdicts": set()}.items():
        values = select_values(families, f"vantra_loop_{name}", "loop")
        assert {loop for (loop,), value in values.items() if value} == expected
    starts = select_values(families, "vantra_push_start_timestamp_seconds", "sender", "resource")
    assert starts == {("a", "chw"): pytest.approx(push_start, abs=1)}
    age = server.coordinator.service_clock.get_time() - 1.79e9
    ages = select_values(families, "vantra_loop_oldest_verdict_age_seconds", "loop")
    assert ages == {(x,): pytest.approx(age, abs=60) for x in "abc"}
    documented = set(re.findall(r"vantra_(?!sidecar)\w+", (ROOT / "docs" / "dashboards.md").read_text()))
    assert {name.removesuffix("_total") for name in documented} == {family.name for family in families}


async def test_costs_follow_the_ledger_of_the_current_sweep(server, store):
    async def read_held_seconds():
        return select_values(await scrape_metrics(server), "vantra_loop_held_seconds_total", "loop")["a",]

    async def has_both_rounds():
        return await read_held_seconds() == 150

    await server.operator.post("/v1/sweeps")
    await RoundRepository(store).finish_round(RoundUsage(90, 0, 0, loops={"a": LoopUsage(0, 7)}))
    assert await read_held_seconds() == 0
    for round_id, seconds in ((92, 100), (91, 50)):
        await RoundRepository(store).finish_round(
            RoundUsage(round_id, 1, 0, loops={"a": LoopUsage(0, seconds)})
        )
    await wait_until(has_both_rounds)

    async def has_waits():
        return await read_held_seconds() == 154

    await RoundRepository(store).finish_round(RoundUsage(93, 1, 0, wait_seconds={"a": 4}))
    await wait_until(has_waits)


async def test_filters_select_loops_and_a_large_scrape_is_refused(server, monkeypatch):
    async def list_loops(**query):
        return [
            x for (x,) in select_values(await scrape_metrics(server, **query), "vantra_loop_held", "loop")
        ]

    assert await list_loops(resource="feed") == ["isolated"]
    assert await list_loops(owner=MARKUP_OWNER) == ["c"]
    assert await list_loops(label="tier=gold") == []
    harms = select_values(
        await scrape_metrics(server, loop="c"), "vantra_harm_age_seconds", "sender", "receiver"
    )
    assert harms.keys() == {("a", "c")}
    monkeypatch.setattr(loop_metrics, "MAX_LOOP_COUNT", 3)
    shards = [await list_loops(shard=x, shard_count=4) for x in range(4)]
    assert sorted(x for shard in shards for x in shard) == ["a", "b", "c", "isolated"]
    monkeypatch.setattr(loop_metrics, "MAX_SERIES_COUNT", 5)
    for query, expected in (({}, "4 loops"), ({"loop": "a"}, "series"), ({"shard": 1}, "shard_count")):
        with pytest.raises(ApiError, match=expected):
            await scrape_metrics(server, **query)


@asynccontextmanager
async def run_prometheus(server, directory):
    """Yield a function that returns the series of a query."""
    binary = shutil.which("prometheus")
    assert binary, "install prometheus; `make test` does this"
    job = {
        "job_name": "vantra-loops",
        "metrics_path": "/metrics/loops",
        "scrape_interval": "1s",
        "authorization": {"credentials": create_credential(Role.READER)},
        "static_configs": [{"targets": [server.url.removeprefix("http://")]}],
    }
    # Two jobs stand for two nodes that are both scraped.
    (directory / "prometheus.yaml").write_text(
        json.dumps({"scrape_configs": [job, job | {"job_name": "other"}]})
    )
    with reserve_port() as reservation:
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
    options = f"--web.listen-address={address}", "--config.file=prometheus.yaml", "--log.level=warn"
    options += ("--storage.tsdb.path=data",)  # Debian's default is one directory for all runs.
    process = await asyncio.create_subprocess_exec(binary, *options, cwd=directory)

    async def run_query(expression):
        try:
            async with session.get("/api/v1/query", params={"query": expression}) as response:
                assert response.status in (200, 503), await response.text()
                return (await response.json())["data"]["result"] if response.status == 200 else []
        except aiohttp.ClientConnectionError:
            return []

    try:
        async with aiohttp.ClientSession(f"http://{address}") as session:
            await wait_until(lambda: run_query("sum(up) == 2"))
            yield run_query
    finally:
        process.kill()
        await process.wait()


async def test_dashboard_queries_return_the_map_from_a_real_prometheus(server, push_start, tmp_path):
    dashboard = json.loads((ROOT / "deploy" / "grafana-dashboard.json").read_text())
    expressions = {panel["title"]: panel["targets"][0]["expr"] for panel in dashboard["panels"]}
    expressions |= {x["name"]: x["expr"] for x in dashboard["annotations"]["list"]}
    async with run_prometheus(server, tmp_path) as run_query:

        async def read_values(title, loop=".*"):
            series = await run_query(expressions[title].replace("$owner", ".*").replace("$loop", loop))
            return sorted(float(x["value"][1]) for x in series)

        for title in expressions:
            assert await read_values(title), title
        assert await read_values("Harmful couplings to these loops") == [2]
        assert await read_values("Who harms these loops", "b") == [0.05, 0.1]
        assert await read_values("Held loops") == [2]
        [milliseconds] = await read_values("Pushes on their resources", "b")
        assert milliseconds == pytest.approx(1000 * push_start, abs=1000)
        assert await read_values("Pushes on their resources", "isolated") == []
