"""A deterministic in-memory multi-version store with etcd's semantics and limits."""

import asyncio
from bisect import bisect_left, bisect_right
from collections.abc import AsyncIterator, Iterator, Sequence
from itertools import islice
from operator import attrgetter

from sortedcontainers import SortedList

from vantra.store.interface import (
    Change,
    CompactedError,
    Compare,
    Delete,
    Entry,
    FutureRevisionError,
    Page,
    Put,
)
from vantra.store.limits import validate_transaction

_get_revision = attrgetter("revision")


class _Watcher:
    def __init__(self, prefix: str, after_revision: int, pending: list[Change]) -> None:
        self.prefix = prefix
        self.after_revision = after_revision
        self.pending = pending
        self.has_changes = asyncio.Event()


class MemoryStore:
    """Implements `Store`. Only `watch` yields to the event loop."""

    def __init__(self) -> None:
        self.revision = 1
        self._compacted_revision = 0
        self._versions: dict[str, list[Change]] = {}
        self._retained_keys: SortedList[str] = SortedList()
        self._current: dict[str, Entry] = {}
        self._current_keys: SortedList[str] = SortedList()
        self._log: list[Change] = []
        self._watchers: list[_Watcher] = []
        # By a key's first character: the watchers that it may match, in the order of `_watchers`.
        self._watcher_cache: dict[str, list[_Watcher]] = {}

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        self._check_revision(revision)
        return self._get_entry(key, revision)

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        self._check_revision(revision)
        return [self._get_entry(key, revision) for key in keys]

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        self._check_revision(revision)
        index = self._current_keys if revision in (0, self.revision) else self._retained_keys
        candidates = (self._get_entry(key, revision) for key in _iterate_keys(index, prefix, start_after))
        matches = (entry for entry in candidates if entry is not None)
        entries = list(islice(matches, limit or None))
        return Page(entries, revision or self.revision, next(matches, None) is not None)

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, operations)
        for compare in compares:
            entry = self._current.get(compare.key)
            if (entry.revision if entry else 0) != compare.revision:
                return None
        revision = self.revision + 1
        for operation in operations:
            if isinstance(operation, Put):
                self._apply_change(Change(operation.key, operation.value, revision))
            elif operation.is_prefix:
                for key in list(_iterate_keys(self._current_keys, operation.key, "")):
                    self._apply_change(Change(key, None, revision))
            elif operation.key in self._current:
                self._apply_change(Change(operation.key, None, revision))
        return self.revision

    async def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        if after_revision < self._compacted_revision:
            raise CompactedError(f"changes after revision {after_revision} were compacted")
        backlog = self._log[bisect_right(self._log, after_revision, key=_get_revision) :]
        watcher = _Watcher(prefix, after_revision, [item for item in backlog if item.key.startswith(prefix)])
        self._watchers.append(watcher)
        self._watcher_cache.clear()
        try:
            while True:
                while not watcher.pending:
                    watcher.has_changes.clear()
                    await watcher.has_changes.wait()
                changes, watcher.pending = watcher.pending, []
                yield changes
        finally:
            self._watchers.remove(watcher)
            self._watcher_cache.clear()

    def open_members(self) -> tuple[()]:
        return ()

    async def compact(self, revision: int) -> None:
        if revision <= self._compacted_revision:
            return
        self._check_revision(revision)
        self._compacted_revision = revision
        discarded_count = bisect_left(self._log, revision + 1, key=_get_revision)
        for key in dict.fromkeys(change.key for change in self._log[:discarded_count]):
            versions = self._versions[key]
            index = bisect_right(versions, revision, key=_get_revision) - 1
            del versions[: index + (versions[index].value is None)]
            if not versions:
                del self._versions[key]
                self._retained_keys.remove(key)
        del self._log[:discarded_count]

    async def close(self) -> None:
        """Keep the data, so that a restarted client finds it."""

    def _check_revision(self, revision: int) -> None:
        if 0 < revision < self._compacted_revision:
            raise CompactedError(f"revision {revision} was compacted")
        if revision > self.revision:
            raise FutureRevisionError(f"revision {revision} does not exist yet")

    def _get_entry(self, key: str, revision: int) -> Entry | None:
        entry = self._current.get(key)
        if not revision or (entry and entry.revision <= revision):
            return entry
        versions = self._versions.get(key, ())
        index = bisect_right(versions, revision, key=_get_revision)
        if not index:
            return None
        version = versions[index - 1]
        return None if version.value is None else Entry(key, version.value, version.revision)

    def _apply_change(self, change: Change) -> None:
        key = change.key
        self.revision = change.revision
        if change.value is None:
            del self._current[key]
            self._current_keys.remove(key)
        else:
            if key not in self._current:
                self._current_keys.add(key)
            self._current[key] = Entry(key, change.value, change.revision)
        if key not in self._versions:
            self._versions[key] = []
            self._retained_keys.add(key)
        self._versions[key].append(change)
        self._log.append(change)
        if (watchers := self._watcher_cache.get(key[0])) is None:
            watchers = self._watcher_cache[key[0]] = [x for x in self._watchers if x.prefix[:1] in key[0]]
        for watcher in watchers:
            if key.startswith(watcher.prefix) and change.revision > watcher.after_revision:
                watcher.pending.append(change)
                watcher.has_changes.set()


def _iterate_keys(index: "SortedList[str]", prefix: str, start_after: str) -> Iterator[str]:
    for key in index.irange(max(prefix, start_after + "\0")):
        if not key.startswith(prefix):
            return
        yield key
