"""Discard the evidence of a receiver that a fleet change has invalidated."""

from collections.abc import Collection, Set

import numpy as np
from msgspec.structs import replace

from vantra.detection.evidence import TEST_DTYPE, decode_evidence, store_evidence
from vantra.detection.receiver import open_pairs
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverState


def discard_channels(state: ReceiverState, unchanged_ids: Collection[str]) -> ReceiverState:
    """Delete the readings, and the model of the sensor, noise and lags, of all other channels."""
    evidence = decode_evidence(state)
    evidence.channels = [model for model in evidence.channels if model.id in unchanged_ids]
    return store_evidence(state, evidence)


def list_active_senders(state: ReceiverState) -> set[str]:
    """Return the pairs that the receiver's sweep is measuring or has decided."""
    return {*state.open_senders, *(x.sender for x in state.verdicts if x.sweep_id == state.sweep_id)}


def restart_pairs(
    topology: Topology,
    receiver_id: str,
    state: ReceiverState | None,
    sweep_id: int,
    changed: Set[str],
    opened: Set[str],
    started_at: float,
) -> ReceiverState:
    """Discard the evidence of the pairs with the `changed` senders, and open those of them in `opened`.

    The others keep their verdict or reason, and any later measurement of them starts without evidence.
    """
    reasons = state.undecided if state else {}
    state = open_pairs(topology, receiver_id, state, sweep_id, changed, started_at)
    if not (closed := changed - opened):
        return state
    evidence = decode_evidence(state)
    # A cleared pair with an uncleared test would be opened again, outside the scope of any sweep.
    cleared = closed & {x.sender for x in state.verdicts if not x.coupled}
    is_cleared = np.array([pair.sender in cleared for pair in evidence.pairs], bool)
    for model in evidence.channels:
        tests = np.frombuffer(model.tests, TEST_DTYPE)
        model.tests = tests[~is_cleared[tests["sender"]]].tobytes()
    state = replace(
        state,
        open_senders=tuple(x for x in state.open_senders if x not in closed),
        undecided=state.undecided | {x: reason for x, reason in reasons.items() if x in closed},
    )
    return store_evidence(state, evidence)
