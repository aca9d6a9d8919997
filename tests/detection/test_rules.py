"""Each rule keeps a response open that all other rules would clear. `test_raw_readings` tests that rule."""

import numpy as np
import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from tests.detection.synthetic_channel import MIN_EFFECT, TRIAL, Hold, build_channel
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Washout, WashoutLooks
from vantra.detection.model.regression import SegmentFit
from vantra.detection.rules import (
    calibration,
    delay,
    duration,
    effort,
    event_rate,
    mean,
    raw_readings,
    recurrence,
    release,
    saturation,
    variance,
)
from vantra.detection.rules.interface import Bound, MeasurementRequest
from vantra.detection.updates.combination import MODEL_RULES
from vantra.experiment.lag import Lag
from vantra.experiment.rule_ids import RuleId
from vantra.protocol.verdicts import DAY_SECONDS, UndecidedReason


def clears_small_response():
    hold = Hold(width=8)
    return hold.is_cleared(build_channel(), 0.8 * MIN_EFFECT * hold.compute_response())


def clears_slow_response():
    hold, channel = Hold(width=4), build_channel()
    values = 14 * MIN_EFFECT * hold.compute_response(Lag(40 * TRIAL))
    return [hold.is_cleared(channel, values) for _ in range(2)][-1]


def clears_raised_spread():
    hold = Hold(width=150)
    return hold.is_cleared(
        build_channel(), 3.0 * np.resize([1, -1], len(hold.times)) * hold.compute_response()
    )


def clears_level_that_stays():
    hold = Hold(width=8)
    return hold.is_cleared(build_channel(), 12.0 * (hold.times > hold.edges[0, 0]))


def clears_coupling_outside_its_hours():
    sweep = ChangingSweep(build_scenario("ab", [build_coupling("ba", 8, active_hours=(0.0, 8.0))]), seed=0)
    assert sweep.run_rounds()["b", "a"].coupled
    sweep.time = 1.5 * DAY_SECONDS
    sweep.start_retest("a", ["b"])
    return not sweep.run_rounds()["b", "a"].coupled


def clears_without_noise_unit():
    hold, channel = Hold(width=8, reference=6), build_channel()
    channel.model.noise.difference_count = 0
    return hold.is_cleared(channel, 0.3 * hold.draw_noise(0))


def clears_late_release():
    response = Response("ab", 12, release=50, knee=0.3, saturation=0.3)
    verdict = ResponseSweep("ab", [response], seed=0).run_rounds(12).get(("a", "b"))
    return bool(verdict and not verdict.coupled)


@pytest.mark.parametrize(
    ("rule", "clears_response"),
    [
        (mean, clears_small_response),
        (delay, clears_slow_response),
        (variance, clears_raised_spread),
        (event_rate, clears_level_that_stays),
        (recurrence, clears_coupling_outside_its_hours),
        (calibration, clears_without_noise_unit),
        (release, clears_late_release),
    ],
)
def test_response_is_cleared_only_without_its_rule(rule, clears_response, monkeypatch):
    assert not clears_response()
    for final_rule in (duration, saturation):  # Their further looks can find the same responses by chance.
        monkeypatch.setattr(final_rule, "evaluate_rule", lambda *_: {})
    assert not clears_response()
    monkeypatch.setattr(rule, "evaluate_rule", lambda *_: {})
    assert clears_response()


@pytest.mark.parametrize(("size", "expected"), [(7.0, True), (12.0, False)])
def test_one_spike_in_a_long_pulse_needs_another_look_only_if_it_is_large(size, expected):
    hold = Hold(width=8)
    values = size * (np.arange(len(hold.times)) == hold.times.searchsorted(hold.edges[0].mean()))
    assert hold.is_cleared(build_channel(), values) == expected


def test_two_small_spikes_in_a_pulse_need_another_look():
    hold = Hold(width=8)
    values = np.zeros(len(hold.times))
    values[hold.times.searchsorted(hold.edges[0, 0]) + np.array([1, 4])] = 7.0
    assert not hold.is_cleared(build_channel(), values)


@pytest.mark.parametrize("has_rule", [True, False])
def test_pair_that_no_look_decides_ends_only_through_the_effort_rule(has_rule, monkeypatch):
    monkeypatch.setattr(effort, "MAX_EXPERIMENT_COUNT", 3)
    monkeypatch.setattr(variance, "evaluate_rule", lambda *_: {0: MeasurementRequest(RuleId.VARIANCE)})
    if not has_rule:
        monkeypatch.setattr(effort, "evaluate_rule", lambda *_: {})
    sweep = ResponseSweep("ab", [], seed=0)
    sweep.run_rounds(10)
    assert sweep.states["b"].undecided == ({"a": UndecidedReason.INCONCLUSIVE} if has_rule else {})


def test_release_rule_accepts_looks_that_were_stored_without_their_washout_length():
    washout = Washout(looks={0: WashoutLooks(count=1)})
    assert isinstance(release.evaluate_rule(build_channel(), washout, 0)[0], Bound)


def test_no_rule_changes_its_arguments(monkeypatch):
    called_rules = set()

    def wrap_rule(rule):
        evaluate_rule = rule.evaluate_rule

        def compare_arguments(*arguments):
            before = describe_arguments(arguments)
            results = evaluate_rule(*arguments)
            assert describe_arguments(arguments) == before, rule.__name__
            called_rules.add(rule)
            return results

        monkeypatch.setattr(rule, "evaluate_rule", compare_arguments)

    for rule in (rules := {*MODEL_RULES, release, raw_readings, effort, duration, saturation}):
        wrap_rule(rule)
    response = Response("ab", 12, release=20, outlier_rate=0.3, outlier_size=50)
    assert ResponseSweep("abc", [response], seed=0).run_rounds(20)
    assert called_rules == rules


def test_copy_for_a_rule_cannot_change_its_channel():
    channel, hold = build_channel(), Hold()
    hold.is_cleared(channel, 10 * hold.compute_response() + hold.draw_noise(0))
    expected, other = describe_arguments(channel), channel.copy_state()
    other.model.noise.unit = other.model.sensor.quantum = other.model.neighbors[0].size = -1.0
    other.model.segments[0].looks = b""
    with pytest.raises(ValueError, match="read-only"):
        other.discard_segments()
    assert describe_arguments(channel) == expected


def describe_arguments(value):
    """Return a copy that compares by value."""
    if isinstance(value, np.ndarray):
        return value.tobytes()
    if isinstance(value, list | tuple):
        return [describe_arguments(x) for x in value]
    if isinstance(value, ChannelState):
        return describe_arguments([value.model, value.tests])
    if isinstance(value, SegmentFit):
        return describe_arguments(list(vars(value).values()))
    return repr(value)
