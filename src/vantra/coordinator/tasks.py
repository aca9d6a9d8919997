"""Small asyncio helpers that the coordinator's services share."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, Generic, ParamSpec, Protocol, TypeVar

from vantra.store.interface import StoreError

logger = logging.getLogger(__name__)

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

MIN_RESTART_SECONDS = 1.0
MAX_RESTART_SECONDS = 60.0


class RunBlocking(Protocol):
    """Runs a CPU-bound function: `asyncio.to_thread` in a server, `run_inline` in virtual time."""

    def __call__(self, function: Callable[..., Result], /, *arguments: Any) -> Awaitable[Result]: ...


async def run_inline(function: Callable[..., Result], /, *arguments: Any) -> Result:
    return function(*arguments)


def limit_calls(run_blocking: RunBlocking, max_count: int) -> RunBlocking:
    """Return a `RunBlocking` that runs at most `max_count` functions at a time.

    After each system call, the event loop competes with every busy thread for the interpreter lock.
    """
    semaphore = asyncio.Semaphore(max_count)

    async def run_limited(function: Callable[..., Result], /, *arguments: Any) -> Result:
        async with semaphore:
            return await run_blocking(function, *arguments)

    return run_limited


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    """Return when `event` is set or `timeout_seconds` of event-loop time have passed."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


async def retry_store_errors(operation: Callable[[], Awaitable[Result]], retry_seconds: float) -> Result:
    """Repeat the idempotent `operation` until the store answers, with delays of up to 8 `retry_seconds`."""
    delay_seconds = retry_seconds
    while True:
        try:
            return await operation()
        except StoreError:
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, 8 * retry_seconds)


async def supervise_job(run_job: Callable[[], Awaitable[object]]) -> None:
    """Call `run_job` until it returns. An exception is logged and delays the next call, but ends no worker.

    Use it for every job whose outage breaks no promise. `run_job` must be safe to call again after a failure.
    """
    event_loop, delay_seconds = asyncio.get_running_loop(), MIN_RESTART_SECONDS
    while True:
        started_at = event_loop.time()
        try:
            # In its own task, since a failed `TaskGroup` can leave a cancellation request on its parent.
            await asyncio.ensure_future(run_job())
            return
        except Exception:
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from None
            if event_loop.time() - started_at > MAX_RESTART_SECONDS:
                delay_seconds = MIN_RESTART_SECONDS
            logger.exception("The job %r failed; it restarts in %g s", run_job, delay_seconds)
        await asyncio.sleep(delay_seconds)
        delay_seconds = min(2 * delay_seconds, MAX_RESTART_SECONDS)


class Observable(Generic[Parameters]):
    """Base class of services that report changes to synchronous callbacks."""

    def __init__(self) -> None:
        self._listeners: list[Callable[Parameters, object]] = []

    def add_listener(self, listener: Callable[Parameters, object]) -> None:
        self._listeners.append(listener)

    def remove_listener(self, listener: Callable[Parameters, object]) -> None:
        self._listeners.remove(listener)

    def _notify_listeners(self, *args: Parameters.args, **kwargs: Parameters.kwargs) -> None:
        for listener in tuple(self._listeners):
            listener(*args, **kwargs)


class RequestTasks:
    """Short-lived tasks. The failure of one is logged and counted, and does not affect the others."""

    def __init__(self) -> None:
        self.failure_count = 0
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._is_closed = False

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        if self._is_closed:
            task.cancel()
        return task

    async def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()):
            self.failure_count += 1
            logger.error("A request failed unexpectedly", exc_info=error)
