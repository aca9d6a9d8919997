"""Changes of single loops and of one owner's loops."""

import asyncio
import copy
import json

import pytest

from tests.api.sample_map import EFFECTS, FLEET, archive_map, build_loop, save_verdicts
from tests.api.test_commands import run_command  # noqa: F401
from vantra.api.errors import ApiError
from vantra.coordinator.sweeps.receivers import SweepReceivers


def set_high(loop, high):
    loop = copy.deepcopy(loop)
    loop["parameters"]["setpoint"]["high"] = high
    return loop


async def read_loops(server, **query):
    return {loop["id"]: loop for loop in (await server.operator.get("/v1/fleet", **query))["loops"]}


async def test_edit_changes_only_its_loops(server):
    edit = {
        "loops": [set_high(build_loop("a"), 21), build_loop("d", resource="spine")],
        "removed_loops": ["isolated"],
        "resources": [{"id": "spine"}],
        "removed_resources": ["feed"],
        "expected_versions": {"a": 1, "isolated": 1},
    }
    before = await read_loops(server)
    assert (await server.operator.patch("/v1/fleet", edit, dry_run=True))["version"] == 1
    assert await read_loops(server) == before
    update = await server.operator.patch("/v1/fleet", edit)
    assert (update["version"], update["is_pending"]) == (2, False)
    loops = await read_loops(server)
    assert loops == {"a": edit["loops"][0], "b": before["b"], "c": before["c"], "d": edit["loops"][1]}
    for loop_id, version in {"a": 2, "b": 1}.items():
        body = await server.operator.get("/v1/fleet/loop", id=loop_id)
        assert body == {"loops": [loops[loop_id]], "expected_versions": {loop_id: version}}
    # A client that has lost the response may repeat its request.
    assert (await server.operator.patch("/v1/fleet", edit))["version"] == 2


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        ({"loops": [build_loop("a")], "expected_versions": {"a": 1}}, "loop 'a': .* version 2 has changed"),
        ({"removed_loops": ["a"], "expected_versions": {"a": 1}}, "loop 'a': .* version 2 has changed"),
        ({"loops": [build_loop("a")]}, "loop 'a': it exists at version 2"),
        ({"removed_loops": ["b"]}, "loop 'b': it exists at version 1"),
        ({"loops": [build_loop("d")], "expected_versions": {"d": 1}}, "loop 'd': .* not in the fleet"),
        ({"loops": [build_loop("a")], "expected_versions": {"a": 3}}, "the fleet is at version 2"),
    ],
)
async def test_stale_edit_is_refused(server, edit, expected):
    first = {"loops": [set_high(build_loop("a"), 21)], "expected_versions": {"a": 1}}
    await server.operator.patch("/v1/fleet", first)
    before = await read_loops(server)
    with pytest.raises(ApiError, match=expected) as error:
        await server.operator.patch("/v1/fleet", edit | {"loops": [*edit.get("loops", ()), build_loop("e")]})
    assert error.value.status == 409
    assert await read_loops(server, newest=True) == before


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        ({"loops": [set_high(build_loop("d"), 0)]}, r"loop 'd': parameters\['setpoint'\].low"),
        ({"loops": [build_loop("d", resource="absent")]}, r"loop 'd': resources\[0\] is 'absent'"),
        ({"loops": [build_loop("d") | {"chanels": []}]}, "'d'.*chanels"),
        ({"loops": [build_loop("d")], "removed_loops": ["d"]}, "loop 'd': id must occur once"),
        ({"removed_resources": ["feed"]}, r"loop 'isolated': resources\[0\] is 'feed'"),
        ({"removed_loops": ["a", "b", "c", "isolated"]}, "loops has 0 entries"),
        ({"loops": [build_loop(f"d{x}") for x in range(998)]}, "resource 'chw' has 1,001 loops"),
        ({"expected_versions": {"a": 1}}, "expected_versions has 'a'"),
        ({"settings": {}}, "settings"),
    ],
)
async def test_invalid_edit_changes_nothing(server, edit, expected):
    with pytest.raises(ApiError, match=expected) as error:
        await server.operator.patch("/v1/fleet", edit)
    assert error.value.status == 400
    assert (await server.operator.patch("/v1/fleet", {"loops": [build_loop("d")]}))["version"] == 2


async def test_concurrent_edits_of_different_loops_are_all_saved(server):
    edits = [{"loops": [build_loop(f"new-{index}")]} for index in range(40)]
    updates = await asyncio.gather(*(server.operator.patch("/v1/fleet", edit) for edit in edits))
    assert sorted(update["version"] for update in updates) == list(range(2, 42))
    assert len(await read_loops(server)) == 44


