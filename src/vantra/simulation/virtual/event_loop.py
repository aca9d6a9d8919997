"""A deterministic asyncio event loop in virtual time, whose callbacks belong to simulated processes."""

import asyncio
import contextvars
import functools
import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

import msgspec

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")

MAX_SILENT_SECONDS = 600.0  # A silent call runs at most this late.
_ROUNDING_MARGIN_SECONDS = 1e-4
_MAX_CANCELLATION_COUNT = 8
_current_process: contextvars.ContextVar["Process"] = contextvars.ContextVar("process")


class SimulationError(Exception):
    """Simulated code raised an unhandled exception, or the simulation cannot finish."""


class Process:
    """Owns the tasks and timers that are created from within it. It can be paused and killed."""

    def __init__(self, event_loop: "VirtualEventLoop", name: str) -> None:
        self.name = name
        self.is_alive = True
        self.pause_count = 0
        self.timer_rate = 1.0  # Seconds of its timers per virtual second.
        self.after_callback: Callable[[], object] | None = None
        self.tasks: dict[asyncio.Task[Any], None] = {}
        self.deferred_handles: list[_Handle] = []
        self.silent_timer: tuple[float, _Handle] | None = None
        self._flush_time = math.inf
        self.context = contextvars.Context()
        self.context.run(_current_process.set, self)
        self._event_loop = event_loop
        event_loop.processes.append(self)

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> "asyncio.Task[Result]":
        task: asyncio.Task[Result] = self._event_loop.create_task(coroutine, context=self.context.copy())
        return task

    def start_service(self, coroutine: Coroutine[Any, Any, Result]) -> "asyncio.Task[Result]":
        """Start a task whose failure ends the simulation."""
        task = self.start_task(coroutine)
        task.add_done_callback(lambda task: task.cancelled() or task.result(), context=self.context)
        return task

    def schedule_call(self, delay: float, callback: Callable[..., object], *arguments: object) -> None:
        """Call `callback` in this process after `delay` virtual seconds, unless it is killed first."""
        event_loop = self._event_loop
        event_loop.add_timer(event_loop.now + delay, _Handle(callback, arguments, self.context, self))

    def schedule_silent_call(self, delay: float, callback: Callable[[], None], silent_seconds: float) -> Any:
        """Like `call_later`, for a callback that affects no other process or task for `silent_seconds`.

        It runs with its own virtual time, but only just before the process's next callback. A chain of
        such calls thus runs in one batch, while the process's objects are in the CPU cache. A process has
        at most one silent timer.
        """
        now, handle = self._event_loop.now, _Handle(callback, (), self.context, self)
        self.silent_timer = (now + delay / self.timer_rate, handle)
        deadline = now + min(silent_seconds, MAX_SILENT_SECONDS) / self.timer_rate
        if deadline < self._flush_time:
            self._flush_time = deadline - _ROUNDING_MARGIN_SECONDS
            self._event_loop.call_at(self._flush_time, self._end_batch, context=self._event_loop.root.context)
        return handle

    def run_silent_calls(self) -> None:
        """Run the silent calls that are due, each at its own virtual time."""
        event_loop = self._event_loop
        now = event_loop.now
        while self.silent_timer and self.silent_timer[0] <= now:
            (event_loop.now, handle), self.silent_timer = self.silent_timer, None
            if handle.callback is not None:
                self.context.run(handle.callback)
        event_loop.now = now

    def _end_batch(self) -> None:
        """Run the silent calls that are due, and make the next one an ordinary timer."""
        self.run_silent_calls()
        if self.silent_timer:
            self._event_loop.add_timer(*self.silent_timer)
        self.silent_timer, self._flush_time = None, math.inf

    def pause(self) -> None:
        self._end_batch()
        self.pause_count += 1

    def resume(self) -> None:
        self.pause_count = max(0, self.pause_count - 1)
        if not self.pause_count:
            self._event_loop.ready_handles.extend(self.deferred_handles)
            self.deferred_handles.clear()

    def kill(self) -> None:
        """Drop the timers and cancel the tasks. Simulated I/O ignores the tasks while they unwind."""
        self._end_batch()
        self.is_alive, self.pause_count, self.after_callback = False, 0, None
        self.resume()
        for task in self.tasks:
            task.cancel()


class _Handle(msgspec.Struct, eq=False):
    callback: Callable[..., object] | None
    arguments: tuple[Any, ...]
    context: contextvars.Context
    process: Process  # Of `context`.

    def cancel(self) -> None:
        self.callback, self.arguments = None, ()

    def cancelled(self) -> bool:
        return self.callback is None


