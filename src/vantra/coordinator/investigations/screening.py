"""The leader's control loop for the screening that follows a full sweep.

It reports the channels that were far noisier than usual, and then starts automatic investigations within a
budget of held time: of those receivers and of earlier findings first, and of the others in turn.
Those that test a suspect are charged to a second budget of the same size.
"""

import asyncio
import bisect
from collections.abc import Coroutine, Sequence
from typing import Any

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.investigations.service import InvestigationService
from vantra.coordinator.sweeps.context import ClusterState, run_until_first_returns
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.steps import repeat_steps
from vantra.detection.receiver import withdraw_clearances
from vantra.fleet.topology import Topology
from vantra.investigation import screens
from vantra.investigation.cases import build_case
from vantra.investigation.noise_levels import list_noisy_channels
from vantra.planning.investigations.planner import MAX_ROUND_TRIALS, SHORT_SEARCH_TRIALS
from vantra.protocol.investigations import (
    SCREENING_ACTOR,
    ExcessNoise,
    Investigation,
    InvestigationRequest,
    InvestigationState,
    Outcome,
    ReceiverFindings,
)
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import ReceiverState
from vantra.store.interface import Compare, Delete, Put
from vantra.store.investigations import InvestigationRecord, build_findings_write, list_record_deletes
from vantra.store.priority_claims import PriorityClaim, get_claim_key
from vantra.store.screening import (
    WITHDRAWAL_KEY,
    ScreeningState,
    build_state_put,
    load_due_sweep,
    load_screening,
)
from vantra.store.sweeps import SweepControl, require_commit

BUDGET_FRACTION = 0.015  # Of the sweep's held time.
MIN_BUDGET_SECONDS = 5 * 3600.0  # It screens every loop of a fleet of up to about 20.
MAX_QUEUE_LENGTH = 2000
MAX_RUNNING_COUNT = 8
POLL_TRIALS = 4


def _drop_queue(state: ScreeningState) -> ScreeningState:
    """The next sweep's turn starts with the first receiver that was left."""
    next_receiver = next((x for x in state.queue if x not in state.urgent_ids), state.next_receiver)
    return replace(state, queue=(), urgent_ids=frozenset(), next_receiver=next_receiver)


