"""The quick subset of `benchmarks/fault_schedules.py --safety`. Each schedule fails without its guard."""

import dataclasses

import pytest
from msgspec.structs import replace

from tests.simulation.schedules import create_loop, create_scenario, list_failed_checks
from vantra.coordinator.membership.election import Election
from vantra.coordinator.safety import stop_records, violations
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.restore_confirmation import Restores
from vantra.coordinator.safety.suspect_pushes import SuspectPushes
from vantra.fleet.model import Channel, Resource
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import (
    GUARDRAIL_LIMIT,
    FaultSchedule,
    SafetyFault,
    SafetyKind,
    generate_safety_schedule,
)


async def do_nothing(*_):
    pass


def keep_first_scope(first, second):
    return first or second


# By the check that fails without it: the faults, and the attributes that remove a guard.
GUARDS = {
    "unreduced_amplitude/delayed": (
        [(SafetyKind.DELAYED_VIOLATION, 0.7)] * 3,
        [(violations, "DELAYED_EFFECT_TRIALS", 0)],
    ),
    "lease_above_amplitude": (
        [(SafetyKind.DELAYED_VIOLATION, 0.0)] * 3,
        [(Amplitudes, "get_amplitude", lambda *_: 1.0)],
    ),
    "guarded_push_on_full_store": (
        [(SafetyKind.VIOLATION_ON_FULL_STORE, 0.5)] * 3,
        [(Election, "can_publish", property(lambda election: election.has_quorum))],
    ),
    "unreduced_amplitude/full_store": (
        [(SafetyKind.VIOLATION_ON_FULL_STORE, 0.5)],
        [(SuspectPushes, "resume_reductions", do_nothing)],
    ),
    "stop_ended_without_release/scope": (
        [(SafetyKind.STOPS_ACROSS_PARTITION, 0.0)],
        [(stop_records, "merge_stops", keep_first_scope)],
    ),
    "stop_ended_without_release/id": (
        [(SafetyKind.STOPS_ACROSS_PARTITION, 1.0)],
        [(stop_records.StopRepository, "_is_ended_by_release", lambda *_: True)],
    ),
    "overlapping_pushes": (
        [(SafetyKind.FLEET_CHANGE_AFTER_BACKUP, 0.5)],
        [(Quarantines, "is_restore_unconfirmed", False), (Restores, "_extend_quarantines", do_nothing)],
    ),
}


def collect_failed_checks(faults, seed):
    guarded = [create_loop(name, channels=(Channel("temp", max=GUARDRAIL_LIMIT),)) for name in "bc"]
    scenario = create_scenario([create_loop("a"), *guarded], [], min_effect=2.0)
    fleet = replace(scenario.fleet, resources=(*scenario.fleet.resources, Resource("spare")))
    safety_faults = tuple(SafetyFault(kind, 120.0, fraction) for kind, fraction in faults)
    schedule = FaultSchedule(
        seed, dataclasses.replace(scenario, fleet=fleet), (), safety_faults=safety_faults
    )
    return list_failed_checks(run_schedule(schedule))


@pytest.mark.parametrize("seed", range(3))
def test_schedule_breaks_no_invariant_and_completes_its_sweep(seed):
    schedule = generate_safety_schedule(seed)
    result = run_schedule(schedule)
    assert set(result.history.safety_faults) == {fault.kind for fault in schedule.safety_faults}
    assert result.violations == []


@pytest.mark.parametrize("name", GUARDS)
def test_check_fails_only_without_its_guard(monkeypatch, name):
    faults, patches = GUARDS[name]
    with monkeypatch.context() as context:
        for patch in patches:
            context.setattr(*patch)
        # Whether a fault does harm depends on the plan. For some guards, it does with 3 of 10 seeds.
        failing_seeds = (x for x in range(20) if name.partition("/")[0] in collect_failed_checks(faults, x))
        failing_seed = next(failing_seeds, None)
    assert failing_seed is not None
    for seed in sorted({0, 1, failing_seed}):
        assert not collect_failed_checks(faults, seed), seed


def test_schedule_has_an_unguarded_sender_although_every_actuator_is_fenced():
    schedule = generate_safety_schedule(3400020)
    [unguarded] = [x for x in schedule.scenario.fleet.loops if x.channels[0].max != GUARDRAIL_LIMIT]
    assert unguarded.parameters and not unguarded.fenced_actuator
    assert run_schedule(schedule).violations == []
