"""The map's pages claim no more than was measured, and their numbers agree."""

import re

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.web.browser import open_route, start_session
from tests.web.seeded_map import apply_loops, build_loop, build_trace, build_verdict, save_sweep
from tests.web.test_unfinished_sweep import override_status
from vantra.protocol.verdicts import PairEstimate, UndecidedReason


async def open_page(page, server, route):
    await start_session(page, server)
    await open_route(page, server, route)
    return page.get_by_role("main")


@pytest.mark.parametrize(
    ("route", "title"), [("harms", "Harm in ordinary"), ("limits", "Recommended limits")]
)
async def test_page_warns_of_pairs_without_a_verdict(server, page, route, title):
    main = await open_page(page, server, route)
    await expect(main).to_contain_text(re.compile(f"{title}.*No current verdict for 7 of 12 pairs"))


async def test_start_dialog_shows_the_calendar_time_and_a_window_without_room(server, page):
    await open_page(page, server, "operations")
    await page.get_by_role("button", name="Start sweep").click()
    dialog = page.get_by_role("dialog")
    await dialog.get_by_label("Measure only from").fill("22:00")
    await dialog.get_by_label("Until").fill("22:01")
    await expect(dialog).to_contain_text(re.compile(r"With the blackouts and measurement hours, .* \d+ days"))
    await expect(dialog).to_contain_text("No window fits a whole hold")


async def test_stop_of_a_renamed_resource_has_one_scope(server, page):
    await server.operator.post("/v1/stops", {"resources": ["feed-1"]})
    await apply_loops(server, [*map(build_loop, ("chiller", "fan")), build_loop("remote", "feed-2")])
    await open_page(page, server, "operations")
    await expect(page.locator("#alerts")).to_contain_text("in force on the whole fleet")
    await page.get_by_role("button", name="Release stop").click()
    await expect(page.get_by_role("dialog")).to_contain_text("may start again on the whole fleet")


async def test_evidence_has_no_line_across_a_gap_and_explains_its_edges(server, page):
    verdict = build_verdict("chiller", "rack", 2.0, 2)
    trace = build_trace(verdict)
    times = [time + 600 * (index >= 40) for index, time in enumerate(trace.times)]
    await save_sweep(server, 2, [verdict], traces=[replace(trace, times=times)])
    main = await open_page(page, server, "pair?sender=chiller&receiver=rack")
    await expect(page.locator("path.readings")).to_have_attribute("d", re.compile(r"^(M[^M]+){3}$"))
    await expect(main).to_contain_text("The threshold applies to the edges, not to the size")


async def test_counts_and_times_of_a_sweep_agree(server, page):
    progress = {"undecided_count": 0, "not_measured_count": 1, "expected_end_at": 60, "active_seconds": 0}
    sweep = {"state": "running", "finished_at": None, "deadline_seconds": 604_800}
    await override_status(page, sweep, progress, time=0, next_round_at=600)
    main = await open_page(page, server, "operations")
    for text in ("Expected to end inover 10 min", "Measuring time left7 days", "Undecided0"):
        await expect(main).to_contain_text(text)
    await expect(main.get_by_role("link", name="0", exact=True)).to_have_count(0)
    await expect(main.get_by_role("link", name="1", exact=True)).to_have_attribute(
        "href", "#/undecided?reason=sweep_cancelled"
    )
    await page.unroute_all(behavior="ignoreErrors")


async def test_reason_filter_applies_to_suspects_and_unfinished_sweeps_are_marked(server, page):
    async def mark_unfinished(route):
        await route.fulfill(json=[x | {"outcome": "unfinished"} for x in await (await route.fetch()).json()])

    reasons = {"fan": UndecidedReason.DEADLINE, "pump": UndecidedReason.GUARDRAIL}
    estimates = dict.fromkeys(reasons, PairEstimate("temp", 0, 3.0, 0.4, 4.0, 20.0, is_suspect=True))
    await save_sweep(server, 2, [], {"remote": {}, "chiller": reasons}, estimates=estimates)
    await page.route("**/v1/sweeps", mark_unfinished)
    await start_session(page, server)
    await expect(page.get_by_role("combobox", name="Map")).to_contain_text(", unfinished)")
    await open_route(page, server, "undecided?reason=guardrail")
    suspects = page.get_by_role("region", name="Pairs that look coupled")
    await expect(suspects.get_by_role("link")).to_have_text(["pump → chiller"])
    await page.get_by_role("button", name="Retest 1 pair").click()
    await expect(page.get_by_role("dialog")).to_contain_text("collected so far is discarded")
    await page.unroute_all(behavior="ignoreErrors")


async def test_pair_page_does_not_overstate_a_push_or_deny_its_verdict(server, page):
    verdict = build_verdict("chiller", "rack", 2.0, 2, longest_push_seconds=150.0)
    await save_sweep(server, 2, [verdict], {"rack": {"chiller": UndecidedReason.SWEEP_CANCELLED}})
    main = await open_page(page, server, "pair?sender=chiller&receiver=rack")
    await expect(main).to_contain_text("Longest push150 s.")
    await expect(main).to_contain_text("cancelled before it reached a new verdict")
