"""The ledger's holds as arrays, for queries over a whole fleet."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.planning.costs.objective_means import MEANS_DTYPE
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage

HOLD_DTYPE = np.dtype(
    [("loop", "i4"), ("pulse_count", "i4"), ("end", "f8"), ("seconds", "f4"), ("is_wait", "?")]
)
COMPARISON_DTYPE = np.dtype(
    [("loop", "i4"), ("round", "i4"), ("sweep", "i4"), ("end", "f8"), ("seconds", "f4"), *MEANS_DTYPE.descr]
)


class RoundHolds(NamedTuple):
    round_id: int
    finished_at: float
    holds: NDArray[np.void]  # Of `HOLD_DTYPE`.
    comparisons: NDArray[np.void]  # Of `COMPARISON_DTYPE`.


class HoldTable:
    def __init__(self) -> None:
        self.loop_indexes: dict[str, int] = {}
        self.rounds: dict[int, RoundHolds] = {}

    def add_round(self, usage: RoundUsage) -> None:
        indexes, loops = self.loop_indexes, usage.loops
        rows = [
            (indexes.setdefault(x, len(indexes)), y.pulse_count, y.hold_end, y.held_seconds, False)
            for x, y in loops.items()
        ]
        rows += (
            (indexes.setdefault(x, len(indexes)), 0, usage.finished_at, seconds, True)
            for x, seconds in usage.wait_seconds.items()
        )
        holds, encoded = np.array(rows, HOLD_DTYPE), [x.objective_means for x in loops.values()]
        means = np.frombuffer(b"".join(encoded), MEANS_DTYPE)
        counts = np.fromiter(map(len, encoded), int, len(encoded)) // MEANS_DTYPE.itemsize
        comparisons = np.zeros(len(means), COMPARISON_DTYPE)
        comparisons["round"], comparisons["sweep"] = usage.round_id, usage.sweep_id % 2**31
        for name in ("loop", "end", "seconds"):
            comparisons[name] = holds[name][: len(encoded)].repeat(counts)
        for name in MEANS_DTYPE.names or ():
            comparisons[name] = means[name]
        comparisons = comparisons[comparisons["seconds"] > 0]
        self.rounds[usage.round_id] = RoundHolds(usage.round_id, usage.finished_at, holds, comparisons)

    def select_rounds(self, since: float) -> list[RoundHolds]:
        return [self.rounds[x] for x in sorted(self.rounds) if self.rounds[x].finished_at > since]

    def find_loop_indexes(self, loop_ids: Iterable[str]) -> NDArray[np.int64]:
        """A loop that has never held gets the index after the last."""
        indexes = self.loop_indexes
        return np.array([indexes.get(x, len(indexes)) for x in loop_ids], np.int64)

    def sum_held_seconds(self, since: float) -> dict[str, float]:
        """Return the held time of each loop that has any in the rounds that finished after `since`."""
        seconds = np.zeros(len(self.loop_indexes))
        for holds in (x.holds for x in self.select_rounds(since)):
            np.add.at(seconds, holds["loop"], holds["seconds"].astype(float))
        return {x: value for x, value in zip(self.loop_indexes, seconds.tolist(), strict=True) if value}

    def list_usage(self, loop_ids: Collection[str], since: float) -> list[RoundUsage]:
        """Return what a `SweepLedger` needs for the rests, budgets and push limits of `loop_ids`."""
        names = dict(zip(self.find_loop_indexes(loop_ids).tolist(), loop_ids, strict=True))
        is_selected = np.zeros(len(self.loop_indexes) + 1, bool)
        is_selected[list(names)] = True
        usage = []
        for round_id, finished_at, holds, _ in self.select_rounds(since):
            rows = holds[is_selected[holds["loop"]]].tolist()
            loops = {names[x]: LoopUsage(end, y, count) for x, count, end, y, is_wait in rows if not is_wait}
            waits = {names[x]: seconds for x, _, _, seconds, is_wait in rows if is_wait}
            if rows or not round_id:  # See `SweepLedger.restored_at`.
                usage.append(RoundUsage(round_id, 0, finished_at, loops=loops, wait_seconds=waits))
        return usage
