"""One agent's connection, independent of the transport.

Requests are answered at most once, and the agent repeats them. In the other direction the session
compares what the agent has acknowledged with what it should know, and repeats the difference.
"""

import asyncio
import logging
import math
import zlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from weakref import WeakValueDictionary

from msgspec.structs import astuple, replace

from vantra.coordinator.analysis.observations import ObservationRouter
from vantra.coordinator.analysis.packed_observation import pack_observation
from vantra.coordinator.diagnosis.recommendations import Recommendations
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.plans import Plans
from vantra.coordinator.safety.guardrail_monitor import GuardrailMonitor
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.coordinator.safety.incarnations import Incarnations
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stops import Stops
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.sessions.routing import AgentRouter
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.tasks import RequestTasks, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.protocol import messages
from vantra.protocol.diagnoses import OPERATION_ROUND_ID
from vantra.protocol.messages import AgentMessage, CoordinatorMessage
from vantra.store.interface import StoreError
from vantra.store.leases import parse_round_id

logger = logging.getLogger(__name__)

MAX_CONCURRENT_REQUESTS = 64
MAX_CARRIED_STOP_COUNT = 64
MAX_RETRANSMIT_FACTOR = 8
# A rest that exceeds the configured one by more than this is reported as a fault.
MAX_EXTRA_REST_SECONDS = 7 * 24 * 3600.0
# Experiments start at multiples of a trial, in a large fleet up to hundreds at once.
ACQUIRE_SPREAD_SECONDS_PER_LOOP = 1 / 20_000  # Event-loop time.
MAX_ACQUIRE_SPREAD_TRIALS = 0.4
# With a trial below this event-loop time, a slow store needs nearly all of the window for a grant.
SHORT_TRIAL_SECONDS = 2.0
SHORT_ACQUIRE_SPREAD_TRIALS = 0.15
# A lease is acquired before its push, and needs a guardrail report of the new session, which takes a trial.
PUSH_GAP_TRIALS = 4


def compute_acquire_delay(loop_id: str, topology: Topology, speed: float) -> float:
    """Return the plant seconds by which the loop postpones its lease requests."""
    if len(topology.loops) < LARGE_LOOP_COUNT:
        return 0.0
    trial_seconds = topology.settings.trial_seconds
    is_short = trial_seconds / speed < SHORT_TRIAL_SECONDS
    spread_seconds = min(
        ACQUIRE_SPREAD_SECONDS_PER_LOOP * len(topology.loops) * speed,
        (SHORT_ACQUIRE_SPREAD_TRIALS if is_short else MAX_ACQUIRE_SPREAD_TRIALS) * trial_seconds,
    )
    return spread_seconds * zlib.crc32(loop_id.encode()) / 2**32


def _validate_experiment_id(experiment_id: str) -> None:
    try:
        parse_round_id(experiment_id)
    except ValueError as error:
        raise InvalidMessageError(str(error)) from None


@dataclass(frozen=True, slots=True)
class SessionServices:
    clock: ServiceClock
    election: Election
    plans: Plans
    leases: Leases
    quarantines: Quarantines
    stops: Stops
    presence: Presence
    incarnations: Incarnations
    faults: LoopFaults
    observations: ObservationRouter
    recommendations: Recommendations
    router: AgentRouter
    statistics: Statistics
    tasks: RequestTasks
    timing: CoordinatorTiming
    # By loop id. A dead connection that is still open must not make its loop look silent.
    monitors: WeakValueDictionary[str, GuardrailMonitor] = field(default_factory=WeakValueDictionary)


def _expand_probes(loop: Loop) -> Loop:
    """Return `loop` with its probes listed, unless they are only all parameters high and all low."""
    probes = loop.list_probes()
    is_implied = probes == (dict.fromkeys(loop.parameters, "high"), dict.fromkeys(loop.parameters, "low"))
    return loop if is_implied else replace(loop, probes=probes)


