"""Experiments are sized for the rate at which faults interrupt them."""

import itertools
import math
from collections import Counter

import pytest

from tests.detection.sweeps import build_coupling, build_scenario
from tests.planning.test_round_admission import build_topology, plan_round
from vantra.agent.push import ACQUIRE_LEAD_TRIALS
from vantra.detection.readings.phases import MIN_PHASE_TRIALS
from vantra.detection.receiver import summarize_demand
from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.fleet.model import Channel, Settings
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan
from vantra.simulation.ideal_sweep import IdealSweep

CELL_SECONDS = Settings().trial_seconds


def build_slow_topology(loop_count):
    channels = (Channel("c", lag_seconds=120.0),)
    return build_topology(loop_count, loop_count, list_channels=lambda _: channels, max_hold_seconds=5400)


def list_pulse_seconds(plan):
    return [x.end - x.start for experiment in plan.experiments for x in experiment.pulses]


def add_round(effort, experiment_count, voids, seconds=600.0):
    experiments = tuple(Experiment(str(x), "a", (Pulse(0.0, seconds, 0),)) for x in range(experiment_count))
    plan = RoundPlan(1, 1, 0.0, seconds, (), experiments)
    return effort.add_round(plan, RoundUsage(1, 1, seconds, experiment_count, voids=voids))


@pytest.mark.parametrize("seconds", [60.0, 900.0])
def test_hazard_is_estimated_from_the_experiments_that_started(seconds):
    interrupted_count = round(1000 * (1 - math.exp(-seconds / 600)))
    voids = {VoidReason.LEASE_EXPIRED: interrupted_count, VoidReason.NOT_STARTED: 500}
    effort = add_round(ComponentEffort(1), 1500, voids, seconds)
    assert effort.estimate_hazard() == pytest.approx(1 / 600, rel=0.02)


def test_late_grants_are_averaged_like_all_voids():
    effort = add_round(ComponentEffort(1), 100, {VoidReason.LATE_GRANT: 10, VoidReason.LATE_PUSH: 30})
    assert effort.late_grant_fraction == pytest.approx(effort.void_fraction / 4) and effort.void_fraction


def test_hazard_is_finite_and_needs_several_recent_faults():
    assert add_round(ComponentEffort(1), 1, {VoidReason.LEASE_EXPIRED: 1}).estimate_hazard() == 0
    effort = add_round(ComponentEffort(1), 4, {VoidReason.LEASE_EXPIRED: 4})
    assert 1 / 600 < effort.estimate_hazard() < 2 / 600
    assert add_round(effort, 2, {VoidReason.NOT_STARTED: 2}).estimate_hazard() == effort.estimate_hazard()
    for _ in range(15):
        effort = add_round(effort, 2, {})
    assert effort.estimate_hazard() == 0


def test_pulse_lasts_about_the_mean_time_between_faults():
    topology = build_slow_topology(2)
    plain, rare, frequent = (plan_round(topology, hazard_per_second=x) for x in (0.0, 1e-6, 1 / 90))
    assert rare == plain
    assert max(list_pulse_seconds(frequent)) == 120 < max(list_pulse_seconds(plain)) / 1.5
    assert len(frequent.experiments) > len(plain.experiments)


def test_pulses_keep_narrowing_while_none_completes():
    topology, effort, widths = build_slow_topology(2), ComponentEffort(1), []
    for _ in range(40):
        plan = plan_round(topology, hazard_per_second=effort.estimate_hazard())
        widths.append(max(list_pulse_seconds(plan)))
        effort = add_round(effort, 2, {VoidReason.LEASE_EXPIRED: 2}, widths[-1])
    assert widths[-1] < widths[0] / 4


def test_train_is_divided_as_the_hazard_grows():
    settings = Settings(false_alarm_rate=1e-6)
    sweep = IdealSweep(build_scenario("ab", [build_coupling("ba", 3)], settings=settings), 0)
    for plan in itertools.takewhile(
        lambda x: not any(y.train for y in x.experiments), iter(sweep.plan_round, None)
    ):
        sweep.analyze_holds(sweep.execute_round(plan))
    demands = {x: summarize_demand(sweep.topology, state) for x, state in sweep.states.items()}
    plans = (plan_round(sweep.topology, demands, hazard_per_second=x) for x in (0.0, 1 / 600, 1 / 30))
    [whole], parts, shortest = ([x.train for x in plan.experiments if x.train] for plan in plans)
    assert whole.cell_count > parts[0].cell_count > shortest[0].cell_count == MIN_CELL_COUNT
    assert sum(x.cell_count for x in parts) == pytest.approx(whole.cell_count, abs=parts[0].cell_count)
    assert shortest[0].end - shortest[0].start == 60


@pytest.mark.parametrize(("loop_count", "is_repeated"), [(2, True), (16, False)])
def test_experiments_are_repeated_only_on_an_idle_lock(loop_count, is_repeated):
    plan = plan_round(build_slow_topology(loop_count), void_fraction=0.6, hazard_per_second=1 / 120)
    counts = Counter((x.sender, x.pulses[0].probe_index) for x in plan.experiments)
    assert (max(counts.values()) > 1) == is_repeated


@pytest.mark.parametrize(("void_fraction", "is_separated"), [(0.0, False), (0.2, True)])
def test_voided_lease_does_not_contaminate_the_previous_experiment(void_fraction, is_separated):
    experiments = plan_round(build_slow_topology(16), void_fraction=void_fraction).experiments
    gap_seconds = min(y.start - x.end for x, y in itertools.pairwise(experiments))
    assert (gap_seconds > (ACQUIRE_LEAD_TRIALS + MIN_PHASE_TRIALS) * CELL_SECONDS) == is_separated
