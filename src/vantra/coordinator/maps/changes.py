"""The new, resolved and changed couplings between two maps."""

import asyncio
import math
from collections.abc import Mapping

from vantra.coordinator.maps import views as map_views
from vantra.coordinator.maps.index import compute_rank_key
from vantra.coordinator.maps.snapshots import MapSnapshot
from vantra.coordinator.tasks import RunBlocking
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import PairChange, PairStatus

PAIRS_PER_YIELD = 1000  # To the event loop.
# An effect has changed if it differs by both this fraction and this many standard errors.
MIN_CHANGE_FRACTION = 0.25
MIN_CHANGE_STANDARD_ERRORS = 4.0

Rows = Mapping[str, Mapping[str, Verdict]]  # By receiver and sender.


async def compare_maps(
    before: MapSnapshot, after: MapSnapshot, run_blocking: RunBlocking
) -> list[PairChange]:
    """A coupling is resolved only by an uncoupled verdict at full amplitude."""
    rows = [snapshot.view_couplings().copy_rows() for snapshot in (before, after)]
    differences = await run_blocking(_list_differences, *rows)
    before_statuses = await _load_statuses(before, [x for x, old, _ in differences if old is None])
    after_statuses = await _load_statuses(after, [x for x, _, new in differences if new is None])
    changes = []
    for index, (newest, old, new) in enumerate(differences):
        pair = newest.sender, newest.receiver
        if index % PAIRS_PER_YIELD == 0:
            await asyncio.sleep(0)
        if is_candidate_pair(after.fleet.topology, *pair) and (
            new or after_statuses[pair] is PairStatus.UNCOUPLED
        ):
            changes.append(
                PairChange(
                    "changed" if old and new else "new" if new else "resolved",
                    *pair,
                    before_statuses.get(pair, PairStatus.COUPLED),
                    map_views.describe_verdict(before.fleet, old) if old else None,
                    map_views.describe_verdict(after.fleet, new) if new else None,
                )
            )
    return changes


async def _load_statuses(snapshot: MapSnapshot, verdicts: list[Verdict]) -> dict[tuple[str, str], PairStatus]:
    """Return the status in `snapshot` of the pair of each verdict."""
    topology = snapshot.fleet.topology
    statuses = {(verdict.sender, verdict.receiver): PairStatus.NOT_MEASURED for verdict in verdicts}
    senders: dict[str, list[str]] = {}
    for sender, receiver in statuses:
        if receiver in topology.loops:
            senders.setdefault(receiver, []).append(sender)
    async for receiver, codes in snapshot.iterate_pair_codes(list(senders)):
        for sender in senders[receiver]:
            statuses[sender, receiver] = map_views.summarize_any_pair(
                topology, sender, receiver, codes
            ).status
    return statuses


def _list_differences(before: Rows, after: Rows) -> list[tuple[Verdict, Verdict | None, Verdict | None]]:
    """Return, ranked, the newest coupling and those before and after, of each pair where they differ."""
    differences: list[tuple[Verdict, Verdict | None, Verdict | None]] = []
    for receiver, row in after.items():
        for sender, new in row.items():
            old = before.get(receiver, {}).get(sender)
            if old is None or _has_effect_changed(old, new):
                differences.append((new, old, new))
    for receiver, row in before.items():
        differences += (
            (old, old, None) for sender, old in row.items() if sender not in after.get(receiver, {})
        )
    return sorted(differences, key=lambda difference: compute_rank_key(difference[0]))


def _has_effect_changed(old: Verdict, new: Verdict) -> bool:
    # A verdict names one of possibly several coupled channels and probes, so only equal tests compare.
    if (old.channel, old.probe_index, old.amplitude) != (new.channel, new.probe_index, new.amplitude):
        return False
    return abs(new.effect - old.effect) > max(
        MIN_CHANGE_FRACTION * max(abs(old.effect), abs(new.effect)),
        MIN_CHANGE_STANDARD_ERRORS * math.hypot(old.effect_error, new.effect_error),
    )
