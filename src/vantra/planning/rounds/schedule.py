"""Choose and place a round's jobs so that loops hold as briefly as possible.

A loop holds from its first job to its last, so jobs that share participants should be adjacent or
simultaneous: the talent scheduling problem, with exclusive locks. The cost of a schedule is its
held time, minus the value of its jobs. All kernels that call each other are in this file.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import borrow_arrays, compile_kernel, compile_subroutine
from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, RaggedArray

UNSCHEDULED = -1
NO_HOLD = 1 << 30
# Mean time between the tuner's last trial boundary and the planned start of a hold, in cells.
HOLD_OVERHEAD = 0.5
# These moves displace other jobs; the others reinsert one job at its best free start.
FORCED_MOVE_FRACTION = 0.85


class Problem(NamedTuple):
    # By job. A job with a value of 0 has no participants and is never scheduled.
    lengths: IntArray
    earliest_starts: IntArray
    latest_starts: IntArray
    values: FloatArray
    delay_costs: FloatArray  # Per cell.
    locks: RaggedArray
    quiet_resources: RaggedArray  # The other resources of the job's mixed channels.
    participants: RaggedArray
    # By entry of `quiet_resources`, and (the last three) of `participants`.
    collision_costs: FloatArray
    participant_jobs: IntArray
    befores: IntArray
    afters: IntArray
    # By loop.
    participations: RaggedArray
    cap_cells: IntArray
    margin_cells: IntArray  # Around its hold, in which a loop also counts toward `held_limit`.
    lock_count: int
    held_limit: int
    push_limit: int


class Schedule(NamedTuple):
    starts: IntArray  # By job.
    holds: IntArray  # By loop: (start, end).
    # By cell; negative indexes are the cells before the round. Empty if `held_limit` admits every loop.
    held_counts: IntArray
    held_changes: IntArray  # Scratch space of the same shape.
    excess_count: IntArray  # One element: the sum of `held_counts` above the limit.
    push_counts: IntArray  # By cell.
    owners: NDArray[np.int32]  # By lock and cell: the job, or UNSCHEDULED.
    # By lock, row and cell. Rows 0 and 1: the collision costs of the jobs that run and that start in
    # the cell. Rows 2 and 3: whether a job that pushes on the lock runs and starts there.
    exposures: FloatArray
    scratch: FloatArray
    undo_log: IntArray  # The (loop, start, end) of each hold that the current move has replaced.
    undo_count: IntArray  # One element.


def create_schedule(problem: Problem) -> Schedule:
    cell_count = int(problem.latest_starts.max() + problem.lengths.max()) + 1
    held_cell_count = cell_count + problem.afters.max() + 2 * problem.margin_cells.max()
    held_cell_count *= problem.held_limit < np.count_nonzero(np.diff(problem.participations.offsets))
    return Schedule(
        np.full(len(problem.lengths), UNSCHEDULED),
        np.full((len(problem.cap_cells), 2), (NO_HOLD, 0)),
        np.zeros(held_cell_count, np.int64),
        np.zeros(held_cell_count, np.int64),
        np.zeros(1, np.int64),
        np.zeros(cell_count, np.int64),
        np.full((problem.lock_count, cell_count), UNSCHEDULED, np.int32),
        np.zeros((problem.lock_count if len(problem.collision_costs) else 0, 4, cell_count)),
        np.zeros((4, cell_count)),
        np.zeros((2 * len(problem.befores), 3), np.int64),  # A move removes and adds a job at most once.
        np.zeros(1, np.int64),
    )


@compile_subroutine
def compute_collision_costs(problem: Problem, schedule: Schedule, job: int, first: int, last: int) -> None:
    """Set `scratch[0, first:last + 1]` to the cost of the windows on mixed channels that each start loses."""
    if not len(schedule.exposures):
        return
    scratch, quiet, length = schedule.scratch, problem.quiet_resources, problem.lengths[job]
    # Row 0 first gets the cost of the jobs that run in a cell, and row 3 of those that start there.
    for cell in range(first, last + length):
        scratch[0, cell] = scratch[3, cell] = 0.0
    for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
        lock = problem.locks.values[entry]
        for cell in range(first, last + length):
            scratch[0, cell] += schedule.exposures[lock, 0, cell]
            scratch[3, cell] += schedule.exposures[lock, 1, cell]
    for entry in range(quiet.offsets[job], quiet.offsets[job + 1]):
        resource, cost = quiet.values[entry], problem.collision_costs[entry]
        for cell in range(first, last + length):
            scratch[0, cell] += cost * schedule.exposures[resource, 2, cell]
            scratch[3, cell] += cost * schedule.exposures[resource, 3, cell]
    later_cost = 0.0
    for cell in range(last + length - 1, first, -1):
        later_cost += scratch[3, cell] - (scratch[3, cell + length - 1] if cell <= last else 0.0)
        scratch[0, cell - 1] += later_cost


@compile_subroutine
def mark_job(problem: Problem, schedule: Schedule, job: int, change: int) -> float:
    """Occupy (`change` 1) or free (-1) the job's cells. Return its cost apart from holds."""
    start, quiet, exposures = schedule.starts[job], problem.quiet_resources, schedule.exposures
    end = start + problem.lengths[job]
    for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
        lock = problem.locks.values[entry]
        for cell in range(start, start + problem.lengths[job]):
            schedule.owners[lock, cell] = job if change > 0 else UNSCHEDULED
        if len(exposures):
            exposures[lock, 3, start] += change
            for cell in range(start, end):
                exposures[lock, 2, cell] += change
    for entry in range(quiet.offsets[job], quiet.offsets[job + 1]):
        exposures[quiet.values[entry], 1, start] += change * problem.collision_costs[entry]
        for cell in range(start, end):
            exposures[quiet.values[entry], 0, cell] += change * problem.collision_costs[entry]
    for cell in range(start, end):
        schedule.push_counts[cell] += change
    compute_collision_costs(problem, schedule, job, start, start)
    return float(problem.delay_costs[job] * start + schedule.scratch[0, start] - problem.values[job])


