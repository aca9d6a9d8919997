"""Queries on the live map and on archived maps."""

from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing
from itertools import islice

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps import views as map_views
from vantra.coordinator.maps.changes import compare_maps
from vantra.coordinator.maps.cursors import Position, build_page, check_limit, parse_cursor, slice_page
from vantra.coordinator.maps.effects import assess_harm, select_effects
from vantra.coordinator.maps.export import MapExporter
from vantra.coordinator.maps.index import compute_rank_key
from vantra.coordinator.maps.snapshots import MapSnapshot, MapSnapshots
from vantra.coordinator.tasks import RunBlocking
from vantra.fleet.errors import format_value
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import check_resource, get_loop, is_candidate_pair
from vantra.protocol import views
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import DEFAULT_PAGE_SIZE, PairStatus, ResultPage
from vantra.store.interface import Store
from vantra.store.pair_codes import NOT_MEASURED_CODE, decode_pair_code

MAX_STATES_PER_READ = 32

_MATRIX_CHARACTERS = {
    PairStatus.COUPLED: "C",
    PairStatus.UNCOUPLED: "U",
    PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE: "R",
    PairStatus.UNDECIDED: "X",
    PairStatus.OPEN: "O",
    PairStatus.NOT_MEASURED: "N",
}
_CHARACTERS_BY_CODE = [_MATRIX_CHARACTERS[decode_pair_code(code)[0]] for code in range(256)]


class _Directory:
    """The loops and resources of one fleet version, by id."""

    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self.loops = [map_views.summarize_loop(loop) for loop in topology.loops.values()]
        resources = sorted(topology.fleet.resources, key=lambda resource: resource.id)
        self.resources = [map_views.summarize_resource(topology, resource) for resource in resources]
        self.loop_texts = [f"{loop.id}\n{loop.owner}".casefold() for loop in self.loops]


