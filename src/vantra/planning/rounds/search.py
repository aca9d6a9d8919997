"""Search for a cheap schedule: greedy insertion, then simulated annealing."""

import numpy as np

from vantra.planning.rounds.arrays import IntArray, reduce_groups
from vantra.planning.rounds.schedule import (
    UNSCHEDULED,
    Problem,
    Schedule,
    anneal_schedule,
    create_schedule,
    insert_jobs,
)

# Effort is counted in moves, not seconds, so that a plan is reproducible from its seed.
MOVES_PER_JOB = 2000  # Per job that the greedy schedule has.
MAX_PASS_COUNT = 500
MAX_SCAN_COUNT = 500_000_000  # Participations that removals may have to visit.
MAX_MOVE_COUNT = 300_000
# Relative to the moved job's value.
INITIAL_TEMPERATURE = 0.1
MAX_DISPLACED_JOBS = 2


def _count_passes(problem: Problem, job_count: int, scheduled_count: int) -> int:
    """Return how often annealing tries to move each job. Mixed channels and crowded resources slow a move."""
    move_cost = 1 + len(problem.collision_costs) / len(problem.locks.values) / 4
    move_count = min(MOVES_PER_JOB * scheduled_count, MAX_MOVE_COUNT) / move_cost
    scan_count = int((np.diff(problem.participations.offsets) ** 2).sum())
    return min(int(move_count / job_count), MAX_SCAN_COUNT // scan_count, MAX_PASS_COUNT, 2 * job_count)


def search_schedule(problem: Problem, resources: IntArray, rng: np.random.Generator) -> Schedule:
    """Jobs with the same entry in `resources`, other than -1, share receivers and are inserted in turn."""
    schedule = create_schedule(problem)
    jobs = np.flatnonzero((problem.values > 0) & (problem.earliest_starts <= problem.latest_starts))
    by_urgency = rng.permutation(jobs)
    # Smith's rule. A long job for few receivers would otherwise block many short ones, above all on mixed
    # channels, where annealing does not displace it.
    rates = problem.delay_costs / np.maximum(problem.lengths, 1)
    shared = reduce_groups(np.maximum, resources, rates, np.zeros(problem.lock_count + 1))
    urgencies = np.where(resources < 0, rates, shared[resources])
    by_urgency = by_urgency[np.lexsort((-rates[by_urgency], resources[by_urgency], -urgencies[by_urgency]))]
    insert_jobs(problem, schedule, by_urgency)
    moved = np.zeros((MAX_DISPLACED_JOBS + 2, 2), np.int64)
    pass_count = _count_passes(problem, len(jobs), int((schedule.starts != UNSCHEDULED).sum()))
    for temperature in np.linspace(0.0, INITIAL_TEMPERATURE * min(1.0, pass_count / 50), pass_count)[::-1]:
        anneal_schedule(problem, schedule, jobs, rng.random((len(jobs), 4)), temperature, moved)
    insert_jobs(problem, schedule, by_urgency[schedule.starts[by_urgency] == UNSCHEDULED])
    return schedule
