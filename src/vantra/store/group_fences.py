"""Compares on keys of the control store, for transactions of a data group.

A **fence** is a key in the group that stands for one such compare. A writer first ensures that the fence
exists, then checks the compare in the control store, and from then on compares only the fence.
`groups.revoke_stale_fences` lists the fences, and then deletes those whose compares are false.

So no transaction commits after a revocation with a compare that was false when the revocation began: either
the listing had its fence, or the fence is newer and its writer's check fails. Until a revocation, it may
commit. Whoever relies on the end of such writes must therefore revoke first, and no change of the control
store waits for a group.
"""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Put,
    Store,
    StoreUnavailableError,
)
from vantra.store.placement import FENCE_PREFIX, is_group_key
from vantra.store.scoped import ScopedStore

MAX_CACHED_FENCES = 1024


def _format_fence_key(compare: Compare) -> str:
    return f"{FENCE_PREFIX}{compare.revision}/{compare.key}"


def _parse_fence_key(key: str) -> Compare:
    revision, _, control_key = key.removeprefix(FENCE_PREFIX).partition("/")
    return Compare(control_key, int(revision))


class GroupUnavailableError(StoreUnavailableError):
    """One data group has no quorum. The other stores may have one."""


class _NamedGroup(ScopedStore):
    """Implements `Store`. Its errors name the group."""

    def __init__(self, store: Store, index: int) -> None:
        super().__init__(store)
        self._index = index

    @contextmanager
    def _enter_request(self) -> Iterator[None]:
        try:
            yield
        except StoreUnavailableError as error:
            raise GroupUnavailableError(f"data group {self._index} is unavailable: {error}") from error


class FencedGroup:
    """Implements `Store` for a data group. `commit` also accepts compares on keys of `control`."""

    def __init__(self, store: Store, index: int, control: Store) -> None:
        group: Store = _NamedGroup(store, index)
        self.get, self.get_many, self.get_range = group.get, group.get_many, group.get_range
        self.watch, self.compact = group.watch, group.compact
        self.close, self.open_members = group.close, group.open_members
        self._group = group
        self._control = control
        self._fences: dict[Compare, Compare] = {}  # By the compare that was true after the fence was read.
        self._lock = asyncio.Lock()

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        guards = [x for x in compares if not is_group_key(x.key)]
        fences = [self._fences[x] for x in guards if x in self._fences]
        if len(fences) < len(guards) and not (fences := await self._load_fences(guards)):
            return None
        revision = await self._group.commit([*(x for x in compares if x not in guards), *fences], operations)
        if revision is None:
            for guard in guards:
                if not guard.revision:  # Only the compare of an absent key can become true again.
                    self._fences.pop(guard, None)
        return revision

    async def _load_fences(self, guards: list[Compare]) -> list[Compare]:
        """Return no fence if one of `guards` is false."""
        async with self._lock:
            fences = {x: self._fences[x] for x in guards if x in self._fences}
            if missing := [x for x in guards if x not in fences]:
                for guard in missing:
                    fences[guard] = await self._create_fence(_format_fence_key(guard))
                if await self._control.commit(missing, []) is None:
                    return []
                self._fences = dict([*self._fences.items(), *fences.items()][-MAX_CACHED_FENCES:])
            return list(fences.values())

    async def _create_fence(self, key: str) -> Compare:
        while not (entry := await self._group.get(key)):
            if revision := await self._group.commit([Compare(key, 0)], [Put(key, b"")]):
                return Compare(key, revision)
        return Compare(key, entry.revision)


async def list_fences(group: Store) -> list[Compare]:
    return [_parse_fence_key(entry.key) for entry in (await group.get_range(FENCE_PREFIX)).entries]


async def find_false_compares(control: Store, compares: Sequence[Compare]) -> list[Compare]:
    """Bisect, because a read would also return the values, which may be whole plans."""
    if not compares or (len(compares) <= MAX_TRANSACTION_OPERATIONS and await control.commit(compares, [])):
        return []
    if len(compares) == 1:
        return list(compares)
    halves = compares[: len(compares) // 2], compares[len(compares) // 2 :]
    return [x for half in halves for x in await find_false_compares(control, half)]


async def delete_fences(group: Store, compares: Sequence[Compare]) -> None:
    deletes = [Delete(_format_fence_key(x)) for x in compares]
    for start in range(0, len(deletes), MAX_TRANSACTION_OPERATIONS):
        await group.commit([], deletes[start : start + MAX_TRANSACTION_OPERATIONS])
