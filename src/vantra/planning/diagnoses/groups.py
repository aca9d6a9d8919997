"""Groups the jobs that hold the same loops and can push at the same time."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Sequence

from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.jobs import Job


class JobGroup:
    """Jobs that start together. Durations are in cells."""

    def __init__(self, topology: Topology, job: Job) -> None:
        self.jobs = [job]
        self.hold_lengths = dict.fromkeys(job.loops, job.length)
        self.locks = set(topology.list_locks(job.sender))
        self.resources = list_recorded_resources(topology, job)

    @property
    def held_cells(self) -> int:
        return sum(self.hold_lengths.values())

    def can_merge(self, other: "JobGroup", held_limit: int) -> bool:
        return (
            self.locks.isdisjoint(other.locks | other.resources)
            and other.locks.isdisjoint(self.resources)
            and len(self.hold_lengths.keys() | other.hold_lengths.keys()) <= held_limit
        )

    def merge_group(self, other: "JobGroup") -> None:
        self.jobs += other.jobs
        self.hold_lengths |= {x: max(n, self.hold_lengths.get(x, 0)) for x, n in other.hold_lengths.items()}
        self.locks |= other.locks
        self.resources |= other.resources


def list_recorded_resources(topology: Topology, job: Job) -> set[str]:
    return {r for x in job.targets for r in topology.loops[x.receiver].get_channel_resources(x.channel)}


def group_jobs(topology: Topology, jobs: Sequence[Job], held_limit: int) -> list[JobGroup]:
    """Merge greedily, first the two jobs that share the most held time. Return the largest group first."""
    groups = {job.sender: JobGroup(topology, job) for job in jobs}
    jobs_by_loop, savings = defaultdict[str, list[Job]](list), Counter[tuple[str, str]]()
    for job in () if topology.settings.max_concurrent_pushes else jobs:
        for loop_id in job.loops:
            jobs_by_loop[loop_id].append(job)
    for sharing_jobs in jobs_by_loop.values():
        for first, second in itertools.combinations(sharing_jobs, 2):
            savings[first.sender, second.sender] += min(first.length, second.length)
    for senders, _ in savings.most_common():
        group, other = (groups[sender] for sender in senders)
        if group is not other and group.can_merge(other, held_limit):
            group.merge_group(other)
            groups |= dict.fromkeys((job.sender for job in other.jobs), group)
    return sorted(dict.fromkeys(groups.values()), key=lambda group: -group.held_cells)
