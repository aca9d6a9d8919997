"""Responses whose size depends on when a push is read: they cycle, reverse, or start after a step test."""

import pytest

from benchmarks.infrastructure.__main__ import run_in_virtual_time
from tests.detection.physical_plants import STEP_SECONDS, build_sweep
from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.experiment.lag import Lag


class CircuitBreaker:
    """From 20 s after the start of a high push, it drops the reading by 90 for 45 s of every 70 s."""

    pushed_seconds = 0.0

    def advance(self, sender, receiver, time, rng):
        self.pushed_seconds = (self.pushed_seconds + STEP_SECONDS) * (sender > 0.9)
        return rng.gauss(100 + 20 * receiver - 90 * (self.pushed_seconds % 70 > 20), 0.2)


def test_response_that_cycles_during_a_push_has_its_mean_size():
    for seed in range(5):
        verdict = build_sweep(CircuitBreaker(), seed).run_rounds(40)["a", "b"]
        [effect] = (x for x in verdict.effects if (x.probe_index, x.moment) == (0, "mean"))
        assert effect.effect == pytest.approx(-58, abs=24), seed  # Single readings are 0 or -90.


def test_error_includes_the_slow_part_that_no_push_has_reached():
    channel, hold = build_channel(), Hold(width=5)
    response = 1000 * hold.compute_response() - 3000 * hold.compute_response(Lag(600.0))
    hold.is_cleared(channel, response + hold.draw_noise(0))
    hold.is_cleared(channel, response + hold.draw_noise(1), is_confirmed=True)
    effect, error = channel.tests[["effect", "error"]][0].item()
    assert effect == pytest.approx(-2000, rel=0.25) and error > 0.2 * abs(effect)


def test_rejected_response_is_not_extrapolated_to_an_opposite_effect():
    """Its peak is 1.5, and the low push has no steady effect."""
    verdicts, _ = run_in_virtual_time("supply_temperature", 2, should_diagnose=False)
    [verdict] = (x for x in verdicts if x["coupled"])
    assert all((-1 if x["probe_index"] else 1) * x["effect"] > -3 for x in verdict["effects"])


def test_step_tests_leave_a_response_that_starts_after_them():
    responses = [Response("ab", -30, side=x, delay=20, knee=0.0, saturation=1.0) for x in (1, -1)]
    for seed in range(3):
        effects = ResponseSweep("ab", responses, seed).run_to_deadline()["ab"].effects
        assert [x.effect for x in effects] == pytest.approx([-30, -30], rel=0.15), seed
