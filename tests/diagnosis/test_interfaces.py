"""The commands and the web map, against a real worker whose store has a finished diagnosis."""

import csv
import io
import json

import pytest
from playwright.async_api import expect

from tests.api.harness import serve_api
from tests.api.test_commands import run_command as run_command
from tests.diagnosis.virtual_plant import build_diagnosed_snapshot
from tests.web.browser import CHROMIUM_PATH, open_browser_page, open_route, start_session, submit_dialog
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore


@pytest.fixture
def snapshot():
    return build_diagnosed_snapshot()


@pytest.fixture
async def server(tmp_path, snapshot):
    store = MemoryStore()
    for entry in snapshot.entries:
        if not entry.key.startswith(("cluster/", "presence/")):
            await store.commit([], [Put(entry.key, entry.value)])
    async with serve_api(tmp_path, store) as api_server:
        yield api_server


async def test_commands_show_and_export_the_result(run_command):
    text = " ".join((await run_command("diagnosis", "show", "sender", "--points")).split())
    for expected in ("first heat 2 kW load toward high peak at", "mode 1 to 3 1 to 3", "load=100", "passed"):
        assert expected in text
    (limit,) = json.loads(await run_command("limits", "--json"))
    (row,) = csv.DictReader(io.StringIO(await run_command("limits", "--format", "csv")))
    assert (row["parameter"], float(row["high"]), row["owner"]) == ("load", limit["high"], "'=batch")
    assert f"0 to {limit['high']:g}" in await run_command("limits")
    assert (await run_command("harms", "--loop", "first")).splitlines()[1].split()[:2] == ["sender", "first"]


async def test_diagnosis_starts_only_after_its_cost_is_accepted(server, run_command):
    assert "held loop-hours on 3 loops" in await run_command("diagnose", "sender", "first", "--dry-run")
    assert "--yes" in await run_command("diagnose", expected_code=1)
    assert "no coupling from 'first'" in await run_command("diagnose", "first", "--yes", expected_code=1)
    assert "'absent'" in await run_command("diagnose", "--tolerance", "absent=1", "--yes", expected_code=1)
    assert "above 0" in await run_command("diagnose", "--tolerance", "heat=nan", expected_code=2)
    assert "nothing to diagnose" in await run_command("diagnose", "--incremental", expected_code=1)
    assert (await server.operator.get("/v1/status"))["sweep"]["state"] == "completed"
    sweep = json.loads(await run_command("diagnose", "--tolerance", "first:heat=5", "--yes", "--json"))
    assert sweep["diagnosis"]["tolerances"] == [{"receiver": "first", "channel": "heat", "harm": 5}]
    assert "(diagnosis), running" in await run_command("status")


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="no chromium on PATH")
async def test_pair_page_plots_the_curve_and_starts_a_diagnosis(server):
    async with open_browser_page() as page:
        await start_session(page, server)
        await open_route(page, server, "harms")
        await page.get_by_role("cell").get_by_role("link", name="sender → first").click()
        card = page.get_by_role("region", name="Diagnosis")
        for selector, count in {".response-curve": 2, ".recommended-range": 2, ".operation-bar": 40}.items():
            await expect(card.locator(selector)).to_have_count(count)
        await expect(card).to_contain_text("the shape is a peak at")
        await card.get_by_role("button", name="Diagnose pair").click()
        await expect(page.get_by_role("dialog")).to_contain_text("held loop-hours on 3 loops")
        await submit_dialog(page, "Diagnose pair")
        await expect(page.get_by_role("dialog")).to_have_count(0)
    assert (await server.operator.get("/v1/status"))["sweep"]["diagnosis"]["pairs"] == [["sender", "first"]]
