"""The sidecar's key reaches no log (X5)."""

import asyncio
from urllib.parse import urlsplit

from tests.agent.sidecar_harness import write_configuration
from vantra.agent.sidecar.server import Sidecar


async def test_malformed_header_is_logged_without_the_key(live, caplog):
    sidecar = Sidecar(write_configuration(live))
    async with sidecar.serve_api() as url:
        api_key = sidecar.api_key_path.read_text()
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        writer.write(
            f"GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\r\n\r\n".encode()
        )
        status_line = await reader.readline()
        writer.close()
    assert b" 400 " in status_line
    assert api_key not in caplog.text
