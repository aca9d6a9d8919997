"""Handle a response that changes its sign during a sweep.

The looks of both signs would pool to a size that neither has, and could hide the harm. The older ones are
therefore discarded, for all of the sender's probes, and the verdict lists their effect too if it was harmful.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import HARMFUL_SIGNS, ChannelState
from vantra.detection.evidence import LOOK_DTYPE, Neighbor, PairEvidence, Table
from vantra.detection.model.look_assessment import LookAssessment
from vantra.detection.model.regression import SegmentFit
from vantra.protocol.verdicts import Effect


def _discard_looks(channel: ChannelState, sender: int, last_start: float) -> None:
    """Invalidate the looks at `sender` in the segments up to the one that begins at `last_start`."""
    for segment in channel.model.segments:
        looks = np.frombuffer(bytearray(segment.looks), LOOK_DTYPE)
        looks["is_valid"] &= (looks["sender"] != sender) | (segment.start > last_start)
        segment.looks = looks.tobytes()
    neighbor = channel.model.neighbors.get(sender, Neighbor())
    neighbor.lag, neighbor.shapes, neighbor.spreads, neighbor.means = None, {}, {}, {}
    neighbor.curves, neighbor.previous_effects, neighbor.must_hold = {}, {}, True


def discard_reversed_looks(
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    tests: Table,
    assessments: Mapping[int, LookAssessment],
    pairs: Sequence[PairEvidence],
) -> bool:
    """`assessments` are by the index in `tests`. Return whether any look is discarded."""
    reversals = {test: x.reversed_look for test, x in assessments.items() if x.reversed_look}
    for test, look in reversals.items():
        (sender, probe), model = tests[["sender", "probe"]][test].item(), channel.model
        pair = pairs[sender]
        _discard_looks(channel, sender, fits[look.fit_index].segment.start)
        pair.observed_responses = [x for x in pair.observed_responses if x.channel != model.id]
        if HARMFUL_SIGNS[channel.configuration.goal] * look.effect > 0:
            effect = Effect(model.id, probe, float(look.effect), float(look.error), model.baseline)
            effect = replace(effect, horizon_seconds=channel.counter_horizon_seconds)
            others = (x for x in pair.reversed_harms if (x.channel, x.probe_index) != (model.id, probe))
            pair.reversed_harms = [*others, effect]
    return bool(reversals)
