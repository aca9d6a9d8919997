"""Which partition may plan with which loops, and with how much of the fleet-wide limits.

Invariants:

1. A round reserves its held loops, all of their locks, its concurrency indexes and a quota of held loops,
   from its save until it is finished. Reservations are disjoint, and their quotas fit `max_held_fraction`.
   P5 depends on this, because an analysis ignores the completed leases of other rounds.
2. A partition claims the free locks before it plans, so its round has no conflict. It never waits while it
   has a claim, so there is no deadlock.
3. A partition that has lacked a needed lock for `MAX_INCOMPLETE_ROUND_COUNT` rounds, or can plan nothing
   without it, gets priority. Its needed locks then go to no other, unless that has priority and a lower
   ticket. One round with all of them ends its priority, and gives it a ticket above its contenders'. So no
   partition starves, however many meet at a border.
4. A loop with locks in two reservations can hold in neither. Every second priority also takes the extended
   locks, so a border alternates between four positions, which block different loops.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from vantra.experiment.demand import compute_held_limit
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.fleet.validation import MAX_LOOPS
from vantra.leasing.rules import format_concurrency_lock
from vantra.protocol.rounds import HoldPosition, RoundPlan

# A border idles for half a round whenever it changes sides. See journal/partitions.md.
MAX_INCOMPLETE_ROUND_COUNT = 8

Owner = int | str  # A round id, or the id of a partition that is planning.


class Reservation(NamedTuple):
    locks: frozenset[str]
    held_quota: int | None = None  # None without `max_held_fraction`.
    has_priority: bool = False  # The partitions share what such rounds leave of the fleet-wide limits.


class LockRequest(NamedTuple):
    locks: frozenset[str]  # All that the partition can use.
    needed_locks: frozenset[str]  # With these, it can plan any experiment for its own open pairs.
    quarantined_locks: frozenset[str] = frozenset()
    extended_locks: frozenset[str] = frozenset()  # Of all rings of loops around its requesting receivers.


class Claim(NamedTuple):
    locks: frozenset[str]
    missing_locks: frozenset[str]  # Of the needed ones.
    held_quota: int | None
    concurrency_locks: frozenset[str]
    blocked_concurrency_locks: frozenset[str]  # The rest of `max_concurrent_pushes`.
    is_reduced: bool = False  # A round with priority has a part of `held_quota`.


class ReservationConflictError(ValueError):
    pass


def compute_push_limit(settings: Settings) -> int | None:
    """Return `max_concurrent_pushes`, as far as any fleet can reach it."""
    return settings.max_concurrent_pushes and min(settings.max_concurrent_pushes, MAX_LOOPS)


def _list_concurrency_locks(settings: Settings) -> list[str]:
    return [format_concurrency_lock(index) for index in range(compute_push_limit(settings) or 0)]


def list_loop_locks(topology: Topology, loop_id: str) -> list[str]:
    """The loop itself is a lock too, because a later fleet version may give it other resources."""
    return [f"loop:{loop_id}", *topology.list_locks(loop_id)]


def build_reservation(topology: Topology, plan: RoundPlan, held_quota: int | None) -> Reservation:
    """`topology` is the whole fleet of `plan`. A round without `held_quota` has the whole limit."""
    # An investigation uses only its receiver's readings, so pushes may reach the neighbors that it holds.
    senders = {experiment.sender for experiment in plan.experiments}
    observed = (x.loop for x in plan.holds if x.position is not HoldPosition.NEUTRAL or x.loop in senders)
    locks = {lock for loop_id in observed for lock in topology.list_locks(loop_id)}
    locks.update(f"loop:{hold.loop}" for hold in plan.holds)
    # Two rounds have different cells, and a loop can align its trials with only one of them.
    locks.update(f"loop:{x}" for experiment in plan.experiments for x in experiment.aligned_loops)
    indexes = {experiment.concurrency_index for experiment in plan.experiments}
    locks.update(format_concurrency_lock(index) for index in indexes if index is not None)
    if held_quota is None and topology.settings.max_held_fraction < 1:
        held_quota = compute_held_limit(topology)
    return Reservation(frozenset(locks), held_quota, plan.priority_id > 0)


@dataclass
class _PartitionState:
    ticket: int | None = None
    needed_locks: frozenset[str] = frozenset()
    incomplete_round_count: int = 0
    priority_count: int = 0  # Of the priorities that have ended.

    def select_priority_locks(self, request: LockRequest) -> frozenset[str]:
        """Return the locks that the current or the next priority takes from the other partitions."""
        if self.priority_count % 2:
            return request.needed_locks | request.extended_locks & request.locks
        return request.needed_locks

    @property
    def has_priority(self) -> bool:
        return self.incomplete_round_count >= MAX_INCOMPLETE_ROUND_COUNT


class Reservations:
    """Each `topology` is that of the whole fleet."""

    def __init__(self) -> None:
        self._reservations: dict[Owner, Reservation] = {}
        self._owners: dict[str, Owner] = {}  # By lock.
        self._partitions: dict[str, _PartitionState] = {}  # The unfinished ones, by id.
        self._requesters: dict[str, set[str]] = defaultdict(set)  # By lock, the partitions that need it.
        self._quota_queue: dict[str, None] = {}  # The partitions that wait for a quota, in order.

    def set_partitions(self, partition_ids: Collection[str]) -> None:
        """Divide the fleet-wide limits among `partition_ids`, and forget all other partitions."""
        for partition_id in self._partitions.keys() - partition_ids:
            self.withdraw_request(partition_id)
            del self._partitions[partition_id]
        for partition_id in partition_ids:
            self._partitions.setdefault(partition_id, _PartitionState())

    def claim_locks(self, partition_id: str, topology: Topology, request: LockRequest) -> Claim | None:
        """Claim the result of `preview_claim`. The partition's need stands until its next request."""
        state = self._partitions[partition_id]
        self._set_needed_locks(partition_id, state.select_priority_locks(request))
        if state.ticket is None:
            # The first tickets colour the partitions, so that no long chain of them waits for one.
            tickets = self._list_contending_tickets(partition_id)
            state.ticket = next(x for x in itertools.count() if x not in tickets)
        if claim := self.preview_claim(partition_id, topology, request):
            self._quota_queue.pop(partition_id, None)
            self.add_reservation(
                partition_id, Reservation(claim.locks | claim.concurrency_locks, claim.held_quota)
            )
        else:
            self._quota_queue.setdefault(partition_id)
        return claim

    def preview_claim(self, partition_id: str, topology: Topology, request: LockRequest) -> Claim | None:
        """Return what a partition without a claim could get now; None if it must wait for its quota."""
        if (quota := self._select_quota(partition_id, topology, request.quarantined_locks)) is None:
            return None
        own, locks = self._partitions[partition_id], request.locks - self._owners.keys()
        priority_locks = own.select_priority_locks(request)
        for other_id in self._list_contenders(partition_id, request.locks):
            if (other := self._partitions[other_id]).has_priority:
                is_ahead = own.has_priority and (own.ticket, partition_id) < (other.ticket, other_id)
                locks -= other.needed_locks - priority_locks if is_ahead else other.needed_locks
        claimed = frozenset(locks)
        blocked = frozenset(_list_concurrency_locks(topology.settings)) - quota.locks
        is_reduced = any(x.has_priority and x.held_quota for x in self._reservations.values())
        return Claim(
            claimed, request.needed_locks - claimed, quota.held_quota, quota.locks, blocked, is_reduced
        )

    def count_round(self, partition_id: str, is_complete: bool) -> None:
        """Count a round that the partition has planned, with or without all of its needed locks."""
        if is_complete:
            self._end_priority(partition_id)
        else:
            self._partitions[partition_id].incomplete_round_count += 1

    def request_priority(self, partition_id: str) -> None:
        """Call if the partition can plan nothing without its missing locks."""
        self._partitions[partition_id].incomplete_round_count = MAX_INCOMPLETE_ROUND_COUNT

    def withdraw_request(self, partition_id: str) -> None:
        """Call if the partition can plan nothing even with all of its locks."""
        self._end_priority(partition_id)
        self._set_needed_locks(partition_id, frozenset())
        self._quota_queue.pop(partition_id, None)
        self.release_reservation(partition_id)

    def check_reservation(self, partition_id: str, topology: Topology, reservation: Reservation) -> None:
        """Raise `ReservationConflictError` unless a round of the partition may have `reservation`."""
        for lock in sorted(reservation.locks & self._owners.keys()):
            if (owner := self._owners[lock]) != partition_id:
                raise ReservationConflictError(f"lock {lock!r} is reserved by {owner!r}")
        if quota := reservation.held_quota:
            free_count = compute_held_limit(topology) - self._sum_held_quotas(partition_id)
            if quota > free_count:
                raise ReservationConflictError(f"held_quota={quota} exceeds the unreserved {free_count}")

    def has_reservation(self, owner: Owner) -> bool:
        return owner in self._reservations

    def add_reservation(self, owner: Owner, reservation: Reservation) -> None:
        self._reservations[owner] = reservation
        self._owners.update(dict.fromkeys(reservation.locks, owner))

    def release_reservation(self, owner: Owner) -> None:
        if reservation := self._reservations.pop(owner, None):
            for lock in reservation.locks:
                if self._owners.get(lock) == owner:
                    del self._owners[lock]

    def _set_needed_locks(self, partition_id: str, locks: frozenset[str]) -> None:
        state = self._partitions[partition_id]
        for lock in state.needed_locks - locks:
            self._requesters[lock].remove(partition_id)
            if not self._requesters[lock]:
                del self._requesters[lock]
        for lock in locks - state.needed_locks:
            self._requesters[lock].add(partition_id)
        state.needed_locks = locks

    def _list_contenders(self, partition_id: str, locks: frozenset[str]) -> set[str]:
        return {x for lock in locks for x in self._requesters.get(lock, ())} - {partition_id}

    def _list_contending_tickets(self, partition_id: str) -> set[int]:
        contenders = self._list_contenders(partition_id, self._partitions[partition_id].needed_locks)
        return {self._partitions[x].ticket or 0 for x in contenders}

    def _end_priority(self, partition_id: str) -> None:
        state = self._partitions[partition_id]
        if state.has_priority:
            state.ticket = max([state.ticket or 0, *self._list_contending_tickets(partition_id)]) + 1
            state.priority_count += 1
        state.incomplete_round_count = 0

    def _sum_held_quotas(self, partition_id: str) -> int:
        return sum(x.held_quota or 0 for owner, x in self._reservations.items() if owner != partition_id)

    def _select_quota(
        self, partition_id: str, topology: Topology, quarantined_locks: frozenset[str]
    ) -> Reservation | None:
        """Return an equal share of each limit, if that leaves one for each partition that waited first."""
        settings, partition_count = topology.settings, len(self._partitions)
        share_count = 1 + [*self._quota_queue, partition_id].index(partition_id)
        held_quota, priorities = None, [x for x in self._reservations.values() if x.has_priority]
        if settings.max_held_fraction < 1:
            held_limit = compute_held_limit(topology)
            # A full quota fits twice the largest confirmation, so half of it is still of use.
            priority_count = min(sum(x.held_quota or 0 for x in priorities), held_limit // 2)
            held_quota = (held_limit - priority_count) // partition_count
            if share_count * held_quota > held_limit - self._sum_held_quotas(partition_id):
                return None
        usable = [lock for lock in _list_concurrency_locks(settings) if lock not in quarantined_locks]
        free = [lock for lock in usable if lock not in self._owners]
        shared_count = sum(not any(lock in x.locks for x in priorities) for lock in usable)
        push_quota = max(shared_count // partition_count, 1)
        if usable and share_count * push_quota > len(free):
            return None
        return Reservation(frozenset(free[:push_quota]), held_quota)
