"""The coupled verdicts of a map in memory, ranked, and readable at recent revisions."""

import asyncio
import heapq
import sys
import zlib
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence, ValuesView
from dataclasses import dataclass

import msgspec
from sortedcontainers import SortedList

from vantra.coordinator.maps.effects import RankKey
from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.verdicts import Verdict
from vantra.store.interface import CompactedError

MAX_UNDO_ENTRIES = 50_000
MAX_CACHED_RANKINGS = 256
# Allows all couplings and the harmful ones, for the whole fleet and for the owners of both ends.
MAX_CACHED_KEYS_PER_COUPLING = 6
# A ranking that is further behind is built again outside the event loop.
MAX_UPDATED_ROWS = 500
# Compression halves a row. Each lookup decompresses the whole row, so a longer one stays as it is.
MAX_COMPRESSED_ROW_LENGTH = 16

RankFunction = Callable[[Verdict], RankKey | None]  # None omits the coupling.

_WINDOW_BITS = -12  # Without a header. A small window takes less time to set up.
_split_verdicts = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode
_decode_verdict = msgspec.msgpack.Decoder(Verdict).decode


class Row(Mapping[str, Verdict]):
    """A receiver's couplings by sender. They stay encoded, because every worker holds all rows."""

    __slots__ = ("_senders", "_values")

    def __init__(self, couplings: Sequence[Verdict] = ()) -> None:
        self._senders = tuple([sys.intern(verdict.sender) for verdict in couplings])
        self._values: tuple[bytes, ...] | bytes = tuple(map(msgspec.msgpack.encode, couplings))
        if 0 < len(couplings) <= MAX_COMPRESSED_ROW_LENGTH:
            self._values = zlib.compress(msgspec.msgpack.encode(couplings), zlib.Z_BEST_SPEED, _WINDOW_BITS)

    def __getitem__(self, sender: str) -> Verdict:
        if sender not in self._senders:
            raise KeyError(sender)
        return _decode_verdict(self._list_encoded_verdicts()[self._senders.index(sender)])

    def values(self) -> ValuesView[Verdict]:
        return dict(
            zip(self._senders, map(_decode_verdict, self._list_encoded_verdicts()), strict=True)
        ).values()

    def _list_encoded_verdicts(self) -> Sequence[bytes | msgspec.Raw]:
        if isinstance(self._values, tuple):
            return self._values
        return _split_verdicts(zlib.decompress(self._values, _WINDOW_BITS))

    def __contains__(self, sender: object) -> bool:
        return sender in self._senders

    def __iter__(self) -> Iterator[str]:
        return iter(self._senders)

    def __len__(self) -> int:
        return len(self._senders)


_EMPTY_ROW = Row()


def iterate_keys(rank_verdict: RankFunction, rows: Iterable[Row]) -> Iterator[RankKey]:
    return (key for row in rows for verdict in row.values() if (key := rank_verdict(verdict)))


@dataclass
class Ranking:
    rank_verdict: RankFunction
    keys: "SortedList[RankKey]"
    revision: int


