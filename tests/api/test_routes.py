"""Reads, changes and invalid requests over HTTP."""

import asyncio
import io
import re
from functools import partial
from pathlib import Path

import pytest
from openapi_schema_validator import validate as validate_instance
from openapi_spec_validator import validate as validate_document

from tests.api.harness import serve_api
from tests.api.sample_map import EFFECTS, FLEET, TOKEN, archive_map, build_loop, save_verdicts
from vantra.api.application import routes
from vantra.api.errors import ApiError
from vantra.api.routing import MAX_BODY_BYTES
from vantra.api.server import UNDO_LOG_FILE
from vantra.protocol.investigations import Investigation, InvestigationRequest, InvestigationState
from vantra.store.interface import CompactedError, Delete
from vantra.store.investigations import InvestigationRecord, InvestigationRepository
from vantra.store.snapshot_reads import CURSOR_PIN_KEY
from vantra.store.undo_log import UndoLog


def list_pairs(page):
    return [(item["sender"], item["receiver"]) for item in page["items"]]


async def test_couplings_are_ranked_and_filtered(server):
    get = server.operator.get
    assert list_pairs(await get("/v1/couplings")) == list(EFFECTS)
    assert list_pairs(await get("/v1/couplings", harmful=False)) == [("c", "b")]
    assert list_pairs(await get("/v1/couplings", harmful=True, receiver="b")) == [("a", "b")]
    assert list_pairs(await get("/v1/couplings", resource="feed")) == []


async def test_pair_has_evidence_or_a_reason(server):
    pair = await server.operator.get("/v1/pair", sender="a", receiver="b")
    assert (pair["verdict"]["token"], pair["verdict"]["percent"]) == (TOKEN, 10)
    assert pair["trace"]["readings"] == [20, 22, None, 20]
    unrelated = await server.operator.get("/v1/pair", sender="a", receiver="isolated")
    assert (unrelated["status"], unrelated["verdict"]) == ("no_shared_resource", None)


@pytest.mark.parametrize("path", ["/v1/couplings", "/v1/verdicts", "/v1/pairs"])
async def test_pages_are_one_snapshot_across_nodes(server, store, tmp_path, path):
    async with serve_api(tmp_path / "other", store, node_name="other") as other:
        expected = (await server.operator.get(path))["items"]
        first = await server.operator.get(path, limit=1)
        await save_verdicts(server, {("b", "a"): 9.0})
        rest = await other.operator.get(path, cursor=first["next_cursor"])
    assert first["items"] + rest["items"] == expected
    assert (rest["revision"], rest["next_cursor"]) == (first["revision"], None)


@pytest.mark.parametrize("path", ["/v1/verdicts", "/v1/pairs"])
async def test_pages_are_one_snapshot_across_nodes_and_a_compaction(server, store, tmp_path, path):
    log = UndoLog(tmp_path / "other" / UNDO_LOG_FILE)
    async with serve_api(tmp_path / "other", store, node_name="other") as other:
        expected = (await server.operator.get(path))["items"]
        first = await server.operator.get(path, limit=1)
        await save_verdicts(server, {("b", "a"): 9.0})
        keys = [entry.key for entry in (await store.get_range("receiver/")).entries]
        read_versions = partial(
            log.read_versions, keys, first["revision"], other.coordinator.election.epoch.id
        )
        async with asyncio.timeout(30):
            while len(await asyncio.to_thread(read_versions)) < len(keys):
                await asyncio.sleep(0.1)
        await store.compact((await store.get_range("none")).revision)
        rest = await other.operator.get(path, cursor=first["next_cursor"])
        assert first["items"] + rest["items"] == expected != (await other.operator.get(path))["items"]


async def test_expired_snapshot_is_refused(server, store):
    first = await server.operator.get("/v1/verdicts", limit=1)
    await save_verdicts(server, {})
    await store.commit([], [Delete(CURSOR_PIN_KEY)])
    await store.compact((await store.get_range("none")).revision)
    with pytest.raises(ApiError) as error:
        await server.operator.get("/v1/verdicts", cursor=first["next_cursor"])
    assert (error.value.status, error.value.code) == (410, "snapshot_expired")


