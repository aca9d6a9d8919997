"""Pure functions that describe, select and compare verdicts."""

import math
from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import astuple

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.effects import (
    compute_noise_floor,
    find_channel,
    is_effect_harmful,
    is_harmful,
    list_bounds,
    list_shared_resources,
)
from vantra.fleet.model import Loop, Resource
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.verdicts import ChannelBound, Effect, Verdict
from vantra.protocol.views import (
    BoundRow,
    BoundView,
    CouplingFilter,
    EffectView,
    LoopSummary,
    PairStatus,
    PairSummary,
    ResourceSummary,
    VerdictView,
    get_copied_fields,
)
from vantra.store.pair_codes import NOT_MEASURED_CODE, decode_pair_code

# A verdict of format 1 covers the sender's declared probes, or else all high and all low.
_FORMAT_1_DEFAULT_PROBE_COUNT = 2


def describe_verdict(fleet: FleetVersion, verdict: Verdict) -> VerdictView:
    topology, record = fleet.topology, fleet.record
    sender, receiver = topology.loops[verdict.sender], topology.loops[verdict.receiver]
    channel = find_channel(receiver, verdict.channel)
    has_new_sender = record.sender_change_times.get(sender.id, -math.inf) >= verdict.decided_at
    has_new_receiver = record.receiver_change_times.get(receiver.id, -math.inf) >= verdict.decided_at
    pushes = {
        index: sender.compute_push_values(index, verdict.amplitude)
        for index in range(0 if has_new_sender else sender.probe_count)
    }
    probe_count = verdict.probe_count or len(sender.probes) or _FORMAT_1_DEFAULT_PROBE_COUNT
    fields: tuple[Any, ...] = (
        *get_copied_fields(verdict),
        [_describe_effect(sender, receiver, verdict, effect, pushes) for effect in verdict.list_effects()],
        [describe_bound(sender, receiver, bound) for bound in list_bounds(verdict)],
        sender.owner,
        receiver.owner,
        list_shared_resources(sender, receiver, verdict.channel),
        pushes.get(verdict.probe_index, {}),
        {} if has_new_sender else sender.get_neutral_values(),
        channel.unit,
        channel.goal,
        _compute_percent(verdict, verdict.threshold),
        is_harmful(topology, verdict),
        has_new_sender or has_new_receiver,
        list(pushes.values())[:probe_count],
    )
    return VerdictView(*fields)


def describe_bound(sender: Loop, receiver: Loop, bound: ChannelBound | BoundRow) -> BoundView:
    return BoundView(
        bound.channel,
        bound.ruled_out_effect,
        bound.lag_seconds,
        list_shared_resources(sender, receiver, bound.channel),
        find_channel(receiver, bound.channel).unit,
    )


def _describe_effect(
    sender: Loop, receiver: Loop, verdict: Verdict, effect: Effect, pushes: Mapping[int, dict[str, float]]
) -> EffectView:
    channel = find_channel(receiver, effect.channel)
    fields: tuple[Any, ...] = (
        *astuple(effect),
        list_shared_resources(sender, receiver, effect.channel),
        pushes.get(effect.probe_index, {}),
        channel.unit,
        channel.goal,
        _compute_percent(effect, compute_noise_floor(verdict, effect)),
        is_effect_harmful(receiver, effect),
    )
    return EffectView(*fields)


def _compute_percent(change: Verdict | Effect, noise_floor: float) -> float | None:
    return 100 * change.effect / abs(change.baseline) if abs(change.baseline) > noise_floor else None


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
            and (
                selection.resource is None
                or selection.resource
                in list_shared_resources(loops[sender], loops[receiver], verdict.channel)
            )
        )

    return is_match
