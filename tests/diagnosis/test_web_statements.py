"""What the web map says about a diagnosis, and what its buttons start."""

from msgspec.structs import replace
from playwright.async_api import expect

from tests.diagnosis.test_interfaces import replace_record
from tests.diagnosis.test_interfaces import server as server
from tests.diagnosis.test_interfaces import snapshot as snapshot
from tests.diagnosis.virtual_plant import Harness
from tests.web.browser import open_route, start_session, submit_dialog
from tests.web.conftest import page as page
from tests.web.conftest import require_chromium as require_chromium
from tests.web.seeded_map import apply_loops
from tests.web.test_statements import open_page
from vantra.protocol.diagnoses import Tolerance

PAIR_ROUTE = "pair?sender=sender&receiver=first"


async def load_record(server):
    return (await server.coordinator.diagnoses.repository.load_diagnosis("sender"))[0]


async def test_dialog_says_that_it_resets_the_tolerances(server, page):
    await replace_record(server, tolerances=(Tolerance("heat", 3.0),))
    await open_page(page, server, PAIR_ROUTE)
    await page.get_by_role("button", name="Diagnose pair").click()
    await expect(page.get_by_role("dialog")).to_contain_text("are reset to min_effect (earlier: heat = 3)")


async def test_incomplete_limit_is_not_called_unknown(server, page):
    await replace_record(server, incomplete_receivers={"second": "shortened"})
    repository = server.coordinator.diagnoses.repository
    operation, _ = await repository.load_operation("sender")
    await repository.save_operation(replace(operation, harms=operation.harms[:1]), [], [])
    main = await open_page(page, server, "limits")
    await expect(main).to_contain_text(
        "The diagnosis of 1 coupling is incomplete, so the limits may be too wide"
    )
    await expect(main).not_to_contain_text("No limit is known")


async def test_both_channels_of_one_receiver_set_a_limit(server, page):
    causes = {"low_cause": ("first", "flow"), "high_cause": ("first", "heat")}
    await replace_record(
        server, limits=tuple(replace(x, **causes) for x in (await load_record(server)).limits)
    )
    await open_page(page, server, PAIR_ROUTE)
    await expect(page.locator("[data-label='Set by']").first).to_have_text("flow of first, heat of first")


async def test_filtered_page_diagnoses_only_the_couplings_of_its_loop(server, page):
    await replace_record(server, sustained_seconds=None)
    await open_page(page, server, "limits?loop=second")
    await page.get_by_role("button", name="Diagnose harmful couplings").click()
    await expect(page.get_by_role("dialog")).to_contain_text("Expected cost")
    await submit_dialog(page, "Diagnose harmful couplings")
    await expect(page.get_by_role("heading", name="(diagnosis): running")).to_be_visible()
    assert (await server.operator.get("/v1/status"))["sweep"]["diagnosis"]["pairs"] == [["sender", "second"]]


async def test_checks_state_their_rule(server, page):
    main = await open_page(page, server, PAIR_ROUTE)
    await expect(main).to_contain_text("by more than its measurement error can explain")


async def test_limits_show_the_present_range_and_harms_their_ranking(server, page):
    sender, *others = Harness().plant.fleet.loops
    parameters = sender.parameters | {"load": replace(sender.parameters["load"], high=123.0)}
    await apply_loops(
        server, [replace(sender, parameters=parameters), *others, replace(others[0], id="third")]
    )
    await start_session(page, server)
    await open_route(page, server, "limits")
    await expect(page.get_by_role("main")).to_contain_text("Configured: 0 to 123.")
    await expect(page.get_by_role("main")).to_contain_text("The pair has no current verdict")
    await open_route(page, server, "harms")
    await expect(page.get_by_role("main")).to_contain_text(
        "An unmeasured trial counts as one at the tolerance"
    )