async def test_read_without_a_cursor_that_outlasts_its_revision_can_be_repeated(server, monkeypatch):
    async def fail_read(**_):
        raise CompactedError("revision 1 was compacted")

    monkeypatch.setattr(server.coordinator.maps, "list_verdicts", fail_read)
    with pytest.raises(ApiError) as error:
        await server.operator.get("/v1/verdicts")
    assert (error.value.status, error.value.code) == (503, "unavailable")


@pytest.mark.parametrize("path", ["/v1/verdicts", "/v1/pairs"])
async def test_only_a_page_with_a_cursor_pins_its_revision(server, store, path):
    await server.operator.get(path)
    assert not (await store.get_range(CURSOR_PIN_KEY)).entries
    await server.operator.get(path, limit=1)
    assert (await store.get_range(CURSOR_PIN_KEY)).entries


async def test_history_and_changes(server):
    first_id = await archive_map(server)
    await save_verdicts(server, {("a", "c"): 1.0, ("c", "b"): -0.5, ("b", "a"): 3.0})
    second_id = await archive_map(server)
    changes = await server.operator.get("/v1/changes", since=first_id)
    assert [(x["kind"], x["sender"]) for x in changes["items"]] == [("new", "b"), ("resolved", "a")]
    first = await server.operator.get("/v1/history", sender="a", receiver="b", limit=1)
    rest = await server.operator.get("/v1/history", sender="a", receiver="b", cursor=first["next_cursor"])
    statuses = [(entry["sweep_id"], entry["pair"]["status"]) for entry in first["items"] + rest["items"]]
    assert statuses == [(second_id, "uncoupled"), (first_id, "coupled")]


async def test_sweep_control_is_audited(server):
    post = server.operator.post
    assert (await post("/v1/sweeps"))["state"] == "running"
    with pytest.raises(ApiError, match="sweep 1 is running") as error:
        await post("/v1/sweeps")
    assert error.value.status == 409
    assert (await post("/v1/sweeps/pause"))["state"] == "paused"
    assert (await post("/v1/sweeps/resume"))["state"] == "running"
    first = await server.operator.get("/v1/audit", limit=2)
    records = first["items"] + (await server.operator.get("/v1/audit", cursor=first["next_cursor"]))["items"]
    assert [x["action"] for x in records] == ["resume_sweep", "pause_sweep", "start_sweep", "apply_fleet"]
    assert {record["actor"] for record in records} == {"operator"}


