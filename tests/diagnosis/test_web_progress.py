"""What the web map says while a diagnosis runs, and after it is cancelled."""

import re

from playwright.async_api import expect

from tests.api.harness import wait_until
from tests.diagnosis.test_interfaces import server as server
from tests.diagnosis.test_interfaces import snapshot as snapshot
from tests.web.browser import open_route, submit_dialog
from tests.web.conftest import page as page
from tests.web.conftest import require_chromium as require_chromium
from tests.web.test_statements import open_page
from tests.web.test_unfinished_sweep import override_status


async def test_running_diagnosis_shows_the_share_of_its_held_time_and_refuses_a_retest(server, page):
    await server.operator.post("/v1/diagnoses", {})
    main = await open_page(page, server, "operations")
    await expect(main).to_contain_text(re.compile(r"About 0% of the held time.*Remaining loop-hoursabout \d"))
    await override_status(page, {}, {"held_loop_hours": 3.0, "remaining_held_loop_hours": 1.0})
    await expect(main).to_contain_text("About 75% of the held time is done. 0 of 2 pairs diagnosed.")
    await expect(page.locator("#header")).to_contain_text("running · 75% complete")
    await open_route(page, server, "pair?sender=sender&receiver=first")
    await page.get_by_role("button", name="Retest pair").click()
    await expect(page.get_by_role("dialog")).to_contain_text("It cannot start now: sweep 3 is a diagnosis")
    await page.unroute_all(behavior="ignoreErrors")


async def test_card_of_a_diagnosis_during_a_sweep_controls_only_that_diagnosis(server, page):
    await server.operator.post("/v1/sweeps", {})
    await server.operator.post("/v1/diagnoses", {})
    main = await open_page(page, server, "operations")
    card = main.get_by_role("region", name="Diagnosis 4, ahead of the sweep")
    await expect(card).to_contain_text(re.compile(r"0 of 2 pairs diagnosed.*Remaining loop-hoursabout \d"))
    await card.get_by_role("button", name="Pause diagnosis").click()
    await submit_dialog(page, "Pause diagnosis")
    await expect(card.get_by_role("heading")).to_contain_text("paused")
    await card.get_by_role("button", name="Cancel diagnosis").click()
    await submit_dialog(page, "Cancel diagnosis")
    await expect(card).to_have_count(0)
    await expect(main).to_contain_text("Sweep 3: running")


async def test_cancelled_diagnosis_has_one_count_of_incomplete_couplings(server, page):
    repository = server.coordinator.diagnoses.repository
    await repository.delete_diagnosis("sender", [])
    sweep = await server.operator.post("/v1/diagnoses", {})
    await server.operator.post("/v1/sweeps/cancel", {})

    async def is_cancelled():
        return (await server.coordinator.sweeps.get_sweep(sweep["id"])).state == "cancelled"

    await wait_until(is_cancelled)
    main = await open_page(page, server, "operations")
    await expect(main).to_contain_text("Incomplete2Not measured0")
    await open_route(page, server, "pair?sender=sender&receiver=first")
    await expect(main).to_contain_text("Incomplete for first, second. The diagnosis was cancelled.")
    for route in ("limits", "harms"):
        await open_route(page, server, route)
        await expect(main).to_contain_text(
            re.compile(f"{route[:4]}.*The diagnosis of 2 couplings is inc", re.I)
        )