class CouplingIndex:
    def __init__(self, couplings: Sequence[Verdict], revision: int) -> None:
        """`couplings` were last changed at `revision`."""
        self.revision = self._oldest_revision = revision
        groups: dict[str, list[Verdict]] = {}
        for verdict in couplings:
            groups.setdefault(verdict.receiver, []).append(verdict)
        self.rows = {sys.intern(receiver): Row(group) for receiver, group in groups.items()}
        self._undo_log: deque[tuple[int, str, Row]] = deque()
        self._rankings: OrderedDict[Hashable, Ranking] = OrderedDict()
        self._build_lock = asyncio.Lock()

    def replace_row(self, receiver: str, couplings: Sequence[Verdict], revision: int) -> None:
        self._undo_log.append((revision, receiver, self.rows.pop(receiver, _EMPTY_ROW)))
        if couplings:
            self.rows[receiver] = Row(couplings)
        self.revision = revision
        if len(self._undo_log) > MAX_UNDO_ENTRIES:
            self._oldest_revision = self._undo_log.popleft()[0]

    def find_replaced_rows(self, revision: int) -> dict[str, Row]:
        """Return, as of `revision`, the rows that have changed since."""
        if revision < self._oldest_revision:
            raise CompactedError(f"the couplings at revision {revision} are no longer retained")
        rows = {}
        for change_revision, receiver, old_row in reversed(self._undo_log):
            if change_revision <= revision:
                break
            rows[receiver] = old_row
        return rows

    async def load_ranking(
        self, cache_key: Hashable, rank_verdict: RankFunction, run_blocking: RunBlocking
    ) -> Ranking:
        """Return the current ranking. A repeated `cache_key` only examines the rows that have changed."""
        if not self._has_recent_ranking(cache_key):
            async with self._build_lock:
                if not self._has_recent_ranking(cache_key):
                    revision, rows = self.revision, list(self.rows.values())
                    keys = await run_blocking(lambda: SortedList(iterate_keys(rank_verdict, rows)))
                    self._evict_rankings(MAX_CACHED_KEYS_PER_COUPLING * sum(map(len, rows)) - len(keys))
                    self._rankings[cache_key] = Ranking(rank_verdict, keys, revision)
        self._rankings.move_to_end(cache_key)
        ranking = self._rankings[cache_key]
        for receiver, old_row in self.find_replaced_rows(ranking.revision).items():
            for key in iterate_keys(ranking.rank_verdict, [old_row]):
                ranking.keys.remove(key)
            ranking.keys.update(iterate_keys(ranking.rank_verdict, [self.rows.get(receiver, _EMPTY_ROW)]))
        ranking.revision = self.revision
        return ranking

    def _has_recent_ranking(self, cache_key: Hashable) -> bool:
        has_long_log = len(self._undo_log) > MAX_UPDATED_ROWS
        min_revision = self._undo_log[-MAX_UPDATED_ROWS][0] if has_long_log else self._oldest_revision
        return cache_key in self._rankings and self._rankings[cache_key].revision >= min_revision

    def _evict_rankings(self, max_key_count: int) -> None:
        key_count = sum(len(ranking.keys) for ranking in self._rankings.values())
        while key_count > max_key_count or len(self._rankings) >= MAX_CACHED_RANKINGS:
            key_count -= len(self._rankings.popitem(last=False)[1].keys)


class CouplingView:
    """An index as of one revision. It is valid until the index changes, so not across an `await`."""

    def __init__(self, index: CouplingIndex, revision: int) -> None:
        self._index = index
        self._replaced_rows = index.find_replaced_rows(revision)

    def get_row(self, receiver: str) -> Row:
        """Return the receiver's couplings by sender."""
        if receiver in self._replaced_rows:
            return self._replaced_rows[receiver]
        return self._index.rows.get(receiver, _EMPTY_ROW)

    def copy_rows(self) -> dict[str, Row]:
        """Return the couplings by receiver and sender, in a form that stays valid."""
        return self._index.rows | self._replaced_rows

    def iterate_ranking(self, ranking: Ranking, after: RankKey | None) -> tuple[Iterator[RankKey], int]:
        """Return the keys after `after`, and the count of all keys. `ranking` is of the current index."""
        replaced_rows, rank_verdict = self._replaced_rows, ranking.rank_verdict
        old_keys = sorted(iterate_keys(rank_verdict, replaced_rows.values()))
        new_keys = list(
            iterate_keys(rank_verdict, [self._index.rows.get(x, _EMPTY_ROW) for x in replaced_rows])
        )
        keys = heapq.merge(
            (
                key
                for key in ranking.keys.irange(after, inclusive=(False, True))
                if key[2] not in replaced_rows
            ),
            (key for key in old_keys if after is None or key > after),
        )
        return iter(keys), len(ranking.keys) - len(new_keys) + len(old_keys)
