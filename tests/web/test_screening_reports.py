"""What the screening reports without a finding, in Chromium and through the commands."""

import asyncio

from playwright.async_api import expect

from tests.api.harness import create_credential
from tests.web.browser import open_route, start_session
from tests.web.test_investigations import run_command
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.protocol.investigations import (
    Candidate,
    CandidateStatus,
    ChannelSummary,
    ExcessNoise,
    ReceiverFindings,
)
from vantra.store.investigations import build_findings_write
from vantra.store.screening import ScreeningState, build_state_put


async def test_findings_state_the_cost_of_the_screening(server):
    state = ScreeningState(sweep_id=3, held_seconds=5400.0, screened_count=7)
    await server.coordinator.store.commit([], [build_state_put(state)])
    output = (await run_command(server, "findings")).stdout
    assert "Screening after sweep 3: 1.5 further held loop-hours for 7 receivers; 0 running" in output


async def test_reports_of_the_screening_show_beside_the_verdicts(server, page):
    reports = ReceiverFindings(
        "rack",
        0,
        unexplained_channels=(ChannelSummary("temp", "°C", 0.1, 0.0, False, 7),),
        excess_noise=(ExcessNoise("temp", "°C", 3.0, 0.1, "earlier_sweeps"),),
        suspects=(Candidate("fan", CandidateStatus.NOT_CONFIRMED, 0.5, "temp", 4.0, "°C"),),
    )
    await server.coordinator.store.commit([], [build_findings_write(reports)])
    await start_session(page, server, Role.READER)
    await open_route(page, server, "pair?sender=fan&receiver=rack")
    pair, export = await asyncio.gather(
        run_command(server, "pair", "fan", "rack"), run_command(server, "export")
    )
    for text in (
        "3 °C in the sweep, against 0.1 °C in earlier sweeps",
        "7 spikes",
        "temp +4 °C in the screens",
    ):
        await expect(page.get_by_role("region", name="Findings")).to_contain_text(text)
        assert text in pair.stdout
    assert export.returncode == 0 and "vantra export --findings" in export.stderr
    async with ApiClient([server.url], create_credential(Role.READER, "team", "facilities")) as team:
        assert await team.get("/v1/findings") == []
