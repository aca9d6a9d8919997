"""The `Store` contract on etcd 3.4.23 or newer, through its JSON gateway.

Reads of the current revision go through the Raft log. etcd's usual method, ReadIndex, can return stale data
after a pause while any member is older than 3.4.42, 3.5.28 or 3.6.9 (etcd issue 20418).
"""

import asyncio
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import TypeVar

import aiohttp
import msgspec

from vantra.store.etcd_gateway import (
    REQUEST_TIMEOUT_SECONDS,
    EtcdGateway,
    HeaderReply,
    NotProposedError,
    decode_reply,
    iterate_lines,
)
from vantra.store.etcd_selector import RETRY_SECONDS, EndpointSelector, RequestAbortedError
from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Change,
    CompactedError,
    Compare,
    Delete,
    Entry,
    FutureRevisionError,
    Page,
    Put,
    StoreAccessError,
    StoreUnavailableError,
)
from vantra.store.limits import validate_transaction
from vantra.store.traffic import CURRENT_TRAFFIC_CLASS, TrafficClass

DEFAULT_NAMESPACE = "vantra/"
DEFAULT_PROGRESS_SECONDS = 600.0  # etcd's default interval between progress notifications.
FAILOVER_TIMEOUT_SECONDS = 4.0
# A first attempt times out early, because Raft may drop a proposal silently. A retry allows a large read.
RETRY_TIMEOUT_SECONDS = 20.0
MAX_CONCURRENT_REQUESTS = 64
MAX_RANGE_KEYS = 4096
# etcd logs a transaction that has a write in either branch. This key never exists, so the revision does not
# advance, and a full store accepts the transaction.
_UNUSED_KEY_SUFFIX = b"\xff"


