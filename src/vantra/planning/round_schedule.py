"""A schedule of jobs over the next rounds, and its cost: the total time that loops hold.

In each round a loop holds from its first job to its last, so jobs that share participants should
be adjacent or simultaneous. This is the talent scheduling problem with exclusive resources.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray
from vantra.planning.round_arrays import IntArray, RaggedArray

UNSCHEDULED = -1
NO_HOLD = 1 << 30
# Mean time between the tuner's last trial boundary and the planned start of a hold, in cells.
HOLD_OVERHEAD = 0.5
# The other moves reinsert one job at its best free position.
FORCED_MOVE_FRACTION = 0.85


class Problem(NamedTuple):
    # By job. A job with a standalone cost of 0 has no participants and is never scheduled.
    lengths: IntArray
    earliest_starts: IntArray
    ready_starts: IntArray  # The earliest start in round 0, when some participants still rest.
    latest_starts: IntArray
    standalone_costs: FloatArray
    delay_costs: FloatArray
    locks: RaggedArray
    lock_lengths: IntArray  # By entry of `locks`: the job's length plus a neutral reference window.
    quiet_resources: RaggedArray
    quiet_costs: NDArray[np.float32]
    participants: RaggedArray
    # By entry of `participants`.
    participant_jobs: IntArray
    befores: IntArray
    afters: IntArray
    # By loop.
    participations: RaggedArray
    cap_cells: IntArray
    lock_count: int
    horizon: int
    round_count: int
    held_limit: int
    push_limit: int


class Schedule(NamedTuple):
    rounds: IntArray  # By job.
    starts: IntArray
    holds: NDArray[np.int32]  # By loop and round: (start, end).
    held_counts: IntArray  # By round.
    push_counts: NDArray[np.int32]  # By round and cell.
    owners: NDArray[np.int32]  # By lock, round and cell: the job, or UNSCHEDULED.
    # By lock, round, row and cell. Rows 0 and 1: the quiet costs of the jobs that run and that start
    # in the cell. Rows 2 and 3: whether a job that pushes on the lock runs and starts there.
    exposures: NDArray[np.float32]
    scratch: NDArray[np.float32]


def create_schedule(problem: Problem) -> Schedule:
    job_count, round_count = len(problem.lengths), problem.round_count
    cell_count = problem.horizon + int(problem.lock_lengths.max())
    shape = (problem.lock_count, round_count, cell_count)
    return Schedule(
        np.full(job_count, UNSCHEDULED),
        np.zeros(job_count, np.int64),
        np.full((len(problem.cap_cells), round_count, 2), (NO_HOLD, 0), np.int32),
        np.zeros(round_count, np.int64),
        np.zeros(shape[1:], np.int32),
        np.full(shape, UNSCHEDULED, np.int32),
        np.zeros(
            (problem.lock_count * bool(len(problem.quiet_costs)), round_count, 4, cell_count), np.float32
        ),
        np.zeros((4, cell_count + 1), np.float32),
    )


@compile_kernel
def compute_collision_costs(
    problem: Problem, schedule: Schedule, job: int, round_index: int, first: int, last: int
) -> None:
    """Set `scratch[0, first:last + 1]` to the cost of the windows on mixed channels that each start loses."""
    scratch, quiet, length = schedule.scratch, problem.quiet_resources, problem.lengths[job]
    # Row 0 first gets the cost of the jobs that run in a cell, and row 3 of those that start there.
    for cell in range(first, last + length):
        scratch[0, cell] = scratch[3, cell] = 0.0
    if not len(problem.quiet_costs):
        return
    for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
        lock = problem.locks.values[entry]
        for cell in range(first, last + length):
            scratch[0, cell] += schedule.exposures[lock, round_index, 0, cell]
            scratch[3, cell] += schedule.exposures[lock, round_index, 1, cell]
    for entry in range(quiet.offsets[job], quiet.offsets[job + 1]):
        resource, cost = quiet.values[entry], problem.quiet_costs[entry]
        for cell in range(first, last + length):
            scratch[0, cell] += cost * schedule.exposures[resource, round_index, 2, cell]
            scratch[3, cell] += cost * schedule.exposures[resource, round_index, 3, cell]
    later_cost = 0.0
    for cell in range(last + length - 1, first, -1):
        later_cost += scratch[3, cell] - (scratch[3, cell + length - 1] if cell <= last else 0.0)
        scratch[0, cell - 1] += later_cost


@compile_kernel
def mark_job(problem: Problem, schedule: Schedule, job: int, change: int) -> float:
    """Occupy (`change` 1) or free (-1) the job's cells. Return its cost apart from holds."""
    round_index, start = schedule.rounds[job], schedule.starts[job]
    if round_index == UNSCHEDULED:
        return float(problem.standalone_costs[job] + problem.delay_costs[job] * problem.round_count)
    end, quiet, exposures = start + problem.lengths[job], problem.quiet_resources, schedule.exposures
    for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
        lock = problem.locks.values[entry]
        for cell in range(start, start + problem.lock_lengths[entry]):
            schedule.owners[lock, round_index, cell] = job if change > 0 else UNSCHEDULED
        if len(exposures):
            exposures[lock, round_index, 3, start] += change
            for cell in range(start, end):
                exposures[lock, round_index, 2, cell] += change
    for entry in range(quiet.offsets[job], quiet.offsets[job + 1]):
        exposures[quiet.values[entry], round_index, 1, start] += change * problem.quiet_costs[entry]
        for cell in range(start, end):
            exposures[quiet.values[entry], round_index, 0, cell] += change * problem.quiet_costs[entry]
    for cell in range(start, end):
        schedule.push_counts[round_index, cell] += change
    compute_collision_costs(problem, schedule, job, round_index, start, start)
    return float(
        problem.delay_costs[job] * (round_index + start / problem.horizon) + schedule.scratch[0, start]
    )


