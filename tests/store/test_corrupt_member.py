"""A value that is corrupt on one member is read from another."""

from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.cluster.local import LocalCluster
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Entry, Put
from vantra.store.memory import MemoryStore
from vantra.store.receivers import RECEIVER_PREFIX, VERDICTS_PREFIX, ReceiverRepository

VERDICTS = (build_verdict("a", "b", 0.0), build_verdict("c", "b", 0.0))


class CorruptMember:
    """Reads the keys with `prefix` with a flipped bit. The members of `store` are intact."""

    def __init__(self, store, prefix):
        self._store, self._prefix = store, prefix

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def get_many(self, keys, **options):
        return [
            Entry(x.key, x.value[:-3] + bytes([x.value[-3] ^ 1]) + x.value[-2:], x.revision)
            if x and x.key.startswith(self._prefix)
            else x
            for x in await self._store.get_many(keys, **options)
        ]


async def save_again_through_corrupt_member(store, prefix):
    """Return the verdicts that the intact members have afterwards."""
    await store.commit([], [Put(FORMAT_KEY, FORMAT_VALUE)])
    intact, corrupt = ReceiverRepository(store), ReceiverRepository(CorruptMember(store, prefix))
    assert await intact.save_receiver(await intact.load_receiver("b"), build_state("b", VERDICTS), None)
    stored = await corrupt.load_receiver("b")
    assert stored.encoded.is_recovered
    assert await corrupt.save_receiver(stored, stored.state, None)
    return tuple((await intact.load_receiver("b")).state.verdicts)


async def test_save_keeps_the_verdicts_that_other_members_have_intact(tmp_path):
    async with LocalCluster(tmp_path, worker_count=0) as cluster:
        assert await save_again_through_corrupt_member(cluster.open_store(), VERDICTS_PREFIX) == VERDICTS


async def test_save_keeps_the_intact_parts_if_no_member_has_the_record():
    assert await save_again_through_corrupt_member(MemoryStore(), RECEIVER_PREFIX) == VERDICTS
