"""An HTTP client that fails over between nodes and never repeats a change of unknown outcome."""

import asyncio
import json
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from typing import Any, Self, TypeVar

import aiohttp
import msgspec

from vantra.agent.endpoints import create_ssl_context, load_credential, parse_endpoints
from vantra.api.errors import API_VERSION_HEADER, RETRY_AFTER_SECONDS, ApiError, ErrorBody

CONNECT_TIMEOUT_SECONDS = 3.0
PROBE_TIMEOUT_SECONDS = 4.0
PROBE_STAGGER_SECONDS = 0.15
HEDGE_SECONDS = 0.5
UPLOAD_CHUNK_BYTES = 64 * 1024
# A node parses, validates and saves a fleet at four times this rate, and is silent meanwhile.
PROCESSED_BYTES_PER_SECOND = 1e6

Query = Mapping[str, object]
Result = TypeVar("Result")


class ApiClient:
    """An asynchronous context manager. Every failure is an `ApiError`.

    Omitted arguments come from the same environment variables as an agent's.
    `timeout_seconds` bounds the silence of a node, not the duration of a response. A request that is
    refused with status 429 is repeated after `Retry-After`, for as long.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] = (),
        credential: str | None = None,
        ca_file: str | None = None,
        *,
        timeout_seconds: float = 30.0,
    ) -> None:
        self.endpoints = parse_endpoints(endpoints)
        self.ca_file = ca_file
        self._headers = {"Authorization": f"Bearer {load_credential(credential)}"}
        self._ssl_context = create_ssl_context(ca_file)
        self._timeout = aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_SECONDS, sock_read=timeout_seconds)
        self._timeout_seconds = timeout_seconds
        self._session: aiohttp.ClientSession | None = None
        self._selected_endpoint: str | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        if self._session:
            await self._session.close()
            self._session = None

    async def get(self, path: str, /, **query: object) -> Any:
        """Return the decoded JSON. Query parameters that are None are omitted."""
        return await self.send_request("GET", path, query=query)

    async def post(self, path: str, body: object = None) -> Any:
        return await self.send_request("POST", path, body=body)

    async def put(self, path: str, body: object, /, **query: object) -> Any:
        return await self.send_request("PUT", path, body=body, query=query)

    async def patch(self, path: str, body: object, /, **query: object) -> Any:
        return await self.send_request("PATCH", path, body=body, query=query)

    async def send_request(
        self,
        method: str,
        path: str,
        *,
        query: Query | None = None,
        body: object = None,
        endpoint: str | None = None,
    ) -> Any:
        """Send `body` (bytes, or a value to encode as JSON) to any node, or only to `endpoint`."""
        data = body if body is None or isinstance(body, bytes) else _encode_json(body)

        async def fetch_json(url: str) -> Any:
            async with await self._open_response(method, url, path, query, data) as response:
                return msgspec.json.decode(await response.read())

        return await self._try_endpoints(method, [endpoint] if endpoint else self.endpoints, fetch_json)

    async def stream_body(self, path: str, /, **query: object) -> AsyncIterator[bytes]:
        """Yield a response in chunks. A stream that ends early raises `ApiError`."""

        async def open_stream(url: str) -> tuple[str, aiohttp.ClientResponse, bytes]:
            response = await self._open_response("GET", url, path, query, None)
            responses.push_async_exit(response)
            try:
                return url, response, await response.content.readany()
            except asyncio.CancelledError:
                response.close()  # Another node was faster, so this one can stop.
                raise

        async with AsyncExitStack() as responses:
            url, response, chunk = await self._try_endpoints(
                "GET", self.endpoints, open_stream, is_stream=True
            )
            byte_count = 0
            try:
                while chunk:
                    byte_count += len(chunk)
                    yield chunk
                    chunk = await response.content.readany()
            except (aiohttp.ClientError, TimeoutError) as error:
                self._selected_endpoint = None
                message = f"{url}: the stream ended early, after {byte_count} bytes; request it again"
                raise ApiError(0, "incomplete", message) from error

    async def _try_endpoints(
        self,
        method: str,
        endpoints: Sequence[str],
        send: Callable[[str], Awaitable[Result]],
        is_stream: bool = False,
    ) -> Result:
        event_loop = asyncio.get_running_loop()
        deadline = event_loop.time() + self._timeout_seconds
        while True:
            try:
                return await self._hedge_attempts(method, endpoints, send, is_stream)
            except ApiError as error:
                # The random factor keeps refused clients from returning together.
                delay_seconds = error.retry_seconds * random.uniform(1, 2)
                if error.status != 429 or event_loop.time() + delay_seconds > deadline:
                    raise
            await asyncio.sleep(delay_seconds)

    async def _hedge_attempts(
        self, method: str, endpoints: Sequence[str], send: Callable[[str], Awaitable[Result]], is_stream: bool
    ) -> Result:
        """Return the first result of `send`. After `HEDGE_SECONDS`, a read also goes to a second node."""
        candidates = list(endpoints)
        failures: list[ApiError] = []

        async def run_attempts(delay_seconds: float) -> tuple[Result] | None:
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            while candidates:
                url = await self._acquire_endpoint(candidates.copy())
                if url not in candidates:  # The concurrent attempt has taken it.
                    continue
                candidates.remove(url)
                try:
                    return (await send(url),)
                except (ApiError, aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                    # The first attempt may still succeed, and another node may have a slot for a stream.
                    if (delay_seconds or is_stream) and isinstance(error, ApiError) and error.status == 429:
                        failures.append(error)
                    else:
                        failures.append(self._handle_failure(method, url, error))
            return None

        delays = (0.0, HEDGE_SECONDS) if method == "GET" and len(endpoints) > 1 else (0.0,)
        tasks = [asyncio.create_task(run_attempts(delay)) for delay in delays]
        try:
            for attempt in asyncio.as_completed(tasks):
                if result := await attempt:
                    return result[0]
                if len(failures) == len(endpoints):
                    break
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        raise _combine_failures(failures)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            connector = aiohttp.TCPConnector(ssl=self._ssl_context or True, limit=0)
            self._session = aiohttp.ClientSession(connector=connector, timeout=self._timeout)
        return self._session

    async def _open_response(
        self, method: str, url: str, path: str, query: Query | None, data: bytes | None
    ) -> aiohttp.ClientResponse:
        parameters = {
            name: str(value).lower() if isinstance(value, bool) else str(value)
            for name, value in (query or {}).items()
            if value is not None
        }
        headers = self._headers | ({} if data is None else {"Content-Length": str(len(data))})
        is_waiting = True
        read_seconds = self._timeout_seconds + len(data or b"") / PROCESSED_BYTES_PER_SECOND

        async def iterate_chunks(body: bytes) -> AsyncIterator[bytes]:
            """aiohttp's read timeout starts only after the body, so each chunk gets its own."""
            for start in range(0, len(body), UPLOAD_CHUNK_BYTES):
                if is_waiting and not timeout.expired():
                    is_last = start + UPLOAD_CHUNK_BYTES >= len(body)
                    seconds = read_seconds if is_last else self._timeout_seconds
                    timeout.reschedule(asyncio.get_running_loop().time() + seconds)
                yield body[start : start + UPLOAD_CHUNK_BYTES]

        try:
            async with asyncio.timeout(None) as timeout:
                response = await self._get_session().request(
                    method,
                    url + path,
                    params=parameters,
                    data=iterate_chunks(data) if data else None,
                    headers=headers,
                    timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_SECONDS, sock_read=read_seconds),
                    allow_redirects=False,
                    middlewares=() if method == "GET" else (_prevent_resend,),
                )
        finally:
            is_waiting = False  # A refusal can arrive before the end of the body.
        if response.status == 200 and API_VERSION_HEADER not in response.headers:
            response.close()
            raise aiohttp.ClientError(f"not a Vantra node: the response has no {API_VERSION_HEADER} header")
        if response.status == 200:
            return response
        async with response:
            error = ErrorBody("http_error", f"{url}{path} answered {response.status} {response.reason}")
            with suppress(msgspec.DecodeError):
                error = msgspec.json.decode(await response.read(), type=ErrorBody)
        retry_after = response.headers.get("Retry-After", "")
        retry_seconds = max(int(retry_after) if retry_after.isdecimal() else 0, RETRY_AFTER_SECONDS)
        raise ApiError(response.status, error.code, error.message, retry_seconds)

    def _handle_failure(self, method: str, url: str, error: Exception) -> ApiError:
        """Return the failure if another node may be tried; otherwise raise it."""
        if isinstance(error, ApiError):
            if error.status != 503:
                raise error
            status, is_undelivered = error.status, error.code == "not_ready"
        else:
            status = 0
            is_undelivered = isinstance(error, aiohttp.ClientConnectorError | aiohttp.ConnectionTimeoutError)
        if url == self._selected_endpoint:
            self._selected_endpoint = None
        message = f"{url}: {str(error) or type(error).__name__}"
        if method != "GET" and not is_undelivered:
            raise ApiError(status, "unknown_outcome", f"the change may or may not be saved; {message}")
        return ApiError(status, "unavailable", message)

    async def _acquire_endpoint(self, candidates: list[str]) -> str:
        """Return the first candidate to report ready, so that a frozen node costs no timeout."""
        if self._selected_endpoint in candidates:
            return self._selected_endpoint
        if len(candidates) == 1:
            return candidates[0]
        probes = [
            asyncio.create_task(self._probe_endpoint(url, index * PROBE_STAGGER_SECONDS))
            for index, url in enumerate(candidates)
        ]
        try:
            for probe in asyncio.as_completed(probes):
                if url := await probe:
                    self._selected_endpoint = url
                    return url
        finally:
            for task in probes:
                task.cancel()
            await asyncio.wait(probes)
        return candidates[0]

    async def _probe_endpoint(self, url: str, delay_seconds: float) -> str | None:
        await asyncio.sleep(delay_seconds)
        with suppress(aiohttp.ClientError, TimeoutError):
            async with (
                asyncio.timeout(PROBE_TIMEOUT_SECONDS),
                self._get_session().get(f"{url}/readyz") as reply,
            ):
                await reply.read()
                return url if reply.status == 200 else None
        return None


def _encode_json(body: object) -> bytes:
    """Keep NaN and infinity, which a node refuses. msgspec writes them as null, which means no limit."""
    values = msgspec.to_builtins(body, str_keys=True)
    return json.dumps(values, ensure_ascii=False, separators=(",", ":")).encode()


async def _prevent_resend(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp repeats a PUT after these errors, although the node may have applied it."""
    try:
        return await send(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error


def _combine_failures(failures: list[ApiError]) -> ApiError:
    if refusal := next((failure for failure in failures if failure.status == 429), None):
        return refusal
    details = "".join(f"\n  {failure}" for failure in failures)
    return ApiError(
        max(failure.status for failure in failures), "unavailable", f"no node is available:{details}"
    )
