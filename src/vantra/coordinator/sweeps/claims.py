"""A process's reservations, and one partition's claims on them.

The store enforces them; see `round_writer`. Claims and priorities only avoid conflicts and starvation, so the
owners exchange their partitions' requests with a delay, and their claims not at all.
"""

import asyncio
import math
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.tasks import RunBlocking
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweeps.borders import is_mostly_blocked, restrict_constraints, restrict_demands
from vantra.planning.sweeps.reservations import (
    Claim,
    LockRequest,
    Owner,
    Reservation,
    Reservations,
    build_reservation,
)
from vantra.protocol.verdicts import ReceiverDemand
from vantra.store.owners import BorderRequest


class StartSchedule:
    """Spreads the first rounds of idle partitions in time."""

    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}  # By partition id.
        self._last_start = "", -math.inf, 0.0  # Its partition id, its time and its interval.
        self._slot_index, self._stride, self._origin = 0, 1.0, -math.inf

    def set_slot(self, index: int, stride: float) -> None:
        """Take one in `stride` starts from the `index`-th on, because other processes schedule the rest."""
        self._slot_index, self._stride = index, stride

    def set_origin(self, time: float) -> None:
        """Count the slots from `time`, at which the sweep starts or resumes, or a blackout ends."""
        self._origin = max(self._origin, time)

    def schedule_start(self, partition_id: str, earliest_time: float, interval_seconds: float) -> float:
        """Return when an idle partition may plan, and keep the next one waiting for `interval_seconds`.

        The time stands until the partition's next claim, also if a fleet change replaces its runner.
        """
        if partition_id not in self._start_times:
            last_id, last_time, last_seconds = self._last_start
            # A partition that could not use its interval does not wait for the end of it.
            time = max(
                earliest_time,
                last_time + self._stride * last_seconds * (last_id != partition_id),
                self._origin + self._slot_index * interval_seconds if self._slot_index else -math.inf,
            )
            self._start_times[partition_id], self._last_start = time, (partition_id, time, interval_seconds)
        return self._start_times[partition_id]

    def clear_start(self, partition_id: str) -> None:
        self._start_times.pop(partition_id, None)


class SharedReservations(Reservations):
    """Has the rounds of all processes, and the requests of other owners' partitions beside its own."""

    def __init__(self, run_blocking: RunBlocking, starts: StartSchedule) -> None:
        super().__init__()
        self._run_blocking = run_blocking
        self._has_changed = asyncio.Event()
        self._local_ids: frozenset[str] = frozenset()
        self._remote_requests: Mapping[str, BorderRequest] = {}
        self.starts = starts

    def set_partitions(self, partition_ids: Collection[str]) -> None:
        """Set the unfinished partitions of this process."""
        if self._local_ids != (local_ids := frozenset(partition_ids)):
            for partition_id in self._local_ids - local_ids:
                self.withdraw_request(partition_id)
            self._local_ids = local_ids
            self._apply_requests()

    def set_remote_requests(self, requests: Mapping[str, BorderRequest], unreported_count: int) -> None:
        """`unreported_count` more partitions get their shares of the fleet-wide limits."""
        unreported = {f"\0{index}": BorderRequest(None, (), 0) for index in range(unreported_count)}
        if self._remote_requests != (requests := {**requests, **unreported}):
            self._remote_requests = requests
            self._apply_requests()
            self._notify_waiters()

    def list_requests(self) -> dict[str, BorderRequest]:
        """A loop is free only with all of its resources, so its own lock is left out."""
        states = ((x, self._partitions[x]) for x in sorted(self._local_ids))
        return {
            partition_id: BorderRequest(
                state.ticket,
                tuple(sorted(x for x in state.needed_locks if not x.startswith("loop:"))),
                state.incomplete_round_count,
            )
            for partition_id, state in states
        }

    async def reserve_rounds(
        self, active_rounds: Iterable[ActiveRound], finished_ids: Collection[int]
    ) -> None:
        """Add the rounds that an earlier step or another process has saved."""
        for active_round in list(active_rounds):
            index = active_round.index
            if not (self.has_reservation(index.plan.id) or index.plan.id in finished_ids):
                reservation = await self._run_blocking(
                    build_reservation, index.topology, index.plan, active_round.held_quota
                )
                self.add_reservation(index.plan.id, reservation)

    def release_reservation(self, owner: Owner) -> None:
        """After a preemption, a lock can be in several reservations. It then passes to one that remains."""
        released = self._reservations.get(owner, Reservation(frozenset()))
        super().release_reservation(owner)
        for other_id, other in self._reservations.items():
            if released.has_priority or other.has_priority:
                self._owners.update(dict.fromkeys(released.locks & other.locks, other_id))
        self._notify_waiters()

    def remove_preempted_locks(self, reservation: Reservation, round_ids: Collection[int]) -> Reservation:
        """Return `reservation` without the locks that no owner has, apart from the rounds `round_ids`."""
        others = (x.locks for owner, x in self._reservations.items() if owner not in round_ids)
        return reservation._replace(locks=frozenset[str]().union(*(reservation.locks & x for x in others)))

    async def wait_for_release(self) -> None:
        await self._has_changed.wait()

    def claim_locks(self, partition_id: str, topology: Topology, request: LockRequest) -> Claim | None:
        self.starts.clear_start(partition_id)
        return super().claim_locks(partition_id, topology, request)

    def _apply_requests(self) -> None:
        super().set_partitions(self._local_ids.union(self._remote_requests))
        for partition_id, request in self._remote_requests.items():
            if partition_id not in self._local_ids:
                self._set_needed_locks(partition_id, frozenset(request.needed_locks))
                state = self._partitions[partition_id]
                state.ticket, state.incomplete_round_count = request.ticket, request.incomplete_round_count

    def _notify_waiters(self) -> None:
        self._has_changed.set()
        self._has_changed = asyncio.Event()


