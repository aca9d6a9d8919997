"""Combine the rules' results, and write them to the tests. A test is cleared if no rule requests a look."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from vantra.detection.arrays import BoolArray, IndexArray
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, PairEvidence, RawResponse, Table
from vantra.detection.model.looks import History
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.rules import calibration, delay, event_rate, mean, recurrence, variance
from vantra.detection.rules.interface import (
    ALL_RANGES,
    MIN_DEFICIT,
    Bound,
    MeasuredTests,
    MeasurementRequest,
    RuleResult,
)
from vantra.protocol.verdicts import TimeSpan

# They read only the model's fit. The first that requests a look is named as its cause.
MODEL_RULES = (recurrence, mean, delay, variance, event_rate, calibration)


def apply_model_rules(
    channel: ChannelState, fit: MeasuredTests, history: History, tests: Table
) -> dict[int, tuple[TimeSpan, ...]]:
    """Write the decisions to `tests`, a copy of those of `history`. Return the required windows by test."""
    ranges, bounds, requests = [ALL_RANGES] * len(tests), [0.0] * len(tests), defaultdict(list)
    for rule in MODEL_RULES:
        for test, result in rule.evaluate_rule(fit, history).items():
            ranges[test] &= result.ranges
            bounds[test] += result.effect  # Only the mean rule states one.
            if isinstance(result, MeasurementRequest):
                requests[test].append(result)
    (deficits, delays, rule_ids), windows = np.zeros((3, len(tests))), {}
    for test, rows in requests.items():
        deficits[test], delays[test] = max(x.deficit for x in rows), max(x.delay for x in rows)
        rule_ids[test], has_other_look = rows[0].rule_id, any(x.deficit and not x.timed_look for x in rows)
        for look in (x.timed_look for x in rows if x.timed_look):
            if not (look.is_deferred and has_other_look):
                deficits[test], windows[test] = look.deficit, look.required_windows
    sizes = fit.measurement.sizes[:, 0]
    first_deficits = compute_first_deficit(1 - channel.settings.detection_probability)
    tests["deficit"] = deficits * first_deficits * (channel.min_effect / sizes) ** 2
    tests["bound"] = np.where(deficits > 0, bounds, np.minimum(bounds, sizes))
    tests["cleared"], tests["delay"], tests["rule_id"] = ranges, delays, rule_ids
    if channel.is_calibrated:
        tests["first_deflection"] = fit.exclusions.first_deflections
    return {test: x for test, x in windows.items() if x}


def _write_response(channel: ChannelState, test: Table, response: RawResponse) -> None:
    """Make `test`, a view of one row, a suspect with the estimate of `response` in place of the model's."""
    sender, probe = test[["sender", "probe"]].item()
    test["effect"], test["error"], test["score"] = response.effect, response.error, response.score
    test["is_suspect"], test["is_variance"] = True, False
    neighbor = channel.model.neighbors.setdefault(sender, Neighbor())
    neighbor.raw_responses = neighbor.raw_responses | {probe: response}
    # No curve subtracts its trials.
    neighbor.size, neighbor.must_hold = max(neighbor.size, abs(response.effect)), True
    neighbor.unfinished_probes = [x for x in neighbor.unfinished_probes if x != probe]


def open_tests(channel: ChannelState, selection: slice | BoolArray | IndexArray) -> None:
    """Withdraw the selected tests' clearances, and request at least the shortest look."""
    deficit = MIN_DEFICIT * compute_first_deficit(1 - channel.settings.detection_probability)
    channel.tests["cleared"][selection] = 0
    channel.tests["deficit"][selection] = np.maximum(channel.tests["deficit"][selection], deficit)


def replace_request(channel: ChannelState, index: int, request: MeasurementRequest) -> None:
    """Make `request` the only one of the test at `index`."""
    deficit = request.deficit * compute_first_deficit(1 - channel.settings.detection_probability)
    channel.tests[["cleared", "deficit", "delay"]][index] = request.ranges, deficit, request.delay


def _write_request(
    channel: ChannelState, index: int, request: MeasurementRequest, pair: PairEvidence
) -> None:
    test = channel.tests[index : index + 1]
    if request.is_deferred and test["deficit"]:
        return
    test[["rule_id", "push_seconds", "width_seconds"]] = request[:3]
    if not request.is_deferred:
        open_tests(channel, slice(index, index + 1))
    if request.overrides_model:
        test["is_suspect"], test["score"] = False, np.minimum(test["score"], VISIBLE_SCORE)
        # Looks that disagree under a wrong model do not show a dependence on the time of day.
        pair.required_windows.pop(channel.model.id, None)
        pair.window_expiries.pop(channel.model.id, None)
    if request.response:
        _write_response(channel, test, request.response)


def write_results(
    channel: ChannelState, results: Mapping[int, RuleResult], pairs: Sequence[PairEvidence]
) -> None:
    """`results` are by the index in `channel.tests`."""
    indexes, tests = list(results), channel.tests
    tests["push_seconds"][indexes] = tests["width_seconds"][indexes] = 0.0
    tests["raw_bound"][indexes] = [x.effect if isinstance(x, Bound) else 0.0 for x in results.values()]
    for (index, result), (sender, probe) in zip(
        results.items(), tests[["sender", "probe"]][indexes].tolist(), strict=True
    ):
        if (neighbor := channel.model.neighbors.get(sender)) and probe in neighbor.raw_responses:
            neighbor.raw_responses = {x: y for x, y in neighbor.raw_responses.items() if x != probe}
        if isinstance(result, MeasurementRequest):
            _write_request(channel, index, result, pairs[sender])


def open_deferred_tests(channels: Sequence[ChannelState], is_finished: BoolArray) -> BoolArray:
    """Let the deferred requests take effect for the senders that `is_finished` marks. Mark those with one."""
    is_waiting = np.zeros(len(is_finished), bool)
    for channel in channels:
        tests = channel.tests
        is_deferred = is_finished[tests["sender"]] & (tests["push_seconds"] + tests["width_seconds"] > 0)
        is_deferred &= tests["deficit"] == 0
        open_tests(channel, is_deferred)
        is_waiting[tests["sender"][is_deferred]] = True
    return is_waiting
