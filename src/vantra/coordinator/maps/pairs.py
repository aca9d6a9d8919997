"""Lists and counts candidate pairs by their status."""

import asyncio
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import AsyncIterator, Hashable, Iterable, Mapping, Sequence
from itertools import repeat

from msgspec.structs import replace

from vantra.coordinator.maps.cursors import Position
from vantra.coordinator.maps.snapshots import RECEIVERS_PER_READ, MapSnapshot
from vantra.fleet.topology import Topology
from vantra.fleet.visibility import Visibility
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import MapCoverage, PairFilter, PairStatus, PairSummary
from vantra.store.pair_codes import DECODED_PAIR_CODES, NOT_MEASURED_CODE

# A count that takes more reads of the store is cached.
MAX_UNCACHED_READS = 16
MAX_COVERAGE_AGE_SECONDS = 60.0
_CLEARED_STATUSES = (PairStatus.UNCOUPLED, PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE)


def list_receivers(topology: Topology, selection: PairFilter) -> list[str]:
    """Return the sorted receivers of the pairs that `selection` can match, whatever their status."""
    is_narrowed = selection.resource is not None or selection.loop is not None
    receivers = topology.loop_ids if is_narrowed else selection.visibility.list_receivers(topology)
    if selection.resource is not None:
        receivers = topology.receivers_by_resource[selection.resource]
    if selection.loop is not None:
        receivers = sorted({selection.loop, *topology.list_receivers(selection.loop)}.intersection(receivers))
    return receivers


def is_count_cheap(topology: Topology, selection: PairFilter) -> bool:
    return len(list_receivers(topology, selection)) <= MAX_UNCACHED_READS * RECEIVERS_PER_READ


async def find_pairs(
    snapshot: MapSnapshot, selection: PairFilter, after: Position | None, min_count: int
) -> list[PairSummary]:
    """Return the first `min_count` matches after the position `after`, or all of them."""
    selected_codes, (_, first_receiver, after_sender) = _select_codes(selection), after or (0.0, "", "")
    pairs: list[PairSummary] = []
    async for receiver, codes in _iterate_codes(snapshot, selection, first_receiver):
        if NOT_MEASURED_CODE in selected_codes or not selected_codes.isdisjoint(codes.values()):
            pairs += (
                PairSummary(sender, receiver, *DECODED_PAIR_CODES[code])
                for sender in _list_senders(snapshot.fleet.topology, selection, receiver)
                if (code := codes.get(sender, NOT_MEASURED_CODE)) in selected_codes
                and (receiver, sender) > (first_receiver, after_sender)
            )
        if len(pairs) >= min_count:
            break
    return await add_verdict_fields(snapshot, pairs[:min_count])


async def add_verdict_fields(snapshot: MapSnapshot, pairs: Sequence[PairSummary]) -> list[PairSummary]:
    """Add `unheld_loops`, `is_outdated` and `decided_at`."""
    record, keys = snapshot.fleet.record, [(pair.sender, pair.receiver) for pair in pairs]
    clearances = await snapshot.load_clearances(
        [x for x, pair in zip(keys, pairs, strict=True) if pair.status in _CLEARED_STATUSES]
    )
    view = snapshot.view_couplings()
    verdicts = (
        view.get_row(receiver).get(sender) or clearances.get((sender, receiver)) for sender, receiver in keys
    )
    return [
        replace(
            pair,
            unheld_loops=x.unheld_loops * x.coupled,
            is_outdated=record.is_verdict_outdated(x),
            decided_at=x.decided_at,
        )
        if x
        else pair
        for pair, x in zip(pairs, verdicts, strict=True)
    ]


def find_renewal_time(sweeps: Iterable[Sweep]) -> float:
    """Return the start of the last completed full sweep, which left each pair with a verdict or a reason."""
    starts = (x.started_at for x in sweeps if x.kind == "full" and x.state is SweepState.COMPLETED)
    return max(starts, default=-math.inf)


def list_changed_loops(snapshot: MapSnapshot, since: float) -> set[str]:
    """Return the loops whose verdicts a fleet change has outdated from the service time `since` on."""
    record = snapshot.fleet.record
    tables = record.sender_change_times, record.receiver_change_times
    return {loop_id for times in tables for loop_id, time in times.items() if time >= since}


async def iterate_outdated_pairs(
    snapshot: MapSnapshot, selection: PairFilter, renewed_at: float
) -> AsyncIterator[PairSummary]:
    """Yield the pairs with an outdated verdict and no reason. `renewed_at` is from `find_renewal_time`."""
    topology, changed = snapshot.fleet.topology, list_changed_loops(snapshot, renewed_at)
    if not (changed := changed & topology.loops.keys()):
        return
    resources = {resource for loop_id in changed for resource in topology.loops[loop_id].resources}
    reached = changed.union(*(topology.receivers_by_resource[resource] for resource in resources))
    receivers = sorted(reached.intersection(list_receivers(topology, selection)))
    for start in range(0, len(receivers), RECEIVERS_PER_READ):
        pairs = [
            PairSummary(sender, receiver, *DECODED_PAIR_CODES[codes[sender]])
            async for receiver, codes in snapshot.iterate_pair_codes(
                receivers[start : start + RECEIVERS_PER_READ]
            )
            for sender in _list_senders(topology, selection, receiver)
            if sender in codes and (sender in changed or receiver in changed)
        ]
        for pair in await add_verdict_fields(snapshot, [x for x in pairs if not x.reason]):
            if pair.is_outdated:
                yield pair


