"""Runs the rounds of one independent part of the fleet until it has no open pair."""

import asyncio
import logging
import math
import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.safety.amplitudes import select_amplitudes
from vantra.coordinator.sweep_services import SweepServices
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.tasks import wait_for_event
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundPlanner, RoundRequest, shift_round
from vantra.planning.sweeps.ledger import RoundUsage, compute_takeover_seconds
from vantra.planning.sweeps.rules import (
    ComponentEffort,
    FleetConditions,
    OpenPairs,
    RoundConstraints,
    SweepRules,
    compute_round_limit,
    compute_stall_timeout,
)
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.verdicts import ReceiverDemand, UndecidedReason
from vantra.store.sweeps import require_commit

logger = logging.getLogger(__name__)

# Event-loop seconds in which a saved round must reach its agents.
DELIVERY_SECONDS = 1.0
DELIVERY_SECONDS_PER_LOOP = 1 / 8000
MIN_DELIVERY_TRIALS = 1
# Event-loop seconds by which an agent may end a hold late. In real time, the planner's own margin covers it.
SCHEDULING_DELAY_SECONDS = 1.0
# While more than this fraction of loops is offline, planning waits as long as more of them connect.
MAX_OFFLINE_FRACTION = 0.02
CONNECTION_INTERVAL_SECONDS = 3.0  # Event-loop time.
REPLAN_INTERVAL_SECONDS = 600.0


class Component:
    """A sub-fleet and its planner. The constructor is CPU-bound."""

    def __init__(self, topology: Topology) -> None:
        loops, settings = topology.loops.values(), topology.settings
        self.id = next(iter(topology.loops))
        self.topology = topology
        self.planner = RoundPlanner(topology)
        self.round_limit = compute_round_limit(topology)
        self.takeover_seconds = max(compute_takeover_seconds(loop, settings) for loop in loops)
        self.max_hold_seconds = max(loop.get_max_hold_seconds(settings) for loop in loops)
        self.has_new_conditions = asyncio.Event()
        self.waiting_for: Counter[UndecidedReason] = Counter()


