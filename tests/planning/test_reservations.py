"""The invariants of `planning.sweeps.reservations`, under random needs and round lengths."""

import heapq
import itertools
import random

import pytest

from tests.planning.test_partitions import build_halls, build_topology
from vantra.planning.sweeps.reservations import (
    MAX_INCOMPLETE_ROUND_COUNT,
    LockRequest,
    Reservation,
    ReservationConflictError,
    Reservations,
)

UNLIMITED = build_topology(build_halls(1))


def run_partitions(needs, topology, seed, border_only_ids=(), end_time=100):
    """Return, by partition, the longest time without a complete round. A round lasts 0.5 to 1.5.

    Each round uses its whole claim. The partitions in `border_only_ids` need a complete one.
    """
    rng, reservations, round_ids = random.Random(seed), Reservations(), itertools.count(1)
    reservations.set_partitions(needs)
    idle_ids, rounds, now = list(needs), [], 0.0
    complete_times = {partition_id: [0.0] for partition_id in needs}
    while now < end_time:
        # The partition whose round has just ended asks first, as it does in the driver.
        for partition_id in idle_ids[::-1] * 2:
            if partition_id not in idle_ids:
                continue
            locks = frozenset(needs[partition_id])
            claim = reservations.claim_locks(partition_id, topology, LockRequest(locks, locks))
            reservations.release_reservation(partition_id)
            if claim is None:
                continue
            if claim.missing_locks and partition_id in border_only_ids:
                reservations.request_priority(partition_id)
                continue
            reservation = Reservation(claim.locks | claim.concurrency_locks, claim.held_quota)
            assert all(reservation.locks.isdisjoint(x.locks) for *_, x in rounds)
            reservations.add_reservation(round_id := next(round_ids), reservation)
            reservations.count_round(partition_id, not claim.missing_locks)
            heapq.heappush(rounds, (now + rng.uniform(0.5, 1.5), round_id, partition_id, reservation))
            idle_ids.remove(partition_id)
            if not claim.missing_locks:
                complete_times[partition_id].append(now)
        assert sum(x.held_quota or 0 for *_, x in rounds) <= topology.settings.max_held_fraction * 100
        now, round_id, partition_id, _ = heapq.heappop(rounds)  # It is empty after a deadlock.
        reservations.release_reservation(round_id)
        idle_ids.append(partition_id)
    return {
        partition_id: max(later - earlier for earlier, later in itertools.pairwise([*times, now]))
        for partition_id, times in complete_times.items()
    }


def build_ring(count):
    return {f"p{x:03}": {f"own-{x}", f"border-{x}", f"border-{(x + 1) % count}"} for x in range(count)}


THREE_WAY = {name: {name, "shared", *(x for x in ("ab", "bc", "ca") if name in x)} for name in "abc"}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("needs", [build_ring(2), THREE_WAY, build_ring(40)], ids=["2", "3", "40"])
@pytest.mark.parametrize("border_only_fraction", [0.0, 0.5, 1.0])
def test_every_partition_gets_all_of_its_locks_in_bounded_time(needs, border_only_fraction, seed):
    border_only_ids = random.Random(seed).sample(list(needs), round(border_only_fraction * len(needs)))
    waits = run_partitions(needs, UNLIMITED, seed, border_only_ids)
    assert max(waits.values()) < 3 * MAX_INCOMPLETE_ROUND_COUNT


def test_without_priority_a_partition_starves(monkeypatch):
    monkeypatch.setattr("vantra.planning.sweeps.reservations.MAX_INCOMPLETE_ROUND_COUNT", 10**9)
    assert max(run_partitions(THREE_WAY, UNLIMITED, 0).values()) > 90


@pytest.mark.parametrize("settings", [{"max_concurrent_pushes": 2}, {"max_held_fraction": 0.5}])
def test_partitions_take_turns_at_a_fleet_wide_limit(settings):
    waits = run_partitions({name: {name} for name in "abcde"}, build_topology(build_halls(1), **settings), 0)
    assert max(waits.values()) < 5


def test_quota_grows_when_other_partitions_finish_but_not_into_their_rounds():
    topology = build_topology(build_halls(1), max_held_fraction=0.6, max_concurrent_pushes=6)
    reservations, request = Reservations(), LockRequest(frozenset(), frozenset())
    reservations.set_partitions(["a", "b", "c"])
    claim = reservations.claim_locks("b", topology, request)
    assert (claim.held_quota, len(claim.concurrency_locks)) == (20, 2)
    reservations.add_reservation(1, Reservation(claim.concurrency_locks, claim.held_quota))
    reservations.set_partitions(["a"])
    assert reservations.claim_locks("a", topology, request) is None
    with pytest.raises(ReservationConflictError, match="held_quota=60 exceeds the unreserved 40"):
        reservations.check_reservation("a", topology, Reservation(frozenset(), 60))
    reservations.release_reservation(1)
    claim = reservations.claim_locks("a", topology, request)
    assert (claim.held_quota, len(claim.concurrency_locks)) == (60, 6)


def test_stalled_partition_blocks_nothing():
    reservations, locks = Reservations(), frozenset({"border"})
    reservations.set_partitions(["a", "b"])
    reservations.claim_locks("a", UNLIMITED, LockRequest(locks, locks))
    reservations.request_priority("a")
    reservations.release_reservation("a")
    assert reservations.claim_locks("b", UNLIMITED, LockRequest(locks, locks)).missing_locks == locks
    reservations.release_reservation("b")
    reservations.withdraw_request("a")
    assert reservations.claim_locks("b", UNLIMITED, LockRequest(locks, locks)).locks == locks


def test_every_second_priority_also_takes_the_extended_locks():
    reservations, locks = Reservations(), frozenset({"near", "far", "unused"})
    reservations.set_partitions(["a", "b"])
    request = LockRequest(locks, frozenset({"near"}), extended_locks=frozenset({"near", "far"}))
    yielded_locks = []
    for _ in range(4):
        reservations.add_reservation(1, Reservation(frozenset({"far"})))
        assert not reservations.claim_locks("a", UNLIMITED, request).missing_locks
        reservations.release_reservation("a")
        reservations.release_reservation(1)
        reservations.request_priority("a")
        yielded_locks.append(
            reservations.preview_claim("b", UNLIMITED, LockRequest(locks, locks)).missing_locks
        )
        reservations.count_round("a", is_complete=True)
    assert yielded_locks == [{"near"}, {"near", "far"}] * 2
