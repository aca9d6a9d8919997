"""Keeps the large rounds of different partitions from starting together.

Their lease requests would arrive together, and a late grant voids its experiment. So each large round has an
interval from its start in which no other starts. The intervals grow while grants are late, because a void
wastes held time, whereas a later start costs only duration.
"""

import math
from collections.abc import Iterable

from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import RECENT_EXPERIMENT_COUNT, SweepLedger
from vantra.protocol.rounds import RoundPlan

MIN_SPACED_HOLD_COUNT = 1000
# A cycle is a round and its rest. The intervals of rounds that hold each loop once add up to at least this.
MIN_CYCLE_COUNT = 0.6
# Each such fraction of late grants adds one cycle, up to the limit, in proportion to a round's experiments.
LATE_FRACTION_PER_CYCLE = 0.03
MAX_ADDED_CYCLE_COUNT = 2.4
EXPERIMENTS_PER_HOLD = 0.4  # Of a first round. The last rounds have far fewer.
# Assumed for a sweep's first rounds, times the clock's speed, by which the time for a grant shrinks.
INITIAL_LATE_FRACTION = 0.001


def estimate_late_fraction(ledger: SweepLedger, clock_speed: float) -> float:
    initial_weight = math.exp(-ledger.totals.experiment_count / RECENT_EXPERIMENT_COUNT)
    return ledger.late_grant_fraction + initial_weight * INITIAL_LATE_FRACTION * (clock_speed - 1)


def find_start_delay(
    plan: RoundPlan, other_plans: Iterable[RoundPlan], topology: Topology, late_grant_fraction: float
) -> float:
    """Return the shortest delay after which the interval of `plan` overlaps none of `other_plans`."""
    if len(plan.holds) < MIN_SPACED_HOLD_COUNT:
        return 0.0
    added_count = min(late_grant_fraction / LATE_FRACTION_PER_CYCLE, MAX_ADDED_CYCLE_COUNT)

    def compute_interval_seconds(x: RoundPlan) -> float:
        cycle_seconds = x.end - x.start + topology.settings.min_rest_seconds
        weight = MIN_CYCLE_COUNT * len(x.holds) + added_count * len(x.experiments) / EXPERIMENTS_PER_HOLD
        return cycle_seconds * weight / len(topology.loops)

    start, seconds = plan.start, compute_interval_seconds(plan)
    for other in sorted(other_plans, key=lambda x: x.start):
        if len(other.holds) >= MIN_SPACED_HOLD_COUNT and start + seconds > other.start:
            start = max(start, other.start + compute_interval_seconds(other))
    return start - plan.start
