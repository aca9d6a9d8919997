"""One linearizable read of the map's head keys, shared by concurrent queries."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.interface import Entry, Store, StoreError
from vantra.store.receivers import COUPLING_HEAD_KEY

# Each request is a Raft proposal, which costs as much as a grant. These bound the readers' share of the log.
# With one request at a time, most queries would wait for an earlier request as well as their own.
MAX_CONCURRENT_REQUESTS = 2
MIN_INTERVAL_SECONDS = 0.015  # Between the starts of any two requests.
# The same while analyses are queued. Saves have priority over reads, and the two compete for etcd and cores.
BACKLOG_INTERVAL_SECONDS = 0.06


Heads = list[Entry | None]  # The entries of the fleet's head and of the couplings' head.
Result = TypeVar("Result")


class SharedReader(Generic[Result]):
    """A caller gets the result of a call of `read` that began after its own call."""

    def __init__(self, read: Callable[[], Awaitable[Result]]) -> None:
        self._read = read
        self._waiters: list[asyncio.Future[Result | StoreError]] = []
        self._has_waiters = asyncio.Event()

    async def run(self, has_backlog: Callable[[], bool] = lambda: False) -> None:
        start_lock = asyncio.Lock()
        async with asyncio.TaskGroup() as group:
            for _ in range(MAX_CONCURRENT_REQUESTS):
                group.create_task(self._serve_waiters(start_lock, has_backlog))

    async def _serve_waiters(self, start_lock: asyncio.Lock, has_backlog: Callable[[], bool]) -> None:
        while True:
            await start_lock.acquire()
            while not self._waiters:
                self._has_waiters.clear()
                await self._has_waiters.wait()
            waiters, self._waiters = self._waiters, []
            interval_seconds = BACKLOG_INTERVAL_SECONDS if has_backlog() else MIN_INTERVAL_SECONDS
            asyncio.get_running_loop().call_later(interval_seconds, start_lock.release)
            outcome: Result | StoreError
            try:
                outcome = await self._read()
            except StoreError as error:
                # Later callers fail too, instead of waiting for a second timeout.
                outcome, waiters, self._waiters = error, waiters + self._waiters, []
            for waiter in waiters:
                if not waiter.cancelled():
                    waiter.set_result(outcome)

    async def read_heads(self) -> Result:
        self._waiters.append(asyncio.get_running_loop().create_future())
        self._has_waiters.set()
        outcome = await self._waiters[-1]
        if isinstance(outcome, StoreError):
            raise outcome
        return outcome


class HeadReader(SharedReader[Heads]):
    def __init__(self, store: Store) -> None:
        super().__init__(lambda: store.get_many([FLEET_HEAD_KEY, COUPLING_HEAD_KEY]))
