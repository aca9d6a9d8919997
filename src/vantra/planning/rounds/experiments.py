"""Turn scheduled jobs into timed experiments, and draw their trains."""

from collections.abc import Mapping
from itertools import islice

import numpy as np
from msgspec.structs import replace

from vantra.experiment.trains import PAIRED_PROBES, draw_pulses
from vantra.leasing.rules import iterate_free_indexes
from vantra.planning.rounds.arrays import IntArray
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import Jobs
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.rounds.schedule import UNSCHEDULED
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan, TrainDesign


def assign_experiment_ids(round_id: int, jobs: Jobs, starts: IntArray) -> dict[int, list[str]]:
    """Return the ids of each scheduled job's experiments, with the jobs in order of their `starts`."""
    selected = np.flatnonzero(starts != UNSCHEDULED)
    selected = selected[np.argsort(starts[selected], kind="stable")]
    return {
        job: [f"{round_id}-{job + part * len(starts)}" for part in range(part_count)]
        for job, part_count in zip(selected.tolist(), jobs.part_counts[selected].tolist(), strict=True)
    }


def _build_pulses(
    blocks: list[list[int]], start: float, cell_seconds: float, rng: np.random.Generator
) -> tuple[tuple[Pulse, ...], TrainDesign | None]:
    """Each of `blocks` is a length, followed by a row of `Blocks`."""
    pulses = []
    for length, probe, width, pulse_count, cell_count, gap, is_paired in blocks:
        seconds = width * cell_seconds
        if cell_count:
            train = TrainDesign(start, seconds, cell_count, probe)
            if is_paired:
                train = replace(
                    train, opposite_probe_index=sum(PAIRED_PROBES) - probe, gap_seconds=gap * cell_seconds
                )
            return draw_pulses(train, rng), train
        pulses += [
            Pulse(start + x * seconds, start + (x + 1) * seconds, probe) for x in range(0, 2 * pulse_count, 2)
        ]
        start += length * cell_seconds
    return tuple(pulses), None


def build_experiments(
    fleet: FleetArrays,
    request: RoundRequest,
    jobs: Jobs,
    experiment_ids: Mapping[int, list[str]],
    starts: IntArray,
    origin: float,
    rng: np.random.Generator,
    aligned_loops: Mapping[int, tuple[str, ...]],
) -> tuple[Experiment, ...]:
    """Return the experiments by start time. `starts` are the jobs' cells, counted from `origin`."""
    cell_seconds, selected = fleet.cell_seconds, np.array(list(experiment_ids))
    free_indexes = iterate_free_indexes(fleet.settings, request.blocked_resources)
    free_cells = dict.fromkeys(islice(free_indexes, len(selected)), 0)  # By concurrency index.
    experiments, leader_indexes = [], dict[int, int | None]()  # The slots of a pass share an index.
    blocks: dict[int, list[list[int]]] = {job: [] for job in experiment_ids}
    table = np.column_stack([jobs.block_jobs, jobs.blocks.lengths, *jobs.blocks])
    for job, *block in table[
        (starts[jobs.block_jobs] != UNSCHEDULED) & (jobs.blocks.pulse_counts > 0)
    ].tolist():
        blocks[job].append(block)
    shapes = (x[selected] for x in (starts, jobs.senders, jobs.lead_cells, jobs.lengths, jobs.part_counts))
    for job, cell, sender, lead, length, part_count in np.column_stack([selected, *shapes]).tolist():
        concurrency_index = min(free_cells, key=free_cells.__getitem__, default=None)
        concurrency_index = leader_indexes.setdefault(jobs.leaders[job], concurrency_index)
        if concurrency_index is not None:
            free_cells[concurrency_index] = cell + length
        loop_id = fleet.loop_ids[sender]
        amplitude = request.constraints.get(loop_id, LoopConstraint()).amplitude
        for part, experiment_id in enumerate(experiment_ids[job]):
            start = origin + (cell + part * length // part_count + lead) * cell_seconds
            pulses, train = _build_pulses(blocks[job], start, cell_seconds, rng)
            experiment = Experiment(experiment_id, loop_id, pulses, amplitude, train, concurrency_index)
            experiments.append(replace(experiment, aligned_loops=aligned_loops.get(job, ())))
    return tuple(sorted(experiments, key=lambda experiment: experiment.start))


def _shift_experiment(experiment: Experiment, seconds: float) -> Experiment:
    return replace(
        experiment,
        pulses=tuple(Pulse(p.start + seconds, p.end + seconds, p.probe_index) for p in experiment.pulses),
        train=experiment.train and replace(experiment.train, start=experiment.train.start + seconds),
        slots=experiment.slots and replace(experiment.slots, start=experiment.slots.start + seconds),
    )


def shift_round(plan: RoundPlan, seconds: float) -> RoundPlan:
    """Return `plan` delayed by `seconds`."""
    holds = tuple(replace(hold, start=hold.start + seconds, end=hold.end + seconds) for hold in plan.holds)
    experiments = tuple(_shift_experiment(experiment, seconds) for experiment in plan.experiments)
    return replace(
        plan, start=plan.start + seconds, end=plan.end + seconds, holds=holds, experiments=experiments
    )
