"""The cost of holds beside the removable harm, in the API, the command and the web map."""

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.api.harness import create_credential
from tests.api.test_commands import run_command as run_command
from tests.diagnosis.response_model import create_sender, diagnose_response
from tests.diagnosis.test_interfaces import server as server
from tests.diagnosis.test_interfaces import snapshot as snapshot
from tests.web.browser import open_route
from tests.web.conftest import page as page
from tests.web.conftest import require_chromium as require_chromium
from tests.web.test_statements import open_page
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.diagnosis.operation import update_operation
from vantra.planning.costs.objective_means import encode_means
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.records import ObjectiveMeans, TrialLog


@pytest.fixture
async def costly_server(server):
    """Each loop's only holds are three of an hour, which have raised its first channel by about 10."""
    node = server.coordinator
    loops, repository = (await node.fleets.load_current()).topology.loops, node.rounds.repository
    now = node.service_clock.get_time()
    async for usage in repository.iterate_usage():
        await repository.finish_round(replace(usage, loops={}, wait_seconds={}))
    for round_id, held_mean in ((9001, 109.0), (9002, 110.0), (9003, 111.0)):
        means = ObjectiveMeans(100.0, held_mean, 900.0)
        usage = {
            x.id: LoopUsage(now, 3600.0, objective_means=encode_means(x, {x.channels[0].id: means}))
            for x in loops.values()
            if x.channels
        }
        await repository.finish_round(RoundUsage(round_id, 1, now, loops=usage))
    return server


def test_removable_harm_is_what_clipping_to_the_limit_would_end():
    diagnosis, _ = diagnose_response(lambda a: 8 * a)
    limit, operation = diagnosis.limits[0].high, None
    for end, position, expected in ((15.0, limit / 2, 0.0), (30.0, 1.0, 8 * (1 - limit) / 2)):
        log = TrialLog("sender", end, [end - 15], {"a": [position]})
        operation = update_operation(diagnosis, operation, log, create_sender("a"), 15.0)
        assert operation.harms[0].removable_harm == pytest.approx(expected, rel=0.15)


async def test_command_shows_the_cost_beside_the_removable_harm(costly_server, run_command):
    node = costly_server.coordinator
    repository, sender = (
        node.diagnoses.repository,
        (await node.fleets.load_current()).topology.loops["sender"],
    )
    record, _ = await repository.load_diagnosis("sender")
    operation, _ = await repository.load_operation("sender")
    # The tuner follows its limit, so its own trials may have no removable harm.
    log = TrialLog(
        "sender", operation.updated_at + 15, [operation.updated_at], {"load": [0.4], "mode": [0.0]}
    )
    await repository.save_operation(update_operation(record, operation, log, sender, 15.0), [], [])
    [row] = (await costly_server.operator.get("/v1/harms", loop="first"))["items"]
    assert 0 < row["removable_harm"] <= row["mean_harm"]
    text = " ".join((await run_command("costs", "--loop", "first")).split())
    assert f"first 3.0 heat 100 kW +10 ± 2.5 kW +30 ± 7.5 kW·h {168 * row['removable_harm']:.3g} kW·h" in text
    assert "OWNER HELD HOURS" in " ".join((await run_command("costs", "--by-owner")).split())


async def test_team_reads_only_the_costs_of_its_loops(costly_server):
    async with ApiClient([costly_server.url], create_credential(Role.READER, "team", "=batch")) as team:
        assert [x["loop"] for x in (await team.get("/v1/costs"))["items"]] == ["sender"]
        assert [x["owner"] for x in (await team.get("/v1/costs/owners"))["items"]] == ["=batch"]
        with pytest.raises(ApiError, match="first") as error:
            await team.get("/v1/costs", loop="first")
        assert error.value.status == 403


async def test_pages_show_the_costs_by_owner_and_by_loop(costly_server, page):
    main = await open_page(page, costly_server, "costs")
    row = main.get_by_role("region", name="By loop").get_by_role("row").filter(has_text="first").first
    await expect(row).to_contain_text("+30 ± 7.5 kW·h")
    await main.get_by_role("region", name="By owner").get_by_role("link", name="=batch").first.click()
    await expect(main.get_by_role("region", name="By loop")).not_to_contain_text("first")
    await open_route(page, costly_server, "loop?id=first")
    await expect(main.get_by_role("region", name="Cost of holds")).to_contain_text("+10 ± 2.5 kW")
