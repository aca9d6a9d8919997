"""Fleet changes, retests, returning loops and reduced amplitudes while evidence exists."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, ChangingSweep, build_coupling, build_scenario
from vantra.detection.confirmation.budget import build_report, charge_aborted_train
from vantra.detection.evidence import (
    LOOK_DTYPE,
    Attempt,
    Evidence,
    PairEvidence,
    decode_evidence,
    store_evidence,
)
from vantra.detection.ledger import Ledger
from vantra.detection.updates.decisions import Decisions
from vantra.fleet.model import Channel, Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus
from vantra.simulation.plant import Plant
from vantra.store.pair_codes import compute_pair_codes, decode_pair_code
from vantra.store.receivers import check_verdict_order


def sum_budgets(state):
    evidence = decode_evidence(state)
    return evidence.false_alarm_pool + sum(pair.false_alarm_budget for pair in evidence.pairs)


def test_pairs_that_one_sweep_opens_again_do_not_enlarge_its_false_alarm_budget():
    sweep = ChangingSweep(build_scenario("abcdef", []), 0)
    initial_budget = sum_budgets(sweep.states["a"])
    for _ in range(3):
        sweep.run_rounds()
        sweep.reopen_pairs("a", list("bcde"))
        assert 0 < sum_budgets(sweep.states["a"]) <= initial_budget * (1 + 1e-9)


@pytest.mark.parametrize("senders", ["bcde", "bcdef"])
def test_reopened_pairs_get_no_budget_after_their_pool_is_spent(senders):
    sweep = ChangingSweep(build_scenario("abcdef", []), 0)
    sweep.run_rounds()
    evidence = decode_evidence(sweep.states["a"])
    evidence.false_alarm_pool = 1e-5
    sweep.states["a"] = store_evidence(sweep.states["a"], evidence)
    sweep.reopen_pairs("a", list(senders))
    assert sum_budgets(sweep.states["a"]) == pytest.approx(1e-5)


def test_reopened_pair_confirms_a_new_coupling_with_the_pool():
    sweep = ChangingSweep(build_scenario("ab", []), 0)
    sweep.run_rounds()
    sweep.change_scenario(build_scenario("ab", [build_coupling("ba", 4)]), ["b"])
    assert sweep.get_pair("b", "a").false_alarm_budget == 0
    assert sweep.run_rounds()["b", "a"].coupled


def test_pair_that_a_retest_opens_late_gets_the_budget_of_that_sweep():
    sweep = ChangingSweep(build_scenario("abc", []), 0)
    sweep.run_rounds()
    sweep.start_retest("a", ["b"])
    sweep.reopen_pairs("a", ["c"])
    assert sweep.get_pair("c", "a").false_alarm_budget == Settings().false_alarm_rate


def test_aborted_train_of_a_new_attempt_spends_its_grant():
    pair = PairEvidence("b", 0.001, attempt=Attempt(0, 0, 1.0, 0.01, 0.01, 0.0))
    evidence = Evidence(pairs=[pair])
    charge_aborted_train(evidence, pair, 0.001, 0.2)
    assert (pair.attempt, build_report(evidence).balance) == (None, pytest.approx(-0.2))


def test_looks_of_a_removed_probe_are_no_longer_evidence():
    sweep = ChangingSweep(build_scenario("abcd", [build_coupling("ba", 6)], "xyz"), 0)

    def list_valid_probes():
        [model] = decode_evidence(sweep.states["a"]).channels
        looks = np.frombuffer(b"".join(segment.looks for segment in model.segments), LOOK_DTYPE)
        return looks["probe"][looks["is_valid"]].tolist()

    assert sweep.run_until(lambda: 7 in list_valid_probes())
    sweep.change_scenario(build_scenario("abcd", [build_coupling("ca", 6)]), list("abcd"))
    assert list_valid_probes() == []
    assert [pair for pair, verdict in sweep.run_rounds().items() if verdict.coupled] == [("c", "a")]


def test_reduced_amplitude_does_not_clear_a_pair_that_this_sweep_confirmed():
    channels = (Channel("load"), Channel("errors", min_effect_absolute=0.4))
    scenario = build_scenario("ab", [build_coupling("ba", 20, shape="dead_zone")], channels=channels)
    sweep = ChangingSweep(scenario, 0)
    assert sweep.run_until(lambda: sweep.get_pair("b", "a").is_confirmed and sweep.states["a"].open_senders)
    sweep.constraints["b"] = LoopConstraint(amplitude=0.5)
    verdict = sweep.run_rounds()["b", "a"]
    assert (verdict.coupled, verdict.amplitude) == (True, 1.0)
    assert sorted(effect.effect for effect in verdict.effects) == pytest.approx([-20, 20], rel=0.2)
    assert not (sweep.states["a"].open_senders or sweep.states["a"].undecided)


def test_evidence_at_a_larger_amplitude_is_not_pooled_with_a_reduced_one():
    sweep = ChangingSweep(build_scenario("abc", [build_coupling("ba", 40, shape="quadratic")]), 0)
    assert sweep.run_until(lambda: sweep.get_pair("b", "a").tokens)
    sweep.constraints["b"] = LoopConstraint(amplitude=0.5)
    verdict = sweep.run_rounds()["b", "a"]
    assert (verdict.coupled, verdict.amplitude) == (True, 0.5)
    assert [effect.effect for effect in verdict.effects] == pytest.approx([10, 10], rel=0.25)


def test_verdict_names_a_loop_that_was_not_held_during_an_earlier_train_of_its_attempt():
    settings = Settings(max_hold_seconds=300, false_alarm_rate=1e-5)
    scenario = build_scenario(
        "abc", [build_coupling("ba", 8)], settings=settings, unavailable_loops={"c": "offline"}
    )
    sweep = ChangingSweep(scenario, 0)
    assert sweep.run_until(lambda: sweep.get_pair("b", "a").attempt)
    token = sweep.get_pair("b", "a").attempt.traces[0].token
    del sweep.constraints["c"]
    verdict = sweep.run_rounds()["b", "a"]
    assert verdict.coupled
    assert verdict.unheld_loops == ("c",) * (token in verdict.tokens)


@pytest.mark.parametrize("lag_seconds", [0, 30])
def test_retest_replaces_only_its_pairs(lag_seconds):
    model = replace(MODEL, time_constant_seconds=lag_seconds)
    before, after = (
        build_scenario("abcdef", [build_coupling("fa", 50), build_coupling(pair, 5)], model=model)
        for pair in ("ba", "ca")
    )
    sweep = ChangingSweep(before, 0)
    old_verdicts = sweep.run_rounds()
    sweep.plant = Plant(after, 1)
    sweep.start_retest("a", ["b", "c"])
    changes = {pair: x.coupled for pair, x in sweep.run_rounds().items() if x != old_verdicts[pair]}
    assert changes == {("b", "a"): False, ("c", "a"): True}
    assert not (sweep.states["a"].open_senders or sweep.states["a"].undecided)


def reopen_cleared_pair(score):
    """Return the state that clears "b", its index, and the decisions after its tests have reached `score`."""
    sweep = ChangingSweep(build_scenario("abc", [build_coupling("ca", 3)]), 0)
    # A channel keeps its cleared tests only while another pair is open.
    sweep.constraints["c"] = LoopConstraint(can_send=False)
    assert sweep.run_until(lambda: any(x.sender == "b" for x in sweep.states["a"].verdicts))
    cleared = sweep.states["a"]
    ledger = Ledger(sweep.topology, cleared)
    sender, tests = ledger.sender_indexes["b"], ledger.channels[0].tests
    tests["cleared"][tests["sender"] == sender], tests["score"][tests["sender"] == sender] = 0, score
    decisions = Decisions(ledger, cleared, 0.0)
    decisions.update_pairs()
    assert ledger.is_open[sender]
    return cleared, sender, decisions


def test_reopened_pair_with_a_certain_response_does_not_read_as_uncoupled():
    cleared, _, decisions = reopen_cleared_pair(10.0)
    state = decisions.build_state()
    check_verdict_order(cleared.verdicts, state.verdicts)
    assert decode_pair_code(compute_pair_codes(state)["b"])[0] is PairStatus.OPEN


@pytest.mark.parametrize(
    ("score", "reason", "is_withdrawn", "is_undecided"),
    [
        (5.0, UndecidedReason.DEADLINE, True, True),
        (5.0, UndecidedReason.COARSE_SENSOR, True, True),
        (1.0, UndecidedReason.DEADLINE, False, True),
        (1.0, UndecidedReason.COARSE_SENSOR, False, False),
    ],
)
def test_abandoned_pair_withdraws_a_clearance_if_it_has_responded(score, reason, is_withdrawn, is_undecided):
    cleared, sender, decisions = reopen_cleared_pair(score)
    decisions.abandon_pair(sender, reason)
    state = decisions.build_state()
    check_verdict_order(cleared.verdicts, state.verdicts)
    assert (state.verdicts[0].is_withdrawn, "b" in state.undecided) == (is_withdrawn, is_undecided)