class _Task(asyncio.Task[Any]):
    """Hashes by creation order, because `TaskGroup` and `wait` iterate over sets of tasks."""

    def __init__(self, index: int, coroutine: Coroutine[Any, Any, Any], **options: Any) -> None:
        self._index = index
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._index


class VirtualEventLoop(asyncio.BaseEventLoop):
    """Time advances to the next timer whenever no callback is ready. There is no I/O.

    It is also the `Clock` of true plant time.
    """

    speed = 1.0
    # Every future calls this. `bool()` is False, and needs no Python frame.
    get_debug = staticmethod(bool)

    def __init__(self) -> None:
        super().__init__()
        self.now = 0.0
        self.ready_handles: deque[_Handle] = deque()
        self.processes: list[Process] = []
        self.root = Process(self, "simulation")
        self._timers: list[tuple[float, int, _Handle]] = []
        self._sequence = itertools.count()
        self.set_debug(False)
        self.create_future = functools.partial(asyncio.Future, loop=self)  # type: ignore[method-assign]

    def time(self) -> float:
        return self.now

    get_time = time

    def call_soon(
        self,
        callback: Callable[[*Arguments], object],
        *args: *Arguments,
        context: contextvars.Context | None = None,
    ) -> Any:
        context = contextvars.copy_context() if context is None else context
        handle = _Handle(callback, args, context, context[_current_process])
        self.ready_handles.append(handle)
        return handle

    def call_at(
        self,
        when: float,
        callback: Callable[[*Arguments], object],
        *args: *Arguments,
        context: contextvars.Context | None = None,
    ) -> Any:
        context = contextvars.copy_context() if context is None else context
        handle = _Handle(callback, args, context, context[_current_process])
        heapq.heappush(self._timers, (when, next(self._sequence), handle))
        return handle

    def call_later(
        self,
        delay: float,
        callback: Callable[[*Arguments], object],
        *args: *Arguments,
        context: contextvars.Context | None = None,
    ) -> Any:
        context = contextvars.copy_context() if context is None else context
        handle = _Handle(callback, args, context, context[_current_process])
        when = self.now + delay / handle.process.timer_rate
        heapq.heappush(self._timers, (when, next(self._sequence), handle))
        return handle

    def add_timer(self, when: float, handle: _Handle) -> None:
        heapq.heappush(self._timers, (when, next(self._sequence), handle))

    def create_task(self, coro: Any, **options: Any) -> Any:
        process = (options.get("context") or contextvars.copy_context())[_current_process]
        task = _Task(next(self._sequence), coro, loop=self, **options)
        process.tasks[task] = None
        task.add_done_callback(process.tasks.pop, context=self.root.context)
        return task

    def run_main(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """Run `coroutine` in the root process, then cancel the remaining tasks."""
        previous_loop = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            main_task = self.root.start_task(coroutine)
            self._run_ready_handles()
            while not main_task.done():
                self._advance_time()
                self._run_ready_handles()
            return main_task.result()
        finally:
            self._cancel_tasks()
            asyncio._set_running_loop(previous_loop)
            self.close()

    def _advance_time(self) -> None:
        while self._timers:
            when, _, handle = heapq.heappop(self._timers)
            if handle.callback is not None and handle.process.is_alive:
                if when > self.now:
                    self.now = when
                self.ready_handles.append(handle)
                return
        raise SimulationError(f"deadlock at {self.now:.3f} s: no timer is pending")

    def _run_ready_handles(self) -> None:
        ready_handles = self.ready_handles
        while ready_handles:
            handle = ready_handles.popleft()
            process = handle.process
            if process.pause_count:
                process.deferred_handles.append(handle)
            elif handle.callback is not None:
                try:
                    if process.silent_timer:
                        process.run_silent_calls()
                    handle.context.run(handle.callback, *handle.arguments)
                except Exception as error:
                    if process.is_alive:
                        cause = error
                        while isinstance(cause, ExceptionGroup):
                            cause = cause.exceptions[0]
                        message = f"process {process.name!r} failed at {self.now:.3f} s: {cause!r}"
                        raise SimulationError(message) from error
                if process.after_callback is not None:
                    process.after_callback()

    def _cancel_tasks(self) -> None:
        # A task that awaits while it unwinds needs another cancellation for each await.
        for _ in range(_MAX_CANCELLATION_COUNT):
            for process in self.processes:
                process.kill()
            self._run_ready_handles()
