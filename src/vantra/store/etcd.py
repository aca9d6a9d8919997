"""The `Store` contract on etcd 3.4.23 or newer, through its JSON gateway."""

import asyncio
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing, suppress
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
from vantra.store.etcd_selector import RETRY_SECONDS, EndpointSelector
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
    StoreUnavailableError,
)
from vantra.store.limits import validate_transaction

DEFAULT_NAMESPACE = "vantra/"
DEFAULT_PROGRESS_SECONDS = 600.0  # etcd's default interval between progress notifications.
FAILOVER_TIMEOUT_SECONDS = 4.0
BULK_READ_TIMEOUT_SECONDS = 20.0  # Applies only while the member answers probes.
MAX_CONCURRENT_REQUESTS = 64
MAX_RANGE_KEYS = 4096


class _KeyValue(msgspec.Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _RangeResult(msgspec.Struct):
    kvs: tuple[_KeyValue, ...] = ()


class _RangeReply(HeaderReply):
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


class EtcdStore:
    """Implements `Store` under the key prefix `namespace`.

    Uses `endpoints[0]` whenever it has a quorum. `progress_seconds` is the members' interval between
    progress notifications; a watch that is silent for three intervals reconnects.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        ssl_context: ssl.SSLContext | None = None,
        *,
        namespace: str = DEFAULT_NAMESPACE,
        progress_seconds: float = DEFAULT_PROGRESS_SECONDS,
    ) -> None:
        if not namespace:
            raise ValueError("namespace must not be empty")
        self._namespace = namespace.encode()
        self._progress_seconds = progress_seconds
        self._gateway = EtcdGateway(ssl_context)
        self._selector = EndpointSelector(self._gateway, endpoints, self._namespace)
        self._request_slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def probe_preferred_member(self) -> None:
        """Raise `StoreError` unless `endpoints[0]` is a voter that has caught up with a quorum."""
        await self._selector.probe_first_endpoint()

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        request = {"key": self._encode_key(key), "revision": revision}
        reply = await self._send_request("kv/range", request, _RangeReply)
        return self._decode_entry(reply.kvs[0]) if reply.kvs else None

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        entries: list[Entry | None] = []
        for offset in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
            ranges = [
                {"request_range": {"key": self._encode_key(key), "revision": revision}}
                for key in keys[offset : offset + MAX_TRANSACTION_OPERATIONS]
            ]
            reply = await self._send_request("kv/txn", {"success": ranges}, _BatchReply, is_bulk_read=True)
            revision = revision or reply.header.revision
            for response in reply.responses:
                matches = response.response_range.kvs
                entries.append(self._decode_entry(matches[0]) if matches else None)
        return entries

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        entries: list[Entry] = []
        while True:
            request = {
                "key": self._encode_key(max(prefix, start_after + "\0")),
                "range_end": self._encode_range_end(prefix),
                "limit": min(MAX_RANGE_KEYS, limit - len(entries)) if limit else MAX_RANGE_KEYS,
                "revision": revision,
            }
            reply = await self._send_request("kv/range", request, _RangeReply, is_bulk_read=True)
            revision = revision or reply.header.revision
            entries += map(self._decode_entry, reply.kvs)
            if not reply.more or len(entries) == limit:
                return Page(entries, revision, reply.more)
            start_after = entries[-1].key

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, operations)
        request = {
            "compare": [
                {"key": self._encode_key(compare.key), "target": "MOD", "mod_revision": compare.revision}
                for compare in compares
            ],
            "success": [self._encode_operation(operation) for operation in operations],
        }
        reply = await self._send_request("kv/txn", request, _CommitReply, is_idempotent=not operations)
        return reply.header.revision if reply.succeeded else None

    async def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        while True:
            with suppress(StoreUnavailableError, aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with aclosing(self._stream_results(prefix, after_revision)) as results:
                    async for result in results:
                        if result.compact_revision:
                            raise CompactedError(f"changes after revision {after_revision} were compacted")
                        if result.canceled:
                            break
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

    async def compact(self, revision: int) -> None:
        try:
            await self._send_request("kv/compaction", {"revision": revision}, HeaderReply)
        except FutureRevisionError:
            raise
        except CompactedError:
            return

    async def close(self) -> None:
        await self._selector.close()
        await self._gateway.close()

    async def _send_request(
        self,
        method: str,
        request: object,
        reply_type: type[_Reply],
        *,
        is_idempotent: bool = True,
        is_bulk_read: bool = False,
    ) -> _Reply:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + FAILOVER_TIMEOUT_SECONDS
        timeout_seconds = BULK_READ_TIMEOUT_SECONDS if is_bulk_read else REQUEST_TIMEOUT_SECONDS
        async with self._request_slots:
            while True:
                endpoint = await self._selector.get_endpoint(deadline)
                minimum_revision = self._selector.highest_revision
                try:
                    async with self._selector.abort_on_change(endpoint):
                        reply = await self._gateway.send_request(
                            endpoint, method, request, reply_type, timeout_seconds
                        )
                    self._selector.check_revision(endpoint, reply.header.revision, minimum_revision)
                    return reply
                except StoreUnavailableError as error:
                    self._selector.report_failure(endpoint, error)
                    if loop.time() >= deadline or not (is_idempotent or isinstance(error, NotProposedError)):
                        raise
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
