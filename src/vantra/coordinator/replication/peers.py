"""Requests to the other nodes, and the order in which the nodes are responsible for a key."""

import asyncio
import functools
import hashlib
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextlib import suppress
from typing import Any, Generic, Protocol, TypeVar

import msgspec

from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.interface import StoreUnavailableError

logger = logging.getLogger(__name__)

# A node that failed a request is avoided for this many quorum timeouts.
BACKOFF_QUORUM_TIMEOUTS = 10
# A key is ranked for its analysis, its read and its write, within seconds.
RANKING_CACHE_SIZE = 2048

Request = TypeVar("Request")
Response = TypeVar("Response")


def expire_timeouts(timeouts: Iterable[asyncio.Timeout]) -> None:
    for timeout in timeouts:
        if not timeout.expired():
            timeout.reschedule(asyncio.get_running_loop().time())


@functools.lru_cache(maxsize=RANKING_CACHE_SIZE)
def _rank_nodes(node_names: tuple[str, ...], key: str) -> tuple[str, ...]:
    return tuple(sorted(node_names, key=lambda name: hashlib.sha256(f"{name}/{key}".encode()).digest()))


class PeerTransport(Protocol):
    node_name: str
    peer_names: list[str]  # The other nodes: the configured ones, and those that have joined.

    async def send_request(self, node_name: str, method_name: str, data: bytes) -> bytes:
        """Return the result of `Peers.handle_request` on that node, or raise `StoreUnavailableError`."""


class SingleNodeTransport:
    def __init__(self, node_name: str) -> None:
        self.node_name = node_name
        self.peer_names: list[str] = []

    async def send_request(self, node_name: str, method_name: str, data: bytes) -> bytes:
        raise StoreUnavailableError(f"node {node_name!r} is not configured")


class PeerMethod(Generic[Request, Response]):
    """An idempotent operation. Its timeout is `timeout_factor` quorum timeouts."""

    def __init__(
        self, name: str, request_type: type[Request], response_type: type[Response], timeout_factor: float
    ) -> None:
        self.name = name
        self.timeout_factor = timeout_factor
        self.decode_request = msgspec.msgpack.Decoder(request_type).decode
        self.decode_response = msgspec.msgpack.Decoder(response_type).decode


class Peers(Observable[[]]):
    """Listeners are called when `node_names`, `live_names` or `draining_names` changes."""

    def __init__(self, transport: PeerTransport, timing: CoordinatorTiming) -> None:
        super().__init__()
        self.node_name = transport.node_name
        self.node_names = sorted({transport.node_name, *transport.peer_names})
        self.live_names = set(self.node_names)
        self.draining_names: set[str] = set()  # They answer requests, and get no new work or copies.
        self._transport = transport
        self._timing = timing
        self._handlers: dict[str, tuple[PeerMethod[Any, Any], Callable[[Any], Awaitable[Any]]]] = {}
        self._backoff_ends: dict[str, float] = {}  # By node, in event-loop time.
        self._timeouts: dict[str, dict[asyncio.Timeout, None]] = defaultdict(dict)  # Of pending requests.

    def register_handler(
        self, method: PeerMethod[Request, Response], handler: Callable[[Request], Awaitable[Response]]
    ) -> None:
        self._handlers[method.name] = (method, handler)

    def refresh_node_names(self) -> None:
        """Apply a change of the transport's `peer_names`."""
        self.node_names = sorted({self.node_name, *self._transport.peer_names})
        self._notify_listeners()

    def set_live_names(self, names: Collection[str]) -> None:
        """Record which nodes have a heartbeat. Pending requests to a node that has lost it fail at once."""
        previous, self.live_names = self.live_names, {self.node_name, *names}
        for name in self.live_names - previous:
            self._backoff_ends.pop(name, None)
        for name in sorted(previous - self.live_names):
            expire_timeouts(self._timeouts[name])
        self._notify_listeners()

    def set_draining_names(self, names: Collection[str]) -> None:
        if set(names) != self.draining_names:
            self.draining_names = set(names)
            self._notify_listeners()

    def is_available(self, node_name: str) -> bool:
        return self.is_reachable(node_name) and node_name not in self.draining_names

    def is_reachable(self, node_name: str) -> bool:
        return node_name in self.live_names and not self._is_backing_off(node_name)

    def rank_nodes(self, key: str) -> list[str]:
        """Return all nodes by rendezvous hashing, so that a node's failure moves only its own keys."""
        return list(_rank_nodes(tuple(self.node_names), key))

    def rank_available_nodes(self, key: str) -> list[str]:
        """The result always contains this node. It is the last if it drains."""
        names = list(filter(self.is_available, self.rank_nodes(key)))
        return names if self.node_name in names else [*names, self.node_name]

    async def call_method(
        self, node_name: str, method: PeerMethod[Request, Response], request: Request
    ) -> Response:
        """Raises `StoreError`. The method may then still have run."""
        if node_name == self.node_name:
            response: Response = await self._handlers[method.name][1](request)
            return response
        if node_name not in self.live_names and self._is_backing_off(node_name):
            raise StoreUnavailableError(f"node {node_name!r} has failed")
        quorum_seconds = self._timing.quorum_timeout_seconds
        timeout = asyncio.timeout(method.timeout_factor * quorum_seconds)
        try:
            async with timeout:
                self._timeouts[node_name][timeout] = None
                data = await self._transport.send_request(
                    node_name, method.name, msgspec.msgpack.encode(request)
                )
            response = method.decode_response(data)
        except (StoreUnavailableError, TimeoutError, msgspec.DecodeError) as error:
            if self.is_reachable(node_name):
                logger.warning("Node %s failed the request %s: %r", node_name, method.name, error)
            backoff_seconds = BACKOFF_QUORUM_TIMEOUTS * quorum_seconds
            self._backoff_ends[node_name] = asyncio.get_running_loop().time() + backoff_seconds
            raise StoreUnavailableError(f"node {node_name!r} failed {method.name}: {error!r}") from error
        finally:
            self._timeouts[node_name].pop(timeout, None)
        return response

    async def query_peers(self, method: PeerMethod[Request, Response], request: Request) -> list[Response]:
        """Return the answers that other nodes give in time. A node that gives none keeps its availability."""
        responses, data = [], msgspec.msgpack.encode(request)

        async def query_peer(node_name: str) -> None:
            with suppress(StoreUnavailableError, TimeoutError, msgspec.DecodeError):
                async with asyncio.timeout(method.timeout_factor * self._timing.quorum_timeout_seconds):
                    response = await self._transport.send_request(node_name, method.name, data)
                responses.append(method.decode_response(response))

        await asyncio.gather(*map(query_peer, self._transport.peer_names))
        return responses

    async def handle_request(self, method_name: str, data: bytes) -> bytes:
        """Raises `LookupError` for an unknown method, `ValueError` for invalid `data`, and `StoreError`."""
        if method_name not in self._handlers:
            raise LookupError(f"method={method_name!r} is not one of {sorted(self._handlers)}")
        method, handler = self._handlers[method_name]
        try:
            request = method.decode_request(data)
        except msgspec.DecodeError as error:
            raise ValueError(f"invalid body for method={method_name!r}: {error}") from None
        return msgspec.msgpack.encode(await handler(request))

    def _is_backing_off(self, node_name: str) -> bool:
        return asyncio.get_running_loop().time() < self._backoff_ends.get(node_name, -math.inf)
