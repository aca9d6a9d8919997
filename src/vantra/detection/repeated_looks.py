"""Repeat a look within one hold if earlier ones have left its test open, so that it takes fewer rounds."""

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import LOOK_DTYPE, Table
from vantra.detection.ledger import Ledger
from vantra.experiment.rule_ids import RuleId

# These rules request one more look, because they cannot tell how many they need. Their evidence is in the
# edges of the pulses, so a wider pulse would not replace several.
STEPWISE_RULES = (RuleId.DELAY, RuleId.EVENT_RATE, RuleId.VARIANCE)
MAX_SINGLE_LOOK_COUNT = 1  # After the first look, most tests end with one more.
MAX_DOUBLING_COUNT = 3  # Eight first looks with their gaps fill a hold.


def _count_looks(channel: ChannelState, requests: Table) -> NDArray[np.int64]:
    looks = np.frombuffer(b"".join(x.looks for x in channel.model.segments), LOOK_DTYPE)
    is_own = (looks["sender"] == requests["sender"][:, None]) & (looks["probe"] == requests["probe"][:, None])
    return np.asarray((is_own & looks["is_valid"]).sum(axis=1))


def count_repeats(
    ledger: Ledger, channel: ChannelState, requests: Table, rule_ids: NDArray[np.uint8]
) -> NDArray[np.int64]:
    """Return the least pulse count of each of `requests`, or 0. Doubling wastes under half of the pulses."""
    repeats, rows = np.zeros(len(requests), np.int64), np.flatnonzero(mark_members(rule_ids, STEPWISE_RULES))
    # A look at a required time of day must fit its window.
    rows = rows[
        np.array([not ledger.pairs[x].required_windows for x in requests["sender"][rows].tolist()], bool)
    ]
    if len(rows):
        exponents = (_count_looks(channel, requests[rows]) - MAX_SINGLE_LOOK_COUNT).clip(
            0, MAX_DOUBLING_COUNT
        )
        repeats[rows] = 2**exponents * (exponents > 0)
    return repeats
