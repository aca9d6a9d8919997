"""Adapt the evidence of a receiver to a change of the fleet or of its hold cap."""

from collections.abc import Collection, Set

import numpy as np
from msgspec.structs import replace

from vantra.detection.evidence import TEST_DTYPE, ObservedResponse, decode_evidence, store_evidence
from vantra.detection.ledger import Ledger
from vantra.detection.receiver import open_pairs
from vantra.detection.updates.response_times import list_response_times
from vantra.fleet.coverage import list_covering_probes
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverState


def discard_channels(state: ReceiverState, unchanged_ids: Collection[str]) -> ReceiverState:
    """Delete the readings, and the model of the sensor, noise and lags, of all other channels."""
    evidence = decode_evidence(state)
    evidence.channels = [model for model in evidence.channels if model.id in unchanged_ids]
    return store_evidence(state, evidence)


def reindex_responses(old: Topology, new: Topology, state: ReceiverState, senders: Set[str]) -> ReceiverState:
    """Move the times of the responses to the changed `senders` to the probes that repeat their pushes."""
    evidence, verdicts = decode_evidence(state), {verdict.sender: verdict for verdict in state.verdicts}

    def reindex_response(response: ObservedResponse, before: Loop) -> ObservedResponse:
        probes = list_covering_probes(before, response.probe, 1.0, new.loops[before.id], 1.0)
        return replace(response, probe=probes[0]) if probes and response.probe not in probes else response

    for pair in (x for x in evidence.pairs if x.sender in senders):
        responses = [reindex_response(x, old.loops[pair.sender]) for x in pair.observed_responses]
        if verdict := verdicts.get(pair.sender):
            # The detector finds the verdict's own times by probe index.
            before = new.find_sender(pair.sender, verdict.decided_at)
            confirmed = [
                ObservedResponse(x.channel, x.probe_index, int(time))
                for x in verdict.list_effects()
                for time in list_response_times(verdict, x.channel, x.probe_index)
            ]
            responses += [moved for x in confirmed if (moved := reindex_response(x, before)) != x]
        pair.observed_responses = list(dict.fromkeys(responses))
    return store_evidence(state, evidence)


def apply_hold_cap(topology: Topology, state: ReceiverState, max_hold_seconds: float | None) -> ReceiverState:
    """Record the cap of the receiver's agent. Pairs restart if that lengthens a lag bound."""
    old = Ledger(topology, state)
    state = replace(state, version=state.version + 1, max_hold_seconds=max_hold_seconds)
    ledger = Ledger(topology, state)
    for channel in ledger.channels:
        channel.model.gains = b""
    state = store_evidence(state, ledger.evidence)
    if all(
        x.compute_lag_bound(x.planned_ranges) <= y.compute_lag_bound(y.planned_ranges)
        for x, y in zip(ledger.channels, old.channels, strict=True)
    ):
        return state
    opened = set(state.open_senders)
    return restart_pairs(
        topology, state.receiver, state, state.sweep_id, opened | state.undecided.keys(), opened, 0.0
    )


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
