"""The leader's control loop for investigations.

Each step starts from the stored record, so a store error and a failover are handled by starting the next.
"""

import asyncio
import logging
import random
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.investigations.priority_rounds import WAIT_TIMEOUT_SECONDS, PriorityRounds
from vantra.coordinator.investigations.service import InvestigationService
from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.tasks import supervise_job
from vantra.fleet.topology import Topology
from vantra.investigation import report, search
from vantra.investigation.cases import Case
from vantra.investigation.ranking import Ranking, rank_neighbors
from vantra.investigation.recordings import Recording
from vantra.planning.investigations.planner import InvestigationPlanner, InvestigationRound
from vantra.planning.sweeps.blocking import BlockingCondition
from vantra.protocol.investigations import Investigation, InvestigationState, Outcome, ReceiverFindings
from vantra.protocol.reasons import REASON_DESCRIPTIONS
from vantra.protocol.rounds import is_automatic
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.interface import Compare, Delete, Put, StoreError
from vantra.store.investigations import (
    ACTIVE_PREFIX,
    InvestigationRecord,
    build_findings_write,
    list_closing_deletes,
)
from vantra.store.mirror import RETRY_SECONDS, Mirror
from vantra.store.priority_claims import PriorityClaim
from vantra.store.sweeps import require_commit

logger = logging.getLogger(__name__)

RECONNECTION_SECONDS = 10.0  # Event-loop time in which a new leader waits for offline loops.
_LASTING_REASONS = frozenset({UndecidedReason.HOLD_BUDGET, UndecidedReason.LOOP_EXCLUDED})


async def run_investigations(
    cluster: ClusterState,
    service: InvestigationService,
    fence: Compare,
    rng: random.Random,
    rounds: SweepRounds,
    automatic_type: type["InvestigationRunner"],
) -> None:
    """Run every unfinished investigation, and end the rounds that belong to none."""
    active, tasks = Mirror(cluster.store, ACTIVE_PREFIX, bytes), dict[int, asyncio.Task[None]]()
    reconnected_at = asyncio.get_running_loop().time() + RECONNECTION_SECONDS
    async with asyncio.TaskGroup() as group:
        group.create_task(active.run())
        await active.wait_until_loaded()
        while True:
            tasks = {x: task for x, task in tasks.items() if not task.done()}
            plans = (x.index.plan for x in cluster.rounds.rounds.values())
            round_owners = {x.priority_id for x in plans if x.is_investigation}
            for work_id in sorted({*map(int, active.values), *round_owners} - tasks.keys()):
                priority_rounds = PriorityRounds(cluster, rounds, fence, work_id)
                runner_type = automatic_type if is_automatic(work_id) else InvestigationRunner
                runner = runner_type(cluster, service, priority_rounds, fence, work_id, rng, reconnected_at)
                tasks[work_id] = group.create_task(supervise_job(runner.run))
            await active.wait_for_update()


