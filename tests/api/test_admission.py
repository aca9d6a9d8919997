"""An overloaded worker refuses reads and exports, and nothing else."""

import asyncio
import socket
from contextlib import AsyncExitStack
from itertools import pairwise

import aiohttp
import pytest

from tests.agent.harness import use_virtual_time
from tests.api.harness import create_credential, create_headers, serve_api, wait_until
from vantra.api import admission, listener, stalled_exports
from vantra.api import client as client_module
from vantra.api.admission import Priority, ReadAdmission
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.api.routes import export
from vantra.coordinator.statistics import LEASE_GRANT


async def occupy_slots(server, slots, monkeypatch):
    control = server.services.admission
    monkeypatch.setattr(admission, "INCREASE_COUNT", 0)
    monkeypatch.setattr(admission, "LONG_QUEUE_LENGTH", 0)
    monkeypatch.setattr(admission, "MAX_LONG_READ_COUNT", 0)
    for priority, count in (
        (Priority.READ, control.read_limit),
        (Priority.EXPORT, admission.MAX_EXPORT_COUNT),
    ):
        for _ in range(count):
            await slots.enter_async_context(control.admit_request(priority))


async def test_full_worker_refuses_only_reads_and_exports(tmp_path, monkeypatch):
    async with (
        serve_api(tmp_path) as server,
        aiohttp.ClientSession(server.url, headers=create_headers(Role.OPERATOR)) as session,
        AsyncExitStack() as slots,
    ):
        await occupy_slots(server, slots, monkeypatch)
        for path in ("/v1/couplings", "/v1/export"):
            async with session.get(path) as response:
                assert (response.status, response.headers["Retry-After"]) == (429, "1")
                assert (await response.json())["code"] == "too_many_requests"
        for path in ("/readyz", "/metrics", "/v1/stops", "/v1/quarantines"):
            async with session.get(path) as response:
                assert response.status == 200
        async with session.post("/v1/stops", json={"reason": "leak"}) as response:
            assert response.status == 200


async def test_client_repeats_a_refused_read_until_a_slot_is_free(tmp_path, monkeypatch):
    async with serve_api(tmp_path) as server, AsyncExitStack() as slots:
        await occupy_slots(server, slots, monkeypatch)
        statuses, record_request = [], server.services.metrics.record_request

        def record_status(method, path, status, seconds):
            statuses.extend([status] if path == "/v1/couplings" else [])
            record_request(method, path, status, seconds)

        monkeypatch.setattr(server.services.metrics, "record_request", record_status)
        read = asyncio.create_task(server.operator.get("/v1/couplings"))
        await wait_until(lambda: len(statuses) >= 2)
        assert set(statuses) == {429} and not read.done()
        await slots.aclose()
        assert (await read)["items"] == []


async def test_client_raises_the_refusal_of_a_node_at_its_timeout(tmp_path, monkeypatch):
    async with serve_api(tmp_path) as server, AsyncExitStack() as slots:
        await occupy_slots(server, slots, monkeypatch)
        build_refusal = admission._build_refusal

        def build_late_refusal(*arguments):
            error = build_refusal(*arguments)
            error.retry_seconds = 31  # So the first refusal is the last one, without a wait in real time.
            return error

        monkeypatch.setattr(admission, "_build_refusal", build_late_refusal)
        async with ApiClient([server.url], create_credential(Role.READER), timeout_seconds=30) as client:
            with pytest.raises(ApiError, match="Retry-After") as error:
                await client.get("/v1/couplings")
    assert error.value.status == 429


@use_virtual_time
async def test_client_repeats_a_refused_read_until_its_timeout():
    event_loop, attempt_times = asyncio.get_running_loop(), []

    async def refuse_request(*arguments):
        attempt_times.append(event_loop.time())
        raise ApiError(429, "too_many_requests", "repeat the request after Retry-After seconds", 1)

    async with ApiClient(["http://127.0.0.1:1"], "credential", timeout_seconds=30) as client:
        client._open_response = refuse_request
        with pytest.raises(ApiError, match="Retry-After") as refusal:
            await client.get("/v1/couplings")
    assert refusal.value.status == 429 and 28 <= attempt_times[-1] - attempt_times[0] <= 30
    assert all(1 <= later - earlier <= 2 for earlier, later in pairwise(attempt_times))


