"""Durable file writes for all agents of a process. Urgent ones start at once, and the others are paced.

An emergency stop makes every agent save its marker at once. Concurrent saves would take the interpreter lock
from the event loop while it restores the loops. But the edges of all pushes are due at the same instants, so
their saves must share the disk's flushes instead of waiting for one another (journal/stop-latency.md).
"""

import functools
import os
import threading
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

from vantra.files import write_atomically

MAX_THREAD_COUNT = 64  # Of each pool.
# A deferrable write that has taken this long is waiting for the disk, so the next one starts beside it.
OVERLAP_DELAY_SECONDS = 0.01


class _Write(NamedTuple):
    path: Path
    data: bytes
    future: Future[None]


class _WriterPool:
    """Unlike a `ThreadPoolExecutor`, it accepts writes during `atexit`, and a hung write blocks no exit."""

    def __init__(self, overlap_delay_seconds: float) -> None:
        self.writes: SimpleQueue[_Write] = SimpleQueue()
        self._overlap_delay_seconds = overlap_delay_seconds
        self._dequeue_lock = threading.Lock()
        self._last_write_finished = threading.Event()
        self._last_write_finished.set()
        self._running_writes: set[_Write] = set()
        self._thread_count = 0
        self._start_thread()

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_writer, name="vantra-writer", daemon=True).start()
        self._thread_count += 1

    def _take_write(self) -> tuple[_Write, threading.Event]:
        """Return the next write and the event of its end. Another thread then waits for its successor."""
        with self._dequeue_lock:
            self._last_write_finished.wait(self._overlap_delay_seconds)
            write = self.writes.get()
            self._running_writes.add(write)
            self._last_write_finished = threading.Event()
            # `Thread.start` blocks its caller, so the event loop does not call it.
            if len(self._running_writes) >= self._thread_count and self._thread_count < MAX_THREAD_COUNT:
                with suppress(RuntimeError):  # The interpreter is exiting, or the process is at its limit.
                    self._start_thread()
            return write, self._last_write_finished

    def _run_writer(self) -> None:
        while True:
            write, finished = self._take_write()
            if write.future.set_running_or_notify_cancel():
                try:
                    write_atomically(write.path, write.data)
                except Exception as error:
                    write.future.set_exception(error)
                else:
                    write.future.set_result(None)
            self._running_writes.remove(write)
            finished.set()


class WriteQueue:
    def __init__(self) -> None:
        self._urgent_pool = _WriterPool(overlap_delay_seconds=0.0)
        self._deferrable_pool = _WriterPool(OVERLAP_DELAY_SECONDS)

    def submit_write(self, path: Path, data: bytes, is_urgent: bool) -> Future[None]:
        """Return a future that completes when `data` is durable. Cancelling it drops a queued write."""
        write = _Write(path, data, Future())
        (self._urgent_pool if is_urgent else self._deferrable_pool).writes.put(write)
        return write.future


def get_write_queue(device_id: int) -> WriteQueue:
    """Each file system has its own queue, so that one that hangs delays no other."""
    return _create_write_queue(os.getpid(), device_id)  # A forked child inherits no threads.


@functools.cache
def _create_write_queue(_process_id: int, _device_id: int) -> WriteQueue:
    return WriteQueue()
