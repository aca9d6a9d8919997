"""Reads one value from Prometheus, with the times of the samples that it was computed from.

A query's result carries only its evaluation time. So the same request also asks for the newest sample of each
series that the query selects, and for series that a range still covers although they have ended.
PromQL's `timestamp` and `unless` ignore metric names, so a selector that matches several is split by name.
"""

import dataclasses
import math
import statistics
from collections.abc import Iterator
from typing import Any

import msgspec

from vantra.agent.reading import DatedReading
from vantra.agent.sidecar.configuration import PrometheusSource
from vantra.agent.sidecar.http_client import PlantError, fetch_body
from vantra.agent.sidecar.lookback import PROMETHEUS_LOOKBACK_SECONDS
from vantra.agent.sidecar.promql import Selector, extend_lookback, has_aggregation, list_selectors

# Without `max_age_seconds`, a sample is stale once it is older than both of these.
DEFAULT_MAX_AGE_SECONDS = 30.0
DEFAULT_MAX_AGE_SCRAPES = 1.5
# The scrape interval is the median of this many gaps between samples, so that two outages do not change it.
INTERVAL_GAP_COUNT = 5
# A pattern is split into at most this many names, which keeps a request within the 8 kB that proxies allow.
MAX_SPLIT_NAME_COUNT = 8
# A target that is down matters from when the query has a series of it within this range, until it is up.
DOWN_TARGET_RANGE_SECONDS = 3600.0

_PART_LABEL = "vantra_part"
_NAME_PART_PREFIX = "name:"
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


def _format_with_names(selector: Selector, range_seconds: float) -> str:
    """Like `_format_selection`, with a label that keeps the series of different metric names apart."""
    selection = _format_selection(selector, range_seconds)
    return f'label_replace({selection}, "{_PART_LABEL}", "$1", "__name__", "(.*)")'


def _select_name(selector: Selector, name: str) -> Selector:
    """Return the part of `selector`, which has only label matchers, that has the metric `name`."""
    matcher = f"__name__={msgspec.json.encode(name).decode()}"
    return dataclasses.replace(selector, text=f"{{{matcher}, {selector.text[1:]}")


def _format_target(series: _Series) -> str:
    job, instance = (msgspec.json.encode(series.metric.get(x, "")).decode() for x in ("job", "instance"))
    return f"up{{job={job}, instance={instance}}}"


def _format_down(target: str, selectors: list[Selector]) -> str:
    """Return the series of `target`, a selector of `up`, that are 0 at the offset of any of `selectors`."""
    selections = {_format_selection(Selector(target, offset_seconds=x.offset_seconds)) for x in selectors}
    return " or ".join(f"{selection} == 0" for selection in sorted(selections)) or f"{target} == 0"


def _build_age_error(selector: Selector, max_age_seconds: float) -> PlantError:
    return PlantError(f"a series of {selector.text} is older than max_age_seconds={max_age_seconds:g}")


