"""A control store and its data groups behind one `Store`.

The functions take any store. One without data groups counts as its own only group.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from vantra.store.chunks import find_chunk_owner
from vantra.store.group_fences import FencedGroup, delete_fences, find_false_compares, list_fences
from vantra.store.interface import Change, Compare, Delete, Entry, Page, Put, Store
from vantra.store.placement import PER_GROUP_KEYS, compute_group_index, find_group_index, is_group_key

Result = TypeVar("Result")
Revisions = tuple[int, ...]  # One for each of several stores.


async def gather_results(calls: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like `asyncio.gather`, but an error cancels the other calls, and a single call needs no task."""
    calls = list(calls)
    if len(calls) == 1:
        return [await calls[0]]
    futures = [asyncio.ensure_future(call) for call in calls]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()


class GroupedStore:
    """Implements `Store` by sending each request to the store that has its keys.

    A revision is that of one store. So `ValueError` is raised for a transaction that writes to several, for
    a past revision of several, and for a range or a watch of the groups' keys; use `list_data_stores` there.
    """

    def __init__(self, control: Store, groups: Sequence[Store]) -> None:
        """Each of `groups` must accept compares on keys of `control`. See `combine_stores`."""
        self.control = control
        self.groups = groups
        self.compact, self.open_members = control.compact, control.open_members

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        return await self._find_store(key).get(key, revision=revision)

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        """The result is of one revision for each store."""
        requests: dict[Store, list[str]] = defaultdict(list)
        for key in keys:
            requests[self._find_store(key)].append(key)
        if revision and len(requests) > 1:
            raise ValueError(f"revision={revision} cannot apply to the keys of {len(requests)} stores")
        results = await gather_results(store.get_many(x, revision=revision) for store, x in requests.items())
        entries = {entry.key: entry for result in results for entry in result if entry}
        return list(map(entries.get, keys))

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        _require_control_prefix(prefix)
        return await self.control.get_range(prefix, start_after=start_after, limit=limit, revision=revision)

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        """A compare on the control store binds a group's transaction as `group_fences` describes."""
        for operation in operations:
            if isinstance(operation, Delete) and operation.is_prefix and not find_chunk_owner(operation.key):
                _require_control_prefix(operation.key)
        keys = [x.key for x in operations if x.key not in PER_GROUP_KEYS]
        keys += (x.key for x in compares if is_group_key(x.key))
        stores = set(map(self._find_store, keys))
        if len(stores) > 1 or (operations and not stores):
            raise ValueError(f"a transaction must have the keys of one store, got {keys[:8]}")
        return await next(iter(stores), self.control).commit(compares, operations)

    def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        _require_control_prefix(prefix)
        return self.control.watch(prefix, after_revision)

    async def close(self) -> None:
        for store in (self.control, *self.groups):
            await store.close()

    def _find_store(self, key: str) -> Store:
        index = find_group_index(key, len(self.groups))
        return self.control if index is None else self.groups[index]


def _require_control_prefix(prefix: str) -> None:
    if is_group_key(prefix):
        raise ValueError(f"the keys with prefix={prefix!r} are spread over the data groups")


def combine_stores(control: Store, groups: Sequence[Store]) -> Store:
    """Return `control` itself if there are no `groups`. Their order determines the placement of keys."""
    fenced_groups = [FencedGroup(group, index, control) for index, group in enumerate(groups)]
    return GroupedStore(control, fenced_groups) if groups else control


def wrap_stores(store: Store, wrap: Callable[[Store], Store]) -> Store:
    """Apply `wrap` to the control store and to each data group."""
    if isinstance(store, GroupedStore):
        return GroupedStore(wrap(store.control), list(map(wrap, store.groups)))
    return wrap(store)


def list_data_stores(store: Store) -> Sequence[Store]:
    """Return the stores that have receivers' keys, by group index."""
    return store.groups if isinstance(store, GroupedStore) else [store]


def list_stores(store: Store) -> Sequence[Store]:
    """Return the control store, and then the data groups if there are any."""
    return [store.control, *store.groups] if isinstance(store, GroupedStore) else [store]


def find_data_index(store: Store, receiver: str) -> int:
    """Return the index in `list_data_stores` of the store that has `receiver`."""
    return compute_group_index(receiver, len(store.groups)) if isinstance(store, GroupedStore) else 0


def split_receivers(store: Store, receiver_ids: Iterable[str]) -> dict[int, list[str]]:
    """Return `receiver_ids` by `find_data_index`."""
    shares: dict[int, list[str]] = defaultdict(list)
    for receiver in receiver_ids:
        shares[find_data_index(store, receiver)].append(receiver)
    return shares


async def revoke_stale_fences(store: Store) -> None:
    """Afterwards no group commits a transaction with a compare that was false at the call."""
    if isinstance(store, GroupedStore):
        fences = await gather_results(map(list_fences, store.groups))
        guards = list(dict.fromkeys(x for group_fences in fences for x in group_fences))
        stale = set(await find_false_compares(store.control, guards))
        await gather_results(
            delete_fences(group, [x for x in group_fences if x in stale])
            for group, group_fences in zip(store.groups, fences, strict=True)
        )
