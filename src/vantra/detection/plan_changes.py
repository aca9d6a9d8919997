"""What has changed around a receiver between the plan of a round and the analysis of its hold."""

from vantra.detection.channel import ChannelState
from vantra.detection.ledger import Ledger
from vantra.fleet.difference import FleetDifference, compute_difference
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology


def compare_neighborhoods(planned: Topology, current: Topology, receiver_id: str) -> FleetDifference:
    """Compare the receiver and those of its planned senders that `current` still has."""
    if planned is current:
        return FleetDifference()
    loop_ids = [x for x in (receiver_id, *planned.list_senders(receiver_id)) if x in current.loops]
    old, new = (Fleet((), tuple(x.loops[y] for y in loop_ids), x.settings) for x in (planned, current))
    return compute_difference(old, new)


def list_members(topology: Topology, ledger: Ledger, channel: ChannelState) -> set[str]:
    """Return the senders on the channel's resources in `topology`."""
    resources = ledger.loop.get_channel_resources(channel.configuration)
    return {x for resource in resources for x in topology.senders_by_resource[resource]} - {ledger.loop.id}


def list_unplanned_senders(planned: Topology, ledger: Ledger, channel: ChannelState) -> set[str]:
    """Return the loops that have joined the channel's resources since the plan, also if they have left again.

    No plan could ask them to hold, so they count as optimizing throughout.
    """
    if planned is ledger.topology:
        return set()
    senders = list_members(ledger.topology, ledger, channel)
    for index, pair in enumerate(ledger.pairs[ledger.sender_count :], ledger.sender_count):
        if pair.joined_after_round == ledger.last_round_id and index in channel.tests["sender"]:
            senders.add(pair.sender)
    return senders - list_members(planned, ledger, channel)
