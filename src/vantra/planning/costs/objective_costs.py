"""Estimates what holds have cost in their loops' objectives. See journal/objective-cost.md.

A hold's change is its mean less that of the ordinary trials before it, and less their trend during the sweep.
The changes are weighted by held time. The error follows from their spread between rounds, so it includes
random drift, correlated readings, and disturbances that several loops share.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import stdtrit

from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Channel, Loop
from vantra.planning.costs.hold_table import COMPARISON_DTYPE, HoldTable
from vantra.planning.costs.objective_means import compute_channel_key, is_comparable
from vantra.protocol.costs import COST_WINDOW_HOURS, LoopCosts, ObjectiveCost, OwnerCosts

CONFIDENCE_QUANTILE = 0.975
# From this many holds on, the error of a fitted trend adds under a tenth to that of their mean change.
MIN_TREND_HOLD_COUNT = 4

IntArray = NDArray[np.int64]


class RemovableHarms(NamedTuple):
    means: Mapping[tuple[str, str], float]  # By receiver and channel id.
    unmeasured_counts: Counter[str]  # By receiver.


class _GroupCosts(NamedTuple):
    """By group of series. A value that is unknown is NaN."""

    loop_counts: NDArray[Any]
    hold_counts: NDArray[Any]
    held_hours: NDArray[Any]
    ordinary_means: FloatArray
    mean_changes: FloatArray
    errors: FloatArray


class ObjectiveCosts:
    """A series is one comparable channel of one of `loops`. All methods are CPU-bound."""

    def __init__(self, table: HoldTable, loops: Sequence[Loop], now: float) -> None:
        self._loops = loops
        rounds, loop_indexes = (
            table.select_rounds(now - COST_WINDOW_HOURS * 3600),
            table.find_loop_indexes(loop.id for loop in loops),
        )
        seconds = np.zeros(len(table.loop_indexes) + 1)
        is_selected = np.zeros(len(seconds), bool)
        is_selected[loop_indexes] = True
        for holds in (x.holds[is_selected[x.holds["loop"]]] for x in rounds):
            np.add.at(seconds, holds["loop"], holds["seconds"].astype(float))
        self._held_hours = seconds[loop_indexes] / 3600
        self._channels = [x for loop in loops for x in loop.channels if is_comparable(x)]
        counts = [sum(map(is_comparable, loop.channels)) for loop in loops]
        self._series_loops = np.repeat(np.arange(len(loops)), counts)
        self._first_series = np.cumsum([0, *counts])
        selected = (x.comparisons[is_selected[x.comparisons["loop"]]] for x in rounds)
        rows = np.concatenate([np.zeros(0, COMPARISON_DTYPE), *selected])
        channel_keys = np.array([compute_channel_key(x) for x in self._channels], np.int64)
        series = _find_indexes(
            loop_indexes[self._series_loops] << 32 | channel_keys,
            rows["loop"].astype(np.int64) << 32 | rows["channel"],
        )
        self._rows, self._series = rows[series >= 0], series[series >= 0]
        self._rows["change"] -= _estimate_drifts(self._rows, self._series)

    @cached_property
    def _series_costs(self) -> _GroupCosts:
        return self._estimate_groups(np.arange(len(self._channels)), len(self._channels), min_hold_count=1)

    def rank_loops(self) -> list[int]:
        """Return the loops' indexes, by their largest total cost relative to its channel's mean."""
        costs, signs = self._series_costs, np.array([_get_sign(x) for x in self._channels])
        with np.errstate(divide="ignore", invalid="ignore"):
            ratios = signs * costs.mean_changes * costs.held_hours / np.abs(costs.ordinary_means)
        largest = np.full(len(self._loops), -np.inf)
        np.fmax.at(largest, self._series_loops, ratios)
        return list(np.lexsort((-self._held_hours, -largest)).tolist())

    def list_loop_costs(self, indexes: Iterable[int], harms: RemovableHarms) -> list[LoopCosts]:
        return [self._describe_loop(index, harms) for index in indexes]

    def _describe_loop(self, index: int, harms: RemovableHarms) -> LoopCosts:
        loop, (first, end) = self._loops[index], self._first_series[index : index + 2].tolist()
        channels = tuple(
            _build_cost(channel, self._series_costs, series, harms.means.get((loop.id, channel.id)))
            for series, channel in enumerate(self._channels[first:end], first)
        )
        hours = float(self._held_hours[index])
        return LoopCosts(loop.id, loop.owner, hours, channels, harms.unmeasured_counts[loop.id])

    def list_owner_costs(self, harms: RemovableHarms) -> list[OwnerCosts]:
        """Return the owners by their held time."""
        indexes: dict[tuple[str, str, str, str | None], int] = {}
        examples: dict[int, tuple[str, Channel]] = {}
        group_harms: dict[int, float] = {}
        groups = []
        for loop_index, channel in zip(self._series_loops.tolist(), self._channels, strict=True):
            loop = self._loops[loop_index]
            group = indexes.setdefault((loop.owner, channel.id, channel.unit, channel.goal), len(indexes))
            groups.append(group)
            examples[group] = loop.owner, channel
            if (harm := harms.means.get((loop.id, channel.id))) is not None:
                group_harms[group] = group_harms.get(group, 0.0) + harm
        costs = self._estimate_groups(np.array(groups, np.int64), len(indexes), min_hold_count=2)
        loops: dict[str, list[int]] = {}
        for index, loop in enumerate(self._loops):
            loops.setdefault(loop.owner, []).append(index)
        channels: dict[str, list[ObjectiveCost]] = {owner: [] for owner in loops}
        for group, (owner, channel) in examples.items():
            channels[owner].append(_build_cost(channel, costs, group, group_harms.get(group)))
        owners = (
            OwnerCosts(
                owner,
                len(members),
                float(self._held_hours[members].sum()),
                tuple(sorted(channels[owner], key=lambda x: (-x.held_hours, x.channel))),
                sum(harms.unmeasured_counts[self._loops[x].id] for x in members),
            )
            for owner, members in loops.items()
        )
        return sorted(owners, key=lambda x: (-x.held_hours, x.owner))

    def _estimate_groups(self, groups: IntArray, group_count: int, min_hold_count: int) -> _GroupCosts:
        """`groups` has the group of each series. One with fewer than `min_hold_count` holds is left out."""
        series_count = len(groups)
        counts = np.bincount(self._series, minlength=series_count)
        is_used = counts >= min_hold_count
        rows, series = self._rows[is_used[self._series]], self._series[is_used[self._series]]
        series_hours = self._held_hours[self._series_loops] * is_used
        shares = rows["seconds"] / np.bincount(series, rows["seconds"], series_count)[series]
        weights, row_groups = shares * series_hours[series], groups[series]
        residuals = rows["change"] - np.bincount(series, shares * rows["change"], series_count)[series]
        # The rounds are the independent units.
        clusters, row_clusters = np.unique(row_groups << 32 | rows["round"], return_inverse=True)
        hours = np.bincount(groups, series_hours, group_count)
        with np.errstate(divide="ignore", invalid="ignore"):
            # A hold's residual lacks its own share of the mean.
            terms = np.where(counts[series] > 1, weights * residuals / np.sqrt(1 - shares), np.nan)
            variances = np.bincount(clusters >> 32, np.bincount(row_clusters, terms) ** 2, group_count)
            squared_weights = np.bincount(
                clusters >> 32, np.bincount(row_clusters, weights) ** 2, group_count
            )
            degrees_of_freedom = np.fmax(hours**2 / squared_weights - 1, 1.0)
            # The quantile function is slow, and hardly changes within a tenth.
            distinct, inverse = np.unique(degrees_of_freedom.round(1), return_inverse=True)
            return _GroupCosts(
                np.bincount(groups, is_used, group_count),
                np.bincount(groups, counts * is_used, group_count),
                hours,
                np.bincount(row_groups, weights * rows["ordinary_mean"], group_count) / hours,
                np.bincount(row_groups, weights * rows["change"], group_count) / hours,
                stdtrit(distinct, CONFIDENCE_QUANTILE)[inverse] * np.sqrt(variances) / hours,
            )


def _estimate_drifts(rows: NDArray[np.void], series: IntArray) -> FloatArray:
    """Return the part of each change that a line through its sweep's ordinary means explains."""
    _, groups, counts = np.unique(series << 32 | rows["sweep"], return_inverse=True, return_counts=True)
    times, means = (
        x - (np.bincount(groups, x) / counts)[groups]
        for x in (rows["end"] - rows["seconds"] / 2 - rows["interval"], rows["ordinary_mean"].astype(float))
    )
    squares = np.bincount(groups, times**2)
    is_fitted = (counts >= MIN_TREND_HOLD_COUNT) & (squares > 0)
    slopes = np.divide(
        np.bincount(groups, times * means), squares, out=np.zeros(len(counts)), where=is_fitted
    )
    return np.asarray(slopes[groups] * rows["interval"])


