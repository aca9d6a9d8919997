"""Search for a cheap schedule: greedy insertion, then simulated annealing."""

import numpy as np

from vantra.planning.round_schedule import Problem, Schedule, anneal_schedule, create_schedule, insert_jobs

# Effort is counted in moves, not seconds, so that a plan is reproducible from its seed.
MOVES_PER_JOB = 4
MAX_MOVE_COUNT = 12_000
# Relative to the moved job's standalone cost.
INITIAL_TEMPERATURE = 0.05
MAX_DISPLACED_JOBS = 3


def search_schedule(problem: Problem, rng: np.random.Generator) -> Schedule:
    schedule = create_schedule(problem)
    jobs = rng.permutation(np.flatnonzero(problem.standalone_costs))
    insert_jobs(problem, schedule, jobs[np.argsort(-problem.delay_costs[jobs], kind="stable")])
    moved = np.zeros((MAX_DISPLACED_JOBS + 2, 3), np.int64)
    pass_count = min(MOVES_PER_JOB, MAX_MOVE_COUNT // len(jobs))
    for temperature in np.linspace(0.0, INITIAL_TEMPERATURE, pass_count)[::-1]:
        anneal_schedule(problem, schedule, np.sort(jobs), rng.random((len(jobs), 4)), temperature, moved)
    return schedule
