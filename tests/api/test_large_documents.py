"""The commands send and write no document that is too large for its reader, if it has a smaller form."""

import json

import msgspec
import pytest

from tests.api.sample_map import FLEET
from vantra.api.routes import fleet as fleet_routes
from vantra.cli.connection import Session
from vantra.cli.fleet import apply_fleet, show_fleet
from vantra.cli.plan import plan_sweep
from vantra.documents import loading
from vantra.fleet.loading import parse_fleet
from vantra.protocol.sweeps import SweepPlan

ANCHORED_FLEET = """
resources: [{id: feed}]
loops:
- &loop {id: a, resources: [feed], channels: [{id: draw}], parameters: {cap: {low: 0, neutral: 1, high: 2}}}
""" + "".join(f"- {{<<: *loop, id: {name}}}\n" for name in "bcdef")


@pytest.fixture
def set_size_limit(monkeypatch):
    def set_size_limit(byte_count):
        monkeypatch.setattr(loading, "MAX_DOCUMENT_BYTES", byte_count)
        monkeypatch.setattr(fleet_routes, "MAX_FLEET_BYTES", byte_count)

    return set_size_limit


async def test_shown_fleet_is_within_the_size_limit(server, set_size_limit, capsys):
    session, byte_count = Session(server.operator, False), len(msgspec.json.encode(FLEET)) + 1
    await show_fleet(session)
    indented = capsys.readouterr().out
    assert len(indented) > byte_count
    set_size_limit(byte_count)
    await show_fleet(session)
    compact = capsys.readouterr().out
    assert len(compact.encode()) <= byte_count
    assert json.loads(compact) == json.loads(indented)
    set_size_limit(len(compact.encode()) - 1)
    await show_fleet(session)
    assert "exceeds the size limit" in capsys.readouterr().err


async def test_fleet_whose_anchors_expand_past_the_size_limit_is_applied(server, set_size_limit, tmp_path):
    (tmp_path / "fleet.yaml").write_text(ANCHORED_FLEET)
    set_size_limit(len(ANCHORED_FLEET))
    await apply_fleet(Session(server.operator, False), tmp_path / "fleet.yaml", yes=True)
    fleet = await server.operator.get("/v1/fleet", newest=True)
    assert [loop["id"] for loop in fleet["loops"]] == list("abcdef")


def test_exported_plan_is_within_the_size_limit(set_size_limit, tmp_path):
    fleet = parse_fleet(ANCHORED_FLEET.encode())
    (tmp_path / "fleet.json").write_bytes(
        msgspec.json.encode(msgspec.structs.replace(fleet, loops=fleet.loops[:2]))
    )
    plan_sweep(tmp_path / "fleet.json", tmp_path / "indented.json")
    byte_count = (tmp_path / "indented.json").stat().st_size - 1
    set_size_limit(byte_count)
    plan_sweep(tmp_path / "fleet.json", tmp_path / "plan.json")
    assert (
        len(loading.load_document(tmp_path / "plan.json", SweepPlan, "plan", max_bytes=byte_count).loops) == 2
    )
