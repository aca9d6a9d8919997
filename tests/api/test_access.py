"""Credentials, roles, revocation and TLS."""

import asyncio

import aiohttp
import pytest

from tests.api.harness import (
    SIGNING_KEY,
    TIMEOUT_SECONDS,
    create_credential,
    create_headers,
    serve_api,
    wait_until,
)
from vantra.api.application import routes
from vantra.api.client import ApiClient
from vantra.api.credentials import (
    CredentialError,
    Role,
    generate_signing_key,
    issue_credential,
    verify_credential,
)
from vantra.api.errors import ApiError
from vantra.api.settings import ServerSettings, TlsFiles
from vantra.cluster.certificates import create_authority, issue_node_certificate
from vantra.protocol.messages import (
    AGENT_PATH,
    Hello,
    Rejected,
    Welcome,
    decode_coordinator_message,
    encode_message,
)

PUBLIC_PATHS = {"/healthz", "/readyz", "/v1/openapi.json"}
# `test_owner_reads` checks that these show a loop only its own pairs.
LOOP_READ_PATHS = ("/v1/status", "/v1/loop", "/v1/loop/couplings", "/v1/pair", "/v1/limits", "/v1/findings")


def list_expected_roles(route):
    special = {
        AGENT_PATH: [Role.LOOP],
        "/v1/stops/forward": [Role.NODE],
        "/v1/peer": [Role.NODE],
        "/v1/identity": list(Role),
        **dict.fromkeys(LOOP_READ_PATHS, (Role.OPERATOR, Role.READER, Role.LOOP)),
    }
    return special.get(route.path, [Role.OPERATOR, Role.READER] if route.method == "GET" else [Role.OPERATOR])


async def issue_through_api(server, role, subject):
    [issued] = await server.operator.post("/v1/credentials", {"role": role, "subjects": [subject]})
    return issued


async def is_refused(http, issued):
    async with http.get("/v1/identity", headers={"Authorization": f"Bearer {issued['credential']}"}) as reply:
        return reply.status == 401


@pytest.mark.parametrize("subject", ["a", "ab", "abc", 'é / "x".', "x" * 256])
def test_credential_round_trip(subject):
    principal = verify_credential(SIGNING_KEY, create_credential(Role.LOOP, subject))
    assert (principal.role, principal.subject) == (Role.LOOP, subject)


def test_every_altered_or_truncated_credential_is_refused():
    credential = create_credential(Role.READER)
    for index, character in enumerate(credential):
        altered = credential[:index] + ("A" if character != "A" else "B") + credential[index + 1 :]
        for invalid in (altered, credential[:index], credential[:index] + "\udcff"):
            with pytest.raises(CredentialError):
                verify_credential(SIGNING_KEY, invalid)


def test_short_signing_key_is_refused():
    with pytest.raises(CredentialError, match=r"signing_key .* got 0"):
        issue_credential("", Role.OPERATOR, "operator")


async def test_every_route_is_closed_by_default(server):
    foreign = issue_credential(generate_signing_key(), Role.OPERATOR, "operator")
    async with aiohttp.ClientSession(server.url) as session:
        for route in (route for route in routes if route.path not in PUBLIC_PATHS):
            cases = [({}, 401), ({"Authorization": f"Bearer {foreign}"}, 401)]
            cases += [(create_headers(role), 403) for role in Role if role not in list_expected_roles(route)]
            for headers, expected_status in cases:
                async with session.request(route.method, route.path, headers=headers) as response:
                    assert response.status == expected_status, (route.method, route.path)


@pytest.mark.parametrize(("loop_id", "expected_type"), [("a", Welcome), ("b", Rejected)])
async def test_loop_speaks_only_for_itself(http, loop_id, expected_type):
    async with http.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "a")) as socket:
        await socket.send_bytes(encode_message(Hello(loop_id, "incarnation")))
        assert type(decode_coordinator_message(await socket.receive_bytes())) is expected_type


