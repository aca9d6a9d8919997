"""An owner changes its own loops, and needs an approval for what can block other owners."""

import asyncio
import json

import aiohttp
import pytest

import vantra
from tests.api.harness import create_credential, wait_until
from tests.api.sample_map import build_loop
from tests.api.test_commands import run_command  # noqa: F401
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.protocol.messages import (
    AGENT_PATH,
    Hello,
    Rejected,
    Welcome,
    decode_coordinator_message,
    encode_message,
)
from vantra.store.proposals import MAX_PROPOSALS_PER_OWNER

TEAM_CREDENTIAL = create_credential(Role.OPERATOR, "team", "compute")


def build_own_loop(loop_id, resource="chw", channel=None, **fields):
    loop = build_loop(loop_id, resource, owner="compute") | fields
    loop["channels"][0] |= channel or {}
    return loop


SUCCESSOR = build_own_loop("a2", channel={"max": 30}, replaces="a")
FLEET = {
    "resources": [{"id": x} for x in ("chw", "feed", "own", "grouped")],
    "loops": [
        build_own_loop("a", channel={"max": 30}),
        build_own_loop("alone", "own"),
        build_loop("b", owner="storage"),
        build_loop("c", "feed", owner="storage"),
    ],
    "settings": {"exclusion_groups": [["feed", "grouped"]]},
}


@pytest.fixture
async def server(empty_server):
    await empty_server.operator.put("/v1/fleet", FLEET)
    return empty_server


@pytest.fixture
async def team(server):
    async with ApiClient([server.url], TEAM_CREDENTIAL) as client:
        yield client


def build_edit(loop):
    is_new = loop["id"] not in {x["id"] for x in FLEET["loops"]}
    return {"loops": [loop], "expected_versions": {} if is_new else {loop["id"]: 1}}


async def read_loops(server):
    return {loop["id"]: loop for loop in (await server.operator.get("/v1/fleet", newest=True))["loops"]}


async def propose_change(team, edit):
    with pytest.raises(ApiError) as error:
        await team.patch("/v1/fleet", edit)
    assert (error.value.status, error.value.code) == (403, "approval_required")
    [proposal] = [x for x in await team.get("/v1/fleet/proposals") if x["id"] in str(error.value)]
    return proposal


async def connect_agent(server, loop_id, credential):
    async with (
        aiohttp.ClientSession(server.url, headers={"Authorization": f"Bearer {credential}"}) as session,
        session.ws_connect(AGENT_PATH) as socket,
    ):
        await socket.send_bytes(encode_message(Hello(loop_id, "incarnation")))
        return type(decode_coordinator_message(await socket.receive_bytes()))


async def register_loop(server, loop, *resources):
    options = {"endpoints": server.url, "credential": TEAM_CREDENTIAL}
    return await asyncio.to_thread(vantra.register_loop, loop, resources, **options)


@pytest.mark.parametrize(
    "edit",
    [
        build_edit(build_own_loop("replica")),
        build_edit(build_own_loop("a", channel={"max": 35})),
        build_edit(build_own_loop("a")),
        {"loops": [SUCCESSOR], "removed_loops": ["a"], "expected_versions": {"a": 1}},
        build_edit(build_own_loop("alone", "own", {"max": 1}, max_hold_seconds=60)),
        build_edit(build_own_loop("new", "rack", {"max": 1})) | {"resources": [{"id": "rack"}]},
        {"removed_loops": ["a"], "expected_versions": {"a": 1}},
    ],
)
async def test_change_that_blocks_nobody_applies_at_once(team, edit):
    assert (await team.patch("/v1/fleet", edit))["version"] == 2


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (build_edit(build_own_loop("new", "feed")), "joins resource 'feed'"),
        (build_edit(build_own_loop("new", "grouped")), "joins resource 'grouped'"),
        (build_edit(build_own_loop("a", channel={"max": 29})), "guardrail of channels.temperature"),
        (build_edit(build_own_loop("a", channel={"max": 30, "min": 0})), "guardrail"),
        (build_edit(build_own_loop("a", channel={"max": 30, "unit": "K"})), "guardrail"),
        (build_edit(build_own_loop("replica", channel={"max": 30})), "guardrail"),
        (build_edit(SUCCESSOR), "guardrail"),
        (build_edit(build_own_loop("a", channel={"kind": "level"})), "its kind"),
        (build_edit(build_own_loop("a", max_hold_seconds=60)), "max_hold_seconds"),
        (build_edit(build_own_loop("a", trial_seconds=60)), "trial_seconds"),
        (build_edit(build_own_loop("a", max_pushes_per_day=1)), "max_pushes_per_day"),
        (build_edit(build_own_loop("a", fenced_actuator=True)), "fenced_actuator"),
        (build_edit(build_own_loop("a", channel={"max_lag_seconds": 900})), "max_lag_seconds"),
        (build_edit(build_own_loop("a", channel={"min_effect_absolute": 1e-9})), "min_effect_absolute"),
        ({"resources": [{"id": "chw", "kind": "power"}]}, "resource 'chw': is changed"),
        ({"loops": [build_own_loop(f"replica-{x}") for x in range(99)]}, "grows to 101 loops"),
    ],
)
async def test_change_that_can_block_others_waits_for_approval(server, team, edit, expected):
    before = await server.operator.get("/v1/fleet", newest=True)
    assert expected in (await team.patch("/v1/fleet", edit, dry_run=True))["approval_reasons"][0]
    assert await team.get("/v1/fleet/proposals") == []
    proposal = await propose_change(team, edit)
    assert expected in proposal["reasons"][0]
    assert await server.operator.get("/v1/fleet", newest=True) == before
    update = await server.operator.post("/v1/fleet/proposals/approve", {"id": proposal["id"]})
    assert update["version"] == 2
    assert await server.operator.get("/v1/fleet/proposals") == []
    assert (await team.patch("/v1/fleet", edit))["version"] == 2