async def test_fleet_is_applied_only_at_the_previewed_version(server):
    put = server.operator.put
    with_d, with_e = (FLEET | {"loops": [*FLEET["loops"], build_loop(name)]} for name in "de")
    preview = await put("/v1/fleet", with_d, dry_run=True)
    assert preview["difference"]["added_loops"] == ["d"]
    assert (await put("/v1/fleet", with_e))["difference"]["removed_loops"] == []
    with pytest.raises(ApiError) as error:
        await put("/v1/fleet", with_d, expected_version=preview["version"])
    assert error.value.status == 409


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status", "expected_text"),
    [
        ("GET", "/v1/couplings?limit=0", None, 400, "limit"),
        ("GET", "/v1/couplings?limit=1001", None, 400, "1001"),
        ("GET", "/v1/couplings?harmfull=true", None, 400, "harmfull"),
        ("GET", "/v1/couplings?loop=a&loop=b", None, 400, "repeated"),
        ("GET", "/v1/couplings?cursor=abc", None, 400, "cursor"),
        ("GET", "/v1/couplings?loop=absent", None, 404, "absent"),
        ("GET", "/v1/pair?sender=a", None, 400, "receiver"),
        ("GET", "/v1/pair?sender=a&receiver=a", None, 400, "differ"),
        ("GET", "/v1/history?sender=a&receiver=absent", None, 404, "absent"),
        ("GET", "/v1/export?format=xlsx", None, 400, "xlsx"),
        ("GET", "/v1/export?sweep=7", None, 404, "sweep 7"),
        ("GET", "/v1/absent", None, 404, "/v1/absent"),
        ("DELETE", "/v1/fleet", None, 405, "DELETE"),
        ("POST", "/v1/sweeps", b"{", 400, "JSON"),
        ("POST", "/v1/sweeps?dry_run=true", None, 400, "dry_run"),
        ("POST", "/v1/sweeps/cancel", b'{"id": "x"}', 400, "id"),
        ("POST", "/v1/sweeps/pause", None, 409, "no sweep"),
        ("POST", "/v1/stops", b'{"resources": ["absent"]}', 400, "absent"),
        ("POST", "/v1/stops/release", b'{"id": "\xff"}', 400, "JSON"),
        ("POST", "/v1/stops/release", b'{"id": "absent"}', 404, "absent"),
        ("POST", "/v1/quarantines/release", b'{"loop": "a", "reason": "x"}', 404, "not quarantined"),
        ("POST", "/v1/credentials", b'{"role": "node", "subjects": ["x"]}', 400, "role"),
        ("PUT", "/v1/fleet", b"", 400, "empty"),
        ("PUT", "/v1/schedule", b"", 400, "JSON"),
        ("PUT", "/v1/schedule", b'{"timezone": "Mars/Base"}', 400, "Mars/Base"),
    ],
)
async def test_invalid_request_changes_nothing(
    server, http, method, path, body, expected_status, expected_text
):
    async with http.request(method, path, data=body) as response:
        assert response.status == expected_status
        assert expected_text in (await response.json())["message"]
    assert len((await server.operator.get("/v1/audit"))["items"]) == 1


async def test_oversized_body_is_refused_with_or_without_a_length(http):
    async def generate_chunks():
        yield b" " * (MAX_BODY_BYTES + 1)

    for data in (io.BytesIO(b" " * (MAX_BODY_BYTES + 1)), generate_chunks()):
        async with http.post("/v1/sweeps/retest", data=data) as response:
            assert (response.status, (await response.json())["code"]) == (413, "too_large")


async def test_web_map_is_served_with_a_strict_policy(http):
    async with http.get("/") as response:
        assert response.content_type == "text/html"
        policy = response.headers["Content-Security-Policy"]
    assert policy.startswith("default-src 'none'")
    assert "unsafe" not in policy


async def test_responses_match_the_openapi_document(server):
    document = await server.operator.get("/v1/openapi.json")
    validate_document(document)
    await archive_map(server)
    await save_verdicts(server, {("a", "b"): 5.0})
    await archive_map(server)
    await server.operator.post("/v1/stops")
    investigation = Investigation(1, InvestigationRequest("b"), InvestigationState.CANCELLED, 0.0, "", "")
    await InvestigationRepository(server.services.store).save_record(InvestigationRecord(investigation), [])
    for path, operations in document["paths"].items():
        operation = operations.get("get", {"responses": {}})
        content = operation["responses"].get("200", {}).get("content", {})
        if schema := content.get("application/json", {}).get("schema"):
            item_id = {"/v1/resource": "chw", "/v1/sweep": 1, "/v1/investigation": 1}.get(path, "b")
            values = {"sender": "a", "receiver": "b", "since": 1, "query": "c", "id": item_id}
            query = {x["name"]: values[x["name"]] for x in operation.get("parameters", ()) if x["required"]}
            if path == "/v1/sweeps/cost":  # It does not exist without agents.
                continue
            response = await server.operator.get(path, **query)
            validate_instance(response, schema | {"components": document["components"]})


def test_manual_lists_exactly_the_routes():
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    assert set(re.findall(r"`(GET|POST|PUT|PATCH) (/\S+)`", manual)) == {(x.method, x.path) for x in routes}
