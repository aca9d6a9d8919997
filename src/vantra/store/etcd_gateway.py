"""Single requests to etcd's JSON gateway, with typed errors."""

import re
import ssl
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec

from vantra.store.etcd_connector import PacedConnector
from vantra.store.etcd_latency import MAX_SLOW_SECONDS, limit_duration
from vantra.store.interface import (
    CompactedError,
    FutureRevisionError,
    StoreAccessError,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)

REQUEST_TIMEOUT_SECONDS = 2.5

# With `hasleader`, a member without a leader refuses requests and ends its watches instead of blocking.
_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}

Reply = TypeVar("Reply")


class NotProposedError(StoreUnavailableError):
    """The request did not reach the Raft log, so it is safe to repeat."""


class AccessDeniedError(NotProposedError, StoreAccessError):
    """One member has refused access. Another may still grant it."""


class ReplyHeader(msgspec.Struct):
    revision: int = 0
    cluster_id: int = 0
    member_id: int = 0
    raft_term: int = 0


class HeaderReply(msgspec.Struct):
    header: ReplyHeader


class MemberStatus(HeaderReply, rename="camel"):
    version: str = ""
    leader: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: tuple[str, ...] = ()

    @property
    def has_space_alarm(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)


_ERROR_TYPES: dict[str, type[StoreError]] = {
    "required revision has been compacted": CompactedError,
    "required revision is a future revision": FutureRevisionError,
    "database space exceeded": StoreFullError,
    "etcdserver: no leader": NotProposedError,
    "etcdserver: too many requests": NotProposedError,
}

# etcd's answers, with status 400, if `auth enable` or `--client-cert-auth` rejects a gateway request.
_ACCESS_ERRORS = {
    "user name is empty": "it has user authentication enabled, and Vantra uses only a client certificate",
    "CommonName of client": "with user authentication, it refuses a client certificate with a common name",
}


def _find_tls_error(error: BaseException | None) -> ssl.SSLError | None:
    """Return the cause of `error` if it is a certificate that either side has refused."""
    while error and not isinstance(error, ssl.SSLError):
        error = error.__cause__
    if isinstance(error, ssl.SSLError) and re.search("CERTIFICATE|UNKNOWN_CA", str(error)):
        return error
    return None


def decode_reply(data: bytes, reply_type: type[Reply]) -> Reply:
    # The gateway encodes 64-bit integers as strings, which need `strict=False`.
    return msgspec.json.decode(data, type=reply_type, strict=False)


async def iterate_lines(response: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    """Yield complete lines of any length; aiohttp's own reader limits the length."""
    fragments: list[bytes] = []
    async for data in response.content.iter_any():
        *line_ends, remainder = data.split(b"\n")
        for line_end in line_ends:
            yield b"".join([*fragments, line_end])
            fragments.clear()
        fragments.append(remainder)


class EtcdGateway:
    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None

    async def send_request(
        self,
        endpoint: str,
        method: str,
        request: object,
        reply_type: type[Reply],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        is_store_slow: Callable[[], bool] | None = None,
    ) -> Reply:
        """Send `request` once. `timeout_seconds` bounds each wait for data, not the whole transfer.

        While `is_store_slow` returns True, the wait for the response continues.
        """
        read_seconds = max(timeout_seconds, MAX_SLOW_SECONDS) if is_store_slow else timeout_seconds
        try:
            async with limit_duration(timeout_seconds, is_store_slow or (lambda: False)):
                response = await self.open_response(endpoint, method, request, read_seconds)
            async with response:
                body = await response.read()
            if response.status == 200:
                return decode_reply(body, reply_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            if tls_error := _find_tls_error(error):
                raise AccessDeniedError(f"TLS with etcd at {endpoint} failed: {tls_error}") from error
            if isinstance(error, aiohttp.ClientConnectorError):
                raise NotProposedError(f"etcd at {endpoint} is unreachable: {error}") from error
            raise StoreUnavailableError(f"etcd at {endpoint} did not answer {method}: {error!r}") from error
        message = body.decode(errors="replace").strip()
        for text, error_type in _ERROR_TYPES.items():
            if text in message:
                raise error_type(f"etcd at {endpoint} refused {method}: {text}")
        for text, reason in _ACCESS_ERRORS.items():
            if text in message:
                raise AccessDeniedError(f"etcd at {endpoint} refused {method}: {reason}")
        is_denied = response.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
        raise (AccessDeniedError if is_denied else StoreUnavailableError)(
            f"etcd at {endpoint} refused {method} with status {response.status}: {message}"
        )

    async def read_metrics(self, endpoint: str) -> str:
        """Return the member's metrics in Prometheus's text format."""
        try:
            timeout = aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)
            async with self._get_session().get(
                f"{endpoint}/metrics", timeout=timeout, raise_for_status=True
            ) as response:
                return (await response.read()).decode(errors="replace")
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailableError(f"etcd at {endpoint} did not send its metrics: {error!r}") from error

    async def open_response(
        self, endpoint: str, method: str, request: object, read_timeout_seconds: float
    ) -> aiohttp.ClientResponse:
        return await self._get_session().post(
            f"{endpoint}/v3/{method}",
            data=msgspec.json.encode(request),
            headers=_LEADER_HEADERS,
            timeout=aiohttp.ClientTimeout(sock_read=read_timeout_seconds),
        )

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=PacedConnector(self._ssl_context),
                cookie_jar=aiohttp.DummyCookieJar(),
                read_bufsize=1 << 20,
            )
        return self._session
