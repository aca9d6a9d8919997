"""The synchronous interface through which a tuner joins the fleet."""

import asyncio
import atexit
import contextlib
import inspect
import logging
import os
import threading
from collections.abc import Callable, Coroutine, Iterator, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, Self, TypeVar

from vantra.agent.async_agent import AsyncAgent
from vantra.agent.callbacks import ApplyCallback, Readings, wrap_blocking_callback
from vantra.agent.signals import install_signal_handlers
from vantra.agent.trial import Trial
from vantra.clock import Clock
from vantra.fleet.model import Loop

logger = logging.getLogger("vantra.agent")

_Result = TypeVar("_Result")


def _wrap_callback(name: str, callback: Any) -> Any:
    if inspect.iscoroutinefunction(callback):
        raise TypeError(f"{name} is the coroutine function {callback!r}; use vantra.AsyncAgent")
    return wrap_blocking_callback(callback) if callable(callback) else callback


class Agent:
    """One loop's agent. Use it as a context manager. Its methods are thread-safe.

    The arguments are those of `AsyncAgent`. The agent runs in its own thread, and each callback
    in another, so callbacks may block and may run concurrently with each other and with the tuner.
    """

    def __init__(
        self,
        loop_id: str,
        endpoints: str | Sequence[str] = (),
        *,
        apply: ApplyCallback | None = None,
        read: Callable[[], Readings],
        read_parameters: Callable[[], Readings] | None = None,
        can_participate: Callable[[], bool] | None = None,
        pause_controller: Callable[[], object] | None = None,
        resume_controller: Callable[[], object] | None = None,
        steps: Mapping[str, float] | None = None,
        limits: Mapping[str, tuple[float, float]] | None = None,
        max_hold_seconds: float | None = None,
        max_apply_seconds: float | None = None,
        reports_trials: bool = True,
        credential: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        state_directory: str | os.PathLike[str] | None = None,
        clock: Clock | None = None,
    ) -> None:
        self.loop_id = loop_id
        self.async_agent = AsyncAgent(
            loop_id,
            endpoints,
            apply=_wrap_callback("apply", apply),
            read=_wrap_callback("read", read),
            read_parameters=_wrap_callback("read_parameters", read_parameters),
            can_participate=_wrap_callback("can_participate", can_participate),
            pause_controller=_wrap_callback("pause_controller", pause_controller),
            resume_controller=_wrap_callback("resume_controller", resume_controller),
            steps=steps,
            limits=limits,
            max_hold_seconds=max_hold_seconds,
            max_apply_seconds=max_apply_seconds,
            reports_trials=reports_trials,
            credential=credential,
            ca_file=ca_file,
            state_directory=state_directory,
            clock=clock,
        )
        self._event_loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None
        self._process_id: int | None = None  # Of `_thread`. A forked child inherits no threads.
        self._is_closing = False
        self._has_closed = threading.Event()
        self._lock = threading.RLock()  # Orders submissions to the event loop against its shutdown.
        install_signal_handlers()  # `start` may be called in another thread, where that is impossible.

    @property
    def is_held(self) -> bool:
        """Whether a new trial would wait."""
        return self.async_agent.is_held

    @property
    def is_connected(self) -> bool:
        return self.async_agent.is_connected

    @property
    def loop_configuration(self) -> Loop | None:
        """The loop's entry in the fleet, or None if the agent has never received it."""
        return self.async_agent.loop_configuration

    @property
    def recommended_ranges(self) -> dict[str, tuple[float, float]]:
        """See `AsyncAgent.recommended_ranges`."""
        return self.async_agent.recommended_ranges

    def narrow_range(self, parameter: str, minimum: float, maximum: float) -> tuple[float, float]:
        """See `AsyncAgent.narrow_range`."""
        return self.async_agent.narrow_range(parameter, minimum, maximum)

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start(self) -> None:
        """See `AsyncAgent.start`."""
        if self._thread is not None:
            raise RuntimeError(f"the agent of loop {self.loop_id!r} was already started")
        self._event_loop = asyncio.new_event_loop()
        self._thread = threading.Thread(
            target=self._run_event_loop, args=(self._event_loop,), name=f"vantra-{self.loop_id}", daemon=True
        )
        self._thread.start()
        self._process_id = os.getpid()
        atexit.register(self.close)
        install_signal_handlers()
        try:
            self._submit_coroutine(self.async_agent.start()).result()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """End any push and hold, report them if a coordinator is reachable, and release the lock.

        A `KeyboardInterrupt` or `SystemExit` is raised only afterwards, so that it leaves no push in force.
        """
        if self._process_id != os.getpid():
            return
        interruption: BaseException | None = None
        while not self._has_closed.is_set():
            try:
                with self._lock:
                    if self._event_loop:
                        self._event_loop.call_soon_threadsafe(self._stop_event_loop)
                self._has_closed.wait()  # An interrupted `Thread.join` takes its thread for ended.
            except (KeyboardInterrupt, SystemExit) as error:
                interruption = error
                logger.warning("loop %s: the agent is ending its hold, and exits afterwards", self.loop_id)
        atexit.unregister(self.close)
        if interruption:
            raise interruption

    @contextlib.contextmanager
    def trial(self) -> Iterator[Trial]:
        """Return the context of one trial. Entering it waits out a hold, never the network.

        The tuner may change parameters only inside a trial.
        """
        future = self._submit_coroutine(self._begin_trial())
        try:
            trial = future.result()
        except BaseException:  # For example KeyboardInterrupt; the trial may still begin.
            future.add_done_callback(self._discard_trial)
            raise
        try:
            yield trial
        finally:
            self._call_agent(lambda: self.async_agent.end_trial(trial))

    def record_parameters(self, values: Mapping[str, float]) -> None:
        """See `AsyncAgent.record_parameters`."""
        self._call_agent(lambda: self.async_agent.record_parameters(values))

    def announce_parameters(self, values: Mapping[str, float]) -> None:
        """See `AsyncAgent.announce_parameters`."""
        self._call_agent(lambda: self.async_agent.announce_parameters(values))

    def set_hold_parameters(self, values: Mapping[str, float] | None) -> None:
        """See `AsyncAgent.set_hold_parameters`."""
        self._call_agent(lambda: self.async_agent.set_hold_parameters(values))

    def abort_experiment(self) -> None:
        """Start to end the current push and hold, if any, and to restore the pre-hold parameters."""
        with self._lock:
            if self._event_loop:
                self._event_loop.call_soon_threadsafe(self.async_agent.abort_experiment)

    def _run_event_loop(self, event_loop: asyncio.AbstractEventLoop) -> None:
        try:
            with asyncio.Runner(loop_factory=lambda: event_loop) as runner:
                try:
                    event_loop.run_forever()
                    runner.run(self.async_agent.close())  # Its writes may call `record_parameters`.
                finally:
                    with self._lock:
                        self._event_loop = None
                    runner.run(asyncio.sleep(0))  # Completes the calls that are already submitted.
        finally:
            self._has_closed.set()

    def _stop_event_loop(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            asyncio.get_running_loop().stop()

    async def _begin_trial(self) -> Trial:
        trial = await self.async_agent.begin_trial()
        if self._is_closing:
            self.async_agent.end_trial(trial)
            raise RuntimeError(f"the agent of loop {self.loop_id!r} is not running")
        return trial

    def _discard_trial(self, future: Future[Trial]) -> None:
        with self._lock:
            if self._event_loop and not future.cancelled() and future.exception() is None:
                self._event_loop.call_soon_threadsafe(self.async_agent.end_trial, future.result())

    def _submit_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> Future[_Result]:
        with self._lock:
            if self._event_loop is None:
                coroutine.close()
                raise RuntimeError(f"the agent of loop {self.loop_id!r} is not running")
            return asyncio.run_coroutine_threadsafe(coroutine, self._event_loop)

    def _call_agent(self, function: Callable[[], None]) -> None:
        async def call_function() -> None:
            function()

        with self._lock:
            if self._event_loop is None:  # As in the watchdog's process, which calls `apply` too.
                function()
                return
            future = self._submit_coroutine(call_function())
        future.result()
