"""P1 and the fencing tokens."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from verification.agent_log import Lease
from verification.history import History
from verification.plant_log import Push


def check_exclusive_pushes(history: History) -> Iterator[str]:
    """At the plant, no two senders push on one resource or exclusion group at once."""
    return _find_overlaps(history, history.plant.pushes)


def check_exclusive_leases(history: History) -> Iterator[str]:
    """No lease is granted on a resource before there is proof that its previous holder is neutral."""
    releases = [x for x in history.requests if x.route == "POST /v1/quarantines/release"]

    def find_proof_time(lease: Lease) -> float:
        times = [x.start for x in releases if x.arguments["loop"] == lease.loop]
        times += history.agents.restore_proofs[lease.loop, lease.host]
        return min([lease.released_at, *(time for time in times if time > lease.grant_times[0])])

    intervals = (
        Push(lease.grant_times[0] + history.clock_error, find_proof_time(lease), loop, token)
        for (loop, token), lease in history.agents.leases_by_token.items()
    )
    return _find_overlaps(history, sorted(x for x in intervals if x.start < x.end))


def _find_overlaps(history: History, sorted_intervals: Iterable[Push]) -> Iterator[str]:
    groups = defaultdict(list)
    for index, group in enumerate(history.scenario.settings.exclusion_groups):
        for resource in group:
            groups[resource].append(f"exclusion group {index}")
    holders: dict[str, Push] = {}
    for interval in sorted_intervals:
        if interval.start > history.recording.export_end:
            return  # The logs of different processes end at different times.
        resources = history.scenario.loops[interval.loop].resources
        for lock in set(resources).union(*(groups[resource] for resource in resources)):
            holder = holders.get(lock)
            if holder and interval.start < holder.end:
                yield f"{lock}: {interval} overlaps {holder}"
            if holder is None or holder.end < interval.end:
                holders[lock] = interval


def check_pushes_are_leased(history: History) -> Iterator[str]:
    """A push starts after its grant, and is over when its sender claims to be neutral."""
    for push in history.plant.pushes:
        if push.start > history.recording.export_end:
            return
        lease = history.agents.leases_by_token.get((push.loop, push.token))
        if lease is None or push.start < lease.grant_times[0] - history.clock_error:
            yield f"{push} started without a grant"
        elif min(push.end, history.recording.export_end) > lease.released_at + history.clock_error:
            yield f"{push} was in force after its proof of neutral at {lease.released_at}"


def check_token_order(history: History) -> Iterator[str]:
    """A token belongs to one lease, and exceeds every token granted before that lease was requested."""
    leases = sorted((x for x in history.agents.leases.values() if x.tokens), key=lambda x: x.grant_times[0])
    grant_times = [lease.grant_times[0] for lease in leases]
    highest_tokens = [0, *itertools.accumulate((max(lease.tokens) for lease in leases), max)]
    used_tokens: set[int] = set()
    for lease in leases:
        name = f"experiment {lease.experiment_id} of {lease.loop} got tokens {sorted(lease.tokens)}"
        requested_at = min(lease.acquire_times, default=-math.inf)
        highest_token = highest_tokens[bisect.bisect(grant_times, requested_at - history.clock_error)]
        if len(lease.tokens) > 1 or lease.tokens & used_tokens:
            yield f"{name}: expected one unused token"
        elif min(lease.tokens) <= highest_token:
            yield f"{name} after token {highest_token} was granted"
        used_tokens |= lease.tokens
