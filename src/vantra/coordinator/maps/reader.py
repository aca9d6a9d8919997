"""Queries on the live map and on archived maps."""

from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator, AsyncIterator, Iterable
from contextlib import aclosing
from itertools import chain, islice
from operator import attrgetter

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps import views as map_views
from vantra.coordinator.maps.changes import (
    MapComparison,
    compare_maps,
    describe_change,
    select_previous_sweep,
)
from vantra.coordinator.maps.cursors import (
    Cursor,
    Position,
    build_page,
    check_limit,
    encode_cursor,
    parse_cursor,
    slice_page,
)
from vantra.coordinator.maps.directory import FleetDirectory, resolve_filter, resolve_name
from vantra.coordinator.maps.effects import RankKey
from vantra.coordinator.maps.export import MapExporter
from vantra.coordinator.maps.grouped_index import load_rankings
from vantra.coordinator.maps.index import Ranking
from vantra.coordinator.maps.matrix import build_resource_matrix
from vantra.coordinator.maps.pairs import (
    CoverageCache,
    add_verdict_fields,
    count_pairs,
    find_pairs,
    find_renewal_time,
    is_count_cheap,
    list_changed_loops,
)
from vantra.coordinator.maps.snapshots import STATES_PER_READ, MapSnapshot, MapSnapshots
from vantra.coordinator.maps.suspects import find_suspects
from vantra.coordinator.tasks import RunBlocking
from vantra.fleet.visibility import UNRESTRICTED, Visibility
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol import views
from vantra.protocol.reasons import REASON_DESCRIPTIONS
from vantra.protocol.verdicts import ChannelBound, UndecidedReason, Verdict
from vantra.protocol.views import DEFAULT_PAGE_SIZE, PairStatus, ResultPage
from vantra.store.groups import Revisions
from vantra.store.interface import Store

# Describing and encoding them takes about 1 ms, and an export yields to the event loop only between batches.
COUPLINGS_PER_BATCH = 16


