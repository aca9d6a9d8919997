"""All loops hold for the looks at a refuted sender, but not for the retests of many other senders."""

import numpy as np
import pytest

from tests.detection.sweeps import build_scenario
from vantra.detection.channel import REFUTING_FAILURE_COUNT
from vantra.detection.ledger import Ledger
from vantra.detection.requests import build_payload
from vantra.experiment import demand
from vantra.simulation.ideal_sweep import IdealSweep

REFUTED_SENDER = 0


@pytest.mark.parametrize(
    ("retested_senders", "expected_senders", "expected_held_count"),
    [([0], {0}, 7), ([0, 1, 2], {0, 1, 2}, 7), ([0, 1, 2, 3], {1, 2, 3}, 0)],
)
def test_refuted_sender_waits_for_the_retests_of_three_others(
    retested_senders, expected_senders, expected_held_count
):
    sweep = IdealSweep(build_scenario("abcdefgh", []), 0)
    sweep.run_rounds(1)
    ledger = Ledger(sweep.topology, sweep.states["a"])
    [channel], ledger.is_open[:] = ledger.channels, np.isin(np.arange(7), retested_senders)
    assert channel.is_calibrated
    channel.tests["cleared"], channel.tests["deficit"], channel.tests["error"] = 0, 1.0, 1.0
    channel.tests["failure_count"] = REFUTING_FAILURE_COUNT * (channel.tests["sender"] == REFUTED_SENDER)
    payload = demand.decode_payload(build_payload(ledger))
    assert set(np.frombuffer(payload.requests, demand.REQUEST_DTYPE)["sender"].tolist()) == expected_senders
    assert np.frombuffer(payload.neighbors, demand.NEIGHBOR_DTYPE)["is_noisy"].sum() == expected_held_count
