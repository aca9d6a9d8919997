"""Exports, read back with independent parsers."""

import asyncio
import csv
import io
import json
from contextlib import closing
from http.client import HTTPConnection, IncompleteRead
from itertools import permutations
from xml.etree.ElementTree import ParseError

import msgspec
import networkx
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.api.harness import PartitionableStore
from tests.api.sample_map import (
    EFFECTS,
    FLEET,
    FORMULA_CHANNEL,
    MARKUP_OWNER,
    TOKEN,
    archive_map,
    build_loop,
    build_verdict,
    save_verdicts,
)
from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.api.export_formats import CsvEncoder
from vantra.api.routes.export import INCOMPLETE_MARKER, write_chunks
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.export import CONCURRENT_READS, STATES_PER_READ, MapExporter
from vantra.coordinator.maps.views import describe_verdict
from vantra.fleet.model import Fleet
from vantra.protocol.views import VerdictView
from vantra.store.fleets import FleetRecord
from vantra.store.interface import StoreUnavailableError
from vantra.store.snapshot_reads import PIN_PREFIX

PARSERS = {
    "csv": lambda data: list(csv.DictReader(io.StringIO(data.decode(), newline=""), strict=True)),
    "jsonl": lambda data: [json.loads(line) for line in data.splitlines()],
    "graphml": lambda data: networkx.read_graphml(io.BytesIO(data)),
}


async def download_export(server, **query):
    return b"".join([chunk async for chunk in server.operator.stream_body("/v1/export", **query)])


async def parse_export(server, export_format, **query):
    return PARSERS[export_format](await download_export(server, format=export_format, **query))


@pytest.mark.parametrize(("coupled_only", "path"), [(False, "/v1/verdicts"), (True, "/v1/couplings")])
async def test_csv_and_json_lines_have_the_values_of_the_api(server, coupled_only, path):
    expected_rows = (await server.operator.get(path))["items"]
    assert await parse_export(server, "jsonl", coupled_only=coupled_only) == expected_rows
    csv_rows = await parse_export(server, "csv", coupled_only=coupled_only)
    assert "'" + FORMULA_CHANNEL in [row["channel"] for row in csv_rows]
    for row, expected in zip(csv_rows, expected_rows, strict=True):
        assert expected == {
            name: cell.removeprefix("'") if isinstance(expected[name], str) else json.loads(cell or "null")
            for name, cell in row.items()
        }


async def test_graphml_has_all_loops_and_only_couplings(server):
    graph = await parse_export(server, "graphml")
    assert graph.is_directed()
    assert set(graph) == {"a", "b", "c", "isolated"}
    assert networkx.get_edge_attributes(graph, "effect") == EFFECTS
    assert graph.nodes["c"]["owner"] == MARKUP_OWNER
    edge = graph.edges["a", "c"]
    assert (edge["channel"], edge["harmful"], edge["token"]) == (FORMULA_CHANNEL, True, TOKEN)
    assert [effect["effect"] for effect in json.loads(edge["effects"])] == [1.0, 0.5]
    assert json.loads(edge["unheld_loops"]) == ["b"]


@pytest.mark.parametrize("coupled_only", [False, True])
async def test_csv_columns_of_the_first_release_keep_their_positions(server, coupled_only):
    expected_header = (
        "sender,receiver,coupled,channel,probe_index,rise,fall,threshold,effect,effect_error,ruled_out_effect,"
        "baseline,amplitude,p_value,version,sweep_id,decided_at,ruled_out_lag_seconds,token,"
    )
    if coupled_only:
        expected_header += (
            "sender_owner,receiver_owner,resources,push_values,neutral_values,unit,goal,percent,harmful,"
            "is_outdated,"
        )
    data = await download_export(server, format="csv", coupled_only=coupled_only)
    assert data.decode().startswith(expected_header + "tokens,")


async def test_export_of_an_earlier_sweep_and_of_a_map_without_couplings(server):
    sweep_id = await archive_map(server)
    await save_verdicts(server, {})
    assert len(await parse_export(server, "csv", sweep=sweep_id)) == len(EFFECTS)
    assert await parse_export(server, "csv", coupled_only=True) == []
    assert await parse_export(server, "jsonl", coupled_only=True) == []


@pytest.mark.parametrize("export_format", PARSERS)
async def test_started_export_of_couplings_needs_no_store(empty_server, monkeypatch, export_format):
    server = empty_server
    loops = [build_loop(f"loop-{index}", "r") for index in range(18)]
    await server.operator.put("/v1/fleet", {"loops": loops, "resources": [{"id": "r"}]})
    await save_verdicts(server, dict.fromkeys(permutations([loop["id"] for loop in loops], 2), 1.0))
    expected = await download_export(server, format=export_format, coupled_only=True)
    assert expected.count(b"\n") >= 18 * 17

    async def fail_read():
        raise StoreUnavailableError("no etcd member has a quorum")

    async def write_during_outage(*arguments):
        await save_verdicts(server, {})
        monkeypatch.setattr(server.coordinator.snapshots.heads, "read_heads", fail_read)
        await write_chunks(*arguments)

    monkeypatch.setattr("vantra.api.routes.export.write_chunks", write_during_outage)
    assert await download_export(server, format=export_format, coupled_only=True) == expected


