"""Rebuilds a receiver's state from the values that are saved with it, if one of them is corrupt."""

from collections.abc import Iterable, Mapping
from operator import attrgetter

from vantra.detection.receiver import open_pairs
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState, Verdict
from vantra.store.pair_codes import decode_pair_code


def recover_state(
    receiver: str, verdicts: Iterable[Verdict], codes: Mapping[str, int], demand: ReceiverDemand | None
) -> ReceiverState:
    """Return a state without evidence. The detector accepts it only after `restart_recovered_pairs`."""
    newest = {verdict.sender: verdict for verdict in sorted(verdicts, key=attrgetter("version"))}
    pairs = {sender: decode_pair_code(code) for sender, code in sorted(codes.items())}
    return ReceiverState(
        receiver,
        demand.sweep_id if demand else 0,
        max((verdict.version for verdict in newest.values()), default=0),
        demand.last_round_id if demand else -1,
        tuple(newest[sender] for sender in sorted(newest)),
        tuple(sender for sender, (_, is_open, _) in pairs.items() if is_open),
        {sender: reason for sender, (_, _, reason) in pairs.items() if reason},
        b"",
    )


def restart_recovered_pairs(topology: Topology, state: ReceiverState) -> ReceiverState:
    """Start the open pairs of a result of `recover_state` again, as a retest does. Keep any other state."""
    if state.evidence or not state.open_senders or state.receiver not in topology.loops:
        return state
    return open_pairs(topology, state.receiver, state, state.sweep_id, state.open_senders)
