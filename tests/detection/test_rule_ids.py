"""Every request names the rule that makes it."""

import zlib

import msgspec
import numpy as np
from numpy.lib.recfunctions import repack_fields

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
