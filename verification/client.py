"""An HTTP client that addresses one node per request, never retries, and logs every request."""

import asyncio
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

import aiohttp
import msgspec

from verification.plant_clock import PlantClock
from verification.records import REQUESTS_FILE, Request, Verdict, append_row

# Longer than an injected pause, so that a resumed node's late responses are checked too.
TIMEOUT_SECONDS = 30
READINESS_TIMEOUT_SECONDS = 1


class RecordingClient:
    """`environment` holds the `VANTRA_` variables of an operator."""

    def __init__(self, environment: Mapping[str, str], clock: PlantClock, directory: Path) -> None:
        self.endpoints = environment["VANTRA_ENDPOINTS"].split(",")
        self.clock = clock
        self.directory = directory
        credential = Path(environment["VANTRA_CREDENTIAL_FILE"]).read_text().strip()
        context = ssl.create_default_context(cafile=environment.get("VANTRA_CA_FILE"))
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=context),
            headers={"Authorization": f"Bearer {credential}"},
            timeout=aiohttp.ClientTimeout(connect=TIMEOUT_SECONDS, sock_read=TIMEOUT_SECONDS),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def record_request(self, node: int, route: str, **arguments: Any) -> Request:
        request = await self.send_request(node, route, **arguments)
        if request.is_successful and "revision" in request.result:
            body, request.result = request.result, None
            rows = [body.get("verdict"), *body.get("incoming", ()), *body.get("outgoing", ())]
            request.revision = body["revision"]
            request.verdicts = msgspec.convert([row for row in rows if row], list[Verdict])
        append_row(self.directory / REQUESTS_FILE, request)
        return request

    async def send_request(self, node: int, route: str, **arguments: Any) -> Request:
        """`route` is a method and a path, such as "GET /v1/pair"."""
        method, path = route.split()
        options: dict[str, Any] = {"params" if method == "GET" else "json": arguments}
        start = self.clock.get_time()
        try:
            async with self._session.request(method, self.endpoints[node] + path, **options) as response:
                status, result = response.status, msgspec.json.decode(await response.read())
        except (aiohttp.ClientError, OSError) as error:
            status, result = 0, type(error).__name__
        return Request(start, self.clock.get_time(), node, route, status, arguments, result=result)

    async def list_ready_nodes(self) -> list[int]:
        async def is_ready(node: int) -> bool:
            try:
                async with asyncio.timeout(READINESS_TIMEOUT_SECONDS):
                    return (await self.send_request(node, "GET /readyz")).is_successful
            except TimeoutError:
                return False

        results = await asyncio.gather(*map(is_ready, range(len(self.endpoints))))
        return [node for node, result in enumerate(results) if result]

    async def download_export(self, node: int, path: Path) -> None:
        async with self._session.get(self.endpoints[node] + "/v1/export", raise_for_status=True) as response:
            with path.open("wb") as file:
                async for chunk in response.content.iter_any():
                    file.write(chunk)