class MapReader:
    """Reads are linearizable, and each result is of one revision. `sweep_id` None selects the live map.

    Raises `ValueError` for invalid input, `LookupError` for an unknown id, and `CompactedError` for a
    cursor whose snapshot is no longer retained.
    """

    def __init__(
        self, store: Store, fleets: FleetRegistry, snapshots: MapSnapshots, run_blocking: RunBlocking
    ) -> None:
        self.exporter = MapExporter(store)
        self._snapshots = snapshots
        self._run_blocking = run_blocking
        self._directory = _Directory(fleets.topology)
        # The last comparison, with the revisions of its two maps.
        self._changes: tuple[tuple[int, int], list[views.PairChange]] = ((0, 0), [])

    async def list_couplings(
        self,
        selection: views.CouplingFilter | None = None,
        *,
        sweep_id: int | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
    ) -> ResultPage[views.VerdictView]:
        """Return couplings, the largest relative effect first."""
        start, selection = parse_cursor(cursor, limit), selection or views.CouplingFilter()
        snapshot = await self._snapshots.open_couplings(sweep_id, start.revision)
        if selection.owner is not None and selection.owner not in snapshot.fleet.owners:
            raise LookupError(f"owner {format_value(selection.owner)} has no loop in the fleet")
        is_match = map_views.build_predicate(snapshot.fleet.topology, selection)
        matches: Iterable[Verdict]
        if (candidates := _list_candidates(snapshot, selection)) is None:
            cache_key = snapshot.fleet.version, selection
            count = await snapshot.index.count_matches(
                cache_key, is_match, snapshot.revision, self._run_blocking
            )
            matches = filter(is_match, snapshot.view_couplings().iterate_ranked(start.after))
        else:
            ranked = sorted(filter(is_match, candidates), key=compute_rank_key)
            matches = ranked[bisect_right(ranked, start.after, key=compute_rank_key) if start.after else 0 :]
            count = len(ranked)
        items = [
            map_views.describe_verdict(snapshot.fleet, x) for x in islice(matches, min(count, limit + 1))
        ]
        return build_page(items, limit, count, snapshot.revision, compute_rank_key)

    async def get_loop_couplings(self, loop_id: str, *, sweep_id: int | None = None) -> views.LoopCouplings:
        snapshot, selection = (
            await self._snapshots.open_couplings(sweep_id),
            views.CouplingFilter(loop=loop_id),
        )
        is_match = map_views.build_predicate(snapshot.fleet.topology, selection)
        ranked = sorted(filter(is_match, _list_candidates(snapshot, selection) or ()), key=compute_rank_key)
        items = [map_views.describe_verdict(snapshot.fleet, verdict) for verdict in ranked]
        incoming, outgoing = (
            [x for x in items if x.sender != loop_id],
            [x for x in items if x.sender == loop_id],
        )
        return views.LoopCouplings(loop_id, incoming, outgoing, snapshot.revision)

    async def get_loop_pairs(self, loop_id: str, *, sweep_id: int | None = None) -> views.LoopPairs:
        snapshot = await self._snapshots.open_map(sweep_id)
        topology = snapshot.fleet.topology
        loop, receivers = get_loop(topology, loop_id), topology.list_receivers(loop_id)
        codes = {receiver: row async for receiver, row in snapshot.iterate_pair_codes([loop_id, *receivers])}
        return views.LoopPairs(
            loop,
            [map_views.summarize_pair(x, loop_id, codes[loop_id]) for x in topology.list_senders(loop_id)],
            [map_views.summarize_pair(loop_id, x, codes[x]) for x in receivers],
            snapshot.revision,
        )

    async def get_pair(self, sender: str, receiver: str, *, sweep_id: int | None = None) -> views.PairView:
        snapshot = await self._snapshots.open_map(sweep_id, receiver=receiver)
        topology, revision = snapshot.fleet.topology, snapshot.revision
        if get_loop(topology, sender) is get_loop(topology, receiver):
            raise ValueError(f"sender and receiver are both {sender!r}: they must differ")
        [codes] = [codes async for _, codes in snapshot.iterate_pair_codes([receiver])]
        pair, verdict, trace = map_views.summarize_any_pair(topology, sender, receiver, codes), None, None
        if pair.status is PairStatus.COUPLED:
            verdict = snapshot.view_couplings().get_row(receiver)[sender]
            trace = await snapshot.receivers.load_trace(verdict, revision=revision if snapshot.is_live else 0)
        elif snapshot.is_live and is_candidate_pair(topology, sender, receiver):
            state = (await snapshot.receivers.load_receiver(receiver, revision=revision)).state
            verdict = next((x for x in state.verdicts if x.sender == sender), None) if state else None
        view = map_views.describe_verdict(snapshot.fleet, verdict) if verdict else None
        return views.PairView(sender, receiver, pair.status, pair.is_open, pair.reason, view, trace, revision)

    async def get_resource_matrix(
        self, resource_id: str, *, sweep_id: int | None = None
    ) -> views.ResourceMatrix:
        snapshot = await self._snapshots.open_map(sweep_id)
        topology = snapshot.fleet.topology
        check_resource(topology, resource_id)
        senders, receivers = (
            topology.senders_by_resource[resource_id],
            topology.receivers_by_resource[resource_id],
        )
        columns, view = {sender: index for index, sender in enumerate(senders)}, snapshot.view_couplings()
        couplings = {receiver: view.get_row(receiver) for receiver in receivers}
        rows = []
        async for receiver, codes in snapshot.iterate_pair_codes(receivers):
            row = [_CHARACTERS_BY_CODE[codes.get(sender, NOT_MEASURED_CODE)] for sender in senders]
            for sender, verdict in couplings[receiver].items():
                if sender in columns:
                    effects = select_effects(topology, verdict, resource=resource_id)
                    is_harmed = assess_harm(topology.loops[receiver], effects)
                    row[columns[sender]] = "H" if is_harmed else "C" if effects else "E"
            if receiver in columns:
                row[columns[receiver]] = "-"
            rows.append("".join(row))
        resource = next(resource for resource in topology.fleet.resources if resource.id == resource_id)
        summary = map_views.summarize_resource(topology, resource)
        return views.ResourceMatrix(summary, senders, receivers, rows, snapshot.revision)

    async def list_pairs(
        self,
        *,
        status: PairStatus | None = None,
        sweep_id: int | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
    ) -> ResultPage[views.PairSummary]:
        """Return candidate pairs by receiver and sender. OPEN and UNDECIDED ignore an older verdict."""
        start = parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_map(sweep_id, start.revision)
        topology, after = snapshot.fleet.topology, start.after or (0.0, "", "")
        selected_codes = {
            code
            for code, (code_status, is_open, reason) in enumerate(map(decode_pair_code, range(256)))
            if status in (None, code_status)
            or (status is PairStatus.OPEN and is_open)
            or (status is PairStatus.UNDECIDED and reason)
        }
        receivers, items = list(topology.loops), list[views.PairSummary]()
        async for receiver, codes in snapshot.iterate_pair_codes(
            receivers[bisect_left(receivers, after[1]) :]
        ):
            if NOT_MEASURED_CODE in selected_codes or not selected_codes.isdisjoint(codes.values()):
                items += (
                    map_views.summarize_pair(sender, receiver, codes)
                    for sender in topology.list_senders(receiver)
                    if codes.get(sender, NOT_MEASURED_CODE) in selected_codes
                    and (receiver, sender) > after[1:]
                )
            if len(items) > limit:
                break
        return build_page(items, limit, None, snapshot.revision, _get_pair_position)

    async def list_verdicts(
        self, *, cursor: str | None = None, limit: int = DEFAULT_PAGE_SIZE
    ) -> ResultPage[views.VerdictRow]:
        """Return the live map's verdicts by receiver and sender."""
        start = parse_cursor(cursor, limit)
        snapshot = await self._snapshots.open_map(None, start.revision)
        after, receivers = start.after or (0.0, "", ""), list(snapshot.fleet.topology.loops)
        index, batch_size, items = bisect_left(receivers, after[1]), 4, list[views.VerdictRow]()
        while len(items) <= limit and (batch := receivers[index : index + batch_size]):
            for stored in await snapshot.receivers.load_receivers(batch, revision=snapshot.revision):
                verdicts = sorted(stored.state.verdicts if stored.state else (), key=_get_pair_position)
                items += (views.build_verdict_row(x) for x in verdicts if _get_pair_position(x) > after)
            index, batch_size = index + batch_size, min(2 * batch_size, MAX_STATES_PER_READ)
        return build_page(items, limit, None, snapshot.revision, _get_pair_position)

    async def export_verdicts(
        self, *, sweep_id: int | None = None, coupled_only: bool = False
    ) -> AsyncGenerator[list[views.VerdictRow], None]:
        """Yield the verdicts of one revision in batches. An archived map has only the coupled ones."""
        snapshot = await self._snapshots.open_map(sweep_id)
        async with aclosing(self.exporter.export_rows(snapshot, coupled_only)) as batches:
            async for batch in batches:
                yield batch

    async def list_changes(
        self,
        since: int,
        *,
        sweep_id: int | None = None,
        kind: views.ChangeKind | None = None,
        cursor: str | None = None,
        limit: int = DEFAULT_PAGE_SIZE,
    ) -> ResultPage[views.PairChange]:
        """Return what differs from the map of sweep `since`, the largest relative effect first."""
        start = parse_cursor(cursor, limit)
        if sweep_id is not None and sweep_id < since:
            raise ValueError(f"since is {since}: must not be after sweep {sweep_id}")
        before = await self._snapshots.open_map(since)
        if before.is_live:
            raise ValueError(f"since is {since}: that sweep has not finished")
        if sweep_id is None:  # An archive's revision is constant, so its comparison stays cached.
            sweep_id = await self._snapshots.find_current_archive()
        after = await self._snapshots.open_map(sweep_id, start.revision)
        revisions, changes = self._changes
        if revisions != (before.revision, after.revision):
            changes = await compare_maps(before, after, self._run_blocking)
            self._changes = (before.revision, after.revision), changes
        changes = [change for change in changes if kind in (None, change.kind)]
        return slice_page(changes, start, limit, after.revision, _get_change_position)

    async def list_loops(
        self, *, cursor: str | None = None, limit: int = DEFAULT_PAGE_SIZE
    ) -> ResultPage[views.LoopSummary]:
        start = parse_cursor(cursor, limit)
        directory, revision = await self._open_directory(start.revision)
        return slice_page(directory.loops, start, limit, revision, _get_id_position)

    async def list_resources(
        self, *, cursor: str | None = None, limit: int = DEFAULT_PAGE_SIZE
    ) -> ResultPage[views.ResourceSummary]:
        start = parse_cursor(cursor, limit)
        directory, revision = await self._open_directory(start.revision)
        return slice_page(directory.resources, start, limit, revision, _get_id_position)

    async def search_fleet(self, query: str, *, limit: int = DEFAULT_PAGE_SIZE) -> views.SearchResults:
        """Match `query` as a substring of ids and owners, ignoring case. Shorter ids come first."""
        check_limit(limit)
        directory, _ = await self._open_directory(0)
        text = query.strip().casefold()
        loops = [
            x for x, loop_text in zip(directory.loops, directory.loop_texts, strict=True) if text in loop_text
        ]
        resources = [resource for resource in directory.resources if text in resource.id.casefold()]
        loops.sort(key=lambda loop: len(loop.id))
        resources.sort(key=lambda resource: len(resource.id))
        return views.SearchResults(loops[:limit], resources[:limit], len(loops), len(resources))

    async def _open_directory(self, revision: int) -> tuple[_Directory, int]:
        snapshot = await self._snapshots.open_couplings(None, revision)
        if self._directory.topology is not snapshot.fleet.topology:
            self._directory = await self._run_blocking(_Directory, snapshot.fleet.topology)
        return self._directory, snapshot.revision


