"""A worker's copy of the unfinished rounds. One that concerns none of its agents stays compressed."""

import asyncio
from collections.abc import Callable, Iterable, Set
from contextlib import aclosing

from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.tasks import Observable, RunBlocking, run_inline
from vantra.experiment.round_index import RoundIndex
from vantra.experiment.round_outline import RoundOutline
from vantra.store.chunks import compress_value, decompress_value
from vantra.store.codec import SkipCorruptRecord
from vantra.store.interface import Change, Compare, Entry, Store, StoreError
from vantra.store.mirror import CORRUPT_RETRY_SECONDS, RETRY_SECONDS, follow_prefix
from vantra.store.rounds import (
    HEADER_CODEC,
    PLAN_CODEC,
    ROUND_COUNTER_KEY,
    ROUND_PREFIX,
    RoundRepository,
    decode_plan,
    get_header_key,
    get_plan_key,
)


class ActiveRound:
    def __init__(
        self, fleet: FleetVersion, outline: RoundOutline, content: RoundIndex | bytes, revision: int
    ) -> None:
        """`content` is the index of the plan, or its compressed record."""
        self.fleet = fleet
        self.outline = outline
        self._content = content
        self.cancelled_at: float | None = None
        self.cancelled_experiments: dict[str, float] = {}  # As in `RoundHeader`.
        self.preempted_loops: dict[str, float] = {}  # As in `RoundHeader`.
        self.held_quota: int | None = None  # As in `RoundHeader`.
        self.is_futile = False
        self.is_finished = False
        self.is_closed = asyncio.Event()  # Cancelled or finished.
        # True until the round or another of its experiments is cancelled, or the round is finished.
        self.open_guard = Compare(get_header_key(outline.id), revision)
        # True until the round is finished. Observations that arrive later are discarded.
        self.retained_guard = Compare(get_plan_key(outline.id), revision)

    @property
    def is_loaded(self) -> bool:
        return isinstance(self._content, RoundIndex)

    @property
    def index(self) -> RoundIndex:
        """Loading it blocks for about 20 ms in a partition of 5,000 loops. See `may_concern`."""
        if not isinstance(self._content, RoundIndex):
            self._content = RoundIndex(
                self.fleet.topology, PLAN_CODEC.decode(decompress_value(self._content))
            )
        return self._content

    def may_concern(self, loop_id: str, resources: Iterable[str]) -> bool:
        """Return False only if the round is not loaded, and has nothing for the loop with `resources`."""
        if self.is_loaded or not self.outline.resources.isdisjoint(resources):
            return True
        planned = self.fleet.topology.loops.get(loop_id)
        return planned is not None and not self.outline.resources.isdisjoint(planned.resources)

    @property
    def is_cancelled(self) -> bool:
        return self.cancelled_at is not None

    def get_cancellation_time(self, experiment_id: str) -> float | None:
        return self.cancelled_experiments.get(experiment_id, self.cancelled_at)


class RoundFeed(Observable[[ActiveRound]]):
    """Listeners get each round when it is added, cancelled or finished, or an experiment is cancelled."""

    def __init__(self, store: Store, fleets: FleetRegistry, run_blocking: RunBlocking = run_inline) -> None:
        super().__init__()
        self.repository = RoundRepository(store)
        self.rounds: dict[int, ActiveRound] = {}
        # Takes a new round's resources. Any other round is loaded at the first use of its index.
        self.should_load: Callable[[Set[str]], bool] = lambda _: True
        self._store = store
        self.fleets = fleets
        self._run_blocking = run_blocking
        self._revision = 0
        self._next_update = asyncio.Event()

    async def run(self) -> None:
        async with aclosing(follow_prefix(self._store, ROUND_PREFIX)) as updates:
            async for update in updates:
                for change in update.changes:
                    while change.key != ROUND_COUNTER_KEY:
                        try:
                            with SkipCorruptRecord(change.key):
                                await self._apply_change(change)
                                break
                            await asyncio.sleep(CORRUPT_RETRY_SECONDS)
                            entry = await self._store.get(change.key)  # The round may have ended.
                            change = Change(change.key, entry.value if entry else None, change.revision)
                        except StoreError:
                            await asyncio.sleep(RETRY_SECONDS)
                self._revision = update.revision
                self._next_update.set()
                self._next_update = asyncio.Event()

    async def wait_until_loaded(self) -> None:
        await self.wait_for_revision(1)

    async def wait_for_revision(self, revision: int) -> None:
        """Wait for `revision`, which must be that of a write of `RoundRepository` to a round."""
        while self._revision < revision:
            await self.wait_for_update()

    async def wait_for_update(self) -> None:
        await self._next_update.wait()

    async def load_round(self, round_id: int) -> ActiveRound | None:
        """Return the round even if this node's copy lags; None means that it is finished or unknown."""
        if round_id not in self.rounds and (entry := await self._store.get(get_header_key(round_id))):
            await self.wait_for_revision(entry.revision)
        return self.rounds.get(round_id)

    async def _apply_change(self, change: Change) -> None:
        round_id = int(change.key.removeprefix(ROUND_PREFIX))
        active_round = self.rounds.get(round_id)
        if change.value is None:
            if active_round is None:
                return
            del self.rounds[round_id]
            active_round.is_finished = True
        else:
            header = HEADER_CODEC.decode(change.value)
            if active_round is None:
                if (entry := await self.repository.load_plan(round_id)) is None:
                    return
                if header.fleet_version > self.fleets.version:  # Its sessions need their loops' new entries.
                    await self.fleets.load_current()
                fleet = await self.fleets.load_version(header.fleet_version)
                active_round = self.rounds[round_id] = await self._build_round(fleet, entry)
            active_round.cancelled_at, active_round.is_futile = header.cancelled_at, header.is_futile
            active_round.cancelled_experiments = header.cancelled_experiments
            active_round.preempted_loops = header.preempted_loops
            active_round.held_quota = header.held_quota
            if not active_round.is_cancelled and active_round.open_guard.revision != change.revision:
                self._notify_listeners(active_round)  # A revocation does not wait for the read.
                await self.fleets.load_current()  # The leader rewrites a header after a new guardrail.
                active_round.open_guard = Compare(change.key, change.revision)
        if active_round.is_cancelled or active_round.is_finished:
            active_round.is_closed.set()
        self._notify_listeners(active_round)

    async def _build_round(self, fleet: FleetVersion, entry: Entry) -> ActiveRound:
        plan = await decode_plan(entry.value)
        outline = RoundOutline(fleet.topology, plan)
        if self.should_load(outline.resources):
            index = await self._run_blocking(RoundIndex, fleet.topology, plan)
            return ActiveRound(fleet, outline, index, entry.revision)
        return ActiveRound(fleet, outline, compress_value(entry.value), entry.revision)
