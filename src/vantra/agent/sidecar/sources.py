"""Reads the sidecar's channels and parameters."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable, Mapping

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
    """Reads named sources concurrently. A source that fails is None, and is logged once per cause."""

    def __init__(self, sources: Mapping[str, Source]) -> None:
        self._readers = {name: _create_reader(source) for name, source in sources.items()}
        self._errors: dict[str, str] = {}

    async def read_values(self) -> dict[str, float | None]:
        values = await asyncio.gather(*map(self._read_source, self._readers))
        return dict(zip(self._readers, values, strict=True))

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
