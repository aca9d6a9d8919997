"""Reads of compacted revisions through a node's undo log."""

import asyncio
import random
from contextlib import asynccontextmanager, suppress
from functools import partial

import pytest
from msgspec.structs import replace

from tests.agent.harness import get_time, use_virtual_time
from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.maps.undo_recorder import UNPINNED_INTERVAL_COUNT, UndoRecorder
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.coordinator.tasks import run_inline
from vantra.leasing.tokens import Epoch
from vantra.store.batching import BatchingStore
from vantra.store.chunks import CHUNK_BYTES
from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import CompactedError, Delete, Entry, FutureRevisionError, Put
from vantra.store.memory import MemoryStore
from vantra.store.receiver_states import get_root_key
from vantra.store.receivers import ReceiverRepository
from vantra.store.snapshot_reads import CURSOR_PIN_INTERVAL_SECONDS, CURSOR_SECONDS, CursorPin
from vantra.store.undo_log import SnapshotReader, UndoLog, Version

RECEIVERS = list("abcdef")


class RecordedMap:
    def __init__(self):
        self.store, self.log = MemoryStore(), UndoLog(get_unix_time=get_time)
        self.batching_store = BatchingStore(self.store)
        self.reader = SnapshotReader(self.store, partial(run_inline, self.log.read_versions))
        self._repository = ReceiverRepository(self.batching_store, reader=self.reader)

    async def save_row(self, receiver, senders="x", **fields):
        stored = await self._repository.load_receiver(receiver)
        verdicts = [build_verdict(x, receiver, 0, version=self.store.revision, **fields) for x in senders]
        assert await self._repository.save_receiver(stored, build_state(receiver, verdicts), None)

    async def read_map(self, revision=0):
        states = await self._repository.load_map_states(RECEIVERS, revision=revision)
        return states, await self._repository.load_pair_codes(RECEIVERS, revision=revision)

    async def compact_after_recording(self):
        await asyncio.sleep(2)
        await self.store.compact(self.store.revision)


@asynccontextmanager
async def open_recorded_map(run_blocking=run_inline):
    recorded = RecordedMap()
    await recorded.store.commit([], [Put(FORMAT_KEY, FORMAT_VALUE)])
    services = recorded.batching_store, UndoRecorder(recorded.store, recorded.log, run_blocking)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(service.run()) for service in services]
        await asyncio.sleep(0.1)
        yield recorded
        for task in tasks:
            task.cancel()


@pytest.mark.parametrize("loss_probability", [0, 0.3])
@use_virtual_time
async def test_compacted_revision_is_read_exactly_or_refused_after_a_loss(loss_probability):
    rng, pin, snapshots, refusal_count = random.Random(1), CursorPin(), [], 0
    async with open_recorded_map() as recorded:
        store, write_versions = recorded.store, recorded.log.write_versions
        recorded.log.write_versions = lambda x: write_versions(
            [y for y in x if rng.random() >= loss_probability]
        )
        while get_time() < 2 * CURSOR_SECONDS:
            snapshots = [x for x in snapshots if get_time() - x[0] < CURSOR_SECONDS - 2]
            snapshots.append((get_time(), store.revision, await recorded.read_map()))
            await pin.renew(store)
            await asyncio.sleep(rng.choice([0, 0.3, 2]))
            # Concurrent saves share a revision.
            await asyncio.gather(
                *(recorded.save_row(x, "wxyz"[: rng.randrange(5)]) for x in rng.sample(RECEIVERS, 2))
            )
            if rng.random() < 0.1:  # As after a cancellation on a full store.
                await store.commit([], [Delete(get_root_key(rng.choice(RECEIVERS)))])
            with suppress(ValueError):
                await store.compact(max(revision for time, revision, _ in snapshots if get_time() - time > 5))
            _, revision, expected = rng.choice(snapshots)
            try:
                assert await recorded.read_map(revision) == expected
            except CompactedError:
                refusal_count += 1
        with pytest.raises(CompactedError):
            await store.get(FORMAT_KEY, revision=snapshots[-30][1])
    assert bool(refusal_count) == bool(loss_probability)


@use_virtual_time
async def test_changes_that_the_log_still_lacks_are_undone_from_the_store():
    async with open_recorded_map() as recorded:
        await recorded.save_row("a")
        revision, expected = recorded.store.revision, await recorded.read_map()
        await CursorPin().renew(recorded.store)
        await recorded.compact_after_recording()
        for receiver in "abab":
            await recorded.save_row(receiver, "xyz")
        assert await recorded.read_map(revision) == expected
        with pytest.raises(FutureRevisionError):
            await recorded.read_map(recorded.store.revision + 1)


