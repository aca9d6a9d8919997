"""Discard evidence that was pooled while a strong neighbor explored, before it was known to be strong.

Without lag, exploration is white noise that shows in the residuals. A lag smooths it into slow changes,
which pass for responses to other senders and inflate the noise unit.
"""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from vantra.detection import noise, screening, sensor
from vantra.detection.evidence import INITIAL_LAG_ERROR, ChannelModel, NoiseModel
from vantra.detection.exposure import STRONG_EFFECT
from vantra.detection.lag_model import get_coupling_lag
from vantra.detection.ledger import Ledger
from vantra.experiment.lag import FloatArray
from vantra.protocol.rounds import Hold


def _compute_strong_effect(model: ChannelModel) -> float:
    return STRONG_EFFECT * sensor.compute_unit_lower_bound(model)


def find_quiet_interval(
    ledger: Ledger, channel: int, effects: FloatArray, holds: Mapping[str, Hold]
) -> tuple[float, float]:
    """Return the interval in which all senders with strong `effects` hold. It may be empty."""
    model, start, end = ledger.evidence.channels[channel], -math.inf, math.inf
    if model.has_strong_neighbor:
        for sender in np.flatnonzero(effects > _compute_strong_effect(model)).tolist():
            hold = holds.get(ledger.evidence.pairs[sender].sender)
            start, end = (max(start, hold.start), min(end, hold.end)) if hold else (math.inf, end)
    return start, end


def restart_exposed_tests(
    ledger: Ledger, channel: int, was_unscreened: NDArray[np.bool_], holds: Mapping[str, Hold]
) -> list[int]:
    """Record which senders in `was_unscreened` explored, and restart screening once such a sender is strong.

    Returns the sender indexes of the restarted tests. Suspects keep their evidence.
    """
    tests, model, pairs = ledger.tests, ledger.evidence.channels[channel], ledger.evidence.pairs
    if not get_coupling_lag(model).effective_seconds:
        return []
    mask, margin = 1 << channel, ledger.trial_seconds / 2
    start, end = holds[ledger.loop.id].start + margin, holds[ledger.loop.id].end - margin
    for sender in np.flatnonzero(was_unscreened).tolist():
        hold = holds.get(pairs[sender].sender)
        if hold is None or hold.start > start or hold.end < end:
            pairs[sender].exposed_channels |= mask
    if not noise.is_calibrated(model.noise):
        return []
    is_channel = tests["channel"] == channel
    is_suspect = is_channel & screening.find_suspects(tests, ledger.min_effects)
    senders = tests["sender"][is_suspect & (np.abs(tests["effect"]) > _compute_strong_effect(model))]
    model.has_strong_neighbor |= bool(len(senders))
    if not any(pairs[sender].exposed_channels & mask for sender in senders.tolist()):
        return []
    for pair in pairs:
        pair.exposed_channels &= ~mask
    model.noise, model.cleared_min_effect, model.lag_mismatch_counts = NoiseModel(), 0.0, {}
    if not model.is_lag_verified:  # The end of the exploration passes for the end of a delay.
        model.measured_lag = model.observed_lag_bound = model.neighbor_lag = None
        model.lag_error = INITIAL_LAG_ERROR
    return screening.restart_tests(tests, is_channel & ~is_suspect & ~np.isin(tests["sender"], senders))
