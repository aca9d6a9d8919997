"""Investigations in Chromium and through the commands, against the real API and a connected agent."""

import asyncio
import os
import subprocess
import sys

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.api.harness import create_credential, wait_until
from tests.web.browser import confirm_action, open_route, start_session
from vantra import AsyncAgent
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.protocol.investigations import Candidate, CandidateStatus, Finding, ReceiverFindings
from vantra.store.investigations import build_findings_write

VALUES = {"fan": {"setpoint": 21.5}, "pump": {"setpoint": 17.0}}
FINDING = Finding(
    1, ("fan", "pump"), "rack", "temp", "<b>°C", "hold", "mean", 4.0, VALUES, {"setpoint": 19.0}, 2e-4, 0.0
)


@pytest.fixture(autouse=True)
async def receiver_agent(server, tmp_path):
    async with AsyncAgent(
        "rack",
        apply=lambda _: None,
        read=lambda: {"temp": 20.0},
        endpoints=[server.url],
        credential=create_credential(Role.LOOP, "rack"),
        state_directory=tmp_path / "agent",
    ):
        await wait_until(lambda: server.coordinator.presence.is_online("rack"))
        yield


async def save_finding(server):
    await server.coordinator.store.commit([], [build_findings_write(ReceiverFindings("rack", 1, (FINDING,)))])


async def run_command(server, *arguments):
    variables = {"VANTRA_ENDPOINTS": server.url, "VANTRA_CREDENTIAL": create_credential(Role.OPERATOR)}
    command = [sys.executable, "-m", "vantra", *arguments]
    return await asyncio.to_thread(
        subprocess.run, command, env=os.environ | variables, capture_output=True, text=True
    )


async def test_loop_page_starts_follows_and_cancels_an_investigation(server, page):
    await start_session(page, server)
    await open_route(page, server, "loop?id=rack")
    await confirm_action(page, "Investigate")
    card = page.get_by_role("region", name="Investigation 1")
    first_row = card.get_by_role("row").nth(1)
    await expect(first_row).to_contain_text("chillerUnobserved (harmful on the map)")
    await expect(card.get_by_role("status")).to_contain_text("Searching: rack holds where it is")

    repository = server.coordinator.investigations.repository
    record, guard = await repository.load_record(1)
    ranking = (Candidate("fan", CandidateStatus.SUSPECT, 0.97, "temp", 4.0, "°C", values=VALUES["fan"]),)
    await repository.save_record(
        replace(record, investigation=replace(record.investigation, ranking=ranking)), [guard]
    )
    await expect(first_row).to_have_text("fanSuspect97%temp +4 °Csetpoint = 21.5")

    await open_route(page, server, "operations")
    await expect(page.get_by_text("Running: 1 investigation.")).to_be_visible()
    row = page.get_by_role("region", name="Investigations").get_by_role("row").nth(1)
    await expect(row).to_contain_text("1rackRunning")
    await row.get_by_role("link", name="rack").click()
    await confirm_action(page, "Cancel investigation")
    await expect(card.get_by_role("status")).to_have_text("It was cancelled.")
    await expect(card.get_by_role("button")).to_have_count(0)


async def test_refusal_shows_in_the_dialog(server, page):
    await start_session(page, server)
    await open_route(page, server, "loop?id=fan")
    await page.get_by_role("button", name="Investigate").click()
    await page.get_by_role("dialog").get_by_role("button", name="Investigate").click()
    await expect(page.get_by_role("alert")).to_contain_text("The agent of loop 'fan' is not connected")


async def test_finding_shows_on_every_page_of_its_pairs(server, page):
    await save_finding(server)
    await start_session(page, server, Role.READER)
    findings = page.get_by_role("region", name="Findings")
    for route in (
        "couplings",
        "loop?id=rack",
        "loop?id=pump",
        "pair?sender=fan&receiver=rack",
        "resource?id=chw-0",
    ):
        await open_route(page, server, "operations")
        await expect(findings).to_have_count(0)
        await open_route(page, server, route)
        await expect(findings).to_contain_text(
            "fan at setpoint = 21.5 together with pump at setpoint = 17 harms rack"
        )
        await expect(findings).to_contain_text("temp +4 <b>°C. This is no verdict")
    await open_route(page, server, "pair?sender=chiller&receiver=rack")
    await expect(page.get_by_role("region", name="Result")).to_be_visible()
    await expect(findings).to_have_count(0)


async def test_commands_start_show_and_cancel_an_investigation(server):
    await save_finding(server)
    started, pair = await asyncio.gather(
        run_command(server, "investigate", "rack", "--detach"), run_command(server, "pair", "fan", "rack")
    )
    assert "1     chiller  unobserved" in started.stdout
    assert "fan at setpoint=21.5 together with pump at setpoint=17 -> rack at setpoint=19" in pair.stdout
    followed, cancelled = await asyncio.gather(
        run_command(server, "investigation", "show", "--wait"),
        run_command(server, "investigation", "cancel", "1"),
    )
    assert cancelled.returncode == 0
    assert followed.returncode == 1 and "investigation 1 is cancelled" in followed.stderr


async def test_team_reads_only_its_own_part(server):
    await save_finding(server)
    await server.operator.post("/v1/investigations", {"loop": "rack"})
    async with ApiClient([server.url], create_credential(Role.READER, "team", "facilities")) as team:
        [entry] = await team.get("/v1/findings")
        assert "fan" not in str(entry) and entry["findings"][0]["senders"] == ["pump"]
        assert await team.get("/v1/investigations") == []
        with pytest.raises(ApiError, match="not of a loop that this credential covers"):
            await team.get("/v1/investigation", id=1)
