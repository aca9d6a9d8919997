"""Name the rule that requests the next look at each open test."""

import math
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE
from vantra.detection.evidence import Table
from vantra.detection.ledger import Ledger
from vantra.detection.washout_lengths import mark_masked_tests
from vantra.experiment.rule_ids import RuleId


def _list_masked_tests(ledger: Ledger, index: int, senders: set[int]) -> set[tuple[int, int]]:
    """Return the sender and the probe of each test that waits for a look after a washout."""
    tests = ledger.channels[index].tests
    return {
        key
        for sender in senders
        if (washout := ledger.pairs[sender].washouts.get(index)) and washout.is_requested
        for key in tests[["sender", "probe"]][mark_masked_tests(ledger, index, sender)].tolist()
    }


def list_rule_ids(ledger: Ledger, index: int, tests: Table, is_coupled: NDArray[np.bool_]) -> list[RuleId]:
    """Return the cause of the next look at each of `tests`, which are open on the channel at `index`.

    `is_coupled` marks the senders that are confirmed or suspects.
    """
    channel, rule_ids = ledger.channels[index], []
    masked_tests = _list_masked_tests(ledger, index, set(tests["sender"].tolist()))
    rows = tests[["sender", "probe", "error", "score", "rule_id"]].tolist()
    for sender, probe, error, score, rule_id in rows:
        neighbor = channel.model.neighbors.get(sender)
        if (channel.model.id, probe) in ledger.pairs[sender].remeasured_tests:
            rule_ids.append(RuleId.RELEASE)
        elif error == math.inf:
            rule_ids.append(RuleId.FIRST_LOOK)
        elif (sender, probe) in masked_tests:
            rule_ids.append(RuleId.RELEASE)
        elif neighbor and probe in neighbor.unfinished_probes:
            rule_ids.append(RuleId.SHAPE)
        elif not channel.is_calibrated:
            rule_ids.append(RuleId.CALIBRATION)
        elif is_coupled[sender]:
            rule_ids.append(RuleId.FURTHER_EFFECTS)
        elif score > VISIBLE_SCORE:
            rule_ids.append(RuleId.VISIBLE_RESPONSE)
        else:
            rule_ids.append(RuleId(rule_id or RuleId.DELAY))  # Without one, a new lag policy has reopened it.
    return rule_ids


def list_open_rules(ledger: Ledger, is_selected: NDArray[np.bool_]) -> defaultdict[int, set[RuleId]]:
    """Return, by selected sender, the rules that keep its pair from a verdict."""
    rules: defaultdict[int, set[RuleId]] = defaultdict(set)
    is_coupled = np.zeros(len(ledger.pairs), bool)
    for channel in ledger.channels:
        is_coupled |= ledger.mark_senders(channel, channel.tests["is_suspect"]) & is_selected
    for sender in is_coupled.nonzero()[0].tolist():
        rules[sender].add(RuleId.CONFIRMATION)
    for index, channel in enumerate(ledger.channels):
        tests = channel.tests[
            channel.mark_uncleared(channel.planned_ranges)
            & (is_selected & ~is_coupled)[channel.tests["sender"]]
        ]
        for sender, rule_id in zip(
            tests["sender"].tolist(), list_rule_ids(ledger, index, tests, is_coupled), strict=True
        ):
            rules[sender].add(rule_id)
    return rules
