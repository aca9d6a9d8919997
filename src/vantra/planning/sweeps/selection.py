"""Which of the receivers' requests the next round may serve."""

import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import DAY_SECONDS, ReceiverDemand, TimeSpan

# A round starts before this last part of a required window, which leaves time for its pulses to start in it.
WINDOW_MARGIN_FRACTION = 1 / 3

Interval = tuple[float, float]


class DueDemands(NamedTuple):
    demands: Mapping[str, ReceiverDemand]  # Without the requests that need another time of day.
    next_start: float  # The earliest time at which one of those is due; infinite if there is none.
    unreachable_senders: dict[str, list[str]]  # By receiver: those of them that no interval allows.


def select_due_demands(
    topology: Topology, demands: Mapping[str, ReceiverDemand], intervals: Iterable[Interval]
) -> DueDemands:
    """Rounds may start in `intervals`, which are finite and sorted. The next starts with the first."""
    timed_demands = [demand for demand in demands.values() if demand.required_windows]
    if not (timed_demands and (intervals := list(intervals))):
        return DueDemands(demands, math.inf, {})
    due_demands, next_start = dict(demands), math.inf
    unreachable_senders: dict[str, list[str]] = {}
    for demand in timed_demands:
        senders = topology.list_senders(demand.receiver)
        is_due = np.ones(len(senders), bool)
        for index, sender in enumerate(senders):
            windows = demand.required_windows.get(sender)
            if windows and (start := _find_start(windows, intervals)) > intervals[0][0]:
                is_due[index], next_start = False, min(next_start, start)
                if start == math.inf:
                    unreachable_senders.setdefault(demand.receiver, []).append(sender)
        due_demands[demand.receiver] = _select_requests(demand, is_due[_decode_requests(demand)["sender"]])
    return DueDemands(due_demands, next_start, unreachable_senders)


def limit_failing_senders(
    topology: Topology, demands: Mapping[str, ReceiverDemand], failure_counts: Mapping[str, int]
) -> Mapping[str, ReceiverDemand]:
    """Keep one request of each sender in `failure_counts`, so that its retry holds a single receiver.

    The receivers take turns. One completed experiment resets the count, and so restores the other requests.
    """
    limited_demands = dict(demands)
    for sender, failure_count in failure_counts.items():
        marks = {
            x: _decode_requests(limited_demands[x])["sender"] == topology.list_senders(x).index(sender)
            for x in topology.list_receivers(sender)
            if x in demands
        }
        receivers = [receiver for receiver, is_own in marks.items() if is_own.any()]
        for turn, receiver in enumerate(receivers):
            is_selected = ~marks[receiver]
            is_selected[marks[receiver].argmax()] = turn == failure_count % len(receivers)
            limited_demands[receiver] = _select_requests(limited_demands[receiver], is_selected)
    return limited_demands


def _find_start(windows: Sequence[TimeSpan], intervals: Sequence[Interval]) -> float:
    """Return the first time in `intervals` at which a round can serve one of the daily `windows`."""
    for first, last in intervals:
        days = range(math.floor(first / DAY_SECONDS) - 1, math.ceil(last / DAY_SECONDS))
        for day, (start, end) in itertools.product(days, sorted(windows)):
            earliest = max(first, day * DAY_SECONDS + start)
            if earliest <= min(last, day * DAY_SECONDS + end - WINDOW_MARGIN_FRACTION * (end - start)):
                return earliest
    return math.inf


def _decode_requests(demand: ReceiverDemand) -> NDArray[np.void]:
    return np.frombuffer(decode_payload(demand.payload).requests, REQUEST_DTYPE)


def _select_requests(demand: ReceiverDemand, is_selected: NDArray[np.bool_]) -> ReceiverDemand:
    payload = decode_payload(demand.payload)
    requests = np.frombuffer(payload.requests, REQUEST_DTYPE)[is_selected]
    return replace(demand, payload=msgspec.msgpack.encode(replace(payload, requests=requests.tobytes())))
