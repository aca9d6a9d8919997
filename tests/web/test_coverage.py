"""An unmeasured pair never reads as an uncoupled one."""

from contextlib import suppress

from msgspec.structs import replace
from playwright.async_api import expect

from tests.api.harness import wait_until
from tests.web.browser import confirm_action, open_route, start_session
from tests.web.seeded_map import apply_loops, build_loop, build_verdict, save_sweep
from vantra.detection.receiver import summarize_demand
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.verdicts import ChannelBound, UndecidedReason

LOOP_IDS = [f"loop-{index}" for index in range(10)]


async def decide_open_pairs(server, receiver, effects=None):
    """Save a verdict for each open pair of `receiver`, as the detector would. `effects` is by sender."""
    node = server.coordinator

    async def save_verdicts():
        stored = await node.receivers.load_receiver(receiver)
        if not (state := stored.state) or not state.open_senders:
            return False
        verdicts = {verdict.sender: verdict for verdict in state.verdicts} | {
            sender: build_verdict(
                sender,
                receiver,
                (effects or {}).get(sender, 0),
                state.sweep_id,
                decided_at=node.service_clock.get_time(),
            )
            for sender in state.open_senders
        }
        state = replace(state, verdicts=tuple(verdicts.values()), open_senders=())
        return await node.receivers.save_receiver(
            stored, state, summarize_demand(node.fleets.topology, state)
        )

    await wait_until(save_verdicts)


async def wake_sweep_driver(server):
    """Without rounds, the driver waits for the offline loops and misses that no pair is open."""
    with suppress(ConflictError):
        await server.coordinator.sweeps.pause_sweep()
        await server.coordinator.sweeps.resume_sweep()


async def test_cancelled_sweep_reports_its_unmeasured_pairs(empty_server, page):
    await apply_loops(empty_server, list(map(build_loop, LOOP_IDS)))
    await empty_server.operator.post("/v1/sweeps")
    for receiver in LOOP_IDS[:6]:
        await decide_open_pairs(empty_server, receiver)
    await start_session(page, empty_server)
    await expect(page.get_by_role("main")).to_contain_text("36 of 90 pairs: 36 being measured.")
    await open_route(page, empty_server, "operations")
    await confirm_action(page, "Cancel sweep")
    card = page.get_by_role("region", name="Sweep 1: cancelled")
    for text in ("54 of 90 pairs decided", "Not measured36"):
        await expect(card).to_contain_text(text)
    await expect(page.get_by_role("banner")).to_contain_text("Sweep 1 cancelled · 60% decided")
    await open_route(page, empty_server, "couplings")
    await expect(page.get_by_role("main")).to_contain_text("36 not measured because a sweep was cancelled")


async def test_changes_are_provisional_during_a_sweep_and_update_at_its_end(server, page):
    await server.operator.post("/v1/sweeps")
    await start_session(page, server)
    await open_route(page, server, "changes")
    await expect(page.get_by_role("main")).to_contain_text("No change so far: sweep 2 has not finished.")
    await decide_open_pairs(server, "rack", {"chiller": 4.0, "pump": 0.5, "fan": -3.0})
    for receiver in ("chiller", "fan", "pump"):
        await decide_open_pairs(server, receiver)
    await wake_sweep_driver(server)
    await expect(page.locator("td:nth-child(-n+2)")).to_have_text(["Changed", "chiller → rack"])


async def test_pair_and_changes_show_the_result_of_a_retest(server, page):
    await server.operator.post("/v1/sweeps/retest", {"pairs": [["pump", "rack"]]})

    async def is_open():
        return (await server.coordinator.maps.get_pair("pump", "rack")).is_open

    await wait_until(is_open)
    await start_session(page, server)
    await open_route(page, server, "pair?sender=pump&receiver=rack")
    result = page.get_by_role("region", name="Result")
    await expect(result).to_contain_text("measuring this pair again")
    await decide_open_pairs(server, "rack")
    await expect(result).to_contain_text("no detectable effect")
    await expect(result).not_to_contain_text("measuring")
    await open_route(page, server, "changes")
    await expect(page.locator("td:nth-child(-n+2)")).to_have_text(["Resolved", "pump → rack"])


async def test_loop_added_after_a_sweep_is_unmeasured(empty_server, page):
    await apply_loops(empty_server, list(map(build_loop, "ab")))
    await save_sweep(empty_server, 1, [build_verdict("a", "b", 0), build_verdict("b", "a", 0)])
    await start_session(page, empty_server)
    await open_route(page, empty_server, "loop?id=a")
    await expect(page.get_by_role("region", name="Incoming")).to_contain_text("None was found.")
    await apply_loops(empty_server, list(map(build_loop, "abc")))
    await open_route(page, empty_server, "loop?id=c")
    await expect(page.get_by_role("region", name="Incoming")).to_contain_text("Unknown")
    await open_route(page, empty_server, "couplings")
    await expect(page.get_by_role("main")).to_contain_text("4 of 6 pairs: 4 not measured by any sweep.")


async def test_undecided_pairs_are_counted_filtered_and_retested(empty_server, page):
    server, main = empty_server, page.get_by_role("main")
    await apply_loops(server, list(map(build_loop, LOOP_IDS)))
    undecided = {x: dict.fromkeys(LOOP_IDS[5:], UndecidedReason.DEADLINE) for x in LOOP_IDS[:5]}
    undecided["loop-0"]["loop-5"] = UndecidedReason.STUCK_SENSOR
    bounds = {"loop-6": (ChannelBound("temp", 0.75, 45.0),)}
    await save_sweep(server, 1, [build_verdict("loop-5", "loop-0", 0)], undecided, undecided_bounds=bounds)
    await start_session(page, server)
    await page.get_by_role("link", name="25 undecided").click()
    await expect(main).to_contain_text("Undecided: 25 of 90 pairs.")
    await expect(page.get_by_role("status")).to_have_text("1\N{EN DASH}20 of 25")
    await page.get_by_label("Loop", exact=True).fill("LOOP-0")
    await page.keyboard.press("Enter")
    await expect(main).to_contain_text("Undecided: 5 of 18 pairs.")
    await page.get_by_label("Reason", exact=True).select_option("stuck_sensor")
    badges = page.get_by_role("region", name="Pairs").locator(".badge")
    await expect(badges).to_have_text(["Undecided", "Earlier: uncoupled"])
    await confirm_action(page, "Retest 1 pair")
    await decide_open_pairs(server, "loop-0")
    await wake_sweep_driver(server)
    await expect(page.get_by_role("heading", name="Sweep 2 (retest): completed")).to_be_visible()
    await open_route(page, server, "couplings")
    await expect(page.get_by_role("link", name="24 undecided")).to_be_visible()
    await open_route(page, server, "pair?sender=loop-6&receiver=loop-1")
    for text in (
        "more hold time than the sweep's deadline left",
        "min_effect_absolute",
        "0.75 °C or more",
        "up to 45 s",
    ):
        await expect(page.get_by_role("region", name="Result")).to_contain_text(text)
