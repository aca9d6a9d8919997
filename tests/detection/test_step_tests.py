"""Step tests size the responses that the model misdescribes, and state those of a level as rates."""

import math

import pytest
from msgspec.structs import replace

from tests.detection.physical_plants import STEP_SECONDS, Tank, TapChanger, build_sweep
from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection import effect_review
from vantra.detection.effect_review import select_step_tests
from vantra.detection.evidence import Neighbor, RawResponse, decode_evidence
from vantra.detection.ledger import Ledger
from vantra.detection.model import step_tests
from vantra.detection.model.events import list_edges
from vantra.detection.model.probe_shape import ProbeShape
from vantra.detection.model.raw_views import RawSize, RawView
from vantra.experiment.lag import Lag
from vantra.protocol.verdicts import HOUR_SECONDS

SEEDS = range(3)


@pytest.mark.parametrize(("rate", "own_rate", "kind"), [(0.2, 0, None), (0.2, 0.3, None), (0.02, 0, "level")])
def test_effects_on_a_tank_are_rates(rate, own_rate, kind):
    for seed in SEEDS:
        verdict = build_sweep(Tank(rate, own_rate), seed, kind=kind).run_rounds(40)["a", "b"]
        assert {x.probe_index for x in verdict.effects} == {0, 1}, seed
        for effect in verdict.effects:
            expected = (1 if effect.probe_index else -1) * rate * HOUR_SECONDS
            error = effect.effect_error * HOUR_SECONDS / effect.horizon_seconds
            assert effect.rate_per_hour == pytest.approx(expected, rel=0.15, abs=3 * error), seed


@pytest.mark.parametrize(("own_rate", "kind"), [(0, "level"), (1.0, None)])
def test_clearance_on_a_declared_or_recognized_level_bounds_a_rate(own_rate, kind):
    sweep = build_sweep(Tank(0, own_rate), 0, kind=kind)
    verdict = sweep.run_rounds(40)["a", "b"]
    [bound], [model] = verdict.bounds, decode_evidence(sweep.states["b"]).channels
    assert not verdict.coupled and bound.lag_seconds >= bound.horizon_seconds == 150
    assert model.own_lag.is_integrating == bool(own_rate)


@pytest.mark.parametrize("seed", range(6))
def test_response_that_a_controller_rejects_has_the_sign_and_size_of_its_peak(seed):
    verdict = build_sweep(TapChanger(), seed).run_rounds(40)["a", "b"]
    effects = {x.probe_index: x.effect for x in verdict.effects if x.moment == "mean"}
    assert effects == pytest.approx({0: -30, 1: 30}, rel=0.15)


def test_cleared_neighbor_holds_during_step_tests():
    sweep, step_count = build_sweep(Tank(), 0, "abc"), 0
    while plan := sweep.plan_round():
        if select_step_tests(Ledger(sweep.topology, sweep.states["b"])):
            step = next(x for x in plan.experiments if x.sender == "a")
            assert any(x.loop == "c" and x.start <= step.start and step.end <= x.end for x in plan.holds)
            step_count += 1
        sweep.analyze_holds(sweep.execute_round(plan))
    assert step_count


def test_step_tests_end_if_no_hold_allows_one(monkeypatch):
    monkeypatch.setattr(step_tests, "_find_first_pulse", lambda *_: (0.0, 0.0))
    sweep = build_sweep(Tank(), 0)
    verdict = sweep.run_rounds(45)["a", "b"]
    assert verdict.coupled and not verdict.is_provisional and verdict.rate_per_hour


def test_ordinary_couplings_need_no_step_test(monkeypatch):
    monkeypatch.setattr(effect_review, "measure_step", None)
    responses = [Response("ab", 100), Response("cb", 4), Response("ac", 50, rise=8, fall=8)]
    verdicts = ResponseSweep("abcd", responses, 0).run_to_deadline()
    assert {pair for pair, verdict in verdicts.items() if verdict.coupled} == {"ab", "cb", "ac"}


class EmptiedTank:
    """It fills by 0.3 a second, and a push changes that by 0.1. It loses 600 at once whenever it is full."""

    level = 5000.0

    def advance(self, sender, receiver, time, rng):
        self.level += STEP_SECONDS * (0.3 + 0.1 * sender) - 600 * (self.level > 5600)
        return rng.gauss(self.level, 1)


def test_jump_of_a_level_during_a_step_test_leaves_its_rate():
    for seed in range(4):
        verdict = build_sweep(EmptiedTank(), seed, kind="level").run_rounds(50)["a", "b"]
        rates = {x.probe_index: x.rate_per_hour / HOUR_SECONDS for x in verdict.effects}
        assert rates == pytest.approx({0: 0.1, 1: -0.1}, rel=0.35), seed


def test_step_test_of_a_level_omits_a_jump():
    channel = measure_tank_steps()
    channel.configuration = replace(channel.configuration, kind="level")
    expected = step_tests.measure_step(channel, (0, 0)).effect
    segment = channel.model.segments[-1]
    (times, values), start = segment.get_readings(), list_edges(segment, 0, 0)[0, 0]
    segment.values = (values - 600 * (times > start + 150)).astype("<f4").tobytes()
    assert step_tests.measure_step(channel, (0, 0)).effect == pytest.approx(expected, abs=3)


def measure_tank_steps():
    """Return the channel of "b" once the first probe of "a" has had its step tests."""
    sweep = build_sweep(Tank(), 0, "abc")

    def get_channel():
        return Ledger(sweep.topology, sweep.states["b"]).channels[0]

    assert sweep.run_until(lambda: step_tests.measure_step(get_channel(), (0, 0)))
    return get_channel()


@pytest.mark.parametrize("is_paired", [False, True])
def test_step_tests_wait_for_a_late_release_but_not_for_that_of_a_latch(is_paired):
    channel = measure_tank_steps()
    neighbor, view = channel.model.neighbors[0], RawView(math.inf, 1.0, 0.0, 0.0)
    neighbor.shapes = {0: ProbeShape(Lag(0.0), Lag(0.0, 1500.0))}
    neighbor.raw_responses = {0: RawResponse(view, 60.0, 1.0, RawSize(60.0, 1.0, 150.0), is_paired)}
    assert bool(step_tests.measure_step(channel, (0, 0))) == is_paired


@pytest.mark.parametrize(("time_constant", "expected_count"), [(30.0, 0), (3000.0, 2)])
def test_one_step_test_that_moves_a_level_lists_its_effect(time_constant, expected_count, monkeypatch):
    channel = measure_tank_steps()
    channel.model.neighbors[0] = Neighbor(Lag(time_constant), step_experiment_limit=1)
    step = step_tests.StepSize(10.0, 10.0, 1.5, 300.0, 4, None, False)  # Changes of 40, 0, 0 and 0.
    monkeypatch.setattr(effect_review, "measure_step", lambda *_: step)
    assert len(effect_review.review_effects(channel, 0, [], 0.0)) == expected_count
