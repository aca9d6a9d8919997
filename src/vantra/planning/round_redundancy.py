"""Spread a round's work over more tokens, so that it progresses although most experiments are voided."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from vantra.experiment.trains import draw_pulses
from vantra.planning.round_demand import RoundDemand
from vantra.planning.round_fleet import FleetArrays
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan, TrainDesign

# A longer train tests a weak effect, which screening pulses may clear instead. Only a train can confirm it.
MAX_UNSPLIT_TRIALS = 28


def shift_experiment(experiment: Experiment, seconds: float) -> Experiment:
    return replace(
        experiment,
        pulses=tuple(Pulse(p.start + seconds, p.end + seconds, p.probe_index) for p in experiment.pulses),
        train=experiment.train and replace(experiment.train, start=experiment.train.start + seconds),
    )


def add_redundancy(
    plan: RoundPlan, fleet: FleetArrays, demand: RoundDemand, latest_end: float, rng: np.random.Generator
) -> RoundPlan:
    """Repeat `plan` within its holds as often as the limits allow, and split some of its long trains."""
    period = plan.end - plan.start
    extra_count = _count_repetitions(plan, fleet, demand, latest_end)
    first_index = 1 + max(int(experiment.id.rpartition("-")[2]) for experiment in plan.experiments)
    new_ids = (f"{plan.id}-{index}" for index in itertools.count(first_index))
    experiments: list[Experiment] = []
    train_ids: dict[str, list[str]] = {experiment.id: [] for experiment in plan.experiments}
    for repetition, original in itertools.product(range(1 + extra_count), plan.experiments):
        experiment = replace(shift_experiment(original, repetition * period), id=next(new_ids))
        if (train := experiment.train) is None:
            experiments.append(experiment)
        elif _should_split(train, fleet, rng):
            experiments += _split_train(experiment, train, demand, fleet, new_ids)
        else:
            experiments.append(replace(experiment, pulses=draw_pulses(train, rng)))
            train_ids[original.id].append(experiment.id)
    holds = tuple(
        replace(
            hold,
            end=hold.end + extra_count * period,
            confirmations=tuple(new_id for old_id in hold.confirmations for new_id in train_ids[old_id]),
        )
        for hold in plan.holds
    )
    experiments.sort(key=lambda experiment: experiment.start)
    return replace(plan, end=plan.end + extra_count * period, holds=holds, experiments=tuple(experiments))


def _count_repetitions(plan: RoundPlan, fleet: FleetArrays, demand: RoundDemand, latest_end: float) -> int:
    """Return how many further copies of `plan` fit in every cap, budget and pulse limit."""
    cap_seconds = dict(zip(fleet.loop_ids, (demand.cap_cells * fleet.cell_seconds).tolist(), strict=True))
    pulse_limits = dict(zip(fleet.loop_ids, demand.pulse_limits.tolist(), strict=True))
    spare_seconds = min(latest_end - plan.end, *(cap_seconds[h.loop] - (h.end - h.start) for h in plan.holds))
    # The largest possible count, so that the holds do not depend on the draw.
    pulse_counts: Counter[str] = Counter()
    for experiment in plan.experiments:
        train = experiment.train
        pulse_counts[experiment.sender] += train.cell_count // 2 if train else len(experiment.pulses)
    copy_count: int = min(pulse_limits[sender] // count for sender, count in pulse_counts.items())
    return max(0, min(math.floor(spare_seconds / (plan.end - plan.start)), copy_count - 1))


def _should_split(train: TrainDesign, fleet: FleetArrays, rng: np.random.Generator) -> bool:
    """The longer a train, the less likely it is to complete, so the less often it is kept."""
    trials = train.cell_count * train.cell_seconds / fleet.settings.trial_seconds
    return bool(rng.random() > (MAX_UNSPLIT_TRIALS / trials) ** 2)


def _split_train(
    experiment: Experiment,
    train: TrainDesign,
    demand: RoundDemand,
    fleet: FleetArrays,
    new_ids: Iterator[str],
) -> Iterator[Experiment]:
    """Yield single screening pulses, with neutral phases of the same length, in the time of `train`."""
    channels = demand.requests.channels[demand.requests.senders == fleet.loop_ids.index(experiment.sender)]
    width_cells = math.ceil(demand.channels["pulse_seconds"][channels].max() / train.cell_seconds)
    width_cells = min(width_cells, train.cell_count // 2)
    for cell in range(width_cells // 2, train.cell_count - width_cells + 1, 2 * width_cells):
        start = train.start + cell * train.cell_seconds
        pulses = (Pulse(start, start + width_cells * train.cell_seconds, train.probe_index),)
        yield replace(experiment, id=next(new_ids), pulses=pulses, train=None)
