"""Pairs that wait for another sender's washout to settle the noise unit request no looks meanwhile."""

import numpy as np

from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.detection.evidence import Washout, WashoutLooks, decode_evidence, store_evidence
from vantra.detection.ledger import Ledger
from vantra.detection.receiver import abandon_pairs, summarize_demand
from vantra.detection.requests import build_payload
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.verdicts import UndecidedReason


def test_waiting_pairs_request_no_look_until_the_doubtful_pair_is_abandoned():
    sweep = ChangingSweep(build_scenario("abcde", []), 0)
    # A pulse of "a" has ended the calm of a washout at "b", and "a" cannot push again.
    evidence = decode_evidence(sweep.states["b"])
    looks = WashoutLooks(count=1, response_count=1, calm_scales=[0.1])
    evidence.pairs[0].washouts[0] = Washout(looks={0: looks})
    sweep.states["b"] = store_evidence(sweep.states["b"], evidence)
    sweep.constraints["a"] = LoopConstraint(can_send=False)
    sweep.run_rounds(15)
    assert sweep.plan_round() is None
    assert sorted(sweep.states["b"].open_senders) == [*"acde"]

    state = abandon_pairs(sweep.topology, sweep.states["b"], {"a": UndecidedReason.GUARDRAIL})
    sweep.states["b"], sweep._demands["b"] = state, summarize_demand(sweep.topology, state)
    verdicts = sweep.run_rounds(15)
    assert [verdicts[sender, "b"].coupled for sender in "cde"] == [False] * 3


def test_doubtful_pair_requests_its_washout_even_if_its_test_is_the_reminder():
    sweep = ChangingSweep(build_scenario("abcde", []), 0)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    ledger = Ledger(sweep.topology, sweep.states["b"])
    channel, ledger.is_open[:] = ledger.channels[0], True
    looks = WashoutLooks(count=1, response_count=1, calm_scales=[0.1])
    ledger.pairs[0].washouts[0] = Washout(looks={0: looks}, is_requested=True)
    channel.model.noise.difference_count = 100
    channel.tests[["error", "score", "cleared", "deficit", "rule_id"]] = 0.3, 0.0, 255, 0.0, 0
    channel.tests[["cleared", "deficit", "rule_id"]][0] = 0, 2.0, RuleId.CALIBRATION
    payload = decode_payload(build_payload(ledger))
    assert np.frombuffer(payload.requests, REQUEST_DTYPE)["sender"].tolist() == [0]
    assert [sender for sender, _, _ in payload.washouts] == [0]
