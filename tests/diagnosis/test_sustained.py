"""Responses that short single pulses understate. `MIN_EFFECT` is 2 noise units, and the hold cap 1,800 s."""

import itertools

import numpy as np
import pytest

from tests.diagnosis.response_model import MIN_EFFECT, create_sender, diagnose_response
from vantra.diagnosis.cases import Case
from vantra.diagnosis.corners import list_covering_orthants
from vantra.diagnosis.operation import update_operation
from vantra.experiment.lag import Lag
from vantra.protocol.diagnoses import Tolerance
from vantra.protocol.records import TrialLog

SEEDS = range(0, 800, 100)
POSITIONS = np.linspace(0, 1, 1001)
TWO_PART_RESPONSES = {
    "proportional": (lambda a: 4 * a, lambda a: 12 * a, Lag(300)),
    "small_slow_part": (lambda a: 20 * a, lambda a: 10 * a, Lag(300)),
    "delayed": (lambda a: 4 * a, lambda a: 8 * a, Lag(0, 300)),
    "other_shape": (lambda a: 4 * a, lambda a: 8 * np.clip(a / 0.3, 0, 1), Lag(300)),
    "reversed": (lambda a: -4 * a, lambda a: 16 * a, Lag(300)),
}


def compute_harm_in_operation(diagnosis, sender, **positions):
    log = TrialLog("sender", 15.0, [0.0], {name: [position] for name, position in positions.items()})
    (harm,) = update_operation(diagnosis, None, log, sender, 15.0).harms
    return harm


@pytest.mark.parametrize("max_hold_seconds", [900, 1800, 7200])
def test_diagnosis_ends_with_a_push_at_the_limit_for_most_of_the_hold_cap(max_hold_seconds):
    diagnosis, experiments = diagnose_response(lambda a: 8 * a, max_hold_seconds=max_hold_seconds)
    pulse, values = experiments[-1].pulses[-1], experiments[-1].push_values[-1]
    (check,) = diagnosis.channels[0].sustained_checks
    assert values == check.values == {"a": diagnosis.limits[0].high}
    assert pulse.end - pulse.start == check.seconds == diagnosis.sustained_seconds > 0.6 * max_hold_seconds
    assert (check.exceeds_tolerance, diagnosis.incomplete_receivers) == (False, {})


@pytest.mark.parametrize("name", TWO_PART_RESPONSES)
def test_limit_is_safe_at_the_steady_state_of_a_fast_and_a_slow_part(name):
    compute_fast, compute_slow, lag = TWO_PART_RESPONSES[name]
    harms = (compute_fast(POSITIONS) + compute_slow(POSITIONS)) / MIN_EFFECT
    limits = []
    for seed in SEEDS:
        diagnosis, _ = diagnose_response(compute_fast, seed=seed, slow_part=(compute_slow, lag))
        limits.append(diagnosis.limits[0].high)
        last_checks = {x.values["a"]: x.exceeds_tolerance for x in diagnosis.channels[0].sustained_checks}
        assert limits[-1] == 0 or last_checks[limits[-1]] is False
        harm = compute_harm_in_operation(diagnosis, create_sender(), a=POSITIONS[np.argmax(harms > 1.75)])
        assert harm.harmful_share == 1
    assert harms[max(limits) >= POSITIONS].max() <= 1.25
    assert np.mean(limits) > 0.4 * POSITIONS[np.argmax(harms >= 1)]


def test_slow_part_that_is_too_small_to_confirm_narrows_the_limit():
    """Without the bound, about 40% of these limits are unsafe, and with it about 12%."""
    slow_part = lambda a: 3 * a, Lag(300)
    diagnoses = [
        diagnose_response(lambda a: 4 * a, seed=seed, slow_part=slow_part, walk_sigma=0.1)[0]
        for seed in range(0, 16_000, 1000)
    ]
    assert sum(7 * diagnosis.limits[0].high > 1.25 * MIN_EFFECT for diagnosis in diagnoses) <= 3


