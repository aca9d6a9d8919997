"""Every effect, bound and train of a verdict is displayed, in colors that match its meaning."""

import re

from msgspec.structs import replace
from playwright.async_api import expect

from tests.web.browser import open_route, start_session
from tests.web.seeded_map import apply_loops, build_loop, build_verdict, save_sweep
from vantra.fleet.model import Channel
from vantra.protocol.verdicts import ChannelBound, Effect, EvidenceTrace

CHANNELS = (
    Channel("temp", ("chw-0",), "minimize", unit="°C"),
    Channel("power", ("feed-1",), "maximize", unit="kW"),
    Channel("flow", ("chw-0",)),
)
LOOPS = [replace(build_loop(x), resources=("chw-0", "feed-1"), channels=CHANNELS) for x in "abc"]


async def test_all_effects_and_the_possible_relay_appear_on_every_page(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    effects = (
        Effect("temp", 0, -2.0, 0.1, 20.0, 30.0),
        Effect("power", 1, -56.0, 1.0, 200.0, 0.0),
        Effect("flow", 0, 3.0, 0.1, 50.0, 0.0, "variance"),
        Effect("power", 0, 50.0, 1.0, 200.0, 0.0),
    )
    await save_sweep(empty_server, 1, [])
    verdict = build_verdict("a", "b", -2.0, 2, effects=effects, unheld_loops=("c",), probe_count=2)
    await save_sweep(empty_server, 2, [verdict])
    await start_session(page, empty_server)
    for route, title in {
        "loop?id=b": "b",
        "changes": "Changes since sweep 1",
        "pair?sender=a&receiver=b": "a → b",
        "couplings": "Harmful couplings",
    }.items():
        await open_route(page, empty_server, route)
        await expect(page.locator("h1")).to_have_text(title)
        await expect(page.locator(".effects .danger:not(.badge)")).to_contain_text(
            [
                "from 18 to 16, power of b falls by 56 kW (\N{MINUS SIGN}28%), directly or through c.",
                "the standard deviation of flow of b rises by 3, directly or through c.",
            ]
        )
        await page.get_by_text("1 more effect").click()
        await expect(page.locator(".effects li.info:visible")).to_contain_text(
            ["temp of b falls by 2 °C", "power of b rises by 50 kW"]
        )
    await open_route(page, empty_server, "resource?id=feed-1")
    await expect(page.get_by_label("a → b: Harmful, directly or through c")).to_be_visible()
    await open_route(page, empty_server, "loop?id=a")
    await expect(page.get_by_role("region", name="Pairs as sender")).to_contain_text("directly or through c")


async def test_integrating_effect_and_bound_are_shown_per_hour(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    effects = (Effect("power", 1, -5.0, 0.5, 0.0, horizon_seconds=150.0),)
    bounds = (ChannelBound("temp", 0.25, 200.0, horizon_seconds=150.0),)
    await save_sweep(empty_server, 1, [build_verdict("a", "b", -5.0, effects=effects, bounds=bounds)])
    await start_session(page, empty_server)
    await open_route(page, empty_server, "pair?sender=a&receiver=b")
    for text in ("power of b falls by 120 kW per hour", "± 12 kW per hour", "6 °C per hour or more"):
        await expect(page.locator("main")).to_contain_text(text)


async def test_pair_opened_from_a_matrix_gives_the_bounds_of_that_resource(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    bounds = (ChannelBound("temp", 0.25, 60.0), ChannelBound("power", 4.0, 0.0, 915.0, 6.0))
    verdicts = [
        build_verdict("a", "b", 0, bounds=bounds, probe_count=2, unheld_loops=("c",)),
        build_verdict("c", "b", 0),
    ]
    await save_sweep(empty_server, 1, verdicts)
    await start_session(page, empty_server)
    await open_route(page, empty_server, "resource?id=feed-1")
    await page.get_by_label("a → b: Uncoupled").click()
    result, scope = (
        page.get_by_role("region", name="Result"),
        page.get_by_role("region", name="verdict covers"),
    )
    await expect(result).to_contain_text("4 kW or more on power is ruled out. Lags tested: within one trial.")
    await expect(result).to_contain_text("Releases tested: up to 915 s, from 6 kW.")
    await expect(result).not_to_contain_text("temp")
    for text in ("from 18 to 22", "from 18 to 16", "could not be heldc", "0.25 °C or moreup to 60 s"):
        await expect(scope).to_contain_text(text)
    await page.go_back()
    await page.get_by_label("c → b: Uncoupled").click()
    await expect(result).to_contain_text("No bound is recorded for the channels on feed-1.")
    await expect(scope).to_contain_text("from an earlier release")


async def test_fitted_response_rises_in_every_train_while_the_raw_readings_fall(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    times, windows = (
        [start + 15.0 * index for start in (0, 9000) for index in range(30)],
        [(150, 300), (9150, 9300)],
    )
    fitted = [20 + 0.035 * any(start < time <= end for start, end in windows) for time in times]
    readings = [value - 0.1 * (index % 30) for index, value in enumerate(fitted)]
    trace = EvidenceTrace("a", "b", "temp", 4701, times, readings, windows, fitted, fitted, [0, 30])
    await save_sweep(empty_server, 1, [build_verdict("a", "b", 0.035)], traces=[trace])
    await start_session(page, empty_server)
    await page.get_by_role("link", name="Evidence for a to b").click()
    for selector, count in {".fitted-response": 2, ".push-window": 4, ".reading": 120}.items():
        await expect(page.locator(selector)).to_have_count(count)
    for line in await page.locator(".fitted-response").all():
        offsets = [float(y) for y in re.findall(r",([\d.]+)", await line.get_attribute("d"))]
        assert offsets[0] - offsets[15] > 100


async def test_colors_follow_harm_and_the_loop_page_separates_directions(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    await save_sweep(empty_server, 1, [])
    await save_sweep(
        empty_server, 2, [build_verdict("a", "b", -2.0, 2), build_verdict("b", "c", 1.0, 2, channel="flow")]
    )
    await start_session(page, empty_server)
    await expect(page.locator(".coupling .badge.unrated")).to_have_text("No goal: may be harmful")
    await open_route(page, empty_server, "resource?id=chw-0")
    await expect(page.get_by_label("b → c: No goal: may be harmful")).to_have_class("cell cell-unrated")
    await expect(page.get_by_label("a → b: Helpful")).to_have_class("cell cell-coupled")
    await open_route(page, empty_server, "changes")
    await expect(page.locator("td:first-child .badge")).to_have_class(["badge info", "badge unrated"])
    await open_route(page, empty_server, "loop?id=b")
    for name, title in {"Incoming": "a → b", "Outgoing": "b → c"}.items():
        await expect(page.get_by_role("region", name=name).locator(".coupling h3")).to_have_text([title])


async def test_list_of_one_resource_has_only_the_effects_through_it(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    effects = (Effect("power", 1, -56.0, 1.0, 200.0), Effect("flow", 0, 3.0, 0.1, 50.0))
    await save_sweep(empty_server, 1, [build_verdict("a", "b", -2.0, effects=effects)])
    await start_session(page, empty_server)
    await expect(page.locator(".coupling .effect")).to_have_text("\N{MINUS SIGN}56 kW")
    await open_route(page, empty_server, "couplings?resource=CHW-0")
    await expect(page.locator(".coupling .effect")).to_have_text("+3")
    await expect(page.locator(".coupling")).to_contain_text("1 more effect through other resources")
    await expect(page.locator(".edge .curve")).to_have_css("stroke-dasharray", "2px, 3px")


async def test_pair_states_its_longest_push_and_hours(empty_server, page):
    await apply_loops(empty_server, LOOPS)
    effects = (Effect("temp", 0, 4.0, 0.3, 20.0, longest_push_seconds=45.0),)
    coverage = {"longest_push_seconds": 30.0, "evidence_spans": ((8 * 3600, 9 * 3600 + 60),)}
    await save_sweep(empty_server, 1, [build_verdict("a", "b", 4.0, effects=effects, **coverage)])
    await start_session(page, empty_server)
    await open_route(page, empty_server, "pair?sender=a&receiver=b")
    await expect(page.locator("[data-label='Longest push']")).to_have_text("45 s")
    for text in ("30 s. A response that needs a longer one is not covered.", "08:00\N{EN DASH}10:00 UTC"):
        await expect(page.get_by_role("region", name="verdict covers")).to_contain_text(text)
