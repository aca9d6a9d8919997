"""The commands and the web map, against a real worker whose store has a finished diagnosis."""

import csv
import io
import json
import re
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.api.harness import serve_api
from tests.api.test_commands import run_command as run_command
from tests.diagnosis.virtual_plant import Harness, build_diagnosed_snapshot
from tests.web.browser import CHROMIUM_PATH, open_browser_page, open_route, start_session, submit_dialog
from tests.web.seeded_map import apply_loops
from vantra.cli.diagnoses import start_diagnosis
from vantra.cli.errors import CommandError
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
    assert re.search(r"limits sustained for: 1\d{3} s", text)


async def test_diagnosis_that_leaves_the_earlier_result_fails(server, monkeypatch):
    monkeypatch.setattr("vantra.cli.diagnoses.report_start", AsyncMock())  # As if it had ended.
    session = Mock(client=server.operator, is_json=True)
    with pytest.raises(CommandError, match="gave no complete result for loop 'sender'"):
        await start_diagnosis(session, "sender", is_confirmed=True, wait=True)


async def replace_record(server, **fields):
    """Save the sender's diagnosis again, as a later one with `fields`."""
    repository = server.coordinator.diagnoses.repository
    record, _ = await repository.load_diagnosis("sender")
    operation, _ = await repository.load_operation("sender")
    await repository.finish_sender(replace(record, sweep_id=9, **fields), record, True, [])
    await repository.save_operation(replace(operation, sweep_id=9), [], [])


async def diagnose_only_first(server):
    """Leave `second` undiagnosed, which outdates the result, and half of the trials unmeasured."""
    repository = server.coordinator.diagnoses.repository
    record, _ = await repository.load_diagnosis("sender")
    await replace_record(
        server, receivers=("first",), verdicts=record.verdicts[:1], channels=record.channels[:1]
    )
    operation, _ = await repository.load_operation("sender")
    harm = replace(operation.harms[0], harmful_share=0.6, unmeasured_share=0.5)
    await repository.save_operation(replace(operation, harms=(harm,)), [], [])


async def test_harms_state_what_is_unknown_or_out_of_date(server, run_command):
    await diagnose_only_first(server)
    text = " ".join((await run_command("harms", "--loop", " SENDER")).split())
    for expected in ("at least", "10% to 60% (50% unmeasured) out of date", "unknown harm: 1 not diagnosed"):
        assert expected in text
    assert "sender second not diagnosed" in " ".join((await run_command("harms", "--unmeasured")).split())


async def test_result_of_an_earlier_release_is_incomplete_and_is_diagnosed_again(server, run_command):
    await replace_record(server, sustained_seconds=None)
    (limit,) = await server.operator.get("/v1/limits")
    assert limit["incomplete_receivers"] == {"first": "not_sustained", "second": "not_sustained"}
    assert "current, incomplete" in await run_command("harms")
    assert "held loop-hours" in await run_command("diagnose", "--incremental", "--dry-run")


async def test_diagnosis_starts_only_after_its_cost_is_accepted(server, run_command):
    assert "held loop-hours on 3 loops" in await run_command("diagnose", "sender", "first", "--dry-run")
    assert "--yes" in await run_command("diagnose", expected_code=1)
    assert "no coupling from 'first'" in await run_command("diagnose", "first", "--yes", expected_code=1)
    assert "'absent'" in await run_command("diagnose", "--tolerance", "absent=1", "--yes", expected_code=1)
    assert "above 0" in await run_command("diagnose", "--tolerance", "heat=nan", expected_code=2)
    assert "nothing to diagnose" in await run_command("diagnose", "--incremental", expected_code=1)
    assert (await server.operator.get("/v1/status"))["sweep"]["state"] == "completed"
    sweep = json.loads(await run_command("diagnose", "--tolerance", "first:heat=5", "--yes", "--json"))
    assert sweep["diagnosis"]["tolerances"] == [
        {"receiver": "first", "channel": "heat", "harm": 5, "horizon_seconds": None}
    ]
    assert "(diagnosis), running" in await run_command("status")


async def diagnose_displayed_pair(page):
    card = page.get_by_role("region", name="Diagnosis")
    await card.get_by_role("button", name="Diagnose pair").click()
    await expect(page.get_by_role("dialog")).to_contain_text("held loop-hours on 3 loops")
    await submit_dialog(page, "Diagnose pair")
    await expect(page.get_by_role("heading", name="(diagnosis): running")).to_be_visible()
    await page.go_back()
    await expect(card).to_contain_text("A diagnosis of this pair is running")
    await expect(card).not_to_contain_text("Not diagnosed")


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="no chromium on PATH")
async def test_pair_page_plots_the_curve_and_starts_a_diagnosis(server):
    async with open_browser_page() as page:
        await start_session(page, server)
        await open_route(page, server, "harms")
        await page.get_by_role("cell").get_by_role("link", name="sender → first").click()
        card = page.get_by_role("region", name="Diagnosis")
        for selector, count in {".response-curve": 2, ".recommended-range": 2, ".operation-bar": 40}.items():
            await expect(card.locator(selector)).to_have_count(count)
        await expect(card).to_contain_text(re.compile(r"load toward high changes it by up to \+\S+ ± \S+ kW"))
        await expect(card).to_contain_text("the shape is a peak at")
        await expect(card).to_contain_text("mode toward low has no confirmed effect; the largest measured")
        await expect(
            card.get_by_role("row", name=re.compile(r"Sustained for \d\d min.*Passed")).first
        ).to_be_visible()
        await diagnose_displayed_pair(page)
    assert (await server.operator.get("/v1/status"))["sweep"]["diagnosis"]["pairs"] == [["sender", "first"]]


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="no chromium on PATH")
async def test_finished_diagnosis_links_to_a_sentence_for_each_limit(server):
    (limit,) = await server.operator.get("/v1/limits")
    fleet = Harness().plant.fleet
    async with open_browser_page() as page:
        await start_session(page, server)
        await page.get_by_role("link", name="Diagnosis 2 completed").click()
        item = page.get_by_role("region", name="Limits").get_by_role("listitem")
        sentence = f"In sender, keep load at or below {limit['high']:g}, to protect heat of first."
        await expect(item).to_contain_text(sentence)
        await expect(item).to_contain_text(re.compile(r"sustained for \d\d min"))
        await expect(item).not_to_contain_text("Incomplete")
        await apply_loops(server, [*fleet.loops, replace(fleet.loops[1], id="third")])
        await page.reload()
        await expect(item).to_contain_text("Incomplete for third. The pair has no current verdict")


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="no chromium on PATH")
async def test_harms_page_shows_its_filter_and_what_is_unknown(server):
    await diagnose_only_first(server)
    async with open_browser_page() as page:
        await start_session(page, server)
        await open_route(page, server, "harms?loop=SENDER&sweep=1")
        await expect(page.get_by_role("textbox", name="Loop", exact=True)).to_have_value("SENDER")
        await expect(page.get_by_role("row").nth(1)).to_contain_text("10% to 60% 50% unmeasured Out of date")
        await expect(page.get_by_role("main")).to_contain_text(
            "unknown for 1 harmful coupling: 1 not diagnosed"
        )
        await expect(page.get_by_role("main")).not_to_contain_text("archived")
        await page.get_by_role("link", name="List them").click()
        await page.get_by_role("link", name="sender → second").click()
        await diagnose_displayed_pair(page)
