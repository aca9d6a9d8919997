"""Each exemption of the fault checks accepts its own case, and rejects the faults that resemble it."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from tests.simulation.schedules import create_loop, create_scenario
from vantra.agent.actuation import Actuation
from vantra.fleet.model import Parameter
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Pulse
from vantra.simulation.faults.history import Grant
from vantra.simulation.faults.invariants import PromiseChecker
from vantra.simulation.faults.plant_safety import PlantSafetyChecker
from vantra.simulation.faults.schedule import FaultSchedule, Kind
from vantra.simulation.fleet_timeline import FleetTimeline
from vantra.simulation.run_record import ActuationRow, FaultRow
from vantra.simulation.virtual.actuator import AppliedWrite

NEUTRAL = 18
TOKEN = 7
OTHER_WRITER = None  # As a setpoint: a write that is not the agent's.
RAMPED_PARAMETERS = {"setpoint": Parameter(16, NEUTRAL, 22, max_slew_rate=1)}


def create_checker(writes, targets, **loop_fields):
    """`writes` are pairs of a time and a setpoint. A guardrail voids the experiment with `targets`."""
    pulses = tuple(Pulse(100 * k, 100 * k + 60, 0) for k in range(1, len(targets) + 1))
    experiment = Experiment("1-0", "a", pulses, push_values=tuple({"setpoint": x} for x in targets))
    scenario = create_scenario([create_loop("a", **loop_fields)], [])
    history = SimpleNamespace(
        fleets=FleetTimeline(scenario.fleet),
        actuations=[],
        writes=[],
        faults=[FaultRow(t, t + 10, Kind.SECOND_WRITER, "a") for t, x in writes if x is OTHER_WRITER],
        grants={("a", TOKEN): Grant(experiment, [0], void_reasons={VoidReason.GUARDRAIL: 0})},
        clock_errors=defaultdict(float),
        clock_steps=[],
        stops=[],
    )
    previous_values = {"setpoint": NEUTRAL}
    for time, setpoint in [(0, NEUTRAL), *writes]:
        mode = {OTHER_WRITER: "optimize", NEUTRAL: "hold"}.get(setpoint, "push")
        actuation = Actuation({"setpoint": setpoint or 17.5}, TOKEN if mode == "push" else None)
        history.actuations.append(ActuationRow(time, "a", mode, actuation.token))
        if setpoint is not OTHER_WRITER:
            history.writes.append(AppliedWrite(time, "a", previous_values, actuation, is_delayed=False))
        previous_values = dict(actuation)
    history.actuations.append(ActuationRow(1000, "a", "optimize"))
    return PromiseChecker(FaultSchedule(0, scenario, ()), history)


def collect_failed_checks(checker):
    return {violation.check for violation in PlantSafetyChecker(checker).find_violations()}


@pytest.mark.parametrize(
    ("writes", "is_hold_interrupted"),
    [
        pytest.param([(99.86, OTHER_WRITER), (100, 22)], False, id="after_the_final_read"),
        pytest.param([(98.4, OTHER_WRITER), (100, 22)], True, id="before_the_final_read"),
        pytest.param([(100, 22), (130, OTHER_WRITER), (130.5, 22)], True, id="overwritten_within_a_phase"),
    ],
)
def test_other_writer_is_ignored_only_just_before_an_edge(writes, is_hold_interrupted):
    checker = create_checker([*writes, (160, NEUTRAL)], [22])
    assert (len(checker.timeline.holds["a"]) > 1) == is_hold_interrupted


@pytest.mark.parametrize(
    ("later_writes", "is_violation"),
    [
        pytest.param([(104, 20), (106, NEUTRAL)], False, id="step_back_equals_another_target"),
        pytest.param([(104, 20), (106, NEUTRAL), (200, 20), (260, NEUTRAL)], True, id="later_pulse"),
        pytest.param([(104, 19), (106, 17), (108, 16), (200, NEUTRAL)], True, id="ramp_to_another_target"),
    ],
)
def test_guardrail_excuses_a_short_dwell_only_if_the_push_ends(later_writes, is_violation):
    writes = [(100, 20.5), (102, 22), *later_writes]
    checker = create_checker(writes, [22, 20, 16], parameters=RAMPED_PARAMETERS, min_dwell_seconds=30)
    assert ("min_dwell_seconds" in collect_failed_checks(checker)) == is_violation


@pytest.mark.parametrize(
    ("later_writes", "is_violation"),
    [
        pytest.param([(160.1, OTHER_WRITER), (165, 19), (168, NEUTRAL)], False, id="before_the_read_back"),
        pytest.param([(161, OTHER_WRITER), (165, 19), (168, NEUTRAL)], True, id="ignored_read_back"),
        pytest.param([(161, OTHER_WRITER), (165, 17.8), (168, NEUTRAL)], False, id="back_from_other_values"),
        pytest.param([(161, OTHER_WRITER), (165, 17), (168, NEUTRAL)], True, id="beyond_other_values"),
        pytest.param([(161, OTHER_WRITER), (165, 17.55), (225, NEUTRAL)], True, id="stays_near_other_values"),
        pytest.param([(160.1, OTHER_WRITER), (165, 19.9), (225, NEUTRAL)], True, id="stays_near_own_values"),
        pytest.param([(161, OTHER_WRITER), (190, 17.8), (193, NEUTRAL)], False, id="after_the_other_writer"),
        pytest.param(
            [(161, OTHER_WRITER), (190, 21), (193, NEUTRAL)], True, id="rise_after_the_other_writer"
        ),
        pytest.param(
            [(161, OTHER_WRITER), (163, NEUTRAL), (190, 19), (193, NEUTRAL)], True, id="after_neutral"
        ),
        pytest.param([(161, NEUTRAL), (165, 19), (168, NEUTRAL)], True, id="no_other_writer"),
        pytest.param([(160.1, OTHER_WRITER), (165, 19), (168, 22), (220, NEUTRAL)], True, id="second_pulse"),
        pytest.param(
            [(160.1, OTHER_WRITER), (165, 19), (168, 21.9), (220, NEUTRAL)], True, id="smaller_pulse"
        ),
    ],
)
def test_only_the_remainder_of_a_ramp_back_is_no_second_push(later_writes, is_violation):
    writes = [(100, 20), (102, 22), (160, 20), *later_writes]
    checker = create_checker(writes, [22], parameters=RAMPED_PARAMETERS, max_pushes_per_day=1)
    assert ("max_pushes_per_day" in collect_failed_checks(checker)) == is_violation


@pytest.mark.parametrize(("setpoint", "is_violation"), [(17.8, False), (21, True)])
def test_ramp_back_may_follow_a_first_step_that_was_overwritten_at_once(setpoint, is_violation):
    writes = [(100, 20), (100, OTHER_WRITER), (126, setpoint), (129, NEUTRAL)]
    checker = create_checker(writes, [22], parameters=RAMPED_PARAMETERS, max_pushes_per_day=1)
    assert ("max_pushes_per_day" in collect_failed_checks(checker)) == is_violation
