"""The recorder and the checker on real processes."""

import ast
import math
import shutil
import subprocess
import time
import venv
from contextlib import nullcontext
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
import typer

import vantra
import verification
from verification.__main__ import check_upgrade
from verification.campaign import upgrade
from verification.campaign.deployment import VANTRA, Deployment
from verification.campaign.injector import CampaignError, Injector
from verification.campaign.machines import (
    SCHEDULED_FAULTS,
    ScheduledFault,
    draw_faults,
    inject_scheduled_faults,
)
from verification.campaign.runner import CampaignOptions, run_campaign
from verification.campaign.upgrade import find_differences
from verification.history import compact_logs, load_history
from verification.plant_connection import connect_to_plant
from verification.recorder import Recorder, Workload
from verification.records import REQUESTS_FILE, Request
from verification.report import check_history, format_report
from verification.scenario import Settings, load_scenario


def test_verification_imports_nothing_from_the_product():
    imported_modules = set()
    for path in Path(verification.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imported_modules |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                imported_modules.add(node.module)
    packages = {name.split(".")[0] for name in imported_modules}
    assert "aiohttp" in packages
    assert "vantra" not in packages


def test_schedule_has_each_fault_once_without_overlap():
    options = CampaignOptions(SCHEDULED_FAULTS)
    faults = draw_faults(options, Settings(), seed=1)
    assert faults == draw_faults(options, Settings(), seed=1) != draw_faults(options, Settings(), seed=2)
    assert sorted(fault.kind for fault in faults) == sorted(SCHEDULED_FAULTS)
    assert all(a.start + options.fault_seconds <= a.end <= b.start for a, b in pairwise(faults))


async def test_scheduled_faults_continue_after_an_error():
    injected_nodes = []

    async def inject_fault(injector, node):
        injected_nodes.append(node)
        if node == 0:
            raise CampaignError("the request failed")

    faults = [ScheduledFault("kill", node, 0.05 * node, 1) for node in range(2)]
    with pytest.raises(ExceptionGroup, match="1 of 2 faults failed"):
        await inject_scheduled_faults(Injector(None, None, 0), {"kill": inject_fault}, faults, time.time())
    assert injected_nodes == [0, 1]


def test_upgraded_data_may_gain_fields_but_lose_nothing():
    expected = {"revision": 1, "verdict": {"tokens": [1, 2], "p_value": None}}
    assert not list(find_differences(expected, expected | {"revision": 2, "new": 0}, "pair"))
    assert list(find_differences(expected, {"verdict": {"tokens": [1]}}, "pair")) == [
        "pair: verdict: p_value is 'absent', expected None",
        "pair: verdict: tokens is [1], expected [1, 2]",
    ]


@pytest.mark.parametrize("refusal_count", [2, upgrade.MAX_ATTEMPT_COUNT])
async def test_upgrade_repeats_and_records_each_refused_read(tmp_path, monkeypatch, refusal_count):
    monkeypatch.setattr(upgrade, "RETRY_SECONDS", 0)
    refusals = [Request(k, k + 0.5, 0, "GET /v1/fleet", 429, {}) for k in range(refusal_count)]
    response = Request(99, 100, 0, "GET /v1/fleet", 200, {}, result={"version": 1})
    client = SimpleNamespace(directory=tmp_path, send_request=AsyncMock(side_effect=[*refusals, response]))
    driver = upgrade._Upgrade(SimpleNamespace(client=client, deployment=SimpleNamespace(directory=tmp_path)))
    with pytest.raises(CampaignError) if refusal_count == upgrade.MAX_ATTEMPT_COUNT else nullcontext():
        assert await driver._fetch_result(0, "GET /v1/fleet") == {"version": 1}
    assert msgspec.json.Decoder(Request).decode_lines((tmp_path / REQUESTS_FILE).read_bytes()) == refusals


def test_upgrade_refuses_an_old_installation_that_imports_the_new_release(tmp_path, monkeypatch):
    venv.create(tmp_path / "old", symlinks=True)
    monkeypatch.setenv("PYTHONPATH", str(Path(vantra.__file__).parents[1]))
    with pytest.raises(typer.BadParameter, match="imports the new release"):
        check_upgrade(tmp_path, tmp_path / "old", tmp_path / "history")


@pytest.fixture
def final_token(monkeypatch):
    """The token of a write that reaches the plant just after the export."""
    start_load, record_until, token = Deployment.start_load, Recorder.record_until, 2**62

    def start_load_and_patch_recorder(deployment, scenario_directory):
        loop = next(iter(load_scenario(scenario_directory).loops.values()))
        values = {name: parameter.low for name, parameter in loop.parameters.items()}

        async def record_and_write(recorder, finished):
            await record_until(recorder, finished)
            with connect_to_plant(deployment.plant_address) as call_plant:
                call_plant("WriteActuations", [(loop.id, values, token, 60, None, math.inf)])

        monkeypatch.setattr(Recorder, "record_until", record_and_write)
        start_load(deployment, scenario_directory)

    monkeypatch.setattr(Deployment, "start_load", start_load_and_patch_recorder)
    return token


async def test_history_of_a_cluster_crash_with_a_rolled_back_disk_keeps_the_promises(tmp_path, final_token):
    scenario_directory, directory = tmp_path / "scenario", tmp_path / "history"
    subprocess.run(
        [*VANTRA, "scenario", "generate", scenario_directory, "--loops=12", "--seed=1"], check=True
    )
    options = CampaignOptions(
        ["pause-tuners", "retest", "kill-all-rollback"],
        speed=150,
        workload=Workload(reads_per_second=20),
        is_partial=True,
        fault_seconds=1,
    )
    await run_campaign(scenario_directory, directory, options)

    log_path = directory / "load/plant-0.actuations.jsonl"
    earlier_rows, logged_token, _ = log_path.read_text().partition(str(final_token))
    assert logged_token
    log_path.write_text(earlier_rows)  # The test's write is not subject to the promises.

    scenario = load_scenario(scenario_directory)
    report = check_history(load_history(scenario, directory), is_partial=True)
    # Noise differs between real runs, so P6's statistical check would fail in some of them by design.
    assert report.failed_checks <= {"P6 false alarms"}, format_report(report)
    assert report.counts["faults"] == 2
    assert report.counts["final_verdicts"] > 0

    compact_logs(directory / "load", directory / "compacted")
    shutil.rmtree(directory / "load")
    history = load_history(scenario, directory)
    assert check_history(history, is_partial=True) == report

    history.final_verdicts.clear()
    assert "P3 durable verdicts" in check_history(history, is_partial=True).failed_checks
