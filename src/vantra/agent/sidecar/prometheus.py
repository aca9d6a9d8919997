"""Reads one value from Prometheus, with the times of the samples that it was computed from.

A query's result carries only its evaluation time. So the same request also asks for the newest sample of each
series that the query selects, and for series that a range still covers although they have ended.
"""

from collections.abc import Iterator
from typing import Any

import msgspec

from vantra.agent.reading import DatedReading
from vantra.agent.sidecar.configuration import PrometheusSource
from vantra.agent.sidecar.http_client import PlantError, fetch_body
from vantra.agent.sidecar.promql import Selector, list_selectors

# Without `max_age_seconds`, a sample is stale once it is older than both of these.
DEFAULT_MAX_AGE_SECONDS = 30.0
DEFAULT_MAX_AGE_SCRAPES = 1.5
PROMETHEUS_LOOKBACK_SECONDS = 300.0

_PART_LABEL = "vantra_part"
# Prometheus 2 lists advice on a complete result as a warning. Any other may mean missing series.
_INFO_PREFIX = "PromQL info:"


class _Series(msgspec.Struct):
    metric: dict[str, str]
    value: tuple[float, str]


class _Result(msgspec.Struct, rename="camel"):
    result_type: str
    result: Any


class _Response(msgspec.Struct, rename="camel"):
    data: _Result
    warnings: list[str] = []
    is_partial: bool = False  # Set by VictoriaMetrics.


def _format_selection(selector: Selector, range_seconds: float = 0.0) -> str:
    """Return the selector's live series, or with `range_seconds` those that have a sample in that range."""
    offset = f" offset {selector.offset_seconds * 1000:.0f}ms" if selector.offset_seconds else ""
    if range_seconds:
        return f"last_over_time({selector.text}[{range_seconds * 1000:.0f}ms]{offset})"
    return selector.text + offset


class PrometheusReader:
    def __init__(self, source: PrometheusSource) -> None:
        self._source = source
        self._max_age_seconds = source.max_age_seconds or DEFAULT_MAX_AGE_SECONDS
        self._selectors = [s for s in list_selectors(source.query) if not s.has_fixed_time]
        self._combined_query: str | None = None

    async def read_value(self) -> float:
        """Raises `PlantError` unless the query returns one value, and each of its series is fresh."""
        self._combined_query = self._combined_query or await self._build_combined_query()
        series = await self._query_vector(self._combined_query)
        values = [entry.value for entry in series if entry.metric.get(_PART_LABEL, "value") == "value"]
        if len(values) != 1:
            raise PlantError(f"query={self._source.query!r} must return one series, got {len(values)}")
        [(now, value)] = values
        parts = {entry.metric.get(_PART_LABEL): float(entry.value[1]) for entry in series}
        # In `x - x offset 1h`, the sample of an hour ago is a reference, not the time of the reading.
        least_offset = min((selector.offset_seconds for selector in self._selectors), default=0.0)
        sample_times: list[float] = []
        for index, selector in enumerate(self._selectors):
            if ended_count := parts.get(f"ended{index}"):
                raise PlantError(f"{ended_count:g} series of {selector.text} in the query's range have ended")
            if (oldest := parts.get(f"oldest{index}")) is not None:
                await self._check_age(selector, oldest, now)
                if selector.offset_seconds == least_offset:
                    sample_times += oldest, parts[f"newest{index}"]
        if not sample_times:
            return float(value)
        return DatedReading(float(value), max(sample_times), now, max(sample_times) - min(sample_times))

    async def _check_age(self, selector: Selector, oldest: float, now: float) -> None:
        age_seconds, max_age_seconds = now - selector.offset_seconds - oldest, self._max_age_seconds
        if age_seconds > max_age_seconds and self._source.max_age_seconds is None:
            query = f"min(timestamp({selector.text}))"
            for previous in await self._query_vector(query, time=f"{oldest - 0.001:.3f}"):
                scrape_seconds = oldest - float(previous.value[1])
                max_age_seconds = max(max_age_seconds, round(DEFAULT_MAX_AGE_SCRAPES * scrape_seconds))
        if age_seconds > max_age_seconds:
            raise PlantError(f"a series of {selector.text} is older than max_age_seconds={max_age_seconds:g}")

    async def _build_combined_query(self) -> str:
        query = self._source.query
        result_type = (await self._send_query(query)).result_type
        if result_type not in ("scalar", "vector"):
            raise PlantError(
                f"query={query!r} must return a scalar or an instant vector, got a {result_type}"
            )
        # The newline ends a comment in the query.
        parts = {"value": f"vector({query}\n)" if result_type == "scalar" else f"{query}\n"}
        for index, selector in enumerate(self._selectors):
            parts |= {f"{name}{index}": part for name, part in self._build_age_queries(selector)}
        return " or ".join(
            f'label_replace({part}, "{_PART_LABEL}", "{name}", "", "")' for name, part in parts.items()
        )

    def _build_age_queries(self, selector: Selector) -> Iterator[tuple[str, str]]:
        live, recent = _format_selection(selector), _format_selection(selector, self._max_age_seconds)
        selected = _format_selection(selector, selector.range_seconds)
        if not selector.has_one_name:  # `timestamp` drops names, and fails if two series then are equal.
            yield "ended", f"count({selected} unless {recent})"
            return
        yield "oldest", f"min(timestamp({live}))"
        yield "newest", f"max(timestamp({live}))"
        if selector.range_seconds:
            yield "ended", f"count({selected} unless {live} unless ({recent} and on() {live}))"

    async def _query_vector(self, query: str, **parameters: str) -> list[_Series]:
        return msgspec.convert((await self._send_query(query, **parameters)).result, list[_Series])

    async def _send_query(self, query: str, **parameters: str) -> _Result:
        if self._max_age_seconds > PROMETHEUS_LOOKBACK_SECONDS:
            parameters["lookback_delta"] = str(self._max_age_seconds)
        body = await fetch_body(self._source, "api/v1/query", query=query, **parameters)
        response = msgspec.json.decode(body, type=_Response)
        warnings = [warning for warning in response.warnings if not warning.startswith(_INFO_PREFIX)]
        if warnings or response.is_partial:
            raise PlantError(f"the response to query={self._source.query!r} may be partial: {warnings=}")
        return response.data
