"""Sends emergency stops directly to the other nodes, which may be cut off from the store."""

import asyncio
import logging
from collections.abc import Iterable
from functools import partial

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.api.schemas import ForwardedStop
from vantra.coordinator.tasks import RequestTasks

logger = logging.getLogger(__name__)

FORWARD_PATH = "/v1/stops/forward"
FORWARD_TIMEOUT_SECONDS = 8.0


class StopForwarder:
    def __init__(self, peer_urls: Iterable[str], credential: str, ca_file: str | None) -> None:
        self._create_client = partial(
            ApiClient, credential=credential, ca_file=ca_file, timeout_seconds=FORWARD_TIMEOUT_SECONDS
        )
        self._clients: dict[str, ApiClient] = {}  # Also those of former peers, until `close`.
        self._tasks = RequestTasks()
        self.set_peer_urls(peer_urls)

    def set_peer_urls(self, peer_urls: Iterable[str]) -> None:
        self.peer_urls = list(peer_urls)
        for url in set(self.peer_urls) - self._clients.keys():
            self._clients[url] = self._create_client([url])

    def start_forwarding(self, stop: ForwardedStop) -> tuple[asyncio.Task[None], list[str]]:
        """Return the background task, and a list of peer URLs from which it removes those that accept."""
        peer_urls = list(dict.fromkeys(self.peer_urls))
        unreached_urls = peer_urls.copy()

        async def send_to_peer(url: str) -> None:
            try:
                await self._clients[url].post(FORWARD_PATH, stop)
                unreached_urls.remove(url)
            except ApiError as error:
                logger.warning("Cannot forward an emergency stop: %s", error, extra={"stop_id": stop.id})

        async def send_to_peers() -> None:
            await asyncio.gather(*map(send_to_peer, peer_urls))

        return self._tasks.start_task(send_to_peers()), unreached_urls

    async def close(self) -> None:
        await self._tasks.close()
        for client in self._clients.values():
            await client.close()
