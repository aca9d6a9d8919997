"""Group commit for small unconditional writes."""

import asyncio
from itertools import islice

from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Put, Store, StoreError


class BatchWriter:
    """Writes values in the background and retries until they are saved. A crash loses the queue."""

    def __init__(self, store: Store, retry_seconds: float) -> None:
        self._store = store
        self._retry_seconds = retry_seconds
        self._queue: dict[str, bytes] = {}
        self._has_values = asyncio.Event()

    def enqueue_value(self, key: str, value: bytes) -> None:
        self._queue[key] = value
        self._has_values.set()

    async def run(self) -> None:
        while True:
            await self._has_values.wait()
            puts = [Put(*item) for item in islice(self._queue.items(), MAX_TRANSACTION_OPERATIONS)]
            try:
                await self._store.commit([], puts)
            except StoreError:
                await asyncio.sleep(self._retry_seconds)
                continue
            for put in puts:
                if self._queue[put.key] == put.value:
                    del self._queue[put.key]
            if not self._queue:
                self._has_values.clear()
