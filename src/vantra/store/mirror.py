"""Follow a key prefix: load it, watch it, and reload it after a compaction."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import aclosing
from functools import partial
from typing import Generic, TypeVar

import msgspec

from vantra.store.codec import SkipCorruptRecord, StoredFormatError
from vantra.store.interface import Change, CompactedError, Entry, Page, Store, StoreError
from vantra.store.resumption import resume_read

logger = logging.getLogger(__name__)

PAGE_SIZE = 2000
# etcd scans its index to the end of the prefix for every page. So the pages of many small values grow.
MAX_PAGE_SIZE = 32_000
MAX_GROWING_PAGE_BYTES = 4 * 1024**2
RETRY_SECONDS = 0.2
CORRUPT_RETRY_SECONDS = 10.0  # The next read may reach a member with an intact copy.

Value = TypeVar("Value")


class Update(msgspec.Struct, frozen=True):
    changes: list[Change]
    revision: int  # With `changes` applied, the follower has the prefix as of this revision.
    is_snapshot: bool = False  # `changes` are from a read, and not in the order of their revisions.


async def iterate_pages(
    store: Store, prefix: str, *, page_size: int = PAGE_SIZE, revision: int = 0, resumes: bool = False
) -> AsyncGenerator[Page, None]:
    """Yield one snapshot of `prefix` in pages. The first page may be empty.

    With `resumes`, a failed request for a later page is repeated.
    """
    start_after = ""
    while True:
        read = partial(store.get_range, prefix, start_after=start_after, limit=page_size, revision=revision)
        page = await (resume_read(read) if resumes and start_after else read())
        yield page
        if not page.has_more:
            return
        start_after, revision = page.entries[-1].key, page.revision
        if page_size >= PAGE_SIZE and sum(len(x.value) for x in page.entries) <= MAX_GROWING_PAGE_BYTES:
            page_size = min(2 * page_size, MAX_PAGE_SIZE)


async def load_prefix(
    store: Store, prefix: str, *, page_size: int = PAGE_SIZE, revision: int = 0, resumes: bool = False
) -> Page:
    """Read one snapshot of `prefix`, with `page_size` keys in the first request."""
    pages = [
        page
        async for page in iterate_pages(
            store, prefix, page_size=page_size, revision=revision, resumes=resumes
        )
    ]
    return Page([entry for page in pages for entry in page.entries], pages[0].revision, False)


def decode_readable(entries: Iterable[Entry | None], decode: Callable[[bytes], Value]) -> dict[str, Value]:
    """Return the decoded values by key. A corrupt one is logged and left out."""
    values = {}
    for entry in filter(None, entries):
        with SkipCorruptRecord(entry.key):
            values[entry.key] = decode(entry.value)
    return values


def decode_optional(entry: Entry | None, decode: Callable[[bytes], Value]) -> Value | None:
    """Return None if `entry` is absent or corrupt."""
    return next(iter(decode_readable([entry], decode).values()), None)


async def load_readable(store: Store, prefix: str, decode: Callable[[bytes], Value]) -> dict[str, Value]:
    """Like `decode_readable` for one snapshot of `prefix`, by the key without `prefix`."""
    values = decode_readable((await load_prefix(store, prefix)).entries, decode)
    return {key.removeprefix(prefix): value for key, value in values.items()}


async def follow_prefix(
    store: Store, prefix: str, *, page_size: int = PAGE_SIZE
) -> AsyncGenerator[Update, None]:
    """Yield the current keys (even if there are none), then every change; store errors are retried.

    After a compaction, one update holds the net difference, so intermediate versions can be skipped.
    """
    revisions: dict[str, int] = {}
    revision = 0
    while True:
        try:
            if not revision:
                page = await load_prefix(store, prefix, page_size=page_size, resumes=True)
                loaded_revisions = {entry.key: entry.revision for entry in page.entries}
                changes = [
                    Change(entry.key, entry.value, entry.revision)
                    for entry in page.entries
                    if revisions.get(entry.key) != entry.revision
                ]
                changes += [
                    Change(key, None, page.revision) for key in revisions if key not in loaded_revisions
                ]
                revisions, revision = loaded_revisions, page.revision
                del page
                yield Update(changes, revision, is_snapshot=True)
            async for changes in store.watch(prefix, revision):
                for change in changes:
                    if change.value is None:
                        revisions.pop(change.key, None)
                    else:
                        revisions[change.key] = change.revision
                revision = changes[-1].revision
                yield Update(changes, revision)
        except CompactedError:
            revision = 0
        except StoreError:
            await asyncio.sleep(RETRY_SECONDS)


class Mirror(Generic[Value]):
    """A decoded local copy of `prefix`, kept current by `run`. It may lag behind the store.

    `values` and `revisions` are indexed by name: the key without `prefix`. After each update has been
    applied in full, `on_change(name, old_value, new_value)` is called for its changes in order; None
    stands for an absent key.

    A record that cannot be decoded is logged and listed in `corrupt_names`. Its value is that of
    `build_fallback(name)`; without that function, the previous value remains.
    """

    def __init__(
        self,
        store: Store,
        prefix: str,
        decode: Callable[[bytes], Value],
        on_change: Callable[[str, Value | None, Value | None], None] | None = None,
        build_fallback: Callable[[str], Value] | None = None,
    ) -> None:
        self.values: dict[str, Value] = {}
        self.revisions: dict[str, int] = {}
        self.corrupt_names: set[str] = set()
        self.revision = 0
        self._store = store
        self._prefix = prefix
        self._decode = decode
        self._on_change = on_change
        self._build_fallback = build_fallback
        self._next_update = asyncio.Event()

    async def run(self) -> None:
        async with aclosing(follow_prefix(self._store, self._prefix)) as updates:
            async for update in updates:
                self._apply_update(update)

    async def wait_until_loaded(self) -> None:
        await self.wait_for_revision(1)

    async def wait_for_update(self) -> None:
        await self._next_update.wait()

    async def wait_for_revision(self, revision: int) -> None:
        """Wait for `revision`, which must be that of a change under the prefix."""
        while self.revision < revision:
            await self.wait_for_update()

    def _apply_update(self, update: Update) -> None:
        notifications = []
        for change in update.changes:
            name = change.key.removeprefix(self._prefix)
            old_value = self.values.get(name)
            self.corrupt_names.discard(name)
            if change.value is None:
                self.values.pop(name, None)
                self.revisions.pop(name, None)
            else:
                try:
                    self.values[name] = self._decode(change.value)
                except StoredFormatError as error:
                    logger.error("Cannot read key=%r: %s", change.key, error)
                    self.corrupt_names.add(name)
                    if self._build_fallback:
                        self.values[name] = self._build_fallback(name)
                self.revisions[name] = change.revision
            notifications.append((name, old_value, self.values.get(name)))
        self.revision = update.revision
        self._next_update.set()
        self._next_update = asyncio.Event()
        if self._on_change:
            for notification in notifications:
                self._on_change(*notification)


class SlicedMirror(Mirror[Value]):
    """A `Mirror` of many independent keys. It lets the event loop run after each `PAGE_SIZE` changes.

    `values` may therefore have a part of an update, but `revision` advances only with the whole.
    """

    async def run(self) -> None:
        async with aclosing(follow_prefix(self._store, self._prefix)) as updates:
            async for update in updates:
                start = 0
                while len(update.changes) - start > PAGE_SIZE:
                    self._apply_update(Update(update.changes[start : start + PAGE_SIZE], self.revision))
                    start += PAGE_SIZE
                    await asyncio.sleep(0)
                self._apply_update(Update(update.changes[start:], update.revision))
