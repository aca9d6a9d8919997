"""Runs the rounds of work that goes ahead of the sweep, on the leader.

The work claims its resources, so that the sweep plans nothing more there, and preempts the part of the
sweep's rounds that overlaps its own. Its rounds are saved, reserved and entered in the ledger like any other.
An automatic investigation cancels no round, and uses neither the incident reserve nor all hours of the day.
"""

import asyncio
import math
from collections.abc import Sequence

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.safety.amplitudes import select_amplitudes
from vantra.coordinator.safety.guardrails import has_guardrail, list_guarded_resources
from vantra.coordinator.sweeps.component_runner import SCHEDULING_DELAY_SECONDS
from vantra.coordinator.sweeps.component_timing import compute_lead_seconds
from vantra.coordinator.sweeps.context import ClusterState, run_until_first_returns
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.experiment.demand import compute_held_limit
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweep_calendar import SweepCalendar
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.preemption import (
    compute_release_time,
    estimate_preempted_usage,
    has_useful_remainder,
    select_preemption,
)
from vantra.planning.sweeps.reservations import Reservation, build_reservation
from vantra.planning.sweeps.rules import FleetStatus, RoundConstraints, SweepRules
from vantra.protocol.rounds import DIAGNOSIS_PRIORITY_OFFSET, RoundPlan, is_automatic
from vantra.protocol.sweeps import DailyInterval, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.interface import Compare
from vantra.store.priority_claims import CLAIM_CODEC, PriorityClaim, build_claim_put, get_claim_key
from vantra.store.sweeps import require_commit

# A claim stalls the sweep on its resources, so the work waits only this long for a blocked loop.
WAIT_TIMEOUT_SECONDS = 3600.0
POLL_TRIALS = 1
MIN_POLL_SECONDS = 0.25  # Event-loop time.


