"""The synchronous interface through which a tuner joins the fleet."""

import atexit
import contextlib
import inspect
import logging
import os
from collections.abc import Callable, Coroutine, Iterator, Mapping, Sequence
from typing import Any, Self, TypeVar

from vantra.agent.async_agent import AsyncAgent
from vantra.agent.callbacks import ApplyCallback, Readings, wrap_blocking_callback
from vantra.agent.loop_thread import LoopEndedError, LoopThread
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
        reports_objective: bool = True,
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
            reports_objective=reports_objective,
            credential=credential,
            ca_file=ca_file,
            state_directory=state_directory,
            clock=clock,
        )
        self._thread: LoopThread | None = None
        self._process_id: int | None = None  # Of `_thread`. A forked child inherits no threads.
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
        self._thread = LoopThread(f"vantra-{self.loop_id}", self.async_agent.close)
        self._process_id = os.getpid()
        atexit.register(self.close)
        install_signal_handlers()
        try:
            self._run_coroutine(self.async_agent.start)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """End any push and hold, report them if a coordinator is reachable, and release the lock.

        A `KeyboardInterrupt` or `SystemExit` is raised only afterwards, so that it leaves no push in force.
        """
        if self._thread is None or self._process_id != os.getpid():
            return
        interruption: BaseException | None = None
        while not self._thread.has_ended:
            try:
                self._thread.stop()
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
        trial = self._run_coroutine(self._begin_trial, self.async_agent.end_trial)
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
        if self._thread:
            self._thread.post_call(self.async_agent.abort_experiment)

    async def _begin_trial(self) -> Trial:
        trial = await self.async_agent.begin_trial()
        if self._thread and self._thread.is_stopping:
            self.async_agent.end_trial(trial)
            raise LoopEndedError
        return trial

    def _run_coroutine(
        self,
        create_coroutine: Callable[[], Coroutine[Any, Any, _Result]],
        discard_result: Callable[[_Result], None] | None = None,
    ) -> _Result:
        with contextlib.suppress(LoopEndedError):
            if self._thread:
                return self._thread.run_coroutine(create_coroutine, discard_result)
        raise RuntimeError(f"the agent of loop {self.loop_id!r} is not running")

    def _call_agent(self, function: Callable[[], None]) -> None:
        with contextlib.suppress(LoopEndedError):
            if self._thread:
                return self._thread.run_function(function)
        function()  # As in the watchdog's process, which calls `apply` too.
