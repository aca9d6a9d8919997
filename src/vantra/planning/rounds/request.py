"""The input of the round planner."""

import math
from collections.abc import Mapping

import msgspec

from vantra.protocol.verdicts import ReceiverDemand

# A late grant prevents its push, so it spends no aligned train's attempt. Up to this fraction, aligned trains
# and passes stay cheaper than held trains. See journal/held-time-at-full-size.md.
MAX_TOLERATED_LATE_FRACTION = 0.1


class GuardrailMargins(msgspec.Struct, frozen=True):
    """For a loop whose push has violated a guardrail."""

    # It holds this long before the other loops of a job. Its trials may violate that guardrail too, and
    # a loop with a standing violation ends its hold.
    lead_seconds: float = 0.0
    # Its locks stay free this long after each job. Another suspect of the violation gets no lease earlier.
    gap_seconds: float = 0.0


class LoopConstraint(msgspec.Struct, frozen=True):
    available_at: float = 0.0  # Service time at which the loop's rest is over.
    is_available: bool = True
    can_send: bool = True
    amplitude: float = 1.0
    remaining_hold_seconds: float = math.inf
    remaining_pulses: int | None = None
    # If not `is_available`: the loop is expected back soon, so the confirmations that need its hold wait.
    # Otherwise its neighbors are measured without it, and their `Hold.unavailable_loops` name it.
    is_awaited: bool = False
    guardrail_margins: GuardrailMargins = GuardrailMargins()
    remaining_budget_seconds: float = math.inf  # For this hold and all later ones of the sweep.
    was_interrupted: bool = False  # Its last hold ended early.
    can_align: bool = False  # It can align its trials with a train instead of holding.


class FalseAlarmFunds(msgspec.Struct, frozen=True):
    """What the receivers of one planner can grant their confirmations."""

    balance: float = 0.0
    max_loan: float = 0.0  # For one attempt.


class RoundRequest(msgspec.Struct, frozen=True, kw_only=True):
    round_id: int
    sweep_id: int
    earliest_start: float
    latest_end: float = math.inf
    demands: Mapping[str, ReceiverDemand]
    constraints: Mapping[str, LoopConstraint] = msgspec.field(default_factory=dict)
    blocked_resources: frozenset[str] = frozenset()
    held_limit: int | None = None  # A partition's quota. It replaces the limit of `max_held_fraction`.
    hold_slack_seconds: float = 0.0  # Kept free below each cap, for scheduling delays.
    void_fraction: float = 0.0  # Of the experiments of recent rounds, lost to faults.
    late_grant_fraction: float = 0.0  # Of the same experiments. It is a part of `void_fraction`.
    hazard_per_second: float = 0.0  # At which faults have recently interrupted running experiments.
    unproductive_round_count: float = 0.0  # Consecutive rounds that have decided no pair.
    remaining_fraction: float = 1.0  # Of the time from the sweep's start to its deadline.
    remaining_seconds: float = math.inf  # Of that time.
    false_alarm_funds: FalseAlarmFunds = FalseAlarmFunds()
    seed: int = 0

    @property
    def untolerated_void_fraction(self) -> float:
        return self.void_fraction - min(self.late_grant_fraction, MAX_TOLERATED_LATE_FRACTION)