@compile_subroutine
def count_held_cells(problem: Problem, schedule: Schedule, start: int, end: int) -> None:
    """Count one more held loop from `start` to `end`, or one fewer from `end` to `start`."""
    for cell in range(start, end):
        schedule.held_counts[cell] += 1
        schedule.excess_count[0] += schedule.held_counts[cell] > problem.held_limit
    for cell in range(end, start):
        schedule.excess_count[0] -= schedule.held_counts[cell] > problem.held_limit
        schedule.held_counts[cell] -= 1


@compile_subroutine
def write_hold(problem: Problem, schedule: Schedule, loop: int, start: int, end: int) -> None:
    old_start, old_end, margin = schedule.holds[loop, 0], schedule.holds[loop, 1], problem.margin_cells[loop]
    schedule.holds[loop, 0], schedule.holds[loop, 1] = start, end
    if not len(schedule.held_counts):
        return
    if old_start == NO_HOLD:
        count_held_cells(problem, schedule, start - margin, end + margin)
    elif start == NO_HOLD:
        count_held_cells(problem, schedule, old_end + margin, old_start - margin)
    else:
        count_held_cells(problem, schedule, start - margin, old_start - margin)
        count_held_cells(problem, schedule, old_end + margin, end + margin)


@compile_subroutine
def set_hold(problem: Problem, schedule: Schedule, loop: int, start: int, end: int) -> float:
    """Replace a loop's hold and return the change in cost."""
    holds, log, row = schedule.holds, schedule.undo_log, schedule.undo_count[0]
    old_start, old_end = holds[loop, 0], holds[loop, 1]
    if old_start == start and old_end == end:
        return 0.0
    log[row, 0], log[row, 1], log[row, 2] = loop, old_start, old_end
    schedule.undo_count[0] = row + 1
    write_hold(problem, schedule, loop, start, end)
    count_change = int(start != NO_HOLD) - int(old_start != NO_HOLD)
    return float(max(end - start, 0) - max(old_end - old_start, 0) + HOLD_OVERHEAD * count_change)


@compile_subroutine
def add_job(problem: Problem, schedule: Schedule, job: int, start: int) -> float:
    """Add a job whose locks are free. Return the change in cost, infinite if it breaks a limit."""
    schedule.starts[job] = start
    if start == UNSCHEDULED:
        return 0.0
    cost, holds = mark_job(problem, schedule, job, 1), schedule.holds
    for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
        loop = problem.participants.values[entry]
        first = min(holds[loop, 0], start - problem.befores[entry])
        last = max(holds[loop, 1], start + problem.afters[entry])
        cost += set_hold(problem, schedule, loop, first, last)
        if last - first > problem.cap_cells[loop]:
            cost = np.inf
    for cell in range(start, start + problem.lengths[job]):
        if schedule.push_counts[cell] > problem.push_limit:
            cost = np.inf
    return np.inf if schedule.excess_count[0] else cost


@compile_subroutine
def remove_job(problem: Problem, schedule: Schedule, job: int) -> float:
    """Remove a job and return the change in cost."""
    start, holds = schedule.starts[job], schedule.holds
    if start == UNSCHEDULED:
        return 0.0
    cost = -mark_job(problem, schedule, job, -1)
    schedule.starts[job] = UNSCHEDULED
    for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
        loop = problem.participants.values[entry]
        if holds[loop, 0] < start - problem.befores[entry] and holds[loop, 1] > start + problem.afters[entry]:
            continue
        first, last = NO_HOLD, 0
        for index in range(problem.participations.offsets[loop], problem.participations.offsets[loop + 1]):
            other_entry = problem.participations.values[index]
            other_start = schedule.starts[problem.participant_jobs[other_entry]]
            if other_start != UNSCHEDULED:
                first = min(first, other_start - problem.befores[other_entry])
                last = max(last, other_start + problem.afters[other_entry])
        cost += set_hold(problem, schedule, loop, first, last)
    return cost


