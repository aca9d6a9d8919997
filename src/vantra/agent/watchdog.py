"""Ends the push and the hold of an agent whose process is dead or stopped.

The watchdog runs in another process on the agent's machine. It reads the agent's marker, and
never changes it or keeps the agent's lock, so it cannot delay a replacement.
"""

import asyncio
import logging
import math

from vantra.agent.actuator import Actuator
from vantra.agent.callbacks import ApplyCallback, ControllerCallback, ReadCallback, collect_callbacks
from vantra.agent.context import Context
from vantra.agent.controller import Controller
from vantra.agent.driver import Driver
from vantra.agent.limits import LoopConfiguration, OwnerLimits, Values
from vantra.agent.lock_identity import LockRelation, compare_locks
from vantra.agent.marker import RESTORE_LEAD_TRIALS, Marker, MarkerStorage, PushMarker
from vantra.agent.session import open_passive_session, send_request
from vantra.agent.transport import Connector
from vantra.clock import Clock, sleep_for
from vantra.fleet.model import Loop, Settings
from vantra.protocol.messages import LeaseClosed, ReleaseLease
from vantra.protocol.records import VoidReason

logger = logging.getLogger("vantra.agent")

POLLS_PER_TRIAL = 3
MAX_POLL_SECONDS = 5.0
# Two reads of half a trial, and the step between them, precede the first write of a ramp.
PREPARATION_TRIALS = 1.5
REPORT_RETRY_SECONDS = 2.0  # Event-loop seconds.


