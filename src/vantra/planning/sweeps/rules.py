"""What each loop may do in the next round, and when a sweep stops working on a pair.

A sweep always ends. The detector bounds the experiments of each pair. While a component's count of open
pairs is unchanged, it gets a bounded number of rounds and a bounded time in which nothing can be planned.
"""

import math
from collections.abc import Collection, Mapping

import msgspec

from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import LoopConstraint
from vantra.planning.sweeps.ledger import (
    DAY_SECONDS,
    WEEK_SECONDS,
    Failures,
    RoundUsage,
    SweepAccount,
    SweepLedger,
    is_guardrail_reason,
)
from vantra.planning.sweeps.scope import compute_loop_digest, list_guarded_resources
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import SweepPolicy
from vantra.protocol.verdicts import UndecidedReason

MIN_AMPLITUDE = 1 / 16
# Retries without backoff. A veto or an alarm tends to last; a crash says little about the next round.
DEFAULT_IMMEDIATE_RETRIES = 8
IMMEDIATE_RETRIES = {
    VoidReason.OWNER_VETO: 1,
    VoidReason.GUARDRAIL_STALE: 1,
    VoidReason.GUARDRAIL_PREEXISTING: 1,
    VoidReason.EMERGENCY_STOP: 2,  # Repeats only while agents know a stop that the leader does not.
    VoidReason.LEASE_EXPIRED: 80,
    VoidReason.AGENT_RESTARTED: 80,
    VoidReason.NOT_STARTED: 80,
}
# A push beyond the owner's limits is refused every time; a hold also has this reason after a pause.
IMMEDIATE_SEND_RETRIES = IMMEDIATE_RETRIES | {VoidReason.LOCAL_LIMIT: 2}
FIRST_BACKOFF_SECONDS = 1800.0
MAX_BACKOFF_SECONDS = 4 * 3600.0
# Limits on the time without a plannable round, with and without an obstacle that may disappear.
TRANSIENT_TIMEOUT_SECONDS = DAY_SECONDS
PERMANENT_TIMEOUT_SECONDS = 1800.0
MIN_UNPRODUCTIVE_ROUND_LIMIT = 96
VOIDED_ROUND_WEIGHT = 0.25  # Toward that limit, of a round without a completed experiment.
# Rounds get redundant experiments after about two rounds were lost for these reasons.
FAULT_REASONS = (
    VoidReason.LEASE_EXPIRED,
    VoidReason.AGENT_RESTARTED,
    VoidReason.NOT_STARTED,
    VoidReason.LATE_GRANT,
    VoidReason.LATE_PUSH,
    VoidReason.CANCELLED,  # Of a round that is counted, so it became futile.
)
VOID_FRACTION_WEIGHT = 0.2

_PERMANENT_REASONS = frozenset(
    {
        UndecidedReason.LOOP_EXCLUDED,
        UndecidedReason.PLAN_LIMIT,
        UndecidedReason.HOLD_BUDGET,
        UndecidedReason.PUSH_LIMIT,
    }
)