async def test_invalid_agent_message_closes_only_its_connection(server, http):
    async with http.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, "a")) as socket:
        await socket.send_bytes(b"not MessagePack")
        assert (await socket.receive()).type is aiohttp.WSMsgType.CLOSE
    assert (await server.operator.get("/readyz"))["is_ready"]


async def test_revocation_on_one_node_disconnects_the_agent_on_another(server, http, store, tmp_path):
    issued = await issue_through_api(server, "loop", "a")
    headers = {"Authorization": f"Bearer {issued['credential']}"}
    async with (
        serve_api(tmp_path / "other", store, node_name="other") as other,
        http.ws_connect(AGENT_PATH, headers=headers) as socket,
    ):
        await socket.send_bytes(encode_message(Hello("a", "incarnation")))
        await wait_until(lambda: server.coordinator.presence.is_online("a"))
        await other.operator.post("/v1/credentials/revoke", {"role": "loop", "subject": "a"})
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                pass
    await wait_until(lambda: not server.coordinator.presence.is_online("a"))
    assert await is_refused(http, issued)
    assert not await is_refused(http, await issue_through_api(server, "loop", "a"))


async def test_rotation_revokes_only_the_old_credential(server, http):
    old, new = [await issue_through_api(server, "reader", "team/dashboard") for _ in range(2)]
    body = {"role": "reader", "subject": "team/dashboard", "credential_id": old["credential_id"]}
    await server.operator.post("/v1/credentials/revoke", body)
    await wait_until(lambda: is_refused(http, old))
    assert not await is_refused(http, new)
    audit = await server.operator.get("/v1/audit")
    assert audit["items"][0]["action"] == "revoke_credentials"
    assert new["credential"] not in str(audit)


async def test_misspelled_subject_is_not_reported_as_revoked(server, http):
    signed_locally = {"credential": create_credential(Role.READER, "local")}
    body = {"role": "reader", "subject": "local"}
    with pytest.raises(ApiError, match="nothing was revoked"):
        await server.operator.post("/v1/credentials/revoke", body | {"subject": "locla"})
    await server.operator.post("/v1/credentials/revoke", body | {"force": True})
    await wait_until(lambda: is_refused(http, signed_locally))


async def test_operator_cannot_revoke_the_credential_in_use(server):
    with pytest.raises(ApiError, match="another operator credential") as error:
        await server.operator.post("/v1/credentials/revoke", {"role": "operator", "subject": "operator"})
    assert error.value.status == 409


@pytest.mark.parametrize("host", ["0.0.0.0", "::", "", "192.0.2.1", "node.example"])
def test_settings_require_tls_off_loopback(host):
    with pytest.raises(ValueError, match="tls is required"):
        ServerSettings(
            node_name="n", host=host, port=1, signing_key=SIGNING_KEY, state_directory="", etcd_endpoints=()
        )


def test_client_requires_tls_off_loopback():
    with pytest.raises(ValueError, match="https"):
        ApiClient(["http://node.example:7400"], "credential")


async def test_client_trusts_only_the_cluster_authority(tmp_path):
    authority = create_authority("cluster")
    node = issue_node_certificate(authority, "node-0", "127.0.0.1")
    contents = {"ca": authority.certificate_pem, "certificate": node.certificate_pem, "key": node.key_pem}
    for name, content in (contents | {"other": create_authority("other").certificate_pem}).items():
        (tmp_path / name).write_bytes(content)
    async with (
        serve_api(tmp_path, tls=TlsFiles(*(str(tmp_path / name) for name in contents))) as server,
        ApiClient([server.url], create_credential(Role.READER), str(tmp_path / "other")) as client,
    ):
        assert (await server.operator.get("/v1/identity"))["role"] == "operator"
        with pytest.raises(ApiError, match="CERTIFICATE_VERIFY_FAILED"):
            await client.get("/v1/identity")