class ComponentClaim:
    """What one component may use for its next round. `fleet_topology` is that of the whole fleet."""

    def __init__(
        self,
        component: Component,
        reservations: SharedReservations,
        fleet_topology: Topology,
        request: LockRequest,
    ) -> None:
        self._component = component
        self._reservations = reservations
        self._fleet_topology = fleet_topology
        self._request = request
        self._claim = claim = reservations.claim_locks(component.id, fleet_topology, request)
        self.held_quota = claim and claim.held_quota
        # No other component keeps this one from any request of its own receivers.
        self.is_complete = bool(claim and not (claim.missing_locks or claim.is_reduced))
        self.lacks_locks = bool(claim and claim.missing_locks)
        # An uncut component lacks locks only until the rounds of an earlier fleet version have ended.
        self.is_usable = bool(claim and (component.partition.is_cut or not claim.missing_locks))

    def is_mostly_blocked(self, demands: Mapping[str, ReceiverDemand]) -> bool:
        """`demands` are those of the component's own receivers. This is CPU-bound."""
        partition, claim = self._component.partition, self._claim
        return bool(
            claim and is_mostly_blocked(partition.topology, demands, partition.list_free_loops(claim))
        )

    def restrict_request(self, request: RoundRequest) -> RoundRequest:
        """Return `request` without what the claim lacks. This is CPU-bound."""
        assert self._claim, "an unusable claim allows no round"
        partition = self._component.partition
        blocked_locks = request.blocked_resources | self._claim.blocked_concurrency_locks
        request = replace(request, blocked_resources=blocked_locks, held_limit=self.held_quota)
        if not partition.is_cut:
            return request
        free_loops = partition.list_free_loops(self._claim)
        return replace(
            request,
            demands=restrict_demands(partition.topology, request.demands, free_loops),
            constraints=restrict_constraints(request.constraints, free_loops),
        )

    def count_round(self, serves_own_receiver: bool) -> None:
        if self.is_complete or serves_own_receiver:
            self._reservations.count_round(self._component.id, self.is_complete)
        else:
            self._reservations.request_priority(self._component.id)

    def release_locks(self) -> None:
        self._reservations.release_reservation(self._component.id)

    def withdraw_request(self) -> None:
        self._reservations.withdraw_request(self._component.id)

    async def wait_for_locks(self, timeout_seconds: float) -> None:
        """Take priority, and wait until a new claim would get more. `timeout_seconds` is event-loop time."""
        self._reservations.request_priority(self._component.id)
        self.release_locks()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not self._has_freed_locks():
                    await self._reservations.wait_for_release()

    def _has_freed_locks(self) -> bool:
        claim = self._reservations.preview_claim(self._component.id, self._fleet_topology, self._request)
        return bool(claim and not (self._claim and self._claim.missing_locks <= claim.missing_locks))
