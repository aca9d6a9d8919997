"""What each loop may do in the next round."""

import math
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import GuardrailMargins, LoopConstraint
from vantra.planning.sweeps.backoff import classify_failure, compute_retry_time, is_push_infeasible
from vantra.planning.sweeps.blocking import BlockingCondition
from vantra.planning.sweeps.ledger import DAY_SECONDS, WEEK_SECONDS, Failures, SweepAccount, SweepLedger
from vantra.planning.sweeps.scope import list_guarded_resources, matches_loop_digest
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import BlockingLoop, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason

MIN_AMPLITUDE = 1 / 16
# A loop's neighbors wait this long for it while it is offline, or rests for longer than it must.
GRACE_TRIALS = 60
MIN_REPORTED_FAILURE_COUNT = 2
# The loops with budgets wait while more of them than this will soon regain a longer hold. Otherwise
# each hold that leaves the week would be spent at once, in a round too small for a train or a shared pulse.
MAX_RENEWING_FRACTION = 0.1
# A sweep waits this long for a budget. The last may have started a day later in its week, and lasted for two.
MAX_RENEWAL_SECONDS = 3 * DAY_SECONDS

_UNAVAILABILITY_DETAILS = {
    UndecidedReason.LOOP_EXCLUDED: "it is in excluded_loops",
    UndecidedReason.LOOP_OFFLINE: "its agent is not connected",
    UndecidedReason.OWNER_VETO: "its agent refuses holds for longer than min_rest_seconds",
}


