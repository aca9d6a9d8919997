"""Bounds a worker's concurrent requests to each node, and gives a waiting request the first free slot."""

import asyncio
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager


class NodeSlots:
    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count  # Of each node. It may change.
        self._used_counts: Counter[str] = Counter()
        self._waiters: dict[str, deque[asyncio.Future[str]]] = defaultdict(deque)

    @asynccontextmanager
    async def acquire_slot(self, node_names: Sequence[str]) -> AsyncIterator[str]:
        """Yield one of `node_names`: the first that has a free slot, now or later."""
        slot: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        if free_name := next(
            (name for name in node_names if self._used_counts[name] < self.slot_count), None
        ):
            self._used_counts[free_name] += 1
            slot.set_result(free_name)
        else:
            for name in node_names:
                self._waiters[name].append(slot)
        try:
            yield await slot
        finally:
            if not slot.cancelled():
                self._release_slot(slot.result())

    def _release_slot(self, node_name: str) -> None:
        waiters = self._waiters[node_name]
        while waiters and self._used_counts[node_name] <= self.slot_count:
            if not (slot := waiters.popleft()).done():
                slot.set_result(node_name)
                return
        self._used_counts[node_name] -= 1