class MapReader:
    """Reads are linearizable, and each result is of one revision of each store.

    `sweep_id` None selects the live map. Raises `ValueError` for invalid input, `LookupError` for an unknown
    id, and `CompactedError` for a cursor whose snapshot is no longer retained. A list omits what `visibility`
    does not cover in the fleet of its map, and a read of one such item raises `AccessDeniedError`.
    """

    def __init__(
        self, store: Store, fleets: FleetRegistry, snapshots: MapSnapshots, run_blocking: RunBlocking
    ) -> None:
        self.exporter = MapExporter(store)
        self._snapshots = snapshots
        self._run_blocking = run_blocking
        self._directory = FleetDirectory(fleets.topology)
        self._coverage_cache = CoverageCache()
        self._last_comparison = MapComparison(None, {})

    async def list_couplings(
        self,
        selection: views.CouplingFilter | None = None,
        *,
        sweep_id: int | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
    ) -> ResultPage[views.VerdictView]:
        """Return couplings, ranked by their largest relative effect that matches `selection`."""
        start = await self._parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_couplings(sweep_id, start.revisions)
        selection = resolve_filter(snapshot.fleet, selection or views.CouplingFilter())
        keys: Iterable[RankKey]
        if selection.loop or selection.sender or selection.receiver or selection.resource:
            ranked = _rank_neighborhood(snapshot, selection)
            keys, count = ranked[bisect_right(ranked, start.after) if start.after else 0 :], len(ranked)
        else:
            rankings = await self._load_rankings(snapshot, selection)
            keys, count = snapshot.view_couplings().iterate_ranking(rankings, start.after)
        page = build_page(
            list(islice(keys, limit + 1)), start, limit, count, snapshot.revisions, lambda key: key
        )
        return ResultPage(_describe_couplings(snapshot, page.items), count, page.revision, page.next_cursor)

    async def get_loop_couplings(
        self, loop_id: str, *, sweep_id: int | None = None, visibility: Visibility = UNRESTRICTED
    ) -> views.LoopCouplings:
        """The couplings that may harm come first, ranked by their largest harm."""
        snapshot = await self._snapshots.open_couplings(sweep_id)
        loop_id = resolve_name("loop", loop_id, snapshot.fleet.topology.loops)
        visibility.require_loop(snapshot.fleet.topology, loop_id)
        rankings = (_rank_neighborhood(snapshot, views.CouplingFilter(x, loop_id)) for x in (True, False))
        items = _describe_couplings(snapshot, chain.from_iterable(rankings))
        incoming = [item for item in items if item.sender != loop_id]
        outgoing = [item for item in items if item.sender == loop_id]
        return views.LoopCouplings(loop_id, incoming, outgoing, snapshot.revision)

    async def get_loop_pairs(
        self, loop_id: str, *, sweep_id: int | None = None, visibility: Visibility = UNRESTRICTED
    ) -> views.LoopPairs:
        snapshot = await self._snapshots.open_map(sweep_id)
        topology = snapshot.fleet.topology
        loop_id = resolve_name("loop", loop_id, topology.loops)
        visibility.require_loop(topology, loop_id)
        loop, receivers = topology.loops[loop_id], topology.list_receivers(loop_id)
        codes = {receiver: row async for receiver, row in snapshot.iterate_pair_codes([loop_id, *receivers])}
        incoming = [
            map_views.summarize_pair(x, loop_id, codes[loop_id]) for x in topology.list_senders(loop_id)
        ]
        outgoing = [map_views.summarize_pair(loop_id, x, codes[x]) for x in receivers]
        return views.LoopPairs(
            loop,
            await add_verdict_fields(snapshot, incoming),
            await add_verdict_fields(snapshot, outgoing),
            snapshot.revision,
        )

    async def get_pair(
        self,
        sender: str,
        receiver: str,
        *,
        sweep_id: int | None = None,
        visibility: Visibility = UNRESTRICTED,
    ) -> views.PairView:
        snapshot = await self._snapshots.open_map(sweep_id, receiver=receiver)
        topology, revision = snapshot.fleet.topology, snapshot.data_revisions
        sender, receiver = (resolve_name("loop", text, topology.loops) for text in (sender, receiver))
        visibility.require_pair(topology, sender, receiver)
        if sender == receiver:
            raise ValueError(f"sender and receiver are both {sender!r}: they must differ")
        if snapshot.archived_codes is not None and receiver not in snapshot.archived_codes:
            snapshot = await self._snapshots.open_map(sweep_id, receiver=receiver)
        [codes] = [codes async for _, codes in snapshot.iterate_pair_codes([receiver])]
        pair = map_views.summarize_any_pair(topology, sender, receiver, codes)
        verdict, trace = snapshot.archived_clearances.get((sender, receiver)), None
        bounds: tuple[ChannelBound, ...] = ()
        estimate = None
        if pair.status is PairStatus.COUPLED:
            verdict = snapshot.view_couplings().get_row(receiver)[sender]
            trace = await snapshot.receivers.load_trace(verdict, revision=revision if snapshot.is_live else 0)
        if (
            snapshot.is_live
            and (pair.reason or not verdict)
            and is_candidate_pair(topology, sender, receiver)
        ):
            for state in await snapshot.receivers.load_map_states([receiver], revision=revision):
                verdict = next((x for x in state.verdicts if x.sender == sender), None)
                bounds = state.undecided_bounds.get(sender, ()) if pair.reason else ()
                estimate = map_views.describe_estimate(topology, state, sender)
        return views.PairView(
            sender,
            receiver,
            pair.status,
            pair.is_open,
            pair.reason,
            map_views.describe_verdict(snapshot.fleet, verdict) if verdict else None,
            trace,
            snapshot.revision,
            REASON_DESCRIPTIONS[pair.reason] if pair.reason else None,
            [map_views.describe_bound(topology.loops[sender], topology.loops[receiver], x) for x in bounds],
            estimate,
        )

    async def get_resource_matrix(
        self, resource_id: str, *, sweep_id: int | None = None, visibility: Visibility = UNRESTRICTED
    ) -> views.ResourceMatrix:
        renewed_at = await self._load_renewal_time(sweep_id)
        snapshot = await self._snapshots.open_map(sweep_id)
        resource_id = resolve_name("resource", resource_id, snapshot.fleet.topology.senders_by_resource)
        visibility.require_resource(snapshot.fleet.topology, resource_id)
        return await build_resource_matrix(snapshot, resource_id, renewed_at, visibility)

    async def _load_renewal_time(self, sweep_id: int | None) -> float:
        """Call it before the map is opened, which then has all results of these sweeps."""
        sweeps = await self._snapshots.list_sweeps()
        return find_renewal_time(x for x in sweeps if sweep_id is None or x.id <= sweep_id)

    async def list_pairs(
        self,
        *,
        status: PairStatus | None = None,
        reason: UndecidedReason | None = None,
        loop: str | None = None,
        resource: str | None = None,
        sweep_id: int | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> ResultPage[views.PairSummary]:
        """Return the candidate pairs that match a `PairFilter`, by receiver and sender."""
        start = await self._parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_map(sweep_id, start.revisions)
        selection = resolve_filter(
            snapshot.fleet, views.PairFilter(status, reason, loop, resource, visibility)
        )
        items, count = await find_pairs(snapshot, selection, start.after, limit + 1), None
        if status is PairStatus.UNDECIDED and is_count_cheap(snapshot.fleet.topology, selection):
            count = (await count_pairs(snapshot, selection)).pair_count
        return build_page(items, start, limit, count, snapshot.revisions, _get_pair_position)

    async def list_suspects(
        self,
        *,
        loop: str | None = None,
        resource: str | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> ResultPage[views.EstimateView]:
        """Return the open and undecided pairs of the live map that look coupled, by receiver and sender."""
        start = await self._parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_map(None, start.revisions)
        selection = resolve_filter(snapshot.fleet, views.PairFilter(None, None, loop, resource, visibility))
        items, end = await find_suspects(snapshot, selection, start.after, limit + 1)
        if end and len(items) <= limit:
            return ResultPage(items, None, snapshot.revision, encode_cursor(start, snapshot.revisions, end))
        count = None if end or start.after else len(items)
        return build_page(items, start, limit, count, snapshot.revisions, _get_pair_position)

    async def get_coverage(
        self,
        *,
        loop: str | None = None,
        resource: str | None = None,
        sweep_id: int | None = None,
        visibility: Visibility = UNRESTRICTED,
    ) -> views.MapCoverage:
        """Count pairs by status. During a sweep, the count of a large map may be of an earlier revision."""
        # Read first, so that the snapshot has every save of a sweep that is finished.
        last_sweep = await self._snapshots.load_last_sweep()
        withdrawal_revision = await self._snapshots.load_withdrawal_revision()
        renewed_at = await self._load_renewal_time(sweep_id)
        snapshot = await self._snapshots.open_map(sweep_id)
        selection = resolve_filter(snapshot.fleet, views.PairFilter(None, None, loop, resource, visibility))
        if is_count_cheap(snapshot.fleet.topology, selection):
            return await count_pairs(snapshot, selection, renewed_at)
        # An archive lacks most clearances, and so cannot tell which of them are outdated.
        may_use_archive = snapshot.is_live and not list_changed_loops(snapshot, renewed_at)
        if may_use_archive and (archive_id := await self._snapshots.find_current_archive()):
            snapshot = await self._snapshots.open_map(archive_id)  # It is equal, and takes fewer reads.
        return await self._coverage_cache.get_coverage(
            snapshot, selection, last_sweep, withdrawal_revision, renewed_at
        )

    async def list_verdicts(
        self,
        *,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> ResultPage[views.VerdictRow]:
        """Return the live map's verdicts by receiver and sender."""
        start = await self._parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_map(None, start.revisions)
        after, topology = start.after or (0.0, "", ""), snapshot.fleet.topology
        receivers = visibility.list_receivers(topology)
        index, batch_size, items = bisect_left(receivers, after[1]), 4, list[views.VerdictRow]()
        while len(items) <= limit and (batch := receivers[index : index + batch_size]):
            for state in await snapshot.receivers.load_map_states(batch, revision=snapshot.data_revisions):
                verdicts = sorted(visibility.select_pairs(topology, state.verdicts), key=_get_pair_position)
                items += snapshot.fleet.record.build_rows(
                    (x for x in verdicts if _get_pair_position(x) > after), snapshot.fleet.topology.loops
                )
            index, batch_size = index + batch_size, min(2 * batch_size, STATES_PER_READ)
        return build_page(items, start, limit, None, snapshot.revisions, _get_pair_position)

    async def export_verdicts(
        self, *, sweep_id: int | None = None, coupled_only: bool = False
    ) -> AsyncGenerator[list[views.VerdictRow], None]:
        """Yield the verdicts of one revision in batches. An archived map has only the coupled ones."""
        snapshot = await self._snapshots.open_map(sweep_id)
        async with aclosing(self.exporter.export_rows(snapshot, coupled_only)) as batches:
            async for batch in batches:
                yield batch

    async def export_couplings(
        self, *, sweep_id: int | None = None, visibility: Visibility = UNRESTRICTED
    ) -> tuple[list[views.LoopSummary], AsyncIterator[list[views.VerdictView]]]:
        """Return one revision's loops, and batches of its ranked couplings that need no read of the store."""
        snapshot = await self._snapshots.open_couplings(sweep_id)
        rankings = await self._load_rankings(snapshot, views.CouplingFilter(visibility=visibility))
        view = snapshot.view_couplings()
        keys, rows = list(view.iterate_ranking(rankings, None)[0]), view.copy_rows()

        async def iterate_batches() -> AsyncIterator[list[views.VerdictView]]:
            for start in range(0, len(keys), COUPLINGS_PER_BATCH):
                yield [
                    map_views.describe_verdict(snapshot.fleet, rows[receiver][sender])
                    for _, sender, receiver in keys[start : start + COUPLINGS_PER_BATCH]
                ]

        return (await self._load_directory(snapshot)).list_loops(visibility), iterate_batches()

    async def list_changes(
        self,
        since: int | None = None,
        *,
        sweep_id: int | None = None,
        kind: views.ChangeKind | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> views.ChangePage:
        """Return what differs from the map of sweep `since`, the largest relative effect first.

        Unconfirmed pairs are always counted, but listed only if `kind` selects them.
        """
        start = await self._parse_cursor(cursor, limit)
        if since is None:
            since = start.since or select_previous_sweep(await self._snapshots.list_sweeps(), sweep_id)
        if start.since not in (None, since):
            raise ValueError(f"since is {since}: the cursor continues the changes since sweep {start.since}")
        start = replace(start, since=since)
        if sweep_id is not None and sweep_id < since:
            raise ValueError(f"since is {since}: must not be after sweep {sweep_id}")
        before = await self._snapshots.open_map(since)
        if before.is_live:
            raise ValueError(f"since is {since}: that sweep has not finished")
        if sweep_id is None:  # An archive's revision is constant, so its comparison stays cached.
            sweep_id = await self._snapshots.find_current_archive()
        after = await self._snapshots.open_map(sweep_id, start.revisions)
        if self._last_comparison.cache_key != (before.cache_key, after.cache_key):
            self._last_comparison = await compare_maps(before, after, self._run_blocking)
        changes = self._last_comparison.changes_by_kind
        if visibility.is_restricted:
            changes = {
                name: selected
                for name, entries in changes.items()
                if (
                    selected := [
                        x for x in entries if visibility.covers_pair(after.fleet.topology, *x.key[1:])
                    ]
                )
            }
        page = slice_page(changes.get(kind, []), start, limit, after.revisions, attrgetter("key"))
        kind_counts = {name: len(entries) for name, entries in changes.items() if name}
        items = [describe_change(before.fleet, after.fleet, change) for change in page.items]
        return views.ChangePage(items, page.total_count, page.revision, page.next_cursor, since, kind_counts)

    async def list_loops(
        self,
        *,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> ResultPage[views.LoopSummary]:
        start = await self._parse_cursor(cursor, limit)
        directory, revisions = await self._open_directory(start.revisions)
        return slice_page(directory.list_loops(visibility), start, limit, revisions, _get_id_position)

    async def list_resources(
        self,
        *,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
        visibility: Visibility = UNRESTRICTED,
    ) -> ResultPage[views.ResourceSummary]:
        start = await self._parse_cursor(cursor, limit)
        directory, revisions = await self._open_directory(start.revisions)
        return slice_page(directory.list_resources(visibility), start, limit, revisions, _get_id_position)

    async def search_fleet(
        self, query: str, *, limit: int = DEFAULT_PAGE_SIZE, visibility: Visibility = UNRESTRICTED
    ) -> views.SearchResults:
        check_limit(limit)
        directory, _ = await self._open_directory(())
        return directory.search_entries(query, limit, visibility)

    async def _parse_cursor(self, cursor: str | None, limit: int) -> Cursor:
        return parse_cursor(cursor, limit, await self._snapshots.epochs.load_id())

    async def _open_directory(self, revisions: Revisions) -> tuple[FleetDirectory, Revisions]:
        snapshot = await self._snapshots.open_fleet(revisions)
        return await self._load_directory(snapshot), snapshot.revisions

    async def _load_directory(self, snapshot: MapSnapshot) -> FleetDirectory:
        if self._directory.topology is not snapshot.fleet.topology:
            self._directory = await self._run_blocking(FleetDirectory, snapshot.fleet.topology)
        return self._directory

    async def _load_rankings(self, snapshot: MapSnapshot, selection: views.CouplingFilter) -> list[Ranking]:
        rank_verdict = map_views.build_rank_function(snapshot.fleet.topology, selection)
        cache_key = snapshot.fleet.version, selection
        return await load_rankings(snapshot.indexes, cache_key, rank_verdict, self._run_blocking)


def _rank_neighborhood(snapshot: MapSnapshot, selection: views.CouplingFilter) -> list[RankKey]:
    """Rank the matches of `selection`, which names a loop or a resource."""
    topology, view = snapshot.fleet.topology, snapshot.view_couplings()
    if loop_id := selection.loop or selection.sender or selection.receiver:
        candidates = [
            *view.get_row(loop_id).values(),
            *view.list_outgoing(loop_id, topology.list_receivers(loop_id)),
        ]
    else:
        receivers = topology.receivers_by_resource[selection.resource or ""]
        candidates = [verdict for receiver in receivers for verdict in view.get_row(receiver).values()]
    return sorted(filter(None, map(map_views.build_rank_function(topology, selection), candidates)))


def _describe_couplings(snapshot: MapSnapshot, keys: Iterable[RankKey]) -> list[views.VerdictView]:
    view = snapshot.view_couplings()
    return [
        map_views.describe_verdict(snapshot.fleet, view.get_row(receiver)[sender])
        for _, sender, receiver in keys
    ]


def _get_pair_position(pair: Verdict | views.VerdictRow | views.PairSummary | views.EstimateView) -> Position:
    return 0.0, pair.receiver, pair.sender


def _get_id_position(entry: views.LoopSummary | views.ResourceSummary) -> Position:
    return 0.0, entry.id, ""
