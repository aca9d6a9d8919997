"""The hold time that a component's open pairs still need, and which of them cannot get it in time."""

import heapq
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from vantra.experiment.demand import (
    CHANNEL_DTYPE,
    REQUEST_DTYPE,
    DemandPayload,
    compute_held_limit,
    compute_layout_checksum,
    decode_payload,
)
from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.push_load import MAX_PROJECTED_SECONDS, PushLoad, PushLoadModel
from vantra.protocol.verdicts import ReceiverDemand, UndecidedReason


class ChannelLoad(NamedTuple):
    seconds: float  # Of the loop's holds.
    loop: str
    channel: str


@dataclass(frozen=True)
class Workload:
    """What the open pairs take if no hold idles, and each test needs what the detector projects."""

    open_count: int
    receiver_seconds: dict[str, float]  # Of the receiver's costliest channel.
    duration_seconds: float
    # Receivers whose payload is of another fleet version or release, so that the planner ignores it.
    outdated_receivers: list[str]
    # A diagnosis has neither of these.
    push_load: PushLoad | None = None
    costliest_channels: list[ChannelLoad] = field(default_factory=list)  # The first two.

    @property
    def hold_seconds(self) -> float:
        return sum(self.receiver_seconds.values())


class WorkloadModel:
    """All methods are CPU-bound."""

    def __init__(self, topology: Topology) -> None:
        settings = topology.settings
        self._topology = topology
        self._held_limit = max(compute_held_limit(topology), 1)
        self._checksums = {
            loop.id: compute_layout_checksum(topology.list_senders(loop.id), (x.id for x in loop.channels))
            for loop in topology.loops.values()
        }
        self._push_loads = PushLoadModel(topology)
        self._duty_cycles = {loop.id: compute_duty_cycle(loop, settings) for loop in topology.loops.values()}

    def measure_workload(self, demands: Mapping[str, ReceiverDemand]) -> Workload:
        channel_seconds: dict[str, list[float]] = {}

        def decode_payloads() -> Iterator[tuple[str, DemandPayload]]:
            for receiver, demand in demands.items():
                if payload := self._decode_payload(demand):
                    channel_seconds[receiver] = list_channel_seconds(payload)
                    yield receiver, payload

        push_load = self._push_loads.measure_load(decode_payloads())
        seconds = {receiver: max(values) for receiver, values in channel_seconds.items()}
        channel_loads = (
            ChannelLoad(value, receiver, channel.id)
            for receiver in heapq.nlargest(2, seconds, seconds.__getitem__)
            for value, channel in zip(
                channel_seconds[receiver], self._topology.loops[receiver].channels, strict=True
            )
        )
        duration_seconds = max(
            [
                sum(seconds.values()) / self._held_limit,
                *(x / self._duty_cycles[r] for r, x in seconds.items()),
            ]
        )
        open_count = sum(demand.open_count for demand in demands.values())
        outdated_receivers = [receiver for receiver in demands if receiver not in seconds]
        return Workload(
            open_count,
            seconds,
            duration_seconds,
            outdated_receivers,
            push_load,
            heapq.nlargest(2, channel_loads),
        )

    def select_infeasible_pairs(
        self,
        demands: Mapping[str, ReceiverDemand],
        workload: Workload,
        usable_seconds: float,
        hold_budgets: Mapping[str, float],
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Return the fewest pairs, by receiver and sender, without which the rest fit `usable_seconds`."""
        shared_limit = _compute_fair_share(
            list(workload.receiver_seconds.values()), usable_seconds * self._held_limit
        )
        reasons = {}
        for receiver, seconds in workload.receiver_seconds.items():
            limit = min(usable_seconds * self._duty_cycles[receiver], shared_limit)
            budget = hold_budgets.get(receiver, limit)
            if seconds > min(limit, budget):
                senders = self._topology.list_senders(receiver)
                indexes = _select_excess_senders(
                    decode_payload(demands[receiver].payload), min(limit, budget)
                )
                reason = UndecidedReason.HOLD_BUDGET if budget < limit else UndecidedReason.DEADLINE
                if indexes:
                    reasons[receiver] = {senders[index]: reason for index in indexes}
        return reasons

    def _decode_payload(self, demand: ReceiverDemand) -> DemandPayload | None:
        try:
            payload = decode_payload(demand.payload)
        except msgspec.DecodeError:
            return None
        byte_count = len(self._topology.loops[demand.receiver].channels) * CHANNEL_DTYPE.itemsize
        expected = self._checksums[demand.receiver], byte_count
        return payload if (payload.layout_checksum, len(payload.channels)) == expected else None


def compute_duty_cycle(loop: Loop, settings: Settings) -> float:
    """Return the largest fraction of the time for which `loop` may hold."""
    return 1 / (1 + settings.min_rest_seconds / loop.get_max_hold_seconds(settings))


def list_channel_seconds(payload: DemandPayload) -> list[float]:
    """Return the receiver's hold time that each channel's open tests need."""
    seconds = np.frombuffer(payload.channels, CHANNEL_DTYPE)["projected_seconds"]
    return [min(MAX_PROJECTED_SECONDS, value) for value in seconds.tolist()]


def _compute_fair_share(requests: list[float], capacity: float) -> float:
    """Return the largest limit on each of `requests` under which they sum to at most `capacity`."""
    if sum(requests) <= capacity:
        return capacity
    values = np.sort(requests)
    return float(((capacity - (np.cumsum(values) - values)) / np.arange(len(values), 0, -1)).max())


def _select_excess_senders(payload: DemandPayload, limit_seconds: float) -> list[int]:
    """Return the indexes of the costliest senders, until each channel's others fit `limit_seconds`."""
    requests = np.frombuffer(payload.requests, REQUEST_DTYPE)
    channel_seconds = list_channel_seconds(payload)
    is_excess = np.zeros(int(requests["sender"].max(initial=0)) + 1, bool)
    for channel in np.argsort(channel_seconds)[::-1]:
        rows = requests[requests["channel"] == channel]
        # A train has no deficit, so suspects are given up last.
        weights = np.bincount(rows["sender"], rows["deficit"].astype(float) + 1, len(is_excess))
        costs = channel_seconds[channel] * weights / max(weights.sum(), 1) * ~is_excess
        order = np.argsort(costs, kind="stable")
        is_excess[order] |= np.cumsum(costs[order]) > max(limit_seconds, 0.0)
    return list(np.flatnonzero(is_excess).tolist())
