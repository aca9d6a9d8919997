"""The detector's entry point: from a receiver's stored state and one hold's observation to its next state."""

import msgspec
from msgspec.structs import replace

from vantra.detection.kernels import compile_detector
from vantra.detection.ledger import Ledger
from vantra.detection.readings.phases import HoldContext
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.detection.state import apply_hold
from vantra.protocol.records import Observation, VoidReason
from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, Verdict

__all__ = ["HoldAnalysis", "HoldContext", "analyze_hold", "compile_detector"]


class HoldAnalysis(msgspec.Struct, frozen=True):
    state: ReceiverState
    demand: ReceiverDemand
    new_verdicts: list[Verdict]
    traces: list[EvidenceTrace]
    voids: dict[str, VoidReason]  # By experiment id, for this receiver.


def analyze_hold(state: ReceiverState, observation: Observation, context: HoldContext) -> HoldAnalysis:
    """Return the state after `observation`. One that is already counted or outdated changes nothing."""
    index, topology = context.round_index, context.current_topology
    is_current = observation.round_id > state.last_round_id and index.plan.sweep_id == state.sweep_id
    if not is_current or observation.loop not in index.holds:
        return HoldAnalysis(state, summarize_demand(topology, state), [], [], {})
    ledger = Ledger(topology, state)
    if not ledger.evidence.channels:  # A migration has left only the budgets.
        state = open_pairs(topology, state.receiver, state, state.sweep_id, ())
        ledger = Ledger(topology, state)
    decisions, voids = apply_hold(ledger, state, observation, context)
    state = replace(decisions.build_state(), last_round_id=observation.round_id)
    demand = summarize_demand(topology, state, ledger)
    return HoldAnalysis(state, demand, list(decisions.verdicts.values()), decisions.traces, voids)