@use_virtual_time
async def test_read_limit_falls_while_grants_are_slow_and_recovers():
    control, counts = ReadAdmission(), {"active": 0, "refused": 0}

    async def read_repeatedly():
        while True:
            try:
                async with control.admit_request(Priority.READ):
                    counts["active"] += 1
                    await asyncio.sleep(0.02)
                    counts["active"] -= 1
            except ApiError:
                counts["refused"] += 1

    control.read_limit = admission.MAX_READ_COUNT  # As after an earlier burst of cheap reads.
    tasks = [asyncio.create_task(job()) for job in (control.run, *[read_repeatedly] * 100)]
    for _ in range(200):
        control.record_latency(LEASE_GRANT, 0.2)
        await asyncio.sleep(0.01)
    assert counts["active"] <= admission.MIN_READ_COUNT and counts["refused"]
    await asyncio.sleep(5)
    assert control.read_limit >= 100
    for task in tasks:
        task.cancel()


@use_virtual_time
async def test_read_limit_is_restored_when_a_burst_has_ended():
    control, limits = ReadAdmission(), []
    task = asyncio.create_task(control.run())
    reads = asyncio.gather(
        *(control.share_read(Priority.READ, str(x), lambda: asyncio.sleep(0.1)) for x in range(30))
    )
    for _ in range(200):
        control.record_latency(LEASE_GRANT, 0.2)
        limits.append(await asyncio.sleep(0.01, control.read_limit))
    await reads
    task.cancel()
    assert (min(limits), limits[-1]) == (admission.MIN_READ_COUNT, admission.INITIAL_READ_COUNT)


@use_virtual_time
async def test_read_that_joins_another_waits_its_own_time(monkeypatch):
    monkeypatch.setattr(admission, "LONG_QUEUE_LENGTH", 0)
    control, get_time = ReadAdmission(), asyncio.get_running_loop().time
    control.read_limit = 1

    async def read_later(delay_seconds):
        await asyncio.sleep(delay_seconds)
        start_time = get_time()
        try:
            return await control.share_read(Priority.READ, "url", lambda: asyncio.sleep(0, b"map"))
        except ApiError as error:
            return error.status, round(get_time() - start_time, 3)

    async with control.admit_request(Priority.READ):
        reads = asyncio.gather(*map(read_later, (0, 0.03, 0.39)))
        await asyncio.sleep(0.45)
    assert await reads == [(429, 0.4), (429, 0.4), b"map"]


@use_virtual_time
async def test_operator_is_admitted_before_waiting_readers():
    control, admitted = ReadAdmission(), []
    control.read_limit = 1

    async def read_once(priority):
        async with control.admit_request(priority):
            admitted.append(priority)
            await asyncio.sleep(0.01)

    await asyncio.gather(*map(read_once, [Priority.READ] * 5 + [Priority.OPERATOR_READ]))
    assert admitted.index(Priority.OPERATOR_READ) == 1


@use_virtual_time
async def test_operator_reads_are_admitted_in_their_order():
    control, admitted = ReadAdmission(), []
    control.read_limit = 1

    async def read_once(index):
        async with control.admit_request(Priority.OPERATOR_READ):
            admitted.append(index)
            await asyncio.sleep(0.01)

    await asyncio.gather(*map(read_once, range(5)))
    assert admitted == list(range(5))


@use_virtual_time
async def test_reads_share_only_a_result_that_is_computed_after_they_arrive():
    control, start_times = ReadAdmission(), []
    control.read_limit = 1

    async def read_body():
        start_times.append(start_time := asyncio.get_running_loop().time())
        await asyncio.sleep(0.1)
        return start_time

    async def read_later(delay_seconds):
        await asyncio.sleep(delay_seconds)
        arrival_time = asyncio.get_running_loop().time()
        assert await control.share_read(Priority.READ, "/v1/loop?id=a", read_body) >= arrival_time

    await asyncio.gather(*(read_later(0.013 * index) for index in range(20)))
    assert len(start_times) == 4


@use_virtual_time
async def test_few_readers_are_not_refused_during_an_election():
    control, election = ReadAdmission(), asyncio.create_task(asyncio.sleep(2, b"map"))
    reads = [control.share_read(Priority.READ, f"/v1/loop?id={x}", lambda: election) for x in range(30)]
    assert await asyncio.gather(*reads) == [b"map"] * 30


@use_virtual_time
async def test_long_scans_do_not_block_short_reads():
    control = ReadAdmission()
    control.read_limit = admission.MIN_READ_COUNT
    scans = asyncio.gather(*(control.share_read(Priority.READ, x, lambda: asyncio.sleep(60)) for x in "abc"))
    await asyncio.sleep(0.1)
    assert await control.share_read(Priority.READ, "d", lambda: asyncio.sleep(0, b"map")) == b"map"
    assert not scans.done()
    await scans


