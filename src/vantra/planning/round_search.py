"""Search for a cheap schedule."""

import numpy as np

from vantra.planning.round_schedule import Problem, Schedule, create_schedule, insert_jobs


def search_schedule(problem: Problem, rng: np.random.Generator) -> Schedule:
    """Insert the jobs greedily, the most urgent first."""
    schedule = create_schedule(problem)
    jobs = rng.permutation(np.flatnonzero(problem.standalone_costs))
    insert_jobs(problem, schedule, jobs[np.argsort(-problem.delay_costs[jobs], kind="stable")])
    return schedule
