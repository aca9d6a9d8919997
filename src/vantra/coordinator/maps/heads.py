"""One linearizable read of the map's head keys, shared by concurrent queries."""

import asyncio
import math

from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.interface import Entry, Store, StoreError
from vantra.store.receivers import COUPLING_HEAD_KEY

# Each request is a Raft proposal, which costs as much as a grant. These bound the readers' share of the log.
# With one request at a time, most queries would wait for an earlier request as well as their own.
MAX_CONCURRENT_REQUESTS = 4
# A token bucket: queries below this rate are not delayed, and requests above it are evenly spaced.
MIN_INTERVAL_SECONDS = 0.015
BURST_REQUEST_COUNT = 16


class HeadReader:
    """A caller gets the result of a request that was sent after its call."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._waiters: list[asyncio.Future[list[Entry | None] | StoreError]] = []
        self._has_waiters = asyncio.Event()
        self._due_time = -math.inf

    async def run(self) -> None:
        start_lock = asyncio.Lock()
        async with asyncio.TaskGroup() as group:
            for _ in range(MAX_CONCURRENT_REQUESTS):
                group.create_task(self._serve_waiters(start_lock))

    async def _serve_waiters(self, start_lock: asyncio.Lock) -> None:
        event_loop = asyncio.get_running_loop()
        while True:
            await start_lock.acquire()
            while not self._waiters:
                self._has_waiters.clear()
                await self._has_waiters.wait()
            waiters, self._waiters = self._waiters, []
            earliest_time = event_loop.time() - BURST_REQUEST_COUNT * MIN_INTERVAL_SECONDS
            self._due_time = max(self._due_time, earliest_time) + MIN_INTERVAL_SECONDS
            event_loop.call_later(max(0.0, self._due_time - event_loop.time()), start_lock.release)
            outcome: list[Entry | None] | StoreError
            try:
                outcome = await self._store.get_many([FLEET_HEAD_KEY, COUPLING_HEAD_KEY])
            except StoreError as error:
                # Later callers fail too, instead of waiting for a second timeout.
                outcome, waiters, self._waiters = error, waiters + self._waiters, []
            for waiter in waiters:
                if not waiter.cancelled():
                    waiter.set_result(outcome)

    async def read_heads(self) -> list[Entry | None]:
        """Return the entries of the fleet's head and of the couplings' head."""
        self._waiters.append(asyncio.get_running_loop().create_future())
        self._has_waiters.set()
        outcome = await self._waiters[-1]
        if isinstance(outcome, StoreError):
            raise outcome
        return outcome
