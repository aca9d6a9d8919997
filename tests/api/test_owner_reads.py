"""A credential with an owner reads only the pairs that have one of its loops."""

import asyncio
import json

import aiohttp
import pytest
from msgspec.structs import replace

from tests.api.harness import create_credential
from tests.api.sample_map import archive_map, build_loop, save_verdicts
from tests.api.test_access import LOOP_READ_PATHS, PUBLIC_PATHS
from vantra.api.application import routes
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.api.redaction import Redactor
from vantra.fleet.loading import parse_fleet
from vantra.fleet.topology import Topology
from vantra.fleet.visibility import Visibility
from vantra.protocol import diagnoses
from vantra.protocol.messages import AGENT_PATH

PRIVATE_EFFECT = 7.654321
FLEET = {
    "resources": [{"id": "chw"}, {"id": "private-feed"}],
    "loops": [
        build_loop("a", owner="compute"),
        build_loop("b", owner="storage"),
        build_loop("c", owner="storage"),
        build_loop("private-1", "private-feed", owner="storage"),
        build_loop("private-2", "private-feed", owner="storage"),
    ],
}
EFFECTS = {("a", "b"): 2.0, ("c", "a"): 1.0, ("b", "c"): PRIVATE_EFFECT, ("private-1", "private-2"): 3.0}
OWN_PAIRS = {("a", "b"), ("a", "c"), ("b", "a"), ("c", "a")}
PAIR = {"sender": "b", "receiver": "c"}
# Queries for each route that has parameters. Any other route is called without.
QUERIES = {
    "/v1/couplings": [{}, {"loop": "b"}, {"resource": "chw"}, {"owner": "storage"}, {"sweep": 1}],
    "/v1/pairs": [{}, {"loop": "b"}, {"resource": "private-feed"}, {"sweep": 1}],
    "/v1/pair": [PAIR, PAIR | {"sweep": 1}],
    "/v1/history": [PAIR],
    "/v1/changes": [{"since": 1}],
    "/v1/loop": [{"id": "b"}, {"id": " B"}],
    "/v1/loop/couplings": [{"id": "b"}, {"id": "a"}],
    "/v1/fleet": [{}, {"newest": "true"}, {"owner": "storage"}],
    "/v1/fleet/loop": [{"id": "private-1"}],
    "/v1/resource": [{"id": "chw"}, {"id": "private-feed"}],
    "/v1/search": [{"query": "i"}, {"query": "storage"}],
    "/v1/sweep": [{"id": 1}],
    "/v1/investigation": [{"id": 1}],
    "/v1/findings": [{}, {"loop": "b"}, {"receiver": "b"}],
    "/v1/diagnosis": [{"sender": "b"}],
    "/v1/export": [
        {"format": export_format, **options}
        for export_format in ("csv", "jsonl", "graphml")
        for options in ({}, {"coupled_only": "true"}, {"sweep": 1})
    ],
}


@pytest.fixture
async def server(empty_server):
    await empty_server.operator.put("/v1/fleet", FLEET)
    await save_verdicts(empty_server, {("b", "c"): PRIVATE_EFFECT})
    await archive_map(empty_server)
    await save_verdicts(empty_server, EFFECTS)
    await archive_map(empty_server)
    return empty_server


@pytest.fixture
async def team(server):
    async with ApiClient([server.url], create_credential(Role.READER, "team", "compute")) as client:
        yield client


def list_pairs(items):
    return {(item["sender"], item["receiver"]) for item in items}


@pytest.mark.parametrize("arguments", [(Role.OPERATOR, "team", "compute"), (Role.LOOP, "a")])
async def test_no_route_shows_the_loops_or_couplings_of_other_owners(server, arguments):
    await server.operator.post("/v1/stops", {"resources": ["private-feed"], "reason": "private"})
    await server.operator.post("/v1/stops", {"resources": ["private-feed", "chw"]})
    await server.operator.post("/v1/sweeps/retest", {"loops": ["private-1"]})
    server.coordinator.faults.record_fault("private-1", "has sent an invalid message")
    readable_paths, headers = set(), {"Authorization": f"Bearer {create_credential(*arguments)}"}
    async with aiohttp.ClientSession(server.url, headers=headers) as session:
        for route in routes:
            if route.method != "GET" or route.path in (*PUBLIC_PATHS, AGENT_PATH):
                continue
            for query in QUERIES.get(route.path, [{}]):
                async with session.get(route.path, params=query) as response:
                    text = await response.text()
                assert response.status in (200, 403, 404), (route.path, text)
                if response.status == 200:
                    readable_paths.add(route.path)
                    assert "private-" not in text and str(PRIVATE_EFFECT) not in text, (route.path, query)
    if arguments[0] is Role.LOOP:
        assert readable_paths <= {*LOOP_READ_PATHS, "/v1/identity"}
    assert {"/v1/status", "/v1/loop/couplings"} <= readable_paths


