"""The rests, budgets and limits under which work would start now."""

import math

from msgspec.structs import replace

from vantra.coordinator.costs.hold_history import HoldHistory
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.sweeps.component_timing import compute_lead_seconds
from vantra.coordinator.sweeps.operations import select_deadline
from vantra.coordinator.tasks import RunBlocking
from vantra.fleet.topology import Topology
from vantra.planning.costs.budgets import has_budgets, list_sweep_budgets
from vantra.planning.costs.timeline import StartConditions
from vantra.planning.sweeps.ledger import WEEK_SECONDS
from vantra.planning.sweeps.rules import FleetStatus
from vantra.protocol.sweeps import HoldBudgets, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason


class StartConditionReader:
    def __init__(
        self,
        history: HoldHistory,
        rounds: RoundFeed,
        presence: Presence,
        amplitudes: Amplitudes,
        clock: ServiceClock,
        run_blocking: RunBlocking,
    ) -> None:
        self._history = history
        self._rounds = rounds
        self._presence = presence
        self._amplitudes = amplitudes
        self._clock = clock
        self._run_blocking = run_blocking

    async def load_conditions(self, fleet: Topology, part: Topology, policy: SweepPolicy) -> StartConditions:
        """Return those of the loops of `part`. An offline loop or a stop is taken to end at once."""
        presence, now = self._presence, self._clock.get_time()
        amplitudes = {x.loop: x.amplitude for x in await self._amplitudes.list_amplitudes(fleet)}
        async with self._history.open_table(now) as table:
            usage = await self._run_blocking(table.list_usage, part.loops, now - WEEK_SECONDS)
        available_at = {x: presence.get_available_at(x) if presence.is_online(x) else 0.0 for x in part.loops}
        # Every way to go ahead of a round ends its holds, or awaits their end. A rest follows either.
        for active_round in self._rounds.rounds.values():
            for loop_id, _, _ in active_round.outline.iterate_holds(now):
                if loop_id in available_at:
                    available_at[loop_id] = now + fleet.settings.min_rest_seconds
        status = FleetStatus(
            available_at,
            amplitudes={x: amplitudes[x] for x in part.loops.keys() & amplitudes.keys()},
            unavailable_loops=dict.fromkeys(policy.excluded_loops, UndecidedReason.LOOP_EXCLUDED),
            hold_caps={x: cap for x in part.loops if (cap := presence.get_max_hold_seconds(x)) < math.inf},
            aligning_loops=frozenset(filter(presence.can_align, part.loops)),
        )
        return StartConditions(
            now,
            policy,
            status,
            usage,
            (await self._rounds.repository.load_counter()).last_id,
            compute_lead_seconds(fleet, self._clock.speed),
            select_deadline(policy, None),
        )

    async def load_budgets(self, policy: SweepPolicy, is_for_incident: bool = False) -> HoldBudgets:
        if not has_budgets(policy):
            return HoldBudgets()
        now, policy = (
            self._clock.get_time(),
            replace(policy, incident_reserve_fraction=0.0) if is_for_incident else policy,
        )
        async with self._history.open_table(now) as table:
            return await self._run_blocking(list_sweep_budgets, policy, table, now)
