"""A credential with an owner learns nothing about other owners from the screening's results."""

import pytest

from tests.api.harness import create_credential
from tests.api.sample_map import build_loop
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


async def test_owner_cannot_read_the_fleets_screening(team):
    with pytest.raises(ApiError, match="restricted to owner 'compute'"):
        await team.get("/v1/screening")
