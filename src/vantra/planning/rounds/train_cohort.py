"""Choose one set of held loops for the trains whose bystanders exceed `max_held_fraction`.

Each such train uses the whole held limit, and a loop holds once in a round. Trains with different sets would
therefore exclude each other. All trains of a channel require the same neighbors, so the set is a union over
channels. See journal/limited-holds.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.arrays import IntArray, sort_distinct
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.held_limit import list_needed_loops

SIZING_WEIGHT = 0.3  # Of a confirmation's weight. The coupling of a sizing train is on the map already.
CARRIED_WEIGHT = 100.0
# Trains that fill this fraction of a round get it to themselves. Any job for other loops would exclude them.
MIN_EXCLUSIVE_FRACTION = 0.7


class TrainCohort(NamedTuple):
    is_member: NDArray[np.bool_]  # By loop.
    is_admitted: NDArray[np.bool_]  # By request.
    is_exclusive: bool  # Its trains fill the round, so only members hold.


def _select_members(
    fleet: FleetArrays, groups: IntArray, loops: IntArray, weights: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Greedily add the group with the most weight per added loop. `groups` and `loops` are distinct pairs."""
    is_member = np.zeros(len(fleet.loop_ids), bool)
    while True:
        added_counts = np.bincount(groups, ~is_member[loops], len(weights))
        is_candidate = (added_counts > 0) & (added_counts + is_member.sum() <= fleet.held_limit)
        if not is_candidate.any():
            return is_member
        best = (is_candidate * weights / added_counts.clip(min=1)).argmax()
        is_member[loops[groups == best]] = True


def choose_train_cohort(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, rng: np.random.Generator
) -> TrainCohort | None:
    """Return None if all bystanders fit the held limit, or if no such train's required neighbors do."""
    loop_count, request_count = len(fleet.loop_ids), len(requests.senders)
    relay_rows, relays = demand.list_possible_relays(requests)
    is_oversized = np.bincount(relay_rows, minlength=request_count) >= fleet.held_limit
    if not is_oversized.any():
        return None
    rows, loops = list_needed_loops(fleet, demand, requests)
    channels = requests.channels.astype(np.int64)
    keys = sort_distinct((channels[rows] * loop_count + loops)[is_oversized[rows]])
    weights = np.where(requests.rule_ids == RuleId.SIZING, SIZING_WEIGHT, 1.0) * is_oversized
    weights *= np.where(requests.is_carried, CARRIED_WEIGHT, 1.0)
    channel_weights = np.bincount(channels, weights) * rng.uniform(0.7, 1.0, channels.max() + 1)
    is_member = _select_members(fleet, keys // loop_count, keys % loop_count, channel_weights)
    is_covered = np.bincount(rows, ~is_member[loops], request_count) == 0
    if not (is_covered & is_oversized).any():
        return None
    # The remaining capacity holds the loops that could relay the most trains.
    is_candidate = (is_covered & is_oversized)[relay_rows] & ~is_member[relays]
    candidates, train_counts = np.unique(relays[is_candidate], return_counts=True)
    free_count = fleet.held_limit - int(is_member.sum())
    is_member[candidates[np.argsort(-train_counts, kind="stable")[:free_count]]] = True
    is_covered = np.bincount(rows, ~is_member[loops], request_count) == 0
    is_train = is_covered & is_oversized
    load = demand.sum_lock_loads(requests.select_rows(is_train)).max()
    if load > MIN_EXCLUSIVE_FRACTION * demand.round_cells:
        is_joined = (np.bincount(requests.probe_keys, is_train) > 0)[requests.probe_keys]
        is_joined &= requests.washout_cells == 0
        return TrainCohort(is_member, is_covered & (is_joined | (requests.cell_counts > 0)), True)
    has_train = np.bincount(requests.senders, is_train)[requests.senders] > 0
    return TrainCohort(is_member, is_covered | ~(is_oversized | has_train), False)
