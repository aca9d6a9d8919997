"""Follows in the store which nodes own partitions, and when one of them starts to plan a round."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing
from urllib.parse import unquote

from vantra.store.memory import MemoryStore
from vantra.store.mirror import follow_prefix
from vantra.store.rounds import ROUND_COUNTER_KEY
from vantra.store.sweeps import OWNER_PREFIX


class OwnerActivity:
    def __init__(self) -> None:
        self.counter_listeners: list[
            Callable[[], object]
        ] = []  # Called after each write of the round counter.
        self.failover_count = 0  # Owners that lost their record while another kept or got one.
        self._process_ids: set[str] = set()

    def list_host_ids(self) -> list[str]:
        return sorted(unquote(x.partition("@")[0]) for x in self._process_ids)

    async def follow_store(self, data: MemoryStore) -> None:
        await asyncio.gather(self._follow_records(data), self._follow_counter(data))

    async def _follow_records(self, data: MemoryStore) -> None:
        self._process_ids = set()
        async with aclosing(follow_prefix(data, OWNER_PREFIX)) as updates:
            async for update in updates:
                previous_ids = set(self._process_ids)
                for change in update.changes:
                    update_ids = self._process_ids.discard if change.value is None else self._process_ids.add
                    update_ids(change.key.removeprefix(OWNER_PREFIX))
                self.failover_count += len(previous_ids - self._process_ids) if self._process_ids else 0

    async def _follow_counter(self, data: MemoryStore) -> None:
        async with aclosing(follow_prefix(data, ROUND_COUNTER_KEY)) as updates:
            async for _ in updates:
                for listener in self.counter_listeners:
                    listener()
