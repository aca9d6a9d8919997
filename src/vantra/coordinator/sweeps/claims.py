"""The leader's reservations, and one partition's claims on them.

The store enforces them. `SweepRounds.save_round` checks a round against all unfinished ones, and commits only
if the round counter shows that no process has saved another since.
"""

import asyncio
import math
from collections.abc import Collection, Iterable
from contextlib import suppress

from msgspec.structs import replace

from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.tasks import RunBlocking
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweeps.borders import restrict_constraints, restrict_demands
from vantra.planning.sweeps.reservations import (
    Claim,
    LockRequest,
    Owner,
    Reservations,
    build_reservation,
)


class StartSchedule:
    """Spreads the first rounds of idle partitions in time."""

    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}  # By partition id.
        self._last_start = "", -math.inf, 0.0  # Its partition id, its time and its interval.

    def schedule_start(self, partition_id: str, earliest_time: float, interval_seconds: float) -> float:
        """Return when an idle partition may plan, and keep the next one waiting for `interval_seconds`.

        The time stands until the partition's next claim, also if a fleet change replaces its runner.
        """
        if partition_id not in self._start_times:
            last_id, last_time, last_seconds = self._last_start
            # A partition that could not use its interval does not wait for the end of it.
            time = max(earliest_time, last_time + last_seconds * (last_id != partition_id))
            self._start_times[partition_id], self._last_start = time, (partition_id, time, interval_seconds)
        return self._start_times[partition_id]

    def clear_start(self, partition_id: str) -> None:
        self._start_times.pop(partition_id, None)


class LeaderReservations(Reservations):
    """Serves one step of the driver."""

    def __init__(self, run_blocking: RunBlocking, starts: StartSchedule) -> None:
        super().__init__()
        self._run_blocking = run_blocking
        self._has_changed = asyncio.Event()
        self.starts = starts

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
        super().release_reservation(owner)
        self._has_changed.set()
        self._has_changed = asyncio.Event()

    async def wait_for_release(self) -> None:
        await self._has_changed.wait()

    def claim_locks(self, partition_id: str, topology: Topology, request: LockRequest) -> Claim | None:
        self.starts.clear_start(partition_id)
        return super().claim_locks(partition_id, topology, request)


class ComponentClaim:
    """What one component may use for its next round. `fleet_topology` is that of the whole fleet."""

    def __init__(
        self,
        component: Component,
        reservations: LeaderReservations,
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
        self.is_complete = bool(claim and not claim.missing_locks)
        # An uncut component lacks locks only until the rounds of an earlier fleet version have ended.
        self.is_usable = self.is_complete or bool(claim and component.partition.is_cut)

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