async def _count_codes(snapshot: MapSnapshot, selection: PairFilter) -> Mapping[int, int]:
    if snapshot.archived_codes is not None and replace(selection, status=None, reason=None) == PairFilter():
        all_codes = b"".join(snapshot.archived_codes.values())
        return {code: all_codes.count(code) for code in set(all_codes)}
    code_counts = Counter[int]()
    async for receiver, codes in _iterate_codes(snapshot, selection):
        senders = _list_senders(snapshot.fleet.topology, selection, receiver)
        code_counts.update(map(codes.get, senders, repeat(NOT_MEASURED_CODE)))
    return code_counts


async def count_pairs(
    snapshot: MapSnapshot, selection: PairFilter, renewed_at: float = math.inf
) -> MapCoverage:
    """`outdated_count` has the verdicts that a fleet change from `renewed_at` on has outdated."""
    outdated_count = 0
    async for pair in iterate_outdated_pairs(snapshot, selection, renewed_at):
        outdated_count += not pair.is_open
    code_counts = await _count_codes(snapshot, selection)
    counts, reason_counts = Counter[PairStatus](), Counter[UndecidedReason]()
    for code in sorted(_select_codes(selection).intersection(code_counts)):
        status, is_open, reason = DECODED_PAIR_CODES[code]
        counts[PairStatus.OPEN if is_open else PairStatus.UNDECIDED if reason else status] += code_counts[
            code
        ]
        if reason:
            reason_counts[reason] += code_counts[code]
    return MapCoverage(
        pair_count=counts.total(),
        coupled_count=counts[PairStatus.COUPLED],
        uncoupled_count=counts[PairStatus.UNCOUPLED],
        reduced_amplitude_count=counts[PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE],
        open_count=counts[PairStatus.OPEN],
        undecided_count=counts[PairStatus.UNDECIDED],
        not_measured_count=counts[PairStatus.NOT_MEASURED],
        undecided_reasons=dict(reason_counts.most_common()),
        revision=snapshot.revision,
        outdated_count=outdated_count,
    )


class CoverageCache:
    """The last counts of a large map. Between sweeps, only a fleet version or a withdrawal changes it."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._entries: dict[Visibility, tuple[Hashable, float, MapCoverage]] = {}

    async def get_coverage(
        self,
        snapshot: MapSnapshot,
        selection: PairFilter,
        last_sweep: Sweep | None,
        withdrawal_revision: int,
        renewed_at: float,
    ) -> MapCoverage:
        sweep_key = last_sweep and (last_sweep.id, last_sweep.state, withdrawal_revision)
        key = selection, snapshot.fleet.version, sweep_key if snapshot.is_live else snapshot.cache_key
        is_changing = snapshot.is_live and last_sweep and not last_sweep.state.is_finished
        async with self._lock:
            now = asyncio.get_running_loop().time()
            entry = self._entries.get(selection.visibility)
            if not entry or entry[0] != key or (is_changing and now > entry[1]):
                coverage = await count_pairs(snapshot, selection, renewed_at)
                entry = self._entries[selection.visibility] = key, now + MAX_COVERAGE_AGE_SECONDS, coverage
            return entry[2]


def _iterate_codes(
    snapshot: MapSnapshot, selection: PairFilter, first_receiver: str = ""
) -> AsyncIterator[tuple[str, dict[str, int]]]:
    receivers = list_receivers(snapshot.fleet.topology, selection)
    return snapshot.iterate_pair_codes(receivers[bisect_left(receivers, first_receiver) :])


def _list_senders(topology: Topology, selection: PairFilter, receiver: str) -> list[str]:
    if selection.resource is None:
        senders = topology.list_senders(receiver)
    else:
        senders = [x for x in topology.senders_by_resource[selection.resource] if x != receiver]
    if not selection.visibility.covers_loop(topology, receiver):
        senders = [x for x in senders if selection.visibility.covers_loop(topology, x)]
    return senders if selection.loop in (None, receiver) else [x for x in senders if x == selection.loop]


def _select_codes(selection: PairFilter) -> set[int]:
    return {
        code
        for code, (status, is_open, reason) in enumerate(DECODED_PAIR_CODES)
        if selection.reason in (None, reason)
        and (
            selection.status in (None, status)
            or (selection.status is PairStatus.OPEN and is_open)
            or (selection.status is PairStatus.UNDECIDED and reason)
        )
    }
