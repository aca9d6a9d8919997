"""Every request names the rule that makes it."""

import zlib

import msgspec
import numpy as np
from numpy.lib.recfunctions import repack_fields

from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection.evidence import TEST_DTYPE, ChannelModel
from vantra.detection.receiver import summarize_demand
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload, encode_payload
from vantra.experiment.rule_ids import RuleId


def test_demand_stored_without_rule_ids_keeps_its_requests():
    expected = np.zeros(3, REQUEST_DTYPE)
    expected["sender"], expected["lag_cells"] = [4, 5, 6], [7, 300, 9]
    expected["is_first"][0], expected["cell_count"][2] = True, 12
    expected["rule_id"] = RuleId.FIRST_LOOK, RuleId.MEAN, RuleId.CONFIRMATION
    requests = repack_fields(expected[list(REQUEST_DTYPE.names[:-1])]).tobytes()
    stored = msgspec.msgpack.encode([1, zlib.compress(requests), b"", zlib.compress(b""), {}, True, [], []])
    assert decode_payload(stored).requests == expected.tobytes()
    assert decode_payload(encode_payload(decode_payload(stored))) == decode_payload(stored)


def test_tests_stored_without_rule_columns_keep_their_estimates():
    expected = np.zeros(2, TEST_DTYPE)
    expected["sender"], expected["effect"], expected["failure_count"] = [1, 2], [0.5, -3.0], [0, 2]
    names = list(TEST_DTYPE.names[: TEST_DTYPE.names.index("rule_id")])
    stored = msgspec.msgpack.encode(["load", repack_fields(expected[names]).tobytes()])
    model = msgspec.msgpack.decode(stored, type=ChannelModel)
    assert model.tests == expected.tobytes()
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(model), type=ChannelModel) == model


def test_requests_of_a_sweep_name_their_stages():
    sweep, rule_ids = ResponseSweep("abc", [Response("ab", 20)], seed=1), []
    while plan := sweep.plan_round():
        payloads = (
            decode_payload(summarize_demand(sweep.topology, x).payload) for x in sweep.states.values()
        )
        requests = np.frombuffer(b"".join(x.requests for x in payloads), REQUEST_DTYPE)
        assert (requests["is_first"] == (requests["rule_id"] == RuleId.FIRST_LOOK)).all()
        assert ((requests["cell_count"] > 0) == (requests["rule_id"] == RuleId.CONFIRMATION)).all()
        rule_ids += map(RuleId, requests["rule_id"].tolist())
        sweep.analyze_holds(sweep.execute_round(plan))
    assert {RuleId.FIRST_LOOK, RuleId.RELEASE, RuleId.CONFIRMATION} <= set(rule_ids)