@compile_subroutine
def skip_locked_starts(problem: Problem, schedule: Schedule, job: int, start: int) -> int:
    """Return `start` if the job's locks are free there, else the start after an occupied cell."""
    for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
        for cell in range(start + problem.lengths[job] - 1, start - 1, -1):
            if schedule.owners[problem.locks.values[entry], cell] != UNSCHEDULED:
                return cell + 1
    return start


@compile_subroutine
def mark_free_starts(problem: Problem, schedule: Schedule, job: int) -> tuple[int, int]:
    """Return the first and last start at which the job's locks are free; `scratch[1]` flags the feasible."""
    scratch, start, first, last = schedule.scratch, problem.earliest_starts[job], NO_HOLD, -1
    while start <= problem.latest_starts[job]:
        previous, start = start, skip_locked_starts(problem, schedule, job, start)
        if start > previous:
            continue
        first = min(first, start)
        for cell in range(max(first, last + 1), start):
            scratch[1, cell] = 0
        last = problem.latest_starts[job]
        for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
            lock, length = problem.locks.values[entry], problem.lengths[job]
            for cell in range(start, last):
                if schedule.owners[lock, cell + length] != UNSCHEDULED:
                    last = cell
                    break
        for cell in range(start, last + 1):
            scratch[1, cell] = 1
        start = last + 1
    if problem.push_limit < len(problem.lengths):
        free_count, length = 0, problem.lengths[job]
        for cell in range(last + length - 1, first - 1, -1):
            free_count = free_count + 1 if schedule.push_counts[cell] < problem.push_limit else 0
            scratch[1, cell] *= free_count >= length
    return first, last


@compile_subroutine
def exclude_crowded_starts(problem: Problem, schedule: Schedule, job: int, first: int, last: int) -> None:
    """Clear the flags in `scratch[1]` of the starts at which the participants would exceed `held_limit`."""
    changes, before, after = schedule.held_changes, 0, 0
    first_entry, last_entry = problem.participants.offsets[job], problem.participants.offsets[job + 1]
    for entry in range(first_entry, last_entry):
        margin = problem.margin_cells[problem.participants.values[entry]]
        before = max(before, problem.befores[entry] + margin)
        after = max(after, problem.afters[entry] + margin)
    low, high = first - before, last + after
    for cell in range(low, high + 1):
        changes[cell] = 0
    for entry in range(first_entry, last_entry):
        loop = problem.participants.values[entry]
        if schedule.holds[loop, 0] != NO_HOLD:
            changes[min(max(schedule.holds[loop, 0] - problem.margin_cells[loop], low), high)] -= 1
            changes[min(max(schedule.holds[loop, 1] + problem.margin_cells[loop], low), high)] += 1
    added_count, free_count = last_entry - first_entry, 0
    for cell in range(low, high):
        added_count += changes[cell]
        free_count = free_count + 1 if schedule.held_counts[cell] + added_count <= problem.held_limit else 0
        if cell + 1 - after >= first and free_count < before + after:
            schedule.scratch[1, cell + 1 - after] = 0


@compile_subroutine
def insert_job(problem: Problem, schedule: Schedule, job: int) -> float:
    """Add a job at its cheapest feasible start, if that lowers the cost. Return the change in cost."""
    first_free, last_free = mark_free_starts(problem, schedule, job)
    if first_free > last_free:
        return 0.0
    # The cost is convex and piecewise linear in the start; scratch[2] has the changes of its slope.
    scratch, low, high = schedule.scratch, first_free, last_free
    for cell in range(first_free, last_free + 1):
        scratch[2, cell] = 0.0
    slope = problem.delay_costs[job]
    cost = slope * first_free - problem.values[job]
    for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
        loop, before, after = (
            problem.participants.values[entry],
            problem.befores[entry],
            problem.afters[entry],
        )
        first, last = schedule.holds[loop, 0], schedule.holds[loop, 1]
        if first == NO_HOLD:
            cost += before + after + HOLD_OVERHEAD
            continue
        low = max(low, last - problem.cap_cells[loop] + before)
        high = min(high, first + problem.cap_cells[loop] - after)
        cost += max(first + before - first_free, 0) + max(first_free + after - last, 0)
        slope -= 1
        scratch[2, min(max(first + before, first_free), last_free)] += 1
        scratch[2, min(max(last - after, first_free), last_free)] += 1
    if low > high:
        return 0.0
    if len(schedule.held_counts):
        exclude_crowded_starts(problem, schedule, job, low, high)
    compute_collision_costs(problem, schedule, job, low, high)
    best_cost, best_start = 0.0, UNSCHEDULED
    for start in range(first_free, high + 1):
        if start >= low and scratch[1, start] and cost + scratch[0, start] < best_cost:
            best_cost, best_start = cost + scratch[0, start], start
        slope += scratch[2, start]
        cost += slope
    return add_job(problem, schedule, job, best_start)


