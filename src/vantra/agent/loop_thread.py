"""An event loop in its own thread, which other threads call without holding a lock.

A signal handler may interrupt a caller anywhere and then wait for this thread, so the thread must never
wait for a caller. Results therefore go through `queue.SimpleQueue`, whose `put` does not block.
"""

import asyncio
import contextlib
import queue
import threading
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

_Result = TypeVar("_Result")
# Each entry returns a result or raises its error. None means that the event loop has ended.
_Replies = queue.SimpleQueue[Callable[[], Any] | None]


class LoopEndedError(RuntimeError):
    """The event loop has not run the call to its end."""


class LoopThread:
    def __init__(self, name: str, close: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """`close` runs after `stop`, while the event loop still accepts calls."""
        self.is_stopping = False
        self.has_ended = False
        self._event_loop = asyncio.new_event_loop()
        self._waiters: set[_Replies] = set()
        threading.Thread(target=self._run_event_loop, args=(close,), name=name, daemon=True).start()

    def post_call(self, function: Callable[[], object]) -> None:
        """Run `function` in the event loop soon, unless that has ended."""
        with contextlib.suppress(RuntimeError):
            self._event_loop.call_soon_threadsafe(function)

    def run_function(self, function: Callable[[], _Result]) -> _Result:
        """Raises `LoopEndedError` if `function` was not called."""

        async def call_function() -> _Result:
            return function()

        return self.run_coroutine(call_function)

    def run_coroutine(
        self,
        create_coroutine: Callable[[], Coroutine[Any, Any, _Result]],
        discard_result: Callable[[_Result], None] | None = None,
    ) -> _Result:
        """`discard_result` runs in the event loop if an interruption keeps the result from the caller."""
        tasks: list[asyncio.Task[_Result]] = []

        def start_task() -> None:
            tasks.append(asyncio.create_task(create_coroutine()))
            tasks[0].add_done_callback(lambda task: replies.put(None if task.cancelled() else task.result))

        def discard_task(task: asyncio.Task[_Result]) -> None:
            if discard_result and not task.cancelled() and task.exception() is None:
                discard_result(task.result())

        try:
            with self._register_waiter() as replies:
                self.post_call(start_task)
                reply = replies.get()
        except BaseException:
            self.post_call(lambda: tasks[0].add_done_callback(discard_task) if tasks else None)
            raise
        if reply is None:
            raise LoopEndedError
        result: _Result = reply()
        return result

    def stop(self) -> None:
        """Return once the event loop has ended."""
        with self._register_waiter() as replies:
            self.post_call(self._stop_event_loop)
            replies.get()

    @contextlib.contextmanager
    def _register_waiter(self) -> Iterator[_Replies]:
        replies: _Replies = queue.SimpleQueue()
        self._waiters.add(replies)
        try:
            if self.has_ended:
                replies.put(None)
            yield replies
        finally:
            self._waiters.discard(replies)

    def _stop_event_loop(self) -> None:
        if not self.is_stopping:
            self.is_stopping = True
            self._event_loop.stop()

    def _run_event_loop(self, close: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            with asyncio.Runner(loop_factory=lambda: self._event_loop) as runner:
                self._event_loop.run_forever()
                runner.run(close())
        finally:
            self.has_ended = True
            for replies in self._waiters.copy():
                replies.put(None)
