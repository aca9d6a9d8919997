"""A slot of an interleaved pass confirms a coupling, and keeps its level under any noise (P6)."""

import itertools
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, build_coupling, build_scenario
from vantra.detection.analysis import analyze_hold
from vantra.detection.confirmation import cfar
from vantra.detection.evidence import decode_evidence
from vantra.experiment.round_index import RoundIndex
from vantra.experiment.slots import draw_slots, recover_slot
from vantra.fleet.model import Settings
from vantra.planning.rounds import planner
from vantra.protocol.records import AppliedPulse, LeaseState, VoidReason
from vantra.protocol.rounds import Experiment, Pulse, SlotDesign
from vantra.simulation.ideal_sweep import IdealSweep

LOOP_IDS = "abcdefghijkl"
# The receiver "b" has two senders, and pushes in the same pass.
PAIRS = [*map("".join, itertools.pairwise(LOOP_IDS)), "lb"]


def build_dense_scenario(model=MODEL, **settings):
    couplings = [build_coupling(pair, 12) for pair in PAIRS]
    return build_scenario(
        LOOP_IDS, couplings, model=model, settings=Settings(false_alarm_rate=0.02, **settings)
    )


def plan_first_pass(sweep):
    """Return the first plan with confirmations. They wait until no other request is left."""

    def select_screening(fleet, demand, requests):
        return requests.select_rows(requests.cell_counts == 0)

    with patch.object(planner, "select_due_requests", select_screening):
        while (plan := sweep.plan_round()) and not any(x.design for x in plan.experiments):
            sweep.analyze_holds(sweep.execute_round(plan))
    return plan


class SlotHold:
    """The hold of "b" in a pass whose slot of `experiment` does not reach the plant."""

    def __init__(self, model):
        sweep = IdealSweep(build_dense_scenario(model), 0)
        self.plan = plan_first_pass(sweep)
        [hold] = [x for x in self.plan.holds if x.loop == "b"]
        slots = [x for x in self.plan.experiments if x.slots]
        self.experiment, self.later = [x for x in slots if x.id in hold.confirmations]
        self.design, self.state = self.experiment.slots, sweep.states["b"]
        sweep.list_applied_pulses = lambda x: () if x is self.experiment else x.pulses
        [(self.observation, self.context)] = [x for x in sweep.execute_round(self.plan) if x[0].loop == "b"]
        [self.lease] = [x for x in self.context.leases if x.experiment_id == self.experiment.id]
        self.candidates = sorted(
            [recover_slot(self.design, *self.experiment.pulses), *self.design.sham_slots]
        )

    def move_pulse(self, slot):
        """Return the context of the draw in which `experiment` has taken `slot`."""
        start = self.design.start + slot * self.design.slot_seconds
        end = start + self.design.pulse_seconds
        design = replace(self.design, sham_slots=tuple(x for x in self.candidates if x != slot))
        moved = replace(self.experiment, pulses=(Pulse(start, end, self.experiment.pulses[0].probe_index),))
        experiments = [moved if x is self.experiment else x for x in self.plan.experiments]
        experiments = [replace(x, slots=design) if x.slots == self.design else x for x in experiments]
        plan = replace(self.plan, experiments=tuple(sorted(experiments, key=lambda x: x.start)))
        pulses = (AppliedPulse(start, start, end, end),)
        lease = replace(self.lease, pulses=pulses, granted_at=start, closed_at=end)
        leases = [lease if x is self.lease else x for x in self.context.leases]
        return replace(
            self.context, round_index=RoundIndex(self.context.round_index.topology, plan), leases=leases
        )

    def record_test(self, context, observation=None):
        """Return the arguments and the result of the slot's test."""
        records, evaluate_edges = {}, cfar.evaluate_edges

        def record_call(*arguments, **options):
            result = evaluate_edges(*arguments, **options)
            records[arguments[4].bit_generator.seed_seq.entropy[0]] = arguments, result
            return result

        with patch.object(cfar, "evaluate_edges", record_call):
            analyze_hold(self.state, observation or self.observation, context)
        return records[self.lease.token]

    def analyze_failure(self, failed, reported_holds=None, **lease_fields):
        """Return whether the attempt of `later` was confirmed, and whether it was started."""
        leases = [
            replace(x, **lease_fields) if x.experiment_id == failed.id else x for x in self.context.leases
        ]
        context = replace(
            self.context, leases=leases, reported_holds=reported_holds or self.context.reported_holds
        )
        state = analyze_hold(self.state, self.observation, context).state
        [pair] = [x for x in decode_evidence(state).pairs if x.sender == self.later.sender]
        return pair.is_confirmed, pair.false_alarm_budget < 0.02


@pytest.fixture(scope="module")
def hold():
    return SlotHold(MODEL)


