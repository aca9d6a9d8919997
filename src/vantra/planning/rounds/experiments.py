"""Turn scheduled jobs into timed experiments, and draw their trains."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from vantra.experiment.trains import draw_pulses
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


def build_experiments(
    fleet: FleetArrays,
    request: RoundRequest,
    jobs: Jobs,
    experiment_ids: Mapping[int, list[str]],
    starts: IntArray,
    origin: float,
    rng: np.random.Generator,
) -> tuple[Experiment, ...]:
    """Return the experiments by start time. `starts` are the jobs' cells, counted from `origin`."""
    cell_seconds, selected = fleet.cell_seconds, np.array(list(experiment_ids))
    free_cells = [0] * min(fleet.settings.max_concurrent_pushes or 0, len(selected))
    experiments = []
    columns = (selected, starts[selected], rng.integers(2, size=len(selected)), *(c[selected] for c in jobs))
    for job, cell, rotation, *shape in np.column_stack(columns).tolist():
        sender, probe_mask, lead, width, gap, pulse_count, cell_count, length, part_count = shape
        probes = [probe for probe in range(probe_mask.bit_length()) if probe_mask >> probe & 1]
        concurrency_index = free_cells.index(min(free_cells)) if free_cells else None
        if concurrency_index is not None:
            free_cells[concurrency_index] = cell + length
        loop_id = fleet.loop_ids[sender]
        amplitude = request.constraints.get(loop_id, LoopConstraint()).amplitude
        offsets = [index * (width + gap) * cell_seconds for index in range(pulse_count // part_count)]
        for part, experiment_id in enumerate(experiment_ids[job]):
            start = origin + (cell + part * length // part_count + lead) * cell_seconds
            train = TrainDesign(start, width * cell_seconds, cell_count, probes[0]) if cell_count else None
            if train:
                pulses = draw_pulses(train, rng)
            else:
                pulses = tuple(
                    Pulse(start + offset, start + offset + width * cell_seconds, probes[index % len(probes)])
                    for index, offset in enumerate(offsets, rotation)
                )
            experiments.append(
                Experiment(experiment_id, loop_id, pulses, amplitude, train, concurrency_index)
            )
    return tuple(sorted(experiments, key=lambda experiment: experiment.start))


def _shift_experiment(experiment: Experiment, seconds: float) -> Experiment:
    return replace(
        experiment,
        pulses=tuple(Pulse(p.start + seconds, p.end + seconds, p.probe_index) for p in experiment.pulses),
        train=experiment.train and replace(experiment.train, start=experiment.train.start + seconds),
    )


def shift_round(plan: RoundPlan, seconds: float) -> RoundPlan:
    """Return `plan` delayed by `seconds`."""
    holds = tuple(replace(hold, start=hold.start + seconds, end=hold.end + seconds) for hold in plan.holds)
    experiments = tuple(_shift_experiment(experiment, seconds) for experiment in plan.experiments)
    return replace(
        plan, start=plan.start + seconds, end=plan.end + seconds, holds=holds, experiments=experiments
    )
