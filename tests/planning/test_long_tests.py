"""A test with a long way to go takes several steps in one hold."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import build_scenario
from vantra.detection.evidence import LOOK_DTYPE
from vantra.detection.ledger import Ledger
from vantra.detection.model.events import BLOCK_LENGTH
from vantra.detection.receiver import summarize_demand
from vantra.detection.requests import build_payload
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.experiment.rule_ids import RuleId
from vantra.fleet.model import Settings
from vantra.planning.rounds.demand import RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.groups import group_requests
from vantra.planning.rounds.jobs import shape_jobs
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.signal_kinds import SIGNAL_KINDS, build_uniform_scenario


def create_sweep(loop_count):
    return IdealSweep(build_uniform_scenario(SIGNAL_KINDS["white"], Settings(), loop_count, 0, 1, 0), 0)


def count_first_pulses(sweep, ledger, **fields):
    """Return the pulse count of the job that serves the first request of "loop-0"."""
    demands = {"loop-0": summarize_demand(sweep.topology, sweep.states["loop-0"], ledger)}
    fleet = FleetArrays(sweep.topology)
    demand = RoundDemand(
        fleet, RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands=demands, **fields)
    )
    keys = group_requests(fleet, demand, demand.requests)
    jobs, request_jobs = shape_jobs(fleet, demand, demand.requests, keys)
    return jobs.pulse_counts[request_jobs[0]]


def count_planned_pulses(rule_id, look_count, other_deficit=0.0, **fields):
    """Return the pulses of the next job for a test that `rule_id` keeps open after `look_count` looks."""
    sweep = create_sweep(8)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    ledger = Ledger(sweep.topology, sweep.states["loop-0"])
    channel, ledger.is_open[:] = ledger.channels[0], True
    channel.tests[["error", "score", "cleared", "deficit", "rule_id"]] = 0.3, 0.0, 0, other_deficit, rule_id
    channel.tests["deficit"][0] = 2.0
    looks = np.array([(0, 0, True)] * look_count, LOOK_DTYPE)
    channel.model.segments = [replace(channel.model.segments[0], looks=looks.tobytes())]
    return count_first_pulses(sweep, ledger, **fields)


def test_looks_double_only_for_a_rule_that_cannot_size_them():
    assert [count_planned_pulses(RuleId.EVENT_RATE, count) for count in (1, 2, 3, 4, 9)] == [1, 2, 4, 8, 8]
    assert count_planned_pulses(RuleId.MEAN, 9) == 1


def test_no_look_is_repeated_on_a_lock_with_a_long_queue():
    assert count_planned_pulses(RuleId.EVENT_RATE, 9, other_deficit=200.0) == 1


@pytest.mark.parametrize("fields", [{"was_interrupted": True}, {"remaining_pulses": 50}])
def test_no_look_is_repeated_after_an_interruption_or_under_a_pulse_limit(fields):
    assert count_planned_pulses(RuleId.EVENT_RATE, 9, constraints={"loop-1": LoopConstraint(**fields)}) == 1


@pytest.mark.parametrize(("loop_count", "min_fraction", "max_fraction"), [(20, 0.35, 0.9), (200, 0.0, 0.3)])
def test_long_test_ends_no_later_than_the_queue_of_its_lock(loop_count, min_fraction, max_fraction):
    def count_pulses(other_deficit):
        sweep = create_sweep(loop_count)
        ledger = Ledger(sweep.topology, sweep.states["loop-0"])
        tests = ledger.channels[0].tests
        tests[["error", "deficit"]] = 0.3, other_deficit
        tests["deficit"][0] = 120.0
        return count_first_pulses(sweep, ledger)

    assert min_fraction <= count_pulses(8.0) / count_pulses(0.0) <= max_fraction


def test_look_at_a_coincidence_of_a_partial_probe_has_a_whole_block_of_readings():
    sweep = IdealSweep(build_scenario("ab", [], parameters="xy"), 0)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    ledger = Ledger(sweep.topology, sweep.states["a"])
    tests, ledger.is_open[:] = ledger.channels[0].tests, True
    tests[["error", "score", "cleared", "deficit", "rule_id"]] = 0.3, 0.0, 0, 0.5, RuleId.MEAN
    tests["rule_id"][2], ledger.channels[0].model.noise.difference_count = RuleId.EVENT_RATE, 100
    requests = np.frombuffer(decode_payload(build_payload(ledger)).requests, REQUEST_DTYPE)
    assert requests["width_cells"][2:].tolist() == [BLOCK_LENGTH, 0]


def test_further_looks_at_a_coupled_pair_are_widened_and_repeated_as_their_rule_needs():
    sweep = IdealSweep(build_scenario("ab", [], parameters="xy"), 0)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    ledger = Ledger(sweep.topology, sweep.states["a"])
    channel, ledger.is_open[:], ledger.pairs[0].is_confirmed = ledger.channels[0], True, True
    channel.tests[["error", "score", "cleared", "deficit", "rule_id"]] = 0.3, 0.0, 0, 0.5, RuleId.MEAN
    channel.tests["rule_id"][2], channel.model.noise.difference_count = RuleId.EVENT_RATE, 100
    looks = np.array([(0, 2, True)] * 3, LOOK_DTYPE)
    channel.model.segments = [replace(channel.model.segments[0], looks=looks.tobytes())]
    requests = np.frombuffer(decode_payload(build_payload(ledger)).requests, REQUEST_DTYPE)
    assert requests[["rule_id", "width_cells", "min_cell_count"]][2:].tolist() == [
        (RuleId.FURTHER_EFFECTS, BLOCK_LENGTH, 4),
        (RuleId.FURTHER_EFFECTS, 0, 0),
    ]
