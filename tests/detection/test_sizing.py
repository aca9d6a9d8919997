"""Sizes and their errors, and what a verdict or an open pair states about its evidence."""

import statistics

import pytest

from tests.detection.sweeps import MODEL, ChangingSweep, StrictSweep, build_coupling, build_scenario
from tests.detection.test_clearance import Hold, build_channel
from vantra.detection.confirmation.relayed_sizes import MAX_RELATIVE_ERROR
from vantra.detection.rules import duration
from vantra.experiment.lag import Lag
from vantra.simulation.scoring import exceeds_rate


@pytest.mark.parametrize("lag", [Lag(0.0), Lag(30.0), Lag(60.0), Lag(45.0, 30.0), Lag(200.0)])
def test_size_is_within_two_errors_at_any_lag(lag):
    """The own lag is 30 s. A size under it is 0.7 of the truth at twice that."""
    hold, gain, outside_count = Hold(4), 8 * (1 + lag.time_constant / 60), 0
    for seed in range(60):
        channel = build_channel(Lag(30.0))
        hold.is_cleared(channel, gain * hold.compute_response(lag) + hold.draw_noise(seed), has_train=True)
        outside_count += abs(channel.tests["effect"][0] - gain) > 2 * channel.tests["error"][0]
        assert channel.tests["error"][0] < gain
    assert not exceeds_rate(outside_count, 60, 0.07)


def map_two_part_responses(fast_gain, slow_gain, seed, loop_ids="abcdef"):
    """Return the effects of three couplings whose slow parts have a time constant of 300 s."""
    pairs = ["ab", "cd", "ef"]
    parts = [
        build_coupling(x, gain, side="high", time_constant_seconds=seconds)
        for x in pairs
        for gain, seconds in ((fast_gain, 0), (slow_gain, 300))
    ]
    verdicts = StrictSweep(build_scenario(loop_ids, parts), seed).run_rounds()
    return [verdicts[tuple(x)].effects[0] for x in pairs]


def test_slow_part_of_a_response_is_sized_with_longer_pushes():
    effects = map_two_part_responses(20, 60, 0)
    assert [x.effect for x in effects] == pytest.approx([80] * 3, rel=0.25)
    assert all(x.longest_push_seconds >= 150 or x.effect_error < MAX_RELATIVE_ERROR * 80 for x in effects)
    assert statistics.median(x.longest_push_seconds for x in effects) >= 150


def test_slow_part_that_short_pushes_only_suggest_is_sized():
    effects = [x for seed in range(10) for x in map_two_part_responses(4, 12, seed)]
    assert not exceeds_rate(sum(abs(x.effect - 16) > 2 * x.effect_error for x in effects), 30, 0.07)
    assert statistics.median(x.effect_error for x in effects) < 16 * MAX_RELATIVE_ERROR


def test_slow_part_of_the_exploration_before_a_hold_does_not_bias_the_size():
    effects = [x for seed in range(6) for x in map_two_part_responses(100, 300, seed)]
    assert not exceeds_rate(sum(abs(x.effect - 400) > 2 * x.effect_error for x in effects), 18, 0.07)


@pytest.mark.parametrize(("slow_gain", "expected_sign"), [(-19, 1), (-60, -1)])
def test_opposite_slow_part_reverses_a_confirmed_sign_only_if_that_is_certain(slow_gain, expected_sign):
    effects = [x for seed in range(3) for x in map_two_part_responses(20, slow_gain, seed)]
    assert all(x.effect * expected_sign > 0 for x in effects)


@pytest.mark.parametrize("loop_ids", ["abcdef", "abcdefgh"])
def test_response_without_a_slow_part_rarely_gets_longer_pushes(loop_ids, monkeypatch):
    if len(loop_ids) - 1 <= duration.MAX_SENDER_COUNT:
        # The long pushes for the senders' uncoupled pairs would count toward `longest_push_seconds`.
        monkeypatch.setattr(duration, "evaluate_rule", lambda *_: {})
    effects = [x for seed in range(10) for x in map_two_part_responses(4, 0, seed, loop_ids)]
    assert not exceeds_rate(sum(x.longest_push_seconds > 150 for x in effects), 30, 0.05)


def test_verdicts_state_the_times_and_the_longest_pulses_of_their_pushes():
    sweep, pulses = StrictSweep(build_scenario("abc", [build_coupling("ba", 8)]), 0), []
    for plan in iter(sweep.plan_round, None):
        pulses += ((x.sender, pulse) for x in plan.experiments for pulse in x.pulses)
        sweep.analyze_holds(sweep.execute_round(plan))
    for verdict in sweep.run_rounds().values():
        own = [pulse for sender, pulse in pulses if sender == verdict.sender]
        assert verdict.evidence_spans and not verdict.is_provisional
        assert all(any(start <= x.start < end for x in own) for start, end in verdict.evidence_spans)
        widths = {verdict.longest_push_seconds, *(effect.longest_push_seconds for effect in verdict.effects)}
        assert widths <= {x.end - x.start for x in own}
        assert all(effect.min_effect == pytest.approx(2, rel=0.3) for effect in verdict.effects)


def test_open_pair_has_its_estimate_until_its_verdict():
    sweep = ChangingSweep(build_scenario("abc", [build_coupling("ba", 8, side="high")]), 0)
    assert sweep.run_until(lambda: getattr(sweep.states["a"].estimates.get("b"), "is_suspect", False))
    estimate = sweep.states["a"].estimates["b"]
    assert (estimate.channel, estimate.probe_index) == ("load", 0)
    assert abs(estimate.effect - 8) < 3 * estimate.effect_error < estimate.ruled_out_effect
    assert all(verdict.sender != "b" for verdict in sweep.states["a"].verdicts)
    sweep.run_rounds()
    assert not sweep.states["a"].estimates


def test_baseline_excludes_the_subtracted_exploration_of_a_strong_neighbor():
    couplings = [build_coupling(pair, gain) for pair, gain in (("ab", 3), ("cd", 30), ("ef", 3000))]
    for seed in range(12):
        verdicts = StrictSweep(build_scenario("abcdef", couplings, "xy"), seed).run_rounds()
        baselines = [verdicts[sender, "f"].baseline for sender in "abcd"]
        assert baselines == pytest.approx([MODEL.offset] * 4, abs=3)


def test_suspect_has_the_size_that_its_train_will_show_and_an_error_that_covers_its_slow_part():
    hold, channel = Hold(8), build_channel()
    response = 10 * hold.compute_response() + 30 * hold.compute_response(Lag(300.0))
    hold.is_cleared(channel, response + hold.draw_noise(0), has_train=True)
    effect, error = channel.tests[["effect", "error"]][0].item()
    assert effect < 20 and effect + 2 * error > 35


@pytest.mark.parametrize("gain", [25, 100])
def test_slow_response_that_has_failed_a_train_is_listed_with_its_steady_state(gain):
    """Within a step test of 300 s, a time constant of 450 s resembles a ramp."""

    class FailingSweep(StrictSweep):
        has_failed = False

        def list_applied_pulses(self, experiment):
            is_skipped, self.has_failed = not self.has_failed, self.has_failed or bool(experiment.design)
            return () if experiment.design and is_skipped else experiment.pulses

    scenario = build_scenario("ab", [build_coupling("ab", gain, side="high", time_constant_seconds=450)])
    effects = [FailingSweep(scenario, seed).run_rounds()["a", "b"].effects[0] for seed in range(6)]
    assert [x.horizon_seconds for x in effects] == [None] * 6
    assert [x.effect for x in effects] == pytest.approx([gain] * 6, rel=0.25)