async def test_commands_add_update_and_remove_a_loop(server, run_command, tmp_path):  # noqa: F811
    path = tmp_path / "loop.json"
    path.write_text(json.dumps({"loops": [build_loop("d")]}))
    assert "no loop d" in await run_command("fleet", "update", "loop.json", expected_code=1)
    assert "Saved fleet version 2" in await run_command("fleet", "add", "loop.json")
    document = json.loads(await run_command("fleet", "show", "--loop", "d"))
    path.write_text(json.dumps(document | {"loops": [set_high(build_loop("d"), 21)]}))
    assert "exists at version 2" in await run_command("fleet", "add", "loop.json", expected_code=1)
    assert "Saved fleet version 3" in await run_command("fleet", "update", "loop.json")
    path.write_text(json.dumps(document))
    assert "version 3 has changed" in await run_command("fleet", "update", "loop.json", "-y", expected_code=1)
    assert "--yes" in await run_command("fleet", "remove", "d", expected_code=1)
    assert "Saved fleet version 4" in await run_command("fleet", "remove", "d", "--yes")
    assert "d" not in await read_loops(server)


async def test_file_of_an_owner_replaces_only_its_loops(server, run_command, tmp_path):  # noqa: F811
    path, arguments = tmp_path / "team.json", ("fleet", "apply", "team.json", "--owner", "facilities", "-y")
    document = json.loads(await run_command("fleet", "show", "--owner", "facilities"))
    assert [loop["id"] for loop in document["loops"]] == ["a", "b", "isolated"]
    path.write_text(json.dumps(document | {"loops": [build_loop("a"), build_loop("c")]}))
    assert "loop 'c': id is that of a loop whose owner" in await run_command(*arguments, expected_code=1)
    path.write_text(json.dumps({"resources": [], "loops": [build_loop("a"), build_loop("d")]}))
    assert "1 added, 0 changed, 2 removed" in await run_command(*arguments)
    assert list(await read_loops(server)) == ["a", "c", "d"]


async def test_stale_file_undoes_a_change_only_with_a_confirmation(server, run_command, tmp_path):  # noqa: F811
    edit = {"loops": [build_loop("b", owner="storage")], "expected_versions": {"b": 1}}
    await server.operator.patch("/v1/fleet", edit)
    (tmp_path / "fleet.json").write_text(json.dumps(FLEET | {"loops": [*FLEET["loops"], build_loop("d")]}))
    error = await run_command("fleet", "apply", "fleet.json", expected_code=1)
    assert "undoes the change of loop b in version 2" in error
    assert (await read_loops(server))["b"]["owner"] == "storage"


async def test_stale_value_is_recognized_beside_a_new_one(server):
    edit = {"loops": [build_loop("b", owner="storage")], "expected_versions": {"b": 1}}
    await server.operator.patch("/v1/fleet", edit)
    for owner, expected in [
        ("facilities", ["undoes the change of loop b in version 2 or earlier: owner"]),
        ("storage", []),
        ("compute", []),
    ]:
        edit = {"loops": [build_loop("b", owner=owner) | {"kind": "chiller"}]}
        assert (await server.operator.patch("/v1/fleet", edit, dry_run=True))["risks"] == expected


async def test_history_and_search_follow_a_replaced_loop(server):
    await save_verdicts(server, EFFECTS)
    await archive_map(server)
    successor = build_loop("a-2") | {"replaces": "a", "labels": {"app": "cooling"}}
    edit = {"loops": [successor], "removed_loops": ["a"], "expected_versions": {"a": 1}}
    await server.operator.patch("/v1/fleet", edit)
    (entry,) = (await server.operator.get("/v1/history", sender="a-2", receiver="b"))["items"]
    assert (entry["pair"]["sender"], entry["pair"]["status"]) == ("a", "coupled")
    assert [x["id"] for x in (await server.operator.get("/v1/search", query="app=cool"))["loops"]] == ["a-2"]


async def test_removed_loop_leaves_the_map_before_its_reconciliation(server, monkeypatch):
    monkeypatch.setattr(SweepReceivers, "reconcile_fleet", lambda *_: asyncio.Event().wait())
    await server.operator.patch("/v1/fleet", {"removed_loops": ["c"], "expected_versions": {"c": 1}})
    export = b"".join([chunk async for chunk in server.operator.stream_body("/v1/export")])
    for rows in (map(json.loads, export.splitlines()), (await server.operator.get("/v1/verdicts"))["items"]):
        assert {(row["sender"], row["receiver"]) for row in rows} == {("a", "b"), ("b", "a")}
