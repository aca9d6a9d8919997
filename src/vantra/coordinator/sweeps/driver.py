"""The leader's control loop for sweeps and fleet changes.

Each step reads the stored state and acts on it until that state changes or a write fails. All that a step
needs is in the store, so a store error, an operator's command and a failover are handled in the same way:
by starting the next step. Saved rounds continue in the meantime. A fleet change ends no step: it is activated
and reconciled beside the rounds. Nor does the return of a loop during a full sweep.

The leader plans a small fleet and a diagnosis by itself. It delegates the partitions of a large fleet.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.membership.election import Leadership
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.absences import LoopAbsences
from vantra.coordinator.sweeps.assignment import AssignmentCache, FleetScope, is_large_fleet
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.sweeps.component_group import ComponentGroup
from vantra.coordinator.sweeps.context import (
    ClusterState,
    SweepContext,
    run_until_first_returns,
)
from vantra.coordinator.sweeps.delegation import OwnerDelegation, dismiss_owners
from vantra.coordinator.sweeps.exoneration import reopen_exonerated_pairs
from vantra.coordinator.sweeps.fleet_change import FleetActivator
from vantra.coordinator.sweeps.lost_pairs import LostPairs
from vantra.coordinator.sweeps.operations import (
    MAX_SCHEDULE_DELAY_SECONDS,
    build_started_control,
    find_busy_since,
    find_scheduled_start,
    record_scheduled_start,
    skip_scheduled_starts,
)
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.reconciliation import FleetReconciler
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.sweeps.runner_factory import RunnerFactory
from vantra.coordinator.sweeps.steps import repeat_steps, wait_for_change
from vantra.coordinator.sweeps.work import PairWork
from vantra.coordinator.tasks import supervise_job
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import SweepLedger, compute_takeover_seconds
from vantra.planning.sweeps.rules import SweepRules
from vantra.planning.sweeps.scope import count_pairs, expand_scope, list_neighborhood
from vantra.protocol.sweeps import SCHEDULE_ACTOR, Sweep, SweepCost, SweepProgress, SweepState
from vantra.protocol.verdicts import DAY_SECONDS, UndecidedReason
from vantra.store.groups import GroupedStore, revoke_stale_fences
from vantra.store.history import HistoryRecord, build_history_put
from vantra.store.interface import Compare
from vantra.store.screening import build_due_put
from vantra.store.sweeps import CostRecord, SweepControl, require_commit

logger = logging.getLogger(__name__)

CLOCK_CHECK_SECONDS = 60.0  # Event-loop time.
MAX_CALENDAR_ERROR_SECONDS = 2

_RunPriorityWork = Callable[[SweepRounds, SweepReceivers, asyncio.Event], Awaitable[None]]


class SweepDriver:
    def __init__(self, cluster: ClusterState, rng: random.Random) -> None:
        self._cluster = cluster
        self._rng = rng
        self._assignments = AssignmentCache(cluster)

    async def run(self, leadership: Leadership, run_priority_work: _RunPriorityWork) -> None:
        """`run_priority_work` runs beside the sweeps, and shares their ledger and reservations.

        Its event is set whenever the control record may have changed, from the end of the first sweep on.
        """
        self._needs_payloads = asyncio.Event()
        await self._drive_sweeps(leadership, run_priority_work, may_omit_payloads=True)
        if self._needs_payloads.is_set():
            logger.info("The leader plans a large fleet by itself, so it loads all demands again")
            self._needs_payloads.clear()
            await self._drive_sweeps(leadership, run_priority_work, may_omit_payloads=False)

    async def _drive_sweeps(
        self, leadership: Leadership, run_priority_work: _RunPriorityWork, *, may_omit_payloads: bool
    ) -> None:
        self._components = ComponentGroup(self._cluster)
        self._has_new_control = asyncio.Event()
        self._fence = leadership.fence
        self._rounds = SweepRounds(self._cluster, self._fence)
        self._receivers = SweepReceivers(
            self._cluster, self._fence, self._rounds.false_alarms, {}, may_omit_payloads=may_omit_payloads
        )
        self._diagnosis = self._cluster.create_diagnosis_work(self._rounds.amplitudes.values, self._fence)
        self._activator = FleetActivator(self._cluster, self._rounds, self._fence)
        self._reconciler = FleetReconciler(
            self._cluster, self._receivers, self._rounds, self._fence, self._components.list_fleet_versions
        )
        self._absences = LoopAbsences(self._cluster)
        self._lost_pairs = LostPairs(self._cluster, self._receivers)
        self._receivers.add_listener(self._components.notify_reopened_receiver)
        self._cluster.stops.add_listener(self._notify_publisher)
        try:
            with self._components.follow_conditions(self._absences):
                await run_until_first_returns(
                    self._needs_payloads.wait(),
                    self._receivers.run(),
                    self._rounds.reports.run(),
                    self._rounds.amplitudes.run(),
                    supervise_job(self._activator.run),
                    supervise_job(
                        lambda: run_priority_work(self._rounds, self._receivers, self._has_new_control)
                    ),
                    repeat_steps(self._run_step),
                )
        finally:
            self._cluster.stops.remove_listener(self._notify_publisher)

    async def _run_step(self) -> None:
        cluster = self._cluster
        await self._rounds.amplitudes.wait_until_loaded()
        control, control_guard = await cluster.sweeps.repository.load_control()
        if control.sweep and (control.sweep.id > 1 or control.sweep.state.is_finished):
            self._has_new_control.set()
        await self._rounds.claim_rounds([self._fence])  # No round of an earlier control record follows.
        head, _ = await cluster.fleets.repository.load_head()
        self._receivers.fleet = fleet = await cluster.fleets.load_version(head.reconciled_version)
        context = SweepContext(
            control, fleet, [self._fence, control_guard], cluster.service_clock.get_unix_offset()
        )
        for active_round in self._rounds.list_sweep_rounds():
            await self._rounds.cancel_if_disallowed(context, active_round)
        if isinstance(cluster.store, GroupedStore):
            if control.active_sweep and self._rounds.list_sweep_rounds():  # The rest needs every group.
                await self._enforce_budgets(context, await self._rounds.load_ledger(control.active_sweep.id))
            # End the writes of earlier leaders and control records.
            await run_until_first_returns(
                wait_for_change(cluster, control_guard), revoke_stale_fences(cluster.store)
            )
            require_commit(await cluster.store.commit(context.compares, []))
        self._absences.has_other_writers = False
        await self._absences.load_records()
        if head.reconciled_version != head.version:
            await run_until_first_returns(
                wait_for_change(self._cluster, control_guard), self._reconciler.reconcile_receivers(context)
            )
            # A new control record may have interrupted the reconciliation.
            require_commit(await cluster.store.commit(context.compares, []))
        await self._advance_sweep(context, control_guard)

    async def _advance_sweep(self, context: SweepContext, control_guard: Compare) -> None:
        control, sweep = context.control, context.control.active_sweep
        if control.replaced_sweep:
            await self._archive_sweep(context, control.replaced_sweep, replace(control, replaced_sweep=None))
        elif (
            sweep
            and sweep.state is not SweepState.CANCELLING
            and (control.pending_scope or not control.is_opened)
        ):
            await run_until_first_returns(
                wait_for_change(self._cluster, control_guard), self._open_pairs(context, sweep)
            )
        elif sweep and _is_running_full_sweep(sweep):
            await run_until_first_returns(
                wait_for_change(self._cluster, control_guard),
                self._wait_for_clock_step(context),
                self._run_sweep(context, sweep),
            )
        elif returned_loops := self._absences.list_returned_loops(context):
            await run_until_first_returns(
                wait_for_change(self._cluster, control_guard),
                self._absences.measure_returned_loops(context, self._receivers, returned_loops),
            )
        else:
            await run_until_first_returns(
                wait_for_change(self._cluster, control_guard),
                self._wait_for_clock_step(context),
                self._absences.wait_for_return(context),
                self._run_sweep(context, sweep) if sweep else self._start_scheduled_sweep(context),
            )

    async def _wait_for_clock_step(self, context: SweepContext) -> None:
        """Schedules and blackouts follow the wall clock, because service time cannot be corrected."""
        clock = self._cluster.service_clock
        if not (context.control.policy.schedule or context.calendar.has_blackouts):
            await asyncio.Event().wait()
        while abs(clock.get_unix_offset() - context.unix_offset) <= MAX_CALENDAR_ERROR_SECONDS:
            await asyncio.sleep(CLOCK_CHECK_SECONDS)
        logger.warning(
            "The wall clock has moved: unix_offset=%d, was %d", clock.get_unix_offset(), context.unix_offset
        )

    async def _open_pairs(self, context: SweepContext, sweep: Sweep) -> None:
        control, topology = context.control, context.fleet.topology
        if control.is_opened:
            senders = await self._cluster.run_blocking(expand_scope, topology, control.pending_scope)
            await self._receivers.reopen_pairs(topology, sweep, senders)
        else:
            revisions = await self._cluster.amplitudes.restore_amplitudes(topology, context.compares)
            await self._rounds.amplitudes.wait_for_revision(max(revisions.values(), default=0))
            await self._receivers.open_all_pairs(topology, sweep)
        control = replace(control, is_opened=True, pending_scope=None)
        require_commit(await self._cluster.sweeps.repository.save_control(control, context.compares))

    async def _start_scheduled_sweep(self, context: SweepContext) -> None:
        await self._reconciler.apply_retention(context)
        clock, control = self._cluster.service_clock, context.control
        earliest = find_busy_since(control, clock.get_time()) - MAX_SCHEDULE_DELAY_SECONDS
        start = find_scheduled_start(control, context.unix_offset, earliest)
        await run_until_first_returns(
            asyncio.Event().wait() if start is None else clock.sleep_until(start),
            self._reconciler.follow_fleet(context),
        )
        # A leader whose wall clock is up to a day behind must not find the same weekly time again.
        control = replace(control, scheduled_after=max(clock.get_time(), (start or 0.0) + DAY_SECONDS))
        if context.fleet.version:
            now = clock.get_time()
            control = build_started_control(control, self._cluster.fleets.current, now, SCHEDULE_ACTOR)
            control = record_scheduled_start(control, now, context.unix_offset)
        require_commit(await self._cluster.sweeps.repository.save_control(control, context.compares))

    def _get_work(self, sweep: Sweep) -> PairWork:
        return self._diagnosis if sweep.diagnosis else self._receivers

    async def _run_sweep(self, context: SweepContext, sweep: Sweep) -> None:
        if sweep.diagnosis:
            await self._diagnosis.load_senders(sweep, context.fleet.version, sweep.diagnosis)
        work = self._get_work(sweep)
        await work.synchronize_demands()
        await self._lost_pairs.reopen_detached_receivers(context.fleet, sweep)
        active_rounds = await self._rounds.load_ledger(sweep.id)
        stored = require_commit((await self._cluster.sweeps.repository.load_control_with_progress()).sweep)
        previous = await self._cluster.sweeps.repository.load_cost() if sweep.kind == "full" else None
        publisher = ProgressPublisher(
            self._cluster,
            context,
            replace(sweep, progress=stored.progress),
            work,
            self._rounds.ledger,
            await self._count_scope(context, sweep),
            previous.cost if previous else None,
            await self._cluster.sweeps.repository.load_efforts(),
        )
        initial_fleet, follows_returns = context.fleet, _is_running_full_sweep(sweep)
        await run_until_first_returns(
            self._run_components(context, publisher, active_rounds),
            self._reconciler.follow_fleet(context),
            publisher.run(),
            *([self._wait_for_changed_case(context, initial_fleet)] if sweep.diagnosis else []),
            *([self._absences.follow_returns(context, self._receivers)] if follows_returns else []),
        )
        await revoke_stale_fences(self._cluster.store)  # Those of the last rounds and of the owners.
        await self._reconciler.reconcile_receivers(context)
        if follows_returns:
            await self._absences.resume_returned_loops(context, self._receivers)
        if follows_returns or context.fleet is not initial_fleet:
            is_open = sweep.state is SweepState.RUNNING and work.select_open_demands(context.fleet.topology)
            if sweep.diagnosis or is_open:
                return
        if context.fleet is not initial_fleet:
            publisher.scope_size = await self._count_scope(context, sweep)
        if await self._lost_pairs.reopen_missing_pairs(context.fleet, sweep):
            return
        if await reopen_exonerated_pairs(
            self._cluster,
            context,
            sweep,
            self._receivers,
            self._rounds,
            publisher.compute_remaining_seconds(),
        ):
            return
        if sweep.state is SweepState.CANCELLING:
            await publisher.count_unmeasured_pairs()
            await work.abandon_all_pairs(context.fleet.topology, UndecidedReason.SWEEP_CANCELLED)
        await self._absences.close_sweep(
            context, sweep, self._rounds.ledger, publisher.compute_remaining_seconds()
        )
        await self._finish_sweep(context, sweep, publisher.summarize_results())

    async def _wait_for_changed_case(self, context: SweepContext, fleet: FleetVersion) -> None:
        """A diagnosis selects its cases again once one of their loops changes. Its rounds go on meanwhile."""
        topology = fleet.topology
        receiver_ids = list(self._diagnosis.select_open_demands(topology))
        loop_ids = await self._cluster.run_blocking(list_neighborhood, [topology], receiver_ids)
        while True:
            await context.wait_for_fleet(fleet.version + 1)
            old, fleet = fleet.topology, context.fleet
            if old.settings != fleet.topology.settings or not loop_ids.isdisjoint(
                fleet.topology.list_changed_loops(old)
            ):
                return

    async def _count_scope(self, context: SweepContext, sweep: Sweep) -> int | None:
        """Return the sweep's pair count, unless its receivers' demands add up to it."""
        topology = context.fleet.topology
        if not context.control.is_opened:
            return await self._cluster.run_blocking(count_pairs, topology)
        if sweep.is_for_returned_loops:
            return sweep.progress.pair_count
        if sweep.scope is None:
            return None
        senders = await self._cluster.run_blocking(expand_scope, topology, sweep.scope)
        joined = {x for x, time in context.fleet.record.join_times.items() if time > sweep.started_at}
        joined -= set(sweep.scope.loops)  # A retest that was added later may name them.
        return sum(len(row - joined) for receiver, row in senders.items() if receiver not in joined)

    async def _enforce_budgets(self, context: SweepContext, active_rounds: list[ActiveRound]) -> None:
        rules = SweepRules(context.control.policy, self._rounds.ledger)
        for active_round in active_rounds:
            if await self._cluster.run_blocking(rules.exceeds_budget, active_round.index.plan):
                await self._rounds.cancel_round(active_round)

    async def _run_components(
        self, context: SweepContext, publisher: ProgressPublisher, active_rounds: list[ActiveRound]
    ) -> None:
        """Return when no round is left and, unless the sweep is cancelled, no open pair."""
        cluster, sweep, ledger = self._cluster, publisher.sweep, self._rounds.ledger
        await self._enforce_budgets(context, active_rounds)
        is_running = sweep.state is SweepState.RUNNING
        if (
            is_running
            and not sweep.diagnosis
            and is_large_fleet(context.fleet.topology, context.control.policy)
        ):
            self._absences.has_other_writers = True
            await OwnerDelegation(
                cluster, context, self._rounds, self._receivers, publisher, self._assignments
            ).run()
            await self._absences.load_records()
        else:
            await dismiss_owners(cluster, context)
            async with asyncio.TaskGroup() as group:
                tasks = {x: group.create_task(self._rounds.finish_round(x)) for x in active_rounds}
                if is_running:
                    factory = await self._create_factory(context, publisher)
                    await factory.wait_for_changes()
                    scope = FleetScope(self._assignments, context, sweep)
                    await self._components.run_components(factory, scope, active_rounds, tasks.__getitem__)
        if sweep.state is SweepState.RUNNING:
            await cluster.service_clock.sleep_until(_find_release_time(context.fleet.topology, ledger))
        elif sweep.state is SweepState.PAUSED:
            self._get_work(sweep).has_progress.set()
            await asyncio.Event().wait()

    async def _create_factory(self, context: SweepContext, publisher: ProgressPublisher) -> RunnerFactory:
        sweep = publisher.sweep
        if not sweep.diagnosis:
            self._receivers.may_omit_payloads = False
            if self._receivers.lacks_payloads:
                self._needs_payloads.set()
                await asyncio.Event().wait()
        return RunnerFactory(
            self._cluster,
            context,
            self._get_work(sweep),
            self._rounds,
            self._absences,
            publisher,
            self._rng,
            await self._cluster.sweeps.repository.load_limits() if sweep.has_plan else None,
            self._components.run_planning,
            self._activator.wait_for_activation,
            self._bind_diagnosis if sweep.diagnosis else None,
        )

    def _bind_diagnosis(self, component: Component) -> Component:
        return component.replace_planner(self._diagnosis.create_planner(component.topology))

    async def _finish_sweep(self, context: SweepContext, sweep: Sweep, progress: SweepProgress) -> None:
        cluster = self._cluster
        now = cluster.service_clock.get_time()
        state = SweepState.CANCELLED if sweep.state is SweepState.CANCELLING else SweepState.COMPLETED
        sweep = replace(
            sweep,
            state=state,
            finished_at=now,
            fleet_version=context.fleet.version,
            progress=progress,
            outcome="unfinished" if state is SweepState.COMPLETED and progress.overdue_count else state.value,
        )
        control = replace(context.control, sweep=sweep, is_opened=True, pending_scope=None)
        if sweep.kind == "full":
            # It replaces a scheduled sweep that became due in the meantime, unless its own late start in the
            # day explains the overlap.
            if sweep.started_by == SCHEDULE_ACTOR and state is SweepState.COMPLETED:
                control = replace(control, scheduled_after=max(control.scheduled_after, now - DAY_SECONDS))
            else:
                control = skip_scheduled_starts(control, context.unix_offset, now)
        # A sweep that decided few of its pairs says little about the cost of the next.
        if (
            sweep.kind == "full"
            and state is SweepState.COMPLETED
            and 2 * progress.undecided_count < progress.pair_count
        ):
            cost = SweepCost(progress.active_seconds, self._rounds.ledger.list_loop_costs())
            record = CostRecord(sweep.id, sweep.fleet_version, cost)
            require_commit(await cluster.sweeps.repository.save_cost(record, context.compares))
        await self._archive_sweep(context, sweep, control)

    async def _archive_sweep(self, context: SweepContext, sweep: Sweep, control: SweepControl) -> None:
        """Save the live map as that of the finished `sweep`, and publish it together with `control`."""
        cluster, sweep = self._cluster, replace(sweep, fleet_version=context.fleet.version)
        await self._reconciler.save_snapshot(context.fleet)
        shards = await cluster.snapshots.encode_archive(context.fleet)
        require_commit(await cluster.history.save_archive(sweep.id, shards, context.compares))
        puts = [build_history_put(HistoryRecord(sweep, sum(map(len, shards)), len(shards)))]
        if sweep.kind == "full" and sweep.state is SweepState.COMPLETED:
            puts.append(build_due_put(sweep))
        require_commit(await cluster.sweeps.repository.save_control(control, context.compares, None, puts))
        logger.info("Sweep %d is %s: %r", sweep.id, sweep.state, sweep.progress)

    def _notify_publisher(self) -> None:
        self._receivers.has_progress.set()
        self._diagnosis.has_progress.set()


def _is_running_full_sweep(sweep: Sweep) -> bool:
    return sweep.kind == "full" and sweep.state is SweepState.RUNNING


def _find_release_time(topology: Topology, ledger: SweepLedger) -> float:
    """A loop that missed a cancellation holds until its planned end, and every loop then ramps back."""
    last_hold_end = max(filter(None, map(ledger.get_last_hold_end, topology.loops)), default=0.0)
    takeovers = (compute_takeover_seconds(loop, topology.settings) for loop in topology.loops.values())
    return last_hold_end + 2 * max(takeovers, default=0.0)
