"""The sidecar's HTTP requests to its plant. Their errors contain no credentials."""

import asyncio
from collections.abc import Mapping
from http import HTTPStatus

import aiohttp
from yarl import URL

from vantra.agent.sidecar.configuration import HttpEndpoint, HttpSource, PrometheusSource
from vantra.documents.errors import redact_urls
from vantra.documents.urls import split_credentials

MAX_RESPONSE_BYTES = 4 << 20
MAX_EXCERPT_LENGTH = 300
MIN_SECRET_LENGTH = 4  # Shorter values, as in `?page=1`, would garble a message.


class PlantError(Exception):
    """A request to the plant failed. A write may still take effect."""


class NotConnectedError(PlantError):
    """No connection was made, so the request was not sent."""


class StatusError(PlantError):
    def __init__(self, status: int, text: str) -> None:
        super().__init__(f"HTTP {status}: {text[:MAX_EXCERPT_LENGTH]!r}")
        self.status = status


def _redact_secrets(text: str, endpoint: HttpEndpoint) -> str:
    """A server's error page may repeat the request's URL and headers."""
    url = URL(endpoint.url)
    header_values = [*endpoint.headers.values(), *split_credentials(endpoint.url)[1].values()]
    header_words = [word for value in header_values for word in value.split()[-1:]]
    for secret in (url.raw_query_string, *url.query.values(), url.password or "", *header_words):
        if len(secret) >= MIN_SECRET_LENGTH:
            text = text.replace(secret, "***")
    return text


async def send_request(
    endpoint: HttpEndpoint, method: str, url: URL, headers: Mapping[str, str], body: bytes | None = None
) -> bytes:
    """Send one request and return the body. Raises `PlantError` unless the server has completed it."""

    def describe_error(error: Exception) -> str:
        return redact_urls(_redact_secrets(str(error) or type(error).__name__, endpoint))

    async def prevent_retry(
        request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        # After a lost connection aiohttp repeats a PUT, and the result of the repetition hides the first.
        try:
            return await handler(request)
        except aiohttp.ClientConnectorError as error:
            raise NotConnectedError(describe_error(error)) from None
        except aiohttp.ClientError as error:
            raise PlantError(describe_error(error)) from None

    content = bytearray()
    try:
        # A pooled connection may be closed by its server, which makes the outcome of a write unknown.
        async with aiohttp.request(
            method,
            url.with_user(None),
            data=aiohttp.BytesPayload(body, content_type="application/json") if body else None,
            headers={**split_credentials(endpoint.url)[1], **endpoint.headers, **headers},
            timeout=aiohttp.ClientTimeout(),  # The caller has one; the default would cap it at 300 s.
            allow_redirects=False,
            middlewares=[prevent_retry],
        ) as response:
            async for chunk in response.content.iter_any():
                content += chunk
                if len(content) > MAX_RESPONSE_BYTES:
                    raise PlantError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
    except (aiohttp.ClientError, OSError, ValueError) as error:
        raise PlantError(describe_error(error)) from None
    if response.status // 100 != 2 or response.status == HTTPStatus.ACCEPTED:
        raise StatusError(response.status, _redact_secrets(content.decode(errors="replace"), endpoint))
    return bytes(content)


async def fetch_body(source: HttpSource | PrometheusSource, path: str = "", /, **query: str) -> bytes:
    """GET `path` below the source's URL, with `query` added to the URL's own."""
    url = URL(source.url)
    if path:
        url = (url / path).with_query(url.query).update_query(query)
    try:
        async with asyncio.timeout(source.timeout_seconds):
            return await send_request(source, "GET", url, {})
    except TimeoutError:
        raise PlantError(f"no response within timeout_seconds={source.timeout_seconds:g}") from None