class PrometheusReader:
    def __init__(self, source: PrometheusSource) -> None:
        self._source = source
        self._max_age_seconds = source.max_age_seconds or DEFAULT_MAX_AGE_SECONDS
        self._selectors = [s for s in list_selectors(source.query) if not s.has_fixed_time]
        self._value_query: str | None = None
        self._names: dict[int, list[str]] = {}  # Those that the selector of each index last matched, sorted.
        # By selector text: the time of its oldest sample, and the scrape interval before that.
        self._intervals: dict[str, tuple[float, float]] = {}
        self._down_targets: list[str] = []  # Selectors of `up` for those whose series are missing.

    async def read_value(self) -> float:
        """Raises `PlantError` unless the query returns one value, and each of its series is fresh."""
        selectors, series = await self._query_parts()
        values = [entry for entry in series if entry.metric.get(_PART_LABEL, "value") == "value"]
        if len(values) != 1:
            raise PlantError(f"query={self._source.query!r} must return one series, got {len(values)}")
        now, value = values[0].value
        parts = {entry.metric.get(_PART_LABEL): float(entry.value[1]) for entry in series}
        # In `x - x offset 1h`, the sample of an hour ago is a reference, not the time of the reading.
        least_offset = min((selector.offset_seconds for selector in self._selectors), default=0.0)
        sample_times: list[float] = []
        for index, selector in enumerate(selectors):
            if ended_count := parts.get(f"ended{index}"):
                raise PlantError(f"{ended_count:g} series of {selector.text} in the query's range have ended")
            if (oldest := parts.get(f"oldest{index}")) is not None:
                await self._check_age(selector, oldest, now)
                if selector.offset_seconds == least_offset:
                    sample_times += oldest, parts[f"newest{index}"]
        is_of_one_target = "instance" in values[0].metric and not has_aggregation(self._source.query)
        if parts.get("down") and not is_of_one_target:
            await self._check_targets(selectors, now)
        if self._max_age_seconds > PROMETHEUS_LOOKBACK_SECONDS:
            await self._check_pattern_lookback(now)
        large_indexes = [index for index, names in self._names.items() if len(names) > MAX_SPLIT_NAME_COUNT]
        for index in large_indexes:
            first = _select_name(self._selectors[index], self._names[index][0])
            oldest = parts.get(f"oldest{selectors.index(first)}", now)
            await self._check_all_names(self._selectors[index], await self._find_max_age(first, oldest), now)
        if large_indexes or not sample_times:
            return float(value)
        return DatedReading(float(value), max(sample_times), now, max(sample_times) - min(sample_times))

    async def _check_targets(self, selectors: list[Selector], now: float) -> None:
        """A failed scrape ends the target's series at once, and an aggregation then omits them."""
        queries = [_format_down(target, selectors) for target in self._down_targets] + [
            f"({_format_down('up', [x])} and on(job, instance)"
            f" {_format_selection(x, x.range_seconds + DOWN_TARGET_RANGE_SECONDS)}"
            f" unless on(job, instance) {_format_selection(x)})"
            for x in selectors
        ]
        series = await self._query_vector(" or ".join(queries), time=str(now)) if queries else []
        self._down_targets = [_format_target(entry) for entry in series[:MAX_SPLIT_NAME_COUNT]]
        if series:
            raise PlantError(f"query={self._source.query!r} omits a target: {self._down_targets[0]} is 0")

    async def _check_pattern_lookback(self, now: float) -> None:
        """`extend_lookback` leaves an instant selector of several names to the parameter `lookback_delta`."""
        for selector in (x for x in self._selectors if not (x.has_one_name or x.range_seconds)):
            expected, recent, live = (
                _format_with_names(selector, x)
                for x in (self._max_age_seconds, PROMETHEUS_LOOKBACK_SECONDS, 0)
            )
            if await self._query_vector(f"count({expected} unless {recent} unless {live})", time=str(now)):
                raise PlantError(
                    f"Prometheus omits a series of {selector.text} that is within max_age_seconds="
                    f"{self._max_age_seconds:g}: name each metric in the query, or upgrade Prometheus"
                )

    async def _check_age(self, selector: Selector, oldest: float, now: float) -> None:
        age_seconds = now - selector.offset_seconds - oldest
        if age_seconds > self._max_age_seconds:
            max_age_seconds = await self._find_max_age(selector, oldest)
            if age_seconds > max_age_seconds:
                raise _build_age_error(selector, max_age_seconds)

    async def _check_all_names(self, selector: Selector, max_age_seconds: float, now: float) -> None:
        """Check a pattern with too many names to split."""
        selected, recent = (
            _format_with_names(selector, x) for x in (selector.range_seconds, max_age_seconds)
        )
        if await self._query_vector(f"count({selected} unless {recent})", time=str(now)):
            raise _build_age_error(selector, max_age_seconds)

    async def _find_max_age(self, selector: Selector, oldest: float) -> float:
        if self._source.max_age_seconds is not None:
            return self._max_age_seconds
        scrape_seconds = await self._measure_scrape_interval(selector, oldest)
        return max(self._max_age_seconds, round(DEFAULT_MAX_AGE_SCRAPES * scrape_seconds))

    async def _measure_scrape_interval(self, selector: Selector, oldest: float) -> float:
        """Return the usual gap between the samples up to the time `oldest`, or 0 if there is only one."""
        measured_at, seconds = self._intervals.get(selector.text, (math.nan, 0.0))
        if measured_at != oldest:
            query, time, gaps = f"min(timestamp({selector.text}))", oldest, list[float]()
            while len(gaps) < INTERVAL_GAP_COUNT and (
                previous := await self._query_vector(query, time=f"{time - 0.001:.3f}")
            ):
                gaps.append(time - float(previous[0].value[1]))
                time -= gaps[-1]
            seconds = statistics.median_low(gaps or [0.0])
            self._intervals[selector.text] = oldest, seconds
        return seconds

    async def _query_parts(self) -> tuple[list[Selector], list[_Series]]:
        """Return selectors of one name each, and one response with the value and their parts."""
        self._value_query = self._value_query or await self._build_value_query()
        while True:  # It is repeated if the response has a new name.
            selectors = self._split_selectors()
            series = await self._query_vector(self._build_combined_query(self._value_query, selectors))
            self._names = {}
            for part in sorted(entry.metric.get(_PART_LABEL, "") for entry in series):
                if part.startswith(_NAME_PART_PREFIX):
                    _, index, name = part.split(":", 2)
                    self._names.setdefault(int(index), []).append(name)
            if all(selector in selectors for selector in self._split_selectors()):
                return selectors, series

    def _split_selectors(self) -> list[Selector]:
        return [x for x in self._selectors if x.has_one_name] + [
            _select_name(self._selectors[index], name)
            for index, names in self._names.items()
            for name in names[:MAX_SPLIT_NAME_COUNT]
        ]

    async def _build_value_query(self) -> str:
        query = self._source.query
        result_type = (await self._send_query(query)).result_type
        if result_type not in ("scalar", "vector"):
            raise PlantError(
                f"query={query!r} must return a scalar or an instant vector, got a {result_type}"
            )
        # The newline ends a comment in the query.
        return f"vector({query}\n)" if result_type == "scalar" else f"{query}\n"

    def _build_combined_query(self, value_query: str, selectors: list[Selector]) -> str:
        parts = {"value": value_query, "down": f"count({_format_down('up', selectors)})"}
        for index, selector in enumerate(selectors):
            parts |= {f"{name}{index}": part for name, part in self._build_age_queries(selector)}
        for index, selector in enumerate(self._selectors):
            if not selector.has_one_name:
                selected = _format_selection(selector, selector.range_seconds)
                parts[f"{_NAME_PART_PREFIX}{index}:$1"] = f"count by (__name__) ({selected})"
        return " or ".join(
            f'label_replace({part}, "{_PART_LABEL}", "{name}", "__name__", "(.*)")'
            for name, part in parts.items()
        )

    def _build_age_queries(self, selector: Selector) -> Iterator[tuple[str, str]]:
        live, recent = _format_selection(selector), _format_selection(selector, self._max_age_seconds)
        selected = _format_selection(selector, selector.range_seconds)
        yield "oldest", f"min(timestamp({live}))"
        yield "newest", f"max(timestamp({live}))"
        if selector.range_seconds:
            ended = f"{selected} unless {live} unless ({recent} and on() {live})"
            if selector.is_summed_counter:  # A target that is up or removed has replaced the series.
                targets = _format_selection(dataclasses.replace(selector, text="up"), selector.range_seconds)
                down = _format_down("up", [selector])
                ended += f" unless on(job, instance) (({targets} unless {down}) and on() {live})"
            yield "ended", f"count({ended})"

    async def _query_vector(self, query: str, **parameters: str) -> list[_Series]:
        return msgspec.convert((await self._send_query(query, **parameters)).result, list[_Series])

    async def _send_query(self, query: str, **parameters: str) -> _Result:
        if self._max_age_seconds > PROMETHEUS_LOOKBACK_SECONDS:
            # So a series that has stopped makes the reading missing, before it drops out of an aggregate.
            lookback_seconds = self._max_age_seconds + PROMETHEUS_LOOKBACK_SECONDS
            query = extend_lookback(query, lookback_seconds)
            parameters["lookback_delta"] = str(lookback_seconds)
        body = await fetch_body(self._source, "api/v1/query", query=query, **parameters)
        response = msgspec.json.decode(body, type=_Response)
        warnings = [warning for warning in response.warnings if not warning.startswith(_INFO_PREFIX)]
        if warnings or response.is_partial:
            raise PlantError(f"the response to query={self._source.query!r} may be partial: {warnings=}")
        return response.data
