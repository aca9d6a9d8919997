"""The schedule distribution of an interleaved pass, shared by the planner and the detector.

A pass has equal slots. Its experiments take one each, uniformly at random, and the rest are shams. Given the
slots of all other experiments, that of one experiment is uniform on its candidates: itself and the shams.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from vantra.protocol.rounds import Experiment, Pulse, SlotDesign


def draw_slots(
    experiments: Sequence[Experiment], design: SlotDesign, rng: np.random.Generator
) -> list[Experiment]:
    """Return `experiments`, which have one pulse each, with that pulse in a random slot of `design`."""
    slots = rng.permutation(design.slot_count).tolist()
    design = replace(design, sham_slots=tuple(sorted(slots[len(experiments) :])))
    starts = (design.start + slot * design.slot_seconds for slot in slots)
    return [
        replace(
            x, pulses=(Pulse(start, start + design.pulse_seconds, x.pulses[0].probe_index),), slots=design
        )
        for x, start in zip(experiments, starts, strict=False)
    ]


def recover_slot(design: SlotDesign, pulse: Pulse) -> int:
    return round((pulse.start - design.start) / design.slot_seconds)
