"""Sizes and their errors, and what a verdict or an open pair states about its evidence."""

import pytest

from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from tests.detection.test_clearance import Hold, build_channel
from vantra.experiment.lag import Lag
from vantra.simulation.ideal_sweep import IdealSweep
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


def test_slow_part_of_a_response_is_sized_with_longer_pushes():
    pairs = ["ab", "cd", "ef"]
    parts = [
        build_coupling(x, gain, side="high", time_constant_seconds=seconds)
        for x in pairs
        for gain, seconds in ((20, 0), (60, 300))
    ]
    verdicts = IdealSweep(build_scenario("abcdef", parts), 0).run_rounds()
    effects = sorted((verdicts[tuple(x)].effects[0] for x in pairs), key=lambda x: x.effect)
    assert effects[1].effect == pytest.approx(80, rel=0.25)
    assert effects[1].longest_push_seconds >= 150


def test_verdicts_state_the_times_and_the_longest_pulses_of_their_pushes():
    sweep, pulses = IdealSweep(build_scenario("abc", [build_coupling("ba", 8)]), 0), []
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
