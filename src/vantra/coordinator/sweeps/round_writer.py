"""Saves rounds from any process, and keeps its ledger and reservations consistent with all others' rounds.

Every save compares the round counter and rewrites it. So a save commits only if its process has checked it
against every round that was saved before. A fleet change compares the counter and a save the fleet's head, so
neither misses the other.
"""

import asyncio
import math
from collections.abc import Collection, Sequence
from functools import partial

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.claims import SharedReservations, StartSchedule
from vantra.coordinator.sweeps.context import ClusterState
from vantra.fleet.compatibility import requires_new_rounds
from vantra.planning.rounds.experiments import shift_round
from vantra.planning.sweeps.false_alarm_pool import FalseAlarmPool
from vantra.planning.sweeps.ledger import DAY_SECONDS, WEEK_SECONDS, LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.patch_review import list_forbidden_experiments, review_patch
from vantra.planning.sweeps.reservations import Reservation, ReservationConflictError, build_reservation
from vantra.planning.sweeps.round_spacing import estimate_late_fraction, find_start_delay
from vantra.protocol.rounds import RoundPlan
from vantra.store.codec import SkipCorruptRecord
from vantra.store.interface import Compare
from vantra.store.rounds import MAX_LOGGED_COUNT, ROUND_COUNTER_KEY, RoundCounter
from vantra.store.sweeps import StaleStateError, require_commit

# Their ids take about 250 kB of the round's header. A change that forbids more cancels the round.
MAX_CANCELLED_EXPERIMENT_COUNT = 10_000


class RoundConflictError(StaleStateError):
    """The round of another process came first. The caller can plan again at once."""


