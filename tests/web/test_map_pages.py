"""The map's pages in Chromium, against the real API."""

from playwright.async_api import expect

from tests.web.browser import start_session
from tests.web.seeded_map import apply_loops, build_loop, build_verdict, save_sweep


async def test_start_page_ranks_harmful_couplings_and_filters_them(server, page):
    await start_session(page, server)
    titles = page.locator(".coupling h3")
    await expect(titles).to_have_text(["chiller → rack", "pump → rack"])
    first_item = page.locator(".coupling").first
    sentence = "When chiller raises setpoint from 18 to 22, temp of rack rises by 2 °C (+10%)."
    await expect(first_item).to_contain_text(sentence)
    await expect(first_item).to_contain_text("Against goal: minimize")
    await expect(page.locator(".graph .edge")).to_have_count(2)

    await page.get_by_label("Show").select_option("all")
    await expect(titles).to_have_text(["fan → rack", "chiller → rack", "pump → rack"])
    await expect(first_item).to_contain_text("Toward goal")
    await page.get_by_label("Owner", exact=True).fill("facilities")
    await page.keyboard.press("Enter")
    await expect(titles).to_have_text(["pump → rack"])
    await page.locator(".graph .node", has_text="rack").click()
    await expect(page.locator("h1")).to_have_text("rack")
    await expect(page.get_by_role("region", name="Pairs as receiver").locator("tbody tr")).to_have_count(3)


async def test_pair_page_plots_evidence_or_explains_its_absence(server, page):
    await start_session(page, server)
    await page.get_by_role("link", name="Evidence for chiller to rack").click()
    for selector, count in {".reading": 59, ".push-window": 3, ".edge-bar": 2, ".threshold": 2}.items():
        await expect(page.locator(selector)).to_have_count(count)
    for text in ("token 4701", "+1.8 °C", "\N{MINUS SIGN}1.6 °C", "±0.2 °C"):
        await expect(page.get_by_role("region", name="Evidence")).to_contain_text(text)

    for sender, explanation in {
        "rack": "An effect of 0.25 °C or more on temp is ruled out. Lags tested: up to 30 s.",
        "pump": "Lags tested: not recorded. Releases tested: not recorded. A full push is not cleared.",
        "fan": "sensor appears to be stuck",
        "remote": "No declared resource of remote reaches a channel of chiller",
        "absent": "'absent'",
    }.items():
        await page.goto(f"{server.url}/#/pair?sender={sender}&receiver=chiller")
        await expect(page.get_by_role("main")).to_contain_text(explanation)
    await page.get_by_role("link", name="Undecided").click()
    await expect(page.get_by_role("region", name="Pairs").get_by_role("link")).to_have_text(["fan → chiller"])


async def test_changes_and_archived_map(server, page):
    await start_session(page, server)
    verdicts = [
        build_verdict("chiller", "rack", 0, sweep_id=2),
        build_verdict("pump", "rack", 0, sweep_id=2, amplitude=0.5),
        build_verdict("fan", "rack", -3.0, sweep_id=2),
        build_verdict("rack", "chiller", 1.0, sweep_id=2),
    ]
    await save_sweep(server, 2, verdicts)
    await page.get_by_role("button", name="Refresh list").click()
    await expect(page.locator(".coupling h3")).to_have_text(["rack → chiller"])
    await page.get_by_role("link", name="Changes").click()
    await expect(page.locator("td:nth-child(-n+2)")).to_have_text(
        ["Resolved", "chiller → rack", "New", "rack → chiller"]
    )

    await page.go_back()
    await expect(page.locator("h1")).to_have_text("Harmful couplings")
    await page.get_by_label("Map").select_option("1")
    await page.get_by_role("link", name="Evidence for chiller to rack").click()
    await expect(page.get_by_role("region", name="Result")).to_contain_text("rises by 2 °C")
    await page.get_by_role("link", name="Show the current map").click()
    await expect(page.get_by_role("region", name="Result")).to_contain_text("no detectable effect")


async def test_resource_with_500_members_is_paged_searchable_and_navigable(empty_server, page):
    loop_ids = [f"loop-{index:03d}" for index in range(500)]
    await apply_loops(empty_server, list(map(build_loop, loop_ids)))
    verdicts = [build_verdict(loop_ids[index], "loop-499", index / 100) for index in range(454, 499)]
    await save_sweep(empty_server, 1, verdicts, age_seconds=20 * 86_400)
    await start_session(page, empty_server)
    await expect(page.locator(".coupling").first).to_contain_text("measured 20 days ago")
    await expect(page.get_by_text("Old verdict")).to_have_count(20)
    for expected_title in ("loop-478 → loop-499", "loop-458 → loop-499"):
        await page.get_by_role("button", name="Next").click()
        await expect(page.locator(".coupling h3").first).to_have_text(expected_title)
    await expect(page.get_by_role("button", name="Next")).to_be_disabled()

    for query, summary in {"LOOP-12": "10 loops and 0 resources", "chw": "0 loops and 1 resource"}.items():
        await page.get_by_role("searchbox").fill(query)
        await page.keyboard.press("Enter")
        await expect(page.get_by_role("main")).to_contain_text(summary)
    await page.get_by_role("link", name="chw-0").click()
    await expect(page.locator(".legend")).to_contain_text("Harmful: 45")
    await page.locator("canvas").click(position={"x": 298, "y": 298})
    await expect(page.locator("td.cell-harmful")).to_have_count(45)
    await page.locator("td[tabindex]").focus()
    for key in ("ArrowLeft", "PageDown", "Enter"):
        await page.keyboard.press(key)
    await expect(page.locator("h1")).to_have_text("loop-449 → loop-499")


async def test_markup_in_user_text_is_displayed_literally(empty_server, page):
    markup = '<em>"a" & b</em>'
    labels = dict.fromkeys(("owner", "channel", "unit", "parameter"), markup)
    await apply_loops(empty_server, [build_loop(loop_id, **labels) for loop_id in ("constructor", "b")])
    await save_sweep(empty_server, 1, [build_verdict("constructor", "b", 1.0, channel=markup)])
    await empty_server.operator.post("/v1/stops", {"reason": markup})
    await start_session(page, empty_server)
    for route, title in {
        "loop?id=b": "b",
        "pair?sender=constructor&receiver=b": "constructor → b",
        "search?query=<em>": "Search: <em>",
        "operations": "Operations",
        "couplings": "Harmful couplings",
    }.items():
        await page.goto(f"{empty_server.url}/#/{route}")
        await expect(page.locator("h1")).to_have_text(title)
        await expect(page.get_by_role("main")).to_contain_text(markup)
        await expect(page.locator("em")).to_have_count(0)
