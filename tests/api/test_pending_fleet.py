"""An update is compared with the newest saved fleet, also while that is pending."""

import asyncio
import copy
import json

import pytest

from tests.api.sample_map import FLEET
from tests.api.test_commands import run_command  # noqa: F401
from vantra.api.errors import ApiError
from vantra.coordinator.sweeps.fleet_change import FleetActivator


@pytest.fixture(autouse=True)
def delay_activation(monkeypatch):
    """Keep each version pending, as the lack of a leader does."""
    monkeypatch.setattr(FleetActivator, "_examine_queue", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr("vantra.coordinator.fleet_requests.ACTIVATION_TIMEOUT_SECONDS", 0.01)


def build_fleet(high):
    fleet = copy.deepcopy(FLEET)
    fleet["loops"][0]["parameters"]["setpoint"]["high"] = high
    return fleet


async def load_pending_high(server):
    return (
        (await server.coordinator.fleets.requests.load_newest())
        .topology.fleet.loops[0]
        .parameters["setpoint"]
        .high
    )


async def test_previous_file_withdraws_a_pending_version(server, run_command, tmp_path):  # noqa: F811
    await server.operator.put("/v1/fleet", build_fleet(220))
    (tmp_path / "fleet.json").write_text(json.dumps(FLEET))
    assert "undoes the change" in await run_command("fleet", "apply", "fleet.json", expected_code=1)
    assert "Saved fleet version 3" in await run_command("fleet", "apply", "fleet.json", "--yes")
    assert await load_pending_high(server) == 22
    assert "No difference to pending fleet version 3" in await run_command("fleet", "apply", "fleet.json")


async def test_pending_change_is_reviewed_before_it_is_undone(server, run_command, tmp_path):  # noqa: F811
    await server.operator.put("/v1/fleet", build_fleet(20))
    with pytest.raises(ApiError, match="expected_version is 1"):
        await server.operator.put("/v1/fleet", FLEET, expected_version=1)
    preview = await server.operator.put("/v1/fleet", FLEET, dry_run=True)
    assert (preview["version"], preview["is_pending"]) == (2, True)
    assert [(x["old"], x["new"]) for x in preview["difference"]["changes"]] == [(20, 22)]
    (tmp_path / "fleet.json").write_text(json.dumps(FLEET))
    assert "high from 20 to 22" in await run_command("fleet", "apply", "fleet.json", expected_code=1)
    (tmp_path / "fleet.json").write_text(await run_command("fleet", "show", "--newest"))
    assert "No difference" in await run_command("fleet", "apply", "fleet.json")
    assert await load_pending_high(server) == 20
