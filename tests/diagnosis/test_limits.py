"""Curves and limits for known responses. `MIN_EFFECT` is 2 noise units."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.diagnosis.response_model import MIN_EFFECT, create_sender, diagnose_response
from vantra.experiment.lag import Lag

SEEDS = range(0, 1000, 100)
POSITIONS = np.linspace(0, 1, 1001)
RESPONSES = {
    "linear": lambda a: 8 * a,
    "dead_zone": lambda a: 50 * np.maximum(a - 0.6, 0),
    "saturation": lambda a: 12 * np.clip(a / 0.6, 0, 1),
    "step": lambda a: 6.0 * (a > 0.7),
    "peak": lambda a: np.interp(a, [0, 0.4, 1], [0, 12.5, 7.5]),
    "irregular": lambda a: np.interp(a, [0.2, 0.45, 0.7, 1], [0, 10, 0, -6]),
}


@pytest.mark.parametrize("shape", RESPONSES)
def test_limit_removes_the_harm_and_keeps_the_harmless_range(shape):
    harms = RESPONSES[shape](POSITIONS) / MIN_EFFECT
    diagnoses = [diagnose_response(RESPONSES[shape], seed=seed)[0] for seed in SEEDS]
    limits = [diagnosis.limits[0] for diagnosis in diagnoses]
    assert harms[max(limit.high for limit in limits) >= POSITIONS].max() <= 1.25 + 1e-9
    assert np.mean([limit.high for limit in limits]) >= 0.75 * POSITIONS[np.argmax(harms >= 1)]
    assert {limit.low for limit in limits} == {-1}
    shapes = [diagnosis.channels[0].curves[0].sides[1].shape for diagnosis in diagnoses]
    assert shapes.count(shape) >= 7


def test_error_bars_cover_the_true_curve():
    diagnoses = [diagnose_response(lambda a: 4 * a, seed=seed)[0] for seed in range(0, 4000, 100)]
    points = [point for diagnosis in diagnoses for point in diagnosis.channels[0].curves[0].points]
    assert 0.8 < np.std([(point.effect - 4 * point.value) / point.effect_error for point in points]) < 1.1


def test_only_the_responsible_parameter_is_limited_and_the_corner_is_checked():
    diagnosis, experiments = diagnose_response(lambda a, b, c: -8 * b, create_sender("abc"))
    a, b, c = diagnosis.limits
    assert (a.is_narrowed, c.is_narrowed, b.high, b.low) == (False, False, 1, pytest.approx(-0.23, abs=0.06))
    assert experiments[-1].push_values[-1] == {"a": -1, "b": b.low, "c": -1}
    assert {check.exceeds_tolerance for check in diagnosis.channels[0].joint_checks} == {False}


@pytest.mark.parametrize(
    "compute_effect",
    [lambda a, b: 9 * a + 9 * b, lambda a, b: 9 * a - 9 * b, lambda a, b: 12 * max(a, 0) * max(b, 0)],
    ids=["sum", "difference", "product"],
)
def test_limits_hold_with_all_parameters_at_them_together(compute_effect):
    harms = []
    for seed in SEEDS:
        a, b = diagnose_response(compute_effect, create_sender("ab"), seed=seed)[0].limits
        harms.append(max(compute_effect(x, y) for x in (a.low, a.high) for y in (b.low, b.high)) / MIN_EFFECT)
    assert np.mean(harms) > 0.6
    assert max(harms) <= 1.25


def test_range_ends_at_the_furthest_value_that_was_in_force():
    diagnosis, _ = diagnose_response(lambda a: 8 * a, apply_value=lambda value: max(value, -0.6))
    (limit,), (curve,) = diagnosis.limits, diagnosis.channels[0].curves
    assert (limit.low, limit.low_cause, curve.values[0], curve.points[0].value) == (-0.6, None, -0.6, -0.6)


def test_actuator_that_rounds_is_measured_only_at_its_steps():
    diagnosis, experiments = diagnose_response(
        lambda a: 20.0 * (a > 0.55), apply_value=lambda x: int(4 * x) / 4
    )
    assert {4 * point.value % 1 for point in diagnosis.channels[0].curves[0].points} == {0}
    assert sum(len(experiment.pulses) for experiment in experiments) < 50
    assert (0.5 <= diagnosis.limits[0].high <= 0.55, diagnosis.incomplete_receivers) == (True, {})


def test_pushes_stay_on_the_sides_of_declared_probes():
    sender = create_sender("abc", probes=({"a": "high", "b": "low"}, {"c": "high"}))
    _, experiments = diagnose_response(lambda a, b, c: 8 * a + 8 * c, sender)
    signs = {tuple(np.sign(list(x.values()))) for e in experiments for x in e.compute_pulse_values(sender)}
    assert signs == {(1, 0, 0), (0, -1, 0), (0, 0, 1), (1, -1, 0)}


@pytest.mark.parametrize("lag", [Lag(0, 30), Lag(45, 15), Lag(240)])
def test_unexpected_lag_is_measured(lag):
    diagnoses = [diagnose_response(lambda a: 10 * a, lag=lag, seed=seed)[0] for seed in SEEDS]
    lags = [x.channels[0].time_constant_seconds + x.channels[0].delay_seconds for x in diagnoses]
    assert np.median(lags) == pytest.approx(lag.time_constant + lag.delay, rel=0.25)
    assert np.median([diagnosis.limits[0].high for diagnosis in diagnoses]) == pytest.approx(0.18, abs=0.04)


def test_harm_that_no_pulse_reproduces_is_inconclusive():
    effects = iter([10.0, 0.0])  # Only the verdict's two probes have an effect.
    diagnosis, _ = diagnose_response(lambda a: next(effects, 0.0))
    assert diagnosis.incomplete_receivers == {"receiver": "inconclusive"}


def test_rise_of_the_standard_deviation_is_limited_whatever_the_goal():
    diagnosis, _ = diagnose_response(lambda a: 20 * max(a - 0.5, 0), moment="variance", goal="maximize")
    assert diagnosis.limits[0].high == pytest.approx(0.58, abs=0.07)


@pytest.mark.parametrize(("mean_knee", "spread_knee"), [(0.4, 0.85), (1.0, 0.7)])
def test_spread_of_far_pushes_does_not_narrow_the_limit_of_the_mean(mean_knee, spread_knee):
    diagnoses = [
        diagnose_response(
            lambda a: 10.0 * (a > mean_knee), seed=seed, compute_spread=lambda a: 60.0 * (a > spread_knee)
        )[0]
        for seed in SEEDS[:4]
    ]
    limits, knee = [x.limits[0] for x in diagnoses], min(mean_knee, spread_knee)
    assert not any(x.incomplete_receivers for x in diagnoses)
    assert all(0.75 * knee <= x.high <= knee and x.low == -1 for x in limits), limits


def test_channel_without_a_goal_is_protected_in_both_directions():
    (limit,) = diagnose_response(lambda a: 8 * a, goal=None)[0].limits
    assert (limit.low, limit.high) == pytest.approx((-0.22, 0.22), abs=0.07)


def test_agent_refuses_explicit_pushes_that_lost_their_values_or_exceed_the_range():
    sender = create_sender()
    experiment = diagnose_response(lambda a: 8 * a)[1][0]
    count = len(experiment.pulses)
    assert len(experiment.compute_pulse_values(sender)) == count
    for values in ((), ({"a": 1.01},) * count, ({"a": np.nan},) * count, ({"b": 0.0},) * count, ({"a": 1},)):
        assert replace(experiment, push_values=values).compute_pulse_values(sender) == []


@pytest.mark.parametrize(
    ("code", "probability"), [(-9999.0, 0.05), (65535.0, 0.2), (0.0, 0.05), (-1.0, 0.01)]
)
def test_error_codes_are_no_readings(code, probability):
    rng = np.random.default_rng(0)

    def add_codes(experiment, times, values):
        values[rng.random(len(values)) < probability] = code

    for seed in SEEDS[:5]:
        diagnosis, _ = diagnose_response(lambda a: 30 * max(a - 0.3, 0), seed=seed, edit_readings=add_codes)
        (limit,) = diagnosis.limits
        assert (limit.low, limit.high, diagnosis.incomplete_receivers) == (
            -1,
            pytest.approx(0.3, abs=0.085),
            {},
        )


def test_exact_value_that_a_push_causes_is_a_harm():
    def trip_equipment(experiment, times, values):
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            if push["a"] > 0.5:
                values[(pulse.start < times) & (times < pulse.end)] = 120.0

    diagnosis, _ = diagnose_response(lambda a: 20.0 * (a > 0.5), edit_readings=trip_equipment)
    assert (diagnosis.limits[0].high, diagnosis.incomplete_receivers) == (pytest.approx(0.45, abs=0.051), {})


def test_error_code_that_the_sweep_has_recognized_need_not_recur():
    def add_code(experiment, times, values):
        if experiment.is_sustained:
            values[len(values) // 2] = -9999.0

    diagnosis, _ = diagnose_response(lambda a: 8 * a, edit_readings=add_code, error_codes=(-9999.0,))
    assert diagnosis.channels[0].sustained_checks[0].effect_error < 2


def test_timeouts_that_the_sweep_attributes_to_a_push_stay_readings():
    rng = np.random.default_rng(0)

    def add_timeouts(experiment, times, values):
        probabilities = np.full(len(values), 0.02)
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            probabilities[(pulse.start < times) & (times < pulse.end)] += 0.5 * (push["a"] > 0.5)
        values[rng.random(len(values)) < probabilities] = 130.0

    diagnosis, _ = diagnose_response(
        lambda a: 2.0 * (a > 0.5), edit_readings=add_timeouts, caused_values=(130.0,)
    )
    assert diagnosis.limits[0].high <= 0.5
