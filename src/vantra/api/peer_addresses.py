"""Gives a worker's clients the addresses of the other nodes: the configured ones and those that joined."""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from vantra.api.peer_client import PeerClient
from vantra.api.stop_forwarder import StopForwarder
from vantra.coordinator.node import Coordinator
from vantra.files import read_replaceable_file, write_atomically

logger = logging.getLogger(__name__)


class PeerAddresses:
    """The file at `cache_path` lets a worker that starts without a quorum forward stops to joined nodes."""

    def __init__(
        self,
        coordinator: Coordinator,
        client: PeerClient,
        forwarder: StopForwarder,
        configured_urls: Mapping[str, str],
        own_url: str,
        cache_path: Path,
    ) -> None:
        self._coordinator = coordinator
        self._client = client
        self._forwarder = forwarder
        self._configured_urls = configured_urls
        self._forwarded_urls = forwarder.peer_urls  # The configured ones, which need no names.
        self._own_url = own_url
        self._cache_path = cache_path
        self._joined_urls: dict[str, str] = {}
        self._set_joined_urls(self._read_cache())
        coordinator.nodes.add_listener(self._apply_registry)

    def _read_cache(self) -> dict[str, str]:
        try:
            return msgspec.json.decode(read_replaceable_file(self._cache_path), type=dict[str, str])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return {}

    def _apply_registry(self) -> None:
        if (joined_urls := self._coordinator.nodes.joined_urls) != self._joined_urls:
            self._set_joined_urls(joined_urls)
            try:
                write_atomically(self._cache_path, msgspec.json.encode(joined_urls))
            except OSError as error:
                logger.warning("Cannot write %s: %s", self._cache_path, error)

    def _set_joined_urls(self, joined_urls: dict[str, str]) -> None:
        self._joined_urls = joined_urls
        urls = dict(self._configured_urls)
        for name in sorted(joined_urls.keys() - {self._client.node_name, *urls}):
            urls[name] = joined_urls[name]
        self._client.set_peer_urls(urls)
        self._forwarder.set_peer_urls(dict.fromkeys([*self._forwarded_urls, *urls.values()]))
        self._coordinator.router.set_endpoints(urls | {self._client.node_name: self._own_url})
        self._coordinator.peers.refresh_node_names()
