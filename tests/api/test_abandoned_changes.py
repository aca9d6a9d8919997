"""A change that waited in a paused node's socket does not take effect after its client has given up."""

import json
import socket

from tests.api.harness import create_credential, wait_until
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
