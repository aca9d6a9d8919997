"""Sign-in and the operator's actions in Chromium, against the real API."""

import time

from playwright.async_api import expect

from tests.api.harness import create_credential, serve_api
from tests.web.browser import confirm_action, start_session
from tests.web.seeded_map import apply_loops, build_loop
from vantra.api.credentials import Role
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.protocol.rounds import Hold, RoundPlan
from vantra.store.rounds import RoundRepository


async def test_sign_in_requires_a_reader_credential_and_readers_have_no_actions(server, page):
    await page.goto(f"{server.url}/#/operations")
    for credential, error in {"invalid €": "not issued", create_credential(Role.LOOP): "role loop"}.items():
        await page.get_by_label("Credential").fill(credential)
        await page.keyboard.press("Enter")
        await expect(page.get_by_role("alert")).to_contain_text(error)
    await page.get_by_label("Credential").fill(f" {create_credential(Role.READER)} ")
    await page.keyboard.press("Enter")
    await expect(page.get_by_role("region", name="Sweep 1: completed")).to_contain_text("1,234.5")
    voids = page.get_by_role("region", name="Voids by reason").get_by_role("cell")
    await expect(voids).to_have_text(["Lease expired", "7", "0"])
    await expect(page.get_by_role("button")).to_have_text(["Sign out"])

    await server.operator.post("/v1/credentials/revoke", {"role": "reader", "subject": "test", "force": True})
    await expect(page.locator("h1")).to_have_text("Sign in")


async def test_fragment_credential_is_removed_from_the_url_and_requests_stay_on_the_node(server, page):
    request_urls = []
    page.on("request", lambda request: request_urls.append(request.url))
    await start_session(page, server)
    assert page.url == f"{server.url}/#/couplings"
    assert all(url.startswith(f"{server.url}/") and "vantra1." not in url for url in request_urls)
    await page.reload()
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.locator("h1")).to_have_text("Sign in")
    assert await page.evaluate("sessionStorage.length + localStorage.length") == 0


async def test_operator_controls_a_retest(server, page):
    await start_session(page, server)
    await page.goto(f"{server.url}/#/pair?sender=pump&receiver=rack")
    for label, state in (
        ("Retest pair", "running"),
        ("Pause sweep", "paused"),
        ("Resume sweep", "running"),
        ("Cancel sweep", "cancelled"),
    ):
        await confirm_action(page, label)
        await expect(page.get_by_role("heading", name=f"Sweep 2 (retest): {state}")).to_be_visible()
    assert (await server.coordinator.sweeps.get_sweep(2)).scope.pairs == (("pump", "rack"),)
    await confirm_action(page, "Start sweep")
    await expect(page.get_by_role("heading", name="Sweep 3: running")).to_be_visible()


async def test_resource_stop_lists_unconfirmed_loops_until_released(server, page):
    await start_session(page, server)
    await page.goto(f"{server.url}/#/resource?id=chw-0")
    await confirm_action(page, "Stop resource")
    await expect(page.get_by_role("region", name="Emergency stop on chw-0")).to_contain_text(
        "chiller, fan, pump, rack"
    )
    assert [stop.resources for stop in server.coordinator.stops.list_stops()] == [("chw-0",)]
    await confirm_action(page, "Release stop")
    await expect(page.locator("#alerts")).to_be_empty()
    assert await server.operator.get("/v1/stops") == []


async def test_emergency_stop_works_from_a_page_opened_without_quorum(server, store, page):
    store.is_connected.clear()
    await page.goto(f"{server.url}/#token={create_credential(Role.OPERATOR)}")
    await confirm_action(page, "Emergency stop")
    await expect(page.get_by_role("dialog")).to_contain_text("saved the stop locally")
    await expect(page.locator("#alerts")).to_contain_text(
        "A partial emergency stop is in force on the whole fleet"
    )
    await expect(page.locator("#alerts")).to_contain_text("may be stale")
    assert [stop.resources for stop in server.coordinator.stops.list_stops()] == [()]
    store.is_connected.set()
    await expect(page.locator("#alerts")).to_have_text(
        "An emergency stop is in force on the whole fleet. Details"
    )


async def test_quarantine_release_requires_a_reason_and_is_audited(tmp_path, store, page):
    async with serve_api(tmp_path, store) as server:
        await apply_loops(server, [build_loop("chiller")])
    await start_new_epoch(store, time.time() + 60)
    async with serve_api(tmp_path, store) as server:
        await start_session(page, server)
        await page.get_by_role("link", name="Details").click()
        quarantines = page.get_by_role("region", name="Quarantines")
        await expect(quarantines).to_contain_text("setpoint = 22 or setpoint = 16")
        await quarantines.get_by_role("button").click()
        dialog = page.get_by_role("dialog")
        await expect(dialog.locator("input:invalid")).to_have_count(2)
        await dialog.get_by_label("Reason").fill("verified on site")
        await dialog.get_by_role("checkbox").check()
        await dialog.get_by_role("button", name="Release quarantine").click()
        await expect(quarantines).to_contain_text("No resource is quarantined.")
        assert "verified on site" in str(await server.operator.get("/v1/audit"))


async def test_release_names_the_token_of_the_displayed_quarantine(tmp_path, store, page):
    async with serve_api(tmp_path, store) as server:
        await apply_loops(server, [build_loop("chiller")])
    await start_new_epoch(store, time.time() + 60)
    async with serve_api(tmp_path, store) as server:
        (quarantine,) = await server.operator.get("/v1/quarantines")
        earlier = quarantine | {"token": 123456}
        await page.route("**/v1/quarantines*", lambda route: route.fulfill(json=[earlier]))
        await start_session(page, server)
        await page.get_by_role("link", name="Operations").click()
        quarantines = page.get_by_role("region", name="Quarantines")
        await expect(quarantines).to_contain_text("123456")
        await page.unroute("**/v1/quarantines*")
        await expect(quarantines).not_to_contain_text("123456")
        await quarantines.get_by_role("button").click()
        dialog = page.get_by_role("dialog")
        await dialog.get_by_label("Reason").fill("verified on site")
        await dialog.get_by_role("checkbox").check()
        await dialog.get_by_role("button", name="Release quarantine").click()
        await expect(quarantines).to_contain_text("No resource is quarantined.")


async def test_held_loops_appear_without_a_reload_or_loss_of_focus(server, store, page):
    await start_session(page, server)
    await page.get_by_role("link", name="Operations").click()
    await server.operator.post("/v1/sweeps")
    pause_button = page.get_by_role("button", name="Pause sweep")
    await pause_button.focus()
    now = server.coordinator.service_clock.get_time()
    plan = RoundPlan(1000, 2, now, now + 1200, (Hold("fan", now, now + 1200),), ())
    assert await RoundRepository(store).save_round(plan, server.coordinator.fleets.version)
    await expect(page.get_by_role("region", name="Held loops").get_by_role("link")).to_have_text(["fan"])
    await expect(page.locator(".statistics")).to_contain_text("1 of 5")
    await expect(pause_button).to_be_focused()


async def test_node_without_a_fleet_does_not_report_a_stop_as_confirmed(tmp_path, store, page):
    store.is_connected.clear()
    async with serve_api(tmp_path, store, wait_for_ready=False) as server:
        await page.goto(f"{server.url}/#token={create_credential(Role.OPERATOR)}")
        await confirm_action(page, "Emergency stop")
        await page.get_by_role("button", name="Close").click()
        await expect(page.get_by_role("main")).to_contain_text("the unconfirmed loops are unknown")
        await expect(page.locator(".notice.success")).to_have_count(0)
