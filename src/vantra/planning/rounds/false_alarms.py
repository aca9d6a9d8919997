"""Grant the confirmations of a round their false-alarm budget, and shorten those that get a loan.

A higher level takes a shorter train, and a detection returns its grant. So the receivers lend each other
their pools, as far as the sweep has shown that its suspects are real.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import compute_needed_deflection, count_min_cells
from vantra.planning.rounds.demand import Requests
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.request import FalseAlarmFunds
from vantra.protocol.verdicts import ReceiverDemand

MAX_LOAN = 0.25  # A level of 0.2. Beyond it, a train's references and settling take longer than its cells.
# A response that two sweeps have shown is rarely false, so its loan does not wait for detections. It grows in
# proportion to the train beyond this length, because the cells that a higher level saves do too.
MAX_RETURNING_LOAN, SHORT_TRAIN_CELLS = 0.6, 10
# Other loans are limited so that at most this fraction of the reported couplings is expected to be false.
MAX_FALSE_FRACTION = 0.01
LENT_SHARE = 0.7  # Of the balance, in one round. The rest remains for the receivers' own requests.
GRANTED_SHARE = 0.9  # With those requests. A reopened pair has no other budget, so some always remains.
# A train holds a resource's members, so a round has at most about one confirmation per this many loops.
LOOPS_PER_CONFIRMATION = 8
FITTED_TERM_COUNT = 2  # Cells that a train spends on its level and its edges.


def summarize_funds(demands: Iterable[ReceiverDemand], sweep_id: int) -> FalseAlarmFunds:
    """Return the funds of the receivers of `demands`, which include those without open pairs."""
    reports = [x.false_alarms for x in demands if x.sweep_id == sweep_id]
    detection_count = sum(x.detection_count for x in reports)
    failure_count = sum(x.attempt_count for x in reports) - detection_count
    # At a debit of d, uncoupled suspects yield d false detections for each of their failures.
    loan = min(MAX_FALSE_FRACTION * detection_count / (failure_count + 1), MAX_LOAN)
    return FalseAlarmFunds(max(sum(x.balance for x in reports), 0.0), loan)


def lend_budget(fleet: FleetArrays, funds: FalseAlarmFunds, requests: Requests) -> Requests:
    """Return `requests` with the loans in their grants, and with the trains that suffice at those levels."""
    count = min(float(requests.may_borrow.sum()), len(fleet.loop_ids) / LOOPS_PER_CONFIRMATION)
    share, rows = LENT_SHARE * funds.balance / max(count, 1), np.flatnonzero(requests.may_borrow)
    returning_loans = min(share, MAX_LOAN) * (requests.cells[rows] / SHORT_TRAIN_CELLS).clip(min=1)
    loans = np.where(
        requests.is_returning[rows], returning_loans.clip(max=MAX_RETURNING_LOAN), min(share, funds.max_loan)
    )
    is_larger = loans > requests.grants[rows]
    if not is_larger.any():
        return requests
    rows, loans = rows[is_larger], loans[is_larger]
    levels = loans / (1 + loans)
    counts, min_counts = requests.cell_counts.copy(), requests.min_cell_counts.copy()
    grants, cells = requests.grants.copy(), requests.cells.copy()
    debits = grants[rows] + fleet.settings.false_alarm_rate  # At least those for which they are sized.
    ratios = compute_needed_deflection(levels) / compute_needed_deflection(debits / (1 + debits))
    min_counts[rows] = np.minimum(min_counts[rows], [count_min_cells(x) for x in levels.tolist()])
    needed_counts = np.ceil((counts[rows] - FITTED_TERM_COUNT) * ratios.clip(max=1) ** 2) + FITTED_TERM_COUNT
    counts[rows], grants[rows] = np.maximum(needed_counts, min_counts[rows]), loans
    cells[rows] = counts[rows] * requests.width_cells[rows]
    return requests._replace(grants=grants, cell_counts=counts, min_cell_counts=min_counts, cells=cells)


def _limit_sum(amounts: FloatArray, limit: float) -> FloatArray:
    return amounts * (limit / amounts.sum()) if amounts.sum() > limit else amounts


def list_grants(
    fleet: FleetArrays, funds: FalseAlarmFunds, requests: Requests, is_slot: NDArray[np.bool_]
) -> dict[int, dict[str, float]]:
    """Return `Hold.false_alarm_grants` by loop index, for a round that serves all of `requests`.

    The trains yield first, because a slot with a lower level than planned can detect nothing.
    """
    rows, grants = np.flatnonzero(requests.grants), defaultdict[int, dict[str, float]](dict)
    amounts = requests.grants[rows].astype(float)
    is_slot = is_slot[rows]
    amounts[is_slot] = _limit_sum(amounts[is_slot], LENT_SHARE * funds.balance)
    amounts[~is_slot] = _limit_sum(amounts[~is_slot], GRANTED_SHARE * funds.balance - amounts[is_slot].sum())
    for receiver, sender, amount in zip(
        requests.receivers[rows].tolist(), requests.senders[rows].tolist(), amounts.tolist(), strict=True
    ):
        grants[receiver][fleet.loop_ids[sender]] = amount
    return grants
