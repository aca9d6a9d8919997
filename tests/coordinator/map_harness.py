"""Two nodes that read one stored map, of which one has a lagging watch."""

import asyncio
import random
from contextlib import asynccontextmanager

from tests.coordinator.sweep_harness import build_fleet, build_loop
from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.clock import MonotonicClock
from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps.reader import MapReader
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.tasks import run_inline
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.store.fleets import FleetRecord
from vantra.store.groups import combine_stores, wrap_stores
from vantra.store.history import (
    HistoryRecord,
    HistoryRepository,
    build_history_put,
)
from vantra.store.memory import MemoryStore
from vantra.store.receivers import ReceiverRepository

FLEET = build_fleet(
    [
        build_loop("a", owner="Facilities"),
        build_loop("b", channels=(Channel("draw", goal="minimize", unit="W"),)),
        build_loop("c", channels=(Channel("draw", goal="maximize"),)),
        build_loop("m", channels=(Channel("draw"),), parameters={}),
        build_loop("z", "water"),
    ]
)


async def yield_repeatedly(count):
    for _ in range(count):
        await asyncio.sleep(0)


class LaggingStore:
    def __init__(self, store):
        self._store = store

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def get_many(self, keys, *, revision=0):
        entries = await self._store.get_many(keys, revision=revision)
        await yield_repeatedly(10)
        return entries

    async def watch(self, prefix, after_revision):
        async for changes in self._store.watch(prefix, after_revision):
            await yield_repeatedly(50)
            yield changes


class MapNode:
    def __init__(self, store, clock, audit, undo_log=None):
        self.store, self.receivers, self.history = store, ReceiverRepository(store), HistoryRepository(store)
        self.fleets = FleetRegistry(store, audit, run_inline)
        self.snapshots = MapSnapshots(store, self.fleets, run_inline, undo_log)
        self.maps = MapReader(store, self.fleets, self.snapshots, run_inline)
        rounds = RoundFeed(store, self.fleets, run_inline)
        self.sweeps = SweepService(store, self.fleets, rounds, clock, audit, run_inline)

    async def run(self):
        await asyncio.gather(self.fleets.run(), self.snapshots.run(), self.snapshots.serve_heads(bool))


@asynccontextmanager
async def open_nodes(groups=(), undo_log=None):
    store = combine_stores(MemoryStore(), groups)
    clock = ServiceClock(MonotonicClock(), lambda: 1e9, 0.0)
    audit = AuditLog(store, clock, random.Random(1))
    nodes = [MapNode(store, clock, audit, undo_log), MapNode(wrap_stores(store, LaggingStore), clock, audit)]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(node.run()) for node in nodes]
        await nodes[0].fleets.apply_fleet(FLEET)
        await nodes[1].fleets.wait_until_loaded()
        yield nodes
        for task in tasks:
            task.cancel()


async def save_row(node, receiver, *verdicts, traces=(), **fields):
    stored = await node.receivers.load_receiver(receiver)
    assert await node.receivers.save_receiver(stored, build_state(receiver, verdicts, **fields), None, traces)


async def save_random_map(node, rng, version):
    verdicts = []
    for receiver in "abcm":
        effects = {sender: rng.choice([0.0, 3.0, -3.0, 8.0]) for sender in "abc" if sender != receiver}
        row = [build_verdict(sender, receiver, effect, version=version) for sender, effect in effects.items()]
        await save_row(node, receiver, *row)
        verdicts += row
    return verdicts


async def archive_map(node, sweep_id, byte_count=1):
    shards = await node.snapshots.encode_archive()
    await node.history.save_archive(sweep_id, shards, [])
    sweep = Sweep(sweep_id, "full", SweepState.COMPLETED, 0.0, "", node.fleets.version)
    await node.store.commit([], [build_history_put(HistoryRecord(sweep, byte_count, len(shards)))])


async def replace_fleet(node, fleet):
    head, guard = await node.fleets.repository.load_head()
    await node.fleets.repository.activate_version(head, 2, FleetRecord(fleet), [guard])


def list_names(items):
    return [item.sender + item.receiver for item in items]
