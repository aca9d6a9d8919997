"""Which part of a sweep's running round gives way to work with priority. See journal/investigations.md.

Invariants:

1. A preempted loop no longer holds or pushes in the round, but watches its guardrails until the round's end.
2. A round with priority overlaps the round's reservation only in the locks of loops whose
   `compute_release_time` has passed. Their later readings are discarded, so P5 holds for both rounds.
3. The reservation still excludes all other rounds, since the ledger lacks the preempted holds until the round
   is finished. The work with priority counts `estimate_preempted_usage` instead.
"""

from collections.abc import Mapping, Set
from typing import NamedTuple

from vantra.experiment.round_index import RoundIndex
from vantra.leasing.rules import format_concurrency_lock
from vantra.planning.sweeps.ledger import LoopUsage, compute_takeover_seconds
from vantra.planning.sweeps.reservations import list_loop_locks


class Preemption(NamedTuple):
    loop_ids: list[str]  # They leave the round.
    experiment_ids: list[str]  # They are cancelled.


def select_preemption(index: RoundIndex, locks: Set[str]) -> Preemption:
    """Return the smallest part of the round without which it needs none of `locks`, and what that voids."""
    topology = index.topology
    loop_ids = [
        x
        for x in dict.fromkeys([*index.holds, *index.aligned_trains])
        if not locks.isdisjoint(list_loop_locks(topology, x))
    ]
    preempted_ids = set(loop_ids)
    # A randomized test is void for a receiver once a loop that could relay it has left.
    usable_ids = {
        x
        for hold in index.plan.holds
        if hold.loop not in preempted_ids and preempted_ids.isdisjoint(hold.required_loops)
        for x in hold.confirmations
    }
    experiment_ids = [
        x.id
        for x in index.plan.experiments
        if x.sender in preempted_ids
        or (x.train and (x.id not in usable_ids or not preempted_ids.isdisjoint(x.aligned_loops)))
        or (x.concurrency_index is not None and format_concurrency_lock(x.concurrency_index) in locks)
    ]
    return Preemption(loop_ids, experiment_ids)


def has_useful_remainder(index: RoundIndex, cancelled_ids: Set[str], now: float) -> bool:
    """Return False if a new round is better: no loop holds yet, or most of the holds would idle."""
    unfinished_ids = [x.id for x in index.plan.experiments if x.lease_end > now]
    return index.plan.start < now and 2 * sum(x not in cancelled_ids for x in unfinished_ids) > len(
        unfinished_ids
    )


def compute_release_time(index: RoundIndex, loop_id: str, preempted_at: float) -> float:
    """Return when the loop's leases have expired, and a connected agent has ended its hold."""
    settings = index.topology.settings
    takeover_seconds = compute_takeover_seconds(index.topology.loops[loop_id], settings)
    return preempted_at + settings.lease_seconds + takeover_seconds


def estimate_preempted_usage(index: RoundIndex, preempted_loops: Mapping[str, float]) -> dict[str, LoopUsage]:
    """Return the usage of the holds that had begun, by loop id.

    An agent that learns of the preemption late reports its longer rest with its availability.
    """
    usages = {}
    for loop_id, preempted_at in preempted_loops.items():
        takeover_seconds = compute_takeover_seconds(index.topology.loops[loop_id], index.topology.settings)
        if (hold := index.holds.get(loop_id)) and hold.start - takeover_seconds <= preempted_at:
            release_time = compute_release_time(index, loop_id, preempted_at)
            experiments = (x for x in index.list_own_experiments(loop_id) if x.lease_start < release_time)
            usages[loop_id] = LoopUsage(
                min(hold.end, preempted_at + takeover_seconds),
                min(hold.end, release_time) - hold.start + takeover_seconds,
                sum(len(x.pulses) for x in experiments),
            )
    return usages
