"""A local copy of a prefix whose keys are named by receivers, and so spread over the data groups."""

from collections.abc import Callable, Iterable, Sequence
from typing import Generic, TypeVar

from vantra.store.groups import gather_results, list_data_stores, split_receivers
from vantra.store.interface import Store
from vantra.store.mirror import Mirror
from vantra.store.selected_mirror import SelectedMirror

Value = TypeVar("Value")


class GroupedMirror(Generic[Value]):
    """One `Mirror` for each data group. They share their attributes that are indexed by name."""

    def __init__(self, store: Store, create_mirror: Callable[[Store], Mirror[Value]]) -> None:
        self.values: dict[str, Value] = {}
        self.revisions: dict[str, int] = {}
        self.corrupt_names: set[str] = set()
        self._store = store
        self._mirrors = list(map(create_mirror, list_data_stores(store)))
        for mirror in self._mirrors:
            mirror.values, mirror.revisions = self.values, self.revisions
            mirror.corrupt_names = self.corrupt_names

    async def run(self) -> None:
        await gather_results(mirror.run() for mirror in self._mirrors)

    async def select_names(self, names: Iterable[str]) -> None:
        """This has no effect on mirrors that load all names."""
        if mirrors := [x for x in self._mirrors if isinstance(x, SelectedMirror)]:
            shares = split_receivers(self._store, names)
            await gather_results(x.select_names(shares.get(index, ())) for index, x in enumerate(mirrors))

    async def wait_for_revisions(self, revisions: Sequence[int]) -> None:
        for mirror, revision in zip(self._mirrors, revisions, strict=True):
            await mirror.wait_for_revision(revision)
