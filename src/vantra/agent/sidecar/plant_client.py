"""The sidecar's access to its plant: HTTP and Prometheus sources, HTTP and command targets."""

import asyncio
import contextlib
import logging
import os
import signal
from collections.abc import Mapping
from http import HTTPStatus
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.sidecar.configuration import HttpSource, HttpTarget, PrometheusSource, Source, Target

logger = logging.getLogger("vantra.agent")

MAX_RESPONSE_BYTES = 4 << 20
MAX_EXCERPT_BYTES = 300


class PlantError(Exception):
    """A request to the plant failed. A write may still take effect."""


class _Series(msgspec.Struct):
    value: tuple[float, str]


class _Vector(msgspec.Struct):
    result: list[_Series]


class _QueryResponse(msgspec.Struct):
    data: _Vector


async def _send_request(method: str, url: str, **options: Any) -> tuple[int, bytes]:
    # A pooled connection may be closed by its server, which makes the outcome of a write unknown.
    async with aiohttp.request(method, url, allow_redirects=False, **options) as response:
        body = bytearray()
        async for chunk in response.content.iter_any():
            body += chunk
            if len(body) > MAX_RESPONSE_BYTES:
                raise PlantError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        return response.status, bytes(body)


def _describe_response(status: int, body: bytes) -> str:
    return f"HTTP {status}: {body[:MAX_EXCERPT_BYTES].decode(errors='replace')!r}"


async def _fetch_body(url: str, source: HttpSource | PrometheusSource, **query: str) -> bytes:
    async with asyncio.timeout(source.timeout_seconds):
        status, body = await _send_request("GET", url, headers=source.headers, params=query)
    if status != HTTPStatus.OK:
        raise PlantError(_describe_response(status, body))
    return body


async def _read_http(source: HttpSource) -> float:
    value = msgspec.json.decode(await _fetch_body(source.url, source))
    for part in source.pointer.split("/")[1:]:
        key = part.replace("~1", "/").replace("~0", "~")
        try:
            value = value[int(key) if isinstance(value, list) else key]
        except (LookupError, TypeError, ValueError):
            raise PlantError(f"the response has no value at pointer={source.pointer!r}") from None
    return msgspec.convert(value, float, strict=False)


async def _read_prometheus(source: PrometheusSource) -> float:
    # Older servers ignore `lookback_delta`. There, `timestamp` gives the age of a plain selector.
    # The newline ends a comment in the query.
    query = f"({source.query}\n) and (time() - timestamp({source.query}\n) <= {source.max_age_seconds})"
    url = source.url.rstrip("/") + "/api/v1/query"
    body = await _fetch_body(url, source, query=query, lookback_delta=str(source.max_age_seconds))
    series = msgspec.json.decode(body, type=_QueryResponse).data.result
    if len(series) != 1:
        raise PlantError(
            f"query={source.query!r} must return one series no older than "
            f"max_age_seconds={source.max_age_seconds:g}, got {len(series)}"
        )
    return float(series[0].value[1])


class SourceReader:
    """Reads named sources concurrently. A source that fails is None, and is logged once per cause."""

    def __init__(self, sources: Mapping[str, Source]) -> None:
        self._sources = sources
        self._errors: dict[str, str] = {}

    async def read_values(self) -> dict[str, float | None]:
        values = await asyncio.gather(*map(self._read_source, self._sources))
        return dict(zip(self._sources, values, strict=True))

    async def _read_source(self, name: str) -> float | None:
        source = self._sources[name]
        try:
            if source.http:
                value = await _read_http(source.http)
            else:
                assert source.prometheus is not None
                value = await _read_prometheus(source.prometheus)
        except (PlantError, aiohttp.ClientError, OSError, ValueError, msgspec.DecodeError) as error:
            text = str(error) or "timed out"
            if self._errors.get(name) != text:
                logger.warning("cannot read %r: %s", name, text)
            self._errors[name] = text
            return None
        self._errors.pop(name, None)
        return value


async def apply_actuation(target: Target, working_directory: Path, actuation: Actuation) -> None:
    """Raises `WriteRejectedError` if the write certainly failed, else `PlantError`."""
    fields = {
        "Token": actuation.token,
        "Deadline-Seconds": actuation.deadline_seconds,
        "Revoked-Token": actuation.revoked_token,
    }
    headers = {f"Vantra-{name}": str(value) for name, value in fields.items() if value is not None}
    try:
        async with asyncio.timeout(target.timeout_seconds):
            if target.http:
                await _apply_by_http(target.http, actuation, headers)
            else:
                await _apply_by_command(target.command, working_directory, actuation, headers)
    except TimeoutError as error:
        raise PlantError(f"no result within timeout_seconds={target.timeout_seconds:g}") from error


async def _apply_by_http(target: HttpTarget, actuation: Actuation, headers: dict[str, str]) -> None:
    try:
        status, body = await _send_request(
            target.method, target.url, json=actuation, headers=target.headers | headers
        )
    except (aiohttp.ClientConnectorError, aiohttp.InvalidURL) as error:
        raise WriteRejectedError(str(error)) from error
    except aiohttp.ClientError as error:
        raise PlantError(str(error)) from error
    if status // 100 == 4 and status != HTTPStatus.REQUEST_TIMEOUT:
        raise WriteRejectedError(_describe_response(status, body))
    if status // 100 != 2 or status == HTTPStatus.ACCEPTED:  # 202: the write is not yet in force.
        raise PlantError(_describe_response(status, body))


async def _apply_by_command(
    command: tuple[str, ...], working_directory: Path, actuation: Actuation, headers: dict[str, str]
) -> None:
    for name, value in actuation.items():
        command = tuple(
            argument.replace(f"{{{name}}}", repr(value).removesuffix(".0")) for argument in command
        )
    environment = {name: value for name, value in os.environ.items() if not name.startswith("VANTRA_")}
    environment |= {name.upper().replace("-", "_"): value for name, value in headers.items()}
    try:
        process = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.PIPE, cwd=working_directory, env=environment, process_group=0
        )
    except OSError as error:
        raise WriteRejectedError(f"cannot start command {command[0]!r}: {error}") from error
    try:
        await process.communicate(msgspec.json.encode(dict(actuation)) + b"\n")
    except asyncio.CancelledError:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await process.wait()
        raise
    if process.returncode:
        error_type = WriteRejectedError if process.returncode == os.EX_DATAERR else PlantError
        raise error_type(f"command {command[0]!r} exited with status {process.returncode}")
