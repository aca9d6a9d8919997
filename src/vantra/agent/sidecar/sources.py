"""Reads the sidecar's channels and parameters."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress

import msgspec

from vantra.agent.reading import DatedReading
from vantra.agent.sidecar.configuration import HttpSource, Source
from vantra.agent.sidecar.http_client import PlantError, fetch_body
from vantra.agent.sidecar.prometheus import PrometheusReader

logger = logging.getLogger("vantra.agent")


async def _read_http(source: HttpSource) -> float:
    value = msgspec.json.decode(await fetch_body(source))
    for part in source.pointer.split("/")[1:]:
        key = part.replace("~1", "/").replace("~0", "~")
        try:
            value = value[int(key) if isinstance(value, list) else key]
        except (LookupError, TypeError, ValueError):
            raise PlantError(f"the response has no value at pointer={source.pointer!r}") from None
    return msgspec.convert(value, float, strict=False)


def _create_reader(source: Source) -> Callable[[], Awaitable[float]]:
    if source.prometheus:
        return PrometheusReader(source.prometheus).read_value
    assert source.http is not None
    return functools.partial(_read_http, source.http)


def is_measured_before(value: float | None, time: float, read_started_at: float) -> bool:
    """Return whether `value` may be a sample from before `time`. Both times are `time.monotonic`'s."""
    return isinstance(value, DatedReading) and read_started_at - value.age_seconds < time


class SourceReader:
    """Reads named sources concurrently. A source that fails is None, and is logged once per cause.

    The agent cancels a read that is overdue. Later reads do not wait for the sources that caused it, so a
    source that hangs delays no guardrail. Each is still asked, until it answers in time.
    """

    def __init__(self, sources: Mapping[str, Source]) -> None:
        self._readers = {name: _create_reader(source) for name, source in sources.items()}
        self._errors: dict[str, str] = {}
        self._overdue_seconds: dict[str, float] = {}  # By source: how long its cancelled read had taken.
        self._retries: dict[str, asyncio.Task[None]] = {}  # Of those sources.

    async def read_values(self) -> dict[str, float | None]:
        event_loop = asyncio.get_running_loop()
        started_at, values = event_loop.time(), dict.fromkeys(self._readers)
        for name in self._overdue_seconds.keys() - self._retries.keys():
            self._retries[name] = asyncio.create_task(self._retry_source(name))
        pending_names = [name for name in self._readers if name not in self._overdue_seconds]

        async def read_value(name: str) -> None:
            values[name] = await self._read_source(name)
            pending_names.remove(name)

        source_count = len(pending_names)
        try:
            await asyncio.gather(*map(read_value, pending_names))
        except asyncio.CancelledError:
            for name in pending_names if len(pending_names) < source_count else ():
                self._overdue_seconds[name] = seconds = event_loop.time() - started_at
                logger.warning("%r has not answered in %.1f s, and is missing until it does", name, seconds)
            raise
        return values

    async def _retry_source(self, name: str) -> None:
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._overdue_seconds[name]):
                    await self._read_source(name)
                del self._overdue_seconds[name]
        finally:
            del self._retries[name]

    async def _read_source(self, name: str) -> float | None:
        try:
            value = await self._readers[name]()
        except (PlantError, ValueError, msgspec.DecodeError) as error:
            if self._errors.get(name) != str(error):
                logger.warning("cannot read %r: %s", name, error)
            self._errors[name] = str(error)
            return None
        self._errors.pop(name, None)
        return value
