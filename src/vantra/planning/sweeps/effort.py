"""What a component has spent, which bounds its retries and calibrates its forecast.

While a component's count of open pairs is unchanged, it gets a bounded number of rounds and a bounded time
in which nothing can be planned.
"""

import math

import msgspec
from msgspec.structs import replace

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.planning.sweeps.workload import Workload
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import DeadlineWarning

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
# A fault ended these experiments while they ran, so their share grows with an experiment's duration.
INTERRUPTION_REASONS = (VoidReason.LEASE_EXPIRED, VoidReason.AGENT_RESTARTED)


class ComponentEffort(msgspec.Struct, frozen=True):
    open_count: int
    # Since the count of open pairs became `open_count`.
    round_count: float = 0.0
    stalled_seconds: float = 0.0
    # Over the whole sweep.
    void_fraction: float = 0.0  # Moving average of the experiments lost to faults.
    held_seconds: float = 0.0
    peak_open_count: int = 0
    overdue_count: int = 0  # Pairs that were given up because of the deadline.
    deadline_warning: DeadlineWarning | None = None  # When the last of those were given up.
    push_seconds: float = 0.0  # Of the planned experiments.
    # Sums over the experiments that completed or were interrupted, which decay like `void_fraction`.
    started_count: float = 0.0
    started_seconds: float = 0.0
    interrupted_count: float = 0.0
    late_grant_fraction: float = 0.0  # The part of `void_fraction` that had this reason.

    def estimate_hazard(self) -> float:
        """Return the rate per second at which faults interrupt a running experiment."""
        # One interruption is not counted, so a single fault changes no plan, and the estimate is finite.
        if self.interrupted_count <= 1:
            return 0.0
        survival = 1 - (self.interrupted_count - 1) / self.started_count
        return -math.log(survival) * self.started_count / self.started_seconds

    def reset_counts(self, open_count: int) -> "ComponentEffort":
        return replace(self, open_count=open_count, round_count=0.0, stalled_seconds=0.0)

    def add_workload(self, workload: Workload) -> "ComponentEffort":
        return replace(self, peak_open_count=max(self.peak_open_count, workload.open_count))

    def add_round(self, plan: RoundPlan, usage: RoundUsage) -> "ComponentEffort":
        weight = VOIDED_ROUND_WEIGHT if sum(usage.voids.values()) == usage.experiment_count else 1.0
        fraction = sum(usage.voids.get(x, 0) for x in FAULT_REASONS) / max(1, usage.experiment_count)
        late_fraction = usage.voids.get(VoidReason.LATE_GRANT, 0) / max(1, usage.experiment_count)
        interrupted_count = sum(usage.voids.get(x, 0) for x in INTERRUPTION_REASONS)
        started_count = usage.experiment_count - sum(usage.voids.values()) + interrupted_count
        lease_seconds = sum(x.lease_end - x.lease_start for x in plan.experiments)
        mean_seconds = lease_seconds / max(1, len(plan.experiments))
        decay = 1 - VOID_FRACTION_WEIGHT * bool(started_count)
        return replace(
            self,
            started_count=decay * self.started_count + started_count,
            started_seconds=decay * self.started_seconds + started_count * mean_seconds,
            interrupted_count=decay * self.interrupted_count + interrupted_count,
            round_count=self.round_count + weight,
            push_seconds=self.push_seconds + sum(x.end - x.start for x in plan.experiments),
            void_fraction=self.void_fraction + VOID_FRACTION_WEIGHT * (fraction - self.void_fraction),
            late_grant_fraction=self.late_grant_fraction
            + VOID_FRACTION_WEIGHT * (late_fraction - self.late_grant_fraction),
            held_seconds=self.held_seconds + sum(loop.held_seconds for loop in usage.loops.values()),
        )


def compute_round_limit(topology: Topology) -> int:
    """Return how many consecutive rounds may decide no pair; a round may have room for one sender only."""
    return MIN_UNPRODUCTIVE_ROUND_LIMIT + max(map(len, topology.senders_by_resource.values()), default=0)