class ScreeningScheduler:
    def __init__(
        self, cluster: ClusterState, service: InvestigationService, receivers: SweepReceivers, fence: Compare
    ) -> None:
        self._cluster = cluster
        self._repository = service.repository
        self._receivers = receivers
        self._fence = fence

    async def run(self, has_new_control: asyncio.Event) -> None:
        self._has_new_control = has_new_control
        await has_new_control.wait()
        await repeat_steps(self._run_step)

    async def _run_step(self) -> None:
        cluster = self._cluster
        self._has_new_control.clear()
        control, control_guard = await cluster.sweeps.repository.load_control()
        due, due_guard = await load_due_sweep(cluster.store)
        self._state, self._guard = await load_screening(cluster.store)
        if due:
            await self._plan_screens(due, due_guard)
        running = []
        for investigation_id in self._state.running_ids:
            loaded = await self._repository.load_record(investigation_id)
            if loaded and not loaded[0].investigation.state.is_finished:
                running.append(loaded[0].investigation)
            else:
                await self._apply_result(investigation_id, loaded[0] if loaded else None)
        sweep, active = control.sweep, control.active_sweep
        is_ended = not control.policy.screen_receivers or bool(
            (active and active.kind == "full") or (sweep and sweep.state is SweepState.CANCELLED)
        )
        if is_ended or (active and not active.is_for_returned_loops):
            await self._cancel_screens(running, is_ended)
        elif self._state.queue:
            await self._start_screens(control, control_guard, running)
        waits: list[Coroutine[Any, Any, object]] = [self._has_new_control.wait()]
        if self._state.running_ids or (self._state.queue and (not active or active.is_for_returned_loops)):
            seconds = POLL_TRIALS * cluster.fleets.topology.settings.trial_seconds
            waits.append(sleep_for(cluster.service_clock, seconds))
        await run_until_first_returns(*waits)

    async def _plan_screens(self, sweep: Sweep, due_guard: Compare) -> None:
        """No screen follows a sweep whose holds a reviewed plan has bounded."""
        topology = (await self._cluster.fleets.load_current()).topology
        await self._receivers.synchronize_demands()
        levels = {x: y.noise for x, y in self._receivers.demands.items() if y.noise and x in topology.loops}
        urgent_ids = await self._report_noisy_channels(
            await self._cluster.run_blocking(list_noisy_channels, topology, levels)
        )
        loop_ids = sorted(levels)
        start = bisect.bisect_left(loop_ids, self._state.next_receiver)
        ordered = dict.fromkeys([*urgent_ids, *loop_ids[start:], *loop_ids[:start]])
        queue = [x for x in ordered if x in levels and self._cluster.presence.is_online(x)]
        length = 0 if sweep.has_plan else MAX_QUEUE_LENGTH
        queue, later_ids = queue[:length], [x for x in queue[length:] if x not in urgent_ids]
        seconds = max(BUDGET_FRACTION * 3600 * sweep.progress.held_loop_hours, MIN_BUDGET_SECONDS)
        state = replace(
            self._state,
            queue=tuple(queue),
            urgent_ids=frozenset(urgent_ids).intersection(queue),
            next_receiver=next(iter(later_ids), self._state.next_receiver),
            remaining_seconds=seconds,
            remaining_test_seconds=seconds,
            held_seconds=0.0,
            screened_count=0,
            sweep_id=sweep.id,
            is_long=seconds >= len(queue) * MAX_ROUND_TRIALS * topology.settings.trial_seconds,
            measurement_hours=sweep.measurement_hours,
        )
        await self._save_state(state, [Delete(due_guard.key)], [due_guard])

    async def _report_noisy_channels(self, noisy: dict[str, list[ExcessNoise]]) -> list[str]:
        """Replace the last sweep's reports. Return the receivers that have any report or finding."""
        stored = {x.receiver: x for x in await self._repository.list_findings()}
        receiver_ids = list(dict.fromkeys([*noisy, *stored]))
        for receiver in receiver_ids:
            old = stored.get(receiver) or ReceiverFindings(receiver, 0)
            kept = (x for x in old.excess_noise if x.basis == "operating_point")
            if (excess := (*noisy.get(receiver, ()), *kept)) != old.excess_noise:
                new, guard = await self._repository.load_guarded_findings(receiver)
                write = build_findings_write(replace(new, excess_noise=excess))
                require_commit(await self._cluster.store.commit([self._fence, guard], [write]))
        return receiver_ids

    async def _start_screens(
        self, control: SweepControl, control_guard: Compare, running: Sequence[Investigation]
    ) -> None:
        """The first screen waits for a rest, in which an operator's retest or diagnosis goes first."""
        cluster, topology = self._cluster, (await self._cluster.fleets.load_current()).topology
        finished_at = (control.sweep and control.sweep.finished_at) or 0.0
        if cluster.service_clock.get_time() < finished_at + topology.settings.min_rest_seconds:
            return
        queue = [
            x for x in self._state.queue if x in topology.loops and x not in control.policy.excluded_loops
        ]
        screen_seconds = SHORT_SEARCH_TRIALS * topology.settings.trial_seconds
        state = replace(self._state, queue=tuple(queue))
        await self._save_state(state if state.remaining_seconds >= screen_seconds else _drop_queue(state))
        affordable_count = int(self._state.remaining_seconds / screen_seconds)
        loop_ids = [x.request.loop for x in running if x.request.loop in topology.loops]
        busy_locks = {x for loop_id in loop_ids for x in topology.list_locks(loop_id)}
        busy_locks |= cluster.priority_claims.list_resources(topology)
        busy_locks |= cluster.stops.list_stopped_resources(topology)
        for receiver in self._state.queue[:affordable_count]:
            if len(self._state.running_ids) >= min(MAX_RUNNING_COUNT, affordable_count):
                break
            if busy_locks.isdisjoint(locks := topology.list_locks(receiver)):
                await self._start_screen(topology, receiver, control_guard)
                busy_locks.update(locks)

    async def _start_screen(self, topology: Topology, receiver: str, control_guard: Compare) -> None:
        state, demand = self._state, self._receivers.demands.get(receiver)
        state = replace(state, queue=tuple(x for x in state.queue if x != receiver))
        map_states = await self._cluster.receivers.load_map_states([receiver])
        if not (demand and map_states):
            await self._save_state(state)
            return
        found, _ = await self._repository.load_guarded_findings(receiver)
        is_noisy = bool(found.excess_noise) or any(x.is_undeclared for x in found.findings)
        baseline = screens.Baseline(
            demand.noise,
            *screens.summarize_map(map_states[0]),
            is_noisy,
            state.is_long,
            state.measurement_hours,
            found.findings,
        )
        last_id, counter_guard = await self._repository.load_counter(is_automatic=True)
        investigation = Investigation(
            last_id + 1,
            InvestigationRequest(receiver),
            InvestigationState.RUNNING,
            self._cluster.service_clock.get_time(),
            SCREENING_ACTOR,
            "Planning the first round.",
        )
        state = replace(state, running_ids=(*state.running_ids, investigation.id))
        revision = await self._repository.create_record(
            InvestigationRecord(investigation, baseline=baseline, observes_outside_loops=is_noisy),
            PriorityClaim(frozenset(topology.loops[receiver].resources)),
            [counter_guard, self._fence, self._guard, control_guard],
            build_state_put(state),
        )
        self._state, self._guard = state, Compare(self._guard.key, require_commit(revision))

    async def _cancel_screens(self, running: Sequence[Investigation], is_ended: bool) -> None:
        """Unless the screening `is_ended`, their receivers are screened again after the other work."""
        claimed = [x for x in running if await self._cluster.store.get(get_claim_key(x.id))]
        state = replace(self._state, queue=(*(x.request.loop for x in claimed), *self._state.queue))
        deletes = [Delete(get_claim_key(x.id)) for x in claimed]
        await self._save_state(_drop_queue(state) if is_ended else state, deletes)

    async def _apply_result(self, investigation_id: int, record: InvestigationRecord | None) -> None:
        """Withdraw the clearances that its result contradicts. A screen without a result leaves no record."""
        state = replace(
            self._state, running_ids=tuple(x for x in self._state.running_ids if x != investigation_id)
        )
        if record is None or record.baseline is None:
            await self._save_state(state)
            return
        investigation, baseline = record.investigation, record.baseline
        seconds = 3600 * investigation.held_loop_hours
        state = replace(
            state, held_seconds=state.held_seconds + seconds, screened_count=state.screened_count + 1
        )
        findings, untested_ids = investigation.findings, screens.list_untested_senders(investigation)
        if findings or untested_ids:

            def withdraw(topology: Topology, _: str, old: ReceiverState | None) -> ReceiverState | None:
                case = build_case(topology, investigation.request)
                senders = screens.list_contradicted_senders(case, baseline, findings, investigation.channels)
                return old and withdraw_clearances(old, senders | untested_ids, investigation.started_at)

            await self._save_state(self._state, [marker := Put(WITHDRAWAL_KEY, b"")])
            await self._receivers.update_receivers([investigation.request.loop], withdraw)
            await self._save_state(self._state, [marker])
        if record.has_tests:
            state = replace(state, remaining_test_seconds=state.remaining_test_seconds - seconds)
        else:
            state = replace(state, remaining_seconds=state.remaining_seconds - seconds)
        is_empty = not findings and investigation.outcome in (None, Outcome.INCOMPLETE)
        await self._save_state(state, list_record_deletes(investigation_id) * is_empty)

    async def _save_state(
        self, state: ScreeningState, operations: Sequence[Put | Delete] = (), compares: Sequence[Compare] = ()
    ) -> None:
        if state != self._state or operations:
            revision = await self._cluster.store.commit(
                [self._fence, self._guard, *compares], [build_state_put(state), *operations]
            )
            self._state, self._guard = state, Compare(self._guard.key, require_commit(revision))
