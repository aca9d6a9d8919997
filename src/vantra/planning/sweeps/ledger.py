"""What each loop has spent and how its rounds failed: a fold over the usage of finished rounds."""

import copy
import math
from array import array
from collections import Counter
from collections.abc import Collection, Mapping

import msgspec

from vantra.experiment.round_index import RoundIndex
from vantra.experiment.rule_ids import RuleId
from vantra.fleet.model import Loop, Settings
from vantra.planning.sweeps.held_time import add_held_hours
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import HeldTime, HoldRole
from vantra.protocol.sweeps import LoopCost, SweepProgress

RECENT_EXPERIMENT_COUNT = 8000  # The length of a moving average, or about four large rounds.
DAY_SECONDS = 24 * 3600.0
WEEK_SECONDS = 7 * DAY_SECONDS

# These say nothing about the loop, so they neither count as its failure nor reset its count.
_EXTERNAL_REASONS = frozenset(
    {
        VoidReason.CANCELLED,
        VoidReason.STORE_FULL,
        VoidReason.RESTORED,
        VoidReason.LEASE_DENIED,
    }
)


class LoopUsage(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    hold_end: float
    held_seconds: float
    pulse_count: int = 0
    completed_count: int = 0  # Experiments.
    hold_failure: VoidReason | None = None
    send_failure: VoidReason | None = None
    violating_amplitude: float | None = None  # The smallest at which a push violated a guardrail.
    objective_means: bytes = b""  # See `planning.costs.objective_means`.


class RoundUsage(msgspec.Struct, frozen=True):
    round_id: int
    sweep_id: int
    finished_at: float
    experiment_count: int = 0
    loops: dict[str, LoopUsage] = {}
    voids: dict[VoidReason, int] = {}
    receiver_voids: dict[VoidReason, int] = {}
    unavailable_loops: tuple[str, ...] = ()  # Those that any hold names.
    # In a fleet with guardrails, by experiment id: the `compute_push_end` of each closed, voided experiment.
    voided_push_ends: dict[str, float] = {}
    planned_seconds: HeldTime = {}  # This and the next are as in `RoundPlan`.
    false_alarm_charge: float = 0.0
    wait_seconds: dict[str, float] = {}  # By loop id, for aligned trains. It is held time, but needs no rest.


def compute_takeover_seconds(loop: Loop, settings: Settings) -> float:
    """Return how long before `Hold.start` the agent may take over from the tuner."""
    return loop.get_trial_seconds(settings) + loop.compute_ramp_seconds() + loop.min_dwell_seconds


def summarize_loop_usage(
    index: RoundIndex,
    cancelled_at: float | None,
    offline_loops: Collection[str],
    held_seconds: Mapping[str, float],
    hold_aborts: Mapping[str, VoidReason],
    experiment_voids: Mapping[str, VoidReason],
    pulse_counts: Mapping[str, int],
    is_futile: bool = False,
    objective_means: Mapping[str, bytes] | None = None,
    preempted_loops: Mapping[str, float] | None = None,
) -> dict[str, LoopUsage]:
    """A loop that did not report is charged its whole planned hold, because it may have held.

    A cancellation excuses the loops' failures, unless they caused it by making the round futile. For each of
    `preempted_loops`, the round was cancelled at its time.
    """
    preempted_loops = preempted_loops or {}
    is_excused = cancelled_at is not None and not is_futile
    completed_counts: Counter[str] = Counter()
    send_failures: dict[str, VoidReason] = {}
    amplitudes: dict[str, float] = {}
    for experiment in index.plan.experiments:
        sender, reason = experiment.sender, experiment_voids.get(experiment.id)
        if reason is None:
            completed_counts[sender] += 1
        elif reason is VoidReason.GUARDRAIL:
            amplitudes[sender] = min(experiment.amplitude, amplitudes.get(sender, 1.0))
        elif reason not in _EXTERNAL_REASONS and not (is_excused or sender in preempted_loops):
            send_failures.setdefault(sender, reason)
    usages = {}
    for loop_id, hold in index.holds.items():
        seconds, failure, end = held_seconds.get(loop_id), hold_aborts.get(loop_id), hold.end
        if seconds is None:
            takeover = compute_takeover_seconds(index.topology.loops[loop_id], index.topology.settings)
            seconds = hold.end - hold.start + takeover
            is_cancelled = is_excused or loop_id in preempted_loops
            failure = VoidReason.CANCELLED if is_cancelled else VoidReason.NOT_STARTED
            if loop_id not in offline_loops:
                if (left_at := preempted_loops.get(loop_id, cancelled_at)) is None:
                    # If no loop has reported, the service may be at fault.
                    failure = VoidReason.MISSING_PHASE if held_seconds else failure
                elif left_at < hold.start - takeover:
                    seconds, failure = 0.0, VoidReason.CANCELLED
                elif is_futile:
                    end = min(end, left_at)
        elif failure is not None or not seconds > 0:
            failure = failure or VoidReason.MISSING_PHASE
            takeover = compute_takeover_seconds(index.topology.loops[loop_id], index.topology.settings)
            # The report may be a replacement's, or truncated, and so end before pulses that count for a day.
            if not (pulse_counts.get(loop_id) and index.topology.loops[loop_id].max_pushes_per_day):
                end = min(end, hold.start + seconds + takeover)
        usages[loop_id] = LoopUsage(
            end,
            seconds,
            pulse_counts.get(loop_id, 0),
            completed_counts[loop_id],
            failure,
            send_failures.get(loop_id),
            amplitudes.get(loop_id),
            objective_means.get(loop_id, b"") if objective_means else b"",
        )
    return usages


class Failures(msgspec.Struct, frozen=True, gc=False):
    """Consecutive rounds that failed for the same reason."""

    count: int = 0
    last_time: float = 0.0
    last_reason: VoidReason | None = None
    held_seconds: float = 0.0  # Of the loop, in those rounds.

    def add_failure(self, usage: LoopUsage, reason: VoidReason) -> "Failures":
        earlier = self if reason is self.last_reason else Failures()
        return Failures(earlier.count + 1, usage.hold_end, reason, earlier.held_seconds + usage.held_seconds)


_NO_FAILURES = Failures()


class SweepAccount(msgspec.Struct, gc=False):
    """One loop in one sweep."""

    held_seconds: float = 0.0
    pulse_count: int = 0
    hold_failures: Failures = _NO_FAILURES
    send_failures: Failures = _NO_FAILURES

    def add_usage(self, usage: LoopUsage) -> None:
        self.held_seconds += usage.held_seconds
        self.pulse_count += usage.pulse_count
        # An owner who vetoes only after an experiment has completed lets the sweep progress.
        if usage.hold_failure is None or (
            usage.hold_failure is VoidReason.OWNER_VETO and usage.completed_count
        ):
            self.hold_failures = _NO_FAILURES
        if usage.hold_failure and usage.hold_failure not in (*_EXTERNAL_REASONS, VoidReason.GUARDRAIL):
            self.hold_failures = self.hold_failures.add_failure(usage, usage.hold_failure)
        if usage.completed_count:
            self.send_failures = _NO_FAILURES
        elif usage.send_failure is not None:
            self.send_failures = self.send_failures.add_failure(usage, usage.send_failure)


def _insert_hold(holds: "array[float]", usage: LoopUsage) -> None:
    """Keep the latest end last. A preempted round can finish after the next round of the same loop."""
    index = len(holds) - 3 * bool(holds and holds[-3] > usage.hold_end)
    holds[index:index] = array("d", (usage.hold_end, usage.held_seconds, usage.pulse_count))


class SweepLedger:
    """`accounts` and the totals are those of sweep `sweep_id`; the holds span all sweeps of the last week."""

    def __init__(self, sweep_id: int) -> None:
        self.sweep_id = sweep_id
        self.accounts: dict[str, SweepAccount] = {}
        self.round_ids: set[int] = set()
        self.totals = SweepProgress()
        self.last_hold_end = -math.inf  # Of any loop.
        self.false_alarm_charge = 0.0
        self.late_grant_fraction = 0.0  # Of the recent experiments.
        self.restored_at = -math.inf  # The pulses before this time are unknown.
        self._unavailable_loops: set[str] = set()
        # By loop id, a flat sequence of (end, held seconds, pulse count).
        self._holds: dict[str, array[float]] = {}
        self._waits: dict[str, array[float]] = {}  # Likewise, for each round's `wait_seconds`.

    def add_round(self, usage: RoundUsage) -> None:
        """Count `usage` unless it is already counted. A sweep's rounds of one loop must come in order."""
        if usage.round_id in self.round_ids:
            return
        self.round_ids.add(usage.round_id)
        if not usage.round_id:  # Only a restore saves this id.
            self.restored_at = usage.finished_at
        for loop_id, loop_usage in usage.loops.items():
            if loop_usage.held_seconds or loop_usage.pulse_count:
                holds = self._holds.get(loop_id) or self._holds.setdefault(loop_id, array("d"))
                _insert_hold(holds, loop_usage)
                self.last_hold_end = max(self.last_hold_end, loop_usage.hold_end)
        for loop_id, seconds in usage.wait_seconds.items():
            self._waits.setdefault(loop_id, array("d")).extend((usage.finished_at, seconds, 0))
        if usage.sweep_id != self.sweep_id:
            return
        for loop_id, seconds in usage.wait_seconds.items():
            self.accounts.setdefault(loop_id, SweepAccount()).held_seconds += seconds
        for loop_id, loop_usage in usage.loops.items():
            self.accounts.setdefault(loop_id, SweepAccount()).add_usage(loop_usage)
        self.false_alarm_charge += usage.false_alarm_charge
        count = max(usage.experiment_count, RECENT_EXPERIMENT_COUNT)
        late_count = usage.voids.get(VoidReason.LATE_GRANT, 0)
        self.late_grant_fraction += (late_count - self.late_grant_fraction * usage.experiment_count) / count
        self._unavailable_loops.update(usage.unavailable_loops)
        totals, loops = self.totals, usage.loops.values()
        held_seconds = sum(loop.held_seconds for loop in loops)
        wait_seconds = sum(usage.wait_seconds.values())
        hours = add_held_hours(totals.held_hours_by_rule, usage.planned_seconds, held_seconds)
        waits: HeldTime = {RuleId.CONFIRMATION.label: {HoldRole.ALIGNMENT: wait_seconds}}
        self.totals = SweepProgress(
            round_count=totals.round_count + 1,
            experiment_count=totals.experiment_count + usage.experiment_count,
            pulse_count=totals.pulse_count + sum(loop.pulse_count for loop in loops),
            held_loop_hours=totals.held_loop_hours + (held_seconds + wait_seconds) / 3600,
            held_hours_by_rule=add_held_hours(hours, waits, wait_seconds),
            voids=dict(Counter(totals.voids) + Counter(usage.voids)),
            receiver_voids=dict(Counter(totals.receiver_voids) + Counter(usage.receiver_voids)),
        )

    def copy_with_holds(self, usages: Mapping[str, LoopUsage]) -> "SweepLedger":
        """Return a read-only copy in which each loop of `usages` has one more hold."""
        ledger = copy.copy(self)
        if usages:
            ledger._holds = self._holds | {x: array("d", self._holds.get(x, ())) for x in usages}
            for loop_id, usage in usages.items():
                _insert_hold(ledger._holds[loop_id], usage)
        return ledger

    def list_recovered_loops(self) -> list[str]:
        """Return the loops that some round went without, unless their last hold failed."""
        accounts = ((x, self.accounts.get(x)) for x in sorted(self._unavailable_loops))
        return [loop_id for loop_id, account in accounts if not (account and account.hold_failures.count)]

    def list_loop_costs(self) -> dict[str, LoopCost]:
        return {
            loop_id: LoopCost(account.held_seconds, account.pulse_count)
            for loop_id, account in self.accounts.items()
            if account.held_seconds
        }

    def get_last_hold_end(self, loop_id: str) -> float | None:
        holds = self._holds.get(loop_id)
        return holds[-3] if holds else None

    def sum_held_seconds(self, loop_id: str, since: float) -> float:
        return sum(seconds for _, seconds, _ in self.list_holds(loop_id, since))

    def list_holds(self, loop_id: str, since: float) -> Collection[tuple[float, float, float]]:
        """Return the end, held seconds and pulse count of each hold that ended after `since`.

        The waits of one round count as one more hold.
        """
        holds = [*self._holds.get(loop_id, ()), *self._waits.get(loop_id, ())]
        return [hold for hold in zip(holds[::3], holds[1::3], holds[2::3], strict=True) if hold[0] > since]
