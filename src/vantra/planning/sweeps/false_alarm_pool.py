"""Keeps the grants of a sweep's rounds within the false-alarm budget that its receivers have left (P6).

The available budget is the receivers' credit less the rounds' charges. A receiver's credit is its balance
plus the grants of the holds that it has analyzed, and is saved with its verdicts. A round's charge is saved
with its plan, and then in the ledger. So a grant counts as spent until its receiver has saved what it did
with it, and a report that is late, lost or deleted can only lower the available budget.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from vantra.planning.rounds.false_alarms import summarize_funds
from vantra.planning.rounds.request import FalseAlarmFunds
from vantra.planning.sweeps.ledger import SweepLedger
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.verdicts import ReceiverDemand


def _sum_grants(plan: RoundPlan) -> float:
    return math.fsum(x for hold in plan.holds for x in hold.false_alarm_grants.values())


class FalseAlarmPool:
    def __init__(self) -> None:
        # In a process that lacks most demands: a recent `sum_credit` of the one that has them all.
        self.fixed_credit: float | None = None
        self._demands: dict[str, ReceiverDemand] = {}
        self._credits = defaultdict[int, float](float)  # By sweep id.
        self._sweep_id = 0
        self._charge = 0.0  # Of that sweep's rounds, including those whose save has not returned.
        self._recovered = 0.0  # Grants that no receiver can use any more, and that no charge has deducted.
        self._recovered_round_ids: set[int] = set()
        self._finished_plans: list[RoundPlan] = []

    def update_demand(self, receiver: str, new: ReceiverDemand | None) -> None:
        """Count a saved change of a receiver's demand. None deletes it."""
        for demand, sign in ((self._demands.pop(receiver, None), -1), (new, 1)):
            if demand:
                report = demand.false_alarms
                self._credits[demand.sweep_id] += sign * (report.balance + report.granted)
        if new:
            self._demands[receiver] = new

    def sum_credit(self) -> float:
        """Return the sweep's budget before the charges of its rounds."""
        return self._credits[self._sweep_id] + self._recovered

    def summarize_funds(self, receivers: Iterable[str]) -> FalseAlarmFunds:
        """Return what a planner of `receivers` should grant. `charge_plan` enforces the sweep's limit."""
        return summarize_funds(filter(None, map(self._demands.get, receivers)), self._sweep_id)

    def load_charges(self, ledger: SweepLedger, unfinished_plans: Iterable[RoundPlan]) -> None:
        """Continue the sweep of `ledger`, which may already have some of the `unfinished_plans`."""
        if ledger.sweep_id != self._sweep_id:
            self._sweep_id, self._charge, self._recovered = ledger.sweep_id, 0.0, 0.0
            self._recovered_round_ids.clear()
        plans = (
            x for x in unfinished_plans if x.sweep_id == ledger.sweep_id and x.id not in ledger.round_ids
        )
        self._charge = max(self._charge, ledger.false_alarm_charge + sum(x.false_alarm_charge for x in plans))

    def charge_plan(self, plan: RoundPlan) -> RoundPlan:
        """Return `plan` with its charge, and with its grants reduced to the available budget.

        Call it before the plan is saved. The grants remain independent of the trains' draws.
        """
        if not (total := _sum_grants(plan)):
            return plan
        credit = self._credits[plan.sweep_id] if self.fixed_credit is None else self.fixed_credit
        available = credit - self._charge + self._recovered
        if total > available:
            factor = max(available, 0.0) / total
            holds = (
                replace(x, false_alarm_grants={y: factor * z for y, z in x.false_alarm_grants.items()})
                for x in plan.holds
            )
            plan = replace(plan, holds=tuple(holds))
        charge, self._recovered = _sum_grants(plan) - self._recovered, 0.0
        self._charge += charge
        return replace(plan, false_alarm_charge=charge)

    def refund_plan(self, plan: RoundPlan) -> None:
        """Undo `charge_plan` for its result, whose save has certainly failed."""
        self._charge -= plan.false_alarm_charge
        self._recovered += _sum_grants(plan) - plan.false_alarm_charge

    def add_finished_plan(self, plan: RoundPlan) -> None:
        if _sum_grants(plan):
            self._finished_plans.append(plan)

    def pop_finished_plans(self) -> list[RoundPlan]:
        """Return the plans for `recover_grants`, which must wait until the demands are current."""
        plans, self._finished_plans = self._finished_plans, []
        return plans

    def recover_grants(self, plan: RoundPlan) -> None:
        """Take back the grants of the holds that were not analyzed.

        The round must be finished, and `update_demand` must have had every save from before that.
        """
        if plan.sweep_id != self._sweep_id or plan.id in self._recovered_round_ids:
            return
        self._recovered_round_ids.add(plan.id)
        for hold in plan.holds:
            demand = self._demands.get(hold.loop) if hold.false_alarm_grants else None
            if demand and demand.sweep_id == plan.sweep_id and 0 <= demand.last_round_id < plan.id:
                self._recovered += math.fsum(hold.false_alarm_grants.values())
