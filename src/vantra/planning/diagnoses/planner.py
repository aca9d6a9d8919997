"""Plans the next round of a diagnosis: at most one job per sender, placed greedily where it holds least."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import islice

import numpy as np
from msgspec.structs import replace

from vantra.diagnosis.assessment import PushRequest
from vantra.diagnosis.directions import compute_values
from vantra.fleet.topology import Topology
from vantra.leasing.rules import iterate_free_indexes
from vantra.planning.diagnoses.groups import JobGroup, group_jobs, list_recorded_resources
from vantra.planning.diagnoses.jobs import Job, size_job
from vantra.planning.rounds.demand import RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.protocol.rounds import EXPLICIT_PROBE_INDEX, Experiment, Hold, HoldRole, Pulse, RoundPlan

ROUND_LENGTH_CAPS = 3  # A round lasts at most this many times the longest hold.
MAX_PLAIN_VOID_FRACTION = 0.05
# Sustained pushes share holds only if they start together, so they wait until this fraction of senders has
# one. Under faults, some senders' short pulses take until the deadline, so half is enough.
MIN_SUSTAINED_FRACTION = 0.9
# Faults void a push in proportion to its length. Beyond this fraction, sustained pushes shrink accordingly.
MAX_SUSTAINED_VOID_FRACTION = 0.2
MIN_SUSTAINED_CAP_FRACTION = 0.25

ScheduledJob = tuple[int, int | None, Job]  # With the start and the concurrency index.


class _Schedule:
    """Times are cells from the start of the round. A set of cells is a bit mask."""

    def __init__(
        self, topology: Topology, fleet: FleetArrays, demand: RoundDemand, blocked_locks: frozenset[str]
    ) -> None:
        self._topology = topology
        self._blocked_locks = blocked_locks
        self._held_limit = fleet.held_limit
        self._caps = dict(zip(fleet.loop_ids, demand.cap_cells.tolist(), strict=True))
        self._length = int(max(min(demand.window_cells, ROUND_LENGTH_CAPS * demand.cap_cells.max()), 0))
        self._margin = math.ceil((fleet.margin_seconds + fleet.phase_seconds).max() / fleet.cell_seconds)
        self._held_counts = np.zeros(self._length + self._margin, int)
        self._pushed_cells: dict[str | int, int] = defaultdict(int)  # By lock or concurrency index.
        self._recorded_cells: dict[str, int] = defaultdict(int)  # By resource.
        self.holds: dict[str, tuple[int, int]] = {}
        self.jobs: list[ScheduledJob] = []

    def add_group(self, group: JobGroup) -> None:
        """Leave `group` for a later round if it would hold more here than on its own."""
        topology, length = self._topology, max(group.hold_lengths.values())
        indexes = islice(iterate_free_indexes(topology.settings, self._blocked_locks), len(self.jobs) + 1)
        index = min(indexes, key=self._pushed_cells.__getitem__, default=None)
        concurrency_claims: list[str | int] = [] if index is None else [index]
        busy_cells, mask = 0, (1 << length) - 1
        for lock in (*group.locks, *group.resources, *concurrency_claims):
            busy_cells |= self._pushed_cells[lock]
        for lock in group.locks:
            busy_cells |= self._recorded_cells[lock]
        starts = {0, *(cell + 1 for cell in range(busy_cells.bit_length()) if busy_cells >> cell & 3 == 1)}
        for loop_id, hold_length in group.hold_lengths.items():
            starts.update(x for edge in self.holds.get(loop_id, ()) for x in (edge - hold_length, edge))
        if self._held_limit < len(self._caps):
            starts.update((np.flatnonzero(np.diff(self._held_counts) < 0) + 1).tolist())
        costs = [
            (self._count_added_cells(group, start), start)
            for start in starts
            if 0 <= start <= self._length - length and not busy_cells & mask << start
        ]
        for cost, start in sorted(costs):
            if cost <= group.held_cells and self._extend_holds(group, start):
                for job in group.jobs:
                    cells = (1 << job.length) - 1 << start
                    for lock in (*topology.list_locks(job.sender), *concurrency_claims):
                        self._pushed_cells[lock] |= cells
                    for resource in list_recorded_resources(topology, job):
                        self._recorded_cells[resource] |= cells
                    self.jobs.append((start, index, job))
                return

    def _merge_hold(self, loop_id: str, start: int, end: int) -> tuple[int, int]:
        first, last = self.holds.get(loop_id, (start, end))
        return min(first, start), max(last, end)

    def _count_added_cells(self, group: JobGroup, start: int) -> float:
        count = 0
        for loop_id, length in group.hold_lengths.items():
            first, last = self._merge_hold(loop_id, start, start + length)
            if last - first > self._caps[loop_id]:
                return math.inf
            old_first, old_last = self.holds.get(loop_id, (0, 0))
            count += last - first - (old_last - old_first)
        return count

    def _extend_holds(self, group: JobGroup, start: int) -> bool:
        """Return False, and change nothing, if too many loops would hold at once."""
        holds = {x: self._merge_hold(x, start, start + length) for x, length in group.hold_lengths.items()}
        counts = self._held_counts.copy()
        for loop_id, (first, last) in holds.items():
            counts[first : last + self._margin] += 1
            if old := self.holds.get(loop_id):
                counts[old[0] : old[1] + self._margin] -= 1
        if counts.max() > self._held_limit:
            return False
        self._held_counts = counts
        self.holds |= holds
        return True


def _split_jobs(jobs: list[ScheduledJob], void_fraction: float) -> list[ScheduledJob]:
    """A fault voids a whole experiment. While that is frequent, short pulses are separate experiments."""
    if void_fraction <= MAX_PLAIN_VOID_FRACTION:
        return jobs
    return [
        (start, concurrency_index, part)
        for start, concurrency_index, job in jobs
        for part in (
            [job]
            if job.is_sustained
            else [job._replace(pushes=[x], edges=[y]) for x, y in zip(job.pushes, job.edges, strict=True)]
        )
    ]


class DiagnosisPlanner:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._fleet = FleetArrays(topology)

    def plan_round(
        self, request: RoundRequest, push_requests: Mapping[str, Sequence[PushRequest]]
    ) -> RoundPlan | None:
        """Serve the first feasible of each sender's `push_requests`. Return None if there is none."""
        fleet, rng = self._fleet, np.random.default_rng(request.seed)
        demand, jobs = RoundDemand(fleet, replace(request, demands={})), []
        cap_fraction = max(
            MAX_SUSTAINED_VOID_FRACTION / max(request.void_fraction, MAX_SUSTAINED_VOID_FRACTION),
            MIN_SUSTAINED_CAP_FRACTION,
        )
        for sender, alternatives in push_requests.items():
            amplitude = request.constraints.get(sender, LoopConstraint()).amplitude
            for alternative in alternatives:
                allowed = [push for push in alternative.pushes if all(abs(x) <= amplitude for _, x in push)]
                pulse_limit = int(demand.pulse_limits[fleet.loop_indexes[sender]])
                if job := size_job(
                    fleet,
                    sender,
                    alternative._replace(
                        pushes=allowed, cap_fraction=min(alternative.cap_fraction, cap_fraction)
                    ),
                    demand.cap_cells,
                    pulse_limit,
                    rng,
                ):
                    jobs.append(job)
                    break
        schedule = _Schedule(self._topology, fleet, demand, request.blocked_resources)
        min_fraction = MIN_SUSTAINED_FRACTION if request.void_fraction <= MAX_PLAIN_VOID_FRACTION else 0.5
        for is_sustained in (False, True):
            selected_jobs = [job for job in jobs if job.is_sustained == is_sustained]
            if not (schedule.jobs and len(selected_jobs) < min_fraction * len(jobs)):
                for group in group_jobs(self._topology, selected_jobs, fleet.held_limit):
                    schedule.add_group(group)
        return self._build_plan(request, demand, schedule) if schedule.jobs else None

    def _build_plan(self, request: RoundRequest, demand: RoundDemand, schedule: _Schedule) -> RoundPlan:
        fleet, cell_seconds = self._fleet, self._fleet.cell_seconds
        origin = max(
            math.ceil(demand.ready_at[fleet.loop_indexes[loop_id]] - first * cell_seconds)
            for loop_id, (first, _) in schedule.holds.items()
        )
        experiments: list[Experiment] = []
        recordings: dict[str, dict[str, dict[str, tuple[str, ...]]]] = defaultdict(dict)
        required_loops: dict[str, set[str]] = defaultdict(set)
        for start, concurrency_index, job in _split_jobs(schedule.jobs, request.void_fraction):
            times = (origin + cell_seconds * (start + np.array(job.edges, float))).tolist()
            experiment = Experiment(
                f"{request.round_id}-{len(experiments)}",
                job.sender,
                tuple(Pulse(rise, fall, EXPLICIT_PROBE_INDEX) for rise, fall in times),
                max(abs(position) for push in job.pushes for _, position in push),
                concurrency_index=concurrency_index,
                push_values=tuple(compute_values(self._topology.loops[job.sender], x) for x in job.pushes),
                is_sustained=job.is_sustained,
            )
            experiments.append(experiment)
            for target in job.targets:
                neighbors = tuple(x for x in target.neighbors if x in job.loops)
                recordings[target.receiver].setdefault(experiment.id, {})[target.channel.id] = neighbors
                required_loops[target.receiver].update(neighbors, [job.sender])
        holds = tuple(
            Hold(
                loop_id,
                origin + first * cell_seconds - float(fleet.phase_seconds[fleet.loop_indexes[loop_id]]),
                origin + last * cell_seconds,
                required_loops=tuple(sorted(required_loops[loop_id])),
                recordings=recordings.get(loop_id),
            )
            for loop_id, (first, last) in sorted(schedule.holds.items())
        )
        sender_ids, seconds = {x.sender for x in experiments}, defaultdict[str, float](float)
        for hold in holds:
            role = HoldRole.SENDER if hold.loop in sender_ids else HoldRole.NOISY_NEIGHBOR
            seconds[HoldRole.RECEIVER if hold.recordings else role] += hold.end - hold.start
        return RoundPlan(
            request.round_id,
            request.sweep_id,
            min(hold.start for hold in holds),
            max(hold.end for hold in holds),
            holds,
            tuple(sorted(experiments, key=lambda experiment: experiment.start)),
            {"diagnosis": dict(seconds)},
        )
