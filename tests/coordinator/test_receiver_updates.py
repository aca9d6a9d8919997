"""Bulk changes to receivers' states."""

import pytest

from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.detection.receiver import open_pairs
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.fleet.topology import Topology
from vantra.store.batching import BATCH_SIZE
from vantra.store.interface import StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.receivers import ReceiverRepository

BATCH_COUNT = 3
LOOPS = tuple(
    Loop(f"loop-{index}", ("r",), (Channel("c"),), {"p": Parameter(0.0, 1.0, 2.0)})
    for index in range(BATCH_COUNT * BATCH_SIZE)
)
TOPOLOGY = Topology(Fleet((Resource("r"),), LOOPS))


async def open_receivers(store, receiver_ids, sweep_id):
    """Return the sweep ids of the stored states."""

    def open_receiver(receiver, state):
        return (
            None if state and state.sweep_id == sweep_id else open_pairs(TOPOLOGY, receiver, state, sweep_id)
        )

    repository = ReceiverRepository(store)
    await ReceiverUpdater(repository, []).update_receivers(TOPOLOGY, receiver_ids, open_receiver)
    return [state.sweep_id for state in await repository.load_map_states(receiver_ids)]


async def test_batch_is_saved_in_one_transaction():
    store = MemoryStore()
    revision = await store.commit([], [])
    assert await open_receivers(store, TOPOLOGY.loop_ids, 1) == [1] * len(LOOPS)
    assert await store.commit([], []) == revision + BATCH_COUNT


@pytest.mark.parametrize("has_conflict", [False, True])
async def test_batch_is_completed_after_a_conflict_or_a_store_error(monkeypatch, has_conflict):
    store = MemoryStore()

    async def fail_first_commit(compares, operations):
        monkeypatch.undo()
        if not has_conflict:
            raise StoreUnavailableError("the member has no leader")
        await open_receivers(store, TOPOLOGY.loop_ids[:1], 1)
        return await store.commit(compares, operations)

    monkeypatch.setattr(store, "commit", fail_first_commit)
    assert await open_receivers(store, TOPOLOGY.loop_ids, 2) == [2] * len(LOOPS)