@pytest.mark.parametrize("seed", [3000, 17_000])
def test_delayed_part_is_not_taken_for_the_transient_of_a_longer_delay(seed):
    slow_part = lambda a: 8 * a, Lag(0, 450)
    diagnosis, _ = diagnose_response(lambda a: 4 * a, seed=seed, slow_part=slow_part, walk_sigma=0.1)
    assert 0 < 12 * diagnosis.limits[0].high <= 1.25 * MIN_EFFECT


def test_slow_part_limits_only_its_own_parameter():
    slow_part = lambda a, b: 12 * b, Lag(300)
    diagnosis, _ = diagnose_response(lambda a, b: 4 * b, create_sender("ab"), slow_part=slow_part)
    a, b = diagnosis.limits
    assert (a.is_narrowed, b.low, b.high) == (False, -1, pytest.approx(0.11, abs=0.04))
    assert diagnosis.channels[0].slow_lag_seconds == pytest.approx(300, rel=0.5)


def test_slow_interaction_shrinks_the_corner():
    slow_part = lambda a, b: 40 * max(a, 0) * max(b, 0), Lag(200)
    diagnosis, _ = diagnose_response(lambda a, b: 5 * a, create_sender("ab"), slow_part=slow_part)
    a, b = diagnosis.limits
    assert 0 < 5 * a.high + 40 * a.high * b.high <= 1.25 * MIN_EFFECT


def test_sustained_push_without_readings_leaves_the_limit_incomplete():
    def freeze_sensor(experiment, times, values):
        if experiment.is_sustained:
            values[:] = 100

    diagnosis, _ = diagnose_response(lambda a: 8 * a, edit_readings=freeze_sensor)
    assert (diagnosis.incomplete_receivers, diagnosis.sustained_seconds) == ({"receiver": "inconclusive"}, 0)


@pytest.mark.parametrize(("a_sign", "b_sign"), [(1, -1), (-1, 1)])
def test_limits_hold_for_an_interaction_on_opposite_sides(a_sign, b_sign):
    def compute_effect(a, b):
        return 4 * max(a, 0) + 12 * max(a_sign * a, 0) * max(b_sign * b, 0)

    for seed in SEEDS:
        diagnosis, _ = diagnose_response(compute_effect, sender := create_sender("ab"), seed=seed)
        a, b = diagnosis.limits
        corners = itertools.product((a.low, a.high), (b.low, b.high))
        assert max(itertools.starmap(compute_effect, corners)) <= 1.25 * MIN_EFFECT
        # The curves of single parameters lack the interaction.
        assert compute_harm_in_operation(diagnosis, sender, a=0.35 * a_sign, b=b_sign).harmful_share == 1


def test_limits_hold_for_an_interaction_that_is_too_small_to_fail_the_first_check():
    """It raises the harm at the single parameters' limits to about 1.5 tolerances."""

    def compute_effect(a, b):
        return 4 * max(a, 0) + 2.5 * max(a, 0) * max(-b, 0)

    limits = [diagnose_response(compute_effect, create_sender("ab"), seed=seed)[0].limits for seed in SEEDS]
    assert max(compute_effect(a.high, b.low) for a, b in limits) <= 1.25 * MIN_EFFECT


def test_failed_corner_narrows_only_the_parameter_whose_own_limit_is_too_wide():
    experiments = []

    def hide_harm_from_scan(experiment, times, values):
        experiments.append(experiment)
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            if len(experiments) == 1:
                values[(pulse.start < times) & (times < pulse.end)] -= 20 * max(push.get("a", 0), 0)

    a, b = diagnose_response(
        lambda a, b: 40 * max(a, 0),
        create_sender("ab"),
        tolerances=(Tolerance("c", 10.0),),
        edit_readings=hide_harm_from_scan,
    )[0].limits
    assert (0 < 40 * a.high <= 1.25 * 10, b.is_narrowed) == (True, False)


