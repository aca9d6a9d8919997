"""A local copy of some keys of a large prefix."""

import asyncio
from collections.abc import Callable, Iterable
from typing import TypeVar

from vantra.store.interface import Change, CompactedError, Store, StoreError
from vantra.store.mirror import PAGE_SIZE, RETRY_SECONDS, Mirror, Update

Value = TypeVar("Value")


class SelectedMirror(Mirror[Value]):
    """Like `Mirror`, but it loads and keeps only the names that `select_names` has added."""

    def __init__(
        self,
        store: Store,
        prefix: str,
        decode: Callable[[bytes], Value],
        on_change: Callable[[str, Value | None, Value | None], None] | None = None,
    ) -> None:
        super().__init__(store, prefix, decode, on_change)
        self._keys: set[str] = set()
        self._lock = asyncio.Lock()  # No change is applied while keys are read, so none is overwritten.

    async def run(self) -> None:
        revision = 0
        while True:
            try:
                if not revision:
                    async with self._lock:
                        page = await self._store.get_range(self._prefix, limit=1)
                        await self._load_keys(sorted(self._keys))
                        revision = page.revision
                        self._apply_changes([], revision)
                async for changes in self._store.watch(self._prefix, revision):
                    async with self._lock:
                        revision = changes[-1].revision
                        self._apply_changes([x for x in changes if x.key in self._keys], revision)
            except CompactedError:
                revision = 0
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def select_names(self, names: Iterable[str]) -> None:
        await self.wait_until_loaded()
        async with self._lock:
            keys = sorted({self._prefix + name for name in names} - self._keys)
            await self._load_keys(keys)
            self._keys.update(keys)

    async def _load_keys(self, keys: list[str]) -> None:
        for start in range(0, len(keys), PAGE_SIZE):
            batch = keys[start : start + PAGE_SIZE]
            changes = [
                Change(key, entry.value, entry.revision) if entry else Change(key, None, 0)
                for key, entry in zip(batch, await self._store.get_many(batch), strict=True)
            ]
            self._apply_changes(changes, self.revision)

    def _apply_changes(self, changes: list[Change], revision: int) -> None:
        """A read may be ahead of the watch, which then repeats changes that are already applied."""
        new_changes = [
            x
            for x in changes
            if not 0 < x.revision <= self.revisions.get(x.key.removeprefix(self._prefix), 0)
        ]
        self._apply_update(Update(new_changes, revision))
