"""A revocation cannot pass unless it takes effect, and no credential outlives it or reaches a log."""

import asyncio
import json
import secrets
import time
from contextlib import suppress

import msgspec
import pytest

from tests.api.harness import SIGNING_KEY, PartitionableStore, create_credential, serve_api, wait_until
from tests.api.sample_map import FLEET
from vantra.api import credentials
from vantra.api.client import ApiClient
from vantra.api.credentials import Principal, Role, verify_credential
from vantra.api.errors import ApiError
from vantra.api.signing_keys import CLUSTER_DIGEST_KEY
from vantra.cluster.backup import load_backup, write_backup
from vantra.store.codec import StoredFormatError
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore


def create_earlier_credential(role, subject):
    """Return a credential of release 0.3.0, whose id is random."""
    principal = Principal(role, subject, secrets.token_hex(8), 0)
    content = b"vantra1." + credentials._encode_base64(msgspec.json.encode(principal))
    return (content + b"." + credentials._compute_signature(SIGNING_KEY, content)).decode()


def is_refused(server, credential):
    try:
        server.services.access.authenticate_header(f"Bearer {credential}")
    except ApiError:
        return True
    return False


async def test_wrong_id_subject_or_role_is_not_reported_as_revoked(server):
    await server.operator.post("/v1/credentials", {"role": "reader", "subjects": ["alice"]})
    issued, _ = await server.operator.post(
        "/v1/credentials", {"role": "operator", "subjects": ["alice", "bob"]}
    )
    credential_id = issued["credential_id"]
    body = {"role": "operator", "subject": "alice", "credential_id": credential_id}
    typos = [
        {"credential_id": credential_id[:index] + "01"[digit == "0"] + credential_id[index + 1 :]}
        for index, digit in enumerate(credential_id)
    ]
    for mistake in (*typos, {"subject": "bob"}, {"role": "reader"}):
        with pytest.raises(ApiError, match="nothing was revoked"):
            await server.operator.post("/v1/credentials/revoke", body | mistake)
    await server.operator.post("/v1/credentials/revoke", body)
    await wait_until(lambda: is_refused(server, issued["credential"]))


@pytest.mark.parametrize("source", ["shown", "audited", "forced"])
async def test_credential_of_earlier_release_is_revocable_by_id(server, source):
    credential = create_earlier_credential(Role.LOOP, "a")
    credential_id = verify_credential(SIGNING_KEY, credential).credential_id
    if source == "shown":
        async with ApiClient(server.url, credential) as client:
            assert (await client.get("/v1/identity"))["credential_id"] == credential_id
    elif source == "audited":
        detail = f"b (0123456789abcdef), a ({credential_id})"
        await server.coordinator.audit.append_record("operator", "issue_credentials", "loop", detail)
    body = {"role": "loop", "subject": "a", "credential_id": credential_id, "force": source == "forced"}
    for _ in range(2):
        await server.operator.post("/v1/credentials/revoke", body)
    await wait_until(lambda: is_refused(server, credential))


@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("POST /v1/credentials", {"role": "operator", "subjects": ["successor"]}),
        ("POST /v1/stops", {"reason": "late"}),
        ("PUT /v1/fleet", FLEET),
    ],
)
async def test_request_whose_body_follows_the_revocation_is_refused(server, route, body):
    credential, data = create_credential(Role.OPERATOR, "former"), json.dumps(body, default=str).encode()
    reader, writer = await asyncio.open_connection("127.0.0.1", server.settings.port)
    headers = f"Host: a\r\nAuthorization: Bearer {credential}\r\nContent-Length: {len(data)}"
    writer.write(f"{route} HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n".encode())
    assert b" 100 " in await reader.readuntil(b"\r\n\r\n")
    revocation = {"role": "operator", "subject": "former", "force": True}
    await server.operator.post("/v1/credentials/revoke", revocation)
    await wait_until(lambda: is_refused(server, credential))
    writer.write(data)
    status_line = await reader.readline()
    writer.close()
    assert b" 401 " in status_line
    assert (await server.operator.get("/v1/audit"))["items"][0]["action"] == "revoke_credentials"


@pytest.mark.parametrize(
    "header", ["Authorization: Bearer {}\r", "Authorization : Bearer {}", "Authorization: Bearer {}\n", "{}"]
)
async def test_malformed_header_is_logged_without_its_text(empty_server, caplog, header):
    credential = create_credential(Role.OPERATOR)
    reader, writer = await asyncio.open_connection("127.0.0.1", empty_server.settings.port)
    writer.write(f"GET /v1/status HTTP/1.1\r\nHost: a\r\n{header.format(credential)}\r\n\r\n".encode())
    status_line = await reader.readline()
    writer.close()
    assert b" 400 " in status_line
    assert "127.0.0.1" in caplog.text
    assert credential.rpartition(".")[2] not in caplog.text


