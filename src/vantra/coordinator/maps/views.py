"""Pure functions that describe and select verdicts."""

from collections.abc import Iterable, Mapping
from typing import Any

from msgspec.structs import astuple

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.effects import (
    RankKey,
    compute_noise_floor,
    compute_rank_key,
    compute_relative_size,
    find_channel,
    find_receiver,
    is_effect_harmful,
    is_harmful,
    list_bounds,
    list_shared_resources,
    select_effects,
)
from vantra.coordinator.maps.index import RankFunction
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.verdicts import ChannelBound, Effect, ReceiverState, TimeSpan, Verdict
from vantra.protocol.views import (
    BoundRow,
    BoundView,
    CouplingFilter,
    EarlierHarm,
    EffectView,
    EstimateView,
    PairStatus,
    PairSummary,
    VerdictView,
    get_copied_fields,
)
from vantra.store.pair_codes import NOT_MEASURED_CODE, decode_pair_code

# A verdict of format 1 covers the sender's declared probes, or else all high and all low.
_FORMAT_1_DEFAULT_PROBE_COUNT = 2


def describe_verdict(fleet: FleetVersion, verdict: Verdict) -> VerdictView:
    topology = fleet.topology
    sender, receiver = topology.loops[verdict.sender], find_receiver(topology, verdict)
    channel = find_channel(receiver, verdict.channel)
    has_new_sender = fleet.record.is_sender_outdated(verdict)
    pushes = {
        index: sender.compute_push_values(index, verdict.amplitude, verdict.parameter_amplitudes)
        for index in range(0 if has_new_sender else sender.probe_count)
    }
    probe_count = verdict.probe_count or len(sender.probes) or _FORMAT_1_DEFAULT_PROBE_COUNT
    fields: tuple[Any, ...] = (
        *get_copied_fields(verdict),
        [_describe_effect(sender, receiver, verdict, effect, pushes) for effect in verdict.list_effects()],
        [describe_bound(sender, receiver, bound) for bound in list_bounds(verdict)],
        [describe_bound(sender, receiver, bound) for bound in verdict.earlier_bounds],
        verdict.rate_per_hour,
        sender.owner,
        receiver.owner,
        list_shared_resources(sender, receiver, verdict.channel),
        pushes.get(verdict.probe_index, {}),
        {} if has_new_sender else sender.get_neutral_values(),
        channel.unit,
        channel.goal,
        _compute_percent(verdict, verdict.threshold),
        is_harmful(topology, verdict),
        fleet.record.is_verdict_outdated(verdict),
        list(pushes.values())[:probe_count],
        list_covered_hours(verdict.evidence_spans),
    )
    return VerdictView(*fields)


def list_covered_hours(spans: Iterable[TimeSpan]) -> list[tuple[int, int]]:
    """Return the ranges of whole hours of the day that `spans` touch, in order."""
    hours = {
        hour % 24 for start, end in spans for hour in range(start // 3600, max(start, end - 1) // 3600 + 1)
    }
    starts = sorted(hour for hour in hours if hour - 1 not in hours)
    return list(zip(starts, sorted(hour + 1 for hour in hours if hour + 1 not in hours), strict=True))


def describe_estimate(topology: Topology, state: ReceiverState, sender_id: str) -> EstimateView | None:
    """Return None unless the pair is open or undecided, and has evidence."""
    is_open, reason = sender_id in state.open_senders, state.undecided.get(sender_id)
    if not ((estimate := state.estimates.get(sender_id)) and (is_open or reason)):
        return None
    sender, receiver = topology.loops[sender_id], topology.loops[state.receiver]
    channel, probe_index = find_channel(receiver, estimate.channel), estimate.probe_index
    return EstimateView(
        sender_id,
        receiver.id,
        estimate.is_suspect,
        is_open,
        reason,
        estimate.channel,
        estimate.moment,
        estimate.effect,
        estimate.effect_error,
        estimate.ruled_out_effect,
        channel.unit,
        channel.goal,
        is_effect_harmful(receiver, estimate),
        list_shared_resources(sender, receiver, estimate.channel),
        sender.compute_push_values(probe_index, 1.0) if probe_index < sender.probe_count else {},
        sender.get_neutral_values(),
        estimate.open_rules,
        estimate.horizon_seconds,
        next((_describe_largest_harm(topology, x) for x in state.verdicts if x.sender == sender_id), None),
    )


def _describe_largest_harm(topology: Topology, verdict: Verdict) -> EarlierHarm | None:
    receiver = find_receiver(topology, verdict)
    if not (harms := [x for x in verdict.list_effects() if is_effect_harmful(receiver, x)]):
        return None
    harm = max(harms, key=lambda effect: compute_relative_size(verdict, effect))
    unit = find_channel(receiver, harm.channel).unit
    return EarlierHarm(verdict.sweep_id, harm.channel, harm.moment, harm.effect, unit, harm.horizon_seconds)


def describe_bound(sender: Loop, receiver: Loop, bound: ChannelBound | BoundRow) -> BoundView:
    return BoundView(
        bound.channel,
        bound.ruled_out_effect,
        bound.lag_seconds,
        bound.release_seconds,
        bound.release_effect,
        bound.raw_effect,
        bound.horizon_seconds,
        list_shared_resources(sender, receiver, bound.channel),
        find_channel(receiver, bound.channel).unit,
    )


def _describe_effect(
    sender: Loop, receiver: Loop, verdict: Verdict, effect: Effect, pushes: Mapping[int, dict[str, float]]
) -> EffectView:
    channel = find_channel(receiver, effect.channel)
    fields: tuple[Any, ...] = (
        *astuple(effect),
        effect.rate_per_hour,
        list_shared_resources(sender, receiver, effect.channel),
        pushes.get(effect.probe_index, {}),
        channel.unit,
        channel.goal,
        _compute_percent(effect, compute_noise_floor(verdict, effect)) if effect.moment == "mean" else None,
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


def build_rank_function(topology: Topology, selection: CouplingFilter) -> RankFunction:
    """Rank a coupling by its largest effect that matches `selection`."""
    loops = topology.loops

    def rank_verdict(verdict: Verdict) -> RankKey | None:
        sender, receiver = verdict.sender, verdict.receiver
        # The verdicts of a loop that has left the fleet are removed only later.
        if not (
            sender in loops
            and receiver in loops
            and selection.sender in (None, sender)
            and selection.receiver in (None, receiver)
            and selection.loop in (None, sender, receiver)
            and (selection.owner is None or selection.owner in (loops[sender].owner, loops[receiver].owner))
            and selection.visibility.covers_pair(topology, sender, receiver)
        ):
            return None
        effects = select_effects(topology, verdict, resource=selection.resource, harmful=selection.harmful)
        return compute_rank_key(verdict, effects) if effects else None

    return rank_verdict
