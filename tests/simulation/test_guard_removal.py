"""Each test runs the same schedules with a guard and without it. Its check must fail only without it."""

import math

import numpy as np
from msgspec.structs import replace

from tests.simulation.schedules import (
    create_coupling,
    create_loop,
    create_loops,
    create_scenario,
    get_final_map,
    list_failed_checks,
    run_faults,
)
from vantra.agent.hold import LocalHold
from vantra.detection import washout_lengths
from vantra.detection.confirmation import cfar
from vantra.detection.readings import phases
from vantra.detection.rules import duration
from vantra.experiment.round_index import RoundIndex
from vantra.experiment.trains import draw_schedules
from vantra.fleet.model import Channel
from vantra.leasing import rules
from vantra.protocol.records import AppliedPulse, LeaseState, VoidReason
from vantra.simulation.faults.schedule import PUSH_TRIGGER, Fault, Kind, Target
from vantra.simulation.scenario import ChannelModel, Disturbance
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.sensor import DisturbanceSignal
from vantra.store.memory import MemoryStore
from vantra.store.receivers import RECEIVER_PREFIX

# Whether a fault does harm depends on the plan, so each test covers several plans.
SEEDS = range(5)


def collect_failed_checks(*faults, scenario=None):
    results = [run_faults(*faults, scenario=scenario, seed=seed) for seed in SEEDS]
    return {check for result in results for check in list_failed_checks(result)}


def test_without_quarantine_two_senders_push_at_once(monkeypatch):
    fault = Fault(Kind.PAUSE, Target.LOOP, PUSH_TRIGGER, duration_seconds=1200)
    assert not collect_failed_checks(fault)

    def free_expired_lease(lease):
        return rules.void_lease(lease, VoidReason.LEASE_EXPIRED, lease.expires_at)

    monkeypatch.setattr(rules, "expire_lease", free_expired_lease)
    assert "overlapping_pushes" in collect_failed_checks(fault)


def test_without_token_check_a_paused_sender_yields_a_plausible_wrong_verdict(monkeypatch):
    """The example of docs/simulation.md: the chiller pauses between its grant and its push."""
    rack = create_loop("rack", parameters={}, channels=(Channel("temp", lag_seconds=30),))
    loops, couplings = [create_loop("chiller", channels=()), rack], [create_coupling("chiller", "rack", 1.0)]
    model = ChannelModel(sigma=0.1, offset=24, time_constant_seconds=30)
    scenario = create_scenario(loops, couplings, model, min_effect=5)
    faults = [Fault(Kind.PAUSE, Target.LOOP, "LeaseGranted", 600, earliest_time=600 * k) for k in range(12)]

    seeds = range(15)  # Without the check, about 30% of the plans yield the wrong verdict.

    def collect_outcomes():
        results = [run_faults(*faults, scenario=scenario, seed=seed) for seed in seeds]
        return [(get_final_map(result)["chiller", "rack"], list_failed_checks(result)) for result in results]

    assert collect_outcomes() == [(True, [])] * len(seeds)
    monkeypatch.setattr(washout_lengths, "PLANNED_CAP_FRACTION", 0.0)  # A washout would outlast the faults.
    assert collect_outcomes() == [(True, [])] * len(seeds)

    def assume_planned_pulses(observation, context, list_pushes=phases.list_pushes):
        leases, hold = [], (-math.inf, math.inf)
        for lease in context.leases:
            if lease.token and (experiment := context.round_index.experiments.get(lease.experiment_id)):
                pulses = tuple(AppliedPulse(p.start, p.start, p.end, p.end) for p in experiment.pulses)
                leases.append(replace(lease, state=LeaseState.COMPLETED, pulses=pulses, sender_hold=hold))
        return list_pushes(observation, replace(context, leases=leases))

    monkeypatch.setattr(phases, "list_pushes", assume_planned_pulses)
    checks_of_wrong_verdicts = [checks for is_coupled, checks in collect_outcomes() if not is_coupled]
    assert checks_of_wrong_verdicts
    assert all("token_without_push" in checks for checks in checks_of_wrong_verdicts)


def test_paused_receiver_supplies_no_incomplete_phase():
    loops = [create_loop("a", channels=()), create_loop("b"), create_loop("c")]
    fault = Fault(Kind.PAUSE, Target.RECEIVER, "LeaseGranted", duration_seconds=150)
    assert not collect_failed_checks(fault, scenario=create_scenario(loops, [], min_effect=20))