async def test_full_export_pins_its_revision_until_it_has_read_the_store(server, store, monkeypatch):
    reads, get_many = [], store.get_many

    async def record_pins(keys, *, revision=0):
        if revision:
            reads.append((revision, [int(pin.value) for pin in (await store.get_range(PIN_PREFIX)).entries]))
        return await get_many(keys, revision=revision)

    async def compact_and_write(*arguments):
        assert not (await store.get_range(PIN_PREFIX)).entries
        await store.compact(store.revision)
        await write_chunks(*arguments)

    expected = await download_export(server)
    monkeypatch.setattr(store, "get_many", record_pins)
    monkeypatch.setattr("vantra.api.routes.export.write_chunks", compact_and_write)
    assert await download_export(server) == expected
    [(revision, pinned_revisions)] = reads
    assert pinned_revisions == [revision]


async def save_large_map(server):
    """Return the number of verdicts."""
    loops = [
        build_loop(f"loop-{index}", f"r{index // 4}")
        for index in range(3 * CONCURRENT_READS * STATES_PER_READ)
    ]
    resources = [{"id": f"r{index}"} for index in range(len(loops) // 4)]
    await server.operator.put("/v1/fleet", {"loops": loops, "resources": resources})
    await save_verdicts(server, {})
    return 3 * len(loops)


async def test_export_continues_after_a_short_store_outage(empty_server):
    expected_count = await save_large_map(empty_server)
    store = PartitionableStore(empty_server.services.store)
    exporter = MapExporter(store, max_buffered_bytes=1)
    batches = exporter.export_rows(await empty_server.coordinator.snapshots.open_map(None), False)
    rows = await anext(batches)
    store.is_connected.clear()
    asyncio.get_running_loop().call_later(0.3, store.is_connected.set)
    rows += [row async for batch in batches for row in batch]
    assert len({(row.sender, row.receiver) for row in rows}) == len(rows) == expected_count


async def test_store_failure_during_read_ahead_fails_the_export(empty_server):
    server = empty_server
    await save_large_map(server)
    store = PartitionableStore(server.services.store)
    exporter = MapExporter(store, max_buffered_bytes=1, max_outage_seconds=0)
    batches = exporter.export_rows(await server.coordinator.snapshots.open_map(None), False)
    assert await anext(batches)
    store.is_connected.clear()
    with pytest.raises(StoreUnavailableError):
        async for _ in batches:
            pass
    assert exporter.buffered_bytes == 0


@pytest.mark.parametrize("export_format", PARSERS)
async def test_failure_between_records_never_leaves_a_valid_file(server, export_format):
    lines = (await download_export(server, format=export_format)).splitlines(keepends=True)

    async def generate_chunks():
        yield b"".join(lines[:-1])
        raise OSError("the store failed")

    async def handle_request(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await write_chunks(request, response, generate_chunks())
        return response

    async with RawTestServer(handle_request) as failing:
        url = str(failing.make_url(""))
        async with ApiClient([url], "credential") as client:
            with pytest.raises(ApiError):
                async for _ in client.stream_body("/"):
                    pass
        connection = HTTPConnection(failing.host, failing.port)
        connection.request("GET", "/")
        with closing(connection), pytest.raises(IncompleteRead) as error:
            await asyncio.to_thread(lambda: connection.getresponse().read())
    # Without the marker, this is what a client has received when the node is killed.
    for data in (error.value.partial, error.value.partial.removesuffix(INCOMPLETE_MARKER)):
        with pytest.raises((csv.Error, json.JSONDecodeError, ParseError)):
            PARSERS[export_format](data)


@pytest.mark.parametrize("revised_at", [None, 1234.5678])
def test_csv_row_of_a_coupling_is_invalid_without_its_last_bytes(revised_at):
    fleet = FleetVersion(1, FleetRecord(msgspec.convert(FLEET, Fleet)))
    verdict = msgspec.structs.replace(build_verdict("a", "b", "temperature", 2.0, 1), revised_at=revised_at)
    encoder = CsvEncoder(VerdictView)
    data = encoder.header + encoder.encode_rows([describe_verdict(fleet, verdict)])
    assert PARSERS["csv"](data)[0]["revised_at"] == str(revised_at or "")
    with pytest.raises(csv.Error):
        PARSERS["csv"](data[:-4])
