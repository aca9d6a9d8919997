"""The order in which the agents of one process save their markers."""

import asyncio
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
    """Records the loop of each write. That of the loop "blocked" waits for `unblocked`."""

    def __init__(self):
        self.started_loops = []
        self.finished_loops = []
        self.unblocked = threading.Event()

    def write_file(self, path, data):
        self.started_loops.append(path.stem)
        if path.stem == "blocked":
            self.unblocked.wait()
        write_atomically(path, data)
        self.finished_loops.append(path.stem)

    async def start_blocked_save(self, directory):
        save = FileMarkerStorage("blocked", directory).save_marker(IDLE_MARKER)
        await wait_until(lambda: "blocked" in self.started_loops)
        return save


@pytest.fixture
def disk(monkeypatch):
    disk, queue = BlockingDisk(), write_queue.WriteQueue()
    monkeypatch.setattr(write_queue, "write_atomically", disk.write_file)
    monkeypatch.setattr(file_storage, "get_write_queue", lambda _: queue)
    yield disk
    disk.unblocked.set()


async def test_saves_run_in_series_and_those_of_pushes_go_first(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(write_queue, "OVERLAP_DELAY_SECONDS", None)
    released = FileMarkerStorage("released", tmp_path)
    await released.save_marker(PUSH_MARKER)
    held_loops = [f"held-{index}" for index in range(20)]
    saves = [
        await disk.start_blocked_save(tmp_path),
        *(FileMarkerStorage(loop, tmp_path).save_marker(IDLE_MARKER) for loop in held_loops),
        FileMarkerStorage("pushing", tmp_path).save_marker(PUSH_MARKER),
        released.save_marker(IDLE_MARKER),
    ]
    assert disk.started_loops == ["released", "blocked"]
    disk.unblocked.set()
    await asyncio.gather(*saves)
    assert disk.finished_loops == ["released", "blocked", "pushing", "released", *held_loops]


async def test_hung_save_does_not_block_other_loops(disk, tmp_path):
    blocked_save = await disk.start_blocked_save(tmp_path)
    storage = FileMarkerStorage("other", tmp_path)
    await wait_until(storage.save_marker(PUSH_MARKER).done)
    assert storage.load_marker() == PUSH_MARKER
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
    for _ in range(write_queue.WRITER_THREAD_COUNT):
        with pytest.raises(IsADirectoryError):
            await storage.save_marker(IDLE_MARKER)
    storage.marker_path.rmdir()
    await wait_until(storage.save_marker(IDLE_MARKER).done)
    assert storage.load_marker() == IDLE_MARKER
