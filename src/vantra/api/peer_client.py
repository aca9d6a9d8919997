"""Sends a coordinator's requests to the API ports of the other nodes."""

import io
from collections.abc import Mapping

import aiohttp

from vantra.agent.endpoints import create_ssl_context
from vantra.store.interface import StoreUnavailableError

PEER_PATH = "/v1/peer"
PEER_MEDIA_TYPE = "application/msgpack"
KEEPALIVE_SECONDS = 240.0  # Below the idle timeouts of the server and of common firewalls.


class PeerClient:
    """Implements `PeerTransport`."""

    def __init__(
        self, node_name: str, peer_urls: Mapping[str, str], credential: str, ca_file: str | None
    ) -> None:
        self.node_name = node_name
        self.set_peer_urls(peer_urls)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=create_ssl_context(ca_file) or True, limit=0, keepalive_timeout=KEEPALIVE_SECONDS
            ),
            headers={"Authorization": f"Bearer {credential}", "Content-Type": PEER_MEDIA_TYPE},
            timeout=aiohttp.ClientTimeout(),
        )

    def set_peer_urls(self, peer_urls: Mapping[str, str]) -> None:
        self.peer_names = list(peer_urls)
        self._urls = peer_urls

    async def send_request(self, node_name: str, method_name: str, data: bytes) -> bytes:
        if node_name not in self._urls:
            raise StoreUnavailableError(f"node {node_name!r} has no known address")
        url = self._urls[node_name] + PEER_PATH
        try:
            async with self._session.post(
                url,
                params={"method": method_name},
                data=io.BytesIO(data) if len(data) > 2**20 else data,
                allow_redirects=False,
            ) as response:
                body = await response.read()
        except aiohttp.ClientError as error:
            raise StoreUnavailableError(f"{url}: {str(error) or type(error).__name__}") from error
        if response.status != 200:
            raise StoreUnavailableError(f"{url} answered {response.status}: {body[:200]!r}")
        return body

    async def close(self) -> None:
        await self._session.close()
