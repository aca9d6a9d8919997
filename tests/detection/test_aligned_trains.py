"""The test of a train whose bystanders align their trials."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reactive_relays import RelayCase, run_confirmations
from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from vantra.detection.confirmation.aligned import carry_level, compute_log_ratios
from vantra.detection.ledger import Ledger
from vantra.experiment.lag import Lag
from vantra.experiment.trains import list_schedules
from vantra.protocol.records import LeaseState, VoidReason
from vantra.simulation.scoring import exceeds_rate

CELL_COUNT, LEAD_COUNT, CELL_SECONDS = 10, 4, 15.0
TIMES = CELL_SECONDS * (np.arange(LEAD_COUNT + CELL_COUNT) + 0.5)
BOUNDARIES = CELL_SECONDS * (LEAD_COUNT + np.arange(CELL_COUNT + 1))


def start_sweep(seed=0):
    """Return a sweep in which "a" moves "b", and its next plan, which has their aligned train."""
    sweep = ChangingSweep(build_scenario("abcdefgh", [build_coupling("ab", 6)]), seed)
    sweep.can_align = True
    while (plan := sweep.plan_round()) and not any(x.aligned_loops for x in plan.experiments):
        sweep.analyze_holds(sweep.execute_round(plan))
    return sweep, plan


@pytest.fixture(scope="module")
def suspect_test():
    sweep, _ = start_sweep()
    ledger = Ledger(sweep.topology, sweep.states["b"])
    [suspect] = ledger.select_suspects().values()
    return ledger.channels[suspect.channel], suspect.test


RELAYS = {
    "none": lambda earlier: 0.0,
    "repeats the last cell": lambda earlier: 6.0 * earlier[-1:].sum(),
    "predicts the next cell": lambda earlier: 6.0 * (2 * earlier.sum() < len(earlier)),
    "depends on all earlier cells": lambda earlier: 50.0 * np.sin(earlier @ 1.7 ** np.arange(len(earlier))),
}


@pytest.mark.parametrize("lag", [Lag(0.0), Lag(20.0, 3.0)])
@pytest.mark.parametrize("relay", RELAYS)
def test_mean_level_over_all_schedules_is_the_initial_level(suspect_test, relay, lag, monkeypatch):
    channel, test = suspect_test
    monkeypatch.setattr(type(channel), "own_lag", lag)
    sign, noise = np.sign(channel.tests["effect"][test]), np.random.default_rng(1).standard_t(3, len(TIMES))
    levels = []
    for schedule in list_schedules(CELL_COUNT):
        relayed = [0.0] * LEAD_COUNT + [RELAYS[relay](schedule[:x]) for x in range(CELL_COUNT)]
        log_ratios = compute_log_ratios(
            channel, test, TIMES, noise + sign * np.array(relayed), BOUNDARIES, schedule
        )
        levels.append(carry_level(0.2, schedule, log_ratios))
    assert np.mean(levels) == pytest.approx(0.2, rel=1e-6)
    assert 0 <= min(levels) < 0.1 < 0.4 < max(levels) <= 1


def test_response_within_the_cell_reaches_a_detection(suspect_test):
    channel, test = suspect_test
    noise = np.random.default_rng(1).normal(size=len(TIMES))
    for schedule in list_schedules(CELL_COUNT)[::10]:
        values = noise + channel.tests["effect"][test] * np.pad(schedule, (LEAD_COUNT, 0))
        assert (
            carry_level(
                0.05, schedule, compute_log_ratios(channel, test, TIMES, values, BOUNDARIES, schedule)
            )
            == 1
        )


def analyze_train(sweep, plan, edit_context):
    """Return whether the pair is confirmed after `plan`."""
    [experiment] = [x for x in plan.experiments if x.aligned_loops]
    [(observation, context)] = [x for x in sweep.execute_round(plan) if x[0].loop == "b"]
    edit_context(observation, context, experiment)
    sweep.analyze_holds([(observation, context)])
    return sweep.get_pair("a", "b").is_confirmed


def test_verdict_names_no_aligned_loop_as_a_relay():
    sweep, plan = start_sweep()
    assert analyze_train(sweep, plan, lambda *_: None)
    [verdict] = [x for x in sweep.states["b"].verdicts if x.coupled]
    assert not verdict.unheld_loops
    assert min(abs(verdict.rise), abs(verdict.fall)) > verdict.threshold > 0 > verdict.rise * verdict.fall


def report_misalignment(observation, context, experiment):
    context.misaligned_loops[experiment.id] = experiment.aligned_loops[:1]


def lose_records(observation, context, experiment):
    del context.misaligned_loops[experiment.id]


def push_early(observation, context, experiment):
    index = next(i for i, x in enumerate(context.leases) if x.experiment_id == experiment.id)
    first, *others = (lease := context.leases[index]).pulses
    context.leases[index] = replace(
        lease, pulses=(replace(first, rise_earliest=first.rise_earliest - 1), *others)
    )


def expire_lease(observation, context, experiment):
    index = next(i for i, x in enumerate(context.leases) if x.experiment_id == experiment.id)
    changes = {"state": LeaseState.VOIDED, "void_reason": VoidReason.LEASE_EXPIRED}
    context.leases[index] = replace(context.leases[index], **changes)


def read_late(observation, context, experiment):
    observation.time_errors[:] = [2.0] * len(observation.times)


@pytest.mark.parametrize("fault", [report_misalignment, lose_records, push_early, expire_lease, read_late])
def test_unproven_train_spends_its_attempt_and_the_bystanders_hold_for_the_next(fault):
    sweep, plan = start_sweep()
    assert not analyze_train(sweep, plan, fault)
    pair = sweep.get_pair("a", "b")
    assert pair.attempt is None
    assert pair.false_alarm_budget < sweep.topology.settings.false_alarm_rate
    for plan in iter(sweep.plan_round, None):
        assert not any(x.aligned_loops for x in plan.experiments if x.sender == "a")
        sweep.analyze_holds(sweep.execute_round(plan))
    assert sweep.get_pair("a", "b").is_confirmed


def test_late_grant_spends_no_attempt_and_the_next_train_is_aligned():
    def void_lease(observation, context, experiment):
        index = next(i for i, x in enumerate(context.leases) if x.experiment_id == experiment.id)
        changes = {"state": LeaseState.VOIDED, "void_reason": VoidReason.LATE_GRANT, "pulses": ()}
        context.leases[index] = replace(context.leases[index], **changes)

    sweep, plan = start_sweep()
    budget = sweep.get_pair("a", "b").false_alarm_budget
    assert not analyze_train(sweep, plan, void_lease)
    assert sweep.get_pair("a", "b").false_alarm_budget == budget
    assert analyze_train(sweep, sweep.plan_round(), lambda *_: None)


def count_relayed_detections(mode):
    counts = run_confirmations(RelayCase(mode=mode), seed=0, run_count=40)
    assert counts["aligned_trains"] >= counts["runs"] == 40
    return counts["detections"], exceeds_rate(counts["detections"], 40, counts["level"] / 40)


def test_relays_cause_false_detections_only_if_they_are_neither_aligned_nor_checked():
    assert not count_relayed_detections("aligned")[1]
    assert not count_relayed_detections("late")[0]
    assert count_relayed_detections("unchecked")[1]


@pytest.mark.parametrize("reaction", ["follow", "oppose"])
def test_strong_relays_make_the_bystanders_hold_and_add_little_to_the_size(reaction):
    cases = (RelayCase(mode=x, reaction=reaction, is_coupled=True) for x in ("aligned", "held"))
    counts, held_counts = (run_confirmations(x, seed=0, run_count=10) for x in cases)
    assert counts["detections"] == 10
    assert counts["trains"] - counts["aligned_trains"] >= 9
    # All runs share one screening, and with it most of the size's error.
    assert counts["size_ratio"] / 10 == pytest.approx(held_counts["size_ratio"] / 10, abs=0.03)
