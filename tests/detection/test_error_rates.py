"""P6 and the detection probability, in whole sweeps on the simulated plant."""

import math
import random
from collections import Counter
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import StrictSweep
from vantra.detection.confirmation import budget
from vantra.detection.confirmation.cfar import Steps, evaluate_edges
from vantra.experiment.demand import compute_held_limit
from vantra.experiment.trains import draw_schedules
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.ideal_sweep import NullConfirmationSweep
from vantra.simulation.plant import Plant
from vantra.simulation.scenario import ChannelModel, Scenario
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.sensor import compute_response
from vantra.simulation.signal_kinds import SIGNAL_KINDS, SignalKind, build_uniform_scenario

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def check_rates(scenario, verdicts):
    settings, loop_count = scenario.fleet.settings, len(scenario.fleet.loops)
    gains = {(c.sender, c.receiver): c for c in scenario.plant.couplings}
    detected = {pair for pair, verdict in verdicts.items() if verdict.coupled}
    uncoupled_count = loop_count * (loop_count - 1) - len(gains)
    assert not exceeds_rate(len(detected - gains.keys()), uncoupled_count, settings.false_alarm_rate)
    assert not exceeds_rate(len(gains.keys() - detected), len(gains), 1 - settings.detection_probability)
    for pair in detected & gains.keys():
        verdict = verdicts[pair]
        assert (
            verdict.rise * verdict.fall < 0 and min(abs(verdict.rise), abs(verdict.fall)) > verdict.threshold
        )
        assert verdict.effect * compute_response(gains[pair], (1, -1)[verdict.probe_index]) > 0


def check_clearances(scenario, verdicts):
    couplings = scenario.plant.couplings
    results = [verdicts.get((coupling.sender, coupling.receiver)) for coupling in couplings]
    assert not exceeds_rate(sum(bool(v and not v.coupled) for v in results), len(couplings), 0.1)


def list_reasons(sweep):
    return [reason for state in sweep.states.values() for reason in state.undecided.values()]


@pytest.mark.parametrize("name", SIGNAL_KINDS)
def test_rates_hold_at_exactly_min_effect(name):
    # 33 couplings, and enough loops for a receiver to hold together with all of its coupled neighbors.
    loop_count = 12 if SIGNAL_KINDS[name].max_held_fraction == 1 else 20
    fraction = 33 / math.perm(loop_count, 2)
    scenario = build_uniform_scenario(SIGNAL_KINDS[name], Settings(), loop_count, fraction, 2, 0)
    check_rates(scenario, StrictSweep(scenario, 0).run_rounds())


@pytest.mark.statistics
def test_pooled_miss_rate_has_not_doubled():
    """About 4.5% are missed. The bound is 3 standard errors above that, and 2.5 below twice as many."""
    results = []
    for seed in range(28):
        scenario = build_uniform_scenario(SIGNAL_KINDS["white"], Settings(), 12, 0.25, 2, seed)
        verdicts = StrictSweep(scenario, seed).run_rounds()
        results += (verdicts[x.sender, x.receiver].coupled for x in scenario.plant.couplings)
    assert results.count(False) <= 0.066 * len(results)


def test_more_coupled_neighbors_than_may_hold_leave_couplings_undecided():
    scenario = build_uniform_scenario(SIGNAL_KINDS["held_fraction"], Settings(), 12, 0.25, 2, 0)
    sweep = StrictSweep(scenario, 0)
    verdicts = sweep.run_rounds()
    check_clearances(scenario, verdicts)
    assert len(verdicts) + len(list_reasons(sweep)) == 12 * 11
    counts = Counter(coupling.receiver for coupling in scenario.plant.couplings)
    decided = []
    for coupling in scenario.plant.couplings:
        reason = sweep.states[coupling.receiver].undecided.get(coupling.sender)
        is_confirmable = counts[coupling.receiver] < compute_held_limit(sweep.topology)
        if is_confirmable or reason is not UndecidedReason.HELD_FRACTION:
            decided.append(coupling)
    check_rates(Scenario(scenario.fleet, replace(scenario.plant, couplings=tuple(decided))), verdicts)


@pytest.mark.parametrize("own_gain", [0, 300])
def test_effect_that_a_quantizer_hides_is_not_cleared(own_gain):
    kind = SignalKind(ChannelModel(1, 100, own_gain, quantum=30), max_lag_seconds=0)
    scenario = build_uniform_scenario(kind, Settings(), 10, 0.3, 2, 0)
    sweep = StrictSweep(scenario, 0)
    verdicts = sweep.run_rounds()
    check_clearances(scenario, verdicts)
    assert len(verdicts) + len(list_reasons(sweep)) == 10 * 9
    assert UndecidedReason.COARSE_SENSOR in list_reasons(sweep)