class PriorityRounds:
    def __init__(
        self,
        cluster: ClusterState,
        rounds: SweepRounds,
        fence: Compare,
        work_id: int,
        own_ledger: SweepLedger | None = None,
    ) -> None:
        """A loop that fails in the rounds of `own_ledger` gets a backoff."""
        self._own_ledger = own_ledger or SweepLedger(0)
        self._cluster = cluster
        self._rounds = rounds
        self._fence = fence
        self._work_id = work_id
        self._is_automatic = is_automatic(work_id)
        self.measurement_hours: Sequence[DailyInterval] = ()  # If automatic, they replace the policy's.
        self._planned_after_id = 0
        self._reservations: dict[int, Reservation] = {}  # Of the other rounds, by id.
        self._preempted_round_ids: set[int] = set()  # They have released all that the last check needed.

    async def load_claim(self) -> tuple[PriorityClaim, Compare] | None:
        """Return None once the work is cancelled."""
        entry = await self._cluster.store.get(get_claim_key(self._work_id))
        return (CLAIM_CODEC.decode(entry.value), Compare(entry.key, entry.revision)) if entry else None

    async def save_claim(self, claim: PriorityClaim) -> Compare:
        """Return a compare that is true until the work is cancelled."""
        stored, guard = require_commit(await self.load_claim())
        if stored == claim:
            return guard
        put = build_claim_put(self._work_id, claim)
        return Compare(
            guard.key, require_commit(await self._cluster.store.commit([self._fence, guard], [put]))
        )

    async def find_earlier_work(self, topology: Topology, claim: PriorityClaim) -> int | None:
        """Return the id of older work that needs some of the same resources."""
        claims, resources = self._cluster.priority_claims.mirror, claim.list_resources(topology)
        await claims.wait_for_revision(require_commit(await self.load_claim())[1].revision)
        ids = (
            int(x) for x, y in claims.values.items() if not resources.isdisjoint(y.list_resources(topology))
        )
        return min((x for x in ids if x < self._work_id), default=None)

    async def allocate_round_id(self) -> int:
        return await self._rounds.allocate_round_id([self._fence])

    async def wait_for_poll(self) -> None:
        clock, settings = self._cluster.service_clock, self._cluster.fleets.topology.settings
        await sleep_for(clock, max(POLL_TRIALS * settings.trial_seconds, MIN_POLL_SECONDS * clock.speed))

    async def preempt_rounds(self, topology: Topology, claim: PriorityClaim) -> bool:
        """End the sweep's holds on the claimed resources. Return whether no other round is left there."""
        locks = frozenset(topology.list_resource_locks(claim.resources))
        return await self._preempt_conflicts(topology, Reservation(locks))

    async def build_request(
        self, fleet: FleetVersion, topology: Topology, seed: int
    ) -> tuple[RoundRequest, RoundConstraints]:
        """Return what the loops of `topology`, which is a part of `fleet`, may do in the next round."""
        cluster, clock = self._cluster, self._cluster.service_clock
        await self._rounds.amplitudes.wait_until_loaded()
        preempted_rounds = [x for x in cluster.rounds.rounds.values() if x.preempted_loops]
        self._planned_after_id = await self._rounds.synchronize_rounds()
        policy, now = await cluster.sweeps.get_policy(), clock.get_time()
        status = self._read_status(topology, policy)
        constraints = await cluster.run_blocking(
            self._build_rules(policy, preempted_rounds).compute_constraints, topology, status, now
        )
        alarmed = frozenset[str]().union(*status.alarms.values(), status.quarantined_resources)
        loops = {
            x: y if alarmed.isdisjoint(fleet.topology.list_locks(x)) else replace(y, can_send=False)
            for x, y in constraints.loops.items()
        }
        start = now + compute_lead_seconds(fleet.topology, clock.speed)
        calendar = self._build_calendar(policy)
        rest_end = max((x.available_at for x in loops.values()), default=now)
        earliest = max(start, min(rest_end, start + topology.settings.min_rest_seconds))
        window = (
            calendar.find_window(earliest, topology.settings.max_hold_seconds / 2)
            or calendar.find_window(earliest)
            or (start, start)
        )
        others = [y for x, y in await self._list_reservations() if self._goes_first(x)]
        held_limit = compute_held_limit(fleet.topology) - sum(x.held_quota or 0 for x in others)
        request = RoundRequest(
            round_id=0,
            sweep_id=-self._work_id,
            earliest_start=window[0] if calendar.has_blackouts else start,
            latest_end=window[1],
            demands={},
            constraints=loops,
            blocked_resources=constraints.blocked_resources.union(*(x.locks for x in others)),
            held_limit=held_limit if fleet.topology.settings.max_held_fraction < 1 else None,
            hold_slack_seconds=SCHEDULING_DELAY_SECONDS * max(0.0, clock.speed - 1),
            seed=seed,
        )
        return request, constraints

    async def make_room(self, fleet: FleetVersion, plan: RoundPlan, claim: PriorityClaim) -> bool:
        """End the sweep's holds that conflict with `plan`. Return whether it can be saved now."""
        topology = fleet.topology
        if is_free := await self._preempt_conflicts(
            topology, build_reservation(topology, plan, _count_quota(topology, plan))
        ):
            return is_free
        # Otherwise the sweep's next round would take the freed share of a fleet-wide limit again.
        has_limit = topology.settings.max_held_fraction < 1 or bool(topology.settings.max_concurrent_pushes)
        await self.save_claim(replace(claim, is_fleet_wide=has_limit and not self._is_automatic))
        return False

    async def save_round(self, fleet: FleetVersion, plan: RoundPlan, compares: Sequence[Compare]) -> None:
        """It fails if the work has been cancelled."""
        claim, guard = require_commit(await self.load_claim())
        owner_id, quota = f"priority-{self._work_id}", _count_quota(fleet.topology, plan)
        await self._rounds.save_round(
            [self._fence, guard, *compares],
            plan,
            fleet,
            owner_id,
            quota,
            self._planned_after_id,
            preempted_round_ids=self._preempted_round_ids,
        )
        await self.save_claim(replace(claim, is_fleet_wide=False))

    async def finish_round(self, round_id: int) -> RoundUsage | None:
        """Wait until the work's round is in the ledger. Return None if it was never saved."""
        await self._rounds.synchronize_rounds()
        active_round = await self._cluster.rounds.load_round(round_id)
        if active_round and active_round.index.plan.priority_id == self._work_id:
            await run_until_first_returns(
                self._rounds.finish_round(active_round), self._cancel_if_forbidden(active_round)
            )
        usage = await self._cluster.rounds.repository.load_usage(round_id)
        return usage if usage and usage.sweep_id == -self._work_id else None

    async def cancel_rounds(self) -> None:
        """Cancel and finish the work's rounds that no record names."""
        await self._rounds.synchronize_rounds()
        for active_round in list(self._cluster.rounds.rounds.values()):
            if active_round.index.plan.priority_id == self._work_id:
                await self._rounds.cancel_round(active_round)
                await self._rounds.finish_round(active_round)

    async def _cancel_if_forbidden(self, active_round: ActiveRound) -> None:
        """Follow a cancellation, and new exclusions, blackouts and budgets. It never returns."""
        index, plan, clock = active_round.index, active_round.index.plan, self._cluster.service_clock
        while not active_round.is_closed.is_set():
            claim, policy = await self.load_claim(), await self._cluster.sweeps.get_policy()
            now, calendar = clock.get_time(), self._build_calendar(policy)
            if now < plan.end and (
                claim is None
                or not index.holds.keys().isdisjoint(policy.excluded_loops)
                or calendar.has_blackout(max(now, plan.start), plan.end)
                or self._build_rules(policy).exceeds_budget(plan)
            ):
                await self._rounds.cancel_round(active_round)
            elif claim and claim[0].is_fleet_wide:
                await self.save_claim(replace(claim[0], is_fleet_wide=False))
            await run_until_first_returns(
                self.wait_for_poll(), self._cluster.priority_claims.mirror.wait_for_update()
            )
        await asyncio.Event().wait()

    def _build_rules(self, policy: SweepPolicy, preempted_rounds: Sequence[ActiveRound] = ()) -> SweepRules:
        """The sweep's backoffs do not apply, but all held time does."""
        usages: dict[str, LoopUsage] = {}
        for active_round in preempted_rounds:
            if active_round.index.plan.id not in self._rounds.ledger.round_ids:
                usages |= estimate_preempted_usage(active_round.index, active_round.preempted_loops)
        ledger = self._rounds.ledger.copy_with_holds(usages)
        ledger.accounts = self._own_ledger.accounts
        rules = SweepRules(policy, ledger)
        return rules if self._is_automatic else rules.release_reserve()

    def _build_calendar(self, policy: SweepPolicy) -> SweepCalendar:
        hours = self.measurement_hours or policy.measurement_hours or () if self._is_automatic else ()
        return SweepCalendar(policy, self._cluster.service_clock.get_unix_offset(), hours)

    def _read_status(self, topology: Topology, policy: SweepPolicy) -> FleetStatus:
        cluster, presence, record = self._cluster, self._cluster.presence, self._cluster.election.record
        now = cluster.service_clock.get_time()
        unavailable = {x: UndecidedReason.OWNER_VETO for x in topology.loops if presence.get_veto(x)}
        return FleetStatus(
            {x: presence.get_available_at(x) for x in topology.loops if presence.is_online(x)},
            cluster.stops.list_stopped_resources(topology),
            cluster.quarantines.list_blocked_resources(),
            select_amplitudes(self._rounds.amplitudes.values, topology),
            unavailable | dict.fromkeys(policy.excluded_loops, UndecidedReason.LOOP_EXCLUDED),
            {
                loop.id: tuple(list_guarded_resources(loop))
                for loop in filter(has_guardrail, topology.loops.values())
                if any(
                    x.end > now - topology.settings.max_hold_seconds
                    for x in presence.list_alarms(loop.id)
                    if x.channel_index is not None or x.is_silence
                )
            },
            frozenset(presence.duplicated_loops),
            hold_caps={
                x: cap for x in topology.loops if (cap := presence.get_max_hold_seconds(x)) < math.inf
            },
            skipped_seconds=record.get_recent_skipped_seconds(now) if record else 0.0,
        )

    async def _list_reservations(self) -> list[tuple[ActiveRound, Reservation]]:
        """Return the unfinished rounds, newest first."""
        rounds = dict(sorted(self._cluster.rounds.rounds.items(), reverse=True))
        self._reservations = {
            round_id: self._reservations.get(round_id)
            or await self._cluster.run_blocking(
                build_reservation, x.index.topology, x.index.plan, x.held_quota
            )
            for round_id, x in rounds.items()
        }
        return [(x, self._reservations[round_id]) for round_id, x in rounds.items()]

    async def _preempt_conflicts(self, topology: Topology, needed: Reservation) -> bool:
        others = await self._list_reservations()
        excess_count = sum(x.held_quota or 0 for x in (needed, *(y for _, y in others))) - compute_held_limit(
            topology
        )
        conflicts, self._preempted_round_ids = [], set()
        # Those that end anyway come first, so that no other is cancelled for their quota.
        for active_round, other in sorted(
            others, key=lambda x: needed.locks.isdisjoint(x[1].locks) and not x[0].is_cancelled
        ):
            goes_first = self._goes_first(active_round)
            if needed.locks.isdisjoint(other.locks) and not (
                needed.held_quota and excess_count > 0 and not goes_first
            ):
                continue
            release_time = math.inf if goes_first else await self._preempt_round(active_round, needed.locks)
            if release_time <= self._cluster.service_clock.get_time():
                self._preempted_round_ids.add(active_round.index.plan.id)
            else:
                conflicts.append(active_round)
                excess_count -= other.held_quota or 0
        return not (conflicts or (needed.held_quota and excess_count > 0))

    async def _preempt_round(self, active_round: ActiveRound, locks: frozenset[str]) -> float:
        """Cancel the round, or its part on `locks`. Return when that part is free, or else infinity."""
        index, now = active_round.index, self._cluster.service_clock.get_time()
        # A round's share of `max_held_fraction` cannot shrink, so only its end makes room.
        if active_round.held_quota is not None or index.plan.priority_id or active_round.is_cancelled:
            await self._rounds.cancel_round(active_round)
            return math.inf
        loop_ids, experiment_ids = await self._cluster.run_blocking(select_preemption, index, locks)
        cancelled_ids = active_round.cancelled_experiments.keys() | experiment_ids
        is_new = len(cancelled_ids) > len(active_round.cancelled_experiments)
        if any(map(self._cluster.presence.ignores_preemption, loop_ids)) or (
            (is_new or not active_round.preempted_loops)
            and not has_useful_remainder(index, cancelled_ids, now)
        ):
            await self._rounds.cancel_round(active_round)
        await self._rounds.cancel_experiments(active_round, experiment_ids, loop_ids)
        if active_round.is_closed.is_set():
            return math.inf
        times = [(x, active_round.preempted_loops[x]) for x in loop_ids]
        times += (
            (index.experiments[x].sender, active_round.cancelled_experiments[x]) for x in experiment_ids
        )
        return max((compute_release_time(index, *x) for x in times), default=now)

    def _goes_first(self, active_round: ActiveRound) -> bool:
        """A running round of an operator's investigation is never cancelled for other work."""
        other_id = active_round.index.plan.priority_id
        return self._is_automatic or (0 < other_id < DIAGNOSIS_PRIORITY_OFFSET and not is_automatic(other_id))


def _count_quota(topology: Topology, plan: RoundPlan) -> int | None:
    count = min(len(plan.holds), compute_held_limit(topology))
    return count if topology.settings.max_held_fraction < 1 else None
