"""Sends emergency stops directly to the other nodes, which may be cut off from the store."""

import asyncio
import logging
from collections.abc import Sequence

from vantra.api.client import ApiClient
from vantra.api.errors import ApiError
from vantra.api.schemas import ForwardedStop
from vantra.coordinator.tasks import RequestTasks

logger = logging.getLogger(__name__)

FORWARD_PATH = "/v1/stops/forward"
FORWARD_TIMEOUT_SECONDS = 8.0


class StopForwarder:
    def __init__(self, peer_urls: Sequence[str], credential: str, ca_file: str | None) -> None:
        self.peer_urls = list(peer_urls)
        self._clients = {
            url: ApiClient([url], credential, ca_file, timeout_seconds=FORWARD_TIMEOUT_SECONDS)
            for url in peer_urls
        }
        self._tasks = RequestTasks()

    def start_forwarding(self, stop: ForwardedStop) -> tuple[asyncio.Task[None], list[str]]:
        """Return the background task, and a list of peer URLs from which it removes those that accept."""
        unreached_urls = list(self._clients)

        async def send_to_peer(url: str) -> None:
            try:
                await self._clients[url].post(FORWARD_PATH, stop)
                unreached_urls.remove(url)
            except ApiError as error:
                logger.warning("Cannot forward an emergency stop: %s", error, extra={"stop_id": stop.id})

        async def send_to_peers() -> None:
            await asyncio.gather(*map(send_to_peer, self._clients))

        return self._tasks.start_task(send_to_peers()), unreached_urls

    async def close(self) -> None:
        await self._tasks.close()
        for client in self._clients.values():
            await client.close()