def _list_candidates(snapshot: MapSnapshot, selection: views.CouplingFilter) -> list[Verdict] | None:
    """Return a superset of the selected couplings, or None if `selection` names no loop or resource."""
    topology, view = snapshot.fleet.topology, snapshot.view_couplings()
    loop_ids = [
        get_loop(topology, x).id
        for x in (selection.loop, selection.sender, selection.receiver)
        if x is not None
    ]
    if selection.resource is not None:
        check_resource(topology, selection.resource)
    if loop_ids:
        loop_id = loop_ids[0]
        return [
            *view.get_row(loop_id).values(),
            *view.list_outgoing(loop_id, topology.list_receivers(loop_id)),
        ]
    if selection.resource is not None:
        receivers = topology.receivers_by_resource[selection.resource]
        return [verdict for receiver in receivers for verdict in view.get_row(receiver).values()]
    return None


def _get_pair_position(pair: Verdict | views.VerdictRow | views.PairSummary) -> Position:
    return 0.0, pair.receiver, pair.sender


def _get_id_position(entry: views.LoopSummary | views.ResourceSummary) -> Position:
    return 0.0, entry.id, ""


def _get_change_position(change: views.PairChange) -> Position:
    return next(compute_rank_key(verdict) for verdict in (change.after, change.before) if verdict)