@pytest.mark.parametrize(
    "edit",
    [
        build_edit(build_own_loop("b")),
        build_edit(build_loop("b", owner="storage")),
        build_edit(build_loop("a", owner="storage")),
        build_edit(build_loop("new", owner="")),
        build_edit(build_own_loop("new", replaces="b")),
        {"removed_loops": ["b"], "expected_versions": {"b": 1}},
    ],
)
@pytest.mark.parametrize("dry_run", [False, True])
async def test_loop_of_another_owner_is_refused(server, team, edit, dry_run):
    with pytest.raises(ApiError, match=r"^loop '\w+': ") as error:
        await team.patch("/v1/fleet", edit, dry_run=dry_run)
    assert error.value.code == "forbidden"
    assert await server.operator.get("/v1/fleet/proposals") == []


async def test_owners_file_replaces_only_its_loops(server, team):
    fleet = await team.get("/v1/fleet")
    await team.put("/v1/fleet", fleet | {"loops": fleet["loops"][:1]})
    assert set(await read_loops(server)) == {"a", "b", "c"}
    with pytest.raises(ApiError, match="settings differ"):
        await team.put("/v1/fleet", fleet | {"settings": {"max_held_fraction": 0.9}})
    with pytest.raises(ApiError, match="must be 'compute'"):
        await team.put("/v1/fleet", {"resources": [], "loops": []}, owner="storage")


async def test_approval_applies_only_what_was_proposed(server, team):
    first = await propose_change(team, build_edit(build_own_loop("a", channel={"max": 29})))
    second = await propose_change(team, build_edit(build_own_loop("a", channel={"max": 1})))
    with pytest.raises(ApiError, match="does not exist"):
        await server.operator.post("/v1/fleet/proposals/approve", {"id": first["id"]})
    await team.patch("/v1/fleet", build_edit(build_own_loop("a")))
    with pytest.raises(ApiError, match="version 2 has changed the loop"):
        await server.operator.post("/v1/fleet/proposals/approve", {"id": second["id"]})
    async with ApiClient([server.url], create_credential(Role.OPERATOR, "other", "storage")) as other:
        assert await other.get("/v1/fleet/proposals") == []
        with pytest.raises(ApiError, match="does not exist"):
            await other.post("/v1/fleet/proposals/reject", {"id": second["id"]})
    await team.post("/v1/fleet/proposals/reject", {"id": second["id"]})
    assert await team.get("/v1/fleet/proposals") == []


async def test_proposals_are_limited(team):
    for index in range(MAX_PROPOSALS_PER_OWNER):
        await propose_change(team, build_edit(build_own_loop(f"new-{index}", "feed")))
    with pytest.raises(ApiError, match=f"already has {MAX_PROPOSALS_PER_OWNER} proposals"):
        await team.patch("/v1/fleet", build_edit(build_own_loop("last", "feed")))


async def test_id_of_another_owners_agent_needs_approval(server, team):
    await server.operator.post("/v1/credentials", {"role": "loop", "subjects": ["planned"]})
    await server.operator.patch("/v1/fleet", {"removed_loops": ["b"], "expected_versions": {"b": 1}})
    for loop_id in ("planned", "b"):
        await register_loop(server, build_own_loop(loop_id, "own"))  # This must not reserve the id.
        proposal = await propose_change(
            team, build_edit(build_own_loop(loop_id, "own")) | {"expected_versions": {}}
        )
        assert "another owner's agent" in proposal["reasons"][0]


