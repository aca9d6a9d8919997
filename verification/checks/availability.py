"""Failover times, and the completion of the sweep."""

import bisect
import itertools
import math
from collections.abc import Iterator

import msgspec

from verification.checks.reads import MAP_ROUTES, WRITE_ROUTE
from verification.history import History
from verification.records import Injection, Request

# Real seconds without a lease request after which the fleet counts as idle, not as unserved.
IDLE_SECONDS = 2
# HTTP 429 may refuse only these routes, and only after a wait of this many real seconds.
REFUSABLE_ROUTES = (*MAP_ROUTES, "GET /v1/verdicts", "GET /v1/audit", "GET /v1/fleet", "GET /v1/sweep")
MIN_REFUSAL_WAIT_SECONDS = 0.4


class Failover(msgspec.Struct):
    """The longest outages from one node's failure until it has rejoined, in real seconds."""

    kind: str
    node: int
    read_seconds: float  # Between two successful reads, on the worst of the other nodes.
    write_seconds: float  # Between two acknowledged writes on any of the other nodes.
    grant_seconds: float  # While leases were requested and none was granted.
    agent_seconds: float  # Until the last agent that lost its session had a new one.
    reconnected_agent_count: int
    grant_count: int  # Before the repair. If 0, `grant_seconds` shows nothing.


def measure_failovers(history: History) -> list[Failover]:
    reads, writes = history.list_responses(*MAP_ROUTES), history.list_responses(WRITE_ROUTE)
    leases = history.agents.leases.values()
    request_times = sorted(time for lease in leases for time in lease.acquire_times)
    grant_times = sorted(lease.grant_times[0] for lease in leases if lease.grant_times)
    speed = history.recording.speed
    failovers = []
    for fault in history.injections:
        if len(fault.nodes) != 1:
            continue
        (node,) = fault.nodes
        # The node had not failed yet when it received a request that it answered during the injection.
        start = max([fault.start, *(x.start for x in reads if x.node == node and x.end < fault.injected)])
        other_nodes = set(range(history.recording.node_count)) - {node}
        agent_outages = _list_agent_outages(history, fault, start, writes)
        outages = (
            max(_measure_response_gap(reads, {other}, start, fault.end) for other in other_nodes),
            _measure_response_gap(writes, other_nodes, start, fault.end),
            _measure_grant_gap([x for x in request_times if start <= x <= fault.end], grant_times, speed),
            max(agent_outages.values(), default=0),
        )
        read_seconds, write_seconds, grant_seconds, agent_seconds = (round(x / speed, 3) for x in outages)
        failovers.append(
            Failover(
                fault.kind,
                node,
                read_seconds,
                write_seconds,
                grant_seconds,
                agent_seconds,
                reconnected_agent_count=len(agent_outages),
                grant_count=sum(fault.injected < time < fault.repairing for time in grant_times),
            )
        )
    return failovers


def _measure_response_gap(responses: list[Request], nodes: set[int], start: float, end: float) -> float:
    times = sorted(x.end for x in responses if x.node in nodes and start < x.end < end)
    return max(later - earlier for earlier, later in itertools.pairwise([start, *times, end]))


def _measure_grant_gap(request_times: list[float], grant_times: list[float], speed: float) -> float:
    longest_gap, waiting_since, previous_time, previous_index = 0.0, 0.0, -math.inf, -1
    for time in request_times:
        index = bisect.bisect(grant_times, time)
        if index != previous_index or time - previous_time > IDLE_SECONDS * speed:
            waiting_since = time
        is_served = index < len(grant_times) and grant_times[index] - time <= IDLE_SECONDS * speed
        longest_gap = max(longest_gap, (grant_times[index] if is_served else time) - waiting_since)
        previous_time, previous_index = time, index
    return longest_gap


def _list_agent_outages(
    history: History, fault: Injection, start: float, writes: list[Request]
) -> dict[str, float]:
    """An agent notices a silent node late, so its first disconnection from it counts from the failure.

    A node with a full disk keeps serving, so it has not failed before the last write that it acknowledged.
    """
    healthy_endpoints = {x for node, x in enumerate(history.recording.endpoints) if node not in fault.nodes}
    serving_nodes = fault.nodes if fault.kind == "full-disk" else []
    own_writes = [
        x for x in writes if x.node in serving_nodes and start < x.start and x.end < fault.repairing
    ]
    outages: dict[str, float] = {}
    for loop, intervals in history.agents.disconnections.items():
        for interval in intervals:
            if not start <= interval.start <= fault.end:
                continue
            unserved_since = interval.start
            is_first = loop not in outages and interval.start < fault.repairing
            if is_first and interval.endpoint not in healthy_endpoints:
                unserved_since = max([start, *(x.start for x in own_writes if x.end < interval.start)])
            end = min(interval.end, history.recording.export_end)
            outages[loop] = max(outages.get(loop, 0), end - unserved_since)
    return outages


def check_failovers(failovers: list[Failover], limit_seconds: float) -> Iterator[str]:
    for x in failovers:
        if max(x.read_seconds, x.write_seconds, x.grant_seconds, x.agent_seconds) > limit_seconds:
            yield f"{x} exceeds {limit_seconds} s"


def check_statuses(history: History) -> Iterator[str]:
    """A fault causes only the documented errors."""
    min_seconds = MIN_REFUSAL_WAIT_SECONDS * history.recording.speed
    for x in history.requests:
        is_refused_read = x.status == 429 and x.route in REFUSABLE_ROUTES and x.end - x.start >= min_seconds
        if x.status >= 400 and x.status not in (410, 503, 507) and not is_refused_read:
            yield f"unexpected status in {x}"


def check_completion(history: History) -> Iterator[str]:
    """The sweep completed with one verdict for each candidate pair, and every loop optimizes."""
    state = (history.recording.sweep or {}).get("state")
    if state != "completed":
        yield f"the sweep's state is {state!r}"
    pairs = {verdict.pair for verdict in history.final_verdicts}
    if len(pairs) < len(history.final_verdicts):
        yield f"the export has {len(history.final_verdicts)} rows for {len(pairs)} pairs"
    for pair in pairs ^ history.scenario.candidate_pairs:
        yield f"{pair} is not a candidate pair" if pair in pairs else f"{pair} has no verdict"
    yield from (f"{x.pair} has a withdrawn verdict" for x in history.final_verdicts if x.is_withdrawn)
    for loop, holds in history.plant.holds.items():
        if holds and holds[-1].end == math.inf:
            yield f"{loop} is still held"