def test_without_phase_validation_a_verdict_cites_an_interrupted_hold(monkeypatch):
    """A receiver leaves its hold at the last falling edge, so the closing neutral phase is missing."""
    faults = [
        Fault(Kind.OWNER_ABORT, Target.RECEIVER, "ReleaseLease", 0, earliest_time=500 * k) for k in range(8)
    ]
    scenario = create_scenario(couplings=[])
    assert not collect_failed_checks(*faults, scenario=scenario)

    monkeypatch.setattr(phases, "is_covered", lambda *arguments: True)
    monkeypatch.setattr(phases, "has_complete_phases", lambda *arguments: True)
    assert "incomplete_phases" in collect_failed_checks(*faults, scenario=scenario)


def test_without_verdict_ordering_a_delayed_write_replaces_newer_verdicts(monkeypatch):
    commit = MemoryStore.commit

    def run_with_delayed_write(seed, has_compares, scenario=None):
        """Each receiver's first write is delivered again after its later writes, for a few hours."""
        scenario = scenario or create_scenario(create_loops("abc", max_lag_seconds=0))
        first_writes, due_writes = {}, []

        async def commit_with_duplicate(store, compares, operations):
            if due_writes and not compares:  # With the next heartbeat, so that a reader comes first.
                await commit(store, *due_writes.pop())
            for operation in operations:
                if operation.key.startswith(RECEIVER_PREFIX):
                    if operation.key in first_writes and store.revision < 3000:
                        due_writes.append(first_writes[operation.key])
                    first_writes.setdefault(operation.key, (compares if has_compares else [], [operation]))
            return await commit(store, compares, operations)

        monkeypatch.setattr(MemoryStore, "commit", commit_with_duplicate)
        return list_failed_checks(run_faults(scenario=scenario, seed=seed))

    assert not run_with_delayed_write(0, True, create_scenario(couplings=[], min_effect=20))
    assert not any(run_with_delayed_write(seed, has_compares=True) for seed in SEEDS)

    # Without compares, the duplicates reset each receiver before its long pushes, so no verdict is saved.
    monkeypatch.setattr(duration, "evaluate_rule", lambda *_: {})
    assert not any(run_with_delayed_write(seed, has_compares=True) for seed in SEEDS)
    assert any("lost_verdict" in run_with_delayed_write(seed, has_compares=False) for seed in SEEDS)


def test_without_local_hold_cap_a_faulty_coordinator_holds_a_loop_past_it(monkeypatch):
    def extend_hold(index, *arguments, build_assignment=RoundIndex.build_assignment):
        assignment = build_assignment(index, *arguments)
        if assignment and assignment.hold and assignment.round_id == 1:
            return replace(assignment, hold=replace(assignment.hold, end=assignment.hold.start + 2000))
        return assignment

    monkeypatch.setattr(RoundIndex, "build_assignment", extend_hold)
    scenario = create_scenario([create_loop("a"), create_loop("b")], couplings=[])
    assert run_faults(scenario=scenario).violations == []  # Includes that no loop is left held.

    monkeypatch.setattr(LocalHold, "compute_deadline", lambda hold: math.inf)
    assert "hold_over_cap" in list_failed_checks(run_faults(scenario=scenario))


def test_without_randomization_a_periodic_job_exceeds_the_false_alarm_rate():
    cell_count, cell_seconds, train_count, rate = 16, 30, 300, 0.01
    rng = np.random.default_rng(0)
    step_responses = np.triu(np.ones((cell_count + 1, cell_count + 2)), 1)
    step_responses -= step_responses.mean(axis=1, keepdims=True)

    def count_false_detections(choose_schedule):
        count = 0
        for index in range(train_count):
            job = DisturbanceSignal(Disturbance("water", "periodic", 60, 5, 30), key=str(index))
            readings = [job.compute_value(k * cell_seconds) + rng.normal() for k in range(cell_count + 2)]
            residuals = readings - np.mean(readings)
            steps = cfar.Steps(step_responses @ step_responses.T, step_responses @ readings, residuals)
            count += cfar.evaluate_edges(choose_schedule(), steps, 1.0, rate, rng).is_detection
        return count

    random_count = count_false_detections(lambda: draw_schedules(cell_count, 1, rng)[0])
    alternating_count = count_false_detections(lambda: np.arange(cell_count) % 2 == 0)
    assert not exceeds_rate(random_count, train_count, rate)
    assert exceeds_rate(alternating_count, train_count, rate)
