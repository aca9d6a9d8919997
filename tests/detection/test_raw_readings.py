"""The rule on raw readings: what the model drops or explains away must not depend on the push."""

import numpy as np
import pytest

from tests.detection.physical_plants import (
    Compressor,
    InvertingGain,
    PeriodicLoad,
    RehashedFlow,
    Relay,
    SlidingMedian,
    WrappingAngle,
    build_sweep,
)
from tests.detection.response_plant import Response, ResponseSweep, find_effect
from vantra.detection.model.raw_views import RawHold, RawRegression, RawView
from vantra.detection.rules import raw_readings
from vantra.detection.rules.interface import Bound
from vantra.experiment.trains import draw_pulses, draw_schedules, recover_schedule
from vantra.protocol.rounds import TrainDesign
from vantra.protocol.verdicts import DAY_SECONDS

SEEDS = range(3)


@pytest.mark.parametrize(("create_model", "expected"), [(Compressor, 30), (SlidingMedian, 20)])
def test_response_that_no_lag_describes_is_confirmed_and_sized(create_model, expected):
    for seed in SEEDS:
        verdict = build_sweep(create_model(), seed).run_rounds(60)["a", "b"]
        assert verdict.coupled, seed
        effect = find_effect(verdict, 0)
        assert effect.effect == pytest.approx(expected, rel=0.25, abs=3 * effect.effect_error), seed


def test_response_of_a_declared_gauge_that_wraps_is_confirmed_and_sized():
    for seed in SEEDS:
        verdict = build_sweep(WrappingAngle(), seed, kind="gauge").run_rounds(60)["a", "b"]
        assert verdict.coupled and find_effect(verdict, 0).effect == pytest.approx(40, rel=0.25), seed


def test_model_alone_clears_a_duty_cycle(monkeypatch):
    monkeypatch.setattr(
        raw_readings, "evaluate_rule", lambda _, x: dict.fromkeys(x.indexes.tolist(), Bound())
    )
    verdicts = (build_sweep(Compressor(), seed).run_rounds(20).get(("a", "b")) for seed in SEEDS)
    assert any(verdict and not verdict.coupled for verdict in verdicts)


def test_level_that_does_not_return_is_confirmed_by_trains_of_both_probes():
    for seed in range(4):
        sweep, probes = build_sweep(Relay(), seed), set()
        while (
            sweep.states["b"].open_senders and sweep.time < 2 * DAY_SECONDS and (plan := sweep.plan_round())
        ):
            probes.update(frozenset(x.probe_index for x in y.pulses) for y in plan.experiments if y.train)
            sweep.analyze_holds(sweep.execute_round(plan))
        [verdict] = sweep.states["b"].verdicts
        assert verdict.coupled and {0, 1} in probes, seed
        assert any(x.effect > 10 for x in verdict.effects), seed


def test_paired_train_has_one_pulse_and_one_neutral_phase_in_each_cell():
    design = TrainDesign(100.0, 150.0, 6, 1, opposite_probe_index=0, gap_seconds=15.0)
    pulses = draw_pulses(design, np.random.default_rng(0))
    assert [(x.start, x.end) for x in pulses] == [(100 + 150 * x, 235 + 150 * x) for x in range(6)]
    assert (
        recover_schedule(design, pulses).tolist()
        == draw_schedules(6, 1, np.random.default_rng(0))[0].tolist()
    )


def test_open_pair_names_the_rules_that_keep_it_open():
    sweep, labels = build_sweep(Compressor(), 0), set()
    while "confirmation" not in labels and (plan := sweep.plan_round()):
        sweep.analyze_holds(sweep.execute_round(plan))
        labels.update(x for estimate in sweep.states["b"].estimates.values() for x in estimate.open_rules)
    assert {"mean", "raw_readings", "confirmation"} <= labels


def test_uncoupled_sender_of_cycling_equipment_is_cleared():
    for seed in SEEDS:
        verdict = build_sweep(Compressor(gain=0), seed).run_rounds(40)["a", "b"]
        [bound] = verdict.bounds
        assert not verdict.coupled and bound.ruled_out_effect < 3 < bound.raw_effect < 22, seed


def test_ordinary_channels_need_no_raw_regression(monkeypatch):
    monkeypatch.setattr(raw_readings, "RawRegression", None)
    verdicts = ResponseSweep("abcd", [Response("ab", 100), Response("cb", 4)], 0).run_to_deadline()
    assert {pair for pair, verdict in verdicts.items() if verdict.coupled} == {"ab", "cb"}
    assert len(verdicts) == 12


def test_harm_stays_listed_after_the_response_changes_its_sign():
    for seed in SEEDS:
        verdict = build_sweep(InvertingGain(), seed).run_rounds(20)["a", "b"]
        assert sorted(x.effect for x in verdict.effects) == pytest.approx([-20, 20], abs=3), seed


@pytest.mark.parametrize("whitening", [0.0, 0.9])
def test_error_holds_for_readings_that_switch_between_two_levels(whitening):
    rng, times, scores = np.random.default_rng(0), 15.0 * np.arange(120), []
    pulses = np.array([(0, 150, 600, 1), (0, 1050, 1500, 1)], float)
    for _ in range(200):
        levels = 100.0 * ((rng.random((4, 120)) < 0.05).cumsum(axis=1) % 2)
        holds = [RawHold(times, x, pulses, np.array([0])) for x in levels]
        estimates = RawRegression(holds, 1, 15.0).estimate_effects(RawView(100.0, whitening, 150.0, 0.0))
        scores.append(estimates.effects[0] / estimates.null_errors[0])
    assert np.std(scores) == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("load", [(900, 180, 100, 100), (600, 120, 200, 200), (300, 45, 60, 50)])
def test_push_that_changes_only_the_size_of_a_periodic_load_is_coupled(load):
    for seed in SEEDS:
        verdict = build_sweep(PeriodicLoad(*load), seed).run_rounds(60)["a", "b"]
        assert verdict.coupled and find_effect(verdict, 0).effect > 0, seed
        assert all(x.effect < 0 for x in verdict.effects if (x.probe_index, x.moment) == (1, "mean")), seed


def test_mean_alone_clears_a_change_of_a_periodic_load(monkeypatch):
    monkeypatch.setattr(raw_readings, "request_load_sizes", lambda *_: {})
    verdicts = (
        build_sweep(PeriodicLoad(900, 180, 100, 100), x).run_rounds(20).get(("a", "b")) for x in SEEDS
    )
    assert any(verdict and not verdict.coupled for verdict in verdicts)


def test_sender_that_leaves_a_periodic_load_unchanged_is_cleared():
    for seed in SEEDS:
        assert not build_sweep(PeriodicLoad(300, 60, 100, 0), seed).run_rounds(30)["a", "b"].coupled, seed


@pytest.mark.parametrize("seed", range(6))
def test_both_pushes_on_a_channel_with_two_levels_are_listed(seed):
    verdict = build_sweep(RehashedFlow(), seed).run_rounds(80)["a", "b"]
    assert {(x.probe_index, x.effect > 0) for x in verdict.effects if x.moment == "mean"} == {
        (0, True),
        (1, False),
    }
