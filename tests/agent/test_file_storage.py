"""The order in which the agents of one process save their markers."""

import asyncio
import functools
import threading

import pytest
from msgspec.structs import replace

from tests.agent.harness import LOOP, SETTINGS, wait_until
from vantra.agent import file_storage, write_queue
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.marker import Marker, PushMarker
from vantra.files import write_atomically

IDLE_MARKER = Marker(LOOP, SETTINGS, ("first",))
PUSH_MARKER = replace(IDLE_MARKER, push=PushMarker("1-0", 1, "first", 100.0, True))


class BlockingDisk:
    """Records the loop of each write. Those of the loops "blocked..." wait for `unblocked`."""

    def __init__(self):
        self.started_loops = []
        self.finished_loops = []
        self.unblocked = threading.Event()

    def write_file(self, path, data):
        self.started_loops.append(path.stem)
        if path.stem.startswith("blocked"):
            self.unblocked.wait()
        write_atomically(path, data)
        self.finished_loops.append(path.stem)

    async def start_blocked_save(self, directory):
        save = FileMarkerStorage("blocked", directory).save_marker(IDLE_MARKER)
        await wait_until(lambda: "blocked" in self.started_loops)
        return save


@pytest.fixture
def disk(monkeypatch):
    disk, create_queue = BlockingDisk(), functools.cache(write_queue.WriteQueue)
    monkeypatch.setattr(write_queue, "write_atomically", disk.write_file)
    monkeypatch.setattr(file_storage, "get_write_queue", lambda _: create_queue())
    yield disk
    disk.unblocked.set()


async def test_saves_without_a_push_run_in_series_and_delay_no_push(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(write_queue, "OVERLAP_DELAY_SECONDS", None)
    released = FileMarkerStorage("released", tmp_path)
    await released.save_marker(PUSH_MARKER)
    held_loops = [f"held-{index}" for index in range(20)]
    saves = [
        await disk.start_blocked_save(tmp_path),
        *(FileMarkerStorage(loop, tmp_path).save_marker(IDLE_MARKER) for loop in held_loops),
    ]
    await wait_until(FileMarkerStorage("pushing", tmp_path).save_marker(PUSH_MARKER).done)
    await wait_until(released.save_marker(IDLE_MARKER).done)
    assert disk.started_loops == ["released", "blocked", "pushing", "released"]
    disk.unblocked.set()
    await asyncio.gather(*saves)
    assert disk.finished_loops == ["released", "pushing", "released", "blocked", *held_loops]


async def test_saves_of_pushes_wait_for_the_disk_concurrently(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(write_queue, "OVERLAP_DELAY_SECONDS", None)
    loops = [f"blocked-{index}" for index in range(30)]
    saves = [FileMarkerStorage(loop, tmp_path).save_marker(PUSH_MARKER) for loop in loops]
    await wait_until(lambda: len(disk.started_loops) == len(loops))
    disk.unblocked.set()
    await asyncio.gather(*saves)
    assert sorted(disk.finished_loops) == sorted(loops)


async def test_saves_complete_when_no_thread_can_be_started(disk, tmp_path, monkeypatch):
    def refuse_start(_thread):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    storage = FileMarkerStorage(LOOP.id, tmp_path)
    file_storage.get_write_queue(0)
    monkeypatch.setattr(threading.Thread, "start", refuse_start)
    for marker in (IDLE_MARKER, PUSH_MARKER, IDLE_MARKER, IDLE_MARKER):
        await wait_until(storage.save_marker(marker).done)
        assert storage.load_marker() == marker


async def test_hung_save_does_not_block_other_loops(disk, tmp_path):
    blocked_save = await disk.start_blocked_save(tmp_path)
    storage = FileMarkerStorage("other", tmp_path)
    for marker in (IDLE_MARKER, PUSH_MARKER):
        await wait_until(storage.save_marker(marker).done)
        assert storage.load_marker() == marker
    assert not blocked_save.done()
    disk.unblocked.set()
    await blocked_save


async def test_queued_save_does_not_replace_the_marker_of_the_next_lock_holder(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(write_queue, "OVERLAP_DELAY_SECONDS", None)
    first, second = FileMarkerStorage(LOOP.id, tmp_path), FileMarkerStorage(LOOP.id, tmp_path)
    first.acquire_lock()
    saves = [await disk.start_blocked_save(tmp_path), first.save_marker(IDLE_MARKER)]
    first.release_lock()
    second.acquire_lock()
    saves.append(second.save_marker(PUSH_MARKER))
    disk.unblocked.set()
    await asyncio.wait(saves)
    second.release_lock()
    assert second.load_marker() == PUSH_MARKER


async def test_failed_saves_raise_and_end_no_writer_thread(tmp_path):
    storage = FileMarkerStorage(LOOP.id, tmp_path)
    storage.marker_path.mkdir()
    for _ in range(write_queue.MAX_THREAD_COUNT):
        with pytest.raises(IsADirectoryError):
            await storage.save_marker(IDLE_MARKER)
    storage.marker_path.rmdir()
    await wait_until(storage.save_marker(IDLE_MARKER).done)
    assert storage.load_marker() == IDLE_MARKER
