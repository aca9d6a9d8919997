"""What dashboards show of single loops: their costs, their pushes and the age of their verdicts."""

import asyncio
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import aclosing
from typing import NamedTuple

from vantra.coordinator.maps.snapshots import STATES_PER_READ, MapSnapshot
from vantra.coordinator.round_feed import RoundFeed
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.protocol.records import Lease, LeaseState
from vantra.protocol.rounds import Experiment
from vantra.store.codec import SkipCorruptRecord
from vantra.store.interface import Store
from vantra.store.leases import LeaseRepository
from vantra.store.mirror import follow_prefix
from vantra.store.rounds import LEDGER_PAGE_SIZE, LEDGER_PREFIX

# Event-loop time for which a receiver's summary is reused. Reading one takes about 1 ms.
SUMMARY_CACHE_SECONDS = 300.0


class ReceiverSummary(NamedTuple):
    expires_at: float
    oldest_decided_at: float | None
    missing_count: int  # Candidate pairs without a verdict.


class Push(NamedTuple):
    lease: Lease
    experiment: Experiment
    resources: tuple[str, ...]


class LoopActivity:
    """It reads nothing before its first request, so a worker that is never scraped keeps no copy."""

    def __init__(self, store: Store, rounds: RoundFeed) -> None:
        self.held_seconds = Counter[str]()  # These two are of the finished rounds of sweep `sweep_id`.
        self.pulse_counts = Counter[str]()
        self.sweep_id = 0
        self._round_ids: set[int] = set()
        self._store = store
        self._rounds = rounds
        self._leases = LeaseRepository(store)
        self._summaries: dict[str, ReceiverSummary] = {}
        self._is_requested = asyncio.Event()
        self._is_loaded = asyncio.Event()

    async def run(self) -> None:
        await self._is_requested.wait()
        async with aclosing(follow_prefix(self._store, LEDGER_PREFIX, page_size=LEDGER_PAGE_SIZE)) as updates:
            async for update in updates:
                for key in (change.key for change in update.changes if change.value is not None):
                    with SkipCorruptRecord(key):
                        round_id = int(key.removeprefix(LEDGER_PREFIX))
                        if usage := await self._rounds.repository.load_usage(round_id):
                            self._add_usage(usage)
                self._is_loaded.set()

    async def wait_for_costs(self) -> None:
        self._is_requested.set()
        await self._is_loaded.wait()

    async def load_pushes(self, resources: Collection[str], now: float) -> list[Push]:
        """Return the experiments on `resources` that have begun under a lease, in the unfinished rounds."""
        experiments = {
            x.id: (x, active_round.index.topology.loops[x.sender].resources)
            for active_round in list(self._rounds.rounds.values())
            if active_round.may_concern("", resources)
            for x in active_round.index.list_experiments_on(resources, "")
            if x.start <= now
        }
        leases = (record.lease for record in await self._leases.read_records(list(experiments)))
        return [
            Push(x, *experiments[x.experiment_id])
            for x in leases
            if x.state is not LeaseState.CANCELLED
            and (x.closed_at is None or x.closed_at > experiments[x.experiment_id][0].start)
        ]

    async def load_summaries(
        self, snapshot: MapSnapshot, receivers: Sequence[str]
    ) -> dict[str, ReceiverSummary]:
        now, topology = asyncio.get_running_loop().time(), snapshot.fleet.topology
        summaries = self._summaries = {x: y for x, y in self._summaries.items() if y.expires_at > now}
        missing_ids = [x for x in receivers if x not in summaries]
        for start in range(0, len(missing_ids), STATES_PER_READ):
            batch = missing_ids[start : start + STATES_PER_READ]
            states = await snapshot.receivers.load_map_states(batch, revision=snapshot.data_revisions)
            verdicts = {state.receiver: state.verdicts for state in states}
            for receiver in batch:
                senders = set(topology.list_senders(receiver))
                times = [x.decided_at for x in verdicts.get(receiver, ()) if x.sender in senders]
                summaries[receiver] = ReceiverSummary(
                    now + SUMMARY_CACHE_SECONDS, min(times, default=None), len(senders) - len(times)
                )
        return {receiver: summaries[receiver] for receiver in receivers}

    def _add_usage(self, usage: RoundUsage) -> None:
        if usage.sweep_id > self.sweep_id:
            self.sweep_id, self._round_ids = usage.sweep_id, set()
            self.held_seconds, self.pulse_counts = Counter(), Counter()
        if usage.sweep_id == self.sweep_id and usage.round_id not in self._round_ids:
            self._round_ids.add(usage.round_id)
            self.held_seconds.update({x: loop.held_seconds for x, loop in usage.loops.items()})
            self.held_seconds.update(usage.wait_seconds)
            self.pulse_counts.update({x: loop.pulse_count for x, loop in usage.loops.items()})
