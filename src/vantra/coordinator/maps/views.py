"""Pure functions that describe, select and compare verdicts."""

import math
from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import astuple

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.fleet.model import Channel, Loop, Resource
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import (
    CouplingFilter,
    LoopSummary,
    PairStatus,
    PairSummary,
    ResourceSummary,
    VerdictView,
    build_verdict_row,
)
from vantra.store.pair_codes import NOT_MEASURED_CODE, decode_pair_code


def is_harmful(topology: Topology, verdict: Verdict) -> bool | None:
    """Return None for a coupling whose channel has no goal."""
    if not verdict.coupled:
        return False
    channel = _find_channel(topology, verdict)
    if channel is None or channel.goal is None:
        return None
    return verdict.effect > 0 if channel.goal == "minimize" else verdict.effect < 0


def describe_verdict(fleet: FleetVersion, verdict: Verdict) -> VerdictView:
    topology, record = fleet.topology, fleet.record
    sender, receiver = topology.loops[verdict.sender], topology.loops[verdict.receiver]
    channel = _find_channel(topology, verdict)
    has_new_sender = record.sender_change_times.get(sender.id, -math.inf) >= verdict.decided_at
    has_new_receiver = record.receiver_change_times.get(receiver.id, -math.inf) >= verdict.decided_at
    has_level = abs(verdict.baseline) > verdict.threshold
    fields: tuple[Any, ...] = (
        *astuple(build_verdict_row(verdict))[:-1],
        verdict.token,
        sender.owner,
        receiver.owner,
        list_shared_resources(topology, verdict),
        {} if has_new_sender else sender.compute_push_values(verdict.probe_index, verdict.amplitude),
        {} if has_new_sender else sender.get_neutral_values(),
        channel.unit if channel else "",
        channel.goal if channel else None,
        100 * verdict.effect / abs(verdict.baseline) if has_level else None,
        is_harmful(topology, verdict),
        has_new_sender or has_new_receiver,
    )
    return VerdictView(*fields)


def summarize_pair(sender: str, receiver: str, codes: Mapping[str, int]) -> PairSummary:
    return PairSummary(sender, receiver, *decode_pair_code(codes.get(sender, NOT_MEASURED_CODE)))


def summarize_any_pair(
    topology: Topology, sender: str, receiver: str, codes: Mapping[str, int]
) -> PairSummary:
    """Like `summarize_pair`, for two loops that may not be a candidate pair of `topology`."""
    if is_candidate_pair(topology, sender, receiver):
        return summarize_pair(sender, receiver, codes)
    if sender not in topology.loops or receiver not in topology.loops:
        return PairSummary(sender, receiver, PairStatus.NOT_MEASURED)
    if topology.loops[sender].parameters:
        return PairSummary(sender, receiver, PairStatus.NO_SHARED_RESOURCE)
    return PairSummary(sender, receiver, PairStatus.MONITOR_ONLY_SENDER)


def summarize_loop(loop: Loop) -> LoopSummary:
    return LoopSummary(loop.id, loop.kind, loop.owner, loop.resources)


def summarize_resource(topology: Topology, resource: Resource) -> ResourceSummary:
    members = {*topology.senders_by_resource[resource.id], *topology.receivers_by_resource[resource.id]}
    return ResourceSummary(resource.id, resource.kind, len(members))


def build_predicate(topology: Topology, selection: CouplingFilter) -> Callable[[Verdict], bool]:
    """The predicate is false for a loop that has left the fleet and whose verdicts are not yet removed."""
    loops = topology.loops

    def is_match(verdict: Verdict) -> bool:
        sender, receiver = verdict.sender, verdict.receiver
        return (
            sender in loops
            and receiver in loops
            and selection.sender in (None, sender)
            and selection.receiver in (None, receiver)
            and selection.loop in (None, sender, receiver)
            and (selection.owner is None or selection.owner in (loops[sender].owner, loops[receiver].owner))
            and (
                selection.harmful is None or selection.harmful == (is_harmful(topology, verdict) is not False)
            )
            and (selection.resource is None or selection.resource in list_shared_resources(topology, verdict))
        )

    return is_match


def _find_channel(topology: Topology, verdict: Verdict) -> Channel | None:
    for channel in topology.loops[verdict.receiver].channels:
        if channel.id == verdict.channel:
            return channel
    return None


def list_shared_resources(topology: Topology, verdict: Verdict) -> tuple[str, ...]:
    receiver, channel = topology.loops[verdict.receiver], _find_channel(topology, verdict)
    resources = receiver.get_channel_resources(channel) if channel else receiver.resources
    return tuple(resource for resource in resources if resource in topology.loops[verdict.sender].resources)