class LoopLimit(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A reviewed plan's bounds for the loop whose configuration has `digest`."""

    digest: bytes
    max_hold_seconds: float
    max_pulse_count: int


class ComponentEffort(msgspec.Struct, frozen=True):
    """What a component has spent since its count of open pairs became `open_count`."""

    open_count: int
    round_count: float = 0.0
    stalled_seconds: float = 0.0
    void_fraction: float = 0.0  # Moving average, over all rounds, of the experiments lost to faults.

    def reset_counts(self, open_count: int) -> "ComponentEffort":
        return ComponentEffort(open_count, void_fraction=self.void_fraction)

    def add_round(self, usage: RoundUsage) -> "ComponentEffort":
        weight = VOIDED_ROUND_WEIGHT if sum(usage.voids.values()) == usage.experiment_count else 1.0
        fraction = sum(usage.voids.get(x, 0) for x in FAULT_REASONS) / max(1, usage.experiment_count)
        return msgspec.structs.replace(
            self,
            round_count=self.round_count + weight,
            void_fraction=self.void_fraction + VOID_FRACTION_WEIGHT * (fraction - self.void_fraction),
        )


class Obstacle(msgspec.Struct, frozen=True, gc=False):
    """Why a loop cannot, or possibly cannot, take part in the next round."""

    reason: UndecidedReason
    affects_holds: bool = True  # Otherwise it only affects the loop as a sender.
    is_final: bool = False  # The affected pairs certainly cannot be decided in this sweep.
    is_scheduled: bool = False  # It diminishes at a known time within a day.


class FleetConditions(msgspec.Struct, frozen=True):
    """The state of the plant, as the service knows it."""

    available_at: Mapping[str, float]  # Of the online loops only: the time until which each refuses holds.
    stopped_resources: frozenset[str] = frozenset()
    quarantined_resources: frozenset[str] = frozenset()
    amplitudes: Mapping[str, float] = {}  # Of the senders that have violated a guardrail, in any sweep.


class RoundConstraints(msgspec.Struct, frozen=True):
    loops: dict[str, LoopConstraint]
    blocked_resources: frozenset[str]
    obstacles: dict[str, list[Obstacle]]  # By loop id, the most decisive first.


def select_valid_limits(topology: Topology, limits: Mapping[str, LoopLimit]) -> dict[str, LoopLimit]:
    """Return the limits of the loops that have not changed since the plan was reviewed."""
    return {
        loop.id: limits[loop.id]
        for loop in topology.loops.values()
        if loop.id in limits and limits[loop.id].digest == compute_loop_digest(loop, topology.settings)
    }


class SweepRules:
    def __init__(
        self,
        policy: SweepPolicy,
        ledger: SweepLedger,
        limits: Mapping[str, LoopLimit] | None = None,
        reconfiguring_loops: frozenset[str] = frozenset(),
    ) -> None:
        """`limits` is None without a plan. `reconfiguring_loops` wait for a pending fleet change."""
        self._policy = policy
        self._ledger = ledger
        self._limits = limits
        self._reconfiguring_loops = reconfiguring_loops
        self._excluded_loops = frozenset(policy.excluded_loops)

    def compute_constraints(
        self, topology: Topology, conditions: FleetConditions, now: float
    ) -> RoundConstraints:
        """Return what is allowed in a round that starts at `now` or later."""
        unmonitored_resources = list_guarded_resources(
            loop for loop in topology.loops.values() if loop.id not in conditions.available_at
        )
        blocked = unmonitored_resources | conditions.stopped_resources | conditions.quarantined_resources
        result = RoundConstraints({}, blocked, {})
        rest_seconds, new_account = topology.settings.min_rest_seconds, SweepAccount()
        for loop in topology.loops.values():
            account = self._ledger.accounts.get(loop.id, new_account)
            obstacles = self._list_obstacles(loop, account, conditions, blocked, now)
            is_available, can_send = not any(obstacle.affects_holds for obstacle in obstacles), not obstacles
            available_at = conditions.available_at.get(loop.id, 0.0)
            if available_at > now + rest_seconds:
                obstacles.append(Obstacle(UndecidedReason.OWNER_VETO))
            if (hold_end := self._ledger.get_last_hold_end(loop.id)) is not None:
                available_at = max(available_at, hold_end + rest_seconds)
                if hold_end > now:
                    obstacles.append(Obstacle(UndecidedReason.LOOP_OFFLINE, is_scheduled=True))
            hold_cap = loop.get_max_hold_seconds(topology.settings)
            result.loops[loop.id] = LoopConstraint(
                available_at,
                is_available,
                can_send,
                _get_amplitude(loop, account, conditions),
                self._limit_hold_seconds(loop, account, hold_cap, now, obstacles),
                self._limit_pulses(loop, account, now, obstacles),
            )
            if obstacles:
                result.obstacles[loop.id] = obstacles
        return result

    def exceeds_budget(self, plan: RoundPlan) -> bool:
        """Return whether a weekly hold budget was lowered too far for `plan`, which is not in the ledger."""
        for hold in plan.holds:
            if (budget := self._get_weekly_budget(hold.loop)) is not None:
                holds = self._ledger.list_holds(hold.loop, hold.start - WEEK_SECONDS)
                if hold.end - hold.start + sum(seconds for _, seconds, _ in holds) > budget:
                    return True
        return False

    def _get_weekly_budget(self, loop_id: str) -> float | None:
        return self._policy.loop_hold_budget_seconds.get(loop_id, self._policy.weekly_hold_budget_seconds)

    def _list_obstacles(
        self,
        loop: Loop,
        account: SweepAccount,
        conditions: FleetConditions,
        blocked: frozenset[str],
        now: float,
    ) -> list[Obstacle]:
        obstacles = []
        if loop.id in self._excluded_loops:
            obstacles.append(Obstacle(UndecidedReason.LOOP_EXCLUDED, is_final=True))
        if self._limits is not None and loop.id not in self._limits:
            obstacles.append(Obstacle(UndecidedReason.PLAN_LIMIT, is_final=True))
        if _get_amplitude(loop, account, conditions) < MIN_AMPLITUDE:
            obstacles.append(Obstacle(UndecidedReason.GUARDRAIL, affects_holds=False, is_final=True))
        if not conditions.stopped_resources.isdisjoint(loop.resources):
            obstacles.append(Obstacle(UndecidedReason.EMERGENCY_STOP))
        if loop.id not in conditions.available_at:
            obstacles.append(Obstacle(UndecidedReason.LOOP_OFFLINE))
        is_reconfiguring = loop.id in self._reconfiguring_loops  # Only a quarantine makes this last.
        if is_reconfiguring or not conditions.quarantined_resources.isdisjoint(loop.resources):
            obstacles.append(Obstacle(UndecidedReason.QUARANTINED, affects_holds=is_reconfiguring))
        elif not blocked.isdisjoint(loop.resources):
            obstacles.append(Obstacle(UndecidedReason.LOOP_OFFLINE, affects_holds=False))
        for failures, affects_holds in ((account.hold_failures, True), (account.send_failures, False)):
            if now < compute_retry_time(failures, affects_holds):
                obstacles.append(Obstacle(_classify_failure(failures.last_reason), affects_holds))
        return obstacles

    def _limit_hold_seconds(
        self, loop: Loop, account: SweepAccount, hold_cap: float, now: float, obstacles: list[Obstacle]
    ) -> float:
        """Return the loop's remaining hold time, and append an obstacle if that shortens a hold."""
        remaining = math.inf
        if self._limits and (limit := self._limits.get(loop.id)):
            remaining = limit.max_hold_seconds - account.held_seconds
            if remaining < hold_cap:
                obstacles.append(Obstacle(UndecidedReason.PLAN_LIMIT))
        if (budget := self._get_weekly_budget(loop.id)) is not None:
            holds = self._ledger.list_holds(loop.id, now - WEEK_SECONDS)
            budget -= sum(seconds for _, seconds, _ in holds)
            if budget < min(hold_cap, remaining):
                is_scheduled = any(end + WEEK_SECONDS < now + DAY_SECONDS for end, _, _ in holds)
                obstacles.append(Obstacle(UndecidedReason.HOLD_BUDGET, is_scheduled=is_scheduled))
            remaining = min(remaining, budget)
        return max(remaining, 0.0)

    def _limit_pulses(
        self, loop: Loop, account: SweepAccount, now: float, obstacles: list[Obstacle]
    ) -> int | None:
        """Return the loop's remaining pulses, and append an obstacle if they are limited."""
        candidates = []
        if self._limits and (limit := self._limits.get(loop.id)):
            obstacle = Obstacle(UndecidedReason.PLAN_LIMIT, affects_holds=False)
            candidates.append((limit.max_pulse_count - account.pulse_count, obstacle))
        if loop.max_pushes_per_day is not None:
            used = int(sum(count for _, _, count in self._ledger.list_holds(loop.id, now - DAY_SECONDS)))
            obstacle = Obstacle(UndecidedReason.PUSH_LIMIT, affects_holds=False, is_scheduled=used > 0)
            candidates.append((loop.max_pushes_per_day - used, obstacle))
        if not candidates:
            return None
        remaining, obstacle = min(candidates, key=lambda candidate: candidate[0])
        obstacles.append(obstacle)
        return max(remaining, 0)


def _get_amplitude(loop: Loop, account: SweepAccount, conditions: FleetConditions) -> float:
    """`conditions` may lag behind the round that `account` has just counted."""
    return min(account.amplitude, conditions.amplitudes.get(loop.id, 1.0))


def compute_retry_time(failures: Failures, is_hold: bool) -> float:
    if failures.last_reason is None:
        return -math.inf
    retries = IMMEDIATE_RETRIES if is_hold else IMMEDIATE_SEND_RETRIES
    exponent = failures.count - 1 - retries.get(failures.last_reason, DEFAULT_IMMEDIATE_RETRIES)
    if exponent < 0:
        return -math.inf
    return failures.last_time + min(FIRST_BACKOFF_SECONDS * 2.0 ** min(exponent, 16), MAX_BACKOFF_SECONDS)


def compute_round_limit(topology: Topology) -> int:
    """Return how many consecutive rounds may decide no pair; a round may have room for one sender only."""
    return MIN_UNPRODUCTIVE_ROUND_LIMIT + max(map(len, topology.senders_by_resource.values()), default=0)


def compute_stall_timeout(obstacles: Collection[Obstacle]) -> float:
    """Return how long to wait for a plannable round; infinite if the current wait does not count."""
    if any(obstacle.is_scheduled for obstacle in obstacles):
        return math.inf
    if all(obstacle.is_final or obstacle.reason in _PERMANENT_REASONS for obstacle in obstacles):
        return PERMANENT_TIMEOUT_SECONDS
    return TRANSIENT_TIMEOUT_SECONDS


class OpenPairs:
    """The open pairs of a component for which no round can be planned."""

    def __init__(self, topology: Topology, senders_by_receiver: Mapping[str, Collection[str]]) -> None:
        self._topology = topology
        self._senders_by_receiver = senders_by_receiver
        self._senders = {sender for senders in senders_by_receiver.values() for sender in senders}
        resources = {r for receiver in senders_by_receiver for r in topology.loops[receiver].resources}
        # A confirmation may need every neighbor of its receiver to hold.
        self._holders = set(senders_by_receiver).union(*(topology.senders_by_resource[r] for r in resources))

    def list_obstacles(self, obstacles: Mapping[str, list[Obstacle]]) -> list[Obstacle]:
        return [
            obstacle
            for loop_id, loop_obstacles in obstacles.items()
            for obstacle in loop_obstacles
            if loop_id in (self._holders if obstacle.affects_holds else self._senders)
        ]

    def select_final_pairs(
        self, obstacles: Mapping[str, list[Obstacle]]
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Return the reasons, by receiver and sender, of the pairs for which waiting cannot help."""
        final = {loop_id: [x for x in candidates if x.is_final] for loop_id, candidates in obstacles.items()}
        return self.explain_pairs(final, None) if any(final.values()) else {}

    def explain_pairs(
        self, obstacles: Mapping[str, list[Obstacle]], default: UndecidedReason | None
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Return reasons by receiver and sender. Without `default`, only a pair's own loops count."""
        hold_reasons = {
            loop_id: obstacle.reason
            for loop_id, candidates in obstacles.items()
            for obstacle in reversed(candidates)
            if obstacle.affects_holds
        }
        send_reasons = {
            loop_id: candidates[0].reason for loop_id, candidates in obstacles.items() if candidates
        }
        result = {}
        for receiver, senders in self._senders_by_receiver.items():
            neighbors = self._topology.list_senders(receiver) if default else ()
            fallback = next((hold_reasons[x] for x in neighbors if x in hold_reasons), default)
            reasons = {
                sender: reason
                for sender in senders
                if (reason := hold_reasons.get(receiver) or send_reasons.get(sender) or fallback)
            }
            if reasons:
                result[receiver] = reasons
        return result


def _classify_failure(reason: VoidReason | None) -> UndecidedReason:
    if reason is VoidReason.OWNER_VETO or reason is VoidReason.EMERGENCY_STOP:
        return UndecidedReason(reason)
    return UndecidedReason.GUARDRAIL if is_guardrail_reason(reason) else UndecidedReason.REPEATED_VOIDS
