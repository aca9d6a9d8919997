"""What an operator sees of a sweep that misses its deadline, and before starting another."""

from msgspec.structs import replace
from playwright.async_api import expect

from tests.web.browser import confirm_action, open_route, start_session, submit_dialog
from tests.web.seeded_map import build_verdict, save_sweep
from vantra.protocol.sweeps import DailyInterval
from vantra.protocol.verdicts import PairEstimate, UndecidedReason


async def override_status(page, sweep_fields, progress_fields, **status_fields):
    async def fulfill_request(route):
        status = await (await route.fetch()).json() | status_fields
        status["sweep"] |= sweep_fields
        status["sweep"]["progress"] |= progress_fields
        await route.fulfill(json=status)

    await page.route("**/v1/status", fulfill_request)


async def test_undecided_pairs_that_look_coupled_are_set_apart(server, page):
    suspect = PairEstimate("temp", 0, 3.0, 0.4, 4.0, 20.0, is_suspect=True)
    estimates = {"fan": suspect, "pump": replace(suspect, effect=0.1, is_suspect=False)}
    undecided = {"remote": {}, "chiller": dict.fromkeys(estimates, UndecidedReason.DEADLINE)}
    await save_sweep(server, 2, [], undecided, estimates=estimates)
    await start_session(page, server)
    await open_route(page, server, "undecided")
    cells = page.get_by_role("region", name="Pairs that look coupled").get_by_role("cell")
    await expect(cells).to_contain_text(["fan → chiller", "No verdict: deadline", "temp", "+3 °C ± 0.4 °C"])
    await expect(cells).to_have_count(6)
    await cells.get_by_role("link").click()
    await expect(page.get_by_role("region", name="Result")).to_contain_text("This pair looks coupled.")


async def test_withdrawn_clearance_shows_no_bound(server, page):
    verdict = build_verdict("fan", "chiller", 0, 2, is_provisional=True)
    await save_sweep(server, 2, [verdict], {"remote": {}, "chiller": {"fan": UndecidedReason.DEADLINE}})
    await start_session(page, server)
    await open_route(page, server, "pair?sender=fan&receiver=chiller")
    await expect(page.get_by_role("region", name="Result")).to_contain_text("Sweep 2 withdrew")
    await expect(page.get_by_role("region", name="What this verdict covers")).to_have_count(0)


async def test_unfinished_sweep_does_not_read_as_completed(server, page):
    await override_status(page, {"outcome": "unfinished"}, {"overdue_count": 28})
    await start_session(page, server)
    await open_route(page, server, "operations")
    card = page.get_by_role("region", name="Sweep 1: unfinished")
    await expect(card).to_contain_text("28 pairs did not fit the deadline.")
    await page.unroute_all(behavior="ignoreErrors")


async def test_running_sweep_shows_its_forecast_and_why_it_idles(server, page):
    progress = {"remaining_held_loop_hours": 750, "deadline_warning": {"message": "Raise <b>the cap</b>."}}
    sweep = {"state": "running", "finished_at": None}
    await override_status(page, sweep, progress, time=0, next_round_at=600, idle_reason="rest")
    await start_session(page, server)
    await open_route(page, server, "operations")
    for text in (
        "Remaining loop-hoursabout 750",
        "Next round in10 min",
        "Raise <b>the cap</b>.",
        "loops rest",
    ):
        await expect(page.get_by_role("region", name="Sweep 1: running")).to_contain_text(text)
    await page.unroute_all(behavior="ignoreErrors")


async def test_retest_dialog_shows_the_cost_and_sets_the_deadline_and_hours(server, page):
    await start_session(page, server)
    await open_route(page, server, "resource?id=chw-0")
    await page.get_by_role("button", name="Retest resource").click()
    dialog = page.get_by_role("dialog")
    await expect(dialog.get_by_role("status")).to_contain_text("Cost of 12 pairs: about")
    await dialog.get_by_label("Deadline in hours").fill("0.001")
    await expect(dialog).to_contain_text("That exceeds the deadline")
    await dialog.get_by_label("Deadline in hours").fill("12")
    await dialog.get_by_label("Measure only from").fill("22:00")
    await submit_dialog(page, "Retest resource")
    await expect(dialog.get_by_role("alert")).to_have_text("Give both times of day, or neither")
    await dialog.get_by_label("Until").fill("06:00")
    await submit_dialog(page, "Retest resource")
    await expect(page.get_by_role("region", name="Sweep 2")).to_contain_text("Measurement hours: 22:00")
    sweep = await server.coordinator.sweeps.get_sweep(2)
    assert (sweep.deadline_seconds, sweep.measurement_hours) == (43200, (DailyInterval("22:00", "06:00"),))


async def test_stop_of_one_resource_does_not_read_as_a_stop_of_the_sweep(server, page):
    await server.operator.post("/v1/sweeps")
    await start_session(page, server)
    await open_route(page, server, "resource?id=feed-1")
    await confirm_action(page, "Stop resource")
    await override_status(page, {}, {"is_stopped": True, "round_count": 777})
    await expect(page.get_by_role("region", name="Sweep 2: running")).to_contain_text("777")
    await expect(page.get_by_role("region", name="Emergency stop on feed-1")).to_be_visible()
    await page.unroute_all(behavior="ignoreErrors")


async def test_refused_read_is_repeated(server, page):
    await page.route(
        "**/v1/couplings*", lambda route: route.fulfill(status=429, headers={"Retry-After": "0"}), times=2
    )
    await start_session(page, server)
    await expect(page.locator(".coupling")).to_have_count(2)