class RoundWriter:
    def __init__(self, cluster: ClusterState) -> None:
        self.ledger = SweepLedger(0)
        self.reservations = SharedReservations(cluster.run_blocking, StartSchedule())
        self.false_alarms = FalseAlarmPool()
        self.amplitudes = cluster.amplitudes.create_mirror()
        # Held for each write that compares the counter or the fleet's head, so that only processes collide.
        self.write_lock = asyncio.Lock()
        self._ledger_lock = asyncio.Lock()  # Acquired before `write_lock`.
        self._counter = RoundCounter(0, Compare(ROUND_COUNTER_KEY, 0), ())  # The newest that was seen.
        self._cluster = cluster
        self._feed = cluster.rounds
        self._repository = cluster.rounds.repository
        # Each round up to `_synchronized_id` in the counter's log is in `ledger` or in `_unfinished_ids`.
        self._synchronized_id: int | None = None  # None until `ledger` is loaded.
        self._unfinished_ids: set[int] = set()

    async def load_counter(self) -> RoundCounter:
        """Make the feed complete as of the result."""
        counter = self._cache_counter(await self._repository.load_counter())
        await self._feed.wait_for_revision(counter.guard.revision)
        return counter

    async def claim_rounds(self, compares: Sequence[Compare]) -> None:
        """Make the feed complete: afterwards no earlier `save_round` can still commit."""
        async with self.write_lock:
            counter = await self._increase_counter(0, compares)
        await self._feed.wait_for_revision(counter.guard.revision)

    async def allocate_round_id(self, compares: Sequence[Compare], unused_id: int = 0) -> int:
        """Return the newest id, because the rounds that hold one loop must have increasing ids."""
        if 0 < unused_id == self._counter.last_id:
            return unused_id
        async with self.write_lock:
            return (await self._increase_counter(1, compares)).last_id

    async def load_ledger(self, sweep_id: int) -> list[ActiveRound]:
        """Bring `ledger` and `reservations` up to date, and return the sweeps' rounds that it may lack."""
        async with self._ledger_lock:
            if self.ledger.sweep_id != sweep_id:
                self.ledger, self._synchronized_id = SweepLedger(sweep_id), None
                self.reservations.starts = StartSchedule()
            await self._synchronize_rounds()
            return self.list_sweep_rounds()

    def list_sweep_rounds(self) -> list[ActiveRound]:
        """Return the unfinished rounds. Those with a negative sweep id belong to investigations."""
        plans = ((x, x.index.plan) for x in self._feed.rounds.values())
        return [x for x, plan in plans if plan.sweep_id >= 0 and plan.id not in self.ledger.round_ids]

    async def synchronize_rounds(self) -> int:
        """Bring `ledger` and `reservations` up to date. Return the id of the round that was saved last."""
        async with self._ledger_lock:
            return (await self._synchronize_rounds()).last_saved_id

    async def follow_rounds(self) -> None:
        """Release the reservations of the rounds that another process finishes, until cancelled."""
        while True:
            while all(x in self._feed.rounds for x in self._unfinished_ids):
                await self._feed.wait_for_update()
            await self.synchronize_rounds()

    async def save_round(
        self,
        compares: Sequence[Compare],
        plan: RoundPlan,
        fleet: FleetVersion,
        partition_id: str,
        held_quota: int | None,
        planned_after_id: int | None = None,
        latest_end: float = -math.inf,
        preempted_round_ids: Collection[int] = (),
    ) -> ActiveRound:
        """Save a plan for `fleet`, and replace the partition's claim with the round's reservation.

        Its experiments that later fleet changes forbid start as cancelled. `planned_after_id` is the result
        of `synchronize_rounds` before the plan read the ledger. A large round may be delayed until it ends at
        `latest_end`, so that it does not start together with another. A round with priority may overlap the
        reservations of `preempted_round_ids`. Raises `RoundConflictError`.
        """
        reservation = await self._cluster.run_blocking(build_reservation, fleet.topology, plan, held_quota)
        counter: RoundCounter | None = None  # Of the last attempt.
        while counter is None or self._cluster.service_clock.get_time() < plan.start:
            async with self._ledger_lock, self.write_lock:
                # An unchanged counter means that a fleet change came first. Rewriting it delays the next one.
                # After another process's write, that would only fail the other saves in progress.
                if counter and not await self._repository.increase_counter(counter, 0, compares):
                    require_commit(await self._cluster.store.commit(compares, []))
                counter = await self._synchronize_rounds()
                self._check_reservation(plan, fleet, partition_id, reservation, preempted_round_ids)
                if planned_after_id is not None:
                    await self._check_finished_rounds(plan, counter.list_later_ids(planned_after_id))
                plan = await self._space_round(plan, fleet, latest_end)
                if revision := await self._commit_round(compares, counter, plan, fleet, held_quota):
                    self._unfinished_ids.add(plan.id)
                    self.reservations.add_reservation(plan.id, reservation)
                    self.reservations.release_reservation(partition_id)
                    await self._feed.wait_for_revision(revision)
                    return require_commit(self._feed.rounds.get(plan.id))
        raise RoundConflictError(f"round {plan.id} was not saved before its start")

    async def finish_round(self, active_round: ActiveRound) -> RoundUsage:
        """Wait until the leader has replaced the round with its entry in the ledger."""
        while not active_round.is_finished:
            await self._feed.wait_for_update()
        await self.synchronize_rounds()
        return require_commit(await self._load_usage(active_round.index.plan.id))

    def _cache_counter(self, counter: RoundCounter) -> RoundCounter:
        self._counter = max(self._counter, counter, key=lambda x: x.guard.revision)
        return counter

    async def _increase_counter(self, increment: int, compares: Sequence[Compare]) -> RoundCounter:
        old = self._counter
        while not (new := await self._repository.increase_counter(old, increment, compares)):
            refused, old = old, await self._repository.load_counter()
            require_commit(None if refused.guard == old.guard else old)
        return self._cache_counter(new)

    async def _synchronize_rounds(self) -> RoundCounter:
        counter = await self.load_counter()
        self._unfinished_ids.update(self._feed.rounds)
        saved_ids = None if self._synchronized_id is None else counter.list_later_ids(self._synchronized_id)
        if saved_ids is None:
            await self._load_all_usage()
        self._unfinished_ids.update(saved_ids or ())
        self._synchronized_id = counter.last_saved_id
        active_rounds = dict(self._feed.rounds)
        # A loop's rounds must enter the ledger in order, and before their reservations end.
        for round_id in sorted(self._unfinished_ids - active_rounds.keys()):
            if round_id not in self.ledger.round_ids:
                if not (usage := await self._load_usage(round_id)):
                    self._synchronized_id = None
                    self._unfinished_ids.remove(round_id)
                    self.reservations.release_reservation(round_id)
                    raise StaleStateError(f"round {round_id} has changed, and has no entry in the ledger")
                self.ledger.add_round(usage)
            self._unfinished_ids.remove(round_id)
            self.reservations.release_reservation(round_id)
        self._unfinished_ids.update(active_rounds)
        await self.reservations.reserve_rounds(active_rounds.values(), self.ledger.round_ids)
        self.false_alarms.load_charges(self.ledger, (x.index.plan for x in active_rounds.values()))
        return counter

    async def _load_all_usage(self) -> None:
        ledger, now = self.ledger, self._cluster.service_clock.get_time()
        async for usage in self._repository.iterate_usage(partial(self._replace_usage, ledger.sweep_id)):
            if usage.sweep_id == ledger.sweep_id or usage.finished_at >= now - WEEK_SECONDS - DAY_SECONDS:
                await self._cluster.run_blocking(ledger.add_round, usage)
            else:
                await self._expire_usage(usage.round_id)

    async def _load_usage(self, round_id: int) -> RoundUsage | None:
        with SkipCorruptRecord(f"the ledger entry of round {round_id}"):
            return await self._repository.load_usage(round_id)
        return await self._replace_usage(self.ledger.sweep_id, round_id)

    async def _replace_usage(self, sweep_id: int, round_id: int) -> RoundUsage:
        """Replace a corrupt entry with a round that ends now, and has used up every budget."""
        topology = (await self._cluster.fleets.load_current()).topology
        now = self._cluster.service_clock.get_time()
        loops = {
            loop.id: LoopUsage(
                now, loop.get_max_hold_seconds(topology.settings), loop.max_pushes_per_day or 0
            )
            for loop in topology.loops.values()
        }
        return RoundUsage(round_id, sweep_id, now, loops=loops, false_alarm_charge=math.inf)

    async def _expire_usage(self, round_id: int) -> None:
        """Only the leader deletes an entry that no budget needs."""

    async def _update_credit(self) -> None:
        """Bring the credit of `false_alarms` up to date, if it does not follow every receiver's demand."""

    async def _space_round(self, plan: RoundPlan, fleet: FleetVersion, latest_end: float) -> RoundPlan:
        others = [x.index.plan for x in self.list_sweep_rounds() if not x.is_cancelled]
        late_fraction = estimate_late_fraction(self.ledger, self._cluster.service_clock.speed)
        delay = find_start_delay(plan, others, fleet.topology, late_fraction)
        if (seconds := min(delay, latest_end - plan.end)) < 1:
            return plan
        return await self._cluster.run_blocking(shift_round, plan, math.floor(seconds))

    def _check_reservation(
        self,
        plan: RoundPlan,
        fleet: FleetVersion,
        partition_id: str,
        reservation: Reservation,
        preempted_round_ids: Collection[int],
    ) -> None:
        if preempted_round_ids:
            reservation = self.reservations.remove_preempted_locks(reservation, preempted_round_ids)
        try:
            self.reservations.check_reservation(partition_id, fleet.topology, reservation)
        except ReservationConflictError as error:
            raise RoundConflictError(f"round {plan.id} conflicts with another: {error}") from error

    async def _check_finished_rounds(self, plan: RoundPlan, later_ids: Sequence[int] | None) -> None:
        """A round that was saved and finished during the planning has left no reservation."""
        if later_ids is None:
            raise RoundConflictError(
                f"over {MAX_LOGGED_COUNT} rounds were saved while round {plan.id} was planned"
            )
        for round_id in self.ledger.round_ids.intersection(later_ids):
            usage = await self._load_usage(round_id)
            if usage and any(hold.loop in usage.loops for hold in plan.holds):
                raise RoundConflictError(
                    f"round {round_id} has held a loop of round {plan.id} since its plan"
                )

    async def _commit_round(
        self,
        compares: Sequence[Compare],
        counter: RoundCounter,
        plan: RoundPlan,
        fleet: FleetVersion,
        held_quota: int | None,
    ) -> int | None:
        await self._update_credit()
        experiment_ids, head_guard = await self._list_forbidden_experiments(plan, fleet)
        plan = self.false_alarms.charge_plan(plan)
        revision = await self._repository.save_round(
            plan,
            fleet.version,
            [*compares, counter.guard, head_guard],
            counter,
            dict.fromkeys(experiment_ids, self._cluster.service_clock.get_time()),
            held_quota,
        )
        if revision is None:
            self.false_alarms.refund_plan(plan)
        else:
            self._cache_counter(
                counter.add_round(plan.id)._replace(guard=Compare(ROUND_COUNTER_KEY, revision))
            )
        return revision

    async def _list_forbidden_experiments(
        self, plan: RoundPlan, fleet: FleetVersion
    ) -> tuple[list[str], Compare]:
        """The restrictions that wait for a lease already bind new rounds. Also return the head's guard."""
        fleets = self._cluster.fleets
        queue = await fleets.queue.load_queue(max_request_count=2)  # The counter and the pending patch.
        current, planned = (await fleets.resolve_head(queue.head, queue.head_guard)).topology, fleet.topology
        restrictions = queue.pending
        if not queue.pending.is_empty:
            restrictions = (
                await self._cluster.run_blocking(review_patch, current, queue.pending)
            ).restrictions
        loops = {x.sender: current.loops.get(x.sender) for x in plan.experiments} | restrictions.loops
        experiment_ids = list_forbidden_experiments(planned, plan.experiments, loops)
        if (
            restrictions.settings
            or requires_new_rounds(planned.settings, current.settings)
            or len(experiment_ids) > MAX_CANCELLED_EXPERIMENT_COUNT
        ):
            raise StaleStateError(f"version {queue.head.version} of the fleet forbids round {plan.id}")
        return experiment_ids, queue.head_guard
