"""The coupling indexes of all data groups, read as one."""

import heapq
from collections.abc import Hashable, Iterable, Iterator, Sequence

from vantra.coordinator.maps.effects import RankKey
from vantra.coordinator.maps.index import CouplingIndex, CouplingView, RankFunction, Ranking, Row
from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.verdicts import Verdict
from vantra.store.groups import Revisions
from vantra.store.placement import compute_group_index


async def load_rankings(
    indexes: Sequence[CouplingIndex],
    cache_key: Hashable,
    rank_verdict: RankFunction,
    run_blocking: RunBlocking,
) -> list[Ranking]:
    """Return the current ranking of each index. One may change while another's ranking is built."""
    while True:
        rankings = [await index.load_ranking(cache_key, rank_verdict, run_blocking) for index in indexes]
        if all(x.revision == index.revision for x, index in zip(rankings, indexes, strict=True)):
            return rankings


class GroupedCouplingView:
    """Each index as of its revision. It is valid until an index changes, so not across an `await`."""

    def __init__(self, indexes: Sequence[CouplingIndex], revisions: Revisions) -> None:
        self._indexes = indexes
        self._revisions = revisions
        self._views: dict[int, CouplingView] = {}  # A snapshot of one receiver lacks the other revisions.

    def get_row(self, receiver: str) -> Row:
        """Return the receiver's couplings by sender."""
        count = len(self._indexes)
        return self._get_view(compute_group_index(receiver, count) if count > 1 else 0).get_row(receiver)

    def copy_rows(self) -> dict[str, Row]:
        """Return the couplings by receiver and sender, in a form that stays valid."""
        rows, *others = (self._get_view(index).copy_rows() for index in range(len(self._indexes)))
        for other in others:
            rows |= other
        return rows

    def list_outgoing(self, sender: str, receivers: Iterable[str]) -> list[Verdict]:
        return [row[sender] for row in map(self.get_row, receivers) if sender in row]

    def iterate_ranking(
        self, rankings: Sequence[Ranking], after: RankKey | None
    ) -> tuple[Iterator[RankKey], int]:
        """Return the keys after `after`, and the count of all keys. `rankings` are from `load_rankings`."""
        results = [self._get_view(index).iterate_ranking(x, after) for index, x in enumerate(rankings)]
        return iter(heapq.merge(*(keys for keys, _ in results))), sum(count for _, count in results)

    def _get_view(self, index: int) -> CouplingView:
        if index not in self._views:
            self._views[index] = CouplingView(self._indexes[index], self._revisions[index])
        return self._views[index]