def test_coarse_sensor_is_measured_until_its_level_drifts_and_its_errors_include_the_rounding():
    # A level that stays between two boundaries leaves up to 7 pairs open at once, so fleets differ widely.
    undecided_counts, deviations = [], []
    for seed in range(8):
        scenario = build_uniform_scenario(SIGNAL_KINDS["coarsely_quantized"], Settings(), 8, 0.2, 2, seed)
        verdicts = StrictSweep(scenario, seed).run_rounds()
        undecided_counts.append(8 * 7 - len(verdicts))
        for coupling in scenario.plant.couplings:
            if (verdict := verdicts.get((coupling.sender, coupling.receiver))) and verdict.coupled:
                deviations.append(abs(abs(verdict.effect) - abs(coupling.gain)) / verdict.effect_error)
    assert sum(undecided_counts[:3]) < 0.08 * 3 * 8 * 7 and sum(undecided_counts) < 0.08 * 8 * 8 * 7
    assert not exceeds_rate(sum(x > 2 for x in deviations), len(deviations), 0.05)


@pytest.mark.parametrize(
    ("kind", "effect"),
    [
        pytest.param(
            SignalKind(ChannelModel(1, time_constant_seconds=60), declared_lag_seconds=30),
            2,
            id="understated",
        ),
        pytest.param(
            SignalKind(ChannelModel(1, time_constant_seconds=100), declared_lag_seconds=10),
            2,
            id="far_understated",
        ),
        pytest.param(
            SignalKind(ChannelModel(1, time_constant_seconds=30, delay_seconds=60)), 30, id="strong_delayed"
        ),
        pytest.param(SignalKind(ChannelModel(1), declared_lag_seconds=30), 50, id="strong_fast"),
        pytest.param(
            SIGNAL_KINDS["slow"]._replace(coupling_time_constant_seconds=0), 30, id="faster_neighbor"
        ),
        pytest.param(
            SignalKind(declared_lag_seconds=60, coupling_time_constant_seconds=60), 2, id="declared_neighbor"
        ),
        pytest.param(
            SignalKind(max_lag_seconds=90, coupling_time_constant_seconds=60), 2, id="bounded_neighbor"
        ),
    ],
)
def test_lag_that_the_own_loop_does_not_show_causes_no_misses(kind, effect):
    scenario = build_uniform_scenario(kind, Settings(), 12, 0.25, effect, 0)
    check_rates(scenario, StrictSweep(scenario, 0).run_rounds())


def test_strong_neighbor_slower_than_the_own_loop_is_not_cleared():
    scenario = build_uniform_scenario(
        SignalKind(coupling_time_constant_seconds=60), Settings(), 8, 0.15, 30, 0
    )
    check_clearances(scenario, StrictSweep(scenario, 0).run_rounds(100))


def test_loop_that_never_pushes_does_not_trust_its_declared_lag():
    scenario = build_uniform_scenario(SIGNAL_KINDS["undeclared_lag"], Settings(), 2, 1, 4, 0)
    sweep = StrictSweep(scenario, 0)
    sweep.constraints["loop-0"] = LoopConstraint(can_send=False)
    assert sweep.run_rounds()["loop-1", "loop-0"].coupled


def test_drift_that_hides_a_slow_effect_leaves_no_uncoupled_verdict():
    scenario = build_uniform_scenario(SignalKind(ChannelModel(1, walk_sigma=1.5)), Settings(), 4, 0.25, 5, 0)
    sweep = StrictSweep(scenario, 0)
    assert sweep.run_rounds().keys() == {(c.sender, c.receiver) for c in scenario.plant.couplings}
    assert list_reasons(sweep) == [UndecidedReason.UNKNOWN_LAG] * 9


@pytest.mark.parametrize(
    ("model", "effect"),
    [
        pytest.param(ChannelModel(1, own_gain=1e5, time_constant_seconds=20), 3, id="large_own_response"),
        pytest.param(ChannelModel(1, own_gain=300, time_constant_seconds=20), 500, id="strong_coupling"),
        pytest.param(SIGNAL_KINDS["coarsely_quantized"].model, 3.2, id="one_quantum"),
        pytest.param(ChannelModel(1e-9, 1e-6, 1e-7), 3, id="small_unit"),
        pytest.param(ChannelModel(1e9, 1e15, 1e11), 3, id="large_unit"),
    ],
)
def test_rates_hold_at_extreme_scales(model, effect):
    kind = SignalKind(model, declared_lag_seconds=model.time_constant_seconds)
    scenario = build_uniform_scenario(kind, Settings(), 8, 0.5, effect, 0)
    check_rates(scenario, StrictSweep(scenario, 0).run_rounds())


