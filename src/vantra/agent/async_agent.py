"""The asyncio interface through which a tuner joins the fleet."""

import asyncio
import contextlib
import math
import os
import random
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import NamedTuple, Self

from msgspec.structs import replace

from vantra.agent.callbacks import (
    ApplyCallback,
    ControllerCallback,
    ReadCallback,
    VetoCallback,
    collect_callbacks,
    convert_readings,
    is_inside_apply,
)
from vantra.agent.check import CheckResult, check_wiring
from vantra.agent.context import CallKind
from vantra.agent.driver import Driver
from vantra.agent.endpoints import create_ssl_context, load_credential, parse_endpoints
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.limits import OwnerLimits, Values
from vantra.agent.local_duplicates import OfflineFlag
from vantra.agent.machine import AgentMachine
from vantra.agent.marker import MarkerStorage
from vantra.agent.session import SessionRunner
from vantra.agent.signals import defer_interrupt, register_agent, unregister_agent
from vantra.agent.transport import Connector
from vantra.agent.trial import Trial
from vantra.agent.watchdog import Watchdog
from vantra.agent.websocket import WebSocketConnector
from vantra.clock import Clock, MonotonicClock, sleep_for
from vantra.fleet.model import Loop
from vantra.protocol.records import VoidReason

# Event-loop seconds.
FIRST_CONFIGURATION_TIMEOUT_SECONDS = 2.0
FLUSH_TIMEOUT_SECONDS = 2.0

OFFLINE_POLL_SECONDS = 0.5  # Until the duration of a trial is known.


class RangeRequest(NamedTuple):
    """The arguments and the result of a call of `narrow_range`."""

    full_range: tuple[float, float]
    narrowed_range: tuple[float, float]


def convert_parameters(values: Mapping[str, float]) -> Values:
    converted = convert_readings(values)
    for name in values:
        if name not in converted:
            raise ValueError(f"values[{name!r}] must be a finite number, got {values[name]!r}")
    return converted


