"""What a confirmation's experiment drew, and what else it could have drawn."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.readings.phases import CompletedPush
from vantra.experiment.lag import FloatArray
from vantra.experiment.slots import recover_slot
from vantra.experiment.trains import recover_schedule
from vantra.protocol.rounds import SlotDesign, TrainDesign


class Draw(NamedTuple):
    """A cell is the interval between two `boundaries`. Only `schedule` and `alternatives` show the draw."""

    boundaries: FloatArray  # Service times.
    is_candidate: NDArray[np.bool_]  # By cell: some schedule pushes it.
    schedule: NDArray[np.bool_]  # By cell.
    alternatives: NDArray[np.bool_] | None = None  # All other schedules; None for those of a train.


def describe_draw(push: CompletedPush, design: TrainDesign | SlotDesign) -> Draw:
    boundaries, pulses = push.possible_edges.mean(axis=1), push.experiment.pulses
    if isinstance(design, TrainDesign):
        return Draw(boundaries, np.ones(design.cell_count, bool), recover_schedule(design, pulses))
    # The slots of other senders are no references, because a weak effect there would bias the rank.
    own_slot = recover_slot(design, pulses[0])
    slots = np.sort([own_slot, *design.sham_slots])
    schedules = np.eye(2 * len(slots) - 1, dtype=bool)[::2]
    return Draw(
        boundaries.reshape(-1, 2)[slots].ravel(),
        np.asarray(schedules.any(axis=0)),
        schedules[slots == own_slot][0],
        schedules[slots != own_slot],
    )