async def test_owner_changes_nothing_that_concerns_the_whole_fleet(server):
    headers = {"Authorization": f"Bearer {create_credential(Role.OPERATOR, 'team', 'compute')}"}
    own_paths = {"/v1/fleet", "/v1/fleet/register", "/v1/fleet/proposals/reject"}
    own_paths |= {"/v1/credentials", "/v1/credentials/revoke"}
    async with aiohttp.ClientSession(server.url, headers=headers) as session:
        for route in (x for x in routes if x.method != "GET" and x.path not in own_paths):
            async with session.request(route.method, route.path) as response:
                assert response.status == 403, route.path


async def test_owner_reads_all_of_its_pairs(team):
    couplings = await team.get("/v1/couplings")
    assert (list_pairs(couplings["items"]), couplings["total_count"]) == ({("a", "b"), ("c", "a")}, 2)
    for path in ("/v1/pairs", "/v1/verdicts"):
        items, cursor = [], None
        while (page := await team.get(path, limit=1, cursor=cursor))["next_cursor"]:
            items, cursor = items + page["items"], page["next_cursor"]
        assert list_pairs(items + page["items"]) == OWN_PAIRS
    assert list_pairs((await team.get("/v1/pairs", resource="chw"))["items"]) == OWN_PAIRS
    export = b"".join([chunk async for chunk in team.stream_body("/v1/export")])
    assert list_pairs(map(json.loads, export.splitlines())) == OWN_PAIRS
    for sweep in (None, 1):
        assert (await team.get("/v1/coverage", sweep=sweep))["pair_count"] == len(OWN_PAIRS)
    changes = await team.get("/v1/changes", since=1)
    assert (list_pairs(changes["items"]), changes["kind_counts"]) == ({("a", "b"), ("c", "a")}, {"new": 2})
    assert (await team.get("/v1/resource", id="chw"))["rows"] == ["-UH", "H-P", "UP-"]
    assert len((await team.get("/v1/history", sender="a", receiver="b"))["items"]) == 2
    assert [x["id"] for x in (await team.get("/v1/loops"))["items"]] == ["a"]
    assert await team.get("/v1/loops/offline") == ["a"]
    with pytest.raises(ApiError, match="restricted to owner 'compute'"):
        await team.get("/v1/pair", **PAIR)
    assert await team.get("/v1/findings", resource="chw") == []
    with pytest.raises(ApiError, match="restricted to owner 'compute'"):
        await team.get("/v1/findings", resource="private-feed")


async def test_concurrent_reads_of_one_url_are_not_shared_between_owners(server, team):
    pages = await asyncio.gather(*(x.get("/v1/couplings") for x in (server.operator, team) * 20))
    assert [page["total_count"] for page in pages] == [4, 2] * 20


async def test_transferred_loop_is_read_by_its_new_owner(server, team):
    edit = {"loops": [build_loop("a", owner="storage")], "expected_versions": {"a": 1}}
    assert (await team.get("/v1/couplings"))["total_count"] == 2
    await server.operator.patch("/v1/fleet", edit)
    assert (await team.get("/v1/couplings"))["total_count"] == 0


def test_diagnosis_of_another_owners_sender_shows_only_the_own_receivers():
    redactor = Redactor(Visibility("compute"), Topology(parse_fleet(json.dumps(FLEET).encode())))
    limit = diagnoses.ParameterLimit("b", "setpoint", 17, 20, 18, 16, 22, ("c", "load"), ("a", "load"))
    channels = [
        diagnoses.ChannelDiagnosis(x, "load", "mean", "", None, 1, 1, 0, 0, (), (), ()) for x in ("a", "c")
    ]
    harms = [diagnoses.HarmRow("b", x, "load", "mean", "", 1, 1, 1, None, 0, 0) for x in ("a", "c")]
    tolerances = (diagnoses.Tolerance("load", 1, "c"),)
    diagnosis = diagnoses.Diagnosis("b", 1, 0, (), 1, (limit,), channels, tolerances, ("a", "c"), {"c": "x"})
    view = diagnoses.DiagnosisView(diagnosis, False, diagnoses.Operation("b", 1, 0, 1, {}, harms), 0, ("c",))
    result = redactor.redact_diagnosis("b", view)
    assert "'c'" not in repr(result)
    assert result.diagnosis.limits == (replace(limit, low=16, low_cause=None),)
    assert (result.diagnosis.channels, result.operation.harms) == ((channels[0],), (harms[0],))
    total = diagnoses.HarmTotal(3, None, 2, True)
    own_harm = replace(harms[1], sender="a")
    rows = [replace(row, total=total) for row in (*harms, own_harm)]
    assert redactor.redact_harms(rows) == [rows[0], own_harm]