@pytest.mark.parametrize("lag_seconds", [0, 30])
def test_noiseless_plant_is_mapped(lag_seconds):
    kind = SignalKind(ChannelModel(0, 100, 300, lag_seconds), declared_lag_seconds=lag_seconds)
    scenario = build_uniform_scenario(kind, Settings(), 10, 0.2, 0, 0)
    couplings = tuple(replace(coupling, gain=5.0) for coupling in scenario.plant.couplings)
    scenario = Scenario(scenario.fleet, replace(scenario.plant, couplings=couplings))
    check_rates(scenario, StrictSweep(scenario, 0).run_rounds())


def test_later_sweep_finds_new_couplings_and_clears_resolved_ones():
    first, second = (build_uniform_scenario(SignalKind(), Settings(), 10, 0.3, 2, seed) for seed in (0, 1))
    sweep = StrictSweep(first, 0)
    old_verdicts = sweep.run_rounds()
    sweep.plant = Plant(second, 1)
    sweep.start_sweep()
    verdicts = sweep.run_rounds()
    check_rates(second, verdicts)
    assert all(
        verdicts[x].version > old.version and verdicts[x].token > old.token for x, old in old_verdicts.items()
    )


@pytest.mark.parametrize("fleet_count", [2, pytest.param(6, marks=pytest.mark.statistics)])
def test_retried_confirmations_share_one_false_alarm_budget(monkeypatch, fleet_count):
    """Screening keeps showing every response, so pairs are retried.

    72 pairs are too few for the false alarms to reveal a missing debit, so the levels are summed too.
    """
    settings, false_count, attempts = Settings(false_alarm_rate=0.05), 0, []

    def record_attempt(*arguments, start_attempt=budget.start_attempt):
        attempts.append(start_attempt(*arguments))
        return attempts[-1]

    monkeypatch.setattr(budget, "start_attempt", record_attempt)
    for seed in range(fleet_count):
        scenario = build_uniform_scenario(SIGNAL_KINDS["periodic_job"], settings, 4, 1, 20, seed)
        with patch.object(budget, "refund_attempt", wraps=budget.refund_attempt) as refund_attempt:
            false_count += sum(x.coupled for x in NullConfirmationSweep(scenario, seed).run_rounds().values())
        refunded = sum(call.args[1].pool_debit for call in refund_attempt.call_args_list)
        assert len(attempts) > 4 * 3
        assert sum(x.initial_level for x in attempts) <= 4 * 3 * 0.05 + refunded
        attempts.clear()
    assert not exceeds_rate(false_count, fleet_count * 4 * 3, 0.05)


@pytest.mark.parametrize(
    "readings",
    [[0] * 16, [0] * 15 + [1e6], [0, 0, 9, 9] * 4, [0] * 8 + [1] * 8, list(range(16)), [0, 0, 1, 0] * 4],
    ids=["constant", "outlier", "periodic", "step", "ramp", "quantized"],
)
def test_threshold_holds_its_level_on_any_fixed_readings(readings):
    rng = np.random.default_rng(0)
    responses = np.triu(np.ones((17, 16)))
    responses -= responses.mean(axis=1, keepdims=True)
    steps = Steps(responses @ responses.T, responses @ readings, readings - np.mean(readings))
    results = [evaluate_edges(schedule, steps, 1.0, 0.05, rng) for schedule in draw_schedules(16, 1000, rng)]
    assert not exceeds_rate(sum(result.is_detection for result in results), len(results), 0.05)
    # A later train detects with probability `next_level`.
    count = sum(result.is_detection or rng.random() < result.next_level for result in results)
    assert not exceeds_rate(count, len(results), 0.05)


@pytest.mark.parametrize(("effect", "min_rate", "max_rate"), [(0.0, 0.0, 0.02), (2.0, 0.95, 1.0)])
def test_trains_too_short_to_decide_alone_decide_together(effect, min_rate, max_rate):
    rng = np.random.default_rng(0)
    responses = np.triu(np.ones((5, 6)), 1)
    responses -= responses.mean(axis=1, keepdims=True)

    def run_attempt():
        level = 0.02
        for train_count, schedule in enumerate(draw_schedules(4, 20, rng), 1):
            readings = effect * np.pad(schedule, 1) + rng.normal(size=6)
            steps = Steps(responses @ responses.T, responses @ readings, readings - readings.mean())
            result = evaluate_edges(schedule, steps, 2.0, level, rng, train_count)
            if result.is_detection or (level := result.next_level) < 0.001:
                break
        return result.is_detection

    count = sum(run_attempt() for _ in range(400))
    assert count >= min_rate * 400 and not exceeds_rate(count, 400, max_rate)


