"""Durable file writes for all agents of a process, one at a time unless the disk is slow.

An emergency stop makes every agent save its marker at once. Concurrent saves would take the interpreter lock
from the event loop while it restores the loops (journal/stop-latency.md).
"""

import functools
import itertools
import os
import threading
from concurrent.futures import Future
from pathlib import Path
from queue import PriorityQueue
from typing import NamedTuple

from vantra.files import write_atomically

WRITER_THREAD_COUNT = 8
# A write that has taken this long is waiting for the disk, so the next one starts beside it.
OVERLAP_DELAY_SECONDS = 0.01


class _Write(NamedTuple):
    is_deferrable: bool  # This and `sequence_number` are the sort key.
    sequence_number: int
    path: Path
    data: bytes
    future: Future[None]


class WriteQueue:
    """Unlike a `ThreadPoolExecutor`, it accepts writes during `atexit`, and a hung write blocks no exit."""

    def __init__(self) -> None:
        self._writes: PriorityQueue[_Write] = PriorityQueue()
        self._sequence_numbers = itertools.count()
        self._dequeue_lock = threading.Lock()
        self._last_write_finished = threading.Event()
        self._last_write_finished.set()
        for _ in range(WRITER_THREAD_COUNT):
            threading.Thread(target=self._run_writer, name="vantra-writer", daemon=True).start()

    def submit_write(self, path: Path, data: bytes, is_urgent: bool) -> Future[None]:
        """Return a future that completes when `data` is durable. Cancelling it drops a queued write."""
        write = _Write(not is_urgent, next(self._sequence_numbers), path, data, Future())
        self._writes.put(write)
        return write.future

    def _run_writer(self) -> None:
        while True:
            with self._dequeue_lock:
                self._last_write_finished.wait(OVERLAP_DELAY_SECONDS)
                write = self._writes.get()
                finished = self._last_write_finished = threading.Event()
            if write.future.set_running_or_notify_cancel():
                try:
                    write_atomically(write.path, write.data)
                except Exception as error:
                    write.future.set_exception(error)
                else:
                    write.future.set_result(None)
            finished.set()


def get_write_queue(device_id: int) -> WriteQueue:
    """Each file system has its own queue, so that one that hangs delays no other."""
    return _create_write_queue(os.getpid(), device_id)  # A forked child inherits no threads.


@functools.cache
def _create_write_queue(_process_id: int, _device_id: int) -> WriteQueue:
    return WriteQueue()