def _find_indexes(keys: IntArray, queries: IntArray) -> IntArray:
    """Return the index in `keys` of each of `queries`, or -1."""
    if not len(keys):
        return np.full(len(queries), -1)
    order = np.argsort(keys)
    indexes = order[np.searchsorted(keys[order], queries).clip(max=len(keys) - 1)]
    return np.where(keys[indexes] == queries, indexes, -1)


def _get_sign(channel: Channel) -> float:
    return 1.0 if channel.goal == "minimize" else -1.0


def _convert_value(value: float) -> float | None:
    return float(value) if np.isfinite(value) else None


def _build_cost(channel: Channel, costs: _GroupCosts, group: int, harm: float | None) -> ObjectiveCost:
    assert channel.goal
    hours, cost = float(costs.held_hours[group]), _get_sign(channel) * costs.mean_changes[group]
    return ObjectiveCost(
        channel.id,
        channel.unit,
        channel.goal,
        int(costs.loop_counts[group]),
        int(costs.hold_counts[group]),
        hours,
        _convert_value(costs.ordinary_means[group]),
        _convert_value(cost),
        _convert_value(cost * hours),
        _convert_value(costs.errors[group]),
        _convert_value(costs.errors[group] * hours),
        harm,
        None if harm is None else harm * COST_WINDOW_HOURS,
    )
