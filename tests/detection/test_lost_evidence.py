"""What a receiver keeps when its readings are lost."""

import numpy as np

from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from vantra.detection.durable import extract_durable_evidence, recover_evidence
from vantra.detection.evidence import TEST_DTYPE, Attempt, decode_evidence, store_evidence
from vantra.detection.model.screening import compute_margins


def lose_evidence(state):
    return recover_evidence(state, extract_durable_evidence(state))


def get_tests(state):
    return np.frombuffer(decode_evidence(state).channels[0].tests, TEST_DTYPE)


def run_until_suspect():
    sweep = ChangingSweep(build_scenario("abcdef", [build_coupling("ab", 6.0)]), 1)
    assert sweep.run_until(lambda: get_tests(sweep.states["b"])["is_suspect"].any())
    return sweep


def test_suspect_and_debit_remain_and_the_confirmation_is_forfeited():
    sweep = run_until_suspect()
    evidence = decode_evidence(sweep.states["b"])
    evidence.pairs[0].false_alarm_budget /= 2
    evidence.pairs[0].attempt = Attempt(0, 0, 1.0, 0.3, 0.001, 0.0)
    before = store_evidence(sweep.states["b"], evidence)
    sweep.states["b"] = after = lose_evidence(before)
    assert not after.hold_evidence
    assert get_tests(after)["is_suspect"].tolist() == get_tests(before)["is_suspect"].tolist()
    pair = sweep.get_pair("a", "b")
    assert (pair.attempt, pair.false_alarm_budget) == (None, evidence.pairs[0].false_alarm_budget)
    assert [pair for pair, verdict in sweep.run_rounds().items() if verdict.coupled] == [("a", "b")]


def test_test_that_had_a_look_needs_a_larger_margin_than_a_first_look():
    state = run_until_suspect().states["b"]
    had_look = get_tests(state)["first_deflection"] > 0
    first_deflections = get_tests(lose_evidence(lose_evidence(state)))["first_deflection"][had_look]
    deflection = np.array(3.0)
    assert len(first_deflections)
    assert (
        compute_margins(deflection, first_deflections, 0.1).min()
        > compute_margins(deflection, deflection, 0.1) + 0.5
    )