class LoopLimit(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A reviewed plan's bounds for the loop whose configuration has `digest`."""

    digest: bytes
    max_hold_seconds: float
    max_pulse_count: int


class FleetStatus(msgspec.Struct, frozen=True):
    """The state of the plant, as the service knows it."""

    available_at: Mapping[str, float]  # Of the online loops only: the time until which each refuses holds.
    stopped_resources: frozenset[str] = frozenset()
    quarantined_resources: frozenset[str] = frozenset()
    amplitudes: Mapping[str, float] = {}  # Of the senders that have violated a guardrail, in any sweep.
    unavailable_loops: Mapping[str, UndecidedReason] = {}  # The sweep goes on without these.
    # By loop id: the resources of a guardrail whose last reading was stale or beyond its limits.
    alarms: Mapping[str, tuple[str, ...]] = {}
    duplicated_loops: frozenset[str] = frozenset()  # Several processes are connected for each.
    # By loop id: the time and description of the detector's last failure on its observation.
    analysis_errors: Mapping[str, tuple[float, str]] = {}
    skipped_seconds: float = 0.0  # Of the last day of service time, this much may not have passed.
    hold_caps: Mapping[str, float] = {}  # Of the loops whose agents have a `max_hold_seconds` of their own.
    guardrail_margins: Mapping[str, GuardrailMargins] = {}  # Of the senders in `amplitudes`.
    aligning_loops: frozenset[str] = frozenset()  # Their agents have sent `Availability.can_align`.
    claimed_resources: frozenset[str] = frozenset()  # Other work has priority on these.


class RoundConstraints(msgspec.Struct, frozen=True):
    loops: dict[str, LoopConstraint]
    blocked_resources: frozenset[str]
    conditions: dict[str, list[BlockingCondition]]  # By loop id, the most decisive first.
    blocking_loops: list[BlockingLoop]
    failure_counts: dict[str, int]  # Of the senders that may push although their last rounds failed.


def select_valid_limits(topology: Topology, limits: Mapping[str, LoopLimit]) -> dict[str, LoopLimit]:
    """Return the limits of the loops that have not changed since the plan was reviewed."""
    return {
        loop.id: limits[loop.id]
        for loop in topology.loops.values()
        if loop.id in limits and matches_loop_digest(loop, topology.settings, limits[loop.id].digest)
    }


class SweepRules:
    def __init__(
        self,
        policy: SweepPolicy,
        ledger: SweepLedger,
        limits: Mapping[str, LoopLimit] | None = None,
        is_for_incident: bool = False,
    ) -> None:
        """`limits` is None without a plan."""
        self._policy = policy
        self._ledger = ledger
        self._limits = limits
        self._is_for_incident = is_for_incident

    def release_reserve(self) -> "SweepRules":
        """Return the rules for an incident, which may use the whole budget and waits for no renewal."""
        return SweepRules(self._policy, self._ledger, self._limits, is_for_incident=True)

    def compute_constraints(self, topology: Topology, status: FleetStatus, now: float) -> RoundConstraints:
        """Return what is allowed in a round that starts at `now` or later."""
        resource_conditions = _list_resource_conditions(topology, status)
        alarmed_resources = frozenset[str]().union(*status.alarms.values())
        result = RoundConstraints({}, frozenset(resource_conditions), {}, [], {})
        rest_seconds, new_account = topology.settings.min_rest_seconds, SweepAccount()
        awaited_until = now + rest_seconds + GRACE_TRIALS * topology.settings.trial_seconds
        is_renewing: dict[str, bool] = {}  # By available loop with a budget: it can soon hold for longer.
        for loop in topology.loops.values():
            account = self._ledger.accounts.get(loop.id, new_account)
            available_at = status.available_at.get(loop.id, 0.0)
            conditions = self._list_final_conditions(loop, account, status)
            if is_awaited := not any(condition.affects_holds for condition in conditions):
                has_alarm = not alarmed_resources.isdisjoint(loop.resources)
                conditions += _list_backoffs(account, has_alarm, topology.settings.trial_seconds, now)
                if loop.id in status.duplicated_loops:
                    conditions.append(BlockingCondition(UndecidedReason.REPEATED_VOIDS))
                if available_at > awaited_until:
                    conditions.append(_describe_unavailability(UndecidedReason.OWNER_VETO))
                is_awaited = not any(condition.affects_holds for condition in conditions)
                conditions[:0] = self._list_transient_conditions(loop, status, resource_conditions)
            is_available, can_send = not any(x.affects_holds for x in conditions), not conditions
            if blocking_loop := _describe_blocking_loop(loop.id, conditions, account, status):
                result.blocking_loops.append(blocking_loop)
            if not is_available:
                result.loops[loop.id] = LoopConstraint(is_available=False, is_awaited=is_awaited)
                result.conditions[loop.id] = conditions
                continue
            if available_at > now + rest_seconds:
                conditions.append(BlockingCondition(UndecidedReason.OWNER_VETO))
            if (hold_end := self._ledger.get_last_hold_end(loop.id)) is not None:
                available_at = max(available_at, hold_end + rest_seconds)
                if hold_end > now:
                    conditions.append(BlockingCondition(UndecidedReason.LOOP_OFFLINE, has_timeout=False))
            if can_send and account.send_failures.count >= MIN_REPORTED_FAILURE_COUNT:
                result.failure_counts[loop.id] = account.send_failures.count
            agent_cap = status.hold_caps.get(loop.id, math.inf)
            hold_cap = min(loop.get_max_hold_seconds(topology.settings), agent_cap)
            remaining_seconds, budget_seconds = self._limit_hold_seconds(
                loop, account, hold_cap, now, conditions
            )
            result.loops[loop.id] = LoopConstraint(
                available_at,
                can_send=can_send,
                amplitude=status.amplitudes.get(loop.id, 1.0),
                remaining_hold_seconds=min(agent_cap, remaining_seconds),
                remaining_pulses=self._limit_pulses(loop, account, now - status.skipped_seconds, conditions),
                guardrail_margins=status.guardrail_margins.get(loop.id, GuardrailMargins()),
                remaining_budget_seconds=budget_seconds,
                was_interrupted=account.hold_failures.count > 0,
                # In one round, its agent lets it hold for one cap and wait for another.
                can_align=loop.id in status.aligning_loops and remaining_seconds >= 2 * hold_cap,
            )
            if conditions:
                result.conditions[loop.id] = conditions
            if self._get_weekly_budget(loop.id):
                is_renewing[loop.id] = remaining_seconds < min(hold_cap, budget_seconds)
        if not self._is_for_incident and sum(is_renewing.values()) > MAX_RENEWING_FRACTION * len(is_renewing):
            _wait_for_renewal(result, is_renewing)
        return result

    def compute_hold_budgets(self, topology: Topology, now: float, end: float) -> dict[str, float]:
        """Return, for the loops with a weekly budget, the most that they can hold from `now` to `end`."""
        week_count = math.ceil((end - now) / WEEK_SECONDS)
        since = end - week_count * WEEK_SECONDS
        return {
            loop_id: week_count * budget - self._ledger.sum_held_seconds(loop_id, since)
            for loop_id in topology.loops
            if (budget := self._compute_usable_budget(loop_id)) is not None
        }

    def exceeds_budget(self, plan: RoundPlan) -> bool:
        """Return whether a weekly hold budget was lowered too far for `plan`, which is not in the ledger."""
        for hold in plan.holds:
            if (budget := self._get_weekly_budget(hold.loop)) is not None:
                held_seconds = self._ledger.sum_held_seconds(hold.loop, hold.start - WEEK_SECONDS)
                if hold.end - hold.start + held_seconds > budget:
                    return True
        return False

    def _get_weekly_budget(self, loop_id: str) -> float | None:
        return self._policy.loop_hold_budget_seconds.get(loop_id, self._policy.weekly_hold_budget_seconds)

    def _compute_usable_budget(self, loop_id: str) -> float | None:
        budget = self._get_weekly_budget(loop_id)
        if budget is None or self._is_for_incident:
            return budget
        return budget * (1 - self._policy.incident_reserve_fraction)

    def _list_final_conditions(
        self, loop: Loop, account: SweepAccount, status: FleetStatus
    ) -> list[BlockingCondition]:
        if reason := status.unavailable_loops.get(loop.id):
            return [_describe_unavailability(reason, is_final=True)]
        if self._limits is not None and loop.id not in self._limits:
            detail = "the plan omits it, or it has changed since"
            return [BlockingCondition(UndecidedReason.PLAN_LIMIT, is_final=True, detail=detail)]
        amplitude = status.amplitudes.get(loop.id, 1.0)
        if amplitude < MIN_AMPLITUDE:
            detail = f"its push violates a guardrail even at an amplitude of {MIN_AMPLITUDE}"
        elif amplitude < 1 and is_push_infeasible(account, loop.max_pushes_per_day is not None):
            detail = f"a guardrail limits its amplitude to {amplitude:g}, which its actuator does not apply"
        else:
            return []
        return [
            BlockingCondition(UndecidedReason.GUARDRAIL, affects_holds=False, is_final=True, detail=detail)
        ]

    def _list_transient_conditions(
        self, loop: Loop, status: FleetStatus, resource_conditions: Mapping[str, BlockingCondition]
    ) -> list[BlockingCondition]:
        conditions = []
        if loop.id not in status.available_at:
            conditions.append(_describe_unavailability(UndecidedReason.LOOP_OFFLINE))
        conditions += dict.fromkeys(filter(None, map(resource_conditions.get, loop.resources)))
        return conditions

    def _limit_hold_seconds(
        self,
        loop: Loop,
        account: SweepAccount,
        hold_cap: float,
        now: float,
        conditions: list[BlockingCondition],
    ) -> tuple[float, float]:
        """Return the loop's remaining hold time: now, and with the budget that becomes free soon.

        Append a condition if the first shortens a hold.
        """
        remaining = renewed = math.inf
        if self._limits and (limit := self._limits.get(loop.id)):
            remaining = renewed = limit.max_hold_seconds - account.held_seconds
            if remaining < hold_cap:
                conditions.append(BlockingCondition(UndecidedReason.PLAN_LIMIT))
        if (budget := self._compute_usable_budget(loop.id)) is not None:
            holds = self._ledger.list_holds(loop.id, now - WEEK_SECONDS)
            budget -= sum(seconds for _, seconds, _ in holds)
            horizon = now + (DAY_SECONDS if self._is_for_incident else MAX_RENEWAL_SECONDS)
            expiring = [seconds for end, seconds, _ in holds if end + WEEK_SECONDS < horizon]
            if budget < min(hold_cap, remaining):
                conditions.append(BlockingCondition(UndecidedReason.HOLD_BUDGET, has_timeout=not expiring))
            remaining, renewed = min(remaining, budget), min(renewed, budget + sum(expiring))
        return max(remaining, 0.0), max(renewed, 0.0)

    def _limit_pulses(
        self, loop: Loop, account: SweepAccount, now: float, conditions: list[BlockingCondition]
    ) -> int | None:
        """Return the loop's remaining pulses, and append a condition if they are limited."""
        candidates = []
        if self._limits and (limit := self._limits.get(loop.id)):
            condition = BlockingCondition(UndecidedReason.PLAN_LIMIT, affects_holds=False)
            candidates.append((limit.max_pulse_count - account.pulse_count, condition))
        if loop.max_pushes_per_day is not None:
            used = int(sum(count for _, _, count in self._ledger.list_holds(loop.id, now - DAY_SECONDS)))
            if now - DAY_SECONDS < self._ledger.restored_at:
                used = max(used, loop.max_pushes_per_day)
            condition = BlockingCondition(
                UndecidedReason.PUSH_LIMIT, affects_holds=False, has_timeout=not used
            )
            candidates.append((loop.max_pushes_per_day - used, condition))
        if not candidates:
            return None
        remaining, condition = min(candidates, key=lambda candidate: candidate[0])
        conditions.append(condition)
        return max(remaining, 0)


def _wait_for_renewal(constraints: RoundConstraints, loop_ids: Iterable[str]) -> None:
    condition = BlockingCondition(UndecidedReason.HOLD_BUDGET, has_timeout=False)
    for loop_id in loop_ids:
        constraints.loops[loop_id] = replace(constraints.loops[loop_id], remaining_hold_seconds=0.0)
        if condition not in (conditions := constraints.conditions.setdefault(loop_id, [])):
            conditions.append(condition)


def _list_resource_conditions(topology: Topology, status: FleetStatus) -> dict[str, BlockingCondition]:
    """Return, for each resource on which nobody may push, the condition of its loops."""
    offline_loops = [loop for loop in topology.loops.values() if loop.id not in status.available_at]
    unmonitored = BlockingCondition(UndecidedReason.LOOP_OFFLINE, affects_holds=False)
    quarantined = BlockingCondition(UndecidedReason.QUARANTINED, affects_holds=False)
    claimed = BlockingCondition(UndecidedReason.INVESTIGATION, has_timeout=False)
    stopped = BlockingCondition(UndecidedReason.EMERGENCY_STOP, has_timeout=False)
    return (
        dict.fromkeys(list_guarded_resources(offline_loops), unmonitored)
        | dict.fromkeys(
            list_guarded_resources(x for x in offline_loops if x.id in status.unavailable_loops),
            replace(unmonitored, is_final=True),
        )
        | dict.fromkeys(status.quarantined_resources, quarantined)
        | dict.fromkeys(status.claimed_resources, claimed)
        | dict.fromkeys(status.stopped_resources, stopped)
    )


def _describe_unavailability(reason: UndecidedReason, is_final: bool = False) -> BlockingCondition:
    return BlockingCondition(reason, is_final=is_final, detail=_UNAVAILABILITY_DETAILS[reason])


def _list_failures(account: SweepAccount) -> list[tuple[Failures, VoidReason, bool]]:
    """Return each current series of failures, its reason, and whether it is of holds or of experiments."""
    return [
        (failures, failures.last_reason, is_hold)
        for failures, is_hold in ((account.hold_failures, True), (account.send_failures, False))
        if failures.last_reason
    ]


def _list_backoffs(
    account: SweepAccount, has_alarm: bool, trial_seconds: float, now: float
) -> list[BlockingCondition]:
    return [
        BlockingCondition(classify_failure(reason), affects_holds=is_hold)
        for failures, reason, is_hold in _list_failures(account)
        if now < compute_retry_time(failures, is_hold, has_alarm, trial_seconds)
    ]


def _describe_blocking_loop(
    loop_id: str, conditions: list[BlockingCondition], account: SweepAccount, status: FleetStatus
) -> BlockingLoop | None:
    for condition in conditions:
        if condition.detail:
            return BlockingLoop(loop_id, condition.reason, condition.detail)
    if loop_id in status.alarms:
        detail = "the last reading of its guardrail was stale or beyond a limit"
        return BlockingLoop(loop_id, UndecidedReason.GUARDRAIL, detail)
    for failures, void_reason, is_hold in _list_failures(account):
        reason = classify_failure(void_reason)
        # The cause of these is the guardrail's loop or an operator, and it may have ended.
        is_external = reason in (UndecidedReason.GUARDRAIL, UndecidedReason.EMERGENCY_STOP)
        if failures.count >= MIN_REPORTED_FAILURE_COUNT and not is_external:
            event = f"its {'hold' if is_hold else 'experiments'} failed with {void_reason}"
            if void_reason is VoidReason.MISSING_PHASE:
                event = "its agent sent no usable observation"
            error = status.analysis_errors.get(loop_id)
            if is_hold and error and error[0] >= failures.last_time:
                event = error[1]
            return BlockingLoop(loop_id, reason, f"{event} in {failures.count} consecutive rounds")
    return None