@compile_kernel
def insert_jobs(problem: Problem, schedule: Schedule, jobs: IntArray) -> None:
    problem, schedule = borrow_arrays((problem, schedule))
    for job in jobs:
        schedule.undo_count[0] = 0
        if insert_job(problem, schedule, job) == np.inf:  # An idle part of a hold exceeds `held_limit`.
            remove_job(problem, schedule, job)


@compile_subroutine
def choose_entry(offsets: IntArray, row: int, draw: float) -> int:
    return int(offsets[row] + draw * (offsets[row + 1] - offsets[row]))


@compile_subroutine
def choose_start(problem: Problem, schedule: Schedule, job: int, draws: FloatArray) -> int:
    """Return a random start that is aligned with a participant's hold or with another job on a lock."""
    earliest, latest = problem.earliest_starts[job], problem.latest_starts[job]
    start = earliest + int(draws[2] * (latest - earliest + 1))
    entry = choose_entry(problem.participants.offsets, job, draws[1])
    loop = problem.participants.values[entry]
    if schedule.holds[loop, 0] != NO_HOLD:
        first, last = (
            schedule.holds[loop, 0] + problem.befores[entry],
            schedule.holds[loop, 1] - problem.afters[entry],
        )
        start = min(max(first + round(draws[2] * (last - first)), earliest), latest)
    lock = problem.locks.values[choose_entry(problem.locks.offsets, job, draws[3])]
    if schedule.owners[lock, start] not in (UNSCHEDULED, job):
        start = schedule.starts[schedule.owners[lock, start]]
    return int(max(start, earliest))


@compile_subroutine
def undo_move(problem: Problem, schedule: Schedule, moved: IntArray, moved_count: int) -> None:
    """Restore the (job, start) rows of `moved`, and the holds in the undo log."""
    for index in range(moved_count):
        if schedule.starts[moved[index, 0]] != UNSCHEDULED:
            mark_job(problem, schedule, moved[index, 0], -1)
    for index in range(moved_count):
        schedule.starts[moved[index, 0]] = moved[index, 1]
        if moved[index, 1] != UNSCHEDULED:
            mark_job(problem, schedule, moved[index, 0], 1)
    log = schedule.undo_log
    for row in range(schedule.undo_count[0] - 1, -1, -1):
        write_hold(problem, schedule, log[row, 0], log[row, 1], log[row, 2])


@compile_kernel
def anneal_schedule(
    problem: Problem,
    schedule: Schedule,
    jobs: IntArray,
    draws: FloatArray,
    temperature: float,
    moved: IntArray,
) -> None:
    """Move each of `jobs`, reinsert the jobs that it displaces, and accept by the Metropolis rule.

    `draws` has four uniform numbers per move. `moved` is space for (job, start) rows, and a move
    that would fill it is skipped.
    """
    problem, schedule, draws, moved = borrow_arrays((problem, schedule, draws, moved))
    for move in range(len(jobs)):
        job = jobs[move]
        start = choose_start(problem, schedule, job, draws[move])
        moved[0, 0], count = job, 1
        is_forced = draws[move, 3] < FORCED_MOVE_FRACTION
        for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + is_forced]):
            for cell in range(start, start + problem.lengths[job]):
                owner = schedule.owners[problem.locks.values[entry], cell]
                if owner != UNSCHEDULED and owner != moved[count - 1, 0]:
                    is_new = count < len(moved)
                    for index in range(count):
                        is_new &= moved[index, 0] != owner
                    if is_new:
                        moved[count, 0], count = owner, count + 1
        if count == len(moved):
            continue
        schedule.undo_count[0] = 0
        change = temperature * problem.values[job] * np.log(1.0 - draws[move, 0])
        for index in range(count):
            moved[index, 1] = schedule.starts[moved[index, 0]]
            change += remove_job(problem, schedule, moved[index, 0])
        if is_forced:
            change += add_job(problem, schedule, job, start)
        for index in range(is_forced, count if change < np.inf else 0):
            change += insert_job(problem, schedule, moved[index, 0])
        if change >= 0:
            undo_move(problem, schedule, moved, count)
