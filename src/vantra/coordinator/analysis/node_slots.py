"""Bounds a worker's concurrent requests to each node, and gives a free slot to the most urgent one."""

import asyncio
import heapq
import itertools
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager


class NodeSlots:
    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count  # Of each node. It may change.
        self._used_counts: Counter[str] = Counter()
        # By node, a heap of due times, sequence numbers and futures.
        self._waiters: dict[str, list[tuple[float, int, asyncio.Future[str]]]] = defaultdict(list)
        self._sequence = itertools.count()

    @asynccontextmanager
    async def acquire_slot(self, node_names: Sequence[str], due_time: float = 0.0) -> AsyncIterator[str]:
        """Yield one of `node_names`: the first that has a free slot, now or later.

        Waiting requests are served by increasing `due_time`, and then in the order of their arrival.
        """
        slot: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        if free_name := next(
            (name for name in node_names if self._used_counts[name] < self.slot_count), None
        ):
            self._used_counts[free_name] += 1
            slot.set_result(free_name)
        else:
            waiter = due_time, next(self._sequence), slot
            for name in node_names:
                heapq.heappush(self._waiters[name], waiter)
        try:
            yield await slot
        finally:
            if not slot.cancelled():
                self._release_slot(slot.result())

    def _release_slot(self, node_name: str) -> None:
        waiters = self._waiters[node_name]
        while waiters and self._used_counts[node_name] <= self.slot_count:
            if not (slot := heapq.heappop(waiters)[-1]).done():
                slot.set_result(node_name)
                return
        self._used_counts[node_name] -= 1
