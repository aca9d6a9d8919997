"""Pairs that wait for another sender's washout to settle the noise unit request no looks meanwhile."""

from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.detection.evidence import Washout, WashoutLooks, decode_evidence, store_evidence
from vantra.detection.receiver import abandon_pairs, summarize_demand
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