@pytest.mark.parametrize(("train_count", "is_detection"), [(1, False), (4, True)])
def test_edges_must_exceed_the_standard_error_of_all_trains_of_an_attempt(train_count, is_detection):
    schedule, responses = np.array([False, True, False, True]), np.triu(np.ones((5, 6)), 1)
    responses -= responses.mean(axis=1, keepdims=True)
    readings = 0.9 * np.pad(schedule, 1)
    steps = Steps(responses @ responses.T, responses @ readings, readings - readings.mean())
    result = evaluate_edges(schedule, steps, 0.9, 0.6, np.random.default_rng(0), train_count)
    assert result.is_detection == is_detection == (min(result.rise, -result.fall) > result.threshold)


@pytest.mark.parametrize(
    ("model", "reason"),
    [
        (ChannelModel(1, 100, quantum=1000), UndecidedReason.STUCK_SENSOR),
        (ChannelModel(1, 100, stuck_fraction=1), UndecidedReason.STUCK_SENSOR),
        (ChannelModel(1, 100, dropout=1), UndecidedReason.MISSING_READINGS),
    ],
)
def test_uninformative_sensor_neither_flags_nor_clears(model, reason):
    sweep = StrictSweep(build_uniform_scenario(SignalKind(model), Settings(), 3, 0, 0, 0), 0)
    assert not sweep.run_rounds()
    assert [list(state.undecided.values()) for state in sweep.states.values()] == [[reason] * 2] * 3


def test_sparse_readings_do_not_clear_couplings():
    """A variance from a handful of readings must not be treated as known."""
    scenario = build_uniform_scenario(
        SignalKind(ChannelModel(1, dropout=0.7)), Settings(max_hold_seconds=400), 8, 1, 2, 0
    )
    verdicts = StrictSweep(scenario, 0).run_rounds(150)
    assert not exceeds_rate(sum(not verdict.coupled for verdict in verdicts.values()), 8 * 7, 0.1)


@pytest.mark.parametrize("seed", range(10))
def test_corrupt_readings_cause_no_error_and_no_invalid_number(seed):
    rng = random.Random(seed)
    kind = rng.choice(list(SIGNAL_KINDS.values()))
    sweep = StrictSweep(build_uniform_scenario(kind, Settings(), 4, 0.5, 6, seed), seed)
    for _ in range(30):
        results = sweep.execute_round(plan) if (plan := sweep.plan_round()) else []
        for observation, _ in results:
            values = rng.sample([math.nan, math.inf, 0.0, 1e-300, -1.0, 65535.0, 9e17, -9e17, 1e308], 2)
            probability, readings = rng.choice([0, 0, 0.02, 0.5, 0.95, 1]), observation.readings["load"]
            readings[:] = [rng.choice(values) if rng.random() < probability else x for x in readings]
        sweep.analyze_holds(results)
    for verdict in sweep.run_rounds(30).values():
        assert all(math.isfinite(x) for x in msgspec.structs.astuple(verdict) if isinstance(x, float))
        assert verdict.token > 0


def test_hold_cap_too_short_for_a_sufficient_pulse_still_decides_every_pair():
    model = ChannelModel(1, 100, 1000, time_constant_seconds=45, ar_sigma=0.7, ar_seconds=60)
    kind = SignalKind(model, declared_lag_seconds=112.5, max_hold_seconds=630)
    scenario = build_uniform_scenario(kind, Settings(), 14, 0.2, 2, 0)
    assert len(StrictSweep(scenario, 0).run_rounds()) == 14 * 13


def test_pulses_that_need_many_holds_fill_them():
    """The widest pulse has the most gain per second, but only one fits between its references."""
    model = ChannelModel(1, 100, 1000, time_constant_seconds=90, ar_sigma=2, ar_seconds=200)
    sweep = StrictSweep(build_uniform_scenario(SignalKind(model), Settings(), 14, 0.2, 2, 0), 0)
    sweep.run_rounds(10)
    pushed_seconds = 0.0
    for _ in range(10):
        plan = sweep.plan_round()
        pushed_seconds += sum(pulse.end - pulse.start for x in plan.experiments for pulse in x.pulses)
        sweep.analyze_holds(sweep.execute_round(plan))
    assert pushed_seconds > 0.4 * 10 * Settings().max_hold_seconds
