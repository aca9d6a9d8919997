"""Evidence that an earlier release opened has no tests for the default probes that it did not know."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.detection import opening
from vantra.detection.evidence import TEST_DTYPE, decode_evidence
from vantra.protocol.verdicts import UndecidedReason


@pytest.fixture
def sweep(monkeypatch):
    """Its pairs were opened with the first 8 of 24 probes."""
    with monkeypatch.context() as patch:
        patch.setattr(opening, "_create_probe_counter", lambda topology: lambda loop_id: 8)
        return ChangingSweep(build_scenario("ab", [], parameters="stuvwxyz"), 0)


def test_verdict_covers_only_the_tested_probes(sweep):
    sweep.run_until(lambda: False)
    assert [x.probe_count for state in sweep.states.values() for x in state.verdicts] == [8, 8]


def test_unfinished_pair_gets_every_probe_in_the_next_sweep(sweep):
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    state = sweep.states["b"]
    assert state.open_senders == ("a",)
    state = replace(state, open_senders=(), undecided={"a": UndecidedReason.DEADLINE})
    state = opening.rebuild_evidence(
        sweep.topology, state, replace(state, sweep_id=2, open_senders=("a",)), {"a"}, set(), sweep.time
    )
    assert len(np.frombuffer(decode_evidence(state).channels[0].tests, TEST_DTYPE)) == 24
