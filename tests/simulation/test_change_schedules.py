"""Fault schedules with fleet changes, and their checks."""

import functools

import pytest
from msgspec.structs import replace

from tests.simulation.schedules import create_loop, create_scenario, list_failed_checks
from vantra.fleet.model import Parameter
from vantra.simulation.faults.history import StopEpisode
from vantra.simulation.faults.runner import check_history, run_schedule
from vantra.simulation.faults.schedule import (
    ChangeFault,
    ChangeKind,
    FaultSchedule,
    Kind,
    Step,
    generate_change_schedule,
    generate_schedule,
)
from vantra.simulation.fleet_timeline import FleetTimeline

SEEDS = range(12)
NARROW_PARAMETERS = {"setpoint": Parameter(17, 18, 19)}


@functools.cache
def run_seed(seed):
    return run_schedule(generate_change_schedule(seed), uses_scripted_detector=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_changes_break_no_invariant_and_the_sweep_completes(seed):
    assert run_seed(seed).violations == []


def test_subset_applies_every_kind_of_change_and_reaches_every_step():
    histories = [run_seed(seed).history for seed in SEEDS]
    assert {row.kind for history in histories for row, _ in history.fleet_changes} == set(ChangeKind)
    assert {step for history in histories for step in history.change_steps} == set(Step)


def test_changes_leave_the_other_faults_of_a_seed_as_they_are():
    for seed in SEEDS:
        plain, changing = generate_schedule(seed), generate_change_schedule(seed)
        assert changing.scenario.build_initial_fleet() == plain.scenario.fleet
        assert changing.faults == tuple(fault for fault in plain.faults if fault.kind is not Kind.RESTORE)


@pytest.fixture
def edited_run():
    """Two pairs of loops that push at the same time, on separate resources. One loop is edited after that."""
    loops = [replace(create_loop(x), resources=("water" if x in "ab" else "power",)) for x in "abcd"]
    changes = (ChangeFault(ChangeKind.EDIT, Step.ANALYSIS),)
    schedule = FaultSchedule(0, create_scenario(loops), (), change_faults=changes)
    result = run_schedule(schedule, uses_scripted_detector=True)
    assert result.violations == []
    return schedule, result


def check_with_fleet(edited_run, time, loop_id, **fields):
    """Return the failed checks if the loop had these fields from `time` on, or had left without any."""
    schedule, result = edited_run
    fleet = schedule.scenario.fleet
    loops = tuple(
        replace(x, **fields) if x.id == loop_id else x for x in fleet.loops if fields or x.id != loop_id
    )
    result.history.fleets = FleetTimeline(fleet)
    result.history.fleets.append_fleet(time, replace(fleet, loops=loops))
    return list_failed_checks(check_history(schedule, result.history, result.sweep))


def test_pushes_are_checked_against_the_resources_in_force(edited_run):
    failed_checks = check_with_fleet(edited_run, 0, "c", resources=("water", "power"))
    assert {"overlapping_pushes", "contaminated_verdict"} <= set(failed_checks)
    assert check_with_fleet(edited_run, 1e9, "c", resources=("water", "power")) == []


def test_pushes_are_checked_against_the_loops_and_ranges_in_force(edited_run):
    assert check_with_fleet(edited_run, 0, "c", parameters=NARROW_PARAMETERS) == ["push_outside_fleet"]
    assert check_with_fleet(edited_run, 0, "c") == ["push_outside_fleet"]


def test_a_clearance_does_not_cover_a_wider_range(edited_run):
    parameters = {"setpoint": Parameter(16, 18, 30)}
    assert check_with_fleet(edited_run, 1e9, "c", parameters=parameters) == ["clearance_of_narrower_range"]


def test_a_verdict_may_vanish_only_with_its_pair(edited_run):
    history = edited_run[1].history
    end_time = history.map_read_spans[-1][1]
    history.map_reads.append([row for row in history.map_reads[-1] if "c" not in (row.sender, row.receiver)])
    history.map_read_spans.append((end_time + 10, end_time + 11))
    assert check_with_fleet(edited_run, end_time + 5, "c") == []
    assert check_with_fleet(edited_run, end_time + 20, "c") == ["lost_verdict"]


def test_a_restriction_must_end_the_pushes_and_a_change_must_take_effect(edited_run):
    schedule, result = edited_run
    [(row, loop)] = result.history.fleet_changes
    row = replace(row, kind=ChangeKind.TIGHTEN, time=0, saved_at=1, applied_at=None)
    result.history.fleet_changes = [(row, replace(loop, parameters=NARROW_PARAMETERS))]
    result = check_history(schedule, result.history, result.sweep)
    assert list_failed_checks(result) == ["late_restriction", "lost_fleet_change"]


def test_a_scoped_stop_binds_a_loop_only_while_it_is_on_the_resource(edited_run):
    schedule, result = edited_run
    fleet = schedule.scenario.fleet
    moved = replace(
        fleet, loops=tuple(replace(x, resources=("power",)) if x.id == "a" else x for x in fleet.loops)
    )
    result.history.stops.append(StopEpisode("stop", ("power",), 0.0, 0.0, 1e9))

    def is_reported(first_fleet, time, second_fleet):
        result.history.fleets = FleetTimeline(first_fleet)
        result.history.fleets.append_fleet(time, second_fleet)
        violations = check_history(schedule, result.history, result.sweep).violations
        return any(x.check == "emergency_stop" and x.detail.startswith("a ") for x in violations)

    assert is_reported(fleet, 1, moved) and is_reported(moved, 1e8, fleet)
    assert not is_reported(fleet, 1e8, moved) and not is_reported(moved, 1, fleet)