def test_small_interaction_narrows_only_the_parameter_that_harms_alone():
    def compute_effect(a, b):
        return 40 * max(a, 0) + 8 * (a > 0 > b)

    diagnosis, _ = diagnose_response(compute_effect, create_sender("ab"), tolerances=(Tolerance("c", 20.0),))
    a, b = diagnosis.limits
    assert (0.7 * 20 < compute_effect(a.high, b.low) <= 1.25 * 20, b.is_narrowed) == (True, False)


@pytest.mark.parametrize("names", ["ab", "abc", "abcdefghijkl"])
def test_few_corners_cover_all_sides_of_any_two_parameters(names):
    orthants = list_covering_orthants(Case(create_sender(names), [], []), [])
    pairs = {pair for orthant in orthants for pair in itertools.combinations(orthant, 2)}
    assert len(pairs) == 2 * len(names) * (len(names) - 1)
    assert len(orthants) <= 3 * np.ceil(np.log2(len(names))) + 1


def test_side_that_no_probe_names_is_unmeasured():
    sender = create_sender(probes=({"a": "high"},))
    diagnosis, _ = diagnose_response(lambda a: 8 * a, sender)
    harms = [compute_harm_in_operation(diagnosis, sender, a=x) for x in (-0.5, 0.05, 0.9, 1.5)]
    assert [(x.harmful_share, x.unmeasured_share) for x in harms] == [(1, 1), (0, 0), (1, 0), (1, 0)]


@pytest.mark.parametrize(("position", "is_repeated"), [(-1.0, False), (-0.67, True)])
def test_single_outlier_is_no_cause(position, is_repeated):
    sizes = [12]

    def add_outlier(experiment, times, values):
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            if push == {"b": position} and sizes:
                values[(pulse.start < times) & (times < pulse.end)] -= sizes.pop()

    diagnosis, _ = diagnose_response(lambda a, b: 8 * a, create_sender("ab"), edit_readings=add_outlier)
    a, b = diagnosis.channels[0].curves
    assert (min(point.effect for point in b.points) < -8) != is_repeated
    assert diagnosis.limits[1].low == -1
    assert ([side.shape for side in b.sides], a.sides[1].shape) == (["none", "none"], "linear")
    assert a.sides[1].largest_effect == pytest.approx(8, abs=3 * a.sides[1].largest_effect_error)


def test_weak_response_is_a_cause_even_if_its_shape_is_unknown():
    diagnoses = [diagnose_response(lambda a: 3 * max(a, 0), seed=seed)[0] for seed in SEEDS]
    assert "none" not in [diagnosis.channels[0].curves[0].sides[1].shape for diagnosis in diagnoses]


@pytest.mark.parametrize(
    ("compute_third", "goal", "probes"),
    [
        (lambda c, d: 40 * c, "minimize", ()),
        (lambda c, d: -40 * abs(c) - 40 * d, "minimize", ()),
        (lambda c, d: 40 * c - 40 * d, "maximize", ()),
        (lambda c, d: 40 * c, "minimize", ({"a": "high", "b": "low", "c": "low"}, {"c": "high"})),
    ],
    ids=["linear", "both_sides_help", "two_helpers", "declared_probes"],
)
def test_helpful_parameter_masks_no_interaction_of_two_others(compute_third, goal, probes):
    sign = 1 if goal == "minimize" else -1

    def compute_effect(a, b, c, d):
        return sign * 30 * max(a, 0) * max(-b, 0) + compute_third(c, d)

    for seed in SEEDS[:3]:
        diagnosis, _ = diagnose_response(
            compute_effect, create_sender("abcd", probes=probes), seed=seed, goal=goal
        )
        a, b, *_ = diagnosis.limits
        assert 0 < 30 * a.high * -b.low <= 1.5 * MIN_EFFECT


