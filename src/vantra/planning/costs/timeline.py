"""The rounds of work that has not started, under the rests, budgets and push limits that will apply to it."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweeps.blocking import OpenPairs
from vantra.planning.sweeps.ledger import (
    DAY_SECONDS,
    LoopUsage,
    RoundUsage,
    SweepLedger,
    compute_takeover_seconds,
)
from vantra.planning.sweeps.rules import FleetStatus, SweepRules
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import SweepPolicy
from vantra.protocol.verdicts import UndecidedReason

RENEWAL_STEP_SECONDS = DAY_SECONDS / 24  # The resolution of a wait for a budget or a push limit.


class StartConditions(NamedTuple):
    now: float
    policy: SweepPolicy
    status: FleetStatus
    usage: Sequence[RoundUsage]  # The last week's.
    last_round_id: int
    lead_seconds: float  # In which a saved round reaches its agents.
    deadline_seconds: float


class PlannedCost(NamedTuple):
    held_seconds: float
    duration_seconds: float
    round_count: int
    pulse_count: int
    open_count: int = 0  # Pairs that the limits leave without a result.
    reasons: tuple[UndecidedReason, ...] = ()  # Why.


class RoundTimeline:
    """Its work is an operator's, so it may use the incident reserve."""

    def __init__(self, topology: Topology, conditions: StartConditions) -> None:
        self.now = conditions.now
        self._topology = topology
        self._conditions = conditions
        self._ledger = SweepLedger(1)
        for usage in conditions.usage:
            self._ledger.add_round(usage)
        self._rules = SweepRules(conditions.policy, self._ledger, is_for_incident=True)
        self._round_id = conditions.last_round_id + 1
        self._end = conditions.now

    @property
    def remaining_seconds(self) -> float:
        return self._conditions.now + self._conditions.deadline_seconds - self.now

    def build_request(self, sweep_id: int, seed: int) -> RoundRequest:
        """Return what the next round may do. It has no demands."""
        conditions = self._conditions
        constraints = self._rules.compute_constraints(self._topology, conditions.status, self.now)
        return RoundRequest(
            round_id=self._round_id,
            sweep_id=sweep_id,
            earliest_start=self.now + conditions.lead_seconds,
            latest_end=self.now + self.remaining_seconds,
            demands={},
            constraints=constraints.loops,
            blocked_resources=constraints.blocked_resources,
            remaining_seconds=self.remaining_seconds,
            remaining_fraction=self.remaining_seconds / conditions.deadline_seconds,
            seed=seed,
        )

    def add_round(self, plan: RoundPlan) -> None:
        """An agent takes over at a trial's end, so on average half a trial before its hold."""
        topology, settings = self._topology, self._topology.settings
        loops = {
            x.loop: LoopUsage(x.end, x.end - x.start + topology.loops[x.loop].get_trial_seconds(settings) / 2)
            for x in plan.holds
        }
        for experiment in plan.experiments:
            usage = loops[experiment.sender]
            loops[experiment.sender] = replace(usage, pulse_count=usage.pulse_count + len(experiment.pulses))
        self._ledger.add_round(RoundUsage(self._round_id, self._ledger.sweep_id, plan.end, loops=loops))
        takeover_seconds = max(compute_takeover_seconds(topology.loops[x], settings) for x in loops)
        self.now, self._end, self._round_id = plan.end, plan.end + 2 * takeover_seconds, self._round_id + 1

    def wait_for_renewal(self, open_senders: Mapping[str, Collection[str]]) -> bool:
        """Advance `now` if the open pairs, by receiver, wait for a budget or a limit that is soon renewed."""
        constraints = self._rules.compute_constraints(self._topology, self._conditions.status, self.now)
        conditions = OpenPairs(self._topology, open_senders).list_conditions(constraints.conditions)
        is_waiting = self.remaining_seconds > RENEWAL_STEP_SECONDS and not all(
            x.has_timeout for x in conditions
        )
        self.now += RENEWAL_STEP_SECONDS * is_waiting
        return is_waiting

    def summarize_cost(self, open_senders: Mapping[str, Collection[str]]) -> PlannedCost:
        """`open_senders` has the pairs that remain, by receiver."""
        settings, totals = self._topology.settings, self._ledger.totals
        default = UndecidedReason.TOO_SLOW_FOR_CAP
        if self.remaining_seconds < settings.max_hold_seconds + settings.min_rest_seconds:
            default = UndecidedReason.DEADLINE
        elif settings.max_held_fraction < 1:
            default = UndecidedReason.HELD_FRACTION
        constraints = self._rules.compute_constraints(self._topology, self._conditions.status, self.now)
        reasons = OpenPairs(self._topology, open_senders).explain_pairs(constraints.conditions, default)
        return PlannedCost(
            totals.held_loop_hours * 3600,
            self._end - self._conditions.now,
            totals.round_count,
            totals.pulse_count,
            sum(map(len, open_senders.values())),
            tuple(sorted({reason for row in reasons.values() for reason in row.values()})),
        )


def combine_costs(costs: Sequence[PlannedCost]) -> PlannedCost:
    """Return the geometric means of several runs of the same work, and the open pairs of the median run."""

    def compute_mean(values: Sequence[float]) -> float:
        positive = [x for x in values if x > 0]
        return math.exp(sum(map(math.log, positive)) / len(positive)) if positive else 0.0

    held, duration, rounds, pulses = (
        compute_mean(column) for column in zip(*(x[:4] for x in costs), strict=True)
    )
    median = sorted(costs, key=lambda cost: cost.open_count)[len(costs) // 2]
    return PlannedCost(held, duration, round(rounds), round(pulses), median.open_count, median.reasons)
