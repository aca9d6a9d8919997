"""The callbacks through which an agent reaches its loop, and the execution of their calls."""

import asyncio
import contextlib
import inspect
import math
import threading
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import Future
from typing import Any, ParamSpec, TypeVar

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.reading import DatedReading
from vantra.clock import Clock

Readings = Mapping[str, float | None]
ApplyCallback = Callable[[Actuation], object]
ReadCallback = Callable[[], Readings | Awaitable[Readings]]
VetoCallback = Callable[[], bool | Awaitable[bool]]
ControllerCallback = Callable[[], object]

MAX_THREADS_PER_CALLBACK = 8

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def convert_readings(readings: Readings, keeps_dates: bool = False) -> dict[str, float]:
    """Return the finite readings as floats."""
    try:
        return {
            name: value if keeps_dates and type(value) is DatedReading else float(value)
            for name, value in readings.items()
            if value is not None and math.isfinite(value)
        }
    except (AttributeError, TypeError, OverflowError):
        raise TypeError(f"expected a mapping from names to numbers or None, got {readings!r}") from None


def collect_callbacks(**callbacks: Callable[..., Any] | None) -> dict[CallKind, Callable[..., Any]]:
    """Validate the callbacks that are set, and index them by kind."""
    for name, callback in callbacks.items():
        if callback is not None and not callable(callback):
            raise TypeError(f"{name} must be callable, got {callback!r}")
    return {CallKind(name): callback for name, callback in callbacks.items() if callback is not None}


def wrap_blocking_callback(
    function: Callable[_Parameters, _Result],
) -> Callable[_Parameters, Awaitable[_Result]]:
    """Return a callback that runs `function` in a daemon thread, so a hung call blocks no exit."""
    semaphore = threading.Semaphore(MAX_THREADS_PER_CALLBACK)

    def start_thread(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> Awaitable[_Result]:
        if not semaphore.acquire(blocking=False):
            raise WriteRejectedError(f"{MAX_THREADS_PER_CALLBACK} earlier calls have not returned")
        future: Future[_Result] = Future()
        future.set_running_or_notify_cancel()

        def run_function() -> None:
            try:
                result = function(*arguments, **keywords)
                if inspect.iscoroutine(result):
                    result.close()
                    raise WriteRejectedError("the callback returned a coroutine; use vantra.AsyncAgent")
                future.set_result(result)
            except BaseException as error:
                future.set_exception(error)
            finally:
                semaphore.release()

        threading.Thread(target=run_function, name="vantra-callback", daemon=True).start()
        return asyncio.wrap_future(future)

    return start_thread


class CallExecutor:
    """Executes the calls that a state machine requests. A plain function finishes inline."""

    def __init__(
        self,
        context: Context,
        callbacks: Mapping[CallKind, Callable[..., Any]],
        clock: Clock,
        on_finished: Callable[[Call], None],
    ) -> None:
        self._context = context
        self._callbacks = callbacks
        self._clock = clock
        self._on_finished = on_finished
        self._futures: dict[Call, asyncio.Future[Any]] = {}
        self._is_closed = False

    def execute_calls(self) -> None:
        context = self._context
        while context.abandoned_calls:
            if future := self._futures.pop(context.abandoned_calls.pop(), None):
                future.cancel()
        while context.calls and not self._is_closed:
            self._execute_call(context.calls.pop(0))

    def close(self) -> None:
        self._is_closed = True
        while self._futures:
            self._futures.popitem()[1].cancel()

    def _execute_call(self, call: Call) -> None:
        try:
            arguments = [self._build_actuation(call)] if call.kind is CallKind.APPLY else call.arguments
            result = self._callbacks[call.kind](*arguments)
        except Exception as error:
            self._finish_call(call, None, error)
            return
        if result is None or type(result) is dict or not inspect.isawaitable(result):
            self._finish_call(call, result, None)
            return
        future = self._futures[call] = asyncio.ensure_future(result)
        future.add_done_callback(lambda _: self._finish_future(call, future))

    def _build_actuation(self, call: Call) -> Actuation:
        configuration = self._context.configuration
        return self._context.resolution.build_argument(configuration.loop, call.arguments[0])

    def _finish_future(self, call: Call, future: asyncio.Future[Any]) -> None:
        error: BaseException | None = asyncio.CancelledError()
        with contextlib.suppress(asyncio.CancelledError):
            error = future.exception()
        if self._futures.pop(call, None):
            self._finish_call(call, future.result() if error is None else None, error)

    def _finish_call(self, call: Call, result: Any, error: BaseException | None) -> None:
        if error is None:
            try:
                if call.kind is CallKind.READ or call.kind is CallKind.READ_PARAMETERS:
                    call.result = convert_readings(result, keeps_dates=call.kind is CallKind.READ)
                    if call.kind is CallKind.READ_PARAMETERS:
                        self._context.resolution.observe_values(result)
                elif call.kind is CallKind.APPLY and not self._context.has_readback:
                    self._context.resolution.observe_values(self._build_actuation(call))
                elif call.kind is CallKind.CAN_PARTICIPATE:
                    call.result = bool(result)
            except Exception as conversion_error:
                error = conversion_error
        if error is not None:
            call.error = error
            if call.kind is CallKind.APPLY:
                self._context.resolution.observe_failure(self._context.configuration.loop, call.arguments[0])
            self._context.warnings.append(f"{call.kind} raised {type(error).__name__}: {error}")
        call.finished_at = self._clock.get_time()
        self._on_finished(call)
