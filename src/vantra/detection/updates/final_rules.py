"""Apply the rules that are evaluated only when nothing else keeps a pair open."""

from collections.abc import Mapping

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.ledger import Ledger
from vantra.detection.rules import saturation
from vantra.detection.rules.interface import MeasurementRequest, Undecidable
from vantra.detection.updates.combination import open_tests
from vantra.protocol.verdicts import UndecidedReason


def _write_requests(channel: ChannelState, sender: int, requests: Mapping[int, MeasurementRequest]) -> bool:
    """`requests` are by probe. Return whether one has opened a test, which has no visible response."""
    tests = channel.tests
    rows = np.flatnonzero((tests["sender"] == sender) & (tests["score"] <= VISIBLE_SCORE))
    rows = rows[np.isin(tests["probe"][rows], list(requests))]
    for row in rows.tolist():
        request = requests[int(tests["probe"][row])]
        tests["rule_id"][row] = request.rule_id
        tests["width_seconds"][row] = max(tests["width_seconds"][row], request.width_seconds)
    open_tests(channel, rows)
    return bool(len(rows))


def check_saturation(ledger: Ledger, is_cleared: BoolArray) -> tuple[BoolArray, dict[int, UndecidedReason]]:
    """Mark the senders of `is_cleared` that may have met a saturated channel. Name the undecidable ones."""
    is_waiting, reasons = np.zeros(len(is_cleared), bool), {}
    for channel in ledger.channels if is_cleared.any() else ():
        senders = (ledger.mark_senders(channel, is_cleared[channel.tests["sender"]])).nonzero()[0].tolist()
        for sender, result in (
            saturation.evaluate_rule(channel.copy_state(), senders).items() if senders else ()
        ):
            if isinstance(result, Undecidable):
                is_waiting[sender], reasons[sender] = True, result.reason
            else:
                probes = (x for x, factor in enumerate(channel.list_probe_factors(sender)) if factor == 1)
                is_waiting[sender] |= _write_requests(channel, sender, dict.fromkeys(probes, result))
    return is_waiting, reasons
