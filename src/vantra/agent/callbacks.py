"""The callbacks through which an agent reaches its loop, and the execution of their calls."""

import asyncio
import contextlib
import contextvars
import inspect
import math
import threading
import time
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

# A hung call keeps its thread. Beyond this many, calls are paced instead of refused, since the next one may
# be the one that ends a push. The number of threads then grows with the square root of the outage's duration.
UNPACED_THREAD_COUNT = 64
PACING_SECONDS_PER_THREAD = 0.5

# The loop's id and the call of each `apply` on whose behalf the current code runs.
_current_writes: contextvars.ContextVar[tuple[tuple[str, Call], ...]] = contextvars.ContextVar(
    "current_writes", default=()
)

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def is_inside_apply(loop_id: str) -> bool:
    """Return whether the caller runs on behalf of an unfinished write of the loop's agent or watchdog."""
    return any(writer == loop_id and call.finished_at is None for writer, call in _current_writes.get())


def convert_readings(readings: Readings, keeps_dates: bool = False) -> dict[str, float]:
    """Return the finite readings as floats."""
    try:
        return {
            name: value if keeps_dates and type(value) is DatedReading else float(value)
            for name, value in readings.items()
            if value is not None
            and (value.is_finite if type(value) is DatedReading else math.isfinite(value))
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
    running_calls: set[Future[_Result]] = set()
    last_call: Future[_Result] | None = None
    last_started_at = -math.inf

    def start_thread(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> Awaitable[_Result]:
        nonlocal last_call, last_started_at
        pacing_seconds = (len(running_calls) - UNPACED_THREAD_COUNT) * PACING_SECONDS_PER_THREAD
        if last_call in running_calls and time.monotonic() < last_started_at + pacing_seconds:
            raise WriteRejectedError(f"over {UNPACED_THREAD_COUNT} earlier calls have not returned")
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
                running_calls.discard(future)

        running_calls.add(future)
        last_call, last_started_at = future, time.monotonic()
        context = contextvars.copy_context()
        try:
            threading.Thread(
                target=context.run, args=(run_function,), name="vantra-callback", daemon=True
            ).start()
        except RuntimeError as error:
            if threading.main_thread().is_alive():
                running_calls.discard(future)
                raise WriteRejectedError(f"cannot start a thread for the callback: {error}") from error
            # Python 3.12.0 to 3.12.2 start no thread once the main thread has ended, as during `atexit`.
            context.run(run_function)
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
        self._loop_id = context.configuration.loop.id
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
            result = self._start_write(call) if call.kind is CallKind.APPLY else self._start_callback(call)
        except (Exception, asyncio.CancelledError) as error:
            self._finish_call(call, None, error)
            return
        if isinstance(result, asyncio.Future):
            self._futures[call] = result
            result.add_done_callback(lambda future: self._finish_future(call, future))
        else:
            self._finish_call(call, result, None)

    def _start_write(self, call: Call) -> Any:
        # A timer inherits its context, so finished calls would accumulate.
        writes = [write for write in _current_writes.get() if write[1].finished_at is None]
        token = _current_writes.set((*writes, (self._loop_id, call)))
        try:
            return self._start_callback(call)
        finally:
            _current_writes.reset(token)

    def _start_callback(self, call: Call) -> Any:
        """Return the callback's result, or a future of it."""
        arguments = [self._build_actuation(call)] if call.kind is CallKind.APPLY else call.arguments
        result = self._callbacks[call.kind](*arguments)
        if result is None or type(result) is dict or not inspect.isawaitable(result):
            return result
        return asyncio.ensure_future(result)

    def _build_actuation(self, call: Call) -> Actuation:
        return self._context.resolution.build_argument(call.arguments[0])

    def _finish_future(self, call: Call, future: asyncio.Future[Any]) -> None:
        error: BaseException | None = asyncio.CancelledError()
        with contextlib.suppress(asyncio.CancelledError):
            error = future.exception()
        if self._futures.pop(call, None):
            self._finish_call(call, future.result() if error is None else None, error)

    def _record_sample_times(self, call: Call, readings: Readings) -> None:
        context = self._context
        for name, x in readings.items():
            if type(x) is DatedReading and x.is_finite:
                earliest = call.started_at - max(x.age_seconds, 0.0)
                call.sample_times[name] = earliest, self._clock.get_time() - (x.read_at - x.measured_at)
                call.measured_at = min(call.measured_at, earliest)
                context.record_sample_age(x.age_seconds)
        if call.sample_times and context.configuration.ramp_seconds:
            call.last_write = self._callbacks[CallKind.LOAD_LAST_WRITE]()

    def _finish_call(self, call: Call, result: Any, error: BaseException | None) -> None:
        if error is None:
            try:
                if call.kind is CallKind.READ or call.kind is CallKind.READ_PARAMETERS:
                    call.result = convert_readings(result, keeps_dates=call.kind is CallKind.READ)
                    if call.kind is CallKind.READ_PARAMETERS:
                        self._context.resolution.observe_values(result)
                        self._record_sample_times(call, result)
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
