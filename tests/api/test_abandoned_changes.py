"""A change that waited in a paused node's socket does not take effect after its client has given up."""

import json
import socket

from tests.api.harness import create_credential, serve_api, wait_until
from tests.api.test_failover import create_partitioned_store
from vantra.api.credentials import Role


def send_and_close(server, route, body):
    """The server shares this thread, so it is paused until the connection is closed."""
    data = json.dumps(body)
    headers = f"Host: a\r\nAuthorization: Bearer {create_credential(Role.OPERATOR)}\r\n"
    with socket.create_connection(("127.0.0.1", server.settings.port)) as connection:
        connection.sendall(f"{route} HTTP/1.1\r\n{headers}Content-Length: {len(data)}\r\n\r\n{data}".encode())


async def test_abandoned_stop_takes_effect_but_its_abandoned_release_does_not(server, caplog):
    caplog.set_level("INFO")
    send_and_close(server, "POST /v1/stops", {"id": "first"})
    await wait_until(lambda: server.operator.get("/v1/stops"))
    send_and_close(server, "POST /v1/stops/release", {"id": "first"})
    await wait_until(lambda: "/v1/stops/release" in caplog.text)
    assert [x["stop"]["id"] for x in await server.operator.get("/v1/stops")] == ["first"]


async def test_abandoned_stop_without_a_quorum_takes_effect_unless_it_was_released(
    server, store, tmp_path, caplog
):
    await server.operator.post("/v1/stops", {"id": "released"})
    await server.operator.post("/v1/stops/release", {"id": "released"})
    caplog.set_level("INFO")
    caplog.clear()
    async with serve_api(tmp_path, create_partitioned_store(store), wait_for_ready=False) as isolated:
        for stop_id in ("released", "new"):
            send_and_close(isolated, "POST /v1/stops", {"id": stop_id})
        await wait_until(lambda: caplog.messages.count("POST /v1/stops") == 2)
        isolated.services.store.is_connected.set()
        stops = isolated.services.coordinator.stops
        await wait_until(lambda: not any(x.is_partial for x in stops.list_local_statuses()))
    assert [x["stop"]["id"] for x in await server.operator.get("/v1/stops")] == ["new"]