class WatchdogMachine:
    """The response to one state of the marker and the lock. No I/O; time is passed in."""

    def __init__(self, context: Context) -> None:
        self.context = context
        self.has_changed = False
        self.release: ReleaseLease | None = None  # Set once neutral is proven.
        self._actuator = Actuator(context)
        self._controller = Controller(context)
        self._has_adopted_pause = False
        self._marker: Marker | None = None
        self._is_locked = False
        self._is_copy = False  # The marker was saved under another lock.
        self._is_restored = False  # An earlier watchdog has ended its push and its hold.
        self._target: Values | None = None
        self._has_warned = False
        self._restore_time = math.inf
        self._cap_time = math.inf
        self._restore_seconds = 0.0
        self._has_adopted_push = False

    @property
    def has_restored_hold(self) -> bool:
        """Whether nothing of a dead agent's hold and push is in force, or can take effect later."""
        actuator, hold = self._actuator, self._marker.hold if self._marker else None
        if self._is_locked or self._is_copy or hold is None or self._target is not hold.restore_values:
            return False
        is_confirmed = actuator.move is not None and actuator.move.finished_at is not None
        return is_confirmed and actuator.has_neutral_proof and actuator.failures.resolution_time == -math.inf

    def observe_agent(self, marker: Marker | None, is_locked: bool) -> None:
        if (marker, is_locked) == (self._marker, self._is_locked):
            return
        context = self.context
        self._actuator = Actuator(context)
        self._actuator.journal.is_takeover_immediate = self._is_locked and not is_locked
        self._marker, self._is_locked, self.has_changed = marker, is_locked, True
        self._actuator.position.is_exclusive = not is_locked
        self._controller = Controller(context)
        self.release = self._target = None
        self._has_adopted_push = self._has_adopted_pause = False
        if marker:
            context.configuration = LoopConfiguration(
                marker.loop, marker.settings, context.configuration.owner_limits
            )
            self._actuator.adopt_levels(marker)
            deadline = marker.hold.deadline if marker.hold else marker.resume_deadline or math.inf
            # After a reboot, the marker's times refer to another origin of the clock.
            deadline = min(deadline, context.now + context.configuration.max_hold_seconds)
            self._restore_seconds = marker.hold.restore_seconds if marker.hold else 0.0
            lead_seconds = RESTORE_LEAD_TRIALS * context.configuration.trial_seconds + self._restore_seconds
            self._restore_time, self._cap_time = deadline - lead_seconds, deadline
            is_restoring = marker.hold is not None and marker.hold.is_restoring
            if (is_restoring or marker.resume_deadline is not None) and not is_locked:
                self._restore_time = (
                    context.now
                )  # The hold is over, or the controller can run without the agent.

    def advance(self) -> None:
        self.context.wakeup_time, self.has_changed = math.inf, False
        if self._marker:
            if not self._is_restored:
                self._advance_actuator(self._marker)
            elif self._marker.push:  # The earlier watchdog's report may have been lost.
                self._report_proof(self._marker, self._marker.push)
            if self._marker.resume_deadline is not None:
                self._advance_controller()

    def _advance_controller(self) -> None:
        """Resume after the restore, but by the cap even if the restore fails."""
        context, move = self.context, self._actuator.move
        if not self._has_adopted_pause and context.poll_deadline(self._restore_time):
            configuration = context.configuration
            deadline = self._restore_time + RESTORE_LEAD_TRIALS * configuration.trial_seconds / 2
            deadline += (
                self._restore_seconds
                if self._is_locked
                else context.call_timeout_seconds + 2 * configuration.ramp_seconds
            )
            is_confirmed = move is None or move.finished_at is not None
            if move and context.has_slow_readback:
                # Once the controller runs, the samples show its values, and none confirms the restore.
                resolution_time = self._actuator.failures.resolution_time
                is_confirmed &= not math.isfinite(resolution_time)
                seconds = context.sample_wait_seconds
                if self._has_adopted_push and configuration.max_apply_seconds < math.inf:
                    seconds += configuration.max_apply_seconds
                latest_time = self._cap_time - RESTORE_LEAD_TRIALS * configuration.trial_seconds / 2
                deadline = max(deadline, min(deadline + seconds, latest_time))
            if is_confirmed or context.poll_deadline(deadline):
                self._has_adopted_pause = True
                self._controller.adopt_pause(deadline)
        self._controller.collect_results()
        self._controller.start_next_call(is_held=False, is_marker_saved=True)

    def _advance_actuator(self, marker: Marker) -> None:
        context, actuator = self.context, self._actuator
        hold, push = marker.hold, marker.push
        actuator.collect_results()
        target, earliest_start = None, -math.inf
        if push and (
            not self._is_locked or (push.deadline is not None and context.poll_deadline(push.deadline))
        ):
            target = hold.neutral_values if hold else marker.tuner_values
            if not self._has_adopted_push:
                actuator.adopt_push(push.token, push.is_write_pending)
                self._has_adopted_push = True
        if (
            hold
            and hold.restore_values
            and ((target and hold.is_restoring) or context.poll_deadline(self._restore_time))
        ):
            target = hold.restore_values
        elif (
            hold
            and hold.restore_values
            and context.configuration.ramp_seconds
            and actuator.push.token is None
        ):
            seconds = PREPARATION_TRIALS * context.configuration.trial_seconds
            if context.poll_deadline(self._restore_time - seconds):
                target, earliest_start = hold.restore_values, self._restore_time
        # The agent has died during a restore that outlasted its hold. A running controller supersedes that.
        is_restore_pending = not (hold or push or self._is_locked or context.has_controller)
        target = marker.tuner_values if is_restore_pending else target
        if target is None:
            return
        if target != self._target:
            self._target, self._has_warned = target, False
            is_fall = bool(hold and target is hold.neutral_values)
            actuator.start_move(
                target, ignores_dwell=True, is_fall=is_fall
            ).yields_to_writer = is_restore_pending
        if earliest_start == -math.inf and not self._has_warned:
            state = "has missed its deadline" if self._is_locked else "is not running"
            context.warnings.append(f"the agent {state}; the watchdog applies {target!r}")
            self._has_warned = True
        if move := actuator.move:
            move.earliest_start = earliest_start
            if self._has_adopted_pause:
                move.yields_to_writer = move.expects_writer = True
                is_written = move.written_values == move.target and actuator.has_neutral_proof
                if is_written and context.has_slow_readback:
                    move.earliest_start = math.inf  # A repetition would only overwrite the controller.
        actuator.start_next_call(is_marker_saved=True)
        actuator.collect_results()
        if push and self._has_adopted_push and actuator.has_neutral_proof:
            self._report_proof(marker, push)

    def _report_proof(self, marker: Marker, push: PushMarker) -> None:
        # A holder that still has the lock may resume and write again, unless a fence refuses it.
        if marker.loop.fenced_actuator or not (self._is_locked or self._is_copy):
            self.release = ReleaseLease(
                push.experiment_id,
                push.token,
                (),
                VoidReason.LEASE_EXPIRED,
                push.incarnation,
                late_write_count=self._actuator.failures.late_write_count
                if marker.loop.max_pushes_per_day
                else 0,
            )


