"""A process's copy of what the owners report."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing

from vantra.store.interface import Store
from vantra.store.mirror import follow_prefix
from vantra.store.owners import OwnerRepository, OwnerStatus
from vantra.store.sweeps import OWNER_STATUS_PREFIX


class OwnerStatuses:
    def __init__(self, store: Store, on_change: Callable[[], object]) -> None:
        self.values: dict[str, OwnerStatus] = {}  # By process id.
        self.revisions: dict[str, int] = {}
        self.is_loaded = asyncio.Event()
        self._store = store
        self._on_change = on_change

    async def run(self) -> None:
        """Raises `StoreError` if the chunks of a status cannot be read."""
        repository = OwnerRepository(self._store)
        async with aclosing(follow_prefix(self._store, OWNER_STATUS_PREFIX)) as updates:
            async for update in updates:
                for change in {x.key: x for x in update.changes}.values():
                    process_id = change.key.removeprefix(OWNER_STATUS_PREFIX)
                    if change.value is None:
                        self.values.pop(process_id, None)
                        self.revisions.pop(process_id, None)
                    else:
                        status = await repository.resolve_status(change.key, change.value, change.revision)
                        self.values[process_id], self.revisions[process_id] = status, change.revision
                self._on_change()
                self.is_loaded.set()