@dataclass
class ComponentRunner:
    component: Component
    services: SweepServices
    cluster: ClusterState
    context: SweepContext
    rules: SweepRules
    receivers: SweepReceivers
    rounds: SweepRounds
    rng: random.Random
    effort: ComponentEffort
    _open_pairs: OpenPairs | None = None  # Cached during a stall.
    _round_id: int = 0  # Allocated, and not yet saved.

    async def run(self) -> None:
        clock, topology = self.services.clock, self.component.topology
        while demands := self.receivers.select_open_demands(topology):
            open_count = sum(demand.open_count for demand in demands.values())
            if open_count != self.effort.open_count:
                self._open_pairs = None
                await self._save_effort(self.effort.reset_counts(open_count))
            window, has_full_window = self._find_window()
            await clock.sleep_until(window[0] - self._compute_lead_seconds())
            await self._wait_for_agents()
            constraints = await self.services.run_blocking(
                self.rules.compute_constraints, topology, self._read_conditions(), clock.get_time()
            )
            if self.effort.round_count >= self.component.round_limit:
                await self._abandon_pairs(demands, constraints, UndecidedReason.REPEATED_VOIDS)
            elif plan := await self._plan_round(demands, constraints, window):
                await self._run_round(plan)
            else:
                await self._handle_stall(demands, constraints, has_full_window)
        self._publish_wait(())

    async def count_round(self, finished_round: ActiveRound, usage: RoundUsage) -> None:
        if finished_round.is_futile or not finished_round.is_cancelled:
            await self._save_effort(self.effort.add_round(usage))
            # Otherwise rounds that are refused at once would use up the limit within minutes.
            if self.services.clock.get_time() < finished_round.index.plan.start:
                await sleep_for(self.services.clock, REPLAN_INTERVAL_SECONDS)
        await self.receivers.synchronize_demands()

    def _find_window(self) -> tuple[tuple[float, float], bool]:
        """Return the next interval without a blackout, and whether any hold fits in it."""
        calendar, clock, component = self.context.calendar, self.services.clock, self.component
        now, lead_seconds = clock.get_time(), self._compute_lead_seconds()
        if not self.context.control.policy.blackouts:
            return (now, math.inf), True
        hold_ends = map(self.rounds.ledger.get_last_hold_end, component.topology.loops)
        rest_end = (
            max(filter(None, hold_ends), default=-math.inf) + component.topology.settings.min_rest_seconds
        )
        earliest = max(now + lead_seconds, rest_end)
        full_window = calendar.find_window(
            earliest, component.max_hold_seconds + 4 * component.takeover_seconds
        )
        window = full_window or calendar.find_window(earliest) or (now, now)
        return window, full_window is not None

    async def _wait_for_agents(self) -> None:
        presence, topology = self.cluster.presence, self.component.topology
        interval = max(
            CONNECTION_INTERVAL_SECONDS, 2 * topology.settings.trial_seconds / self.services.clock.speed
        )
        previous_count = -1
        while True:
            count = sum(map(presence.is_online, topology.loops))
            is_connecting = previous_count < count < (1 - MAX_OFFLINE_FRACTION) * len(topology.loops)
            if not (is_connecting or self.cluster.election.is_store_full):
                return
            previous_count = count
            await asyncio.sleep(interval)

    def _read_conditions(self) -> FleetConditions:
        presence, topology = self.cluster.presence, self.component.topology
        self.component.has_new_conditions.clear()
        return FleetConditions(
            {x: presence.get_available_at(x) for x in topology.loops if presence.is_online(x)},
            self.cluster.stops.list_stopped_resources(topology),
            self.cluster.quarantines.list_blocked_resources(),
            select_amplitudes(self.rounds.amplitudes.values, topology),
        )

    def _compute_lead_seconds(self) -> float:
        topology = self.context.fleet.topology
        delivery_seconds = DELIVERY_SECONDS + DELIVERY_SECONDS_PER_LOOP * len(topology.loops)
        return max(
            delivery_seconds * self.services.clock.speed,
            MIN_DELIVERY_TRIALS * topology.settings.trial_seconds,
        )

    async def _plan_round(
        self, demands: dict[str, ReceiverDemand], constraints: RoundConstraints, window: tuple[float, float]
    ) -> RoundPlan | None:
        clock, takeover_seconds = self.services.clock, self.component.takeover_seconds
        self._round_id = self._round_id or self.rounds.allocate_round_id()
        request = RoundRequest(
            round_id=self._round_id,
            sweep_id=self.rounds.ledger.sweep_id,
            earliest_start=max(window[0], clock.get_time() + self._compute_lead_seconds()),
            latest_end=window[1]
            - takeover_seconds,  # The loops return to their tuners' values in the window.
            demands=demands,
            constraints=constraints.loops,
            blocked_resources=constraints.blocked_resources,
            hold_slack_seconds=SCHEDULING_DELAY_SECONDS * max(0.0, clock.speed - 1),
            void_fraction=self.effort.void_fraction,
            seed=self.rng.getrandbits(63),
        )
        while plan := await self.services.run_blocking(self.component.planner.plan_round, request):
            earliest_start = clock.get_time() + self._compute_lead_seconds()
            if (delay := math.ceil(earliest_start + takeover_seconds - plan.start)) <= 0:
                return plan
            if plan.end + delay <= request.latest_end:
                return await self.services.run_blocking(shift_round, plan, delay)
            request = replace(request, earliest_start=max(earliest_start, request.earliest_start) + 2 * delay)
        return None

    async def _run_round(self, plan: RoundPlan) -> None:
        active_round = await self.rounds.save_round(self.context, plan)
        self._round_id, self._open_pairs = 0, None
        self._publish_wait(())
        logger.info(
            "Planned round %d of sweep %d: hold_count=%d experiment_count=%d open_count=%d",
            plan.id,
            plan.sweep_id,
            len(plan.holds),
            len(plan.experiments),
            self.effort.open_count,
        )
        await self.count_round(active_round, await self.rounds.finish_round(active_round))

    async def _handle_stall(
        self, demands: dict[str, ReceiverDemand], constraints: RoundConstraints, has_full_window: bool
    ) -> None:
        """Abandon the pairs for which no round can be planned, or wait for better conditions."""
        clock, topology = self.services.clock, self.component.topology
        pairs = await self._load_open_pairs(demands)
        if reasons := await self.services.run_blocking(pairs.select_final_pairs, constraints.obstacles):
            await self.receivers.abandon_pairs(topology, reasons)
            return
        obstacles = pairs.list_obstacles(constraints.obstacles)
        timeout_seconds = compute_stall_timeout(obstacles)
        if self.effort.stalled_seconds >= timeout_seconds:
            default = UndecidedReason.TOO_SLOW_FOR_CAP
            if not has_full_window:
                default = UndecidedReason.BLACKOUT
            elif topology.settings.max_held_fraction < 1:
                default = UndecidedReason.HELD_FRACTION
            await self._abandon_pairs(demands, constraints, default)
            return
        self._publish_wait(obstacle.reason for obstacle in obstacles)
        started_at = clock.get_time()
        await wait_for_event(self.component.has_new_conditions, REPLAN_INTERVAL_SECONDS / clock.speed)
        await sleep_for(clock, self._compute_lead_seconds())  # Changes come in bursts.
        if timeout_seconds < math.inf:
            # A blackout counts toward the timeout, but a pause of this process does not.
            now = clock.get_time()
            seconds = min(now - started_at, REPLAN_INTERVAL_SECONDS + self._compute_lead_seconds())
            (window_start, _), _ = self._find_window()
            await clock.sleep_until(window_start - self._compute_lead_seconds())
            seconds += self.effort.stalled_seconds + max(0.0, window_start - now)
            await self._save_effort(replace(self.effort, stalled_seconds=seconds))

    async def _abandon_pairs(
        self, demands: dict[str, ReceiverDemand], constraints: RoundConstraints, default: UndecidedReason
    ) -> None:
        pairs = await self._load_open_pairs(demands)
        reasons = await self.services.run_blocking(pairs.explain_pairs, constraints.obstacles, default)
        logger.warning(
            "Leaving the open pairs of component %s undecided after %r", self.component.id, self.effort
        )
        await self.receivers.abandon_pairs(self.component.topology, reasons)

    async def _load_open_pairs(self, demands: dict[str, ReceiverDemand]) -> OpenPairs:
        if self._open_pairs is None:
            senders = await self.receivers.load_open_senders(list(demands))
            self._open_pairs = await self.services.run_blocking(OpenPairs, self.component.topology, senders)
        return self._open_pairs

    def _publish_wait(self, reasons: Iterable[UndecidedReason]) -> None:
        self.component.waiting_for = Counter(reasons)
        self.receivers.has_progress.set()

    async def _save_effort(self, effort: ComponentEffort) -> None:
        self.effort = effort
        repository = self.services.sweeps.repository
        require_commit(await repository.save_effort(self.component.id, effort, self.context.compares))
