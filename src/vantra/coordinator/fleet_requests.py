"""Requests to change the fleet, on any node. The leader's `FleetActivator` puts them in force."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import aclosing, suppress
from functools import partial
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_version import FleetVersion
from vantra.coordinator.tasks import RunBlocking
from vantra.documents.errors import MAX_REPORTED_PROBLEMS, format_value
from vantra.fleet.difference import FleetDifference, build_patch, compute_difference, compute_patch_difference
from vantra.fleet.edits import FleetEdit, build_owner_edit, list_replaced_digests
from vantra.fleet.model import Fleet
from vantra.fleet.patch import FleetPatch
from vantra.fleet.risks import list_risky_changes
from vantra.fleet.topology import Topology
from vantra.fleet.validation import PatchValidator
from vantra.protocol.fleets import PendingChange, PendingChanges, PendingReason
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.store.fleet_queue import QUEUE_STATUS_KEY, FleetQueue, QueueRepository, decode_status
from vantra.store.fleets import FleetHead, FleetRecord, FleetRepository
from vantra.store.interface import Compare, Delete, Entry, Put, Store
from vantra.store.mirror import follow_prefix

ACTIVATION_TIMEOUT_SECONDS = 5.0
MAX_AUDITED_LOOP_COUNT = 5
# A change that waits for one of these may take effect within that timeout.
_BRIEF_REASONS = (PendingReason.LEASE, PendingReason.SETTINGS)


class NewestFleet(NamedTuple):
    """The fleet in force with all pending changes."""

    queue: FleetQueue
    current: FleetVersion
    pending: FleetPatch
    topology: Topology

    @property
    def version(self) -> int:
        return self.queue.counter.version

    def get_loop_version(self, loop_id: str) -> int:
        """Return the version of the request that last changed the loop, or 0 if the fleet lacks it."""
        if loop_id not in self.topology.loops:
            return 0
        return self.pending.loop_versions.get(loop_id) or self.current.record.get_loop_version(loop_id)

    def build_owner_edit(self, fleet: Fleet, owner: str, expected_version: int | None) -> FleetEdit:
        version = self.version if expected_version is None else expected_version
        return build_owner_edit(self.topology, fleet, owner, version)


class FleetChange(NamedTuple):
    patch: FleetPatch
    difference: FleetDifference
    approval_reasons: tuple[str, ...] = ()
    # These two are added to the transaction that saves it.
    compares: tuple[Compare, ...] = ()
    operations: tuple[Put | Delete, ...] = ()


class FleetRequests:
    """A request is compared with the newest fleet. Raises `DocumentError` and `ConflictError`.

    The first version takes effect at once. The leader activates a later one loop by loop; the result has
    `is_pending` if a part of it must wait, or is not in force within `ACTIVATION_TIMEOUT_SECONDS`.
    """

    def __init__(
        self,
        store: Store,
        resolve_head: Callable[[FleetHead, Compare], Awaitable[FleetVersion]],
        audit: AuditLog,
        run_blocking: RunBlocking,
    ) -> None:
        self._queue = QueueRepository(store)
        self._store = store
        self._resolve_head = resolve_head
        self._audit = audit
        self._run_blocking = run_blocking
        self._validator = PatchValidator()
        self._lock = asyncio.Lock()  # Concurrent requests of this process would only fail each other's saves.

    async def prepare_validation(self, topology: Topology) -> None:
        await self._run_blocking(self._validator.count_sizes, topology)

    async def load_newest(self) -> NewestFleet:
        queue = await self._queue.load_queue()
        current, pending = await self._resolve_head(queue.head, queue.head_guard), queue.merge_patches()
        topology = current.topology
        if not pending.is_empty:
            topology = await self._run_blocking(partial(topology.apply_patch, pending, sorts_loops=False))
        return NewestFleet(queue, current, pending, topology)

    async def load_pending_changes(self) -> PendingChanges:
        status, counter = await self._queue.load_status()
        if not counter or counter.requested_version <= status.examined_version:
            return status.changes
        detail = f"no leader has examined version {counter.requested_version} yet"
        change = PendingChange(None, PendingReason.LEADER, detail)
        return PendingChanges(status.changes.count + 1, (*status.changes.items, change))

    async def apply_fleet(
        self, fleet: Fleet, dry_run: bool = False, expected_version: int | None = None, actor: str = ""
    ) -> FleetUpdate:
        """Replace the whole fleet with the validated `fleet`."""

        def propose_change(newest: NewestFleet) -> FleetChange:
            oldest_version = newest.queue.counter.requested_version
            if expected_version is not None and not oldest_version <= expected_version <= newest.version:
                state = "" if newest.pending.is_empty else ", which is pending"
                raise ConflictError(
                    f"expected_version is {expected_version}, "
                    f"but the fleet is at version {newest.version}{state}"
                )
            difference = compute_difference(newest.topology.fleet, fleet)
            return FleetChange(build_patch(difference, fleet), difference)

        return await self.submit_change(partial(self._run_blocking, propose_change), dry_run, actor, fleet)

    async def edit_fleet(self, edit: FleetEdit, dry_run: bool = False, actor: str = "") -> FleetUpdate:
        """Make all of `edit` or nothing. With `dry_run`, a loop needs no expected version."""
        return await self.submit_change(
            lambda newest: self._run_blocking(self.propose_edit, newest, edit, dry_run), dry_run, actor
        )

    async def apply_owner_fleet(
        self,
        fleet: Fleet,
        owner: str,
        dry_run: bool = False,
        expected_version: int | None = None,
        actor: str = "",
    ) -> FleetUpdate:
        """Replace the loops of `owner`. Only a change of one of those since `expected_version` conflicts."""

        def propose_change(newest: NewestFleet) -> FleetChange:
            return self.propose_edit(newest, newest.build_owner_edit(fleet, owner, expected_version), False)

        return await self.submit_change(partial(self._run_blocking, propose_change), dry_run, actor)

    def propose_edit(self, newest: NewestFleet, edit: FleetEdit, is_preview: bool) -> FleetChange:
        patch, topology = edit.build_patch(), newest.topology
        if not newest.version:
            raise ConflictError("the cluster has no fleet: run 'vantra fleet apply' without --owner first")
        self._validator.validate_patch(topology, patch)
        difference = compute_patch_difference(topology, patch)
        patch = build_patch(difference, Fleet(edit.resources, edit.loops))
        versions = dict.fromkeys(patch.loops, 0) if not is_preview else {}
        versions |= {x: version for x, version in edit.expected_versions.items() if x in patch.loops}
        if conflicts := list(islice(_describe_conflicts(newest, versions), MAX_REPORTED_PROBLEMS)):
            raise ConflictError("\n".join(conflicts))
        return FleetChange(patch, difference)

    async def submit_change(
        self,
        propose_change: Callable[[NewestFleet], Awaitable[FleetChange]],
        dry_run: bool,
        actor: str,
        first_fleet: Fleet | None = None,
    ) -> FleetUpdate:
        """`first_fleet` becomes version 1 if the cluster has no fleet."""
        async with self._lock:
            while True:
                newest = await self.load_newest()
                patch, difference, reasons, compares, operations = await propose_change(newest)
                if dry_run or difference.is_empty:
                    risks = await self._run_blocking(_list_risks, newest, patch)
                    return FleetUpdate(
                        newest.version, difference, not newest.pending.is_empty, (), risks, reasons
                    )
                queue, version = newest.queue, newest.version + 1
                put = self._audit.build_put(
                    actor, "apply_fleet", f"version {version}", _summarize_difference(difference)
                )
                if first_fleet and not newest.version:
                    repository, record = FleetRepository(self._store), FleetRecord(first_fleet)
                    if await repository.activate_version(queue.head, 1, record, [queue.head_guard], [put]):
                        await self.load_newest()
                        return FleetUpdate(1, difference)
                    continue
                patch = replace(patch, loop_versions=dict.fromkeys(patch.loops, version))
                if await self._queue.save_request(
                    version, patch, [queue.counter_guard, *compares], [put, *operations]
                ):
                    break
        changes = await self._wait_for_activation(version, patch)
        return FleetUpdate(version, difference, changes is not None, changes or ())

    async def _wait_for_activation(self, version: int, patch: FleetPatch) -> tuple[PendingChange, ...] | None:
        """Return None once `patch` is in force, or else the known reasons for which it waits."""
        changes: tuple[PendingChange, ...] = ()
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(ACTIVATION_TIMEOUT_SECONDS),
                aclosing(follow_prefix(self._store, QUEUE_STATUS_KEY)) as updates,
            ):
                async for update in updates:
                    entries = [Entry(x.key, x.value, x.revision) for x in update.changes if x.value]
                    if not entries or (status := decode_status(entries[-1])).examined_version < version:
                        continue
                    if not (
                        status.changes.count
                        and (await self._queue.load_queue()).pending.overlaps_patch(patch)
                    ):
                        await self._resolve_head(*await FleetRepository(self._store).load_head())
                        return None
                    changes = tuple(x for x in status.changes.items if not x.loop or x.loop in patch.loops)
                    if not any(change.reason in _BRIEF_REASONS for change in changes):
                        break
        return changes


def _describe_conflicts(newest: NewestFleet, expected_versions: Mapping[str, int]) -> Iterator[str]:
    for loop_id, expected in expected_versions.items():
        version, prefix = newest.get_loop_version(loop_id), f"loop {format_value(loop_id)}: "
        if expected > newest.version:
            yield f"{prefix}the expected version is {expected}, but the fleet is at version {newest.version}"
        elif expected and not version:
            yield f"{prefix}the expected version is {expected}, but the loop is not in the fleet"
        elif not expected and version:
            yield f"{prefix}it exists at version {version}, so a change needs its expected version"
        elif expected < version:
            yield f"{prefix}the expected version is {expected}, but version {version} has changed the loop"


def _list_risks(newest: NewestFleet, patch: FleetPatch) -> tuple[str, ...]:
    """A field that returns to an earlier value may come from a stale file."""
    old, record = newest.topology, newest.current.record
    loops = tuple(filter(None, patch.loops.values()))
    old_loops = tuple(old.loops[x.id] for x in loops if x.id in old.loops)
    resources = (
        tuple(x for x in old.fleet.resources if patch.resources.get(x.id, x)) if patch.settings else ()
    )
    settings = patch.settings or old.settings
    risks = list_risky_changes(Fleet((), old_loops, old.settings), Fleet(resources, loops, settings))
    for loop in loops:
        digests = record.earlier_digests.get(loop.id, ())
        if loop.id in newest.pending.loops:  # The record lacks the values that a pending change replaces.
            in_force = newest.current.topology.loops.get(loop.id)
            digests += tuple(list_replaced_digests(in_force, old.loops.get(loop.id)).values())
        restored = list_replaced_digests(loop, old.loops.get(loop.id)) if digests else {}
        if not (fields := [field for field, digest in restored.items() if digest in digests]):
            continue
        if version := newest.get_loop_version(loop.id):
            names = ", ".join(fields)
            risks.append(f"undoes the change of loop {loop.id} in version {version} or earlier: {names}")
        else:
            risks.append(f"undoes the removal of loop {loop.id}")
    return tuple(risks) if newest.version else ()


def _summarize_difference(difference: FleetDifference) -> str:
    summary = (
        f"{len(difference.added_loops)} loops added, {len(difference.removed_loops)} removed, "
        f"{len(difference.changes)} fields changed"
    )
    loop_ids = (*difference.added_loops, *difference.removed_loops, *difference.changed_loops)
    return f"{summary}: {', '.join(loop_ids)}" if 0 < len(loop_ids) <= MAX_AUDITED_LOOP_COUNT else summary