async def test_node_with_an_empty_disk_and_no_quorum_learns_revocations_from_a_peer(server, store, tmp_path):
    credential, partitioned = create_credential(Role.OPERATOR, "former"), PartitionableStore(store)
    await server.operator.post(
        "/v1/credentials/revoke", {"role": "operator", "subject": "former", "force": True}
    )
    (issued,) = await server.operator.post("/v1/credentials", {"role": "operator", "subjects": ["former"]})
    partitioned.is_connected.clear()
    peers = {"peer_names": ("node-0",), "peer_urls": (server.url,)}
    async with (
        serve_api(tmp_path / "empty", partitioned, wait_for_ready=False, node_name="empty", **peers) as node,
        ApiClient(node.url, credential) as revoked_client,
        ApiClient(node.url, issued["credential"]) as valid_client,
    ):
        with pytest.raises(ApiError, match="is revoked"):
            await revoked_client.post("/v1/stops", {"reason": "revoked"})
        assert (await valid_client.post("/v1/stops", {"reason": "valid"}))["is_partial"]


@pytest.mark.xfail(strict=True, reason="K15")
async def test_revoked_credential_makes_no_stop_on_an_isolated_node_with_an_empty_disk(
    server, store, tmp_path
):
    credential, partitioned = create_credential(Role.OPERATOR, "former"), PartitionableStore(store)
    await server.operator.post(
        "/v1/credentials/revoke", {"role": "operator", "subject": "former", "force": True}
    )
    partitioned.is_connected.clear()
    outcome = None
    async with (
        serve_api(tmp_path / "empty", partitioned, wait_for_ready=False, node_name="empty") as node,
        ApiClient(node.url, credential) as client,
    ):
        with suppress(ApiError):
            outcome = await client.post("/v1/stops", {"reason": "revoked"})
    assert outcome is None


async def test_worker_refuses_every_credential_once_the_cluster_has_another_key(server, store):
    await store.commit([], [Put(CLUSTER_DIGEST_KEY, b"another digest")])
    await wait_until(lambda: not server.services.is_ready)
    with pytest.raises(ApiError, match="is not the cluster's signing key"):
        await server.operator.post("/v1/stops", {"reason": "test"})


async def test_revocation_after_a_restore_covers_the_generations_that_the_backup_lacks(
    server, store, tmp_path
):
    body = {"role": "reader", "subject": "alice", "force": True}
    await write_backup(store, tmp_path / "backup")
    for _ in range(3):
        await server.operator.post("/v1/credentials/revoke", body)
    (issued,) = await server.operator.post("/v1/credentials", {"role": "reader", "subjects": ["alice"]})
    restored = MemoryStore()
    await load_backup(restored, tmp_path / "backup", time.time() + 1)
    async with serve_api(tmp_path / "restored", restored) as node:
        await node.operator.post("/v1/credentials/revoke", body)
        with pytest.raises(ApiError, match="is revoked"):
            await node.services.access.check_revocation(verify_credential(SIGNING_KEY, issued["credential"]))
        (issued,) = await node.operator.post("/v1/credentials", {"role": "reader", "subjects": ["alice"]})
        await node.services.access.check_revocation(verify_credential(SIGNING_KEY, issued["credential"]))


@pytest.mark.parametrize("has_id", [False, True])
async def test_no_flipped_bit_of_its_record_lifts_a_revocation(server, store, has_id):
    (issued,) = await server.operator.post("/v1/credentials", {"role": "reader", "subjects": ["alice"]})
    body = {
        "role": "reader",
        "subject": "alice",
        "credential_id": issued["credential_id"] if has_id else None,
    }
    await server.operator.post("/v1/credentials/revoke", body)
    entry, principal = (
        await store.get("revocations/reader/alice"),
        verify_credential(SIGNING_KEY, issued["credential"]),
    )
    for bit in range(8 * len(entry.value)):
        value = (int.from_bytes(entry.value) ^ 1 << bit).to_bytes(len(entry.value))
        await store.commit([], [Put(entry.key, value)])
        with pytest.raises((ApiError, StoredFormatError)):
            await server.services.access.check_revocation(principal)


@pytest.mark.parametrize("revokes_first", [False, True])
async def test_new_credential_replaces_those_of_a_corrupt_revocation(server, store, revokes_first):
    access, name = server.services.access, {"role": "reader", "subject": "former", "force": True}
    for _ in range(3):
        await server.operator.post("/v1/credentials/revoke", name)
    ((_, earlier),) = await access.issue_credentials(Role.READER, ["former"])
    await store.commit([], [Put("revocations/reader/former", b"\xc1")])
    await wait_until(lambda: is_refused(server, earlier))
    if revokes_first:
        await server.operator.post("/v1/credentials/revoke", name)
    ((_, later),) = await access.issue_credentials(Role.READER, ["former"])
    await wait_until(lambda: not is_refused(server, later))
    assert is_refused(server, earlier)
