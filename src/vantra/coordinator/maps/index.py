"""The coupled verdicts of a map in memory, ranked, and readable at recent revisions."""

import asyncio
import heapq
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence

from sortedcontainers import SortedKeyList

from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import VerdictRow
from vantra.store.interface import CompactedError

MAX_UNDO_ENTRIES = 50_000
MAX_CACHED_COUNTS = 256

RankKey = tuple[float, str, str]


def compute_rank_key(verdict: Verdict | VerdictRow) -> RankKey:
    """Order by the effect relative to the channel's level, or to its threshold if that is larger."""
    scale = max(abs(verdict.baseline), verdict.threshold)
    return -abs(verdict.effect) / scale if scale > 0 else -1.0, verdict.sender, verdict.receiver


class CouplingIndex:
    def __init__(self, couplings: Sequence[Verdict], revision: int) -> None:
        """`couplings` were last changed at `revision`."""
        self.revision = self._oldest_revision = revision
        self.ranked = SortedKeyList(couplings, key=compute_rank_key)
        self.rows: dict[str, dict[str, Verdict]] = {}  # By receiver and sender. A row is never modified.
        for verdict in couplings:
            self.rows.setdefault(verdict.receiver, {})[verdict.sender] = verdict
        self._undo_log: deque[tuple[int, str, dict[str, Verdict]]] = deque()
        self._counts: OrderedDict[Hashable, tuple[int, int]] = OrderedDict()
        self._scan_lock = asyncio.Lock()

    def replace_row(self, receiver: str, couplings: Sequence[Verdict], revision: int) -> None:
        old_row = self.rows.pop(receiver, {})
        for verdict in old_row.values():
            del self.ranked[self.ranked.bisect_key_left(compute_rank_key(verdict))]
        if couplings:
            self.rows[receiver] = {verdict.sender: verdict for verdict in couplings}
            self.ranked.update(couplings)
        self.revision = revision
        self._undo_log.append((revision, receiver, old_row))
        if len(self._undo_log) > MAX_UNDO_ENTRIES:
            self._oldest_revision = self._undo_log.popleft()[0]

    def find_replaced_rows(self, revision: int) -> dict[str, dict[str, Verdict]]:
        """Return, as of `revision`, the rows that have changed since."""
        if revision < self._oldest_revision:
            raise CompactedError(f"the couplings at revision {revision} are no longer retained")
        rows = {}
        for change_revision, receiver, old_row in reversed(self._undo_log):
            if change_revision <= revision:
                break
            rows[receiver] = old_row
        return rows

    async def count_matches(
        self,
        cache_key: Hashable,
        is_match: Callable[[Verdict], bool],
        revision: int,
        run_blocking: RunBlocking,
    ) -> int:
        """Count at `revision`. A repeated `cache_key` only examines the rows that have changed."""
        if not self._has_count(cache_key):
            async with self._scan_lock:
                if not self._has_count(cache_key):
                    counted_revision, couplings = self.revision, list(self.ranked)
                    count = await run_blocking(lambda: sum(map(is_match, couplings)))
                    self._counts[cache_key] = counted_revision, count
        counted_revision, count = self._counts.pop(cache_key)
        count += self._count_increase(is_match, counted_revision)
        self._counts[cache_key] = self.revision, count
        if len(self._counts) > MAX_CACHED_COUNTS:
            self._counts.popitem(last=False)
        return count - self._count_increase(is_match, revision)

    def _has_count(self, cache_key: Hashable) -> bool:
        return cache_key in self._counts and self._counts[cache_key][0] >= self._oldest_revision

    def _count_increase(self, is_match: Callable[[Verdict], bool], revision: int) -> int:
        return sum(
            sum(map(is_match, self.rows.get(receiver, {}).values())) - sum(map(is_match, old_row.values()))
            for receiver, old_row in self.find_replaced_rows(revision).items()
        )


class CouplingView:
    """An index as of one revision. It is valid until the index changes, so not across an `await`."""

    def __init__(self, index: CouplingIndex, revision: int) -> None:
        self._index = index
        self._replaced_rows = index.find_replaced_rows(revision)

    def get_row(self, receiver: str) -> dict[str, Verdict]:
        """Return the receiver's couplings by sender."""
        if receiver in self._replaced_rows:
            return self._replaced_rows[receiver]
        return self._index.rows.get(receiver, {})

    def copy_rows(self) -> dict[str, dict[str, Verdict]]:
        """Return the couplings by receiver and sender, in a form that stays valid."""
        return self._index.rows | self._replaced_rows

    def list_outgoing(self, sender: str, receivers: Iterable[str]) -> list[Verdict]:
        return [verdict for receiver in receivers if (verdict := self.get_row(receiver).get(sender))]

    def iterate_ranked(self, after: RankKey | None = None) -> Iterator[Verdict]:
        current = self._index.ranked.irange_key(after, inclusive=(False, True))
        replaced = [
            verdict
            for row in self._replaced_rows.values()
            for verdict in row.values()
            if after is None or compute_rank_key(verdict) > after
        ]
        unchanged = (verdict for verdict in current if verdict.receiver not in self._replaced_rows)
        return iter(heapq.merge(unchanged, sorted(replaced, key=compute_rank_key), key=compute_rank_key))
