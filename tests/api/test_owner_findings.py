"""A credential with an owner learns nothing about other owners from the screening's results."""

import csv
import json

import pytest

from tests.api.harness import create_credential
from tests.api.sample_map import build_loop
from tests.api.test_commands import run_command as run_command
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.protocol.investigations import Candidate, CandidateStatus, ExcessNoise, Finding, ReceiverFindings
from vantra.store.investigations import build_findings_write

OWNERS = {"own": "compute", "partner": "storage", "receiver": "storage", "bystander": "storage"}


@pytest.fixture
async def team(empty_server):
    loops = [build_loop(loop_id, owner=owner) for loop_id, owner in OWNERS.items()]
    await empty_server.operator.put("/v1/fleet", {"resources": [{"id": "chw"}], "loops": loops})
    values = {"own": {"u": 1.0}, "partner": {"u": 2.0}}
    finding = Finding(1, tuple(values), "receiver", "load", "", "push", "mean", 9.0, values, {"u": 3.0}, 0, 0)
    entry = ReceiverFindings(
        "receiver",
        1,
        (finding,),
        excess_noise=(ExcessNoise("load", "", 8.0, 1.0, "earlier_sweeps"),),
        suspects=(Candidate("bystander", CandidateStatus.SUSPECT, 0.9),),
    )
    await empty_server.coordinator.store.commit([], [build_findings_write(entry)])
    async with ApiClient([empty_server.url], create_credential(Role.READER, "team", "compute")) as client:
        yield client


async def test_owner_reads_only_its_part_of_a_foreign_receivers_findings(team):
    for query in ({}, {"loop": "own"}, {"loop": "receiver"}, {"receiver": "receiver"}, {"resource": "chw"}):
        [entry] = await team.get("/v1/findings", **query)
        [finding] = entry["findings"]
        assert (finding["senders"], finding["sender_values"]) == (["own"], {"own": {"u": 1.0}})
        assert not (finding["receiver_values"] or entry["excess_noise"] or entry["suspects"])


async def test_filter_does_not_reveal_the_redacted_sender_of_a_joint_finding(team):
    assert [await team.get("/v1/findings", loop=x) for x in ("partner", "bystander")] == [[], []]


async def read_export(client, **query):
    return b"".join([x async for x in client.stream_body("/v1/export", findings=True, **query)]).decode()


async def test_export_has_a_row_for_each_report(team, empty_server):
    rows = list(csv.DictReader((await read_export(empty_server.operator, format="csv")).splitlines()))
    assert [(x["kind"], x["receiver"], json.loads(x["senders"]), x["effect"], x["noise"]) for x in rows] == [
        ("finding", "receiver", ["own", "partner"], "9.0", ""),
        ("suspect", "receiver", ["bystander"], "", ""),
        ("excess_noise", "receiver", [], "", "8.0"),
    ]
    assert json.loads(rows[0]["sender_values"]) == {"own": {"u": 1.0}, "partner": {"u": 2.0}}
    with pytest.raises(ApiError, match="only as csv or jsonl"):
        await read_export(empty_server.operator, format="graphml")


async def test_owner_exports_only_its_part_of_the_findings(team):
    [row] = map(json.loads, (await read_export(team)).splitlines())
    assert (row["kind"], row["senders"], row["receiver_values"]) == ("finding", ["own"], {})


async def test_command_exports_an_empty_list_of_findings(run_command):
    assert await run_command("export", "--findings") == ""
    [header] = (await run_command("export", "--findings", "--format", "csv")).splitlines()
    assert header.startswith("kind,receiver,channel,unit,senders,")


async def test_owner_cannot_read_the_fleets_screening(team):
    with pytest.raises(ApiError, match="restricted to owner 'compute'"):
        await team.get("/v1/screening")
