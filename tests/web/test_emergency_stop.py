"""The emergency stop and other actions when the credential, the node or the dialog is no longer valid."""

from playwright.async_api import expect

from tests.api.harness import create_credential, serve_api
from tests.web.browser import confirm_action, open_route, start_session, submit_dialog
from vantra.agent.async_agent import AsyncAgent
from vantra.api.credentials import Role


async def test_revoked_credential_reports_that_no_stop_was_made(server, page):
    await start_session(page, server)
    await page.get_by_role("button", name="Emergency stop").click()
    await server.operator.post(
        "/v1/credentials/revoke", {"role": "operator", "subject": "test", "force": True}
    )
    await expect(page.locator("h1")).to_have_text("Sign in")
    await submit_dialog(page, "Emergency stop")
    for text in ("No stop was made.", "is revoked", "vantra stop"):
        await expect(page.get_by_role("dialog")).to_contain_text(text)
    assert await server.operator.get("/v1/stops") == []


async def test_unanswered_stop_names_other_nodes_and_its_retry_makes_no_second_stop(
    tmp_path, server, store, page
):
    async with serve_api(tmp_path / "other", store, node_name="node-1", peer_urls=(server.url,)) as node:
        await start_session(page, node)

        async def withhold_response(route):
            await route.fetch()

        await page.route("**/v1/stops", withhold_response)
        await page.get_by_role("button", name="Emergency stop").click()
        await submit_dialog(page, "Emergency stop")
        for text in ("not confirmed yet", "vantra stop", server.url.removeprefix("http://")):
            await expect(page.get_by_role("dialog")).to_contain_text(text)
        await page.route("**/v1/stops", lambda route: route.continue_())
        await page.get_by_role("button", name="Close").click()
        await confirm_action(page, "Emergency stop")
        assert len(await node.operator.get("/v1/stops")) == 1


async def test_sweep_is_shown_as_stopped_during_a_stop(server, page):
    await server.operator.post("/v1/sweeps")
    await start_session(page, server)
    await confirm_action(page, "Emergency stop")
    await expect(page.get_by_role("banner")).to_contain_text("Sweep 2 stopped")
    await expect(page.get_by_role("heading", name="Sweep 2: stopped")).to_be_visible()
    await confirm_action(page, "Release stop")
    await expect(page.get_by_role("banner")).to_contain_text("Sweep 2 running")


async def test_connected_loop_is_online_during_a_stop(tmp_path, server, page):
    await start_session(page, server)
    await open_route(page, server, "operations")
    async with AsyncAgent(
        "fan",
        server.url,
        apply=lambda values: None,
        read=lambda: {"temp": 20.0},
        credential=create_credential(Role.LOOP, "fan"),
        state_directory=tmp_path / "agent",
    ):
        await expect(page.get_by_role("main")).to_contain_text("1 of 5 loops online")
        await confirm_action(page, "Emergency stop")
        await expect(page.get_by_role("main")).to_contain_text("Not confirmed by 4 loops")
        await page.reload()
        await expect(page.get_by_role("main")).to_contain_text("1 of 5 loops online")


async def test_dialog_of_an_earlier_sweep_does_not_cancel_the_current_one(server, page):
    await server.operator.post("/v1/sweeps")
    await start_session(page, server)
    await open_route(page, server, "operations")
    await page.get_by_role("button", name="Cancel sweep").click()
    await server.operator.post("/v1/sweeps/cancel")
    await expect(page.locator("header")).to_contain_text("Sweep 2 cancelled")
    await server.operator.post("/v1/sweeps")
    await submit_dialog(page, "Cancel sweep")
    await expect(page.get_by_role("dialog").get_by_role("alert")).to_contain_text("2")
    assert (await server.operator.get("/v1/sweep", id=3))["state"] == "running"
