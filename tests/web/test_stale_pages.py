"""A page that stays open acts on what it shows, and says when that is out of date."""

import re

import pytest
from playwright.async_api import expect

from tests.web.browser import open_route, start_session, submit_dialog
from tests.web.seeded_map import save_sweep
from vantra.protocol.verdicts import UndecidedReason


async def test_retest_measures_the_pairs_that_the_page_shows(server, page):
    await start_session(page, server)
    await open_route(page, server, "undecided")
    await page.get_by_role("button", name="Retest 1 pair").click()
    await expect(page.get_by_role("dialog")).to_contain_text("Cost of 1 pair")
    await save_sweep(server, 2, [], {"remote": {}, "chiller": {"rack": UndecidedReason.DEADLINE}})
    await submit_dialog(page, "Retest 1 pair")
    await expect(page.get_by_role("region", name="Sweep 3")).to_be_visible()
    assert (await server.coordinator.sweeps.get_sweep(3)).scope.pairs == (("fan", "chiller"),)


@pytest.mark.parametrize(
    ("route", "path"), [("harms", "harms"), ("limits", "harms"), ("undecided", "suspects")]
)
async def test_page_announces_new_rows_without_a_sweep_boundary(server, page, route, path):
    async def change_response(request):
        body = await (await request.fetch()).json()
        await request.fulfill(json=body | {"total_count": 99, "unmeasured_counts": {"not_diagnosed": 99}})

    await start_session(page, server)
    await open_route(page, server, route)
    await expect(page.get_by_role("heading", level=1)).not_to_have_text("Harmful couplings")
    await page.route(re.compile(f"/v1/{path}"), change_response)
    await expect(page.get_by_role("main")).to_contain_text("The map has changed.")
    await page.unroute_all(behavior="ignoreErrors")


async def test_ages_advance(server, page):
    async def advance_time(request):
        status = await (await request.fetch()).json()
        await request.fulfill(json=status | {"time": status["time"] + 3 * 86_400})

    await start_session(page, server)
    await page.route("**/v1/status", advance_time)
    await expect(page.locator(".coupling").first).to_contain_text("measured 3 days ago")
    await page.unroute_all(behavior="ignoreErrors")