def test_parameter_that_helps_on_both_sides_masks_no_slow_part():
    slow_part = lambda a, b: 12 * a, Lag(300)
    diagnosis, experiments = diagnose_response(
        lambda a, b: 4 * a - 30 * abs(b) + 30 * a * abs(b), create_sender("ab"), slow_part=slow_part
    )
    assert next(x for x in experiments if x.is_sustained).push_values[-1].get("b", 0) == 0
    assert 0 < 16 * diagnosis.limits[0].high <= 1.25 * MIN_EFFECT


@pytest.mark.parametrize(
    ("fast", "slow", "max_hold_seconds", "seeds", "max_unsafe_count"),
    [(4, 3, 900, range(12), 1), (2.5, 3, 1800, range(4), 0), (-4, 12, 1800, (63, 67, 228, 236), 0)],
    ids=["short_push", "weak", "reversed"],
)
def test_slow_part_near_the_noise_leaves_a_safe_limit(fast, slow, max_hold_seconds, seeds, max_unsafe_count):
    """At the promised rate of 2.5%, 12 limits include at most one unsafe one with a probability of 96%."""
    options = {
        "slow_part": (lambda a: slow * a, Lag(300)),
        "walk_sigma": 0.1,
        "max_hold_seconds": max_hold_seconds,
    }
    diagnoses = [diagnose_response(lambda a: fast * a, seed=1000 * seed, **options)[0] for seed in seeds]
    harms = [(fast + slow) * diagnosis.limits[0].high / MIN_EFFECT for diagnosis in diagnoses]
    assert sum(harm > 1.25 for harm in harms) <= max_unsafe_count
    assert np.mean(harms) > 0.25


def test_trial_that_a_small_slow_part_makes_harmful_never_counts_as_harmless():
    for seed in SEEDS[:4]:
        diagnosis, _ = diagnose_response(
            lambda a: 4 * a, seed=seed, slow_part=(lambda a: 2 * a, Lag(300)), walk_sigma=0.1
        )
        positions = diagnosis.limits[0].high, 1.3 * MIN_EFFECT / 6
        assert [
            compute_harm_in_operation(diagnosis, create_sender(), a=x).harmful_share for x in positions
        ] == [0, 1]


@pytest.mark.parametrize(
    ("compute_fast", "compute_slow", "seeds"),
    [
        (lambda a: 1.5 * a, lambda a: 2 * a, range(6)),
        (lambda a: 0.5 * a, lambda a: 3 * a, range(6)),
        (lambda a: 8 * max(-a, 0), lambda a: 5 * max(a, 0), range(2)),
    ],
    ids=["weak", "nearly_absent", "other_side"],
)
def test_slow_part_on_a_side_with_a_small_fast_harm_leaves_a_safe_limit(compute_fast, compute_slow, seeds):
    for seed in seeds:
        diagnosis, _ = diagnose_response(
            compute_fast, seed=1000 * seed, slow_part=(compute_slow, Lag(300)), walk_sigma=0.1
        )
        high = diagnosis.limits[0].high
        assert 0 < compute_fast(high) + compute_slow(high) <= 1.25 * MIN_EFFECT
        assert not diagnosis.incomplete_receivers


def test_slow_harm_on_a_side_that_short_pulses_help_leaves_a_safe_limit():
    slow_part = lambda a: 16 * max(a, 0), Lag(300)
    for seed in SEEDS[:3]:
        diagnosis, _ = diagnose_response(lambda a: -4 * a, seed=seed, slow_part=slow_part)
        assert 0 < 12 * diagnosis.limits[0].high <= 1.25 * MIN_EFFECT


@pytest.mark.parametrize(("max_lag_seconds", "is_sustained"), [(0, False), (300, True)])
def test_helpful_side_is_sustained_unless_short_pulses_cover_the_declared_lag(max_lag_seconds, is_sustained):
    diagnosis, experiments = diagnose_response(lambda a: 40 * a, max_lag_seconds=max_lag_seconds)
    pushes = [x.push_values[-1]["a"] for x in experiments if x.is_sustained]
    assert (-1 in pushes, pushes[-1], diagnosis.incomplete_receivers) == (
        is_sustained,
        diagnosis.limits[0].high,
        {},
    )
