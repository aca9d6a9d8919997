"""Merges concurrent calls, so that a burst pays the fixed cost of a request once per batch."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

from vantra.store.groups import GroupedStore, gather_results, list_stores
from vantra.store.interface import Compare, Delete, Entry, Put, Store, StoreError
from vantra.store.limits import validate_transaction

BATCH_SIZE = 16
# Event-loop time. An observation needs about five successive reads, so this delays its analysis by a second.
PACED_INTERVAL_SECONDS = 0.25
PACED_BATCH_SIZE = 256

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    """Each call of `run` processes one batch at a time. It never waits for a batch to fill.

    After each batch it waits for `interval_seconds`, so that items which arrive steadily also form batches.
    """

    def __init__(
        self,
        process_batch: Callable[[list[Item]], Awaitable[Sequence[Result]]],
        batch_size: int = BATCH_SIZE,
        interval_seconds: float = 0.0,
    ) -> None:
        self._batch_size = batch_size
        self._interval_seconds = interval_seconds
        self._process_batch = process_batch
        self._queue: deque[tuple[Item, asyncio.Future[Result]]] = deque()
        self._has_items = asyncio.Event()

    async def submit_item(self, item: Item) -> Result:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self._has_items.set()
        return await future

    async def run(self) -> None:
        while True:
            while not self._queue:
                self._has_items.clear()
                await self._has_items.wait()
            batch = [self._queue.popleft() for _ in range(min(self._batch_size, len(self._queue)))]
            try:
                results = await self._process_batch([item for item, _ in batch])
            except StoreError as error:
                for _, future in batch:
                    if not future.cancelled():
                        future.set_exception(error)
                continue
            for (_, future), result in zip(batch, results, strict=True):
                if not future.cancelled():
                    future.set_result(result)
            if self._interval_seconds:
                await asyncio.sleep(self._interval_seconds)


class BatchTimer:
    """Resumes its callers together, so that their requests form one batch."""

    def __init__(self) -> None:
        self._is_due = asyncio.Event()
        self._is_due.set()

    async def wait_for_batch(self, max_delay_seconds: float) -> None:
        if self._is_due.is_set():
            self._is_due = asyncio.Event()
            asyncio.get_running_loop().call_later(max_delay_seconds, self._is_due.set)
        await self._is_due.wait()

    def resume_callers(self) -> None:
        self._is_due.set()


class _Transaction(NamedTuple):
    compares: Sequence[Compare]
    operations: Sequence[Put | Delete]


def _merge_transactions(transactions: list[_Transaction]) -> _Transaction | None:
    """Return one transaction with the effect of all, or None if they conflict or exceed a limit."""
    compares: dict[Compare, None] = {}
    operations: dict[str, Put | Delete] = {}
    deleted_prefixes: tuple[str, ...] = ()
    for transaction in transactions:
        if any(x.key in operations or x.key.startswith(deleted_prefixes) for x in transaction.compares):
            return None
        compares.update(dict.fromkeys(transaction.compares))
        for operation in transaction.operations:
            if operations.setdefault(operation.key, operation) != operation:
                return None
            if isinstance(operation, Delete) and operation.is_prefix:
                deleted_prefixes += (operation.key,)
    merged = _Transaction(list(compares), list(operations.values()))
    try:
        validate_transaction(*merged)
    except ValueError:
        return None
    return merged


class BatchingStore:
    """Implements `Store` while `run` runs. Not for grants: merged transactions share a revision."""

    def __init__(
        self,
        store: Store,
        concurrency: int = 1,
        batch_size: int = BATCH_SIZE,
        read_interval_seconds: float = 0.0,
    ) -> None:
        """With a `concurrency` above 1, that many batches are in flight, and commits may be reordered."""
        if isinstance(store, GroupedStore):
            raise TypeError("a store with data groups needs `create_batching_store`")
        self._concurrency = concurrency
        self.get_range, self.watch = store.get_range, store.watch
        self.compact, self.close, self.open_members = store.compact, store.close, store.open_members
        self._store = store
        self._reads = Batcher(self._read_batch, batch_size, read_interval_seconds)
        self._commits = Batcher(self._commit_batch, batch_size)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for _ in range(self._concurrency):
                group.create_task(self._reads.run())
                group.create_task(self._commits.run())

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        return (await self.get_many([key], revision=revision))[0]

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        return await (
            self._store.get_many(keys, revision=revision) if revision else self._reads.submit_item(keys)
        )

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, operations)
        return await self._commits.submit_item(_Transaction(compares, operations))

    async def _read_batch(self, requests: list[Sequence[str]]) -> list[list[Entry | None]]:
        unique_keys = list(dict.fromkeys(key for keys in requests for key in keys))
        entries = dict(zip(unique_keys, await self._store.get_many(unique_keys), strict=True))
        return [[entries[key] for key in keys] for keys in requests]

    async def _commit_batch(self, transactions: list[_Transaction]) -> list[int | None]:
        if len(transactions) == 1:
            return [await self._store.commit(*transactions[0])]
        if (merged := _merge_transactions(transactions)) and (revision := await self._store.commit(*merged)):
            return [revision] * len(transactions)
        first, second = transactions[: len(transactions) // 2], transactions[len(transactions) // 2 :]
        if self._concurrency == 1:
            return await self._commit_batch(first) + await self._commit_batch(second)
        if merged:  # A compare is false. Bisection would take up to two round trips per transaction.
            return await asyncio.gather(*(self._store.commit(*transaction) for transaction in transactions))
        halves = await asyncio.gather(self._commit_batch(first), self._commit_batch(second))
        return [*halves[0], *halves[1]]


class GroupedBatchingStore(GroupedStore):
    """Each store has its own batches, so none waits for another store."""

    def __init__(self, stores: Sequence[Store], own_stores: Sequence[BatchingStore]) -> None:
        super().__init__(stores[0], stores[1:])
        self._own_stores = own_stores

    async def run(self) -> None:
        await gather_results(store.run() for store in self._own_stores)


class PacedStore(GroupedStore):
    """Its users, and their results of `create_batching_store`, share the requests to the control store.

    While `run` runs, it reads that store once in `PACED_INTERVAL_SECONDS`, whatever the number of callers.
    """

    def __init__(self, store: GroupedStore) -> None:
        control = BatchingStore(store.control, 1, PACED_BATCH_SIZE, PACED_INTERVAL_SECONDS)
        super().__init__(control, store.groups)
        self.run = control.run


def create_batching_store(store: Store, concurrency: int = 1) -> BatchingStore | GroupedBatchingStore:
    if isinstance(store, PacedStore):
        groups = [BatchingStore(x, concurrency) for x in store.groups]
        return GroupedBatchingStore([store.control, *groups], groups)
    stores = [BatchingStore(x, concurrency) for x in list_stores(store)]
    return GroupedBatchingStore(stores, stores) if len(stores) > 1 else stores[0]