async def test_owner_issues_only_credentials_that_end_with_its_ownership(server, team):
    for body in (
        {"role": "operator", "subjects": ["a"]},
        {"role": "loop", "subjects": ["a", "b"]},
        {"role": "loop", "subjects": ["future"]},
        {"role": "loop", "subjects": ["a"], "owner": "storage"},
    ):
        with pytest.raises(ApiError) as error:
            await team.post("/v1/credentials", body)
        assert error.value.status == 403
    with pytest.raises(ApiError, match="restricted to owner"):
        await team.post("/v1/credentials/revoke", {"role": "loop", "subject": "b", "force": True})
    [issued] = await team.post("/v1/credentials", {"role": "loop", "subjects": ["a"]})
    headers = {"Authorization": f"Bearer {issued['credential']}"}
    async with (
        aiohttp.ClientSession(server.url, headers=headers) as http,
        http.ws_connect(AGENT_PATH) as socket,
    ):
        await socket.send_bytes(encode_message(Hello("a", "incarnation")))
        await wait_until(lambda: server.coordinator.presence.is_online("a"))
        await server.operator.patch("/v1/fleet", build_edit(FLEET["loops"][0] | {"owner": "storage"}))
        await wait_until(lambda: not server.coordinator.presence.is_online("a"))
    assert await connect_agent(server, "a", issued["credential"]) is Rejected


async def test_tuner_registers_itself(server, team, caplog):
    loop = build_own_loop("payments/api", "rack", owner="")
    credential = await register_loop(server, loop, {"id": "rack"})
    assert await connect_agent(server, "payments/api", credential) is Welcome
    tightened = build_own_loop("payments/api", "rack", {"max": 5})
    await team.patch("/v1/fleet", {"loops": [tightened], "expected_versions": {"payments/api": 2}})
    await register_loop(server, loop, {"id": "rack"})
    assert (await read_loops(server))["payments/api"] == tightened
    assert "differs in channels.temperature.max" in caplog.text
    await team.patch(
        "/v1/fleet", {"removed_loops": ["payments/api"], "expected_versions": {"payments/api": 3}}
    )
    assert await connect_agent(server, "payments/api", await register_loop(server, loop)) is Welcome
    for invalid, expected in (
        (build_own_loop("b"), "another owner"),
        (loop | {"id": "x", "size": 1}, "size"),
    ):
        with pytest.raises(vantra.RegistrationError, match=expected):
            await register_loop(server, invalid)


async def test_registered_tuner_connects_after_the_approval(server, run_command, tmp_path):  # noqa: F811
    credential = await register_loop(server, build_own_loop("new", "feed"))
    assert await connect_agent(server, "new", credential) is Rejected
    await wait_until(lambda: server.operator.get("/v1/loops/unregistered"))
    output = await run_command("fleet", "loops")
    assert "new" in output.lower().partition("without a fleet entry")[2].split()
    [proposal] = json.loads(await run_command("fleet", "proposals", "--json"))
    assert proposal["id"] in await run_command("status")
    await run_command("fleet", "approve", proposal["id"], expected_code=1, VANTRA_CREDENTIAL=TEAM_CREDENTIAL)
    assert "+ loop new" in await run_command("fleet", "approve", proposal["id"])
    assert await connect_agent(server, "new", credential) is Welcome
    assert await server.operator.get("/v1/loops/unregistered") == []


async def test_commands_default_to_the_credentials_owner(server, run_command, tmp_path):  # noqa: F811
    credential = await run_command("credentials", "issue", "operator", "ci", "--owner", "compute")
    variables = {"VANTRA_CREDENTIAL": credential.strip()}
    fleet = json.loads(await run_command("fleet", "show", **variables))
    fleet["loops"].append(build_own_loop("replica"))
    (tmp_path / "ours.json").write_text(json.dumps(fleet))
    await run_command("fleet", "apply", "ours.json", **variables)
    assert set(await read_loops(server)) == {"a", "alone", "b", "c", "replica"}
    for command in ("status", "map", "fleet loops", "resource chw"):
        await run_command(*command.split(), **variables)
    assert "compute" in await run_command("loop", "a", VANTRA_CREDENTIAL=create_credential(Role.LOOP, "a"))


async def test_reused_id_gives_no_couplings_to_an_earlier_successor(server, team):
    await team.patch("/v1/fleet", build_edit(build_own_loop("heir", replaces="later")))
    await server.operator.patch("/v1/fleet", {"loops": [build_loop("later", owner="storage")]})
    await server.operator.patch("/v1/fleet", {"removed_loops": ["later"], "expected_versions": {"later": 3}})
    assert (await server.coordinator.fleets.load_current()).record.predecessors == {}
