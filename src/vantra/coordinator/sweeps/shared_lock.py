"""A lock for many readers or one writer."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class SharedLock:
    """A waiting writer blocks new readers, so a reader must not acquire it twice."""

    def __init__(self) -> None:
        self._writer_lock = asyncio.Lock()
        self._reader_count = 0
        self._has_no_readers = asyncio.Event()
        self._has_no_readers.set()

    @asynccontextmanager
    async def acquire_shared(self) -> AsyncIterator[None]:
        async with self._writer_lock:
            self._reader_count += 1
            self._has_no_readers.clear()
        try:
            yield
        finally:
            self._reader_count -= 1
            if not self._reader_count:
                self._has_no_readers.set()

    @asynccontextmanager
    async def acquire_exclusively(self) -> AsyncIterator[None]:
        async with self._writer_lock:
            await self._has_no_readers.wait()
            yield