class Session:
    """The state after a valid `Hello`. Until `configure` is called, it only delivers stops."""

    def __init__(
        self, hello: messages.Hello, send: Callable[[CoordinatorMessage], None], services: SessionServices
    ) -> None:
        self.hello = hello
        self.started_at = asyncio.get_running_loop().time()
        self.welcome: messages.Welcome | None = None
        self.has_ended = False  # It had a `Welcome`, and only delivers stops.
        self._send = send
        self._services = services
        self._monitor = services.monitors.setdefault(
            hello.loop, GuardrailMonitor(hello.loop, services.presence, services.clock)
        )
        self.loop: Loop | None = None  # These two are as in the fleet.
        self._settings: Settings | None = None
        self._monitor_tasks: dict[int, asyncio.Task[None]] = {}  # By round id.
        self._acknowledged_version = 0
        self._route: tuple[int, ...] = ()  # The last one sent.
        self._stop_state: messages.StopState | None = None  # The last one sent.
        self._confirmed_stop_ids: tuple[str, ...] | None = None
        # Stops that the agent knows and this node does not. They bind only this loop.
        self._carried_stop_ids = set(hello.stop_ids[:MAX_CARRIED_STOP_COUNT])
        self._assigned_round_ids = set(hello.round_ids)
        self._round_messages: dict[int, messages.Assignment | messages.CancelRound] = {}
        self._requests: set[tuple[type, object]] = set()
        self._tasks: list[asyncio.Task[None]] = []
        self._timer: asyncio.TimerHandle | None = None

    def configure(self, loop: Loop, topology: Topology, epoch_id: int) -> None:
        """Send the loop's configuration if it is new. The first call starts the service."""
        previous, services = self.welcome, self._services
        if previous and loop is self.loop and topology.settings is self._settings:
            return
        self.loop, self._settings = loop, topology.settings
        # No agent uses the groups, whose ids can exceed the size of a frame.
        loop, settings = (
            _expand_probes(loop.remove_inventory_fields().remove_channel_kinds()),
            replace(topology.settings, exclusion_groups=(), max_release_seconds=None),
        )
        if previous and (previous.loop, previous.settings) == (loop, settings):
            return
        delay_seconds = compute_acquire_delay(loop.id, topology, services.clock.speed)
        self.welcome = messages.Welcome(
            loop,
            settings,
            previous.version + 1 if previous else 1,
            epoch_id,
            delay_seconds,
            accepts_trials=True,
            has_recommendation=services.recommendations.has_diagnosis(loop.id),
            accepts_repeated_reports=True,
            accepts_alignment=True,
        )
        if previous is None and not self.hello.is_watchdog:
            for index in services.plans.list_loop_rounds(loop):
                if (assignment := self._queue_round(index)) and has_guardrail(loop):
                    self._monitor.await_first_report(assignment.neighbor_pushes)
            if any(index.list_own_experiments(loop.id) for index in services.plans.list_loop_rounds(loop)):
                self._start_recovery(lambda: services.leases.adopt_lease(loop.id))
            if self.hello.supports_diagnosis:
                services.recommendations.add_session(loop.id, self._send, self.hello.reports_trials)
            if self._carried_stop_ids:
                self._start_recovery(self._follow_carried_stops)
            if self.hello.round_ids:
                self._start_recovery(self._cancel_removed_rounds)
            seconds, now = self.hello.unseen_seconds or self.hello.offline_seconds, services.clock.get_time()
            if settings.trial_seconds <= seconds < math.inf:
                self._start_recovery(lambda: self._publish_unseen_span(now - seconds, now))
        elif not self.hello.is_watchdog:  # It may have another guardrail, or other neighbors.
            for index in services.plans.list_loop_rounds(loop):
                self._queue_round(index)
        self.send_unacknowledged()

    def cancel_rounds(self) -> None:
        """End the hold of a loop that has left the fleet."""
        for round_id in sorted(self._assigned_round_ids):
            self._send(messages.CancelRound(round_id))

    def update_round(self, index: RoundIndex) -> None:
        """Deliver a round that is new or cancelled, or from which the loop is preempted."""
        if self.welcome and not self.hello.is_watchdog:
            self._queue_round(index)
            if index.plan.id in self._round_messages:
                self.send_unacknowledged()

    def update_route(self) -> None:
        """Send the route if it has a new node. A failure only shortens it, and so causes no message."""
        route = self._services.router.build_route(self.loop, self.hello) if self.loop and self.welcome else ()
        if not set(route).issubset(self._route):
            self._route = route
            self._send(messages.Route(route))

    @property
    def is_routed(self) -> bool:
        return self.loop is not None and bool(self._services.router.list_nodes(self.loop, self.hello))

    def is_resting(self, margin_seconds: float) -> bool:
        """Return whether no request is in progress, and the loop's rounds ended `margin_seconds` ago.

        A loop at a border may always have a round. If it only watches, a gap between pushes is a rest.
        """
        if self._requests or not (loop := self.loop):
            return not self._requests
        clock, topology = self._services.clock, self._services.plans.fleets.topology
        now, margin = clock.get_time(), margin_seconds * clock.speed
        gap = margin + PUSH_GAP_TRIALS * loop.get_trial_seconds(topology.settings)
        indexes = [x for x in self._services.plans.list_loop_rounds(loop) if x.plan.end > now - margin]
        if any(loop.id in x for y in indexes for x in (y.holds, y.report_windows, y.aligned_trains)):
            return False
        assignments = filter(None, (index.build_assignment(loop.id, loop) for index in indexes))
        return not any(start - gap < now < end + gap for x in assignments for start, end in x.neighbor_pushes)

    def forget_round(self, round_id: int) -> None:
        self._assigned_round_ids.discard(round_id)
        if isinstance(self._round_messages.get(round_id), messages.Assignment):
            del self._round_messages[round_id]

    def send_unacknowledged(self, delay_factor: int = 1) -> None:
        if self._timer:
            self._timer.cancel()
        outgoing = self._list_unacknowledged(self._update_stop_state())
        if outgoing:
            self._timer = asyncio.get_running_loop().call_later(
                delay_factor * self._services.timing.retransmit_seconds,
                self.send_unacknowledged,
                min(2 * delay_factor, MAX_RETRANSMIT_FACTOR),
            )
        for message in outgoing:
            self._send(message)

    def end_service(self) -> None:
        """Send the agent to another node. If none answers, a stop through this one still reaches it."""
        self.close()
        self.welcome, self.has_ended = None, True
        self._send(messages.NotReady(ends_session=True))
        self.send_unacknowledged()

    def close(self) -> None:
        self._services.recommendations.remove_session(self.hello.loop, self._send)
        for cancellable in (*self._tasks, *self._monitor_tasks.values(), self._timer):
            if cancellable:
                cancellable.cancel()

    def handle_message(self, message: AgentMessage) -> None:
        """Raises `InvalidMessageError` if a watchdog's message is invalid."""
        if isinstance(message, messages.StopConfirmed):
            if self._stop_state and message.version < self._stop_state.version:
                return
            self._confirmed_stop_ids = message.stop_ids
            if not self.hello.is_watchdog:
                self._services.stops.record_confirmation(
                    self.hello.loop, self.hello.incarnation, message.stop_ids
                )
                self._restart_timer()
        elif self.has_ended:
            self._send(messages.NotReady(ends_session=True))
        elif self.welcome:
            if not self.hello.is_watchdog:
                self._monitor.record_activity()
            try:
                self._dispatch_message(message, self.welcome)
            except InvalidMessageError as error:
                if self.hello.is_watchdog:
                    raise
                self._record_invalid_message(type(message), error)

    def _record_invalid_message(self, message_type: type, error: InvalidMessageError) -> None:
        self._services.statistics.counters["invalid_messages"] += 1
        self._services.faults.record_fault(self.hello.loop, f"invalid {message_type.__name__}: {error}")

    def _dispatch_message(self, message: AgentMessage, welcome: messages.Welcome) -> None:
        services, loop_id, incarnation = self._services, self.hello.loop, self.hello.incarnation
        match message:
            case messages.ClockRequest(local_time):
                now, error = services.clock.get_time_and_error()
                self._send(messages.ClockReply(local_time, now, error, services.clock.timeline))
            case messages.ReleaseLease(experiment_id):
                self._start_request(
                    (messages.ReleaseLease, experiment_id),
                    lambda: services.leases.release_lease(loop_id, incarnation, message),
                    messages.LeaseClosed(experiment_id),
                )
                if any(math.isnan(time) for pulse in message.pulses for time in astuple(pulse)):
                    raise InvalidMessageError("the times of pulses must not be NaN")
            case messages.NeutralProven(epoch, highest_token):
                self._start_request(
                    (messages.NeutralProven, epoch),
                    lambda: services.quarantines.accept_restore_proof(
                        loop_id, epoch, highest_token, incarnation
                    ),
                    None,
                )
            case messages.WelcomeReceived(version):
                self._acknowledged_version = max(self._acknowledged_version, version)
            case _ if self.hello.is_watchdog:
                raise InvalidMessageError(f"a watchdog must not send {type(message).__name__}")
            case messages.AcquireLease(experiment_id):
                self._start_request(
                    (messages.AcquireLease, experiment_id),
                    lambda: services.leases.acquire_lease(loop_id, incarnation, message),
                    messages.LeaseDenied(experiment_id, is_retryable=False),
                )
            case messages.RenewLease(experiment_id):
                self._start_request(
                    (messages.RenewLease, experiment_id),
                    lambda: services.leases.renew_lease(loop_id, incarnation, message),
                    messages.LeaseDenied(experiment_id, is_retryable=False),
                )
            case messages.HoldProgress(experiment_id):
                self._start_request(
                    (messages.HoldProgress, experiment_id),
                    lambda: services.observations.process_progress(loop_id, incarnation, message),
                    None,
                )
            case messages.SubmitObservation(observation):
                packed = pack_observation(observation)
                self._start_request(
                    (messages.SubmitObservation, observation.round_id),
                    lambda: services.observations.process_observation(loop_id, incarnation, packed),
                    messages.ObservationProcessed(observation.round_id),
                )
            case messages.ReportTrials(round_id, log) if round_id == OPERATION_ROUND_ID:
                self._start_request(
                    (messages.ReportTrials, round_id),
                    lambda: services.recommendations.process_trial_log(loop_id, log),
                    None,
                )
            case messages.ReportTrials(round_id, log):
                self._start_request(
                    (messages.ReportTrials, round_id),
                    lambda: services.observations.process_trial_log(loop_id, incarnation, round_id, log),
                    None,
                )
            case messages.ReportAlignment(round_id, record):
                self._start_request(
                    (messages.ReportAlignment, round_id),
                    lambda: services.observations.process_alignment(loop_id, incarnation, round_id, record),
                    None,
                )
            case messages.RoundReceived(round_id, is_cancelled):
                if isinstance(self._round_messages.get(round_id), messages.CancelRound) == is_cancelled:
                    self._round_messages.pop(round_id, None)
            case messages.Availability(rest_seconds, has_veto, can_align):
                self._set_availability(rest_seconds, has_veto, can_align, welcome)
            case messages.GuardrailHeartbeat():
                self._monitor.record_heartbeat(welcome.loop.get_trial_seconds(welcome.settings))
            case messages.GuardrailViolation():
                services.statistics.counters["guardrail_violations"] += 1
                trial_seconds = welcome.loop.get_trial_seconds(welcome.settings)
                self._monitor.record_violation(message, welcome.loop, trial_seconds)

    def _set_availability(
        self, rest_seconds: float, has_veto: bool | None, can_align: bool, welcome: messages.Welcome
    ) -> None:
        if not math.isfinite(rest_seconds):
            raise InvalidMessageError(f"rest_seconds must be finite, got {rest_seconds!r}")
        presence, loop_id = self._services.presence, self.hello.loop
        if rest_seconds > welcome.settings.min_rest_seconds + MAX_EXTRA_REST_SECONDS:
            self._services.faults.record_fault(loop_id, f"refuses holds for rest_seconds={rest_seconds:.3g}")
        available_at = self._services.clock.get_time() + rest_seconds if rest_seconds > 0 else 0.0
        entry = replace(presence.get_local_presence(loop_id), available_at=available_at, has_veto=has_veto)
        presence.set_local_presence(loop_id, replace(entry, can_align=can_align))

    def _start_request(
        self,
        key: tuple[type, object],
        handle: Callable[[], Awaitable[CoordinatorMessage | None]],
        invalid_reply: CoordinatorMessage | None,
    ) -> None:
        """Run `handle` unless the same request is in progress. It outlives the connection.

        A failure of the node is not answered, so that the agent keeps its request and repeats it.
        """

        async def run_request() -> None:
            try:
                if isinstance(key[1], str):
                    _validate_experiment_id(key[1])
                reply = await handle()
            except StoreError:
                reply = None
                self._services.statistics.counters["store_errors"] += 1
            except InvalidMessageError as error:
                reply = invalid_reply
                self._record_invalid_message(key[0], error)
            finally:
                self._requests.remove(key)
            if reply:
                self._send(reply)

        if key not in self._requests and len(self._requests) < MAX_CONCURRENT_REQUESTS:
            self._requests.add(key)
            self._services.tasks.start_task(run_request())

    def _start_recovery(self, recover: Callable[[], Awaitable[None]]) -> None:
        services = self._services
        self._tasks.append(
            services.tasks.start_task(retry_store_errors(recover, services.timing.retry_seconds))
        )

    async def _publish_unseen_span(self, start: float, end: float) -> None:
        """Without another process since `start`, the loop had no hold for this one to overwrite."""
        services, hello = self._services, self.hello
        if (
            hello.unseen_seconds
            or await services.incarnations.read_sole_writer_time(hello.loop, hello.incarnation) > start
        ):
            entry = replace(services.presence.get_local_presence(hello.loop), unseen_span=(start, end))
            services.presence.set_local_presence(hello.loop, entry)

    async def _cancel_removed_rounds(self) -> None:
        plans = self._services.plans
        for round_id in self.hello.round_ids:
            if plans.get_round(round_id) is None and await plans.feed.load_round(round_id) is None:
                self._round_messages[round_id] = messages.CancelRound(round_id)
                self.send_unacknowledged()

    async def _follow_carried_stops(self) -> None:
        for stop_id in sorted(self._carried_stop_ids):
            has_warned = False
            while stop_id in self._carried_stop_ids and not await self._services.stops.is_stop_cleared(
                stop_id
            ):
                if not has_warned:
                    logger.warning(
                        "Loop %s is bound by stop_id=%r, which this node lacks", self.hello.loop, stop_id
                    )
                has_warned = True
                await asyncio.sleep(MAX_RETRANSMIT_FACTOR * self._services.timing.retransmit_seconds)
            self._carried_stop_ids.discard(stop_id)
            self.send_unacknowledged()

    def _queue_round(self, index: RoundIndex) -> messages.Assignment | None:
        services, round_id = self._services, index.plan.id
        if services.clock.get_time() >= index.plan.end:
            return None
        is_active = partial(services.plans.is_active, round_id)
        if not is_active():
            if round_id in self._assigned_round_ids:
                self._assigned_round_ids.remove(round_id)
                self._round_messages[round_id] = messages.CancelRound(round_id)
            return None
        if earlier_task := self._monitor_tasks.get(round_id):
            earlier_task.cancel()
        assignment = index.build_assignment(self.hello.loop, loop := self.loop)
        if assignment and services.plans.is_preempted(round_id, self.hello.loop):
            assignment = replace(assignment, hold=None, experiments=(), aligned_trains=(), is_preempted=True)
        if assignment and loop:
            self._assigned_round_ids.add(round_id)
            self._round_messages[round_id] = assignment
            if has_guardrail(loop):
                trial_seconds = loop.get_trial_seconds(index.topology.settings)
                monitor = self._monitor.expect_reports(assignment.neighbor_pushes, trial_seconds, is_active)
                self._monitor_tasks = {x: task for x, task in self._monitor_tasks.items() if not task.done()}
                self._monitor_tasks[round_id] = services.tasks.start_task(monitor)
        return assignment

    def _restart_timer(self) -> None:
        """Repeat the stop state later if the agent has acted on an outdated one."""
        if self._get_unconfirmed_stop_ids() is not None:
            if self._timer:
                self._timer.cancel()
            delay_seconds = self._services.timing.retry_seconds
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self.send_unacknowledged)

    def _get_unconfirmed_stop_ids(self) -> tuple[str, ...] | None:
        topology, stops = self._services.plans.topology, self._services.stops
        stop_ids = stops.list_stop_ids(topology.loops.get(self.hello.loop) if topology else None)
        if self._carried_stop_ids:
            stop_ids = tuple(sorted(self._carried_stop_ids.union(stop_ids)))
        # A node without a quorum may not know every stop, so it never reports that there is none.
        is_known = stop_ids or (self.welcome and self._services.election.has_quorum)
        return stop_ids if is_known and stop_ids != self._confirmed_stop_ids else None

    def _update_stop_state(self) -> messages.StopState | None:
        """Return the stop state if the agent has yet to confirm it."""
        if self._carried_stop_ids:
            known_ids = self._carried_stop_ids & {stop.id for stop in self._services.stops.list_stops()}
            if known_ids:  # A confirmation that came before its stop was not recorded, so ask again.
                self._carried_stop_ids -= known_ids
                self._confirmed_stop_ids = None
        if self.hello.is_watchdog or (stop_ids := self._get_unconfirmed_stop_ids()) is None:
            return None
        self._confirmed_stop_ids = None
        if self._stop_state is None:
            self._stop_state = messages.StopState(stop_ids)
        elif self._stop_state.stop_ids != stop_ids:
            self._stop_state = messages.StopState(stop_ids, self._stop_state.version + 1)
        return self._stop_state

    def _list_unacknowledged(self, stop_state: messages.StopState | None) -> list[CoordinatorMessage]:
        hello = self.hello
        outgoing: list[CoordinatorMessage] = []
        if self.welcome and self._acknowledged_version < self.welcome.version:
            outgoing.append(self.welcome)
        if stop_state:
            outgoing.append(stop_state)
        if self.welcome:
            incarnation = None if hello.is_watchdog else hello.incarnation
            outgoing += self._services.leases.list_proof_requests(hello.loop, incarnation)
            outgoing += self._round_messages.values()
        return outgoing
