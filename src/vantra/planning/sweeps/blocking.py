"""What keeps pairs from being planned, how long a sweep waits for it, and which reason they get."""

import math
from collections.abc import Collection, Mapping

import msgspec

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import DAY_SECONDS
from vantra.protocol.verdicts import UndecidedReason

# Limits on the time without a plannable round, with and without a condition that may disappear.
TRANSIENT_TIMEOUT_SECONDS = DAY_SECONDS
PERMANENT_TIMEOUT_SECONDS = 1800.0

_PERMANENT_REASONS = frozenset(
    {
        UndecidedReason.LOOP_EXCLUDED,
        UndecidedReason.PLAN_LIMIT,
        UndecidedReason.HOLD_BUDGET,
        UndecidedReason.PUSH_LIMIT,
    }
)


class BlockingCondition(msgspec.Struct, frozen=True, gc=False):
    """Why a loop cannot, or possibly cannot, take part in the next round."""

    reason: UndecidedReason
    affects_holds: bool = True  # Otherwise it only affects the loop as a sender.
    is_final: bool = False  # The sweep does not wait for it, and leaves the affected pairs undecided.
    has_timeout: bool = True  # Otherwise it diminishes within a day, or it is an operator's stop.
    detail: str = ""  # Set if the loop itself is the cause.


# By loop id, the most decisive first.
LoopConditions = Mapping[str, list[BlockingCondition]]


def select_final_conditions(conditions: LoopConditions) -> dict[str, list[BlockingCondition]]:
    return {
        loop_id: final
        for loop_id, candidates in conditions.items()
        if (final := [x for x in candidates if x.is_final])
    }


def compute_stall_timeout(conditions: Collection[BlockingCondition]) -> float:
    """Return how long to wait for a plannable round; infinite if the current wait does not count."""
    if not all(condition.has_timeout for condition in conditions):
        return math.inf
    if all(condition.is_final or condition.reason in _PERMANENT_REASONS for condition in conditions):
        return PERMANENT_TIMEOUT_SECONDS
    return TRANSIENT_TIMEOUT_SECONDS


class OpenPairs:
    """Open pairs for which no round can be planned."""

    def __init__(self, topology: Topology, senders_by_receiver: Mapping[str, Collection[str]]) -> None:
        self._topology = topology
        self._senders_by_receiver = senders_by_receiver
        self._senders = {sender for senders in senders_by_receiver.values() for sender in senders}
        resources = {r for receiver in senders_by_receiver for r in topology.loops[receiver].resources}
        # A confirmation may need every neighbor of its receiver to hold.
        self._holders = set(senders_by_receiver).union(*(topology.senders_by_resource[r] for r in resources))

    def list_conditions(self, conditions: LoopConditions) -> list[BlockingCondition]:
        return [
            condition
            for loop_id, loop_conditions in conditions.items()
            for condition in loop_conditions
            if loop_id in (self._holders if condition.affects_holds else self._senders)
        ]

    def explain_pairs(
        self, conditions: LoopConditions, default: UndecidedReason | None
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Return reasons by receiver and sender. Without `default`, only a pair's own loops count."""
        hold_reasons = {
            loop_id: condition.reason
            for loop_id, candidates in conditions.items()
            for condition in reversed(candidates)
            if condition.affects_holds
        }
        send_reasons = {
            loop_id: candidates[0].reason for loop_id, candidates in conditions.items() if candidates
        }
        awaited_loops = hold_reasons.keys() - select_final_conditions(conditions).keys()
        result = {}
        for receiver, senders in self._senders_by_receiver.items():
            neighbors = self._topology.list_senders(receiver) if default else ()
            fallback = next((hold_reasons[x] for x in neighbors if x in awaited_loops), default)
            reasons = {
                sender: reason
                for sender in senders
                if (reason := hold_reasons.get(receiver) or send_reasons.get(sender) or fallback)
            }
            if reasons:
                result[receiver] = reasons
        return result
