"""The statements on which an operator acts: costs, waits, ranks and what a release leaves."""

import re

from playwright.async_api import expect

from tests.web.browser import open_route
from tests.web.seeded_map import build_verdict, save_sweep
from tests.web.test_investigations import run_command
from tests.web.test_statements import open_page
from vantra.protocol.verdicts import Effect, PairEstimate, UndecidedReason

PAIR_ROUTE = "pair?sender=pump&receiver=rack"


def build_coupling(sender, *sizes):
    effects = tuple(Effect("temp", index, size, 0.05, 20.0) for index, size in enumerate(sizes))
    return build_verdict(sender, "rack", sizes[0], 2, effects=effects)


async def open_dialog(page, label):
    await page.get_by_role("button", name=label).first.click()
    return page.get_by_role("dialog")


async def test_retest_dialog_has_a_planned_cost_and_says_that_it_waits_for_a_paused_sweep(server, page):
    await server.operator.post("/v1/sweeps", {})
    await server.operator.post("/v1/sweeps/pause", {})
    await open_page(page, server, PAIR_ROUTE)
    dialog = await open_dialog(page, "Retest pair")
    await expect(dialog).to_contain_text(re.compile(r"with \d+ rounds and their rests. From a dry run"))
    await expect(dialog).to_contain_text(
        "It joins sweep 2, which is paused, and waits until that is resumed."
    )
    result = await run_command(server, "sweep", "retest", "--pair", "pump:rack")
    assert "nothing is measured until you run `vantra sweep resume 2`" in result.stderr


async def test_dialogs_name_a_budget_that_allows_no_result(server, page):
    await server.operator.put("/v1/schedule", {"weekly_hold_budget_seconds": 30})
    await open_page(page, server, "loop?id=rack")
    for label in ("Retest loop", "Investigate"):
        dialog = await open_dialog(page, label)
        await expect(dialog).to_contain_text(
            "It would not finish, so that cost covers only a part. A loop exh"
        )
        await dialog.get_by_role("button", name="Close").click()


async def test_investigation_dialog_has_the_cost_of_both_courses(server, page):
    await open_page(page, server, "loop?id=rack")
    pattern = r"ranking of 3 neighbors takes about 1\d min. With a cause, .* without any, after \d+ min"
    await expect(await open_dialog(page, "Investigate")).to_contain_text(re.compile(pattern))


async def test_retest_without_a_result_does_not_read_as_completed(server, page):
    fleet = await server.operator.get("/v1/fleet")
    await server.operator.put("/v1/fleet", fleet | {"settings": {"trial_seconds": 1}})
    await server.operator.put("/v1/schedule", {"excluded_loops": ["pump"]})
    await server.operator.post("/v1/sweeps/retest", {"pairs": [["pump", "rack"]]})
    main = await open_page(page, server, "operations")
    await expect(main).to_contain_text("Sweep 2 (retest): completed without a result")
    await main.get_by_role("link", name="See why").click()
    await expect(main).to_contain_text("Remove it from excluded_loops.")


async def test_largest_harm_comes_first(server, page):
    couplings = [
        build_coupling("chiller", -9.0, 0.5),
        build_coupling("pump", 1.0, 3.0),
        build_coupling("fan", -20.0),
    ]
    await save_sweep(server, 2, couplings)
    main = await open_page(page, server, "loop?id=rack")
    headings = main.get_by_role("region", name="Incoming").get_by_role("heading", level=3)
    await expect(headings).to_have_text(["pump → rack", "chiller → rack", "fan → rack"])
    for command in (("map", "--harmful"), ("loop", "rack")):
        sizes = re.findall(r"([+-][\d.]+) °C", (await run_command(server, *command)).stdout)
        assert sizes[:4] == ["+3", "+1", "+0.5", "-9"], command


async def test_suspect_with_a_helpful_estimate_shows_its_earlier_harm(server, page):
    estimates = {"pump": PairEstimate("temp", 1, -3.0, 0.4, 4.0, 20.0, is_suspect=True)}
    undecided = {"rack": {"pump": UndecidedReason.DEADLINE}}
    await save_sweep(server, 2, [build_coupling("pump", 2.5, -3.0)], undecided, estimates=estimates)
    main = await open_page(page, server, "undecided")
    await expect(main.get_by_role("region", name="Pairs that look coupled")).to_contain_text(
        "Harmful in sweep 2: temp +2.5 °C This push: Toward goal"
    )
    assert "helpful; harmful in sweep 2: temp +2.5 °C" in (await run_command(server, "suspects")).stdout


async def test_release_of_one_stop_names_the_other(server, page):
    for stop_id, resources in (("first", ["chw-0"]), ("second", ["chw-0", "feed-1"])):
        await server.operator.post("/v1/stops", {"id": stop_id, "resources": resources})
    await open_page(page, server, "couplings")
    await open_route(page, server, "operations")
    await page.locator("[data-stop=first]").click()
    await expect(page.get_by_role("dialog")).to_contain_text(
        "Still in force: 1 other stop, on chw-0, feed-1."
    )
    result = await run_command(server, "stops", "release", "first")
    assert "stop second is still in force on chw-0, feed-1" in result.stderr
    await page.get_by_role("dialog").get_by_role("button", name="Close").click()
    await expect(page.locator("[data-stop=first]")).to_have_count(0)
    dialog = await open_dialog(page, "Release stop")
    await expect(dialog).to_contain_text("Holds and pushes may start again on chw-0, feed-1.")


async def test_header_fits_one_row_of_a_laptop_during_a_sweep(server, page):
    await server.operator.post("/v1/sweeps", {})
    await open_page(page, server, "operations")
    await expect(page.locator("#header")).to_contain_text("Sweep 2 running")
    assert (await page.locator("#header").bounding_box())["height"] < 70
