"""Search for a cheap schedule."""

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.planning.round_arrays import IntArray
from vantra.planning.round_schedule import Problem, Schedule, create_schedule, insert_job


@compile_kernel
def insert_jobs(problem: Problem, schedule: Schedule, jobs: IntArray) -> None:
    for job in jobs:
        insert_job(problem, schedule, job)


def search_schedule(problem: Problem, rng: np.random.Generator) -> Schedule:
    """Insert the jobs greedily, the most urgent first."""
    schedule = create_schedule(problem)
    jobs = rng.permutation(np.flatnonzero(problem.standalone_costs))
    insert_jobs(problem, schedule, jobs[np.argsort(-problem.delay_costs[jobs], kind="stable")])
    return schedule
