"""Write the rules' results to the tests. A test stays cleared only if no rule requests a measurement."""

from collections.abc import Mapping, Sequence

import numpy as np

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, PairEvidence, RawResponse, Table
from vantra.detection.model.looks import BoolArray
from vantra.detection.rules.clearing import MIN_DEFICIT_FRACTION
from vantra.detection.rules.interface import Bound, MeasurementRequest, RuleResult
from vantra.detection.rules.screening import compute_first_deficit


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


def _open_tests(channel: ChannelState, selection: slice | BoolArray) -> None:
    deficit = MIN_DEFICIT_FRACTION * compute_first_deficit(1 - channel.settings.detection_probability)
    channel.tests["cleared"][selection] = 0
    channel.tests["deficit"][selection] = np.maximum(channel.tests["deficit"][selection], deficit)


def _write_request(
    channel: ChannelState, index: int, request: MeasurementRequest, pair: PairEvidence
) -> None:
    test = channel.tests[index : index + 1]
    if request.is_deferred and test["deficit"]:
        return
    test[["rule_id", "push_seconds", "width_seconds"]] = request[:3]
    if not request.is_deferred:
        _open_tests(channel, slice(index, index + 1))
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
        _open_tests(channel, is_deferred)
        is_waiting[tests["sender"][is_deferred]] = True
    return is_waiting
