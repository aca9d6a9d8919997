"""Measures a sender at its earlier amplitude again, once another explains the violation that reduced it."""

from collections import defaultdict

from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.protocol.sweeps import Sweep, SweepState


async def reopen_exonerated_pairs(
    cluster: ClusterState,
    context: SweepContext,
    sweep: Sweep,
    receivers: SweepReceivers,
    rounds: SweepRounds,
    remaining_seconds: float,
) -> bool:
    """Return whether a pair was opened. Call it when none is open: a pair's amplitude only decreases."""
    topology, elapsed_seconds = context.fleet.topology, cluster.service_clock.get_time() - sweep.started_at
    # Some of the pairs take no longer than all of them did.
    if sweep.diagnosis or sweep.state is not SweepState.RUNNING or remaining_seconds < elapsed_seconds:
        return False
    revisions = await cluster.amplitudes.restore_amplitudes(topology, context.compares, only_explained=True)
    await rounds.amplitudes.wait_for_revision(max(revisions.values(), default=0))
    senders: dict[str, list[str]] = defaultdict(list)  # By receiver.
    for receiver in sorted({x for sender in revisions for x in topology.list_receivers(sender)}):
        state = (await cluster.receivers.load_receiver(receiver)).state
        for verdict in state.verdicts if state else ():
            record = rounds.amplitudes.values.get(verdict.sender) if verdict.sender in revisions else None
            if record and verdict.sweep_id == sweep.id and verdict.amplitude < record.amplitude:
                senders[receiver].append(verdict.sender)
    if senders:
        await receivers.reopen_pairs(topology, sweep, senders)
    return bool(senders)