class _ObservingMachine(WatchdogMachine):
    """Reads the agent's state before every step, so that no retry overwrites an agent that has recovered."""

    def __init__(self, context: Context, storage: MarkerStorage) -> None:
        super().__init__(context)
        self._storage = storage
        self._restored_marker: Marker | None = None

    def advance(self) -> None:
        try:
            marker, is_locked = self._storage.load_marker(), self._storage.is_locked()
            # A new agent starts its trials before it has replaced a marker that is restored.
            if (
                is_locked
                and marker
                and (self._storage.is_marker_obsolete() or self._storage.is_restored(marker))
            ):
                marker = None
            # The lock says nothing about a marker that was saved after it was tested, or replaced before.
            if is_locked or marker == self._storage.load_marker():
                if marker and marker != self._marker:
                    self._is_copy = (
                        compare_locks(marker.lock, self._storage.identify_lock()) is LockRelation.OTHER
                    )
                if (marker, is_locked) != (self._marker, self._is_locked):
                    self._is_restored = marker is not None and self._storage.is_restored(marker)
                self.observe_agent(marker, is_locked)
        except OSError as error:
            self.context.warnings.append(f"the watchdog cannot read the agent's state: {error}")
        super().advance()
        if self._marker and self._marker is not self._restored_marker and self.has_restored_hold:
            self._restored_marker = self._marker
            try:
                self._storage.record_restore(self._marker)
            except OSError as error:
                self.context.warnings.append(f"the watchdog cannot record its restore: {error}")


class Watchdog:
    """See `AsyncAgent.create_watchdog`. Without `connector`, it reports no proof of neutral."""

    def __init__(
        self,
        loop_id: str,
        *,
        apply: ApplyCallback,
        marker_storage: MarkerStorage,
        clock: Clock,
        read_parameters: ReadCallback | None = None,
        resume_controller: ControllerCallback | None = None,
        owner_limits: OwnerLimits | None = None,
        connector: Connector | None = None,
    ) -> None:
        self._loop_id = loop_id
        self._callbacks = collect_callbacks(
            apply=apply,
            read_parameters=read_parameters,
            resume_controller=resume_controller,
            save_last_write=marker_storage.save_last_write,
            load_last_write=marker_storage.load_last_write,
        )
        self._clock = clock
        self._connector = connector
        placeholder = LoopConfiguration(Loop(loop_id, ()), Settings(), owner_limits or OwnerLimits())
        self._machine = _ObservingMachine(
            Context(placeholder, frozenset(self._callbacks), clock.speed), marker_storage
        )

    async def run(self) -> None:
        """Watch the agent until cancelled."""
        driver = Driver(self._machine, self._callbacks, self._clock)
        logger.info("loop %s: the watchdog is running", self._loop_id)
        try:
            async with asyncio.TaskGroup() as tasks:
                if self._connector:
                    tasks.create_task(self._report_proofs(driver, self._connector))
                while True:
                    driver.advance_machine()
                    trial_seconds = self._machine.context.configuration.trial_seconds
                    await sleep_for(self._clock, min(trial_seconds / POLLS_PER_TRIAL, MAX_POLL_SECONDS))
        finally:
            driver.stop()
            if self._connector:
                await self._connector.close()

    async def _report_proofs(self, driver: Driver, connector: Connector) -> None:
        reported: ReleaseLease | None = None

        def has_new_proof() -> bool:
            return self._machine.release not in (None, reported)

        while True:
            await driver.wait_until(has_new_proof)
            release = self._machine.release
            assert release is not None
            try:
                async with open_passive_session(connector, self._loop_id) as (connection, _):
                    await send_request(connection, release, LeaseClosed)
            except Exception as error:
                driver.log_warning(f"the watchdog cannot report proof of neutral: {error!r}")
                await asyncio.sleep(REPORT_RETRY_SECONDS)
            else:
                reported = release
                logger.info("loop %s: the watchdog released token %s", self._loop_id, release.token)