@compile_kernel
def set_hold(schedule: Schedule, loop: int, round_index: int, start: int, end: int) -> float:
    """Replace a loop's hold and return the change in cost."""
    old_start, old_end = schedule.holds[loop, round_index, 0], schedule.holds[loop, round_index, 1]
    schedule.holds[loop, round_index, 0], schedule.holds[loop, round_index, 1] = start, end
    count_change = int(start != NO_HOLD) - int(old_start != NO_HOLD)
    schedule.held_counts[round_index] += count_change
    return float(max(end - start, 0) - max(old_end - old_start, 0) + HOLD_OVERHEAD * count_change)


@compile_kernel
def add_job(problem: Problem, schedule: Schedule, job: int, round_index: int, start: int) -> float:
    """Add a job whose locks are free. Return the change in cost, infinite if it breaks a limit."""
    schedule.rounds[job], schedule.starts[job] = round_index, start
    cost = mark_job(problem, schedule, job, np.int64(1))
    if round_index == UNSCHEDULED:
        return cost
    for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
        loop = problem.participants.values[entry]
        first = min(schedule.holds[loop, round_index, 0], start - problem.befores[entry])
        last = max(schedule.holds[loop, round_index, 1], start + problem.afters[entry])
        if first != schedule.holds[loop, round_index, 0] or last != schedule.holds[loop, round_index, 1]:
            cost += set_hold(schedule, loop, round_index, first, last)
            if last - first > problem.cap_cells[loop]:
                cost = np.inf
    for cell in range(start, start + problem.lengths[job]):
        if schedule.push_counts[round_index, cell] > problem.push_limit:
            cost = np.inf
    is_rested = round_index > 0 or start >= problem.ready_starts[job]
    return cost if is_rested and schedule.held_counts[round_index] <= problem.held_limit else np.inf


@compile_kernel
def remove_job(problem: Problem, schedule: Schedule, job: int) -> float:
    """Remove a job and return the change in cost."""
    cost = -mark_job(problem, schedule, job, np.int64(-1))
    round_index, start = schedule.rounds[job], schedule.starts[job]
    schedule.rounds[job] = UNSCHEDULED
    if round_index == UNSCHEDULED:
        return cost
    for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
        loop = problem.participants.values[entry]
        if (
            schedule.holds[loop, round_index, 0] < start - problem.befores[entry]
            and schedule.holds[loop, round_index, 1] > start + problem.afters[entry]
        ):
            continue
        first, last = NO_HOLD, 0
        for index in range(problem.participations.offsets[loop], problem.participations.offsets[loop + 1]):
            other_entry = problem.participations.values[index]
            other = problem.participant_jobs[other_entry]
            if schedule.rounds[other] == round_index:
                first = min(first, schedule.starts[other] - problem.befores[other_entry])
                last = max(last, schedule.starts[other] + problem.afters[other_entry])
        cost += set_hold(schedule, loop, round_index, np.int64(first), np.int64(last))
    return cost