def test_each_experiment_is_uniform_on_its_candidates_given_the_other_slots():
    experiments = [Experiment(x, x, (Pulse(0.0, 1.0, 0),)) for x in "ab"]
    rng, counts = np.random.default_rng(0), np.zeros((4, 4))
    for _ in range(6000):
        drawn = draw_slots(experiments, SlotDesign(30.0, 45.0, 30.0, 4), rng)
        slots = tuple(recover_slot(x.slots, *x.pulses) for x in drawn)
        assert sorted([*slots, *drawn[0].slots.sham_slots]) == [0, 1, 2, 3]
        counts[slots] += 1
    assert counts == pytest.approx(500 * (1 - np.eye(4)), abs=90)


def test_passes_confirm_the_couplings_with_both_edges():
    sweep, slot_tokens = IdealSweep(build_dense_scenario(), 0), set()
    for plan in itertools.chain([plan_first_pass(sweep)], iter(sweep.plan_round, None)):
        results = sweep.execute_round(plan)
        slot_ids = {x.id for x in plan.experiments if x.slots}
        slot_tokens |= {
            x.token for _, context in results for x in context.leases if x.experiment_id in slot_ids
        }
        sweep.analyze_holds(results)
    coupled = {"".join(pair): x for pair, x in sweep.run_rounds().items() if x.coupled}
    assert sorted(coupled) == sorted(PAIRS)
    verdicts = [x for x in coupled.values() if set(x.tokens) <= slot_tokens]
    assert len(verdicts) >= 10
    for verdict in verdicts:
        assert verdict.rise * verdict.fall < 0
        assert min(abs(verdict.rise), abs(verdict.fall)) > verdict.threshold > 0
        assert abs(verdict.effect) == pytest.approx(12, abs=3 * verdict.effect_error)


@pytest.mark.parametrize("model", [MODEL, replace(MODEL, time_constant_seconds=6.0, tail_df=5.0)])
def test_inputs_of_the_test_are_equal_in_every_candidate_slot(model):
    hold, inputs = SlotHold(model), []
    for slot in hold.candidates[::3]:
        (_, steps, effect, level, *_), _ = hold.record_test(hold.move_pulse(slot))
        inputs.append(np.concatenate([*map(np.ravel, steps[:3]), [effect, level]]))
    assert inputs[1:] == [pytest.approx(inputs[0], rel=1e-6, abs=1e-6)] * (len(inputs) - 1)


@pytest.mark.parametrize("imitating_count", [1, 2, 100])
def test_level_holds_if_disturbances_imitate_the_response_in_some_slots(hold, imitating_count):
    times, values = np.array(hold.observation.times), np.array(hold.observation.readings["load"])
    effect = hold.record_test(hold.context)[0][2]
    for index, slot in enumerate(hold.candidates[-imitating_count:]):
        offsets = times - hold.design.start - slot * hold.design.slot_seconds
        values += (effect + 4 * np.sign(effect) * index) * (
            (offsets > 0) & (offsets < hold.design.pulse_seconds)
        )
    observation = replace(hold.observation, readings={"load": values.tolist()})
    records = [hold.record_test(hold.move_pulse(slot), observation) for slot in hold.candidates]
    spent = np.mean([1.0 if x.is_detection else x.next_level for _, x in records])
    assert 0 < spent <= records[0][0][3] * (1 + 1e-6)


@pytest.mark.parametrize("reason", [VoidReason.LEASE_EXPIRED, VoidReason.NOT_STARTED, VoidReason.LATE_PUSH])
def test_slot_whose_own_lease_fails_spends_its_level(hold, reason):
    assert hold.analyze_failure(hold.later, state=LeaseState.VOIDED, void_reason=reason) == (False, True)


def test_slot_whose_lease_is_open_at_the_next_slot_spends_its_level(hold):
    closed_at = hold.later.start + hold.design.slot_seconds + 1
    assert hold.analyze_failure(hold.later, closed_at=closed_at) == (False, True)


@pytest.mark.parametrize(
    ("reason", "is_confirmed"), [(VoidReason.ACTUATOR_ERROR, True), (VoidReason.GUARDRAIL, False)]
)
def test_only_a_guardrail_violation_in_another_slot_prevents_the_test(hold, reason, is_confirmed):
    result = hold.analyze_failure(hold.experiment, state=LeaseState.VOIDED, void_reason=reason)
    assert result == (is_confirmed, True)


@pytest.mark.parametrize(("offset", "is_spent"), [(-10.0, False), (10.0, True), (None, True)])
@pytest.mark.parametrize("is_own_sender", [False, True])
def test_early_exit_costs_nothing_only_if_it_precedes_the_push(hold, offset, is_spent, is_own_sender):
    """Without an `offset` from the start of the pulse, the sender reports no hold."""
    other = next(x for x in hold.plan.experiments if x.slots and x.sender not in "abl")
    sender, reported = (hold.later if is_own_sender else other).sender, dict(hold.context.reported_holds)
    start, _ = reported.pop(sender)
    if offset is not None:
        reported[sender] = start, hold.later.start + offset
    assert hold.analyze_failure(other, reported) == (False, is_spent)
