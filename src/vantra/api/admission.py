"""Admits reads and exports only as far as they delay no stop, lease or save, which are never refused.

The number of concurrent reads follows additive increase and multiplicative decrease, as a TCP window does.
The signals of congestion are a late event loop and a slow grant.
"""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass
from enum import Enum, auto

from vantra.api.errors import ApiError
from vantra.coordinator.statistics import LEASE_GRANT, SLOW_GRANT_SECONDS

MIN_READ_COUNT = 2
INITIAL_READ_COUNT = 8
MAX_READ_COUNT = 256
MAX_EXPORT_COUNT = 4
# Up to this many reads return their slots after this time, so that scans of the whole map block no others.
MAX_LONG_READ_COUNT = 8
LONG_READ_SECONDS = 0.5
# In a long queue, a read waits less than the delay after which a client also asks another node. A short
# queue means a stalled store, as in an election, where a refusal would only add `Retry-After` to the stall.
LONG_QUEUE_LENGTH = 32
MAX_WAIT_SECONDS = 0.4
SHORT_QUEUE_WAIT_SECONDS = 4.0
CONTROL_INTERVAL_SECONDS = 0.05
INCREASE_COUNT = 1
DECREASE_FACTOR = 0.7
# A grant takes about five turns of the event loop, and its target is 50 ms.
MAX_LAG_SECONDS = 0.01


class Priority(Enum):
    CONTROL = auto()  # Changes, stops, agents, other nodes and monitoring.
    OPERATOR_READ = auto()  # Takes the next free slot, so that readers cannot lock operators out.
    READ = auto()
    EXPORT = auto()


def _build_refusal(reason: str) -> ApiError:
    return ApiError(429, "too_many_requests", f"{reason}; repeat the request after Retry-After seconds")


def _get_wait_seconds(is_long_queue: bool) -> float:
    return MAX_WAIT_SECONDS if is_long_queue else SHORT_QUEUE_WAIT_SECONDS


@dataclass
class _SharedRead:
    task: asyncio.Task[bytes]
    is_admitted: asyncio.Event
    caller_count: int = 0


