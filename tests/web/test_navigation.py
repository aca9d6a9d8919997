"""Phones, history, tabs, long ids, invalid links, outages and HTTPS."""

import asyncio
import os
import subprocess
from itertools import permutations

import pytest
from playwright.async_api import Error, expect

from tests.api.harness import serve_api
from tests.web.browser import confirm_action, open_browser_page, open_route, start_session
from tests.web.seeded_map import apply_loops, build_loop, build_verdict, save_sweep
from vantra.api.settings import TlsFiles
from vantra.cluster.certificates import create_authority, issue_node_certificate

LONG_IDS = [f"fra2.hall_{hall}.row{row:02d}.crah_supply_air_tuner" for hall in "ab" for row in range(40)]
COUNT_EDGES_BEHIND_NODES = """() => {
  const boxes = [...document.querySelectorAll(".node rect")];
  return [...document.querySelectorAll(".edge .curve")].filter((curve) =>
    Array.from({ length: 49 }, (_, index) =>
      curve.getPointAtLength((index + 1) * curve.getTotalLength() / 50))
      .some((point) => boxes.some((box) => box.isPointInFill(point)))).length;
}"""


@pytest.fixture
async def large_server(empty_server):
    await apply_loops(empty_server, list(map(build_loop, LONG_IDS)))
    await save_sweep(empty_server, 1, [build_verdict(*pair, 1.0) for pair in permutations(LONG_IDS[:7], 2)])
    return empty_server


async def test_touch_on_a_scrolled_page_opens_the_touched_pair(large_server, phone_page):
    page = phone_page
    await start_session(page, large_server)
    for row, description_top in ((2, 10), (3, 100), (4, -10)):
        await open_route(page, large_server, "resource?id=chw-0&senders=hall_a&receivers=hall_a")
        description_box = await page.locator(".cell-description").bounding_box()
        await page.evaluate("(offset) => scrollBy(0, offset)", description_box["y"] - description_top)
        assert await page.evaluate("scrollY") > 0
        title = f"{LONG_IDS[1]} → {LONG_IDS[row]}"
        box = await page.get_by_label(title).bounding_box()
        await page.touchscreen.tap(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
        await expect(page.locator("h1")).to_have_text(title)


async def test_pages_fit_a_phone_and_matrix_labels_stay_visible(large_server, phone_page):
    page = phone_page
    await start_session(page, large_server)
    for route, selector in {
        "couplings": ".graph",
        f"pair?sender={LONG_IDS[0]}&receiver={LONG_IDS[1]}": ".readings",
        f"loop?id={LONG_IDS[0]}": ".columns table",
        "operations": ".statistics",
        "resource?id=chw-0": ".matrix-panels",
    }.items():
        await open_route(page, large_server, route)
        box = await page.locator(selector).last.bounding_box()
        assert box["x"] + box["width"] <= page.viewport_size["width"], route
        assert await page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"], (
            route
        )
    await page.get_by_label(f"{LONG_IDS[44]} → {LONG_IDS[45]}").scroll_into_view_if_needed()
    await expect(page.locator("thead").get_by_title(LONG_IDS[44], exact=True)).to_be_in_viewport()
    await expect(page.locator("tbody").get_by_title(LONG_IDS[45], exact=True)).to_be_in_viewport()


async def test_long_ids_have_distinct_labels_and_no_edge_passes_behind_a_node(large_server, page):
    await start_session(page, large_server)
    await expect(page.locator(".edge")).to_have_count(20)
    assert await page.evaluate(COUNT_EDGES_BEHIND_NODES) == 0
    assert len(set(await page.locator(".node text").all_text_contents())) == 7
    await open_route(page, large_server, "resource?id=chw-0")
    await expect(page.locator("tbody th")).to_have_count(50)
    labels = set(await page.locator("tbody th").all_text_contents())
    assert len(labels) == 50
    assert max(map(len, labels)) <= 17


async def test_back_and_reload_restore_the_list_page_and_scroll_position(large_server, page):
    await start_session(page, large_server)
    await page.get_by_role("button", name="Next").click()
    await expect(page.get_by_role("status")).to_contain_text("21")
    link = page.get_by_role("link", name="Evidence for").nth(15)
    await link.scroll_into_view_if_needed()
    assert (expected_offset := await page.evaluate("scrollY")) > 0
    await link.click()
    await expect(page.get_by_role("region", name="Evidence")).to_be_visible()
    for navigate in (page.go_back, page.reload):
        await navigate()
        await expect(page.get_by_role("status")).to_have_text("21\N{EN DASH}40 of 42")
        await expect(link).to_be_in_viewport()
        assert await page.evaluate("scrollY") == expected_offset


