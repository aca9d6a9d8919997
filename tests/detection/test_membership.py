"""A receiver's evidence while its neighbors join, leave and change, also between a plan and its analysis."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from vantra.detection.evidence import EXPLORER_DTYPE, TEST_DTYPE, decode_evidence
from vantra.detection.receiver import summarize_demand
from vantra.detection.reconfiguration import restart_pairs
from vantra.fleet.model import Parameter
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundPlanner

LOOP_IDS = "abcdefg"


class ChurningSweep(ChangingSweep):
    """The plant keeps all loops of its scenario, whichever the fleet declares."""

    def __init__(self, couplings, seed, loop_ids=LOOP_IDS, **options):
        scenario = build_scenario(LOOP_IDS, couplings, **options)
        super().__init__(scenario, seed)
        self.fleet, self.states = scenario.fleet, {}
        self.topology = self.build_topology(loop_ids)
        self._planner = RoundPlanner(self.topology)
        self.start_sweep()

    def build_topology(self, loop_ids):
        return Topology(replace(self.fleet, loops=tuple(x for x in self.fleet.loops if x.id in loop_ids)))

    def declare_loops(self, loop_ids, changed=(), opened=()):
        changed = {*changed, *(set(loop_ids) - self.topology.loops.keys())}
        self.topology = topology = self.build_topology(loop_ids)
        self._planner = RoundPlanner(topology)
        self.states = {
            x: restart_pairs(topology, x, self.states.get(x), self._sweep_id, changed, set(opened), 0.0)
            for x in loop_ids
        }
        self._demands = {x: summarize_demand(topology, state) for x, state in self.states.items()}

    def analyze_holds(self, results):
        kept = (x for x in results if x[0].loop in self.states)
        super().analyze_holds([(x, replace(context, topology=self.topology)) for x, context in kept])

    def get_channel(self, receiver):
        return decode_evidence(self.states[receiver]).channels[0]

    def list_tests(self, receiver):
        pairs, tests = decode_evidence(self.states[receiver]).pairs, self.get_channel(receiver).tests
        return {(pairs[x[0]].sender, x[1]): x[2:] for x in np.frombuffer(tests, TEST_DTYPE).tolist()}

    def execute_train(self, receiver):
        """Return the results of the first round with a train for `receiver`, which are not analyzed."""
        while True:
            results = self.execute_round(plan := self.plan_round())
            if any(x.loop == receiver and x.confirmations for x in plan.holds):
                return results
            self.analyze_holds(results)


@pytest.mark.parametrize(("before", "after"), [("abcdefg", "bcdefg"), ("bcdefg", "abcdefg")])
def test_neighbor_that_leaves_or_joins_changes_no_other_test_or_reading(before, after):
    sweep = ChurningSweep([build_coupling("ed", 30)], 0, before)
    sweep.run_rounds(1)
    old_tests, old = sweep.list_tests("d"), sweep.get_channel("d")
    assert old.segments and np.isfinite(old_tests["e", 0][1])
    sweep.declare_loops(after)
    new_tests, new = sweep.list_tests("d"), sweep.get_channel("d")
    assert all(new_tests[key] == test for key, test in old_tests.items() if key[0] != "a")
    assert [x.values for x in new.segments] == [x.values for x in old.segments]
    assert new.noise == old.noise


@pytest.mark.parametrize("seed", range(3))
def test_sweep_is_right_although_a_neighbor_leaves_or_joins_in_every_round(seed):
    sweep, loop_ids = ChurningSweep([build_coupling("ed", 8), build_coupling("cf", 8)], seed), LOOP_IDS
    for _ in range(40):
        if not (plan := sweep.plan_round()):
            break
        results = sweep.execute_round(plan)
        loop_ids = "bcdefg" if "a" in loop_ids else "acdefg"
        sweep.declare_loops(loop_ids)
        sweep.analyze_holds(results)
    verdicts = {x: y.coupled for x, y in sweep.run_rounds(0).items() if not {"a", "b"} & set(x)}
    assert len(verdicts) == 20
    assert {pair for pair, is_coupled in verdicts.items() if is_coupled} == {("e", "d"), ("c", "f")}


def test_pushes_of_a_departed_sender_stay_out_of_the_noise_unit():
    sweep = ChurningSweep([build_coupling("ad", 200), build_coupling("ed", 6)], 1)
    results = sweep.execute_round(sweep.plan_round())
    sweep.declare_loops("bcdefg")
    sweep.plant.write_parameters("a", {"x": 0.0}, sweep.time)
    sweep.analyze_holds(results)
    verdicts = sweep.run_rounds()
    assert {x for x in "abcefg" if (x, "d") in verdicts and verdicts[x, "d"].coupled} == {"e"}
    assert sweep.get_channel("d").noise.unit < 1.5


def test_departed_sender_is_forgotten_with_the_readings():
    sweep = ChurningSweep([build_coupling("ad", 30)], 0)
    sweep.run_rounds(1)
    sweep.declare_loops("bcdefg")
    assert sweep.get_pair("a", "d").has_left
    sweep.start_sweep()
    assert [x.sender for x in decode_evidence(sweep.states["d"]).pairs] == list("bcefg")
    assert not sweep.get_channel("d").neighbors


@pytest.mark.parametrize("has_left", [False, True])
def test_loop_that_joins_during_a_train_is_named(has_left):
    sweep = ChurningSweep([build_coupling("ed", 30)], 0, "bcdefg")
    results = sweep.execute_train("d")
    sweep.declare_loops(LOOP_IDS)
    if has_left:
        sweep.declare_loops("bcdefg")
    sweep.analyze_holds(results)
    verdict = next(x for x in sweep.states["d"].verdicts if x.sender == "e")
    assert verdict.coupled and "a" in verdict.unheld_loops


def test_loop_that_has_joined_holds_for_later_trains():
    sweep = ChurningSweep([build_coupling("ed", 30)], 0, "bcdefg")
    sweep.declare_loops(LOOP_IDS)
    _, context = sweep.execute_train("d")[0]
    assert "a" in context.round_index.holds["d"].required_loops


def test_push_of_an_earlier_configuration_is_no_evidence():
    sweep = ChurningSweep([], 0)
    results = sweep.execute_round(sweep.plan_round())
    wider = replace(sweep.fleet.loops[0], parameters={"x": Parameter(-2.0, 0.0, 2.0)})
    sweep.fleet = replace(sweep.fleet, loops=(wider, *sweep.fleet.loops[1:]))
    sweep.declare_loops(LOOP_IDS, changed="a", opened="a")
    sweep.analyze_holds(results)
    assert not sweep.get_pair("a", "d").tokens
    assert sweep.get_pair("e", "d").tokens


def test_hold_of_a_receiver_with_another_unit_is_no_evidence():
    sweep = ChurningSweep([], 0)
    results = sweep.execute_round(sweep.plan_round())
    first = sweep.fleet.loops[0]
    first = replace(first, channels=(replace(first.channels[0], unit="kW"),))
    sweep.fleet = replace(sweep.fleet, loops=(first, *sweep.fleet.loops[1:]))
    sweep.declare_loops(LOOP_IDS)
    sweep.analyze_holds(results)
    assert not sweep.get_channel("a").segments
    assert sweep.get_channel("d").segments


@pytest.mark.parametrize("non_reporting_loops", [(), ("a",)])
def test_loop_that_is_declared_late_leaves_the_noise_unit(non_reporting_loops):
    couplings = [build_coupling("ad", 40), build_coupling("ed", 6)]
    sweep = ChurningSweep(couplings, 0, "bcdefg", non_reporting_loops=non_reporting_loops)
    sweep.run_rounds(1)
    assert sweep.get_channel("d").noise.unit > 10
    sweep.declare_loops(LOOP_IDS, opened="a")
    sweep.run_rounds(1)
    assert 0 in np.frombuffer(sweep.get_channel("d").segments[0].explorers, EXPLORER_DTYPE)["sender"]
    verdicts = sweep.run_rounds()
    assert verdicts["a", "d"].coupled and verdicts["e", "d"].coupled


def test_required_loop_that_is_removed_during_a_train_is_named():
    sweep = ChurningSweep([build_coupling("ed", 30)], 0, "bcdefg")
    sweep.declare_loops(LOOP_IDS)
    observation, context = next(x for x in sweep.execute_train("d") if x[0].loop == "d")
    sweep.declare_loops("bcdefg")
    holds = {x: hold for x, hold in context.reported_holds.items() if x != "a"}
    sweep.analyze_holds([(observation, replace(context, reported_holds=holds))])
    verdict = next(x for x in sweep.states["d"].verdicts if x.sender == "e")
    assert verdict.coupled and "a" in verdict.unheld_loops


def test_channel_is_calibrated_although_every_hold_has_a_short_lived_neighbor():
    sweep = ChurningSweep([build_coupling("ed", 8)], 0, "bcdefg")
    for _ in range(40):
        if not (plan := sweep.plan_round()):
            break
        results = sweep.execute_round(plan)
        sweep.declare_loops(LOOP_IDS)
        sweep.declare_loops("bcdefg")
        sweep.analyze_holds(results)
    verdicts = sweep.run_rounds(0)
    assert len(verdicts) == 30
    assert [pair for pair, verdict in verdicts.items() if verdict.coupled] == [("e", "d")]
