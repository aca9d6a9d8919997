"""Apply the rules that are evaluated only when nothing else keeps a pair open."""

from collections.abc import Mapping

import numpy as np

from vantra.detection.arrays import BoolArray, mark_members
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.ledger import Ledger
from vantra.detection.rules import duration, saturation
from vantra.detection.rules.interface import MeasurementRequest, Undecidable
from vantra.detection.updates.combination import open_tests
from vantra.protocol.verdicts import UndecidedReason

MAX_LONG_PUSH_COUNT = 4  # Experiments of a pair. The sender's limits may allow no long push.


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


def _count_senders(ledger: Ledger, channel: ChannelState) -> int:
    """Return the number of loops that can push `channel`, or a number that is too large for long pushes."""
    members = [
        ledger.topology.senders_by_resource[x]
        for x in ledger.loop.get_channel_resources(channel.configuration)
    ]
    largest_count = max(map(len, members), default=0) - 1
    if largest_count > duration.MAX_SENDER_COUNT:
        return largest_count
    return len({x for senders in members for x in senders} - {ledger.loop.id})


def request_long_pushes(ledger: Ledger, is_cleared: BoolArray) -> BoolArray:
    """Open the tests that lack a long push, of the senders that `is_cleared` marks. Mark those with one."""
    is_waiting = np.zeros(len(is_cleared), bool)
    for channel in ledger.channels:
        if (sender_count := _count_senders(ledger, channel)) > duration.MAX_SENDER_COUNT:
            continue
        tests = channel.tests
        for sender in ledger.mark_senders(channel, is_cleared[tests["sender"]]).nonzero()[0].tolist():
            pair = ledger.pairs[sender]
            limit = pair.long_push_limit or pair.experiment_count + MAX_LONG_PUSH_COUNT
            requests = duration.evaluate_rule(channel, pair, sender, sender_count)
            if pair.experiment_count < limit and _write_requests(channel, sender, requests):
                is_waiting[sender], pair.long_push_limit = True, limit
                pair.needs_long_looks |= not tests["raw_bound"].any()
        # A shorter pulse cannot refute what a long one has shown. Amid excursions, the raw readings decide.
        senders = [index for index, pair in enumerate(ledger.pairs) if pair.needs_long_looks]
        is_open = mark_members(tests["sender"], senders) & (tests["deficit"] > 0) & ~tests["is_suspect"]
        seconds = duration.compute_push_seconds(channel, sender_count)
        tests["width_seconds"][is_open] = np.maximum(tests["width_seconds"][is_open], seconds)
    return is_waiting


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
                is_waiting[sender] |= _write_requests(channel, sender, result)
    return is_waiting, reasons