@compile_kernel
def insert_job(problem: Problem, schedule: Schedule, job: int) -> float:
    """Add a job at its cheapest feasible position and return the change in cost."""
    length, scratch = problem.lengths[job], schedule.scratch
    best_round, best_start = np.int64(UNSCHEDULED), np.int64(0)
    best_cost = mark_job(problem, schedule, job, np.int64(1))
    for round_index in range(problem.round_count):
        low = problem.earliest_starts[job] if round_index else problem.ready_starts[job]
        high = problem.latest_starts[job]
        if low > high:
            continue
        # scratch[1, cell] becomes 1 if the job can start there.
        free_count = 0
        for cell in range(high + length - 1, low - 1, -1):
            free_count = free_count + 1 if schedule.push_counts[round_index, cell] < problem.push_limit else 0
            scratch[1, cell] = free_count >= length
        first_free, last_free = low, high
        for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + 1]):
            lock, lock_length = problem.locks.values[entry], problem.lock_lengths[entry]
            cells = range(last_free + lock_length - 1, first_free - 1, -1)
            free_count, first_free, last_free = 0, NO_HOLD, -1
            for cell in cells:
                free_count = free_count + 1 if schedule.owners[lock, round_index, cell] < 0 else 0
                if free_count < lock_length:
                    scratch[1, cell] = 0
                elif scratch[1, cell]:
                    first_free, last_free = cell, max(last_free, cell)
        if last_free < 0:
            continue

        # The hold cost is convex and piecewise linear in the start; scratch[2] has its slope changes.
        low, high = first_free, last_free
        for cell in range(first_free, last_free + 1):
            scratch[2, cell] = 0.0
        slope = problem.delay_costs[job] / problem.horizon
        cost = problem.delay_costs[job] * round_index + slope * first_free
        held_count = schedule.held_counts[round_index]
        for entry in range(problem.participants.offsets[job], problem.participants.offsets[job + 1]):
            loop, before, after = (
                problem.participants.values[entry],
                problem.befores[entry],
                problem.afters[entry],
            )
            first, last = schedule.holds[loop, round_index, 0], schedule.holds[loop, round_index, 1]
            if first == NO_HOLD:
                cost += before + after + HOLD_OVERHEAD
                held_count += 1
                continue
            low = max(low, last - problem.cap_cells[loop] + before)
            high = min(high, first + problem.cap_cells[loop] - after)
            cost += max(first + before - first_free, 0) + max(first_free + after - last, 0)
            slope -= 1
            scratch[2, min(max(first + before, first_free), last_free)] += 1
            scratch[2, min(max(last - after, first_free), last_free)] += 1
        if held_count > problem.held_limit or low > high:
            continue
        compute_collision_costs(problem, schedule, job, round_index, low, high)
        for start in range(first_free, high + 1):
            if start >= low and scratch[1, start] and cost + scratch[0, start] < best_cost:
                best_cost, best_round, best_start = cost + scratch[0, start], round_index, start
            slope += scratch[2, start]
            cost += slope
    return add_job(problem, schedule, job, best_round, best_start)


@compile_kernel
def insert_jobs(problem: Problem, schedule: Schedule, jobs: IntArray) -> None:
    for job in jobs:
        insert_job(problem, schedule, job)


@compile_kernel
def choose_position(problem: Problem, schedule: Schedule, job: int, draws: FloatArray) -> tuple[int, int]:
    """Return a random round and start at, before or after a job with which `job` shares a participant."""
    offsets = problem.participants.offsets
    loop = problem.participants.values[offsets[job] + int(draws[1] * (offsets[job + 1] - offsets[job]))]
    offsets = problem.participations.offsets
    entry = problem.participations.values[offsets[loop] + int(draws[2] * (offsets[loop + 1] - offsets[loop]))]
    other = problem.participant_jobs[entry]
    lock_entry = problem.locks.offsets[job] + int(draws[3] * 64) % (
        problem.locks.offsets[job + 1] - problem.locks.offsets[job]
    )
    start = schedule.starts[other]
    if draws[3] < 0.25:
        start -= problem.lock_lengths[lock_entry]
    elif draws[3] < 0.5:
        start += problem.lengths[other]
    return schedule.rounds[other], min(max(start, problem.earliest_starts[job]), problem.latest_starts[job])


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

    `draws` has four uniform numbers per move, and `moved` is space for (job, round, start) rows.
    """
    for move in range(len(jobs)):
        job = jobs[move]
        round_index, start = choose_position(problem, schedule, job, draws[move])
        moved[0, 0], count = job, 1
        is_forced = round_index != UNSCHEDULED and draws[move, 3] < FORCED_MOVE_FRACTION
        for entry in range(problem.locks.offsets[job], problem.locks.offsets[job + is_forced]):
            for cell in range(start, start + problem.lock_lengths[entry]):
                owner = schedule.owners[problem.locks.values[entry], round_index, cell]
                is_new = owner >= 0 and count < len(moved)
                for index in range(count):
                    is_new &= moved[index, 0] != owner
                if is_new:
                    moved[count, 0], count = owner, count + 1
        if count == len(moved):
            continue
        change = temperature * problem.standalone_costs[job] * np.log(1.0 - draws[move, 0])
        for index in range(count):
            other = moved[index, 0]
            moved[index, 1], moved[index, 2] = schedule.rounds[other], schedule.starts[other]
            change += remove_job(problem, schedule, other)
        if is_forced:
            change += add_job(problem, schedule, job, round_index, start)
        added_count = int(is_forced)
        while added_count < count and change < 0:  # An insertion never lowers the cost.
            change += insert_job(problem, schedule, moved[added_count, 0])
            added_count += 1
        if change >= 0:
            for index in range(added_count):
                remove_job(problem, schedule, moved[index, 0])
            for index in range(count):
                add_job(problem, schedule, moved[index, 0], moved[index, 1], moved[index, 2])