class InvestigationRunner:
    wait_timeout_seconds = WAIT_TIMEOUT_SECONDS

    def __init__(
        self,
        cluster: ClusterState,
        service: InvestigationService,
        rounds: PriorityRounds,
        fence: Compare,
        investigation_id: int,
        rng: random.Random,
        reconnected_at: float,
    ) -> None:
        self._cluster = cluster
        self._service = service
        self._repository = service.repository
        self._rounds = rounds
        self._fence = fence
        self._id = investigation_id
        self._rng = rng
        self._reconnected_at = reconnected_at
        self._ranking: tuple[object, Ranking] | None = None  # With the inputs that it was computed from.

    async def run(self) -> None:
        task = asyncio.current_task()
        # A task group that is cancelled while a child fails raises only the child's error.
        is_running = True
        while is_running and task and not task.cancelling():
            try:
                is_running = await asyncio.create_task(self._run_step())
            except* StoreError as errors:
                logger.debug("Repeating a step of investigation %d after %r", self._id, errors)
                if not task.cancelling():
                    await asyncio.sleep(RETRY_SECONDS)

    async def _run_step(self) -> bool:
        """Return whether the investigation goes on."""
        loaded = await self._repository.load_record(self._id)
        if loaded is None or loaded[0].investigation.state.is_finished:
            await self._rounds.cancel_rounds()
            require_commit(await self._cluster.store.commit([self._fence], list_closing_deletes(self._id)))
            return False
        self._record, self._guard = loaded
        if planned_state := self._record.planned_state:
            await self._finish_round(planned_state)
            return True
        await self._rounds.cancel_rounds()
        fleet, request = await self._cluster.fleets.load_current(), self._record.investigation.request
        if request.loop not in fleet.topology.loops:
            await self._finish_investigation(Outcome.INCOMPLETE, f"{request.loop} has left the fleet.")
            return False
        case = await self._load_case(fleet.topology)
        case = case._replace(failed_senders=self._record.state.list_failed_senders())
        ranking = await self._publish_ranking(case)
        if not await self._rounds.load_claim():
            await self._finish_investigation(None, "It was cancelled.")
        elif not (case.channels and case.senders):
            await self._finish_investigation(
                Outcome.INCOMPLETE, "The channel or all neighbors have left the fleet."
            )
        elif wait_reason := await self._start_round(fleet, case, ranking):
            await self._update_investigation(detail=wait_reason, next_update_at=None)
            await self._rounds.wait_for_poll()
        return True

    async def _load_case(self, topology: Topology) -> Case:
        return await self._service.load_case(topology, self._record.investigation.request)

    async def _build_round_case(self, case: Case, step: search.Search | search.Tests | None) -> Case:
        return case

    def _rank_neighbors(self, case: Case, recordings: Sequence[Recording]) -> Ranking:
        return rank_neighbors(case, recordings)

    def _select_step(
        self, case: Case, ranking: Ranking, holdable_ids: Collection[str]
    ) -> search.Search | search.Tests | None:
        return search.select_step(case, self._record.state, ranking, holdable_ids)

    def _select_fallback(self, ranking: Ranking, holdable_ids: Collection[str]) -> search.Search | None:
        return search.select_search(self._record.state, ranking, holdable_ids)

    def _has_result(self, investigation: Investigation) -> bool:
        return investigation.outcome not in (None, Outcome.INCOMPLETE)

    def _merge_findings(self, previous: ReceiverFindings, investigation: Investigation) -> ReceiverFindings:
        return report.merge_findings(previous, investigation)

    async def _publish_ranking(self, case: Case) -> Ranking:
        record = self._record
        if not self._ranking or self._ranking[0] != (case, record.round_ids):
            recordings = [await self._repository.load_recording(self._id, x) for x in record.round_ids]
            usable: list[Recording] = [
                x for x in recordings if x and not any(y.void_reason for y in x.trains)
            ]
            self._ranking = (
                (case, record.round_ids),
                await self._cluster.run_blocking(self._rank_neighbors, case, usable),
            )
        ranking, old = self._ranking[1], record.investigation
        # A finding outlasts a fleet change of its loops.
        findings = {(x.senders, x.channel): x for x in report.list_findings(case, record.state, self._id)}
        kept = [x for x in old.findings if not any(set(x.senders) <= set(y) for y, _ in findings)]
        new = replace(
            old,
            neighbor_count=len(case.senders),
            ranking=report.list_candidates(case, record.state, ranking),
            findings=(*kept, *findings.values()),
            channels=tuple(ranking.channels),
        )
        writes = [await self._build_findings_write(new)] if new.findings != old.findings else []
        await self._save_record(replace(record, investigation=new), writes)
        return ranking

    async def _start_round(self, fleet: FleetVersion, case: Case, ranking: Ranking) -> str | None:
        """Save the next round, or finish the investigation, or else return what it waits for."""
        topology, state, rounds = fleet.topology, self._record.state, self._rounds
        presence, loop_ids = self._cluster.presence, [case.receiver.id, *case.senders]
        if asyncio.get_running_loop().time() < self._reconnected_at and not all(
            map(presence.is_online, loop_ids)
        ):
            return "Waiting for agents to connect."
        step = self._select_step(case, ranking, case.senders)
        case = await self._build_round_case(case, step)
        pushing_ids = [x.suspect.sender for x in step.trains] if isinstance(step, search.Tests) else []
        claim = PriorityClaim(case.list_resources(pushing_ids))
        if step:
            stored, _ = require_commit(await rounds.load_claim())
            await rounds.save_claim(replace(stored, resources=claim.resources))
            if earlier_id := await rounds.find_earlier_work(topology, claim):
                return f"Waiting for investigation {earlier_id}, which needs the same resources."
            if not await rounds.preempt_rounds(topology, claim):
                return "Waiting for other holds on these resources to end, which takes a few minutes."
        observers = {y for x in pushing_ids for y in topology.list_receivers(x)}  # They may have guardrails.
        neighborhood = topology.select_neighborhood(case.receiver.id, *case.requested_senders, *observers)
        request, constraints = await rounds.build_request(fleet, neighborhood, self._rng.getrandbits(63))
        planner = InvestigationPlanner(case, request, state.refusing_loops)
        if not (step := self._select_step(case, ranking, planner.list_holdable_loops())):
            await self._conclude_search(case, ranking)
            return None
        planned = planner.plan_round(step)
        if not planned and (fallback := self._select_fallback(ranking, planner.list_holdable_loops())):
            planned = planner.plan_round(fallback)
        if not planned:
            blocked_ids = (
                [case.receiver.id, *(x.suspect.sender for x in (*step.trains, *step.holds))]
                if isinstance(step, search.Tests)
                else [case.receiver.id]
            )
            conditions = [(x, y) for x in blocked_ids for y in constraints.conditions.get(x, ())]
            return await self._handle_stall(case, ranking, conditions)
        if not await rounds.make_room(fleet, planned.plan, claim):
            return "Waiting for other rounds to end, which use the same loops or fleet-wide limits."
        await self._save_round(fleet, case, planned)
        return None

    async def _save_round(self, fleet: FleetVersion, case: Case, planned: InvestigationRound) -> None:
        plan = planned.assign_round_id(await self._rounds.allocate_round_id())
        state = search.start_round(
            self._record.state,
            plan.id,
            planned.attempts,
            planned.hold_design,
            planned.unheld_loops,
            planned.is_long_search,
        )
        investigation = replace(
            self._record.investigation,
            detail=report.describe_round(case, state, plan),
            next_update_at=plan.end,
        )
        await self._save_record(
            replace(self._record, investigation=investigation, planned_state=state, waiting_since=None)
        )
        await self._rounds.save_round(fleet, plan, [self._guard])
        logger.info("Planned round %d of investigation %d: %s", plan.id, self._id, investigation.detail)

    async def _finish_round(self, state: search.SearchState) -> None:
        assert state.planned_round
        record, round_id = replace(self._record, planned_state=None), state.planned_round.round_id
        if usage := await self._rounds.finish_round(round_id):
            topology, old = (await self._cluster.fleets.load_current()).topology, record.investigation
            if old.request.loop in topology.loops:
                case = await self._load_case(topology)
                recording = await self._repository.load_recording(self._id, round_id)
                record = replace(
                    record, state=await self._cluster.run_blocking(search.apply_round, case, state, recording)
                )
            investigation = replace(
                old,
                round_count=old.round_count + 1,
                held_loop_hours=old.held_loop_hours
                + sum(x.held_seconds for x in usage.loops.values()) / 3600,
                pulse_count=old.pulse_count + sum(x.pulse_count for x in usage.loops.values()),
            )
            record = replace(record, investigation=investigation, round_ids=(*record.round_ids, round_id))
        await self._save_record(record)

    async def _handle_stall(
        self, case: Case, ranking: Ranking, conditions: Sequence[tuple[str, BlockingCondition]]
    ) -> str | None:
        """`conditions` are those of the loops that the next round needs."""
        now = self._cluster.service_clock.get_time()
        reason = "The hold caps, max_held_fraction or the blackouts leave no room for a round."
        for loop_id, condition in conditions[:1]:
            remedy = REASON_DESCRIPTIONS[condition.reason].remedy
            reason = f"{loop_id} cannot take part ({condition.reason}). {remedy}"
        is_lasting = bool(conditions) and conditions[0][1].reason in _LASTING_REASONS
        since = self._record.waiting_since or now
        if is_lasting or self._record.investigation.findings or now - since >= self.wait_timeout_seconds:
            await self._conclude_search(case, ranking, reason)
            return None
        await self._save_record(replace(self._record, waiting_since=since))
        return reason

    async def _conclude_search(self, case: Case, ranking: Ranking, stall_reason: str = "") -> None:
        state = self._record.state
        outcome = search.select_outcome(case, state, ranking)
        detail = report.describe_outcome(case, state, ranking, outcome)
        if stall_reason:
            outcome = Outcome.INCOMPLETE if outcome is Outcome.NO_CAUSE else outcome
            detail = stall_reason if outcome is Outcome.INCOMPLETE else f"{detail} {stall_reason}"
        await self._finish_investigation(outcome, detail, report.list_unobserved_loops(case, state))

    async def _finish_investigation(
        self, outcome: Outcome | None, detail: str, unobserved_loops: tuple[str, ...] = ()
    ) -> None:
        """Without `outcome`, it is cancelled."""
        record = self._record
        investigation = replace(
            record.investigation,
            state=InvestigationState.COMPLETED if outcome else InvestigationState.CANCELLED,
            finished_at=self._cluster.service_clock.get_time(),
            outcome=outcome,
            detail=detail,
            next_update_at=None,
            unobserved_loops=unobserved_loops,
        )
        writes: list[Put | Delete] = [*list_closing_deletes(self._id)]
        if self._has_result(investigation):
            writes.append(await self._build_findings_write(investigation))
        has_tests = bool(record.state.attempts)
        await self._save_record(
            InvestigationRecord(investigation, baseline=record.baseline, has_tests=has_tests), writes
        )
        logger.info("Investigation %d is %s: %s", self._id, investigation.state, detail)

    async def _build_findings_write(self, investigation: Investigation) -> Put | Delete:
        previous, _ = await self._repository.load_guarded_findings(investigation.request.loop)
        return build_findings_write(self._merge_findings(previous, investigation))

    async def _update_investigation(self, **fields: object) -> None:
        await self._save_record(
            replace(self._record, investigation=replace(self._record.investigation, **fields))
        )

    async def _save_record(
        self, record: InvestigationRecord, operations: Sequence[Put | Delete] = ()
    ) -> None:
        if record != self._record:
            revision = require_commit(
                await self._repository.save_record(record, [self._fence, self._guard], operations)
            )
            self._record, self._guard = record, Compare(self._guard.key, revision)