async def test_back_and_reload_restore_the_search_and_the_matrix_view(large_server, page):
    await start_session(page, large_server)
    await page.get_by_role("searchbox").fill("chw")
    await page.keyboard.press("Enter")
    await page.get_by_role("region", name="Resources").get_by_role("link", name="chw-0").click()
    await page.get_by_label("Sender contains").fill("HALL_B")
    await page.keyboard.press("Enter")
    await page.locator("canvas").click(position={"x": 298, "y": 298})
    first_cell = page.locator("td.cell").first
    await first_cell.click()
    await expect(page.get_by_role("region", name="Result")).to_be_visible()
    for navigate in (page.go_back, page.reload):
        await navigate()
        await expect(page.get_by_label("Sender contains")).to_have_value("HALL_B")
        await expect(first_cell).to_have_attribute("title", f"{LONG_IDS[40]} → {LONG_IDS[30]}: Not measured")
    await page.go_back()
    await expect(page.get_by_role("searchbox")).to_have_value("chw")


async def test_new_tab_shares_the_session_until_sign_out(server, page):
    await start_session(page, server)
    other_page = await page.context.new_page()
    await open_route(other_page, server, "loop?id=rack")
    await expect(other_page.locator("h1")).to_have_text("rack")
    assert await other_page.evaluate("localStorage.length") == 0
    await page.get_by_role("button", name="Sign out").click()
    for tab in (other_page, page):
        await expect(tab.locator("h1")).to_have_text("Sign in")


async def test_mistyped_filters_and_links_are_explained(server, page):
    main = page.get_by_role("main")
    await start_session(page, server)
    await open_route(page, server, "couplings?loop=Rack&resource=CHW-0&owner=FACILITIES")
    await expect(page.locator(".coupling h3")).to_have_text(["pump → rack"])
    await page.get_by_label("Loop", exact=True).fill("pumq")
    await page.keyboard.press("Enter")
    await expect(main).to_contain_text("Loop 'pumq' is not in the fleet. Did you mean pump?")
    await expect(page.get_by_label("Owner", exact=True)).to_have_value("FACILITIES")
    for route, text in {
        "pair?sender=chiller&rec": "The link has no receiver.",
        "pair?sender=chiller&receiver=ra": "Did you mean rack?",
        "couplings?sweep=99": "Sweep 99 does not exist",
        "resources?sweep=x": "Sweep x does not exist",
        "coupl": 'There is no page named "coupl".',
    }.items():
        await open_route(page, server, route)
        await expect(main).to_contain_text(text)
        await expect(main).not_to_contain_text("archived")
    await open_route(page, server, "loop?id=RACK")
    await page.get_by_label("Effect on another loop").fill("fam")
    await page.keyboard.press("Enter")
    await expect(page.get_by_role("alert")).to_contain_text("'fam'")
    await expect(page.locator("h1")).to_have_text("rack")


async def test_loss_of_quorum_keeps_the_page_and_recovers_without_a_reload(server, store, page):
    await start_session(page, server)
    store.is_connected.clear()
    await page.get_by_label("Show").select_option("all")
    await expect(page.get_by_role("main")).to_contain_text("cannot reach a majority of the cluster")
    await expect(page.locator(".coupling")).to_have_count(2)
    await page.get_by_role("link", name="Evidence for chiller to rack").click()
    await expect(page.locator("h1")).to_have_text("The map is unavailable")
    store.is_connected.set()
    await expect(page.locator("h1")).to_have_text("chiller → rack")


async def test_browser_that_trusts_the_cluster_authority_works_over_https(tmp_path, page):
    authority = create_authority("cluster")
    node = issue_node_certificate(authority, "node-0", ["127.0.0.1"])
    contents = {"ca": authority.certificate_pem, "certificate": node.certificate_pem, "key": node.key_pem}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    (database := tmp_path / ".pki" / "nssdb").mkdir(parents=True)
    for arguments in (["-N", "--empty-password"], ["-A", "-n", "vantra", "-t", "C,,", "-i", tmp_path / "ca"]):
        await asyncio.to_thread(subprocess.run, ["certutil", "-d", f"sql:{database}", *arguments], check=True)
    async with (
        serve_api(tmp_path, tls=TlsFiles(*(str(tmp_path / name) for name in contents))) as server,
        open_browser_page(os.environ | {"HOME": str(tmp_path)}) as trusting_page,
    ):
        with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
            await page.goto(server.url)
        await apply_loops(server, list(map(build_loop, "ab")))
        await save_sweep(server, 1, [build_verdict("a", "b", 1.0)])
        await start_session(trusting_page, server)
        await trusting_page.get_by_role("link", name="Evidence for a to b").click()
        await expect(trusting_page.locator(".reading")).to_have_count(59)
        await confirm_action(trusting_page, "Emergency stop")
        assert len(await server.operator.get("/v1/stops")) == 1
