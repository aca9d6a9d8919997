"""Use a lock during the washouts with which a round of first looks begins.

All jobs of a sender follow its washout. So some senders do without theirs in this round, and push first. They
run either only their jobs that need no washout, or also their first looks, whose washout then follows in the
same hold. Durations are in cells. See journal/limited-holds.md.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import Jobs


class _LockTimes:
    """The work before and after the end of each lock's washouts, as senders are moved between the two."""

    def __init__(
        self,
        fleet: FleetArrays,
        round_cells: int,
        washouts: IntArray,
        lengths: FloatArray,
        rng: np.random.Generator,
    ) -> None:
        """`washouts` are by loop. The rows of `lengths` sum its jobs without and with a washout."""
        self._fleet, self._washouts = fleet, washouts
        self._free_lengths, self._washout_lengths = lengths
        self._members, self._locks = gather_rows(fleet.locks, np.arange(len(washouts)))
        self._lock_washouts = reduce_groups(
            np.maximum, self._locks, washouts[self._members], np.zeros(len(fleet.lock_indexes), np.int64)
        )
        self._late_cells = round_cells - self._lock_washouts
        self._idle_cells = self._lock_washouts - self._sum_by_lock(self._free_lengths * (washouts == 0))
        self._senders = rng.permutation(np.flatnonzero(washouts)).tolist()
        loads, self._busiest_locks = self._sum_by_lock(lengths.sum(axis=0)), np.zeros(len(washouts), np.int64)
        for sender in self._senders:
            self._busiest_locks[sender] = max(fleet.locks.list_row(sender), key=loads.__getitem__)

    @property
    def late_cells(self) -> IntArray:
        """By sender, the part of the round after the washouts of its busiest lock."""
        return np.asarray(self._late_cells[self._busiest_locks])

    def _sum_by_lock(self, values: FloatArray) -> FloatArray:
        return np.asarray(np.bincount(self._locks, values[self._members], len(self._lock_washouts)), float)

    def defer_washouts(self, may_defer: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark the senders that run only their jobs without a washout, while the others fill the round."""
        is_deferred, loads = np.zeros_like(may_defer), self._sum_by_lock(self._washout_lengths)
        for sender in self._senders:
            lock, locks = self._busiest_locks[sender], self._fleet.locks.list_row(sender)
            is_surplus = loads[lock] - self._washout_lengths[sender] >= self._late_cells[lock]
            if may_defer[sender] and self._free_lengths[sender] and self._idle_cells[lock] > 0 and is_surplus:
                is_deferred[sender] = True
                self._idle_cells[locks] -= self._free_lengths[sender]
                loads[locks] -= self._washout_lengths[sender]
        return is_deferred

    def advance_senders(
        self, is_late: NDArray[np.bool_], may_advance: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Mark those of `is_late` that run all jobs first, while the others keep the hold for a washout."""
        lengths, is_early = self._free_lengths + self._washout_lengths, np.zeros_like(is_late)
        early_cells, loads = (
            np.minimum(self._idle_cells, self._late_cells),
            self._sum_by_lock(lengths * is_late),
        )
        min_loads = np.minimum(self._lock_washouts, self._late_cells)
        for sender in self._senders:
            lock, locks = self._busiest_locks[sender], self._fleet.locks.list_row(sender)
            is_fitting = (
                early_cells[lock] > lengths[sender] / 2 and loads[lock] - lengths[sender] >= min_loads[lock]
            )
            if is_late[sender] and may_advance[sender] and is_fitting:
                is_early[sender] = True
                early_cells[locks] -= lengths[sender]
                loads[locks] -= lengths[sender]
        return is_early

    def mark_overloaded_senders(self, is_late: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark those of `is_late` whose busiest lock is filled by jobs with a washout."""
        is_filled = self._sum_by_lock(self._washout_lengths * is_late) > self._late_cells
        return np.asarray(is_late & is_filled[self._busiest_locks])


def fill_washouts(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    rng: np.random.Generator,
) -> tuple[Requests, IntArray]:
    """Return the requests that remain, and their jobs. Set `jobs.max_delays` in place."""
    if not requests.is_washout_optional.any():
        return requests, request_jobs
    loop_count, senders = len(fleet.loop_ids), requests.senders
    washouts = requests.compute_sender_washouts(loop_count)
    has_washout = np.bincount(request_jobs, requests.washout_cells, len(jobs.senders)) > 0
    lengths = [np.bincount(jobs.senders, jobs.lengths * x, loop_count) for x in (~has_washout, has_washout)]
    times = _LockTimes(fleet, demand.round_cells, washouts, np.array(lengths), rng)
    has_washout = has_washout[request_jobs]
    may_wait = ~(demand.mark_urgent_requests(requests) | jobs.is_train[request_jobs])

    is_deferred = times.defer_washouts(np.bincount(senders, has_washout & ~may_wait, loop_count) == 0)
    is_late = (washouts > 0) & ~is_deferred
    # Only a sender that is also a receiver keeps holding after its last job.
    may_advance = np.bincount(requests.receivers, minlength=loop_count) > 0
    may_advance[senders[(requests.washout_cells > 0) & ~requests.is_washout_optional]] = False
    is_early = times.advance_senders(is_late, may_advance)
    rows = np.flatnonzero(is_early[jobs.senders])
    jobs.max_delays[rows] = (times.late_cells[jobs.senders[rows]] - jobs.lengths[rows]).clip(min=0)
    requests = requests._replace(washout_cells=requests.washout_cells * ~is_early[senders])
    # The other jobs of a late sender are kept for the washouts of the next round.
    is_saved = times.mark_overloaded_senders(is_late & ~is_early)[senders] & may_wait
    is_kept = ~np.where(has_washout, is_deferred[senders], is_saved)
    return requests.select_rows(is_kept), request_jobs[is_kept]