@use_virtual_time
async def test_cancelled_waiter_returns_its_slot():
    control = ReadAdmission()
    control.read_limit = 1

    async def read_once():
        async with control.admit_request(Priority.READ):
            pass

    async with control.admit_request(Priority.READ):
        waiting = asyncio.create_task(read_once())
        await asyncio.sleep(0.1)
    waiting.cancel()
    await asyncio.wait([waiting])
    assert waiting.cancelled()
    await read_once()


@pytest.mark.parametrize(("node_count", "slowdown"), [(1, 1), (24, 4)])
async def test_connections_are_accepted_in_bursts_at_a_limited_rate(monkeypatch, node_count, slowdown):
    if node_count > 1:  # With one node, the cluster's rate limit would mask the worker's own.
        monkeypatch.setattr(listener, "FULL_RATE_HANDSHAKE_COUNT", listener.BURST_HANDSHAKE_COUNT)
    event_loop, accepted_times = asyncio.get_running_loop(), []

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            accepted_times.append(event_loop.time())
            transport.close()

    async with AsyncExitStack() as resources:
        server = resources.enter_context(*listener.open_listeners("127.0.0.1", 0))
        for _ in range(60):
            resources.enter_context(socket.create_connection(server.getsockname()))
        started_at = event_loop.time()
        task = asyncio.create_task(
            listener.accept_connections(server, RecordingProtocol, None, count_nodes=lambda: node_count)
        )
        for _ in range(4):
            await asyncio.sleep(0)
        first_turn_count = len(accepted_times)
        await wait_until(lambda: len(accepted_times) == 60)
        task.cancel()
        await asyncio.wait([task])
    assert first_turn_count >= listener.BURST_HANDSHAKE_COUNT
    assert accepted_times[-1] - started_at > 45 * slowdown / listener.HANDSHAKES_PER_SECOND


@pytest.mark.parametrize(
    ("old_count", "expected_count"), [(100, 100), (300, listener.MAX_SHORT_QUEUE_LENGTH)]
)
async def test_only_a_long_queue_loses_the_connections_that_waited_too_long(
    monkeypatch, old_count, expected_count
):
    monkeypatch.setattr(listener, "MAX_QUEUE_SECONDS", 1.0)
    accepted_addresses = []

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            accepted_addresses.append(transport.get_extra_info("peername"))
            transport.close()

    async with AsyncExitStack() as resources:
        server = resources.enter_context(*listener.open_listeners("127.0.0.1", 0))
        for _ in range(old_count):
            resources.enter_context(socket.create_connection(server.getsockname()))
        await asyncio.sleep(1.1)
        new_address = resources.enter_context(socket.create_connection(server.getsockname())).getsockname()
        task = asyncio.create_task(listener.accept_connections(server, RecordingProtocol, None))
        await wait_until(lambda: new_address in accepted_addresses)
        task.cancel()
        await asyncio.wait([task])
    assert len(accepted_addresses) == expected_count + 1


async def test_refused_export_goes_to_another_node(server, store, tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "PROBE_STAGGER_SECONDS", 10)
    monkeypatch.setattr(client_module, "HEDGE_SECONDS", 60)
    async with serve_api(tmp_path / "other", store, node_name="other") as other, AsyncExitStack() as slots:
        await occupy_slots(server, slots, monkeypatch)
        credential = create_credential(Role.READER)
        async with ApiClient([server.url, other.url], credential, timeout_seconds=5) as client:
            assert b"".join([chunk async for chunk in client.stream_body("/v1/export")])


async def test_stalled_export_ends_only_when_the_slots_are_taken(server, monkeypatch):
    async def generate_chunks(*_, **__):
        while True:
            yield bytes(2**20)

    monkeypatch.setattr(export, "encode_live_map", generate_chunks)
    monkeypatch.setattr(stalled_exports, "STALL_SECONDS", 0.1)
    control = server.services.admission
    async with (
        aiohttp.ClientSession(server.url, headers=create_headers(Role.READER)) as session,
        session.get("/v1/export"),
        AsyncExitStack() as slots,
    ):
        await asyncio.sleep(1)
        assert control._export_count == 1
        for _ in range(admission.MAX_EXPORT_COUNT - 1):
            await slots.enter_async_context(control.admit_request(Priority.EXPORT))
        await wait_until(lambda: control._export_count < admission.MAX_EXPORT_COUNT)
