"""Metrics, alert rules and logs."""

import json
import logging
import re
from pathlib import Path

import yaml
from prometheus_client.parser import text_string_to_metric_families

from tests.api.harness import serve_api
from vantra.api.logs import JsonFormatter
from vantra.coordinator.statistics import LEASE_GRANT

ROOT = Path(__file__).parents[2]


async def scrape_metrics(server):
    text = b"".join([chunk async for chunk in server.operator.stream_body("/metrics")]).decode()
    return list(text_string_to_metric_families(text))


def select_by_worker(families, name, **labels):
    return {
        sample.labels.get("worker"): sample.value
        for family in families
        for sample in family.samples
        if sample.name == name and labels.items() <= sample.labels.items()
    }


async def test_any_worker_reports_all_workers_of_its_node(server, store):
    async with serve_api(server.settings.state_directory, store, worker_index=1) as sibling:
        for worker in (server, sibling, sibling):
            await worker.operator.get("/v1/loop/couplings", id="a")
        sibling.coordinator.statistics.record_latency(LEASE_GRANT, 0.04)
        await scrape_metrics(sibling)
        for worker in (server, sibling):
            families = await scrape_metrics(worker)
            counts = select_by_worker(
                families, "vantra_http_request_seconds_count", route="/v1/loop/couplings"
            )
            assert counts == {"0": 1, "1": 2}
            assert select_by_worker(families, "vantra_lease_grant_seconds_bucket", le="0.03")["1"] == 0
            assert select_by_worker(families, "vantra_lease_grant_seconds_bucket", le="0.05")["1"] == 1
            assert select_by_worker(families, "vantra_loops") == {None: 4}


async def test_scrape_without_quorum_omits_cluster_state(server):
    server.services.store.is_connected.clear()
    (Path(server.settings.state_directory) / "metrics" / "7.snapshot").write_bytes(b"")
    await server.operator.post("/v1/stops")
    families = await scrape_metrics(server)
    assert select_by_worker(families, "vantra_quorum") == {None: 0}
    assert select_by_worker(families, "vantra_emergency_stops") == {None: 1}
    assert select_by_worker(families, "vantra_loops") == {}


async def test_alert_rules_and_manual_name_existing_metrics(server):
    await server.operator.post("/v1/sweeps")
    exported = {family.name for family in await scrape_metrics(server) if family.name.startswith("vantra_")}

    def find_names(text):
        return {re.sub("_(total|bucket)$", "", name) for name in re.findall(r"vantra_\w+", text)}

    [group] = yaml.safe_load((ROOT / "deploy" / "alerts.yml").read_text())["groups"]
    for rule in group["rules"]:
        assert find_names(rule["expr"]) <= exported, rule["alert"]
    assert find_names((ROOT / "docs" / "monitoring.md").read_text()) == exported


def test_log_record_is_one_json_line():
    record = logging.makeLogRecord(
        {"msg": "first\n%s", "args": ("second",), "levelname": "INFO", "loop": "a"}
    )
    [line] = JsonFormatter(worker="node-0.0").format(record).splitlines()
    entry = json.loads(line)
    assert (entry["message"], entry["loop"], entry["worker"]) == ("first\nsecond", "a", "node-0.0")
