"""The leader's control loop for a diagnosis that an operator has started during a sweep."""

import math
import random

from msgspec.structs import replace

from vantra.coordinator.diagnosis.work import DiagnosisWork
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.investigations.priority_rounds import WAIT_TIMEOUT_SECONDS, PriorityRounds
from vantra.coordinator.sweeps.component_timing import REPLAN_INTERVAL_TRIALS, compute_lead_seconds
from vantra.coordinator.sweeps.context import ClusterState, run_until_first_returns
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.sweeps.steps import repeat_steps, wait_for_change
from vantra.fleet.topology import Topology
from vantra.planning.rounds.experiments import shift_round
from vantra.planning.sweeps.blocking import LoopConditions, OpenPairs, select_final_conditions
from vantra.planning.sweeps.ledger import SweepLedger, compute_takeover_seconds
from vantra.protocol.rounds import DIAGNOSIS_PRIORITY_OFFSET, RoundPlan
from vantra.protocol.sweeps import Sweep, SweepProgress, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.interface import Compare, Delete, Put
from vantra.store.priority_claims import PriorityClaim, get_claim_key
from vantra.store.side_diagnoses import build_side_put, list_expired_deletes, load_side_diagnosis
from vantra.store.sweeps import require_commit


class SideDiagnosisRunner:
    """Each step starts from the stored state, and runs at most one round."""

    def __init__(
        self,
        cluster: ClusterState,
        work: DiagnosisWork,
        rounds: SweepRounds,
        fence: Compare,
        rng: random.Random,
    ) -> None:
        self._cluster = cluster
        self._work = work
        self._sweep_rounds = rounds
        self._fence = fence
        self._rng = rng
        self._ledger = SweepLedger(0)  # Of the diagnosis's own rounds.
        self._stalled_since = math.inf

    async def run(self) -> None:
        await repeat_steps(self._run_step)

    async def _run_step(self) -> None:
        cluster = self._cluster
        control, control_guard = await cluster.sweeps.repository.load_control()
        if not (sweep_id := control.side_diagnosis_id):
            await wait_for_change(cluster, control_guard)
            return
        await self._finish_rounds(sweep_id)
        sweep, guard = await load_side_diagnosis(cluster.store, sweep_id)
        if not (sweep and sweep.diagnosis):
            await self._close_diagnosis(sweep_id, [], [])
            return
        fleet, work = await cluster.fleets.load_current(), self._work
        await work.load_senders(sweep, fleet.version, sweep.diagnosis)
        await work.update_hold_caps(fleet.topology)
        await work.update_lag_policies(fleet.topology, is_final=False)
        if sweep.state is SweepState.CANCELLING:
            await work.abandon_all_pairs(fleet.topology, UndecidedReason.SWEEP_CANCELLED)
        elif sweep.progress.active_seconds >= (sweep.deadline_seconds or math.inf):
            await work.abandon_all_pairs(fleet.topology, UndecidedReason.DEADLINE)
        sweep = replace(sweep, progress=self._summarize_progress(sweep))
        if not work.select_open_demands(fleet.topology):
            is_cancelled = sweep.state is SweepState.CANCELLING
            sweep = replace(
                sweep,
                state=SweepState.CANCELLED if is_cancelled else SweepState.COMPLETED,
                outcome="cancelled" if is_cancelled else "completed",
                finished_at=cluster.service_clock.get_time(),
            )
            await self._close_diagnosis(sweep_id, [guard], [build_side_put(sweep)])
            return
        guard = await self._save_sweep(await self._add_forecast(sweep, fleet.topology), guard)
        if sweep.state is SweepState.PAUSED:
            await wait_for_change(cluster, guard)
        else:
            await run_until_first_returns(wait_for_change(cluster, guard), self._start_round(fleet))

    async def _finish_rounds(self, sweep_id: int) -> None:
        work_id, feed = DIAGNOSIS_PRIORITY_OFFSET + sweep_id, self._cluster.rounds
        if self._ledger.sweep_id != -work_id:
            ledger = SweepLedger(-work_id)
            await self._sweep_rounds.synchronize_rounds()  # It replaces corrupt entries.
            async for usage in feed.repository.iterate_usage():
                if usage.sweep_id == ledger.sweep_id:
                    ledger.add_round(usage)
            self._rounds = PriorityRounds(self._cluster, self._sweep_rounds, self._fence, work_id, ledger)
            self._ledger, self._stalled_since = ledger, math.inf
        await self._sweep_rounds.synchronize_rounds()
        for round_id in [x for x, y in feed.rounds.items() if y.index.plan.priority_id == work_id]:
            if finished_usage := await self._rounds.finish_round(round_id):
                self._ledger.add_round(finished_usage)

    def _summarize_progress(self, sweep: Sweep) -> SweepProgress:
        now, old = self._cluster.service_clock.get_time(), sweep.progress
        return replace(
            self._work.add_pair_counts(self._ledger.totals, sweep.id, None),
            active_seconds=old.active_seconds + now - (old.counted_at or now),
            counted_at=now if sweep.state is SweepState.RUNNING else None,
        )

    async def _add_forecast(self, sweep: Sweep, topology: Topology) -> Sweep:
        workload = await self._cluster.run_blocking(self._work.create_planner(topology).measure_workload, {})
        now = sweep.progress.counted_at
        progress = replace(
            sweep.progress,
            remaining_held_loop_hours=workload.hold_seconds / 3600,
            expected_end_at=now and now + workload.duration_seconds,
        )
        return replace(sweep, progress=progress)

    async def _start_round(self, fleet: FleetVersion) -> None:
        """Save a round, or wait for a while."""
        cluster, rounds, topology = self._cluster, self._rounds, fleet.topology
        loop_ids = self._work.list_open_loops() & topology.loops.keys()
        claim = PriorityClaim(frozenset(y for x in loop_ids for y in topology.loops[x].resources))
        await rounds.save_claim(claim)
        while await rounds.find_earlier_work(topology, claim) or not await rounds.preempt_rounds(
            topology, claim
        ):
            await rounds.wait_for_poll()
        request, constraints = await rounds.build_request(fleet, topology, self._rng.getrandbits(63))
        totals = self._ledger.totals
        request = replace(
            request,
            round_id=await rounds.allocate_round_id(),
            void_fraction=sum(totals.voids.values()) / max(totals.experiment_count, 1),
        )
        if not (plan := await cluster.run_blocking(self._work.create_planner(topology).plan_round, request)):
            await self._handle_stall(topology, constraints.conditions)
            return
        while not await rounds.make_room(fleet, plan, claim):
            await rounds.wait_for_poll()
        plan, self._stalled_since = self._postpone_plan(topology, plan), math.inf
        if plan.end <= request.latest_end:
            await rounds.save_round(fleet, plan, [])

    def _postpone_plan(self, topology: Topology, plan: RoundPlan) -> RoundPlan:
        clock = self._cluster.service_clock
        takeovers = (compute_takeover_seconds(topology.loops[x.loop], topology.settings) for x in plan.holds)
        start = clock.get_time() + compute_lead_seconds(topology, clock.speed) + max(takeovers)
        return shift_round(plan, max(math.ceil(start - plan.start), 0))

    async def _handle_stall(self, topology: Topology, conditions: LoopConditions) -> None:
        """Give up the pairs that are blocked for good, and after a timeout all."""
        work, clock = self._work, self._cluster.service_clock
        pairs = OpenPairs(topology, await work.load_open_senders(list(work.select_open_demands(topology))))
        self._stalled_since = min(self._stalled_since, clock.get_time())
        if clock.get_time() >= self._stalled_since + WAIT_TIMEOUT_SECONDS:
            is_limited = topology.settings.max_held_fraction < 1
            default = UndecidedReason.HELD_FRACTION if is_limited else UndecidedReason.TOO_SLOW_FOR_CAP
            await work.abandon_pairs(topology, pairs.explain_pairs(conditions, default))
        elif reasons := pairs.explain_pairs(select_final_conditions(conditions), None):
            await work.abandon_pairs(topology, reasons)
        else:
            await clock.sleep_until(
                clock.get_time() + REPLAN_INTERVAL_TRIALS * topology.settings.trial_seconds
            )
        await self._rounds.wait_for_poll()

    async def _save_sweep(self, sweep: Sweep, guard: Compare) -> Compare:
        revision = await self._cluster.store.commit([self._fence, guard], [build_side_put(sweep)])
        return Compare(guard.key, require_commit(revision))

    async def _close_diagnosis(self, sweep_id: int, compares: list[Compare], puts: list[Put]) -> None:
        repository = self._cluster.sweeps.repository
        control, control_guard = await repository.load_control()
        claim_key = get_claim_key(DIAGNOSIS_PRIORITY_OFFSET + sweep_id)
        writes: list[Put | Delete] = [
            *puts,
            Delete(claim_key),
            *await list_expired_deletes(self._cluster.store),
        ]
        compares = [self._fence, control_guard, *compares]
        require_commit(
            await repository.save_control(replace(control, side_diagnosis_id=0), compares, None, writes)
        )