class AsyncAgent:
    """One loop's agent. Use it as an asynchronous context manager, on one event loop.

    A callback may return an awaitable. One that does not must not block.

    Args:
        loop_id: The loop's `id` in the fleet.
        endpoints: The coordinators' base URLs. Default: `VANTRA_ENDPOINTS`.
        apply: Writes an `Actuation` and returns once it is in force. None for a monitor-only loop.
        read: Returns each channel's current value by id; None or NaN if it is missing or stale.
        read_parameters: Returns the values in force at the actuator. Required for slew limits.
        can_participate: Called before a hold and once a trial during it. False refuses or ends it.
        pause_controller, resume_controller: Stop and restart another writer of the parameters around
            each hold. Both must be idempotent.
        steps: The resolution of each parameter that has one; 1 for an integer.
        limits: `(minimum, maximum)` by parameter. If set, the agent applies nothing outside them.
        max_hold_seconds: A local cap on one hold. The lower of this and the fleet's applies.
        max_apply_seconds: The time after which a write that failed can no longer take effect.
        reports_trials: False keeps the parameters of trials private. The loop is then held more often.
        reports_objective: False never calls `read` in a trial for `vantra costs`, which then lacks the loop.
        credential: The loop's credential. Default: `VANTRA_CREDENTIAL` or `VANTRA_CREDENTIAL_FILE`.
        ca_file: The cluster's CA certificate. Default: `VANTRA_CA_FILE`, else the system's.
        state_directory: Holds the durable marker and the lock. Default: `VANTRA_STATE_DIRECTORY`,
            else `$XDG_STATE_HOME/vantra/agents`.
        clock, connector, marker_storage, rng: Replace the operating system's, for simulations.
    """

    def __init__(
        self,
        loop_id: str,
        endpoints: str | Sequence[str] = (),
        *,
        apply: ApplyCallback | None = None,
        read: ReadCallback,
        read_parameters: ReadCallback | None = None,
        can_participate: VetoCallback | None = None,
        pause_controller: ControllerCallback | None = None,
        resume_controller: ControllerCallback | None = None,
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
        connector: Connector | None = None,
        marker_storage: MarkerStorage | None = None,
        rng: random.Random | None = None,
    ) -> None:
        if not isinstance(loop_id, str) or not loop_id:
            raise ValueError(f"loop_id must be a non-empty string, got {loop_id!r}")
        if not callable(read):
            raise TypeError(f"read must be callable, got {read!r}")
        if (pause_controller is None) != (resume_controller is None):
            raise ValueError("pause_controller and resume_controller must be set together")
        self.loop_id = loop_id = str(loop_id)
        self._clock = clock or MonotonicClock()
        self._rng = rng or random.SystemRandom()
        self._storage = marker_storage or FileMarkerStorage(loop_id, state_directory)
        self._callbacks = collect_callbacks(
            apply=apply,
            read=read,
            read_parameters=read_parameters,
            can_participate=can_participate,
            pause_controller=pause_controller,
            resume_controller=resume_controller,
            save_marker=self._storage.save_marker,
            flag_marker=self._storage.flag_marker,
            save_last_write=self._storage.save_last_write,
            load_last_write=self._storage.load_last_write,
        )
        self.owner_limits = OwnerLimits(
            None if limits is None else dict(limits), max_hold_seconds, max_apply_seconds, dict(steps or {})
        )
        self._offline_flag: OfflineFlag | None = None
        if connector is None:
            urls, credential = parse_endpoints(endpoints), load_credential(credential)
            ssl_context = create_ssl_context(ca_file)
            connector = WebSocketConnector(urls, credential, ssl_context)
            certificates = ssl_context.get_ca_certs(binary_form=True) if ssl_context else []
            self._offline_flag = OfflineFlag(loop_id, b"".join(certificates) or credential.encode())
        self._connector = connector
        incarnation = f"{self._rng.getrandbits(64):016x}"
        self._machine = AgentMachine(
            loop_id, incarnation, self.owner_limits, frozenset(self._callbacks), self._clock.speed
        )
        self._machine.reports_trials = bool(reports_trials)
        self._machine.ordinary_readings.is_enabled = bool(reports_objective)
        self.range_requests: dict[str, RangeRequest] = {}  # The last of each parameter.
        self.validate_write: Callable[[Values], None] | None = None  # For `check_wiring`; set by the sidecar.
        self._driver: Driver | None = None
        self._session_task: asyncio.Task[None] | None = None
        self._duplicate_task: asyncio.Task[None] | None = None
        self._flush_deadline: float | None = None  # Event-loop time.
        self._is_closing = False

    @property
    def is_held(self) -> bool:
        """Whether a new trial would wait for the end of a hold."""
        return self._machine.blocks_trials

    @property
    def is_connected(self) -> bool:
        """Whether the agent has a session, and has received any `recommended_ranges` through it."""
        return self._machine.is_connected and self._clock.get_time() >= self._machine.ranges_awaited_until

    @property
    def loop_configuration(self) -> Loop | None:
        """The loop's entry in the fleet, or None if the agent has never received it."""
        return self._machine.context.configuration.loop if self._machine.is_configured else None

    @property
    def recommended_ranges(self) -> dict[str, tuple[float, float]]:
        """The `(minimum, maximum)` of each parameter that a diagnosis narrows. The agent enforces none."""
        return dict(self._machine.recommendation.ranges)

    def narrow_range(self, parameter: str, minimum: float, maximum: float) -> tuple[float, float]:
        """Return `minimum` and `maximum`, each clamped to the recommended range of `parameter`, if any.

        That range is rounded inward to the parameter's step. Without one it is rounded to integers if
        `minimum`, `maximum` and all values that the agent has seen of the parameter have the type `int`.
        """
        narrowed = minimum, maximum
        if bounds := self._machine.recommendation.ranges.get(parameter):
            context = self._machine.context
            loop, resolution = context.configuration.loop, context.resolution
            lower, upper = (resolution.round_values(loop, {parameter: x}, {})[parameter] for x in bounds)
            step = resolution.get_step(parameter)
            if isinstance(minimum, int) and isinstance(maximum, int):
                is_integer = step % 1 == 0 if step else resolution.has_only_int_values(parameter)
                if is_integer and math.ceil(lower) <= upper:
                    lower, upper = math.ceil(lower), math.floor(upper)
            narrowed = min(max(minimum, lower), upper), max(min(maximum, upper), lower)
        self.range_requests[parameter] = RangeRequest((minimum, maximum), narrowed)
        return narrowed

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def start(self) -> None:
        """Take the loop's lock, end any push of an earlier process and connect in the background.

        Raises:
            AgentRunningError: Another agent of this loop uses the same `state_directory`.
        """
        if self._driver is not None:
            raise RuntimeError(f"the agent of loop {self.loop_id!r} was already started")
        machine = self._machine
        self._storage.acquire_lock()
        driver = self._driver = self._create_driver()
        try:
            machine.context.now = self._clock.get_time()
            if isinstance(self._storage, FileMarkerStorage):  # A simulated agent leaves signals alone.
                register_agent(self._start_close)
            marker = self._storage.load_marker()
            if marker and marker.hold and self._storage.is_restored(marker):
                # Someone else may have written since. A node repeats its request for a missing release.
                machine.tuner.values = machine.tuner.values or marker.hold.restore_values
                marker = replace(marker, hold=None, push=None)
            machine.start(marker, self._storage.identify_lock())
            self._start_sessions()
            if self._offline_flag:
                self._duplicate_task = asyncio.create_task(self._monitor_duplicates(self._offline_flag))
            driver.advance_machine()
            # Without a marker, another process may hold the loop. The service voids that before a trial.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FIRST_CONFIGURATION_TIMEOUT_SECONDS):
                    await driver.wait_until(
                        lambda: machine.is_configured and machine.ranges_awaited_until == -math.inf
                    )
        except BaseException:
            self.terminate()
            raise

    async def close(self) -> None:
        """End any push and hold, report them if a coordinator is reachable, and release the lock.

        A cancellation or `KeyboardInterrupt` takes effect only afterwards, and so leaves no push in force.
        """
        self._is_closing = True
        cancellation: asyncio.CancelledError | None = None
        try:
            with contextlib.ExitStack() as deferrals:
                while self._driver and not self._driver.is_stopped:
                    # `asyncio.run` reinstalls the default handler before it cancels all tasks.
                    deferrals.enter_context(defer_interrupt())
                    try:
                        await self._finish_work(self._driver)
                        break
                    except asyncio.CancelledError as error:
                        cancellation = error
        finally:
            self.terminate()
            if self._session_task:
                await asyncio.wait([self._session_task])
            await self._connector.close()
        if cancellation:
            raise cancellation

    def terminate(self) -> None:
        """Stop at once, as in a crash: write nothing, report nothing and release the lock."""
        if self._driver and not self._driver.is_stopped:
            self._driver.stop()
            self._machine.handle_disconnect()
            self._storage.release_lock()
            unregister_agent(self._start_close)
            if self._session_task:
                self._session_task.cancel()
            if self._duplicate_task and self._offline_flag:
                self._duplicate_task.cancel()
                self._offline_flag.set_flag(False)

    def trial(self) -> contextlib.AbstractAsyncContextManager[Trial]:
        """Return the context of one trial. Entering it waits for a hold or a train's cell, never the network.

        The tuner may change parameters only inside a trial.
        """
        return _TrialContext(self)

    async def begin_trial(self) -> Trial:
        """Like entering `trial()`. The caller must pass the result to `end_trial`, once."""
        machine, alignment = self._machine, self._machine.alignment
        earlier_wait_seconds = alignment.total_wait_seconds
        if self._driver and (machine.blocks_trials or alignment.has_rounds):
            await self._wait_for_trial(self._driver)
        if self._driver is None or self._driver.is_stopped:
            raise RuntimeError(f"the agent of loop {self.loop_id!r} is not running")
        machine.tuner.running_trial_count += 1
        machine.tuner.trial_started_at = now = self._clock.get_time()
        if machine.tuner.running_trial_count == 1:
            alignment.record_trial_start(now)
        if now < machine.tuner.first_trial_started_at:
            machine.tuner.first_trial_started_at = now
        return Trial(machine, self._clock, now, alignment.total_wait_seconds - earlier_wait_seconds)

    async def _wait_for_trial(self, driver: Driver) -> None:
        machine, alignment = self._machine, self._machine.alignment

        def must_wait() -> bool:
            now = self._clock.get_time()
            return not driver.is_stopped and (machine.blocks_trials or alignment.find_write_time(now) > now)

        if not machine.blocks_trials:
            alignment.hold_deadline = math.inf  # The tuner was free after its last hold.
        alignment.start_wait()
        try:
            while must_wait():  # A slow event loop can miss the interval in which a trial may start.
                if alignment.has_rounds:
                    alignment.is_waiting = True
                    self._advance_machine()
                await driver.wait_until(lambda: not (machine.blocks_trials or alignment.is_waiting))
        finally:
            alignment.end_wait(self._clock.get_time())

    def end_trial(self, trial: Trial) -> None:
        trial.freeze_result()
        machine = self._machine
        machine.tuner.running_trial_count -= 1
        if not machine.tuner.running_trial_count:
            machine.alignment.record_trial_end(self._clock.get_time())
        if machine.actuator.move:
            machine.tuner.trial_ended_at = self._clock.get_time()
        if machine.blocks_trials or (machine.recovery.is_state_unknown and machine.tuner.values):
            self._advance_machine()
        self._report_latency_change()

    def record_parameters(self, values: Mapping[str, float]) -> None:
        """Report values that the tuner has just applied. Optional with `read_parameters`.

        The agent restores them after a hold, and the service subtracts their effect on the neighbors.
        """
        machine, tuner = self._machine, self._machine.tuner
        if is_inside_apply(self.loop_id) or (machine.actuator.move and not tuner.running_trial_count):
            return  # A call from within `apply`: a push must never become the values to restore.
        machine.alignment.record_trial_write(self._record_values(values))
        self._report_latency_change()

    def _record_values(self, values: Mapping[str, float]) -> float:
        """Return the current time."""
        machine, converted, now = self._machine, convert_parameters(values), self._clock.get_time()
        machine.tuner.record_values(converted, now)
        machine.context.resolution.observe_values(values)
        machine.trial_reporter.history.append_trial(now, converted)
        return now

    def record_unresolved_write(self) -> None:
        """Report that a trial's write has failed and may still take effect. A hold waits for that."""
        machine, now = self._machine, self._clock.get_time()
        machine.tuner.unresolved_until = now + machine.context.configuration.assumed_apply_seconds
        machine.trial_reporter.history.append_unknown_entry(now)
        machine.alignment.record_trial_write(now)

    def announce_parameters(self, values: Mapping[str, float]) -> None:
        """Report values that the tuner has chosen, for a wrapper that cannot see what it applies.

        The agent never writes them, and prefers `read_parameters` and `record_parameters`.
        """
        machine, converted = self._machine, convert_parameters(values)
        machine.context.resolution.observe_values({n: v for n, v in values.items() if isinstance(v, int)})
        if not machine.context.has_readback and machine.tuner.values is None:
            machine.trial_reporter.history.append_trial(self._clock.get_time(), converted)

    def set_hold_parameters(self, values: Mapping[str, float] | None) -> None:
        """Hold at `values`, such as the best known ones, in later holds without a push. None resets them."""
        converted = None if values is None else convert_parameters(values)
        loop = self.loop_configuration
        for name in converted or ():
            if loop and name not in loop.parameters:
                raise ValueError(
                    f"values has {name!r}, but the loop's parameters are {list(loop.parameters)}"
                )
        if violation := self.owner_limits.find_violation(converted or {}):
            raise ValueError(violation)
        self._machine.tuner.hold_values = converted

    def abort_experiment(self) -> None:
        """Start to end the current push and hold, if any, and to restore the pre-hold parameters."""
        self._machine.context.now = self._clock.get_time()
        self._machine.end_current_hold(VoidReason.OWNER_VETO)
        self._advance_machine()

    async def check_wiring(self) -> list[CheckResult]:
        """Test the connection, the configuration and each callback except `apply`. Needs no `start`."""
        return await check_wiring(
            self.loop_id,
            self._callbacks,
            self.owner_limits,
            self._storage,
            self._connector,
            self.validate_write,
        )

    def create_watchdog(self) -> Watchdog:
        """Return a watchdog with this agent's arguments, for a process that does not start the agent."""
        if CallKind.APPLY not in self._callbacks:
            raise ValueError(f"the watchdog of loop {self.loop_id!r} needs apply, which is not set")
        return Watchdog(
            self.loop_id,
            apply=self._callbacks[CallKind.APPLY],
            read_parameters=self._callbacks.get(CallKind.READ_PARAMETERS),
            resume_controller=self._callbacks.get(CallKind.RESUME_CONTROLLER),
            marker_storage=self._storage,
            clock=self._clock,
            owner_limits=self.owner_limits,
            connector=self._connector,
        )

    def _start_sessions(self) -> None:
        driver = self._driver
        if driver and not driver.is_stopped and (self._session_task is None or self._session_task.done()):
            sessions = SessionRunner(self._machine, driver, self._connector, self._clock, self._rng)
            self._session_task = asyncio.create_task(sessions.run_sessions())
            self._session_task.add_done_callback(self._handle_session_end)

    async def _monitor_duplicates(self, flag: OfflineFlag) -> None:
        """Neither the service nor a loop without `read_parameters` would notice such a process's writes."""
        machine, context = self._machine, self._machine.context
        while True:
            flag.set_flag(not machine.is_connected and machine.tuner.trial_started_at > -math.inf)
            can_miss_writer = machine.holds and context.can_apply and not context.has_readback
            if can_miss_writer and machine.holds[0].blocks_trials and flag.is_set_elsewhere():
                context.now = self._clock.get_time()
                context.warnings.append(
                    "ended a hold: another process of this loop runs trials on this machine"
                )
                machine.end_current_hold(VoidReason.ACTUATOR_ERROR)
                self._advance_machine()
            seconds = context.configuration.trial_seconds if machine.is_configured else OFFLINE_POLL_SECONDS
            await sleep_for(self._clock, seconds)

    def _handle_session_end(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.result()  # An unexpected error goes to the event loop's exception handler.
        elif self._is_closing:  # `asyncio.run` cancels all tasks at its end, but the release needs a session.
            self._start_sessions()

    async def _finish_work(self, driver: Driver) -> None:
        machine = self._machine
        machine.context.now = self._clock.get_time()
        machine.recovery.closed_at = min(machine.recovery.closed_at, machine.context.now)
        machine.close()
        self._start_sessions()
        driver.advance_machine()
        await driver.wait_until(
            lambda: (
                not (
                    machine.blocks_trials or machine.recovery.blocks_close or machine.controller.blocks_close
                )
            )
        )
        self._flush_deadline = self._flush_deadline or driver.event_loop.time() + FLUSH_TIMEOUT_SECONDS
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._flush_deadline):
                await driver.wait_until(lambda: machine.is_flushed)

    def _start_close(self) -> tuple[Future[None], float]:
        assert self._driver is not None
        hold_seconds = self._machine.context.configuration.max_hold_seconds / self._clock.speed
        timeout = 2 * FLUSH_TIMEOUT_SECONDS + (0 if self._machine.is_idle else hold_seconds)
        return asyncio.run_coroutine_threadsafe(self.close(), self._driver.event_loop), timeout

    def _create_driver(self) -> Driver:
        return Driver(self._machine, self._callbacks, self._clock)

    def _report_latency_change(self) -> None:
        alignment = self._machine.alignment
        if alignment.has_new_latency:
            alignment.has_new_latency = False
            if self._machine.can_align != self._machine.reported_can_align:
                self._advance_machine()

    def _advance_machine(self) -> None:
        if self._driver:
            self._machine.has_changed = True
            self._driver.advance_machine()


class _TrialContext:
    __slots__ = ("_agent", "_trial")

    def __init__(self, agent: AsyncAgent) -> None:
        self._agent = agent

    async def __aenter__(self) -> Trial:
        self._trial = await self._agent.begin_trial()
        return self._trial

    async def __aexit__(self, *exception_info: object) -> None:
        self._agent.end_trial(self._trial)
