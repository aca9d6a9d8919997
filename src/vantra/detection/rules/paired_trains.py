"""Select the responses whose trains alternate between two opposite probes.

A relay with hysteresis, a valve with backlash or a full tank keeps its level at neutral. A train of one probe
then shows at most one rise and no fall, which confirms nothing.
"""

import math

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import CERTAIN_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, RawResponse
from vantra.detection.model.raw_views import HORIZON_TRIALS, RawSize, RawView
from vantra.detection.rules.interface import MeasurementRequest
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import PAIRED_PROBES

# A level lasts if it takes this long to fall, because a cell of a train then starts before it has returned.
LASTING_TRIALS = 3 * HORIZON_TRIALS
RELATIVE_ERROR = 0.2  # Of a lasting level, whose change depends on where the previous push has left it.


def _find_opposite_probe(channel: ChannelState, sender: int, probe: int) -> int | None:
    are_full = channel.list_probe_factors(sender)[: len(PAIRED_PROBES)] == (1.0, 1.0)
    return sum(PAIRED_PROBES) - probe if are_full and probe in PAIRED_PROBES else None


def _find_confirmed_response(channel: ChannelState, sender: int, probe: int) -> RawResponse | None:
    """Return the probe's paired response, or the reverse of the opposite probe's lasting step.

    Neutral does not end such a step, so its falls in the paired trains are this probe's effect.
    """
    responses = channel.model.neighbors.get(sender, Neighbor()).raw_responses
    paired = {x: y for x, y in responses.items() if y.is_paired}
    if probe in paired or (opposite := _find_opposite_probe(channel, sender, probe)) not in paired:
        return paired.get(probe)
    step = paired[opposite]
    if step.view.whitening < 1 or step.view.time_constant > HORIZON_TRIALS * channel.trial_seconds:
        return None
    return replace(step, effect=-step.effect, size=replace(step.size, effect=-step.size.effect))


def request_latch_train(channel: ChannelState, test: int, is_confirmed: bool) -> MeasurementRequest | None:
    """Request a paired train if the model shows a lasting level that the opposite probe may move back.

    After the confirmation, the response stays as it is, because the model cannot size the paired trains.
    """
    tests, horizon = channel.tests, HORIZON_TRIALS * channel.trial_seconds
    sender, probe, effect, _, score = tests[test].item()[:5]
    request = MeasurementRequest(RuleId.RAW_READINGS, 0.0, horizon, overrides_model=True)
    if is_confirmed:
        response = _find_confirmed_response(channel, sender, probe)
        return request._replace(response=response) if response else None
    neighbor = channel.model.neighbors.get(sender, Neighbor())
    shape = None if tests["is_variance"][test] or probe in neighbor.spreads else neighbor.shapes.get(probe)
    if not (
        shape and score > CERTAIN_SCORE and shape.fall.total_seconds > LASTING_TRIALS * channel.trial_seconds
    ):
        return None
    opposites = tests[
        (tests["sender"] == sender) & (tests["probe"] == _find_opposite_probe(channel, sender, probe))
    ]
    signs = np.sign(opposites["effect"] * effect) * (opposites["score"] > CERTAIN_SCORE)
    # The opposite probe shows nothing until it follows this one, so every second attempt finds out.
    is_untried = shape.fall.total_seconds > channel.max_hold_seconds and not tests["failure_count"][test] % 2
    if not len(signs) or signs[0] >= is_untried:
        return None
    # If the clearer opposite response returns at neutral, this level is probably its late release.
    other = neighbor.shapes.get(int(opposites["probe"][0])) if opposites["score"][0] > score else None
    if other and other.fall.total_seconds <= LASTING_TRIALS * channel.trial_seconds:
        return None
    effect *= -math.expm1(-horizon / (shape.rise.time_constant or 1e-9))
    view = RawView(math.inf, 1.0, shape.rise.time_constant, shape.rise.delay)
    size = RawSize(effect, RELATIVE_ERROR * abs(effect), horizon + view.delay)
    return request._replace(response=RawResponse(view, effect, size.error, size, is_paired=True))


def pair_response(channel: ChannelState, test: int, response: RawResponse) -> RawResponse:
    """Pair the trains of a level that lasts, or whose trains have failed. The opposite probe must differ."""
    sender, probe, failure_count = channel.tests[["sender", "probe", "failure_count"]][test].item()
    known = channel.model.neighbors.get(sender, Neighbor()).raw_responses
    opposite = _find_opposite_probe(channel, sender, probe)
    if opposite is None or (opposite in known and known[opposite].effect * response.effect > 0):
        return response
    view = response.view
    is_lasting = view.time_constant > LASTING_TRIALS * channel.trial_seconds
    was_needed = probe in known and (known[probe].is_paired or failure_count > 0)
    return replace(response, is_paired=is_lasting or was_needed)
