"""The web map names the sustained pushes behind a limit, and the sides that have none."""

import re

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.diagnosis.test_interfaces import replace_record
from tests.diagnosis.test_interfaces import server as server
from tests.diagnosis.test_interfaces import snapshot as snapshot
from tests.web.browser import CHROMIUM_PATH, open_browser_page, open_route, start_session
from vantra.protocol.diagnoses import SustainedCheck


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="no chromium on PATH")
async def test_sentence_names_the_end_that_was_sustained(server):
    record, _ = await server.coordinator.diagnoses.repository.load_diagnosis("sender")
    [limit] = [x for x in record.limits if x.parameter == "load"]
    limit = replace(limit, low=10.0, neutral=20.0, high=30.0, low_cause=limit.high_cause)
    check = SustainedCheck({"load": 10.0}, 0.0, 0.1, False, 1500.0)
    channels = tuple(replace(x, sustained_checks=(check,), curves=()) for x in record.channels)
    await replace_record(server, limits=(limit,), channels=channels)
    async with open_browser_page() as page:
        await start_session(page, server)
        for route, name in (("limits", "Limits"), ("pair?sender=sender&receiver=first", "Diagnosis")):
            await open_route(page, server, route)
            await expect(page.get_by_role("region", name=name)).to_contain_text(
                re.compile(r"A push to load = 10 was sustained for 25 min\. No push of load toward 30 was")
            )
