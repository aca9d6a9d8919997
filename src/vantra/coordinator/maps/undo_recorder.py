"""Copies the live map's replaced values to the node's undo log, while a cursor may need them."""

import asyncio
import math
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import groupby
from operator import attrgetter

from vantra.coordinator.membership.epochs import EpochCache
from vantra.coordinator.tasks import RunBlocking
from vantra.store.chunks import inline_chunks
from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.groups import gather_results, list_stores
from vantra.store.interface import Change, CompactedError, Compare, Delete, Entry, Store, StoreError
from vantra.store.receiver_states import ROOT_PREFIX
from vantra.store.receivers import RECEIVER_PREFIX, list_key_groups
from vantra.store.snapshot_reads import CURSOR_PIN_INTERVAL_SECONDS, CURSOR_PIN_KEY, CURSOR_SECONDS
from vantra.store.undo_log import KeyGroup, SnapshotReader, UndoLog, Version

INTERVAL_SECONDS = 1  # Event-loop time.
# A first page writes the pin after its read, so the changes of this many intervals are kept without a pin.
UNPINNED_INTERVAL_COUNT = 10
CHANGES_PER_READ = 32

# Every save writes its receiver's root, which is the smallest of its values.
_WATCHED_PREFIXES = (ROOT_PREFIX, FLEET_HEAD_KEY)


class UndoRecorder:
    def __init__(self, store: Store, log: UndoLog, run_blocking: RunBlocking) -> None:
        epochs = EpochCache(store)
        self._recorders = [_StoreRecorder(x, epochs, log, run_blocking) for x in list_stores(store)]

    async def run(self) -> None:
        await gather_results(recorder.run() for recorder in self._recorders)


class _StoreRecorder:
    """No two stores have a watched key in common, so they can share `log`."""

    def __init__(self, store: Store, epochs: EpochCache, log: UndoLog, run_blocking: RunBlocking) -> None:
        self._store = store
        self._log = log
        self._epochs = epochs
        self._run_blocking = run_blocking
        self._pin_revision = 0
        self._pin_deadline = 0.0

    async def run(self) -> None:
        while True:
            try:
                # Read first, because the worker serves pages while the log is being opened.
                revision = (await self._store.get_range(CURSOR_PIN_KEY)).revision
                await self._run_blocking(self._log.delete_versions, -math.inf)
                pending: dict[str, deque[Change]] = {prefix: deque() for prefix in _WATCHED_PREFIXES}
                async with asyncio.TaskGroup() as group:
                    for prefix, queue in pending.items():
                        group.create_task(self._collect_changes(prefix, revision, queue))
                    await self._record_periodically(list(pending.values()))
            except* StoreError:
                # A failed watch may mean that the store was restored.
                with suppress(StoreError):
                    await self._run_blocking(self._log.delete_versions, -math.inf)
                await asyncio.sleep(INTERVAL_SECONDS)

    async def _collect_changes(self, prefix: str, after_revision: int, queue: deque[Change]) -> None:
        async for changes in self._store.watch(prefix, after_revision):
            queue += changes

    async def _record_periodically(self, queues: list[deque[Change]]) -> None:
        revisions = deque([0], maxlen=UNPINNED_INTERVAL_COUNT + 1)
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            with suppress(StoreError):
                page = await self._store.get_range(CURSOR_PIN_KEY)
                revisions.append(page.revision)
                if page.entries:
                    await self._expire_pin(page.entries[0])
                for queue in queues:
                    if page.entries:
                        await self._record_changes(queue)
                    else:
                        _discard_changes(queue, revisions[0])
                await self._run_blocking(self._log.delete_versions)

    async def _expire_pin(self, pin: Entry) -> None:
        now = asyncio.get_running_loop().time()
        if pin.revision != self._pin_revision:
            self._pin_revision = pin.revision
            self._pin_deadline = now + CURSOR_SECONDS + CURSOR_PIN_INTERVAL_SECONDS
        elif now > self._pin_deadline:
            await self._store.commit([Compare(pin.key, pin.revision)], [Delete(pin.key)])

    async def _record_changes(self, queue: deque[Change]) -> None:
        for batch in _split_changes(list(queue)):
            with suppress(CompactedError):
                versions = await self._read_replaced_versions(batch)
                with suppress(StoreError):  # On a full disk, `queue` would grow without limit.
                    await self._run_blocking(self._log.write_versions, versions)
            _discard_changes(queue, batch[-1].revision)

    async def _read_replaced_versions(self, changes: list[Change]) -> list[Version]:
        revision = changes[0].revision - 1
        groups = [(group, change.revision) for change in changes for group in _list_groups(change)]
        entries = await SnapshotReader(self._store).read_groups([group for group, _ in groups], revision)
        for key, entry in entries.items():
            if key.startswith(RECEIVER_PREFIX):
                entries[key] = await inline_chunks(self._store, entry, revision)
        versions, epoch_id = [], await self._epochs.load_id()
        for group, end_revision in groups:
            existing = [entries[key] for key in group if key in entries]
            versions.append(
                Version(group[0], existing[0].revision if existing else 0, end_revision, existing, epoch_id)
            )
        return versions


def _list_groups(change: Change) -> list[KeyGroup]:
    is_save = change.key.startswith(ROOT_PREFIX)
    return list_key_groups(change.key.removeprefix(ROOT_PREFIX)) if is_save else [[change.key]]


def _split_changes(changes: list[Change]) -> Iterator[list[Change]]:
    """Yield batches of whole transactions in which no key repeats, so one read finds what they replaced."""
    batch: dict[str, Change] = {}
    for _, group in groupby(changes, attrgetter("revision")):
        transaction = {change.key: change for change in group}
        if batch and (len(batch) + len(transaction) > CHANGES_PER_READ or batch.keys() & transaction):
            yield list(batch.values())
            batch = {}
        batch |= transaction
    if batch:
        yield list(batch.values())


def _discard_changes(queue: deque[Change], last_revision: int) -> None:
    while queue and queue[0].revision <= last_revision:
        queue.popleft()