class _KeyValue(msgspec.Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""
    version: int = 0  # The number of writes since the key was created; 0 in a deletion.


class _RangeResult(msgspec.Struct):
    kvs: tuple[_KeyValue, ...] = ()
    more: bool = False


class _RangeOperation(msgspec.Struct):
    response_range: _RangeResult


class _BatchReply(HeaderReply):
    responses: list[_RangeOperation]


class _CommitReply(HeaderReply):
    succeeded: bool = False


class _Event(msgspec.Struct, gc=False):
    kv: _KeyValue
    type: str = "PUT"


class _WatchResult(HeaderReply):
    created: bool = False
    canceled: bool = False
    compact_revision: int = 0
    events: tuple[_Event, ...] = ()


class _WatchLine(msgspec.Struct):
    result: _WatchResult | None = None  # Absent from the error line that ends a stream.


_Reply = TypeVar("_Reply", bound=HeaderReply)


def _has_version_gap(previous_events: Sequence[_Event], events: Sequence[_Event]) -> bool:
    """Detect the events that old members drop when they compact past a blocked watch (etcd issue 17529).

    Detection is certain for a prefix with a key that every transaction writes, as the map's has.
    """
    versions = {event.kv.key: event.kv.version for event in previous_events}
    return any(event.kv.version > versions.pop(event.kv.key, event.kv.version) + 1 for event in events)


class EtcdStore:
    """Implements `Store` under the key prefix `namespace`.

    Uses `endpoints[0]` whenever it has a quorum and is not slow. `progress_seconds` is the members' interval
    between progress notifications; a watch that is silent for three intervals reconnects.
    With `on_other_cluster`, a reply with another cluster id than the first is refused, and calls it.
    With `load_cluster_id`, every reply needs the id that it returns before the first request.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        ssl_context: ssl.SSLContext | None = None,
        *,
        namespace: str = DEFAULT_NAMESPACE,
        progress_seconds: float = DEFAULT_PROGRESS_SECONDS,
        on_other_cluster: Callable[[], None] | None = None,
        load_cluster_id: Callable[[], Awaitable[int]] | None = None,
    ) -> None:
        if not namespace:
            raise ValueError("namespace must not be empty")
        self._endpoints, self._ssl_context = endpoints, ssl_context
        self._namespace = namespace.encode()
        self._null_write = {"request_delete_range": {"key": self._namespace + _UNUSED_KEY_SUFFIX}}
        self._progress_seconds = progress_seconds
        self._load_cluster_id = load_cluster_id
        # By traffic class, and by whether they are for reads. No request waits behind one of another pool.
        self._pools = {
            (traffic_class, is_read): (EtcdGateway(ssl_context), asyncio.Semaphore(MAX_CONCURRENT_REQUESTS))
            for traffic_class in TrafficClass
            for is_read in (False, True)
        }
        self._gateway, _ = self._pools[TrafficClass.DEFAULT, True]  # For watches.
        probe_gateway, _ = self._pools[TrafficClass.CONTROL, True]
        self._selector = EndpointSelector(
            probe_gateway, endpoints, self._namespace, on_other_cluster, load_cluster_id
        )

    def get_access_error(self) -> StoreAccessError | None:
        """Return the error that a request would raise if etcd refuses access, without a request."""
        return self._selector.get_access_error()

    async def probe_preferred_member(self) -> None:
        """Raise `StoreError` unless `endpoints[0]` is a voter that has caught up with a quorum."""
        await self._selector.probe_first_endpoint()

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        return (await self.get_many([key], revision=revision))[0]

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        entries: list[Entry | None] = []
        for offset in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
            batch = keys[offset : offset + MAX_TRANSACTION_OPERATIONS]
            results, revision = await self._read_ranges(
                [{"key": self._encode_key(x)} for x in batch], revision
            )
            entries += (self._decode_entry(result.kvs[0]) if result.kvs else None for result in results)
        return entries

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        entries: list[Entry] = []
        while True:
            request = {
                "key": self._encode_key(max(prefix, start_after + "\0")),
                "range_end": self._encode_range_end(prefix),
                "limit": limit or MAX_RANGE_KEYS,
            }
            [result], revision = await self._read_ranges([request], revision)
            entries += map(self._decode_entry, result.kvs)
            if not result.more or len(entries) == limit:
                return Page(entries, revision, result.more)
            start_after = entries[-1].key

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, operations)
        request = {
            "compare": [
                {"key": self._encode_key(compare.key), "target": "MOD", "mod_revision": compare.revision}
                for compare in compares
            ],
            "success": [self._encode_operation(operation) for operation in operations],
            "failure": [] if operations else [self._null_write],
        }
        reply = await self._send_request("kv/txn", request, _CommitReply, is_idempotent=not operations)
        return reply.header.revision if reply.succeeded else None

    async def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        while True:
            with suppress(StoreUnavailableError, aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with aclosing(self._stream_results(prefix, after_revision)) as results:
                    previous_events: Sequence[_Event] = ()
                    async for result in results:
                        if result.compact_revision:
                            raise CompactedError(f"changes after revision {after_revision} were compacted")
                        if result.canceled or _has_version_gap(previous_events, result.events):
                            break
                        previous_events = result.events or previous_events
                        if not result.events and not result.created:
                            after_revision = max(after_revision, result.header.revision)
                        changes = [
                            self._decode_change(event)
                            for event in result.events
                            if event.kv.mod_revision > after_revision
                        ]
                        if changes:
                            after_revision = changes[-1].revision
                            yield changes
            await asyncio.sleep(RETRY_SECONDS)

    def open_members(self) -> list["EtcdStore"]:
        namespace, load_cluster_id = self._namespace.decode(), self._load_cluster_id
        return [
            EtcdStore([x], self._ssl_context, namespace=namespace, load_cluster_id=load_cluster_id)
            for x in self._endpoints
        ]

    async def compact(self, revision: int) -> None:
        try:
            await self._send_request("kv/compaction", {"revision": revision}, HeaderReply)
        except FutureRevisionError:
            raise
        except CompactedError:
            return

    async def close(self) -> None:
        await self._selector.close()
        for gateway, _ in self._pools.values():
            await gateway.close()

    async def _read_ranges(
        self, ranges: Sequence[Mapping[str, object]], revision: int
    ) -> tuple[list[_RangeResult], int]:
        """Return the results and their revision."""
        request = {
            "success": [{"request_range": {**item, "revision": revision}} for item in ranges],
            # A past revision is immutable, so it needs no log entry.
            "failure": [] if revision else [self._null_write],
        }
        reply = await self._send_request("kv/txn", request, _BatchReply)
        return [response.response_range for response in reply.responses], revision or reply.header.revision

    async def _send_request(
        self, method: str, request: object, reply_type: type[_Reply], *, is_idempotent: bool = True
    ) -> _Reply:
        loop, router = asyncio.get_running_loop(), self._selector.router
        deadline = loop.time() + FAILOVER_TIMEOUT_SECONDS
        timeout_seconds = REQUEST_TIMEOUT_SECONDS
        gateway, slots = self._pools[CURRENT_TRAFFIC_CLASS.get(), is_idempotent]
        async with slots:
            while True:
                endpoint = router.choose_endpoint(await self._selector.get_endpoint(deadline))
                minimum_revision, sent_at = self._selector.highest_revision, loop.time()
                is_slow = partial(self._selector.is_store_slow, endpoint, sent_at)
                try:
                    async with self._selector.abort_on_change(endpoint, is_idempotent=is_idempotent):
                        with router.track_request(endpoint):
                            reply = await gateway.send_request(
                                endpoint, method, request, reply_type, timeout_seconds, is_slow
                            )
                    self._selector.record_header(endpoint, reply.header, minimum_revision)
                    self._selector.record_answer(endpoint, sent_at)
                    return reply
                except RequestAbortedError:
                    if loop.time() >= deadline or not is_idempotent:
                        raise
                except StoreUnavailableError as error:
                    self._selector.report_failure(endpoint, error)
                    if loop.time() >= deadline or not (is_idempotent or isinstance(error, NotProposedError)):
                        raise
                    if is_idempotent:
                        timeout_seconds = RETRY_TIMEOUT_SECONDS
                    await asyncio.sleep(RETRY_SECONDS)

    async def _stream_results(self, prefix: str, after_revision: int) -> AsyncGenerator[_WatchResult, None]:
        # A watch that starts exactly at the compacted revision loses that revision's deletions (etcd issue
        # 18089). Starting at `after_revision`, which the caller has already seen, avoids that case.
        request = {
            "key": self._encode_key(prefix),
            "range_end": self._encode_range_end(prefix),
            "start_revision": max(1, after_revision),
            "progress_notify": True,
        }
        deadline = asyncio.get_running_loop().time() + FAILOVER_TIMEOUT_SECONDS
        endpoint = await self._selector.get_endpoint(deadline)
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            response = await self._gateway.open_response(
                endpoint, "watch", {"create_request": request}, 3 * self._progress_seconds
            )
        self._selector.change_callbacks.add(response.close)
        try:
            if not self._selector.is_selected(endpoint):
                return
            async for line in iterate_lines(response):
                result = decode_reply(line, _WatchLine).result
                if result is None:
                    return
                self._selector.check_cluster_id(endpoint, result.header)
                self._selector.highest_revision = max(self._selector.highest_revision, result.header.revision)
                yield result
        finally:
            self._selector.change_callbacks.discard(response.close)
            response.close()

    def _encode_key(self, key: str) -> bytes:
        return self._namespace + key.encode()

    def _encode_range_end(self, prefix: str) -> bytes:
        key = self._encode_key(prefix)
        return key[:-1] + bytes([key[-1] + 1])  # UTF-8 never contains 0xff.

    def _encode_operation(self, operation: Put | Delete) -> object:
        key = self._encode_key(operation.key)
        if isinstance(operation, Put):
            return {"request_put": {"key": key, "value": operation.value}}
        if operation.is_prefix:
            return {"request_delete_range": {"key": key, "range_end": self._encode_range_end(operation.key)}}
        return {"request_delete_range": {"key": key}}

    def _decode_entry(self, item: _KeyValue) -> Entry:
        return Entry(item.key.removeprefix(self._namespace).decode(), item.value, item.mod_revision)

    def _decode_change(self, event: _Event) -> Change:
        entry = self._decode_entry(event.kv)
        return Change(entry.key, None if event.type == "DELETE" else entry.value, entry.revision)