class ReadAdmission:
    def __init__(self) -> None:
        self.read_limit = INITIAL_READ_COUNT
        self._read_count = 0
        self._long_count = 0
        self._export_count = 0
        self._operator_waiters: deque[asyncio.Future[bool]] = deque()
        self._other_waiters: deque[asyncio.Future[bool]] = deque()
        self._waiting_reads: dict[tuple[Priority, str], _SharedRead] = {}
        self._has_slow_grant = False
        self._is_busy = asyncio.Event()

    @property
    def _waiter_count(self) -> int:
        return len(self._operator_waiters) + len(self._other_waiters)

    def is_export_limit_reached(self) -> bool:
        return self._export_count >= MAX_EXPORT_COUNT

    def record_latency(self, name: str, seconds: float) -> None:
        if name == LEASE_GRANT and seconds > SLOW_GRANT_SECONDS:
            self._has_slow_grant = True

    def admit_request(self, priority: Priority) -> AbstractAsyncContextManager[None]:
        """Entering the result raises `ApiError` 429 if the request is refused."""
        if priority is Priority.CONTROL:
            return nullcontext()
        return self._admit_export() if priority is Priority.EXPORT else self._admit_read(priority)

    async def share_read(
        self, priority: Priority, url: str, read_body: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        """Admit a read, or join a waiting one of the same `url`. That starts later, so P4 holds."""
        if self._read_count < self.read_limit:
            async with self._admit_read(priority):
                return await read_body()
        key, is_admitted = (priority, url), asyncio.Event()

        async def run_read() -> bytes:
            async with self._admit_read(priority, has_timeout=False):
                del self._waiting_reads[key]
                is_admitted.set()
                return await read_body()

        is_long = self._waiter_count + (key not in self._waiting_reads) > LONG_QUEUE_LENGTH
        if key not in self._waiting_reads:
            self._waiting_reads[key] = _SharedRead(asyncio.create_task(run_read()), is_admitted)
        shared = self._waiting_reads[key]
        shared.caller_count += 1
        try:  # Each caller has its own timeout, and the read keeps its position while any of them waits.
            with suppress(TimeoutError):
                async with asyncio.timeout(_get_wait_seconds(is_long)):
                    await shared.is_admitted.wait()
        finally:
            shared.caller_count -= 1
            if not shared.caller_count and not shared.is_admitted.is_set():
                del self._waiting_reads[key]
                shared.task.cancel()
        if not shared.is_admitted.is_set():
            raise self._build_timeout_error(is_long)
        return await asyncio.shield(shared.task)

    @asynccontextmanager
    async def _admit_read(self, priority: Priority, *, has_timeout: bool = True) -> AsyncIterator[None]:
        if self._read_count < self.read_limit:
            self._read_count += 1
        else:
            await self._wait_for_slot(priority, has_timeout)
        if self._read_count > INITIAL_READ_COUNT:
            self._is_busy.set()
        is_long = False

        def mark_long() -> None:
            nonlocal is_long
            if is_long := self._long_count < MAX_LONG_READ_COUNT:
                self._long_count += 1
                self._release_slot()

        timer = asyncio.get_running_loop().call_later(LONG_READ_SECONDS, mark_long)
        try:
            yield
        finally:
            timer.cancel()
            if is_long:
                self._long_count -= 1
            else:
                self._release_slot()

    @asynccontextmanager
    async def _admit_export(self) -> AsyncIterator[None]:
        """An export runs in short time slices and lasts long, so it takes no read's slot."""
        if self.is_export_limit_reached():
            raise _build_refusal(f"this worker is already sending {MAX_EXPORT_COUNT} exports")
        self._export_count += 1
        try:
            yield
        finally:
            self._export_count -= 1

    async def run(self) -> None:
        """Adjust `read_limit` while it binds, or while more than `INITIAL_READ_COUNT` reads run."""
        event_loop = asyncio.get_running_loop()
        while True:
            await self._is_busy.wait()
            self._has_slow_grant = False
            due_time = event_loop.time() + CONTROL_INTERVAL_SECONDS
            await asyncio.sleep(CONTROL_INTERVAL_SECONDS)
            if self._read_count + self._waiter_count <= INITIAL_READ_COUNT:  # The overload has ended.
                self.read_limit = max(self.read_limit, INITIAL_READ_COUNT)
            elif self._has_slow_grant or event_loop.time() - due_time > MAX_LAG_SECONDS:
                used_count = min(self.read_limit, max(self._read_count, INITIAL_READ_COUNT))
                self.read_limit = max(int(DECREASE_FACTOR * used_count), MIN_READ_COUNT)
            elif self._waiter_count:
                self.read_limit = min(self.read_limit + INCREASE_COUNT, MAX_READ_COUNT)
            self._assign_slots()
            if not self._waiter_count and self._read_count <= INITIAL_READ_COUNT:
                self._is_busy.clear()

    async def _wait_for_slot(self, priority: Priority, has_timeout: bool) -> None:
        event_loop = asyncio.get_running_loop()
        waiter: asyncio.Future[bool] = event_loop.create_future()
        queue = self._operator_waiters if priority is Priority.OPERATOR_READ else self._other_waiters
        queue.append(waiter)
        self._is_busy.set()
        is_long = self._waiter_count > LONG_QUEUE_LENGTH
        timer = event_loop.call_later(
            _get_wait_seconds(is_long),
            lambda: None if waiter.done() or not has_timeout else waiter.set_result(False),
        )
        try:
            if not await waiter:
                raise self._build_timeout_error(is_long)
        except asyncio.CancelledError:
            if not waiter.cancelled() and waiter.result():
                self._release_slot()
            raise
        finally:
            timer.cancel()
            if waiter.cancelled() or not waiter.result():
                with suppress(ValueError):
                    queue.remove(waiter)

    def _build_timeout_error(self, is_long_queue: bool) -> ApiError:
        if is_long_queue:
            return _build_refusal(f"this worker is serving its limit of {self.read_limit} reads")
        # A client then tries another node.
        return ApiError(
            503, "unavailable", f"no earlier read has finished within {SHORT_QUEUE_WAIT_SECONDS:g} s"
        )

    def _release_slot(self) -> None:
        self._read_count -= 1
        self._assign_slots()

    def _assign_slots(self) -> None:
        while self._waiter_count and self._read_count < self.read_limit:
            if not (waiter := (self._operator_waiters or self._other_waiters).popleft()).done():
                self._read_count += 1
                waiter.set_result(True)
