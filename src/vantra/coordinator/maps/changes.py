"""The new, resolved and changed couplings between two maps."""

import asyncio
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import NamedTuple

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.change_rules import is_resolved, list_effect_changes, list_harm_changes
from vantra.coordinator.maps.effects import RankKey, compute_rank_key, find_receiver, is_above_min_effect
from vantra.coordinator.maps.snapshots import MapSnapshot, Pair
from vantra.coordinator.maps.views import describe_verdict, summarize_any_pair
from vantra.coordinator.tasks import RunBlocking
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import ChangeKind, PairChange, PairStatus

PAIRS_PER_YIELD = 200  # To the event loop.

Rows = Mapping[str, Mapping[str, Verdict]]  # By receiver and sender.
Difference = tuple[RankKey, Verdict | None, Verdict | None]  # With the couplings before and after.


def select_previous_sweep(sweeps: Sequence[Sweep], sweep_id: int | None) -> int:
    """Return the default sweep to compare the map of `sweep_id` (default: the newest) with.

    That is the completed full sweep before the map's last full sweep, so that a retest does not hide a week's
    changes. Without one, it is any earlier sweep: preferably a completed full one, and the newest.
    """
    sweep_id = sweep_id or max((sweep.id for sweep in sweeps), default=0)
    if not (earlier := [sweep for sweep in sweeps if sweep.id < sweep_id]):
        raise LookupError("there is no earlier sweep to compare this map with")
    last_full_id = max((x.id for x in sweeps if x.kind == "full" and x.id <= sweep_id), default=0)
    complete_ids = [x.id for x in earlier if x.kind == "full" and x.state is SweepState.COMPLETED]
    return max([x for x in complete_ids if x < last_full_id] or complete_ids or [x.id for x in earlier])


class Change(NamedTuple):
    key: RankKey
    kind: ChangeKind
    before_status: PairStatus
    before: Verdict | None
    after: Verdict | None
    clearance: Verdict | None
    after_status: PairStatus


class MapComparison(NamedTuple):
    cache_key: Hashable  # Of the maps before and after.
    changes_by_kind: dict[ChangeKind | None, list[Change]]  # Ranked. None has all but the unconfirmed.


def describe_change(before: FleetVersion, after: FleetVersion, change: Change) -> PairChange:
    is_marginal = False
    if change.after and change.after.effects:
        receiver = find_receiver(after.topology, change.after)
        is_marginal = not any(is_above_min_effect(receiver, effect) for effect in change.after.effects)
    return PairChange(
        change.kind,
        *change.key[1:],
        change.before_status,
        describe_verdict(before, change.before) if change.before else None,
        describe_verdict(after, change.after) if change.after else None,
        describe_verdict(after, change.clearance) if change.clearance else None,
        is_marginal and change.before_status is PairStatus.UNCOUPLED,
        change.after_status,
    )


async def compare_maps(before: MapSnapshot, after: MapSnapshot, run_blocking: RunBlocking) -> MapComparison:
    topology = after.fleet.topology
    rows = [snapshot.view_couplings().copy_rows() for snapshot in (before, after)]
    differences = await run_blocking(_list_differences, before.fleet, after.fleet, *rows)
    before_statuses = await _load_statuses(before, [key[1:] for key, old, _ in differences if old is None])
    missing_pairs = [key[1:] for key, _, new in differences if new is None]
    after_statuses = await _load_statuses(after, missing_pairs)
    clearances = await after.load_clearances(missing_pairs)
    changes: dict[ChangeKind | None, list[Change]] = {None: []}
    for index, (key, old, new) in enumerate(differences):
        if index % PAIRS_PER_YIELD == 0:
            await asyncio.sleep(0)
        pair = key[1:]
        clearance = clearances.get(pair)
        kind: ChangeKind = "changed" if old else "new"
        if old and not new:
            # An archive of format 1 has no bounds, so its uncoupled status stands as it was published.
            is_cleared = after_statuses[pair] is PairStatus.UNCOUPLED
            has_bound = not after.has_bounds
            if clearance:
                converted = _list_converted_channels(before.fleet, after.fleet, old, clearance)
                converted |= topology.find_old_units(old.receiver, old.decided_at).keys() - {
                    bound.channel for bound in clearance.bounds
                }
                has_bound = is_resolved(topology, old, clearance, converted)
            kind = "resolved" if is_cleared and has_bound else "unconfirmed"
        before_status, after_status = (
            x.get(pair, PairStatus.COUPLED) for x in (before_statuses, after_statuses)
        )
        change = Change(key, kind, before_status, old, new, clearance, after_status)
        changes.setdefault(kind, []).append(change)
        if kind != "unconfirmed":
            changes[None].append(change)
    return MapComparison((before.cache_key, after.cache_key), changes)


async def _load_statuses(snapshot: MapSnapshot, pairs: Iterable[Pair]) -> dict[Pair, PairStatus]:
    topology, statuses = snapshot.fleet.topology, dict.fromkeys(pairs, PairStatus.NOT_MEASURED)
    senders: dict[str, list[str]] = {}
    for sender, receiver in statuses:
        if receiver in topology.loops:
            senders.setdefault(receiver, []).append(sender)
    async for receiver, codes in snapshot.iterate_pair_codes(list(senders)):
        for sender in senders[receiver]:
            statuses[sender, receiver] = summarize_any_pair(topology, sender, receiver, codes).status
    return statuses


def _list_converted_channels(
    before: FleetVersion, after: FleetVersion, old: Verdict, new: Verdict
) -> set[str]:
    """Return the channels whose sizes have different units in `old` and `new`."""
    old_units, new_units = (
        {x.id: x.unit for x in find_receiver(fleet.topology, verdict).channels}
        for fleet, verdict in ((before, old), (after, new))
    )
    return {channel for channel, unit in old_units.items() if new_units.get(channel, unit) != unit}


def _has_changed(before: FleetVersion, after: FleetVersion, old: Verdict, new: Verdict) -> bool:
    if old == new:
        return False
    topology, converted = after.topology, _list_converted_channels(before, after, old, new)
    has_same_probes = not after.record.is_sender_outdated(old)
    return bool(
        list_effect_changes(topology, old, new, converted)
        or (has_same_probes and list_harm_changes(topology, old, new, converted))
    )


def _list_differences(
    old_fleet: FleetVersion, fleet: FleetVersion, before: Rows, after: Rows
) -> list[Difference]:
    """Return, ranked, the candidate pairs of `fleet` whose couplings differ."""
    topology = fleet.topology
    differences: list[Difference] = []
    for receiver in (before.keys() | after.keys()) & topology.loops.keys():
        old_row, new_row = before.get(receiver, {}), after.get(receiver, {})
        for sender, newest in {**old_row, **new_row}.items():
            old, new = old_row.get(sender), new_row.get(sender)
            is_unchanged = old and new and not _has_changed(old_fleet, fleet, old, new)
            if not is_unchanged and is_candidate_pair(topology, sender, receiver):
                differences.append((compute_rank_key(newest, newest.list_effects()), old, new))
    return sorted(differences, key=lambda difference: difference[0])
