"""Order and shape the work of saturated locks, so that each push serves as many requests as possible.

A saturated lock has work in every round until the sweep ends, so each cell of a job prolongs the sweep. A
probe is therefore pushed for its first looks, then for most of its retests, and then in a train that also
serves the remaining ones. Durations are in cells. See journal/saturated-locks.md.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.arrays import IntArray, reduce_groups, round_nearest
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays

# Of a sender's receivers. Its trains and washouts wait while it has more retests than the first fraction.
# The retests of a probe that has a train wait for it if they are at most the second.
MAX_SENDER_RETEST_FRACTION, MAX_PROBE_RETEST_FRACTION = 0.07, 0.05
# A train is at neutral for half of its cells, so it serves the retests of up to this fraction of its length.
MAX_JOINED_FRACTION = 0.5
# All members of a resource rest after a train for which they hold. So such trains wait until they fill the
# first number of rounds, or until their lock has less other work than the second.
MIN_BATCH_ROUNDS, MIN_OTHER_ROUNDS = 0.8, 3.0
# A suspect observes a retest that needs at least the first number of cells, with references for the second.
MIN_OBSERVED_CELLS, MAX_OBSERVED_CELLS = 6, 12
MIN_SIZING_WIDTH_CELLS = 5  # Of a sizing train's cells. A shorter train takes little of a round.
SIZING_WIDTH_RATIO = 1.5  # Of a sizing pulse to those cells. With its references, it tells about as much.
SIZING_WIDTHS_PER_HOLD = 2.8  # The pulse, and references that are a little shorter.
ONE_PULSE_DEFICIT = 0.1  # Any pulse meets it.
_TRAIN_COLUMNS = ("cell_counts", "min_cell_counts", "holds_relays", "grants", "may_borrow", "is_returning")


def _replace_trains(
    requests: Requests, is_selected: NDArray[np.bool_], columns: Mapping[str, Any]
) -> Requests:
    """Return `requests` with a request for one pulse, with `columns`, in place of each selected train."""
    columns = {**dict.fromkeys(_TRAIN_COLUMNS, 0), "deficits": ONE_PULSE_DEFICIT, **columns}
    updated: dict[str, Any] = {name: getattr(requests, name).copy() for name in columns}
    for name, values in columns.items():
        np.copyto(updated[name], values, "unsafe", is_selected)
    return requests._replace(**updated)


def compute_retest_limits(fleet: FleetArrays, limits: FloatArray) -> FloatArray:
    """Return, by sender, for how many retests its trains do not wait. Unsaturated senders keep `limits`."""
    return np.where(fleet.is_saturated, MAX_SENDER_RETEST_FRACTION * np.diff(fleet.senders.offsets), limits)


def mark_due_requests(fleet: FleetArrays, requests: Requests, retest_limits: FloatArray) -> NDArray[np.bool_]:
    """Mark the requests that are due if their locks are saturated. `retest_limits` are by sender."""
    keys, senders, is_screening = requests.probe_keys, requests.senders, requests.cell_counts == 0
    is_train_next = (np.bincount(keys, ~is_screening) > 0) & (np.bincount(keys, requests.is_first) == 0)
    probe_limits = MAX_PROBE_RETEST_FRACTION * np.diff(fleet.senders.offsets)[senders]
    is_shared = is_train_next[keys] & (np.bincount(keys, is_screening)[keys] <= probe_limits)
    # The retests that wait for a train do not count, or they and the train would wait for each other.
    is_waiting = np.bincount(senders, is_screening & ~is_shared, len(retest_limits)) > retest_limits
    return np.where(is_shared, ~is_waiting[senders], is_screening)


def add_observers(fleet: FleetArrays, requests: Requests, is_due: NDArray[np.bool_]) -> Requests:
    """Return the due requests, and one for each waiting suspect to observe the retest of its probe.

    That takes no time of the lock, and a more precise estimate of a weak effect shortens its train.
    """
    is_train = requests.cell_counts > 0
    is_observer = is_train & ~is_due & fleet.is_saturated[requests.senders] & (requests.washout_cells == 0)
    if is_observer.any():
        keys, is_retest = requests.probe_keys, is_due & ~is_train & ~requests.is_first
        cells = reduce_groups(np.maximum, keys, requests.cells * is_retest, np.zeros(keys.max() + 1))[keys]
        is_observer &= cells >= MIN_OBSERVED_CELLS
        cells = cells.clip(max=MAX_OBSERVED_CELLS)
        columns = {"width_cells": 0, "cells": cells, "rule_ids": RuleId.VISIBLE_RESPONSE}
        requests, is_due = _replace_trains(requests, is_observer, columns), is_due | is_observer
    return requests.select_rows(is_due)


def replace_sizing_trains(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, keys: IntArray
) -> Requests:
    """Size an effect with one long pulse, in whose references other senders push. A size needs no draw.

    `keys` are those of `group_requests`.
    """
    is_replaced = (requests.rule_ids == RuleId.SIZING) & (requests.cell_counts > 0) & ~requests.holds_relays
    is_replaced &= fleet.is_saturated[requests.senders] & (requests.width_cells >= MIN_SIZING_WIDTH_CELLS)
    if not (is_replaced := is_replaced & (requests.washout_cells == 0)).any():
        return requests
    # It may share a train that runs anyway.
    is_replaced &= ~np.isin(keys, keys[(requests.cell_counts > 0) & ~is_replaced])
    caps = np.minimum(demand.cap_cells[requests.senders], demand.cap_cells[requests.receivers])
    widths = np.minimum(SIZING_WIDTH_RATIO * requests.width_cells, caps / SIZING_WIDTHS_PER_HOLD)
    widths = round_nearest(widths)
    return _replace_trains(
        requests, is_replaced, {"width_cells": widths, "cells": widths, "is_sizing_pulse": 1}
    )


def mark_held_trains(fleet: FleetArrays, requests: Requests) -> NDArray[np.bool_]:
    """Mark the trains for which all members of a saturated resource hold."""
    return np.asarray(
        requests.holds_relays & ~requests.is_aligned & fleet.is_lock_saturated[requests.resources]
    )


def batch_held_trains(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Leave out those of `mark_held_trains` that wait to share their hold and their rest with more."""
    if not (is_held := mark_held_trains(fleet, requests)).any():
        return requests
    is_other = ~is_held & (requests.rule_ids != RuleId.SIZING)  # A coupling comes before another's size.
    held_rounds, other_rounds = (
        demand.sum_lock_loads(requests.select_rows(x)) / demand.round_cells for x in (is_held, is_other)
    )
    is_waiting = (held_rounds < MIN_BATCH_ROUNDS) & (other_rounds > MIN_OTHER_ROUNDS)
    return requests.select_rows(~(is_held & is_waiting[requests.resources] & ~requests.is_carried))