@use_virtual_time
async def test_late_pin_keeps_a_chunked_record_and_the_fleet_head():
    async with open_recorded_map() as recorded:
        await recorded.save_row("a", channel=random.Random(1).randbytes(2 * CHUNK_BYTES).hex())
        revision = await recorded.store.commit([], [Put(FLEET_HEAD_KEY, b"old")])
        expected = await recorded.read_map()
        await recorded.save_row("a")
        await recorded.store.commit([], [Put(FLEET_HEAD_KEY, b"new")])
        await asyncio.sleep(UNPINNED_INTERVAL_COUNT - 1)
        await CursorPin().renew(recorded.store)
        await recorded.compact_after_recording()
        assert await recorded.read_map(revision) == expected
        assert (await recorded.reader.read_groups([[FLEET_HEAD_KEY]], revision))[
            FLEET_HEAD_KEY
        ].value == b"old"


@use_virtual_time
async def test_cursors_expire_and_recording_stops():
    async with open_recorded_map() as recorded:
        revision, expected = recorded.store.revision, await recorded.read_map()
        await CursorPin().renew(recorded.store)
        await recorded.compact_after_recording()
        await asyncio.sleep(CURSOR_SECONDS + CURSOR_PIN_INTERVAL_SECONDS - 2)
        assert await recorded.read_map(revision) == expected
        await asyncio.sleep(3)
        with pytest.raises(CompactedError):
            await recorded.read_map(revision)
        await recorded.save_row("a")
        await recorded.compact_after_recording()
        assert not recorded.log.read_versions(["receiver/a"], revision)


@use_virtual_time
async def test_log_is_limited_by_size_and_age_and_ignores_another_epoch(tmp_path):
    log, keys = UndoLog(tmp_path / "log.sqlite", get_time, max_bytes=350_000), list("abcde")
    entry = Entry("", bytes(100_000), 1)
    for key in keys:
        log.write_versions([Version(key, 1, 2, [replace(entry, key=key)])])
        await asyncio.sleep(10)
    log.delete_versions()
    assert sorted(log.read_versions(keys, 1)) == list("cde")
    assert not log.read_versions(keys, 1, epoch_id=1)
    await asyncio.sleep(CURSOR_SECONDS - 15)
    log.delete_versions()
    assert list(log.read_versions(keys, 1)) == ["e"]


@use_virtual_time
async def test_versions_from_before_a_restore_are_not_read():
    maps = []
    for epoch_id in (1, 2):  # Two histories with equal revisions.
        async with open_recorded_map() as recorded:
            await recorded.store.commit([], [Put(EPOCH_KEY, EPOCH_CODEC.encode(Epoch(epoch_id, 0)))])
            await recorded.save_row("a", sweep_id=epoch_id)
            revision = recorded.store.revision
            await CursorPin().renew(recorded.store)
            await recorded.save_row("a")
            await recorded.compact_after_recording()
            maps.append(recorded)
    own, foreign = (MapSnapshots(maps[1].store, None, run_inline, x.log)._receivers for x in maps[::-1])
    assert (await own.load_map_states(["a"], revision=revision))[0].verdicts[0].sweep_id == 2
    with pytest.raises(CompactedError):
        await foreign.load_map_states(["a"], revision=revision)


def test_damaged_version_is_not_read(tmp_path):
    path = tmp_path / "log.sqlite"
    log = UndoLog(path)
    log.write_versions([Version("a", 1, 2, [Entry("a", b"value", 1)])])
    log.close()
    path.write_bytes(path.read_bytes().replace(b"value", b"valve"))
    assert not log.read_versions(["a"], 1)


@use_virtual_time
async def test_save_is_recorded_while_the_log_is_being_opened():
    async def run_slowly(function, *arguments):
        await asyncio.sleep(0.5)
        return function(*arguments)

    async with open_recorded_map(run_blocking=run_slowly) as recorded:
        revision, expected = recorded.store.revision, await recorded.read_map()
        await CursorPin().renew(recorded.store)
        await recorded.save_row("a")
        await asyncio.sleep(2)
        await recorded.compact_after_recording()
        assert await recorded.read_map(revision) == expected
